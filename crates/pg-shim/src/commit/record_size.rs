//! Fails a transaction whose commit record would not fit in a frame, which would stop the compute.

use crate::abi;
use crate::report::{Level, Report};
use std::{ffi::c_void, ptr::null_mut};
use types::FRAME_PAYLOAD_BYTES_MAX;

/// Leaves room for WAL page headers, and for the lists of dropped objects or a row's other parts.
pub(super) const VARIABLE_BYTES_MAX: usize = FRAME_PAYLOAD_BYTES_MAX - (8 << 20);

const OVERSIZED_RECORD: Report = Report {
    level: Level::Error,
    sqlstate: *b"54000",
    message: c"the transaction's commit record would exceed 248 MiB",
    hint: c"Split its schema changes into several transactions.",
};

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe { abi::RegisterXactCallback(Some(check_record_size), null_mut()) };
}

extern "C" fn check_record_size(event: abi::XactEvent, _argument: *mut c_void) {
    if event != abi::XACT_EVENT_PRE_COMMIT {
        return;
    }
    // SAFETY: `RecordTransactionCommit` makes the same calls next. `messages` is a new copy.
    unsafe {
        let mut messages = null_mut();
        let message_count = abi::xactGetCommittedInvalidationMessages(&mut messages, &mut false);
        if !messages.is_null() {
            abi::pfree(messages.cast());
        }
        let child_count = abi::xactGetCommittedChildren(&mut null_mut());
        let list_bytes = message_count as usize * size_of::<abi::SharedInvalidationMessage>()
            + child_count as usize * size_of::<abi::TransactionId>();
        if list_bytes > VARIABLE_BYTES_MAX {
            OVERSIZED_RECORD.raise_error();
        }
    }
}
