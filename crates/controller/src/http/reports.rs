//! Reads server logs, usage, audit records and a compute's statistics. Starts no compute.

use super::{
    Routes, State,
    access::Caller,
    audit::{AUDIT_FORMAT, STORE_TIMEOUT, format_audit_key, format_audit_prefix},
    error::HttpResult,
    extract::{BranchPath, Parameters, TenantPath},
};
use crate::{Controller, purge::OBJECT_PREFIXES};
use axum::{Extension, Json};
use catalog::{BranchState, TenantRecord};
use control_protocol::{
    Storage, assignments,
    calls::{call_across_pause, call_while_up},
    error::{Error, Result},
    logs,
    records::{get_available_tenant, map_branches},
};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream::BoxStream};
use object_client::ObjectInfo;
use rpc::page::GetLogicalSize;
use serde::de::DeserializeOwned;
use std::{sync::Arc, time::Duration};
use types::{
    BranchId, Timestamp,
    envelope::Format,
    reports::{self, HourlyUsage, ServerLogBatch, format_time_key, truncate_to_hour},
};
use utoipa_axum::routes;

const DEFAULT_TAIL: usize = 200;
const AUDIT_RECORD_COUNT_MAX: usize = 1000;
const CONCURRENT_READS_MAX: usize = 32;
/// For all of a tenant's branches together.
const SIZE_TIMEOUT: Duration = Duration::from_secs(20);

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(read_server_log))
        .routes(routes!(read_statistics))
        .routes(routes!(read_usage))
        .routes(routes!(read_audit_log))
}

/// Returns the start and the end of a period.
fn parse_period(since: &Option<String>, until: &Option<String>) -> Result<(Timestamp, Timestamp)> {
    let now = Timestamp::now();
    let parse_bound = |text: &Option<String>, default| {
        text.as_ref().map_or(Ok(default), |text| {
            api::time::parse_time(text, now).map_err(Error)
        })
    };
    let (since, until) = (
        parse_bound(since, Timestamp::ZERO)?,
        parse_bound(until, Timestamp(i64::MAX))?,
    );
    if since > until {
        return Err(Error::new_invalid_value(format!(
            "since ({since}) is after until ({until})"
        )));
    }
    Ok((since, until))
}

fn check_tail(query: &api::TailQuery, maximum: usize) -> Result<usize> {
    let tail = query.tail.unwrap_or(DEFAULT_TAIL);
    if !(1..=maximum).contains(&tail) {
        return Err(Error::new_invalid_value(format!(
            "tail is {tail}; expected 1 to {maximum}"
        )));
    }
    Ok(tail)
}

async fn list_objects(
    controller: &Controller,
    prefix: &str,
    start_after: Option<&str>,
    limit: usize,
) -> Result<Vec<ObjectInfo>> {
    let objects = controller.node.objects.with_timeout(STORE_TIMEOUT);
    objects
        .list_page(prefix, start_after, limit)
        .await
        .map_err(Error::new_unavailable)
}

/// Yields `None` for an object that was deleted after `listing`.
fn read_objects<T: DeserializeOwned + Send + 'static>(
    controller: &Controller,
    listing: Vec<ObjectInfo>,
    format: &'static Format,
) -> BoxStream<'static, Result<Option<T>>> {
    let objects = controller.node.objects.with_timeout(STORE_TIMEOUT);
    futures::stream::iter(listing)
        .map(move |info| {
            let objects = objects.clone();
            async move {
                let object = objects
                    .get_object(&info.key)
                    .await
                    .map_err(Error::new_unavailable)?;
                object
                    .map(|object| format.decode(&object.bytes))
                    .transpose()
                    .map_err(|error| {
                        Error::new(api::ErrorCode::Internal, format!("{}: {error}", info.key))
                    })
            }
        })
        .buffered(CONCURRENT_READS_MAX)
        .boxed()
}

/// Read the end of a branch's PostgreSQL log
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/compute/logs",
    params(BranchPath, api::TailQuery), responses((status = OK, body = api::ServerLog)))]
async fn read_server_log(
    controller: State,
    Extension(caller): Extension<Caller>,
    path: BranchPath,
    Parameters(query): Parameters<api::TailQuery>,
) -> HttpResult<Json<api::ServerLog>> {
    let (since, until) = parse_period(&query.since, &query.until)?;
    let tail = check_tail(&query, api::LOG_LINE_COUNT_MAX)?;
    let tenant = controller.get_current_tenant(&path.tenant).await?;
    let branch = tenant.find_managed_branch(&path.branch, caller.get_authority())?;
    let prefix = reports::format_server_log_prefix(tenant.get_key(branch));
    let mut listing = list_objects(
        &controller,
        &prefix,
        Some(&format_time_key(&prefix, since)),
        usize::MAX,
    )
    .await?;
    listing.reverse();
    let mut batches =
        read_objects::<ServerLogBatch>(&controller, listing, &reports::SERVER_LOG_FORMAT);
    let mut lines = Vec::new();
    while lines.len() < tail
        && let Some(batch) = batches.try_next().await?
    {
        lines.extend(
            batch
                .into_iter()
                .flatten()
                .filter(|(time, _)| since < *time && *time < until),
        );
    }
    lines.sort_unstable();
    let lines = lines
        .drain(lines.len().saturating_sub(tail)..)
        .map(|(time, text)| api::LogLine {
            time: time.to_string(),
            text,
        })
        .collect();
    Ok(Json(api::ServerLog { lines }))
}

/// A failure leaves a size unknown, so that the metered usage needs only the object store.
async fn measure_branches(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
) -> Result<Vec<api::BranchSize>> {
    let deadline = tokio::time::Instant::now() + SIZE_TIMEOUT;
    let branches = Vec::from_iter(
        tenant
            .iter_branches()
            .filter(|branch| !tenant.is_deleted && branch.state == BranchState::Live),
    );
    let results = map_branches(branches.into_iter(), async |branch| {
        let size = assignments::run_with_failover(controller, tenant.clone(), None, |tenant| {
            read_logical_size(controller, tenant, branch.id)
        });
        let result = tokio::time::timeout_at(deadline, size)
            .await
            .unwrap_or_else(|error| Err(Error::new_unavailable(error)));
        if let Err(error) = &result {
            tracing::warn!(key = %tenant.get_key(branch), %error, "cannot read the logical size");
        }
        Ok(api::BranchSize {
            branch: branch.name.clone(),
            logical_bytes: result.ok(),
        })
    });
    let mut sizes = results.await.into_iter().collect::<Result<Vec<_>>>()?;
    sizes.sort_unstable_by(|left, right| left.branch.cmp(&right.branch));
    Ok(sizes)
}

async fn read_logical_size(
    controller: &Controller,
    tenant: Arc<TenantRecord>,
    branch: BranchId,
) -> Result<u64> {
    let branch = tenant.get_branch(branch)?;
    let head = logs::resolve_head(controller, &tenant, branch).await?;
    let request = GetLogicalSize {
        spec: tenant.build_branch_spec(branch),
        lsn: head.position.lsn,
    };
    Ok(call_while_up(
        controller,
        &tenant.page_shards[0].node,
        &request,
        SIZE_TIMEOUT,
    )
    .await?)
}

/// Follows a compute that moves during the call, but causes no failover.
async fn read_compute_statistics(
    controller: &Controller,
    mut tenant: Arc<TenantRecord>,
    id: BranchId,
) -> Result<Option<api::ComputeStatistics>> {
    loop {
        let branch = tenant.get_live_branch(id)?;
        let request = rpc::statistics::GetComputeStatistics {
            key: tenant.get_key(branch),
        };
        let result = call_across_pause(controller, &tenant, branch, &request, SIZE_TIMEOUT).await;
        if !matches!(result, Ok(Some(_))) {
            let latest = get_available_tenant(controller, &tenant.name, Duration::ZERO).await?;
            if latest.get_live_branch(id)?.compute_host != branch.compute_host {
                tenant = latest;
                continue;
            }
        }
        return Ok(result?);
    }
}

/// Show a branch's size, and what its compute is doing
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/compute/statistics",
    params(BranchPath), responses((status = OK, body = api::BranchStatistics)))]
async fn read_statistics(
    controller: State,
    path: BranchPath,
) -> HttpResult<Json<api::BranchStatistics>> {
    let tenant = controller.get_current_tenant(&path.tenant).await?;
    let branch = tenant.find_live_branch(&path.branch)?;
    let (size, compute) = tokio::join!(
        tokio::time::timeout(
            SIZE_TIMEOUT,
            read_logical_size(&controller, tenant.clone(), branch.id)
        ),
        read_compute_statistics(&controller, tenant.clone(), branch.id)
    );
    Ok(Json(api::BranchStatistics {
        logical_bytes: size.ok().and_then(Result::ok),
        compute: compute?,
    }))
}

/// Show a tenant's compute time and log volume in a period, and its logical and stored bytes
#[utoipa::path(get, path = "/v1/tenants/{tenant}/usage", params(TenantPath, api::UsageQuery),
    responses((status = OK, body = api::TenantUsage)))]
async fn read_usage(
    controller: State,
    Extension(caller): Extension<Caller>,
    path: TenantPath,
    Parameters(query): Parameters<api::UsageQuery>,
) -> HttpResult<Json<api::TenantUsage>> {
    let (since, until) = parse_period(&query.since, &query.until)?;
    let tenant = match controller.get_current_tenant(&path.tenant).await {
        Err(error) if error.0.code == api::ErrorCode::NotFound && caller == Caller::Operator => {
            let deleted = controller.catalog.read_unfinished_deletion(&path.tenant);
            // The purge of an unrecoverable tenant may erase usage during the read.
            deleted
                .await?
                .filter(|tenant| tenant.recoverable_since.is_some())
                .ok_or(error)?
        }
        result => result?,
    };
    let (since, until) = (
        truncate_to_hour(since.max(tenant.created_at)),
        truncate_to_hour(until),
    );
    let prefix = reports::format_usage_prefix(tenant.id);
    let mut listing = list_objects(
        &controller,
        &prefix,
        Some(&format_time_key(&prefix, since)),
        usize::MAX,
    )
    .await?;
    let end_key = format_time_key(&prefix, until);
    listing.retain(|object| object.key < end_key);
    let hours: Vec<Option<HourlyUsage>> =
        read_objects(&controller, listing, &reports::USAGE_FORMAT)
            .try_collect()
            .await?;
    let prefixes = OBJECT_PREFIXES.map(|prefix| format!("{prefix}/{}/", tenant.id));
    let stored = try_join_all(
        prefixes
            .iter()
            .map(|prefix| list_objects(&controller, prefix, None, usize::MAX)),
    )
    .await?;
    let branches = measure_branches(&controller, &tenant).await?;
    Ok(Json(api::TenantUsage {
        since: since.to_string(),
        until: query.until.map(|_| until.to_string()),
        compute_seconds: reports::sum_compute_time(hours.iter().flatten()).as_secs_f64(),
        log_bytes: hours.iter().flatten().map(|hour| hour.log_bytes).sum(),
        stored_bytes: stored.iter().flatten().map(|object| object.size).sum(),
        logical_bytes: branches.iter().map(|branch| branch.logical_bytes).sum(),
        branches,
    }))
}

/// List the latest requests to change a tenant
#[utoipa::path(get, path = "/v1/tenants/{tenant}/audit", params(TenantPath, api::TailQuery),
    responses((status = OK, body = api::AuditLog)))]
async fn read_audit_log(
    controller: State,
    Extension(caller): Extension<Caller>,
    path: TenantPath,
    Parameters(query): Parameters<api::TailQuery>,
) -> HttpResult<Json<api::AuditLog>> {
    let (mut since, until) = parse_period(&query.since, &query.until)?;
    let (name, tail) = (&path.tenant, check_tail(&query, AUDIT_RECORD_COUNT_MAX)?);
    if caller != Caller::Operator {
        // Earlier records belong to previous tenants of this name.
        since = since.max(controller.get_current_tenant(name).await?.created_at);
    }
    let start_key = format_audit_key(name, Timestamp(until.0 - 1));
    let mut listing = list_objects(
        &controller,
        &format_audit_prefix(name),
        Some(&start_key),
        tail,
    )
    .await?;
    let end_key = format_audit_key(name, since);
    listing.retain(|object| object.key < end_key);
    let records: Vec<Option<api::AuditRecord>> = read_objects(&controller, listing, &AUDIT_FORMAT)
        .try_collect()
        .await?;
    Ok(Json(api::AuditLog {
        records: records.into_iter().flatten().rev().collect(),
    }))
}
