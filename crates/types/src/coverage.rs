//! What a page node reports about its disk cache and its ingest, for placement.

use serde::{Deserialize, Serialize};
use std::{cmp::Reverse, collections::BTreeMap};

use crate::{BranchKey, Lsn, ShardId, TenantId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheUsage {
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    /// Every active shard is covered while the sum of `current_bytes` is at most this.
    pub coverable_bytes: u64,
    /// The shards that have an active branch.
    pub shards: Vec<ShardUsage>,
    #[serde(default)]
    pub backlogs: Vec<IngestBacklog>,
}

/// A shard of a branch, on its owner or its standby, that has been behind its log for the last 5 s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IngestBacklog {
    pub key: BranchKey,
    pub shard: ShardId,
    pub ingested_lsn: Lsn,
    /// The highest committed position that a request has waited for.
    pub requested_lsn: Lsn,
    /// The log that was ingested in those 5 s.
    pub recent_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardUsage {
    pub tenant: TenantId,
    pub shard: ShardId,
    /// The stored size of the runs that hold the current pages of the branches that commit.
    pub current_bytes: u64,
    /// The part of `current_bytes` that is not on disk.
    pub missing_bytes: u64,
    /// The tenant fits its share of the cache, so `missing_bytes` is being downloaded.
    pub is_covered: bool,
    /// Reads of all branches, averaged over about 10 s.
    pub pages_per_second: u64,
    /// The log of all branches, before it is divided between shards, averaged likewise.
    #[serde(default)]
    pub log_bytes_per_second: u64,
}

/// The part of [`CacheUsage`] that is in each reply to a ping, so that a takeover needs no request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheSummary {
    pub coverable_bytes: u64,
    /// The sum over all active shards.
    pub current_bytes: u64,
    pub largest_tenants: Vec<TenantUsage>,
}

/// One tenant's active shards on one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantUsage {
    pub tenant: TenantId,
    pub current_bytes: u64,
    pub largest_shard_bytes: u64,
}

impl CacheSummary {
    pub fn find_tenant(&self, tenant: TenantId) -> Option<&TenantUsage> {
        self.largest_tenants.iter().find(|it| it.tenant == tenant)
    }
}

impl CacheUsage {
    pub fn build_summary(&self) -> CacheSummary {
        const TENANT_COUNT_MAX: usize = 8;
        let mut tenants = BTreeMap::new();
        for shard in &self.shards {
            let usage = tenants.entry(shard.tenant).or_insert(TenantUsage {
                tenant: shard.tenant,
                current_bytes: 0,
                largest_shard_bytes: 0,
            });
            usage.current_bytes += shard.current_bytes;
            usage.largest_shard_bytes = usage.largest_shard_bytes.max(shard.current_bytes);
        }
        let mut largest_tenants = Vec::from_iter(tenants.into_values());
        largest_tenants.sort_unstable_by_key(|usage| Reverse(usage.current_bytes));
        largest_tenants.truncate(TENANT_COUNT_MAX);
        CacheSummary {
            coverable_bytes: self.coverable_bytes,
            current_bytes: self.shards.iter().map(|shard| shard.current_bytes).sum(),
            largest_tenants,
        }
    }

    pub fn has_backlog(&self, tenant: TenantId, shard: ShardId) -> bool {
        let mut backlogs = self.backlogs.iter();
        backlogs.any(|it| (it.key.tenant, it.shard) == (tenant, shard))
    }

    pub fn find_shard(&self, tenant: TenantId, shard: ShardId) -> Option<ShardUsage> {
        self.shards
            .iter()
            .find(|usage| (usage.tenant, usage.shard) == (tenant, shard))
            .copied()
    }
}

impl ShardUsage {
    /// Returns whether waiting would gain little. The latest flush may always be missing.
    pub fn is_warm(&self) -> bool {
        const MISSING_BYTES_MAX: u64 = 32 << 20;
        !self.is_covered || self.missing_bytes <= MISSING_BYTES_MAX.min(self.current_bytes / 10)
    }
}
