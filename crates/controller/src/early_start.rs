//! Starts a restored branch's compute while its log is archived and its record is written.
//!
//! No client can reach that compute before the branch is published, because routes come from the
//! catalog. If the branch is never published, its compute and its log are removed.

use crate::{Controller, purge, routes};
use catalog::{PasswordSeed, Refusal, TenantRecord};
use control_protocol::{BranchFactory, error::Result};
use std::{sync::Arc, time::Duration};
use tokio::task::JoinHandle;
use types::BranchId;

const SETTLE_RETRY_DELAY: Duration = Duration::from_secs(5);
const SETTLE_ATTEMPTS_MAX: u32 = 720;

pub struct EarlyStart {
    /// The record as it would be with the branch published.
    draft: TenantRecord,
    branch: BranchId,
    start: JoinHandle<()>,
}

impl BranchFactory for Controller {
    type EarlyStart = EarlyStart;

    fn generate_branch_identity(&self) -> (BranchId, PasswordSeed) {
        (BranchId::generate(), PasswordSeed::generate())
    }

    fn start_early(&self, draft: TenantRecord, branch: BranchId) -> EarlyStart {
        let start =
            routes::start_in_background(self, draft.build_compute_spec(&draft.branches[&branch]));
        EarlyStart {
            draft,
            branch,
            start,
        }
    }

    fn finish_early_start(&self, early_start: EarlyStart) {
        let controller = self
            .weak_self
            .upgrade()
            .expect("`self` is borrowed from this `Arc`");
        tokio::spawn(finalize_early_start(controller, early_start));
    }
}

async fn finalize_early_start(controller: Arc<Controller>, early_start: EarlyStart) {
    let EarlyStart {
        draft,
        branch,
        start,
    } = early_start;
    let cached = controller
        .catalog
        .get_cached_tenant(&draft.name, Duration::MAX);
    if cached.is_some_and(|tenant| tenant.branches.contains_key(&branch)) {
        return;
    }
    // A failed start leaves nothing more to remove than a finished one.
    let _ = start.await;
    for _ in 0..SETTLE_ATTEMPTS_MAX {
        match remove_if_unpublished(&controller, &draft, branch).await {
            Ok(()) => return,
            Err(error) => tracing::debug!(%branch, %error, "cannot settle an early start yet"),
        }
        tokio::time::sleep(SETTLE_RETRY_DELAY).await;
    }
}

async fn remove_if_unpublished(
    controller: &Controller,
    draft: &TenantRecord,
    id: BranchId,
) -> Result<()> {
    // A deleted tenant can be undeleted, so its record is written too.
    match controller.catalog.wait_for_writes(draft).await {
        Ok(tenant) if tenant.branches.contains_key(&id) => Ok(()),
        Ok(_) | Err(catalog::Error::Refused(Refusal::UnknownTenant { .. })) => {
            purge::purge_unpublished_branch(controller, draft, draft.get_branch(id)?).await
        }
        Err(error) => Err(error.into()),
    }
}
