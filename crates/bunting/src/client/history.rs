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
    /// Only the events of this table and its partitions, named with or without its schema
    #[arg(long)]
    table: Option<String>,
    /// Only the events of tables whose name contains this text
    #[arg(long, value_name = "TEXT")]
    search: Option<String>,
    /// List every commit that deleted or updated rows, however few, and no other event
    #[arg(long)]
    all_commits: bool,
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
        search,
        all_commits,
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
                search,
                all_commits: all_commits.then_some(true),
                limit,
            },
        )
        .await?;
    output.print_result(&history, || format_history(&history))
}

fn format_history(history: &api::History) -> String {
    let rows = history.events.iter().map(|event| {
        let estimate_mark = if event.is_estimate { "~" } else { "" };
        let group = event.group.map(|group| match group {
            api::HistoryGroup::Burst => format!("(burst of {} commits)", event.commit_count),
            api::HistoryGroup::Migration => {
                format!("(migration of {} commits)", event.commit_count)
            }
        });
        let object: Vec<&str> = [&event.table, &event.detail, &group]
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
            event
                .undo
                .as_ref()
                .map(format_undo_options)
                .unwrap_or_default(),
        ]
    });
    let mut text = if history.events.is_empty() && history.next_until.is_none() {
        format!("No events since {}", history.since)
    } else {
        format_table(
            [
                "COMMITTED",
                "EVENT",
                "DATABASE",
                "OBJECT",
                "ROWS",
                "RESTORE AT",
                "UNDO WITH",
            ],
            rows,
        )
    };
    if let Some(time) = &history.next_until {
        text += &format!("For older events, add --until {time}");
    }
    text
}

/// Returns the options of `bunting undo`, quoted for a shell.
fn format_undo_options(undo: &api::UndoSelection) -> String {
    let only = undo.only.map(|kind| format!("{kind:?}").to_lowercase());
    let options: [(&str, Vec<&String>); 7] = [
        (
            "branch",
            Vec::from_iter(Some(&undo.branch).filter(|it| *it != api::DEFAULT_BRANCH)),
        ),
        (
            "database",
            Vec::from_iter(Some(&undo.database).filter(|it| *it != types::names::DEFAULT_DATABASE)),
        ),
        ("commit", Vec::from_iter(&undo.commits)),
        ("since", Vec::from_iter(&undo.since)),
        ("until", Vec::from_iter(&undo.until)),
        ("table", Vec::from_iter(&undo.tables)),
        ("only", Vec::from_iter(&only)),
    ];
    let mut words = Vec::new();
    for (name, values) in options.iter().filter(|(_, values)| !values.is_empty()) {
        words.push(format!("--{name}").into());
        // Quoting fails only for a NUL byte, which no name contains.
        words.extend(values.iter().flat_map(|value| shlex::try_quote(value)));
    }
    words.extend(undo.cascade.then(|| "--cascade".into()));
    escape_controls(&words.join(" "))
}
