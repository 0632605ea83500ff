//! Gives a comparison its sessions, and what the storage knows about the two branches.

use crate::changes::find_divergence;
use crate::{Controller, promotion};
use catalog::{Authority, BranchRecord, TenantRecord};
use control_protocol::{error::Result, logs};
use pg_diff::{Branches, Comparison, Session, Side};
use rpc::ingress::ServiceSetup;
use serde::Deserialize;
use std::{ops::Range, sync::Arc};
use types::{Lsn, RelationId, changes::Commit};

pub struct ComparedBranches {
    pub controller: Arc<Controller>,
    pub tenant: Arc<TenantRecord>,
    pub old: BranchRecord,
    pub new: BranchRecord,
    pub authority: Authority,
    pub setup: ServiceSetup,
    /// The OID of the compared database, once it is known to be equal in both branches.
    pub database_oid: Option<u32>,
}

#[derive(Deserialize)]
struct Database {
    oid: u32,
    name: String,
}

async fn find_database(session: &Session, condition: &str) -> Result<Option<Database>> {
    let query = format!(
        "SELECT oid::pg_catalog.int8, datname AS name FROM pg_catalog.pg_database WHERE {condition}"
    );
    Ok(session.query_records(&query, &[]).await?.pop())
}

impl ComparedBranches {
    pub async fn prepare_comparison(mut self, request: api::Diff) -> Result<Comparison<Self>> {
        let (old, new) = tokio::try_join!(
            self.open_live_session(&self.old),
            self.open_live_session(&self.new)
        )?;
        let is_current = "datname OPERATOR(pg_catalog.=) pg_catalog.current_database()";
        if let (Some(old), Some(new)) = tokio::try_join!(
            find_database(&old, is_current),
            find_database(&new, is_current)
        )? {
            self.database_oid = (old.oid == new.oid).then_some(old.oid);
        }
        Ok(Comparison::prepare(self, old, new, request).await?)
    }

    fn get_branch(&self, side: Side) -> &BranchRecord {
        match side {
            Side::Old => &self.old,
            Side::New => &self.new,
        }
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

    /// Opens the database `oid` at `lsn`, where it may have another name, or not exist.
    async fn open_past_database(&self, side: Side, lsn: Lsn, oid: u32) -> Result<Option<Session>> {
        let setup = promotion::build_setup();
        let server = self
            .controller
            .open_snapshot_database(&self.tenant, self.get_branch(side).id, lsn, &setup)
            .await?;
        let session = server.open_session().await?;
        let Some(database) = find_database(&session, &format!("oid = '{oid}'")).await? else {
            return Ok(None);
        };
        match server.open_session_in(&database.name, None).await {
            // It may have refused connections at that time.
            Err(_) => server.open_session_in(&database.name, Some(oid)).await,
            session => session,
        }
        .map(Some)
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

    async fn list_diverged_commits(
        &self,
        side: Side,
        file: RelationId,
    ) -> pg_diff::Result<Vec<Commit>> {
        let commits = self.controller.list_diverged_commits(
            &self.tenant,
            [&self.old, &self.new],
            self.get_branch(side),
            file,
        );
        commits.await.map_err(|error| error.0)
    }

    async fn open_past_session(&self, side: Side, lsn: Lsn) -> pg_diff::Result<Option<Session>> {
        let Some(oid) = self.database_oid else {
            return Ok(None);
        };
        self.open_past_database(side, lsn, oid)
            .await
            .map_err(|error| error.0)
    }

    async fn open_ancestor_session(&self) -> pg_diff::Result<Option<Session>> {
        match find_divergence(&self.tenant, [&self.old, &self.new]) {
            Some(lsn) => self.open_past_session(Side::New, lsn).await,
            None => Ok(None),
        }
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
