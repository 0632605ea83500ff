//! Holds a tenant's cleanup, and rebuilds its layers from the log. `docs/integrity.md` has the steps.
//!
//! No layer is dropped before the log that replaces it is verified, and has a second copy.
//! The generation of those copies is the `reingest_count` from which the rewind starts. So the deletion
//! after a rewind takes no copy that another reingest can still rewind with.
//! A reingest that is interrupted leaves its hold, and is completed by another.

use crate::{Controller, format_version::require_format, maintenance};
use api::ErrorCode;
use boot_clock::BootInstant;
use catalog::{BranchRecord, BranchState, CleanupHold, ClientRequest, Refusal, TenantRecord};
use control_protocol::{
    Storage, assignments,
    calls::{PAUSE_DURATION_MAX, call_while_up, call_with_down_time},
    computes,
    error::{Error, Result},
    fences, logs,
    records::{is_purging, iter_shards, map_branches},
};
use futures::future::try_join_all;
use log_archive::Archive;
use rpc::{
    compute::StopMode,
    integrity::{RewindShard, RewoundShard},
    page::{FlushBranch, OpenBranch, WaitForIngest},
};
use std::{collections::HashMap, ops::Range, sync::Arc, time::Duration};
use types::{BranchId, FormatVersion, Lsn, NodeAddress, ShardId, Timestamp};

/// A rewind lists the layers of a busy week.
const REWIND_TIMEOUT: Duration = Duration::from_secs(1800);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);
const STALLED_INGEST_TIMEOUT: Duration = Duration::from_secs(120);
/// Each further attempt follows a change of the page nodes.
const ATTEMPT_COUNT_MAX: usize = 5;

pub async fn set_hold(
    controller: &Controller,
    name: &str,
    is_held: bool,
    request: ClientRequest,
) -> Result<Arc<TenantRecord>> {
    require_format(controller, FormatVersion::V3, "a hold of cleanup")?;
    let tenant = controller.read_expected_tenant(name, &request).await?;
    // The job repeats itself for as long as the hold lasts, and resumes cleanup afterwards.
    maintenance::schedule_cleanup(controller, name).await;
    let update = controller.update_once(&tenant, request, None, move |record| {
        if is_held {
            record.hold_cleanup(CleanupHold::Operator);
        } else {
            record.release_cleanup(CleanupHold::Operator);
        }
        Ok(())
    });
    Ok(update.await?)
}

/// Returns once every branch has layers up to its archived position again.
pub async fn reingest_tenant(
    controller: &Controller,
    tenant: Arc<TenantRecord>,
    since: Option<Timestamp>,
) -> Result<api::Reingested> {
    require_format(controller, FormatVersion::V3, "a reingest")?;
    let name = &tenant.name.clone();
    maintenance::schedule_cleanup(controller, name).await;
    let was_held = tenant.cleanup_hold.is_some();
    let tenant = hold_cleanup(controller, &tenant).await?;
    if let Err(error) = secure_logs(controller, &tenant).await {
        if !was_held {
            release_hold(controller, &tenant).await?;
        }
        let message = format!("the reingest is refused, and the layers are unchanged: {error}");
        return Err(Error::new(error.0.code, message));
    }
    let reingest = async {
        let rewind = rewind_layers(controller, tenant, since).await?;
        fences::complete_fences(controller, &rewind.tenant).await?;
        let mut branches = Vec::new();
        for (id, start_lsn) in rewind.restarts {
            let catch_up = |tenant| ingest_branch(controller, tenant, id);
            let tenant = controller.get_current_tenant(name).await?;
            let end_lsn =
                assignments::run_with_failover(controller, tenant, None, catch_up).await?;
            branches.push(api::ReingestedBranch {
                branch: rewind.tenant.get_branch(id)?.name.clone(),
                start_lsn: start_lsn.to_string(),
                log_bytes: end_lsn.bytes_since(start_lsn),
            });
        }
        // The backup copies the rewound manifests before the record that counts the rewind.
        if !crate::backup_status::wait_for_backup(&controller.node, REQUEST_TIMEOUT).await {
            return Err(Error::new_unavailable(
                "the tenant serves its new layers, but the backup may still have the earlier ones, which `bunting recover` would bring back; see `bunting backup status`",
            ));
        }
        delete_log_copies(controller, &rewind.tenant).await?;
        let release = release_hold(controller, &rewind.tenant);
        Ok(api::Reingested {
            tenant: name.to_owned(),
            branches,
            kept_layer_count: since.map(|_| rewind.kept_layer_count),
            is_cleanup_held: release.await?.cleanup_hold.is_some(),
        })
    };
    reingest.await.map_err(|error: Error| {
        let message = format!("the reingest is incomplete, and cleanup stays held: {error}. Correct that, and repeat `bunting reingest`");
        Error::new(error.0.code, message)
    })
}

async fn hold_cleanup(controller: &Controller, tenant: &TenantRecord) -> Result<Arc<TenantRecord>> {
    let hold = controller.update_tenant(tenant, |record| {
        record.hold_cleanup(CleanupHold::Reingest);
        Ok(())
    });
    Ok(hold.await?)
}

async fn release_hold(controller: &Controller, tenant: &TenantRecord) -> Result<Arc<TenantRecord>> {
    let count = tenant.reingest_count;
    let release = controller.update_tenant(tenant, move |record| {
        // A later reingest releases the hold itself.
        if record.reingest_count == count {
            record.release_cleanup(CleanupHold::Reingest);
        }
        Ok(())
    });
    Ok(release.await?)
}

/// Verifies and copies all that a rewind may need again. `tenant` has a hold.
async fn secure_logs(controller: &Controller, tenant: &TenantRecord) -> Result<()> {
    let generation = tenant.reingest_count;
    let end_lsns = copy_verified_logs(controller, tenant, generation, &HashMap::new()).await?;
    // The first pass can last for hours, in which a log can grow, wake from parking, or be created.
    let current = controller.get_current_tenant(&tenant.name).await?;
    copy_verified_logs(controller, &current, generation, &end_lsns).await?;
    Ok(())
}

/// Starts each branch at its entry in `start_lsns`, or else at its horizon. Returns the end of each one's copies.
async fn copy_verified_logs(
    controller: &Controller,
    tenant: &TenantRecord,
    generation: u32,
    start_lsns: &HashMap<BranchId, Lsn>,
) -> Result<HashMap<BranchId, Lsn>> {
    let branches = tenant.iter_branches().filter(|branch| !is_purging(branch));
    let results = map_branches(branches, async |branch| {
        let copied_lsn = start_lsns.get(&branch.id).copied().unwrap_or_default();
        let start_lsn = copied_lsn.max(branch.horizon.cut.lsn);
        let end_lsn = crate::verify::find_archive_end(controller, tenant, branch).await?;
        let range = start_lsn..end_lsn.max(start_lsn);
        verify_log(controller, tenant, branch, range.clone()).await?;
        let archive = open_archive(controller, tenant, branch);
        archive.create_copies(range.clone(), generation).await?;
        Ok((branch.id, range.end))
    });
    results.await.into_iter().collect()
}

/// Repairs what has an intact copy.
async fn verify_log(
    controller: &Controller,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    range: Range<Lsn>,
) -> Result<()> {
    let (report, _) = crate::scrub::scrub_log(controller, tenant, branch, range).await?;
    match report.problems.first() {
        Some(problem) => Err(Error::new_invalid_value(format!(
            "branch {}: {problem}. Put that log back, or wait until it has left the retention window",
            branch.name
        ))),
        None => Ok(()),
    }
}

fn open_archive(controller: &Controller, tenant: &TenantRecord, branch: &BranchRecord) -> Archive {
    Archive::new(controller.node.objects.clone(), tenant.get_key(branch))
}

/// Follows the ingest after the rewind that `tenant` shows.
async fn delete_log_copies(controller: &Controller, tenant: &TenantRecord) -> Result<()> {
    let results = map_branches(tenant.iter_branches(), async |branch| {
        let archive = open_archive(controller, tenant, branch);
        Ok(archive.delete_copies_before(tenant.reingest_count).await?)
    });
    results.await.into_iter().collect()
}

struct Rewind {
    /// The record that shows it.
    tenant: Arc<TenantRecord>,
    /// The lowest position at which a shard resumes each branch, parents first.
    restarts: Vec<(BranchId, Lsn)>,
    kept_layer_count: u64,
}

/// `tenant` is the record whose logs are secured.
async fn rewind_layers(
    controller: &Controller,
    tenant: Arc<TenantRecord>,
    since: Option<Timestamp>,
) -> Result<Rewind> {
    let mut secured_count = tenant.reingest_count;
    for _ in 0..ATTEMPT_COUNT_MAX {
        let marks_rewind = controller.node.format.supports(FormatVersion::V4);
        let hold = controller.update_tenant(&tenant, move |record| {
            record.hold_cleanup(CleanupHold::Reingest);
            if marks_rewind {
                record.begin_rewind();
            }
            Ok(())
        });
        let held = assignments::fail_over_or_wait(controller, hold.await?, None).await?;
        // Another reingest has rewound, and deletes the copies when it ends.
        if held.reingest_count != secured_count {
            secure_logs(controller, &held).await?;
            secured_count = held.reingest_count;
            continue;
        }
        if held.cleanup_hold.is_some()
            && let Some(rewind) = try_rewind(controller, &held, since).await?
        {
            return Ok(rewind);
        }
    }
    Err(Error::new_unavailable(
        "the tenant's page nodes or branches keep changing",
    ))
}

/// Returns `None` if a shard has been reassigned, because its new owner may have read an earlier manifest.
async fn try_rewind(
    controller: &Controller,
    tenant: &Arc<TenantRecord>,
    since: Option<Timestamp>,
) -> Result<Option<Rewind>> {
    let mut branches = Vec::from_iter(tenant.iter_branches().filter(|branch| !is_purging(branch)));
    branches.sort_by_cached_key(|branch| tenant.iter_lineage(branch).count());
    let describe_branch =
        |branch: &&BranchRecord| (tenant.build_branch_spec(branch), branch.horizon.cut);
    let rewinds =
        iter_shards(tenant)
            .zip(&tenant.page_shards)
            .map(|((shard, owner), assignment)| {
                let request = RewindShard {
                    branches: branches.iter().map(describe_branch).collect(),
                    shard,
                    since,
                };
                async move {
                    let outcome = call_with_down_time(
                        controller,
                        owner,
                        &request,
                        REWIND_TIMEOUT,
                        PAUSE_DURATION_MAX,
                    )
                    .await?;
                    if let Some(standby) = &assignment.standby {
                        // The record drops the standby, and one that misses this closes when it is idle.
                        let _ = call_while_up(controller, standby, &request, REQUEST_TIMEOUT).await;
                    }
                    Ok::<_, rpc::Error>(outcome)
                }
            });
    let outcomes: Vec<RewoundShard> = match try_join_all(rewinds).await {
        Err(error) if error.kind == rpc::ErrorKind::Superseded => return Ok(None),
        result => result?,
    };
    // A clean stop would wait for pages, and log wrong ones. The fence ends a compute that this misses.
    let running = branches
        .iter()
        .copied()
        .filter(|it| it.state == BranchState::Live && it.has_active_log());
    map_branches(running, |branch| {
        computes::stop_compute(controller, tenant, branch, StopMode::Kill)
    })
    .await;
    let marks_assignment = controller.node.format.supports(FormatVersion::V4);
    let update = maintenance::change_before_job(controller, &tenant.name, |deadline| {
        let rewound = tenant.clone();
        controller.update_tenant(tenant, move |record| {
            deadline.check_attempt()?;
            // A branch that was added meanwhile may have ingested on top of wrong pages.
            if !record
                .branches
                .keys()
                .all(|id| rewound.branches.contains_key(id))
            {
                return Err(Refusal::Outdated);
            }
            record.record_rewind(&rewound.page_shards)?;
            if marks_assignment {
                record.mark_rewound_assignment();
            }
            Ok(())
        })
    });
    let updated = match update.await {
        Ok(updated) => updated,
        Err(error) if error.0.code == ErrorCode::Unavailable => return Ok(None),
        Err(error) => return Err(error),
    };
    let find_restart = |(index, branch): (usize, &&BranchRecord)| {
        let lsns = outcomes
            .iter()
            .filter_map(|outcome| outcome.lsns.get(index).copied());
        (branch.id, lsns.min().unwrap_or(branch.start.lsn))
    };
    Ok(Some(Rewind {
        tenant: updated,
        restarts: branches.iter().enumerate().map(find_restart).collect(),
        kept_layer_count: outcomes
            .iter()
            .map(|outcome| outcome.kept_layer_count)
            .sum(),
    }))
}

/// Returns the archived position, once every shard has flushed through it.
async fn ingest_branch(
    controller: &Controller,
    tenant: Arc<TenantRecord>,
    id: BranchId,
) -> Result<Lsn> {
    let branch = tenant.get_branch(id)?;
    let archived = logs::get_archived_position(controller, &tenant, branch).await?;
    let (spec, lsn) = (
        tenant.build_branch_spec(branch),
        archived.lsn.max(branch.start.lsn),
    );
    let ingests =
        iter_shards(&tenant).map(|(shard, node)| ingest_shard(controller, node, &spec, shard, lsn));
    try_join_all(ingests).await?;
    Ok(lsn)
}

async fn ingest_shard(
    controller: &Controller,
    node: &NodeAddress,
    spec: &types::BranchSpec,
    shard: ShardId,
    lsn: Lsn,
) -> Result<()> {
    let (key, spec) = (spec.log.key, spec.clone());
    let open = OpenBranch {
        spec: spec.clone(),
        shard,
    };
    let (mut ingested_lsn, mut advanced_at) = (Lsn::ZERO, BootInstant::now());
    while ingested_lsn < lsn {
        call_while_up(controller, node, &open, REQUEST_TIMEOUT).await?;
        let wait = WaitForIngest { key, shard, lsn };
        let status = call_while_up(controller, node, &wait, REQUEST_TIMEOUT).await?;
        if std::mem::replace(&mut ingested_lsn, status.ingested_lsn) != ingested_lsn {
            advanced_at = BootInstant::now();
        } else if advanced_at.elapsed() > STALLED_INGEST_TIMEOUT {
            return Err(Error::new_unavailable(format!(
                "shard {shard} of branch {key} stays at {ingested_lsn}, before {lsn}; the log of {} has the cause",
                node.name
            )));
        }
    }
    call_while_up(
        controller,
        node,
        &FlushBranch { spec, shard, lsn },
        REQUEST_TIMEOUT,
    )
    .await?;
    Ok(())
}
