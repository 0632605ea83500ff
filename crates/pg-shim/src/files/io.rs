//! Interposers of the calls that take a descriptor. Each has the safety contract of the libc
//! function of the same name.

use super::{
    BACKEND,
    budget::check_query_text_size,
    convert_result,
    descriptors::{Descriptor, get_descriptor, get_segment, set_descriptor},
    get_backend,
    segments::{convert_to_block_count, get_page_write_kind, read_segment, write_segment},
};
use crate::{commit::wal, prefetch};
use block_cache::WriteKind;
use libc::{iovec, off_t, size_t, ssize_t};
use rustix::io::Errno;
use std::{
    ffi::{c_int, c_uint, c_void},
    os::fd::BorrowedFd,
    slice,
};
use types::PAGE_BYTES;

/// Accounts for a temporary file whose size is about to become `get_new_size(size)`.
fn resize_temporary_file(number: c_int, get_new_size: impl Fn(u64) -> u64) -> Result<(), Errno> {
    // SAFETY: a tracked descriptor is open.
    let size = rustix::fs::fstat(unsafe { BorrowedFd::borrow_raw(number) })?.st_size as u64;
    let new_size = get_new_size(size);
    get_backend().release_temporary_bytes(size.saturating_sub(new_size));
    get_backend().reserve_temporary_bytes(new_size.saturating_sub(size))
}

/// Moves the position of a segment's descriptor past a successful transfer.
fn advance_position(number: c_int, byte_count: ssize_t) -> ssize_t {
    if let Some(mut segment) = get_segment(number) {
        segment.position += byte_count.max(0) as off_t;
        set_descriptor(number, Descriptor::Segment(segment)).expect("the descriptor is tracked");
    }
    byte_count
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread(
    number: c_int,
    buffer: *mut c_void,
    length: size_t,
    offset: off_t,
) -> ssize_t {
    unsafe {
        if let Some(segment) = get_segment(number) {
            let vector = iovec {
                iov_base: buffer,
                iov_len: length,
            };
            return read_segment(number, segment, &[vector], offset);
        }
        if crate::decoding::is_decoding()
            && let Some(Descriptor::Wal { start_lsn }) = get_descriptor(number)
        {
            let output = slice::from_raw_parts_mut(buffer.cast(), length);
            crate::decoding::read_log(types::Lsn(start_lsn + offset as u64), output);
            return length as ssize_t;
        }
        call_next!(pread(number: c_int, buffer: *mut c_void, length: size_t, offset: off_t) -> ssize_t)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn preadv(
    number: c_int,
    vectors: *const iovec,
    count: c_int,
    offset: off_t,
) -> ssize_t {
    unsafe {
        if let Some(segment) = get_segment(number) {
            let vectors = slice::from_raw_parts(vectors, count as usize);
            return read_segment(number, segment, vectors, offset);
        }
        call_next!(preadv(number: c_int, vectors: *const iovec, count: c_int, offset: off_t) -> ssize_t)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn read(number: c_int, buffer: *mut c_void, length: size_t) -> ssize_t {
    unsafe {
        match get_segment(number) {
            Some(segment) => {
                advance_position(number, pread(number, buffer, length, segment.position))
            }
            None => call_next!(read(number: c_int, buffer: *mut c_void, length: size_t) -> ssize_t),
        }
    }
}

/// What `_FORTIFY_SOURCE` makes of `read`.
#[unsafe(no_mangle)]
unsafe extern "C" fn __read_chk(
    number: c_int,
    buffer: *mut c_void,
    length: size_t,
    capacity: size_t,
) -> ssize_t {
    assert!(length <= capacity, "length exceeds the buffer's capacity");
    unsafe { read(number, buffer, length) }
}

/// What `_FORTIFY_SOURCE` makes of `pread`.
#[unsafe(no_mangle)]
unsafe extern "C" fn __pread_chk(
    number: c_int,
    buffer: *mut c_void,
    length: size_t,
    offset: off_t,
    capacity: size_t,
) -> ssize_t {
    assert!(length <= capacity, "length exceeds the buffer's capacity");
    unsafe { pread(number, buffer, length, offset) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite(
    number: c_int,
    buffer: *const c_void,
    length: size_t,
    offset: off_t,
) -> ssize_t {
    unsafe {
        match get_descriptor(number) {
            Some(Descriptor::Segment(segment)) => {
                return write_segment(&segment, buffer, length, offset, get_page_write_kind());
            }
            Some(Descriptor::Wal { start_lsn }) => {
                let bytes = slice::from_raw_parts(buffer.cast(), length);
                wal::write_wal(start_lsn + offset as u64, bytes);
                return length as ssize_t;
            }
            // PostgreSQL writes the last byte to set the size. That would fail on a full disk.
            Some(Descriptor::NewWal) => {
                let file = BorrowedFd::borrow_raw(number);
                let result = rustix::fs::ftruncate(file, offset as u64 + length as u64);
                return convert_result(result.map(|()| length as ssize_t));
            }
            Some(Descriptor::Temporary) => {
                let end = offset as u64 + length as u64;
                if let Err(error) = resize_temporary_file(number, |size| size.max(end)) {
                    return convert_result(Err(error));
                }
            }
            Some(Descriptor::QueryTexts) => {
                if let Err(error) = check_query_text_size(offset as u64 + length as u64) {
                    return convert_result(Err(error));
                }
            }
            None => {}
        }
        call_next!(pwrite(number: c_int, buffer: *const c_void, length: size_t, offset: off_t) -> ssize_t)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwritev(
    number: c_int,
    vectors: *const iovec,
    count: c_int,
    offset: off_t,
) -> ssize_t {
    unsafe {
        if get_descriptor(number).is_none() {
            return call_next!(pwritev(number: c_int, vectors: *const iovec, count: c_int, offset: off_t) -> ssize_t);
        }
        let mut byte_count = 0;
        for vector in slice::from_raw_parts(vectors, count as usize) {
            let position = offset + byte_count as off_t;
            match pwrite(number, vector.iov_base, vector.iov_len, position) {
                -1 => return -1,
                length if length < vector.iov_len as ssize_t => return byte_count + length,
                length => byte_count += length,
            }
        }
        byte_count
    }
}

/// After `EOPNOTSUPP`, PostgreSQL extends a relation by writing zeros.
#[unsafe(no_mangle)]
unsafe extern "C" fn posix_fallocate(number: c_int, offset: off_t, length: off_t) -> c_int {
    if get_segment(number).is_some() {
        return libc::EOPNOTSUPP;
    }
    unsafe { call_next!(posix_fallocate(number: c_int, offset: off_t, length: off_t) -> c_int) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(number: c_int, buffer: *const c_void, length: size_t) -> ssize_t {
    unsafe {
        if number == libc::STDERR_FILENO && length > 0 {
            let message = std::slice::from_raw_parts(buffer.cast(), length);
            crate::server_log::write_message(message);
            return length as ssize_t;
        }
        match get_descriptor(number) {
            Some(Descriptor::Segment(segment)) => {
                let (offset, kind) = (segment.position, WriteKind::FileCopy);
                let result = write_segment(&segment, buffer, length, offset, kind);
                return advance_position(number, result);
            }
            // PostgreSQL appends zeros to allocate dynamic shared memory.
            Some(Descriptor::Temporary) => {
                if let Err(error) = get_backend().reserve_temporary_bytes(length as u64) {
                    return convert_result(Err(error));
                }
            }
            Some(Descriptor::Wal { .. } | Descriptor::NewWal | Descriptor::QueryTexts) | None => {}
        }
        call_next!(write(number: c_int, buffer: *const c_void, length: size_t) -> ssize_t)
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn lseek(number: c_int, offset: off_t, origin: c_int) -> off_t {
    let Some(mut segment) = get_segment(number) else {
        return unsafe { call_next!(lseek(number: c_int, offset: off_t, origin: c_int) -> off_t) };
    };
    let block_count = get_backend().cache.get_block_count(segment.file);
    segment.position = match origin {
        libc::SEEK_SET => offset,
        libc::SEEK_CUR => offset + segment.position,
        libc::SEEK_END => offset + off_t::from(block_count) * PAGE_BYTES as off_t,
        _ => return convert_result(Err(Errno::INVAL)),
    };
    convert_result(set_descriptor(number, Descriptor::Segment(segment)).map(|()| segment.position))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn ftruncate(number: c_int, length: off_t) -> c_int {
    let truncate_real = || unsafe { call_next!(ftruncate(number: c_int, length: off_t) -> c_int) };
    convert_result(match get_descriptor(number) {
        Some(Descriptor::Segment(segment)) => convert_to_block_count(length)
            .and_then(|block_count| get_backend().truncate_file(segment.file, block_count))
            .map(|()| 0),
        Some(Descriptor::Temporary) => {
            resize_temporary_file(number, |_| length as u64).map(|()| truncate_real())
        }
        Some(Descriptor::Wal { .. } | Descriptor::NewWal | Descriptor::QueryTexts) | None => {
            Ok(truncate_real())
        }
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn posix_fadvise(
    number: c_int,
    offset: off_t,
    length: off_t,
    advice: c_int,
) -> c_int {
    let Some(mut segment) = get_segment(number) else {
        return unsafe {
            call_next!(posix_fadvise(number: c_int, offset: off_t, length: off_t, advice: c_int) -> c_int)
        };
    };
    if advice == libc::POSIX_FADV_WILLNEED
        && let [Ok(start), Ok(end)] = [offset, offset + length].map(convert_to_block_count)
    {
        prefetch::add_advice(segment.file, start..end);
        segment.readahead.is_advised = true;
        set_descriptor(number, Descriptor::Segment(segment)).expect("the descriptor is tracked");
    }
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fsync(number: c_int) -> c_int {
    match get_descriptor(number) {
        Some(Descriptor::Wal { .. }) => wal::sync_wal(),
        _ if crate::assignment::is_hosted() => {}
        _ => return unsafe { call_next!(fsync(number: c_int) -> c_int) },
    }
    0
}

#[unsafe(no_mangle)]
unsafe extern "C" fn fdatasync(number: c_int) -> c_int {
    unsafe { fsync(number) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sync_file_range(
    number: c_int,
    offset: off_t,
    length: off_t,
    flags: c_uint,
) -> c_int {
    match BACKEND.get() {
        Some(_) => 0,
        None => unsafe {
            call_next!(sync_file_range(number: c_int, offset: off_t, length: off_t, flags: c_uint) -> c_int)
        },
    }
}
