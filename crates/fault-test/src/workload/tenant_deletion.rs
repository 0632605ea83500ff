//! The client that deletes a tenant under load, and undeletes it.

use std::time::Duration;

use anyhow::ensure;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::Branch;
use super::administrator::{find_live_branch, start_administered_clients};
use super::tenants::TenantFactory;
use crate::record::*;
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};

const STEP_INTERVAL: Duration = Duration::from_secs(3);

pub(super) async fn run_tenant_deletions(factory: TenantFactory, stop: CancellationToken) {
    while !stop.is_cancelled() {
        let result = use_tenant(&factory, &stop).await;
        factory.context.recorder.record_recovery_failure(result);
    }
}

/// Returns early if a fault delays an undeletion past the retention window.
async fn use_tenant(factory: &TenantFactory, stop: &CancellationToken) -> anyhow::Result<()> {
    let attempt = || factory.create_tenant(None);
    let main = retry_until_success("creating a tenant", 2 * RECOVERY_TIMEOUT, attempt).await?;
    let stop_clients = CancellationToken::new();
    let _clients = stop_clients.clone().drop_guard();
    start_administered_clients(&main, &stop_clients).await?;
    while stop
        .run_until_cancelled(sleep(STEP_INTERVAL))
        .await
        .is_some()
    {
        main.commit_with_retries().await?;
        let commit_time = main.last_commit.borrow().interval.end;
        if !delete_and_undelete_tenant(&main).await? {
            break;
        }
        main.read_with_retries(ReadKind::Ordinary).await?;
        main.check_restore(commit_time).await?;
    }
    Ok(())
}

/// Returns whether the tenant was recovered.
async fn delete_and_undelete_tenant(main: &Branch) -> anyhow::Result<bool> {
    let (service, recorder) = (&main.context.service, &main.context.recorder);
    let changes = vec![(main.get_name_key(), None)];
    let deletion = recorder.begin_operation(OperationKind::TenantDeletion, get_time(), changes);
    service
        .repeat_command(&["tenant", "delete", &main.tenant])
        .await?;
    deletion.record_completion();
    sleep(STEP_INTERVAL.mul_f64(rand::random())).await;

    let start = get_time();
    let response = service
        .repeat_command(&["tenant", "undelete", &main.tenant])
        .await?;
    let interval = Interval::end_now(start);
    let tenant = service
        .repeat_command(&["tenant", "show", &main.tenant])
        .await?;
    let is_recovered = tenant.is_some() && find_live_branch(main).await?.is_some();
    ensure!(is_recovered || response.is_none(), "{} is lost", main.id);
    let kind = if is_recovered {
        OperationKind::TenantUndeletion
    } else {
        OperationKind::RefusedUndeletion
    };
    let changes = vec![(main.get_name_key(), is_recovered.then(|| main.id.clone()))];
    recorder.record_operation(kind, interval, changes);
    Ok(is_recovered)
}
