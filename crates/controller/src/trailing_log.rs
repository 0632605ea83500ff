//! Lets log that follows a branch's last commit expire, such as that of a rolled-back load.
//!
//! Every restore to a later instant is cut at that commit, so no horizon may pass it. An empty
//! transaction gives later instants another cut, and changes no row.

use crate::Controller;
use catalog::{Authority, TenantRecord};
use control_protocol::retention::{Progress, iter_branches_needing_commit};
use rpc::ingress::ServiceSetup;
use std::{sync::Arc, time::Duration};

/// The other branches wait for the next maintenance job.
const STARTS_PER_JOB_MAX: usize = 8;
const COMMIT_TIMEOUT: Duration = Duration::from_secs(30);

/// Starts the computes that are suspended. The next maintenance job repeats a commit that fails.
pub async fn commit_empty_transactions(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    progress: &[Progress],
) {
    let setup = &ServiceSetup {
        database: "postgres".to_owned(),
        statements: "SELECT pg_current_xact_id()".to_owned(),
    };
    let ids = Vec::from_iter(iter_branches_needing_commit(progress).take(STARTS_PER_JOB_MAX));
    let commits = ids.into_iter().map(|id| async move {
        let commit = controller.open_live_database(tenant, id, Authority::Tenant, setup);
        let error = match tokio::time::timeout(COMMIT_TIMEOUT, commit).await {
            Ok(Ok(_)) => return,
            Ok(Err(error)) => error.to_string(),
            Err(elapsed) => elapsed.to_string(),
        };
        tracing::warn!(tenant = tenant.name, branch = %id, error, "cannot commit after expired log");
    });
    futures::future::join_all(commits).await;
}
