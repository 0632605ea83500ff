//! Processes, locks, settings and files. `v15/server.rs` documents each item.

#![allow(clippy::missing_safety_doc)]

use super::generated::*;
use std::ffi::{c_char, c_int};

pub use super::generated::{GetNewRelFileNumber as allocate_file_number, pqsignal_be as pqsignal};

pub const EMIT_MESSAGE_OIDS: [Oid; 2] = [
    F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_TEXT_BOOL,
    F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_BYTEA_BOOL,
];
pub const RANDOM_UUID_OIDS: [Oid; 2] = [F_GEN_RANDOM_UUID, F_UUIDV4];
pub const NOTIFY_SEGMENT_NAME_LENGTH: usize = 15;
pub const READ_CRITICAL_SECTION_COUNT: u32 = 1;

pub fn create_module_magic(abi_extra: [c_char; 32]) -> Pg_magic_struct {
    Pg_magic_struct {
        len: size_of::<Pg_magic_struct>() as c_int,
        abi_fields: Pg_abi_values {
            version: PG_MAJORVERSION_NUM as c_int * 100,
            funcmaxargs: FUNC_MAX_ARGS as c_int,
            indexmaxkeys: INDEX_MAX_KEYS as c_int,
            namedatalen: NAMEDATALEN as c_int,
            float8byval: FLOAT8PASSBYVAL as c_int,
            abi_extra,
        },
        name: c"bunting".as_ptr(),
        version: std::ptr::null(),
    }
}

#[inline]
pub unsafe fn get_backend_number() -> u32 {
    unsafe { MyProcNumber as u32 }
}

#[inline]
pub unsafe fn get_client_socket() -> Option<c_int> {
    unsafe { Some(MyClientSocket.as_ref()?.sock) }
}

#[inline]
pub unsafe fn get_local_transaction_id() -> LocalTransactionId {
    unsafe { (*MyProc).vxid.lxid }
}

#[inline]
pub fn split_virtual_transaction_id(id: &VirtualTransactionId) -> (u32, LocalTransactionId) {
    (id.procNumber as u32, id.localTransactionId)
}

#[inline]
pub unsafe fn holds_lock(tag: &LOCKTAG, mode: u32) -> bool {
    unsafe { LockHeldByMe(tag, mode as LOCKMODE, false) }
}

/// Allocates the result in the current memory context.
#[inline]
pub unsafe fn list_settings<'a>() -> &'a [*mut config_generic] {
    let mut count = 0;
    unsafe { std::slice::from_raw_parts(get_guc_variables(&mut count), count as usize) }
}

/// The settings are in a hash table.
#[inline]
pub unsafe fn sort_settings() {}

/// The settings with a source other than the default are in a list.
#[inline]
pub unsafe fn clear_setting_sources(setting: *mut config_generic) {
    unsafe {
        if (*setting).source != PGC_S_DEFAULT {
            let dlist_node { prev, next } = (*setting).nondef_link;
            ((*prev).next, (*next).prev) = (next, prev);
        }
        ((*setting).source, (*setting).reset_source) = (PGC_S_DEFAULT, PGC_S_DEFAULT);
    }
}

/// The storage manager holds interrupts once.
#[inline]
pub unsafe fn is_write_interruptible() -> bool {
    unsafe { InterruptHoldoffCount <= 1 && CritSectionCount == 0 }
}

/// For a read into a buffer, the asynchronous I/O layer holds interrupts once more, and enters a
/// critical section.
#[inline]
pub unsafe fn is_read_interruptible() -> bool {
    unsafe { InterruptHoldoffCount == 2 && CritSectionCount == 1 || is_write_interruptible() }
}

#[inline]
pub fn locate_file(database: Oid, file_number: Oid) -> RelFileLocator {
    RelFileLocator {
        spcOid: crate::get_tablespace(database),
        dbOid: database,
        relNumber: file_number,
    }
}

#[inline]
pub fn get_buffer_file(tag: &BufferTag) -> (Oid, Oid) {
    (tag.dbOid, tag.relNumber)
}

#[inline]
pub unsafe fn get_relation_file(relation: Relation) -> (Oid, Oid) {
    let file = unsafe { (*relation).rd_locator };
    (file.dbOid, file.relNumber)
}

#[inline]
pub fn set_relation_file(relation: &mut RelationData, file: RelFileLocator) {
    relation.rd_locator = file;
}

#[inline]
pub fn create_buffer_tag(file: RelFileLocator, fork: ForkNumber, block: BlockNumber) -> BufferTag {
    BufferTag {
        spcOid: file.spcOid,
        dbOid: file.dbOid,
        relNumber: file.relNumber,
        forkNum: fork,
        blockNum: block,
    }
}

#[inline]
pub unsafe fn can_execute_function(role: Oid, function: Oid) -> bool {
    unsafe {
        object_aclcheck(ProcedureRelationId, function, role, ACL_EXECUTE.into()) == ACLCHECK_OK
    }
}

/// Only a member can grant a role.
pub use super::generated::is_member_of_role as can_join_role;
