//! Records the row changes of each commit by reading all tables after it.

use std::collections::{BTreeMap, BTreeSet};

use test_cluster::{Client, query_rows};

use super::schema::Schema;

/// The SQL literal of each column.
pub type Row = BTreeMap<String, String>;

pub type Key = Vec<String>;

/// Returns `None` for an absent row or a NULL. Only `citext` keys have variants in letter case.
pub fn get_key(row: Option<&Row>, columns: &[String]) -> Option<Key> {
    let row = row?;
    let values = columns.iter().map(|column| &row[column]);
    values
        .map(|value| (value != "NULL").then(|| value.to_lowercase()))
        .collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RowId {
    pub table_index: usize,
    pub tag: u64,
}

#[derive(Default, PartialEq)]
pub struct Snapshot {
    pub rows: BTreeMap<RowId, Row>,
    /// The `xmin` of each row, which reveals a write of equal values.
    writer_ids: BTreeMap<RowId, String>,
    partition_oids: BTreeMap<RowId, String>,
}

impl Snapshot {
    pub async fn read_tables(client: &Client, schema: &Schema) -> Self {
        let queries = schema.tables.iter().enumerate().map(|(index, table)| {
            let values = table
                .columns
                .iter()
                .map(|column| format!(", quote_nullable({column})"));
            format!(
                "SELECT {index}, tag, xmin, tableoid{} FROM {};",
                String::from_iter(values),
                table.name
            )
        });
        let mut snapshot = Self::default();
        for mut values in query_rows(client, &String::from_iter(queries)).await {
            let id = RowId {
                table_index: values[0].parse().unwrap(),
                tag: values[1].parse().unwrap(),
            };
            let columns = schema.tables[id.table_index].columns.iter().cloned();
            let duplicate = snapshot
                .rows
                .insert(id, columns.zip(values.split_off(4)).collect());
            assert!(duplicate.is_none(), "{id:?} exists twice");
            snapshot.partition_oids.insert(id, values.remove(3));
            snapshot.writer_ids.insert(id, values.remove(2));
        }
        snapshot
    }

    fn list_all_ids(&self, other: &Self) -> BTreeSet<RowId> {
        self.rows.keys().chain(other.rows.keys()).copied().collect()
    }

    fn list_parents(&self, schema: &Schema, child_id: RowId) -> Vec<(RowId, Key)> {
        let foreign_keys = schema.tables[child_id.table_index].foreign_keys.iter();
        let parents = foreign_keys.filter_map(|foreign_key| {
            let key = get_key(self.rows.get(&child_id), &foreign_key.columns)?;
            let columns = &schema.tables[foreign_key.parent_index].key_columns;
            let (id, _) = self.rows.iter().find(|(id, row)| {
                id.table_index == foreign_key.parent_index
                    && get_key(Some(row), columns).as_ref() == Some(&key)
            })?;
            Some((*id, key))
        });
        parents.collect()
    }

    pub fn assert_equal_rows(&self, expected: &Self, context: &str) {
        let mut differences = String::new();
        for id in self.list_all_ids(expected) {
            let rows = [self.rows.get(&id), expected.rows.get(&id)];
            if rows[0] != rows[1] {
                let [actual, expected] = rows.map(format_row);
                differences += &format!("\n{id:?}\n  actual:   {actual}\n  expected: {expected}");
            }
        }
        assert!(differences.is_empty(), "{context}:{differences}");
    }
}

fn format_row(row: Option<&Row>) -> String {
    row.map_or("absent".to_owned(), |row| {
        row.iter()
            .map(|(column, value)| format!("{column}={:?} ", format!("{value:.24}")))
            .collect()
    })
}

#[derive(Clone, Debug)]
pub struct RowChange {
    pub is_target: bool,
    /// A change of the mistake that `separate_overwritten_changes` has left in place.
    pub is_separated: bool,
    pub old: Option<Row>,
    pub new: Option<Row>,
    /// The rows to which `old` refers, with their keys.
    pub old_parents: Vec<(RowId, Key)>,
    pub new_parents: Vec<(RowId, Key)>,
    /// Of `old` and of `new`.
    pub partition_oids: [Option<String>; 2],
    /// False for a move to another partition, and for a write after a script was printed.
    pub is_traceable: bool,
    pub is_after_script: bool,
}

#[derive(Default)]
pub struct Record {
    pub current: Snapshot,
    /// In commit order.
    pub changes: BTreeMap<RowId, Vec<RowChange>>,
    /// The result of `separate_overwritten_changes`.
    pub separate_conflicts: Vec<RowId>,
    pub has_printed_script: bool,
    /// The rows without the transaction that is open when the undo starts.
    pub committed_rows: Option<BTreeMap<RowId, Row>>,
}

impl Record {
    /// Checks that each row of `actual` refers to rows that it has referred to, and not only to their keys.
    pub fn assert_own_parents(&self, schema: &Schema, actual: &Snapshot) {
        for id in actual.rows.keys() {
            let mut parents = self.current.list_parents(schema, *id);
            let changes = self.changes.get(id).into_iter().flatten();
            parents.extend(changes.flat_map(|change| change.old_parents.clone()));
            for parent in actual.list_parents(schema, *id) {
                assert!(parents.contains(&parent), "{id:?} has passed to {parent:?}");
            }
        }
    }

    pub fn add_commit(&mut self, schema: &Schema, snapshot: Snapshot, is_target: bool) {
        for id in self.current.list_all_ids(&snapshot) {
            if self.current.writer_ids.get(&id) != snapshot.writer_ids.get(&id) {
                let partition_oids =
                    [&self.current, &snapshot].map(|it| it.partition_oids.get(&id).cloned());
                self.changes.entry(id).or_default().push(RowChange {
                    is_target,
                    is_separated: false,
                    old: self.current.rows.get(&id).cloned(),
                    new: snapshot.rows.get(&id).cloned(),
                    old_parents: self.current.list_parents(schema, id),
                    new_parents: snapshot.list_parents(schema, id),
                    is_after_script: self.has_printed_script,
                    is_traceable: !self.has_printed_script
                        && partition_oids[0] == partition_oids[1],
                    partition_oids,
                });
            }
        }
        self.current = snapshot;
    }
}
