//! Reads the large objects that a step changed.

use super::net::NetChange;
use super::versions::select_by_position;
use crate::executor::large_objects::{LargeObjects, SELECT_STATEMENT, SELECT_VERSION};
use crate::executor::transaction::spool_query;
use crate::spool::Spool;
use crate::sql::join_with;
use crate::{Result, Session};
use std::collections::BTreeSet;
use std::sync::Arc;
use types::names::TRUSTED_STATEMENT_PREFIX;

/// The OID of each catalog of large objects, and its column with the OID of the object.
pub(super) const CATALOGS: [(u32, &str); 2] = [(2613, "loid"), (2995, "oid")];

/// Returns the objects that `changes` of the catalog `table` belong to.
pub(super) async fn list_changed_objects(
    [before, after]: [&Session; 2],
    table: &str,
    column: &str,
    changes: &[NetChange],
) -> Result<Vec<u32>> {
    let query = format!("SELECT {column} FROM {table} t");
    let select_distinct = |query: String| format!("SELECT DISTINCT * FROM ({query}) objects");
    let old_query = select_distinct(select_by_position(
        &query,
        changes.iter().filter_map(|it| it.old),
    ));
    let new_query = select_distinct(select_by_position(
        &query,
        changes.iter().filter_map(|it| it.new),
    ));
    let (old, new) = tokio::try_join!(
        before.query_values(&old_query, &[]),
        after.query_values(&new_query, &[])
    )?;
    Ok([old, new].concat())
}

pub(super) async fn read_objects(
    [before, after]: [&Session; 2],
    step_index: u64,
    oids: &BTreeSet<u32>,
    spool: &Arc<Spool>,
    objects: &mut LargeObjects,
) -> Result<()> {
    let oids = format!("'{{{}}}'::oid[]", join_with(",", oids));
    for (session, is_after) in [(before, false), (after, true)] {
        let query = format!(
            "{TRUSTED_STATEMENT_PREFIX}SELECT {step_index}, {is_after}, object_oid, {SELECT_VERSION}, {SELECT_STATEMENT} FROM unnest({oids}) object_oid"
        );
        objects
            .states
            .extend(spool_query(session, &query, spool).await?);
    }
    // A row of `pg_largeobject` holds a quarter of a block.
    let query = format!(
        "SELECT {step_index}, loid, pageno * current_setting('block_size')::int8 / 4, data \
         FROM pg_largeobject WHERE loid = ANY ({oids})"
    );
    objects
        .contents
        .extend(spool_query(before, &query, spool).await?);
    Ok(())
}
