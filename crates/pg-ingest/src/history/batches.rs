//! Finds the batches of a backfill that have no summary, because ingest counted them as routine.

use super::bursts::Target;
use super::summary::CommitSummary;
use super::thresholds::{LARGE_ROW_COUNT_MIN, compute_large_row_count, iter_changes};
use crate::Result;
use crate::changes::ChangeIndex;
use std::collections::BTreeMap;
use std::time::Duration;

/// The longest time from the commit of one batch to that of the next.
const INTERVAL_MAX: Duration = Duration::from_secs(5);
/// Bounds the search for the batches of one backfill.
const SEARCHED_WAL_BYTES_MAX: u64 = 2 << 30;

/// Several summaries whose largest change has one target, at most [`INTERVAL_MAX`] apart.
pub(super) struct Backfill<'a> {
    target: Target,
    first: &'a CommitSummary,
    row_count_min: u64,
}

/// `summaries` are in log order.
pub(super) fn list_backfills(summaries: &[CommitSummary]) -> Vec<Backfill<'_>> {
    let mut targets = BTreeMap::<Target, Vec<_>>::new();
    for summary in summaries {
        let largest = summary.large_changes.iter().max_by_key(|it| it.row_count);
        if let Some(change) = largest.filter(|it| it.row_count >= LARGE_ROW_COUNT_MIN) {
            let batches = targets.entry((change.relation, change.operation));
            batches.or_default().push((summary, change.row_count));
        }
    }
    let mut backfills = Vec::new();
    for (target, batches) in targets {
        let runs = batches.chunk_by(|left, right| right.0.time <= left.0.time + INTERVAL_MAX);
        backfills.extend(runs.filter(|run| run.len() > 1).map(|run| Backfill {
            target,
            first: run[0].0,
            row_count_min: run.iter().fold(u64::MAX, |count, it| count.min(it.1)),
        }));
    }
    backfills
}

impl Backfill<'_> {
    /// Returns a summary of the row changes of every batch, in log order. Returns none past a
    /// limit, or if batches precede the first summary, as routine changes do in each clock hour.
    pub async fn list_batches(
        &self,
        index: ChangeIndex<'_>,
        batch_count_max: usize,
    ) -> Result<Vec<CommitSummary>> {
        let ((file, operation), first) = (self.target, self.first);
        let block_count = index.reader.read_block_count(file, first.start_lsn).await?;
        let large_row_count = compute_large_row_count(operation, block_count.into());
        let row_count_min = self.row_count_min.min(large_row_count);
        let mut batches = Vec::<CommitSummary>::new();
        let mut times = first.time - INTERVAL_MAX..=first.time + INTERVAL_MAX;
        while !times.is_empty() {
            let end_lsn = index.estimate_lsn(*times.end()).await?;
            let search =
                index.visit_retained_rows(end_lsn, times.clone(), None, |commit, counts| {
                    let changes = iter_changes(&counts, operation);
                    let change = changes.clone().find(|it| it.relation == file);
                    if change.is_some_and(|it| it.row_count >= row_count_min) {
                        batches.push(CommitSummary {
                            time: commit.time,
                            start_lsn: commit.before,
                            end_lsn: commit.after,
                            database: file.database,
                            large_changes: changes.collect(),
                            ..CommitSummary::default()
                        });
                    }
                    true
                });
            search.await?;
            batches.sort_by_key(|batch| batch.end_lsn);
            let Some(last) = batches.last() else { break };
            if batches[0].end_lsn < first.end_lsn
                || batches.len() > batch_count_max
                || last.end_lsn.bytes_since(first.end_lsn) > SEARCHED_WAL_BYTES_MAX
            {
                return Ok(Vec::new());
            }
            times = *times.end() + Duration::from_micros(1)..=last.time + INTERVAL_MAX;
        }
        Ok(batches)
    }
}
