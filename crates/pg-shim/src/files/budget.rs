//! Limits the real files that a tenant's statements can create or extend.

use super::get_backend;
use rustix::io::Errno;
use std::ffi::CStr;

/// Each file counts for this much besides its content, so the budget also limits inodes.
const FILE_OVERHEAD_BYTES: u64 = 16 << 10;
const QUERY_TEXT_BYTES_MAX: u64 = 256 << 20;

/// Each call of `pg_export_snapshot` writes a small file here, through a stream.
pub const SNAPSHOT_DIRECTORY: &str = "pg_snapshots/";

/// Calls `create`, which returns `None` after a failure, if the budget allows a new file at `path`.
pub fn create_counted_file<T>(path: &CStr, create: impl Fn() -> Option<T>) -> Result<T, Errno> {
    let byte_count = rustix::fs::stat(path).map_or(FILE_OVERHEAD_BYTES, |_| 0);
    if byte_count > 0 {
        get_backend().reserve_temporary_bytes(byte_count)?;
    }
    create().ok_or_else(|| {
        get_backend().release_temporary_bytes(byte_count);
        Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO)
    })
}

/// Must precede the removal of a file of `create_counted_file`.
pub fn release_file_overhead(path: &CStr) {
    if rustix::fs::stat(path).is_ok() {
        get_backend().release_temporary_bytes(FILE_OVERHEAD_BYTES);
    }
}

/// pg_stat_statements rewrites its file through a stream, so the file has a limit of its own. After
/// an error, the statement succeeds and is not tracked.
pub fn check_query_text_size(byte_count: u64) -> Result<(), Errno> {
    let limit = get_backend().get_temporary_bytes_max();
    (byte_count <= limit.min(QUERY_TEXT_BYTES_MAX))
        .then_some(())
        .ok_or(Errno::NOSPC)
}

/// Calls `open`, which has the result of `fopen`, unless that creates a file past the budget.
pub fn open_stream(
    path: &CStr,
    mode: &CStr,
    open: impl Fn() -> *mut libc::FILE,
) -> *mut libc::FILE {
    let is_snapshot = path.to_bytes().starts_with(SNAPSHOT_DIRECTORY.as_bytes());
    if !is_snapshot || mode != c"w" || super::BACKEND.get().is_none() {
        return open();
    }
    let result = create_counted_file(path, || Some(open()).filter(|stream| !stream.is_null()));
    result.unwrap_or_else(|error| {
        crate::symbols::set_errno(error.raw_os_error());
        std::ptr::null_mut()
    })
}
