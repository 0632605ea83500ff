//! Selects what the deletes of some tables changed through foreign keys.
//!
//! The log does not say why a row changed. So a *cascade* is any update or delete, in a table that such a
//! foreign key reaches, by a commit that deleted from a selected table.

use super::net::{Cascade, NetChange};
use super::{large_objects::CATALOGS, refuse_reversal, step::Table};
use crate::{Result, Session};
use std::collections::{HashMap, HashSet};
use types::changes::{Commit, Operation, Position};

/// Returns the tables, with their partitions, that a delete from the tables `oids` can change.
pub(super) async fn list_dependent_tables(session: &Session, oids: &[u32]) -> Result<Vec<u32>> {
    let query = "
WITH RECURSIVE actions (parent, child) AS (
  SELECT confrelid, unnest(conrelid || ARRAY(SELECT relid::oid FROM pg_partition_tree(conrelid)))
  FROM pg_constraint WHERE confdeltype IN ('c', 'n', 'd')
), tables (oid) AS (
  SELECT child FROM actions WHERE parent = ANY ($1) UNION SELECT child FROM tables JOIN actions ON parent = oid)
TABLE tables";
    session.query_values(query, &[&oids]).await
}

/// Refuses a commit that deleted from `selected_oids` and also updated or deleted rows outside its cascades,
/// if a trigger or a rule can have done so. The log does not tell those writes from the application's.
pub(super) async fn check_trigger_writes(
    session: &Session,
    selected_oids: &[u32],
    dependent_oids: &[u32],
    tables: &[Table],
    commits: &[Commit],
) -> Result<()> {
    let tables: HashMap<_, _> = tables.iter().map(|it| (it.filenode, it)).collect();
    let find_other_table = |commit: &Commit| {
        let (mut has_delete, mut other_table) = (false, None);
        for change in &commit.changes {
            let Some(&table) = tables.get(&change.relation.file_number) else {
                continue;
            };
            match change.operation {
                Operation::Delete if selected_oids.contains(&table.oid) => has_delete = true,
                Operation::Insert | Operation::CancelInsert => {}
                _ if dependent_oids.contains(&table.oid)
                    || CATALOGS.iter().any(|it| it.0 == table.oid) => {}
                _ => other_table = Some(table),
            }
        }
        other_table.filter(|_| has_delete)
    };
    let Some(table) = commits.iter().find_map(find_other_table) else {
        return Ok(());
    };
    // The bit 8 of `tgtype` and the `ev_type` 4 mean DELETE. The bit 16 and the type 2 mean UPDATE.
    let query = "
WITH sources (id, is_updated) AS (SELECT unnest($1::oid[]), false UNION ALL SELECT unnest($2::oid[]), true)
SELECT pg_describe_object(t.tableoid, oid, 0) FROM sources JOIN pg_trigger t ON tgrelid = id
WHERE NOT tgisinternal AND (tgtype & 8 > 0 OR is_updated AND tgtype & 16 > 0)
UNION ALL
SELECT pg_describe_object(r.tableoid, oid, 0) FROM sources JOIN pg_rewrite r ON ev_class = id
WHERE ev_type = '4' OR is_updated AND ev_type = '2'";
    let triggers: Vec<String> = session
        .query_values(query, &[&selected_oids, &dependent_oids])
        .await?;
    triggers.first().map_or(Ok(()), |trigger| {
        Err(refuse_reversal(format!(
            "the cascades, because a deleting commit also changed {}, possibly through {trigger}; \
             omit --cascade and undo the other tables separately, or select whole commits",
            table.name
        )))
    })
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
