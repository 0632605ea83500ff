//! Reads the log nodes' wall clocks for sessions with `bunting.max_staleness`.
//!
//! This machine's clocks omit the time for which it was frozen. Two of a log's three nodes have correct
//! clocks, so the lower and the higher of any two readings enclose a correct one.

use super::Replica;
use crate::host::Host;
use commit_channel::{ClockReading, HostEnd, get_boot_time_nanoseconds};
use futures::{StreamExt, stream::FuturesUnordered};
use node::Ping;
use std::{collections::BTreeSet, time::Duration};
use types::Timestamp;

const PING_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(50);

pub(super) struct LogClockReader {
    /// The wall clock minus `CLOCK_BOOTTIME` at the replica's start.
    initial_offset_nanoseconds: i64,
    /// Of the latest successful reading, in nanoseconds on `CLOCK_BOOTTIME`.
    pub started_at: u64,
    /// A correct clock has passed this.
    pub lowest_clock: Timestamp,
}

fn compute_offset_nanoseconds(clock: Timestamp, boot_time: u64) -> i64 {
    clock.0.saturating_mul(1000) - boot_time.cast_signed()
}

impl LogClockReader {
    pub fn new() -> Self {
        let (clock, boot_time) = (Timestamp::now(), get_boot_time_nanoseconds());
        Self {
            initial_offset_nanoseconds: compute_offset_nanoseconds(clock, boot_time),
            started_at: 1,
            lowest_clock: Timestamp::ZERO,
        }
    }

    /// Publishes nothing unless two members answer within `PING_TIMEOUT`.
    pub async fn read_clocks(&mut self, replica: &Replica, host: &Host, channel: &HostEnd) {
        let (log, started_at) = (replica.get_log_spec(), get_boot_time_nanoseconds());
        let nodes = BTreeSet::from_iter(log.configuration.iter_members().map(|it| &it.node));
        let (mut pings, mut clocks) = (FuturesUnordered::new(), Vec::new());
        for node in nodes {
            pings.push(async move {
                let client = &host.node.client;
                let ping = client.call_with_timeout(&node.address, &Ping, PING_TIMEOUT);
                let status = ping.await.ok()?;
                (status.record.node.name == node.name).then_some(status.clock)
            });
        }
        while clocks.len() < 2 {
            match pings.next().await {
                Some(clock) => clocks.extend(clock),
                None => return tokio::time::sleep(RETRY_DELAY).await,
            }
        }
        clocks.sort();
        (self.started_at, self.lowest_clock) = (started_at, clocks[0]);
        metrics::counter!("bunting_replica_clock_readings_total").increment(1);
        channel.set_clock_reading(ClockReading {
            started_at: Duration::from_nanos(started_at),
            highest_clock: clocks[1].0,
            lag_nanoseconds: compute_offset_nanoseconds(clocks[1], started_at)
                - self.initial_offset_nanoseconds,
        });
    }
}
