//! Interposers of the `stat` family. Each has the safety contract of the libc function.
//!
//! A binary that was linked against glibc 2.32 or older imports `__xstat` for `stat`, and so on.
//! Such a glibc exports no `stat` to pass a call on to, so real files go to `fstatat`.

use super::{convert_result, descriptors::get_segment, get_backend, paths::apply_to_segment};
use block_cache::FileHandle;
use libc::off_t;
use rustix::io::Errno;
use std::ffi::{c_char, c_int};
use types::PAGE_BYTES;

unsafe fn describe_segment(file: FileHandle, status: *mut libc::stat) -> Result<(), Errno> {
    // SAFETY: libc's callers pass a writable `status`, and zeros are valid in every field.
    let status = unsafe {
        status.write_bytes(0, 1);
        &mut *status
    };
    status.st_mode = libc::S_IFREG | 0o600;
    status.st_nlink = 1;
    status.st_size = off_t::from(get_backend().cache.get_block_count(file)) * PAGE_BYTES as off_t;
    Ok(())
}

unsafe fn describe_path(path: *const c_char, status: *mut libc::stat, flags: c_int) -> c_int {
    unsafe {
        apply_to_segment(path, |file| describe_segment(file, status))
            .unwrap_or_else(|| libc::fstatat(libc::AT_FDCWD, path, status, flags))
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn stat(path: *const c_char, status: *mut libc::stat) -> c_int {
    unsafe { describe_path(path, status, 0) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn lstat(path: *const c_char, status: *mut libc::stat) -> c_int {
    unsafe { describe_path(path, status, libc::AT_SYMLINK_NOFOLLOW) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fstat(number: c_int, status: *mut libc::stat) -> c_int {
    unsafe {
        match get_segment(number) {
            Some(segment) => convert_result(describe_segment(segment.file, status).map(|()| 0)),
            None => libc::fstatat(number, c"".as_ptr(), status, libc::AT_EMPTY_PATH),
        }
    }
}

// The first argument selects the layout of `status`. A 64-bit ABI has only one.

#[unsafe(no_mangle)]
unsafe extern "C" fn __xstat(_: c_int, path: *const c_char, status: *mut libc::stat) -> c_int {
    unsafe { stat(path, status) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __lxstat(_: c_int, path: *const c_char, status: *mut libc::stat) -> c_int {
    unsafe { lstat(path, status) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn __fxstat(_: c_int, number: c_int, status: *mut libc::stat) -> c_int {
    unsafe { fstat(number, status) }
}
