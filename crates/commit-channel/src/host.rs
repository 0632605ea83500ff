//! The compute host's end of the channel.

use crate::layout::{
    Mapping, RING_BYTES, Shared, WAITER_COUNT_MAX, Waiter, get_boot_time_nanoseconds,
};
use rustix::{
    event::EventfdFlags,
    fs::{MemfdFlags, SealFlags},
};
use std::{
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    slice,
    sync::{Mutex, atomic::Ordering::SeqCst},
    time::Duration,
};

pub struct HostEnd {
    pub(crate) shared: Mapping,
    memory: OwnedFd,
    wakeup: OwnedFd,
    /// Orders `set_lease` against `revoke_lease`.
    is_lease_revoked: Mutex<bool>,
}

/// What keeps a compute from suspending.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Activity {
    pub client_count: u32,
    pub autovacuum_count: u32,
    /// Counts from the creation of the channel if no client has disconnected.
    pub time_since_disconnect: Duration,
}

/// What a session does instead of starting a transaction, while the compute is about to move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DrainPhase {
    Inactive = 0,
    /// It waits for another phase.
    Holding,
    /// It ends.
    Ending,
}

impl HostEnd {
    pub fn create() -> io::Result<Self> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let memory = rustix::fs::memfd_create("bunting-commit", flags)?;
        rustix::fs::ftruncate(&memory, size_of::<Shared>() as u64)?;
        rustix::fs::fcntl_add_seals(&memory, SealFlags::SHRINK | SealFlags::GROW)?;
        let shared = Mapping::new(&memory)?;
        shared
            .control
            .last_disconnect_time
            .store(get_boot_time_nanoseconds(), SeqCst);
        shared
            .control
            .reference_offset
            .set_error(Duration::ZERO, Duration::ZERO);
        Ok(Self {
            shared,
            memory,
            wakeup: rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
            is_lease_revoked: Mutex::new(false),
        })
    }

    /// Sets the position at which PostgreSQL continues the log. Must precede its start.
    pub fn set_start_lsn(&self, start_lsn: u64) {
        self.shared.published_lsn.store(start_lsn, SeqCst);
        self.shared.consumed_lsn.store(start_lsn, SeqCst);
    }

    pub fn get_published_lsn(&self) -> u64 {
        self.shared.published_lsn.load(SeqCst)
    }

    pub fn get_durable_lsn(&self) -> u64 {
        self.shared.durable_lsn.load(SeqCst)
    }

    /// Returns a durable position up to which every commit is visible to each later snapshot.
    pub fn get_visible_lsn(&self) -> u64 {
        // A backend holds its position before its record can be durable, so this load comes first.
        let durable_lsn = self.get_durable_lsn();
        let waiters = self.list_waiters().iter();
        let held = waiters.map(|waiter| waiter.invisible_after_lsn.load(SeqCst));
        held.filter(|lsn| *lsn != 0).fold(durable_lsn, u64::min)
    }

    fn list_waiters(&self) -> &[Waiter] {
        let waiter_count = self.shared.control.waiter_count.load(SeqCst) as usize;
        &self.shared.waiters[..waiter_count.min(WAITER_COUNT_MAX)]
    }

    pub fn get_memory_descriptor(&self) -> BorrowedFd<'_> {
        self.memory.as_fd()
    }

    /// The eventfd. An edge-triggered poller need not read it: every write is a new edge.
    pub fn get_wakeup_descriptor(&self) -> BorrowedFd<'_> {
        self.wakeup.as_fd()
    }

    /// Asks for one wake-up at the next event. Check for work after this call and before sleeping.
    pub fn arm_wakeup(&self) {
        self.shared.is_wakeup_armed.store(true, SeqCst);
    }

    pub fn get_unread_byte_count(&self) -> usize {
        let published_lsn = self.shared.published_lsn.load(SeqCst);
        let byte_count = published_lsn.saturating_sub(self.shared.consumed_lsn.load(SeqCst));
        byte_count.min(RING_BYTES as u64) as usize
    }

    /// Passes the next published bytes, at most `byte_count_max`, to `consume` and frees their
    /// space. Returns their count. Only one thread may call this.
    pub fn read_wal(&self, byte_count_max: usize, mut consume: impl FnMut(&[u8])) -> usize {
        let byte_count = self.get_unread_byte_count().min(byte_count_max);
        let start_lsn = self.shared.consumed_lsn.load(SeqCst);
        let end_lsn = start_lsn.saturating_add(byte_count as u64);
        for (address, length) in self.shared.get_ring_parts(start_lsn..end_lsn) {
            // SAFETY: the part lies inside the ring. PostgreSQL does not change published bytes
            // until `consumed_lsn` has passed them.
            consume(unsafe { slice::from_raw_parts(address, length) });
        }
        self.shared.consumed_lsn.store(end_lsn, SeqCst);
        let control = &self.shared.control;
        if control.is_space_requested.load(SeqCst) && control.is_space_requested.swap(false, SeqCst)
        {
            control.space_event.notify_all();
        }
        byte_count
    }

    /// Publishes the quorum's commit position, and wakes the backends that it satisfies.
    pub fn set_durable_lsn(&self, durable_lsn: u64) {
        self.shared.durable_lsn.fetch_max(durable_lsn, SeqCst);
        for waiter in self.list_waiters() {
            let lsn = waiter.lsn.load(SeqCst);
            if (1..=durable_lsn).contains(&lsn)
                && waiter.lsn.compare_exchange(lsn, 0, SeqCst, SeqCst).is_ok()
            {
                waiter.event.notify_all();
            }
        }
    }

    /// Tells PostgreSQL's bulk writers the rate to stay below. The host still enforces it.
    pub fn set_rate_limit(&self, bytes_per_second: Option<u64>) {
        let (limit, value) = (
            &self.shared.pacing.bytes_per_second_max,
            bytes_per_second.unwrap_or(0),
        );
        if limit.load(SeqCst) != value {
            limit.store(value, SeqCst);
        }
    }

    pub fn count_small_commits(&self) -> u64 {
        self.shared.pacing.small_commit_count.load(SeqCst)
    }

    /// Returns true from a request for a lease until the next `set_lease`.
    pub fn is_lease_requested(&self) -> bool {
        self.shared.control.is_lease_requested.load(SeqCst)
    }

    /// Makes each commit wait for `lag` before it is stamped, and for `lead` before it is visible.
    pub fn set_clock_error(&self, lead: Duration, lag: Duration) {
        self.shared.control.reference_offset.set_error(lead, lag);
        let nanoseconds = lag.as_nanos() as i64 - lead.as_nanos() as i64;
        self.shared
            .verification
            .clock_lag
            .store(nanoseconds, SeqCst);
    }

    /// Lets PostgreSQL serve until `expiry`, in nanoseconds on `CLOCK_BOOTTIME`. A request in the
    /// second half of that time asks for a renewal. Has no effect after `revoke_lease`.
    pub fn set_lease(&self, expiry: u64) {
        let is_revoked = self
            .is_lease_revoked
            .lock()
            .expect("lock must not be poisoned");
        if *is_revoked {
            return;
        }
        let control = &self.shared.control;
        let remaining = expiry.saturating_sub(get_boot_time_nanoseconds());
        control.lease_expiry.store(expiry, SeqCst);
        control
            .lease_renewal_time
            .store(expiry - remaining / 2, SeqCst);
        control.is_lease_requested.store(false, SeqCst);
        control.lease_event.notify_all();
    }

    /// Returns the time, in nanoseconds on `CLOCK_BOOTTIME`, that `set_verified_time` must exceed.
    pub fn get_awaited_time(&self) -> u64 {
        self.shared.verification.awaited_time.load(SeqCst)
    }

    /// Lets PostgreSQL answer the requests that it has received before `time`.
    pub fn set_verified_time(&self, time: u64) {
        let verification = &self.shared.verification;
        let previous_time = verification.verified_time.fetch_max(time, SeqCst);
        verification.event.notify_range(previous_time..time);
    }

    /// Says that the log nodes which verified `time` are all on this machine. Must precede `set_verified_time`.
    pub fn set_locally_verified_time(&self, time: u64) {
        let verification = &self.shared.verification;
        verification.locally_verified_time.fetch_max(time, SeqCst);
    }

    /// Every verification must grant a lease of at least `duration`.
    pub fn set_lease_duration(&self, duration: Duration) {
        let nanoseconds = duration.as_nanos() as u64;
        self.shared
            .verification
            .lease_duration
            .store(nanoseconds, SeqCst);
    }

    /// While `is_trusted`, a request needs no verification if its client's clock puts it within the lease.
    pub fn set_client_clock_trusted(&self, is_trusted: bool) {
        let verification = &self.shared.verification;
        verification
            .is_client_clock_trusted
            .store(is_trusted, SeqCst);
    }

    /// Returns the number of requests since the last call, and of those that needed a verification.
    pub fn take_request_counts(&self) -> [u64; 2] {
        let counts = self.shared.request_counts.iter();
        counts.fold([0, 0], |[total, verified], it| {
            [
                total.saturating_add(it.total.swap(0, SeqCst)),
                verified.saturating_add(it.verified.swap(0, SeqCst)),
            ]
        })
    }

    /// Returns how many commits have waited for the quorum, and for how many nanoseconds in all.
    pub fn count_commit_waits(&self) -> [u64; 2] {
        let counts = self.shared.request_counts.iter();
        counts.fold([0, 0], |[count, nanoseconds], it| {
            [
                count.saturating_add(it.commit_count.load(SeqCst)),
                nanoseconds.saturating_add(it.commit_wait_nanoseconds.load(SeqCst)),
            ]
        })
    }

    /// No request that arrives after this call is ever served.
    pub fn revoke_lease(&self) {
        let mut is_revoked = self
            .is_lease_revoked
            .lock()
            .expect("lock must not be poisoned");
        *is_revoked = true;
        self.shared.control.lease_renewal_time.store(0, SeqCst);
        self.shared.control.lease_expiry.store(0, SeqCst);
    }

    pub fn set_drain_phase(&self, phase: DrainPhase) {
        let control = &self.shared.control;
        control.drain_phase.store(phase as u8, SeqCst);
        control.drain_event.notify_all();
    }

    /// Without `is_ephemeral`, PostgreSQL creates every `UNLOGGED` relation logged.
    pub fn set_unlogged_ephemeral(&self, is_ephemeral: bool) {
        let control = &self.shared.control;
        control.is_unlogged_ephemeral.store(is_ephemeral, SeqCst);
    }

    /// While `is_converting`, autovacuum waits, and PostgreSQL accepts [`crate::CONVERSION_STATEMENT`].
    pub fn set_converting(&self, is_converting: bool) {
        let control = &self.shared.control;
        control.is_converting.store(is_converting, SeqCst);
    }

    pub fn is_converting(&self) -> bool {
        self.shared.control.is_converting.load(SeqCst)
    }

    pub fn get_activity(&self) -> Activity {
        let control = &self.shared.control;
        // A client records its disconnect time before it lowers the count.
        let client_count = control.client_count.load(SeqCst);
        let disconnect_time = control.last_disconnect_time.load(SeqCst);
        let elapsed = get_boot_time_nanoseconds().saturating_sub(disconnect_time);
        Activity {
            client_count,
            autovacuum_count: control.autovacuum_count.load(SeqCst),
            time_since_disconnect: Duration::from_nanos(elapsed),
        }
    }
}
