//! Keeps sequence values from repeating after a promotion. `control_protocol::promotion` orders the steps.

mod encoding;
mod history;
mod merge;
mod past_names;
pub mod resets;
mod sequence;
mod server;

pub(crate) use {encoding::decode_name, server::Server};

use crate::{Controller, maintenance};
use api::ErrorCode;
use catalog::TenantRecord;
use control_protocol::{
    Storage, assignments,
    calls::{call_while_up, wait_until_down},
    closed_branches::{find_closed_branch, wait_for_archive},
    error::{Error, Result},
    fences,
    promotion::{self, PromotionEnvironment},
    records::RECORD_AGE_MAX,
};
use history::History;
pub use merge::build_setup;
use quick_cache::sync::Cache;
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::{sync::Mutex, time::sleep};
use types::{BranchId, BranchKey, names::format_working_set_key};

const ATTEMPT_COUNT_MAX: u32 = 3;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(600);
const SLOT_READ_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const TRACKED_PROMOTIONS_MAX: usize = 1000;

/// Makes concurrent callers share one attempt, and keeps the history that has been read for it.
/// Safety depends on neither.
pub struct PromotionLocks(Cache<BranchId, Arc<PromotionLock>>);

#[derive(Default)]
struct PromotionLock {
    attempt: Mutex<()>,
    history: Mutex<History>,
}

impl PromotionLocks {
    fn get_lock(&self, promoted: BranchId) -> Arc<PromotionLock> {
        let create_lock = || Ok::<_, Infallible>(Arc::default());
        let Ok(lock) = self.0.get_or_insert_with(&promoted, create_lock);
        lock
    }
}

impl Default for PromotionLocks {
    fn default() -> Self {
        Self(Cache::new(TRACKED_PROMOTIONS_MAX))
    }
}

/// Performs every read of the merge, because a promotion admits no client until those succeed.
/// `ids` are the promoted branch and the replaced one.
async fn prepare_promotion(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    ids: [BranchId; 2],
) -> Result<()> {
    let prepare = async {
        for id in ids {
            complete_promotion(controller, tenant, id).await?;
        }
        let open = |tenant: Arc<TenantRecord>| async move {
            let servers = ids.map(|id| merge::open_server(controller, &tenant, id));
            let mut servers = futures::future::try_join_all(servers).await?;
            for server in &mut servers {
                server.has_clients = true;
                server.check_closed_databases().await?;
            }
            merge::check_lost_log(controller, tenant.get_branch(ids[1])?, &servers[0]).await?;
            let lock = controller.promotion_locks.get_lock(ids[0]);
            let mut history = lock.history.lock().await;
            history.read_to_head(controller, &tenant, ids).await?;
            let servers = [&servers[0], &servers[1]];
            Box::pin(merge::merge_servers(
                controller, &tenant, ids, servers, &history,
            ))
            .await
        };
        retry_on_computes(controller, tenant.clone(), ids, open).await
    };
    prepare.await.map_err(|error| {
            Error::new_unavailable(format!(
                "nothing is promoted, because the sequences cannot be read; --skip-sequences promotes without them: {error}"
            ))
        })
}

impl PromotionEnvironment for Controller {
    async fn check_sequences(&self, tenant: &Arc<TenantRecord>, ids: [BranchId; 2]) -> Result<()> {
        prepare_promotion(self, tenant, ids).await
    }

    async fn exchange_before_job(
        &self,
        tenant: &TenantRecord,
        exchange: promotion::Exchange,
    ) -> Result<Arc<TenantRecord>> {
        let update = maintenance::change_before_job(self, &tenant.name, |deadline| {
            promotion::exchange_names(self, tenant, exchange.clone(), move || {
                deadline.check_attempt()
            })
        });
        update.await
    }

    /// Waits for no paused page node, because the branch admits no client meanwhile.
    async fn list_slots(
        &self,
        tenant: &TenantRecord,
        id: BranchId,
    ) -> Result<Vec<(String, u32, String)>> {
        let branch = tenant.get_branch(id)?;
        let request = rpc::page::GetBootState {
            spec: tenant.build_branch_spec(branch),
            lsn: merge::find_head(self, tenant, branch).await?,
        };
        let state = call_while_up(
            self,
            &tenant.page_shards[0].node,
            &request,
            SLOT_READ_TIMEOUT,
        )
        .await?;
        let mut table = slots::SlotTable::decode(&state.slots).map_err(Error::new_unavailable)?;
        table.select_branch(id, &branch.lost_slots);
        let slots = table.slots.into_iter();
        Ok(slots
            .map(|(name, slot)| (name, slot.database, slot.plugin))
            .collect())
    }

    fn copy_working_set(&self, tenant: &TenantRecord, replaced: BranchId, promoted: BranchId) {
        let (objects, tenant) = (self.node.objects.clone(), tenant.id);
        let [source, target] =
            [replaced, promoted].map(|branch| format_working_set_key(BranchKey { tenant, branch }));
        // A failure costs only a slower start.
        tokio::spawn(async move {
            let object = objects.get_object(&source).await.ok()??;
            objects.put_object(&target, object.bytes).await.ok()
        });
    }
}

pub async fn complete_promotions(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
) -> Result<()> {
    for id in tenant.branches.keys() {
        complete_promotion(controller, tenant, *id).await?;
    }
    Ok(())
}

/// Ends the step of a promotion for which branch `id` admits no client in `tenant`, and returns a later
/// record. A promotion that does not exchange the names in time is cancelled.
pub async fn open_branch(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    id: BranchId,
) -> Result<Arc<TenantRecord>> {
    if find_closed_branch(tenant, id).is_none() {
        return complete_promotion(controller, tenant, id).await;
    }
    let lock = controller.promotion_locks.get_lock(id);
    let _guard = lock.attempt.lock().await;
    let tenant = controller.get_tenant(&tenant.name, RECORD_AGE_MAX).await?;
    if let Some(current) = wait_for_archive(controller, &tenant, id).await {
        return Ok(current);
    }
    fences::record_fences(controller, &tenant, |it| it.id == id && it.is_closed()).await
}

/// If `tenant` shows an unfinished promotion of branch `id`, returns a record from after its end.
pub async fn complete_promotion(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    id: BranchId,
) -> Result<Arc<TenantRecord>> {
    if tenant.find_pending_promotion(id).is_none() {
        return Ok(tenant.clone());
    }
    let lock = &*controller.promotion_locks.get_lock(id);
    let _guard = lock.attempt.lock().await;
    let tenant = controller.get_current_tenant(&tenant.name).await?;
    let source = tenant.find_pending_promotion(id);
    promotion::complete_promotion(controller, &tenant, id, |fenced, replaced| {
        let merge = move |tenant: Arc<TenantRecord>| async move {
            if tenant.find_pending_promotion(id) != source {
                return Ok(());
            }
            let mut history = lock.history.lock().await;
            merge::merge_sequences(controller, &tenant, id, replaced, &mut history).await?;
            *history = History::default();
            Ok(())
        };
        retry_on_computes(controller, fenced, [id, replaced], merge)
    })
    .await
}

/// Repeats the idempotent `operation` if the compute of one of the branches `ids` fails under it.
async fn retry_on_computes<F: Future<Output = Result<()>>>(
    controller: &Controller,
    mut tenant: Arc<TenantRecord>,
    ids: [BranchId; 2],
    operation: impl Fn(Arc<TenantRecord>) -> F,
) -> Result<()> {
    let mut attempt_count = 0;
    loop {
        for id in ids {
            tenant = assignments::fail_over_or_wait(controller, tenant, Some(id)).await?;
        }
        let hosts = ids
            .iter()
            .filter_map(|id| tenant.branches.get(id))
            .map(|it| &it.compute_host);
        let nodes = hosts.chain(tenant.page_shards.iter().map(|shard| &shard.node));
        let failures = futures::future::select_all(
            nodes.map(|node| Box::pin(wait_until_down(controller, node))),
        );
        let result = tokio::select! {
            result = operation(tenant.clone()) => result,
            (error, ..) = failures => Err(error.into()),
            () = sleep(ATTEMPT_TIMEOUT) => {
                return Err(Error::new_unavailable(format!("timed out after {ATTEMPT_TIMEOUT:?}")));
            }
        };
        attempt_count += 1;
        let is_transient = result
            .as_ref()
            .is_err_and(|error| error.0.code == ErrorCode::Unavailable);
        if !is_transient || attempt_count == ATTEMPT_COUNT_MAX {
            return result;
        }
        sleep(RETRY_DELAY).await;
        tenant = controller.get_current_tenant(&tenant.name).await?;
    }
}
