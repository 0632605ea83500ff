//! Detection of sequential reads on one open file.

use std::ops::Range;

/// 32 MiB in flight cover 80 ms of object-store latency at 400 MB/s.
const WINDOW_BLOCKS_MAX: u32 = 4096;
const WINDOW_GROWTH_FACTOR: u32 = 8;
const RUN_LENGTH_MIN: u32 = 4;
/// Hints name short runs exactly, such as the chunks of a TOAST value.
const HINTED_RUN_LENGTH_MIN: u32 = 32;
/// Subtracted from the run length at each gap, so that only mostly consecutive reads sustain a window.
const GAP_PENALTY: u32 = 4;
/// The run length assumed at the start of a later segment, where a scan usually continues.
const CONTINUED_RUN_LENGTH: u32 = 128;

#[derive(Clone, Copy, Debug, Default)]
pub struct Readahead {
    next_block: u32,
    run_length: u32,
    /// The end of the blocks requested for the current run.
    pub(crate) window_end: u32,
    /// PostgreSQL has advised a block since the last read, so it predicts its own reads.
    pub is_advised: bool,
}

impl Readahead {
    pub fn new(segment_number: u32) -> Self {
        Self {
            run_length: u32::from(segment_number > 0) * CONTINUED_RUN_LENGTH,
            ..Self::default()
        }
    }

    /// Records a read of `block`, and returns the blocks to prefetch, at most `window_max` ahead.
    pub(crate) fn record_read(
        &mut self,
        block: u32,
        window_max: u32,
        is_hinted: bool,
    ) -> Range<u32> {
        if block == self.next_block {
            self.run_length = self.run_length.saturating_add(1);
        } else if (self.next_block..=self.window_end).contains(&block) {
            // A scan skips the blocks that are in shared buffers or belong to a parallel worker.
            self.run_length = self.run_length.saturating_sub(GAP_PENALTY).max(1);
        } else {
            (self.run_length, self.window_end) = (1, 0);
        }
        self.next_block = block + 1;
        let window = self
            .run_length
            .saturating_mul(WINDOW_GROWTH_FACTOR)
            .min(WINDOW_BLOCKS_MAX)
            .min(window_max);
        let start = self.window_end.max(self.next_block);
        let end = self.next_block + window;
        let run_length_min = if std::mem::take(&mut self.is_advised) || is_hinted {
            HINTED_RUN_LENGTH_MIN
        } else {
            RUN_LENGTH_MIN
        };
        // Extending the window in large steps keeps requests large.
        if self.run_length < run_length_min || end.saturating_sub(start) < window / 4 {
            return 0..0;
        }
        self.window_end = end;
        start..end
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    fn collect_requests(blocks: impl Iterator<Item = u32>) -> Vec<Range<u32>> {
        let mut readahead = Readahead::new(0);
        let requests = blocks.map(|block| readahead.record_read(block, u32::MAX, false));
        requests.filter(|range| !range.is_empty()).collect()
    }

    #[test]
    fn a_scan_with_gaps_requests_each_block_once_in_few_ranges() {
        let requests = collect_requests((0..100_000).filter(|block| block % 512 < 64));
        assert!(requests.len() < 300, "{} requests", requests.len());
        assert!(
            requests
                .windows(2)
                .skip(30)
                .all(|pair| pair[0].end == pair[1].start)
        );
        assert!(requests.last().unwrap().end >= 100_000);
    }

    #[test]
    fn sparse_ascending_reads_request_few_blocks() {
        let mut random = StdRng::seed_from_u64(0);
        let blocks = Vec::from_iter((0..100_000).filter(|_| random.random_ratio(1, 7)));
        let requests = collect_requests(blocks.iter().copied());
        let block_count = requests.into_iter().flatten().count();
        assert!(block_count < blocks.len() / 5, "{block_count} blocks");
    }

    #[test]
    fn random_reads_request_nothing() {
        let blocks = (0..10_000u32).map(|index| index.wrapping_mul(2_654_435_761) % 100_000);
        assert_eq!(collect_requests(blocks), []);
    }
}
