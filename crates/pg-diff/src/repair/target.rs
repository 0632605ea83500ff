//! A table of the repaired database, matched with the changes to reverse in it.

use super::catalog::{self, Column, Index, Table};
use super::input::{Batch, Changes, Identity, SourceColumn};
use crate::sql::{format_is_identical, format_literal, join_conditions, join_list};
use crate::{Result, Session, refuse_request};

pub(super) struct TargetColumn {
    pub definition: Column,
    /// Its old and its new value in the staging table.
    pub old: String,
    pub new: String,
    /// Some update may change it.
    pub is_updated: bool,
    /// Every version of every batch has its value.
    pub is_complete: bool,
    pub is_in_every_batch: bool,
    pub old_sequence_value: Option<i64>,
}

pub(super) struct Target<'a> {
    pub table: Table,
    pub columns: Vec<TargetColumn>,
    pub indexes: Vec<Index>,
    pub batches: &'a [Batch],
    /// The temporary table of its changes.
    pub staging: String,
    /// The temporary table of its actions, which `plan.rs` describes.
    pub plan: String,
    /// The temporary table of the IDs that `direct_updates.rs` reverses, if that module applies.
    pub directly_updated: Option<String>,
    /// Why no change of this table can be reversed.
    pub incompatibility: Option<String>,
}

impl SourceColumn {
    pub(super) fn is_same_column(&self, column: &Column) -> bool {
        match &self.identity {
            Identity::Number(number) => *number == column.number,
            Identity::Name(name) => *name == column.name,
        }
    }

    /// Whether the old values are values of `column`. An `ALTER TYPE` that rewrites the table may have
    /// had any `USING` expression, even for the same type, and one that does not changes no value.
    fn is_compatible(&self, column: &Column, is_rewritten: bool) -> bool {
        let source = &self.definition;
        let has_same_type =
            (source.type_oid, source.type_modifier) == (column.type_oid, column.type_modifier);
        // Every rewrite alters a column that has a missing value.
        let is_altered = column.is_altered_with_table
            && source.version != column.version
            && !source.has_missing_value;
        source.type_parts.is_subset(&column.type_parts)
            && (!is_rewritten || has_same_type && !is_altered)
    }
}

impl<'a> Target<'a> {
    /// `index` makes the names of its temporary tables unique.
    pub async fn load(
        session: &Session,
        table: Table,
        batches: &'a [Batch],
        index: usize,
    ) -> Result<Self> {
        let (columns, indexes) = tokio::try_join!(
            catalog::list_columns(session, table.oid),
            catalog::list_indexes(session, table.oid)
        )?;
        let mut target = Self {
            table,
            columns: Vec::new(),
            indexes,

            batches,
            staging: format!("pg_temp.undo_changes_{index}"),
            plan: format!("pg_temp.undo_plan_{index}"),
            directly_updated: None,
            incompatibility: None,
        };
        for (batch, source) in batches
            .iter()
            .flat_map(|batch| std::iter::repeat(batch).zip(&batch.columns))
        {
            let is_rewritten = batch.new_filenode != Some(target.table.filenode);
            let column = columns.iter().find(|column| source.is_same_column(column));
            match (&source.identity, column) {
                (Identity::Name(name), None) => {
                    let table = &target.table.name;
                    return Err(refuse_request(format!("{table} has no column {name:?}")));
                }
                (Identity::Number(_), Some(column))
                    if !source.is_compatible(column, is_rewritten) =>
                {
                    let reason = format!("the type of column {} has changed", column.quoted_name);
                    target.incompatibility.get_or_insert(reason);
                }
                _ => {}
            }
        }
        target.columns = columns
            .into_iter()
            .map(|it| target.match_column(it))
            .collect();
        Ok(target)
    }

    fn match_column(&self, definition: Column) -> TargetColumn {
        let mut sources = Vec::new();
        for batch in self.batches {
            let mut columns = batch.columns.iter().zip(&batch.changes.is_updated);
            sources.extend(columns.find(|(source, _)| source.is_same_column(&definition)));
        }
        let is_in_every_batch = sources.len() == self.batches.len();
        TargetColumn {
            old: format!("old_{}", definition.number),
            new: format!("new_{}", definition.number),
            is_updated: sources.iter().any(|(_, is_updated)| **is_updated)
                || self.has_deletes() && self.has_inserts()
                || !is_in_every_batch
                || definition.generation_expression.is_some(),
            is_complete: is_in_every_batch && sources.iter().all(|(source, _)| source.is_complete),
            is_in_every_batch,
            old_sequence_value: sources
                .last()
                .and_then(|(source, _)| source.definition.sequence.as_ref()?.last_value),
            definition,
        }
    }

    fn sum_counts(&self, count: impl Fn(&Changes) -> u64) -> u64 {
        self.batches.iter().map(|batch| count(&batch.changes)).sum()
    }

    pub fn count_changes(&self) -> u64 {
        self.sum_counts(Changes::count_rows)
    }

    /// Whether some change has no old version. The next two methods also describe the changes, and
    /// not the repair's actions.
    pub fn has_inserts(&self) -> bool {
        self.sum_counts(|changes| changes.insert_count) > 0
    }

    pub fn has_deletes(&self) -> bool {
        self.sum_counts(|changes| changes.delete_count) > 0
    }

    pub fn has_updates(&self) -> bool {
        self.sum_counts(|changes| changes.update_count) > 0
            || self.has_deletes() && self.has_inserts()
    }

    /// Whether an update may change the value of `expression`. May return a false positive.
    pub fn may_update(&self, expression: &str) -> bool {
        let mut updated = self.columns.iter().filter(|column| column.is_updated);
        updated.any(|column| expression.contains(&column.definition.quoted_name))
    }

    pub fn find_column(&self, quoted_name: &str) -> Option<&TargetColumn> {
        self.columns
            .iter()
            .find(|column| column.definition.quoted_name == quoted_name)
    }

    pub fn format_oid(&self) -> String {
        format!("{}::regclass::oid", format_literal(&self.table.name))
    }

    /// Returns the index that identifies a row across its versions, with the column of each part.
    pub fn find_key(&self) -> Option<(&Index, Vec<&TargetColumn>)> {
        self.indexes
            .iter()
            .filter(|index| index.is_total())
            .find_map(|index| {
                let columns = index.parts.iter().map(|part| {
                    self.columns.iter().find(|column| {
                        column.definition.number == part.column_number
                            && column.definition.is_required
                            && column.is_complete
                    })
                });
                Some((index, columns.collect::<Option<_>>()?))
            })
    }

    /// Compares two rows by the key. `format_operands` returns a column's value in each.
    pub fn format_key_match(
        &self,
        format_operands: impl Fn(&TargetColumn) -> [String; 2],
    ) -> Option<String> {
        let (index, columns) = self.find_key()?;
        let conditions = index.parts.iter().zip(columns).map(|(part, column)| {
            let [left, right] = format_operands(column);
            part.format_match(&left, &right)
        });
        Some(join_conditions(conditions))
    }

    /// Returns the key's columns, or without a key those that every version has.
    pub fn list_identifying_columns(&self) -> Vec<&TargetColumn> {
        match self.find_key() {
            Some((_, columns)) => columns,
            None => self.columns.iter().filter(|it| it.is_complete).collect(),
        }
    }

    /// Returns a text that is equal for rows whose identifying columns are equal.
    pub fn format_row_text(&self, format_value: impl Fn(&TargetColumn) -> String) -> String {
        let values = self
            .list_identifying_columns()
            .into_iter()
            .map(format_value);
        format!("ROW({})::text COLLATE \"C\"", join_list(values))
    }

    /// The condition that each column which the change `change` set still has that value.
    pub fn format_is_mergeable(
        &self,
        change: &str,
        format_later_value: impl Fn(&TargetColumn) -> String,
    ) -> String {
        // A generated column is computed again from the merged row.
        let columns = self.columns.iter();
        let stored = columns.filter(|column| column.definition.generation_expression.is_none());
        join_conditions(stored.map(|column| {
            let new_value = format!("{change}.{}", column.new);
            let is_intact = column.format_is_identical(&new_value, &format_later_value(column));
            let mut is_untouched = column.format_is_kept(change);
            if column.is_in_every_batch {
                // An insert sets every column, also to NULL.
                is_untouched += &format!(" AND {change}.old_version IS NOT NULL");
            }
            format!("\n  ({is_untouched} OR {is_intact})")
        }))
    }
}

impl TargetColumn {
    /// Compares the bytes of two of its values. Where the equality operator does that, it is faster.
    pub fn format_is_identical(&self, left: &str, right: &str) -> String {
        let definition = &self.definition;
        if definition.is_integer()
            || matches!(
                &*definition.base_type,
                "boolean"
                    | "date"
                    | "uuid"
                    | "timestamp with time zone"
                    | "timestamp without time zone"
            )
        {
            return format!("({left} IS NOT DISTINCT FROM {right})");
        }
        format_is_identical(left, right)
    }

    /// The condition that the change `change` leaves this column as it is.
    pub fn format_is_kept(&self, change: &str) -> String {
        self.format_is_identical(
            &format!("{change}.{}", self.old),
            &format!("{change}.{}", self.new),
        )
    }

    /// Its value in the table's row `t`, with the type that the temporary tables use.
    pub fn format_current_value(&self) -> String {
        format!(
            "t.{}::{}",
            self.definition.quoted_name, self.definition.base_type
        )
    }
}
