//! A mutex that works across processes, and futex waits.

use rustix::thread::futex::{self, Flags, Timespec};
use std::{
    sync::atomic::{
        AtomicU32,
        Ordering::{Acquire, Relaxed, Release},
    },
    time::{Duration, Instant},
};

/// Short, because a thread of the host must not depend on a process that is paused or dead.
const LOCK_TIMEOUT: Duration = Duration::from_millis(2);
const SPIN_COUNT: u32 = 200;

const UNLOCKED: u32 = 0;
const LOCKED: u32 = 1;
const CONTENDED: u32 = 2;

/// The operation did nothing, because a lock stayed held. Retry it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LockTimeout;

#[repr(transparent)]
pub(crate) struct Lock(AtomicU32);

pub(crate) struct LockGuard<'a>(&'a Lock);

impl Lock {
    pub fn is_held(&self) -> bool {
        self.0.load(Acquire) != UNLOCKED
    }

    pub fn acquire_guard(&self) -> Result<LockGuard<'_>, LockTimeout> {
        for _ in 0..SPIN_COUNT {
            if self.0.load(Relaxed) == UNLOCKED
                && self
                    .0
                    .compare_exchange(UNLOCKED, LOCKED, Acquire, Relaxed)
                    .is_ok()
            {
                return Ok(LockGuard(self));
            }
            std::hint::spin_loop();
        }
        let start = Instant::now();
        while self.0.swap(CONTENDED, Acquire) != UNLOCKED {
            if start.elapsed() >= LOCK_TIMEOUT {
                return Err(LockTimeout);
            }
            wait_for_change(&self.0, CONTENDED, LOCK_TIMEOUT);
        }
        Ok(LockGuard(self))
    }
}

impl Drop for LockGuard<'_> {
    fn drop(&mut self) {
        if self.0.0.swap(UNLOCKED, Release) == CONTENDED {
            wake_waiters(&self.0.0);
        }
    }
}

/// Returns false after `timeout` or a signal. The caller rechecks its condition in every case.
pub(crate) fn wait_for_change(word: &AtomicU32, value: u32, timeout: Duration) -> bool {
    let timeout = Timespec::try_from(timeout).expect("timeouts are short");
    let result = futex::wait(word, Flags::empty(), value, Some(&timeout));
    matches!(result, Ok(()) | Err(rustix::io::Errno::AGAIN))
}

pub(crate) fn wake_waiters(word: &AtomicU32) {
    futex::wake(word, Flags::empty(), i32::MAX as u32).expect("the futex word is mapped");
}
