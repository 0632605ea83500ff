//! Replaces a new backend's Unix socket with the client's own socket, which the proxy sends.

use rustix::{
    event::{PollFd, PollFlags, Timespec},
    net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags},
};
use std::{
    ffi::c_int,
    io::{self, IoSliceMut},
    mem::MaybeUninit,
    os::fd::{AsRawFd, BorrowedFd},
    sync::{
        Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

const MESSAGE_BYTES_MAX: usize = 16 << 10;
const MESSAGE_TIMEOUT: Timespec = Timespec {
    tv_sec: 10,
    tv_nsec: 0,
};

#[repr(C)]
struct SocketAddress {
    storage: libc::sockaddr_storage,
    length: libc::socklen_t,
}

/// The start of `Port`.
#[repr(C)]
struct Port {
    socket: c_int,
    _is_nonblocking: bool,
    _protocol_version: u32,
    local_address: SocketAddress,
    remote_address: SocketAddress,
}

postgres_variables! {
    static MyProcPort: *mut Port;
}

static IS_RECEIVED: AtomicBool = AtomicBool::new(false);
static REPLAYED_BYTES: Mutex<Vec<u8>> = Mutex::new(Vec::new());

#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_ctl(
    descriptor: c_int,
    operation: c_int,
    target: c_int,
    event: *mut libc::epoll_event,
) -> c_int {
    // SAFETY: `MyProcPort` is null or this backend's. The arguments are the caller's.
    unsafe {
        if let Some(port) = (*MyProcPort()).as_mut()
            && port.socket == target
            && !IS_RECEIVED.swap(true, Relaxed)
            && receive_socket(port).is_err()
        {
            libc::shutdown(target, libc::SHUT_RDWR);
        }
        call_next!(epoll_ctl(descriptor: c_int, operation: c_int, target: c_int, event: *mut libc::epoll_event) -> c_int)
    }
}

fn receive_socket(port: &mut Port) -> io::Result<()> {
    // SAFETY: the backend keeps its socket open.
    let socket = unsafe { BorrowedFd::borrow_raw(port.socket) };
    rustix::event::poll(
        &mut [PollFd::new(&socket, PollFlags::IN)],
        Some(&MESSAGE_TIMEOUT),
    )?;
    let mut bytes = vec![0; MESSAGE_BYTES_MAX];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
    let mut ancillary = RecvAncillaryBuffer::new(&mut space);
    let buffers = &mut [IoSliceMut::new(&mut bytes)];
    let message = rustix::net::recvmsg(socket, buffers, &mut ancillary, RecvFlags::DONTWAIT)?;
    bytes.truncate(message.bytes);
    *REPLAYED_BYTES.lock().unwrap() = bytes;
    if let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = ancillary.drain().next()
        && let Some(client) = descriptors.next()
    {
        let (local, remote) = (&mut port.local_address, &mut port.remote_address);
        local.length = size_of::<libc::sockaddr_storage>() as u32;
        remote.length = local.length;
        // SAFETY: both descriptors are open, and each length describes its buffer.
        unsafe {
            libc::dup2(client.as_raw_fd(), port.socket);
            libc::getsockname(
                port.socket,
                (&raw mut local.storage).cast(),
                &mut local.length,
            );
            libc::getpeername(
                port.socket,
                (&raw mut remote.storage).cast(),
                &mut remote.length,
            );
        }
    }
    Ok(())
}

pub fn take_replayed_bytes(buffer: &mut [u8]) -> usize {
    let mut bytes = REPLAYED_BYTES.lock().unwrap();
    let byte_count = bytes.len().min(buffer.len());
    buffer[..byte_count].copy_from_slice(&bytes[..byte_count]);
    bytes.drain(..byte_count);
    byte_count
}
