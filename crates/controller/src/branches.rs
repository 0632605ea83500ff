//! Describing, deleting, recovering and promoting branches.

use crate::{Controller, maintenance, promotion};
use catalog::{
    Authority, BranchRecord, BranchState, ClientRequest, Protection, Refusal, TenantRecord,
};
use control_protocol::{
    ClusterView, Storage, computes,
    error::{Error, Result},
    fences,
    fork::{self, ForkRequest, Target},
    logs,
    placement::compute_hash,
    promotion::Promotion,
    records,
};
use futures::TryFutureExt;
use std::{net::SocketAddr, sync::Arc, time::Duration};
use types::Timestamp;
use types::names::{
    DEFAULT_DATABASE, INSTANT_SEPARATOR, OWNER_ROLE, POOLED_SUFFIX, REPLICA_SUFFIX,
};

/// After this, a branch's details report the archived position instead of the head.
const LATEST_INSTANT_TIMEOUT: Duration = Duration::from_secs(2);

/// The only source of URLs, so no response holds a password that `authority` does not cover.
pub fn describe_branch(
    controller: &Controller,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    authority: Authority,
) -> Result<api::Branch> {
    authority.check_branch(branch)?;
    let source = branch.source.and_then(|id| tenant.get_branch(id).ok());
    let start = tenant.iter_continued(branch).last().unwrap_or(branch).start;
    let last_commit = Some(start.max_commit_time).filter(|time| *time >= tenant.created_at);
    Ok(api::Branch {
        tenant: tenant.name.clone(),
        branch: branch.name.clone(),
        tenant_id: tenant.id.to_string(),
        branch_id: branch.id.to_string(),
        parent: source.map(|source| source.name.clone()),
        parent_id: branch.source.map(|id| id.to_string()),
        lsn: start.lsn.to_string(),
        url: build_url(controller, tenant, branch, ""),
        pooled_url: build_url(
            controller,
            tenant,
            branch,
            &format!("{INSTANT_SEPARATOR}{POOLED_SUFFIX}"),
        ),
        replica_url: build_url(
            controller,
            tenant,
            branch,
            &format!("{INSTANT_SEPARATOR}{REPLICA_SUFFIX}"),
        ),
        postgres_major_version: tenant.get_postgres_version(branch).into(),
        last_inherited_commit: last_commit.map(|time| time.to_string()),
        created_at: branch.created_at.to_string(),
        expires_at: branch.expires_at.map(|time| time.to_string()),
        is_protected: branch.protection != Protection::None,
        is_read_only: branch.protection == Protection::ReadOnly,
        lost_intervals: Vec::from_iter(branch.lost_intervals.iter().map(|interval| {
            api::LostInterval {
                start: interval.start.to_string(),
                end: interval.end.to_string(),
            }
        })),
        deleted_at: match branch.state {
            BranchState::Deleted { at } => Some(at.to_string()),
            _ => None,
        },
    })
}

/// Lists the live branches, or with `lists_deleted` the recoverable ones, oldest first. Omits
/// those that `authority` does not cover.
pub fn describe_branches(
    controller: &Controller,
    tenant: &TenantRecord,
    lists_deleted: bool,
    authority: Authority,
) -> api::BranchList {
    let is_listed = |branch: &&BranchRecord| match branch.state {
        BranchState::Live => !lists_deleted,
        BranchState::Deleted { .. } => lists_deleted && branch.is_recoverable(),
        BranchState::Purging { .. } => false,
    };
    let mut branches: Vec<_> = tenant.iter_branches().filter(is_listed).collect();
    branches.sort_by_key(|branch| branch.created_at);
    let branches = branches
        .into_iter()
        .filter_map(|branch| describe_branch(controller, tenant, branch, authority).ok());
    api::BranchList {
        branches: branches.collect(),
    }
}

/// The route is part of the user name, which every client and pooler can send.
fn build_url(
    controller: &Controller,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    suffix: &str,
) -> String {
    let addresses = controller.options.proxy_addresses.iter();
    let address = addresses.min_by_key(|address| compute_hash(tenant.id.0, address));
    let address = crate::dns::issue_address(controller, &tenant.name, &branch.name)
        .or(address.cloned())
        .expect("--proxy-address or --branch-domain is required");
    let is_loopback = address.starts_with("localhost:")
        || address
            .parse()
            .is_ok_and(|address: SocketAddr| address.ip().is_loopback());
    format!(
        "postgresql://{OWNER_ROLE}.{}.{}{suffix}:{}@{address}/{DEFAULT_DATABASE}{}",
        tenant.name,
        branch.name,
        tenant.derive_password(branch).0,
        if is_loopback { "" } else { "?sslmode=require" },
    )
}

pub async fn show_branch(
    controller: &Controller,
    name: &str,
    branch_name: &str,
    authority: Authority,
) -> Result<api::BranchDetails> {
    let now = controller.start_request_clock().await.received_at;
    let mut tenant = records::get_tenant_with_branch(controller, name, branch_name).await?;
    let (branch, (archived, compute, available_log_node_count)) = loop {
        let branch = tenant.find_managed_branch(branch_name, authority)?;
        let mut is_outdated = false;
        let find_latest = async {
            let head = logs::resolve_head(controller, &tenant, branch).await?;
            is_outdated = head.term.get_writer_generation() > branch.get_reserved_generation();
            logs::archive_head(controller, &head).await
        };
        let state = tokio::join!(
            tokio::time::timeout(LATEST_INSTANT_TIMEOUT, find_latest),
            computes::get_compute_across_pause(controller, &tenant, branch),
            logs::count_available_members(controller, &tenant, branch)
        );
        if !is_outdated {
            break (branch, state);
        }
        // The log shows a move, a promotion or a deletion that a cached record lacks.
        let outdated_version = tenant.version;
        tenant = controller.get_current_tenant(name).await?;
        if tenant.version == outdated_version {
            return Err(Refusal::Outdated.into());
        }
    };
    computes::refresh_passwords(controller, &tenant, vec![branch]).await;
    let latest = match archived {
        Ok(Ok(())) => Some(now),
        _ => logs::get_archived_end(controller, &tenant, branch)
            .await
            .ok()
            .map(|(_, latest)| latest),
    };
    let is_suspension_pending = compute.is_none()
        && !controller.get_topology().is_down(&branch.compute_host)
        && computes::is_suspension_pending(controller, &tenant, branch).await;
    let members = branch.log_configuration.iter_members();
    Ok(api::BranchDetails {
        is_suspension_pending,
        is_parked: branch.log_configuration.is_parked(),
        branch: describe_branch(controller, &tenant, branch, authority)?,
        earliest_restorable: controller
            .get_retention()
            .get_suggested_start(&tenant, now)
            .max(branch.history_start.time)
            .to_string(),
        latest_restorable: latest.map_or("unknown".to_owned(), |time| time.to_string()),
        log_nodes: members.map(|member| member.node.name.clone()).collect(),
        available_log_node_count,
        page_nodes: get_page_node_names(&tenant),
        standby_page_nodes: tenant
            .page_shards
            .iter()
            .filter_map(|shard| Some(shard.standby.as_ref()?.name.clone()))
            .collect(),
        compute,
    })
}

/// Returns a record that has the branch of `request.operation`.
pub async fn create_copy(
    controller: &Arc<Controller>,
    name: &str,
    request: &ForkRequest,
) -> Result<Arc<TenantRecord>> {
    if let Target::Time(time) = request.target
        && time <= request.clock.received_at
    {
        controller.wait_for_host_clocks(time).await;
    }
    let source_check =
        crate::tokens::check_tied_source(controller, name, &request.source, request.authority);
    Box::pin(source_check).await?;
    let placement = crate::late_placement::Placement::start(controller);
    let fork = fork::fork_branch(controller.as_ref(), name, request);
    let tenant = maintenance::change_expiry(controller, name, request.expires_at, fork).await?;
    let branch = tenant.find_created_branch(request.operation);
    placement
        .confirm_branch(controller, &tenant, branch.ok_or(Refusal::Outdated)?)
        .await?;
    Ok(tenant)
}

/// Returns once the branch is unreachable. A maintenance job completes a fence that fails.
pub async fn delete_branch(
    controller: &Controller,
    name: &str,
    branch_name: &str,
    request: ClientRequest,
) -> Result<api::Branch> {
    let tenant = controller.read_expected_tenant(name, &request).await?;
    let id = tenant.resolve_live_branch(branch_name, &request)?;
    let authority = request.authority;
    let now = controller.read_deletion_time().await;
    let cleanup_age = controller.get_retention().get_cleanup_age();
    controller
        .schedule_maintenance_after(name, cleanup_age)
        .await?;
    let update = maintenance::change_before_job(controller, name, |deadline| {
        let expected_name = branch_name.to_owned();
        controller.update_once(&tenant, request, Some(id), move |record| {
            record.find_expected_branch(&expected_name, Some(id), authority)?;
            deadline.check_attempt()?;
            record.delete_branch(id, now)
        })
    });
    let tenant = update.await?;
    if tenant.get_live_branch(id).is_err() {
        fences::revoke_writer(controller, &tenant, id).await.map_err(|error| {
                Error::new_unavailable(format!(
                    "branch {branch_name:?} is deleted, but stays reachable until its log nodes answer: {error}"
                ))
            })?;
    }
    describe_branch(controller, &tenant, tenant.get_branch(id)?, authority)
}

pub async fn undelete_branch(
    controller: &Controller,
    name: &str,
    branch_name: &str,
    new_name: String,
    request: ClientRequest,
) -> Result<api::Branch> {
    let tenant = controller.read_expected_tenant(name, &request).await?;
    let id = tenant.resolve_branch(request.operation, |record| {
        record.find_expected_deleted_branch(branch_name, request.expected.branch)
    })?;
    let authority = request.authority;
    let tenant = fences::release_name(controller, &tenant, branch_name).await?;
    let tenant = fences::release_name(controller, &tenant, &new_name).await?;
    let update = controller.update_once(&tenant, request, Some(id), move |record| {
        record.check_authority(id, authority)?;
        record.undelete_branch(id, &new_name)
    });
    let tenant = update.await.map_err(|error| match error {
        catalog::Error::Refused(Refusal::DuplicateBranch { .. }) => Error::new(
            api::ErrorCode::AlreadyExists,
            format!("{error}; choose another name with --name"),
        ),
        _ => error.into(),
    })?;
    describe_branch(controller, &tenant, tenant.get_branch(id)?, authority)
}

pub async fn set_expiry(
    controller: &Controller,
    name: &str,
    branch_name: &str,
    time: Option<Timestamp>,
    request: ClientRequest,
) -> Result<api::Branch> {
    let tenant = controller.read_expected_tenant(name, &request).await?;
    let id = tenant.resolve_live_branch(branch_name, &request)?;
    let (expected_name, authority) = (branch_name.to_owned(), request.authority);
    let update = controller.update_once(&tenant, request, Some(id), move |record| {
        record.find_expected_branch(&expected_name, Some(id), authority)?;
        record.set_expiry(id, time)
    });
    let tenant = maintenance::change_expiry(controller, name, time, update.err_into()).await?;
    describe_branch(controller, &tenant, tenant.get_branch(id)?, authority)
}

/// Returns once the URL of `replaced_name` reaches only the promoted branch.
pub async fn promote_branch(
    controller: &Controller,
    name: &str,
    promoted_name: String,
    replaced_name: String,
    skips_sequences: bool,
    request: ClientRequest,
) -> Result<api::Promotion> {
    if promoted_name == replaced_name {
        return Err(Error::new_invalid_value(format!(
            "branch {promoted_name:?} cannot replace itself"
        )));
    }
    let (operation, authority) = (request.operation, request.authority);
    let tenant = controller.read_expected_tenant(name, &request).await?;
    let steps = Promotion {
        request,
        names: [promoted_name, replaced_name],
        skips_sequences,
        reset_time: None,
    };
    let tenant = control_protocol::promotion::promote_branch(controller, tenant, steps).await?;
    let describe = |id| describe_branch(controller, &tenant, tenant.get_branch(id)?, authority);
    let Some((promoted, replaced)) = tenant.find_promotion(operation) else {
        // A later promotion of the same branch has superseded this one.
        let promotion = tenant.find_recent_promotion(operation);
        let (promoted, replaced) = promotion.ok_or(Refusal::Outdated)?;
        return Ok(api::Promotion {
            branch: describe(promoted)?,
            previous: describe(replaced)?,
            reset_sequences: None,
        });
    };
    let previous = describe(replaced)?;
    let completion = if skips_sequences {
        promotion::complete_promotion(controller, &tenant, promoted)
            .await
            .map(|_| None)
    } else {
        Box::pin(promotion::resets::complete_and_list_resets(
            controller, &tenant, promoted, replaced,
        ))
        .await
    };
    let reset_sequences = completion.map_err(|error| {
            Error::new_unavailable(format!(
                "the branch is promoted, but admits no client until its sequences are advanced, which the next connection retries: {error}"
            ))
        })?;
    Ok(api::Promotion {
        branch: describe(promoted)?,
        previous,
        reset_sequences,
    })
}

pub fn get_page_node_names(tenant: &TenantRecord) -> Vec<String> {
    tenant
        .page_shards
        .iter()
        .map(|shard| shard.node.name.clone())
        .collect()
}
