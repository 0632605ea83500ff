//! A database by the identities of its objects, and the check that an undo has changed it exactly.
//!
//! A table or column is identified by its comment, and a row by its value of `tag`.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use test_cluster::{Client, query_rows};

pub const PARENT_TABLE: &str = "parent";
/// Its foreign key refers to `PARENT_TABLE`, and its column `parent_tag` identifies that row.
pub const CHILD_TABLE: &str = "child";
pub const PARTITIONED_TABLE: &str = "partitioned";

const LIST_TABLES: &str = "
SELECT obj_description(c.oid, 'pg_class'), json_build_object(
  'name', format('%s.%s', relnamespace::regnamespace, relname),
  'key_name', (SELECT conname FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p'),
  'has_foreign_key', EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND contype = 'f'),
  'columns', (SELECT json_object_agg(coalesce(col_description(attrelid, attnum), attname), json_build_object(
                'name', attname, 'type_name', atttypid::regtype, 'default', pg_get_expr(adbin, adrelid)::int8))
              FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
              WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped))
FROM pg_class c WHERE relkind IN ('r', 'p') AND NOT relispartition AND relnamespace::regnamespace::text IN ('public', 'eu')";

type Row = BTreeMap<String, Option<i64>>;

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Column {
    name: String,
    type_name: String,
    default: Option<i64>,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Table {
    /// `None` if the table does not exist.
    pub name: Option<String>,
    pub key_name: String,
    has_foreign_key: bool,
    columns: BTreeMap<String, Column>,
    #[serde(skip)]
    rows: BTreeMap<i64, Row>,
}

pub type Tables = BTreeMap<String, Table>;

pub async fn read_tables(client: &Client) -> Tables {
    let mut tables = Tables::new();
    for fields in query_rows(client, LIST_TABLES).await {
        let mut table: Table = serde_json::from_str(&fields[1]).unwrap();
        let query = format!("SELECT to_json(t) FROM {} t", table.name.as_ref().unwrap());
        for values in query_rows(client, &query).await {
            let values: Row = serde_json::from_str(&values[0]).unwrap();
            let row = table
                .columns
                .iter()
                .map(|(id, it)| (id.clone(), values[&it.name]));
            let duplicate = table.rows.insert(values["tag"].unwrap(), row.collect());
            assert_eq!(duplicate, None, "a row exists twice");
        }
        assert_eq!(
            tables.insert(fields[0].clone(), table),
            None,
            "a table exists twice"
        );
    }
    if let Some(children) = tables.get(CHILD_TABLE).filter(|it| it.has_foreign_key) {
        for child in children.rows.values() {
            let parent = tables[PARENT_TABLE]
                .rows
                .get(&child["parent_tag"].unwrap_or_default());
            assert_eq!(
                parent.and_then(|it| it["id"]),
                child["parent_id"],
                "{child:?} has passed to another parent"
            );
        }
    }
    tables
}

/// What the options of an undo select.
pub struct Selection<'a> {
    /// Empty for all tables.
    pub table_ids: Vec<&'a str>,
    pub operation: Option<&'a str>,
    pub cascades: bool,
}

/// Consecutive commits.
#[derive(Clone)]
pub struct Period {
    pub arguments: [String; 2],
    pub before: Tables,
    pub after: Tables,
    /// What undos have reversed: a table's row, or with `None` its definition.
    pub reversed: BTreeSet<(String, Option<i64>)>,
}

/// Returns `current` without the change from `before` to `after`.
fn reverse_value<T: PartialEq + std::fmt::Debug>(
    [before, after, current]: [T; 3],
    is_selected: bool,
) -> Result<T, String> {
    if !is_selected || before == after {
        Ok(current)
    } else if current == after || current == before {
        Ok(before)
    } else {
        Err(format!("missed conflict: {after:?} has become {current:?}"))
    }
}

fn check_equal<T: PartialEq + std::fmt::Debug>(actual: T, expected: T) -> Result<(), String> {
    if actual == expected {
        return Ok(());
    }
    Err(format!("found {actual:?}, expected {expected:?}"))
}

/// One table before the period, after it, before the undo and after the undo.
struct Versions<'a>([&'a Table; 4]);

impl Versions<'_> {
    fn check_definition(&self, is_selected: bool) -> Result<(), String> {
        let [before, after, current, actual] = self.0;
        let inputs = [before, after, current];
        // The schema and the name change independently.
        for index in 0..2 {
            let [before, after, current, actual] =
                self.0.map(|it| it.name.as_ref()?.split('.').nth(index));
            check_equal(
                actual,
                reverse_value([before, after, current], is_selected)?,
            )?;
        }
        for id in BTreeSet::from_iter(self.0.iter().flat_map(|it| it.columns.keys())) {
            if let [Some(before), Some(after), Some(current), Some(actual)] =
                self.0.map(|it| it.columns.get(id))
            {
                let columns = [before, after, current];
                check_equal(
                    &actual.name,
                    reverse_value(columns.map(|it| &it.name), is_selected)?,
                )?;
                let expected =
                    reverse_value(columns.map(|it| (&it.type_name, it.default)), is_selected)?;
                check_equal((&actual.type_name, actual.default), expected)?;
                continue;
            }
            let expected = reverse_value(inputs.map(|it| it.columns.get(id)), is_selected)?;
            check_equal(actual.columns.get(id), expected)?;
        }
        Ok(())
    }

    /// Returns the net effect of the period on a row, apart from that of its schema changes.
    fn find_operation(&self, tag: i64) -> Option<&'static str> {
        let [before, after, ..] = self.0;
        match (before.rows.get(&tag), after.rows.get(&tag)) {
            (None, None) => None,
            (None, Some(_)) => Some("insert"),
            (Some(_), None) => after.name.as_ref().map(|_| "delete"),
            (Some(old), Some(new)) => {
                let is_changed = |(id, value)| new.get(id).is_some_and(|it| it != value);
                old.iter().any(is_changed).then_some("update")
            }
        }
    }

    /// `past` has the table's versions after each commit.
    fn check_row(&self, tag: i64, is_selected: bool, past: &[&Table]) -> Result<(), String> {
        let rows = self.0.map(|it| it.rows.get(&tag));
        let [before, after, current, actual] = rows;
        let exists = reverse_value([before, after, current].map(|it| it.is_some()), is_selected)?;
        check_equal(actual.is_some(), exists)?;
        for (id, column) in self.0[2].columns.iter().chain(&self.0[3].columns) {
            let [old, new, current, actual] = rows.map(|row| row?.get(id).copied());
            let result = match (current, actual) {
                (None, None) => Ok(()),
                // The undo may remove only what the period wrote.
                (Some(value), None)
                    if [new, Some(column.default), Some(None)].contains(&Some(value)) =>
                {
                    Ok(())
                }
                (Some(value), None) => Err(format!("the later value {value:?} is lost")),
                (Some(_), Some(_)) => {
                    reverse_value([old, new, current], is_selected && old.and(new).is_some())
                        .and_then(|expected| check_equal(actual, expected))
                }
                (None, Some(_)) if old.is_some() => check_equal(actual, old),
                // The row and the column did not both exist before the period.
                (None, Some(value)) => {
                    let last = past.iter().rev().find_map(|it| it.rows.get(&tag)?.get(id));
                    let default = column.default.filter(|_| before.is_some());
                    check_equal(Some(&value), last).or(check_equal(value, default))
                }
            };
            result.map_err(|error| format!("column {}: {error}", column.name))?;
        }
        Ok(())
    }
}

impl Period {
    pub fn deletes_parent(&self) -> bool {
        let tables = self
            .before
            .get(PARENT_TABLE)
            .zip(self.after.get(PARENT_TABLE));
        tables.is_some_and(|(old, new)| old.rows.keys().any(|tag| !new.rows.contains_key(tag)))
    }

    /// Checks the result `actual` of a successful undo, and returns the period after it. `past` has the
    /// database after each earlier commit.
    pub fn check_undo(
        mut self,
        selection: &Selection,
        past: &[Tables],
        actual: &Tables,
    ) -> Result<Self, String> {
        let databases = [&self.before, &self.after, past.last().unwrap(), actual];
        let absent = Table::default();
        let is_named =
            |id: &str| selection.table_ids.is_empty() || selection.table_ids.contains(&id);
        for id in BTreeSet::from_iter(databases.iter().flat_map(|it| it.keys())) {
            let versions = Versions(databases.map(|it| it.get(id).unwrap_or(&absent)));
            let is_whole = is_named(id) && selection.operation.is_none();
            versions
                .check_definition(is_whole && self.reversed.insert((id.clone(), None)))
                .map_err(|error| format!("table {id}: {error}"))?;
            let is_reached =
                selection.cascades && is_named(PARENT_TABLE) && versions.0[0].has_foreign_key;
            let past = Vec::from_iter(past.iter().filter_map(|it| it.get(id)));
            for &tag in BTreeSet::from_iter(versions.0.iter().flat_map(|it| it.rows.keys())) {
                let operation = versions.find_operation(tag);
                let is_selected = is_whole
                    || (is_named(id) && operation == selection.operation)
                    || (is_reached && matches!(operation, Some("delete" | "update")));
                versions
                    .check_row(
                        tag,
                        is_selected && self.reversed.insert((id.clone(), Some(tag))),
                        &past,
                    )
                    .map_err(|error| format!("table {id}, tag {tag}: {error}"))?;
            }
        }
        Ok(self)
    }
}
