//! Finds the value that the rows which are older than a column have in it.
//!
//! **Rule:** it is the value that `ADD COLUMN` gave them, after the casts since. It is unknown if a backfill may have
//! followed: the log has no statement to repeat for a restored row, and cannot tell a backfill from another update.

use crate::expressions::Expression;
use crate::older_versions::find_recurring_versions;
use crate::recreated_columns::list_new_numbers;
use pg_session::Session;
use serde::Deserialize;
use types::provenance::FirstValue;
use undo_facts::catalog::list_columns;
use undo_facts::column_history::{has_later_updates, read_table_log};
use undo_facts::rewrites::find_relation;
use undo_facts::sessions::{Snapshots, open_session};
use undo_plan::Result;
use undo_plan::catalog::Column;
use undo_plan::column_history::{Addition, TableLog, may_have_run};
use undo_plan::positions::Cut;
use undo_plan::sql::{encode_field, format_is_identical, format_nullable};
use undo_plan::statements::wide_tables::format_record;

const UNRECORDED: &str = "the log does not record the value that it gave to older rows";
const CONVERTED: &str = "was converted by an expression, or by a cast that may have changed";
const BACKFILLED: &str = "a later update may have been a backfill";
const EMPTY: &str = "the table had no row that would show a backfill";

/// The tables with storage that share the column $2 with the table $1, by partitioning or inheritance.
const LIST_RELATIVES: &str = "
WITH RECURSIVE ancestors (oid) AS (
  SELECT $1::oid UNION SELECT inhparent FROM ancestors JOIN pg_inherits ON inhrelid = oid
    JOIN pg_attribute ON attrelid = inhparent AND attname = $2
), relatives AS (TABLE ancestors UNION SELECT inhrelid FROM relatives JOIN pg_inherits ON inhparent = oid)
SELECT oid::int8, oid::regclass AS name, relfilenode::int8 AS filenode FROM relatives JOIN pg_class USING (oid) WHERE relkind = 'r'
ORDER BY oid <> $1, oid";

/// Whether the transaction $3 has set the default of column $2 of table $1, or that column is an identity. A domain's
/// constraint also computes a default that is only stable, such as `now()`, whose next value is not that of the older rows.
const HAS_DEFAULT_OF: &str = "
SELECT attidentity <> '' OR d.xmin::text::int8 = ANY ($3) IS TRUE AND (
  SELECT coalesce(max(provolatile::text) FILTER (WHERE provolatile <> 'i') = 'v', adbin::text !~ 'SQLVALUEFUNCTION')
  FROM regexp_matches(adbin::text, 'funcid ([0-9]+)', 'g') match JOIN pg_proc p ON p.oid = match[1]::oid)
FROM pg_attribute LEFT JOIN pg_attrdef d ON (adrelid, adnum) = (attrelid, attnum) WHERE attrelid = $1 AND attnum = $2";

#[derive(Clone, PartialEq)]
pub(crate) enum InitialValue {
    /// An SQL literal, or `NULL`.
    Constant(String),
    /// Each row got a value of its own from the default that the column still has.
    Default,
    /// Has the cause, which continues "the column was added, and".
    Unknown(String),
}

#[derive(Deserialize)]
struct Relative {
    oid: u32,
    name: String,
    filenode: u32,
}

/// The columns that are newer than `start`.
pub(crate) struct AddedColumns<'a> {
    pub session: &'a Session,
    pub snapshots: &'a dyn Snapshots,
    pub start: Cut,
}

impl AddedColumns<'_> {
    /// Returns `None` if the table did not exist at `start`.
    async fn read_log(&self, before: &Session, table: &Relative) -> Result<Option<TableLog>> {
        let Some(old) = find_relation(before, table.oid).await? else {
            return Ok(None);
        };
        let start = (self.start, old.file);
        Ok(Some(
            read_table_log(self.snapshots, table.oid, start, table.filenode).await?,
        ))
    }

    /// Returns the value of the column `name` in the older rows of the table `table_oid` and its relatives. Without
    /// `checks_backfill`, it is that of the rows which no statement has written.
    pub async fn read_value(
        &self,
        table_oid: u32,
        name: &str,
        checks_backfill: bool,
    ) -> Result<InitialValue> {
        let relatives: Vec<Relative> = self
            .session
            .query_records(LIST_RELATIVES, &[&table_oid, &name])
            .await?;
        let before = open_session(self.snapshots, self.start.lsn).await?;
        for source in &relatives {
            let Some(log) = self.read_log(&before, source).await? else {
                continue;
            };
            let (old_columns, columns) = tokio::try_join!(
                list_columns(&before, source.oid),
                list_columns(self.session, source.oid)
            )?;
            // An undo adds a column without its first default.
            let recreated_numbers = list_new_numbers(self.session, source.oid).await?;
            let column = columns.iter().find(|it| it.name == name).filter(|column| {
                old_columns.iter().all(|it| it.number != column.number)
                    && !recreated_numbers.contains(&column.number)
            });
            let Some(column) = column else { continue };
            let addition = log.find_addition(column.number);
            let value = self
                .read_first_value(&log, column, addition.as_ref())
                .await?;
            if !checks_backfill || matches!(value, InitialValue::Unknown(_)) {
                return Ok(value);
            }
            let added_at = addition.map_or(self.start, |it| Cut::enclose_commit(it.commit).start);
            let cause = self
                .find_backfill(&before, &relatives, column, &value, added_at)
                .await?;
            return Ok(cause.map_or(value.clone(), |cause| {
                let first_value = match &value {
                    InitialValue::Constant(literal) => literal,
                    _ => "DEFAULT",
                };
                InitialValue::Unknown(format!("{cause} (without one, the value is {first_value})"))
            }));
        }
        Ok(InitialValue::Unknown(UNRECORDED.to_owned()))
    }

    async fn read_first_value(
        &self,
        log: &TableLog,
        column: &Column,
        addition: Option<&Addition<'_>>,
    ) -> Result<InitialValue> {
        // A rewrite clears the catalog's missing value.
        if column.has_missing_value {
            return Ok(InitialValue::Constant(column.initial_value.clone()));
        }
        if !log.is_rewritten() {
            return Ok(InitialValue::Constant(format_nullable(&None)));
        }
        let Some(addition) = addition.filter(|it| log.is_recorded_since(it.commit.before)) else {
            return Ok(InitialValue::Unknown(UNRECORDED.to_owned()));
        };
        let Some(casts) = log.find_casts(column.number, addition.column_type.oid) else {
            return Ok(InitialValue::Unknown(CONVERTED.to_owned()));
        };
        let text = match addition.first_value {
            FirstValue::Null => return Ok(InitialValue::Constant(format_nullable(&None))),
            FirstValue::Computed
                if casts.steps.is_empty()
                    && self.has_first_default(log, column, addition).await? =>
            {
                return Ok(InitialValue::Default);
            }
            FirstValue::Computed | FirstValue::Unrecorded => {
                return Ok(InitialValue::Unknown(UNRECORDED.to_owned()));
            }
            FirstValue::Constant(text) => text,
        };
        let query = "SELECT format_type(oid, $2) FROM pg_type WHERE oid = $1";
        let (oid, modifier) = (&addition.column_type.oid, &addition.column_type.modifier);
        let first_type: Option<String> = self
            .session
            .query_values(query, &[oid, modifier])
            .await?
            .pop();
        let expression = Expression::from_casts(self.session, "value", casts).await?;
        // The text of an enum value, or of a reference to an object, has a name that may have changed.
        let has_names = |type_name: &str| {
            type_name.starts_with("reg")
                || !column.type_parts.is_empty() && log.may_alter_type_text()
        };
        let Some((first_type, expression)) = first_type
            .zip(expression)
            .filter(|it| !has_names(&it.0) && !has_names(&column.base_type))
        else {
            return Ok(InitialValue::Unknown(UNRECORDED.to_owned()));
        };
        let field = encode_field(Some(text));
        let record = format_record([Some(&*String::from_utf8_lossy(&field))]);
        let fields = format!("value {first_type}");
        let value = expression
            .evaluate_record(self.session, &fields, record, column)
            .await?;
        Ok(InitialValue::Constant(format_nullable(&value)))
    }

    /// Whether `column` still has the default that computed its first values.
    async fn has_first_default(
        &self,
        log: &TableLog,
        column: &Column,
        addition: &Addition<'_>,
    ) -> Result<bool> {
        let commit = addition.commit;
        let versions = Vec::from_iter(commit.iter_xids().map(|it| it.to_string()));
        let versions = Vec::from_iter(&versions);
        let recurring = find_recurring_versions(
            self.session,
            self.snapshots,
            &versions,
            Cut::enclose_commit(commit).end,
        )
        .await?;
        let xids = commit
            .iter_xids()
            .filter(|it| !recurring.contains(&it.to_string()));
        let xids = Vec::from_iter(xids.map(i64::from));
        let has_default: bool = self
            .session
            .query_values(HAS_DEFAULT_OF, &[&log.oid, &column.number, &xids])
            .await?[0];
        Ok(has_default && !may_have_run(commit, "ALTER TABLE", &["set", "default"]))
    }

    /// Returns why a backfill after `added_at` cannot be excluded. `before` is the snapshot at `start`.
    async fn find_backfill(
        &self,
        before: &Session,
        relatives: &[Relative],
        column: &Column,
        value: &InitialValue,
        added_at: Cut,
    ) -> Result<Option<&'static str>> {
        let (added, mut had_rows) = (open_session(self.snapshots, added_at.lsn).await?, false);
        for table in relatives {
            if !had_rows && let Some(old) = find_relation(&added, table.oid).await? {
                had_rows = has_row(&added, &old.name, "true").await?;
            }
            let has_other_value = match value {
                InitialValue::Constant(literal) => {
                    let [actual, expected] = [&column.quoted_name, literal]
                        .map(|it| format!("{it}::{}", column.base_type));
                    format!("NOT {}", format_is_identical(&actual, &expected))
                }
                _ => "true".to_owned(),
            };
            // Rows that were inserted since have their own values. A table that is newer may have got older rows.
            if has_row(self.session, &table.name, &has_other_value).await? {
                match self.read_log(before, table).await? {
                    Some(log) if !has_later_updates(&log, self.snapshots, added_at).await? => {}
                    _ => return Ok(Some(BACKFILLED)),
                }
            }
        }
        Ok((!had_rows).then_some(EMPTY))
    }
}

async fn has_row(session: &Session, table: &str, condition: &str) -> Result<bool> {
    let query = format!("SELECT EXISTS (SELECT FROM ONLY {table} WHERE {condition})");
    Ok(session.query_values(&query, &[]).await?[0])
}
