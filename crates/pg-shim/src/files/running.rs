//! Lists the running transactions with their subtransactions.
//!
//! Shared memory holds only 64 subtransactions of each transaction. Past that, they are found in
//! `pg_xact`, where a subtransaction is in progress until it aborts or its transaction ends.

use crate::abi::{
    GetRunningTransactionData, LWLockReleaseAll, ReadNextFullTransactionId, TransactionIdGetStatus,
};
use block_cache::RunningTransactions;
use types::FIRST_NORMAL_XID;

/// These two bound the time of one sample. IDs that are not yet scanned count as running.
const SCANNED_XID_COUNT_MAX: u64 = 1 << 18;
const RETAINED_XID_COUNT_MAX: usize = 1 << 15;

/// Keeps its results between samples, so that it reads the status of an ended transaction once.
#[derive(Default)]
pub struct TransactionSampler {
    first_unscanned_full_xid: u64,
    /// The scanned IDs that were in progress.
    full_xids: Vec<u64>,
}

/// `full_xid` must be assigned, and must not precede the oldest running transaction.
fn is_in_progress(full_xid: u64) -> bool {
    // SAFETY: the worker is attached to shared memory, and `pg_xact` covers the ID.
    let get_status = || unsafe { TransactionIdGetStatus(full_xid as u32, &mut 0) };
    full_xid as u32 >= FIRST_NORMAL_XID
        && get_status() as u32 == crate::abi::TRANSACTION_STATUS_IN_PROGRESS
}

impl TransactionSampler {
    pub fn sample_transactions(&mut self) -> RunningTransactions {
        // SAFETY: the result is this process's own copy. The call returns with two locks held, and the
        // worker holds no other.
        let (data, xids, latest_full_xid) = unsafe {
            let data = &*GetRunningTransactionData();
            LWLockReleaseAll();
            let xids = std::slice::from_raw_parts(data.xids, (data.xcnt + data.subxcnt) as usize);
            (data, xids, ReadNextFullTransactionId().value)
        };
        let add_epoch =
            |xid| latest_full_xid - u64::from((latest_full_xid as u32).wrapping_sub(xid));
        let next_full_xid = add_epoch(data.nextXid);
        let is_overflowed = data.subxid_status != crate::abi::SUBXIDS_IN_ARRAY;
        let mut unscanned = None;
        if is_overflowed {
            self.scan_statuses(add_epoch(data.oldestRunningXid), next_full_xid);
            unscanned = Some(self.first_unscanned_full_xid..next_full_xid);
        } else {
            *self = Self::default();
        }
        let full_xids = xids
            .iter()
            .copied()
            .map(add_epoch)
            .chain(self.full_xids.iter().copied());
        let ranges = full_xids.map(|xid| xid..xid + 1).chain(unscanned);
        let mut running = RunningTransactions::new(ranges.collect(), next_full_xid);
        running.is_overflowed = is_overflowed;
        running
    }

    fn scan_statuses(&mut self, oldest_full_xid: u64, next_full_xid: u64) {
        self.full_xids
            .retain(|xid| *xid >= oldest_full_xid && is_in_progress(*xid));
        let mut full_xid = self.first_unscanned_full_xid.max(oldest_full_xid);
        let end = next_full_xid.min(full_xid + SCANNED_XID_COUNT_MAX);
        while full_xid < end && self.full_xids.len() < RETAINED_XID_COUNT_MAX {
            self.full_xids
                .extend(is_in_progress(full_xid).then_some(full_xid));
            full_xid += 1;
        }
        self.first_unscanned_full_xid = full_xid;
    }
}
