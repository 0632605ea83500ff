//! One proposer, the channels to its members, and what has been reported about it.

use crate::{WriterObserver, deferral_trial::DeferralTrial, link::Link};
use log_protocol::{ClockError, Proposer, StopReason};
use std::{sync::Arc, time::Duration};
use tokio::sync::Notify;
use types::{DiskId, Lsn};

/// A channel ID, which requests and replies carry, is a session ID followed by a channel index.
pub(crate) const CHANNEL_INDEX_BITS: u32 = 16;

/// The route to one member. Two members share a link if a node has replaced its disk.
#[derive(Clone, Copy)]
pub(crate) struct Channel {
    pub disk: DiskId,
    pub link_index: usize,
}

pub(crate) enum Event {
    Commit(Lsn),
    Lease(Duration, ClockError),
    Verification { time: Duration, is_local: bool },
    Stop(StopReason),
    Stall,
}

pub(crate) type Events = Vec<(Arc<dyn WriterObserver>, Event)>;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Progress {
    commit_lsn: Lsn,
    lease_expiry: Duration,
    verified_time: Duration,
    clock_error: ClockError,
}

pub(crate) struct Session {
    pub proposer: Proposer,
    /// Only grows, so that a late reply cannot be attributed to another member.
    pub channels: Vec<Channel>,
    pub armed_deadline: Option<Duration>,
    /// Wakes the tasks that wait for a condition on `proposer`.
    pub changed: Arc<Notify>,
    pub observer: Option<Arc<dyn WriterObserver>>,
    /// The end of the log after one append, the time of that, and whether it deferred a member.
    timed_append: Option<(Lsn, Duration, bool)>,
    reported: Progress,
    /// The progress at the last health check, if the writer was waiting then.
    checked: Option<Progress>,
}

impl Session {
    pub fn new(proposer: Proposer, observer: Option<Arc<dyn WriterObserver>>) -> Self {
        Self {
            proposer,
            channels: Vec::new(),
            armed_deadline: None,
            changed: Arc::default(),
            observer,
            timed_append: None,
            reported: Progress::default(),
            checked: None,
        }
    }

    pub fn find_address(&self, disk: DiskId) -> Option<&str> {
        let mut members = self.proposer.get_spec().configuration.iter_members();
        let member = members.find(|member| member.disk == disk)?;
        Some(&member.node.address)
    }

    /// Returns the current members that `link_index` leads to.
    pub fn list_disks(&self, link_index: usize) -> Vec<DiskId> {
        let channels = self.channels.iter();
        channels
            .filter(|channel| channel.link_index == link_index)
            .map(|channel| channel.disk)
            .filter(|disk| self.find_address(*disk).is_some())
            .collect()
    }

    /// Times the append that was just made, unless an earlier one is still being timed.
    pub fn time_append(&mut self, end_lsn: Lsn, now: Duration, defers_member: bool) {
        self.timed_append
            .get_or_insert((end_lsn, now, defers_member));
    }

    pub fn report_timed_commit(&mut self, now: Duration, trial: &mut DeferralTrial) {
        let commit_lsn = self.reported.commit_lsn;
        if let Some((_, time, defers_member)) =
            self.timed_append.take_if(|(lsn, ..)| *lsn <= commit_lsn)
        {
            trial.record_commit(defers_member, now.saturating_sub(time));
        }
    }

    fn are_members_local(&self, links: &[Link]) -> bool {
        let mut members = self.proposer.get_spec().configuration.iter_members();
        members.all(|member| {
            let mut channels = self.channels.iter();
            channels.any(|it| it.disk == member.disk && links[it.link_index].is_local)
        })
    }

    pub fn collect_events(&mut self, links: &[Link], events: &mut Events) {
        self.changed.notify_waiters();
        let Some(observer) = &self.observer else {
            return;
        };
        if let Some(commit) = self.proposer.get_commit()
            && commit.lsn > self.reported.commit_lsn
        {
            self.reported.commit_lsn = commit.lsn;
            events.push((observer.clone(), Event::Commit(commit.lsn)));
        }
        if let Some(expiry) = self.proposer.get_lease_expiry()
            && let clock_error = self.proposer.get_clock_error()
            && (expiry > self.reported.lease_expiry || clock_error != self.reported.clock_error)
        {
            self.reported.lease_expiry = expiry;
            self.reported.clock_error = clock_error;
            events.push((observer.clone(), Event::Lease(expiry, clock_error)));
        }
        if let Some(time) = self.proposer.get_verified_time()
            && time > self.reported.verified_time
        {
            self.reported.verified_time = time;
            let is_local = self.are_members_local(links);
            events.push((observer.clone(), Event::Verification { time, is_local }));
        }
        if let Some(reason) = self.proposer.get_stop_reason() {
            events.extend(self.observer.take().zip(Some(Event::Stop(reason))));
        }
    }

    /// Reports a writer that has made no progress since the last check. Returns whether it needs
    /// another check.
    pub fn check_health(&mut self, events: &mut Events) -> bool {
        let progress = self.proposer.is_waiting().then_some(self.reported);
        if progress.is_some() && progress == self.checked {
            events.extend(self.observer.clone().zip(Some(Event::Stall)));
        }
        self.checked = progress;
        progress.is_some()
    }
}
