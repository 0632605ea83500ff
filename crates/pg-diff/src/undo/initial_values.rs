//! Reads the value that a table's older rows got in an added column, and follows it through the table's rewrites.
//!
//! **Rule:** it is the value of a row that is older than the column and that no statement has written. Up to the
//! first rewrite, that is the catalog's missing value, or else NULL. A rewrite that adds the column
//! gives it the value of the copies of such rows. One that converts it must have been a cast of every row.

use super::lineage::{Cut, PositionMap};
use super::references::{ColumnTypes, LOSSY_VALUE_PREFIX};
use super::rewrites::{Rewrite, find_relation, list_rewrites};
use super::{Snapshots, sessions::open_session};
use crate::executor::catalog::{Column, list_columns};
use crate::executor::transaction::Transaction;
use crate::spool::Spool;
use crate::sql::{format_literal, join_list};
use crate::{Result, Session};
use api::ErrorCode;
use std::collections::BTreeMap;
use std::sync::Arc;
use types::{Lsn, RelationId};

/// The default of column $2 of table $1, and its `provolatile`, or `n` if it has none.
/// A function with default arguments gives `u` for unknown, because the stored call omits them.
const GET_DEFAULT: &str = r"
SELECT unnest(ARRAY[coalesce(pg_get_expr(tree, attrelid), 'NULL'),
  CASE WHEN attidentity <> '' THEN 'v' WHEN tree IS NULL THEN 'n'
  ELSE greatest('i', CASE WHEN tree::text ~ 'SQLVALUEFUNCTION|COERCEVIAIO' THEN 's' END,
    (SELECT max(greatest(provolatile::text, CASE WHEN pronargdefaults > 0 THEN 'u' END))
     FROM regexp_matches(tree::text, 'funcid (\d+)', 'g') ids JOIN pg_proc p ON p.oid = ids[1]::oid)) END])
FROM pg_attribute JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum),
  coalesce(adbin, typdefaultbin) tree
WHERE attrelid = $1 AND attnum = $2";

#[derive(Clone, PartialEq)]
pub(crate) enum InitialValue {
    /// The text of the value, or `None` for NULL.
    Constant(Option<String>),
    /// Each row got a value of its own, or the table had no row.
    Default,
    Unknown,
}

use InitialValue::{Constant, Unknown};

pub(crate) struct AddedColumn {
    /// The definition that gives `value` its meaning.
    pub column: Column,
    pub value: InitialValue,
}

/// Returns the columns whose number satisfies `is_selected`, as of the head or the table's `DROP`.
/// None of them may exist at `start`, where the table has `file`.
pub(crate) async fn read_added_columns(
    snapshots: &dyn Snapshots,
    spool: &Arc<Spool>,
    table_oid: u32,
    file: RelationId,
    start: Cut,
    is_selected: &(dyn Fn(i16) -> bool + Sync),
) -> Result<Vec<AddedColumn>> {
    let head = snapshots.resolve_head().await?;
    let (mut added, mut end_lsn) = (BTreeMap::new(), head.lsn);
    for rewrite in list_rewrites(snapshots, table_oid, file, start..head).await? {
        if rewrite.new_file.is_none() {
            end_lsn = rewrite.commit.before;
            break;
        }
        let copy = TableCopy::open_snapshots(snapshots, spool, &rewrite, table_oid).await?;
        let mut old_values = copy.before.read_values(added, is_selected).await?;
        let converted_numbers = rewrite.list_converted_columns(snapshots).await?;
        // An empty partition shows nothing, but the same statements have rewritten the others.
        let mut sibling_rewrite = None;
        if !copy.after.has_row("true").await? {
            sibling_rewrite = rewrite
                .find_sibling([&copy.before.session, &copy.after.session])
                .await?;
        }
        let mut sibling = None;
        if let Some((oid, rewrite)) = &sibling_rewrite {
            sibling = Some(TableCopy::open_snapshots(snapshots, spool, rewrite, *oid).await?);
        }
        added = BTreeMap::new();
        for column in &copy.after.columns {
            if !is_selected(column.number) || column.has_missing_value {
                continue;
            }
            let source = sibling
                .as_ref()
                .filter(|it| it.after.columns.iter().any(|it| it.name == column.name))
                .unwrap_or(&copy);
            let source_column = source.after.find_column(column);
            let value = match old_values.remove(&column.number) {
                _ if column.generation_expression.is_some() => InitialValue::Default,
                None => source.read_added_value(source_column).await?,
                Some(mut old) if converted_numbers.contains(&column.number) => {
                    old.column = source.before.find_column(&old.column).clone();
                    source.read_converted_value(old, source_column).await?
                }
                Some(old) => copy.after.translate_value(old, column).await?,
            };
            let column = column.clone();
            added.insert(column.number, AddedColumn { column, value });
        }
    }
    let table = TableSnapshot::open_table(snapshots, end_lsn, table_oid).await?;
    let added = table.read_values(added, is_selected).await?;
    Ok(added.into_values().collect())
}

/// Returns the default of `column`, and its `provolatile`, or `n` if it has none.
pub(crate) async fn describe_default(
    session: &Session,
    table_oid: u32,
    column: &Column,
) -> Result<(String, String)> {
    let mut texts: Vec<String> = session
        .query_values(GET_DEFAULT, &[&table_oid, &column.number])
        .await?;
    let (volatility, expression) = (texts.remove(1), texts.remove(0));
    if volatility != "u" {
        return Ok((expression, volatility));
    }
    // The planner adds the default arguments, as it did for `ADD COLUMN`. It then evaluates
    // an immutable condition itself, a stable one once, and a volatile one for each row.
    let query = format!(
        "EXPLAIN (COSTS OFF) SELECT FROM generate_series(1, 2) WHERE num_nulls({expression}) = 2"
    );
    let plan = ignore_invalid_value(session.query_values::<String>(&query, &[]).await)?;
    let volatility = match plan.iter().flatten().nth(1).map(|line| line.trim()) {
        Some("One-Time Filter: false") => "i",
        Some(line) if line.starts_with("Filter:") => "v",
        _ => "s",
    };
    Ok((expression, volatility.to_owned()))
}

struct TableSnapshot {
    session: Session,
    oid: u32,
    name: String,
    columns: Vec<Column>,
    types: ColumnTypes,
}

impl TableSnapshot {
    async fn open_table(snapshots: &dyn Snapshots, lsn: Lsn, oid: u32) -> Result<Self> {
        let session = open_session(snapshots, lsn).await?;
        let (relation, columns) =
            tokio::try_join!(find_relation(&session, oid), list_columns(&session, oid))?;
        Ok(Self {
            types: ColumnTypes::load_types(&session, &columns).await?,
            name: relation.map(|it| it.name).unwrap_or_default(),
            session,
            oid,
            columns,
        })
    }

    /// `column` belongs to this table or to another partition, which has the same names.
    fn find_column<'a>(&'a self, column: &'a Column) -> &'a Column {
        self.columns
            .iter()
            .find(|it| it.name == column.name)
            .unwrap_or(column)
    }

    /// Returns the expression for the text of `column` in the row `t`.
    fn format_text(&self, column: &Column) -> Result<String> {
        let value = self.types.format_checked_column(column, false)?;
        Ok(format!(
            "(CASE WHEN num_nulls({value}) = 0 THEN concat({value}) END COLLATE \"C\")"
        ))
    }

    /// The condition that `column` has the value with `text` in the row `t`.
    fn format_has_value(&self, column: &Column, text: &Option<String>) -> Result<String> {
        let (actual, expected) = (self.format_text(column)?, format_nullable(text));
        Ok(format!("{actual} IS NOT DISTINCT FROM {expected}"))
    }

    async fn has_row(&self, condition: &str) -> Result<bool> {
        let name = &self.name;
        let query = format!("SELECT EXISTS (SELECT FROM ONLY {name} t WHERE {condition})");
        Ok(self.session.query_values(&query, &[]).await?[0])
    }

    /// Returns `Unknown` if `expression` has no value of the type of `column`.
    async fn evaluate_expression(&self, expression: &str, column: &Column) -> Result<InitialValue> {
        let query = format!(
            "SELECT {} FROM (SELECT ({expression})::{} AS {}) t",
            self.format_text(column)?,
            column.base_type,
            column.quoted_name
        );
        let texts = ignore_invalid_value(self.session.query_values(&query, &[]).await)?;
        Ok(texts.map_or(Unknown, |mut texts| parse_value(texts.remove(0))))
    }

    /// Returns the volatility of the default of `column`, and its value unless that depends on the session.
    async fn read_default(&self, column: &Column) -> Result<(String, InitialValue)> {
        let (expression, volatility) = describe_default(&self.session, self.oid, column).await?;
        let mut value = InitialValue::Default;
        if matches!(&*volatility, "n" | "i") {
            value = self.evaluate_expression(&expression, column).await?;
        }
        Ok((volatility, value))
    }

    /// `earlier` has the columns whose value the catalog has lost. No rewrite lies between them and this snapshot.
    async fn read_values(
        &self,
        mut earlier: BTreeMap<i16, AddedColumn>,
        is_selected: &(dyn Fn(i16) -> bool + Sync),
    ) -> Result<BTreeMap<i16, AddedColumn>> {
        let mut added = BTreeMap::new();
        for column in self.columns.clone() {
            let value = match earlier.remove(&column.number) {
                _ if !is_selected(column.number) => continue,
                Some(old) => self.translate_value(old, &column).await?,
                None if column.has_missing_value => {
                    self.evaluate_expression(&column.initial_value, &column)
                        .await?
                }
                None => Constant(None),
            };
            added.insert(column.number, AddedColumn { column, value });
        }
        Ok(added)
    }

    /// Returns the text that the stored bytes of `old` have under the definition `new`.
    async fn translate_value(&self, old: AddedColumn, new: &Column) -> Result<InitialValue> {
        let Constant(Some(text)) = &old.value else {
            return Ok(old.value);
        };
        if old.column.type_parts.is_subset(&new.type_parts) || text == "{}" {
            return self.evaluate_expression(&format_literal(text), new).await;
        }
        // An enum value is the OID of its label.
        let [mut old_labels, mut new_labels] = [&old.column, new]
            .map(|column| column.type_parts.iter().filter_map(|it| it.split_once(':')));
        let label = old_labels.find(|(_, label)| label == text);
        let label = label.and_then(|(oid, _)| new_labels.find(|it| it.0 == oid));
        Ok(label.map_or(Unknown, |(_, label)| Constant(Some(label.to_owned()))))
    }

    /// Returns a digest of `values` in the rows `t` that satisfy `condition`, or `None` if a value fails for a row.
    async fn compute_digest(&self, values: &str, condition: &str) -> Result<Option<String>> {
        let query = format!(
            "SELECT concat(sum(hashtextextended(ROW({values})::text COLLATE \"C\", 0))) FROM ONLY {} t WHERE {condition}",
            self.name
        );
        let digests = ignore_invalid_value(self.session.query_values(&query, &[]).await)?;
        Ok(digests.and_then(|mut it| it.pop()))
    }
}

/// A table directly before and after a rewrite.
struct TableCopy<'a> {
    snapshots: &'a dyn Snapshots,
    spool: &'a Arc<Spool>,
    rewrite: &'a Rewrite,
    before: TableSnapshot,
    after: TableSnapshot,
}

impl<'a> TableCopy<'a> {
    async fn open_snapshots(
        snapshots: &'a dyn Snapshots,
        spool: &'a Arc<Spool>,
        rewrite: &'a Rewrite,
        table_oid: u32,
    ) -> Result<Self> {
        let (before, after) = tokio::try_join!(
            TableSnapshot::open_table(snapshots, rewrite.commit.before, table_oid),
            TableSnapshot::open_table(snapshots, rewrite.commit.after, table_oid)
        )?;
        Ok(Self {
            snapshots,
            spool,
            rewrite,
            before,
            after,
        })
    }

    /// Begins a transaction in `after` whose table `copies` links the rows with their copies, unless none can be linked.
    async fn load_copies(&self) -> Result<Option<Transaction<'_>>> {
        let after = &self.after;
        let map = self.rewrite.match_rows(self.snapshots, self.spool, false);
        let PositionMap::Rows(positions) = map.await? else {
            return Ok(None);
        };
        let mut transaction = Transaction::new(&after.session, self.spool, false);
        transaction.run_statement("BEGIN READ WRITE").await?;
        transaction
            .create_table("copies", "tid tid, next_tid tid, is_written bool")
            .await?;
        transaction
            .load_rows("copies".to_owned(), &positions)
            .await?;
        Ok(Some(transaction))
    }

    /// Reads `column` in the copies of the rows that the commit did not write.
    /// Returns no value without such a copy, one for a single copy, and otherwise the least and the greatest.
    async fn read_copies(&self, column: &Column) -> Result<Vec<InitialValue>> {
        let after = &self.after;
        let Some(mut transaction) = self.load_copies().await? else {
            return Ok(Vec::new());
        };
        let query = format!(
            "SELECT unnest((ARRAY[CASE WHEN count(value) = count(*) THEN min(value) END, max(value)])[:least(count(*), 2)])
FROM (SELECT {} AS value FROM copies c JOIN ONLY {} t ON t.ctid = c.next_tid WHERE NOT c.is_written) texts",
            after.format_text(column)?,
            after.name
        );
        let texts = after.session.query_values(&query, &[]).await?;
        transaction.run_statement("ROLLBACK").await?;
        Ok(texts.into_iter().map(parse_value).collect())
    }

    /// The commit has added `column`.
    async fn read_added_value(&self, column: &Column) -> Result<InitialValue> {
        let after = &self.after;
        let (volatility, default) = after.read_default(column).await?;
        let sessions = [&self.before.session, &after.session];
        let updates = self
            .rewrite
            .read_column_updates(self.snapshots, sessions, column.number)
            .await?;
        let has_first_default = updates.has_first_default;
        // `ADD COLUMN` stores a constant default and a missing value, and the rewrite clears that. A domain can prevent it.
        let is_later_default = volatility != "v"
            && has_first_default
            && updates.count < 3
            && column.type_name == column.base_type;
        let default = if is_later_default {
            Constant(None)
        } else {
            default
        };
        if is_later_default && volatility == "n" {
            return Ok(default);
        }
        if !self.before.has_row("true").await? || !after.has_row("true").await? {
            return Ok(if has_first_default || volatility == "v" {
                default
            } else {
                Unknown
            });
        }
        if let Constant(text) = &default {
            let has_default = after.format_has_value(column, text)?;
            if !after.has_row(&format!("NOT {has_default}")).await? {
                return Ok(default);
            }
        }
        let is_null = after.format_has_value(column, &None)?;
        if has_first_default && volatility == "v" && !after.has_row(&is_null).await? {
            return Ok(InitialValue::Default);
        }
        Ok(match &self.read_copies(column).await?[..] {
            [least, greatest] if least != greatest => InitialValue::Default,
            // A `USING` expression may give another value to a row that it has not seen.
            [value, ..] if updates.may_convert && *value != default => Unknown,
            [value, _] => value.clone(),
            // A single value may be the row's own, from a volatile default or a `USING` expression.
            [value] if *value == Constant(None) || *value == default => value.clone(),
            [value] if has_first_default && !is_later_default && volatility == "s" => value.clone(),
            [Constant(text)]
                if after
                    .has_row(&(after.format_has_value(column, text)? + " OFFSET 1"))
                    .await? =>
            {
                Constant(text.clone())
            }
            [] if has_first_default && default != InitialValue::Default => default,
            _ => Unknown,
        })
    }

    /// The commit may have applied any `USING` expression, which can read other columns. So other rows show only a cast.
    async fn read_converted_value(&self, old: AddedColumn, new: &Column) -> Result<InitialValue> {
        // An expression that fills a NULL is a backfill, which a restored row does not get.
        let Constant(Some(text)) = &old.value else {
            return Ok(old.value);
        };
        let (after, literal) = (&self.after, format_literal(text));
        let cast = format!("{literal}::{}", old.column.base_type);
        let value = match after.evaluate_expression(&cast, new).await? {
            Unknown => after.evaluate_expression(&literal, new).await?,
            value => value,
        };
        let is_confirmed = after.has_row("true").await? && self.is_cast(&old.column, new).await?;
        Ok(if is_confirmed { value } else { Unknown })
    }

    /// Whether each row has kept its text in the column, or has got its old value cast to the new type.
    async fn is_cast(&self, old: &Column, new: &Column) -> Result<bool> {
        let (before, after) = (&self.before, &self.after);
        let has_key = before.columns.iter().any(|it| it.is_in_primary_key);
        let others = before.columns.iter().filter(|it| it.number != old.number);
        let key = others.filter(|it| it.is_in_primary_key || !has_key);
        let find_new = |old: &Column| after.columns.iter().find(|it| it.number == old.number);
        let mut pairs = vec![(old, new)];
        pairs.extend(key.filter_map(|old| Some((old, find_new(old)?))));
        let new_values = join_list(pairs.iter().map(|(_, new)| &new.quoted_name));
        let Some(actual) = after.compute_digest(&new_values, "true").await? else {
            return Ok(false);
        };
        let mut expected = Vec::new();
        // The commit may have cast columns of the key too.
        for cast_count in [0, 1, pairs.len()] {
            let values = join_list(pairs.iter().enumerate().map(|(index, (old, new))| {
                if index < cast_count && old.base_type != new.base_type {
                    return format!("{}::{}", old.quoted_name, new.base_type);
                }
                old.quoted_name.clone()
            }));
            expected.extend(before.compute_digest(&values, "true").await?);
            if expected.contains(&actual) {
                return Ok(true);
            }
        }
        // It may also have inserted rows.
        let Some(mut transaction) = self.load_copies().await? else {
            return Ok(false);
        };
        let is_copy = "t.ctid IN (SELECT next_tid FROM copies WHERE NOT is_written)";
        let actual = after.compute_digest(&new_values, is_copy).await?;
        transaction.run_statement("ROLLBACK").await?;
        Ok(actual.is_some_and(|it| !it.is_empty() && expected.contains(&it)))
    }
}

pub(crate) fn format_nullable(text: &Option<String>) -> String {
    text.as_deref().map_or("NULL".to_owned(), format_literal)
}

fn parse_value(text: Option<String>) -> InitialValue {
    match text {
        Some(text) if text.starts_with(LOSSY_VALUE_PREFIX) => Unknown,
        text => Constant(text),
    }
}

/// A cast may not exist in a snapshot, or fail for a value.
fn ignore_invalid_value<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.code == ErrorCode::InvalidValue => Ok(None),
        result => result.map(Some),
    }
}
