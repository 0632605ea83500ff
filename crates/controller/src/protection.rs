//! Protecting a branch, and resetting one to a copy of its parent.

use crate::{Controller, branches::describe_branch, format_version::require_format, maintenance};
use catalog::{Authority, ClientRequest, OperationId, Preconditions, Protection, Refusal};
use control_protocol::{
    ClusterView, Storage,
    clock::RequestClock,
    error::{Error, Result},
    fences,
    fork::{ForkRequest, Target},
    placement::compute_hash,
    promotion::{self, Promotion},
};
use std::time::Duration;
use types::FormatVersion;

/// The copy of a reset that is interrupted expires after this.
const UNUSED_COPY_LIFETIME: Duration = Duration::from_secs(3600);

/// Returns once a read-only branch can commit no write.
pub async fn set_protection(
    controller: &Controller,
    name: &str,
    branch_name: &str,
    protection: Protection,
    request: ClientRequest,
) -> Result<api::Branch> {
    require_format(controller, FormatVersion::V3, "a branch's protection")?;
    let tenant = controller.read_expected_tenant(name, &request).await?;
    let id = tenant.resolve_live_branch(branch_name, &request)?;
    let authority = request.authority;
    let update = maintenance::change_before_job(controller, name, |deadline| {
        let expected_name = branch_name.to_owned();
        controller.update_once(&tenant, request, Some(id), move |record| {
            record.find_expected_branch(&expected_name, Some(id), authority)?;
            deadline.check_attempt()?;
            record.set_protection(id, protection)
        })
    });
    let tenant = update.await?;
    let branch = tenant.get_branch(id)?;
    if branch.is_fence_pending() {
        fences::revoke_writer(controller, &tenant, id).await.map_err(|error| {
            Error::new_unavailable(format!(
                "the protection of {branch_name:?} is stored, but its compute keeps the previous mode until its log nodes answer: {error}"
            ))
        })?;
    }
    describe_branch(controller, &tenant, branch, authority)
}

pub struct Reset {
    pub branch_name: String,
    /// `None` selects the parent.
    pub source_name: Option<String>,
    pub target: Target,
    pub clock: RequestClock,
    pub request: ClientRequest,
}

/// Creates a copy, and promotes it in the write that deletes the replaced branch.
pub async fn reset_branch(
    controller: &std::sync::Arc<Controller>,
    name: &str,
    reset: Reset,
) -> Result<api::Reset> {
    require_format(controller, FormatVersion::V3, "a reset")?;
    let request = reset.request;
    let mut tenant = controller.read_expected_tenant(name, &request).await?;
    let copy_operation = OperationId(compute_hash(request.operation.0, "reset"));
    let copy_name = format!("reset-{:016x}", copy_operation.0);
    let mut expected = Preconditions {
        branch: None,
        ..request.expected
    };
    let mut replaced_id = None;
    if !tenant.is_applied(request.operation) {
        let branch =
            tenant.get_branch(tenant.resolve_live_branch(&reset.branch_name, &request)?)?;
        branch.check_unprotected()?;
        replaced_id = Some(branch.id);
        let source = match &reset.source_name {
            Some(name) => tenant.find_live_branch(name)?,
            None => tenant.find_reset_source(branch)?,
        };
        if source.id == branch.id {
            return Err(Error::new_invalid_value(format!(
                "branch {:?} cannot be reset to itself; use `bunting restore` and `bunting branch promote`",
                branch.name
            )));
        }
        // The copy enforces the limit of a token.
        if let (Target::Time(time), Authority::Tenant) = (reset.target, request.authority) {
            tenant.check_reset_time(branch, source.id, time)?;
        }
        let fork = ForkRequest {
            operation: copy_operation,
            source: source.name.clone(),
            name: Some(copy_name.clone()),
            target: reset.target,
            expires_at: Some(reset.clock.received_at + UNUSED_COPY_LIFETIME),
            clock: reset.clock,
            authority: request.authority,
            expected: Preconditions {
                branch: Some(source.id),
                ..expected
            },
        };
        tenant = crate::branches::create_copy(controller, name, &fork).await?;
        let cleanup_age = controller.get_retention().get_cleanup_age();
        controller
            .schedule_maintenance_after(name, cleanup_age)
            .await?;
    }
    expected.branch = tenant.find_created_branch(copy_operation).map(|it| it.id);
    expected.replaced_branch = replaced_id;
    let steps = Promotion {
        request: ClientRequest {
            expected,
            ..request
        },
        names: [copy_name, reset.branch_name],
        skips_sequences: true,
        reset_time: Some(controller.read_deletion_time().await),
    };
    let tenant = promotion::promote_branch(controller.as_ref(), tenant, steps).await?;
    let ids = tenant.find_promotion(request.operation);
    let ids = ids.or_else(|| tenant.find_recent_promotion(request.operation));
    let (copy, replaced) = ids.ok_or(Refusal::Outdated)?;
    let describe = |id| {
        describe_branch(
            controller,
            &tenant,
            tenant.get_branch(id)?,
            request.authority,
        )
    };
    Ok(api::Reset {
        branch: describe(copy)?,
        previous: describe(replaced)?,
    })
}
