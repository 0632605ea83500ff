//! `bunting history`.

use super::Service;
use crate::output::{Output, escape_controls, format_table};

#[derive(clap::Args)]
pub struct HistoryOptions {
    tenant: String,
    #[arg(long, default_value = api::DEFAULT_BRANCH)]
    branch: String,
    /// A time such as "2 hours ago" [default: the start of the retention window]
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// [default: now]
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
    /// Only the events of this table, named with or without its schema
    #[arg(long)]
    table: Option<String>,
    /// The number of events, newest first [default: 100]
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
}

pub async fn list_history(
    service: &Service,
    options: HistoryOptions,
    output: Output,
) -> anyhow::Result<()> {
    let HistoryOptions {
        tenant,
        branch,
        since,
        until,
        table,
        limit,
    } = options;
    let path = ["tenants", &tenant, "branches", &branch, "history"];
    let history = service
        .query_resource(
            &path,
            &api::ListHistory {
                since,
                until,
                table,
                limit,
            },
        )
        .await?;
    output.print_result(&history, || format_history(&history))
}

fn format_history(history: &api::History) -> String {
    let rows = history.events.iter().map(|event| {
        let estimate_mark = if event.is_estimate { "~" } else { "" };
        let object: Vec<&str> = [&event.table, &event.detail]
            .into_iter()
            .flatten()
            .map(String::as_str)
            .collect();
        [
            event.commit_time.clone(),
            event.kind.replace('_', " "),
            escape_controls(&event.database),
            escape_controls(&object.join(" ")),
            event
                .row_count
                .map(|count| format!("{estimate_mark}{count}"))
                .unwrap_or_default(),
            event.restore_at.clone(),
        ]
    });
    let mut text = match history.events.is_empty() {
        true if history.next_until.is_none() => format!("No events since {}", history.since),
        _ => format_table(
            [
                "COMMITTED",
                "EVENT",
                "DATABASE",
                "OBJECT",
                "ROWS",
                "RESTORE AT",
            ],
            rows,
        ),
    };
    if let Some(time) = &history.next_until {
        text += &format!("For older events, add --until {time}");
    }
    text
}
