//! Interposers of the calls that take a path. PostgreSQL names its files relative to the data
//! directory. Each interposer has the safety contract of the libc function of the same name.

use super::{
    BACKEND,
    budget::{SNAPSHOT_DIRECTORY, create_counted_file, release_file_overhead},
    convert_result,
    descriptors::{self, Descriptor, Segment},
    get_backend,
    segments::convert_to_block_count,
};
use block_cache::{FileHandle, FileName, Readahead};
use libc::{mode_t, off_t};
use rustix::{
    fs::{Mode, OFlags},
    io::Errno,
};
use std::{
    ffi::{CStr, c_char, c_int},
    os::fd::IntoRawFd,
};

const TEMPORARY_DIRECTORIES: [&str; 2] = ["base/pgsql_tmp/", "pg_dynshmem/"];

enum PathKind {
    Segment(FileName),
    Wal { start_lsn: u64 },
    NewWal,
    Temporary,
    Snapshot,
    QueryTexts,
    Other,
}

/// Returns `None` in a process that is not a compute.
pub(super) unsafe fn borrow_path<'a>(path: *const c_char) -> Option<&'a str> {
    BACKEND.get()?;
    // SAFETY: libc's callers pass a NUL-terminated string.
    unsafe { CStr::from_ptr(path) }.to_str().ok()
}

unsafe fn classify_path(path: *const c_char) -> PathKind {
    // SAFETY: the caller's contract is the same.
    let path = unsafe { borrow_path(path) }.unwrap_or_default();
    let wal_name = path.strip_prefix("pg_wal/");
    if let Some(name) = FileName::parse(path) {
        PathKind::Segment(name)
    } else if let Some(lsn) = wal_name.and_then(pg_wal::layout::parse_segment_name) {
        PathKind::Wal { start_lsn: lsn.0 }
    } else if wal_name.is_some_and(|name| name.starts_with("xlogtemp.")) {
        PathKind::NewWal
    } else if TEMPORARY_DIRECTORIES
        .iter()
        .any(|directory| path.starts_with(directory))
        || path.starts_with("pg_replslot/") && path.ends_with(".spill")
    {
        PathKind::Temporary
    } else if path.starts_with(SNAPSHOT_DIRECTORY) {
        PathKind::Snapshot
    } else if path.starts_with("pg_stat_tmp/") {
        PathKind::QueryTexts
    } else {
        PathKind::Other
    }
}

/// Runs `operation` if `path` names a segment, which must then exist.
pub(super) unsafe fn apply_to_segment(
    path: *const c_char,
    operation: impl FnOnce(FileHandle) -> Result<(), Errno>,
) -> Option<c_int> {
    // SAFETY: the caller's contract is the same.
    let PathKind::Segment(name) = (unsafe { classify_path(path) }) else {
        return None;
    };
    let result = get_backend().find_file(name).and_then(operation);
    Some(convert_result(result.map(|()| 0)))
}

/// The descriptor only reserves a number.
fn open_placeholder() -> Result<std::os::fd::OwnedFd, Errno> {
    rustix::fs::open(c"/", OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
}

fn open_segment(name: FileName, flags: c_int) -> Result<(c_int, Descriptor), Errno> {
    let backend = get_backend();
    let file = match backend.find_file(name) {
        Ok(_) if flags & libc::O_EXCL != 0 => Err(Errno::EXIST),
        Err(_) if super::database_copy::is_required_by_copy(name) => Ok(None),
        result if flags & libc::O_CREAT == 0 => result.map(Some),
        result => Ok(result.ok()),
    }?;
    // This comes first, because PostgreSQL retries on EMFILE.
    let placeholder = open_placeholder()?;
    let record_file = |file: &FileHandle| super::init_forks::record_new_file(name.file, *file);
    let file = file.map_or_else(|| backend.create_file(name).inspect(record_file), Ok)?;
    if flags & libc::O_TRUNC != 0 {
        backend.truncate_file(file, 0)?;
    }
    let segment = Segment {
        file,
        name,
        position: 0,
        readahead: Readahead::new(name.segment_number),
    };
    Ok((placeholder.into_raw_fd(), Descriptor::Segment(segment)))
}

/// Variadic in C. Linux's 64-bit ABIs pass `mode` as they pass a fixed argument.
#[unsafe(no_mangle)]
unsafe extern "C" fn open(path: *const c_char, flags: c_int, mode: mode_t) -> c_int {
    unsafe {
        let open_real =
            || call_next!(open(path: *const c_char, flags: c_int, mode: mode_t) -> c_int);
        let opened = match classify_path(path) {
            PathKind::Snapshot | PathKind::Other => return open_real(),
            // A replica's walreceiver writes real segments.
            PathKind::Wal { .. } if crate::replica::get_follower().is_some() => return open_real(),
            PathKind::QueryTexts => Ok((open_real(), Descriptor::QueryTexts)),
            PathKind::NewWal => Ok((open_real(), Descriptor::NewWal)),
            PathKind::Segment(name) => open_segment(name, flags),
            PathKind::Wal { start_lsn }
                if flags & libc::O_ACCMODE == libc::O_RDONLY && crate::decoding::is_decoding() =>
            {
                open_placeholder().map(|file| (file.into_raw_fd(), Descriptor::Wal { start_lsn }))
            }
            PathKind::Wal { start_lsn } => Ok((open_real(), Descriptor::Wal { start_lsn })),
            PathKind::Temporary => {
                if flags & libc::O_TRUNC != 0 {
                    release_temporary_file(path);
                }
                let number = if flags & libc::O_CREAT == 0 {
                    Ok(open_real())
                } else {
                    let create = || Some(open_real()).filter(|number| *number >= 0);
                    create_counted_file(CStr::from_ptr(path), create)
                };
                number.map(|number| (number, Descriptor::Temporary))
            }
        };
        convert_result(opened.and_then(|(number, descriptor)| {
            if number >= 0 {
                descriptors::set_descriptor(number, descriptor).inspect_err(|_| {
                    descriptors::close(number);
                })?;
            }
            Ok(number)
        }))
    }
}

unsafe fn release_temporary_file(path: *const c_char) {
    // SAFETY: libc's callers pass a NUL-terminated string.
    if let Ok(status) = rustix::fs::stat(unsafe { CStr::from_ptr(path) }) {
        get_backend().release_temporary_bytes(status.st_size as u64);
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn unlink(path: *const c_char) -> c_int {
    unsafe {
        let kind = classify_path(path);
        if let PathKind::Temporary = kind {
            release_temporary_file(path);
        }
        if let PathKind::Temporary | PathKind::Snapshot = kind {
            release_file_overhead(CStr::from_ptr(path));
        }
        apply_to_segment(path, |file| get_backend().remove_file(file))
            .unwrap_or_else(|| call_next!(unlink(path: *const c_char) -> c_int))
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn truncate(path: *const c_char, length: off_t) -> c_int {
    let truncate_file = |file| get_backend().truncate_file(file, convert_to_block_count(length)?);
    unsafe {
        apply_to_segment(path, truncate_file)
            .unwrap_or_else(|| call_next!(truncate(path: *const c_char, length: off_t) -> c_int))
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn access(path: *const c_char, mode: c_int) -> c_int {
    unsafe {
        apply_to_segment(path, |_| Ok(()))
            .unwrap_or_else(|| call_next!(access(path: *const c_char, mode: c_int) -> c_int))
    }
}
