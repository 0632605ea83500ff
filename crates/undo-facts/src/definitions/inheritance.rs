//! Reads the changes in what a child inherits while it stays the child of one parent.

use crate::definitions::SchemaReversal;
use crate::definitions::entries::{HAS_OID, list_entries, query_addresses};
use pg_session::Session;
use serde::Deserialize;
use std::collections::{HashMap, HashSet};
use undo_plan::Result;
use undo_plan::definitions::changes::{Change, NOT_NULL_FIELD};
use undo_plan::definitions::entries::{Address, Entries};

/// The columns and checks among the objects $1 that belong to an inheritance child, and the indexes that an index of
/// their table's parent may have. Only an invalid index lacks that of a partition.
const LIST_LINKS: &str = "
WITH children AS (SELECT i.*, c.tableoid AS class FROM pg_inherits i JOIN pg_class c ON c.oid = inhrelid WHERE NOT relispartition)
SELECT class::int8, attrelid::int8 AS oid, attnum::int AS sub, inhparent::int8 AS parent_oid, 'attislocal' AS field, attislocal AS is_set
FROM children JOIN pg_attribute ON attrelid = inhrelid WHERE attrelid = ANY ($1) AND attnum > 0 AND NOT attisdropped
UNION ALL
SELECT k.tableoid::int8, k.oid::int8, 0, inhparent::int8, 'conislocal', conislocal
FROM children JOIN pg_constraint k ON conrelid = inhrelid WHERE k.oid = ANY ($1) AND contype = 'c'
UNION ALL
SELECT c.tableoid::int8, c.oid::int8, 0, parent.indexrelid::int8, 'relispartition',
  EXISTS (SELECT FROM pg_inherits i WHERE (i.inhrelid, i.inhparent) = (c.oid, parent.indexrelid))
FROM pg_index parent JOIN pg_inherits ON inhparent = parent.indrelid
  JOIN pg_index child ON child.indrelid = inhrelid JOIN pg_class c ON c.oid = child.indexrelid
WHERE NOT parent.indisvalid";

/// The `NOT NULL` columns of the partitions that correspond to the columns $1 to $3.
const LIST_REQUIRED_COLUMNS: &str = "
SELECT DISTINCT class::int8, child.attrelid::int8 AS oid, child.attnum::int AS sub
FROM unnest($1::oid[], $2::oid[], $3::int[]) e (class, oid, sub) JOIN pg_attribute parent ON (parent.attrelid, parent.attnum) = (e.oid, e.sub),
  pg_partition_tree(e.oid) JOIN pg_attribute child ON child.attrelid = relid
WHERE child.attname = parent.attname AND child.attnotnull AND NOT parent.attnotnull";

#[derive(PartialEq, Eq, Hash, Deserialize)]
struct Link {
    #[serde(flatten)]
    address: Address,
    parent_oid: u32,
    field: String,
    is_set: bool,
}

/// Adds to the entries of both snapshots each field that a command such as `ALTER INDEX ... ATTACH PARTITION` or
/// `ALTER TABLE ONLY ... DROP COLUMN` has set. No command clears it, so the undo is refused or leaves it out.
///
/// `entries.sql` omits these fields, because they also change when a table is attached or detached.
pub(crate) async fn add_inheritance_fields(
    [before, after]: [&Session; 2],
    [old, new]: [&mut Entries; 2],
) -> Result<()> {
    let oids = Vec::from_iter(old.keys().map(|id| id.address.oid));
    let mut links: Vec<Link> = before.query_records(LIST_LINKS, &[&oids]).await?;
    links.retain(|link| !link.is_set);
    if links.is_empty() {
        return Ok(());
    }
    let new_links = HashSet::<Link>::from_iter(after.query_records(LIST_LINKS, &[&oids]).await?);
    let fields: HashMap<Address, String> = links
        .into_iter()
        .map(|link| Link {
            is_set: true,
            ..link
        })
        .filter(|link| new_links.contains(link))
        .map(|link| (link.address, link.field))
        .collect();
    if fields.is_empty() {
        return Ok(());
    }
    let oids = Vec::from_iter(fields.keys().map(|address| address.oid));
    for (session, entries, is_set) in [(before, old, false), (after, new, true)] {
        entries.extend(list_entries(session, HAS_OID, &[&oids]).await?);
        for (id, entry) in entries {
            if let Some(field) = fields.get(&id.address)
                && matches!(&*id.catalog, "pg_attribute" | "pg_class" | "pg_constraint")
            {
                entry.fields.insert(field.clone(), is_set.into());
            }
        }
    }
    Ok(())
}

impl SchemaReversal {
    pub(crate) async fn list_required_columns(&self, before: &Session) -> Result<Vec<Address>> {
        let altered = (self.changes.iter()).filter(|it| it.alters_field(&[NOT_NULL_FIELD]));
        let addresses = Vec::from_iter(altered.map(Change::get_address));
        query_addresses(before, LIST_REQUIRED_COLUMNS, &addresses, &[]).await
    }
}
