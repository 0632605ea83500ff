//! Reports the loss of an index during a statement as a conflict.
//!
//! `DROP INDEX CONCURRENTLY` and `REINDEX CONCURRENTLY` log a lock only on the index, after a wait for the *writer's*
//! users of its table. So redo can drop an index that a statement has listed and not yet locked, and PostgreSQL
//! raises `XX000` when it opens that index. An earlier commit of the same command removes the index from its table's
//! list, so redo has then sent invalidations since the statement's input.

use super::catalog_changes::get_invalidation_count;
use super::snapshots::CONFLICT;
use crate::abi::{ERROR, ErrorData, emit_log_hook, emit_log_hook_type};
use crate::report::pack_sqlstate;
use std::{
    cell::Cell,
    ffi::{CStr, c_int},
};

/// The format of the error in `relation_open`.
const MISSING_RELATION_FORMAT: &CStr = c"could not open relation with OID %u";

thread_local! {
    static NEXT_LOG_HOOK: Cell<emit_log_hook_type> = const { Cell::new(None) };
    static INPUT_INVALIDATION_COUNT: Cell<u64> = const { Cell::new(0) };
}

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe {
        NEXT_LOG_HOOK.set(emit_log_hook);
        emit_log_hook = Some(convert_error);
    }
}

/// The session must accept the first `invalidation_count` invalidations before its next statement.
pub fn record_input(invalidation_count: u64) {
    INPUT_INVALIDATION_COUNT.set(invalidation_count);
}

/// PostgreSQL calls this before it sends an error to the client, because `log_min_messages` is fixed at `warning`.
unsafe extern "C" fn convert_error(message: *mut ErrorData) {
    // SAFETY: a format is null or a C string. PostgreSQL resets an error's memory context, and frees none of its texts.
    unsafe {
        let error = &mut *message;
        if error.elevel == ERROR as c_int
            && !error.message_id.is_null()
            && CStr::from_ptr(error.message_id) == MISSING_RELATION_FORMAT
            && get_invalidation_count() != INPUT_INVALIDATION_COUNT.get()
        {
            error.sqlerrcode = pack_sqlstate(CONFLICT.sqlstate);
            error.detail = error.message;
            error.message_id = CONFLICT.message.as_ptr();
            error.message = CONFLICT.message.as_ptr().cast_mut();
            error.hint = CONFLICT.hint.as_ptr().cast_mut();
        }
        if let Some(hook) = NEXT_LOG_HOOK.get() {
            hook(message);
        }
    }
}
