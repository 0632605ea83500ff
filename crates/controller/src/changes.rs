//! Asks the page service what commits changed. Starts no compute.

use crate::{Controller, error::Result};
use catalog::{BranchRecord, TenantRecord};
use rpc::changes::{ChangeQuery, ChangeSet, CommitSelection, ResolveChanges};
use std::time::Duration;

const QUERY_TIMEOUT: Duration = Duration::from_secs(600);

impl Controller {
    /// Covers every commit of `branch`'s lineage that was acknowledged before the call. Refuses a
    /// selection that reaches outside the retention window.
    pub async fn resolve_changes(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
        query: ChangeQuery,
    ) -> Result<ChangeSet> {
        let now = self.start_request_clock().await.received_at;
        let retention = self.options.retention;
        let check_time = |time: types::Timestamp| {
            if time.max(tenant.created_at) < retention.get_start(tenant, now) {
                return Err(retention.refuse_early_time(tenant, time, now));
            }
            Ok(())
        };
        if let CommitSelection::Period { since, .. } = query.selection {
            check_time(since)?;
        }
        let request = ResolveChanges {
            spec: tenant.build_branch_spec(branch),
            through_lsn: self.reach_head(tenant, branch).await?.position.lsn,
            query,
        };
        let node = &tenant.page_shards[0].node;
        let changes = self.call_while_up(node, &request, QUERY_TIMEOUT).await?;
        changes
            .commits
            .iter()
            .try_for_each(|commit| check_time(commit.time))?;
        Ok(changes)
    }
}
