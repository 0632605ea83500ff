//! Reading a tenant's record, and working through its branches and shards.

use crate::{Environment, clock::run_until_timeout, error::Result};
use catalog::{BranchRecord, BranchState, TenantRecord};
use futures::StreamExt;
use std::{sync::Arc, time::Duration};
use types::ShardId;

/// How outdated a record may be where a compare-and-swap or a fence catches the consequences.
pub const RECORD_AGE_MAX: Duration = Duration::from_secs(1);
/// How long `get_available_tenant` waits for the catalog.
pub const READ_TIMEOUT: Duration = Duration::from_secs(1);
const CONCURRENT_BRANCHES_MAX: usize = 16;

/// Returns a record at most `age_max` old or, while the catalog is unavailable, the cached one.
pub async fn get_available_tenant(
    environment: &impl Environment,
    name: &str,
    age_max: Duration,
) -> Result<Arc<TenantRecord>> {
    let read = environment.get_tenant(name, age_max);
    let Some(cached) = environment.get_cached_tenant(name) else {
        return Ok(read.await?);
    };
    match run_until_timeout(environment, READ_TIMEOUT, read).await {
        None | Some(Err(catalog::Error::Unavailable(_))) => Ok(cached),
        Some(result) => Ok(result?),
    }
}

/// Like `get_available_tenant`, but only a current record proves that `branch` is absent.
pub async fn get_tenant_with_branch(
    environment: &impl Environment,
    name: &str,
    branch: &str,
) -> Result<Arc<TenantRecord>> {
    let tenant = get_available_tenant(environment, name, Duration::ZERO).await?;
    match tenant.find_live_branch(branch) {
        Ok(_) => Ok(tenant),
        Err(_) => environment.get_current_tenant(name).await,
    }
}

pub fn is_purging(branch: &BranchRecord) -> bool {
    matches!(branch.state, BranchState::Purging { .. })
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
