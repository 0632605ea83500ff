//! Keeps cleanup from removing the history that a running undo reads.
//!
//! A lease is an empty object that its holder writes again and again. Cleanup stays one margin behind the
//! window, so an undo that ends within a part of that margin writes none.

use crate::Controller;
use catalog::TenantRecord;
use control_protocol::{
    ClusterView, Storage,
    error::{Error, Result},
    window::Retention,
};
use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};
use tokio::sync::oneshot;
use types::{TenantId, Timestamp};

const PREFIX: &str = "catalog/leases/";
const RENEWAL_INTERVAL: Duration = Duration::from_secs(30);
/// After its last write.
const LEASE_DURATION: Duration = Duration::from_secs(300);
/// An undo that never ends, as in a tenant's function, must not stop cleanup for good.
const HOLD_DURATION_MAX: Duration = Duration::from_secs(24 * 3600);

/// The retention window as it was when a request began. Dropping it releases that history.
pub struct HistoryLease {
    retention: Retention,
    acquired_at: Timestamp,
    _release: oneshot::Sender<()>,
}

impl HistoryLease {
    pub async fn acquire(controller: &Arc<Controller>, tenant: TenantId) -> Self {
        let acquired_at = controller.start_request_clock().await.received_at;
        let (retention, objects) = (controller.get_retention(), controller.node.objects.clone());
        let kept_time = (acquired_at - retention.get_cleanup_age()).0.max(0);
        let key = format!(
            "{PREFIX}{tenant}.{:016x}.{kept_time}",
            rand::random::<u64>()
        );
        let (_release, mut released) = oneshot::channel();
        tokio::spawn(async move {
            let (start, mut delay, mut is_written) = (
                tokio::time::Instant::now(),
                retention.get_margin() / 4,
                false,
            );
            while tokio::time::timeout(delay, &mut released).await.is_err()
                && start.elapsed() < HOLD_DURATION_MAX
            {
                match objects.put_object(&key, Default::default()).await {
                    Ok(()) => delay = RENEWAL_INTERVAL,
                    Err(error) => tracing::warn!(%error, key, "cannot write a history lease"),
                }
                is_written = true;
            }
            if is_written {
                // Otherwise it expires.
                let _ = objects.delete_object(&key).await;
            }
        });
        Self {
            retention,
            acquired_at,
            _release,
        }
    }

    /// Fails if `time` was outside the window when the lease was acquired, or is below the horizon of `tenant`.
    pub fn check_time(&self, tenant: &TenantRecord, time: Timestamp) -> Result<()> {
        if time.max(tenant.created_at) < self.retention.get_start(tenant, self.acquired_at) {
            return Err(self
                .retention
                .refuse_early_time(tenant, time, self.acquired_at));
        }
        Ok(())
    }

    /// Fails if cleanup has passed `time` in spite of the lease, so that a read of that history may have been incomplete.
    pub async fn confirm_time(
        &self,
        controller: &Controller,
        tenant: &TenantRecord,
        time: Timestamp,
    ) -> Result<()> {
        let now = controller.start_request_clock().await.received_at;
        if time >= now - controller.get_retention().0 {
            return Ok(());
        }
        self.check_time(&*controller.get_current_tenant(&tenant.name).await?, time)
    }
}

/// Returns the earliest instant that a lease of `tenant` keeps. Also deletes the expired leases of all tenants.
pub async fn find_kept_time(
    controller: &Controller,
    tenant: TenantId,
    now: Timestamp,
) -> Result<Option<Timestamp>> {
    let objects = &controller.node.objects;
    let mut leases = objects
        .list_objects(PREFIX)
        .await
        .map_err(Error::new_unavailable)?;
    for expired in leases
        .extract_if(.., |it| {
            it.modified_at + LEASE_DURATION < UNIX_EPOCH + now.duration_since(Timestamp::ZERO)
        })
        .collect::<Vec<_>>()
    {
        objects
            .delete_object(&expired.key)
            .await
            .map_err(Error::new_unavailable)?;
    }
    let prefix = format!("{PREFIX}{tenant}.");
    let times = leases.iter().filter_map(|it| {
        it.key
            .strip_prefix(&prefix)?
            .split_once('.')?
            .1
            .parse()
            .ok()
    });
    Ok(times.min().map(Timestamp))
}
