//! Keeps the current pages of active branches on disk, so that no commit waits for the object store.

mod warming;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashSet;
use types::coverage::{CacheUsage, ShardUsage};
use types::{ShardId, TenantId};

use crate::Materializer;
use crate::cache::Protection;
use crate::manifest::Epoch;
use crate::run::RunReader;
use crate::store::StoreCore;

pub use warming::WarmingOutcome;

/// The rest holds the output of a summary, which is up to a third of its input, and old history.
const COVERABLE_PERCENT: u64 = 70;
/// A tenant whose current runs take this much of its share seals its epochs early. The start leaves
/// room for what it writes during the summary. Beyond the end, no summary would make the runs fit.
const SHORT_CACHE_PERCENTS: Range<u64> = 60..200;

/// A run that a read of one shard's latest state consults.
#[derive(Clone)]
pub(crate) struct CurrentRun {
    pub reader: RunReader,
    pub shard: ShardId,
    pub materializer: Arc<dyn Materializer>,
}

/// What one active branch asks of the disk cache.
pub(crate) struct BranchDemand {
    pub shard: ShardId,
    pub runs: Vec<CurrentRun>,
    pub priority: Priority,
    pub pages_per_second: u64,
    pub log_bytes_per_second: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Priority {
    /// A branch that commits, or a standby.
    Required,
    /// A copy whose reads have cost about as much as downloading it would. It gets spare space.
    Optional,
    /// Any other copy, which downloads only what it reads.
    OnDemand,
}

impl CurrentRun {
    /// A run from before a split also holds the keys of the other shards.
    fn get_split_factor(&self) -> u64 {
        u64::from(self.shard.count / self.reader.run.id.shard.count).max(1)
    }

    pub fn get_byte_count(&self) -> u64 {
        self.reader.run.layout.byte_count / self.get_split_factor()
    }

    fn get_key(&self) -> (u64, ShardId) {
        (self.reader.run.id.nonce, self.shard)
    }
}

/// Returns the runs of the branches with `priority` that are not in `listed`, and adds them to it.
fn list_runs<'a>(
    branches: &'a [BranchDemand],
    priority: Priority,
    listed: &mut HashSet<(u64, ShardId)>,
) -> Vec<&'a CurrentRun> {
    let selected = branches.iter().filter(|branch| branch.priority == priority);
    let runs = selected.flat_map(|branch| &branch.runs);
    runs.filter(|run| listed.insert(run.get_key())).collect()
}

fn sum_bytes(runs: &[&CurrentRun]) -> u64 {
    runs.iter().map(|run| run.get_byte_count()).sum()
}

/// Returns whether a tenant with `current_bytes` of runs is about to outgrow its share of the cache.
pub(crate) fn is_share_short(current_bytes: u64, share_bytes: u64) -> bool {
    SHORT_CACHE_PERCENTS.contains(&(100 * current_bytes / share_bytes.max(1)))
}

impl StoreCore {
    /// Returns [`is_share_short`] as of the last [`Self::update_coverage`], or false if `epoch` has
    /// begun since. The size of the previous epoch would start a second summary at once.
    pub fn is_cache_short(&self, epoch: &Epoch) -> bool {
        let first_run = epoch.summaries.last().or(epoch.history.first());
        first_run.is_some_and(|run| self.short_cache_runs.lock().contains(&run.id))
    }

    /// Gives each active tenant an equal share of the disk cache, and divides what a small one
    /// leaves between the others. Blocks on the disk.
    pub fn update_coverage(&self) -> CacheUsage {
        let disk = &self.cache.disk;
        self.update_capacities();
        let mut tenants = BTreeMap::<TenantId, Vec<BranchDemand>>::new();
        for branch in self.list_branches() {
            if let Some(demand) = branch.take_demand() {
                tenants.entry(branch.key.tenant).or_default().push(demand);
            }
        }
        let mut listed = HashSet::default();
        let mut list_by_size = |priority| {
            let lists = tenants
                .iter()
                .map(|(id, it)| (*id, list_runs(it, priority, &mut listed)));
            let mut lists: Vec<_> = lists.collect();
            lists.sort_by_cached_key(|(_, runs)| sum_bytes(runs));
            lists
        };
        let (required, optional) = (
            list_by_size(Priority::Required),
            list_by_size(Priority::Optional),
        );

        let coverable_bytes = disk.get_capacity() / 100 * COVERABLE_PERCENT;
        let (mut protection, mut covered, mut shards) =
            (Protection::default(), Vec::new(), Vec::new());
        let mut short_cache_runs = HashSet::default();
        for (index, (tenant, runs)) in required.iter().enumerate() {
            let share = (coverable_bytes - protection.byte_count) / (required.len() - index) as u64;
            let is_covered = sum_bytes(runs) <= share;
            protection.byte_count += sum_bytes(runs).min(share);
            if is_share_short(sum_bytes(runs), share) {
                short_cache_runs.extend(runs.iter().map(|run| run.reader.run.id));
            }
            if is_covered {
                protection.covered_tenants.insert(*tenant);
                covered.extend(runs.iter().copied());
            } else {
                protection.quotas.insert(*tenant, share);
            }
            shards.extend(list_shard_usage(
                *tenant,
                &tenants[tenant],
                runs,
                is_covered,
            ));
        }
        for (_, runs) in optional {
            if protection.byte_count + sum_bytes(&runs) <= coverable_bytes {
                protection.byte_count += sum_bytes(&runs);
                covered.extend(runs);
            }
        }

        protection.runs = covered.iter().map(|run| run.reader.run.id.nonce).collect();
        disk.set_protection(protection);
        *self.short_cache_runs.lock() = short_cache_runs;
        covered.retain(|run| run.count_missing_bytes() > 0);
        *self.incomplete_runs.lock() = covered.into_iter().cloned().collect();
        CacheUsage {
            capacity_bytes: disk.get_capacity(),
            used_bytes: disk.get_byte_count(),
            coverable_bytes,
            shards,
            backlogs: Vec::new(),
        }
    }
}

fn list_shard_usage(
    tenant: TenantId,
    branches: &[BranchDemand],
    runs: &[&CurrentRun],
    is_covered: bool,
) -> Vec<ShardUsage> {
    let mut rates = BTreeMap::<ShardId, (u64, u64)>::new();
    for branch in branches {
        let (read_rate, log_rate) = rates.entry(branch.shard).or_default();
        *read_rate += branch.pages_per_second;
        *log_rate += branch.log_bytes_per_second;
    }
    let build_usage = |(shard, (pages_per_second, log_bytes_per_second))| {
        let runs = runs.iter().filter(|run| run.shard == shard);
        ShardUsage {
            tenant,
            shard,
            current_bytes: runs.clone().map(|run| run.get_byte_count()).sum(),
            missing_bytes: runs.map(|run| run.count_missing_bytes()).sum(),
            is_covered,
            pages_per_second,
            log_bytes_per_second,
        }
    };
    rates.into_iter().map(build_usage).collect()
}
