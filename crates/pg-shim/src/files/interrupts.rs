//! What a transfer of blocks may do on behalf of its caller: sleep, or end with a cancellation.

use super::convert_result;
use crate::abi::*;
use crate::commit::{check_uninterruptible_wait, is_cancel_pending};
use block_cache::FileName;
use libc::ssize_t;
use rustix::io::Errno;
use std::{cell::Cell, ffi::c_void, ptr, time::Instant};
use types::{FileId, Fork};

#[derive(Clone, Copy)]
pub enum Transfer {
    RelationRead,
    RelationWrite,
    /// An error leaves the buffer of `pg_xact` or `pg_multixact` empty, and the next reader tries again.
    StatusRead,
    /// A write of an SLRU happens in the middle of changes to shared state.
    Slru,
}

static mut CANCELLATION_CALLBACK: ErrorContextCallback = ErrorContextCallback {
    previous: ptr::null_mut(),
    callback: Some(raise_cancellation),
    arg: ptr::null_mut(),
};

thread_local! {
    /// The file of the current transfer.
    static CURRENT_FILE: Cell<Option<FileId>> = const { Cell::new(None) };
    /// When the current transfer first checked for a cancellation.
    static WAIT_START: Cell<Option<Instant>> = const { Cell::new(None) };
}

impl Transfer {
    pub fn classify(name: FileName, is_read: bool) -> Self {
        CURRENT_FILE.set(Some(name.file));
        WAIT_START.set(None);
        match name.file {
            FileId::Relation(..) if is_read => Self::RelationRead,
            FileId::Relation(..) => Self::RelationWrite,
            FileId::Slru(_) if is_read => Self::StatusRead,
            FileId::Slru(_) => Self::Slru,
        }
    }

    /// Whether the storage manager's caller holds no lightweight lock, and is in no critical section.
    fn is_interruptible(self) -> bool {
        // SAFETY: reads variables of this process.
        unsafe {
            match self {
                Self::RelationRead => is_read_interruptible(),
                Self::RelationWrite => is_write_interruptible(),
                Self::StatusRead | Self::Slru => false,
            }
        }
    }

    pub fn get_cancellation_check(self) -> fn() -> bool {
        match self {
            Self::RelationRead => || {
                check_cancellation(|| Self::RelationRead.is_interruptible() || reads_target_table())
            },
            Self::StatusRead => || check_cancellation(|| find_executor_state(0).is_some()),
            Self::RelationWrite => || check_cancellation(|| Self::RelationWrite.is_interruptible()),
            Self::Slru => || check_cancellation(|| false),
        }
    }

    /// Converts `result` to libc's convention. PostgreSQL reports `ECANCELED` as an I/O error, which
    /// [`raise_cancellation`] then replaces.
    pub fn report_result(self, result: Result<usize, Errno>) -> ssize_t {
        if result.is_err() || is_cancel_pending() {
            crate::invalidations::record_interruption();
        }
        // PostgreSQL 15 tracks one buffer with I/O in progress. The error handler of CREATE DATABASE
        // reads another before the abort, which would leave this one in that state.
        #[cfg(not(feature = "v18"))]
        if result.is_err() && matches!(self, Self::RelationRead | Self::RelationWrite) {
            // SAFETY: the caller raises an error, whose abort would make the same call.
            unsafe { AbortBufferIO() };
        }
        if result == Err(Errno::CANCELED) {
            // SAFETY: the process has one thread. The error that follows removes the callback.
            unsafe {
                CANCELLATION_CALLBACK.previous = error_context_stack;
                error_context_stack = &raw mut CANCELLATION_CALLBACK;
            }
        } else if self.is_interruptible() {
            crate::commit::pace_bulk_writer();
        }
        convert_result(result.map(|byte_count| byte_count as ssize_t))
    }
}

/// Returns whether the current transfer is to fail.
fn check_cancellation(may_fail: impl Fn() -> bool) -> bool {
    let start = WAIT_START.get().unwrap_or_else(Instant::now);
    WAIT_START.set(Some(start));
    if !is_cancel_pending() {
        return false;
    }
    let fails = may_fail();
    if !fails {
        check_uninterruptible_wait(start);
    }
    fails
}

/// Returns the running query's state, unless the transaction is ending or the process is in more
/// critical sections than the `own_section_count` of the transfer itself.
fn find_executor_state(own_section_count: u32) -> Option<*mut EState> {
    // SAFETY: reads variables of this process, and the query only inside its transaction.
    unsafe {
        let query = crate::prefetch::get_running_query();
        (!query.is_null() && IsTransactionState() && CritSectionCount == own_section_count)
            .then(|| (*query).estate)
    }
}

/// Whether the transfer reads a table that the running query changes. A lock is then held only to
/// check an index entry against its row, before the index page changes. The same holds for a read of
/// an SLRU. In contrast, a failed read of an index can leave a page split half done.
fn reads_target_table() -> bool {
    let Some(FileId::Relation(relation, Fork::Main)) = CURRENT_FILE.get() else {
        return false;
    };
    // SAFETY: a running query keeps its result relations open.
    find_executor_state(READ_CRITICAL_SECTION_COUNT).is_some_and(|state| unsafe {
        [
            (*state).es_opened_result_relations,
            (*state).es_tuple_routing_result_relations,
        ]
        .into_iter()
        .flat_map(|list| iter_list::<ResultRelInfo>(list))
        .any(|target| {
            get_relation_file((*target).ri_RelationDesc)
                == (relation.database, relation.file_number)
        })
    })
}

/// Runs for each message. PostgreSQL 18 first logs a failed read inside its critical section.
unsafe extern "C" fn raise_cancellation(_: *mut c_void) {
    // SAFETY: an error may be raised in a context callback. The error that is being reported would
    // reset `InterruptHoldoffCount` as well.
    unsafe {
        if CritSectionCount == 0 {
            error_context_stack = CANCELLATION_CALLBACK.previous;
            InterruptHoldoffCount = 0;
            ProcessInterrupts();
        }
    }
}
