//! Decides which commits followed each other closely enough to be steps of one migration.

use super::ignore_expired;
use super::migration_steps::{Bookkeeping, Step, find_bookkeeping, iter_chains};
use super::summary::CommitSummary;
use crate::Result;
use crate::changes::ChangeIndex;
use std::collections::BTreeSet;
use std::time::Duration;
use types::Lsn;

/// The longest time from one commit of a migration to the start of its next transaction.
pub(super) const GAP_MAX: Duration = Duration::from_secs(1);
/// A commit that builds a relation or changes many rows may take a second for this much log.
const WAL_BYTES_PER_GAP_SECOND: u64 = 1 << 20;

/// A necessary condition that needs no I/O. Past [`GAP_MAX`], [`mark_gaps`] decides.
pub(super) fn is_consecutive(left: &CommitSummary, right: &CommitSummary) -> bool {
    let is_slow = right.altered_relations.len() > 1 || !right.large_changes.is_empty();
    let wal_bytes = right.start_lsn.bytes_since(left.end_lsn) * u64::from(is_slow);
    right.time <= left.time + GAP_MAX + Duration::from_secs(wal_bytes / WAL_BYTES_PER_GAP_SECOND)
}

/// Sets `follows_gap` in `steps`, and omits the commits of other sessions during a slow step.
pub(super) async fn mark_gaps(
    index: ChangeIndex<'_>,
    summaries: &[CommitSummary],
    mut steps: Vec<Step>,
) -> Result<Vec<Step>> {
    let concurrent_lsns = list_concurrent_lsns(index, &steps).await?;
    steps.retain(|step| !concurrent_lsns.contains(&step.lsn));
    let mut marked = Vec::<Step>::new();
    for step_index in 0..steps.len() {
        let (mut step, later) = (steps[step_index].clone(), &steps[step_index..]);
        step.follows_gap = marked
            .last()
            .is_some_and(|it| step.time > it.time + GAP_MAX);
        if step.follows_gap
            && let Some(summary) = summaries.iter().find(|it| it.end_lsn == step.lsn)
        {
            step.follows_gap = !ignore_expired(is_slow_step(index, &marked, later, summary).await)?;
            // An application's row changes can also precede the first write of a slow step.
            let chains = iter_chains(&marked).rev();
            let earlier_chains = chains.skip_while(|chain| chain.iter().all(Step::is_row_change));
            let earlier_count: usize = earlier_chains.map(<[Step]>::len).sum();
            if step.follows_gap && (1..marked.len()).contains(&earlier_count) {
                let earlier = &marked[..earlier_count];
                if ignore_expired(is_slow_step(index, earlier, later, summary).await)? {
                    marked.truncate(earlier_count);
                    step.follows_gap = false;
                }
            }
        }
        marked.push(step);
    }
    Ok(marked)
}

/// Returns the row changes that have a higher transaction ID than a slow step that commits later,
/// which proves another session. Fast steps may overlap, because some tools use several sessions.
/// A tool that writes its row first uses one session, so its last step excludes schema changes too.
async fn list_concurrent_lsns(index: ChangeIndex<'_>, steps: &[Step]) -> Result<BTreeSet<Lsn>> {
    use Bookkeeping::{Start, Truncation};
    let mut concurrent_lsns = BTreeSet::new();
    for run in Vec::from_iter(steps.chunk_by(|_, right| right.bookkeeping.is_none())) {
        let has_first_row = matches!(run[0].bookkeeping, Some(Start | Truncation));
        let work = &run[usize::from(run[0].bookkeeping.is_some())..];
        let timed = if has_first_row { run } else { work };
        let has_slow_step = timed.iter().any(|it| it.time > timed[0].time + GAP_MAX);
        let has_candidate = has_first_row || work.iter().any(Step::is_row_change);
        if work.len() < 2 || !has_slow_step || !has_candidate {
            continue;
        }
        let lsns = Vec::from_iter(timed.iter().map(|step| step.lsn));
        let xids = ignore_expired(index.read_full_xids(&lsns).await)?;
        for (step_index, step) in work.iter().enumerate() {
            let is_older = |other: &Step| xids.get(&other.lsn) <= xids.get(&step.lsn);
            let earlier = &work[..step_index];
            let follows_row = has_first_row && is_older(&run[0]);
            let first = if follows_row { &run[0] } else { &work[0] };
            let previous = earlier.iter().rfind(|it| is_older(it)).unwrap_or(first);
            if step.time > previous.time + GAP_MAX {
                let excludes_all = follows_row && step_index + 1 == work.len();
                let enclosed = earlier
                    .iter()
                    .filter(|it| (excludes_all || it.is_row_change()) && !is_older(it));
                concurrent_lsns.extend(enclosed.map(|it| it.lsn));
            }
        }
    }
    Ok(concurrent_lsns)
}

/// Returns whether `later[0]`, which has `summary`, started within [`GAP_MAX`] of the last commit of
/// `earlier`. Only commit records have a time, so those around its first record bound its start.
async fn is_slow_step(
    index: ChangeIndex<'_>,
    earlier: &[Step],
    later: &[Step],
    summary: &CommitSummary,
) -> Result<bool> {
    let (previous, step, reader) = (&earlier[earlier.len() - 1], &later[0], index.reader);
    let deadline = previous.time + GAP_MAX;
    let full_xid = index.read_full_xids(&[step.lsn]).await?[&step.lsn];
    let start_lsn = reader
        .find_transaction_start(full_xid, previous.lsn, summary.start_lsn)
        .await?;
    let (end_lsn, times) = (
        index.estimate_lsn(deadline).await?,
        previous.time..=deadline,
    );
    let commits = index.count_retained_rows(end_lsn, times, None).await?;
    if commits.iter().any(|(commit, _)| commit.after > start_lsn) {
        return Ok(true);
    }
    let wal_bytes =
        step.time.duration_since(deadline).as_secs_f64() * WAL_BYTES_PER_GAP_SECOND as f64;
    let latest_start = Lsn(summary.start_lsn.0.saturating_sub(wal_bytes as u64)).max(previous.lsn);
    let counters = reader.read_cursor(latest_start).await?.counters;
    let has_enough_log = counters.next_full_xid > full_xid;
    let is_first_write_late =
        !has_enough_log || reader.find_boundary(start_lsn).await?.max_commit_time > deadline;
    let chain = iter_chains(earlier).next_back().unwrap_or_default();
    let mut work = chain.iter().rev().take_while(|it| it.bookkeeping.is_none());
    let shares_table = |other: &Step| !other.tables.is_disjoint(&step.tables);
    let is_enclosed = previous.bookkeeping == Some(Bookkeeping::Truncation)
        && find_bookkeeping(later) == previous.bookkeeping;
    Ok(if is_first_write_late {
        // A backfill, a validation and a concurrent index build can read for long before they write.
        let is_related = |it: &Step| {
            (it.changes_schema && shares_table(it)) || (it.changes_column && has_enough_log)
        };
        let precedes_row = later
            .get(1)
            .is_some_and(|it| it.bookkeeping.is_some() && it.time <= step.time + GAP_MAX);
        if summary.catalog_rows.is_empty() {
            is_enclosed || work.any(is_related)
        } else {
            is_enclosed && precedes_row
        }
    } else {
        // The start is unknown. Earlier row changes in other tables may be an application's.
        is_enclosed || work.any(|it| it.changes_schema || shares_table(it))
    })
}
