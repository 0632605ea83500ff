//! PostgreSQL's end of the channel. Nothing here allocates or calls an interposed libc function.

use crate::DrainPhase;
use crate::layout::{Mapping, RING_BYTES, RequestCounts, Waiter, get_boot_time_nanoseconds};
use std::{
    io,
    os::fd::{AsFd, OwnedFd},
    ptr,
    sync::atomic::{AtomicU32, Ordering::SeqCst},
    time::{Duration, Instant},
};

const WAL_PAGE_BYTES: u64 = 8192;
const SPACE_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// A writer that does not commit wakes the host once this much is unread.
const BATCH_BYTES: u64 = RING_BYTES as u64 / 8;

pub struct PostgresEnd {
    pub(crate) shared: Mapping,
    wakeup: OwnedFd,
}

/// The processes that keep a compute from suspending.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessKind {
    Client,
    Autovacuum,
}

impl PostgresEnd {
    pub fn open(memory: impl AsFd, wakeup: OwnedFd) -> io::Result<Self> {
        let shared = Mapping::new(memory)?;
        Ok(Self { shared, wakeup })
    }

    /// Copies whole WAL pages that start at `start_lsn` into the ring, blocking while it is full.
    /// Meanwhile, it periodically calls `on_wait` with the start of the wait.
    ///
    /// The caller holds `WALWriteLock`. Every page but the last is final and gets published. The
    /// last can hold half-inserted records, so only `publish_wal` releases bytes from it.
    pub fn write_wal(&self, start_lsn: u64, pages: &[u8], on_wait: fn(Instant)) {
        let end_lsn = start_lsn + pages.len() as u64;
        let last_page_lsn = end_lsn.saturating_sub(WAL_PAGE_BYTES);
        let mut lsn = start_lsn.max(self.shared.published_lsn.load(SeqCst));
        while lsn < end_lsn {
            let batch_end_lsn = end_lsn.min(lsn + BATCH_BYTES);
            self.wait_for_space(batch_end_lsn, on_wait);
            let mut source = &pages[(lsn - start_lsn) as usize..];
            for (address, length) in self.shared.get_ring_parts(lsn..batch_end_lsn) {
                // SAFETY: the part lies inside the ring, and the host has consumed its old bytes.
                unsafe { ptr::copy_nonoverlapping(source[..length].as_ptr(), address, length) };
                source = &source[length..];
            }
            lsn = batch_end_lsn;
            let final_lsn = lsn.min(last_page_lsn);
            self.shared.published_lsn.fetch_max(final_lsn, SeqCst);
            if final_lsn.saturating_sub(self.shared.consumed_lsn.load(SeqCst)) >= BATCH_BYTES {
                self.wake_host();
            }
        }
    }

    fn wait_for_space(&self, end_lsn: u64, on_wait: fn(Instant)) {
        let control = &self.shared.control;
        let has_space = || end_lsn <= self.shared.consumed_lsn.load(SeqCst) + RING_BYTES as u64;
        let mut start = None;
        while !has_space() {
            on_wait(*start.get_or_insert_with(Instant::now));
            control
                .space_event
                .wait_once(Some(SPACE_POLL_INTERVAL), || {
                    control.is_space_requested.store(true, SeqCst);
                    self.wake_host();
                    has_space()
                });
        }
    }

    /// Lets the host ship the log up to `flush_lsn`, which `write_wal` has already received.
    pub fn publish_wal(&self, flush_lsn: u64) {
        let published_lsn = self.shared.published_lsn.fetch_max(flush_lsn, SeqCst);
        if published_lsn.max(flush_lsn) > self.shared.consumed_lsn.load(SeqCst) {
            self.wake_host();
        }
    }

    pub(crate) fn wake_host(&self) {
        let is_armed = &self.shared.is_wakeup_armed;
        if is_armed.load(SeqCst) && is_armed.swap(false, SeqCst) {
            // Adding to an eventfd fails only when its 64-bit counter is full.
            let _ = rustix::io::write(&self.wakeup, &1u64.to_ne_bytes());
        }
    }

    pub fn get_published_lsn(&self) -> u64 {
        self.shared.published_lsn.load(SeqCst)
    }

    /// Must precede each commit's timestamp.
    pub fn record_clock_lead(&self) {
        self.shared.control.reference_offset.record_lead();
    }

    pub fn get_clock_lead(&self) -> Duration {
        self.shared.control.reference_offset.get_lead()
    }

    pub fn get_clock_lag(&self) -> Duration {
        self.shared.control.reference_offset.get_lag()
    }

    pub fn get_rate_limit(&self) -> Option<u64> {
        Some(self.shared.pacing.bytes_per_second_max.load(SeqCst)).filter(|rate| *rate > 0)
    }

    pub fn record_small_commit(&self) {
        self.shared.pacing.small_commit_count.fetch_add(1, SeqCst);
    }

    pub fn count_small_commits(&self) -> u64 {
        self.shared.pacing.small_commit_count.load(SeqCst)
    }

    /// Asks every bulk writer to wait for `duration`, unless a pause is running at `now`, which is
    /// on `CLOCK_BOOTTIME`.
    pub fn start_pause(&self, now: Duration, duration: Duration) {
        let [now, new_end_time] = [now, now + duration].map(|time| time.as_nanos() as u64);
        let choose_end_time = |end_time| {
            if end_time > now {
                end_time
            } else {
                new_end_time
            }
        };
        self.shared
            .pacing
            .pause_end_time
            .update(SeqCst, SeqCst, choose_end_time);
    }

    pub fn get_pause_end_time(&self) -> Duration {
        Duration::from_nanos(self.shared.pacing.pause_end_time.load(SeqCst))
    }

    pub fn get_durable_lsn(&self) -> u64 {
        self.shared.durable_lsn.load(SeqCst)
    }

    /// Blocks until a quorum has committed the published position `lsn`. Signals do not end the
    /// wait. No two live processes may share a `waiter_index`.
    pub fn wait_until_durable(&self, waiter_index: usize, lsn: u64) {
        while !self.wait_once(waiter_index, lsn, None, || false) {}
    }

    /// Returns true if `lsn` is durable or `is_finished` holds. Otherwise sleeps until `lsn` is
    /// durable, `wake_waiter`, a signal or `timeout`, and returns false.
    pub fn wait_once(
        &self,
        waiter_index: usize,
        lsn: u64,
        timeout: Option<Duration>,
        is_finished: impl Fn() -> bool,
    ) -> bool {
        let is_ready = || self.get_durable_lsn() >= lsn || is_finished();
        if is_ready() {
            return true;
        }
        let waiter = self.register_waiter(waiter_index);
        // The host may clear the position at once, so it is stored after the event's count is read.
        let was_ready = waiter.event.wait_once(timeout, || {
            waiter.lsn.store(lsn, SeqCst);
            is_ready()
        });
        waiter.lsn.store(0, SeqCst);
        was_ready
    }

    fn register_waiter(&self, waiter_index: usize) -> &Waiter {
        let waiter_count = &self.shared.control.waiter_count;
        if waiter_count.load(SeqCst) as usize <= waiter_index {
            waiter_count.fetch_max(waiter_index as u32 + 1, SeqCst);
        }
        &self.shared.waiters[waiter_index]
    }

    /// Holds the host's visible position at `lsn`, which is below the end of this backend's commit record, or
    /// releases it. The first call for a commit must precede that record.
    pub fn hold_visible_lsn(&self, waiter_index: usize, lsn: Option<u64>) {
        let waiter = self.register_waiter(waiter_index);
        waiter.invisible_after_lsn.store(lsn.unwrap_or(0), SeqCst);
    }

    pub fn wake_waiter(&self, waiter_index: usize) {
        self.shared.waiters[waiter_index].event.notify_all();
    }

    /// Returns whether the lease is valid now, and asks for a renewal if one is due.
    pub fn check_lease(&self) -> bool {
        let control = &self.shared.control;
        let now = get_boot_time_nanoseconds();
        if now < control.lease_renewal_time.load(SeqCst) {
            return true;
        }
        if !control.is_lease_requested.load(SeqCst) {
            control.is_lease_requested.store(true, SeqCst);
            self.wake_host();
        }
        now < control.lease_expiry.load(SeqCst)
    }

    /// Like `check_lease`, but on failure sleeps until a renewal, a signal or `timeout`.
    pub fn wait_for_lease(&self, timeout: Duration) -> bool {
        let event = &self.shared.control.lease_event;
        event.wait_once(Some(timeout), || self.check_lease())
    }

    /// A client on this machine shares its clock, so for it only the leases of local log nodes count,
    /// which are frozen together with the host.
    pub fn get_lease(&self, is_client_remote: bool) -> read_protocol::Lease {
        let verification = &self.shared.verification;
        let requested_at = if is_client_remote {
            &verification.verified_time
        } else {
            &verification.locally_verified_time
        };
        read_protocol::Lease {
            requested_at: Duration::from_nanos(requested_at.load(SeqCst)),
            duration: Duration::from_nanos(verification.lease_duration.load(SeqCst)),
            clock_lag_nanoseconds: verification.clock_lag.load(SeqCst),
        }
    }

    pub fn is_client_clock_trusted(&self) -> bool {
        self.shared
            .verification
            .is_client_clock_trusted
            .load(SeqCst)
    }

    pub fn record_request(&self, process_id: u32) {
        self.get_request_counts(process_id)
            .total
            .fetch_add(1, SeqCst);
    }

    pub fn record_verified_request(&self, process_id: u32) {
        self.get_request_counts(process_id)
            .verified
            .fetch_add(1, SeqCst);
    }

    pub fn record_commit_wait(&self, process_id: u32, duration: Duration) {
        let counts = self.get_request_counts(process_id);
        counts.commit_count.fetch_add(1, SeqCst);
        counts
            .commit_wait_nanoseconds
            .fetch_add(duration.as_nanos() as u64, SeqCst);
    }

    fn get_request_counts(&self, process_id: u32) -> &RequestCounts {
        let counts = &self.shared.request_counts;
        &counts[process_id as usize % counts.len()]
    }

    /// Returns true if no later writer had been elected at `time`. Otherwise asks the log quorum.
    pub fn request_verification(&self, time: Duration) -> bool {
        let (verification, time) = (&self.shared.verification, time.as_nanos() as u64);
        let is_verified = verification.verified_time.load(SeqCst) > time;
        if !is_verified && verification.awaited_time.fetch_max(time, SeqCst) < time {
            self.wake_host();
        }
        is_verified
    }

    /// Returns nanoseconds on `CLOCK_BOOTTIME`.
    pub fn get_verified_time(&self) -> u64 {
        self.shared.verification.verified_time.load(SeqCst)
    }

    /// Like `request_verification`, but on failure sleeps until a verification, a signal or `timeout`.
    pub fn wait_for_verification(&self, time: Duration, timeout: Duration) -> bool {
        let event = &self.shared.verification.event;
        event.wait_once(time.as_nanos() as u64, timeout, || {
            self.request_verification(time)
        })
    }

    pub fn is_unlogged_ephemeral(&self) -> bool {
        self.shared.control.is_unlogged_ephemeral.load(SeqCst)
    }

    pub fn is_converting(&self) -> bool {
        self.shared.control.is_converting.load(SeqCst)
    }

    pub fn is_in_drain_phase(&self, phase: DrainPhase) -> bool {
        self.shared.control.drain_phase.load(SeqCst) == phase as u8
    }

    /// Returns true unless the phase is `Holding`. Otherwise sleeps until a change, a signal or
    /// `timeout`, and returns false.
    pub fn wait_for_end_of_hold(&self, timeout: Duration) -> bool {
        let event = &self.shared.control.drain_event;
        event.wait_once(Some(timeout), || {
            !self.is_in_drain_phase(DrainPhase::Holding)
        })
    }

    pub fn register_process(&self, kind: ProcessKind) {
        self.get_process_count(kind).fetch_add(1, SeqCst);
    }

    pub fn unregister_process(&self, kind: ProcessKind) {
        if kind == ProcessKind::Client {
            self.shared
                .control
                .last_disconnect_time
                .store(get_boot_time_nanoseconds(), SeqCst);
        }
        self.get_process_count(kind).fetch_sub(1, SeqCst);
    }

    fn get_process_count(&self, kind: ProcessKind) -> &AtomicU32 {
        match kind {
            ProcessKind::Client => &self.shared.control.client_count,
            ProcessKind::Autovacuum => &self.shared.control.autovacuum_count,
        }
    }
}
