//! Writes the SQL that puts the old branch's missing and changed rows back into the new branch.
//!
//! The script is one transaction whose `COMMIT` is written last, so an incomplete script changes
//! nothing. Names reach it only as the server quoted them, and values only as escaped literals.

use crate::merge::{Pair, Row};
use crate::rows::Differences;
use crate::session::FORMAT_SETTINGS;
use crate::table::{Column, TablePair};
use crate::{Output, Result, Session};
use api::{DiffEntry, TableSummary};
use postgres_protocol::escape::escape_literal;

/// The text after which an `INSERT` statement ends, and a part of the script is sent.
const STATEMENT_BYTES: usize = 64 << 10;

pub(crate) async fn write_script(
    old: &Session,
    new: &Session,
    tables: &[TablePair],
    output: &mut Output,
) -> Result<Vec<TableSummary>> {
    let (old_branch, new_branch) = (&old.branch, &new.branch);
    let text = format!(
        "-- Puts the rows of branch {old_branch:?} back into branch {new_branch:?}. Review it, then run it on {new_branch:?}.\n\
         -- Rows that only {new_branch:?} has are kept. An UPDATE skips a row that has changed again since.\n\
         -- Triggers fire as for any other statement.\n\
         BEGIN;\n{FORMAT_SETTINGS}SET CONSTRAINTS ALL DEFERRED;\n"
    );
    let mut writer = ScriptWriter {
        text,
        is_in_insert: false,
        output,
    };
    let mut summaries = Vec::new();
    // PostgreSQL refuses to alter a table that has deferred checks pending.
    for table in tables {
        writer.text += &format_definitions(table);
    }
    for table in tables {
        writer.text.push('\n');
        let mut write_pass = async |pass| {
            writer
                .write_rows(Differences::open(old, new, table).await?, table, pass)
                .await
        };
        summaries.push(match table.refers_to(&table.name) {
            true => {
                write_pass(Pass::SingleInsert).await?;
                write_pass(Pass::Updates).await?
            }
            false => write_pass(Pass::All).await?,
        });
    }
    writer.text += "\nCOMMIT;\n";
    writer.send_text().await?;
    Ok(summaries)
}

/// A foreign key is checked at the end of a statement. The rows of a table that refers to itself
/// are therefore inserted by one statement, before any update.
#[derive(Clone, Copy, PartialEq)]
enum Pass {
    All,
    SingleInsert,
    Updates,
}

struct ScriptWriter<'a> {
    text: String,
    is_in_insert: bool,
    output: &'a mut Output,
}

impl ScriptWriter<'_> {
    async fn send_text(&mut self) -> Result<()> {
        self.output
            .send_entry(&DiffEntry::Sql(std::mem::take(&mut self.text)))
            .await
    }

    fn end_insert(&mut self) {
        if std::mem::take(&mut self.is_in_insert) {
            self.text += ";\n";
        }
    }

    async fn write_rows(
        &mut self,
        mut differences: Differences<'_>,
        table: &TablePair,
        pass: Pass,
    ) -> Result<TableSummary> {
        let writable: Vec<usize> = (0..table.columns.len())
            .filter(|index| is_writable(table, &table.columns[*index]))
            .collect();
        let names = join_list(
            writable
                .iter()
                .map(|index| table.columns[*index].quoted_name.clone()),
        );
        let insert = format!(
            "INSERT INTO {} ({names}) OVERRIDING SYSTEM VALUE VALUES\n  ",
            table.name
        );
        while let Some(pair) = differences.read_pair().await? {
            match pair {
                Pair::Missing(row) if pass != Pass::Updates => {
                    let values = row.list_values();
                    self.text += if std::mem::replace(&mut self.is_in_insert, true) {
                        ",\n  "
                    } else {
                        &insert
                    };
                    self.text += &format!(
                        "({})",
                        join_list(writable.iter().map(|index| format_value(values[*index])))
                    );
                }
                Pair::Changed { old, new } if pass != Pass::SingleInsert => {
                    self.end_insert();
                    self.text += &format_update(table, &writable, &old, &new);
                }
                _ => {}
            }
            if self.text.len() >= STATEMENT_BYTES {
                if pass == Pass::All {
                    self.end_insert();
                }
                self.send_text().await?;
            }
        }
        self.end_insert();
        Ok(differences.into_summary())
    }
}

fn is_writable(table: &TablePair, column: &Column) -> bool {
    let new_column = table
        .new
        .as_ref()
        .and_then(|new| new.find_column(&column.name));
    new_column.unwrap_or(column).generation_expression.is_none()
}

fn join_list(items: impl Iterator<Item = String>) -> String {
    items.collect::<Vec<_>>().join(", ")
}

/// The literal has no type, so PostgreSQL parses it as the column's.
fn format_value(value: Option<&str>) -> String {
    value.map_or("NULL".to_owned(), format_literal)
}

/// Escapes control characters, so that each row is one line, and an editor that converts line endings
/// or trims lines changes no value.
fn format_literal(text: &str) -> String {
    let literal = escape_literal(text);
    if !text.bytes().any(|byte| byte.is_ascii_control()) {
        return literal.trim_start().to_owned();
    }
    let mut escaped = String::from("E");
    for character in literal.trim_start_matches(" E").chars() {
        match character.is_ascii_control() {
            true => escaped.extend((character as u8).escape_ascii().map(char::from)),
            false => escaped.push(character),
        }
    }
    escaped
}

/// Returns nothing if only generated columns differ.
fn format_update(table: &TablePair, writable: &[usize], old: &Row, new: &Row) -> String {
    let (old, new) = (old.list_values(), new.list_values());
    let changed = writable
        .iter()
        .copied()
        .filter(|index| old[*index] != new[*index]);
    let format_equation = |index: usize| {
        format!(
            "{} = {}",
            table.columns[index].quoted_name,
            format_value(old[index])
        )
    };
    let assignments = join_list(changed.clone().map(format_equation));
    if assignments.is_empty() {
        return String::new();
    }
    let guards = changed.map(|index| match new[index] {
        None => format!("{}::text IS NULL", table.columns[index].quoted_name),
        value => format!(
            "{}::text = {}",
            table.columns[index].quoted_name,
            format_value(value)
        ),
    });
    let conditions: Vec<String> = (0..table.key_orders.len())
        .map(format_equation)
        .chain(guards)
        .collect();
    let target = &table.new.as_ref().unwrap_or(&table.old).target;
    format!(
        "UPDATE {target} SET {assignments} WHERE {};\n",
        conditions.join(" AND ")
    )
}

/// Recreates the table, or the columns, that the new branch lacks.
fn format_definitions(table: &TablePair) -> String {
    const NOTE: &str = "\n-- Defaults, indexes and other constraints are not recreated. The schema comparison lists them.\n";
    let format_column = |column: &Column| {
        let definition = format!("{} {}", column.quoted_name, column.type_name);
        match &column.generation_expression {
            Some(expression) => format!("{definition} GENERATED ALWAYS AS ({expression}) STORED"),
            None => definition,
        }
    };
    let (name, columns) = (&table.name, table.old.columns.iter());
    if let Some(new) = &table.new {
        let missing = columns.filter(|column| new.find_column(&column.name).is_none());
        return match join_list(
            missing.map(|column| format!("ADD COLUMN {}", format_column(column))),
        ) {
            additions if additions.is_empty() => additions,
            additions => format!("{NOTE}ALTER TABLE {name} {additions};\n"),
        };
    }
    let definitions: String = columns
        .map(|column| {
            format!(
                "  {}{},\n",
                format_column(column),
                if column.is_required { " NOT NULL" } else { "" }
            )
        })
        .collect();
    let key = join_list(
        table.columns[..table.key_orders.len()]
            .iter()
            .map(|column| column.quoted_name.clone()),
    );
    let schema = &table.old.quoted_schema;
    format!(
        "{NOTE}CREATE SCHEMA IF NOT EXISTS {schema};\nCREATE TABLE {name} (\n{definitions}  PRIMARY KEY ({key})\n);\n"
    )
}
