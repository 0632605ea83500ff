//! Locks, compares and updates rows in one statement, where no action can depend on another.
//!
//! **Invariant:** it updates only rows for which `plan.rs` would find no conflict. PostgreSQL evaluates
//! the condition again on a version that a concurrent transaction wrote. All other changes are planned.

use crate::catalog::ForeignKey;
use crate::statements::constraints::may_add_entries;
use crate::statements::foreign_keys::{select_current_parents, select_replaced_references};
use crate::target::{Target, TargetColumn};

pub fn iter_assigned_columns<'a>(target: &'a Target) -> impl Iterator<Item = &'a TargetColumn> {
    let updated = target.columns.iter().filter(|column| column.is_updated);
    updated.filter(|column| column.definition.generation_expression.is_none())
}

/// Sets `directly_updated`, except where a later check needs the rows from before the undo: `replacements.rs` the
/// `xmin` of children, and in a script `later_parents.rs` the values of parents.
pub fn mark_direct_updates(targets: &mut [Target], keys: &[ForeignKey], writes_script: bool) {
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
