//! Moves the restart position of a slot whose consumer has confirmed every change past the last commit,
//! which no horizon passes. Its confirmed position stays, because a consumer takes a later one for another client's.
//!
//! **Invariant:** a slot moves only to a position at which no transaction runs, and only if it has
//! confirmed each earlier commit with a change.

use super::{
    change_commits::get_last_change_lsn,
    shared_slots::{self, SlotCopy, iter_slots},
};
use crate::abi::*;
use std::{collections::HashMap, ffi::CString};

/// A restart position for the slots of `database` that have passed `change_lsn`.
#[derive(Clone, Copy)]
struct IdlePoint {
    restart_lsn: u64,
    database: Oid,
    change_lsn: u64,
}

impl IdlePoint {
    fn is_advance_for(&self, slot: &ReplicationSlotPersistentData) -> bool {
        (1..self.restart_lsn).contains(&slot.restart_lsn)
            && slot.database == self.database
            && slot.confirmed_flush.max(slot.restart_lsn) >= self.change_lsn
    }
}

pub struct IdleSlots {
    /// The end of the last commit of the earlier writers, which may have a change.
    inherited_commit_lsn: u64,
    /// By slot name. Each waits until no process holds its slot.
    points: HashMap<CString, IdlePoint>,
}

/// Returns the next transaction ID, unless a transaction with an ID runs.
///
/// # Safety
///
/// Must run in the worker, which holds no lock.
pub unsafe fn find_idle_xid() -> Option<TransactionId> {
    // SAFETY: the result is this process's own copy. The call returns with two locks held.
    unsafe {
        let running = *GetRunningTransactionData();
        LWLockReleaseAll();
        (running.xcnt == 0).then_some(running.nextXid)
    }
}

/// Returns a position that a `RUNNING_XACTS` record without transactions follows before any commit,
/// or `None` if a transaction runs. A decoder that starts there needs no snapshot file.
unsafe fn log_idle_position() -> Option<u64> {
    // SAFETY: the worker is attached to shared memory, and holds no lock.
    unsafe {
        let next_xid = find_idle_xid()?;
        let lsn = GetXLogInsertRecPtr();
        LogStandbySnapshot();
        let is_idle = ReadNextFullTransactionId().value as u32 == next_xid;
        super::flush_log();
        is_idle.then_some(lsn)
    }
}

impl IdleSlots {
    pub fn new() -> Self {
        let text = std::fs::read_to_string(slots::LAST_COMMIT_FILE).ok();
        Self {
            // Without that position, no slot is known to have confirmed it.
            inherited_commit_lsn: text.and_then(|it| it.parse().ok()).unwrap_or(u64::MAX),
            points: HashMap::new(),
        }
    }

    /// Returns the restart position that `slot` has, or gets once it is free.
    pub fn get_restart_lsn(&self, slot: &SlotCopy) -> u64 {
        let point = self.points.get(slot.get_name());
        let point = point.filter(|point| point.is_advance_for(&slot.data));
        point.map_or(slot.data.restart_lsn, |point| point.restart_lsn)
    }

    /// The result is valid if no transaction ran at `restart_lsn`, which precedes this call.
    fn find_point(&self, slot: &SlotCopy, restart_lsn: u64) -> Option<IdlePoint> {
        let database = slot.data.database;
        let point = IdlePoint {
            restart_lsn,
            database,
            change_lsn: get_last_change_lsn(database)?.max(self.inherited_commit_lsn),
        };
        (slot.is_persistent() && point.is_advance_for(&slot.data)).then_some(point)
    }

    /// No commit follows `activity_lsn`.
    ///
    /// # Safety
    ///
    /// Must run in the worker, which holds no lock.
    pub unsafe fn advance_slots(&mut self, activity_lsn: u64) {
        let needs_point = iter_slots().any(|slot| {
            self.get_restart_lsn(&slot) < activity_lsn
                && self.find_point(&slot, activity_lsn).is_some()
        });
        // SAFETY: as for this function.
        unsafe {
            let idle_lsn = needs_point.then(|| log_idle_position()).flatten();
            shared_slots::lock_allocation();
            let (mut changes, mut points) = (Vec::new(), HashMap::new());
            for slot in iter_slots() {
                let point = idle_lsn.and_then(|lsn| self.find_point(&slot, lsn));
                let Some(point) = point.or(self.points.get(slot.get_name()).copied()) else {
                    continue;
                };
                if slot.move_if_free(point.restart_lsn, |data| point.is_advance_for(data)) {
                    slot.lock_io();
                    changes.extend(slot.read_change());
                } else if point.is_advance_for(&slot.data) {
                    points.insert(slot.get_name().to_owned(), point);
                }
            }
            self.points = points;
            if !changes.is_empty() {
                super::records::log_changes(changes);
            }
            LWLockReleaseAll();
        }
    }
}
