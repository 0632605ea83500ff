//! PostgreSQL's file I/O.
//!
//! Relation and SLRU segments are virtual: they exist only in the `block-cache`, so a call that is
//! not interposed fails with `ENOENT` or `EBADF` instead of reading wrong data. WAL writes go to
//! the commit path. Temporary files are real, with a limit on their total size. Nothing is synced,
//! because a data directory never outlives its compute.

mod barrier;
mod budget;
mod database_copy;
mod descriptors;
mod directories;
mod free_space;
mod init_forks;
mod interrupts;
mod io;
mod page_images;
mod paths;
mod running;
mod segments;
mod status;

use crate::symbols::{set_errno, take_inherited_descriptor};
use block_cache::{
    Backend, BlockCache, CacheFiles, Channels, MEMORY_VARIABLE, RELAY_WAKEUP_VARIABLES,
    SOCKET_VARIABLE,
};
use rustix::io::Errno;
use std::sync::OnceLock;

pub use barrier::{
    get_insert_boundary, get_library_path, receive_request, register_background_worker,
    wait_for_request,
};
pub use budget::open_stream;
pub use database_copy::{begin_database_copy, finish_database_copy};

/// Stands for the backend of a relation that is not temporary.
pub const NO_BACKEND: std::ffi::c_int = -1;

/// PostgreSQL's exit status for a crash, which makes the postmaster stop every process.
const CRASH_EXIT_STATUS: i32 = 2;

static BACKEND: OnceLock<Backend> = OnceLock::new();

/// Without the host's descriptors, every interposer passes its call on.
pub fn initialize_storage() {
    let variables = [MEMORY_VARIABLE, SOCKET_VARIABLE];
    let take_file = |name: &str| take_inherited_descriptor(name).map(Into::into).ok_or(());
    if let [Some(memory), Some(socket)] = variables.map(take_inherited_descriptor)
        && let Ok(files) = CacheFiles::open(take_file)
        && let Some(wakeups) = RELAY_WAKEUP_VARIABLES
            .map(take_inherited_descriptor)
            .into_iter()
            .collect()
    {
        BACKEND.get_or_init(|| Backend {
            cache: BlockCache::attach(memory, files).expect("the cache must map"),
            socket,
            channels: Channels::new(wakeups),
            terminate: terminate_process,
        });
    }
}

pub fn install_hooks() {
    if crate::assignment::is_hosted() {
        barrier::register_worker();
        database_copy::install_hooks();
        init_forks::install_hooks();
    }
}

/// For code that runs only on virtual files, which exist only after `initialize`.
pub fn get_backend() -> &'static Backend {
    BACKEND.get().expect("the block cache must be attached")
}

#[inline]
pub fn find_backend() -> Option<&'static Backend> {
    BACKEND.get()
}

pub fn terminate_process(reason: &str) -> ! {
    eprintln!("bunting: {reason}");
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(CRASH_EXIT_STATUS) }
}

/// Converts a result to libc's convention.
fn convert_result<T: From<i8>>(result: Result<T, Errno>) -> T {
    result.unwrap_or_else(|error| {
        set_errno(error.raw_os_error());
        T::from(-1)
    })
}
