//! Delays new transactions while a row has a long queue of writers (journal/row-queues.md).
//!
//! Each waiter has a snapshot and a transaction ID. So a long queue keeps a busy row's old versions from
//! being pruned, and enlarges every snapshot. Each writer then takes longer, and the queue never drains.
//! A session that waits here has neither. This affects only timing.

use crate::get_boot_time_nanoseconds;
use rustix::{
    io::Errno,
    thread::futex::{self, Flags},
    time::Timespec,
};
use std::{
    sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst},
    time::{Duration, Instant},
};

/// The waiters of a lock with more requests than this are *excess* waiters.
const REQUEST_COUNT_MAX: i32 = 8;
const OVERLOAD_REQUEST_COUNT_MAX: i32 = 3;
/// This many excess waiters begin an overload. A small pool's burst never delays its other requests.
const OVERLOAD_WAITER_COUNT: u32 = 64;
/// An overload lasts while this many sessions are delayed, and for `OVERLOAD_NANOSECONDS` more.
const OVERLOAD_DELAYED_COUNT: u32 = 32;
const OVERLOAD_NANOSECONDS: u64 = 1_000_000_000;
/// A longer wait is behind a slow transaction, not in a moving queue, and no longer counts.
pub const COUNTED_WAIT_MAX: Duration = Duration::from_millis(100);
const DELAY_MAX: Duration = Duration::from_secs(1);
/// A session is never delayed once this many of its transactions in a row have waited for no row.
const CONTENDED_TRANSACTION_COUNT: u32 = 200;

/// Lies in memory that all backends share. All zeros are a valid value.
#[derive(Default)]
pub struct RowAdmission {
    excess_waiter_count: AtomicU32,
    delayed_count: AtomicU32,
    /// On `CLOCK_BOOTTIME`.
    overload_end: AtomicU64,
    /// A futex word. The kernel wakes its sleepers in order.
    release_count: AtomicU32,
}

/// One backend's own state: how many more of its transactions may be delayed.
#[derive(Clone, Copy, Default)]
pub struct Contention(u32);

impl Contention {
    pub const AFTER_WAIT: Self = Self(CONTENDED_TRANSACTION_COUNT);
}

impl RowAdmission {
    /// `request_count` includes the lock's holder and the new waiter.
    pub fn is_excess_waiter(&self, request_count: i32) -> bool {
        request_count > REQUEST_COUNT_MAX
            || request_count > OVERLOAD_REQUEST_COUNT_MAX && self.is_overloaded()
    }

    /// Counts the backend as an excess waiter while `sleep` runs.
    pub fn count_excess_waiter<T>(&self, sleep: impl FnOnce() -> T) -> T {
        if self.excess_waiter_count.fetch_add(1, SeqCst) >= OVERLOAD_WAITER_COUNT {
            self.extend_overload();
        }
        let result = sleep();
        self.excess_waiter_count.fetch_sub(1, SeqCst);
        result
    }

    /// Precedes a transaction. A signal ends the delay.
    pub fn admit_transaction(&self, contention: &mut Contention) {
        let Some(remaining_count) = contention.0.checked_sub(1) else {
            return;
        };
        contention.0 = remaining_count;
        if self.is_closed() {
            if self.delayed_count.fetch_add(1, SeqCst) >= OVERLOAD_DELAYED_COUNT {
                self.extend_overload();
            }
            self.wait_for_release();
            self.delayed_count.fetch_sub(1, SeqCst);
        }
        self.release_next();
    }

    /// Follows a backend's last counted wait. Each released session releases the next, so they start
    /// one after another, and stop once a queue has grown again.
    pub fn release_next(&self) {
        if self.delayed_count.load(SeqCst) > 0 && !self.is_closed() {
            self.release_count.fetch_add(1, SeqCst);
            // Waking fails only for an invalid address.
            let _ = futex::wake(&self.release_count, Flags::empty(), 1);
        }
    }

    fn extend_overload(&self) {
        self.overload_end
            .store(get_boot_time_nanoseconds() + OVERLOAD_NANOSECONDS, SeqCst);
    }

    fn is_overloaded(&self) -> bool {
        get_boot_time_nanoseconds() < self.overload_end.load(SeqCst)
    }

    fn is_closed(&self) -> bool {
        self.excess_waiter_count.load(SeqCst) > 0 && self.is_overloaded()
    }

    fn wait_for_release(&self) {
        let start_time = Instant::now();
        loop {
            let release_count = self.release_count.load(SeqCst);
            let timeout = Timespec::try_from(DELAY_MAX.saturating_sub(start_time.elapsed())).ok();
            let sleep = || {
                futex::wait(
                    &self.release_count,
                    Flags::empty(),
                    release_count,
                    timeout.as_ref(),
                )
            };
            if !self.is_closed() || sleep() != Err(Errno::AGAIN) {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_beside_waiters(admission: &RowAdmission, waiter_count: u32, run: &dyn Fn()) {
        match waiter_count {
            0 => run(),
            _ => admission
                .count_excess_waiter(|| run_beside_waiters(admission, waiter_count - 1, run)),
        }
    }

    #[test]
    fn overload_begins_with_many_waiters_and_lasts_while_any_waits() {
        let admission = RowAdmission::default();
        run_beside_waiters(&admission, OVERLOAD_WAITER_COUNT, &|| {
            assert!(!admission.is_closed())
        });
        run_beside_waiters(&admission, OVERLOAD_WAITER_COUNT + 1, &|| {
            assert_ne!(admission.overload_end.load(SeqCst), 0)
        });
        admission.overload_end.store(u64::MAX, SeqCst);
        assert!(!admission.is_closed());
        run_beside_waiters(&admission, 1, &|| assert!(admission.is_closed()));
    }

    #[test]
    fn delay_has_a_timeout_and_ends_with_the_last_waiter() {
        let admission = RowAdmission::default();
        admission.overload_end.store(u64::MAX, SeqCst);
        let admit_contender = || admission.admit_transaction(&mut { Contention::AFTER_WAIT });
        let start_time = Instant::now();
        admission.count_excess_waiter(admit_contender);
        assert!(start_time.elapsed() >= DELAY_MAX);

        std::thread::scope(|scope| {
            admission.count_excess_waiter(|| {
                scope.spawn(admit_contender);
                while admission.delayed_count.load(SeqCst) == 0 {
                    std::thread::yield_now();
                }
                admission.admit_transaction(&mut Contention::default());
                assert_eq!(admission.delayed_count.load(SeqCst), 1);
            });
            admission.release_next();
        });
        assert_eq!(admission.delayed_count.load(SeqCst), 0);
    }
}
