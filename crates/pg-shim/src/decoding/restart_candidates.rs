//! Lets one confirmation move a slot's restart position as far as the confirmed position permits.
//!
//! PostgreSQL proposes a restart position at each `RUNNING_XACTS` record, keeps only the first proposal, and applies
//! it at the confirmation of that record. A slot would so restart a whole batch before its confirmed position.
//! PostgreSQL applies no candidate before its record is confirmed, so the choice here cannot lose a change.

use super::shared_slots::lock_fields;
use crate::abi::*;
use std::{
    cell::{Cell, RefCell},
    collections::VecDeque,
};

type Decode = unsafe extern "C" fn(*mut LogicalDecodingContext, *mut XLogRecordBuffer);

/// The length and the type of a standby status update. The written and the flushed position follow.
const STATUS_UPDATE_HEADER: &[u8] = b"\0\0\0\x26r";

/// All zeros are no candidate.
#[derive(Clone, Copy, Default)]
struct Candidate {
    record_lsn: u64,
    restart_lsn: u64,
}

thread_local! {
    static STOCK_DECODE: Cell<Option<Decode>> = const { Cell::new(None) };
    /// The proposals of a walsender's current command that no status update has passed, in order.
    static PROPOSALS: RefCell<VecDeque<Candidate>> = const { RefCell::new(VecDeque::new()) };
}

pub fn install_hooks() {
    // SAFETY: the table has an entry for each built-in manager, and the postmaster has one thread.
    let entry = unsafe {
        &mut *(&raw mut RmgrTable)
            .cast::<RmgrData>()
            .add(RM_STANDBY_ID as usize)
    };
    STOCK_DECODE.set(entry.rm_decode.replace(decode_record));
}

/// Returns the previous candidate of the slot that this process holds. Drops `candidate` unless it is an advance.
unsafe fn replace_candidate(candidate: Candidate) -> Candidate {
    // SAFETY: the process holds a slot.
    unsafe {
        let slot = MyReplicationSlot;
        lock_fields(slot, || {
            let previous = Candidate {
                record_lsn: (*slot).candidate_restart_valid,
                restart_lsn: (*slot).candidate_restart_lsn,
            };
            let is_advance = candidate.restart_lsn > (*slot).data.restart_lsn;
            let next = if is_advance {
                candidate
            } else {
                Candidate::default()
            };
            (*slot).candidate_restart_valid = next.record_lsn;
            (*slot).candidate_restart_lsn = next.restart_lsn;
            previous
        })
    }
}

unsafe extern "C" fn decode_record(
    context: *mut LogicalDecodingContext,
    record: *mut XLogRecordBuffer,
) {
    // SAFETY: the arguments are PostgreSQL's, and a decoder holds a slot.
    unsafe {
        let previous = replace_candidate(Candidate::default());
        STOCK_DECODE.get().expect("standby records have a decoder")(context, record);
        let proposal = replace_candidate(previous);
        if proposal.record_lsn == 0 {
            return;
        }
        // An SQL function confirms all that it has decoded, or nothing.
        if !am_walsender || previous.record_lsn == 0 {
            replace_candidate(proposal);
        }
        if am_walsender {
            PROPOSALS.with_borrow_mut(|proposals| proposals.push_back(proposal));
        }
    }
}

/// Must precede PostgreSQL's handling of a consumer's `input`. An update that is split between two reads has no effect.
pub fn select_candidate(input: &[u8]) {
    if !super::is_streaming() {
        return;
    }
    let updates = input.windows(STATUS_UPDATE_HEADER.len() + 16);
    let positions =
        updates.filter_map(|it| it.strip_prefix(STATUS_UPDATE_HEADER)?.last_chunk().copied());
    let flushed_lsn = positions.map(u64::from_be_bytes).max().unwrap_or(0);
    let latest = PROPOSALS.with_borrow_mut(|proposals| {
        let count = proposals.partition_point(|it| it.record_lsn <= flushed_lsn);
        proposals.drain(..count).next_back()
    });
    if let Some(candidate) = latest {
        // SAFETY: a streaming process holds a slot.
        unsafe { replace_candidate(candidate) };
    }
}

/// Must be called between two commands.
pub fn clear_proposals() {
    // A process that exits may have destroyed the variable.
    let _ = PROPOSALS.try_with(RefCell::take);
}
