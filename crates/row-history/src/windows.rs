//! Divides the log, from its end, into the *windows* that are searched one at a time. No I/O.
//!
//! Windows grow while the key's pages are quiet, so their number is logarithmic in the length of the log.
//! A window that exceeds its limits is abandoned, and the next ones bisect it.

use types::Lsn;

const FIRST_BYTES: u64 = 4 << 20;
/// A window of this length has the limits of a whole request.
const BYTES_MIN: u64 = 256 << 10;
const GROWTH_FACTOR: u64 = 8;
const MOVE_COUNT_MIN: usize = 4;
const TUPLE_BYTES_PER_WINDOW: usize = 256 << 10;
pub const TUPLE_BYTES_MAX: usize = 32 << 20;
/// A window with more page versions takes long enough to hide the cost of starting another.
const BUSY_PAGE_VERSION_COUNT: usize = 20_000;

/// A key beyond the last one moves with every split of the last leaf. Proving that no row had it then
/// takes the whole index, so a request follows only this many moves.
const MOVE_COUNT_MAX: usize = 4096;
/// The same before the insertion of a row that was found.
const MOVE_COUNT_BEFORE_INSERT_MAX: usize = 1024;
/// Of those, the splits of the last leaf, before which a serial key has hardly existed.
const APPEND_COUNT_BEFORE_INSERT_MAX: usize = 64;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub move_count_max: usize,
    pub tuple_bytes_max: usize,
}

/// What the search of a window has taken.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub move_count: usize,
    pub append_count: usize,
    pub page_version_count: usize,
    pub tuple_bytes: usize,
}

pub struct Windows {
    floor_lsn: Lsn,
    byte_count: u64,
    /// The start of an abandoned window whose busy part has not been reached.
    abandoned_lsn: Option<Lsn>,
    move_count: usize,
    /// The moves and the appends since the search has passed an insertion.
    counts_before_insert: Option<(usize, usize)>,
    tuple_bytes: usize,
}

impl Windows {
    pub fn new(floor_lsn: Lsn) -> Self {
        Self {
            floor_lsn,
            byte_count: FIRST_BYTES,
            abandoned_lsn: None,
            move_count: 0,
            counts_before_insert: None,
            tuple_bytes: 0,
        }
    }

    /// Returns the start of the window that ends at `end_lsn`. A search that reads a whole table for each
    /// window `prefers_one_window`.
    pub fn choose_start(&self, end_lsn: Lsn, prefers_one_window: bool) -> Lsn {
        let byte_count = match self.abandoned_lsn {
            Some(lsn) if lsn < end_lsn => end_lsn.bytes_since(lsn) / 2,
            _ if prefers_one_window => u64::MAX,
            _ => self.byte_count,
        };
        Lsn(end_lsn.0.saturating_sub(byte_count.max(BYTES_MIN))).max(self.floor_lsn)
    }

    /// Returns `None` for a window that is too short to be abandoned.
    pub fn get_limits(&self, byte_count: u64) -> Option<Limits> {
        let move_count = self.counts_before_insert.map_or(self.move_count, |it| it.0);
        (byte_count > BYTES_MIN).then_some(Limits {
            move_count_max: move_count.max(MOVE_COUNT_MIN),
            tuple_bytes_max: self
                .tuple_bytes
                .clamp(TUPLE_BYTES_PER_WINDOW, TUPLE_BYTES_MAX),
        })
    }

    pub fn abandon_window(&mut self, start_lsn: Lsn) {
        self.abandoned_lsn = Some(start_lsn);
    }

    /// `follows_insert` says that the oldest version so far is an insertion.
    pub fn record_window(&mut self, byte_count: u64, cost: Cost, follows_insert: bool) {
        self.move_count += cost.move_count;
        self.tuple_bytes += cost.tuple_bytes;
        let counts = self
            .counts_before_insert
            .map_or((0, 0), |(move_count, append_count)| {
                (
                    move_count + cost.move_count,
                    append_count + cost.append_count,
                )
            });
        self.counts_before_insert = follows_insert.then_some(counts);
        let is_near_limit = cost.move_count > 1 || cost.tuple_bytes > TUPLE_BYTES_PER_WINDOW / 8;
        if is_near_limit {
            self.abandoned_lsn = None;
            self.byte_count = byte_count.saturating_add(byte_count / 2);
        } else if cost.page_version_count > BUSY_PAGE_VERSION_COUNT {
            self.byte_count = byte_count.saturating_mul(2);
        } else {
            // A change of the definition can have shortened the window.
            self.byte_count = byte_count.saturating_mul(GROWTH_FACTOR).max(FIRST_BYTES);
        }
    }

    pub fn is_exhausted(&self) -> bool {
        let (move_count, append_count) = self.counts_before_insert.unwrap_or_default();
        self.move_count > MOVE_COUNT_MAX
            || move_count > MOVE_COUNT_BEFORE_INSERT_MAX
            || append_count > APPEND_COUNT_BEFORE_INSERT_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WEEK_BYTES: u64 = 24 << 40;

    /// The key moves once in each MiB below `insert_lsn`. Returns the windows and moves that the search took.
    fn run_search(insert_lsn: u64) -> (usize, usize) {
        let (mut windows, mut end) = (Windows::new(Lsn::ZERO), WEEK_BYTES);
        let (mut window_count, mut total_count) = (0, 0);
        while end > 0 && !windows.is_exhausted() {
            let start = windows.choose_start(Lsn(end), false).0;
            let move_count = ((end.min(insert_lsn) >> 20) - (start.min(insert_lsn) >> 20)) as usize;
            let limit = windows
                .get_limits(end - start)
                .map_or(usize::MAX, |it| it.move_count_max);
            (window_count, total_count) = (window_count + 1, total_count + move_count.min(limit));
            if move_count > limit {
                windows.abandon_window(Lsn(start));
                continue;
            }
            let cost = Cost {
                move_count,
                append_count: move_count,
                ..Cost::default()
            };
            windows.record_window(end - start, cost, start < insert_lsn);
            end = start;
        }
        assert!(end <= insert_lsn, "the search must reach the insertion");
        (window_count, total_count)
    }

    #[test]
    fn the_work_is_logarithmic_in_the_length_of_the_log() {
        assert_eq!(run_search(0), (9, 0));
        for insert_lsn in [
            1 << 30,
            WEEK_BYTES / 3,
            WEEK_BYTES - (1 << 30),
            WEEK_BYTES - 1,
        ] {
            let (window_count, move_count) = run_search(insert_lsn);
            assert!(
                window_count < 50 && move_count < 300,
                "{window_count}, {move_count}"
            );
        }
    }
}
