//! Reads the large objects that a step changed.

use crate::versions::select_by_position;
use pg_session::Session;
use pg_session::spool::{Extent, Spool, spool_query};
use std::collections::BTreeSet;
use std::sync::Arc;
use types::names::TRUSTED_STATEMENT_PREFIX;
use undo_plan::Result;
use undo_plan::net::NetChange;
use undo_plan::sql::join_with;
use undo_plan::statements::large_objects::{SELECT_STATEMENT, SELECT_VERSION};

/// The OID of each catalog of large objects, and its column with the OID of the object.
pub(crate) const CATALOGS: [(u32, &str); 2] = [(2613, "loid"), (2995, "oid")];

/// Returns the objects that `changes` of the catalog `table` belong to.
pub(crate) async fn list_changed_objects(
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

pub(crate) async fn read_objects(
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

/// Lines in the text format of `COPY`.
#[derive(Default)]
pub struct LargeObjects {
    /// Before and after each step that changed an object: the step's index, whether it is after the
    /// step, the OID, its version, and the statements that restore its owner, grants and comment.
    pub states: Vec<Extent>,
    /// Before each such step: the step's index, the OID, an offset and the bytes there.
    pub contents: Vec<Extent>,
}
