//! Reads the values from which sequences were set back.

use super::JobBranch;
use crate::changes::{QUERY_TIMEOUT, find_retained_start};
use catalog::TenantRecord;
use control_protocol::{Storage, assignments, calls::call_while_up, error::Result};
use rpc::lineage::{FindTransactionStart, GetSequenceExtrema, ListPastSequences};
use std::{collections::HashMap, ops::Range, sync::Arc};
use types::sequences::SequenceExtrema;
use types::{FileId, Fork, Lsn, RelationId, ShardId};

impl JobBranch {
    /// Returns the retained part of `lsns`, for shard 0.
    fn build_range(&self, tenant: &TenantRecord, lsns: Range<Lsn>) -> Result<ListPastSequences> {
        let branch = tenant.get_live_branch(self.id)?;
        let count = tenant.page_shards.len() as u8;
        Ok(ListPastSequences {
            spec: tenant.build_branch_spec(branch),
            shard: ShardId { index: 0, count },
            after: find_retained_start(tenant, branch).max(lsns.start),
            through_lsn: lsns.end,
        })
    }

    pub(super) async fn find_transaction_start(&self, full_xid: u64, lsn: Lsn) -> Result<Lsn> {
        let controller = self.job.controller.as_ref();
        let tenant = controller.get_current_tenant(&self.job.tenant.name).await?;
        let query = |tenant: Arc<TenantRecord>| async move {
            let range = self.build_range(&tenant, Lsn::ZERO..lsn)?;
            let request = FindTransactionStart { range, full_xid };
            let node = &tenant.page_shards[0].node;
            Ok(call_while_up(controller, node, &request, QUERY_TIMEOUT).await?)
        };
        assignments::run_with_failover(controller, tenant, None, query).await
    }

    pub(super) async fn read_sequence_extrema(
        &self,
        files: Vec<RelationId>,
        lsns: Range<Lsn>,
    ) -> Result<Vec<SequenceExtrema>> {
        let controller = self.job.controller.as_ref();
        let tenant = controller.get_current_tenant(&self.job.tenant.name).await?;
        let query = |tenant| self.query_sequence_extrema(tenant, &files, lsns.clone());
        assignments::run_with_failover(controller, tenant, None, query).await
    }

    async fn query_sequence_extrema(
        &self,
        tenant: Arc<TenantRecord>,
        files: &[RelationId],
        lsns: Range<Lsn>,
    ) -> Result<Vec<SequenceExtrema>> {
        let controller = self.job.controller.as_ref();
        let (mut range, mut extrema) = (self.build_range(&tenant, lsns)?, HashMap::new());
        for (index, shard) in (0..).zip(&tenant.page_shards) {
            range.shard.index = index;
            let mut request = GetSequenceExtrema {
                range: range.clone(),
                files: files.to_vec(),
            };
            request.files.dedup();
            request.files.retain(|file| {
                ShardId::for_block(FileId::Relation(*file, Fork::Main), 0, range.shard.count)
                    == range.shard
            });
            if !request.files.is_empty() {
                let response =
                    call_while_up(controller, &shard.node, &request, QUERY_TIMEOUT).await?;
                extrema.extend(request.files.into_iter().zip(response));
            }
        }
        let extrema = files
            .iter()
            .map(|it| extrema.get(it).copied().unwrap_or_default());
        Ok(extrema.collect())
    }
}
