//! Tracks the last commit that may have a change for a consumer.
//!
//! Only `ANALYZE`, `VACUUM` and plans that write no relation are known to have none. This assumes that
//! PostgreSQL writes a table's rows only in a plan whose permissions it checks, or in a utility command.
//! The shim refuses logical messages, which need no commit.

use crate::abi::*;
use std::{
    cell::Cell,
    ffi::c_void,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

/// Databases with the same remainder of their OIDs count each other's commits.
const DATABASE_GROUP_COUNT: usize = 61;

/// All zeros are a valid value.
#[repr(align(64))]
struct DatabaseGroup {
    /// The commits that are past their pre-commit event, and not yet in `end_lsn`.
    pending_count: AtomicU64,
    end_lsn: AtomicU64,
}

static GROUPS: OnceLock<&[DatabaseGroup; DATABASE_GROUP_COUNT]> = OnceLock::new();

thread_local! {
    static MAY_HAVE_CHANGE: Cell<bool> = const { Cell::new(false) };
    static IS_PENDING: Cell<bool> = const { Cell::new(false) };
}

/// Must run in the postmaster, whose children inherit the mapping.
pub fn install_hooks() {
    // SAFETY: all zeros are a valid value, and the postmaster has one thread.
    unsafe {
        GROUPS.get_or_init(|| crate::shared_memory::map_shared_value());
        RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut());
    }
}

fn get_group(database: Oid) -> &'static DatabaseGroup {
    let groups = GROUPS.get().expect("the hooks must be installed");
    &groups[database as usize % DATABASE_GROUP_COUNT]
}

/// Must precede a plan that writes or locks rows.
pub fn record_row_write() {
    MAY_HAVE_CHANGE.set(true);
}

/// Must precede a utility command. The plans and commands that it runs are recorded by themselves.
pub fn record_command(tag: NodeTag) {
    if ![T_VacuumStmt, T_TransactionStmt, T_VariableSetStmt].contains(&tag) {
        MAY_HAVE_CHANGE.set(true);
    }
}

extern "C" fn handle_transaction_event(event: XactEvent, _: *mut c_void) {
    // SAFETY: reads this process's own variables.
    unsafe {
        match event {
            XACT_EVENT_PRE_COMMIT if MAY_HAVE_CHANGE.get() && GetTopTransactionIdIfAny() != 0 => {
                IS_PENDING.set(true);
                get_group(MyDatabaseId).pending_count.fetch_add(1, SeqCst);
            }
            XACT_EVENT_COMMIT | XACT_EVENT_ABORT => {
                MAY_HAVE_CHANGE.set(false);
                if IS_PENDING.take() {
                    let group = get_group(MyDatabaseId);
                    group.end_lsn.fetch_max(XactLastCommitEnd, SeqCst);
                    group.pending_count.fetch_sub(1, SeqCst);
                }
            }
            _ => {}
        }
    }
}

/// Returns a position that no commit of this server with a change in `database` follows, or `None`
/// while such a commit is in progress.
pub fn get_last_change_lsn(database: Oid) -> Option<u64> {
    let group = get_group(database);
    (group.pending_count.load(SeqCst) == 0).then(|| group.end_lsn.load(SeqCst))
}
