//! Selects what the deletes of some tables changed through foreign keys, triggers and rules.
//!
//! The log does not say why a row changed. So a *cascade* is any update or delete, in a table that such a
//! foreign key reaches, by a commit that deleted from a selected table. A trigger or a rule reaches every table.

use super::net::{Cascade, NetChange};
use crate::{Result, Session};
use std::collections::HashSet;
use types::changes::Position;

/// Returns the tables, with their partitions, that a delete from the tables `oids` can change.
pub(super) async fn list_dependent_tables(session: &Session, oids: &[u32]) -> Result<Vec<u32>> {
    // The bit 8 of `tgtype` and the `ev_type` 4 mean DELETE. The bit 16 and the type 2 mean UPDATE.
    let query = "
WITH RECURSIVE actions (parent, child) AS (
  SELECT confrelid, unnest(conrelid || ARRAY(SELECT relid::oid FROM pg_partition_tree(conrelid)))
  FROM pg_constraint WHERE confdeltype IN ('c', 'n', 'd')
), tables (oid) AS (
  SELECT child FROM actions WHERE parent = ANY ($1) UNION SELECT child FROM tables JOIN actions ON parent = oid)
TABLE tables UNION
SELECT oid FROM pg_class
WHERE relkind IN ('r', 'p') AND relpersistence = 'p' AND oid >= 16384 AND relnamespace <> 'information_schema'::regnamespace
  AND oid <> ALL ($1) AND EXISTS (
    SELECT FROM (SELECT unnest($1), false UNION ALL SELECT oid, true FROM tables) source (oid, is_updated)
    WHERE source.oid IN (SELECT ev_class FROM pg_rewrite WHERE ev_type = '4' OR is_updated AND ev_type = '2')
      OR source.oid IN (SELECT tgrelid FROM pg_trigger WHERE NOT tgisinternal AND (tgtype & 8 > 0 OR is_updated AND tgtype & 16 > 0)))";
    session.query_values(query, &[&oids]).await
}

/// Gets the changes of one dependent table, from the newest step to the oldest.
#[derive(Default)]
pub(super) struct CascadeSelection {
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
