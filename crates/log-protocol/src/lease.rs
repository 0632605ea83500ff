//! Time as the protocol sees it, and the read lease that an acceptor has granted.

use std::time::Duration;
use types::{Term, Timestamp};

/// How long a writer may serve reads at most, counted from its request.
pub const LEASE_DURATION: Duration = Duration::from_millis(1000);
/// The lease of a writer whose quorum answers promptly. A successor waits for its end.
pub const LEASE_DURATION_MIN: Duration = Duration::from_millis(400);
/// How long an acceptor honours the longest lease.
pub const GRANTED_LEASE_DURATION: Duration = get_granted_duration(LEASE_DURATION);

/// Returns how long an acceptor honours a lease, counted from its grant. The excess over
/// `duration` covers monotonic clocks whose rates differ by up to 5%.
const fn get_granted_duration(duration: Duration) -> Duration {
    Duration::from_nanos(duration.as_nanos() as u64 * 105 / 100)
}

/// One reading of a process's two clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Now {
    /// The time since any origin that is fixed for the life of the process. It never steps.
    pub monotonic: Duration,
    pub wall: Timestamp,
}

/// The latest lease that an acceptor granted. One suffices: a writer requests a lease only after
/// its first commit, by which time the leases of all earlier terms have ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct GrantedLease {
    /// The holder's term, or an upper bound on it if `is_holder_unknown`.
    term: Term,
    is_holder_unknown: bool,
    expiry: Duration,
    /// The expiry of the latest lease granted under an earlier configuration.
    prior_configuration_expiry: Duration,
}

impl GrantedLease {
    /// Grants are not stored, so a restarted acceptor assumes that it made one just now.
    pub fn assume_after_restart(term: Term, now: Duration) -> Self {
        let expiry = now + GRANTED_LEASE_DURATION;
        Self {
            term,
            is_holder_unknown: true,
            expiry,
            prior_configuration_expiry: expiry,
        }
    }

    pub fn grant_to_term(&mut self, term: Term, duration: Duration, now: Duration) {
        self.term = term;
        self.is_holder_unknown = false;
        // The writer may still rely on an earlier, longer lease.
        self.expiry = self.expiry.max(now + get_granted_duration(duration));
    }

    /// After a rollback, the lease may be held by a forgotten writer with a term up to `term`.
    pub fn raise_holder_term(&mut self, term: Term) {
        if term > self.term {
            self.term = term;
            self.is_holder_unknown = true;
        }
    }

    pub fn release_term(&mut self, term: Term) {
        if self.term <= term {
            *self = Self::default();
        }
    }

    pub fn is_expired(&self, now: Duration) -> bool {
        self.expiry <= now
    }

    pub fn note_configuration_change(&mut self) {
        self.prior_configuration_expiry = self.expiry;
    }

    /// Returns how long a writer with a term below `term` may still hold the lease.
    pub fn get_prior_term_remainder(&self, term: Term, now: Duration) -> Duration {
        if self.is_holder_unknown || self.term < term {
            self.expiry.saturating_sub(now)
        } else {
            Duration::ZERO
        }
    }

    pub fn get_prior_configuration_remainder(&self, now: Duration) -> Duration {
        self.prior_configuration_expiry.saturating_sub(now)
    }
}
