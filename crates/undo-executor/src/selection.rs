//! Selects the staged changes that the executor reverses.

use crate::Executor;
use crate::recreated_columns::convert_to_refills;
use crate::repetitions::check_merged_entries;
use crate::replacement_halves::{format_id_table, select_halves};
use crate::report::count_actions;
use crate::row_filter::{MATCHES, format_unmatched_table};
use crate::transaction::Transaction;
use outcomes::{UndoResult, UndoTable};
use undo_plan::Result;
use undo_plan::changes::REFILL_BIT;
use undo_plan::ledger::StagedSet;
use undo_plan::sql::{format_literal, join_list};
use undo_plan::statements::counts::{
    add_counts, format_kind, format_kind_literal, select_planned_changes, sum_counts,
};
use undo_plan::statements::large_objects::{
    OBJECT_STAGING, OBJECT_TABLE_NAME, format_is_unreferenced, format_left_out_ids,
};
use undo_plan::statements::stage::format_preceding_ids;
use undo_plan::target::Target;

/// Returns the actions that the removed changes would have had.
async fn remove_changes(
    set: &StagedSet<'_>,
    transaction: &mut Transaction<'_>,
    condition: &str,
) -> Result<UndoTable> {
    let counts = count_actions(
        transaction.session,
        set.reported_name,
        set.staging,
        condition,
    )
    .await?;
    transaction
        .run_statement(format!("DELETE FROM {} s WHERE {condition}", set.staging))
        .await?;
    Ok(counts)
}

impl Executor<'_> {
    /// The large objects come last, because their selection follows that of the rows. The rows of excluded tables refer to
    /// `excluded_object_oids`.
    pub fn list_staged_sets<'a>(
        &self,
        targets: &'a [Target],
        excluded_object_oids: &[u32],
    ) -> Vec<StagedSet<'a>> {
        let only = self.facts.options.only.map(format_kind_literal);
        let is_other_kind = only.map(|kind| format!("{} <> {kind}", format_kind()));
        let mut sets = Vec::new();
        for target in targets {
            let pairs = target.list_identifying_columns().into_iter().map(|column| {
                let (name, value) = (
                    format_literal(&column.definition.name),
                    column.format_last_value(),
                );
                format!("{name}, ({value})::text COLLATE \"C\"")
            });
            let selects_kind = target.get_cascade_conflict_ids().is_none();
            let mut left_out_ids = format!(
                "'{{{}}}'::int8[]",
                join_list(target.history.iter().flat_map(|it| &it.left_out_ids))
            );
            if target.may_change_rows_twice() {
                left_out_ids += &format!(" || {}", format_preceding_ids(target));
            }
            if only.is_some() && selects_kind && target.has_replacements() {
                let ids = format_id_table(target);
                left_out_ids += &format!(" || ARRAY(TABLE {ids})");
            }
            let mut conditions = Vec::from_iter(is_other_kind.clone().filter(|_| selects_kind));
            if self.facts.options.condition.is_some() {
                let ids = format_unmatched_table(target);
                left_out_ids += &format!(" || ARRAY(TABLE {ids})");
                let is_unmatched =
                    format!("NOT EXISTS (SELECT FROM {MATCHES} m WHERE m.id = s.id)");
                conditions.push(is_unmatched);
            }
            sets.push(StagedSet {
                reported_name: &target.table.root_name,
                table_oid: target.format_oid(),
                staging: &target.staging,
                planned_changes: select_planned_changes(target),
                key: format!("json_object(ARRAY[{}]::text[])", join_list(pairs)),
                only: self.facts.options.only.filter(|_| selects_kind),
                left_out_ids,
                left_out_conditions: conditions,
            });
        }
        if self.facts.large_objects.is_some() {
            let options = &self.facts.options;
            let names = [&options.tables, &options.columns];
            let selects_rows = names.iter().any(|it| !it.is_empty()) || options.condition.is_some();
            let is_unnamed = selects_rows.then(|| "true".to_owned());
            let is_excluded = (!excluded_object_oids.is_empty()).then(|| {
                format!(
                    "s.object_oid = ANY ('{{{}}}')",
                    join_list(excluded_object_oids)
                )
            });
            let is_unreferenced = format_is_unreferenced(targets);
            sets.push(StagedSet {
                reported_name: OBJECT_TABLE_NAME,
                table_oid: format!("'{}'::regclass::oid", OBJECT_TABLE_NAME),
                staging: OBJECT_STAGING,
                planned_changes: OBJECT_STAGING.to_owned(),
                key: "json_build_object('loid', object_oid::text)".to_owned(),
                only: None,
                left_out_ids: format_left_out_ids(),
                left_out_conditions: Vec::from_iter(
                    is_unnamed
                        .or(is_other_kind)
                        .into_iter()
                        .chain(is_excluded)
                        .map(|condition| format!("{condition} AND {is_unreferenced}")),
                ),
            });
        }
        sets
    }

    /// Removes the changes that an earlier undo has reversed, and those that the request leaves out.
    /// `target` is the table of `set`. With `is_refilled`, this transaction has recreated some of its columns.
    pub(crate) async fn select_changes(
        &self,
        transaction: &mut Transaction<'_>,
        set: &StagedSet<'_>,
        target: Option<&Target<'_>>,
        is_refilled: bool,
        result: &mut UndoResult,
    ) -> Result<()> {
        if let Some(ledger) = &self.facts.ledger {
            if let Some(target) = target.filter(|_| !self.facts.options.merges_columns) {
                check_merged_entries(transaction, ledger, target).await?;
            }
            let mut was_reversed = ledger.format_was_reversed(set.staging, &set.table_oid);
            if let Some(target) = target.filter(|_| is_refilled) {
                was_reversed += &format!(" AND s.id & {REFILL_BIT} = 0");
                convert_to_refills(transaction, target, &was_reversed).await?;
            }
            let counts = remove_changes(set, transaction, &was_reversed).await?;
            result.already_reversed_row_count += sum_counts(&counts);
            if let Some(target) = target.filter(|it| it.has_replacements()) {
                select_halves(transaction, ledger, target, set.only, is_refilled, result).await?;
            }
        }
        for is_left_out in &set.left_out_conditions {
            add_counts(
                &mut result.left_out,
                remove_changes(set, transaction, is_left_out).await?,
            );
        }
        Ok(())
    }
}
