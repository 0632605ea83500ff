//! Holds the replies that tell a position of the log until it is durable. After a crash, the next
//! writer reuses the other positions for other changes.

use crate::abi::{self, InterruptHoldoffCount, IsTransactionOrTransactionBlock, am_walsender};
use crate::commit::{self, SessionEnd};
use std::{cell::Cell, ffi::c_int};

thread_local! {
    /// Whether the current transaction may have read the log's position.
    static HAS_READ_POSITION: Cell<bool> = const { Cell::new(false) };
    static AWAITED_LSN: Cell<u64> = const { Cell::new(0) };
}

pub fn record_position_read() {
    HAS_READ_POSITION.set(true);
}

/// `end_lsn` must be flushed and published.
pub fn record_slot_change(end_lsn: u64) {
    AWAITED_LSN.set(end_lsn);
}

/// Whether this process's output derives from committed log alone, which no later writer can change.
pub fn is_streaming() -> bool {
    // SAFETY: reads a variable of this process.
    unsafe { am_walsender && super::is_decoding() }
}

/// Must precede all output, except while [`is_streaming`].
pub fn hold_output(socket: c_int) -> Result<(), SessionEnd> {
    let (Some(channel), Some(_)) = (commit::get_channel(), super::get_branch()) else {
        return Ok(());
    };
    if !super::is_decoding() {
        super::log_stream::close_stream();
        super::restart_candidates::clear_proposals();
    }
    // SAFETY: a process that can be interrupted holds no lightweight lock. Other output is an error.
    unsafe {
        let is_connected = abi::MyDatabaseId != 0;
        if (HAS_READ_POSITION.get() || am_walsender) && is_connected && InterruptHoldoffCount == 0 {
            AWAITED_LSN.set(super::flush_log());
            HAS_READ_POSITION.set(IsTransactionOrTransactionBlock());
        }
    }
    match (AWAITED_LSN.take(), commit::find_waiter_index()) {
        (lsn @ 1.., Some(index)) => commit::wait_while_connected(socket, |timeout| {
            channel.wait_once(index, lsn, Some(timeout), || false)
        }),
        _ => Ok(()),
    }
}
