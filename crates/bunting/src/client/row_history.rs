//! `bunting history --key`.

use super::Service;
use super::history::format_session;
use crate::output::{Output, escape_controls, format_table};
use api::{ErrorCode, RowChangeKind, RowValues};
use reqwest::Method;
use std::collections::BTreeMap;

/// Longer values are whole only with `--json`.
const VALUE_CHARACTER_COUNT_MAX: usize = 60;

#[derive(clap::Args)]
pub struct RowOptions {
    /// List the versions of the row of --table with this key, also of a deleted one. Repeat it for each
    /// column of a composite key
    #[arg(long, value_name = "COLUMN=VALUE", num_args = 1.., value_parser = parse_assignment)]
    #[arg(requires = "table", conflicts_with_all = ["search", "role", "application", "all_commits"])]
    pub key: Vec<(String, String)>,
    /// The database of --key [default: app]
    #[arg(long, requires = "key")]
    database: Option<String>,
    /// Continue a row's versions from this position, which the previous list has printed
    #[arg(long, value_name = "LSN", requires = "key")]
    before: Option<String>,
}

fn parse_assignment(text: &str) -> Result<(String, String), &'static str> {
    let (column, value) = text
        .split_once('=')
        .ok_or("expected COLUMN=VALUE, such as id=42")?;
    Ok((column.trim().to_owned(), value.to_owned()))
}

/// `request` has the options that the list of events shares.
pub async fn list_versions(
    service: &Service,
    path: &[&str],
    request: api::GetRowHistory,
    options: RowOptions,
    output: Output,
) -> anyhow::Result<()> {
    let key = BTreeMap::from_iter(options.key.clone());
    if key.len() < options.key.len() {
        let message = "--key names a column twice; one command lists one row";
        return Err(ErrorCode::InvalidValue.with_message(message).into());
    }
    let request = api::GetRowHistory {
        key,
        database: options.database,
        before: options.before,
        ..request
    };
    let history: api::RowHistory = service.call_endpoint(Method::POST, path, &request).await?;
    output.print_result(&history, || format_history(&history))
}

fn format_values<'a>(row: &RowValues, columns: impl Iterator<Item = &'a String>) -> String {
    let values = columns.filter_map(|column| {
        let Some(text) = row.get(column)? else {
            return Some(format!("{column}=NULL"));
        };
        let shown = String::from_iter(text.chars().take(VALUE_CHARACTER_COUNT_MAX));
        let ellipsis = if shown.len() < text.len() { "…" } else { "" };
        Some(format!(
            "{column}='{}{ellipsis}'",
            shown.replace('\'', "''")
        ))
    });
    escape_controls(&Vec::from_iter(values).join(" "))
}

fn format_history(history: &api::RowHistory) -> String {
    let rows = history.versions.iter().map(|version| {
        let columns = match version.change {
            RowChangeKind::Update => &version.changed_columns,
            _ => &history.columns,
        };
        [
            version.committed_at.clone(),
            format!("{:?}", version.change).to_lowercase(),
            format_session(version.role.as_deref(), version.application_name.as_deref()),
            version.commit.clone(),
            (version.row.as_ref()).map_or(String::new(), |row| format_values(row, columns.iter())),
        ]
    });
    let mut text = match history.versions[..] {
        [] => format!("No change since {}\n", history.since),
        _ => format_table(
            ["COMMITTED", "CHANGE", "SESSION", "COMMIT", "NEW VALUES"],
            rows,
        ),
    };
    if let Some(row) = &history.earlier_row {
        text += &format!(
            "Before that: {}\n",
            format_values(row, history.columns.iter())
        );
    }
    if let Some(note) = &history.note {
        text += &format!(
            "The search ends at {}: {}\n",
            history.since,
            escape_controls(note)
        );
    }
    if let Some(lsn) = &history.next_before {
        text += &format!("For older versions, add --before {lsn}\n");
    }
    text
}
