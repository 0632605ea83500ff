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
    hint: c"Move the compute back, or stop the application, and run ALTER DATABASE ... REFRESH COLLATION VERSION and then REINDEX DATABASE.",
};

/// The catalog cache and the column of a recorded version, and the function of the actual one.
type VersionSource = (u32, u32, Oid);
const COLLATION_VERSION: VersionSource = (
    abi::COLLOID,
    abi::Anum_pg_collation_collversion,
    abi::F_PG_COLLATION_ACTUAL_VERSION,
);
const DATABASE_VERSION: VersionSource = (
    abi::DATABASEOID,
    abi::Anum_pg_database_datcollversion,
    abi::F_PG_DATABASE_COLLATION_ACTUAL_VERSION,
);

thread_local! {
    /// As of this process's connection.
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

/// Raises an error if any object may depend on the collation `oid`.
unsafe fn check_dependents(oid: Oid) {
    // SAFETY: the caller is in a transaction.
    unsafe {
        // PostgreSQL records no dependency on a pinned collation, such as `unicode`.
        if has_dependents(abi::CollationRelationId, oid) || oid < abi::FirstUnpinnedObjectId {
            OUTDATED_COLLATION.raise_error();
        }
    }
}

/// # Safety
///
/// Must run inside a transaction. May raise a PostgreSQL error.
pub unsafe fn has_dependents(catalog_oid: Oid, oid: Oid) -> bool {
    // SAFETY: as for this function, and `ScanKeyInit` sets each key.
    unsafe {
        let mut keys = [
            (abi::Anum_pg_depend_refclassid, catalog_oid),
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
        has_dependents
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
            if abi::IsTransactionState() && is_outdated(COLLATION_VERSION, oid) {
                abi::CommandCounterIncrement();
                check_dependents(oid);
            }
        }
    }
}

/// Returns false once the collation or database `oid` is refreshed or dropped.
unsafe fn is_outdated((cache, column, function): VersionSource, oid: Oid) -> bool {
    // SAFETY: the caller is in a transaction. A collation that was outdated has an actual version.
    unsafe {
        let (cache, mut is_null) = (cache as c_int, false);
        let row = abi::SearchSysCache1(cache, oid as _);
        if row.is_null() {
            return false;
        }
        let recorded = abi::SysCacheGetAttr(cache, row, column as _, &mut is_null);
        let actual = abi::OidFunctionCall1Coll(function, 0, oid as _);
        let get_text = |value: abi::Datum| CStr::from_ptr(abi::text_to_cstring(value as _));
        let is_outdated = !is_null && get_text(recorded) != get_text(actual);
        abi::ReleaseSysCache(row);
        is_outdated
    }
}

unsafe fn is_database_outdated() -> bool {
    // SAFETY: the caller is in a transaction.
    IS_DATABASE_OUTDATED.get() && unsafe { is_outdated(DATABASE_VERSION, abi::MyDatabaseId) }
}

/// Must precede each use or creation of a relation. A promotion needs the sequences.
///
/// # Safety
///
/// Must run inside a transaction. May raise a PostgreSQL error.
pub unsafe fn check_relation(oid: Oid, is_read: bool) {
    // SAFETY: as for this function.
    unsafe {
        if oid >= abi::FirstNormalObjectId
            && !(is_read && crate::service_role::is_service_session())
            && is_database_outdated()
            && abi::get_rel_relkind(oid) as u8 != abi::RELKIND_SEQUENCE
        {
            OUTDATED_DATABASE.raise_error();
        }
    }
}

/// Lets undo and diff read an instant before the database's refresh, which nobody can reindex.
///
/// # Safety
///
/// Must run in the planner's hook on `relation`. May raise a PostgreSQL error.
pub unsafe fn hide_outdated_indexes(oid: Oid, relation: *mut abi::RelOptInfo) {
    // SAFETY: as for this function.
    unsafe {
        if oid >= abi::FirstNormalObjectId && is_database_outdated() {
            (*relation).indexlist = null_mut();
            // The bounds of partitions have the order of the other version too.
            let (name, value) = (c"enable_partition_pruning".as_ptr(), c"off".as_ptr());
            abi::SetConfigOption(name, value, abi::PGC_USERSET, abi::PGC_S_SESSION);
        }
    }
}

/// Must precede each utility command, so that it stores no data under another version than the
/// recorded one. A host that has the recorded version would trust that data.
///
/// # Safety
///
/// The arguments must be those of the utility hook. May raise a PostgreSQL error.
pub unsafe fn prepare_command(statement: *const abi::PlannedStmt, text: *const c_char) {
    // SAFETY: as for this function. These commands run only in a transaction that has not failed.
    unsafe {
        let name = crate::service_role::get_command_name((*statement).utilityStmt).to_bytes();
        if name == b"REINDEX" && is_database_outdated() {
            OUTDATED_DATABASE.raise_error();
        }
        if abi::XactReadOnly || !(name.starts_with(b"CREATE") || name.starts_with(b"ALTER")) {
            return;
        }
        let start = text.add((*statement).stmt_location.max(0) as usize);
        let text = match (*statement).stmt_len {
            length @ 1.. => std::slice::from_raw_parts(start.cast(), length as usize),
            _ => CStr::from_ptr(start).to_bytes(),
        };
        const KEYWORD: &[u8] = b"collate";
        let mut words = text.split(|byte| !byte.is_ascii_alphanumeric() && *byte != b'_');
        if words.any(|word| word.eq_ignore_ascii_case(KEYWORD)) {
            crate::extensions::execute_as_superuser(|| format_refresh(text));
        }
    }
}

/// Returns a command that refreshes the unused, predefined collations that `text` names. Without it,
/// a tenant whose template is older than the host's library could not use them.
fn format_refresh(text: &[u8]) -> String {
    let text = String::from_utf8_lossy(text).to_ascii_lowercase();
    let is_separator =
        |character: char| !character.is_ascii_alphanumeric() && !"-_.@".contains(character);
    let names = Vec::from_iter(text.split(is_separator).filter(|name| !name.is_empty()));
    let (first_oid, end_oid) = (abi::FirstUnpinnedObjectId, abi::FirstNormalObjectId);
    format!(
        "UPDATE pg_collation SET collversion = pg_collation_actual_version(oid)
        WHERE oid >= {first_oid} AND oid < {end_oid}
        AND CASE WHEN lower(collname) = ANY (string_to_array('{}' COLLATE \"C\", ' '))
            THEN collversion <> pg_collation_actual_version(oid) END
        AND NOT EXISTS (SELECT FROM pg_depend WHERE refclassid = 'pg_collation'::regclass AND refobjid = oid)",
        names.join(" ")
    )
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
