//! Locks, compares and updates rows in one statement, where no action can depend on another.
//!
//! **Invariant:** it updates only rows for which `plan.rs` would find no conflict. PostgreSQL evaluates
//! the condition again on a version that a concurrent transaction wrote. All other changes are planned.

use super::catalog::ForeignKey;
use super::constraints::{format_violation, may_add_entries};
use super::foreign_keys::{select_current_parents, select_replaced_references};
use super::plan::{self, KEEPS};
use super::target::{Target, TargetColumn};
use super::transaction::Transaction;
use crate::Result;
use crate::sql::{force_nested_loops, join_list};

fn iter_assigned_columns<'a>(target: &'a Target) -> impl Iterator<Item = &'a TargetColumn> {
    let updated = target.columns.iter().filter(|column| column.is_updated);
    updated.filter(|column| column.definition.generation_expression.is_none())
}

/// Sets `directly_updated`, except where a later check needs the rows from before the undo: `replacements.rs` the
/// `xmin` of children, and in a script `later_parents.rs` the values of parents.
pub(super) fn mark_targets(targets: &mut [Target], keys: &[ForeignKey], writes_script: bool) {
    let mut checked_oids = Vec::<u32>::new();
    for key in keys {
        if select_replaced_references(key, targets).is_some() {
            checked_oids.extend(&key.child.table_oids);
        }
        if writes_script && select_current_parents(key, targets, "", false).is_some() {
            checked_oids.extend(&key.parent.table_oids);
        }
    }
    for target in targets {
        if !checked_oids.contains(&target.table.oid) && has_independent_updates(target, keys) {
            target.directly_updated = Some(format!("{}_updated", target.staging));
        }
    }
}

/// Whether the changes are the updates of one step, of columns in no constraint between rows.
fn has_independent_updates(target: &Target, keys: &[ForeignKey]) -> bool {
    let sides = keys.iter().flat_map(|key| [&key.child, &key.parent]);
    let mut key_columns = sides
        .filter(|side| side.table_oids.contains(&target.table.oid))
        .flat_map(|side| &side.columns);
    target.batches.len() == 1
        && target.get_cascade_conflict_ids().is_none()
        && !target.has_inserts()
        && !target.has_deletes()
        && target.table.replica_triggers.is_empty()
        && !target
            .columns
            .iter()
            .any(|column| column.has_same_generation)
        && iter_assigned_columns(target).next().is_some()
        && !iter_assigned_columns(target).any(|column| column.definition.is_always_identity)
        && !target.indexes.iter().any(|it| may_add_entries(target, it))
        && !key_columns.any(|column| target.may_update(column))
}

/// Stores the IDs of the reversed changes in the new table `updated`. Returns a table of the others.
pub(super) async fn update_intact_rows(
    transaction: &mut Transaction<'_>,
    target: &Target<'_>,
    updated: &str,
    merges_columns: bool,
) -> Result<String> {
    let (staging, table) = (&target.staging, &target.table.name);
    let is_same_row = plan::format_is_same_row(target);
    let is_intact = plan::format_is_intact(target, merges_columns);
    let mut is_valid = format!("{is_same_row} AND ({is_intact})");
    let search_condition = target
        .find_key()
        .map_or("t.ctid = s.new_tid", |_| &is_same_row);
    if let Some(violation) = format_violation(target, |_| true) {
        // Without `CASE`, a constraint could raise an error on the values of two different rows.
        let row = plan::select_resulting_rows(target, &format!("true AS {KEEPS}"), "");
        is_valid =
            format!("CASE WHEN {is_valid} THEN (SELECT {violation} FROM ({row}) p) IS NULL END");
    }
    let assignments = join_list(iter_assigned_columns(target).map(|column| {
        let value = plan::format_resulting_value(column);
        format!("{} = {value}", column.definition.quoted_name)
    }));
    transaction.create_table(updated, "id int8").await?;
    let update = format!(
        "WITH updated AS (UPDATE ONLY {table} t SET {assignments}
  FROM {staging} s WHERE {search_condition} AND {is_valid} RETURNING s.id)
INSERT INTO {updated} TABLE updated"
    );
    transaction
        .run_statement(force_nested_loops(&update))
        .await?;
    let remaining = format!("{staging}_remaining");
    let query = format!(
        "SELECT * FROM {staging} s WHERE (SELECT count(*) FROM {updated}) < (SELECT count(*) FROM {staging})
  AND NOT EXISTS (SELECT FROM {updated} u WHERE u.id = s.id)"
    );
    transaction.create_table_as(&remaining, &query).await?;
    Ok(remaining)
}
