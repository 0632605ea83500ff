//! Stores the archived position of each running branch once per cleanup interval.

use crate::Controller;
use control_protocol::{ClusterView, Storage, archived_positions, error::Result};
use futures::{StreamExt, stream};
use quick_cache::sync::Cache;
use rpc::compute::ComputeStatus;
use std::{sync::Arc, time::Instant};
use types::BranchKey;

const CONCURRENT_WRITES_MAX: usize = 16;
const TRACKED_BRANCHES_MAX: usize = 100_000;

/// When each branch was first seen running, or its position last stored.
pub struct PositionSchedule(Cache<BranchKey, Instant>);

impl Default for PositionSchedule {
    fn default() -> Self {
        Self(Cache::new(TRACKED_BRANCHES_MAX))
    }
}

impl PositionSchedule {
    /// A failure only lengthens the listing after a loss of the log quorum.
    pub async fn store_due(
        self: Arc<Self>,
        controller: Arc<Controller>,
        mut computes: Vec<ComputeStatus>,
    ) {
        let interval = controller.get_retention().get_cleanup_interval();
        computes.retain(|compute| {
            let age = self.0.get(&compute.key).map(|time| time.elapsed());
            if age.is_none_or(|age| age >= interval) {
                self.0.insert(compute.key, Instant::now());
            }
            age >= Some(interval)
        });
        let store = async |compute: ComputeStatus| {
            if let Err(error) = store_position(&controller, &compute).await {
                tracing::debug!(branch = %compute.key, %error, "cannot store the archived position");
            }
        };
        stream::iter(computes)
            .for_each_concurrent(CONCURRENT_WRITES_MAX, store)
            .await;
    }
}

async fn store_position(controller: &Controller, compute: &ComputeStatus) -> Result<()> {
    let tenant = controller.get_current_tenant(&compute.tenant_name).await?;
    let branch = tenant.get_live_branch(compute.key.branch)?;
    archived_positions::store_archived_position(controller, &tenant, branch).await
}
