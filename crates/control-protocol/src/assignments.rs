//! Moves page shards and computes to other nodes.

use crate::{
    Environment,
    calls::{
        call_across_pause, call_while_up, get_topology_with, wait_for_paused_nodes,
        wait_until_any_is_up,
    },
    clock::run_until_timeout,
    computes::{self, START_TIMEOUT, STOP_TIMEOUT},
    earlier_hosts::{check_move_target, wait_for_stalled_host},
    error::{Error, Result},
    fences,
    placement::Topology,
    records::{get_available_tenant, map_branches, try_for_each_branch},
    reversed_failovers::{Failover, is_host_connected},
    shards::{self, ShardChange},
    takeovers::{OVERLOAD_DELAY, TakeoverPlan, plan_takeovers},
};
use catalog::{BranchRecord, Refusal, TenantRecord};
use futures::future::{Either, select};
use outcomes::ErrorCode;
use rpc::compute::{
    CompleteMove, HandOverCompute, HandOverOutcome, PreloadCompute, ReleaseCompute,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::Arc,
    time::Duration,
};
use types::{BranchId, NodeAddress, PageShard, TenantId};

/// Covers the pings that follow a refused connection until its node counts as down.
const DETECTION_TIMEOUT: Duration = Duration::from_secs(1);
const DETECTION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Limits the repetitions of a request that itself ends its node.
const RETRY_COUNT_MAX: u32 = 4;
/// A client waits for a move off an overloaded host, which is optional.
const OPTIONAL_MOVE_TIMEOUT: Duration = Duration::from_secs(1);

const PRELOAD_TIMEOUT: Duration = Duration::from_secs(20);

/// Which sessions keep their compute from moving.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SessionPolicy {
    KeepAll,
    KeepLongTransactions,
    EndAll,
}

/// The move of a compute, which applies only if it still has `generation`.
#[derive(Clone)]
pub(crate) struct Move<T> {
    subject: T,
    generation: u32,
    pub target: NodeAddress,
}

pub struct HandOverPlan {
    shards: Vec<ShardChange>,
    computes: Vec<Move<BranchId>>,
}

/// Returns the hosts on which a new connection may find the compute of `branch`, most likely first.
pub fn predict_compute_hosts(
    topology: &Topology,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Vec<NodeAddress> {
    let writer = if topology.is_down(&branch.compute_host) {
        let candidates = topology
            .clone()
            .restrict_to_version(tenant.get_postgres_version(branch));
        plan_compute_move(&candidates, tenant.id, branch).map(|plan| plan.target)
    } else {
        Some(branch.compute_host.clone())
    };
    let successors = branch
        .successors
        .iter()
        .rev()
        .map(|successor| successor.host.clone());
    writer.into_iter().chain(successors).collect()
}

pub(crate) fn plan_compute_move(
    topology: &Topology,
    tenant: TenantId,
    branch: &BranchRecord,
) -> Option<Move<BranchId>> {
    let must_leave =
        topology.is_down(&branch.compute_host) || topology.is_draining(&branch.compute_host);
    let candidates = topology.restrict_to_home_zone(tenant);
    // A successor is warm, and may have taken over already.
    let successors = branch.successors.iter();
    let target = successors
        .filter_map(|successor| topology.find_node(&successor.host.name))
        .rfind(|host| must_leave && host.accepts_work())
        .or_else(|| candidates.choose_compute_host(branch.id).ok())?;
    let is_better = target.can_take_over_from(topology, &branch.compute_host)
        && target.record.node != branch.compute_host;
    is_better.then(|| Move {
        subject: branch.id,
        generation: branch.writer_generation,
        target: target.record.node.clone(),
    })
}

/// Returns the host for the next compute of a parked branch, which no host runs.
pub(crate) fn choose_wake_host(
    topology: &Topology,
    tenant: TenantId,
    branch: &BranchRecord,
) -> NodeAddress {
    let host = &branch.compute_host;
    let should_leave =
        topology.is_down(host) || topology.is_draining(host) || topology.is_overloaded(host);
    let planned = should_leave.then(|| plan_compute_move(topology, tenant, branch));
    planned
        .flatten()
        .map_or_else(|| host.clone(), |it| it.target)
}

/// Returns a draining node that has a page shard of `tenant`, or the compute of a log that is not parked.
pub fn find_draining_node<'a>(
    topology: &Topology,
    tenant: &'a TenantRecord,
) -> Option<&'a NodeAddress> {
    let branches = tenant
        .iter_branches()
        .filter(|it| !it.log_configuration.is_parked());
    let page_nodes = tenant.page_shards.iter().flat_map(PageShard::iter_nodes);
    let mut nodes = page_nodes.chain(branches.map(|branch| &branch.compute_host));
    nodes.find(|node| topology.is_draining(node))
}

/// Moves the tenant's page shards, and the compute of `branch`, off nodes that are down.
///
/// Waits for a deferred takeover. With `branch` it waits only briefly, because a running compute
/// serves from its cache, and asks again for its page nodes.
pub async fn fail_over(
    environment: &impl Environment,
    mut tenant: Arc<TenantRecord>,
    branch: Option<BranchId>,
) -> Result<Arc<TenantRecord>> {
    let deferral_max = DETECTION_TIMEOUT + branch.map_or(OVERLOAD_DELAY, |_| Duration::ZERO);
    let deadline = environment.get_monotonic_time() + deferral_max;
    loop {
        let Some((updated, is_deferred)) =
            attempt_failover(environment, tenant.clone(), branch).await?
        else {
            continue;
        };
        if !is_deferred || environment.get_monotonic_time() >= deadline {
            return Ok(updated);
        }
        tenant = updated;
        environment.sleep_for(DETECTION_POLL_INTERVAL).await;
    }
}

/// Returns the record, and whether a takeover is deferred. Returns `None` if a node has returned
/// before its work was moved.
async fn attempt_failover(
    environment: &impl Environment,
    tenant: Arc<TenantRecord>,
    branch: Option<BranchId>,
) -> Result<Option<(Arc<TenantRecord>, bool)>> {
    let branch = branch.map(|id| tenant.get_branch(id)).transpose()?;
    let mut nodes: Vec<_> = tenant
        .page_shards
        .iter()
        .flat_map(PageShard::iter_nodes)
        .collect();
    nodes.extend(branch.map(|branch| &branch.compute_host));
    let Ok(topology) = get_topology_with(environment, &nodes).await else {
        // Nothing shows that the unlisted node is down.
        return Ok(Some((tenant, false)));
    };
    let version = branch.map(|branch| tenant.get_postgres_version(branch));
    let mut topology =
        topology.restrict_to_version(version.unwrap_or(tenant.postgres_major_version));
    // No compute can start on this side, and a move would end the one on the other side.
    if branch.is_some_and(|branch| topology.may_be_minority_side(&branch.log_configuration.members))
    {
        return Ok(Some((tenant, false)));
    }
    let TakeoverPlan {
        changes: shards,
        is_deferred,
    } = plan_takeovers(&topology, &tenant, environment.get_format_version());
    let (mut compute, mut follows_reversal) = (None, false);
    if let Some(branch) = branch.filter(|branch| topology.is_down(&branch.compute_host)) {
        if wait_for_stalled_host(environment, &topology, &branch.compute_host).await {
            return Ok(None);
        }
        if let Some(Move { target, .. }) = plan_compute_move(&topology, tenant.id, branch)
            && check_move_target(environment, tenant.get_key(branch), &target)
                .await
                .is_err()
        {
            topology.avoid_hosts(|host| host.runs_earlier_release);
        }
        let now = environment.get_monotonic_time();
        let reversed = environment
            .get_last_failover(branch.id)
            .filter(|last| topology.avoid_reversed_target(branch, last, now));
        compute = plan_compute_move(&topology, tenant.id, branch);
        follows_reversal = reversed.is_some();
        // No host is known that both controllers reach, so the other one would undo this move too.
        let is_futile = (reversed.zip(compute.as_ref()))
            .is_some_and(|(last, planned)| last.follows_reversal || last.target == planned.target);
        if is_futile && is_host_connected(environment, branch).await {
            compute = None;
        }
    }
    let Some(tenant) = apply_takeovers(environment, tenant, shards, compute.clone()).await? else {
        return Ok(None);
    };
    if let Some(planned) = compute
        && let Ok(branch) = tenant.get_branch(planned.subject)
        && branch.compute_host == planned.target
    {
        let failover = Failover {
            writer_generation: branch.writer_generation,
            target: planned.target,
            moved_at: environment.get_monotonic_time(),
            follows_reversal,
        };
        environment.record_failover(branch.id, failover);
    }
    Ok(Some((tenant, is_deferred)))
}

/// Moves the compute of branch `id` if it is suspended and its host is overloaded or starts none.
/// Returns the record with which to start it.
pub async fn leave_overloaded_host(
    environment: &impl Environment,
    tenant: Arc<TenantRecord>,
    id: BranchId,
) -> Arc<TenantRecord> {
    let Ok(version) = tenant
        .get_branch(id)
        .map(|it| tenant.get_postgres_version(it))
    else {
        return tenant;
    };
    let topology = environment.get_topology().restrict_to_version(version);
    let starts_none = |host: &NodeAddress| {
        topology
            .find_node(&host.name)
            // A host that has not answered its first ping yet has reported nothing.
            .filter(|node| node.postgres_versions.is_some())
            .is_some_and(|node| !node.is_answering && !node.is_down)
    };
    let should_leave = |host| topology.is_overloaded(host) || starts_none(host);
    let try_move = async {
        let branch = tenant
            .get_live_branch(id)
            .ok()
            .filter(|branch| should_leave(&branch.compute_host))?;
        let planned = plan_compute_move(&topology, tenant.id, branch)?;
        let request = ReleaseCompute {
            key: tenant.get_key(branch),
            writer_generation: branch.writer_generation,
            cpu_percent_min: if starts_none(&branch.compute_host) {
                0
            } else {
                topology.get_overload_percent()
            },
        };
        let is_released =
            environment.send_request(&branch.compute_host, &request, OPTIONAL_MOVE_TIMEOUT);
        let computes = is_released.await.ok()?.then(|| vec![planned])?;
        apply_moves(environment, tenant.clone(), Vec::new(), computes, || true)
            .await
            .ok()
    };
    let moved = run_until_timeout(environment, OPTIONAL_MOVE_TIMEOUT, try_move).await;
    moved.flatten().unwrap_or(tenant)
}

/// Returns the nodes whose work `fail_over` moves.
fn list_assigned_nodes(tenant: &TenantRecord, branch: Option<BranchId>) -> BTreeSet<&NodeAddress> {
    let branch = branch.and_then(|id| tenant.get_branch(id).ok());
    let owners = tenant.page_shards.iter().map(|shard| &shard.node);
    owners.chain(branch.map(|it| &it.compute_host)).collect()
}

/// Like `fail_over`, but also waits while a node that keeps its work may only be paused.
pub async fn fail_over_or_wait(
    environment: &impl Environment,
    mut tenant: Arc<TenantRecord>,
    branch: Option<BranchId>,
) -> Result<Arc<TenantRecord>> {
    loop {
        tenant = fail_over(environment, tenant, branch).await?;
        let nodes = list_assigned_nodes(&tenant, branch);
        if !wait_for_paused_nodes(environment, &environment.get_topology(), nodes).await {
            return Ok(tenant);
        }
    }
}

/// Runs the idempotent `operation` after `fail_over`. If it is unavailable, repeats it once a node that
/// was down has returned or is replaced. Waits for that while such a node may only be paused.
pub async fn run_with_failover<T, F: Future<Output = Result<T>>>(
    environment: &impl Environment,
    tenant: Arc<TenantRecord>,
    branch: Option<BranchId>,
    operation: impl Fn(Arc<TenantRecord>) -> F,
) -> Result<T> {
    let mut tenant = fail_over(environment, tenant, branch).await?;
    for attempt_index in 0..RETRY_COUNT_MAX {
        let started_at = environment.get_monotonic_time();
        let error = match operation(tenant.clone()).await {
            Err(error) if error.0.code == ErrorCode::Unavailable => error,
            result => return result,
        };
        let mut latest = tenant.clone();
        if branch.is_some() && !tenant.is_deleted {
            // The resolution of successors at a start, and parking, change the writer generation.
            latest = get_available_tenant(environment, &tenant.name, Duration::ZERO).await?;
        }
        let nodes = list_assigned_nodes(&tenant, branch);
        let deadline = environment.get_monotonic_time() + DETECTION_TIMEOUT;
        tenant = loop {
            let current = fail_over(environment, latest.clone(), branch).await?;
            let (topology, now) = (environment.get_topology(), environment.get_monotonic_time());
            let is_down = nodes.iter().any(|node| topology.is_down(node));
            let mut views = nodes.iter().filter_map(|it| topology.find_node(&it.name));
            let has_returned = !is_down && views.any(|view| view.up_time < now - started_at);
            // A busy tenant's version changes all the time, so that justifies only one repetition.
            let is_outdated = current.version != tenant.version
                && (attempt_index == 0 || list_assigned_nodes(&current, branch) != nodes);
            if is_outdated || has_returned {
                break current;
            }
            if now >= deadline
                && !wait_for_paused_nodes(environment, &topology, nodes.iter().copied()).await
            {
                return Err(error);
            }
            environment.sleep_for(DETECTION_POLL_INTERVAL).await;
        };
    }
    operation(tenant).await
}

/// Plans the moves off draining nodes or, with `rebalances`, to the preferred ones.
pub async fn plan_assignment_moves(
    environment: &impl Environment,
    topology: &Topology,
    tenant: &TenantRecord,
    rebalances: bool,
) -> Option<HandOverPlan> {
    if !rebalances && find_draining_node(topology, tenant).is_none() {
        return None;
    }
    let should_leave = |node: &NodeAddress| rebalances || topology.is_draining(node);
    let shards = shards::plan_moves(topology, tenant, rebalances);
    let mut computes = Vec::new();
    for branch in tenant.iter_branches() {
        // A parked branch gets its host at its wake.
        if should_leave(&branch.compute_host)
                && !branch.log_configuration.is_parked()
                && let hosts = topology.clone().restrict_to_version(tenant.get_postgres_version(branch))
                && let Some(planned) = plan_compute_move(&hosts, tenant.id, branch)
                // Rebalancing alone never closes a client's connection.
                && (topology.is_draining(&branch.compute_host)
                    || computes::get_compute(environment, tenant, branch).await.is_none())
        {
            computes.push(planned);
        }
    }
    let is_moving = !shards.is_empty() || !computes.is_empty();
    is_moving.then_some(HandOverPlan { shards, computes })
}

pub async fn move_assignments(
    environment: &impl Environment,
    tenant: Arc<TenantRecord>,
    HandOverPlan { shards, computes }: HandOverPlan,
) -> Result<Arc<TenantRecord>> {
    if !computes.is_empty() {
        // No session ends for a move that the object store is known to refuse.
        fences::schedule_fences(environment, &tenant.name).await?;
    }
    let moves: BTreeMap<_, _> = computes
        .into_iter()
        .map(|planned| (planned.subject, planned))
        .collect();
    let branches = tenant
        .iter_branches()
        .filter(|branch| moves.contains_key(&branch.id));
    let move_compute = |branch: &BranchRecord| {
        let is_draining = environment.get_topology().is_draining(&branch.compute_host);
        let policy = if is_draining {
            SessionPolicy::EndAll
        } else {
            SessionPolicy::KeepAll
        };
        hand_over_compute(environment, &tenant, moves[&branch.id].clone(), policy)
    };
    let results = map_branches(branches, move_compute).await;
    let latest = results.iter().flatten().max_by_key(|record| record.version);
    let updated =
        shards::move_shards(environment, latest.unwrap_or(&tenant).clone(), shards).await?;
    results
        .into_iter()
        .find_map(Result::err)
        .map_or(Ok(updated), Err)
}

/// Fails while a draining host has a compute or a pending upload of the recoverable, deleted `tenant`.
/// Its branches move only at an undelete.
pub async fn release_draining_hosts(
    environment: &impl Environment,
    topology: &Topology,
    tenant: &TenantRecord,
) -> Result<()> {
    let mut branches = Vec::from_iter(tenant.iter_branches());
    branches
        .retain(|it| tenant.recoverable_since.is_some() && topology.is_draining(&it.compute_host));
    try_for_each_branch(branches.into_iter(), |branch| {
        release_suspended_compute(environment, tenant, branch)
    })
    .await
}

/// Fails if the host of `branch` has a compute of it. Otherwise that host has uploaded the saved state,
/// and for some seconds starts no compute in this writer generation, or it is down.
pub(crate) async fn release_suspended_compute(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
) -> Result<()> {
    let request = HandOverCompute {
        key: tenant.get_key(branch),
        writer_generation: branch.writer_generation,
        target: None,
        may_end_sessions: false,
        keeps_long_transactions: false,
    };
    match request_hand_over(environment, tenant, branch, &request).await? {
        Some(HandOverOutcome::Declined) => Err(Error::new_unavailable(format!(
            "the compute of branch {:?} has not stopped yet",
            branch.name
        ))),
        _ => Ok(()),
    }
}

/// Returns `None` if the host of `branch` is down.
async fn request_hand_over(
    environment: &impl Environment,
    tenant: &TenantRecord,
    branch: &BranchRecord,
    request: &HandOverCompute,
) -> Result<Option<HandOverOutcome>> {
    match call_across_pause(environment, tenant, branch, request, STOP_TIMEOUT).await {
        Err(error) if !environment.get_topology().is_down(&branch.compute_host) => {
            Err(error.into())
        }
        result => Ok(result.ok()),
    }
}

pub async fn move_to_host(
    environment: &impl Environment,
    tenant: Arc<TenantRecord>,
    id: BranchId,
    target: NodeAddress,
    policy: SessionPolicy,
) -> Result<Arc<TenantRecord>> {
    let branch = tenant.get_live_branch(id)?;
    if target == branch.compute_host {
        return Ok(tenant);
    }
    let planned = Move {
        subject: id,
        generation: branch.writer_generation,
        target,
    };
    // No session ends for a move that the object store is known to refuse.
    fences::schedule_fences(environment, &tenant.name).await?;
    hand_over_compute(environment, &tenant, planned, policy).await
}

/// Unless its host is down, a compute moves only once the next host can load its saved state.
async fn hand_over_compute(
    environment: &impl Environment,
    tenant: &Arc<TenantRecord>,
    planned: Move<BranchId>,
    policy: SessionPolicy,
) -> Result<Arc<TenantRecord>> {
    let may_end_sessions = policy != SessionPolicy::KeepAll;
    let branch = tenant.get_branch(planned.subject)?;
    let host = &branch.compute_host;
    let is_host_down = get_topology_with(environment, &[host]).await?.is_down(host);
    if may_end_sessions && !is_host_down {
        let request = PreloadCompute {
            spec: tenant.build_compute_spec(branch),
        };
        let preload = call_while_up(environment, &planned.target, &request, PRELOAD_TIMEOUT);
        if let Err(error) = preload.await {
            tracing::warn!(branch = %branch.id, %error, "moving a compute without a preload");
        }
        // Spares `apply_moves` this write, for which the clients would wait.
        fences::schedule_fences(environment, &tenant.name).await?;
    }
    let request = HandOverCompute {
        key: tenant.get_key(branch),
        writer_generation: planned.generation,
        target: Some(planned.target.clone()),
        may_end_sessions,
        keeps_long_transactions: policy == SessionPolicy::KeepLongTransactions,
    };
    let outcome = request_hand_over(environment, tenant, branch, &request).await?;
    if outcome == Some(HandOverOutcome::Declined) {
        return Ok(tenant.clone());
    }
    let updated = if outcome.is_some() {
        apply_moves(
            environment,
            tenant.clone(),
            Vec::new(),
            vec![planned],
            || true,
        )
        .await?
    } else {
        let updated = apply_takeovers(environment, tenant.clone(), Vec::new(), Some(planned));
        updated.await?.ok_or_else(|| {
            Error::new_unavailable(format!("{} has returned during the move", host.name))
        })?
    };
    if outcome == Some(HandOverOutcome::SessionsEnded) {
        complete_move(environment, &updated, branch).await;
    }
    fences::complete_fence(environment, &updated, updated.get_branch(branch.id)?).await?;
    Ok(updated)
}

/// Starts the compute of the branch that was `previous` before its move, and directs its clients there.
async fn complete_move(
    environment: &impl Environment,
    tenant: &TenantRecord,
    previous: &BranchRecord,
) {
    // A concurrent promotion may have given the clients' branch name to another branch.
    if let Ok(branch) = tenant.find_live_branch(&previous.name)
        && branch.id == previous.id
        && branch.admits_clients()
    {
        let request = CompleteMove {
            previous_generation: previous.writer_generation,
            spec: tenant.build_compute_spec(branch),
        };
        let start = call_while_up(environment, &branch.compute_host, &request, START_TIMEOUT);
        if let Err(error) = start.await {
            tracing::warn!(branch = %branch.id, %error, "a moved compute will start with its next client");
        }
    }
}

/// Applies moves off nodes that are down. Withdraws them, and returns `None`, if one of those nodes
/// returns before the write is confirmed.
async fn apply_takeovers(
    environment: &impl Environment,
    tenant: Arc<TenantRecord>,
    shards: Vec<ShardChange>,
    compute: Option<Move<BranchId>>,
) -> Result<Option<Arc<TenantRecord>>> {
    let branch = compute.as_ref().map(|it| tenant.get_branch(it.subject));
    let branch = branch.transpose()?;
    let mut sources = Vec::from_iter(shards.iter().map(|change| change.previous.node.clone()));
    sources.extend(branch.map(|branch| branch.compute_host.clone()));
    // Its drop withdraws the moves, also if this procedure is dropped.
    let decision = Arc::new(());
    let reference = Arc::downgrade(&decision);
    let is_current = move || reference.strong_count() > 0;
    let write = apply_moves(
        environment,
        tenant,
        shards,
        Vec::from_iter(compute),
        is_current,
    );
    match select(
        pin!(write),
        pin!(wait_until_any_is_up(environment, &sources)),
    )
    .await
    {
        Either::Left((result, _)) => result.map(Some),
        Either::Right(_) => Ok(None),
    }
}

async fn apply_moves(
    environment: &impl Environment,
    tenant: Arc<TenantRecord>,
    shards: Vec<ShardChange>,
    computes: Vec<Move<BranchId>>,
    is_current: impl Fn() -> bool + Send + Sync + 'static,
) -> Result<Arc<TenantRecord>> {
    if shards.is_empty() && computes.is_empty() {
        return Ok(tenant);
    }
    for planned in &computes {
        let key = tenant.get_key(tenant.get_branch(planned.subject)?);
        check_move_target(environment, key, &planned.target).await?;
    }
    let (shard_count, compute_count) = (shards.len(), computes.len());
    let move_count = ShardChange::count_moves(&shards);
    if compute_count > 0 {
        fences::schedule_fences(environment, &tenant.name).await?;
    }
    let change = move |record: &mut TenantRecord| {
        if !is_current() {
            return Err(Refusal::Outdated);
        }
        shards.iter().for_each(|change| change.apply_to(record));
        for planned in &computes {
            // A branch that was purged since needs no host.
            let _ = record.move_compute(planned.subject, planned.generation, &planned.target);
        }
        Ok(())
    };
    // The scrubber needs shard owners for a deleted tenant that can return.
    let tenant = if tenant.recoverable_since.is_some() && compute_count == 0 {
        environment.update_logs(&tenant, change).await?
    } else {
        environment.update_tenant(&tenant, change).await?
    };
    tracing::info!(
        tenant = tenant.name,
        shard_count,
        compute_count,
        "reassigned"
    );
    metrics::counter!("bunting_controller_shard_moves_total").increment(move_count);
    metrics::counter!("bunting_controller_compute_moves_total").increment(compute_count as u64);
    Ok(tenant)
}
