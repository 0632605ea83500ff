//! The background worker that logs consumers' progress, advances idle slots, invalidates those that cannot
//! continue, and ends the consumers before a clean stop.

use super::{
    idle_slots::{self, IdleSlots},
    shared_slots::{self, SlotCopy, iter_slots},
};
use crate::abi::{self, *};
use std::{
    collections::HashMap,
    ffi::{CStr, c_int},
    time::Duration,
};

const INTERVAL_MILLISECONDS: i64 = 1000;
const RELEASE_POLL_INTERVAL: Duration = Duration::from_millis(2);
const RELEASE_POLL_COUNT_MAX: u32 = 1000;
/// A slot keeps the catalogs from being frozen, and PostgreSQL stops writes at an age of 2 billion.
const DEFAULT_XID_AGE_MAX: i32 = 500_000_000;
const XID_AGE_SETTING: &CStr = c"bunting.slot_xid_age_max";

pub fn register_worker() {
    crate::files::register_background_worker(c"bunting slots", c"run_slot_worker");
}

/// PostgreSQL saves a confirmed position only together with another change.
#[derive(Default)]
struct ProgressLogger {
    /// The confirmed position of each slot, by name, in this worker's latest record.
    logged_lsns: HashMap<Vec<u8>, u64>,
    completion_count: u64,
    /// No commit that has been counted follows this position.
    activity_lsn: u64,
}

impl ProgressLogger {
    /// A consumer confirms these records too, so progress past no commit is not logged.
    unsafe fn log_progress(&mut self) {
        // SAFETY: the worker is attached to shared memory, and holds no other lock.
        unsafe {
            let count = (&raw const (*TransamVariables).xactCompletionCount).read_volatile();
            if std::mem::replace(&mut self.completion_count, count) != count {
                self.activity_lsn = crate::files::get_insert_boundary().0;
            }
            shared_slots::lock_allocation();
            let (mut changes, mut logged_lsns) = (Vec::new(), HashMap::new());
            for copy in iter_slots().filter(SlotCopy::is_persistent) {
                let (name, confirmed_lsn) = (copy.get_name().to_bytes(), copy.data.confirmed_flush);
                let mut logged_lsn = self.logged_lsns.get(name).copied();
                if logged_lsn.is_none_or(|lsn| lsn != confirmed_lsn && lsn < self.activity_lsn) {
                    copy.lock_io();
                    if let Ok(change) = copy.read_change() {
                        changes.push(change);
                        logged_lsn = Some(confirmed_lsn);
                    }
                }
                logged_lsns.extend(logged_lsn.map(|lsn| (name.to_vec(), lsn)));
            }
            self.logged_lsns = logged_lsns;
            let has_progress = !changes.is_empty();
            if has_progress {
                super::records::log_changes(changes);
            }
            LWLockReleaseAll();
            // A slot restarts only at such a record. PostgreSQL's own are 15 s apart, and a consumer
            // would read up to twice that much log again after each failover.
            if has_progress {
                LogStandbySnapshot();
                super::flush_log();
            }
        }
    }
}

/// Terminates each process that holds a selected slot. Returns whether all of those slots are free.
fn terminate_holders(is_selected: impl Fn(&SlotCopy) -> bool) -> bool {
    // SAFETY: the function has no preconditions.
    let terminate = |copy: &SlotCopy| unsafe { libc::kill(copy.active_pid, libc::SIGTERM) } == 0;
    (0..RELEASE_POLL_COUNT_MAX).any(|_| {
        let held = iter_slots().filter(|copy| copy.active_pid != 0 && is_selected(copy));
        let is_free = held.filter(terminate).count() == 0;
        if !is_free {
            std::thread::sleep(RELEASE_POLL_INTERVAL);
        }
        is_free
    })
}

/// Below the horizon, a connected consumer continues: it needs the log from its own position only.
unsafe fn invalidate_outdated_slots(idle_slots: &IdleSlots, xid_age_max: i32) {
    let horizon = std::fs::read_to_string(slots::HORIZON_FILE).ok();
    let horizon_lsn: u64 = horizon.and_then(|text| text.parse().ok()).unwrap_or(0);
    for copy in iter_slots().filter(|copy| copy.data.restart_lsn != 0) {
        // SAFETY: the worker is attached to shared memory. An error restarts it.
        unsafe {
            let next_xid = ReadNextFullTransactionId().value as u32;
            let xmin = copy.data.catalog_xmin;
            let is_too_old = xmin != 0 && next_xid.wrapping_sub(xmin) as i32 > xid_age_max;
            let is_expired =
                copy.active_pid == 0 && idle_slots.get_restart_lsn(&copy) < horizon_lsn;
            // A consumer may reconnect at once, so the slot must be acquired as soon as it is free.
            let is_same_slot =
                |it: &SlotCopy| it.get_name() == copy.get_name() && it.data.catalog_xmin == xmin;
            if is_expired
                || is_too_old
                    && terminate_holders(is_same_slot)
                    && iter_slots().any(|it| is_same_slot(&it))
            {
                shared_slots::acquire_slot(copy.get_name());
                shared_slots::invalidate_own_slot();
                let name = copy.get_name();
                eprintln!("bunting: slot {name:?} is invalid, because it is too far behind");
            }
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn run_slot_worker(_argument: usize) {
    let (mut logger, mut idle_slots) = (ProgressLogger::default(), IdleSlots::new());
    // SAFETY: PostgreSQL calls this function in a background worker, where an error ends the process.
    unsafe {
        pqsignal(libc::SIGTERM, Some(SignalHandlerForShutdownRequest));
        BackgroundWorkerUnblockSignals();
        let setting = GetConfigOption(XID_AGE_SETTING.as_ptr(), true, false).as_ref();
        let xid_age_max = setting.and_then(|text| CStr::from_ptr(text).to_str().ok()?.parse().ok());
        let xid_age_max = xid_age_max.unwrap_or(DEFAULT_XID_AGE_MAX);
        while (&raw const ShutdownRequestPending).read_volatile() == 0 {
            logger.log_progress();
            idle_slots.advance_slots(logger.activity_lsn);
            invalidate_outdated_slots(&idle_slots, xid_age_max);
            let events = (WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH) as c_int;
            WaitLatchOrSocket(
                MyLatch,
                events,
                -1,
                INTERVAL_MILLISECONDS,
                PG_WAIT_EXTENSION,
            );
            ResetLatch(MyLatch);
        }
        // PostgreSQL would wait until each consumer has confirmed the whole log.
        terminate_holders(|_| true);
        // The postmaster is ending the other processes, whose transactions can still commit.
        for _ in 0..RELEASE_POLL_COUNT_MAX {
            if iter_slots().next().is_none() || idle_slots::find_idle_xid().is_some() {
                break;
            }
            std::thread::sleep(RELEASE_POLL_INTERVAL);
        }
        logger.log_progress();
        idle_slots.advance_slots(logger.activity_lsn);
        // After status 0, the postmaster would not replace a worker that only got a stray SIGTERM.
        abi::proc_exit(1);
    }
}
