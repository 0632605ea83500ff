//! The writer's side of the read lease, which also compares its wall clock with the members'.
//!
//! A quorum's grants also *verify* the term: no later writer had been elected when they were
//! requested. That needs only a clock that never runs backward, so it holds for a frozen machine too.

use super::{Peer, PeerPhase, RETRY_DELAY, Replicator};
use crate::{
    Answer, ClockError, Command, LEASE_DURATION, Now, lease::LEASE_DURATION_MIN, output::Outbox,
    quorum::has_quorum,
};
use std::time::Duration;
use types::{CLOCK_SKEW_MAX, LogConfiguration, PeakLatency};

/// A renewal begins after half of the lease, so it may take twice the recent peak.
const ROUND_TRIPS_PER_LEASE: u32 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct HeldLease {
    expiry: Duration,
    previous_expiry: Duration,
    /// When the request that is still unanswered was last sent.
    requested_at: Option<Duration>,
    /// The time of the latest request that a quorum has granted.
    verified_at: Duration,
    /// A client waits until `verified_at` exceeds this.
    awaited_time: Option<Duration>,
    /// Of the grants that completed a quorum, so one slow member does not lengthen the lease.
    round_trip: PeakLatency<32>,
}

impl HeldLease {
    fn get_duration(&self) -> Duration {
        (self.round_trip.get_peak() * ROUND_TRIPS_PER_LEASE)
            .clamp(LEASE_DURATION_MIN, LEASE_DURATION)
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.requested_at.map(|time| time + RETRY_DELAY)
    }
}

impl Replicator {
    pub fn get_lease_expiry(&self) -> Duration {
        self.lease.expiry
    }

    /// Considers the members that have granted a recent lease, or the last one before an idle period.
    pub fn get_clock_error(&self) -> ClockError {
        let expiry_min = self.lease.previous_expiry.saturating_sub(LEASE_DURATION);
        let peers = self
            .peers
            .iter()
            .filter(|peer| peer.lease_expiry > expiry_min);
        ClockError::combine_errors(peers.map(|peer| peer.clock_error))
    }

    pub fn get_verified_time(&self) -> Duration {
        self.lease.verified_at
    }

    pub fn is_verification_awaited(&self) -> bool {
        self.lease.awaited_time.is_some()
    }

    /// Requests a lease until a quorum has granted a request from after `time`.
    pub fn verify_term(&mut self, time: Duration, now: Now, outbox: &mut Outbox) {
        if time < self.lease.verified_at {
            return;
        }
        // The driver may have deferred a request that no client waited for.
        let is_requested = self.is_verification_awaited() && self.lease.requested_at > Some(time);
        self.lease.awaited_time = self.lease.awaited_time.max(Some(time));
        if !is_requested {
            self.request_lease(now, outbox);
        }
    }

    pub fn is_lease_requested(&self) -> bool {
        self.lease.requested_at.is_some()
    }

    pub fn request_lease(&mut self, now: Now, outbox: &mut Outbox) {
        assert!(self.is_established, "a lease requires an established term");
        self.lease.requested_at = Some(now.monotonic);
        (0..self.peers.len()).for_each(|index| self.resend_lease_request(index, now, outbox));
    }

    pub(super) fn resend_lease_request(&self, index: usize, now: Now, outbox: &mut Outbox) {
        let peer = &self.peers[index];
        // A member that refuses frames, such as one with a full disk, still grants leases.
        if self.is_lease_requested() && peer.phase != PeerPhase::Synchronizing {
            let command = Command::RenewLease {
                term: self.term,
                requested_at: now.monotonic,
                duration: self.lease.get_duration(),
            };
            outbox.send_command(peer.disk, command);
        }
    }

    pub(super) fn record_lease_grant(
        &mut self,
        index: usize,
        answer: &Answer,
        now: Now,
        outbox: &Outbox,
    ) {
        let Answer::LeaseGranted {
            requested_at,
            duration,
            granted_at,
        } = *answer
        else {
            return;
        };
        let round_trip = now.monotonic.saturating_sub(requested_at);
        let plausible_times = now.wall - round_trip - CLOCK_SKEW_MAX..=now.wall + CLOCK_SKEW_MAX;
        let peer = &mut self.peers[index];
        peer.is_clock_skewed = !plausible_times.contains(&granted_at);
        if !peer.is_clock_skewed {
            peer.clock_error
                .record_sample(now.wall - round_trip..=now.wall, granted_at);
            peer.lease_expiry = peer.lease_expiry.max(requested_at + duration);
            peer.verified_at = peer.verified_at.max(requested_at);
        }
        let expiry = self.find_quorum_time(outbox, |peer| peer.lease_expiry);
        let verified_at = self.find_quorum_time(outbox, |peer| peer.verified_at);
        let lease = &mut self.lease;
        if expiry > lease.expiry || verified_at > lease.verified_at {
            lease.previous_expiry = lease.expiry;
            lease.expiry = lease.expiry.max(expiry);
            lease.verified_at = lease.verified_at.max(verified_at);
            lease
                .round_trip
                .record_sample(round_trip.min(LEASE_DURATION));
            lease.awaited_time.take_if(|time| *time < verified_at);
            if lease.expiry > now.monotonic && lease.awaited_time.is_none() {
                lease.requested_at = None;
            }
        }
    }

    /// Returns the highest time that a quorum has reached.
    fn find_quorum_time(&self, outbox: &Outbox, get_time: fn(&Peer) -> Duration) -> Duration {
        let times = self.peers.iter().map(get_time).filter(|&time| {
            outbox.has_trusted_quorum(|disk| self.check_peer(disk, |peer| get_time(peer) >= time))
        });
        times.max().unwrap_or_default()
    }

    /// Returns whether so many members disagree with this clock that no quorum agrees with it.
    pub fn is_clock_skewed(&self, configuration: &LogConfiguration) -> bool {
        !has_quorum(configuration, |disk| {
            self.check_peer(disk, |peer| !peer.is_clock_skewed)
        })
    }
}
