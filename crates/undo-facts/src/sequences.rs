//! Reads the states from which sequences were set back.

use crate::sessions::Snapshots;
use pg_session::Session;
use std::collections::HashMap;
use std::ops::Range;
use types::names::TRUSTED_STATEMENT_PREFIX;
use types::sequences::SequenceExtrema;
use types::{Lsn, RelationId};
use undo_plan::Result;
use undo_plan::catalog::Sequence;

/// The logged sequences that belong to no column, so that only an application or a routine calls them.
pub const LIST_UNATTACHED: &str = "
SELECT c.oid::int8 AS oid, seqrelid::regclass AS name, ARRAY[d.oid, relfilenode]::int8[] AS file, seqincrement > 0 AS is_ascending,
  pg_sequence_last_value(seqrelid) AS last_value
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid, pg_database d
WHERE datname = current_database() AND relpersistence = 'p' AND NOT seqcycle AND has_sequence_privilege(seqrelid, 'SELECT')
  AND seqrelid NOT IN (SELECT refobjid FROM pg_depend WHERE classid = 'pg_attrdef'::regclass
    UNION ALL SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype IN ('a', 'i', 'e'))";

/// Reads the log from the start of transaction `xid` to `lsns.end`. That transaction commits at or after `lsns.start`.
pub async fn read_extrema_since(
    snapshots: &dyn Snapshots,
    files: Vec<RelationId>,
    xid: u64,
    lsns: Range<Lsn>,
) -> Result<Vec<SequenceExtrema>> {
    if files.is_empty() {
        return Ok(Vec::new());
    }
    let start_lsn = snapshots.find_transaction_start(xid, lsns.start).await?;
    snapshots
        .read_sequence_extrema(files, start_lsn..lsns.end)
        .await
}

/// Returns the earlier state of each sequence without a column that was set back between the start of
/// transaction `first_xid` and the end of its step. The snapshot `before` the step already shows its `setval`.
pub(crate) async fn list_restarted_sequences(
    snapshots: &dyn Snapshots,
    [before, after]: [&Session; 2],
    first_xid: u64,
    step_lsns: Range<Lsn>,
) -> Result<Vec<Sequence>> {
    let query = [TRUSTED_STATEMENT_PREFIX, LIST_UNATTACHED].concat();
    let (mut old, new): (Vec<Sequence>, Vec<Sequence>) = tokio::try_join!(
        before.query_records(&query, &[]),
        after.query_records(&query, &[])
    )?;
    let new = HashMap::<_, _>::from_iter(new.iter().map(|it| (it.oid, it)));
    let files = Vec::from_iter(old.iter().map(|it| it.file));
    let extrema = read_extrema_since(snapshots, files, first_xid, step_lsns).await?;
    let mut extrema = extrema.into_iter();
    old.retain_mut(|old| {
        let progress = old.get_progress();
        *old = old.select_furthest(old, extrema.next().unwrap_or_default());
        new.get(&old.oid)
            .map_or(progress < old.get_progress(), |new| {
                new.file != old.file || new.get_progress() < old.get_progress()
            })
    });
    Ok(old)
}
