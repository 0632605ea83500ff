//! The contents of the shared memory, and the system calls that both ends use.

use rustix::{
    mm::{MapFlags, ProtFlags},
    thread::futex,
    time::Timespec,
};
use std::{
    cell::UnsafeCell,
    io,
    num::NonZeroU32,
    ops::{Deref, Range},
    os::fd::AsFd,
    ptr::{self, NonNull},
    sync::atomic::{AtomicBool, AtomicI64, AtomicU8, AtomicU32, AtomicU64, Ordering::SeqCst},
    time::Duration,
};

/// 25 ms of log at 80 MB/s. The host drains the ring into its own buffers.
pub(crate) const RING_BYTES: usize = 2 << 20;

/// Bounds PostgreSQL's backend IDs, and so `max_connections`.
pub const WAITER_COUNT_MAX: usize = 16_384;

/// Invariant: `consumed_lsn <= published_lsn <= consumed_lsn + RING_BYTES`.
///
/// Each wake-up is a pair of sequentially consistent "store mine, then load yours" sequences, so
/// at least one side sees the other.
#[repr(C)]
pub(crate) struct Shared {
    /// The ring holds final WAL below this position, which may lie inside a record.
    pub published_lsn: CacheLine<AtomicU64>,
    /// Set by the host before it sleeps. Whoever clears it writes to the eventfd.
    pub is_wakeup_armed: CacheLine<AtomicBool>,
    /// The host has copied the ring below this position.
    pub consumed_lsn: CacheLine<AtomicU64>,
    /// A quorum of log nodes has committed the log below this position.
    pub durable_lsn: CacheLine<AtomicU64>,
    pub verification: CacheLine<Verification>,
    pub log_clocks: CacheLine<crate::log_clocks::LogClocks>,
    /// Backends choose one by their process ID, so that few of them write to each.
    pub request_counts: [CacheLine<RequestCounts>; 64],
    pub control: CacheLine<Control>,
    pub pacing: CacheLine<Pacing>,
    /// Indexed by backend ID.
    pub waiters: [Waiter; WAITER_COUNT_MAX],
    /// The byte at LSN `n` has index `n % RING_BYTES`.
    ring: UnsafeCell<[u8; RING_BYTES]>,
}

/// The times are on `CLOCK_BOOTTIME`, in nanoseconds.
#[repr(C)]
pub(crate) struct Verification {
    /// No later writer had been elected at this time.
    pub verified_time: AtomicU64,
    /// The latest `verified_time` from log nodes that are all on this machine.
    pub locally_verified_time: AtomicU64,
    /// Each verification has granted a lease of at least this many nanoseconds.
    pub lease_duration: AtomicU64,
    /// See [`read_protocol::Lease`]. It is stored before `verified_time`.
    pub clock_lag: AtomicI64,
    pub is_client_clock_trusted: AtomicBool,
    /// The highest time that a backend needs `verified_time` to exceed.
    pub awaited_time: AtomicU64,
    pub event: TimeEvent,
}

/// The host resets the first two whenever it reads them.
#[repr(C)]
pub(crate) struct RequestCounts {
    pub total: AtomicU64,
    /// Those whose reply needed a term verification.
    pub verified: AtomicU64,
    pub commit_count: AtomicU64,
    pub commit_wait_nanoseconds: AtomicU64,
}

/// Fields that are not on the commit path.
#[repr(C)]
pub(crate) struct Control {
    /// On `CLOCK_BOOTTIME`, in nanoseconds.
    pub lease_expiry: AtomicU64,
    /// A request that arrives after this instant asks for a renewal.
    pub lease_renewal_time: AtomicU64,
    pub is_lease_requested: AtomicBool,
    pub lease_event: Event,
    pub reference_offset: crate::clock_error::ReferenceOffset,
    /// A [`crate::DrainPhase`].
    pub drain_phase: AtomicU8,
    pub drain_event: Event,
    pub is_unlogged_ephemeral: AtomicBool,
    /// Set from the start until the unlogged relations are logged.
    pub is_converting: AtomicBool,
    pub is_space_requested: AtomicBool,
    pub space_event: Event,
    /// One more than the highest index of `waiters` ever used.
    pub waiter_count: AtomicU32,
    pub client_count: AtomicU32,
    pub autovacuum_count: AtomicU32,
    /// When a client last disconnected, on `CLOCK_BOOTTIME`, in nanoseconds.
    pub last_disconnect_time: AtomicU64,
}

/// The inputs of [`crate::pacing`].
#[repr(C)]
pub(crate) struct Pacing {
    /// The rate at which the host reads the ring, or zero without a limit.
    pub bytes_per_second_max: AtomicU64,
    pub small_commit_count: AtomicU64,
    /// On `CLOCK_BOOTTIME`, in nanoseconds.
    pub pause_end_time: AtomicU64,
}

#[repr(C)]
pub(crate) struct Waiter {
    /// The position that the backend waits for, or zero.
    pub lsn: AtomicU64,
    /// A position before the end of the backend's commit record while other sessions cannot see that commit, or zero.
    pub invisible_after_lsn: AtomicU64,
    pub event: Event,
}

#[repr(C, align(128))]
pub(crate) struct CacheLine<T>(T);

impl<T> Deref for CacheLine<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// A futex word that counts notifications.
#[repr(transparent)]
pub(crate) struct Event(AtomicU32);

impl Event {
    pub fn notify_all(&self) {
        self.0.fetch_add(1, SeqCst);
        // Waking fails only for an invalid address.
        let _ = futex::wake(&self.0, futex::Flags::empty(), i32::MAX as u32);
    }

    /// Returns true if `is_ready` holds. Otherwise sleeps until a notification, a signal or the
    /// timeout, and returns false.
    pub fn wait_once(&self, timeout: Option<Duration>, is_ready: impl FnOnce() -> bool) -> bool {
        let notification_count = self.0.load(SeqCst);
        if is_ready() {
            return true;
        }
        let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
        // The caller checks its condition again after every outcome.
        let _ = futex::wait(
            &self.0,
            futex::Flags::empty(),
            notification_count,
            timeout.as_ref(),
        );
        false
    }
}

/// Like [`Event`], for processes that each wait for a value to exceed their own time. Several
/// verifications are in flight, and waking every process for each would multiply their CPU time.
#[repr(transparent)]
pub(crate) struct TimeEvent(AtomicU32);

impl TimeEvent {
    /// The futex's 32 wake-up bits each stand for intervals of this length.
    const INTERVAL_NANOSECONDS: u64 = 1 << 15;

    fn select_bits(first_time: u64, last_time: u64) -> NonZeroU32 {
        let [first, last] = [first_time, last_time].map(|time| time / Self::INTERVAL_NANOSECONDS);
        let bits = u32::MAX >> 31_u64.saturating_sub(last.saturating_sub(first));
        NonZeroU32::new(bits.rotate_left(first as u32)).expect("one bit must be left")
    }

    /// Wakes at least the processes that wait for one of `times`.
    pub fn notify_range(&self, times: Range<u64>) {
        self.0.fetch_add(1, SeqCst);
        let bits = Self::select_bits(times.start, times.end);
        // Waking fails only for an invalid address.
        let _ = futex::wake_bitset(&self.0, futex::Flags::empty(), i32::MAX as u32, bits);
    }

    pub fn wait_once(&self, time: u64, timeout: Duration, is_ready: impl FnOnce() -> bool) -> bool {
        let notification_count = self.0.load(SeqCst);
        if is_ready() {
            return true;
        }
        let now = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
        let deadline = Timespec::try_from(timeout)
            .ok()
            .and_then(|it| now.checked_add(it));
        let (flags, bits) = (futex::Flags::empty(), Self::select_bits(time, time));
        // The caller checks its condition again after every outcome.
        let _ = futex::wait_bitset(&self.0, flags, notification_count, deadline.as_ref(), bits);
        false
    }
}

impl Shared {
    /// Returns the one or two contiguous parts of the ring that hold `range`.
    pub fn get_ring_parts(&self, range: Range<u64>) -> [(*mut u8, usize); 2] {
        let length = (range.end - range.start) as usize;
        assert!(length <= RING_BYTES, "range must not exceed RING_BYTES");
        let index = range.start as usize % RING_BYTES;
        let first_length = length.min(RING_BYTES - index);
        let ring = self.ring.get().cast::<u8>();
        [
            (ring.wrapping_add(index), first_length),
            (ring, length - first_length),
        ]
    }
}

/// One process's mapping of a [`Shared`].
pub(crate) struct Mapping(NonNull<Shared>);

// SAFETY: `Shared` consists of atomics and of the ring, whose accesses those atomics order.
unsafe impl Send for Mapping {}
// SAFETY: as for `Send`.
unsafe impl Sync for Mapping {}

impl Mapping {
    pub fn new(memory: impl AsFd) -> io::Result<Self> {
        let length = size_of::<Shared>();
        if rustix::fs::fstat(&memory)?.st_size != length as i64 {
            return Err(io::Error::other(
                "the commit channel has an unexpected size",
            ));
        }
        let protection = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: a new mapping aliases no Rust object, and all zeros are a valid `Shared`.
        let address = unsafe {
            rustix::mm::mmap(
                ptr::null_mut(),
                length,
                protection,
                MapFlags::SHARED,
                memory,
                0,
            )?
        };
        Ok(Self(
            NonNull::new(address.cast()).expect("mmap must not return null"),
        ))
    }
}

impl Deref for Mapping {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        // SAFETY: the memory stays mapped until `drop`, and its size is sealed.
        unsafe { self.0.as_ref() }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: no reference into the mapping outlives `self`.
        let _ = unsafe { rustix::mm::munmap(self.0.as_ptr().cast(), size_of::<Shared>()) };
    }
}

/// Reads `CLOCK_BOOTTIME`, which cannot be set and keeps running while the machine is suspended.
pub fn get_boot_time_nanoseconds() -> u64 {
    boot_clock::BootInstant::now().get_uptime().as_nanos() as u64
}
