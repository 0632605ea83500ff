//! Schema changes that only the reversal of an earlier step can reverse.
//!
//! Other sessions' commits can divide `CREATE INDEX CONCURRENTLY`, `DROP INDEX CONCURRENTLY` or a `pg_restore` into steps.
//! No command sets `indisready` back or creates an invalid index, but the first step drops the object or has the valid index.

use crate::Result;
use crate::definitions::changes::{Change, refuse_changes};
use crate::definitions::entries::{Address, Entries, Entry};
use std::collections::{BTreeSet, HashMap, HashSet};

/// Takes the steps from the newest to the oldest.
#[derive(Default)]
pub struct DeferredChanges {
    /// Newest first.
    changes: Vec<Change>,
}

impl DeferredChanges {
    /// Removes from `new`, the entries after a step, each index whose deferred drop found exactly those entries.
    /// That step then counts as having dropped it.
    pub fn move_drops(&mut self, new: &mut Entries) {
        let drops = self
            .changes
            .iter()
            .filter(|it| matches!(it, Change::Drop(_)));
        for address in BTreeSet::from_iter(drops.map(Change::get_address)) {
            let is_part =
                |it: &Change| matches!(it, Change::Drop(entry) if entry.id.address == address);
            let dropped = self
                .changes
                .iter()
                .filter(|it| is_part(it))
                .map(Change::get_entry);
            let present = new.values().filter(|it| it.id.address == address);
            if dropped
                .map(|it| (&it.id, &it.fields))
                .eq(present.map(|it| (&it.id, &it.fields)))
            {
                new.retain(|id, _| id.address != address);
                self.changes.retain(|it| !is_part(it));
            }
        }
    }

    /// Gives each entry that `changes` create the fields that deferred changes have set since, unless another commit
    /// has set one of those in between. Its drop reverses these changes too.
    pub fn merge_into_creations(&mut self, changes: &mut [Change]) {
        let mut created =
            HashMap::<_, &mut Entry>::from_iter(changes.iter_mut().filter_map(|it| match it {
                Change::Create(entry) => Some((entry.id.clone(), entry)),
                _ => None,
            }));
        for index in (0..self.changes.len()).rev() {
            if let Change::Alter { old, new, fields } = &self.changes[index]
                && let Some(entry) = created.get_mut(&old.id)
                && fields
                    .iter()
                    .all(|it| entry.fields.get(it) == old.fields.get(it))
            {
                let values = fields.iter().map(|it| (it.clone(), new.fields[it].clone()));
                entry.fields.extend(values);
                self.changes.remove(index);
            }
        }
    }

    /// Takes from `changes` those that their own step cannot reverse, and an earlier one may.
    pub fn defer_changes(&mut self, changes: &mut Vec<Change>) {
        let list_drops = |name: &str, value: serde_json::Value| -> HashSet<Address> {
            let drops = changes.iter().filter(
                |it| matches!(it, Change::Drop(entry) if entry.fields.get(name) == Some(&value)),
            );
            drops.map(Change::get_address).collect()
        };
        let invalid_indexes =
            &list_drops("indisvalid", false.into()) & &list_drops("relkind", "i".into());
        self.changes
            .extend(changes.extract_if(.., |change| match change {
                Change::Drop(entry) => invalid_indexes.contains(&entry.id.address),
                // The rows of a step are read with its conversions.
                _ => change.alters_irreversible_field() && !change.is_conversion(),
            }));
    }

    /// Must follow the oldest step.
    pub fn refuse_remaining(&self) -> Result<()> {
        if self.changes.is_empty() {
            return Ok(());
        }
        Err(refuse_changes(self.changes.iter().collect()))
    }
}
