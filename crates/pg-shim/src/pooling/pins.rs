//! Finds the state that cannot move to another backend.

use super::run_transaction;
use crate::abi::*;
use std::{
    cell::Cell,
    ffi::{CStr, c_void},
    mem, ptr, slice,
};

unsafe extern "C" {
    fn AtEOXact_HashTables(is_commit: bool);
}

thread_local! {
    static IS_PINNED_PERMANENTLY: Cell<bool> = const { Cell::new(false) };
    static MAY_LISTEN: Cell<bool> = const { Cell::new(false) };
    static HAS_CREATED_FUNCTION: Cell<bool> = const { Cell::new(false) };
    static NEXT_SEED_HOOK: Cell<GucRealAssignHook> = const { Cell::new(None) };
    /// `None` after a write, which may have created or dropped one.
    static HAS_TEMPORARY_OBJECTS: Cell<Option<bool>> = const { Cell::new(Some(false)) };
}

/// For state that the shim can neither read nor remove.
pub fn pin_permanently() {
    IS_PINNED_PERMANENTLY.set(true);
}

/// The generator keeps its seed when `SET LOCAL` or a function's `SET` clause ends.
///
/// # Safety
///
/// Must run once in a backend.
pub unsafe fn install_seed_hook() {
    // SAFETY: `seed` is a setting of type real.
    unsafe {
        for &setting in list_settings() {
            if CStr::from_ptr((*setting).name) == c"seed" {
                let hook = &mut (*setting.cast::<config_real>()).assign_hook;
                NEXT_SEED_HOOK.set(hook.replace(assign_seed));
            }
        }
    }
}

unsafe extern "C" fn assign_seed(value: f64, extra: *mut c_void) {
    pin_permanently();
    if let Some(hook) = NEXT_SEED_HOOK.get() {
        // SAFETY: the arguments are PostgreSQL's.
        unsafe { hook(value, extra) }
    }
}

/// `CREATE FUNCTION` compiles without a call, so `functions` cannot invalidate the result.
pub fn has_created_function() -> bool {
    HAS_CREATED_FUNCTION.get()
}

pub fn record_write() {
    HAS_TEMPORARY_OBJECTS.set(None);
}

/// # Safety
///
/// `tree` must be the parse tree of a utility command.
pub unsafe fn record_command(tree: *const Node) {
    // SAFETY: a node starts with its tag.
    unsafe {
        match (*tree).type_ {
            T_ListenStmt => MAY_LISTEN.set(true),
            T_CreateFunctionStmt => HAS_CREATED_FUNCTION.set(true),
            _ => {}
        }
    }
}

/// # Safety
///
/// Must run inside `run_guarded`, outside a transaction.
pub unsafe fn is_pinned() -> bool {
    // SAFETY: as for this function.
    unsafe {
        IS_PINNED_PERMANENTLY.get()
            || holds_session_lock()
            || has_held_cursor()
            || is_listening()
            || has_temporary_slot()
            || has_temporary_objects()
    }
}

/// Only a cursor `WITH HOLD` outlasts its transaction.
///
/// `ThereAreNoReadyPortals` does not end its scan when it finds one. The next commit would warn the client of
/// that scan, and PostgreSQL raises an error at 100 open scans.
unsafe fn has_held_cursor() -> bool {
    // SAFETY: the caller is outside a transaction, so no other scan of a hash table is open.
    unsafe {
        let has_cursor = !ThereAreNoReadyPortals();
        AtEOXact_HashTables(false);
        has_cursor
    }
}

/// Outside a transaction, a process holds only session locks, and no other process changes its lists.
unsafe fn holds_session_lock() -> bool {
    // SAFETY: in each version, a list's head is two links, which point to the head if the list is empty.
    unsafe {
        let heads = (*MyProc).myProcLocks.iter();
        (heads.map(|head| ptr::from_ref(head).cast::<dlist_node>()))
            .any(|head| !ptr::eq((*head).next, head))
    }
}

/// Only `pg_listening_channels` exposes the list. It reads no catalog.
unsafe fn is_listening() -> bool {
    if !MAY_LISTEN.get() {
        return false;
    }
    // SAFETY: this is the calling convention of a function that returns one row for each call.
    unsafe {
        let mut function: FmgrInfo = mem::zeroed();
        fmgr_info(F_PG_LISTENING_CHANNELS, &mut function);
        let mut result = ReturnSetInfo {
            type_: T_ReturnSetInfo,
            econtext: CreateStandaloneExprContext(),
            ..mem::zeroed()
        };
        let mut call = FunctionCallInfoBaseData {
            flinfo: &mut function,
            resultinfo: (&raw mut result).cast(),
            ..mem::zeroed()
        };
        function
            .fn_addr
            .expect("a built-in function has an address")(&mut call);
        FreeExprContext(result.econtext, true);
        MAY_LISTEN.set(result.isDone != ExprEndResult);
    }
    MAY_LISTEN.get()
}

unsafe fn has_temporary_slot() -> bool {
    // SAFETY: the array has that many slots, and only this process stores its own ID in one.
    unsafe {
        !ReplicationSlotCtl.is_null() && {
            let first = (&raw const (*ReplicationSlotCtl).replication_slots).cast();
            let slots: &[ReplicationSlot] =
                slice::from_raw_parts(first, max_replication_slots as _);
            (slots.iter()).any(|slot| slot.in_use && slot.active_pid == MyProcPid)
        }
    }
}

/// Each temporary object depends on the backend's temporary schema, which outlasts them.
unsafe fn has_temporary_objects() -> bool {
    // SAFETY: the caller is outside a transaction.
    let has_objects = HAS_TEMPORARY_OBJECTS.get().unwrap_or_else(|| unsafe {
        let mut schema = 0;
        GetTempNamespaceState(&mut schema, &mut 0);
        schema != 0
            && run_transaction(|| crate::collations::has_dependents(NamespaceRelationId, schema))
    });
    HAS_TEMPORARY_OBJECTS.set(Some(has_objects));
    has_objects
}
