//! Timeouts, and the time of a request.

use crate::Clock;
use futures::future::{Either, select};
use std::{pin::pin, time::Duration};
use types::Timestamp;

/// Advances with the monotonic clock, so a step of the wall clock does not affect it.
#[derive(Clone, Copy, Debug)]
pub struct RequestClock {
    /// Not before the request arrived, and already in the past.
    pub received_at: Timestamp,
    /// The monotonic time at `received_at`.
    pub origin: Duration,
    /// If the nodes' clocks disagree, by how much the object store's shows this one to be behind.
    pub lag: Duration,
}

impl RequestClock {
    pub fn get_current_time(&self, clock: &impl Clock) -> Timestamp {
        self.received_at + (clock.get_monotonic_time() - self.origin)
    }
}

/// Returns `None`, and drops `operation`, once `timeout` has passed.
pub async fn run_until_timeout<T>(
    clock: &impl Clock,
    timeout: Duration,
    operation: impl Future<Output = T>,
) -> Option<T> {
    match select(pin!(operation), pin!(clock.sleep_for(timeout))).await {
        Either::Left((value, _)) => Some(value),
        Either::Right(_) => None,
    }
}
