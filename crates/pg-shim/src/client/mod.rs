//! A backend's connection to its client.

mod handoff;

use std::ffi::{c_int, c_void};

#[unsafe(no_mangle)]
unsafe extern "C" fn recv(
    socket: c_int,
    buffer: *mut c_void,
    length: usize,
    flags: c_int,
) -> isize {
    // SAFETY: the arguments are the caller's.
    let byte_count = unsafe {
        match handoff::take_replayed_bytes(std::slice::from_raw_parts_mut(buffer.cast(), length)) {
            0 => {
                call_next!(recv(socket: c_int, buffer: *mut c_void, length: usize, flags: c_int) -> isize)
            }
            byte_count => byte_count as isize,
        }
    };
    if byte_count > 0 && !crate::commit::wait_for_lease(socket) {
        crate::symbols::set_errno(libc::ECONNRESET);
        return -1;
    }
    byte_count
}
