//! The reversal of commits.

use super::{
    Routes, State,
    diff::{check_sql_names, stream_job},
    error::HttpResult,
    extract::{Body, Idempotency, TenantPath, check_branch_name},
};
use crate::{Controller, history_leases::HistoryLease, jobs::JobContext};
use api::time::parse_time;
use axum::response::Response;
use catalog::{Authority, HistoryStart, Refusal, TenantRecord};
use control_protocol::ClusterView;
use control_protocol::error::{Error, Result};
use rpc::ingress::ServiceSetup;
use std::{sync::Arc, time::Duration};
use types::changes::{CommitSelection, SessionFilter};
use types::names::DEFAULT_DATABASE;
use types::{BranchId, CLOCK_SKEW_MAX, FormatVersion, Lsn, Timestamp};
use undo_worker::messages::{Options, Task, UndoTask};
use utoipa_axum::routes;

const LEDGER_READ_TIMEOUT: Duration = Duration::from_secs(60);

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(undo_commits))
}

/// Reverse some commits and keep all others, or report what that would do
#[utoipa::path(post, path = "/v1/tenants/{tenant}/undo", params(TenantPath, api::Preconditions), request_body = api::Undo,
    responses((status = OK, body = api::UndoEntry, content_type = "application/x-ndjson")))]
async fn undo_commits(
    controller: State,
    path: TenantPath,
    idempotency: Idempotency,
    Body(body): Body<api::Undo>,
) -> HttpResult<Response> {
    let branch_name = check_branch_name(body.branch.as_deref())?;
    let database = body.database.as_deref().unwrap_or(DEFAULT_DATABASE);
    check_options(database, &body)?;
    if body.role.is_some() || body.application.is_some() {
        crate::format_version::require_format(
            &controller,
            FormatVersion::V3,
            "an undo with --role or --application",
        )?;
    }
    if !body.columns.is_empty() || !body.ignore_columns.is_empty() {
        crate::format_version::require_format(
            &controller,
            FormatVersion::V3,
            "an undo with --column or --ignore-column",
        )?;
    }
    let until = body.until.as_deref().unwrap_or("now");
    let times = Vec::from_iter(body.since.iter().flat_map(|since| [since, until]));
    let received_at = controller.start_clock_for(&times).await?.received_at;
    let selection = parse_selection(
        &body,
        idempotency.preconditions.get_request_time(received_at),
    )?;
    if let CommitSelection::Period { until, .. } = selection {
        if until > received_at + CLOCK_SKEW_MAX && controller.compare_clocks().await.1 {
            return Err(Error::new_unavailable(format!(
                "cannot tell whether until ({until}) is in the past, because the nodes' clocks disagree"
            )).into());
        }
        wait_until_past(until, received_at).await?;
    }
    let request = idempotency.resolve_request(&controller, &path.tenant, &body);
    let request = request.await?;
    let tenant = controller
        .read_expected_tenant(&path.tenant, &request)
        .await?;
    let branch = tenant.resolve_live_branch(&branch_name, &request)?;
    check_history_start(tenant.get_live_branch(branch)?.history_start, &selection)?;
    let lineage = tenant.get_live_branch(branch)?;
    super::upgrade::check_upgrade_boundary(
        &tenant,
        lineage,
        "an undo",
        |upgrade| match &selection {
            CommitSelection::Commits(lsns) => lsns.iter().any(|lsn| *lsn <= upgrade.end_lsn),
            _ => selection.get_since() < Some(upgrade.commit_time),
        },
    )?;
    let is_repeatable = idempotency.has_key() && body.mode == api::UndoMode::Apply;
    // A repetition must reach this branch's ledger, also once another branch has the name.
    if is_repeatable && request.expected.branch.is_none() {
        controller
            .update_once(&tenant, request, Some(branch), |_| Ok(()))
            .await?;
    }
    let earlier_operation = idempotency.derive_earlier_operation(&body);
    let format_version = controller.get_format_version();
    let mut operation = request.operation;
    // Only the ledger has this request's ID, and a worker of release 0.2.0 looks for one ID there.
    if is_repeatable
        && request.expected.branch.is_some()
        && format_version == FormatVersion::V3
        && let Some(earlier) = earlier_operation
        && is_in_ledger(
            &controller,
            &tenant,
            branch,
            request.authority,
            database,
            earlier.0,
        )
        .await?
    {
        operation = earlier;
    }
    let task = UndoTask {
        tenant_name: tenant.name.clone(),
        branch_name: tenant.get_live_branch(branch)?.name.clone(),
        branch,
        database: database.to_owned(),
        selection,
        sessions: SessionFilter {
            role: body.role,
            application_name: body.application,
        },
        options: Options {
            tables: body.tables,
            excluded_tables: body.exclude_tables,
            only: body
                .only
                .or((!body.columns.is_empty()).then_some(api::RowChangeKind::Update)),
            columns: body.columns,
            ignored_columns: body.ignore_columns,
            condition: body.condition,
            includes_cascades: body.cascade,
            assignments: body.set,
            merges_columns: body.merge_columns,
            skips_conflicts: body.skip_conflicts,
            conflict_count_max: body.conflict_count_max,
            operation_id: is_repeatable.then_some(operation.0),
            earlier_operation_id: earlier_operation.filter(|_| is_repeatable).map(|it| it.0),
            packs_ledger: format_version < FormatVersion::V3,
            excludes_earlier_workers: format_version >= FormatVersion::V4,
        },
        mode: body.mode,
    };
    let lease = HistoryLease::acquire(&controller.0, tenant.id).await;
    let context = JobContext::new(controller.0, tenant, &request, Some(lease));
    Ok(stream_job(context, branch, Task::Undo(task.into())).await?)
}

async fn is_in_ledger(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    branch: BranchId,
    authority: Authority,
    database: &str,
    operation_id: u64,
) -> Result<bool> {
    let setup = ServiceSetup {
        database: database.to_owned(),
        statements: String::new(),
    };
    let read = async {
        let service = controller
            .open_live_database(tenant, branch, authority, &setup)
            .await?;
        let session = service.open_session().await?;
        Ok::<_, Error>(undo_worker::is_request_applied(&session, operation_id).await?)
    };
    match tokio::time::timeout(LEDGER_READ_TIMEOUT, read).await {
        // A missing database has no ledger. The worker explains that error.
        Ok(Err(error)) if error.0.code == api::ErrorCode::NotFound => Ok(false),
        Ok(result) => result,
        Err(_) => Err(Error::new_unavailable(format!(
            "the record of earlier undos in database {database:?} was not read within {LEDGER_READ_TIMEOUT:?}"
        ))),
    }
}

fn check_history_start(start: HistoryStart, selection: &CommitSelection) -> Result<()> {
    let is_hidden = match selection {
        CommitSelection::Commits(lsns) => lsns.iter().any(|lsn| *lsn <= start.lsn),
        _ => selection.get_since().is_none_or(|since| since < start.time),
    };
    if is_hidden && start.is_limited() {
        return Err(Refusal::HiddenHistory { start: start.time }.into());
    }
    Ok(())
}

fn check_options(database: &str, body: &api::Undo) -> Result<()> {
    let names = [
        &body.tables,
        &body.exclude_tables,
        &body.columns,
        &body.ignore_columns,
    ];
    check_sql_names(database, names.into_iter().flatten().chain(&body.condition))?;
    let is_blank = |text: &String| text.trim().is_empty() || text.contains('\0');
    let rules = [
        (
            body.cascade
                && (body.tables.is_empty() || body.only != Some(api::RowChangeKind::Delete)),
            "--cascade needs --table and --only delete",
        ),
        (
            body.cascade && (body.condition.is_some() || !body.exclude_tables.is_empty()),
            "--cascade cannot be combined with --where or --exclude-table",
        ),
        (
            !body.columns.is_empty()
                && body.only.is_some_and(|it| it != api::RowChangeKind::Update),
            "--column selects updates, so --only must be update or absent",
        ),
        (
            (body.role.is_some() || body.application.is_some()) && body.since.is_none(),
            "--role and --application select among the commits of a period, so they need --since",
        ),
        (
            body.set
                .iter()
                .any(|(name, sql)| is_blank(name) || is_blank(sql)),
            "--set needs COLUMN=SQL, with both parts and without a NUL character",
        ),
    ];
    match rules.iter().find(|(is_broken, _)| *is_broken) {
        Some((_, message)) => Err(Error::new_invalid_value(message)),
        None => Ok(()),
    }
}

/// A period that has not ended would hold other commits in each attempt.
async fn wait_until_past(until: Timestamp, now: Timestamp) -> Result<()> {
    if until > now + CLOCK_SKEW_MAX {
        let message = format!("until ({until}) is in the future; the time is {now}");
        return Err(Error::new_invalid_value(message));
    }
    tokio::time::sleep(until.max(now).duration_since(now)).await;
    Ok(())
}

fn parse_selection(body: &api::Undo, now: Timestamp) -> Result<CommitSelection> {
    match (&body.commits[..], &body.since, &body.until) {
        ([_, ..], None, None) => {
            let parse_lsn = |text: &String| text.trim().parse().map_err(Error::new_invalid_value);
            let mut lsns = body
                .commits
                .iter()
                .map(parse_lsn)
                .collect::<Result<Vec<Lsn>>>()?;
            lsns.sort_unstable();
            lsns.dedup();
            Ok(CommitSelection::Commits(lsns))
        }
        ([], Some(since), until) => {
            let since = parse_time(since, now)?;
            // A repetition would also reverse the commits since the first attempt.
            if until.is_none() && body.mode == api::UndoMode::Apply {
                return Err(Error::new_invalid_value(format!(
                    "--apply with --since needs --until, so that a repetition reverses the same commits; \
                     pass the time that the preview printed, or --since {since} --until {now} for every commit so far"
                )));
            }
            let until = parse_time(until.as_deref().unwrap_or("now"), now)?;
            if since > until {
                let message = format!("since ({since}) is later than until ({until})");
                return Err(Error::new_invalid_value(message));
            }
            Ok(CommitSelection::Period { since, until })
        }
        _ => Err(Error::new_invalid_value(
            "an undo needs either commits, or since with an optional until",
        )),
    }
}
