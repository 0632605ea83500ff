//! Asks the page service what commits changed. Starts no compute.

use crate::Controller;
use catalog::{BranchRecord, TenantRecord};
use control_protocol::{assignments, calls::call_while_up, error::Result, logs};
use futures::future::try_join_all;
use rpc::lineage::ListChangedBlocks;
use std::{ops::Range, sync::Arc, time::Duration};
use types::changes::merge_block_ranges;
use types::{BranchId, LogPoint, Lsn, RelationId, ShardId};

pub const QUERY_TIMEOUT: Duration = Duration::from_secs(600);

impl Controller {
    /// Returns the blocks of the file `relation` whose visible rows can differ between two
    /// branches, in snapshots that were taken before the call. A range can end at `u32::MAX`, as
    /// after a truncation or if the history since the branches diverged has expired.
    pub async fn list_diverged_blocks(
        &self,
        tenant: &Arc<TenantRecord>,
        ids: [BranchId; 2],
        relation: RelationId,
    ) -> Result<Vec<Range<u32>>> {
        let query = |tenant: Arc<TenantRecord>| async move {
            let branches = [
                tenant.get_live_branch(ids[0])?,
                tenant.get_live_branch(ids[1])?,
            ];
            self.query_diverged_blocks(&tenant, branches, relation)
                .await
        };
        assignments::run_with_failover(self, tenant.clone(), None, query).await
    }

    async fn query_diverged_blocks(
        &self,
        tenant: &TenantRecord,
        branches: [&BranchRecord; 2],
        relation: RelationId,
    ) -> Result<Vec<Range<u32>>> {
        let Some(after) = find_divergence(tenant, branches) else {
            return Ok(std::iter::once(0..u32::MAX).collect());
        };
        let (count, mut calls) = (tenant.page_shards.len() as u8, Vec::new());
        for branch in branches {
            let through_lsn = logs::resolve_head(self, tenant, branch).await?.position.lsn;
            for (index, shard) in (0..count).zip(&tenant.page_shards) {
                let request = ListChangedBlocks {
                    spec: tenant.build_branch_spec(branch),
                    shard: ShardId { index, count },
                    relation,
                    after: after.min(through_lsn),
                    through_lsn,
                };
                calls.push(async move {
                    call_while_up(self, &shard.node, &request, QUERY_TIMEOUT).await
                });
            }
        }
        Ok(merge_block_ranges(try_join_all(calls).await?.concat()))
    }
}

/// Returns the end of the log that the lineages of `branches` share.
pub fn find_divergence(tenant: &TenantRecord, branches: [&BranchRecord; 2]) -> Option<Lsn> {
    let [left, right] = branches.map(|branch| -> Vec<(BranchId, Lsn)> {
        let mut end_lsn = Lsn::MAX;
        let lineage = tenant.iter_lineage(branch);
        lineage
            .map(|it| (it.id, std::mem::replace(&mut end_lsn, it.start.lsn)))
            .collect()
    });
    let pairs = left.iter().rev().zip(right.iter().rev());
    let shared = pairs.take_while(|(left, right)| left.0 == right.0);
    shared.last().map(|(left, right)| left.1.min(right.1))
}

/// Returns the result of `find_divergence` with the time of its last commit.
pub fn find_divergence_point(
    tenant: &TenantRecord,
    branches: [&BranchRecord; 2],
) -> Option<LogPoint> {
    let lsn = find_divergence(tenant, branches)?;
    let lineages = branches.iter().flat_map(|it| tenant.iter_lineage(it));
    lineages.map(|it| it.start).find(|it| it.lsn == lsn)
}

/// Returns the lowest position from which cleanup has kept the whole history of `branch`'s lineage.
pub fn find_retained_start(tenant: &TenantRecord, branch: &BranchRecord) -> Lsn {
    let mut start = Lsn::MAX;
    for each in tenant.iter_lineage(branch) {
        start = start.min(each.horizon.cut.lsn);
        if start > each.start.lsn {
            break;
        }
    }
    start
}
