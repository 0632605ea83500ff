//! Refuses to use stored data under a collation whose library has another version than the catalog
//! records, as after a move to another host. PostgreSQL only warns, and its indexes then miss rows.

use crate::abi::{self, ErrorData, Node, Oid};
use crate::report::{Level, Report};
use std::{
    cell::{Cell, RefCell},
    ffi::{CStr, CString, c_char, c_int},
    ptr::null_mut,
};

const OUTDATED_COLLATION: Report = Report {
    level: Level::Error,
    sqlstate: *b"55000",
    message: c"a collation that columns or indexes use has another version on this compute host",
    hint: c"Move the compute back, or run ALTER COLLATION ... REFRESH VERSION and REINDEX in one transaction.",
};
const OUTDATED_DATABASE: Report = Report {
    level: Level::Error,
    sqlstate: *b"55000",
    message: c"the database's collation has another version on this compute host",
    hint: c"Move the compute back, or run REINDEX DATABASE and ALTER DATABASE ... REFRESH COLLATION VERSION, and reconnect.",
};

thread_local! {
    static IS_DATABASE_OUTDATED: Cell<bool> = const { Cell::new(false) };
    /// The outdated collations that this process has loaded while nothing depended on them.
    static LOADED_COLLATIONS: RefCell<Vec<Oid>> = const { RefCell::new(Vec::new()) };
    /// Not on the stack, which an error leaves without running destructors.
    static COLLATION_NAME: RefCell<CString> = RefCell::default();
}

/// PostgreSQL warns when a process connects to such a database, and before it caches such a collation.
///
/// # Safety
///
/// Must run in the log hook. May raise a PostgreSQL error.
pub unsafe fn check_message(message: *const ErrorData) {
    // SAFETY: each text of a message is null or a C string. A collation is loaded in a transaction.
    unsafe {
        let get_bytes =
            |text: *const c_char| (!text.is_null()).then(|| CStr::from_ptr(text).to_bytes());
        if (*message).elevel != abi::WARNING as c_int {
            return;
        }
        // Unlike the message, its format is never a tenant's text.
        let format = get_bytes((*message).message_id).unwrap_or_default();
        if !format.ends_with(b"version mismatch") {
            return;
        }
        if format.starts_with(b"database") {
            return IS_DATABASE_OUTDATED.set(true);
        }
        let Some(name) = get_bytes((*message).hint).and_then(store_collation_name) else {
            return;
        };
        let oid = abi::OidInputFunctionCall(abi::F_REGCOLLATIONIN, name.cast_mut(), 0, -1) as Oid;
        check_dependents(oid);
        LOADED_COLLATIONS.with_borrow_mut(|oids| oids.push(oid));
    }
}

/// Returns the qualified name in the command that `hint` recommends, valid until the next call.
fn store_collation_name(hint: &[u8]) -> Option<*const c_char> {
    const PREFIX: &[u8] = b"ALTER COLLATION ";
    const SUFFIX: &[u8] = b" REFRESH VERSION";
    let start = hint.windows(PREFIX.len()).position(|part| part == PREFIX)?;
    let end = hint
        .windows(SUFFIX.len())
        .rposition(|part| part == SUFFIX)?;
    COLLATION_NAME.set(CString::new(hint.get(start + PREFIX.len()..end)?).ok()?);
    Some(COLLATION_NAME.with_borrow(|name| name.as_ptr()))
}

/// Raises an error if any object depends on the collation `oid`.
unsafe fn check_dependents(oid: Oid) {
    // SAFETY: the caller is in a transaction, and `ScanKeyInit` sets each key.
    unsafe {
        let mut keys = [
            (abi::Anum_pg_depend_refclassid, abi::CollationRelationId),
            (abi::Anum_pg_depend_refobjid, oid),
        ]
        .map(|(column, value)| {
            let (mut key, strategy) = (std::mem::zeroed(), abi::BTEqualStrategyNumber as _);
            abi::ScanKeyInit(&mut key, column as _, strategy, abi::F_OIDEQ, value as _);
            key
        });
        let (lock, index) = (abi::AccessShareLock as c_int, abi::DependReferenceIndexId);
        let catalog = abi::table_open(abi::DependRelationId, lock);
        let scan = abi::systable_beginscan(catalog, index, true, null_mut(), 2, keys.as_mut_ptr());
        let has_dependents = !abi::systable_getnext(scan).is_null();
        abi::systable_endscan(scan);
        abi::table_close(catalog, lock);
        if has_dependents {
            OUTDATED_COLLATION.raise_error();
        }
    }
}

/// Must follow each utility command, which may have stored data in the order of a loaded collation.
///
/// # Safety
///
/// May raise a PostgreSQL error.
pub unsafe fn check_loaded_collations() {
    // SAFETY: the catalogs are read only in a transaction.
    unsafe {
        for index in 0..LOADED_COLLATIONS.with_borrow(Vec::len) {
            let oid = LOADED_COLLATIONS.with_borrow(|oids| oids[index]);
            if abi::IsTransactionState() && is_outdated(oid) {
                abi::CommandCounterIncrement();
                check_dependents(oid);
            }
        }
    }
}

/// Returns false once the collation `oid` is refreshed or dropped.
unsafe fn is_outdated(oid: Oid) -> bool {
    // SAFETY: the caller is in a transaction. A collation that was outdated has an actual version.
    unsafe {
        let (cache, mut is_null) = (abi::COLLOID as c_int, false);
        let row = abi::SearchSysCache1(cache, oid as _);
        if row.is_null() {
            return false;
        }
        let column = abi::Anum_pg_collation_collversion as _;
        let recorded = abi::SysCacheGetAttr(cache, row, column, &mut is_null);
        let actual = abi::OidFunctionCall1Coll(abi::F_PG_COLLATION_ACTUAL_VERSION, 0, oid as _);
        let get_text = |value: abi::Datum| CStr::from_ptr(abi::text_to_cstring(value as _));
        let is_outdated = !is_null && get_text(recorded) != get_text(actual);
        abi::ReleaseSysCache(row);
        is_outdated
    }
}

/// Must precede each use or creation of a relation. A promotion needs the sequences.
///
/// # Safety
///
/// Must run inside a transaction. May raise a PostgreSQL error.
pub unsafe fn check_relation(oid: Oid) {
    // SAFETY: as for this function.
    unsafe {
        if IS_DATABASE_OUTDATED.get()
            && oid >= abi::FirstNormalObjectId
            && abi::get_rel_relkind(oid) as u8 != abi::RELKIND_SEQUENCE
        {
            OUTDATED_DATABASE.raise_error();
        }
    }
}

/// Whether `statement` is the owner's refresh of a predefined collation, which the superuser owns.
///
/// # Safety
///
/// `statement` must be the parse tree of a utility command. May raise a PostgreSQL error.
pub unsafe fn is_predefined_refresh(statement: *const Node) -> bool {
    // SAFETY: as for this function.
    unsafe {
        (*statement).type_ == abi::T_AlterCollationStmt
            && abi::GetUserId() == abi::get_role_oid(crate::privileges::OWNER_ROLE.as_ptr(), true)
            && abi::get_collation_oid(
                (*statement.cast::<abi::AlterCollationStmt>()).collname,
                false,
            ) < abi::FirstNormalObjectId
    }
}
