//! `bunting backup`.

use super::{Group, Service};
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum BackupCommand {
    /// Show how far the backup is behind
    Status,
}

pub async fn run_backup_command(
    service: &Service,
    group: Group<BackupCommand>,
    output: Output,
) -> anyhow::Result<()> {
    let BackupCommand::Status = group.command;
    let status: api::BackupStatus = service.get_resource(&["backup"]).await?;
    output.print_result(&status, || {
        let mut text = match status.lag_seconds.zip(status.complete_until.as_ref()) {
            Some((lag, time)) => format!("The backup is complete until {time}, {lag:.1} s ago."),
            None => "The backup's first copy is not complete yet.".to_owned(),
        };
        if !status.unreachable_nodes.is_empty() {
            text += &format!(" No answer from {}.", status.unreachable_nodes.join(", "));
        }
        text
    })
}
