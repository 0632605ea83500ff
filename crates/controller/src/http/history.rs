//! A branch's events and write activity, which the page service derives from the log.

mod events;

use super::{
    Routes, State,
    access::Caller,
    error::HttpResult,
    extract::{BranchPath, Parameters},
};
use crate::{Controller, format_version::require_format};
use api::time::parse_time;
use axum::{Extension, Json};
use catalog::TenantRecord;
use control_protocol::{
    ClusterView, Storage, assignments,
    calls::call_while_up,
    error::{Error, Result},
    logs,
};
use events::describe_page;
use rpc::lineage::{GetActivity, ListEvents};
use std::{ops::RangeInclusive, sync::Arc, time::Duration};
use types::history::{EventFilter, EventPage};
use types::{BranchId, CLOCK_SKEW_MAX, FormatVersion, Lsn, Timestamp};
use utoipa_axum::routes;

const EVENT_COUNT_DEFAULT: usize = 100;
const EVENT_COUNTS: RangeInclusive<usize> = 1..=10_000;
const INTERVAL_COUNT_DEFAULT: u32 = 200;
const INTERVAL_COUNTS: RangeInclusive<u32> = 1..=2000;
/// A request that waits for a log quorum or a page node can outlast the margin of cleanup.
const ATTEMPT_COUNT_MAX: usize = 3;
const QUERY_TIMEOUT: Duration = Duration::from_secs(60);

pub fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_history))
        .routes(routes!(get_activity))
}

/// The log and the period that a query covers.
struct Scope {
    tenant: Arc<TenantRecord>,
    branch: BranchId,
    through_lsn: Lsn,
    since: Timestamp,
    until: Timestamp,
}

impl Controller {
    async fn may_have_cleaned_up(&self, time: Timestamp) -> bool {
        let now = self.start_request_clock().await.received_at;
        time < now - self.get_retention().get_cleanup_age()
    }

    /// Covers every commit that was acknowledged before the call. Starts no compute.
    async fn resolve_scope(
        &self,
        caller: &Caller,
        path: &BranchPath,
        since: Option<&str>,
        until: Option<&str>,
    ) -> Result<Scope> {
        let now = self.start_request_clock().await.received_at;
        let parse = |text: Option<&str>| text.map(|text| parse_time(text, now)).transpose();
        let (since, until) = (parse(since)?, parse(until)?);
        if let (Some(since), Some(until)) = (since, until)
            && since > until
        {
            return Err(Error::new_invalid_value(format!(
                "since ({since}) is after until ({until})"
            )));
        }
        let tenant = self.get_current_tenant(&path.tenant).await?;
        let branch = tenant.find_managed_branch(&path.branch, caller.get_authority())?;
        let start = self.get_retention().get_start(&tenant, now);
        let start = start.max(branch.history_start.time);
        let until = until.unwrap_or(Timestamp::MAX).min(now + CLOCK_SKEW_MAX);
        Ok(Scope {
            tenant: tenant.clone(),
            branch: branch.id,
            through_lsn: logs::resolve_head(self, &tenant, branch)
                .await?
                .position
                .lsn,
            since: since.unwrap_or(start).max(start),
            until,
        })
    }
}

pub fn check_range<T: PartialOrd + std::fmt::Debug>(
    name: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<T> {
    if range.contains(&value) {
        Ok(value)
    } else {
        Err(Error::new_invalid_value(format!(
            "{name} is {value:?}, expected {:?} to {:?}",
            range.start(),
            range.end()
        )))
    }
}

/// List schema changes, truncations, and unusually large deletes and updates
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/history", params(BranchPath, api::ListHistory),
    responses((status = OK, body = api::History)))]
async fn list_history(
    controller: State,
    Extension(caller): Extension<Caller>,
    path: BranchPath,
    Parameters(parameters): Parameters<api::ListHistory>,
) -> HttpResult<Json<api::History>> {
    let event_count_max = check_range(
        "limit",
        parameters.limit.unwrap_or(EVENT_COUNT_DEFAULT),
        EVENT_COUNTS,
    )?;
    if parameters.role.is_some() || parameters.application.is_some() {
        require_format(
            &controller,
            FormatVersion::V3,
            "a filter by role or application",
        )?;
    }
    let list_scope = async |scope: Scope| {
        let filter = EventFilter {
            since: scope.since,
            until: scope.until,
            table: (parameters.table.clone()).filter(|text| !text.trim().is_empty()),
            search: (parameters.search.clone()).filter(|text| !text.trim().is_empty()),
            role: parameters.role.clone(),
            application_name: parameters.application.clone(),
            lists_all_commits: parameters.all_commits.unwrap_or(false),
            event_count_max,
        };
        let list = |tenant| list_events(&controller, tenant, &scope, filter.clone());
        assignments::run_with_failover(controller.as_ref(), scope.tenant.clone(), None, list).await
    };
    let mut attempt_count = 0;
    let (since, page) = loop {
        if attempt_count == ATTEMPT_COUNT_MAX {
            let message = "cleanup has removed the start of the period during each search; repeat the request with a later `since`";
            return Err(Error::new_unavailable(message).into());
        }
        attempt_count += 1;
        let (since, until) = (parameters.since.as_deref(), parameters.until.as_deref());
        let scope = (controller.resolve_scope(&caller, &path, since, until)).await?;
        let since = scope.since;
        match list_scope(scope).await {
            Err(error)
                if error.0.code == api::ErrorCode::TimeOutOfRange
                    && controller.may_have_cleaned_up(since).await => {}
            result => break (since, result?),
        }
    };
    let next_until = page.next_until.map(|time| time.to_string());
    let (events, actions) = describe_page(&path.branch, page);
    Ok(Json(api::History {
        tenant: path.tenant,
        branch: path.branch,
        since: since.to_string(),
        events,
        actions,
        next_until,
    }))
}

/// Lists each side of an upgrade by itself, because names are looked up in the latest catalogs.
async fn list_events(
    controller: &Controller,
    tenant: Arc<TenantRecord>,
    scope: &Scope,
    mut filter: EventFilter,
) -> Result<EventPage> {
    let branch = tenant.get_branch(scope.branch)?;
    let mut request = ListEvents {
        spec: tenant.build_branch_spec(branch),
        through_lsn: scope.through_lsn,
        filter: filter.clone(),
    };
    let send_request = async |request: &ListEvents| {
        let node = &request.spec.page_shards[0].node;
        call_while_up(controller, node, request, QUERY_TIMEOUT).await
    };
    // The upgrade in the lineage, and the ancestor that has the catalogs before it.
    let earlier_part = tenant.find_upgrade_source(branch);
    let Some((upgrade, source)) = earlier_part.filter(|it| filter.since <= it.0.commit_time) else {
        return Ok(send_request(&request).await?);
    };
    let mut page = EventPage::default();
    if filter.until > upgrade.commit_time {
        request.filter.since = upgrade.commit_time + Duration::from_micros(1);
        page = send_request(&request).await?;
    }
    filter.until = filter.until.min(upgrade.commit_time);
    filter.event_count_max = filter.event_count_max.saturating_sub(page.events.len());
    if page.next_until.is_some() || filter.event_count_max == 0 {
        page.next_until.get_or_insert(filter.until);
        return Ok(page);
    }
    let request = ListEvents {
        spec: tenant.build_branch_spec(source),
        through_lsn: upgrade.start_lsn,
        filter,
    };
    let mut earlier = send_request(&request).await?;
    let events = earlier.events.iter_mut();
    for index in events.filter_map(|event| event.action_index.as_mut()) {
        *index += page.actions.len();
    }
    page.events.extend(earlier.events);
    page.actions.extend(earlier.actions);
    page.next_until = earlier.next_until;
    Ok(page)
}

/// Count commits and changed rows over time
#[utoipa::path(get, path = "/v1/tenants/{tenant}/branches/{branch}/activity", params(BranchPath, api::GetActivity),
    responses((status = OK, body = api::Activity)))]
async fn get_activity(
    controller: State,
    Extension(caller): Extension<Caller>,
    path: BranchPath,
    Parameters(parameters): Parameters<api::GetActivity>,
) -> HttpResult<Json<api::Activity>> {
    let interval_count_max = check_range(
        "intervals",
        parameters.intervals.unwrap_or(INTERVAL_COUNT_DEFAULT),
        INTERVAL_COUNTS,
    )?;
    let received_at = controller.start_request_clock().await.received_at;
    let scope = controller.resolve_scope(
        &caller,
        &path,
        parameters.since.as_deref(),
        parameters.until.as_deref(),
    );
    let Scope {
        tenant,
        branch,
        through_lsn,
        since,
        until,
    } = scope.await?;
    let until = until.min(received_at).max(since);
    let controller = controller.as_ref();
    let query = |tenant: Arc<TenantRecord>| async move {
        let request = GetActivity {
            spec: tenant.build_branch_spec(tenant.get_branch(branch)?),
            through_lsn,
            since,
            until,
            interval_count_max,
        };
        let node = &tenant.page_shards[0].node;
        Ok(call_while_up(controller, node, &request, QUERY_TIMEOUT).await?)
    };
    let activity = assignments::run_with_failover(controller, tenant, None, query).await?;
    let intervals = activity
        .intervals
        .into_iter()
        .map(|(start, counts)| api::ActivityInterval {
            start: start.to_string(),
            commit_count: counts.commit_count,
            inserted_row_count: counts.inserted_row_count,
            updated_row_count: counts.updated_row_count,
            deleted_row_count: counts.deleted_row_count,
        });
    Ok(Json(api::Activity {
        since: since.to_string(),
        until: until.to_string(),
        interval_seconds: activity.interval_seconds,
        intervals: intervals.collect(),
    }))
}
