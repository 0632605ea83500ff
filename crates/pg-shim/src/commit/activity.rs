//! Counts the processes that keep the compute from suspending.

use super::get_channel;
use crate::abi::{B_AUTOVAC_WORKER, MyBackendType, RegisterXactCallback, XactEvent};
use commit_channel::ProcessKind;
use std::{ffi::c_void, sync::OnceLock};

static PROCESS_KIND: OnceLock<ProcessKind> = OnceLock::new();

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe { RegisterXactCallback(Some(handle_transaction_event), std::ptr::null_mut()) };
}

/// Counts this backend, which has authenticated a client, until it exits.
pub fn register_client() {
    register_process(ProcessKind::Client);
}

fn register_process(kind: ProcessKind) {
    if let Some(channel) = get_channel()
        && PROCESS_KIND.set(kind).is_ok()
    {
        channel.register_process(kind);
    }
}

pub fn unregister_process() {
    if let (Some(channel), Some(kind)) = (get_channel(), PROCESS_KIND.get()) {
        channel.unregister_process(*kind);
    }
}

/// No hook runs at the start of an autovacuum worker, but its initialization is a transaction.
extern "C" fn handle_transaction_event(_event: XactEvent, _argument: *mut c_void) {
    // SAFETY: reads a flag of this process.
    if PROCESS_KIND.get().is_none() && unsafe { MyBackendType == B_AUTOVAC_WORKER } {
        register_process(ProcessKind::Autovacuum);
        crate::unlogged::wait_for_conversion();
    }
}
