//! The net effect of consecutive changes of one table. No I/O.

use crate::messages::{Change, Row, Value};
use anyhow::{Result, ensure};
use std::collections::HashMap;

/// One row's state before and after the changes. `None` means that it does not exist.
#[derive(Debug, PartialEq, Eq)]
pub struct NetRow {
    /// All of the row's values in a table without a key.
    pub old_key: Option<Row>,
    /// An unchanged value is that of the row `old_key`.
    pub values: Option<Row>,
}

#[derive(Default)]
pub struct TableChanges {
    column_count: usize,
    key_indexes: Vec<usize>,
    /// Precedes the changes of `rows`.
    is_truncated: bool,
    rows: Vec<NetRow>,
    /// The existing rows of `rows`, by their current key. Only a table without a key has several for one.
    indexes: HashMap<Row, Vec<usize>>,
    /// Most inserted rows are never looked up, so `indexes` covers only this many of `rows`.
    indexed_count: usize,
}

impl TableChanges {
    /// With no `key_indexes`, a row's key is all its values.
    pub fn new(column_count: usize, key_indexes: Vec<usize>) -> Self {
        Self {
            column_count,
            key_indexes,
            ..Self::default()
        }
    }

    pub fn extract_key(&self, row: &Row) -> Row {
        match &self.key_indexes[..] {
            [] => row.clone(),
            indexes => indexes.iter().map(|index| row[*index].clone()).collect(),
        }
    }

    pub fn add_change(&mut self, change: Change) -> Result<()> {
        let (old, mut new) = match change {
            Change::Insert(row) => {
                self.check_row(&row)?;
                self.rows.push(NetRow {
                    old_key: None,
                    values: Some(row),
                });
                return Ok(());
            }
            Change::Update { old, new } => (old, Some(new)),
            Change::Delete(row) => (Some(row), None),
        };
        old.iter()
            .chain(&new)
            .try_for_each(|row| self.check_row(row))?;
        let key = self.extract_key(old.as_ref().or(new.as_ref()).expect("a change has a row"));
        let is_identified = old.is_some() || !self.key_indexes.is_empty();
        ensure!(
            is_identified && !key.contains(&Value::Unchanged),
            "a change lacks its row's identity"
        );
        if let (Some(new), Some(old)) = (&mut new, &old) {
            // Outside the replica identity, `old` has NULL.
            fill_unchanged_values(new, old, |value| *value != Value::Null);
        }
        self.index_rows();
        let index = self.indexes.get_mut(&key).and_then(Vec::pop);
        let Some(index) = index else {
            return self.push_row(key, new);
        };
        if let (Some(new), Some(previous)) = (&mut new, &self.rows[index].values) {
            fill_unchanged_values(new, previous, |_| true);
            let key = self.extract_key(new);
            self.indexes.entry(key).or_default().push(index);
        }
        self.rows[index].values = new;
        Ok(())
    }

    fn check_row(&self, row: &Row) -> Result<()> {
        let (actual, expected) = (row.len(), self.column_count);
        ensure!(
            actual == expected,
            "a row has {actual} values, expected {expected}"
        );
        Ok(())
    }

    fn push_row(&mut self, old_key: Row, values: Option<Row>) -> Result<()> {
        ensure!(
            !self.is_truncated,
            "a change names a row that does not exist"
        );
        let old_key = Some(old_key);
        self.rows.push(NetRow { old_key, values });
        Ok(())
    }

    fn index_rows(&mut self) {
        for index in std::mem::replace(&mut self.indexed_count, self.rows.len())..self.rows.len() {
            if let Some(values) = &self.rows[index].values {
                let key = self.extract_key(values);
                self.indexes.entry(key).or_default().push(index);
            }
        }
    }

    pub fn truncate_table(&mut self) {
        self.take_rows();
        self.is_truncated = true;
    }

    /// Returns whether the table was truncated, and the changes since. Leaves none.
    pub fn take_rows(&mut self) -> (bool, Vec<NetRow>) {
        self.indexes.clear();
        self.indexed_count = 0;
        let is_truncated = std::mem::take(&mut self.is_truncated);
        (is_truncated, std::mem::take(&mut self.rows))
    }
}

fn fill_unchanged_values(row: &mut Row, previous: &Row, is_known: impl Fn(&Value) -> bool) {
    for (value, previous) in row.iter_mut().zip(previous) {
        if *value == Value::Unchanged && is_known(previous) {
            value.clone_from(previous);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `-` is NULL, and `?` an unchanged value.
    fn parse_row(text: &'static str) -> Row {
        let parse_value = |text: &'static str| match text {
            "-" => Value::Null,
            "?" => Value::Unchanged,
            _ => Value::Text(text.into()),
        };
        text.split(' ').map(parse_value).collect()
    }

    type Pair = (Option<&'static str>, Option<&'static str>);

    /// A change is its old and its new row. An update with an empty old row keeps its key.
    fn check_net_rows(key_indexes: Vec<usize>, changes: &[Pair], expected: &[Pair]) {
        let mut table = TableChanges::new(2, key_indexes);
        for &(old, new) in changes {
            let change = match (old, new.map(parse_row)) {
                (None, Some(new)) => Change::Insert(new),
                (old, None) => Change::Delete(parse_row(old.unwrap())),
                (old, Some(new)) => Change::Update {
                    old: old.filter(|it| !it.is_empty()).map(parse_row),
                    new,
                },
            };
            table.add_change(change).unwrap();
        }
        let expected = expected.iter().map(|(old_key, values)| NetRow {
            old_key: old_key.map(parse_row),
            values: values.map(parse_row),
        });
        assert_eq!(table.take_rows().1, Vec::from_iter(expected));
    }

    #[test]
    fn keeps_unchanged_values_through_exchanged_keys() {
        let changes = [
            (Some("1 -"), Some("3 ?")),
            (Some(""), Some("2 b")),
            (Some("2 -"), Some("1 ?")),
            (Some("3 -"), Some("2 ?")),
            (None, Some("4 d")),
            (Some("4 -"), None),
        ];
        let expected = [
            (Some("1"), Some("2 ?")),
            (Some("2"), Some("1 b")),
            (None, None),
        ];
        check_net_rows(vec![0], &changes, &expected);
    }

    #[test]
    fn changes_one_of_equal_rows_without_a_key() {
        let changes = [
            (None, Some("1 a")),
            (Some("1 a"), Some("2 ?")),
            (Some("1 a"), None),
            (Some("1 a"), None),
        ];
        let expected = [
            (None, Some("2 a")),
            (Some("1 a"), None),
            (Some("1 a"), None),
        ];
        check_net_rows(Vec::new(), &changes, &expected);
    }
}
