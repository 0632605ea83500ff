//! Receives what PostgreSQL writes to WAL segments.
//!
//! A write holds whole pages, and does not say where the valid part of its last page ends. That is
//! the flush position, which a process publishes when it next waits or exits.

use super::get_channel;
use crate::abi::GetFlushRecPtr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static HAS_UNPUBLISHED_WRITES: AtomicBool = AtomicBool::new(false);

/// Takes the place of a `pwrite` of `bytes` at position `lsn`. The segment file stays sparse.
pub fn write_wal(lsn: u64, bytes: &[u8]) {
    if let Some(channel) = get_channel() {
        channel.write_wal(lsn, bytes, super::check_uninterruptible_wait);
        HAS_UNPUBLISHED_WRITES.store(true, Relaxed);
    }
}

/// Takes the place of `fsync` or `fdatasync` on a segment. The caller holds `WALWriteLock`, so a
/// wait here would allow only one flush in flight.
pub fn sync_wal() {}

/// Returns a position that is less than a gigabyte before the end of the WAL. Takes no lock.
pub fn get_recent_lsn() -> u64 {
    get_channel().map_or(0, |channel| channel.get_durable_lsn())
}

pub(super) fn has_unpublished_writes() -> bool {
    HAS_UNPUBLISHED_WRITES.load(Relaxed)
}

/// Must not run inside `write` or `sync`: `GetFlushRecPtr` overwrites the process-local position
/// that `XLogWrite` is using.
pub fn publish_flushed() {
    if let Some(channel) = get_channel() {
        HAS_UNPUBLISHED_WRITES.store(false, Relaxed);
        // SAFETY: shared memory is attached in every child of the postmaster.
        channel.publish_wal(unsafe { GetFlushRecPtr(std::ptr::null_mut()) });
    }
}
