//! On a writer, keeps the rows that its replicas' snapshots need. This only avoids recovery conflicts: a
//! replica's results do not depend on it.

use crate::abi::*;
use std::{
    ffi::c_long,
    time::{Duration, Instant},
};
use types::FIRST_NORMAL_XID;

/// A replica repeats its report twice a second.
const EXPIRY: Duration = Duration::from_secs(2);
const EXPIRY_POLL_MILLISECONDS: c_long = 250;
/// A quarter of the default `autovacuum_freeze_max_age`.
const AGE_MAX: u32 = 50_000_000;

#[derive(Default)]
pub struct HeldHorizons {
    /// Each replica's ID, its oldest transaction, and the time of its report.
    reports: Vec<(u64, u32, Instant)>,
    is_in_process_array: bool,
}

impl HeldHorizons {
    pub fn record_report(&mut self, replica_id: u64, oldest_xid: u32) {
        self.reports.retain(|(id, ..)| *id != replica_id);
        self.reports.push((replica_id, oldest_xid, Instant::now()));
    }

    /// Publishes the oldest horizon. Returns the milliseconds after which to call this again.
    ///
    /// # Safety
    ///
    /// Must run in a background worker that is attached to shared memory, and to no database.
    pub unsafe fn apply_reports(&mut self) -> c_long {
        self.reports.retain(|(.., time)| time.elapsed() < EXPIRY);
        // SAFETY: as for this function. A walsender stores its horizon without a lock too.
        unsafe {
            if !self.reports.is_empty() && !std::mem::replace(&mut self.is_in_process_array, true) {
                (*MyProc).statusFlags |= PROC_AFFECTS_ALL_HORIZONS as u8;
                InitProcessPhase2();
            }
            if self.is_in_process_array {
                let next_xid = ReadNextFullTransactionId().value as u32;
                let get_age = |xid: &u32| next_xid.wrapping_sub(*xid);
                let xids = self.reports.iter().map(|(_, xid, _)| *xid);
                let valid = xids.filter(|xid| *xid >= FIRST_NORMAL_XID && get_age(xid) <= AGE_MAX);
                (&raw mut (*MyProc).xmin).write_volatile(valid.max_by_key(get_age).unwrap_or(0));
            }
        }
        if self.reports.is_empty() {
            c_long::MAX
        } else {
            EXPIRY_POLL_MILLISECONDS
        }
    }
}
