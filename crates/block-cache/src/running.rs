//! The transactions that were running at one moment, in a size that fits one message.

use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, ops::Range};
use types::{EndedTransactions, FIRST_NORMAL_XID};

const RANGE_COUNT_MAX: usize = 20;
/// Bounds `EndedTransactions::running_xids`.
pub(crate) const LISTED_XID_COUNT_MAX: usize = 32;
const LONG_TRANSACTION_AGE_MIN: u64 = 1024;

/// A superset of the transactions and subtransactions that could still run a command at one moment.
/// A *full* ID includes its epoch. In the default value, every transaction counts as running.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunningTransactions {
    /// The distances of each range's start and end from `next_full_xid`, oldest first. Padded with
    /// zeros.
    range_ages: [(u32, u32); RANGE_COUNT_MAX],
    /// This ID and every later one counts as running.
    next_full_xid: u64,
    /// Whether subtransactions were found by their status in `pg_xact`, which changes shortly
    /// before PostgreSQL stops listing their transaction.
    pub is_overflowed: bool,
}

impl RunningTransactions {
    /// `ranges` must cover every running full ID below `next_full_xid`. If they are too many, the
    /// smallest gaps between them count as running too.
    pub fn new(mut ranges: Vec<Range<u64>>, next_full_xid: u64) -> Self {
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable_by_key(|range| range.start);
        let start = ranges.first().map_or(next_full_xid, |range| range.start);
        let (mut gaps, mut end) = (Vec::new(), start);
        for range in ranges {
            gaps.extend((end < range.start).then_some([end, range.start]));
            end = end.max(range.end);
        }
        gaps.sort_by_key(|[start, end]| Reverse(end - start));
        gaps.truncate(RANGE_COUNT_MAX - 1);
        gaps.sort_unstable();
        let bounds = [&[start], gaps.as_flattened(), &[end]].concat();
        let mut range_ages = [(0, 0); RANGE_COUNT_MAX];
        for (ages, [start, end]) in range_ages.iter_mut().zip(bounds.as_chunks().0) {
            *ages = ((next_full_xid - start) as u32, (next_full_xid - end) as u32);
        }
        Self {
            range_ages,
            next_full_xid,
            is_overflowed: false,
        }
    }

    fn iter_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        let subtract_age = |age: u32| self.next_full_xid.saturating_sub(age.into());
        let ages = self.range_ages.iter().take_while(|(start, _)| *start > 0);
        ages.map(move |(start, end)| subtract_age(*start)..subtract_age(*end))
    }

    /// Every page request carries the result, so it lists only long transactions, and ends before
    /// the oldest of the others.
    pub fn list_ended(&self) -> EndedTransactions {
        let (mut full_xids, mut running_xids) = (self.iter_ranges().flatten(), Vec::new());
        let limit_full_xid = loop {
            let full_xid = full_xids.next().unwrap_or(self.next_full_xid);
            if self.is_overflowed
                || self.next_full_xid - full_xid < LONG_TRANSACTION_AGE_MIN
                || running_xids.len() == LISTED_XID_COUNT_MAX
            {
                break full_xid;
            }
            running_xids.push(full_xid as u32);
        };
        running_xids.sort_unstable();
        EndedTransactions {
            limit_full_xid,
            running_xids,
        }
    }

    pub fn contains_any(&self, full_xids: &Range<u64>) -> bool {
        let overlaps =
            |range: Range<u64>| range.start < full_xids.end && full_xids.start < range.end;
        full_xids.end > self.next_full_xid || self.iter_ranges().any(overlaps)
    }

    /// Returns the range of the one full ID, if `xid` counts as running.
    pub(crate) fn find_xid(&self, xid: u32) -> Option<Range<u64>> {
        let distance = xid.wrapping_sub(self.next_full_xid as u32).cast_signed();
        let full_xid = self.next_full_xid.checked_add_signed(distance.into())?;
        let range = full_xid..full_xid.saturating_add(1);
        (xid >= FIRST_NORMAL_XID && self.contains_any(&range)).then_some(range)
    }

    /// Returns a range that covers every running transaction that had started.
    pub(crate) fn get_bounds(&self) -> Option<Range<u64>> {
        Some(self.iter_ranges().next()?.start..self.next_full_xid)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Barrier, MESSAGE_BYTES_MAX, ToHost, encode_message};
    use types::Lsn;

    impl RunningTransactions {
        pub(crate) fn from_xids(full_xids: &[u64], next_full_xid: u64) -> Self {
            let ranges = full_xids.iter().map(|xid| *xid..xid + 1);
            Self::new(ranges.collect(), next_full_xid)
        }
    }

    #[test]
    fn a_long_list_across_wraparound_stays_a_superset_and_keeps_large_gaps() {
        let first_xid = u64::from(u32::MAX) - 100;
        let subtransactions = (0..600).map(|index| first_xid + index * 7);
        let recent = (0..100).map(|index| first_xid + 900_000 + index * 2);
        let full_xids: Vec<u64> = recent.chain(subtransactions).collect();
        let mut running = RunningTransactions::from_xids(&full_xids, first_xid + 1_000_000);
        let ended = running.list_ended();
        for full_xid in full_xids.into_iter().chain([first_xid + 1_000_000]) {
            let xid = full_xid as u32;
            assert_eq!(running.find_xid(xid), Some(full_xid..full_xid + 1));
            assert_eq!(ended.find_full_xid(xid), None);
        }
        for ended_xid in [0, first_xid - 1, first_xid + 5000, first_xid + 999_999] {
            assert_eq!(running.find_xid(ended_xid as u32), None, "{ended_xid}");
        }
        let ended_xid = first_xid + 1;
        assert_eq!(ended.find_full_xid(ended_xid as u32), Some(ended_xid));
        running.is_overflowed = true;
        assert_eq!(running.list_ended().limit_full_xid, first_xid);
    }

    #[test]
    fn the_largest_list_fits_a_message() {
        let next_full_xid = u64::MAX - 1;
        let full_xids = Vec::from_iter((0..100).map(|index| next_full_xid - (1 << 30) - 2 * index));
        let message = ToHost::BarrierPassed {
            barrier: Barrier::Log,
            period: u64::MAX,
            start_lsn: Lsn(u64::MAX),
            end_lsn: Lsn(u64::MAX),
            running: RunningTransactions::from_xids(&full_xids, next_full_xid),
        };
        let mut buffer = [0; MESSAGE_BYTES_MAX];
        let decoded = postcard::from_bytes(encode_message(&message, &mut buffer));
        assert_eq!(decoded, Ok(message));
    }
}
