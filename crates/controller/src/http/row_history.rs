//! The committed versions of one row.

use super::{
    Routes, State,
    access::Caller,
    diff::{Permit, check_sql_names},
    error::HttpResult,
    extract::{Body, BranchPath},
    history::check_range,
};
use crate::{
    Controller, changes::QUERY_TIMEOUT, format_version::require_format,
    history_leases::HistoryLease,
};
use api::{ErrorCode, RowChangeKind, time::parse_time};
use axum::{Extension, Json};
use catalog::{BranchRecord, TenantRecord};
use control_protocol::{
    ClusterView, Storage, assignments,
    calls::call_while_up,
    error::{Error, Result},
    fork, logs,
};
use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use pg_session::Session;
use row_history::{History, Pages, Query, Services, Value};
use rpc::ingress::ServiceSetup;
use std::{ops::RangeInclusive, sync::Arc, time::Duration};
use types::{
    BranchId, FormatVersion, LogPoint, Lsn, NodeAddress, Timestamp, names::DEFAULT_DATABASE,
};
use utoipa_axum::routes;

const VERSION_COUNT_DEFAULT: usize = 100;
const VERSION_COUNTS: RangeInclusive<usize> = 1..=10_000;
/// PostgreSQL's limit for an index.
const KEY_COLUMN_COUNTS: RangeInclusive<usize> = 1..=32;

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_row_history))
}

struct BranchServices<'a> {
    controller: &'a Controller,
    tenant: &'a Arc<TenantRecord>,
    branch: BranchId,
    setup: ServiceSetup,
}

impl Services for BranchServices<'_> {
    fn call_page_node<'a, R: rpc::Request>(
        &'a self,
        node: &'a NodeAddress,
        request: R,
    ) -> BoxFuture<'a, row_history::Result<R::Response>> {
        let call =
            async move { call_while_up(self.controller, node, &request, QUERY_TIMEOUT).await };
        call.map_err(|error| Error::from(error).0).boxed()
    }

    fn open_snapshot(&self, lsn: Lsn) -> BoxFuture<'_, row_history::Result<Session>> {
        let start = move || {
            (self.controller).open_snapshot_database(self.tenant, self.branch, lsn, &self.setup)
        };
        let open = async move {
            let database = match start().await {
                // The first attempt has waited for the detection of a failed host, which the second avoids.
                Err(error) if error.0.code == ErrorCode::Unavailable => start().await,
                result => result,
            };
            database?.open_session().await
        };
        open.map_err(|error| error.0).boxed()
    }
}

/// List the committed versions of the row with a key, each with its commit and its session
#[utoipa::path(post, path = "/v1/tenants/{tenant}/branches/{branch}/row-history", params(BranchPath),
    request_body = api::GetRowHistory, responses((status = OK, body = api::RowHistory)))]
async fn get_row_history(
    controller: State,
    Extension(caller): Extension<Caller>,
    path: BranchPath,
    Body(body): Body<api::GetRowHistory>,
) -> HttpResult<Json<api::RowHistory>> {
    require_format(&controller, FormatVersion::V3, "a row's history")?;
    let database = body.database.as_deref().unwrap_or(DEFAULT_DATABASE);
    check_sql_names(database, [&body.table])?;
    check_range(
        "the number of key columns",
        body.key.len(),
        KEY_COLUMN_COUNTS,
    )?;
    if body.key.values().any(|text| text.contains('\0')) {
        return Err(Error::new_invalid_value("a key cannot have a NUL character").into());
    }
    let limit = body.limit.unwrap_or(VERSION_COUNT_DEFAULT);
    let version_count_max = check_range("limit", limit, VERSION_COUNTS)?;
    let tenant = controller.get_current_tenant(&path.tenant).await?;
    let _permit = Permit::acquire(tenant.id)?;
    let lease = HistoryLease::acquire(&controller, tenant.id).await;
    let read = |tenant: Arc<TenantRecord>| {
        let (controller, body, name, caller) = (&*controller, &body, &path.branch, &caller);
        async move {
            let branch = tenant.find_managed_branch(name, caller.get_authority())?;
            let head_lsn = logs::resolve_head(&**controller, &tenant, branch)
                .await?
                .position
                .lsn;
            let (floor, end_lsn) = controller
                .resolve_period(&tenant, branch, head_lsn, body)
                .await?;
            let services = BranchServices {
                controller,
                tenant: &tenant,
                branch: branch.id,
                setup: ServiceSetup {
                    database: database.to_owned(),
                    statements: row_history::SETUP_STATEMENTS.to_owned(),
                },
            };
            let pages = Pages {
                services: &services,
                spec: tenant.build_branch_spec(branch),
                head_lsn,
            };
            let query = Query {
                table: body.table.clone(),
                key: body.key.clone().into_iter().collect(),
                floor,
                end_lsn,
                version_count_max,
            };
            Ok(row_history::read_history(&pages, &query).boxed().await?)
        }
    };
    let history = assignments::run_with_failover(controller.as_ref(), tenant, None, read).await?;
    drop(lease);
    let response = describe_history(path, database, history);
    if response.versions.is_empty() && response.earlier_row.is_none() && body.before.is_none() {
        return Err(refuse_unknown_key(&response).into());
    }
    Ok(Json(response))
}

impl Controller {
    /// Returns the position after which the search starts, with the start of its period, and where it ends.
    async fn resolve_period(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
        head_lsn: Lsn,
        body: &api::GetRowHistory,
    ) -> Result<(LogPoint, Lsn)> {
        let texts = Vec::from_iter(
            [&body.since, &body.until]
                .into_iter()
                .flatten()
                .map(|it| &**it),
        );
        let now = self.start_clock_for(&texts).await?.received_at;
        let parse = |text: &Option<String>| text.as_ref().map(|it| parse_time(it, now)).transpose();
        let (since, until) = (parse(&body.since)?, parse(&body.until)?);
        let retention = self.get_retention();
        let start = retention.get_start(tenant, now);
        match (since, until) {
            (Some(since), Some(until)) if since > until => {
                return Err(Error::new_invalid_value(format!(
                    "since ({since}) is after until ({until})"
                )));
            }
            (_, Some(until)) if until < start => {
                return Err(retention.refuse_early_time(tenant, until, now));
            }
            (_, Some(until)) if until < branch.history_start.time => {
                let start = branch.history_start.time;
                return Err(catalog::Refusal::HiddenHistory { start }.into());
            }
            _ => {}
        }
        super::upgrade::check_upgrade_boundary(tenant, branch, "a row's history", |upgrade| {
            since
                .or(until)
                .is_some_and(|time| time < upgrade.commit_time)
        })?;
        let upgrade_time = branch.upgrade.map(|upgrade| upgrade.commit_time);
        let start = start.max(branch.history_start.time);
        let start = start.max(upgrade_time.unwrap_or(start));
        let find_cut = |time: Timestamp| {
            let segment = tenant.find_segment(branch, time);
            let through_lsn = segment.end.unwrap_or(head_lsn);
            fork::find_cut(
                self,
                tenant,
                segment.branch,
                time,
                through_lsn,
                QUERY_TIMEOUT,
            )
        };
        let since = since.unwrap_or(start).clamp(start, now.max(start));
        let mut floor = find_cut(since).await?;
        floor.max_commit_time = since;
        let mut end_lsn = match until {
            Some(until) => find_cut(until).await?.lsn,
            None => head_lsn,
        };
        if let Some(text) = &body.before {
            end_lsn = end_lsn.min(text.parse().map_err(Error::new_invalid_value)?);
        }
        Ok((floor, end_lsn.max(floor.lsn)))
    }
}

fn refuse_unknown_key(history: &api::RowHistory) -> Error {
    let api::RowHistory {
        table,
        condition,
        since,
        ..
    } = history;
    let mut message = format!("no row of {table} has had {condition} since {since}");
    message.extend(history.note.as_ref().map(|note| format!("; {note}")));
    message.extend(history.next_before.as_ref().map(|lsn| {
        format!(
            "; continue with --before {lsn}, or add --until with a time at which the row existed"
        )
    }));
    Error::new(ErrorCode::NotFound, message)
}

fn describe_history(path: BranchPath, database: &str, history: History) -> api::RowHistory {
    let mut columns = Vec::new();
    let mut describe_row = |values: &Vec<Value>| {
        let pairs = values.iter().map(|value| {
            if !columns.contains(&value.column_name) {
                columns.push(value.column_name.clone());
            }
            (value.column_name.clone(), value.text.clone())
        });
        pairs.collect()
    };
    let versions = Vec::from_iter(history.versions.iter().map(|version| api::RowVersion {
        committed_at: version.commit.time.to_string(),
        restore_at: (version.commit.time - Duration::from_micros(1)).to_string(),
        commit: version.commit.after.to_string(),
        change: match (&version.old_row, &version.new_row) {
            (None, _) => RowChangeKind::Insert,
            (_, None) => RowChangeKind::Delete,
            _ => RowChangeKind::Update,
        },
        role: version.commit.role.clone(),
        application_name: version.commit.application_name.clone(),
        row: version.new_row.as_ref().map(&mut describe_row),
        old_values: describe_row(match (&version.old_row, &version.new_row) {
            (Some(deleted), None) => deleted,
            _ => &version.replaced_values,
        }),
        changed_columns: version.changed_columns.clone(),
    }));
    let earlier_row = history
        .versions
        .last()
        .map_or(&history.last_row, |it| &it.old_row);
    let earlier_row = earlier_row.as_ref().map(describe_row);
    let (next_lsn, note) = history
        .truncation
        .map_or((None, None), |it| (it.next_end_lsn, it.reason));
    api::RowHistory {
        tenant: path.tenant,
        branch: path.branch,
        database: database.to_owned(),
        table: history.table,
        condition: history.condition,
        columns,
        versions,
        earlier_row,
        since: history.since.to_string(),
        next_before: next_lsn.map(|lsn| lsn.to_string()),
        note,
    }
}
