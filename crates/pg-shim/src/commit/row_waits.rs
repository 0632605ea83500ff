//! Reports a backend's waits for rows to early lock release and to the admission of transactions.

use super::early_release::{self, RowLock};
use crate::abi::*;
use commit_channel::row_admission::{COUNTED_WAIT_MAX, Contention, RowAdmission};
use std::{cell::Cell, ffi::c_int, sync::OnceLock};

static ADMISSION: OnceLock<&RowAdmission> = OnceLock::new();

thread_local! {
    static CONTENTION: Cell<Contention> = Cell::default();
    static MUST_RELEASE_NEXT: Cell<bool> = const { Cell::new(false) };
}

/// Must run in the postmaster.
pub fn create_admission() {
    // SAFETY: all zeros are a valid value.
    ADMISSION.get_or_init(|| unsafe { crate::shared_memory::map_shared_value() });
}

/// Delays the request that has just arrived, if it begins a transaction.
pub fn admit_transaction() {
    // SAFETY: reads a variable of this process.
    if let Some(admission) = ADMISSION.get()
        && !unsafe { IsTransactionOrTransactionBlock() }
    {
        let mut contention = CONTENTION.get();
        admission.admit_transaction(&mut contention);
        CONTENTION.set(contention);
    }
}

/// The backend has got its row, has given up, or is no longer in a moving queue.
pub fn leave_queue() {
    if MUST_RELEASE_NEXT.take()
        && let Some(admission) = ADMISSION.get()
    {
        admission.release_next();
    }
}

/// `sleep` is `epoll_wait` with a timeout in milliseconds. A wait for a lock has none.
pub fn run_sleep(timeout: c_int, sleep: impl Fn(c_int) -> c_int) -> c_int {
    let Some((lock, request_count)) = get_awaited_row_lock() else {
        leave_queue();
        return sleep(timeout);
    };
    CONTENTION.set(Contention::AFTER_WAIT);
    MUST_RELEASE_NEXT.set(true);
    early_release::wait_for_row_lock(lock, || {
        if let Some(admission) = ADMISSION
            .get()
            .filter(|it| timeout < 0 && it.is_excess_waiter(request_count))
        {
            let counted_sleep = || sleep(COUNTED_WAIT_MAX.as_millis() as c_int);
            match admission.count_excess_waiter(counted_sleep) {
                0 => leave_queue(),
                event_count => return event_count,
            }
        }
        sleep(timeout)
    })
}

/// Also returns how many backends hold or request it.
fn get_awaited_row_lock() -> Option<(RowLock, i32)> {
    // SAFETY: the lock stays in shared memory after a grant, when a stale result is harmless.
    let (tag, request_count) =
        unsafe { MyProc.as_ref()?.waitLock.as_ref() }.map(|lock| (lock.tag, lock.nRequested))?;
    let lock = match tag.locktag_type.into() {
        LOCKTAG_TRANSACTION => RowLock::Transaction {
            xid: tag.locktag_field1,
        },
        LOCKTAG_TUPLE => RowLock::Tuple,
        _ => return None,
    };
    Some((lock, request_count))
}
