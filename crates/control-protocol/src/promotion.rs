//! The order of a promotion's steps.
//!
//! 1. Check both logs and read the sequences, so that a promotion which cannot end does not begin.
//! 2. Close both branches, and fence their writers.
//! 3. Exchange the names. That write also sets the promoted branch's `is_promotion_pending`.
//! 4. Fence both branches again, advance the sequences, and clear the flag. A client's route lookup or a
//!    maintenance job does this if the request does not.
//!
//! Invariant: no proxy gets a route to a branch that is closed, or whose promotion is pending.

use crate::{
    Environment, RecordChange,
    closed_branches::fence_closed_branches,
    deleted_logs::skip_deleted_log,
    error::{Error, Result},
    fences,
    fork::format_compact_time,
    logs,
    records::is_purging,
};
use catalog::{ClientRequest, REPLACED_NAME_INFIX, Refusal, TenantRecord};
use futures::future::try_join_all;
use std::{result::Result as StdResult, sync::Arc};
use types::{BranchId, FormatVersion, Lsn, Timestamp};

/// Leaves room in a name for the suffix that a promotion adds.
const REPLACED_NAME_PREFIX_BYTES_MAX: usize = 32;

pub type Write = StdResult<Arc<TenantRecord>, catalog::Error>;

/// What a promotion needs beyond an [`Environment`]. No method here orders a step.
#[expect(async_fn_in_trait, reason = "the simulation's futures are not `Send`")]
pub trait PromotionEnvironment: Environment + 'static {
    /// Completes earlier promotions of the branches `ids`, and performs every read of the merge of
    /// their sequences.
    async fn check_sequences(&self, tenant: &Arc<TenantRecord>, ids: [BranchId; 2]) -> Result<()>;
    /// Stores a maintenance job, and runs [`exchange_names`]. May repeat both if that is refused as `Overdue`.
    async fn exchange_before_job(
        &self,
        tenant: &TenantRecord,
        exchange: Exchange,
    ) -> Result<Arc<TenantRecord>>;
    /// Lets the next compute of `promoted` load the blocks that the application read on `replaced`.
    fn copy_working_set(&self, tenant: &TenantRecord, replaced: BranchId, promoted: BranchId);

    /// Returns the name, database and plugin of each replication slot of the fenced branch `id`.
    async fn list_slots(
        &self,
        _tenant: &TenantRecord,
        _id: BranchId,
    ) -> Result<Vec<(String, u32, String)>> {
        Ok(Vec::new())
    }

    /// The simulation checks the moment from which this write can take effect.
    async fn write_names(&self, tenant: &TenantRecord, change: impl RecordChange) -> Write {
        self.update_tenant(tenant, change).await
    }
}

#[derive(Clone)]
pub struct Promotion {
    pub request: ClientRequest,
    /// The promoted branch and the replaced one.
    pub names: [String; 2],
    pub skips_sequences: bool,
    /// For a reset: the time of the replaced branch's deletion.
    pub reset_time: Option<Timestamp>,
}

/// Runs steps 1 to 3 unless an earlier attempt of the request has, and fences both branches. Returns a
/// record that has the exchange.
pub async fn promote_branch(
    environment: &impl PromotionEnvironment,
    mut tenant: Arc<TenantRecord>,
    promotion: Promotion,
) -> Result<Arc<TenantRecord>> {
    let operation = promotion.request.operation;
    if tenant.find_promotion(operation).is_none() && !tenant.is_applied(operation) {
        let exchange = prepare_exchange(environment, &tenant, promotion).await?;
        let [promoted, replaced] = exchange.ids;
        environment.copy_working_set(&tenant, replaced, promoted);
        tenant = environment.exchange_before_job(&tenant, exchange).await?;
    }
    // A later promotion of the same branch can have superseded this one.
    if let Some((promoted, replaced)) = tenant.find_promotion(operation) {
        let previous_name = &tenant.get_branch(replaced)?.name;
        let fences = revoke_writers(environment, &tenant, [replaced, promoted]);
        fences.await.map_err(|error| {
            Error::new_unavailable(format!(
                "the branch is promoted, but connections to {previous_name:?} stay open until its log nodes answer: {error}"
            ))
        })?;
    }
    Ok(tenant)
}

/// Runs step 4, if `tenant` shows a pending promotion of branch `id`. `merge_sequences` gets a record
/// in which both branches are fenced, and the replaced branch.
pub async fn complete_promotion<F: Future<Output = Result<()>>>(
    environment: &impl Environment,
    tenant: &Arc<TenantRecord>,
    id: BranchId,
    merge_sequences: impl FnOnce(Arc<TenantRecord>, BranchId) -> F,
) -> Result<Arc<TenantRecord>> {
    let Some(source @ (_, replaced)) = tenant.find_pending_promotion(id) else {
        return Ok(tenant.clone());
    };
    let mut merged_lsn = None;
    // Only a branch that is deleted for a whole retention window is purged.
    if tenant.get_branch(replaced).is_ok_and(|it| !is_purging(it)) {
        let ids = [id, replaced];
        revoke_writers(environment, tenant, ids).await?;
        // A caller that finds the fences recorded does not stop the computes that start next.
        let fenced = fences::record_fences(environment, tenant, |branch| ids.contains(&branch.id));
        let fenced = fenced.await?;
        merge_sequences(fenced.clone(), replaced).await?;
        if environment.get_format_version() >= FormatVersion::V4 {
            let head = logs::resolve_head(environment, &fenced, fenced.get_branch(id)?);
            merged_lsn = Some(head.await?.position.lsn);
        }
    }
    let update = environment.update_tenant(tenant, move |record| {
        if record.find_pending_promotion(id) == Some(source) {
            record.raise_promotion_lsn(id, merged_lsn)?;
            record.finish_promotion(id)?;
        }
        Ok(())
    });
    Ok(update.await?)
}

/// Uploads the log of `replaced`, so that a merge finds its sequence values even after a loss of the log disks.
async fn archive_log(
    environment: &impl Environment,
    tenant: &TenantRecord,
    replaced: BranchId,
) -> StdResult<(), Refusal> {
    let upload = async {
        let head = logs::resolve_head(environment, tenant, tenant.get_branch(replaced)?).await?;
        logs::archive_head(environment, &head).await
    };
    upload.await.map_err(|error| Refusal::FailedArchive {
        reason: error.to_string(),
    })
}

async fn revoke_writers(
    environment: &impl Environment,
    tenant: &Arc<TenantRecord>,
    ids: [BranchId; 2],
) -> Result<()> {
    let fences = ids.map(|id| fences::revoke_writer(environment, tenant, id));
    try_join_all(fences).await.map(drop)
}

/// A promotion that has passed step 1.
#[derive(Clone)]
pub struct Exchange {
    promotion: Promotion,
    /// In the order of `Promotion::names`.
    ids: [BranchId; 2],
    /// The merge of the sequences needs the replaced branch's log.
    archives_log: bool,
    /// The promoted branch's head before the promotion. Absent before format version 4.
    promoted_lsn: Option<Lsn>,
}

impl Exchange {
    fn check_branches(&self, record: &TenantRecord) -> StdResult<(), Refusal> {
        for (name, id) in self.promotion.names.iter().zip(self.ids) {
            record
                .find_expected_branch(name, Some(id), self.promotion.request.authority)?
                .check_unprotected()?;
        }
        let is_pending = |id| record.has_pending_sequences(id);
        if !self.promotion.skips_sequences && self.ids.into_iter().any(is_pending) {
            return Err(Refusal::Outdated);
        }
        Ok(())
    }
}

async fn prepare_exchange(
    environment: &impl PromotionEnvironment,
    tenant: &Arc<TenantRecord>,
    promotion: Promotion,
) -> Result<Exchange> {
    let (request, [promoted_name, replaced_name]) = (promotion.request, &promotion.names);
    let find_branch = |name, id| tenant.find_expected_branch(name, id, request.authority);
    let promoted = find_branch(promoted_name, request.expected.branch)?;
    let replaced = find_branch(replaced_name, request.expected.replaced_branch)?;
    promoted.check_unprotected()?;
    replaced.check_unprotected()?;
    if promotion.reset_time.is_none() {
        promoted.check_history_exposure(replaced)?;
    }
    let (head, ..) = futures::try_join!(
        logs::resolve_head(environment, tenant, promoted),
        async {
            if logs::is_quorum_destroyed(environment, replaced) {
                return Ok(());
            }
            let head = logs::resolve_head(environment, tenant, replaced).await;
            skip_deleted_log(head.map(drop))
        },
        // An interrupted promotion may have left an earlier branch of that name unfenced.
        fences::release_name(environment, tenant, replaced_name),
    )?;
    let ids = [promoted.id, replaced.id];
    let archives_log =
        !promotion.skips_sequences && !logs::is_quorum_destroyed(environment, replaced);
    if !promotion.skips_sequences {
        environment.check_sequences(tenant, ids).await?;
    }
    if archives_log {
        // Clients wait for the upload after the fence, which is then short.
        archive_log(environment, tenant, replaced.id).await?;
    }
    Ok(Exchange {
        promotion,
        ids,
        archives_log,
        promoted_lsn: Some(head.position.lsn)
            .filter(|_| environment.get_format_version() >= FormatVersion::V4),
    })
}

/// Runs steps 2 and 3. `check_deadline` refuses once the maintenance job may have run, because nothing
/// would reopen the branches then.
pub async fn exchange_names(
    environment: &impl PromotionEnvironment,
    tenant: &TenantRecord,
    exchange: Exchange,
    check_deadline: impl Fn() -> StdResult<(), Refusal> + Send + Sync + 'static,
) -> Write {
    let (request, ids @ [promoted, replaced]) = (exchange.promotion.request, exchange.ids);
    let closed = exchange.clone();
    let closure = environment.update_tenant(tenant, move |record| {
        record.check_preconditions(request.operation, &request.expected)?;
        if record.is_applied(request.operation) {
            return Ok(());
        }
        closed.check_branches(record)?;
        check_deadline()?;
        ids.into_iter().try_for_each(|id| record.close_branch(id))
    });
    let tenant = closure.await?;
    let check_fences = fence_closed_branches(environment, &tenant, ids).await;
    let check_fences = check_fences.map_err(|error| Refusal::FailedFence {
        reason: error.to_string(),
    })?;
    if exchange.archives_log && !tenant.is_applied(request.operation) {
        archive_log(environment, &tenant, replaced).await?;
    }
    let is_forced = exchange.promotion.skips_sequences && exchange.promotion.reset_time.is_none();
    let mut lost_slots = None;
    if tenant.settings.may_have_slots && !tenant.is_applied(request.operation) {
        lost_slots = match environment.list_slots(&tenant, replaced).await {
            Err(error) if !is_forced => {
                let reason = error.to_string();
                return Err(Refusal::UnreadableSlots { reason }.into());
            }
            result => Some(result.ok()),
        };
    }
    let name = &exchange.promotion.names[1];
    let (base, (_, seed)) = (
        format_replaced_name(name, environment.get_wall_time()),
        environment.generate_branch_identity(),
    );
    let update = environment.write_names(&tenant, move |record| {
        record.apply_once(&request, Some(promoted), |record| {
            exchange.check_branches(record)?;
            check_fences(record)?;
            let name = record.choose_free_name(&base);
            let previous = record.get_branch(replaced)?.clone();
            let history_start = record.get_branch(promoted)?.history_start;
            record.promote_branch(request.operation, promoted, replaced, &name, seed)?;
            record.raise_promotion_lsn(promoted, exchange.promoted_lsn)?;
            if let Some(slots) = &lost_slots {
                record.invalidate_slots(promoted, request.operation, slots.clone())?;
            }
            if !record.has_pending_sequences(replaced) {
                record.finish_promotion(replaced)?;
            }
            if exchange.promotion.skips_sequences {
                record.finish_promotion(promoted)?;
            }
            if let Some(now) = exchange.promotion.reset_time {
                record.finish_reset(promoted, &previous, history_start, now)?;
            }
            Ok(())
        })
    });
    update.await
}

/// Returns the preferred name for the branch that loses `name` at `time`.
pub(crate) fn format_replaced_name(name: &str, time: Timestamp) -> String {
    let prefix = &name[..name.len().min(REPLACED_NAME_PREFIX_BYTES_MAX)];
    format!("{prefix}{REPLACED_NAME_INFIX}{}", format_compact_time(time))
}
