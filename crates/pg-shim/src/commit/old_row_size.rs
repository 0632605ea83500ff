//! Fails an update or delete whose record would not fit in a frame, which would stop the compute.
//!
//! With `wal_level = logical` and `REPLICA IDENTITY FULL`, `heap_update` and `heap_delete` log the old
//! row with its TOAST values, as they are stored. No hook precedes them, so two entries of the heap's
//! `TableAmRoutine` are replaced in place: PostgreSQL recognizes a heap by that structure's address.

use super::record_size::VARIABLE_BYTES_MAX;
use crate::abi::*;
use crate::report::{Level, Report};
use std::{ffi::CStr, mem::offset_of, sync::OnceLock};

/// The first byte of a TOAST pointer, which one byte for its tag and a `varatt_external` follow.
const EXTERNAL_HEADER: u8 = 1;
/// The upper bits of `va_extinfo` name the compression method.
const STORED_SIZE_MASK: u32 = (1 << 30) - 1;
const REPLICA_IDENTITY_FULL: u8 = b'f';
const PERMANENT_RELATION: u8 = b'p';
const REQUIRED: &str = "a table access method must have this routine";

const OVERSIZED_ROW: Report = Report {
    level: Level::Error,
    sqlstate: *b"54000",
    message: c"REPLICA IDENTITY FULL would log an old row of more than 248 MiB",
    hint: c"Give the table a primary key, and run ALTER TABLE ... REPLICA IDENTITY DEFAULT.",
};

/// The original routines, if this process has replaced them.
static HEAP: OnceLock<Option<TableAmRoutine>> = OnceLock::new();

/// # Safety
///
/// Must run in a transaction.
#[inline]
pub unsafe fn install_row_size_checks() {
    // SAFETY: as for this function.
    HEAP.get_or_init(|| unsafe { replace_routines() });
}

#[cold]
unsafe fn replace_routines() -> Option<TableAmRoutine> {
    // SAFETY: the setting exists, and `pg_class` is a heap that is always in the relation cache, so no
    // call raises an error. The process has one thread.
    unsafe {
        if CStr::from_ptr(GetConfigOption(c"wal_level".as_ptr(), false, false)) != c"logical" {
            return None;
        }
        let catalog = RelationIdGetRelation(RelationRelationId);
        let routines = (*catalog).rd_tableam.cast_mut();
        RelationClose(catalog);
        crate::constants::modify_constant(routines, || {
            let original = routines.read();
            (*routines).tuple_delete = Some(delete_row);
            (*routines).tuple_update = Some(update_row);
            original
        })
    }
}

/// Returns the original routines.
unsafe fn check_old_row(relation: Relation, tid: ItemPointer) -> &'static TableAmRoutine {
    let heap = HEAP.get().and_then(Option::as_ref);
    let heap = heap.expect("the original routines must be saved");
    // SAFETY: the arguments are PostgreSQL's, and a slot's arrays have an element for each attribute.
    unsafe {
        let class = &*(*relation).rd_rel;
        if class.relreplident as u8 != REPLICA_IDENTITY_FULL
            || class.relpersistence as u8 != PERMANENT_RELATION
            || class.reltoastrelid == 0
        {
            return heap;
        }
        let operations = heap.slot_callbacks.expect(REQUIRED)(relation);
        let slot = MakeSingleTupleTableSlot((*relation).rd_att, operations);
        let mut snapshot: SnapshotData = std::mem::zeroed();
        snapshot.snapshot_type = SNAPSHOT_ANY;
        let mut byte_count = 0;
        if heap.tuple_fetch_row_version.expect(REQUIRED)(relation, tid, &mut snapshot, slot) {
            let attributes = list_attributes((*relation).rd_att);
            slot_getsomeattrs_int(slot, attributes.len() as i32);
            for (index, attribute) in attributes.iter().enumerate() {
                if attribute.attlen == -1 && !*(*slot).tts_isnull.add(index) {
                    byte_count += count_external_bytes(*(*slot).tts_values.add(index));
                }
            }
        }
        ExecDropSingleTupleTableSlot(slot);
        if byte_count > VARIABLE_BYTES_MAX {
            OVERSIZED_ROW.raise_error();
        }
    }
    heap
}

/// `value` is a variable-length value of a stored row.
unsafe fn count_external_bytes(value: Datum) -> usize {
    let header = std::ptr::with_exposed_provenance::<u8>(value);
    // SAFETY: as for this function. A TOAST pointer is not aligned.
    unsafe {
        if *header != EXTERNAL_HEADER {
            return 0;
        }
        let field = header.add(2 + offset_of!(varatt_external, va_extinfo));
        (field.cast::<u32>().read_unaligned() & STORED_SIZE_MASK) as usize
    }
}

unsafe extern "C" fn delete_row(
    relation: Relation,
    tid: ItemPointer,
    command: CommandId,
    snapshot: Snapshot,
    crosscheck: Snapshot,
    waits: bool,
    failure: *mut TM_FailureData,
    is_move: bool,
) -> TM_Result {
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        let delete = check_old_row(relation, tid).tuple_delete.expect(REQUIRED);
        delete(
            relation, tid, command, snapshot, crosscheck, waits, failure, is_move,
        )
    }
}

unsafe extern "C" fn update_row(
    relation: Relation,
    tid: ItemPointer,
    row: *mut TupleTableSlot,
    command: CommandId,
    snapshot: Snapshot,
    crosscheck: Snapshot,
    waits: bool,
    failure: *mut TM_FailureData,
    lock_mode: *mut LockTupleMode,
    #[cfg(feature = "v18")] index_updates: *mut TU_UpdateIndexes,
    #[cfg(not(feature = "v18"))] index_updates: *mut bool,
) -> TM_Result {
    // SAFETY: the arguments are PostgreSQL's.
    unsafe {
        let update = check_old_row(relation, tid).tuple_update.expect(REQUIRED);
        update(
            relation,
            tid,
            row,
            command,
            snapshot,
            crosscheck,
            waits,
            failure,
            lock_mode,
            index_updates,
        )
    }
}
