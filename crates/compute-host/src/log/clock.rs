//! Guards on the wall clock, from which PostgreSQL takes commit timestamps.

use anyhow::ensure;
use std::time::Duration;
use types::{CLOCK_SKEW_MAX, Timestamp};

/// A smaller step is within the error that `CLOCK_SKEW_MAX` already allows.
const STEP_MAX: Duration = Duration::from_millis(100);

/// Waits until the wall clock has passed the log's `last_commit_time`, so that a commit of this term
/// is never stamped before one of an earlier term.
pub async fn wait_for_commit_time(last_commit_time: Timestamp) -> anyhow::Result<()> {
    while let now = Timestamp::now()
        && now < last_commit_time
    {
        let lead = last_commit_time.duration_since(now);
        // Two writers can each be within the skew of the log nodes, on opposite sides.
        ensure!(
            lead <= 2 * CLOCK_SKEW_MAX,
            "the wall clock, {now}, is before the log's last commit time, {last_commit_time}"
        );
        tokio::time::sleep(lead).await;
    }
    Ok(())
}

/// Waits until the wall clock has passed the branch's `created_at`, and so the tenant's, which is
/// restorable without a log quorum. A lead beyond the skew is the fault of the controller's clock.
pub async fn wait_for_creation_time(created_at: Timestamp) {
    while let now = Timestamp::now()
        && (created_at - 2 * CLOCK_SKEW_MAX..=created_at).contains(&now)
    {
        tokio::time::sleep(created_at.duration_since(now)).await;
    }
}

/// Linux slews the wall clock and `CLOCK_BOOTTIME` alike, so only a step changes their difference.
#[derive(Clone, Copy)]
pub struct StepDetector {
    initial_offset: Offset,
}

/// Bounds on the wall clock minus `CLOCK_BOOTTIME`, in microseconds. They lie apart if the thread
/// was descheduled between the reads.
#[derive(Clone, Copy)]
struct Offset {
    lower: i64,
    upper: i64,
}

impl Offset {
    fn measure_offset() -> Self {
        let get_boot_time = || (commit_channel::get_boot_time_nanoseconds() / 1000) as i64;
        let (before, wall_time, after) = (get_boot_time(), Timestamp::now().0, get_boot_time());
        Self {
            lower: wall_time - after,
            upper: wall_time - before,
        }
    }
}

impl StepDetector {
    pub fn new() -> Self {
        Self {
            initial_offset: Offset::measure_offset(),
        }
    }

    pub fn check_clock(&self) -> anyhow::Result<()> {
        self.check_offset(Offset::measure_offset())
    }

    fn check_offset(&self, offset: Offset) -> anyhow::Result<()> {
        let forward = offset.lower - self.initial_offset.upper;
        let backward = self.initial_offset.lower - offset.upper;
        let step = Duration::from_micros(forward.max(backward).max(0) as u64);
        ensure!(
            step <= STEP_MAX,
            "the wall clock stepped by {step:?}, more than {STEP_MAX:?}"
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_steps_in_both_directions_but_not_a_slow_measurement() {
        let detector = StepDetector {
            initial_offset: Offset {
                lower: 0,
                upper: 10,
            },
        };
        for (lower, upper, is_step) in [
            (5, 15, false),
            (-5_000_000, 5, false),
            (200_000, 200_010, true),
            (-200_010, -200_000, true),
        ] {
            assert_eq!(
                detector.check_offset(Offset { lower, upper }).is_err(),
                is_step
            );
        }
    }
}
