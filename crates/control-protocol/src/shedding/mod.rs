//! Moves running computes off hosts that lack CPU time or memory (journal/shedding.md).
//!
//! Invariant: a compute moves only between two hosts that its plan has reserved, on the versions of
//! the reports that the plan used. So two controllers never spend the same spare capacity.

mod plan;
#[cfg(test)]
mod tests;

use crate::{
    Environment, assignments, calls::call_answering_nodes, computes, error::Result,
    placement::Topology,
};
use futures::{StreamExt, future::join_all};
use plan::{Move, Reports, Utilization};
use rpc::compute::{GetHostLoad, ReserveHost};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};
use types::{BranchKey, NodeAddress, Role, host_load::Reservation};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// No move of a plan starts later than this, because its reports are outdated by then.
const PLAN_AGE_MAX: Duration = Duration::from_secs(30);
/// Frees the hosts of a controller that fails during its moves.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(90);
const CONCURRENT_MOVES_PER_HOST: usize = 4;
/// In multiples of the delay: how long a compute stays after its move, and after a refused one.
const PIN_DELAY_COUNT: u32 = 30;
const RETRY_DELAY_COUNT: u32 = 3;

/// Since when a host's reports have been on one side of a limit without interruption.
#[derive(Clone, Copy, Default)]
struct HostHistory {
    overloaded_since: Option<Duration>,
    spare_since: Option<Duration>,
}

/// Holds only timers, so a controller that starts with a new one merely acts later.
pub struct Shedder {
    /// How long a source must be overloaded, and a target must have spare capacity, before a move.
    delay: Duration,
    hosts: BTreeMap<NodeAddress, HostHistory>,
    planned_at: BTreeMap<BranchKey, Duration>,
}

#[derive(Default)]
struct Plan {
    moves: Vec<Move>,
    reservations: BTreeMap<NodeAddress, Reservation>,
}

impl Plan {
    fn remove_host(&mut self, host: &NodeAddress) {
        self.reservations.remove(host);
        self.moves
            .retain(|planned| planned.source != *host && planned.target != *host);
    }

    /// Replaces each granted reservation with one that ends after `duration`.
    fn shorten_reservations(&mut self, duration: Duration) {
        for reservation in self.reservations.values_mut() {
            reservation.expected_version += 1;
            reservation.duration = duration;
            reservation.arrivals.clear();
        }
    }

    /// Removes the hosts that refuse or do not answer.
    async fn reserve_hosts(&mut self, environment: &impl Environment) {
        let mut calls = Vec::new();
        for (host, reservation) in self.reservations.clone() {
            calls.push(async move {
                let request = ReserveHost { reservation };
                let response = environment
                    .send_request(&host, &request, REQUEST_TIMEOUT)
                    .await;
                (!response.unwrap_or(false)).then_some(host)
            });
        }
        for host in join_all(calls).await.iter().flatten() {
            self.remove_host(host);
        }
    }
}

impl Shedder {
    pub fn new(delay: Duration) -> Self {
        Self {
            delay,
            hosts: BTreeMap::new(),
            planned_at: BTreeMap::new(),
        }
    }

    /// Returns once the moves that the hosts' current loads call for have ended.
    pub async fn run_round(&mut self, environment: &impl Environment) {
        let reports = call_answering_nodes(
            environment,
            Role::ComputeHost,
            &GetHostLoad,
            REQUEST_TIMEOUT,
        )
        .await;
        let now = environment.get_monotonic_time();
        let mut plan = self.plan_round(&environment.get_topology(), reports, now);
        plan.reserve_hosts(environment).await;
        let mut sources = Vec::new();
        for moves in plan
            .moves
            .chunk_by(|left, right| left.source == right.source)
        {
            let mut attempts = Vec::new();
            for planned in moves {
                attempts.push(async move {
                    if environment.get_monotonic_time() < now + PLAN_AGE_MAX
                        && let Err(error) = perform_move(environment, planned).await
                    {
                        tracing::warn!(branch = %planned.compute.key, %error, "cannot shed a compute");
                    }
                });
            }
            let attempts = futures::stream::iter(attempts);
            sources.push(attempts.buffer_unordered(CONCURRENT_MOVES_PER_HOST).count());
        }
        join_all(sources).await;
        plan.shorten_reservations(self.get_settling_time());
        plan.reserve_hosts(environment).await;
    }

    fn get_settling_time(&self) -> Duration {
        self.delay / 2
    }

    fn plan_round(&mut self, topology: &Topology, mut reports: Reports, now: Duration) -> Plan {
        self.record_reports(&reports, now);
        let retry_delay = self.delay.saturating_mul(RETRY_DELAY_COUNT);
        self.planned_at.retain(|_, time| now - *time < retry_delay);
        reports.retain(|_, report| !report.is_reserved);
        for compute in reports.values_mut().flat_map(|report| &mut report.computes) {
            compute.is_pinned |= self.planned_at.contains_key(&compute.key);
        }
        let select_hosts = |get_start: fn(&HostHistory) -> Option<Duration>| {
            let has_lasted = |host: &&NodeAddress| {
                get_start(&self.hosts[*host]).is_some_and(|start| now - start >= self.delay)
            };
            BTreeSet::from_iter(reports.keys().filter(has_lasted))
        };
        let sources = select_hosts(|history| history.overloaded_since);
        let targets = select_hosts(|history| history.spare_since);
        let mut plan = Plan::default();
        for planned in plan::plan_moves(topology, &reports, sources, targets) {
            self.planned_at.insert(planned.compute.key, now);
            for host in [&planned.source, &planned.target] {
                let reservation = plan
                    .reservations
                    .entry(host.clone())
                    .or_insert(Reservation {
                        expected_version: reports[host].reservation_version,
                        duration: RESERVATION_TIMEOUT,
                        arrivals: Vec::new(),
                        pin_duration: self.delay.saturating_mul(PIN_DELAY_COUNT),
                    });
                let arrival = (planned.compute.key, planned.compute.usage.memory_bytes);
                reservation
                    .arrivals
                    .extend((*host == planned.target).then_some(arrival));
            }
            plan.moves.push(planned);
        }
        plan
    }

    fn record_reports(&mut self, reports: &Reports, now: Duration) {
        let previous = std::mem::take(&mut self.hosts);
        for (host, report) in reports {
            let history = previous.get(host).copied().unwrap_or_default();
            let utilization = Utilization::from_report(report);
            let extend_period =
                |start: Option<Duration>, holds: bool| holds.then(|| start.unwrap_or(now));
            let history = HostHistory {
                overloaded_since: extend_period(
                    history.overloaded_since,
                    utilization.is_overloaded(),
                ),
                spare_since: extend_period(history.spare_since, utilization.has_spare_capacity()),
            };
            self.hosts.insert(host.clone(), history);
        }
    }
}

async fn perform_move(environment: &impl Environment, planned: &Move) -> Result<()> {
    let Move {
        compute,
        source,
        target,
    } = planned;
    let tenant = environment.get_current_tenant(&compute.tenant_name).await?;
    let id = compute.key.branch;
    if tenant.get_live_branch(id)?.writer_generation != compute.writer_generation {
        return Ok(());
    }
    let policy = assignments::SessionPolicy::KeepLongTransactions;
    let tenant = assignments::move_to_host(environment, tenant, id, target.clone(), policy).await?;
    if tenant.get_live_branch(id)?.compute_host == *source {
        metrics::counter!("bunting_controller_refused_sheddings_total").increment(1);
        return Ok(());
    }
    tracing::info!(tenant = tenant.name, branch = %id, source = source.name, target = target.name, usage = ?compute.usage, "shed a compute");
    metrics::counter!("bunting_controller_shed_computes_total").increment(1);
    computes::start_compute(environment, &tenant, id)
        .await
        .map(drop)
}
