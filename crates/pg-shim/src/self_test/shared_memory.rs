//! Checks of the structures that the server's processes share.

use super::Outcome;
use crate::abi::*;
use std::{ffi::CStr, mem, slice};

/// The fields of a lock wait and of a commit wait lie between `roleId` and `fpLocalTransactionId`.
pub unsafe fn check_process_entry() -> Outcome {
    // SAFETY: a backend has a `PGPROC`. A latch may be set at any time.
    unsafe {
        check!((*MyProc).pid == MyProcPid);
        check!((*MyProc).roleId == GetSessionUserId());
        let local_id = get_local_transaction_id();
        check!(local_id != 0 && (*MyProc).fpLocalTransactionId == local_id);
        check!((*MyLatch).owner_pid == MyProcPid);
        (&raw mut (*MyLatch).is_set).write_volatile(0);
        SetLatch(MyLatch);
        check!((*MyLatch).is_set == 1);
    }
    Ok(())
}

pub unsafe fn check_locks() -> Outcome {
    // SAFETY: a transaction holds the lock on its own ID, so that lock stays in shared memory.
    unsafe {
        let xid = GetTopTransactionId();
        let tag = LOCKTAG {
            locktag_field1: xid,
            locktag_type: LOCKTAG_TRANSACTION as u8,
            locktag_lockmethodid: DEFAULT_LOCKMETHOD as u8,
            ..mem::zeroed()
        };
        check!(holds_lock(&tag, ExclusiveLock));
        check!(CStr::from_ptr(GetLockNameFromTagType(LOCKTAG_TUPLE as u16)) == c"tuple");
    }
    Ok(())
}

pub unsafe fn check_running_transactions() -> Outcome {
    // SAFETY: the result is this process's own copy. The call returns with two locks held, and the
    // backend holds no other.
    unsafe {
        let xid = GetTopTransactionId();
        let running = *GetRunningTransactionData();
        let next_xid = (*TransamVariables).nextXid.value as u32;
        LWLockReleaseAll();
        check!(running.nextXid == next_xid);
        check!(running.subxid_status == SUBXIDS_IN_ARRAY);
        let xids = slice::from_raw_parts(running.xids, running.xcnt as usize);
        check!(xids.contains(&xid) && xids.contains(&running.oldestRunningXid));
    }
    Ok(())
}

pub unsafe fn check_buffer_descriptors() -> Outcome {
    // SAFETY: `pg_attribute` has more than two blocks, and a pinned buffer keeps its tag.
    unsafe {
        let get_descriptor = |buffer: Buffer| {
            BufferDescriptors
                .add(buffer as usize - 1)
                .read_volatile()
                .bufferdesc
        };
        check!(get_descriptor(NBuffers).buf_id == NBuffers - 1);
        let relation = RelationIdGetRelation(AttributeRelationId);
        let buffer = ReadBuffer(relation, 2);
        let BufferDesc { tag, state, .. } = get_descriptor(buffer);
        let file = get_relation_file(relation);
        let attribute = list_attributes((*relation).rd_att)[1];
        ReleaseBuffer(buffer);
        RelationClose(relation);
        check!(get_buffer_file(&tag) == file && file.0 == MyDatabaseId);
        check!(attribute.attnum == 2 && attribute.attlen == NAMEDATALEN as i16);
        check!(tag.forkNum == MAIN_FORKNUM && tag.blockNum == 2);
        check!(state.value & BM_VALID != 0 && state.value & BM_TAG_VALID != 0);
    }
    Ok(())
}
