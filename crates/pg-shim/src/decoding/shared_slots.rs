//! Access to PostgreSQL's slots in shared memory. Each function must run in a process of a server
//! that may have slots.

use crate::abi::{self, NameData, ReplicationSlot, ReplicationSlotPersistentData};
use slots::{Slot, SlotChange};
use std::{
    ffi::CStr,
    sync::atomic::{AtomicU8, Ordering},
};
use types::Lsn;

/// The index of `ReplicationSlotAllocationLock`, which a header defines as a macro.
const ALLOCATION_LOCK_INDEX: usize = 36;

/// A slot at one instant.
pub struct SlotCopy {
    slot: *mut ReplicationSlot,
    pub data: ReplicationSlotPersistentData,
    pub active_pid: i32,
}

fn decode_name(name: &NameData) -> &CStr {
    // SAFETY: a name ends with a NUL byte.
    unsafe { CStr::from_ptr(name.data.as_ptr()) }
}

/// Calls `access` under the spinlock of the slot's fields.
///
/// # Safety
///
/// `slot` must be in shared memory.
pub unsafe fn lock_fields<T>(slot: *mut ReplicationSlot, access: impl FnOnce() -> T) -> T {
    // SAFETY: `mutex` is zero while it is free.
    let mutex = unsafe { AtomicU8::from_ptr((&raw mut (*slot).mutex).cast()) };
    while mutex.swap(1, Ordering::Acquire) != 0 {
        std::thread::yield_now();
    }
    let result = access();
    mutex.store(0, Ordering::Release);
    result
}

impl SlotCopy {
    fn read(slot: *mut ReplicationSlot) -> Self {
        // SAFETY: the slot is in shared memory.
        unsafe {
            let (data, active_pid) = lock_fields(slot, || {
                ((&raw const (*slot).data).read(), (*slot).active_pid)
            });
            Self {
                slot,
                data,
                active_pid,
            }
        }
    }

    pub fn get_name(&self) -> &CStr {
        decode_name(&self.data.name)
    }

    pub fn get_plugin(&self) -> &CStr {
        decode_name(&self.data.plugin)
    }

    pub fn is_persistent(&self) -> bool {
        self.data.persistency == abi::RS_PERSISTENT
    }

    /// Keeps others from saving the slot, until the process releases its lightweight locks.
    pub fn lock_io(&self) {
        let slot = self.slot;
        // SAFETY: the slot is in shared memory.
        unsafe { abi::LWLockAcquire(&raw mut (*slot).io_in_progress_lock, abi::LW_EXCLUSIVE) };
    }

    /// Sets the restart position if no process holds the slot and `is_allowed` accepts its current state.
    /// PostgreSQL acquires a slot under the same spinlock, so no consumer finds the slot in use.
    pub fn move_if_free(
        &self,
        restart_lsn: u64,
        is_allowed: impl FnOnce(&ReplicationSlotPersistentData) -> bool,
    ) -> bool {
        let slot = self.slot;
        // SAFETY: the slot is in shared memory.
        unsafe {
            lock_fields(slot, || {
                let is_moved = (*slot).active_pid == 0 && is_allowed(&(*slot).data);
                if is_moved {
                    (*slot).data.restart_lsn = restart_lsn;
                    // The next confirmation would move the slot back to an earlier decoder's proposal.
                    (*slot).candidate_restart_valid = 0;
                    (*slot).candidate_restart_lsn = 0;
                }
                is_moved
            })
        }
    }

    /// Reads the slot again, with its snapshot. The caller holds the slot's I/O lock.
    pub fn read_change(&self) -> std::io::Result<SlotChange> {
        loop {
            let Self { data, .. } = Self::read(self.slot);
            let snapshot = match std::fs::read(slots::format_snapshot_path(Lsn(data.restart_lsn))) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => Vec::new(),
                result => result?,
            };
            // A checkpoint removes the file once the slot has passed it.
            if Self::read(self.slot).data.restart_lsn != data.restart_lsn {
                continue;
            }
            let slot = Slot {
                database: data.database,
                plugin: self.get_plugin().to_string_lossy().into(),
                catalog_xmin: data.catalog_xmin,
                restart_lsn: Lsn(data.restart_lsn),
                confirmed_lsn: Lsn(data.confirmed_flush),
                is_two_phase: data.two_phase,
                two_phase_lsn: Lsn(data.two_phase_at),
                snapshot,
            };
            return Ok(SlotChange {
                name: self.get_name().to_string_lossy().into(),
                slot: Some(slot),
            });
        }
    }
}

pub fn iter_slots() -> impl Iterator<Item = SlotCopy> {
    // SAFETY: the array has `max_replication_slots` elements.
    unsafe {
        let first = abi::ReplicationSlotCtl.cast::<ReplicationSlot>();
        (0..abi::max_replication_slots as usize)
            .map(move |index| first.add(index))
            .filter(|slot| (&raw const (**slot).in_use).read_volatile())
            .map(SlotCopy::read)
    }
}

pub fn find_slot(name: &[u8]) -> Option<SlotCopy> {
    iter_slots().find(|copy| copy.get_name().to_bytes() == name)
}

/// Keeps slots from being created and dropped, until the process releases its lightweight locks.
pub fn lock_allocation() {
    // SAFETY: the main array has this lock.
    unsafe {
        let lock = abi::MainLWLockArray.add(ALLOCATION_LOCK_INDEX);
        abi::LWLockAcquire(lock.cast(), abi::LW_SHARED);
    }
}

/// Invalidates the slot that this process has acquired, and releases it.
///
/// # Safety
///
/// May raise a PostgreSQL error.
pub unsafe fn invalidate_own_slot() {
    // SAFETY: only the slot's holder writes these fields, and a reader accepts each alone.
    unsafe {
        let data = &raw mut (*abi::MyReplicationSlot).data;
        #[cfg(not(feature = "v18"))]
        (&raw mut (*data).invalidated_at).write_volatile((*data).restart_lsn.max(1));
        #[cfg(feature = "v18")]
        (&raw mut (*data).invalidated).write_volatile(abi::RS_INVAL_WAL_REMOVED);
        (&raw mut (*data).restart_lsn).write_volatile(0);
        abi::ReplicationSlotMarkDirty();
        abi::ReplicationSlotSave();
        abi::ReplicationSlotRelease();
        abi::ReplicationSlotsComputeRequiredXmin(false);
        abi::ReplicationSlotsComputeRequiredLSN();
    }
}

/// # Safety
///
/// Raises a PostgreSQL error if the slot is missing or in use.
pub unsafe fn acquire_slot(name: &CStr) {
    // SAFETY: as for this function.
    unsafe {
        abi::ReplicationSlotAcquire(
            name.as_ptr(),
            true,
            #[cfg(feature = "v18")]
            false,
        );
    }
}
