//! Reads the large objects that a script's values refer to, and that the new branch lacks.

use crate::repair::large_objects::{LargeObjects, SELECT_STATEMENT};
use crate::repair::transaction::spool_query;
use crate::spool::Spool;
use crate::sql::join_with;
use crate::{Result, Session};
use serde::Deserialize;
use std::collections::BTreeSet;
use std::sync::Arc;
use types::names::TRUSTED_STATEMENT_PREFIX;

const CHUNK_BYTES: usize = 64 << 10;

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
struct Property {
    oid: u32,
    value: String,
}

/// Both branches assign the same OIDs after they diverge. So an object also counts as missing if the one
/// with its OID has another `xmin` and other contents, which the repair then reports as a conflict.
pub(crate) async fn read_missing_objects(
    old: &Session,
    new: &Session,
    mut oids: Vec<u32>,
    spool: &Arc<Spool>,
) -> Result<Option<LargeObjects>> {
    for property in ["xmin", "sha256(lo_get(oid))"] {
        let query = format!(
            "{TRUSTED_STATEMENT_PREFIX}SELECT oid::int8, {property}::text AS value FROM pg_largeobject_metadata WHERE oid = ANY ($1)"
        );
        let old_values =
            BTreeSet::<Property>::from_iter(old.query_records(&query, &[&oids]).await?);
        let new_values = BTreeSet::from_iter(new.query_records(&query, &[&oids]).await?);
        oids = old_values
            .difference(&new_values)
            .map(|it| it.oid)
            .collect();
        if oids.is_empty() {
            return Ok(None);
        }
    }
    let source = format!("unnest('{{{}}}'::oid[]) object_oid", join_with(",", oids));
    let states = format!(
        "SELECT 0, is_after, object_oid, CASE WHEN NOT is_after THEN 'present' END, {SELECT_STATEMENT}
         FROM {source}, unnest(ARRAY[false, true]) is_after"
    );
    let contents = format!(
        "{TRUSTED_STATEMENT_PREFIX}SELECT 0, object_oid, start, lo_get(object_oid, start, {CHUNK_BYTES})
         FROM {source}, generate_series(0, length(lo_get(object_oid)) - 1, {CHUNK_BYTES}) start"
    );
    Ok(Some(LargeObjects {
        states: spool_query(old, &states, spool).await?,
        contents: spool_query(old, &contents, spool).await?,
    }))
}
