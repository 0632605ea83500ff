//! Keeps active tenants on disk, and reports how well they fit.

use crate::registry::BranchRegistry;
use layers::WarmingOutcome;
use rpc::page::GetCacheUsage;
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;
use types::coverage::{CacheUsage, ShardUsage};

const UPDATE_INTERVAL: Duration = Duration::from_millis(500);
const WARMING_RETRY_DELAY: Duration = Duration::from_secs(5);

pub(crate) fn start_coverage(registry: &Arc<BranchRegistry>) {
    tasks::spawn_critical_loop("cache coverage", update_coverage(registry.clone()));
    tasks::spawn_critical_loop("cache warming", warm_cache(registry.clone()));
}

async fn update_coverage(registry: Arc<BranchRegistry>) {
    loop {
        let store = registry.store.clone();
        let usage = tokio::task::spawn_blocking(move || store.update_coverage()).await;
        let mut usage = match usage {
            Ok(usage) => usage,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down.
            Err(_) => std::future::pending().await,
        };
        let branches = registry.list_branches().into_iter();
        usage.backlogs = branches.filter_map(|it| it.sample_backlog()).collect();
        publish_metrics(&usage);
        let summary = usage.build_summary();
        registry.cache_usage.send_replace(usage);
        let tenants = registry.admission.list_small_readers();
        registry.node.update_condition(|condition| {
            condition.recent_tenants = tenants;
            condition.cache_summary = Some(summary);
        });
        sleep(UPDATE_INTERVAL).await;
    }
}

async fn warm_cache(registry: Arc<BranchRegistry>) {
    let mut updates = registry.cache_usage.subscribe();
    loop {
        match registry.store.warm_covered_runs().await {
            WarmingOutcome::Progressed => tokio::task::yield_now().await,
            WarmingOutcome::Failed => sleep(WARMING_RETRY_DELAY).await,
            WarmingOutcome::Idle => _ = updates.changed().await,
        }
    }
}

fn publish_metrics(usage: &CacheUsage) {
    let sum_by = |get_value: fn(&ShardUsage) -> u64| usage.shards.iter().map(get_value).sum();
    for (name, value) in [
        (
            "bunting_page_disk_cache_capacity_bytes",
            usage.capacity_bytes,
        ),
        ("bunting_page_disk_cache_bytes", usage.used_bytes),
        ("bunting_page_ingest_backlogs", usage.backlogs.len() as u64),
        ("bunting_page_coverable_bytes", usage.coverable_bytes),
        (
            "bunting_page_current_bytes",
            sum_by(|shard| shard.current_bytes),
        ),
        (
            "bunting_page_missing_bytes",
            sum_by(|shard| shard.missing_bytes),
        ),
        (
            "bunting_page_uncovered_shards",
            sum_by(|shard| (!shard.is_covered).into()),
        ),
    ] {
        metrics::gauge!(name).set(value as f64);
    }
}

pub(crate) async fn get_cache_usage(
    registry: Arc<BranchRegistry>,
    _: GetCacheUsage,
) -> rpc::Result<CacheUsage> {
    Ok(registry.cache_usage.borrow().clone())
}
