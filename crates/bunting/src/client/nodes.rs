//! The subcommands of `bunting node` that call the REST API.

use std::time::Duration;

use anyhow::Context;
use reqwest::Method;

use super::{Call, Service, ServiceOptions};
use crate::output::{Output, format_table};

const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// Another controller learns of a drain after a second or two.
const UNDRAINED_POLLS_MAX: u32 = 8;

#[derive(clap::Subcommand)]
pub enum NodeCommand {
    /// List the nodes and their states, as a controller sees them
    List(ServiceOptions),
    /// Move all work off a node, so that it can be stopped
    Drain(Call<DrainOptions>),
    /// Let a drained node take work again
    Undrain(Call<NodeName>),
    /// Forget a node that is stopped for good, and declare its disk destroyed
    Remove(Call<RemoveOptions>),
    /// Spread logs, page shards and suspended computes evenly, such as after adding nodes
    Rebalance(ServiceOptions),
}

#[derive(clap::Args)]
pub struct NodeName {
    name: String,
}

#[derive(clap::Args)]
pub struct DrainOptions {
    name: String,
    /// Return only once the node holds no work
    #[arg(long)]
    wait: bool,
}

#[derive(clap::Args)]
pub struct RemoveOptions {
    name: String,
    /// State that the node is off for good. Needed where a log has no quorum without it
    #[arg(long)]
    confirm: bool,
}

pub async fn run_node_command(command: NodeCommand, output: Output) -> anyhow::Result<()> {
    match command {
        NodeCommand::List(service) => {
            let list: api::NodeList = service.connect_service()?.get_resource(&["nodes"]).await?;
            output.print_result(&list, || format_node_list(&list))
        }
        NodeCommand::Drain(call) => call.run_command(output, drain_node).await,
        NodeCommand::Undrain(call) => call.run_command(output, undrain_node).await,
        NodeCommand::Remove(call) => call.run_command(output, remove_node).await,
        NodeCommand::Rebalance(service) => {
            let result: api::Rebalancing = service
                .connect_service()?
                .call_without_body(Method::POST, &["rebalance"])
                .await?;
            let api::Rebalancing {
                tenant_count,
                changed_tenant_count,
                failed_tenant_count,
            } = result;
            let summary = format!("moved work of {changed_tenant_count} of {tenant_count} tenants");
            anyhow::ensure!(
                failed_tenant_count == 0,
                "{summary}; {failed_tenant_count} failed, so run it again"
            );
            output.print_result(&result, || format!("Rebalancing {summary}"))
        }
    }
}

async fn undrain_node(service: &Service, node: NodeName, output: Output) -> anyhow::Result<()> {
    let path = ["nodes", &node.name, "drain"];
    print_node(
        service.call_without_body(Method::DELETE, &path).await?,
        output,
    )
}

async fn remove_node(
    service: &Service,
    RemoveOptions { name, confirm }: RemoveOptions,
    output: Output,
) -> anyhow::Result<()> {
    let node = service.remove_node(&name, api::RemoveNode { confirm });
    print_node(node.await?, output)
}

async fn drain_node(
    service: &Service,
    options: DrainOptions,
    output: Output,
) -> anyhow::Result<()> {
    let name = &options.name;
    let mut node: api::Node = service
        .call_without_body(Method::PUT, &["nodes", name, "drain"])
        .await?;
    let mut undrained_poll_count = 0;
    while options.wait && !node.is_drained {
        tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
        let list: api::NodeList = service.get_resource(&["nodes"]).await?;
        let listed = list.nodes.into_iter().find(|node| node.name == *name);
        node = listed.with_context(|| format!("node {name} was removed during its drain"))?;
        undrained_poll_count += 1;
        if node.is_draining {
            undrained_poll_count = 0;
        }
        anyhow::ensure!(
            undrained_poll_count < UNDRAINED_POLLS_MAX,
            "the drain of {name} was cancelled"
        );
    }
    print_node(node, output)
}

fn print_node(node: api::Node, output: Output) -> anyhow::Result<()> {
    output.print_result(&node, || format_nodes(std::slice::from_ref(&node)))
}

fn format_node_list(list: &api::NodeList) -> String {
    let mut lines = vec![format_nodes(&list.nodes)];
    lines.extend(
        list.format_version
            .map(|it| format!("Cluster format version: {it}")),
    );
    if !list.outdated_nodes.is_empty() {
        lines.push(format!(
            "It rises once these nodes run the new binary or are removed: {}",
            list.outdated_nodes.join(", ")
        ));
    }
    if list.is_repair_pending {
        lines.push("Repair is in progress: keep the log nodes running".to_owned());
    }
    lines.join("\n")
}

fn format_nodes(nodes: &[api::Node]) -> String {
    let rows = nodes.iter().map(|node| {
        let state = format!("{:?}", node.state).to_lowercase();
        let versions = node.postgres_versions.iter().flatten();
        [
            &node.name,
            &node.role,
            &node.zone,
            &state,
            &node.load.to_string(),
            &node
                .compute_cpu_percent
                .map_or(String::new(), |percent| format!("{percent}%")),
            &versions.map(u32::to_string).collect::<Vec<_>>().join(","),
            &node.address,
            &node.program_version.clone().unwrap_or_default(),
            &node
                .format_version
                .map_or(String::new(), |it| it.to_string()),
        ]
        .map(String::clone)
    });
    format_table(
        [
            "NAME",
            "ROLE",
            "ZONE",
            "STATE",
            "ACTIVE",
            "CPU",
            "POSTGRESQL",
            "ADDRESS",
            "VERSION",
            "FORMAT",
        ],
        rows,
    )
}
