//! The commands that act on the local cluster.

use std::time::Duration;

use local_cluster::{
    ClusterOptions, DataDirectory, Launcher, LocalCluster, NodeState, NodeStatus, Role,
};
use local_s3::FaultRule;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use crate::output::{Output, format_table};

const SUPERVISION_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct UpOptions {
    #[command(flatten)]
    directory: DataDirectory,
    /// Return once the cluster serves, and leave it running
    #[arg(long)]
    detach: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

#[derive(clap::Args)]
pub struct DownOptions {
    #[command(flatten)]
    directory: DataDirectory,
    /// Send SIGKILL at once. Committed data is safe
    #[arg(long)]
    kill: bool,
}

#[derive(clap::Subcommand)]
pub enum NodeCommand {
    /// Start a dead node of the local cluster on whatever its data directory holds
    Start {
        name: String,
        #[command(flatten)]
        directory: DataDirectory,
    },
    /// Add a node to the local cluster and start it
    Add {
        role: Role,
        #[command(flatten)]
        directory: DataDirectory,
    },
}

#[derive(clap::Args)]
pub struct FaultOptions {
    #[command(flatten)]
    directory: DataDirectory,
    /// Remove every fault and return to the default profile
    #[arg(long, conflicts_with = "FaultRule")]
    clear: bool,
    #[command(flatten)]
    rule: FaultRule,
}

pub async fn start_cluster(options: UpOptions, output: Output) -> anyhow::Result<()> {
    // Registered first, so that a signal during the start also stops the nodes.
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    let launcher = Launcher::from_current_process()?;
    let directory = &options.directory.data_directory;
    let cluster = launcher.start_cluster(directory, &options.cluster).await?;
    let remove_backup = |options: &ClusterOptions| ClusterOptions {
        backup: false,
        ..options.clone()
    };
    let accepted = [
        remove_backup(cluster.get_options()),
        ClusterOptions::default(),
    ];
    if !accepted.contains(&remove_backup(&options.cluster)) {
        eprintln!(
            "{} exists, so it resumes with its stored options",
            directory.display()
        );
    }
    print_cluster(&cluster, output)?;
    if options.detach {
        return Ok(());
    }
    eprintln!("The cluster is serving. Press Ctrl-C to stop it.");
    tokio::select! {
        _ = interrupts.recv() => cluster.stop_all_nodes(true),
        _ = terminations.recv() => cluster.stop_all_nodes(true),
        () = wait_until_stopped(&cluster) => Ok(()),
    }
}

async fn wait_until_stopped(cluster: &LocalCluster) {
    while cluster
        .get_status()
        .iter()
        .any(|node| node.state != NodeState::Down)
    {
        tokio::time::sleep(SUPERVISION_INTERVAL).await;
    }
}

pub fn stop_cluster(options: &DownOptions, output: Output) -> anyhow::Result<()> {
    let cluster = options.directory.open_cluster()?;
    cluster.stop_all_nodes(!options.kill)?;
    output.print_result(&json!({ "nodes": cluster.get_status() }), || {
        format!(
            "Stopped the cluster in {}",
            cluster.get_directory().display()
        )
    })
}

pub fn print_status(directory: &DataDirectory, output: Output) -> anyhow::Result<()> {
    print_cluster(&directory.open_cluster()?, output)
}

fn print_cluster(cluster: &LocalCluster, output: Output) -> anyhow::Result<()> {
    let nodes = cluster.get_status();
    let status = json!({
        "nodes": nodes,
        "data_dir": cluster.get_directory().to_string_lossy(),
        "api_url": cluster.get_api_urls().first(),
    });
    output.print_result(&status, || format_nodes(&nodes))
}

fn format_nodes(nodes: &[NodeStatus]) -> String {
    let rows = nodes.iter().map(|node| {
        [
            node.name.clone(),
            node.role.get_name().to_owned(),
            format!("{:?}", node.state).to_lowercase(),
            node.pid.map_or("-".to_owned(), |pid| pid.to_string()),
            node.address.clone(),
            node.log_file.display().to_string(),
        ]
    });
    format_table(["NAME", "ROLE", "STATE", "PID", "ADDRESS", "LOG"], rows)
}

pub async fn run_node_command(command: NodeCommand, output: Output) -> anyhow::Result<()> {
    let launcher = Launcher::from_current_process()?;
    let (name, directory) = match command {
        NodeCommand::Start { name, directory } => {
            launcher
                .start_node(&directory.open_cluster()?, &name)
                .await?;
            (name, directory)
        }
        NodeCommand::Add { role, directory } => (
            launcher.add_node(&directory.data_directory, role).await?,
            directory,
        ),
    };
    let cluster = directory.open_cluster()?;
    let status = cluster.get_node_status(cluster.get_node(&name)?);
    output.print_result(&status, || format_nodes(std::slice::from_ref(&status)))
}

pub async fn change_faults(options: FaultOptions, output: Output) -> anyhow::Result<()> {
    let admin = options
        .directory
        .open_cluster()?
        .connect_object_store_admin()?;
    if options.clear {
        admin.clear_faults().await?;
    } else if options.rule != FaultRule::default() {
        admin.inject_faults(&options.rule).await?;
    }
    let rules = admin.get_faults().await?;
    output.print_result(&json!({ "faults": rules }), || {
        if rules.is_empty() {
            "No faults: the default profile applies".to_owned()
        } else {
            rules.iter().map(format_rule).collect()
        }
    })
}

/// Formats the fields of `rule` that differ from their defaults, as one line.
fn format_rule(rule: &FaultRule) -> String {
    let (fields, defaults) = (json!(rule), json!(FaultRule::default()));
    let fields = fields.as_object().into_iter().flatten();
    let fields = fields.filter(|(name, value)| defaults[name] != **value);
    let fields: Vec<_> = fields
        .map(|(name, value)| format!("{name}={value}"))
        .collect();
    fields.join(" ") + "\n"
}

pub async fn print_statistics(directory: &DataDirectory, output: Output) -> anyhow::Result<()> {
    let admin = directory.open_cluster()?.connect_object_store_admin()?;
    let statistics = admin.get_statistics().await?;
    output.print_result(&statistics, || {
        let rows = statistics.counters.iter().map(|counter| {
            [
                format!("{:?}", counter.method).to_uppercase(),
                counter.prefix.clone(),
                counter.request_count.to_string(),
                counter.byte_count.to_string(),
                counter.fault_count.to_string(),
            ]
        });
        format_table(["METHOD", "PREFIX", "REQUESTS", "BYTES", "FAULTS"], rows)
    })
}
