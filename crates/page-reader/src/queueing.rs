//! Measures how long a small request waits in queues between this host and a tenant's page nodes.

use crate::{PageReader, get_address, list_shards};
use parking_lot::Mutex;
use rpc::page::WaitForIngest;
use std::{collections::HashMap, time::Duration};
use tokio::time::{Instant, timeout};
use types::Lsn;

const PROBE_TIMEOUT: Duration = Duration::from_millis(100);
/// Probes go to this many shards in turn, so that one slow node does not look like a full link.
const PROBED_SHARD_COUNT: usize = 3;
/// A minimum is forgotten after this time, because the route may have changed.
const MINIMUM_LIFETIME: Duration = Duration::from_secs(3600);

/// The lowest round-trip time to each address, and when it was measured. All computes of a host
/// share these, because one that starts on a full link never sees it empty.
#[derive(Default)]
pub(crate) struct RoundTripMinimums(Mutex<HashMap<String, (Duration, Instant)>>);

pub struct RoundTrip {
    pub latest: Duration,
    pub minimum: Duration,
}

impl RoundTripMinimums {
    fn record_round_trip(&self, address: &str, latest: Duration) -> RoundTrip {
        let mut minimums = self.0.lock();
        let known = minimums.get(address);
        let known = known.filter(|(_, time)| time.elapsed() < MINIMUM_LIFETIME);
        let minimum = known.map_or(latest, |(minimum, _)| latest.min(*minimum));
        if minimum == latest {
            minimums.retain(|_, (_, time)| time.elapsed() < MINIMUM_LIFETIME);
            minimums.insert(address.to_owned(), (minimum, Instant::now()));
        }
        RoundTrip { latest, minimum }
    }
}

impl PageReader {
    /// Sends a request that a page node answers at once. `probe_number` selects the node. Returns
    /// `None` after an error or a timeout.
    pub async fn measure_round_trip(&self, probe_number: usize) -> Option<RoundTrip> {
        let spec = self.spec.borrow().clone();
        let shard_count = spec.branch.page_shards.len().min(PROBED_SHARD_COUNT);
        let shard = list_shards(&spec).nth(probe_number.checked_rem(shard_count)?)?;
        let request = WaitForIngest {
            key: self.key,
            shard,
            lsn: Lsn::ZERO,
        };
        let (address, start) = (get_address(&spec, shard), Instant::now());
        let call = self.call_node(&self.clients.small, &spec, shard, address, &request);
        timeout(PROBE_TIMEOUT, call).await.ok()?.ok()?;
        let minimums = &self.clients.round_trip_minimums;
        Some(minimums.record_round_trip(address, start.elapsed()))
    }

    /// Probes each node twice, because the first request may have to connect.
    pub async fn measure_idle_round_trips(&self) {
        for probe_number in 0..2 * PROBED_SHARD_COUNT {
            self.measure_round_trip(probe_number).await;
        }
    }
}
