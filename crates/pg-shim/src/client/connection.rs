//! The byte stream to the client: the socket that the postmaster accepted, or the one that the
//! proxy sent through it.

use crate::abi::{MyProcPort, PQ_SEND_BUFFER_SIZE, SockAddr};
use crate::commit::InputOrigin;
use client_handoff::{
    Handoff, TimestampReader, TimestampSource, TlsSession, is_address_remote, is_peer_remote,
};
use read_protocol::RelayDecoder;
use rustix::{
    event::{PollFd, PollFlags, Timespec},
    net::{RecvFlags, SendFlags, SocketAddrAny, addr::SocketAddrArg},
};
use std::{
    collections::VecDeque,
    ffi::{CString, c_int},
    io::{self, Read, Write},
    net::SocketAddr,
    os::fd::{AsRawFd, BorrowedFd, OwnedFd},
};

/// Only the proxy, the host and the operator reach the postmaster, and each writes at once.
const HANDOFF_TIMEOUT: Timespec = Timespec {
    tv_sec: 30,
    tv_nsec: 0,
};

/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MAX_MS: c_int = 44;
const DEFAULT_RETRANSMISSION_MILLISECONDS_MAX: c_int = 120_000;

pub fn set_address(target: &mut SockAddr, address: impl SocketAddrArg) {
    // SAFETY: `addr` has the size and alignment of any socket address.
    target.salen = unsafe { address.write_sockaddr((&raw mut target.addr).cast()) };
}

/// Makes direct system calls, which do not re-enter the interposers.
struct Socket {
    descriptor: BorrowedFd<'static>,
    timestamps: Option<TimestampReader>,
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let filter_state = self.timestamps.as_ref().map(TimestampReader::read_state);
        let result =
            rustix::net::recv(self.descriptor, &mut *buffer, RecvFlags::empty()).map(|it| it.0);
        if let (Some(timestamps), Some(before)) = (&mut self.timestamps, filter_state)
            && matches!(result, Ok(_) | Err(rustix::io::Errno::AGAIN))
        {
            timestamps.record_read(before, result.unwrap_or(0), buffer.len());
        }
        Ok(result?)
    }
}

impl Write for Socket {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        Ok(rustix::net::send(
            self.descriptor,
            data,
            SendFlags::empty(),
        )?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub struct Connection {
    socket: Socket,
    initial_bytes: VecDeque<u8>,
    tls: Option<TlsSession>,
    relay: Option<RelayDecoder>,
    is_client_remote: bool,
    /// Whether the latest output was short, and ended with a whole `ReadyForQuery` message.
    is_between_messages: bool,
    /// The sender of the handoff learns of this process's end when this closes.
    handoff_socket: Option<OwnedFd>,
    /// These two are `None` once the `Port` has them.
    local_address: Option<SocketAddrAny>,
    client_address: Option<SocketAddr>,
}

impl Connection {
    /// Waits for the first message. After a failure, PostgreSQL sees a closed connection.
    pub fn accept(socket: c_int) -> Self {
        let mut connection = Self {
            socket: Socket {
                // SAFETY: a backend never closes its socket.
                descriptor: unsafe { BorrowedFd::borrow_raw(socket) },
                timestamps: None,
            },
            initial_bytes: VecDeque::new(),
            tls: None,
            relay: None,
            is_client_remote: false,
            is_between_messages: false,
            handoff_socket: None,
            local_address: None,
            client_address: None,
        };
        if connection.receive_handoff().is_err() {
            let _ =
                rustix::net::shutdown(connection.socket.descriptor, rustix::net::Shutdown::Both);
        }
        connection
    }

    fn receive_handoff(&mut self) -> io::Result<()> {
        let request = &mut [PollFd::new(&self.socket.descriptor, PollFlags::IN)];
        rustix::io::retry_on_intr(|| rustix::event::poll(request, Some(&HANDOFF_TIMEOUT)))?;
        let (handoff, client) = Handoff::receive_socket(self.socket.descriptor)?;
        if let Some(client) = client {
            let handoff_socket = rustix::io::fcntl_dupfd_cloexec(self.socket.descriptor, 0)?;
            // SAFETY: both descriptors are open. The proxy has made the client's non-blocking.
            if unsafe {
                libc::dup3(
                    client.as_raw_fd(),
                    self.socket.descriptor.as_raw_fd(),
                    libc::O_CLOEXEC,
                )
            } < 0
            {
                return Err(io::Error::last_os_error());
            }
            // The session does not depend on the sender, which may have exited.
            let _ = rustix::net::send(&handoff_socket, &[0], SendFlags::NOSIGNAL);
            if handoff.is_pooled {
                crate::pooling::join_pool(std::os::fd::AsFd::as_fd(&handoff_socket));
            }
            self.handoff_socket = Some(handoff_socket);
            self.local_address = Some(rustix::net::getsockname(client)?);
        }
        self.client_address = handoff.client_address;
        self.initial_bytes = handoff.initial_bytes.into();
        self.tls = handoff.tls.map(TlsSession::new);
        let address = handoff.client_address.map(|address| address.ip());
        match handoff.timestamps {
            TimestampSource::Missing => {}
            TimestampSource::Filter(map) => {
                self.socket.timestamps = TimestampReader::open(map).ok();
                self.is_client_remote =
                    address.is_some_and(|it| is_peer_remote(self.socket.descriptor, it));
            }
            TimestampSource::Relay { is_client_remote } => {
                self.relay = Some(RelayDecoder::default());
                self.is_client_remote = is_client_remote && address.is_some_and(is_address_remote);
            }
        }
        Ok(())
    }

    /// Copies the handoff's addresses to the `Port`, which PostgreSQL 18 exposes only after the handoff.
    pub fn publish_addresses(&mut self) {
        // SAFETY: `MyProcPort` is null or this backend's.
        let Some(port) = (unsafe { MyProcPort.as_mut() }) else {
            return;
        };
        if let Some(address) = self.local_address.take() {
            set_address(&mut port.laddr, address);
        }
        if let Some(address) = self.client_address.take() {
            set_address(&mut port.raddr, address);
            [port.remote_host, port.remote_port] =
                [address.ip().to_string(), address.port().to_string()]
                    .map(|text| CString::new(text).unwrap_or_default().into_raw());
        }
    }

    pub fn has_socket(&self, socket: c_int) -> bool {
        self.socket.descriptor.as_raw_fd() == socket
    }

    pub fn read_plaintext(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if !self.initial_bytes.is_empty() {
            return self.initial_bytes.read(buffer);
        }
        loop {
            let byte_count = match &mut self.tls {
                Some(tls) => tls.read_plaintext(&mut self.socket, buffer)?,
                None => self.socket.read(buffer)?,
            };
            let Some(relay) = self.relay.as_mut().filter(|_| byte_count > 0) else {
                return Ok(byte_count);
            };
            if let payload_length @ 1.. = relay.remove_headers(&mut buffer[..byte_count]) {
                return Ok(payload_length);
            }
        }
    }

    /// Covers all that `read_plaintext` has returned.
    pub fn get_input_origin(&self) -> InputOrigin {
        let timestamp = match (&self.relay, &self.socket.timestamps) {
            (Some(relay), _) => relay.get_timestamp(),
            (None, timestamps) => timestamps.as_ref().and_then(|it| it.get_timestamp()),
        };
        InputOrigin {
            timestamp,
            is_remote: self.is_client_remote,
        }
    }

    pub fn write_plaintext(&mut self, data: &[u8]) -> io::Result<usize> {
        let result = match &mut self.tls {
            Some(tls) => tls.write_plaintext(&mut self.socket, data),
            None => self.socket.write(data),
        };
        self.is_between_messages = matches!(result, Ok(length) if length == data.len())
            && data.len() < PQ_SEND_BUFFER_SIZE
            && matches!(data, [.., b'Z', 0, 0, 0, 5, _]);
        result
    }

    /// Sends nothing inside another message. The connection must close next.
    pub fn report_fatal_error(&mut self, sqlstate: &str, message: &str) {
        if self.is_between_messages {
            let fields = format!("SFATAL\0VFATAL\0C{sqlstate}\0M{message}\0\0");
            let length = (fields.len() as u32 + 4).to_be_bytes();
            let _ = self.write_plaintext(&[b"E", &length[..], fields.as_bytes()].concat());
        }
    }

    pub fn close(&mut self) {
        // A relayed socket has a limit of 1 s, after which the kernel would discard the bytes that
        // a slow client has not read when the socket closes. Only other kernels and sockets fail this.
        let value = DEFAULT_RETRANSMISSION_MILLISECONDS_MAX;
        // SAFETY: the pointer and the length describe `value`, which outlives the call.
        unsafe {
            libc::setsockopt(
                self.socket.descriptor.as_raw_fd(),
                libc::IPPROTO_TCP,
                TCP_RTO_MAX_MS,
                (&raw const value).cast(),
                size_of_val(&value) as libc::socklen_t,
            );
        }
        if let Some(tls) = &mut self.tls {
            // The client may already have disconnected.
            let _ = tls.send_close_notify(&mut self.socket);
        }
        // A paused proxy would keep its copy of the socket open.
        let _ = rustix::net::shutdown(self.socket.descriptor, rustix::net::Shutdown::Write);
    }
}
