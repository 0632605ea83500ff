//! Commits and changed rows over time, by second and by minute.

use super::{ACTIVITY_BY_MINUTE, ACTIVITY_BY_SECOND, Series, decode_entries, encode_entry};
use super::{get_second, get_second_start};
use crate::{BranchReader, Result};
use layers::{Batch, VersionKind};
use types::history::{Activity, WriteCounts};
use types::{Lsn, Timestamp};

/// Each series with the seconds that one of its entries covers.
const RESOLUTIONS: [(Series, u64); 2] = [(ACTIVITY_BY_SECOND, 1), (ACTIVITY_BY_MINUTE, 60)];

/// The interval lengths that a query chooses from. Past the last, it doubles.
const INTERVAL_SECONDS: [u64; 12] = [1, 2, 5, 10, 30, 60, 120, 300, 600, 900, 1800, 3600];

/// The first second of an interval, and its counts. Entries are stored in ascending order.
type Entry = (u64, WriteCounts);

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
    /// Returns the activity in the intervals that overlap `since..=until`. Only shard 0 can answer.
    pub async fn read_activity(
        &self,
        since: Timestamp,
        until: Timestamp,
        interval_count_max: u32,
        lsn: Lsn,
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
        let keys = series.list_keys(first, last - last % interval_seconds + interval_seconds - 1);
        let values = self.read_values(&keys, lsn).await?;
        let sums = sum_entries(values.iter().map(|value| &value[..]), interval_seconds)?;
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
