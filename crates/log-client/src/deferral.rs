//! Which requests may wait for others on their stream. A packet costs far more CPU than a request
//! in it, and only the path to the quorum is urgent (journal/log-batching.md).

use crate::{link::Link, session::Session};
use log_protocol::{Request, Urgency};
use std::{cell::OnceCell, time::Duration};
use types::DiskId;

/// Bounds the wait, and so the time that commits lose when one of the faster members stalls.
pub(crate) const DEFERRAL_DURATION_MAX: Duration = Duration::from_millis(4);

/// Decides for the outputs of one step of one session.
pub(crate) struct Deferral {
    now: Duration,
    defers_member: bool,
    slowest_member: OnceCell<Option<DiskId>>,
}

impl Deferral {
    pub fn new(now: Duration, defers_member: bool) -> Self {
        Self {
            now,
            defers_member,
            slowest_member: OnceCell::new(),
        }
    }

    pub fn can_defer(&self, request: &Request, session: &Session, links: &[Link]) -> bool {
        match session.proposer.get_urgency(&request.command, self.now) {
            Urgency::Background => true,
            Urgency::Quorum if self.defers_member => {
                let find_member = || self.find_slowest_member(session, links);
                *self.slowest_member.get_or_init(find_member) == Some(request.disk)
            }
            Urgency::Quorum | Urgency::Immediate => false,
        }
    }

    /// Returns the slowest of the members that the quorum does not need.
    fn find_slowest_member(&self, session: &Session, links: &[Link]) -> Option<DiskId> {
        let latencies = session.channels.iter().filter_map(|channel| {
            let link = &links[channel.link_index];
            let mut latency = link.connection.as_ref()?.latency.get_estimate(self.now);
            if let Some(connection) = &link.lease_connection {
                latency = latency.max(connection.latency.get_overdue_time(self.now));
            }
            let is_redundant = session.proposer.has_quorum_without(channel.disk);
            is_redundant.then_some((latency, channel.disk))
        });
        latencies.max().map(|(_, disk)| disk)
    }
}

/// The time from a write to its last reply. Requests are answered in order, and one is timed at once.
#[derive(Default)]
pub(crate) struct StreamLatency {
    mean: Duration,
    unanswered_count: usize,
    /// When the timed request was written, and the number of replies up to its own.
    sample: Option<(Duration, usize)>,
}

impl StreamLatency {
    pub fn record_request(&mut self) {
        self.unanswered_count += 1;
    }

    pub fn record_write(&mut self, now: Duration) {
        if self.unanswered_count > 0 {
            self.sample.get_or_insert((now, self.unanswered_count));
        }
    }

    pub fn record_replies(&mut self, reply_count: usize, now: Duration) {
        self.unanswered_count = self.unanswered_count.saturating_sub(reply_count);
        match &mut self.sample {
            Some((_, remaining_count)) if *remaining_count > reply_count => {
                *remaining_count -= reply_count
            }
            Some((written_at, _)) => {
                self.mean = (self.mean * 15 + now.saturating_sub(*written_at)) / 16;
                self.sample = None;
            }
            None => {}
        }
    }

    /// Grows while a reply is overdue, so that a stalled node is the slowest at once.
    fn get_estimate(&self, now: Duration) -> Duration {
        self.mean.max(self.get_overdue_time(now))
    }

    /// Returns how long the timed request has been unanswered.
    pub fn get_overdue_time(&self, now: Duration) -> Duration {
        let age = self
            .sample
            .map(|(written_at, _)| now.saturating_sub(written_at));
        age.unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latency_grows_until_the_timed_request_is_answered() {
        let (mut latency, get_time) = (StreamLatency::default(), Duration::from_millis);
        latency.record_request();
        latency.record_request();
        latency.record_write(get_time(100));
        latency.record_replies(1, get_time(101));
        assert_eq!(latency.get_estimate(get_time(120)), get_time(20));
        latency.record_replies(1, get_time(132));
        latency.record_write(get_time(133));
        assert_eq!(latency.get_estimate(get_time(900)), get_time(2));
    }
}
