//! Finds the earlier indexes and constraints that became a part of one that a step created.
//!
//! `ADD CONSTRAINT ... USING INDEX` adopts an index, and a partitioned table's new index or constraint adopts the matching
//! ones of its partitions. No command releases them, so the undo drops them with their owner and creates them again.

use crate::definitions::entries::{HAS_OID, list_entries, query_addresses};
use pg_session::Session;
use std::collections::HashSet;
use undo_plan::Result;
use undo_plan::definitions::changes::Change;
use undo_plan::definitions::entries::{Address, Entry};

/// The indexes and constraints $1 to $3, and those that are dropped with them once the tables $4 are detached.
const LIST_PARTS: &str = "
, parts (class, oid) AS (
  SELECT class, oid FROM unnest($1::oid[], $2::oid[], $3::int[]) e (class, oid, sub)
  UNION SELECT part.* FROM parts p, CAST('pg_class'::regclass AS oid) index_class, LATERAL (
    SELECT index_class, conindid FROM pg_constraint k WHERE (k.tableoid, k.oid) = (p.class, p.oid) AND contype IN ('p', 'u', 'x')
    UNION ALL
    SELECT k.tableoid, k.oid FROM pg_index JOIN pg_constraint k ON (conrelid, conindid) = (indrelid, indexrelid)
    WHERE (index_class, indexrelid) = (p.class, p.oid) AND contype IN ('p', 'u', 'x')
    UNION ALL
    SELECT index_class, inhrelid FROM pg_inherits JOIN pg_index ON indexrelid = inhrelid
    WHERE (index_class, inhparent) = (p.class, p.oid) AND indrelid <> ALL ($4)
    UNION ALL
    SELECT child.tableoid, child.oid FROM pg_constraint k JOIN pg_inherits ON inhparent = k.conrelid
      JOIN pg_constraint child ON (child.conrelid, child.conname) = (inhrelid, k.conname)
    WHERE (k.tableoid, k.oid) = (p.class, p.oid) AND k.contype = 'c' AND NOT child.conislocal AND child.coninhcount = 1
      AND inhrelid <> ALL ($4)) part)
SELECT class::int8, oid::int8, 0 AS sub FROM parts";

/// Makes each adopted object count as dropped and created in `changes`, unless a change of it is in `left_out`.
pub(crate) async fn add_adopted_objects(
    [before, after]: [&Session; 2],
    changes: &mut Vec<Change>,
    left_out: &[Change],
) -> Result<()> {
    let list_created = |catalogs: &[&str]| {
        let created = changes.iter().filter(
            |it| matches!(it, Change::Create(entry) if catalogs.contains(&&*entry.id.catalog)),
        );
        Vec::from_iter(created.map(Change::get_address))
    };
    let owners = list_created(&["pg_index", "pg_constraint"]);
    let attached_oids = Vec::from_iter(list_created(&["pg_inherits"]).iter().map(|it| it.oid));
    let parts: Vec<Address> =
        query_addresses(after, LIST_PARTS, &owners, &[&attached_oids]).await?;
    let mut adopted = HashSet::<_>::from_iter(parts);
    for address in owners
        .into_iter()
        .chain(left_out.iter().map(Change::get_address))
    {
        adopted.remove(&address);
    }
    if adopted.is_empty() {
        return Ok(());
    }
    let oids = Vec::from_iter(adopted.iter().map(|it| it.oid));
    let old = list_entries(before, HAS_OID, &[&oids]).await?;
    let new = list_entries(after, HAS_OID, &[&oids]).await?;
    let earlier = HashSet::<_>::from_iter(old.keys().map(|id| id.address));
    let is_adopted =
        |it: &Entry| adopted.contains(&it.id.address) && earlier.contains(&it.id.address);
    changes.retain(|it| !is_adopted(it.get_entry()));
    changes.extend(old.into_values().filter(is_adopted).map(Change::Drop));
    changes.extend(new.into_values().filter(is_adopted).map(Change::Create));
    Ok(())
}
