//! `bunting undo`.

use std::collections::BTreeMap;
use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::Context;
use api::{
    ErrorCode, RowChangeKind, UndoColumn, UndoColumnAction, UndoEntry, UndoMode, UndoProgress,
    UndoResult, UndoTable,
};
use reqwest::Method;

use super::Service;
use super::diff::{format_conflict, format_values, read_lines};
use crate::output::{Output, PrintedError, escape_controls, format_table};

/// `--json` has more.
const PRINTED_ROW_COUNT_MAX: usize = 20;
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("selection").required(true))]
pub struct UndoOptions {
    tenant: String,
    #[arg(long, default_value = api::DEFAULT_BRANCH)]
    branch: String,
    /// [default: app]
    #[arg(long)]
    database: Option<String>,
    /// Reverse these commits, each named by its LSN in `bunting history`
    #[arg(long = "commit", value_name = "LSN", num_args = 1.., value_delimiter = ',', group = "selection")]
    commits: Vec<String>,
    /// Reverse the commits stamped after this time
    #[arg(long, value_name = "TIME", group = "selection")]
    since: Option<String>,
    /// Reverse no commit stamped after this time; --apply needs it [default: now]
    #[arg(long, value_name = "TIME", conflicts_with = "commits")]
    until: Option<String>,
    /// Reverse only the period's commits of sessions that logged in as this role
    #[arg(long, conflicts_with = "commits")]
    role: Option<String>,
    /// Reverse only the period's commits that were made under this application_name
    #[arg(long, value_name = "NAME", conflicts_with = "commits")]
    application: Option<String>,
    /// Reverse only this table's changes; may be repeated [default: every changed table]
    #[arg(long = "table", value_name = "TABLE")]
    tables: Vec<String>,
    /// Leave this table's changes out; may be repeated
    #[arg(long = "exclude-table", value_name = "TABLE")]
    exclude_tables: Vec<String>,
    /// Reverse only updates, and only in this column; may be repeated
    #[arg(long = "column", value_name = "[TABLE.]COLUMN")]
    columns: Vec<String>,
    /// Keep this column's current value in updated rows, and do not compare it; may be repeated
    #[arg(long = "ignore-column", value_name = "[TABLE.]COLUMN")]
    ignore_columns: Vec<String>,
    /// Reverse only the rows for which this condition is true before or after the commits
    #[arg(long = "where", value_name = "SQL", allow_hyphen_values = true)]
    condition: Option<String>,
    /// Reverse only this kind of row change
    #[arg(long, value_name = "KIND", ignore_case = true)]
    only: Option<Kind>,
    /// With --table and --only delete, also reverse what those deletes changed through foreign keys
    #[arg(long)]
    cascade: bool,
    /// Give restored rows this value in a column that was added or converted since: DEFAULT, or an expression
    /// of the row's old columns; may be repeated
    #[arg(long = "set", value_name = "[TABLE.]COLUMN=SQL", value_parser = parse_assignment)]
    assignments: Vec<(String, String)>,
    /// Also reverse an update of a row that was written again, unless the same columns changed
    #[arg(long)]
    merge_columns: bool,
    /// Reverse the rows that do not conflict, except those that depend on a skipped row
    #[arg(long)]
    skip_conflicts: bool,
    /// Reverse the commits in one transaction [default: only report what that would do]
    #[arg(long)]
    apply: bool,
    /// Print that transaction as a script for psql
    #[arg(long, conflicts_with = "apply")]
    sql: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Kind {
    Delete,
    Update,
    Insert,
}

#[derive(serde::Serialize)]
struct JsonResult<'a> {
    #[serde(flatten)]
    result: &'a UndoResult,
    #[serde(skip_serializing_if = "String::is_empty")]
    sql: String,
}

/// Splits `text` at the first `=` outside a quoted identifier.
fn parse_assignment(text: &str) -> Result<(String, String), &'static str> {
    let mut indexes = text.match_indices('=').map(|(index, _)| index);
    let index = indexes.find(|index| text[..*index].matches('"').count().is_multiple_of(2));
    let (name, rest) = text.split_at(index.ok_or("expected COLUMN=SQL")?);
    Ok((name.trim().to_owned(), rest[1..].trim().to_owned()))
}

pub async fn undo_commits(
    service: &Service,
    options: UndoOptions,
    output: Output,
) -> anyhow::Result<()> {
    let mode = if options.apply {
        UndoMode::Apply
    } else if options.sql {
        UndoMode::Sql
    } else {
        UndoMode::Preview
    };
    let mut set = BTreeMap::new();
    for (name, expression) in options.assignments {
        if set.insert(name.clone(), expression).is_some() {
            let message = format!("--set names {name} twice");
            return Err(ErrorCode::InvalidValue.with_message(message).into());
        }
    }
    let request = api::Undo {
        branch: Some(options.branch),
        database: options.database,
        commits: options.commits,
        since: options.since,
        until: options.until,
        role: options.role,
        application: options.application,
        tables: options.tables,
        exclude_tables: options.exclude_tables,
        columns: options.columns,
        ignore_columns: options.ignore_columns,
        condition: options.condition,
        only: options.only.map(|kind| match kind {
            Kind::Delete => RowChangeKind::Delete,
            Kind::Update => RowChangeKind::Update,
            Kind::Insert => RowChangeKind::Insert,
        }),
        cascade: options.cascade,
        set,
        merge_columns: options.merge_columns,
        skip_conflicts: options.skip_conflicts,
        conflict_count_max: None,
        mode,
    };
    let path = ["tenants", &options.tenant, "undo"];
    let mut response = service.open_stream(Method::POST, &path, &request).await?;
    let (mut pending, mut sql, mut last_progress) = (Vec::new(), String::new(), None);
    while let Some(lines) = read_lines(&mut response, &mut pending).await {
        for entry in serde_json::Deserializer::from_slice(&lines).into_iter() {
            match entry.context("the response is not that of an undo")? {
                UndoEntry::Progress(progress) => print_progress(progress, &mut last_progress),
                UndoEntry::Sql(text) if output.is_json => sql += &text,
                UndoEntry::Sql(text) => std::io::stdout().write_all(text.as_bytes())?,
                UndoEntry::Result(result) => return print_result(*result, sql, mode, output),
                UndoEntry::Error(error) => return Err(error.into()),
            }
        }
    }
    let mut message = "the connection ended before the undo's result".to_owned();
    if mode == UndoMode::Apply {
        message += "; the undo is either complete or absent, and is safe to repeat with the same \
            commits or absolute times";
    }
    Err(ErrorCode::Unavailable.with_message(message).into())
}

/// `last_progress` is the step and the time of the last printed line.
fn print_progress(progress: UndoProgress, last_progress: &mut Option<(String, Instant)>) {
    let UndoProgress { step, row_count } = progress;
    let is_due = |(last_step, time): &(String, Instant)| {
        *last_step != step || time.elapsed() >= PROGRESS_INTERVAL
    };
    if last_progress.as_ref().is_none_or(is_due) {
        match row_count {
            0 => eprintln!("{}", escape_controls(&step)),
            _ => eprintln!(
                "{}: {} rows",
                escape_controls(&step),
                indicatif::HumanCount(row_count)
            ),
        }
        *last_progress = Some((step, Instant::now()));
    }
}

fn print_result(
    result: UndoResult,
    sql: String,
    mode: UndoMode,
    output: Output,
) -> anyhow::Result<()> {
    if mode == UndoMode::Sql && !output.is_json {
        eprintln!("{}", format_result(&result, mode));
    } else {
        let json = JsonResult {
            result: &result,
            sql,
        };
        output.print_result(&json, || format_result(&result, mode))?;
    }
    match result.error {
        Some(error) if output.is_json => Err(anyhow::Error::new(error).context(PrintedError)),
        Some(error) => Err(error.into()),
        None => Ok(()),
    }
}

fn format_result(result: &UndoResult, mode: UndoMode) -> String {
    let mut text = format!("Commits: {}", result.commit_count);
    if let (Some(since), Some(until)) = (&result.since, &result.until) {
        text += &format!(" (--since {since} --until {until})");
    }
    text += "\n";
    if result.already_reversed_row_count > 0 {
        text += &format!(
            "Rows that an earlier undo has reversed: {}\n",
            result.already_reversed_row_count
        );
    }
    let format_lines = |lines: &[String]| {
        lines
            .iter()
            .map(|line| escape_controls(line) + "\n")
            .collect::<String>()
    };
    let conflicts: Vec<_> = result.conflicts.iter().map(format_conflict).collect();
    let columns = Vec::from_iter(result.columns.iter().map(format_column));
    let sequences = Vec::from_iter(result.lagging_sequences.iter().map(|it| {
        let name = it.sequence.replace('\'', "''");
        let column = it.column.as_deref().unwrap_or("no column");
        format!("SELECT setval('{name}', {}); -- {column}", it.value)
    }));
    let sessions = result.sessions.iter().filter(|_| result.sessions.len() > 1);
    let sessions = Vec::from_iter(sessions.map(|it| {
        let name =
            super::history::format_session(it.role.as_deref(), it.application_name.as_deref());
        format!("{name}: {}", it.commit_count)
    }));
    let conflicts_title = format!(
        "Conflicts ({} of {})",
        conflicts.len(),
        result.conflict_count
    );
    let rows = Vec::from_iter(
        result
            .rows
            .iter()
            .take(PRINTED_ROW_COUNT_MAX)
            .map(format_row),
    );
    let row_count: u64 = result
        .tables
        .iter()
        .map(|it| it.inserted + it.updated + it.deleted)
        .sum();
    let rows_title = format!("Rows ({} of {row_count})", rows.len());
    for (title, body) in [
        (
            "Commits by session, which --role and --application select",
            format_lines(&sessions),
        ),
        ("Schema changes", format_lines(&result.schema_changes)),
        ("Row changes", format_counts(&result.tables)),
        (&rows_title, format_lines(&rows)),
        ("Columns that have changed since", format_lines(&columns)),
        (
            "Schema changes that are not reversed",
            format_lines(&result.left_out_schema_changes),
        ),
        (
            "Row changes that the options leave out",
            format_counts(&result.left_out),
        ),
        (
            "Sequences that can issue a restored value again, and the statements that advance them",
            format_lines(&sequences),
        ),
        (&conflicts_title, format_lines(&conflicts)),
    ] {
        if !body.is_empty() {
            text += &format!("\n{title}:\n{body}");
        }
    }
    if result.dependent_row_count > 0 {
        text += &format!(
            "Rows that depend on a conflict: {}\n",
            result.dependent_row_count
        );
    }
    if result.error.is_some() {
        text
    } else if result.tables.is_empty() && result.schema_changes.is_empty() {
        text + "\nThere is nothing to reverse."
    } else if result.is_applied {
        text + "\nApplied."
    } else if mode == UndoMode::Sql {
        text + "\nNothing was changed. The script makes these changes."
    } else if let (Some(since), Some(until)) = (&result.since, &result.until) {
        format!(
            "{text}\nNothing was changed. Pass --since {since} --until {until} --apply to make these changes."
        )
    } else {
        text + "\nNothing was changed. Add --apply to make these changes."
    }
}

/// Describes the undo's own action.
fn format_row(row: &api::RowDifference) -> String {
    let action = match row.change {
        api::Change::Missing => "insert",
        api::Change::Changed => "update",
        api::Change::Added => "delete",
    };
    let values = Vec::from_iter(
        [&row.new, &row.old]
            .into_iter()
            .flatten()
            .map(format_values),
    );
    format!(
        "{action} {} {}: {}",
        row.table,
        format_values(&row.key),
        values.join(" -> ")
    )
}

fn format_column(column: &UndoColumn) -> String {
    let value = column.value.as_deref().unwrap_or_default();
    let action = match column.action {
        UndoColumnAction::Discarded => "was dropped, so its old values are discarded".to_owned(),
        UndoColumnAction::Defaulted => format!("gets {value} in the rows that never had it"),
        UndoColumnAction::Cast => "has another type, to which its old values are cast".to_owned(),
        UndoColumnAction::Set => format!("is set to {value}"),
    };
    format!("{}.{} {action}", column.table, column.column)
}

fn format_counts(tables: &[UndoTable]) -> String {
    if tables.is_empty() {
        return String::new();
    }
    let rows = tables.iter().map(|table| {
        [
            escape_controls(&table.table),
            table.inserted.to_string(),
            table.updated.to_string(),
            table.deleted.to_string(),
        ]
    });
    format_table(["TABLE", "INSERT", "UPDATE", "DELETE"], rows)
}
