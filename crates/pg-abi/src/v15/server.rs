//! Processes, locks, settings and files, behind the same names as in the other major versions.
//!
//! Each unsafe function must run in a process of the server.

#![allow(clippy::missing_safety_doc)]

use super::generated::*;
use std::ffi::{c_char, c_int};

pub use super::generated::{
    GetNewRelFileNode as allocate_file_number, RelFileNode as RelFileLocator,
    ShmemVariableCache as TransamVariables, smgrcloseall as smgrdestroyall,
};

/// The two overloads of `pg_logical_emit_message`.
pub const EMIT_MESSAGE_OIDS: [Oid; 2] = [
    F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_TEXT,
    F_PG_LOGICAL_EMIT_MESSAGE_BOOL_TEXT_BYTEA,
];
/// The functions that return a UUID of version 4.
pub const RANDOM_UUID_OIDS: [Oid; 1] = [F_GEN_RANDOM_UUID];
/// The least length of a file name in `pg_notify`.
pub const NOTIFY_SEGMENT_NAME_LENGTH: usize = 4;
/// The critical sections that the server itself enters around a read into a buffer.
pub const READ_CRITICAL_SECTION_COUNT: u32 = 0;

pub fn create_module_magic(abi_extra: [c_char; 32]) -> Pg_magic_struct {
    Pg_magic_struct {
        len: size_of::<Pg_magic_struct>() as c_int,
        version: PG_MAJORVERSION_NUM as c_int * 100,
        funcmaxargs: FUNC_MAX_ARGS as c_int,
        indexmaxkeys: INDEX_MAX_KEYS as c_int,
        namedatalen: NAMEDATALEN as c_int,
        float8byval: FLOAT8PASSBYVAL as c_int,
        abi_extra,
    }
}

/// Returns the number that names this backend's temporary relations. No other backend has it.
#[inline]
pub unsafe fn get_backend_number() -> u32 {
    unsafe { MyBackendId as u32 }
}

/// Returns the socket that the postmaster accepted for this process.
#[inline]
pub unsafe fn get_client_socket() -> Option<c_int> {
    unsafe { Some(MyProcPort.as_ref()?.sock) }
}

#[inline]
pub unsafe fn get_local_transaction_id() -> LocalTransactionId {
    unsafe { (*MyProc).lxid }
}

/// Returns the backend number and the local transaction ID.
#[inline]
pub fn split_virtual_transaction_id(id: &VirtualTransactionId) -> (u32, LocalTransactionId) {
    (id.backendId as u32, id.localTransactionId)
}

#[inline]
pub unsafe fn holds_lock(tag: &LOCKTAG, mode: u32) -> bool {
    unsafe { LockHeldByMe(tag, mode as LOCKMODE) }
}

/// The result is valid until a setting is added.
#[inline]
pub unsafe fn list_settings<'a>() -> &'a [*mut config_generic] {
    unsafe { std::slice::from_raw_parts(get_guc_variables(), GetNumConfigOptions() as usize) }
}

/// Restores the order in which the server searches the settings, after a name has changed.
#[inline]
pub unsafe fn sort_settings() {
    let list_characters = |setting: &*mut config_generic| {
        let name = unsafe { std::ffi::CStr::from_ptr((**setting).name) };
        (name.to_bytes().iter()).map(|byte| byte.to_ascii_lowercase() as c_char)
    };
    unsafe { std::slice::from_raw_parts_mut(get_guc_variables(), GetNumConfigOptions() as usize) }
        .sort_by(|left, right| list_characters(left).cmp(list_characters(right)));
}

/// Lets any source replace the setting's value, and its value for `RESET`.
#[inline]
pub unsafe fn clear_setting_sources(setting: *mut config_generic) {
    unsafe { ((*setting).source, (*setting).reset_source) = (PGC_S_DEFAULT, PGC_S_DEFAULT) }
}

/// Inside a write to a relation file, whether the storage manager's caller could process interrupts.
/// Each lightweight lock counts in `InterruptHoldoffCount`.
#[inline]
pub unsafe fn is_write_interruptible() -> bool {
    unsafe { InterruptHoldoffCount == 0 && CritSectionCount == 0 }
}

pub use is_write_interruptible as is_read_interruptible;

#[inline]
pub fn locate_file(database: Oid, file_number: Oid) -> RelFileLocator {
    RelFileLocator {
        spcNode: crate::get_tablespace(database),
        dbNode: database,
        relNode: file_number,
    }
}

/// Returns the database and the file number.
#[inline]
pub fn get_buffer_file(tag: &BufferTag) -> (Oid, Oid) {
    (tag.rnode.dbNode, tag.rnode.relNode)
}

/// Returns the database and the file number of an open relation.
#[inline]
pub unsafe fn get_relation_file(relation: Relation) -> (Oid, Oid) {
    unsafe { ((*relation).rd_node.dbNode, (*relation).rd_node.relNode) }
}

#[inline]
pub fn set_relation_file(relation: &mut RelationData, file: RelFileLocator) {
    relation.rd_node = file;
}

#[inline]
pub fn create_buffer_tag(file: RelFileLocator, fork: ForkNumber, block: BlockNumber) -> BufferTag {
    BufferTag {
        rnode: file,
        forkNum: fork,
        blockNum: block,
    }
}

#[inline]
pub unsafe fn can_execute_function(role: Oid, function: Oid) -> bool {
    unsafe { pg_proc_aclcheck(function, role, ACL_EXECUTE) == ACLCHECK_OK }
}

/// Whether `member` belongs to `role`, or can grant it to itself.
#[inline]
pub unsafe fn can_join_role(member: Oid, role: Oid) -> bool {
    unsafe { is_member_of_role(member, role) || has_createrole_privilege(member) }
}
