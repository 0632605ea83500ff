//! Applies a table's net changes with one statement of each kind, whose parameters are arrays of text.

use crate::{
    changes::TableChanges,
    connection::{Connection, has_sqlstate},
    messages::{Row, Value},
    tables::Table,
};
use anyhow::{Context, Result, ensure};
use bytes::BufMut;

const TEXT_OID: u32 = 25;
/// `unique_violation` and `exclusion_violation`.
const CONFLICT_SQLSTATES: [&str; 2] = ["23505", "23P01"];

/// The relation `d` of a statement. Its columns are `k0`... for the old key, `v0`... for the new values, and
/// `u0`... for a column that is unchanged in some rows.
struct Input<'a> {
    table: &'a Table,
    row_count: usize,
    names: Vec<String>,
    parameters: Vec<Vec<u8>>,
}

impl<'a> Input<'a> {
    /// One of `keys` and `rows` may be empty.
    fn new(table: &'a Table, keys: &[Row], rows: &[Row]) -> Self {
        let mut input = Self {
            table,
            row_count: keys.len().max(rows.len()),
            names: Vec::new(),
            parameters: Vec::new(),
        };
        for (prefix, rows) in [("k", keys), ("v", rows)] {
            for index in 0..rows.first().map_or(0, Vec::len) {
                let values = rows.iter().map(|row| &row[index]);
                let texts = values.clone().map(|value| match value {
                    Value::Text(text) => Some(&text[..]),
                    _ => None,
                });
                input.add_column(format!("{prefix}{index}"), texts);
                let flags = values.map(|value| (*value == Value::Unchanged).then_some(&b""[..]));
                if flags.clone().any(|flag| flag.is_some()) {
                    input.add_column(format!("u{index}"), flags);
                }
            }
        }
        if input.names.is_empty() {
            input.add_column("unused".to_owned(), (0..input.row_count).map(|_| None));
        }
        input
    }

    fn add_column<'b>(&mut self, name: String, values: impl Iterator<Item = Option<&'b [u8]>>) {
        // The number of dimensions, a flag for NULLs, the element type, the length and the lower bound.
        let header = [1, 1, TEXT_OID, self.row_count as u32, 1];
        let mut array = Vec::from_iter(header.into_iter().flat_map(u32::to_be_bytes));
        for value in values {
            array.put_i32(value.map_or(-1, |text| text.len() as i32));
            array.put_slice(value.unwrap_or_default());
        }
        self.names.push(name);
        self.parameters.push(array);
    }

    fn format_relation(&self) -> String {
        let arrays = (1..=self.names.len()).map(|number| format!("${number}::text[]"));
        format!(
            "unnest({}) d ({})",
            join_list(arrays),
            self.names.join(", ")
        )
    }

    /// The row `t` has the old key of `d`.
    fn format_key_condition(&self) -> String {
        let parts = self
            .table
            .iter_key()
            .enumerate()
            .map(|(index, (_, column))| {
                let operator = column.key_operator.as_deref().unwrap_or_default();
                format!(
                    "t.{} {operator} d.k{index}::{}",
                    column.quote_name(),
                    column.type_name
                )
            });
        Vec::from_iter(parts).join(" AND ")
    }

    fn format_value(&self, index: usize) -> String {
        let column = &self.table.columns[index];
        let value = format!("d.v{index}::{}", column.type_name);
        if !self.names.contains(&format!("u{index}")) {
            return value;
        }
        format!(
            "CASE WHEN d.u{index} IS NULL THEN {value} ELSE t.{} END",
            column.quote_name()
        )
    }

    fn format_values(&self) -> String {
        join_list((0..self.table.columns.len()).map(|index| self.format_value(index)))
    }

    fn format_insert(&self) -> String {
        let (name, columns) = (&self.table.name, &self.table.columns);
        match join_list(columns.iter().map(|column| column.quote_name())) {
            list if list.is_empty() => format!("INSERT INTO {name}"),
            list => format!("INSERT INTO {name} ({list}) OVERRIDING SYSTEM VALUE"),
        }
    }

    fn format_delete(&self) -> String {
        let (name, relation) = (&self.table.name, self.format_relation());
        if self.table.iter_key().next().is_some() {
            let condition = self.format_key_condition();
            return format!("DELETE FROM ONLY {name} t USING {relation} WHERE {condition}");
        }
        // A type can lack an equality, or have one that equates different values.
        let columns = self.table.columns.iter().enumerate();
        let stored = join_list(
            columns
                .clone()
                .map(|(_, it)| format!("t.{}", it.quote_name())),
        );
        let sent = join_list(columns.map(|(index, it)| format!("d.k{index}::{}", it.type_name)));
        format!(
            r#"DELETE FROM ONLY {name} WHERE ctid = ANY (ARRAY(SELECT id FROM (
              SELECT t.ctid AS id, d.count, row_number() OVER (PARTITION BY d.contents) AS number
              FROM ONLY {name} t JOIN (SELECT ROW({sent})::text COLLATE "C" AS contents, count(*) FROM {relation} GROUP BY 1) d
              ON ROW({stored})::text COLLATE "C" = d.contents) matches WHERE number <= count))"#
        )
    }

    fn format_update(&self) -> String {
        let columns = self.table.columns.iter().enumerate();
        let columns = columns.filter(|(_, column)| column.key_operator.is_none());
        let assignments = columns
            .map(|(index, it)| format!("{} = {}", it.quote_name(), self.format_value(index)));
        format!(
            "UPDATE ONLY {} t SET {} FROM {} WHERE {}",
            self.table.name,
            join_list(assignments),
            self.format_relation(),
            self.format_key_condition()
        )
    }

    /// Every row is deleted before the first is inserted, so no intermediate state violates a constraint.
    fn format_replacement(&self) -> String {
        format!(
            "WITH removed AS ({} RETURNING {}) {} SELECT * FROM removed WHERE (SELECT count(*) FROM removed) > 0",
            self.format_delete(),
            self.format_values(),
            self.format_insert()
        )
    }

    fn format_insertion(&self) -> String {
        let (values, relation) = (self.format_values(), self.format_relation());
        format!("{} SELECT {values} FROM {relation}", self.format_insert())
    }

    fn run_statement(&self, target: &Connection, format_sql: fn(&Self) -> String) -> Result<()> {
        if self.row_count == 0 {
            return Ok(());
        }
        let name = &self.table.name;
        let outcome = target.raw.execute_sql(&format_sql(self), &self.parameters);
        let outcome = outcome.with_context(|| format!("cannot apply the changes of {name}"))?;
        ensure!(
            outcome.changed_row_count == self.row_count,
            "the tenant has {} of {} rows of {name} that the source has changed, so the two differ",
            outcome.changed_row_count,
            self.row_count
        );
        Ok(())
    }
}

fn join_list(items: impl Iterator<Item = String>) -> String {
    Vec::from_iter(items).join(", ")
}

/// Runs in the caller's transaction.
pub fn apply_changes(target: &Connection, table: &Table, changes: &mut TableChanges) -> Result<()> {
    let (is_truncated, rows) = changes.take_rows();
    if is_truncated {
        // TRUNCATE would need every table with a foreign key to this one.
        target.execute_sql(&format!("DELETE FROM ONLY {}", table.name))?;
    }
    let key_length = table.iter_key().count();
    let can_update = key_length < table.columns.len() && !table.has_fixed_column;
    let (mut deleted, mut inserted) = (Vec::new(), Vec::new());
    let [mut updated, mut replaced] = <[(Vec<Row>, Vec<Row>); 2]>::default();
    for row in rows {
        match (row.old_key, row.values) {
            (Some(key), Some(values)) if key_length > 0 => {
                let is_update = can_update && changes.extract_key(&values) == key;
                let pairs = if is_update {
                    &mut updated
                } else {
                    &mut replaced
                };
                pairs.extend([(key, values)]);
            }
            (key, values) => {
                deleted.extend(key);
                inserted.extend(values);
            }
        }
    }
    let compares_texts = key_length == 0 && !deleted.is_empty();
    if compares_texts {
        target.use_fixed_settings()?;
    }
    Input::new(table, &deleted, &[]).run_statement(target, Input::format_delete)?;
    if compares_texts {
        target.use_database_settings()?;
    }
    let update = Input::new(table, &updated.0, &updated.1);
    if table.has_second_key && update.row_count > 0 {
        // Rows can exchange their values of that key.
        target.execute_sql("SAVEPOINT before_update")?;
        match update.run_statement(target, Input::format_update) {
            Err(error) if has_sqlstate(&error, &CONFLICT_SQLSTATES) => {
                target.execute_sql("ROLLBACK TO before_update")?;
                replaced.extend(updated.0.into_iter().zip(updated.1));
            }
            result => result?,
        }
        target.execute_sql("RELEASE before_update")?;
    } else {
        update.run_statement(target, Input::format_update)?;
    }
    Input::new(table, &replaced.0, &replaced.1).run_statement(target, Input::format_replacement)?;
    Input::new(table, &[], &inserted).run_statement(target, Input::format_insertion)
}
