//! What a page node reports about its disk cache and its ingest, for placement.

use serde::{Deserialize, Serialize};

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

impl CacheUsage {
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
