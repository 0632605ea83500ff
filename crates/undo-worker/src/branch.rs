//! A worker's access to one branch.

use crate::messages::{CloseDatabase, ConfirmRetention, JobCall, OpenDatabase, RouteChangeQuery};
use control_protocol::error::Error;
use outcomes::ErrorCode;
use pg_session::Session;
use rpc::ingress::ServiceSetup;
use service_session::ServiceDatabase;
use std::time::Duration;
use tokio::sync::oneshot;
use types::changes::{ChangeQuery, ChangeSet};
use types::{BranchId, Lsn, NodeAddress};
use undo_plan::Result;

/// Belongs to the superuser, so it exists at every LSN.
pub const MAINTENANCE_DATABASE: &str = "postgres";
const FIRST_PING_DELAY: Duration = Duration::from_secs(1);
const CALL_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub struct Branch {
    pub id: BranchId,
    pub job_id: u64,
    pub client: rpc::Client,
    pub controller_address: String,
    pub node_address: String,
}

impl Branch {
    pub async fn call_controller<R: rpc::Request>(&self, request: R) -> Result<R::Response> {
        let call = JobCall {
            job_id: self.job_id,
            branch: self.id,
            request,
        };
        let response = self
            .client
            .call_with_timeout(&self.controller_address, &call, CALL_TIMEOUT);
        response.await.map_err(Error::from)?
    }

    /// Opens the branch's compute, or a snapshot compute at `lsn`. The superuser runs `statements` in it.
    pub async fn open_database(
        &self,
        lsn: Option<Lsn>,
        database: &str,
        statements: &str,
    ) -> Result<ServiceDatabase> {
        let setup = ServiceSetup {
            database: database.to_owned(),
            statements: statements.to_owned(),
        };
        let (id, route) = self.call_controller(OpenDatabase { lsn, setup }).await?;
        let (admission, released) = oneshot::channel::<()>();
        let branch = self.clone();
        tokio::spawn(async move {
            let _ = released.await;
            // Otherwise the end of the job closes it.
            let _ = branch.call_controller(CloseDatabase { id }).await;
        });
        Ok(ServiceDatabase {
            client: self.client.clone(),
            route,
            node_address: self.node_address.clone(),
            admission: Box::new(admission),
        })
    }

    pub async fn open_session(&self, lsn: Option<Lsn>, database: &str) -> Result<Session> {
        let database = self.open_database(lsn, database, "").await?;
        Ok(database.open_session().await?)
    }

    pub async fn call_page_node<R: rpc::Request>(
        &self,
        node: &NodeAddress,
        request: &R,
    ) -> Result<R::Response> {
        let call = self
            .client
            .call_with_timeout(&node.address, request, CALL_TIMEOUT);
        let silence = async {
            // Most calls end before they would need a ping.
            tokio::time::sleep(FIRST_PING_DELAY).await;
            node::wait_for_silence(&self.client, &node.address).await;
        };
        tokio::select! {
            response = call => Ok(response.map_err(Error::from)?),
            () = silence => Err(ErrorCode::Unavailable.with_message(format!("{} does not answer", node.name))),
        }
    }

    /// Refuses a selection that reaches outside the retention window, if the job has a lease.
    pub async fn resolve_changes(&self, query: ChangeQuery) -> Result<ChangeSet> {
        let since = query.selection.get_since();
        let (node, request) = self.call_controller(RouteChangeQuery { query }).await?;
        let changes = self.call_page_node(&node, &request).await?;
        let times = changes.commits.iter().map(|commit| commit.time);
        if let Some(time) = times.chain(since).min() {
            self.call_controller(ConfirmRetention { time }).await?;
        }
        Ok(changes)
    }
}
