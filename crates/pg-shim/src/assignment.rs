//! Pauses the postmaster before its first child until the compute host assigns it a branch.
//!
//! Up to there, a start depends only on the settings, and is mostly the creation of shared memory. So
//! the host can run that part before any client waits for it.

use crate::abi::{
    ControlFileData, GUC_PENDING_RESTART, GetCurrentTimestamp, PGC_POSTMASTER, PGC_S_ARGV,
    PGC_SIGHUP, PgStartTime, ProcessConfigFile, SetConfigOption, ShmemInitStruct, list_settings,
    load_hba, shmem_request_hook, shmem_startup_hook, shmem_startup_hook_type,
};
use crate::{commit, files, files::terminate_process, symbols::take_inherited_descriptor};
use commit_channel::ASSIGNMENT_VARIABLE;
use rustix::{
    event::{PollFd, PollFlags, poll},
    io::retry_on_intr,
    net::{Shutdown, shutdown},
};
use std::{
    cell::Cell,
    ffi::{CStr, CString, OsString, c_int},
    io,
    mem::offset_of,
    ops::Range,
    os::{
        fd::{AsFd, IntoRawFd, OwnedFd},
        unix::ffi::OsStringExt,
    },
    sync::Mutex,
};

/// PostgreSQL has checked these fields, or derived settings from them, when it read the first file.
const CONSTANT_FIELDS: [Range<usize>; 2] = [
    offset_of!(ControlFileData, pg_control_version)..offset_of!(ControlFileData, state),
    offset_of!(ControlFileData, maxAlign)
        ..offset_of!(ControlFileData, data_checksum_version) + size_of::<u32>(),
];

/// Empty from the postmaster's first `fork` on, so no other process and no signal handler waits for it.
static SOCKET: Mutex<Option<OwnedFd>> = Mutex::new(None);
static IS_HOSTED: std::sync::OnceLock<()> = std::sync::OnceLock::new();

thread_local! {
    static STARTUP_HOOK: Cell<shmem_startup_hook_type> = const { Cell::new(None) };
}

pub fn initialize_assignment() {
    if let Some(socket) = take_inherited_descriptor(ASSIGNMENT_VARIABLE) {
        *SOCKET.lock().expect("the process has one thread") = Some(socket);
        IS_HOSTED.get_or_init(|| ());
    }
}

/// Whether a compute host supplies the block cache and the commit channel before the first child starts.
pub fn is_hosted() -> bool {
    IS_HOSTED.get().is_some()
}

/// The other libraries initialize their shared memory after the assignment, because
/// pg_stat_statements reads the branch's saved statistics then.
pub fn install_hooks() {
    unsafe extern "C" fn defer_startup_hook() {
        // SAFETY: the postmaster has one thread, and has loaded every library.
        unsafe { STARTUP_HOOK.set((&raw mut shmem_startup_hook).replace(None)) };
    }
    if is_hosted() {
        // SAFETY: the postmaster has one thread. The shim is the first preloaded library.
        unsafe { shmem_request_hook = Some(defer_startup_hook) };
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fork() -> libc::pid_t {
    if let Some(socket) = SOCKET.try_lock().ok().and_then(|mut socket| socket.take()) {
        match receive_assignment(socket) {
            // SAFETY: this is the postmaster, whose shared memory exists, and which has no child.
            Ok(tenant_name) => unsafe { apply_assignment(&tenant_name) },
            Err(error) => terminate_process(&format!("cannot receive a branch: {error}")),
        }
    }
    // SAFETY: the call is passed on unchanged.
    unsafe { call_next!(fork() -> libc::pid_t) }
}

/// Reports the pause by a shutdown. Each message of the host then has a descriptor and the name of its environment
/// variable, except the last, which has the tenant's name.
fn receive_assignment(socket: OwnedFd) -> io::Result<CString> {
    shutdown(&socket, Shutdown::Write)?;
    loop {
        retry_on_intr(|| poll(&mut [PollFd::new(&socket, PollFlags::IN)], None))?;
        let (name, mut descriptors) = client_handoff::receive_message(socket.as_fd())?;
        if name.is_empty() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let Some(descriptor) = descriptors.pop() else {
            return Ok(CString::new(name)?);
        };
        let number = descriptor.into_raw_fd().to_string();
        // SAFETY: the process has one thread.
        unsafe { std::env::set_var(OsString::from_vec(name), number) };
    }
}

/// Attaches the branch's storage and log, and reads the files that the host has replaced meanwhile.
///
/// # Safety
///
/// Must run in a postmaster that has created its shared memory and no child.
unsafe fn apply_assignment(tenant_name: &CStr) {
    files::initialize_storage();
    commit::initialize_commit_path();
    crate::replica::install_hooks();
    // SAFETY: the caller's. An error of PostgreSQL ends a postmaster.
    unsafe {
        replace_control_file();
        let name = c"cluster_name".as_ptr();
        SetConfigOption(name, tenant_name.as_ptr(), PGC_POSTMASTER, PGC_S_ARGV);
        ProcessConfigFile(PGC_SIGHUP);
        for &setting in list_settings() {
            let flag = GUC_PENDING_RESTART as c_int;
            if (*setting).source >= PGC_S_ARGV {
                // PostgreSQL also flags a value in a file that an argument overrides.
                (*setting).status &= !flag;
            } else if (*setting).status & flag != 0 {
                let name = CStr::from_ptr((*setting).name);
                terminate_process(&format!(
                    "{name:?} has changed since the postmaster's launch"
                ));
            }
        }
        if !load_hba() {
            terminate_process("cannot load pg_hba.conf");
        }
        if let Some(hook) = STARTUP_HOOK.get() {
            hook();
        }
        PgStartTime = GetCurrentTimestamp();
    }
}

/// # Safety
///
/// As for `apply_assignment`.
unsafe fn replace_control_file() {
    let (length, mut is_found) = (size_of::<ControlFileData>(), false);
    let file = std::fs::read("global/pg_control").unwrap_or_default();
    // SAFETY: PostgreSQL returns `length` bytes, which no other process uses yet.
    let shared: &mut [u8] = unsafe {
        let address = ShmemInitStruct(c"Control File".as_ptr(), length, &mut is_found);
        std::slice::from_raw_parts_mut(address.cast(), length)
    };
    let is_equal = |field: Range<usize>| file.get(field.clone()) == Some(&shared[field]);
    if !is_found || file.len() < length || !CONSTANT_FIELDS.into_iter().all(is_equal) {
        terminate_process("pg_control is incompatible with the one at the postmaster's launch");
    }
    shared.copy_from_slice(&file[..length]);
}
