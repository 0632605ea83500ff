//! Holds a backend's output until every pending commit is durable.
//!
//! A commit raises the registry's `released_lsn` before it becomes visible, and a backend reads that
//! position after it has computed its output. The position therefore covers whatever influenced the
//! output, by any route. docs/internals/compute.md lists and proves the exemptions.

use super::{key_lookup, registry::get_registry};
use crate::abi::{GetTopTransactionIdIfAny, IsTransactionOrTransactionBlock, PQ_SEND_BUFFER_SIZE};
use crate::commit::{
    find_waiter_index, get_channel,
    output::{SessionEnd, wait_while_connected},
};
use std::{
    ffi::c_int,
    sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    time::Duration,
};

/// For a process that refuses its client before it has a waiter, as past `max_connections`.
const REFUSAL_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Whether the latest transaction to end wrote a commit record, and nothing has been sent since.
static HAS_UNREPORTED_COMMIT: AtomicBool = AtomicBool::new(false);
/// The transaction ID that this backend had at its latest output, or zero.
static LAST_REPLY_XID: AtomicU32 = AtomicU32::new(0);

pub fn end_transaction(has_commit_record: bool) {
    HAS_UNREPORTED_COMMIT.store(has_commit_record, Relaxed);
    key_lookup::end_transaction();
}

pub fn has_replied_during(xid: u32) -> bool {
    LAST_REPLY_XID.load(Relaxed) == xid
}

/// Waits until `byte_count` bytes of output may leave.
pub fn wait_for_pending_commits(socket: c_int, byte_count: usize) -> Result<(), SessionEnd> {
    let (Some(registry), Some(channel)) = (get_registry(), get_channel()) else {
        return Ok(());
    };
    // SAFETY: both functions read this process's transaction state.
    let (xid, is_in_transaction) = unsafe {
        (
            GetTopTransactionIdIfAny(),
            IsTransactionOrTransactionBlock(),
        )
    };
    LAST_REPLY_XID.store(xid, Relaxed);
    // A backend reads only inside a transaction. Its own commit record is durable by now, and
    // follows the record of every commit that it saw.
    let follows_own_commit = HAS_UNREPORTED_COMMIT.swap(false, Relaxed) && !is_in_transaction;
    let is_key_lookup = key_lookup::take_exemption();
    if follows_own_commit || is_key_lookup {
        return Ok(());
    }
    let lsn = registry.get_released_lsn();
    if lsn <= channel.get_durable_lsn() {
        return Ok(());
    }
    registry.record_held_reply();
    // A long result would otherwise move one buffer per round trip.
    if byte_count >= PQ_SEND_BUFFER_SIZE {
        registry.suspend_release();
    }
    wait_while_connected(socket, |timeout| {
        match find_waiter_index() {
            Some(index) => _ = channel.wait_once(index, lsn, Some(timeout), || false),
            None => std::thread::sleep(REFUSAL_POLL_INTERVAL),
        }
        lsn <= channel.get_durable_lsn()
    })
}
