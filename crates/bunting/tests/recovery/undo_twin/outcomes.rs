//! Decides whether the reversal of a row violates a constraint.

use std::collections::BTreeMap;

use super::record::{Key, Record, Row, RowChange, RowId, get_key};
use super::schema::{ForeignKey, Schema};

/// The values that each row can have after the undo.
pub struct Outcomes<'a> {
    pub schema: &'a Schema,
    pub record: &'a Record,
    pub rows: BTreeMap<RowId, Vec<Option<&'a Row>>>,
    /// Whether a violation counts only if it occurs with all those values, or already with one.
    pub is_certain: bool,
}

impl Outcomes<'_> {
    /// Counts the rows that have `key` in all their outcomes if `is_certain`, or else in any.
    fn count_rows(
        &self,
        table_index: usize,
        columns: &[String],
        key: &Key,
        is_certain: bool,
    ) -> usize {
        let has_key = |row: &Option<&Row>| get_key(*row, columns).as_ref() == Some(key);
        let rows = self
            .rows
            .iter()
            .filter(|(id, _)| id.table_index == table_index);
        rows.filter(|(_, values)| {
            if is_certain {
                values.iter().all(has_key)
            } else {
                values.iter().any(has_key)
            }
        })
        .count()
    }

    fn is_key_missing(&self, table_index: usize, key: &Key) -> bool {
        let columns = &self.schema.tables[table_index].key_columns;
        self.count_rows(table_index, columns, key, !self.is_certain) == 0
    }

    fn is_key_referenced(&self, parent_index: usize, key: &Key) -> bool {
        self.schema.tables.iter().enumerate().any(|(index, table)| {
            table.foreign_keys.iter().any(|foreign_key| {
                foreign_key.parent_index == parent_index
                    && self.count_rows(index, &foreign_key.columns, key, self.is_certain) > 0
            })
        })
    }

    /// Returns the changes of the reference `columns` of `child_id`, split before the first of the mistake.
    fn split_reference_changes(&self, child_id: RowId, columns: &[String]) -> [Vec<&RowChange>; 2] {
        let changes = self.record.changes.get(&child_id).into_iter().flatten();
        let mut earlier =
            Vec::from_iter(changes.filter(|it| {
                get_key(it.old.as_ref(), columns) != get_key(it.new.as_ref(), columns)
            }));
        let index = earlier.iter().take_while(|it| !it.is_target).count();
        let later = earlier.split_off(index);
        [earlier, later]
    }

    /// Whether a child may keep or get back a reference to `key` that was set while `parent_id` had that key.
    fn may_keep_child(&self, parent_id: RowId, key: &Key) -> bool {
        let parent = (parent_id, key.clone());
        self.rows.iter().any(|(id, values)| {
            let foreign_keys = self.schema.tables[id.table_index].foreign_keys.iter();
            foreign_keys
                .filter(|it| it.parent_index == parent_id.table_index)
                .any(|foreign_key| {
                    let [earlier, later] = self.split_reference_changes(*id, &foreign_key.columns);
                    values.iter().any(|row| {
                        let is_current = *row == self.record.current.rows.get(id);
                        let change = later.last().filter(|_| is_current).or(earlier.last());
                        get_key(*row, &foreign_key.columns).as_ref() == Some(key)
                            && change.is_some_and(|it| it.new_parents.contains(&parent))
                    })
                })
        })
    }

    /// Returns the rows from which the mistake has removed `key`.
    fn list_former_parents(&self, table_index: usize, key: &Key) -> Vec<&RowId> {
        let columns = &self.schema.tables[table_index].key_columns;
        let get_literals =
            |row: &Row| Vec::from_iter(columns.iter().map(|column| row[column].clone()));
        let removes_key = |change: &RowChange| {
            change.is_target
                && get_key(change.old.as_ref(), columns).as_ref() == Some(key)
                && change.old.as_ref().map(get_literals) != change.new.as_ref().map(get_literals)
        };
        let rows = self.record.changes.iter();
        let rows = rows.filter(|(id, changes)| {
            id.table_index == table_index && changes.iter().any(removes_key)
        });
        rows.map(|(id, _)| id).collect()
    }

    /// Whether `child_id` would refer to another row than it did, because its parent does not get `key` back.
    fn has_wrong_parent(&self, child_id: RowId, parent_index: usize, key: &Key) -> bool {
        let columns = &self.schema.tables[parent_index].key_columns;
        let lacks_key = |row: &Option<&Row>| get_key(*row, columns).as_ref() != Some(key);
        let mut former_parents = self.list_former_parents(parent_index, key).into_iter();
        former_parents.any(|id| {
            let values = self.rows.get(id).map_or(&[None][..], Vec::as_slice);
            if !self.is_certain {
                return values.iter().any(lacks_key)
                    || values.contains(&self.record.current.rows.get(id));
            }
            let first_change = self.record.changes[&child_id]
                .iter()
                .find(|it| it.is_target)
                .unwrap();
            values.iter().all(lacks_key) && first_change.old_parents.contains(&(*id, key.clone()))
        })
    }

    /// Whether the row from which the mistake removed the reference of `child_id` has lost `key` to another
    /// commit, and no row has its values instead.
    fn has_lost_parent(&self, child_id: RowId, foreign_key: &ForeignKey, key: &Key) -> bool {
        let (index, current) = (foreign_key.parent_index, &self.record.current.rows);
        let columns = &self.schema.tables[index].key_columns;
        let has_key = |row: Option<&Row>| get_key(row, columns).as_ref() == Some(key);
        let [_, later] = self.split_reference_changes(child_id, &foreign_key.columns);
        let mut parents = later.iter().take(1).flat_map(|it| &it.old_parents);
        parents.any(|(id, old_key)| {
            let mut changes = self.record.changes.get(id).into_iter().flatten();
            (id.table_index, old_key) == (index, key)
                && !has_key(current.get(id))
                && changes.any(|it| {
                    !it.is_target
                        && has_key(it.old.as_ref())
                        && !has_key(it.new.as_ref())
                        && current.values().all(|row| Some(row) != it.old.as_ref())
                })
        })
    }

    /// Whether the row that has `key` has other values than when the script was printed. That is no certain
    /// conflict, because the script does not wait for an uncommitted write outside the key.
    fn is_changed_after_script(&self, table_index: usize, key: &Key) -> bool {
        let columns = &self.schema.tables[table_index].key_columns;
        let mut rows = self.record.changes.iter();
        let is_changed = rows.any(|(id, changes)| {
            let (current, first) = (
                self.record.current.rows.get(id),
                changes.iter().find(|it| it.is_after_script),
            );
            id.table_index == table_index
                && get_key(current, columns).as_ref() == Some(key)
                && first.is_some_and(|it| it.old.as_ref() != current)
        });
        is_changed && !self.is_certain
    }

    pub fn violates_constraint(
        &self,
        id: RowId,
        current: Option<&Row>,
        reversed: Option<&Row>,
    ) -> bool {
        let index = id.table_index;
        let table = &self.schema.tables[index];
        let is_duplicate = |columns: &[String]| {
            get_key(reversed, columns)
                .is_some_and(|key| self.count_rows(index, columns, &key, self.is_certain) > 1)
        };
        let lacks_parent = table.foreign_keys.iter().any(|foreign_key| {
            get_key(reversed, &foreign_key.columns).is_some_and(|key| {
                let is_restored = foreign_key.columns.iter().any(|column| {
                    current.map(|row| &row[column]) != reversed.map(|row| &row[column])
                });
                self.is_key_missing(foreign_key.parent_index, &key)
                    || (is_restored && self.has_wrong_parent(id, foreign_key.parent_index, &key))
                    || (is_restored
                        && (!self.is_certain && self.has_lost_parent(id, foreign_key, &key)
                            || self.is_changed_after_script(foreign_key.parent_index, &key)))
            })
        });
        let removes_referenced_key = table.has_key
            && get_key(current, &table.key_columns).is_some_and(|key| {
                let loses_key = get_key(reversed, &table.key_columns).as_ref() != Some(&key);
                self.is_key_missing(index, &key) && self.is_key_referenced(index, &key)
                    || !self.is_certain && loses_key && self.may_keep_child(id, &key)
            });
        // Both values have one digit, so their literals compare as the numbers do.
        let fails_check = table.has_check && reversed.is_some_and(|row| row["low"] > row["high"]);
        fails_check
            || lacks_parent
            || removes_referenced_key
            || (table.has_key && is_duplicate(&table.key_columns))
            || (table.has_unique_code && is_duplicate(&["code".to_owned()]))
    }
}
