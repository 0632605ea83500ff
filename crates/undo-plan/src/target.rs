//! A table of the target database, matched with the changes to reverse in it.

use crate::catalog::{Column, Index, InvalidCheck, Sequence, Table};
use crate::changes::InterleavedChanges;
use crate::changes::{Batch, Changes, Identity, STEP_SHIFT, TableHistory};
use crate::positions::Cut;
use crate::sql::{format_is_identical, format_literal, join_conditions, join_list};
use crate::statements::wide_tables::{INLINE_BYTE_COUNT_MAX, StagedValue, unpack_plan};
use std::borrow::Cow;
use std::collections::BTreeSet;
use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

pub struct TableDefinition {
    pub table: Table,
    pub columns: Vec<Column>,
    pub indexes: Vec<Index>,
    pub invalid_checks: Vec<InvalidCheck>,
}

pub struct TargetColumn {
    pub definition: Column,
    /// Its old and its new value in the staging table.
    pub old: StagedValue,
    pub new: StagedValue,
    /// Some update may change it.
    pub is_updated: bool,
    /// Every version of every batch has its value.
    pub is_complete: bool,
    pub is_in_every_batch: bool,
    /// The furthest state of its sequence before any step.
    pub old_sequence: Option<Sequence>,
    /// It has a `generation_oid`, and that expression generated its old values.
    pub has_same_generation: bool,
    /// It keeps its current value in an updated row.
    pub is_masked: bool,
}

pub struct Target<'a> {
    pub table: Table,
    pub columns: Vec<TargetColumn>,
    pub indexes: Vec<Index>,
    pub invalid_checks: Vec<InvalidCheck>,
    pub batches: Cow<'a, [Batch]>,
    /// For each column of each batch: its `attnum` now, unless it was dropped.
    pub column_numbers: Vec<Vec<Option<i16>>>,
    /// `None` for a comparison.
    pub history: Option<&'a TableHistory>,
    /// `tracing.rs` finds its rows.
    pub is_traced: bool,
    /// A later version may have the `xmin` of a new version. Implies `is_traced`.
    pub may_repeat_xids: bool,
    /// `wide_tables.rs` stages its values.
    pub is_wide: bool,
    /// The temporary table of its changes.
    pub staging: String,
    /// The temporary table of its actions, which `plan.rs` describes.
    pub plan_table: String,
    /// What follows `FROM` to read `plan_table`. It needs an alias.
    pub plan: String,
    /// The temporary table of the IDs that `direct_updates.rs` reverses, if that module applies.
    pub directly_updated: Option<String>,
}

impl<'a> Target<'a> {
    /// `index` makes the names of its temporary tables unique.
    pub fn new(
        TableDefinition {
            table,
            columns,
            indexes,
            invalid_checks,
        }: TableDefinition,
        column_numbers: Vec<Vec<Option<i16>>>,
        batches: &'a [Batch],
        history: Option<&'a TableHistory>,
        index: usize,
    ) -> Self {
        let numbers = column_numbers.iter().flat_map(|it| it.iter().enumerate());
        let dropped_indexes: HashSet<_> = numbers.filter(|(_, number)| number.is_none()).collect();
        let byte_count: usize = columns.iter().map(|it| it.inline_byte_count_max).sum();
        // A dropped column is staged as `text`.
        let is_wide = byte_count + 24 * dropped_indexes.len() > INLINE_BYTE_COUNT_MAX;
        let mut target = Self {
            table,
            columns: Vec::new(),
            indexes,
            invalid_checks,
            batches: Cow::Borrowed(batches),
            column_numbers,
            history,
            is_traced: false,
            may_repeat_xids: false,
            is_wide,
            staging: format!("pg_temp.undo_changes_{index}"),
            plan_table: format!("pg_temp.undo_plan_{index}"),
            plan: format!("pg_temp.undo_plan_{index}"),
            directly_updated: None,
        };
        target.columns = columns
            .into_iter()
            .map(|it| target.match_column(it))
            .collect();
        if is_wide {
            target.plan = unpack_plan(&target);
        }
        target
    }

    /// `added_numbers` are those of the columns that `batch` has in addition to the batch that it replaces.
    pub fn replace_batch(
        &mut self,
        index: usize,
        batch: Batch,
        added_numbers: impl Iterator<Item = i16>,
    ) {
        self.batches.to_mut()[index] = batch;
        self.column_numbers[index].extend(added_numbers.map(Some));
        let columns = std::mem::take(&mut self.columns).into_iter();
        self.columns = columns.map(|it| self.match_column(it.definition)).collect();
    }

    /// `masked_columns` are table OIDs and column numbers. Must follow every `replace_batch`.
    pub fn mask_columns(&mut self, masked_columns: &BTreeSet<(u32, i16)>) {
        let (oid, has_replacements) = (self.table.oid, self.has_replacements());
        let is_named =
            |column: &TargetColumn| masked_columns.contains(&(oid, column.definition.number));
        if !self.columns.iter().any(is_named) {
            return;
        }
        for column in &mut self.columns {
            // A generated column is computed again from the resulting row.
            let is_generated = column.definition.generation_expression.is_some();
            column.is_masked = is_generated || is_named(column);
            column.is_updated &= !column.is_masked || is_generated || has_replacements;
            column.has_same_generation = false;
        }
    }

    pub fn has_masked_columns(&self) -> bool {
        self.columns.iter().any(|column| column.is_masked)
    }

    /// Iterates over the index of each step in which other commits may have written the table, and its details.
    pub fn iter_interleaved_steps(&self) -> impl Iterator<Item = (u64, &InterleavedChanges)> {
        let steps = self
            .batches
            .iter()
            .zip(self.history.into_iter().flat_map(|it| &it.steps));
        steps.filter_map(|(batch, step)| Some((batch.step_index, step.interleaving.as_ref()?)))
    }

    /// Whether a key and an `xmin`, or a `ctid`, may not identify the row of a change.
    pub fn needs_tracing(&self, merges_columns: bool) -> bool {
        let Some(history) = self.history else {
            return false;
        };
        let filenode = Some(self.table.filenode);
        let is_rewritten = self
            .batches
            .iter()
            .any(|batch| batch.new_filenode != filenode);
        // The rewrite for an added or a converted column gives each row a new `xmin`.
        let has_added_column = self.batches.iter().any(|batch| {
            batch.has_computed_columns
                || batch
                    .columns
                    .iter()
                    .all(|it| it.definition.number < self.table.last_column_number)
        });
        let has_other_versions = match self.find_key() {
            Some(_) => merges_columns || is_rewritten && has_added_column,
            None => is_rewritten,
        };
        let mut steps = history.steps.iter().zip(self.batches.iter());
        history.is_refilled()
            || has_other_versions && (self.has_inserts() || self.has_updates())
            || steps.any(|(step, batch)| step.may_copy_rows(batch))
    }

    pub fn get_cascade_conflict_ids(&self) -> Option<&'a [u64]> {
        self.history?.cascade_conflict_ids.as_deref()
    }

    pub fn get_traced_history(&self) -> Option<&'a TableHistory> {
        self.history.filter(|_| self.is_traced)
    }

    /// Whether another commit's write may lie between two staged changes of one row.
    pub fn may_change_rows_twice(&self) -> bool {
        let steps = self.history.map_or(&[][..], |it| &it.steps);
        steps.len() > 1 || steps.iter().any(|it| it.interleaving.is_some())
    }

    /// Returns the index of `column` among those of a batch.
    pub fn find_source(&self, batch_index: usize, column: &Column) -> Option<usize> {
        let mut numbers = self.column_numbers[batch_index].iter();
        numbers.position(|number| *number == Some(column.number))
    }

    /// Iterates over the columns of the staging table that locate a change's new version.
    pub fn iter_new_version_fields(&self) -> impl Iterator<Item = &'static str> {
        let traced = ["traced_tid", "is_written", "successor_id"].into_iter();
        let traced = traced.filter(|_| self.is_traced);
        ["new_tid", "new_version"].into_iter().chain(traced)
    }

    /// Returns the assignments that give the staged delete `d` the new version of the change `source`.
    pub fn format_new_version(&self, source: &str) -> String {
        let names = self.iter_new_version_fields();
        let mut assignments = Vec::from_iter(names.map(|name| format!("{name} = {source}.{name}")));
        assignments.extend(
            self.columns
                .iter()
                .map(|it| format!("{} = {}", it.new, it.new.format_value(source))),
        );
        // Neither version has a value for a column that is newer than both, so the row keeps its own.
        for TargetColumn {
            definition, old, ..
        } in &self.columns
        {
            let indexes = (0..self.batches.len()).rev();
            let earlier =
                indexes.take_while(|index| self.find_source(*index, definition).is_none());
            assignments.extend(earlier.last().map(|index| {
                let step_index = self.batches[index].step_index;
                format!(
                    "{old} = CASE WHEN {source}.id >> {STEP_SHIFT} > {step_index} THEN {} END",
                    old.format_value("d")
                )
            }));
        }
        join_list(assignments)
    }

    fn match_column(&self, definition: Column) -> TargetColumn {
        let mut sources = Vec::new();
        for (index, batch) in self.batches.iter().enumerate() {
            let position = self.find_source(index, &definition);
            sources.extend(position.map(|it| (&batch.columns[it], &batch.changes.is_updated[it])));
        }
        let is_in_every_batch = sources.len() == self.batches.len();
        TargetColumn {
            old: StagedValue::new("old", definition.number, self.is_wide),
            new: StagedValue::new("new", definition.number, self.is_wide),
            is_updated: sources.iter().any(|(_, is_updated)| **is_updated)
                || self.has_deletes() && self.has_inserts()
                || !is_in_every_batch
                || definition.generation_expression.is_some(),
            is_complete: is_in_every_batch && sources.iter().all(|(source, _)| source.is_complete),
            is_in_every_batch,
            is_masked: false,
            old_sequence: sources
                .iter()
                .filter_map(|(source, _)| source.definition.sequence.clone())
                .max_by_key(Sequence::get_progress),
            has_same_generation: is_in_every_batch
                && definition.generation_oid.is_some()
                && sources.iter().all(|(source, _)| match source.identity {
                    Identity::Number(_) => {
                        source.definition.generation_oid == definition.generation_oid
                    }
                    Identity::Name(_) => true,
                }),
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
    /// not the executor's actions.
    pub fn has_inserts(&self) -> bool {
        self.sum_counts(|changes| changes.insert_count) > 0
    }

    pub fn has_deletes(&self) -> bool {
        self.sum_counts(|changes| changes.delete_count) > 0
    }

    /// Whether a delete and an insert of the same key may have become one update.
    pub fn has_replacements(&self) -> bool {
        self.has_deletes() && self.has_inserts()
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
        let stored = columns.filter(|column| {
            column.definition.generation_expression.is_none() && !column.is_masked
        });
        join_conditions(stored.map(|column| {
            let new_value = column.new.format_value(change);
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
            &self.old.format_value(change),
            &self.new.format_value(change),
        )
    }

    /// Its value in the change `s`: the old one for a delete, and otherwise the new one.
    pub fn format_last_value(&self) -> String {
        let [old, new] = [&self.old, &self.new].map(|it| it.format_value("s"));
        format!("CASE WHEN s.new_version IS NULL THEN {old} ELSE {new} END")
    }

    /// Its value in the table's row `t`, with the type that the temporary tables use.
    pub fn format_current_value(&self) -> String {
        format!(
            "t.{}::{}",
            self.definition.quoted_name, self.definition.base_type
        )
    }
}

/// Returns the cuts of each step that changed one of `targets`, by its index.
pub fn list_step_cuts<'a>(targets: &[Target<'a>]) -> BTreeMap<u64, &'a Range<Cut>> {
    let mut steps = BTreeMap::new();
    for target in targets {
        let cuts = target
            .history
            .into_iter()
            .flat_map(|it| &it.steps)
            .map(|it| &it.cuts);
        steps.extend(target.batches.iter().map(|it| it.step_index).zip(cuts));
    }
    steps
}
