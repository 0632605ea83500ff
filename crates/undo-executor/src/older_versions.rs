//! Finds the row versions that had committed at a cut.
//!
//! PostgreSQL stores 32 bits of a transaction's ID as `xmin`, and a frozen version keeps them. So an `xmin` proves that
//! a version is older than a cut only if no transaction with those bits has committed since.

use crate::tracing::Tracing;
use crate::transaction::Transaction;
use pg_session::Session;
use serde::Deserialize;
use std::collections::HashSet;
use types::Lsn;
use types::changes::Commit;
use undo_facts::lineage::{CommitPages, remove_written_positions};
use undo_facts::recurring_xids::{LIST_OLDER_XIDS, list_recurring_versions};
use undo_facts::sessions::{Snapshots, open_session};
use undo_plan::Result;
use undo_plan::changes::{STEP_SHIFT, StepHistory};
use undo_plan::positions::Cut;
use undo_plan::sql::{format_literal, join_list};
use undo_plan::target::Target;
use undo_plan::transaction_ids::{SCRIPT_XID_COUNT_MAX, XIDS_PER_EPOCH};

/// No query shows the IDs of the running subtransactions. An undo has far fewer.
const SUBTRANSACTION_COUNT_MAX: u64 = 1 << 20;

/// Returns a full ID above that of every version which `session` has read so far.
pub(crate) async fn read_xid_bound(session: &Session) -> Result<u64> {
    let query = "SELECT greatest(pg_snapshot_xmax(pg_current_snapshot()), pg_current_xact_id())::text::int8";
    Ok(session.query_values::<i64>(query, &[]).await?[0] as u64 + SUBTRANSACTION_COUNT_MAX)
}

/// Returns the values of `version` in `rows`, a `FROM` and a `WHERE` clause, that prove a commit before `lsn`, or `None`
/// without any row. Once the IDs have wrapped around, a version with another value may be older too.
pub(crate) async fn list_older_xids(
    session: &Session,
    snapshots: &dyn Snapshots,
    rows: &str,
    lsn: Lsn,
) -> Result<Option<Vec<i64>>> {
    let query = format!("SELECT DISTINCT version::text::int8 {rows}");
    let xids: Vec<i64> = session.query_values(&query, &[]).await?;
    if xids.is_empty() {
        return Ok(None);
    }
    let (bound, snapshot) =
        tokio::try_join!(read_xid_bound(session), open_session(snapshots, lsn))?;
    let bound = bound as i64;
    Ok(Some(
        snapshot
            .query_values(LIST_OLDER_XIDS, &[&xids, &bound])
            .await?,
    ))
}

/// Returns those of `versions`, which are values of `xmin` of catalog rows at `cut`, that a later change of a catalog has
/// had too, or that the transaction of `session` has.
pub(crate) async fn find_recurring_versions(
    session: &Session,
    snapshots: &dyn Snapshots,
    versions: &[&String],
    cut: Cut,
) -> Result<HashSet<String>> {
    let bound = read_xid_bound(session).await?;
    if bound < XIDS_PER_EPOCH {
        return Ok(HashSet::new());
    }
    let snapshot = open_session(snapshots, cut.lsn).await?;
    let mut candidates = list_recurring_versions(&snapshot, versions, bound).await?;
    if candidates.is_empty() {
        return Ok(candidates);
    }
    let query = "SELECT pg_current_xact_id()::xid::text";
    let own_xids: Vec<String> = session.query_values(query, &[]).await?;
    let mut recurring = HashSet::from_iter(candidates.take(&own_xids[0]));
    let mut pages = CommitPages::new(snapshots, cut..snapshots.resolve_head().await?, None);
    while let Some(commits) = pages.read_page().await? {
        let xids = commits.iter().flat_map(Commit::iter_xids);
        recurring.extend(xids.filter_map(|xid| candidates.take(&xid.to_string())));
    }
    Ok(recurring)
}

/// Deletes children whose `version` had committed at `cut` from `references`, a `FROM` and a `WHERE` clause. A current
/// child has a `tid`, and `older_children.rs` decides on those that remain. A restored one has a `restoration_id`.
pub(crate) async fn remove_committed_children(
    transaction: &mut Transaction<'_>,
    tracing: &Tracing<'_>,
    targets: &[Target<'_>],
    references: &str,
    cut: Cut,
) -> Result<()> {
    let (session, snapshots) = (transaction.session, tracing.snapshots);
    let Some(xids) = list_older_xids(session, snapshots, references, cut.lsn).await? else {
        return Ok(());
    };
    let bound = read_xid_bound(session).await?;
    let mut is_older = format!("version = ANY ('{{{}}}')", join_list(xids));
    // A child that is written before a script runs may get one of those IDs.
    if transaction.writes_script && bound + SCRIPT_XID_COUNT_MAX > XIDS_PER_EPOCH {
        let query = format!("SELECT DISTINCT concat(tid, version) {references} AND {is_older}");
        let versions: Vec<String> = session.query_values(&query, &[]).await?;
        let versions = join_list(versions.iter().map(|it| format_literal(it)));
        is_older = format!("concat(tid, version) = ANY (ARRAY[{versions}]::text[])");
    }
    let delete = format!("DELETE {references} AND {is_older}");
    transaction.run_statement(delete).await?;
    if bound <= XIDS_PER_EPOCH {
        return Ok(());
    }
    let mut ids = Vec::new();
    for target in targets {
        let steps = target.history.iter().flat_map(|it| &it.steps);
        for (batch, step) in target.batches.iter().zip(steps) {
            let changes = format!(
                "FROM {} WHERE old_version IS NOT NULL AND id >> {STEP_SHIFT} = {} AND id IN (SELECT restoration_id {references})",
                target.staging, batch.step_index
            );
            ids.extend(list_older_changes(session, snapshots, &changes, step, cut).await?);
        }
    }
    let ids = join_list(ids);
    let delete = format!("DELETE {references} AND restoration_id = ANY ('{{{ids}}}')");
    transaction.run_statement(delete).await
}

/// Returns the IDs of those staged `changes` of `step` whose old version the log proves to have committed at `cut`,
/// which is the start or the end of a step.
async fn list_older_changes(
    session: &Session,
    snapshots: &dyn Snapshots,
    changes: &str,
    step: &StepHistory,
    cut: Cut,
) -> Result<Vec<u64>> {
    #[derive(Deserialize)]
    struct Change {
        id: u64,
        position: types::changes::Position,
    }
    let query =
        format!("SELECT id, translate(old_tid::text, '()', '{{}}')::int8[] AS position {changes}");
    let mut changes: Vec<Change> = session.query_records(&query, &[]).await?;
    if let Some(details) = step
        .interleaving
        .as_ref()
        .filter(|_| cut.lsn < step.cuts.end.lsn)
    {
        changes.retain(|change| {
            details
                .lifetimes
                .get(&change.id)
                .is_some_and(|it| it.start.is_none())
        });
    }
    if let Some(file) = step.files[0].filter(|_| cut.lsn < step.cuts.start.lsn) {
        let mut positions = changes.iter().map(|it| it.position).collect();
        remove_written_positions(snapshots, file, cut..step.cuts.start, &mut positions).await?;
        changes.retain(|it| positions.contains(&it.position));
    }
    Ok(changes.iter().map(|it| it.id).collect())
}
