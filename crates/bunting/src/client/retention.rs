//! `bunting retention`.

use reqwest::Method;

use super::{Group, Service};
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum RetentionCommand {
    /// Show how far back a restore reaches
    Show,
    /// Set how far back a restore reaches, for every tenant
    Set {
        /// Such as 7d or "36 hours"
        duration: String,
        /// Allow a shorter window. Older history is deleted after a grace period
        #[arg(long)]
        confirm: bool,
    },
}

pub async fn run_retention_command(
    service: &Service,
    group: Group<RetentionCommand>,
    output: Output,
) -> anyhow::Result<()> {
    let path = ["retention"];
    let result: api::Retention = match group.command {
        RetentionCommand::Show => service.get_resource(&path).await?,
        RetentionCommand::Set { duration, confirm } => {
            let body = api::SetRetention {
                retention: duration,
                confirm,
            };
            service.call_endpoint(Method::PUT, &path, &body).await?
        }
    };
    output.print_result(&result, || {
        let mut text = format!("The retention is {}.", result.retention);
        if let Some(time) = &result.grace_ends_at {
            text += &format!(" Older history is kept until {time}, so you can still set it back.");
        }
        if result.is_cleanup_paused {
            text += " No history is deleted until you run `bunting retention set`.";
        }
        text
    })
}
