//! Takes the members from the logs of idle branches, and gives a log new ones at its next wake.
//!
//! 1. Publish a *sealed* configuration with the same members, in a new writer generation.
//! 2. Win a term under it, which fixes the log's end, and archive and back up the log through that end.
//! 3. Publish a *parked* configuration, which has that end and no members, unless a wake has come first.
//! 4. Send it to the previous members, which replace their copies by it.
//!
//! Invariants: a parked position is archived and covers every acknowledged commit. From step 2 on, a
//! quorum of the previous members tells an outdated writer or reader that the log is sealed.

use crate::{
    Environment, assignments, backup_holds, computes,
    error::{Error, Result},
    fences, logs,
    placement::Topology,
    records::map_branches,
};
use catalog::{BranchRecord, TenantRecord};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use types::{BranchId, FormatVersion, LogConfiguration, Lsn, Term};

/// Every start of a compute changes the term, so an equal head shows that none has run in between.
#[derive(Clone, Copy, Debug)]
struct Suspension {
    head: (Term, Lsn),
    /// By the monotonic clock.
    first_seen_at: Duration,
}

/// What the previous check of one tenant has found. Losing it only postpones parking.
#[derive(Clone, Debug, Default)]
pub struct SuspendedBranches(BTreeMap<BranchId, Suspension>);

impl SuspendedBranches {
    /// Makes the next check count the suspension of the selected branches from its own start.
    pub fn restart_suspensions(&mut self, is_selected: impl Fn(BranchId) -> bool) {
        self.0.retain(|id, _| !is_selected(*id));
    }
}

/// Parks each log of `tenant` whose branch has been suspended in the checks of at least `park_after`.
pub async fn park_idle_logs(
    environment: &impl Environment,
    tenant: &TenantRecord,
    previous: &SuspendedBranches,
    park_after: Duration,
) -> SuspendedBranches {
    let is_erased = tenant.is_deleted && tenant.recoverable_since.is_none();
    if is_erased || environment.get_format_version() < FormatVersion::V3 {
        return SuspendedBranches::default();
    }
    let branches = tenant.iter_branches().filter(|it| it.has_active_log());
    let results = map_branches(branches, async |branch| {
        let mut suspension = previous.0.get(&branch.id).copied();
        let result = check_branch(environment, tenant, branch, &mut suspension, park_after).await;
        if let Err(error) = result {
            metrics::counter!("bunting_controller_parking_failures_total").increment(1);
            tracing::info!(tenant = tenant.name, branch = branch.name, %error, "cannot park a log yet");
        }
        Ok(suspension.map(|suspension| (branch.id, suspension)))
    });
    SuspendedBranches(results.await.into_iter().flatten().flatten().collect())
}

async fn check_branch(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    suspension: &mut Option<Suspension>,
    park_after: Duration,
) -> Result<()> {
    if branch.log_configuration.is_sealed {
        return complete_parking(environment, tenant, branch).await;
    }
    let compute = computes::get_compute(environment, tenant, branch).await;
    if compute.is_some() || !branch.admits_clients() {
        *suspension = None;
        return Ok(());
    }
    let head = logs::resolve_head(environment, tenant, branch).await?;
    let (head, now) = (
        (head.term, head.position.lsn),
        environment.get_monotonic_time(),
    );
    suspension.take_if(|earlier| earlier.head != head);
    let first_seen_at = now;
    let suspension = suspension.get_or_insert(Suspension {
        head,
        first_seen_at,
    });
    if now - suspension.first_seen_at >= park_after {
        park_log(environment, tenant, branch).await?;
    }
    Ok(())
}

/// Fails if the host of `branch` runs its compute. Any other writer is fenced.
pub async fn park_log(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    if branch.log_configuration.next_members.is_some() {
        return Err(Error::new_unavailable("its members are changing"));
    }
    let key = tenant.get_key(branch);
    backup_holds::check_parking(environment, key, &branch.log_configuration, None).await?;
    if !environment.get_topology().is_down(&branch.compute_host) {
        assignments::release_suspended_compute(environment, tenant, branch).await?;
    }
    let idle = branch.clone();
    let update = environment.update_logs(tenant, move |record| record.seal_log(&idle));
    let tenant = update.await?;
    complete_parking(environment, &tenant, tenant.get_branch(branch.id)?).await
}

/// Runs steps 2 to 4, if the log of `branch` is sealed and has members.
pub(crate) async fn complete_parking(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    let (id, sealed) = (branch.id, branch.log_configuration.clone());
    // A wake can share the write of step 1.
    if !sealed.is_sealed || sealed.is_parked() {
        return Ok(());
    }
    let head = logs::seal_log(environment, tenant, branch).await?;
    logs::archive_head(environment, &head).await?;
    backup_holds::check_parking(environment, head.key, &sealed, Some(head.position.lsn)).await?;
    let base = head.position.to_base(branch.writer_generation);
    let update = environment.update_logs(tenant, move |record| record.park_log(id, &sealed, base));
    let tenant = update.await?;
    metrics::counter!("bunting_controller_parked_logs_total").increment(1);
    tracing::info!(tenant = tenant.name, branch = branch.name, lsn = %base.lsn, "parked the log");
    logs::announce_configuration(
        environment,
        &tenant,
        tenant.get_branch(id)?,
        &branch.log_configuration,
    );
    Ok(())
}

/// A log that wakes on two lost disks would need an operator, while a parked one only waits.
async fn check_quorum(
    environment: &impl Environment,
    topology: &Topology,
    placement: &LogConfiguration,
) -> Result<()> {
    let majority = placement.members.len() / 2 + 1;
    let mut pings = FuturesUnordered::new();
    for member in &placement.members {
        // A node that has missed a ping may have returned with another disk.
        let node = topology.find_node(&member.node.name);
        if node.is_some_and(|node| node.is_answering && !node.has_missed_ping) {
            pings.push(environment.read_clock(&member.node));
        }
    }
    let mut response_count = 0;
    while let Some(response) = pings.next().await {
        response_count += usize::from(response.is_ok());
        if response_count == majority {
            return Ok(());
        }
    }
    Err(Error::new_unavailable(format!(
        "the branch is parked, and wakes only when {majority} log nodes answer"
    )))
}

/// Must precede the start of a compute of branch `id`. Returns `None` if `tenant` admits a writer
/// already, and otherwise a published record that does.
pub async fn wake_log(
    environment: &impl Environment,
    tenant: &TenantRecord,
    id: BranchId,
) -> Result<Option<Arc<TenantRecord>>> {
    let branch = tenant.get_live_branch(id)?;
    if !branch.log_configuration.is_sealed {
        return Ok(None);
    }
    let topology = environment
        .get_topology()
        .restrict_to_version(tenant.get_postgres_version(branch));
    let host = assignments::choose_wake_host(&topology, tenant.id, branch);
    let placement = topology
        .restrict_to_home_zone(tenant.id)
        .avoid_silent_log_nodes()
        .choose_log_configuration(id)?;
    if branch.log_configuration.is_parked() {
        check_quorum(environment, &topology, &placement).await?;
    } else {
        // The seal may not have fenced the previous writer yet.
        fences::schedule_fences(environment, &tenant.name).await?;
    }
    let (generation, chosen_host) = (branch.writer_generation, host);
    let update = environment.update_tenant(tenant, move |record| {
        let branch = record.get_live_branch(id)?;
        // A move since `tenant` has chosen the host.
        let is_moved = branch.writer_generation != generation;
        let host = if is_moved {
            &branch.compute_host
        } else {
            &chosen_host
        };
        record.open_log(id, &placement, &host.clone())
    });
    let tenant = update.await.map_err(|error| match error {
        catalog::Error::Unavailable(_) => Error::new_unavailable(format!(
            "branch {:?} is parked, and wakes only when the object store answers: {error}",
            branch.name
        )),
        error => error.into(),
    })?;
    metrics::counter!("bunting_controller_woken_logs_total").increment(1);
    Ok(Some(tenant))
}
