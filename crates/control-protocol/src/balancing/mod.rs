//! Gives large active tenants their standbys, and splits and moves their shards by bytes and load.

mod backlogs;
mod plan;
#[cfg(test)]
mod tests;

use crate::{
    Environment,
    calls::call_answering_nodes,
    computes,
    error::Result,
    placement::Topology,
    records::iter_shards,
    shards::{self, ShardChange},
};
use catalog::TenantRecord;
use futures::future::join_all;
use plan::{Adjustment, LargeTenant, Planner, Reports};
use rpc::page::GetCacheUsage;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use types::{Role, ShardId, TenantId};

const REPORT_TIMEOUT: Duration = Duration::from_millis(500);
/// An outdated record only makes a change a no-op, which also refreshes it.
const RECORD_AGE_MAX: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// A tenant whose current pages are stored in at least this many bytes gets standbys.
    pub standby_bytes_min: u64,
    /// It loses them after being idle, or below half of that size, for this long.
    pub standby_idle_timeout: Duration,
    /// The pages per second at which a page node counts as fully used.
    pub node_read_rate: u64,
    /// The same for the bytes of log per second.
    pub node_ingest_rate: u64,
    /// An imbalance must last this long before each split or set of moves.
    pub adjustment_delay: Duration,
}

struct TrackedTenant {
    name: String,
    last_large_at: Duration,
}

/// Holds only timers, so a controller that starts with a new one merely acts later.
#[derive(Default)]
pub struct Balancer {
    tenants: BTreeMap<TenantId, TrackedTenant>,
    imbalanced_since: Option<Duration>,
    backlog_mover: backlogs::BacklogMover,
}

#[derive(Default)]
struct TenantSize {
    byte_count: u64,
    is_replicated: bool,
}

/// For a while after a split, nodes report the shards from before it too.
fn measure_tenants(reports: &Reports) -> BTreeMap<TenantId, TenantSize> {
    let mut replicas = BTreeMap::<(TenantId, ShardId), Vec<u64>>::new();
    for usage in reports.values().flat_map(|report| &report.shards) {
        replicas
            .entry((usage.tenant, usage.shard))
            .or_default()
            .push(usage.current_bytes);
    }
    let mut sums = BTreeMap::<(TenantId, u8), u64>::new();
    let mut sizes = BTreeMap::<TenantId, TenantSize>::new();
    for ((tenant, shard), byte_counts) in replicas {
        let sum = sums.entry((tenant, shard.count)).or_default();
        *sum += byte_counts.iter().max().unwrap_or(&0);
        let size = sizes.entry(tenant).or_default();
        size.byte_count = size.byte_count.max(*sum);
        size.is_replicated |= byte_counts.len() > 1;
    }
    sizes
}

fn describe_tenant<'a>(topology: &'a Topology, record: &'a TenantRecord) -> LargeTenant<'a> {
    let main = record.find_live_branch(types::names::DEFAULT_BRANCH).ok();
    let host = main.and_then(|branch| topology.find_node(&branch.compute_host.name));
    LargeTenant {
        assignments: &record.page_shards,
        compute_zone: host.map(|host| host.record.zone.as_str()),
    }
}

impl Balancer {
    /// Adds every standby that is missing and fits, or else makes one split or a set of moves.
    pub async fn run_round(
        &mut self,
        environment: &impl Environment,
        policy: Policy,
    ) -> Result<()> {
        let reports = call_answering_nodes(
            environment,
            Role::PageNode,
            &GetCacheUsage {},
            REPORT_TIMEOUT,
        )
        .await;
        self.backlog_mover.run_round(environment, &reports).await;
        let (sizes, now) = (measure_tenants(&reports), environment.get_monotonic_time());
        self.track_tenants(environment, &sizes, policy).await;
        let (mut large, mut updates) = (BTreeMap::new(), Vec::new());
        for record in self.read_records(environment).await {
            let has_standby = record
                .page_shards
                .iter()
                .any(|shard| shard.standby.is_some());
            let byte_count = sizes.get(&record.id).map_or(0, |size| size.byte_count);
            if now.saturating_sub(self.tenants[&record.id].last_large_at)
                < policy.standby_idle_timeout
            {
                if byte_count >= policy.standby_bytes_min / if has_standby { 2 } else { 1 } {
                    large.insert(record.id, record);
                }
            } else if has_standby {
                let removals = iter_shards(&record).map(|(shard, owner)| {
                    ShardChange::new(&record, shard.index.into(), owner, None)
                });
                updates.push((record.clone(), removals.collect()));
            } else {
                self.tenants.remove(&record.id);
            }
        }
        let topology = environment.get_topology();
        let assignments = large
            .iter()
            .map(|(id, record)| (*id, describe_tenant(&topology, record)))
            .collect();
        let mut planner = Planner::new(
            &topology,
            &reports,
            &assignments,
            policy.node_read_rate,
            policy.node_ingest_rate,
        );
        let mut changes = planner.add_standbys();
        metrics::gauge!("bunting_controller_shards_without_standby")
            .set(planner.count_missing_standbys() as f64);
        if updates.is_empty() && changes.is_empty() {
            match self.delay_adjustment(planner.choose_adjustment(), now, policy) {
                Some(Adjustment::Split(id)) => {
                    shards::flush_before_split(environment, &large[&id]).await;
                    let record = shards::split_shards(environment, &large[&id]).await?;
                    tracing::info!(
                        tenant = record.name,
                        shard_count = record.page_shards.len(),
                        "split"
                    );
                    return computes::update_running_computes(environment, &record).await;
                }
                Some(Adjustment::Moves(moves)) => changes = moves,
                None => {}
            }
        }
        updates.extend(
            changes
                .into_iter()
                .map(|(id, changes)| (large[&id].clone(), changes)),
        );
        let mut results = Vec::new();
        for (record, changes) in &updates {
            results.push(shards::apply_changes(environment, record, changes.clone()));
        }
        join_all(results)
            .await
            .into_iter()
            .try_for_each(|result| result.map(drop))
    }

    fn delay_adjustment(
        &mut self,
        adjustment: Option<Adjustment>,
        now: Duration,
        policy: Policy,
    ) -> Option<Adjustment> {
        let since = self.imbalanced_since.take().unwrap_or(now);
        if adjustment.is_some() && now - since < policy.adjustment_delay {
            self.imbalanced_since = Some(since);
            return None;
        }
        adjustment
    }

    /// Also tracks a small tenant that is on two nodes, to which an interrupted move has left a standby.
    async fn track_tenants(
        &mut self,
        environment: &impl Environment,
        sizes: &BTreeMap<TenantId, TenantSize>,
        policy: Policy,
    ) {
        let (last_large_at, mut unnamed) = (environment.get_monotonic_time(), Vec::new());
        for (id, size) in sizes {
            let is_large = size.byte_count >= policy.standby_bytes_min / 2;
            match self.tenants.get_mut(id) {
                Some(tenant) if is_large => tenant.last_large_at = last_large_at,
                None if is_large || size.is_replicated => unnamed.push(*id),
                _ => {}
            }
        }
        if unnamed.is_empty() {
            return;
        }
        for compute in computes::list_running_computes(environment).await {
            if unnamed.binary_search(&compute.key.tenant).is_ok() {
                self.tenants.insert(
                    compute.key.tenant,
                    TrackedTenant {
                        name: compute.tenant_name,
                        last_large_at,
                    },
                );
            }
        }
    }

    /// Returns the records that are available, and stops tracking the deleted tenants.
    async fn read_records(&mut self, environment: &impl Environment) -> Vec<Arc<TenantRecord>> {
        let mut reads = Vec::new();
        for (id, tenant) in &self.tenants {
            reads.push(async move {
                (
                    *id,
                    environment.get_tenant(&tenant.name, RECORD_AGE_MAX).await,
                )
            });
        }
        let mut records = Vec::new();
        for (id, result) in join_all(reads).await {
            match result {
                Ok(record) if record.id == id => records.push(record),
                Err(catalog::Error::Unavailable(_)) => {}
                _ => drop(self.tenants.remove(&id)),
            }
        }
        records
    }
}
