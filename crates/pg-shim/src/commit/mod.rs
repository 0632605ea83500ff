//! The commit path: no commit is visible or acknowledged before a quorum of log nodes has it, and
//! no request is read and no reply is sent without a read lease.

mod activity;
mod cancellation;
mod drain;
mod early_release;
mod old_row_size;
mod output;
mod pacing;
mod record_size;
mod row_waits;
mod wait;
pub mod wal;

use crate::abi::get_backend_number;
use commit_channel::{MEMORY_VARIABLE, PostgresEnd, WAKEUP_VARIABLE};
use std::sync::OnceLock;

pub use activity::register_client;
pub use cancellation::{cancel_session, check_uninterruptible_wait, is_cancel_pending};
pub use drain::end_session_if_draining;
pub use early_release::{
    find_unique_scan, record_function_call, record_plan, record_utility_command,
};
pub use old_row_size::install_row_size_checks;
pub use output::{
    InputOrigin, SessionEnd, deliver_deferred_cancel, hold_input, hold_output, wait_while_connected,
};
pub use pacing::{pace_bulk_writer, pace_if_unlocked, pace_rows};

static CHANNEL: OnceLock<PostgresEnd> = OnceLock::new();

pub fn initialize_commit_path() {
    let memory = crate::symbols::take_inherited_descriptor(MEMORY_VARIABLE);
    let wakeup = crate::symbols::take_inherited_descriptor(WAKEUP_VARIABLE);
    if let (Some(memory), Some(wakeup)) = (memory, wakeup) {
        let channel = PostgresEnd::open(memory, wakeup).expect("the commit channel must map");
        CHANNEL.get_or_init(|| channel);
    }
}

pub fn install_hooks() {
    if crate::assignment::is_hosted() {
        wait::install_hooks();
        activity::install_hooks();
        early_release::install_hooks();
        row_waits::create_admission();
        cancellation::install_hooks();
        record_size::install_hooks();
        drain::install_exit_handler();
        // SAFETY: the handler takes no arguments and does not unwind.
        unsafe { libc::atexit(handle_exit) };
    }
}

/// Returns `None` if no compute host started this server. WAL is then discarded.
pub fn get_channel() -> Option<&'static PostgresEnd> {
    CHANNEL.get()
}

/// Only a backend that is connected to a database has one.
pub fn find_waiter_index() -> Option<usize> {
    // SAFETY: reads a variable of this process.
    usize::try_from(unsafe { get_backend_number() }.cast_signed()).ok()
}

fn get_waiter_index() -> usize {
    find_waiter_index().expect("a process that runs a transaction must have a backend number")
}

/// Runs in each process that exits in order. Any other exit stops the whole server.
extern "C" fn handle_exit() {
    // The checkpointer exits directly after it flushes the shutdown checkpoint.
    if wal::has_unpublished_writes() {
        wal::publish_flushed();
    }
    activity::unregister_process();
}
