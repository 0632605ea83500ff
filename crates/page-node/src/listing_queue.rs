//! Bounds the history listings that run at once, and so their memory.

use rpc::ErrorKind;
use std::sync::Arc;
use std::time::Duration;
use tasks::{KeyedPermit, KeyedSemaphore};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use types::TenantId;

/// A listing holds up to about a quarter of this.
const BUDGET_BYTES_PER_LISTING: u64 = 128 << 20;
/// A controller waits no longer for the response.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct ListingQueue {
    node_permits: Arc<Semaphore>,
    /// Half of the node's, so one tenant's slow listings do not stop another's.
    tenant_permits: KeyedSemaphore<TenantId>,
}

impl ListingQueue {
    pub fn new(budget_bytes: u64) -> Self {
        let permit_count = (budget_bytes / BUDGET_BYTES_PER_LISTING) as usize;
        Self {
            node_permits: Arc::new(Semaphore::new(permit_count)),
            tenant_permits: KeyedSemaphore::new(permit_count / 2),
        }
    }

    pub async fn acquire_permits(
        &self,
        tenant: TenantId,
    ) -> rpc::Result<(KeyedPermit<TenantId>, OwnedSemaphorePermit)> {
        let acquire = async {
            let tenant_permit = self.tenant_permits.acquire_permit(tenant).await;
            let node_permit = self.node_permits.clone().acquire_owned().await.ok()?;
            Some((tenant_permit, node_permit))
        };
        let permits = tokio::time::timeout(QUEUE_TIMEOUT, acquire).await;
        permits.ok().flatten().ok_or_else(|| {
            let message =
                format!("other history requests have occupied the page node for {QUEUE_TIMEOUT:?}");
            ErrorKind::Unavailable.with_message(message)
        })
    }
}
