//! Adds the updates of TOASTed values to bursts. Ingest cannot tell a TOAST table from another
//! table, so it counts only their deletes of chunks.

use super::bursts::{Burst, COMMIT_COUNT_MIN, CommitRun, ROW_COUNT_MIN};
use super::catalog_rows::Catalog;
use super::catalogs::{HeadCatalogs, RowKey, Snapshot};
use super::row_events::LOOKUPS_IN_FLIGHT;
use super::summary::RowOperation;
use super::thresholds::{compute_large_row_count, iter_burst_changes};
use super::{get_second, get_second_start, ignore_expired};
use crate::Result;
use crate::changes::ChangeIndex;
use futures::future::{join_all, try_join_all};
use std::cmp::Reverse;
use types::RelationId;

/// Bounds the search of one request, newest period first.
const SEARCHED_WAL_BYTES_MAX: u64 = 1 << 30;
/// A period counts as at least this much log.
const PERIOD_WAL_BYTES_MIN: u64 = 4 << 20;
const SEARCHES_IN_FLIGHT: usize = 8;

/// Overlapping bursts of a table's updates, and of deletes from its TOAST table.
struct Period {
    file: RelationId,
    toast_file: RelationId,
    extent: CommitRun,
    /// The indexes of the bursts of updates.
    burst_indexes: Vec<usize>,
}

/// Returns `None` unless `bursts[burst_index]` may have left out updates of TOASTed values.
async fn find_period(
    catalogs: &HeadCatalogs<'_>,
    bursts: &[Burst],
    burst_index: usize,
) -> Result<Option<Period>> {
    let Burst {
        target: (file, operation),
        run,
    } = bursts[burst_index];
    let snapshot = Snapshot::new(run.last_lsn);
    let find_row = |key| catalogs.find_row(&snapshot, (file.database, Catalog::Class), key);
    let mut table = find_row(RowKey::FileNumber(file.file_number)).await?;
    if operation == RowOperation::Delete {
        table = match table.and_then(|row| row.get_toast_owner()) {
            Some(oid) => find_row(RowKey::Oid(oid)).await?,
            None => None,
        };
    }
    let Some(table) = table.filter(|row| row.get_toast_oid() != 0) else {
        return Ok(None);
    };
    let get_file = |file_number| RelationId {
        file_number,
        ..file
    };
    let toast_table = find_row(RowKey::Oid(table.get_toast_oid())).await?;
    Ok(toast_table.map(|toast_table| Period {
        file: get_file(table.get_file_number()),
        toast_file: get_file(toast_table.get_file_number()),
        extent: run,
        burst_indexes: Vec::from_iter((operation == RowOperation::Update).then_some(burst_index)),
    }))
}

impl Period {
    /// Returns the burst with all updates, if that adds any, and the length of the searched log.
    /// As in ingest, it includes the adjacent seconds.
    async fn count_updates(&self, index: ChangeIndex<'_>) -> Result<(Option<Burst>, u64)> {
        let (extent, target) = (&self.extent, (self.file, RowOperation::Update));
        let times = get_second_start(get_second(extent.min_time).saturating_sub(1))
            ..=get_second_start(get_second(extent.max_time) + 2);
        // This fails below the horizon, where the stored counts are the only exact ones.
        let block_count = index
            .reader
            .read_block_count(self.file, extent.first_lsn)
            .await?;
        let end_lsn = index.estimate_lsn(*times.end()).await?;
        let (mut run, mut toast_commit_count) = (CommitRun::default(), 0);
        let (mut first_lsn, mut last_lsn) = (extent.first_lsn, extent.last_lsn);
        let search = index.visit_retained_rows(end_lsn, times, None, |commit, mut counts| {
            (first_lsn, last_lsn) = (first_lsn.min(commit.after), last_lsn.max(commit.after));
            let toast_count = counts.extract_if(.., |it| it.0 == self.toast_file).count();
            // Ingest has decided on the other commits around a stored burst.
            let is_counted = toast_count > 0
                || self.burst_indexes.is_empty()
                || (extent.first_lsn..=extent.last_lsn).contains(&commit.after);
            if is_counted
                && let Some(change) =
                    iter_burst_changes(&counts).find(|it| (it.relation, it.operation) == target)
            {
                let earlier = CommitRun {
                    row_count: change.row_count,
                    ..CommitRun::new(get_second(commit.time), commit.time, commit.after)
                };
                run.merge_run(&earlier);
                toast_commit_count += toast_count as u64;
            }
            true
        });
        search.await?;
        let row_count_min = compute_large_row_count(RowOperation::Update, block_count.into());
        let is_burst = match self.burst_indexes[..] {
            [] => {
                toast_commit_count >= COMMIT_COUNT_MIN
                    && run.row_count >= row_count_min.max(ROW_COUNT_MIN)
            }
            _ => toast_commit_count > 0,
        };
        Ok((
            is_burst.then_some(Burst { target, run }),
            last_lsn.bytes_since(first_lsn),
        ))
    }
}

/// Adds and extends bursts of updates. `bursts` are oldest first, and stay so.
pub(super) async fn add_toast_updates(
    catalogs: &HeadCatalogs<'_>,
    bursts: &mut Vec<Burst>,
) -> Result<()> {
    let mut periods = Vec::new();
    for indexes in Vec::from_iter(0..bursts.len()).chunks(LOOKUPS_IN_FLIGHT) {
        let lookups = Vec::from_iter(indexes.iter().map(|it| find_period(catalogs, bursts, *it)));
        periods.extend(try_join_all(lookups).await?.into_iter().flatten());
    }
    periods.sort_by_key(|period| (period.file, period.toast_file));
    periods.dedup_by(|next, period| {
        // The seconds that `count_updates` searches must not overlap.
        let is_merged = (next.file, next.toast_file) == (period.file, period.toast_file)
            && get_second(next.extent.min_time) <= get_second(period.extent.max_time) + 3;
        if is_merged {
            period.extent.merge_run(&next.extent);
            period.burst_indexes.append(&mut next.burst_indexes);
        }
        is_merged
    });
    periods
        .retain(|it| it.extent.last_lsn.bytes_since(it.extent.first_lsn) <= SEARCHED_WAL_BYTES_MAX);
    periods.sort_by_key(|period| Reverse(period.extent.min_time));
    let (mut retained, mut searched_bytes) = (Vec::from_iter(bursts.drain(..).map(Some)), 0);
    for periods in periods.chunks(SEARCHES_IN_FLIGHT) {
        let searches = Vec::from_iter(periods.iter().map(|it| it.count_updates(catalogs.index)));
        for (period, result) in periods.iter().zip(join_all(searches).await) {
            let (burst, wal_bytes) = ignore_expired(result)?;
            searched_bytes += wal_bytes.max(PERIOD_WAL_BYTES_MIN);
            if burst.is_some() {
                period
                    .burst_indexes
                    .iter()
                    .for_each(|index| retained[*index] = None);
                retained.push(burst);
            }
        }
        if searched_bytes > SEARCHED_WAL_BYTES_MAX {
            break;
        }
    }
    bursts.extend(retained.into_iter().flatten());
    bursts.sort_by_key(|burst| burst.run.min_time);
    Ok(())
}
