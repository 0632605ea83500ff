//! Logical decoding with PostgreSQL's own decoder (`docs/internals/decoding.md`).
//!
//! **Invariants:** a decoder reads only committed log. A slot's record precedes, in the log, any
//! removal of catalog rows that the slot's new position permits.

mod access;
mod batching;
mod change_commits;
mod idle_slots;
mod log_stream;
mod owner_commands;
mod records;
mod replies;
mod restart_candidates;
mod restart_positions;
mod shared_slots;
mod slot_view;
mod worker;

use std::sync::OnceLock;
use types::BranchId;

pub use batching::{batch_output, push_output};
pub use change_commits::{record_command, record_row_write};
pub use log_stream::{is_decoding, read_log};
pub use replies::{hold_output, is_streaming};
pub use restart_candidates::select_candidate;

static BRANCH: OnceLock<BranchId> = OnceLock::new();

/// Must follow the installation of the shim's other hooks, which these call.
pub fn install_hooks() {
    access::install_login_hook();
    if let Ok(text) = std::env::var(slots::BRANCH_VARIABLE) {
        BRANCH.get_or_init(|| text.parse().expect("the host must pass a branch ID"));
        access::install_hooks();
        change_commits::install_hooks();
        owner_commands::install_hooks();
        restart_candidates::install_hooks();
        slot_view::install_hooks();
        worker::register_worker();
    }
}

/// Returns `None` unless this server may have slots.
fn get_branch() -> Option<BranchId> {
    BRANCH.get().copied()
}

/// Without the tenant's setting, a branch keeps its slots, but clients can only drop them.
fn is_enabled() -> bool {
    std::env::var_os(slots::DECODING_VARIABLE).is_some()
}

/// Has the host ship all log that has been inserted, and returns its end.
///
/// # Safety
///
/// The process must be attached to shared memory, and outside `XLogInsert` and `XLogFlush`.
unsafe fn flush_log() -> u64 {
    let end_lsn = crate::files::get_insert_boundary().0;
    // SAFETY: as for this function.
    unsafe { crate::abi::XLogFlush(end_lsn) };
    crate::commit::wal::publish_flushed();
    end_lsn
}
