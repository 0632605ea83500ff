//! Selects the staged changes that the executor reverses.

use super::input::REFILL_BIT;
use super::target::Target;
use super::transaction::Transaction;
use super::{Executor, large_objects, recreated_columns, replacement_halves, report};
use crate::Result;
use crate::sql::{format_literal, join_list};
use outcomes::{RowChangeKind, UndoResult, UndoTable};

/// The staged changes of a table, or those of the large objects.
pub(super) struct StagedSet<'a> {
    pub reported_name: &'a str,
    pub table_oid: String,
    pub staging: &'a str,
    /// The changes that have an action.
    pub planned_changes: String,
    /// The expression that identifies a change to the user.
    pub key: String,
    /// Its ledger entry covers the changes of this kind, except those in the SQL array `left_out_ids`.
    pub only: Option<RowChangeKind>,
    pub left_out_ids: String,
    /// The condition under which the request does not select the change `s`.
    is_left_out: Option<String>,
}

impl StagedSet<'_> {
    /// Returns the actions that the removed changes would have had.
    async fn remove_changes(
        &self,
        transaction: &mut Transaction<'_>,
        condition: &str,
    ) -> Result<UndoTable> {
        let counts = report::count_actions(
            transaction.session,
            self.reported_name,
            self.staging,
            condition,
        )
        .await?;
        transaction
            .run_statement(format!("DELETE FROM {} s WHERE {condition}", self.staging))
            .await?;
        Ok(counts)
    }
}

impl Executor {
    /// The large objects come last, because their selection follows that of the rows.
    pub(super) fn list_staged_sets<'a>(&self, targets: &'a [Target]) -> Vec<StagedSet<'a>> {
        let only = self.options.only.map(report::format_kind_literal);
        let is_other_kind = only.map(|kind| format!("{} <> {kind}", report::format_kind()));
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
            if only.is_some() && selects_kind && target.has_replacements() {
                let ids = replacement_halves::format_id_table(target);
                left_out_ids += &format!(" || ARRAY(TABLE {ids})");
            }
            sets.push(StagedSet {
                reported_name: &target.table.root_name,
                table_oid: target.format_oid(),
                staging: &target.staging,
                planned_changes: report::select_planned_changes(target),
                key: format!("json_object(ARRAY[{}]::text[])", join_list(pairs)),
                only: self.options.only.filter(|_| selects_kind),
                left_out_ids,
                is_left_out: is_other_kind.clone().filter(|_| selects_kind),
            });
        }
        if self.large_objects.is_some() {
            let is_unnamed = (!self.options.tables.is_empty()).then(|| "true".to_owned());
            let is_unreferenced = large_objects::format_is_unreferenced(targets);
            sets.push(StagedSet {
                reported_name: large_objects::TABLE_NAME,
                table_oid: format!("'{}'::regclass::oid", large_objects::TABLE_NAME),
                staging: large_objects::STAGING,
                planned_changes: large_objects::STAGING.to_owned(),
                key: "json_build_object('loid', object_oid::text)".to_owned(),
                only: None,
                left_out_ids: large_objects::format_left_out_ids(),
                is_left_out: is_unnamed
                    .or(is_other_kind)
                    .map(|condition| format!("{condition} AND {is_unreferenced}")),
            });
        }
        sets
    }

    /// Removes the changes that an earlier undo has reversed, and those that the request leaves out.
    /// `target` is the table of `set`. With `is_refilled`, this transaction has recreated some of its columns.
    pub(super) async fn select_changes(
        &self,
        transaction: &mut Transaction<'_>,
        set: &StagedSet<'_>,
        target: Option<&Target<'_>>,
        is_refilled: bool,
        result: &mut UndoResult,
    ) -> Result<()> {
        if let Some(ledger) = &self.ledger {
            let mut was_reversed = ledger.format_was_reversed(set.staging, &set.table_oid);
            if let Some(target) = target.filter(|_| is_refilled) {
                was_reversed += &format!(" AND s.id & {REFILL_BIT} = 0");
                recreated_columns::convert_to_refills(transaction, target, &was_reversed).await?;
            }
            let counts = set.remove_changes(transaction, &was_reversed).await?;
            result.already_reversed_row_count += report::sum_counts(&counts);
            if let Some(target) = target.filter(|it| it.has_replacements()) {
                replacement_halves::select_halves(
                    transaction,
                    ledger,
                    target,
                    set.only,
                    is_refilled,
                    result,
                )
                .await?;
            }
        }
        if let Some(is_left_out) = &set.is_left_out {
            report::add_counts(
                &mut result.left_out,
                set.remove_changes(transaction, is_left_out).await?,
            );
        }
        Ok(())
    }
}
