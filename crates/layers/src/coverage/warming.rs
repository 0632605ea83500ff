//! Downloads what the disk cache lacks of the covered runs, in steps that take turns.

use std::ops::Range;

use futures::{StreamExt, stream};

use super::CurrentRun;
use crate::Result;
use crate::cache::Purpose;
use crate::run::{Access, Selection};
use crate::store::StoreCore;

const STEP_BYTES: u64 = 128 << 20;
const STEP_LEAF_COUNT: usize = 256;
const PARALLEL_STEPS_MAX: usize = 16;
/// The step count of a run from before a split, once it has all of a shard's blocks.
const ALL_STEPS: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum WarmingOutcome {
    /// Every covered run was whole.
    Idle,
    /// The object store or the disk failed for every run that was not.
    Failed,
    Progressed,
}

/// The ranges that one step downloads, and the index of the next step.
type Step = (Vec<Range<u64>>, u64);

impl StoreCore {
    pub async fn warm_covered_runs(&self) -> WarmingOutcome {
        let runs = self.incomplete_runs.lock().clone();
        let steps = stream::iter(runs).map(CurrentRun::run_warming_step);
        let outcomes: Vec<_> = steps.buffer_unordered(PARALLEL_STEPS_MAX).collect().await;
        outcomes.into_iter().max().unwrap_or(WarmingOutcome::Idle)
    }
}

impl CurrentRun {
    /// For a run from before a split, only zero is exact.
    pub fn count_missing_bytes(&self) -> u64 {
        let Some(file) = self.reader.cache.disk.get_file(self.reader.run.id.nonce) else {
            return self.get_byte_count();
        };
        let cached_bytes = file.get_byte_count();
        if cached_bytes >= self.reader.run.layout.byte_count
            || file.get_warming_step(self.shard) == ALL_STEPS
        {
            return 0;
        }
        self.get_byte_count().saturating_sub(cached_bytes).max(1)
    }

    pub async fn run_warming_step(self) -> WarmingOutcome {
        let (reader, cache) = (&self.reader, &self.reader.cache);
        let get_file = || cache.disk.get_file(reader.run.id.nonce);
        if self.count_missing_bytes() == 0 {
            return WarmingOutcome::Idle;
        }
        let index = get_file().map_or(0, |file| file.get_warming_step(self.shard));
        let step = match self.get_split_factor() {
            1 => Ok(self.plan_whole_step(index)),
            _ => self.plan_filtered_step(index).await,
        };
        let Ok((ranges, next_index)) = step else {
            return WarmingOutcome::Failed;
        };
        let is_cached = cache
            .prefetch_ranges(reader, ranges, Purpose::Warming)
            .await;
        // The steps of a whole run repeat, so it passes over a damaged object.
        if let Some(file) = get_file().filter(|_| is_cached || self.get_split_factor() == 1) {
            file.record_warming_steps(self.shard, index..next_index);
        }
        if is_cached {
            WarmingOutcome::Progressed
        } else {
            WarmingOutcome::Failed
        }
    }

    fn plan_whole_step(&self, index: u64) -> Step {
        let byte_count = self.reader.run.layout.byte_count;
        let range = index * STEP_BYTES..byte_count.min((index + 1) * STEP_BYTES);
        (vec![range], (index + 1) % byte_count.div_ceil(STEP_BYTES))
    }

    /// Selects the blocks that hold a key of the shard.
    async fn plan_filtered_step(&self, index: u64) -> Result<Step> {
        let leaves = self.reader.list_leaves(Access::Background).await?;
        let mut groups = leaves.chunks(STEP_LEAF_COUNT).skip(index as usize);
        let Some(group) = groups.next() else {
            return Ok((self.plan_whole_step(0).0, ALL_STEPS));
        };
        let end = groups.next().map(|next| next[0].first);
        let selection = Selection::Between(group[0].first, end);
        let mut locations = self
            .reader
            .locate_chains(&selection, Access::Background)
            .await?;
        locations.retain(|location| self.materializer.retains_key(location.key));
        let blocks = locations.iter().map(|location| location.block);
        let extents = blocks
            .chain(group.iter().map(|leaf| leaf.extent))
            .chain(self.reader.run.layout.tombstones);
        let ranges = extents.map(|extent| extent.get_range()).collect();
        Ok((ranges, end.map_or(ALL_STEPS, |_| index + 1)))
    }
}
