//! Writes a provenance record directly before each commit record.
//!
//! The submodules collect a transaction's facts in this process's memory, so a transaction that
//! aborts or has no ID writes nothing. No borrow of their state spans a call into PostgreSQL.

mod columns;
mod runs;
mod statements;
mod writes;

use crate::abi::*;
use provenance::Effects;
use std::cell::{LazyCell, RefCell};
use std::ffi::{CStr, c_char, c_void};

pub use columns::{classify_conversion, decode_text};
pub use runs::{begin_client_wait, end_client_wait, record_discard};
pub use statements::{begin_statement, finish_statement, record_object_access};
pub use writes::record_writes;

/// Unlike a thread-local value it has no destructor, so the abort of an exiting process can use it.
pub struct ProcessLocal<T>(LazyCell<RefCell<T>>);

// SAFETY: a PostgreSQL process has one thread.
unsafe impl<T> Sync for ProcessLocal<T> {}

impl<T: Default> ProcessLocal<T> {
    pub const fn new() -> Self {
        Self(LazyCell::new(RefCell::default))
    }

    pub fn with_borrow_mut<R>(&self, update: impl FnOnce(&mut T) -> R) -> R {
        update(&mut self.0.borrow_mut())
    }
}

/// PostgreSQL reads the registered data in `XLogInsert`.
static ENCODED_RECORD: ProcessLocal<Vec<u8>> = ProcessLocal::new();

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe {
        RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut());
        RegisterSubXactCallback(Some(handle_subtransaction_event), std::ptr::null_mut());
    }
}

/// # Safety
///
/// `text` must be null or a C string.
unsafe fn copy_text(text: *const c_char) -> String {
    // SAFETY: as for this function.
    let text = (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) });
    text.unwrap_or_default().to_string_lossy().into_owned()
}

extern "C" fn handle_transaction_event(event: XactEvent, _: *mut c_void) {
    // SAFETY: no code of the tenant runs between the pre-commit event and the commit record.
    unsafe {
        match event {
            XACT_EVENT_PRE_COMMIT if GetTopTransactionIdIfAny() != 0 => write_record(),
            XACT_EVENT_COMMIT | XACT_EVENT_ABORT | XACT_EVENT_PARALLEL_COMMIT => {
                let is_committed = event != XACT_EVENT_ABORT;
                runs::end_transaction(is_committed.then_some(XactLastCommitEnd));
                statements::end_transaction(is_committed);
                writes::end_transaction();
            }
            _ => {}
        }
    }
}

extern "C" fn handle_subtransaction_event(
    event: SubXactEvent,
    subtransaction: SubTransactionId,
    _: SubTransactionId,
    _: *mut c_void,
) {
    if event == SUBXACT_EVENT_ABORT_SUB {
        statements::discard_statements(subtransaction);
    }
}

/// # Safety
///
/// Must run at the pre-commit event. May raise a PostgreSQL error.
unsafe fn write_record() {
    // SAFETY: as for this function. The buffer does not change until the next call.
    unsafe {
        statements::finish_committed_part();
        let (data, byte_count) = ENCODED_RECORD.with_borrow_mut(|buffer| {
            let mut effects = Effects::default();
            statements::take_effects(&mut effects);
            writes::add_effects(&mut effects);
            runs::encode_record(effects, buffer);
            (buffer.as_mut_ptr(), buffer.len())
        });
        XLogBeginInsert();
        XLogRegisterData(data.cast(), byte_count as _);
        runs::record_position(XLogInsert(RM_XLOG_ID as RmgrId, XLOG_NOOP as u8));
    }
}
