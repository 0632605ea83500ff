//! The controller's operations on a branch's log, each with a timeout.

use crate::{
    Environment,
    archived_positions::read_stored_position,
    assignments,
    clock::run_until_timeout,
    deleted_logs::skip_deleted_log,
    error::{Error, Result},
    fork, lost_disks,
    placement::Topology,
};
use catalog::{BranchRecord, TenantRecord};
use log_client::{CatalogLog, Head, LogPosition, MaintenanceError, MemberState};
use std::{sync::Arc, time::Duration};
use types::{LogConfiguration, LogMember, LogSpec, Lsn, Timestamp};

/// Covers an election that has to wait for a lost writer's lease.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(5);
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(8);
/// On a slow store, an upload may follow one in progress, and each may need a second attempt.
const WRITES_PER_ARCHIVE: u32 = 5;
const SLOW_WRITE_DURATION_MIN: Duration = Duration::from_secs(2);
const SLOW_ARCHIVE_TIMEOUT: Duration = Duration::from_secs(32);
const ARCHIVE_RETRY_DELAY: Duration = Duration::from_millis(200);
/// After this time, a caller that can read the archive instead does so.
const ARCHIVED_POSITION_TIMEOUT: Duration = Duration::from_secs(1);
const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(60);
const NO_QUORUM: &str = "fewer than two of its log nodes answered";

pub struct ArchiveEnd {
    pub lsn: Lsn,
    pub max_commit_time: Timestamp,
}

/// Returns an instant before every commit in `branch`'s own log. `branch.created_at` is no such
/// instant: a branch can be created while no log node confirms the time.
pub fn get_initial_instant(tenant: &TenantRecord, branch: &BranchRecord) -> Timestamp {
    tenant.created_at.max(branch.start.max_commit_time)
}

async fn run_with_timeout<T, E: Into<Error>>(
    environment: &impl Environment,
    timeout: Duration,
    failure: &str,
    operation: impl Future<Output = std::result::Result<T, E>>,
) -> Result<T> {
    match run_until_timeout(environment, timeout, operation).await {
        Some(result) => result.map_err(Into::into),
        None => Err(Error::new_unavailable(format!(
            "{failure} within {timeout:?}"
        ))),
    }
}

/// Returns whether most members' disks are declared destroyed, or replaced on their nodes.
pub fn is_quorum_destroyed(environment: &impl Environment, branch: &BranchRecord) -> bool {
    !branch.log_configuration.is_parked()
        && has_lost_quorum(environment, &environment.get_topology(), branch)
}

pub(crate) fn has_lost_quorum(
    environment: &impl Environment,
    topology: &Topology,
    branch: &BranchRecord,
) -> bool {
    let members = &branch.log_configuration.members;
    let destroyed = members
        .iter()
        .filter(|member| lost_disks::is_member_lost(environment, topology, member));
    destroyed.count() * 2 > members.len()
}

/// Runs `operation`, and starts a new writer generation whenever it requires one.
async fn maintain_log<T, F: Future<Output = std::result::Result<T, MaintenanceError>>>(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    operation: impl Fn(CatalogLog) -> F,
) -> Result<T> {
    let mut log = CatalogLog::new(tenant.build_log_spec(branch), branch.writer_generation);
    log.destroyed_disks = lost_disks::list_destroyed_disks(environment, branch);
    loop {
        let generation = match operation(log.clone()).await {
            Ok(value) => return Ok(value),
            Err(MaintenanceError::Failed(error)) => return Err(error.into()),
            Err(MaintenanceError::ElectionAbandoned { term }) => term.get_writer_generation(),
        };
        let id = branch.id;
        let update = environment.update_logs(tenant, move |record| {
            let branch = record.get_branch(id)?;
            // The candidate may be a successor, whose generation is above the record's.
            let generation = generation.min(branch.writer_generation);
            record.move_compute(id, generation, &branch.compute_host.clone())
        });
        log.writer_generation = update.await?.get_branch(id)?.writer_generation;
    }
}

/// Returns a committed position at or above every commit acknowledged before the call.
pub async fn resolve_head(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<Head> {
    let head = resolve_recorded_head(environment, tenant, branch).await?;
    if !head.is_sealed {
        return Ok(head);
    }
    // The branch may have woken on other members. This update only reads, also a deleted tenant.
    let current = environment.update_logs(tenant, |_| Ok(())).await?;
    resolve_recorded_head(environment, &current, current.get_branch(branch.id)?).await
}

/// Like `resolve_head`, provided that the catalog still has the configuration of `branch` at some
/// time after the call began, which the caller checks.
pub(crate) async fn resolve_recorded_head(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<Head> {
    if is_quorum_destroyed(environment, branch) {
        return Err(Error::new_unavailable(format!(
            "most log disks of branch {:?} are lost; restore it to its latest restorable instant, and promote the copy",
            branch.name
        )));
    }
    let head = maintain_log(environment, tenant, branch, |log| async move {
        environment.resolve_head(&log).await
    });
    run_with_timeout(environment, QUORUM_TIMEOUT, NO_QUORUM, head).await
}

/// Returns the final end of the sealed log of `branch`, once no earlier writer holds a lease.
pub(crate) async fn seal_log(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<Head> {
    let head = maintain_log(environment, tenant, branch, |log| async move {
        environment.seal_log(&log).await
    });
    run_with_timeout(environment, QUORUM_TIMEOUT, NO_QUORUM, head).await
}

pub async fn archive_head(environment: &impl Environment, head: &Head) -> Result<()> {
    let failure = "the object store confirmed no upload";
    let started_at = environment.get_monotonic_time();
    loop {
        let upload = environment.archive_head(head);
        let result = run_with_timeout(environment, ARCHIVE_TIMEOUT, failure, upload).await;
        let write_duration = environment.get_write_duration();
        let deadline = started_at + (write_duration * WRITES_PER_ARCHIVE).min(SLOW_ARCHIVE_TIMEOUT);
        if result.is_ok()
            || write_duration < SLOW_WRITE_DURATION_MIN
            || environment.get_monotonic_time() >= deadline
        {
            return result.map(drop);
        }
        environment.sleep_for(ARCHIVE_RETRY_DELAY).await;
    }
}

pub async fn get_archived_position(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<ArchiveEnd> {
    request_archived_position(environment, tenant, branch, QUORUM_TIMEOUT).await
}

async fn request_archived_position(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    timeout: Duration,
) -> Result<ArchiveEnd> {
    if is_quorum_destroyed(environment, branch) {
        return read_archive_end(environment, tenant, branch).await;
    }
    let spec = tenant.build_log_spec(branch);
    let LogPosition {
        lsn,
        max_commit_time,
        ..
    } = run_with_timeout(
        environment,
        timeout,
        NO_QUORUM,
        environment.get_archived(&spec),
    )
    .await?;
    Ok(ArchiveEnd {
        lsn,
        max_commit_time,
    })
}

async fn read_archive_end(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<ArchiveEnd> {
    let find_end = |start_lsn| environment.find_archive_end(tenant.get_key(branch), start_lsn);
    let horizon = branch.horizon.cut.lsn;
    let stored = read_stored_position(environment, tenant, branch).await;
    let lsn = find_end(stored.map_or(horizon, |head| head.lsn)).await?;
    let result = read_last_commit(environment, tenant, branch, lsn).await;
    // Objects below the stored position may have been lost since.
    if result.is_err()
        && stored.is_some()
        && let gap = find_end(horizon).await?
        && gap < lsn
    {
        return read_last_commit(environment, tenant, branch, gap).await;
    }
    result
}

/// `lsn` must be archived.
pub(crate) async fn read_last_commit(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    lsn: Lsn,
) -> Result<ArchiveEnd> {
    // The fault that took the log nodes may have taken the page node too.
    let tenant = assignments::fail_over(environment, Arc::new(tenant.clone()), None).await?;
    let last_commit = fork::find_cut(
        environment,
        &tenant,
        branch,
        Timestamp::MAX,
        lsn,
        ARCHIVE_TIMEOUT,
    )
    .await?;
    Ok(ArchiveEnd {
        lsn,
        max_commit_time: last_commit.max_commit_time,
    })
}

/// Returns an archived LSN, and the latest instant whose cut is certain to lie at or below it.
/// Without a log quorum, the archive itself answers.
pub async fn get_archived_end(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<(Lsn, Timestamp)> {
    let initial_time = get_initial_instant(tenant, branch);
    if is_quorum_destroyed(environment, branch) {
        // No further commit can be archived, so the last one is restorable too.
        let end = read_archive_end(environment, tenant, branch).await?;
        return Ok((end.lsn, end.max_commit_time.max(initial_time)));
    }
    let request = request_archived_position(environment, tenant, branch, ARCHIVED_POSITION_TIMEOUT);
    let end = match request.await {
        Ok(end) => end,
        Err(_) => read_archive_end(environment, tenant, branch).await?,
    };
    // A commit that is not archived yet can carry the same timestamp as the last one that is.
    let latest = end.max_commit_time - Duration::from_micros(1);
    Ok((end.lsn, latest.max(initial_time)))
}

/// Returns once no writer of an earlier generation than the record's can commit or serve a read.
pub async fn fence_log(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    if is_quorum_destroyed(environment, branch) {
        return lost_disks::fence_lost_log(environment, tenant, branch).await;
    }
    let fence = maintain_log(environment, tenant, branch, |log| async move {
        environment.fence_writers(&log).await
    });
    skip_deleted_log(run_with_timeout(environment, QUORUM_TIMEOUT, NO_QUORUM, fence).await)
}

/// After it succeeds, the catalog may replace the joint configuration by its next members.
pub async fn complete_joint_phase(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    let failure = "the new members did not catch up";
    let synchronization = maintain_log(environment, tenant, branch, |log| async move {
        environment.synchronize_members(&log).await
    });
    run_with_timeout(
        environment,
        SYNCHRONIZATION_TIMEOUT,
        failure,
        synchronization,
    )
    .await
}

pub async fn confirm_members(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    let failure = "the restarted members were not confirmed";
    let confirmation = maintain_log(environment, tenant, branch, |log| async move {
        environment.confirm_members(&log).await
    });
    run_with_timeout(environment, QUORUM_TIMEOUT, failure, confirmation).await
}

/// Lets the members of `previous` that the log has left discard their copies. Safety does not depend on it.
pub fn announce_configuration(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    previous: &LogConfiguration,
) {
    let spec = tenant.build_log_spec(branch);
    let mut removed = previous.members.clone();
    removed.retain(|member| !spec.configuration.members.contains(member));
    environment.retire_members(spec, removed);
}

pub async fn probe_members(
    environment: &impl Environment,
    topology: &Topology,
    spec: &LogSpec,
    members: &[LogMember],
) -> Vec<MemberState> {
    let probes = members.iter().map(|member| async move {
        match topology.is_down(&member.node) {
            true if lost_disks::is_member_lost(environment, topology, member) => {
                MemberState::Absent
            }
            true => MemberState::Unreachable,
            false => environment.probe_member(spec, member).await,
        }
    });
    futures::future::join_all(probes).await
}

/// Counts the members that answer and are confirmed. A node that a membership change adds
/// counts once the change is complete.
pub async fn count_available_members(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> usize {
    let (topology, spec) = (environment.get_topology(), tenant.build_log_spec(branch));
    let states = probe_members(environment, &topology, &spec, &spec.configuration.members).await;
    states
        .into_iter()
        .filter(|state| *state == MemberState::Confirmed)
        .count()
}
