//! Expires branches, advances horizons and removes the history below them.
//!
//! The order is fixed: make the layers durable through the cut, publish the horizon, and only then
//! delete. Cleanup always acts on a published record, never on the one that was proposed.

use crate::{
    Controller,
    error::{Error, Result},
    window::Retention,
};
use catalog::{BranchRecord, BranchState, Horizon, Refusal, TenantRecord};
use futures::{StreamExt, future::try_join_all};
use log_archive::Archive;
use quick_cache::sync::Cache;
use rpc::page::{CollectGarbage, FlushBranch};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use types::{BranchId, BranchKey, Lsn, ShardId, Timestamp};

const CONCURRENT_BRANCHES_MAX: usize = 16;
const PAGE_NODE_TIMEOUT: Duration = Duration::from_secs(600);
/// A tenant with less unexpired log than this is visited only a few times per window.
const BUSY_LOG_BYTES_MIN: u64 = 64 << 20;

const WINDOWS_PER_IDLE_COLLECTION: u32 = 4;
const TRACKED_COLLECTIONS_MAX: usize = 200_000;

/// Each branch's last garbage collection by this controller. Losing one only repeats it.
pub struct Collections(Cache<BranchKey, Collection>);

#[derive(Clone, Copy)]
struct Collection {
    /// Below one horizon, pins are only ever removed, so their number identifies them.
    inputs: (Lsn, usize),
    /// A page node that crashed has left deletions undone, so each collection is repeated once.
    is_repeated: bool,
    finished_at: Instant,
}

impl Default for Collections {
    fn default() -> Self {
        Self(Cache::new(TRACKED_COLLECTIONS_MAX))
    }
}

/// What one visit found out about a branch.
struct Progress {
    branch: BranchId,
    horizon: Option<Horizon>,
    /// The size and the last commit time of the committed log above the horizon, if it has commits.
    unexpired: Option<(u64, Timestamp)>,
}

pub fn iter_shards(tenant: &TenantRecord) -> impl Iterator<Item = (ShardId, &types::NodeAddress)> {
    let count = tenant.page_shards.len() as u8;
    (0..count)
        .zip(&tenant.page_shards)
        .map(move |(index, shard)| (ShardId { index, count }, &shard.node))
}

/// Runs `work` for each branch, a few at once, and returns every result.
pub async fn map_branches<'a, T, F: Future<Output = Result<T>>>(
    branches: impl Iterator<Item = &'a BranchRecord>,
    work: impl Fn(&'a BranchRecord) -> F,
) -> Vec<Result<T>> {
    let futures: Vec<F> = branches.map(work).collect();
    futures::stream::iter(futures)
        .buffer_unordered(CONCURRENT_BRANCHES_MAX)
        .collect()
        .await
}

/// Like `map_branches`, but stops at the first error, so that timeouts do not add up.
pub async fn try_for_each_branch<'a, T, F: Future<Output = Result<T>>>(
    branches: impl Iterator<Item = &'a BranchRecord>,
    work: impl Fn(&'a BranchRecord) -> F,
) -> Result<()> {
    let futures: Vec<F> = branches.map(work).collect();
    let mut results = futures::stream::iter(futures).buffer_unordered(CONCURRENT_BRANCHES_MAX);
    while let Some(result) = results.next().await {
        result?;
    }
    Ok(())
}

impl Controller {
    /// Returns the delay until the next visit, if one is needed.
    pub async fn apply_retention(&self, tenant: Arc<TenantRecord>) -> Result<Option<Duration>> {
        let now = self.health.get_trusted_time();
        let now = now.ok_or_else(|| Error::new_unavailable("no log node confirms the time"))?;
        // Read after `now`, so that a paused controller cannot apply an outdated window to a later time.
        let kept_window = Retention(self.read_retention().await?.get_kept_window(now));
        let horizon_time = now - kept_window.get_cleanup_age();
        let promoted = self.complete_promotions(&tenant).await;
        let fenced = self.complete_fences(&tenant).await.and(promoted);
        let mut tenant = self.fail_over(tenant, None).await?;
        for branch in tenant.clone().iter_branches() {
            if branch.state == BranchState::Live
                && branch.expires_at.is_some_and(|time| time <= now)
            {
                tenant = self.expire_branch(&tenant, branch, now).await?;
            }
        }
        let kept = tenant.iter_branches().filter(|branch| !is_purging(branch));
        let results = map_branches(kept, |branch| {
            self.find_horizon(&tenant, branch, horizon_time)
        })
        .await;
        // One failing branch must not stop the cleanup of the others.
        let mut failure = results
            .iter()
            .find_map(|result| result.as_ref().err().cloned())
            .or(fenced.err());
        let progress: Vec<Progress> = results.into_iter().flatten().collect();
        let tenant = self
            .publish_horizons(&tenant, &progress, horizon_time, now)
            .await?;
        let (_, purged) = tokio::join!(
            self.collect_branches(&tenant, &mut failure),
            self.purge_branches(&tenant)
        );
        let purged = purged?;
        if purged.branches.len() < tenant.branches.len() {
            self.collect_branches(&purged, &mut failure).await;
        }
        failure.map_or_else(|| Ok(self.choose_next_delay(&purged, &progress, now)), Err)
    }

    async fn collect_branches(&self, tenant: &TenantRecord, failure: &mut Option<Error>) {
        let cleaned = tenant
            .iter_branches()
            .filter(|branch| !is_purging(branch) && branch.horizon.cut.lsn > branch.start.lsn);
        let results = map_branches(cleaned, |branch| self.collect_if_changed(tenant, branch)).await;
        if failure.is_none() {
            *failure = results.into_iter().find_map(Result::err);
        }
    }

    /// A collection opens the branch on its page nodes, which an idle branch should be spared.
    async fn collect_if_changed(&self, tenant: &TenantRecord, branch: &BranchRecord) -> Result<()> {
        let (key, pins, horizon) = (
            tenant.get_key(branch),
            tenant.get_pins(branch.id),
            branch.horizon.cut.lsn,
        );
        let inputs = (horizon, pins.partition_point(|pin| *pin < horizon));
        let previous = self
            .collections
            .0
            .get(&key)
            .filter(|it| it.inputs == inputs);
        let window = self.get_retention().0;
        if previous.is_some_and(|it| {
            it.is_repeated && it.finished_at.elapsed() < window * WINDOWS_PER_IDLE_COLLECTION
        }) {
            return Ok(());
        }
        self.collect_garbage(tenant, branch, pins).await?;
        let collection = Collection {
            inputs,
            is_repeated: previous.is_some(),
            finished_at: Instant::now(),
        };
        self.collections.0.insert(key, collection);
        Ok(())
    }

    async fn expire_branch(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
        now: Timestamp,
    ) -> Result<Arc<TenantRecord>> {
        let id = branch.id;
        let update = self.catalog.update_tenant(tenant, move |record| {
            // The user may have moved the expiry since the record was read.
            match record.get_branch(id)?.expires_at {
                Some(time) if time <= now => record.delete_branch(id, Timestamp::now()),
                _ => Ok(()),
            }
        });
        let tenant = update.await?;
        if tenant.get_live_branch(id).is_err() {
            self.revoke_writer(&tenant, id).await?;
        }
        Ok(tenant)
    }

    async fn find_horizon(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
        time: Timestamp,
    ) -> Result<Progress> {
        let archived = self.get_archived_position(tenant, branch).await?;
        let (mut cut, mut horizon) = (branch.horizon.cut, None);
        let has_newer_commits =
            |cut: types::LogPoint| archived.max_commit_time > cut.max_commit_time;
        if has_newer_commits(cut) && time > branch.created_at.max(branch.horizon.time) {
            cut = self
                .find_cut(tenant, branch, time, archived.lsn, PAGE_NODE_TIMEOUT)
                .await?;
        }
        if cut.lsn > branch.horizon.cut.lsn {
            let spec = tenant.build_branch_spec(branch);
            let flushes = iter_shards(tenant).map(|(shard, node)| {
                let request = FlushBranch {
                    spec: spec.clone(),
                    shard,
                    lsn: cut.lsn,
                };
                async move { self.call_while_up(node, &request, PAGE_NODE_TIMEOUT).await }
            });
            try_join_all(flushes).await?;
            horizon = Some(Horizon { time, cut });
        }
        Ok(Progress {
            branch: branch.id,
            horizon,
            unexpired: has_newer_commits(cut)
                .then_some((archived.lsn.bytes_since(cut.lsn), archived.max_commit_time)),
        })
    }

    async fn publish_horizons(
        &self,
        tenant: &TenantRecord,
        progress: &[Progress],
        horizon_time: Timestamp,
        now: Timestamp,
    ) -> Result<Arc<TenantRecord>> {
        let horizons: Vec<_> = progress
            .iter()
            .filter_map(|each| Some((each.branch, each.horizon?)))
            .collect();
        let shard_count = tenant.page_shards.len();
        let update = self.catalog.update_tenant(tenant, move |record| {
            // Shards that a split has added since were not flushed.
            if record.page_shards.len() != shard_count {
                return Err(Refusal::Outdated);
            }
            for (id, horizon) in &horizons {
                // A branch that another controller has purged needs no horizon.
                let _ = record.advance_horizon(*id, *horizon);
            }
            record.start_purges(horizon_time, now);
            Ok(())
        });
        Ok(update.await?)
    }

    async fn collect_garbage(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
        pins: Vec<Lsn>,
    ) -> Result<()> {
        let spec = tenant.build_branch_spec(branch);
        let collections = iter_shards(tenant).map(|(shard, node)| {
            let request = CollectGarbage {
                spec: spec.clone(),
                shard,
                horizon: branch.horizon.cut,
                horizon_time: branch.horizon.time,
                pins: pins.clone(),
            };
            async move { self.call_while_up(node, &request, PAGE_NODE_TIMEOUT).await }
        });
        let archive = Archive::new(self.node.objects.clone(), tenant.get_key(branch));
        let (collected, deleted) = tokio::join!(
            try_join_all(collections),
            archive.delete_below(branch.horizon.cut.lsn)
        );
        collected?;
        metrics::counter!("bunting_controller_expired_log_objects_total")
            .increment(deleted? as u64);
        Ok(())
    }

    fn choose_next_delay(
        &self,
        tenant: &TenantRecord,
        progress: &[Progress],
        now: Timestamp,
    ) -> Option<Duration> {
        let retention = self.get_retention();
        let (interval, age) = (
            retention.get_cleanup_interval(),
            retention.get_cleanup_age(),
        );
        let for_history = progress
            .iter()
            .filter_map(|each| match (each.unexpired, each.horizon) {
                (Some((byte_count, _)), _) if byte_count >= BUSY_LOG_BYTES_MIN => Some(interval),
                (Some((_, last_commit)), _) => {
                    Some((last_commit + age).duration_since(now).min(age / 4))
                }
                // The collection at the last horizon is repeated.
                (None, Some(_)) => Some(interval),
                (None, None) => None,
            });
        let parents: std::collections::BTreeSet<_> = tenant
            .iter_branches()
            .filter_map(|branch| branch.parent)
            .collect();
        let for_deletions = tenant
            .iter_branches()
            .filter_map(|branch| match branch.state {
                BranchState::Deleted { at } if !parents.contains(&branch.id) => {
                    Some((at + age).duration_since(now))
                }
                BranchState::Purging { .. } => Some(Duration::ZERO),
                _ => None,
            });
        for_history
            .chain(for_deletions)
            .min()
            .map(|delay| delay.max(interval))
    }
}

pub fn is_purging(branch: &BranchRecord) -> bool {
    matches!(branch.state, BranchState::Purging { .. })
}
