//! Runs relay threads while a compute misses often, and decides which page nodes get its channels.

mod direct;
mod node;
mod relay;
mod schedule;

use crate::compute::ComputeFiles;
use block_cache::RELAY_WAKEUP_VARIABLES;
use page_reader::{ChannelNode, ReadPolicy};
use relay::RelayHandle;
use rustix::event::{EventfdFlags, eventfd};
use std::{
    io,
    os::fd::OwnedFd,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, TryAcquireError};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// One compute may have this fraction of the host's channels.
const COMPUTE_SHARE_DIVISOR: usize = 4;
/// Bounds the work that a count in shared memory causes.
const REPORTED_MISS_COUNT_MAX: u32 = 1 << 17;
/// Relay threads run while a compute has this many misses in each `MISS_INTERVAL`.
const MISS_COUNT_MIN: u64 = 16;
const MISS_INTERVAL: Duration = Duration::from_secs(4);
/// A further thread starts at this rate for each running one, which keeps that about a third busy.
const MISSES_PER_SECOND_PER_RELAY: f64 = 15_000.0;
const CORES_PER_RELAY: usize = 4;

pub fn create_permits(host_channel_count_max: u16) -> Arc<Semaphore> {
    let permit_count = usize::from(host_channel_count_max).div_ceil(COMPUTE_SHARE_DIVISOR);
    Arc::new(Semaphore::new(permit_count))
}

fn create_wakeup() -> io::Result<OwnedFd> {
    Ok(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?)
}

pub fn create_wakeups() -> io::Result<Vec<OwnedFd>> {
    (RELAY_WAKEUP_VARIABLES.iter().map(|_| create_wakeup())).collect()
}

/// Returns the argument of `BlockCache::publish_relays`. With enough nodes each has one relay thread,
/// so that all of its misses can share requests.
fn assign_relays(nodes: &[ChannelNode], relay_count: usize) -> Vec<u8> {
    let nodes = Vec::from_iter(nodes.iter().filter(|it| !it.preferred_shards.is_empty()));
    let shard_count = nodes.first().map_or(0, |node| node.route.shards[0].count);
    let mut masks = vec![0; shard_count.into()];
    let is_divisible = nodes.len() >= 2 * relay_count;
    for (index, node) in nodes.iter().enumerate() {
        for shard in &node.preferred_shards {
            masks[usize::from(shard.index)] = if is_divisible {
                1 << (index % relay_count)
            } else {
                (1 << relay_count) - 1
            };
        }
    }
    masks
}

/// Returns the node to which the misses of every shard go, if there is one.
fn find_direct_node(nodes: &[ChannelNode]) -> Option<&ChannelNode> {
    let serves_all =
        |it: &&ChannelNode| it.preferred_shards.len() == usize::from(it.route.shards[0].count);
    nodes.iter().find(serves_all)
}

/// Has no timer and no thread while the compute rarely misses.
pub async fn run_channels(compute: Arc<ComputeFiles>) {
    if compute.pages.position.policy == ReadPolicy::Writer {
        compute.cache.allow_bypass();
    }
    if compute.host.options.page_channels == 0 {
        return;
    }
    loop {
        let (start_count, start_time) = (compute.miss_count.load(Relaxed), Instant::now());
        while !compute.has_many_misses(start_count) && start_time.elapsed() < MISS_INTERVAL {
            compute.channel_notice.notified().await;
        }
        if compute.has_many_misses(start_count)
            && let Err(error) = run_relays(&compute).await
        {
            tracing::warn!(branch = %compute.pages.key, %error, "cannot run a relay thread");
            tokio::time::sleep(MISS_INTERVAL).await;
        }
    }
}

/// Returns once the compute rarely misses, and its relay threads have ended.
async fn run_relays(compute: &Arc<ComputeFiles>) -> io::Result<()> {
    let mut relays = Vec::new();
    let result = supervise_relays(compute, &mut relays).await;
    compute.cache.publish_relays(&[]);
    compute.allow_direct_channels(&[]);
    // A process may just have chosen a thread.
    tokio::time::sleep(CHECK_INTERVAL).await;
    for relay in relays {
        relay.stop_thread().await;
    }
    compute.report_channel_use();
    result
}

async fn supervise_relays(
    compute: &Arc<ComputeFiles>,
    relays: &mut Vec<RelayHandle>,
) -> io::Result<()> {
    let count_misses = || (compute.miss_count.load(Relaxed), Instant::now());
    let (mut interval_start, mut answered_cells) = (count_misses(), Vec::new());
    let mut misses_per_second = 0.0;
    loop {
        if misses_per_second >= MISSES_PER_SECOND_PER_RELAY * relays.len() as f64
            && relays.len() < compute.host.relay_count_max
        {
            relays.push(RelayHandle::start(compute, relays.len())?);
        }
        let nodes = compute.pages.plan_channels();
        let masks = assign_relays(&nodes, relays.len());
        compute.allow_direct_channels(&nodes);
        let nodes = Arc::<[_]>::from(nodes);
        for relay in &*relays {
            relay.send_plan(nodes.clone(), relays.len())?;
        }
        compute.cache.publish_relays(&masks);
        let (previous_count, previous_time) = count_misses();
        tokio::time::sleep(CHECK_INTERVAL).await;
        answered_cells = compute.cache.free_abandoned_cells(&answered_cells);
        let direct_count = compute.report_channel_use();
        let (count, time) = count_misses();
        let relayed_count = (count - previous_count).saturating_sub(direct_count);
        misses_per_second = relayed_count as f64 / (time - previous_time).as_secs_f64();
        if compute.has_many_misses(interval_start.0) {
            interval_start = (count, time);
        } else if time - interval_start.1 > MISS_INTERVAL {
            return Ok(());
        }
    }
}

pub fn get_relay_count_max(core_count: usize) -> usize {
    (core_count / CORES_PER_RELAY).clamp(1, RELAY_WAKEUP_VARIABLES.len())
}

impl ComputeFiles {
    fn acquire_channel_permits(&self) -> Result<[OwnedSemaphorePermit; 2], TryAcquireError> {
        Ok([
            self.channel_permits.clone().try_acquire_owned()?,
            self.host.channel_permits.clone().try_acquire_owned()?,
        ])
    }

    /// Lets processes have channels of their own, if one of `nodes` serves every shard.
    fn allow_direct_channels(&self, nodes: &[ChannelNode]) {
        let node = find_direct_node(nodes);
        let route = node.map(|node| node.route.clone());
        // A read below the horizon raises the read LSN without a barrier.
        self.publish_position();
        self.direct_route
            .send_if_modified(|current| std::mem::replace(current, route.clone()) != route);
        self.cache.set_direct_timeout(node.map(|node| node.timeout));
    }

    fn has_many_misses(&self, start_count: u64) -> bool {
        let is_forced = self.host.options.continuous_eviction;
        self.miss_count.load(Relaxed) - start_count >= if is_forced { 1 } else { MISS_COUNT_MIN }
    }

    /// Returns the number of pages that processes have received on their own channels.
    fn report_channel_use(&self) -> u64 {
        let report = self.cache.take_channel_report();
        let mut miss_count = report.batched_miss_count.min(REPORTED_MISS_COUNT_MAX) as usize;
        for (count, latency) in report.miss_latencies {
            let count = count.min(REPORTED_MISS_COUNT_MAX) as usize;
            metrics::histogram!("bunting_compute_page_miss_seconds").record_many(latency, count);
            miss_count += count;
        }
        self.record_misses(miss_count);
        metrics::counter!("bunting_compute_channel_fallbacks_total")
            .increment(report.fallback_count.into());
        node::count_pages(report.direct_page_count.into());
        report.direct_page_count.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use page_channel::Route;
    use types::ShardId;

    #[test]
    fn only_a_node_that_is_preferred_for_every_shard_gets_direct_channels() {
        let shards = [0, 1].map(|index| ShardId { index, count: 2 });
        // Each node is a replica of both shards.
        let build_node = |address: &str, preferred_shards: &[ShardId]| ChannelNode {
            route: Route {
                address: address.into(),
                shards: shards.into(),
                first_shard_address: String::new(),
            },
            preferred_shards: preferred_shards.into(),
            timeout: Duration::ZERO,
        };
        for (first, second, expected) in [
            (0..1, 1..2, None),
            (0..1, 0..0, None),
            (0..2, 0..0, Some("first")),
            (0..0, 0..2, Some("second")),
        ] {
            let nodes = [
                build_node("first", &shards[first]),
                build_node("second", &shards[second]),
            ];
            let actual = find_direct_node(&nodes).map(|node| &*node.route.address);
            assert_eq!(actual, expected, "{nodes:?}");
        }
    }
}
