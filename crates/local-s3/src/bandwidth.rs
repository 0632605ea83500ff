//! The time that a transfer takes: at the profile's rate for one request, and on shared links.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use types::RateSchedule;

const REQUEST_BYTES_PER_SECOND: f64 = 100e6;

/// A link that carries the transfers of all requests that match one rule, in order of arrival.
#[derive(Debug)]
pub(crate) struct SharedLink {
    bytes_per_second: u64,
    schedule: Mutex<RateSchedule>,
}

impl SharedLink {
    pub fn new(megabytes_per_second: u32) -> Self {
        Self {
            bytes_per_second: u64::from(megabytes_per_second) * 1_000_000,
            schedule: Mutex::new(RateSchedule::new(Instant::now().into_std())),
        }
    }
}

/// Queues `byte_count` on each of `links`, and returns when all of them have carried it.
pub(crate) fn reserve_links(links: &[Arc<SharedLink>], byte_count: u64) -> Instant {
    let now = Instant::now();
    let ends = links.iter().map(|link| {
        let mut schedule = link.schedule.lock();
        schedule.reserve_units(byte_count, link.bytes_per_second, now.into_std());
        schedule.get_end_time().into()
    });
    ends.max().unwrap_or(now)
}

pub(crate) fn get_transfer_time(byte_count: u64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / REQUEST_BYTES_PER_SECOND)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn transfers_queue_on_the_slowest_link() {
        let links = [200, 1].map(|rate| Arc::new(SharedLink::new(rate)));
        let first_end = reserve_links(&links, 3_600_000_000);
        let second_end = reserve_links(&links, 2_000_000);
        assert_eq!(second_end - first_end, Duration::from_secs(2));
    }
}
