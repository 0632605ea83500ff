//! The rows of `pg_class` that one query has seen, and the positions at which each was current. No I/O.
//!
//! A read at an old position costs several object-store requests. A row that is known at a later
//! position answers instead, if no commit in between changed it. Every commit that changes a user
//! relation's row has a summary that names the relation.

use super::catalog_rows::{CatalogRow, FIRST_USER_OID};
use super::catalogs::RowKey;
use super::summary::{ALL_RELATIONS, CommitSummary};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use types::Lsn;

/// A lookup is valid only once all summaries after its position have been added.
#[derive(Default)]
pub(super) struct RelationVersions {
    /// By database, key, and a position at which the row was current.
    rows: BTreeMap<(u32, RowKey, Lsn), Arc<CatalogRow>>,
    /// An OID, and the start of a commit record that may have changed its row.
    changes: BTreeSet<(u32, Lsn)>,
}

/// Returns whether each change of `row` has a summary.
fn is_tracked(row: &CatalogRow) -> bool {
    row.get_oid() >= FIRST_USER_OID && !row.is_temporary()
}

impl RelationVersions {
    pub fn add_summaries(&mut self, summaries: &[CommitSummary]) {
        for summary in summaries {
            let oids = summary.altered_relations.iter();
            self.changes
                .extend(oids.map(|oid| (*oid, summary.start_lsn)));
        }
    }

    /// Notes that summaries before `lsn` are missing, so that rows known there answer only there.
    pub fn add_gap(&mut self, lsn: Lsn) {
        self.changes.insert((ALL_RELATIONS, Lsn(lsn.0 - 1)));
    }

    /// Replaces the relations that `summary` names with `oids`, whose rows it really changed.
    pub fn set_exact_changes(&mut self, summary: &CommitSummary, oids: impl Iterator<Item = u32>) {
        for oid in &summary.altered_relations {
            self.changes.remove(&(*oid, summary.start_lsn));
        }
        self.changes
            .extend(oids.map(|oid| (oid, summary.start_lsn)));
    }

    /// `row` must be the committed version at `lsn`.
    pub fn add_row(&mut self, database: u32, key: RowKey, lsn: Lsn, row: &Arc<CatalogRow>) {
        if is_tracked(row) {
            self.rows.insert((database, key, lsn), row.clone());
        }
    }

    /// Returns the row at `lsn`, if it is known. Its statistics may be newer. `head` is the position
    /// of the branch's head and the row there, if it has one.
    pub fn find_row(
        &self,
        database: u32,
        key: RowKey,
        lsn: Lsn,
        head: Option<(Lsn, &Arc<CatalogRow>)>,
    ) -> Option<Arc<CatalogRow>> {
        let mut later_rows = self
            .rows
            .range((database, key, lsn)..=(database, key, Lsn::MAX));
        let later_row = later_rows.next().map(|(&(.., lsn), row)| (lsn, row));
        let (known_lsn, row) = later_row.or(head.filter(|(_, row)| is_tracked(row)))?;
        let is_unchanged = |oid| {
            self.changes
                .range((oid, lsn)..(oid, known_lsn))
                .next()
                .is_none()
        };
        (is_unchanged(row.get_oid()) && is_unchanged(ALL_RELATIONS)).then(|| row.clone())
    }
}
