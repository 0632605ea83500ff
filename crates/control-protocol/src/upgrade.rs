//! The order of the steps that take a branch to a later major version.
//!
//! 1. Rehearse step 3 at the branch's head, and discard that copy.
//! 2. Close the branch and fence its writer. The closure lapses unless this request keeps renewing it.
//! 3. Add a deleted child at the end of the log. A compute host writes the new catalogs into the child's
//!    log, and a compute starts on them.
//! 4. Promote the child, provided that the branch has stayed closed since step 2.
//!
//! Invariant: only the write of step 4 changes what the branch's name reaches.

use crate::{
    calls::call_with_down_time,
    closed_branches::has_stayed_closed,
    error::{Error, Result},
    fences, logs,
    promotion::{PromotionEnvironment, format_replaced_name},
};
use catalog::{
    Authority, BranchRecord, ClientRequest, NewBranch, OperationId, Refusal, TenantRecord,
};
use futures::future::{Either, select};
use rpc::{
    compute::{UPGRADE_TIMEOUT, WriteUpgrade},
    page::ResolveLsn,
};
use std::{convert::Infallible, pin::pin, sync::Arc, time::Duration};
use types::{BranchId, Lsn, MajorVersion, upgrade::Upgrade};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
const INGEST_TIMEOUT: Duration = Duration::from_secs(55);
/// How long a node may miss its pings while the branch still serves its clients.
const REHEARSAL_DOWN_TIME_MAX: Duration = Duration::from_secs(30);
/// The same while the branch is closed, so clients wait.
const CLOSED_DOWN_TIME_MAX: Duration = Duration::from_secs(5);

#[expect(async_fn_in_trait, reason = "the simulation's futures are not `Send`")]
pub trait UpgradeEnvironment: PromotionEnvironment {
    /// Runs a session on the branch's own compute, or with `lsn` on a snapshot compute.
    async fn check_compute(
        &self,
        tenant: &Arc<TenantRecord>,
        id: BranchId,
        lsn: Option<Lsn>,
    ) -> Result<()>;
}

/// Returns a record in which `request` has replaced the branch `name`.
pub async fn upgrade_branch(
    environment: &impl UpgradeEnvironment,
    tenant: Arc<TenantRecord>,
    name: &str,
    version: MajorVersion,
    request: ClientRequest,
) -> Result<Arc<TenantRecord>> {
    let id = tenant.resolve_live_branch(name, &request)?;
    if tenant.is_applied(request.operation) {
        return Ok(tenant);
    }
    let branch = tenant.get_live_branch(id)?;
    branch.check_unprotected()?;
    let current_version = tenant.get_postgres_version(branch);
    if version <= current_version {
        return Err(Error::new_invalid_value(format!(
            "branch {name:?} runs PostgreSQL {current_version}, and --postgres-version must be a later one"
        )));
    }
    let steps = Steps {
        environment,
        tenant: &tenant,
        id,
        version,
        request,
    };
    let upgrade = async {
        steps.rehearse_upgrade().await?;
        steps.replace_branch(name).await
    };
    let error = match upgrade.await {
        Ok(tenant) => return Ok(tenant),
        Err(error) => error,
    };
    // The promotion may have been applied without a response, or by another attempt of the request.
    let current = environment.get_current_tenant(&tenant.name).await?;
    if current.is_applied(request.operation) {
        return Ok(current);
    }
    // Another request, whose client was interrupted, may have replaced the branch or be rehearsing.
    let is_certain = current
        .get_branch(id)
        .is_ok_and(|it| it.name == name && !it.is_closed())
        && !current.has_upgrade_copy(id);
    let outcome = if is_certain {
        format!("branch {name:?} stays on PostgreSQL {current_version}")
    } else {
        format!("the upgrade of {name:?} is unconfirmed; `bunting branch show` has its version")
    };
    Err(Error::new(error.0.code, format!("{outcome}: {error}")))
}

struct Steps<'a, E> {
    environment: &'a E,
    /// From before the first step.
    tenant: &'a Arc<TenantRecord>,
    id: BranchId,
    version: MajorVersion,
    request: ClientRequest,
}

impl<E: UpgradeEnvironment> Steps<'_, E> {
    async fn rehearse_upgrade(&self) -> Result<()> {
        let environment = self.environment;
        // A start also converts unlogged tables, and gives the branch a log of its own.
        environment
            .check_compute(self.tenant, self.id, None)
            .await?;
        fences::schedule_fences(environment, &self.tenant.name).await?;
        let tenant = environment.get_current_tenant(&self.tenant.name).await?;
        let (copy, _) = environment.generate_branch_identity();
        let result = self
            .write_copy(&tenant, copy, REHEARSAL_DOWN_TIME_MAX)
            .await;
        self.discard_copy(copy, None).await;
        result.map(drop)
    }

    async fn replace_branch(&self, name: &str) -> Result<Arc<TenantRecord>> {
        let (environment, id, request) = (self.environment, self.id, self.request);
        fences::schedule_fences(environment, &self.tenant.name).await?;
        let expected_name = name.to_owned();
        let closure = environment.update_tenant(self.tenant, move |record| {
            record.check_preconditions(request.operation, &request.expected)?;
            let branch =
                record.find_expected_branch(&expected_name, Some(id), request.authority)?;
            branch.check_unprotected()?;
            if branch.is_promotion_pending {
                return Err(Refusal::Outdated);
            }
            record.renew_closure(id)
        });
        let closed = closure.await?;
        let branch = closed.get_branch(id)?;
        let (copy, _) = environment.generate_branch_identity();
        let mut fenced_generation = None;
        let result = {
            let steps = pin!(async {
                fences::fence_if_needed(environment, &closed, branch).await?;
                fenced_generation = Some(branch.writer_generation);
                let end_lsn = self.write_copy(&closed, copy, CLOSED_DOWN_TIME_MAX).await?;
                self.promote_copy(&closed, copy, end_lsn).await
            });
            match select(steps, pin!(self.renew_closure(&closed))).await {
                Either::Left((result, _)) => result,
                Either::Right((never, _)) => match never {},
            }
        };
        if result.is_err() {
            self.discard_copy(copy, fenced_generation).await;
        }
        result
    }

    async fn renew_closure(&self, closed: &Arc<TenantRecord>) -> Infallible {
        loop {
            self.environment.sleep_for(RENEWAL_INTERVAL).await;
            let (earlier, id) = (closed.clone(), self.id);
            let renewal = self.environment.update_tenant(closed, move |record| {
                if has_stayed_closed(&earlier, record, id) {
                    record.renew_closure(id)?;
                }
                Ok(())
            });
            // If the closure lapses, the promotion is refused.
            let _ = renewal.await;
        }
    }

    /// Runs step 3, and returns the end of the upgrade in the archived log of `copy`.
    async fn write_copy(
        &self,
        tenant: &Arc<TenantRecord>,
        copy: BranchId,
        down_time_max: Duration,
    ) -> Result<Lsn> {
        let (environment, branch) = (self.environment, tenant.get_live_branch(self.id)?);
        let head = logs::resolve_head(environment, tenant, branch).await?;
        let request = ResolveLsn {
            spec: tenant.build_branch_spec(branch),
            lsn: head.position.lsn,
        };
        let page_node = &tenant.page_shards[0].node;
        let start = call_with_down_time(
            environment,
            page_node,
            &request,
            INGEST_TIMEOUT,
            down_time_max,
        );
        let (start, ()) = futures::try_join!(
            async { Ok(start.await?) },
            logs::archive_head(environment, &head)
        )?;
        let now = environment.get_trusted_time();
        let now = now.unwrap_or_else(|| environment.get_wall_time());
        let upgrade = Upgrade {
            postgres_version: self.version,
            start_lsn: start.lsn,
            end_lsn: Lsn::MAX,
            commit_time: now.max(start.max_commit_time + Duration::from_micros(1)),
        };
        let new = self.plan_copy(tenant, branch, copy, start)?;
        let addition = environment.update_tenant(tenant, move |record| {
            record.add_upgrade_copy(new.clone(), upgrade, now + UPGRADE_TIMEOUT)
        });
        let tenant = addition.await?;
        let target = tenant.get_branch(copy)?;
        let request = WriteUpgrade {
            source: tenant.build_compute_spec(tenant.get_branch(self.id)?),
            log: tenant.build_log_spec(target),
            writer_generation: target.writer_generation,
            upgrade,
        };
        let host = &target.compute_host;
        let end_lsn =
            call_with_down_time(environment, host, &request, UPGRADE_TIMEOUT, down_time_max)
                .await?;
        let archive = async {
            let head = logs::resolve_head(environment, &tenant, target).await?;
            logs::archive_head(environment, &head).await
        };
        let check = environment.check_compute(&tenant, copy, Some(end_lsn));
        futures::try_join!(archive, check)?;
        Ok(end_lsn)
    }

    fn plan_copy(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
        id: BranchId,
        start: types::LogPoint,
    ) -> Result<NewBranch> {
        let topology = self.environment.get_topology();
        let topology = topology.require_version(tenant.get_postgres_version(branch))?;
        let topology = topology.require_version(self.version)?.avoid_silent_hosts();
        let own_host = topology.find_node(&branch.compute_host.name);
        let own_host = own_host.filter(|host| host.is_answering && host.accepts_work());
        let own_host = own_host.map(|host| host.record.node.clone());
        let topology = topology.restrict_to_home_zone(tenant.id);
        Ok(NewBranch {
            id,
            operation: OperationId(id.0),
            name: format!("upgrade-{id}"),
            created_at: self.environment.get_wall_time(),
            expires_at: None,
            source: Some(branch.id),
            parent: Some(branch.id),
            start,
            restored_time: None,
            log_configuration: topology.choose_log_configuration(id)?,
            compute_host: match own_host {
                Some(host) => host,
                None => topology.choose_compute_host(id)?.record.node.clone(),
            },
            password_seed: self.environment.generate_branch_identity().1,
            manager: Authority::Tenant,
        })
    }

    async fn promote_copy(
        &self,
        closed: &Arc<TenantRecord>,
        copy: BranchId,
        end_lsn: Lsn,
    ) -> Result<Arc<TenantRecord>> {
        let (environment, id, request) = (self.environment, self.id, self.request);
        let (head, ()) = futures::try_join!(
            logs::resolve_head(environment, closed, closed.get_branch(id)?),
            fences::schedule_fences(environment, &closed.name)
        )?;
        let base = format_replaced_name(&closed.get_branch(id)?.name, environment.get_wall_time());
        let (earlier, (_, seed)) = (closed.clone(), environment.generate_branch_identity());
        let head_lsn = head.position.lsn;
        let promotion = environment.write_names(closed, move |record| {
            record.apply_once(&request, Some(copy), |record| {
                if !has_stayed_closed(&earlier, record, id) {
                    return Err(Refusal::Overdue);
                }
                // An operator's command can start a compute on a closed branch.
                if record.get_branch(copy)?.start.lsn != head_lsn {
                    return Err(Refusal::Outdated);
                }
                let name = record.choose_free_name(&base);
                record.complete_upgrade(request.operation, [copy, id], end_lsn, &name, seed)
            })
        });
        let tenant = promotion.await?;
        environment.copy_working_set(&tenant, id, copy);
        Ok(tenant)
    }

    /// With `fenced_generation`, also reopens the branch. After a failure, maintenance does both later.
    async fn discard_copy(&self, copy: BranchId, fenced_generation: Option<u32>) {
        let (environment, id) = (self.environment, self.id);
        let now = environment.get_wall_time();
        let update = environment.update_tenant(self.tenant, move |record| {
            record.discard_upgrade_copy(copy, now);
            if let Some(generation) = fenced_generation {
                record.record_fence(id, generation);
            }
            Ok(())
        });
        let result = async {
            update.await?;
            fences::schedule_fences(environment, &self.tenant.name).await
        };
        if let Err(error) = result.await {
            tracing::warn!(%copy, %error, "cannot discard the copy of an upgrade");
        }
    }
}
