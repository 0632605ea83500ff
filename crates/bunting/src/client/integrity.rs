//! `bunting scrub`, `bunting reingest` and the holds of cleanup.

use bytesize::ByteSize;
use reqwest::Method;

use super::{Group, Service};
use crate::output::{Output, format_fields, format_table};

#[derive(clap::Subcommand)]
pub enum ScrubCommand {
    /// Show how far the check has come, and what it could not repair
    Status,
}

#[derive(clap::Args)]
pub struct ReingestOptions {
    tenant: String,
    /// When the faulty release first ran. Layers stored before it are kept [default: rebuild all that the log covers]
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
}

pub async fn run_scrub_command(
    service: &Service,
    group: Group<ScrubCommand>,
    output: Output,
) -> anyhow::Result<()> {
    let ScrubCommand::Status = group.command;
    let status: api::ScrubStatus = service.get_resource(&["scrub"]).await?;
    output.print_result(&status, || {
        let checked_since = status
            .checked_since
            .as_deref()
            .unwrap_or("no pass is complete yet");
        let mut text = format_fields([
            ("Checked since", Some(checked_since.to_owned())),
            ("Running since", status.pass_started_at.clone()),
            (
                "Read",
                Some(format!(
                    "{} objects ({})",
                    status.object_count,
                    ByteSize(status.byte_count)
                )),
            ),
            ("Repairs", Some(status.repair_count.to_string())),
        ]);
        if !status.problems.is_empty() {
            let rows = status
                .problems
                .iter()
                .map(|it| [it.tenant.clone(), it.problem.clone()]);
            text += &format!("\n\n{}", format_table(["TENANT", "PROBLEM"], rows));
        }
        text
    })
}

pub async fn set_hold(
    service: &Service,
    tenant: &str,
    method: Method,
    output: Output,
) -> anyhow::Result<()> {
    let hold: api::Hold = service
        .call_without_body(method, &["tenants", tenant, "hold"])
        .await?;
    output.print_result(&hold, || describe_hold(tenant, hold.is_cleanup_held))
}

fn describe_hold(tenant: &str, is_held: bool) -> String {
    if is_held {
        format!("No history of {tenant} is deleted until: bunting tenant release {tenant}")
    } else {
        format!("The cleanup of {tenant} continues")
    }
}

pub async fn reingest_tenant(
    service: &Service,
    options: ReingestOptions,
    output: Output,
) -> anyhow::Result<()> {
    let (path, body) = (
        ["tenants", &options.tenant, "reingest"],
        api::Reingest {
            since: options.since,
        },
    );
    let result: api::Reingested = service.call_endpoint(Method::POST, &path, &body).await?;
    if let Some(count @ 1..) = result.kept_layer_count {
        eprintln!(
            "warning: {count} layers stored since that time also hold pages from before the retention window, which no log can rebuild"
        );
    }
    output.print_result(&result, || {
        let rows = result.branches.iter().map(|it| {
            [
                it.branch.clone(),
                it.start_lsn.clone(),
                ByteSize(it.log_bytes).to_string(),
            ]
        });
        let table = format_table(["BRANCH", "REBUILT FROM", "LOG"], rows);
        format!(
            "{table}\n{}",
            describe_hold(&result.tenant, result.is_cleanup_held)
        )
    })
}
