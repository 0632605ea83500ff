//! Commits and changed rows over time, by second and by minute.

use super::catalog_rows::is_counted_file;
use super::{ACTIVITY_BY_MINUTE, ACTIVITY_BY_SECOND, Series, decode_entries, encode_entry};
use super::{UNCERTAIN_COMMITS, get_second, get_second_start};
use crate::{BranchReader, Error, LogSource, Result};
use futures::future::try_join_all;
use layers::{Batch, VersionKind};
use serde::{Deserialize, Serialize};
use types::changes::{ChangeQuery, CommitSelection};
use types::history::{Activity, WriteCounts};
use types::{Lsn, Timestamp};

/// Each series with the seconds that one of its entries covers.
const RESOLUTIONS: [(Series, u64); 2] = [(ACTIVITY_BY_SECOND, 1), (ACTIVITY_BY_MINUTE, 60)];

/// The interval lengths that a query chooses from. Past the last, it doubles.
const INTERVAL_SECONDS: [u64; 12] = [1, 2, 5, 10, 30, 60, 120, 300, 600, 900, 1800, 3600];

/// The first second of an interval, and its counts. Entries are stored in ascending order.
type Entry = (u64, WriteCounts);

const RECOUNTS_IN_FLIGHT: usize = 8;

/// Has the encoding of an [`Entry`] with a unique start, so every release can materialize its key.
#[derive(Serialize, Deserialize)]
struct UncertainCommit {
    end_lsn: Lsn,
    second: u64,
    /// The inserted, updated and deleted rows that the activity has for it.
    row_counts: [u64; 3],
}

fn get_row_counts(counts: &mut WriteCounts) -> [&mut u64; 3] {
    [
        &mut counts.inserted_row_count,
        &mut counts.updated_row_count,
        &mut counts.deleted_row_count,
    ]
}

pub(super) fn push_uncertain_commit(
    second: u64,
    mut counts: WriteCounts,
    end_lsn: Lsn,
    batch: &mut Batch,
) {
    let entry = UncertainCommit {
        end_lsn,
        second,
        row_counts: get_row_counts(&mut counts).map(|count| *count),
    };
    batch.push_with(
        UNCERTAIN_COMMITS.build_key(second),
        end_lsn,
        VersionKind::Delta,
        |output| encode_entry(&entry, output),
    );
}

pub(super) fn push_activity(second: u64, counts: WriteCounts, lsn: Lsn, batch: &mut Batch) {
    for (series, interval_seconds) in RESOLUTIONS {
        let entry: Entry = (second - second % interval_seconds, counts);
        batch.push_with(
            series.build_key(second),
            lsn,
            VersionKind::Delta,
            |output| encode_entry(&entry, output),
        );
    }
}

/// Concatenates `values`, and adds up the entries of each interval.
pub(crate) fn merge_activity<'a>(values: impl Iterator<Item = &'a [u8]>) -> Result<Vec<u8>> {
    let mut output = Vec::new();
    for entry in sum_entries(values, 1)? {
        encode_entry(&entry, &mut output);
    }
    Ok(output)
}

fn sum_entries<'a>(
    values: impl Iterator<Item = &'a [u8]>,
    interval_seconds: u64,
) -> Result<Vec<Entry>> {
    let mut sums: Vec<Entry> = Vec::new();
    for value in values {
        for (second, counts) in decode_entries::<Entry>(value)? {
            let start = second - second % interval_seconds;
            match sums.last_mut() {
                Some((last_start, sum)) if *last_start == start => *sum += counts,
                _ => sums.push((start, counts)),
            }
        }
    }
    Ok(sums)
}

impl BranchReader {
    /// Returns the rolled-back part of each of the commit's `row_counts`, or zeros if its transaction
    /// started before the horizon.
    async fn count_rolled_back_rows(
        &self,
        commit: &UncertainCommit,
        lsn: Lsn,
        log: &dyn LogSource,
    ) -> Result<[u64; 3]> {
        let query = ChangeQuery {
            selection: CommitSelection::Commits(vec![commit.end_lsn]),
            relations: Some(Vec::new()),
        };
        let files = match self.resolve_changes(&query, lsn, log).await {
            Err(
                Error::TransactionExpired(_) | Error::Layers(layers::Error::BelowHorizon { .. }),
            ) => return Ok([0; 3]),
            result => result?.counts,
        };
        let mut committed = WriteCounts::default();
        for (_, counts) in files.iter().filter(|(file, _)| is_counted_file(*file)) {
            committed += *counts;
        }
        let committed = get_row_counts(&mut committed);
        Ok([0, 1, 2].map(|index| commit.row_counts[index].saturating_sub(*committed[index])))
    }

    /// Returns the activity in the intervals that overlap `since..=until`. Only shard 0 can answer.
    pub async fn read_activity(
        &self,
        since: Timestamp,
        until: Timestamp,
        interval_count_max: u32,
        lsn: Lsn,
        log: &dyn LogSource,
    ) -> Result<Activity> {
        let (first, last) = (get_second(since), get_second(until));
        let length_min = last
            .saturating_sub(first)
            .div_ceil(interval_count_max.max(1).into());
        let interval_seconds = INTERVAL_SECONDS
            .into_iter()
            .find(|length| *length >= length_min)
            .unwrap_or_else(|| length_min.div_ceil(3600).next_power_of_two() * 3600);
        let (series, _) = RESOLUTIONS[usize::from(interval_seconds >= 60)];
        let first = first - first % interval_seconds;
        let end = last - last % interval_seconds + interval_seconds - 1;
        let [keys, uncertain_keys] = [series, UNCERTAIN_COMMITS].map(|it| it.list_keys(first, end));
        let (values, uncertain_values) = tokio::try_join!(
            self.read_values(&keys, lsn),
            self.read_values(&uncertain_keys, lsn)
        )?;
        let mut sums = sum_entries(values.iter().map(|value| &value[..]), interval_seconds)?;
        let mut commits: Vec<UncertainCommit> = decode_entries(&uncertain_values.concat())?;
        commits.retain(|commit| (first..=end).contains(&commit.second));
        for commits in commits.chunks(RECOUNTS_IN_FLIGHT) {
            let recounts = commits
                .iter()
                .map(|it| self.count_rolled_back_rows(it, lsn, log));
            for (commit, excess_counts) in commits
                .iter()
                .zip(try_join_all(Vec::from_iter(recounts)).await?)
            {
                let start = commit.second - commit.second % interval_seconds;
                if let Ok(index) = sums.binary_search_by_key(&start, |entry| entry.0) {
                    let counts = get_row_counts(&mut sums[index].1);
                    for (count, excess_count) in counts.into_iter().zip(excess_counts) {
                        *count = count.saturating_sub(excess_count);
                    }
                }
            }
        }
        let intervals = sums
            .into_iter()
            .filter(|(start, _)| (first..=last).contains(start))
            .map(|(start, counts)| (get_second_start(start), counts));
        Ok(Activity {
            interval_seconds,
            intervals: intervals.collect(),
        })
    }
}
