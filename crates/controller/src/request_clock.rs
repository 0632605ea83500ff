//! The time of a request, confirmed by the log nodes.
//!
//! The log nodes' clocks bound every commit time. A controller whose own clock is ahead of them
//! would take a future instant for a past one, and restore a copy that lacks commits.

use crate::Controller;
use api::time::is_relative_time;
use control_protocol::{
    Clock, ClusterView,
    clock::RequestClock,
    error::{Error, Result},
    log_clocks::CONFIRMING_NODE_COUNT,
    placement::{NodeView, Topology},
};
use futures::{StreamExt, stream::FuturesUnordered};
use node::{Ping, Role};
use std::{collections::BTreeSet, time::Duration};
use types::{CLOCK_SKEW_MAX, Timestamp};

pub const CLOCK_SOURCE_COUNT: usize = 3;
/// A clock that differs by less agrees with this controller's.
const AGREEMENT_TOLERANCE: Duration = Duration::from_millis(1);
const PING_TIMEOUT: Duration = Duration::from_millis(500);

impl Controller {
    /// Waits until no compute host stamps a commit at or before the past instant `time`. A host that
    /// lags by more than the wait's limit cannot commit.
    pub async fn wait_for_host_clocks(&self, time: Timestamp) {
        if let Some(host_time) = self.health.get_slowest_host_time()
            && host_time < time
        {
            tokio::time::sleep(time.duration_since(host_time).min(2 * CLOCK_SKEW_MAX)).await;
        }
    }

    pub async fn start_request_clock(&self) -> RequestClock {
        self.compare_clocks().await.0
    }

    /// Returns the start of a recovery period. A clock that is behind would shorten that period.
    pub async fn read_deletion_time(&self) -> Timestamp {
        let time = self.start_request_clock().await.received_at;
        time.max(self.node.get_store_time().unwrap_or(time))
    }

    /// Like `start_request_clock`, but fails if one of `times` is relative to an unknown present.
    pub async fn start_clock_for(&self, times: &[&str]) -> Result<RequestClock> {
        let (clock, is_disputed) = self.compare_clocks().await;
        match times.iter().find(|text| is_relative_time(text)) {
            Some(text) if is_disputed => Err(Error::new_unavailable(format!(
                "cannot evaluate {text:?}, because the controller's, the log nodes' and the store's clocks disagree; pass an absolute time"
            ))),
            _ => Ok(clock),
        }
    }

    /// Uses this controller's clock once two log nodes agree with it, and otherwise the median of
    /// three log nodes' clocks, for one of which its own can stand in. Also returns whether the time is
    /// disputed: no two log nodes agree or, if fewer answer, any other clock contradicts its own.
    pub async fn compare_clocks(&self) -> (RequestClock, bool) {
        let (own_time, origin) = (Timestamp::now(), self.get_monotonic_time());
        let topology = self.get_topology();
        let mut pings = FuturesUnordered::new();
        for node in select_clock_sources(&topology) {
            let address = &node.record.node.address;
            pings.push(
                self.node
                    .client
                    .call_with_timeout(address, &Ping, PING_TIMEOUT),
            );
        }
        let mut clocks = vec![RequestClock {
            received_at: own_time,
            origin,
            lag: Duration::ZERO,
        }];
        let mut agreeing_count = 0;
        while let Some(response) = pings.next().await {
            let Ok(status) = response else { continue };
            let latest_time = clocks[0].get_current_time(self) + AGREEMENT_TOLERANCE;
            if (own_time - AGREEMENT_TOLERANCE..=latest_time).contains(&status.clock) {
                // Within the tolerance, `own_time` can still be in that node's future.
                if status.clock < own_time {
                    tokio::time::sleep(own_time.duration_since(status.clock)).await;
                }
                agreeing_count += 1;
                if agreeing_count == CONFIRMING_NODE_COUNT {
                    return (clocks[0], false);
                }
                clocks.push(clocks[0]);
            } else {
                clocks.push(RequestClock {
                    received_at: status.clock,
                    origin: self.get_monotonic_time(),
                    lag: Duration::ZERO,
                });
            }
        }
        let mut log_times = Vec::from_iter(clocks[1..].iter().map(|it| it.get_current_time(self)));
        log_times.sort_unstable();
        let is_disputed = if log_times.len() >= CONFIRMING_NODE_COUNT {
            log_times
                .windows(2)
                .all(|pair| pair[0] + CLOCK_SKEW_MAX < pair[1])
        } else {
            let now = clocks[0].get_current_time(self);
            let agreeing_times = now - CLOCK_SKEW_MAX..=now + CLOCK_SKEW_MAX;
            log_times.iter().any(|time| !agreeing_times.contains(time))
                || self.node.get_store_time() > Some(now + CLOCK_SKEW_MAX)
                || self
                    .node
                    .get_store_time_limit()
                    .is_none_or(|limit| limit < now)
        };
        if log_times.len() == CLOCK_SOURCE_COUNT {
            clocks.swap_remove(0);
        }
        clocks.sort_by_key(|clock| clock.received_at);
        let mut clock = clocks[(clocks.len() - 1) / 2];
        let now = clock.get_current_time(self);
        if is_disputed
            && let Some(store_time) = self.node.get_store_time()
            && store_time > now + CLOCK_SKEW_MAX
        {
            // A node's clock that agrees with the store's has a finer resolution.
            let times = clocks.iter().map(|it| it.get_current_time(self));
            let times = times.filter(|time| Some(*time) <= self.node.get_store_time_limit());
            clock.lag = times.fold(store_time, Ord::max).duration_since(now);
        }
        if !(own_time - CLOCK_SKEW_MAX..=own_time + CLOCK_SKEW_MAX).contains(&clock.received_at) {
            metrics::counter!("bunting_controller_clock_corrections_total").increment(1);
            tracing::warn!(%own_time, log_time = %clock.received_at, "this clock differs from the log nodes' clocks");
        }
        (clock, is_disputed)
    }
}

/// With three zones, chooses at most one node of each: a zone can share a wrong source of time.
fn select_clock_sources(topology: &Topology) -> Vec<&NodeView> {
    let list_nodes = || topology.iter_role(Role::LogNode);
    let mut zones = BTreeSet::from_iter(list_nodes().map(|node| &node.record.zone));
    let has_few_zones = zones.len() < CLOCK_SOURCE_COUNT;
    list_nodes()
        .filter(|node| node.is_answering && (has_few_zones || zones.remove(&node.record.zone)))
        .take(CLOCK_SOURCE_COUNT)
        .collect()
}
