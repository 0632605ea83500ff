//! What a backend does around each sleep, depending on whether it waits for a row.

use crate::abi::*;
use crate::commit::{
    early_release::{self, RowLock},
    get_waiter_index,
};
use commit_channel::row_queues::{QueuePosition, RowQueues};
use std::{cell::Cell, sync::OnceLock};

static QUEUES: OnceLock<&RowQueues> = OnceLock::new();

thread_local! {
    static POSITION: Cell<QueuePosition> = Cell::default();
}

/// Must run in the postmaster.
pub fn create_queues() {
    // SAFETY: all zeros are a valid value.
    QUEUES.get_or_init(|| unsafe { crate::shared_memory::map_shared_value() });
}

fn update_position(update: impl FnOnce(&RowQueues, &mut QueuePosition)) {
    if let Some(queues) = QUEUES.get() {
        let mut position = POSITION.get();
        update(queues, &mut position);
        POSITION.set(position);
    }
}

/// Lets the next writer of the row prepare while this one commits.
pub fn leave_queue() {
    update_position(|queues, position| queues.leave_queue(position, get_waiter_index));
}

pub fn run_sleep<T>(sleep: impl FnOnce() -> T) -> T {
    match get_awaited_row_lock() {
        Some(lock @ RowLock::Transaction { xid }) => {
            update_position(|queues, position| {
                queues.enter_queue(position, get_waiter_index(), xid)
            });
            early_release::wait_for_row_lock(lock, || {
                let result = sleep();
                if get_awaited_row_lock().is_none() {
                    wait_for_turn();
                }
                result
            })
        }
        lock => {
            leave_queue();
            match lock {
                Some(lock) => early_release::wait_for_row_lock(lock, sleep),
                None => sleep(),
            }
        }
    }
}

fn wait_for_turn() {
    // SAFETY: signal handlers of this process set the variable.
    let is_interrupted = || unsafe { (&raw const InterruptPending).read_volatile() != 0 };
    // PostgreSQL reads the `errno` of the sleep.
    let error = std::io::Error::last_os_error();
    update_position(|queues, position| queues.wait_for_turn(position, is_interrupted));
    crate::symbols::set_errno(error.raw_os_error().unwrap_or_default());
}

fn get_awaited_row_lock() -> Option<RowLock> {
    // SAFETY: the lock stays in shared memory after a grant, when a stale result is harmless.
    let tag = unsafe { MyProc.as_ref()?.waitLock.as_ref()? }.tag;
    match tag.locktag_type.into() {
        LOCKTAG_TRANSACTION => Some(RowLock::Transaction {
            xid: tag.locktag_field1,
        }),
        LOCKTAG_TUPLE => Some(RowLock::Tuple),
        _ => None,
    }
}
