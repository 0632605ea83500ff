//! Writes the SQL that puts the old branch's missing and changed rows back into the new branch.
//!
//! The script is one transaction whose `COMMIT` is written last, so an incomplete script changes
//! nothing. Names reach it only as the server quoted them, and values only as escaped literals.

use crate::merge::{Pair, Row};
use crate::rows::Differences;
use crate::session::FORMAT_SETTINGS;
use crate::sql::{format_literal, join_list};
use crate::table::{Column, TablePair};
use crate::{Output, Result, Session};
use api::{DiffEntry, TableSummary};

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
         -- BEFORE row triggers and INSTEAD rules are disabled for this transaction. Other triggers fire.\n\
         BEGIN;\n{FORMAT_SETTINGS}SET CONSTRAINTS ALL DEFERRED;\n"
    );
    let mut writer = ScriptWriter {
        old,
        new,
        text,
        is_in_insert: false,
        output,
    };
    let mut summaries = Vec::new();
    // PostgreSQL refuses to alter a table that has deferred checks pending.
    for table in tables {
        writer.text += &format_definitions(table);
    }
    let existing_tables = || tables.iter().flat_map(|table| &table.new);
    for table in existing_tables() {
        writer.text += &table.disable_statements;
    }
    let mut deferred_tables = Vec::new();
    for (index, table) in tables.iter().enumerate() {
        // A later table's trigger may maintain a column of this one, such as a count. If the update
        // runs after that trigger, it skips the row, and the change is not applied twice.
        let defers_updates = (tables[index + 1..].iter().flat_map(|later| &later.new))
            .any(|later| later.has_after_trigger);
        let pass = match table.refers_to(&table.name) {
            true => Pass::SingleInsert,
            false if defers_updates => Pass::Inserts,
            false => Pass::All,
        };
        writer.text.push('\n');
        summaries.push(writer.write_rows(table, pass).await?);
        if let Some((parent, bound)) = find_attachment(table) {
            writer.text += &format!(
                "ALTER TABLE {parent} ATTACH PARTITION {} {bound};\n",
                table.name
            );
        }
        if defers_updates {
            deferred_tables.push(table);
        } else if pass != Pass::All {
            writer.write_rows(table, Pass::Updates).await?;
        }
    }
    while let Some(table) = deferred_tables.pop() {
        writer.write_rows(table, Pass::Updates).await?;
    }
    writer.text += "\nSET CONSTRAINTS ALL IMMEDIATE;\n";
    for table in existing_tables() {
        writer.text += &table.enable_statements;
    }
    for table in tables {
        for column in &table.columns {
            writer.text.extend(format_sequence_update(table, column));
        }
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
    Inserts,
    SingleInsert,
    Updates,
}

struct ScriptWriter<'a> {
    old: &'a Session,
    new: &'a Session,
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

    async fn write_rows(&mut self, table: &TablePair, pass: Pass) -> Result<TableSummary> {
        let mut differences = Differences::open(self.old, self.new, table).await?;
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
                Pair::Changed { old, new } if matches!(pass, Pass::All | Pass::Updates) => {
                    self.end_insert();
                    self.text += &format_update(table, &writable, &old, &new);
                }
                _ => {}
            }
            if self.text.len() >= STATEMENT_BYTES {
                if pass != Pass::SingleInsert {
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

/// The literal has no type, so PostgreSQL parses it as the column's.
fn format_value(value: Option<&str>) -> String {
    value.map_or("NULL".to_owned(), format_literal)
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

/// Advances a restarted sequence past the restored values that the old branch's sequence issued.
/// If there are none, the argument of `setval` is NULL and it does nothing.
fn format_sequence_update(table: &TablePair, column: &Column) -> Option<String> {
    let old_value = column.sequence.as_ref()?.last_value?;
    let column = table.new.as_ref()?.find_column(&column.name)?;
    let sequence = column.sequence.as_ref().filter(|_| column.is_number())?;
    let (aggregate, sign, after, before) = match sequence.is_ascending {
        true => ("max", '+', ">=", "<="),
        false => ("min", '-', "<=", ">="),
    };
    let name = &column.quoted_name;
    Some(format!(
        "SELECT setval({}, {aggregate}({name})::bigint) FROM {} WHERE {name} {before} {old_value} \
         AND {name} {after} (SELECT last_value {sign} is_called::int FROM {});\n",
        format_literal(&sequence.name),
        table.name,
        sequence.name
    ))
}

/// Returns the parent and the bound of a partition that the script creates. It is attached after
/// its rows are inserted, so that the parent's triggers do not fire.
fn find_attachment(table: &TablePair) -> Option<(&String, &String)> {
    table
        .available_parents
        .first()
        .zip(table.old.partition_bound.as_ref())
}

/// Recreates the table, or the columns, that the new branch lacks.
fn format_definitions(table: &TablePair) -> String {
    const NOTE: &str = "\n-- Defaults, indexes and other constraints are not recreated. The schema comparison lists them.\n";
    let format_column = |column: &Column| {
        let mut definition = format!("{} {}", column.quoted_name, column.type_name);
        if let Some(collation) = &column.collation {
            definition += &format!(" COLLATE {collation}");
        }
        match &column.generation_expression {
            // PostgreSQL refuses a child's own expression for an inherited generated column.
            Some(_) if column.is_inherited && !table.available_parents.is_empty() => definition,
            Some(expression) => format!("{definition} GENERATED ALWAYS AS ({expression}) STORED"),
            None => definition,
        }
    };
    let (name, columns) = (&table.name, table.old.columns.iter());
    if let Some(new) = &table.new {
        // An inheritance child gets the column from its parent's statement.
        let missing = columns.filter(|column| new.find_column(&column.name).is_none());
        return match join_list(
            missing.map(|column| format!("ADD COLUMN IF NOT EXISTS {}", format_column(column))),
        ) {
            additions if additions.is_empty() => additions,
            additions => format!("{NOTE}ALTER TABLE {name} {additions};\n"),
        };
    }
    let mut definitions: String = columns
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
    let mut inheritance = String::new();
    if let Some((parent, _)) = find_attachment(table) {
        definitions = format!(
            "  LIKE {parent} INCLUDING CONSTRAINTS INCLUDING DEFAULTS INCLUDING GENERATED,\n"
        );
    } else if !table.available_parents.is_empty() {
        inheritance = format!(" INHERITS ({})", table.available_parents.join(", "));
    }
    let schema = &table.old.quoted_schema;
    format!(
        "{NOTE}CREATE SCHEMA IF NOT EXISTS {schema};\nCREATE TABLE {name} (\n{definitions}  PRIMARY KEY ({key})\n){inheritance};\n"
    )
}
