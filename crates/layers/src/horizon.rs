//! Which runs must be verified before a horizon advances. No I/O.
//!
//! A history run can be rebuilt from the log until the horizon passes its floor, and a summary from
//! the preceding epoch until the horizon reaches its ceiling. The epochs that cleanup drops need no
//! verification, so one step verifies at most one epoch, and one for each pin that it passes.

use std::ops::Range;

use types::Lsn;

/// A run of at most this stored size is verified by every step that passes a part of it.
const SMALL_RUN_BYTES_MAX: u64 = 8 << 20;

/// An advance of a shard's horizon.
pub struct HorizonStep {
    previous: Lsn,
    /// The pins that the step passes, and then the new horizon, ascending.
    kept_lsns: Vec<Lsn>,
    horizon: Lsn,
}

impl HorizonStep {
    pub fn new(previous: Lsn, horizon: Lsn, pins: &[Lsn]) -> Self {
        let mut kept_lsns = Vec::from_iter(pins.iter().copied().chain([horizon]));
        kept_lsns.retain(|&lsn| previous < lsn && lsn <= horizon);
        kept_lsns.sort_unstable();
        Self {
            previous,
            kept_lsns,
            horizon,
        }
    }

    /// Returns the last LSN in `lsns` that the step passes or reaches, and that stays readable.
    pub fn find_last_kept(&self, lsns: Range<Lsn>) -> Option<Lsn> {
        let count = self.kept_lsns.partition_point(|&lsn| lsn < lsns.end);
        let last = self.kept_lsns[..count].last().copied();
        last.filter(|&lsn| lsn >= lsns.start)
    }

    /// Returns whether the step needs the verification of a run of the epoch `epoch_lsns`, which
    /// holds the versions above `floor` and up to `ceiling` in `byte_count` stored bytes.
    ///
    /// Once a horizon is inside a run, the log cannot rebuild that run any more. A large one is
    /// therefore verified when the horizon enters and when it leaves, and in between only by a step
    /// that passes at least as many bytes of log.
    pub fn requires_run(
        &self,
        epoch_lsns: Range<Lsn>,
        (floor, ceiling): (Lsn, Lsn),
        byte_count: u64,
    ) -> bool {
        let is_kept = self
            .find_last_kept(epoch_lsns)
            .is_some_and(|lsn| floor < lsn);
        let contains_step = floor < self.previous && self.horizon < ceiling;
        is_kept
            && ceiling > self.previous
            && (!contains_step
                || byte_count <= SMALL_RUN_BYTES_MAX.max(self.horizon.bytes_since(self.previous)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_requires_the_kept_runs_that_it_passes() {
        const LARGE: u64 = SMALL_RUN_BYTES_MAX + 1;
        let step = HorizonStep::new(Lsn(100), Lsn(500), &[Lsn(600), Lsn(250), Lsn(50)]);
        for (epoch, run, byte_count, expected) in [
            // An epoch that is dropped, or kept only for an earlier pin.
            (0..200, (90, 150), 1, false),
            (300..400, (300, 400), 1, false),
            // The epoch of a passed pin.
            (200..300, (0, 100), 1, false),
            (200..300, (100, 200), LARGE, true),
            (200..300, (240, 260), LARGE, true),
            (200..300, (250, 300), 1, false),
            // The epoch of the horizon.
            (400..700, (0, 400), LARGE, true),
            (400..700, (499, 600), LARGE, true),
            (400..700, (500, 600), 1, false),
            (500..700, (0, 500), LARGE, true),
            (0..700, (50, 500), LARGE, true),
            (0..700, (100, 600), LARGE, true),
            (0..700, (50, 600), LARGE - 1, true),
            (0..700, (50, 600), LARGE, false),
        ] {
            let lsns = (Lsn(run.0), Lsn(run.1));
            let actual = step.requires_run(Lsn(epoch.start)..Lsn(epoch.end), lsns, byte_count);
            assert_eq!(actual, expected, "{epoch:?} {run:?} {byte_count}");
        }
    }

    #[test]
    fn step_that_does_not_advance_requires_nothing() {
        let step = HorizonStep::new(Lsn(100), Lsn(100), &[Lsn(100)]);
        assert_eq!(step.find_last_kept(Lsn::ZERO..Lsn::MAX), None);
    }
}
