//! Selects what the deletes of some tables changed through foreign keys and triggers.
//!
//! A *cascade* is a change by a commit that deleted from a selected table: any update or delete in a table
//! that such a foreign key reaches, and any change of a table that [`super::trigger_writes`] lists.

use crate::net::{Cascade, NetChange};
use std::collections::HashSet;
use types::changes::Position;

/// Gets the changes of one dependent table, from the newest step to the oldest.
#[derive(Default)]
pub struct CascadeSelection {
    /// The old versions of the rows that a cascade deletes.
    deleted_versions: HashSet<Position>,
    /// The selected changes that include a write of another commit.
    pub conflict_ids: Vec<u64>,
}

impl CascadeSelection {
    /// A deleted row's changes in earlier steps are selected too, because they are part of its net effect.
    pub fn select_change(&mut self, change: &NetChange, id_base: u64) -> bool {
        let next_version = change.new.filter(|_| change.other_filenode.is_none());
        let is_deleted = change.cascade == Some(Cascade::Delete)
            || next_version.is_some_and(|it| self.deleted_versions.remove(&it));
        if is_deleted {
            self.deleted_versions.extend(change.old);
        } else if change.cascade == Some(Cascade::ConflictingUpdate) {
            self.conflict_ids.push(id_base + change.id);
        }
        is_deleted || change.cascade.is_some()
    }
}
