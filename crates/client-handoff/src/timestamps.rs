//! Publishes the TCP timestamps of a socket's peer in shared memory, through a socket filter.
//!
//! Attaching the filter needs `CAP_BPF` and Linux 5.12. Reading its memory needs no privilege and no
//! system call.

#![allow(unsafe_code)]

use read_protocol::{FilterState, SegmentAccount, TcpTimestamp};
use rustix::mm::{MapFlags, ProtFlags};
use std::{
    ffi::{c_int, c_long},
    io,
    net::{IpAddr, UdpSocket},
    os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd},
    ptr,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

/// The value of the filter's map. The filter ignores segments without a payload.
#[repr(C)]
struct Published {
    /// Zero, or the highest timestamp plus 2^32.
    ticks: AtomicU64,
    /// Rises before `ticks` does.
    byte_count: AtomicU64,
    /// Set for good by a missing or decreasing timestamp, before TCP gets that segment.
    is_invalid: AtomicU64,
}

/// `struct bpf_insn`, on a little-endian machine.
#[repr(C)]
struct Instruction {
    code: u8,
    registers: u8,
    offset: i16,
    immediate: i32,
}

#[rustfmt::skip]
fn assemble_filter(map: c_int) -> impl AsRef<[Instruction]> {
    const INVALIDATE: i16 = 26;
    const ACCEPT: i16 = 27;
    // The code, the destination, the source, the offset or the target of a jump, and the immediate.
    let mut index = 0;
    [
        (0xbf, 6, 1, 0, 0),                  // r6 = the segment
        (0x30, 0, 0, 0, 12),                 // r0 = its byte 12
        (0x77, 0, 0, 0, 4),                  // r0 >>= 4
        (0x67, 0, 0, 0, 2),                  // r0 <<= 2, the header's length
        (0x61, 8, 6, 0, 0),                  // r8 = the segment's length
        (0xbd, 8, 0, ACCEPT, 0),             // if r8 <= r0
        (0x1f, 8, 0, 0, 0),                  // r8 -= r0
        (0x18, 9, 2, 0, map), (0, 0, 0, 0, 0), // r9 = the map's value
        (0xdb, 9, 8, 8, 0x01),               // atomically, byte_count += r8
        (0xa5, 0, 0, INVALIDATE, 32),        // if r0 < 32
        (0x20, 0, 0, 0, 20),                 // r0 = the first four bytes of the options
        (0x56, 0, 0, INVALIDATE, 0x0101_080a), // if they are not NOP, NOP, timestamp
        (0x20, 0, 0, 0, 24),                 // r0 = the timestamp
        (0xb7, 2, 0, 0, 1),                  // r2 = 1
        (0x67, 2, 0, 0, 32),                 // r2 <<= 32
        (0x4f, 2, 0, 0, 0),                  // r2 |= r0
        (0x79, 0, 9, 0, 0),                  // r0 = ticks
        (0x15, 0, 0, 22, 0),                 // if r0 == 0
        (0xbc, 3, 2, 0, 0),                  // r3 = r2, in 32 bits
        (0x1c, 3, 0, 0, 0),                  // r3 -= r0, in 32 bits
        (0xc6, 3, 0, INVALIDATE, 0),         // if r3 < 0, in 32 bits
        (0xbf, 4, 0, 0, 0),                  // 22: r4 = r0
        (0xdb, 9, 2, 0, 0xf1),               // r0 = compare_exchange(ticks, r0, r2)
        (0x1d, 0, 4, ACCEPT, 0),             // if r0 == r4
        (0x1d, 0, 2, ACCEPT, 0),             // if r0 == r2, which another core has stored
        (0x7a, 9, 0, 16, 1),                 // INVALIDATE: is_invalid = 1
        (0xb4, 0, 0, 0, -1),                 // ACCEPT: r0 = keep all bytes
        (0x95, 0, 0, 0, 0),                  // return r0
    ]
    .map(|(code, destination, source, offset, immediate): (u8, u8, u8, i16, i32)| {
        index += 1;
        let is_jump = matches!(code & 7, 5 | 6) && offset != 0;
        let offset = if is_jump { offset - index } else { offset };
        Instruction { code, registers: source << 4 | destination, offset, immediate }
    })
}

/// # Safety
///
/// `attributes` must be the start of a valid `bpf_attr` for a `command` that returns a descriptor.
unsafe fn call_bpf<T>(command: c_long, attributes: &T) -> io::Result<OwnedFd> {
    // SAFETY: as for this function.
    unsafe {
        match libc::syscall(libc::SYS_bpf, command, attributes, size_of::<T>()) {
            ..0 => Err(io::Error::last_os_error()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as c_int)),
        }
    }
}

/// Returns the descriptor that [`TimestampReader::open`] needs. The filter lasts as long as the socket.
pub fn attach_timestamp_filter(socket: BorrowedFd) -> io::Result<OwnedFd> {
    const BPF_MAP_CREATE: c_long = 0;
    const BPF_PROG_LOAD: c_long = 5;
    const BPF_MAP_TYPE_ARRAY: u32 = 2;
    const BPF_PROG_TYPE_SOCKET_FILTER: u32 = 1;
    const BPF_F_MMAPABLE: u32 = 1 << 10;
    let (value_bytes, flags) = (size_of::<Published>() as u32, BPF_F_MMAPABLE);
    // SAFETY: these are the type, the sizes of a key and a value, the number of entries and the flags.
    let map = unsafe {
        call_bpf(
            BPF_MAP_CREATE,
            &[BPF_MAP_TYPE_ARRAY, 4, value_bytes, 1, flags],
        )?
    };
    let instructions = assemble_filter(map.as_raw_fd());
    let instructions = instructions.as_ref();
    let attributes = [
        (instructions.len() as u64) << 32 | u64::from(BPF_PROG_TYPE_SOCKET_FILTER),
        instructions.as_ptr() as u64,
        c"".as_ptr() as u64,
    ];
    // SAFETY: these are the type, the instructions and the license, which outlive the call.
    let program = unsafe { call_bpf(BPF_PROG_LOAD, &attributes)? };
    let descriptor = program.as_raw_fd();
    // SAFETY: the pointer and the length describe `descriptor`.
    let result = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_ATTACH_BPF,
            (&raw const descriptor).cast(),
            size_of::<c_int>() as libc::socklen_t,
        )
    };
    (result == 0)
        .then_some(map)
        .ok_or_else(io::Error::last_os_error)
}

/// Must see every read of the socket since the filter was attached.
pub struct TimestampReader {
    published: &'static Published,
    account: SegmentAccount,
    timestamp: Option<TcpTimestamp>,
}

impl TimestampReader {
    pub fn open(map: impl AsFd) -> io::Result<Self> {
        let (length, protection) = (size_of::<Published>(), ProtFlags::READ);
        // SAFETY: the mapping is new, holds only atomics, and stays until `drop`.
        let published = unsafe {
            let address = rustix::mm::mmap(
                ptr::null_mut(),
                length,
                protection,
                MapFlags::SHARED,
                map,
                0,
            )?;
            &*address.cast::<Published>()
        };
        Ok(Self {
            published,
            account: SegmentAccount::default(),
            timestamp: None,
        })
    }

    /// Must precede a read.
    pub fn read_state(&self) -> FilterState {
        let ticks = self.published.ticks.load(SeqCst);
        let byte_count = self.published.byte_count.load(SeqCst);
        let is_valid = ticks != 0 && self.published.is_invalid.load(SeqCst) == 0;
        FilterState {
            ticks: is_valid.then_some(ticks as u32),
            byte_count,
        }
    }

    /// Must follow a read of `byte_count` bytes into a buffer of `capacity`.
    pub fn record_read(&mut self, before: FilterState, byte_count: usize, capacity: usize) {
        let (is_drained, after) = (byte_count < capacity, self.read_state());
        self.timestamp = self
            .account
            .record_read(before, byte_count, is_drained, after);
    }

    /// Covers all bytes that have been read.
    pub fn get_timestamp(&self) -> Option<TcpTimestamp> {
        self.timestamp
    }
}

impl Drop for TimestampReader {
    fn drop(&mut self) {
        let address = ptr::from_ref(self.published).cast_mut().cast();
        // SAFETY: no reference into the mapping leaves this type.
        let _ = unsafe { rustix::mm::munmap(address, size_of::<Published>()) };
    }
}

/// Returns whether the last segment came through a network adapter's receive queue, from another
/// machine's address. Loopback and the virtual links of containers have no such queue.
pub fn is_peer_remote(socket: BorrowedFd, address: IpAddr) -> bool {
    let (mut queue_id, mut length) = (0_u32, size_of::<u32>() as libc::socklen_t);
    // SAFETY: the pointer and `length` describe `queue_id`, which a failure leaves at zero.
    unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_INCOMING_NAPI_ID,
            (&raw mut queue_id).cast(),
            &mut length,
        );
    }
    queue_id != 0 && is_address_remote(address)
}

/// A socket can be bound only to an address of this machine.
pub fn is_address_remote(address: IpAddr) -> bool {
    UdpSocket::bind((address.to_canonical(), 0))
        .is_err_and(|error| error.kind() == io::ErrorKind::AddrNotAvailable)
}
