//! Proves that no other table or large object has got both the OID and the `xmin` of one that an undo changes.
//!
//! That needs a later transaction with the 32 bits of the `xmin`. A snapshot excludes it for most objects, and the
//! change index for the others. Neither is read before the first wraparound of the transaction IDs.

use crate::lineage::CommitPages;
use crate::recurring_xids::{list_recurring_versions, read_running_xids};
use crate::sessions::{SessionPool, Snapshots};
use pg_session::Session;
use serde::Deserialize;
use std::collections::{HashMap, HashSet};
use std::ops::Range;
use types::RelationId;
use types::changes::Commit;
use undo_plan::Result;
use undo_plan::positions::Cut;
use undo_plan::refusals::refuse_reversal;
use undo_plan::transaction_ids::{SCRIPT_XID_COUNT_MAX, XIDS_PER_EPOCH, find_next_xid};

const LIST_LARGE_OBJECTS: &str = "
SELECT m.xmin::text AS version, 'large object ' || m.oid AS description, true AS is_large_object,
  ARRAY[d.oid, pg_relation_filenode(m.tableoid)]::int8[] AS file
FROM pg_largeobject_metadata m, pg_database d WHERE m.oid = ANY ($1) AND datname = current_database()";

#[derive(Deserialize)]
pub(crate) struct Object {
    /// The `xmin` that identifies it.
    pub version: String,
    pub description: String,
    pub is_large_object: bool,
    /// The file that the creation of an object with its OID writes or creates. PostgreSQL numbers a table's first
    /// file with its OID.
    pub file: RelationId,
}

impl Object {
    fn may_be_created_by(&self, commit: &Commit) -> bool {
        commit.created_relations.contains(&self.file)
            || commit.changes.iter().any(|it| it.relation == self.file)
    }

    fn refuse_changes(&self) -> outcomes::OperationError {
        refuse_reversal(format!(
            "the changes of {}, because the log does not exclude that it was dropped, and another has got its OID and its xmin",
            self.description
        ))
    }
}

#[derive(Default)]
pub(crate) struct IdentityCheck {
    /// From `read_running_xids`, at the head.
    running_xids: Range<u64>,
    /// By `version`: the objects whose `version` has recurred, each with a cut at which it existed.
    suspects: HashMap<String, Vec<(Cut, Object)>>,
    /// The first full ID that the scan does not cover, and that has the bits of a large object's `version`.
    pub expiry_xid: Option<u64>,
}

impl IdentityCheck {
    pub async fn start(now: &Session) -> Result<Self> {
        Ok(Self {
            running_xids: read_running_xids(now).await?,
            ..Self::default()
        })
    }

    /// `objects` exist in `pool`, which is at `cut`.
    pub async fn add_objects(
        &mut self,
        pool: &SessionPool<'_, impl Snapshots>,
        cut: Cut,
        objects: Vec<Object>,
    ) -> Result<()> {
        let Range { start, end } = self.running_xids;
        let mut recurring = HashSet::new();
        if end >= XIDS_PER_EPOCH && !objects.is_empty() {
            let versions = Vec::from_iter(objects.iter().map(|it| &it.version));
            let session = pool.acquire_session().await?;
            recurring = list_recurring_versions(&session, &versions, end).await?;
        }
        for object in objects {
            let has_recurred = recurring.contains(&object.version);
            if object.is_large_object {
                // The transaction that has its bits again may still be running.
                let first_xid = if has_recurred { start } else { end };
                let xids = object.version.parse().into_iter();
                let xids = xids.map(|bits| find_next_xid(bits, first_xid));
                self.expiry_xid = xids.chain(self.expiry_xid).min();
            }
            if has_recurred {
                let suspects = self.suspects.entry(object.version.clone()).or_default();
                suspects.push((cut, object));
            }
        }
        Ok(())
    }

    /// Adds those of the large objects `oids` that exist in `pool`, which is at `cut`.
    pub async fn add_large_objects(
        &mut self,
        pool: &SessionPool<'_, impl Snapshots>,
        cut: Cut,
        oids: &[u32],
    ) -> Result<()> {
        if self.running_xids.end + SCRIPT_XID_COUNT_MAX < XIDS_PER_EPOCH {
            return Ok(());
        }
        let session = pool.acquire_session().await?;
        let objects = session.query_records(LIST_LARGE_OBJECTS, &[&oids]).await?;
        drop(session);
        self.add_objects(pool, cut, objects).await
    }

    /// Fails unless the change index shows that no commit up to the head has replaced one of the objects.
    pub async fn scan_commits(&self, snapshots: &dyn Snapshots) -> Result<()> {
        let suspects = self.suspects.values().flatten();
        let Some((start, oldest)) = suspects.clone().min_by_key(|(cut, _)| cut.lsn) else {
            return Ok(());
        };
        let large_objects = suspects.filter(|(_, it)| it.is_large_object);
        let catalogs = HashMap::<_, _>::from_iter(large_objects.map(|(_, it)| (it.file, it)));
        let cuts = *start..snapshots.resolve_head().await?;
        let mut pages = CommitPages::new(snapshots, cuts, catalogs.keys().copied());
        while let Some(commits) = pages.read_page().await? {
            for commit in &commits {
                // The pages lack the commits that wrote the catalog's next file.
                let mut dropped_files = commit.dropped_relations.iter();
                if let Some(object) = dropped_files.find_map(|file| catalogs.get(file)) {
                    return Err(object.refuse_changes());
                }
                let versions = commit.iter_xids().map(|xid| xid.to_string());
                for (cut, object) in versions.filter_map(|it| self.suspects.get(&it)).flatten() {
                    if cut.lsn <= commit.before && object.may_be_created_by(commit) {
                        return Err(object.refuse_changes());
                    }
                }
            }
        }
        if pages.has_omitted_commits() {
            return Err(oldest.refuse_changes());
        }
        Ok(())
    }
}
