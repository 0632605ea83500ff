//! Reads the large objects that a script's values refer to, and that the new branch lacks.

use crate::repair::large_objects::{LargeObjects, SELECT_STATEMENT};
use crate::repair::transaction::spool_query;
use crate::spool::Spool;
use crate::sql::join_with;
use crate::{Branches, Comparison, Result, Session};
use serde::Deserialize;
use std::collections::HashMap;
use std::sync::Arc;
use types::names::TRUSTED_STATEMENT_PREFIX;

const CHUNK_BYTES: usize = 64 << 10;

#[derive(Deserialize)]
struct Property {
    oid: u32,
    value: Option<String>,
}

/// Returns `expression` for each of the objects `oids` that exists.
async fn read_properties(
    session: &Session,
    expression: &str,
    oids: &[u32],
) -> Result<HashMap<u32, Option<String>>> {
    let query = format!(
        "{TRUSTED_STATEMENT_PREFIX}SELECT oid::int8, {expression}::text AS value FROM pg_largeobject_metadata WHERE oid = ANY ($1)"
    );
    let properties: Vec<Property> = session.query_records(&query, &[&oids]).await?;
    Ok(properties
        .into_iter()
        .map(|it| (it.oid, it.value))
        .collect())
}

/// For each of the objects `oids` that both branches have: whether `expression` is equal.
async fn compare_properties(
    comparison: &Comparison<impl Branches>,
    expression: &str,
    oids: &[u32],
) -> Result<HashMap<u32, bool>> {
    let old = read_properties(&comparison.old, expression, oids).await?;
    let new = read_properties(&comparison.new, expression, oids).await?;
    let compare_value = |(oid, value): (u32, Option<String>)| Some((oid, *new.get(&oid)? == value));
    Ok(old.into_iter().filter_map(compare_value).collect())
}

/// Returns those of `oids` that exist in the old branch, and are absent or another object in the new one.
///
/// Both branches assign the same OIDs and transaction IDs after they diverge, so only an object of their
/// ancestor can have other contents and still be the same.
async fn list_missing_objects(
    comparison: &Comparison<impl Branches>,
    mut oids: Vec<u32>,
) -> Result<Vec<u32>> {
    let old_owners = read_properties(&comparison.old, "lomowner", &oids).await?;
    oids.retain(|oid| old_owners.contains_key(oid));
    let has_same_xmin = compare_properties(comparison, "xmin", &oids).await?;
    if has_same_xmin.is_empty() {
        return Ok(oids);
    }
    if let Some(ancestor) = comparison.get_ancestor_session().await? {
        let inherited = read_properties(ancestor, "oid", &oids).await?;
        // Only a grant, a revocation or a new owner updates an object's row. Without them, a new `xmin` is a new object.
        let expression = "CASE WHEN lomacl IS NULL THEN lomowner END";
        let new_owners = read_properties(&comparison.new, expression, &oids).await?;
        oids.retain(|oid| {
            let is_original =
                |has_same_xmin: &bool| *has_same_xmin || new_owners.get(oid) != old_owners.get(oid);
            !(inherited.contains_key(oid) && has_same_xmin.get(oid).is_some_and(is_original))
        });
    }
    let present_oids = Vec::from_iter(
        oids.iter()
            .copied()
            .filter(|oid| has_same_xmin.contains_key(oid)),
    );
    let has_same_contents =
        compare_properties(comparison, "sha256(lo_get(oid))", &present_oids).await?;
    oids.retain(|oid| has_same_contents.get(oid) != Some(&true));
    Ok(oids)
}

/// The repair reports a conflict for a missing object whose OID another one has.
pub(crate) async fn read_missing_objects(
    comparison: &Comparison<impl Branches>,
    oids: Vec<u32>,
    spool: &Arc<Spool>,
) -> Result<Option<LargeObjects>> {
    let (old, oids) = (
        &comparison.old,
        list_missing_objects(comparison, oids).await?,
    );
    if oids.is_empty() {
        return Ok(None);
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
