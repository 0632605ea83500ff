//! `bunting diff`, which prints each difference as it arrives.

use std::io::{BufWriter, ErrorKind, Stdout, Write};

use anyhow::Context;
use api::{ApiError, Change, ColumnValues, DiffEntry, DiffSummary, ErrorCode};
use reqwest::Method;

use super::Service;
use crate::output::{Output, PrintedError, escape_controls};

#[derive(clap::Args)]
pub struct DiffOptions {
    tenant: String,
    /// The branch with the good data, usually a restored one
    #[arg(value_name = "OLD_BRANCH")]
    old_branch: String,
    /// The branch to compare with it, and to repair
    #[arg(value_name = "NEW_BRANCH")]
    new_branch: String,
    /// Compare this table's rows by primary key; may be repeated [default: the whole schema, without rows]
    #[arg(long = "table", value_name = "TABLE")]
    tables: Vec<String>,
    /// Compare only this column, of the rows that both branches have; may be repeated
    #[arg(long = "column", value_name = "[TABLE.]COLUMN", requires = "tables")]
    columns: Vec<String>,
    /// Do not count a difference in this column; may be repeated
    #[arg(
        long = "ignore-column",
        value_name = "[TABLE.]COLUMN",
        requires = "tables"
    )]
    ignore_columns: Vec<String>,
    /// Compare only the rows for which this condition is true in either branch
    #[arg(
        long = "where",
        value_name = "SQL",
        requires = "tables",
        allow_hyphen_values = true
    )]
    condition: Option<String>,
    /// Write a script that inserts the rows that the new branch lacks
    #[arg(long, requires = "tables")]
    sql: bool,
    /// Let the script also give changed rows their old values, even if the change was intended
    #[arg(long, requires = "sql")]
    overwrite: bool,
    /// Let the script skip the rows that would violate a constraint, and the rows that depend on them
    #[arg(long, requires = "sql")]
    skip_conflicts: bool,
    /// State that both branches have had the same ALTER TABLE ... TYPE statements, so the old values need no conversion
    #[arg(long, requires = "sql")]
    without_conversion: bool,
    /// [default: app]
    #[arg(long)]
    database: Option<String>,
}

pub async fn compare_branches(
    service: &Service,
    options: DiffOptions,
    output: Output,
) -> anyhow::Result<()> {
    let DiffOptions {
        tenant,
        old_branch,
        new_branch,
        tables,
        columns,
        ignore_columns,
        condition,
        sql,
        overwrite,
        skip_conflicts,
        without_conversion,
        database,
    } = options;
    let request = api::Diff {
        old_branch,
        new_branch,
        database,
        tables,
        columns,
        ignore_columns,
        condition,
        sql,
        overwrite,
        skip_conflicts,
        without_conversion,
    };
    let response = service
        .open_stream(Method::POST, &["tenants", &tenant, "diff"], &request)
        .await?;
    let mut printer = Printer {
        stdout: BufWriter::new(std::io::stdout()),
        is_json: output.is_json,
        request,
        section: None,
    };
    match printer.print_response(response).await {
        // The reader, such as `head`, has what it needs.
        Err(error)
            if error
                .downcast_ref()
                .is_some_and(|error: &std::io::Error| error.kind() == ErrorKind::BrokenPipe) =>
        {
            Ok(())
        }
        result => result,
    }
}

/// The parts of the JSON object, in their order.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Section {
    Schema,
    Rows,
    Sql,
    End,
}

struct Printer {
    stdout: BufWriter<Stdout>,
    is_json: bool,
    request: api::Diff,
    /// The section of the last JSON value.
    section: Option<Section>,
}

impl Printer {
    async fn print_response(&mut self, mut response: reqwest::Response) -> anyhow::Result<()> {
        let mut pending = Vec::new();
        while let Some(lines) = read_lines(&mut response, &mut pending).await {
            for entry in serde_json::Deserializer::from_slice(&lines).into_iter() {
                match entry.context("the response is not a comparison")? {
                    DiffEntry::Error(error) => return self.print_error(error),
                    DiffEntry::Summary(summary) => return Ok(self.print_summary(&summary)?),
                    entry if self.is_json => self.print_json(&entry)?,
                    entry => self.print_text(&entry)?,
                }
            }
            self.stdout.flush()?;
        }
        self.print_error(
            ErrorCode::Unavailable
                .with_message("the connection ended before the comparison was complete"),
        )
    }

    /// Writes what lies between the last JSON value and the next one, which is in `section`.
    fn enter_section(&mut self, section: Section) -> std::io::Result<()> {
        let previous = self.section.replace(section);
        if previous == Some(section) && section != Section::Sql {
            return self.stdout.write_all(b",");
        }
        let openings = [
            (Section::Schema, r#"{"schema":["#),
            (Section::Rows, r#"],"rows":["#),
            (Section::Sql, r#"],"sql":""#),
            (Section::End, r#"","#),
        ];
        let mut entered = openings
            .iter()
            .filter(|(other, _)| previous < Some(*other) && *other <= section);
        entered.try_for_each(|(_, opening)| self.stdout.write_all(opening.as_bytes()))
    }

    fn print_json(&mut self, entry: &DiffEntry) -> std::io::Result<()> {
        let (section, json) = match entry {
            DiffEntry::Schema(difference) => (Section::Schema, serde_json::to_string(difference)?),
            DiffEntry::Row(difference) => (Section::Rows, serde_json::to_string(difference)?),
            DiffEntry::Sql(text) => (Section::Sql, serde_json::to_string(text)?),
            DiffEntry::Summary(_) | DiffEntry::Error(_) => {
                (Section::End, serde_json::to_string(entry)? + "\n")
            }
        };
        self.enter_section(section)?;
        // The script continues one string, and the last entry continues the whole object.
        let text = match section {
            Section::Schema | Section::Rows => &json[..],
            Section::Sql => &json[1..json.len() - 1],
            Section::End => &json[1..],
        };
        self.stdout.write_all(text.as_bytes())
    }

    fn print_text(&mut self, entry: &DiffEntry) -> std::io::Result<()> {
        let (change, line) = match entry {
            DiffEntry::Sql(text) => return self.stdout.write_all(text.as_bytes()),
            DiffEntry::Schema(difference) => {
                let definitions = [&difference.old, &difference.new].into_iter().flatten();
                let definitions: Vec<String> = definitions
                    .map(|text| text.split_whitespace().collect::<Vec<_>>().join(" "))
                    .collect();
                (
                    difference.change,
                    format!(
                        "{} {}: {}",
                        difference.object_type,
                        difference.name,
                        definitions.join(" -> ")
                    ),
                )
            }
            DiffEntry::Row(row) => {
                let values: Vec<String> = [&row.old, &row.new]
                    .into_iter()
                    .flatten()
                    .map(format_values)
                    .collect();
                (
                    row.change,
                    format!(
                        "{} {}: {}",
                        row.table,
                        format_values(&row.key),
                        values.join(" -> ")
                    ),
                )
            }
            DiffEntry::Summary(_) | DiffEntry::Error(_) => return Ok(()),
        };
        let label = match change {
            Change::Missing => "missing",
            Change::Changed => "changed",
            Change::Added => "added  ",
        };
        writeln!(self.stdout, "{label} {}", escape_controls(&line))
    }

    fn print_summary(&mut self, summary: &DiffSummary) -> std::io::Result<()> {
        if self.is_json {
            self.print_json(&DiffEntry::Summary(summary.clone()))?;
            return self.stdout.flush();
        }
        let api::Diff {
            old_branch,
            new_branch,
            sql,
            ..
        } = &self.request;
        let mut lines = Vec::new();
        if !sql {
            lines.push(format!(
                "Schema differences from {old_branch} to {new_branch}: {}",
                summary.schema_difference_count
            ));
        }
        lines.extend(summary.tables.iter().map(|table| {
            let equal_count = table
                .equal_row_count
                .map_or("the others".to_owned(), |count| count.to_string());
            format!(
                "Rows of {} in {new_branch}: {} missing, {} changed, {} added, {equal_count} equal",
                escape_controls(&table.table),
                table.missing_row_count,
                table.changed_row_count,
                table.added_row_count,
            )
        }));
        let left_count: u64 = summary
            .tables
            .iter()
            .filter_map(|table| table.left_row_count)
            .sum();
        if left_count > 0 {
            lines.push(format!("Changed rows that the script leaves as they are: {left_count}. --overwrite includes them."));
        }
        if let Some(result) = summary
            .script
            .as_ref()
            .filter(|result| result.conflict_count > 0)
        {
            let skipped_count = result.conflict_count + result.dependent_row_count;
            lines.push(format!(
                "Rows that the script skips because of conflicts: {skipped_count}"
            ));
            lines.extend(
                result
                    .conflicts
                    .iter()
                    .map(|conflict| escape_controls(&format_conflict(conflict))),
            );
        }
        match sql {
            true => eprintln!("{}", lines.join("\n")),
            false => writeln!(self.stdout, "{}", lines.join("\n"))?,
        }
        self.stdout.flush()
    }

    /// With `--json`, the error becomes a field of the object that has begun.
    fn print_error(&mut self, error: ApiError) -> anyhow::Result<()> {
        if self.is_json {
            self.print_json(&DiffEntry::Error(error.clone()))?;
        }
        self.stdout.flush()?;
        Err(if self.is_json {
            anyhow::Error::new(error).context(PrintedError)
        } else {
            error.into()
        })
    }
}

/// Returns the next whole lines of `response`, or `None` once it has ended or failed. `pending` holds
/// an incomplete line between calls.
pub async fn read_lines(
    response: &mut reqwest::Response,
    pending: &mut Vec<u8>,
) -> Option<Vec<u8>> {
    loop {
        let chunk = response.chunk().await.ok()??;
        let offset = pending.len();
        pending.extend_from_slice(&chunk);
        if let Some(index) = chunk.iter().rposition(|byte| *byte == b'\n') {
            let incomplete_line = pending.split_off(offset + index + 1);
            return Some(std::mem::replace(pending, incomplete_line));
        }
    }
}

pub fn format_values(values: &ColumnValues) -> String {
    let fields = values.iter().map(|(name, value)| match value {
        Some(value) => format!("{name}={value:?}"),
        None => format!("{name}=NULL"),
    });
    fields.collect::<Vec<_>>().join(" ")
}

pub(super) fn format_conflict(conflict: &api::UndoConflict) -> String {
    let key = format_values(&conflict.key);
    format!("{} {key}: {}", conflict.table, conflict.reason)
}
