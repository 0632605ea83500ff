//! When a reader for which no caller waits reads again. Each read costs two nodes a wake-up, so
//! a slow log is read rarely, and together with others (journal/log-batching.md).

use std::time::Duration;
use tasks::{DEADLINE_ALIGNMENT, align_deadline};
use tokio::time::Instant;
use types::Timestamp;

const CHUNK_BYTES_TARGET: u64 = 128 << 10;
const INTERVAL_MIN: Duration = Duration::from_millis(10);
/// With more shards that minimum grows, so the log nodes get the same number of polls.
const SHARDS_PER_INTERVAL: u8 = 16;
/// A compute suspects a page node that is 2 s behind.
const INTERVAL_MAX: Duration = Duration::from_secs(1);
/// This much new log ends an aligned interval early.
pub const BURST_BYTES: u64 = 1 << 20;

#[derive(Debug, PartialEq, Eq)]
pub enum NextRead {
    At(Instant),
    /// The log may become busy long before then.
    AtBurstOr(Instant),
}

pub fn get_poll_interval_min(shard_count: u8) -> Duration {
    INTERVAL_MIN * shard_count.div_ceil(SHARDS_PER_INTERVAL).into()
}

/// Shortens `interval` so that the shards of all page nodes read at the same time, and so share one
/// split and its wake-ups. A difference between their clocks only changes the phase.
fn align_interval(read_time: Timestamp, interval: Duration, shard_count: u8) -> Duration {
    if shard_count == 1 {
        return interval;
    }
    let step_min = get_poll_interval_min(shard_count).as_micros() as i64;
    let step = step_min << (interval.as_micros() as i64 / step_min).ilog2();
    // A timer can expire slightly before the wall clock reaches the multiple.
    let excess = (read_time.0 + step / 4).rem_euclid(step);
    Duration::from_micros((step + step / 4 - excess) as u64)
}

/// The read that began at `read_at` and `read_time` returned `wal_bytes`, which were written within `duration`.
pub fn schedule_read(
    (read_at, read_time): (Instant, Timestamp),
    wal_bytes: u64,
    duration: Duration,
    shard_count: u8,
) -> NextRead {
    let interval_min = get_poll_interval_min(shard_count);
    let read_after =
        |interval| NextRead::At(read_at + align_interval(read_time, interval, shard_count));
    if wal_bytes >= BURST_BYTES {
        return read_after(interval_min);
    }
    let interval = duration
        .min(INTERVAL_MAX)
        .mul_f64(CHUNK_BYTES_TARGET as f64 / wal_bytes.max(1) as f64)
        .max(interval_min);
    if interval < DEADLINE_ALIGNMENT {
        return read_after(interval);
    }
    NextRead::AtBurstOr(align_deadline(read_at + interval.min(INTERVAL_MAX)))
}

#[cfg(test)]
mod tests {
    use super::{NextRead::*, *};

    #[test]
    fn slow_logs_are_read_together_and_busy_ones_soon() {
        let origin = align_deadline(Instant::now());
        let get_time = |milliseconds| origin + Duration::from_millis(milliseconds);
        for (read_ms, wal_bytes, duration_ms, expected) in [
            (3, 3000, 80, AtBurstOr(get_time(1000))),
            (41, 100, 60_000, AtBurstOr(get_time(1000))),
            (3, 256 << 10, 560, AtBurstOr(get_time(300))),
            (3, 64 << 10, 20, At(get_time(43))),
            (3, 400 << 10, 10, At(get_time(13))),
            (3, BURST_BYTES, 1000, At(get_time(13))),
        ] {
            let duration = Duration::from_millis(duration_ms);
            assert_eq!(
                schedule_read((get_time(read_ms), Timestamp::ZERO), wal_bytes, duration, 1),
                expected
            );
        }
    }

    #[test]
    fn shards_of_a_busy_log_read_at_the_same_time() {
        let origin = Instant::now();
        let get_time = |milliseconds| origin + Duration::from_millis(milliseconds);
        for (read_ms, wal_bytes, expected_ms) in [
            (799, BURST_BYTES, 840),
            (800, BURST_BYTES, 840),
            (825, 400 << 10, 840),
            (801, 100 << 10, 840),
            (801, 60 << 10, 880),
        ] {
            let start = (get_time(read_ms), Timestamp(read_ms as i64 * 1000));
            let next = schedule_read(start, wal_bytes, Duration::from_millis(40), 64);
            assert_eq!(next, At(get_time(expected_ms)), "{read_ms}");
        }
    }
}
