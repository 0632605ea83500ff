//! Logs the visibility maps of a new database.
//!
//! `CREATE DATABASE` logs each copied page without the range that its header declares as unused. For
//! a visibility map that is the whole body, so the next compute would find the maps cleared.

use super::get_backend;
use crate::abi::*;
use std::ptr;

/// # Safety
///
/// `statement` must be the parse tree of a utility command that has just run. May raise a PostgreSQL
/// error.
pub unsafe fn log_copied_visibility_maps(statement: *const Node) {
    // SAFETY: a node's tag determines its type. The iterator has no destructor.
    unsafe {
        if (*statement).type_ != T_CreatedbStmt || super::BACKEND.get().is_none() {
            return;
        }
        CommandCounterIncrement();
        let database = get_database_oid((*statement.cast::<CreatedbStmt>()).dbname, false);
        for (file_number, block) in get_backend().iter_visibility_map_blocks(database) {
            let buffer = ReadBufferWithoutRelcache(
                locate_file(database, file_number),
                VISIBILITYMAP_FORKNUM,
                block,
                RBM_NORMAL,
                ptr::null_mut(),
                true,
            );
            LockBuffer(buffer, BUFFER_LOCK_EXCLUSIVE as _);
            CritSectionCount += 1;
            MarkBufferDirty(buffer);
            log_newpage_buffer(buffer, false);
            CritSectionCount -= 1;
            UnlockReleaseBuffer(buffer);
        }
    }
}
