//! The clocks, and one timer queue for all sessions of a client.

use boot_clock::BootInstant;
use log_protocol::Now;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::sync::Notify;
use types::Timestamp;

/// Reads the clock of lease expiries.
pub fn get_monotonic_time() -> Duration {
    BootInstant::now().get_uptime()
}

pub(crate) fn get_now() -> Now {
    // In this order, a delay between the reads looks like a slow round trip, not a clock error.
    Now {
        wall: Timestamp::now(),
        monotonic: get_monotonic_time(),
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Timer {
    Session(u64),
    /// Looks for stalled writers and unresponsive log nodes.
    HealthCheck,
    /// Writes the deferred requests.
    Flush,
}

#[derive(Default)]
pub(crate) struct TimerQueue {
    entries: BTreeSet<(Duration, Timer)>,
    /// Notified when the earliest deadline moves forward.
    pub changed: Arc<Notify>,
}

impl TimerQueue {
    /// Makes `timer` fire no later than `deadline`. `armed` is the deadline that it has now. A timer
    /// is never postponed or cancelled, so the commit path rarely touches the queue.
    pub fn arm_timer(&mut self, timer: Timer, armed: &mut Option<Duration>, deadline: Duration) {
        if armed.is_some_and(|armed| armed <= deadline) {
            return;
        }
        if let Some(previous) = armed.replace(deadline) {
            self.entries.remove(&(previous, timer));
        }
        if self.get_deadline().is_none_or(|first| deadline < first) {
            self.changed.notify_one();
        }
        self.entries.insert((deadline, timer));
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.entries.first().map(|(deadline, _)| *deadline)
    }

    pub fn take_due_timer(&mut self, now: Duration) -> Option<Timer> {
        self.get_deadline().filter(|deadline| *deadline <= now)?;
        self.entries.pop_first().map(|(_, timer)| timer)
    }
}
