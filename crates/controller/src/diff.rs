//! Gives a comparison its sessions, and what the storage knows about the two branches.

use crate::{Controller, changes::find_divergence};
use catalog::{Authority, BranchRecord, TenantRecord};
use control_protocol::{error::Result, logs};
use pg_diff::{Branches, Comparison, Session};
use rpc::ingress::ServiceSetup;
use std::{ops::Range, sync::Arc};
use types::{Lsn, RelationId};

pub struct ComparedBranches {
    pub controller: Arc<Controller>,
    pub tenant: Arc<TenantRecord>,
    pub old: BranchRecord,
    pub new: BranchRecord,
    pub authority: Authority,
    pub setup: ServiceSetup,
}

impl ComparedBranches {
    pub async fn prepare_comparison(self, request: api::Diff) -> Result<Comparison<Self>> {
        let (old, new) = tokio::try_join!(
            self.open_live_session(&self.old),
            self.open_live_session(&self.new)
        )?;
        Ok(Comparison::prepare(self, old, new, request).await?)
    }

    async fn open_live_session(&self, branch: &BranchRecord) -> Result<Session> {
        let database = self.controller.open_live_database(
            &self.tenant,
            branch.id,
            self.authority,
            &self.setup,
        );
        database.await?.open_session().await
    }

    async fn open_snapshot_session(&self, lsn: Lsn) -> Result<Session> {
        let database =
            self.controller
                .open_snapshot_database(&self.tenant, self.new.id, lsn, &self.setup);
        database.await?.open_session().await
    }
}

impl Branches for ComparedBranches {
    async fn list_diverged_blocks(&self, file: RelationId) -> pg_diff::Result<Vec<Range<u32>>> {
        let blocks =
            self.controller
                .list_diverged_blocks(&self.tenant, [&self.old, &self.new], file);
        blocks.await.map_err(|error| error.0)
    }

    async fn open_ancestor_session(&self) -> pg_diff::Result<Option<Session>> {
        let Some(lsn) = find_divergence(&self.tenant, [&self.old, &self.new]) else {
            return Ok(None);
        };
        self.open_snapshot_session(lsn)
            .await
            .map(Some)
            .map_err(|error| error.0)
    }

    async fn open_scratch_session(&self) -> pg_diff::Result<Session> {
        let open = async {
            let head =
                logs::resolve_head(self.controller.as_ref(), &self.tenant, &self.new).await?;
            self.open_snapshot_session(head.position.lsn).await
        };
        open.await.map_err(|error| error.0)
    }
}
