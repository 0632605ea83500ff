//! Finds the values of `xmin` that a transaction after a snapshot may have had again.

use pg_session::Session;
use std::collections::HashSet;
use std::ops::Range;
use undo_plan::Result;

/// Those of the 32-bit IDs $1 that belong to no transaction below $2 which committed after a snapshot compute started.
/// That compute assigns the later IDs again. A transaction whose status is no longer stored has ended.
pub const LIST_OLDER_XIDS: &str = "
SELECT xid FROM unnest($1::int8[]) xid, CAST(string_to_array((pg_control_checkpoint()).next_xid, ':') AS int8[]) parts,
  int8or(parts[1] << 32, parts[2]) next_xid, int8and(xid - next_xid, 4294967295) distance,
  int8mi(next_xid + distance, 4294967296) earlier_xid
WHERE CASE WHEN next_xid + distance < $2 OR earlier_xid < 0 THEN false WHEN distance <= 2147483648 THEN true
  ELSE coalesce(pg_xact_status(earlier_xid::text::xid8) = 'committed', true) END";

/// Returns a range of full IDs. Each transaction below it has ended, and none from its end on has.
pub async fn read_running_xids(session: &Session) -> Result<Range<u64>> {
    let query = "SELECT unnest(ARRAY[pg_snapshot_xmin(s), pg_snapshot_xmax(s)])::text::int8 FROM pg_current_snapshot() s";
    let xids: Vec<i64> = session.query_values(query, &[]).await?;
    Ok(xids[0] as u64..xids[1] as u64)
}

/// Returns those of `versions`, which are values of `xmin` in `snapshot`, that a transaction since then may have had too.
/// `bound` is above the full ID of each such transaction.
pub async fn list_recurring_versions(
    snapshot: &Session,
    versions: &[&String],
    bound: u64,
) -> Result<HashSet<String>> {
    let mut versions = HashSet::from_iter(versions.iter().copied().cloned());
    let query = format!("SELECT xid::text FROM ({LIST_OLDER_XIDS}) older");
    let xids = Vec::from_iter(versions.iter().flat_map(|it| it.parse::<i64>()));
    for xid in snapshot
        .query_values::<String>(&query, &[&xids, &(bound as i64)])
        .await?
    {
        versions.remove(&xid);
    }
    Ok(versions)
}
