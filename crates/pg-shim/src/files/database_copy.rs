//! Makes the log of `CREATE DATABASE` reproduce every page of the new database.
//!
//! - `STRATEGY file_copy` runs as `wal_log`. Its record names only the source, whose logged pages can
//!   be newer than the files that were copied.
//! - `wal_log` logs each page without the range that its header declares as unused. That is the whole
//!   content of a visibility map and of a BRIN range map, so those pages are logged again in full.

use super::{
    get_backend,
    page_images::{inspect_page, log_full_pages},
};
use crate::abi::*;
use block_cache::{FileName, find_brin_range_map};
use std::{
    cell::Cell,
    ffi::{CStr, c_void},
    ptr,
};
use types::{FileId, Fork};

const LOGGED_STRATEGY: &CStr = c"wal_log";

#[derive(Clone, Copy, PartialEq, Eq)]
enum CopyState {
    Inactive,
    /// PostgreSQL copies the files, and removes them after an error.
    Copying,
    /// The files of this database exist, and its transaction has not ended.
    Copied(Oid),
}

thread_local! {
    static STATE: Cell<CopyState> = const { Cell::new(CopyState::Inactive) };
}

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe { RegisterXactCallback(Some(end_database_copy), ptr::null_mut()) };
}

/// Returns whether `statement` is `CREATE DATABASE`, in which case `finish_database_copy` must follow it.
///
/// # Safety
///
/// `statement` must be the parse tree of a utility command.
pub unsafe fn begin_database_copy(statement: *const Node) -> bool {
    // SAFETY: a node's tag determines its type. The new strategy's name is shorter than the old one's.
    unsafe {
        if (*statement).type_ != T_CreatedbStmt || super::BACKEND.get().is_none() {
            return false;
        }
        for option in iter_list::<DefElem>((*statement.cast::<CreatedbStmt>()).options) {
            if CStr::from_ptr((*option).defname) == c"strategy" && !(*option).arg.is_null() {
                let value = defGetString(option);
                if CStr::from_ptr(value)
                    .to_bytes()
                    .eq_ignore_ascii_case(b"file_copy")
                {
                    libc::strcpy(value, LOGGED_STRATEGY.as_ptr());
                }
            }
        }
    }
    STATE.set(CopyState::Copying);
    true
}

/// Whether the missing segment `name` is to be created empty. A failed concurrent index build on an
/// unlogged table leaves a main fork that no record names, and the copy requires every main fork.
pub fn is_required_by_copy(name: FileName) -> bool {
    STATE.get() == CopyState::Copying
        && matches!(name.file, FileId::Relation(_, Fork::Main))
        && name.segment_number == 0
}

/// # Safety
///
/// `statement` must be a `CREATE DATABASE` that has just run. May raise a PostgreSQL error.
pub unsafe fn finish_database_copy(statement: *const Node) {
    // SAFETY: as for this function. The iterator has no destructor.
    unsafe {
        // A cancelled read would abort the transaction before the database's OID is known.
        InterruptHoldoffCount += 1;
        CommandCounterIncrement();
        let database = get_database_oid((*statement.cast::<CreatedbStmt>()).dbname, false);
        STATE.set(CopyState::Copied(database));
        InterruptHoldoffCount -= 1;
        for (name, block_count) in get_backend().iter_logged_segments(database) {
            let first_block = name.get_first_block();
            match name.file {
                FileId::Relation(relation, fork @ Fork::VisibilityMap) => {
                    log_full_pages(relation, fork, first_block..first_block + block_count);
                }
                FileId::Relation(relation, Fork::Main) if first_block == 0 && block_count > 0 => {
                    let blocks = inspect_page(relation, Fork::Main, 0, find_brin_range_map);
                    log_full_pages(relation, Fork::Main, blocks.into_iter().flatten());
                }
                _ => {}
            }
        }
    }
}

/// Removes the files of a database whose transaction aborts after PostgreSQL's own part of the command.
unsafe extern "C" fn end_database_copy(event: XactEvent, _argument: *mut c_void) {
    if matches!(event, XACT_EVENT_COMMIT | XACT_EVENT_ABORT)
        && let CopyState::Copied(database) = STATE.replace(CopyState::Inactive)
        && event == XACT_EVENT_ABORT
    {
        // SAFETY: no other session uses the database, and none of these calls reads a catalog.
        unsafe {
            DropDatabaseBuffers(database);
            ForgetDatabaseSyncRequests(database);
            smgrdestroyall();
            rmtree(GetDatabasePath(database, DEFAULTTABLESPACE_OID), true);
        }
    }
}
