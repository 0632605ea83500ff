//! Wraps the redo of every resource manager in a replica's startup process.

use super::{catalog_changes, filter};
use crate::abi::*;
use crate::files::terminate_process;
use pg_wal::layout::{self, SEGMENT_BYTES};
use std::{
    cell::{Cell, RefCell},
    mem::offset_of,
    slice,
    sync::{OnceLock, atomic::Ordering::SeqCst},
};
use types::Lsn;

pub type Redo = unsafe extern "C" fn(*mut XLogReaderState);

const MANAGER_COUNT: usize = pg_wal::ResourceManager::ALL.len();

static STOCK_REDO: OnceLock<[Redo; MANAGER_COUNT]> = OnceLock::new();

thread_local! {
    /// The start of the oldest segment that redo has used and not removed.
    static OLDEST_SEGMENT: Cell<Option<Lsn>> = const { Cell::new(None) };
    /// The unfinished transactions with an effect that stock redo has applied, and that a new term would
    /// discard. Zero stands for the mark of `DROP DATABASE`, which may precede its transaction ID.
    static DEFERRED_XIDS: RefCell<Vec<u32>> = const { RefCell::new(Vec::new()) };
}

pub fn install_hooks() {
    // SAFETY: the table has an entry for each built-in manager, and the postmaster has no child yet.
    STOCK_REDO.get_or_init(|| {
        std::array::from_fn(|index| unsafe {
            let entry = &mut *(&raw mut RmgrTable).cast::<RmgrData>().add(index);
            let stock_redo = entry.rm_redo.replace(redo_record);
            stock_redo.expect("a built-in resource manager has a redo function")
        })
    });
}

unsafe extern "C" fn redo_record(reader: *mut XLogReaderState) {
    let follower = super::get_follower().expect("only a replica has this hook");
    // SAFETY: the reader holds a decoded record. No value with a destructor lives across redo.
    unsafe {
        let (record, end_lsn) = ((*reader).record, Lsn((*reader).EndRecPtr));
        let stock_redo = STOCK_REDO.get().expect("install_hooks has run");
        remove_replayed_segments(Lsn((*reader).ReadRecPtr));
        inspect_record(record, follower);
        follower.begin_record(end_lsn);
        let stock_redo = stock_redo[usize::from((*record).header.xl_rmid)];
        catalog_changes::track_record(record, || filter::redo_record(reader, stock_redo, follower));
        follower.finish_record(end_lsn);
    }
}

/// A replica never restarts from its directory, so it needs no segment up to a restart point.
fn remove_replayed_segments(lsn: Lsn) {
    let current = layout::get_segment_start(lsn);
    let oldest = OLDEST_SEGMENT.replace(Some(current)).unwrap_or(current);
    for start in (oldest.0..current.0).step_by(SEGMENT_BYTES as usize) {
        // A restart point may have removed it.
        let _ = rustix::fs::unlink(format!(
            "pg_wal/{}",
            layout::format_segment_name(Lsn(start))
        ));
    }
}

/// Handles the records that mean something else here than on a stock standby.
unsafe fn inspect_record(record: *mut DecodedXLogRecord, follower: &block_cache::Follower) {
    // SAFETY: the record is decoded, and each type's main data is the structure that is read.
    unsafe {
        let (header, data) = (&(*record).header, (*record).main_data);
        let (xid, info) = (
            header.xl_xid,
            u32::from(header.xl_info) & XLR_RMGR_INFO_MASK,
        );
        match u32::from(header.xl_rmid) {
            RM_XACT_ID if matches!(info & XLOG_XACT_OPMASK, XLOG_XACT_COMMIT | XLOG_XACT_ABORT) => {
                DEFERRED_XIDS.with_borrow_mut(|xids| xids.retain(|it| *it != xid));
            }
            RM_RELMAP_ID => DEFERRED_XIDS.with_borrow_mut(|xids| xids.push(xid)),
            RM_DBASE_ID => DEFERRED_XIDS.with_borrow_mut(|xids| {
                xids.retain(|it| *it != 0 || info != XLOG_DBASE_DROP);
                xids.push(xid);
            }),
            RM_HEAP_ID if info & XLOG_HEAP_OPMASK == XLOG_HEAP_INPLACE && is_drop_mark(record) => {
                DEFERRED_XIDS.with_borrow_mut(|xids| xids.push(0));
            }
            // The boot prefix always has such a record, which may list no lock.
            RM_STANDBY_ID if info == XLOG_STANDBY_LOCK && data.cast::<u32>().read() > 0 => {
                follower.may_hold_locks.store(true, SeqCst);
            }
            RM_XLOG_ID if info == XLOG_CHECKPOINT_SHUTDOWN => {
                follower.may_hold_locks.store(false, SeqCst);
                // Redo does not list an ID as running if it has seen a later one.
                let next_xid = (*data.cast::<CheckPoint>()).nextXid.value;
                if next_xid < ReadNextFullTransactionId().value
                    || DEFERRED_XIDS.with_borrow(|xids| !xids.is_empty())
                {
                    terminate_process(
                        "the replica ends, because a new writer discards replayed effects",
                    );
                }
            }
            // Replay would pause at limits above this server's. If one is really exceeded, redo fails.
            RM_XLOG_ID if info == XLOG_PARAMETER_CHANGE => {
                data.write_bytes(0, offset_of!(xl_parameter_change, wal_level));
            }
            _ => {}
        }
    }
}

/// Whether an in-place update marks a row of `pg_database` as invalid.
unsafe fn is_drop_mark(record: *mut DecodedXLogRecord) -> bool {
    // SAFETY: such a record has block 0, whose data is the new tuple's.
    unsafe {
        let block = &*(*record).blocks.as_ptr();
        let offset = offset_of!(FormData_pg_database, datconnlimit);
        block.has_data
            && get_buffer_file(&filter::create_tag(block)).0 == 0
            && slice::from_raw_parts(block.data.cast::<u8>(), block.data_len.into())
                .get(offset..offset + 4)
                == Some(&DATCONNLIMIT_INVALID_DB.to_le_bytes())
    }
}
