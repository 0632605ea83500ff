//! Refuses the functions of an extension whose data a newer package than this host's may have written, as after a
//! move. An older library may misread its values and indexes. A newer one must support older versions.
//!
//! **Invariant:** the log has a package's version before anything that its functions compute. No rollback removes
//! that record, since index entries outlast one too.

use super::packages::{NameField, Verdict, compare_package};
use crate::abi::{self, Node, Oid};
use crate::report::{Level, Report};
use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    ffi::{CStr, c_int},
    path::{Path, PathBuf},
    ptr::null_mut,
};

const OUTDATED_PACKAGE: Report = Report {
    level: Level::Error,
    sqlstate: *b"55000",
    message: c"an extension that this statement uses, or its data, is newer than its package on this compute host",
    hint: c"Move the compute back, or upgrade the package.",
};
const UNRECORDABLE_PACKAGE: Report = Report {
    level: Level::Error,
    sqlstate: *b"55000",
    message: c"an extension's name and the version of its package have more than 62 bytes",
    hint: c"Run ALTER EXTENSION ... UPDATE.",
};

/// Bounds the memory of a session that keeps creating functions.
const CHECKED_FUNCTION_COUNT_MAX: usize = 1 << 16;

thread_local! {
    static CHECKED_FUNCTIONS: RefCell<BTreeSet<Oid>> = const { RefCell::new(BTreeSet::new()) };
    static CHECKED_EXTENSIONS: RefCell<BTreeSet<Oid>> = const { RefCell::new(BTreeSet::new()) };
    /// On a replica, the count as of those checks.
    static INVALIDATION_COUNT: Cell<u64> = const { Cell::new(0) };
    /// Their packages could not be recorded in parallel mode, which an index build uses.
    static DEFERRED_EXTENSIONS: RefCell<BTreeSet<Oid>> = const { RefCell::new(BTreeSet::new()) };
}

/// A `needs_fmgr_hook` that never asks for `fmgr_hook`. Types and indexes also work through functions.
pub unsafe extern "C" fn check_function_version(oid: Oid) -> bool {
    // SAFETY: the catalogs are read only in a transaction.
    unsafe {
        if oid < abi::FirstNormalObjectId || !abi::IsTransactionState() {
            return false;
        }
        crate::pooling::record_function_lookup(oid);
        // A replica's writer can run on a host with another package.
        let count =
            crate::replica::get_follower().map(|_| crate::replica::get_invalidation_count());
        if count.is_some_and(|count| INVALIDATION_COUNT.replace(count) != count) {
            CHECKED_FUNCTIONS.take();
            CHECKED_EXTENSIONS.take();
        } else if CHECKED_FUNCTIONS.with_borrow(BTreeSet::len) >= CHECKED_FUNCTION_COUNT_MAX {
            CHECKED_FUNCTIONS.take();
        }
        if !CHECKED_FUNCTIONS.with_borrow(|oids| oids.contains(&oid)) {
            let extension = abi::getExtensionOfObject(abi::ProcedureRelationId, oid);
            if extension == 0 || check_extension(extension) {
                CHECKED_FUNCTIONS.with_borrow_mut(|oids| oids.insert(oid));
            }
        }
    }
    false
}

/// Must follow each utility command.
///
/// # Safety
///
/// May raise a PostgreSQL error.
pub unsafe fn record_deferred_packages() {
    // SAFETY: the catalogs are read only in a transaction.
    unsafe {
        while abi::IsTransactionState()
            && !abi::IsInParallelMode()
            && let Some(oid) = DEFERRED_EXTENSIONS.with_borrow_mut(BTreeSet::pop_first)
        {
            check_extension(oid);
        }
    }
}

/// Lowers the record to this host's package if `statement` is an `ALTER EXTENSION ... UPDATE TO` the installed version.
///
/// # Safety
///
/// `statement` must be a `CREATE EXTENSION` or an `ALTER EXTENSION` that has just run. May raise a PostgreSQL error.
pub unsafe fn reset_recorded_package(statement: *const Node) {
    // SAFETY: as for this function.
    unsafe {
        let update = statement.cast::<abi::AlterExtensionStmt>();
        if (*statement).type_ == abi::T_AlterExtensionStmt && !(*update).options.is_null() {
            let oid = abi::get_extension_oid((*update).extname, false);
            abi::CommandCounterIncrement();
            if read_extension(oid).is_some_and(|(_, is_committed)| is_committed) {
                write_name_field(oid, |field| {
                    let length = field.iter().take_while(|&&byte| byte != 0).count();
                    field[length..].fill(0);
                });
                // Sessions that have checked this host's package keep using it.
                CHECKED_EXTENSIONS.with_borrow_mut(|oids| oids.remove(&oid));
                check_extension(oid);
            }
        }
    }
}

/// Returns whether this process needs no further check of the extension `oid`.
unsafe fn check_extension(oid: Oid) -> bool {
    if CHECKED_EXTENSIONS.with_borrow(|oids| oids.contains(&oid)) {
        return true;
    }
    // SAFETY: the caller is in a transaction.
    unsafe {
        let Some((verdict, is_committed)) = read_extension(oid) else {
            return false;
        };
        match verdict {
            Verdict::Supported => {}
            Verdict::Outdated => OUTDATED_PACKAGE.raise_error(),
            // The row that logical decoding sees can be a former one.
            _ if abi::HistoricSnapshotActive() => return false,
            _ if abi::RecoveryInProgress() => {}
            _ if std::env::var_os(commit_channel::READ_ONLY_VARIABLE).is_some() => {}
            _ if abi::IsInParallelMode() => {
                DEFERRED_EXTENSIONS.with_borrow_mut(|oids| oids.insert(oid));
                return false;
            }
            Verdict::Unrecordable if is_committed => UNRECORDABLE_PACKAGE.raise_error(),
            Verdict::Unrecordable => {}
            Verdict::Unrecorded(value) => write_name_field(oid, |field| *field = value),
        }
        // A rollback of `ALTER EXTENSION ... UPDATE` brings back a row that may lack the record.
        if is_committed {
            CHECKED_EXTENSIONS.with_borrow_mut(|oids| oids.insert(oid));
        }
        is_committed
    }
}

unsafe fn build_key(oid: Oid) -> abi::ScanKeyData {
    // SAFETY: `ScanKeyInit` sets the key.
    unsafe {
        let (mut key, strategy) = (std::mem::zeroed(), abi::BTEqualStrategyNumber as _);
        let column = abi::Anum_pg_extension_oid as _;
        abi::ScanKeyInit(&mut key, column, strategy, abi::F_OIDEQ, oid as _);
        key
    }
}

/// Returns the verdict on the extension `oid`, and whether another transaction than this one has written its row.
unsafe fn read_extension(oid: Oid) -> Option<(Verdict, bool)> {
    // SAFETY: the caller is in a transaction. No column that is read can be null.
    unsafe {
        let (lock, index) = (abi::AccessShareLock as c_int, abi::ExtensionOidIndexId);
        let (catalog, mut key) = (
            abi::table_open(abi::ExtensionRelationId, lock),
            build_key(oid),
        );
        let scan = abi::systable_beginscan(catalog, index, true, null_mut(), 1, &mut key);
        let result = abi::systable_getnext(scan).as_mut().map(|row| {
            let columns = [
                abi::Anum_pg_extension_extname as c_int,
                abi::Anum_pg_extension_extversion as c_int,
                abi::MinTransactionIdAttributeNumber,
            ];
            let [field, version, xmin] = columns
                .map(|column| abi::SPI_getbinval(row, (*catalog).rd_att, column, &mut false));
            let version = CStr::from_ptr(abi::text_to_cstring(version as _));
            let version = version.to_str().unwrap_or_default();
            let field = *(field as *const NameField);
            let verdict = compare_package(&list_control_directories(), &field, version);
            (
                verdict,
                !abi::TransactionIdIsCurrentTransactionId(xmin as _),
            )
        });
        abi::systable_endscan(scan);
        abi::table_close(catalog, lock);
        result
    }
}

/// Changes the row in place, which needs no transaction ID, is no DDL, and leaves its index entries valid.
/// Assumes a build without assertions, one of which limits such updates to other catalogs.
unsafe fn write_name_field(oid: Oid, change_field: impl FnOnce(&mut NameField)) {
    // SAFETY: the caller is in a transaction. `row` is a copy, into which the datum of a name points.
    unsafe {
        let (lock, index) = (abi::RowExclusiveLock as c_int, abi::ExtensionOidIndexId);
        let (catalog, key) = (
            abi::table_open(abi::ExtensionRelationId, lock),
            build_key(oid),
        );
        let (mut row, mut state) = (null_mut(), null_mut());
        abi::systable_inplace_update_begin(
            catalog,
            index,
            true,
            null_mut(),
            1,
            &key,
            &mut row,
            &mut state,
        );
        if !row.is_null() {
            let column = abi::Anum_pg_extension_extname as c_int;
            let field = abi::SPI_getbinval(row, (*catalog).rd_att, column, &mut false);
            change_field(&mut *(field as *mut NameField));
            abi::systable_inplace_update_finish(state, row);
        }
        abi::table_close(catalog, lock);
    }
}

/// PostgreSQL 15 has no `extension_control_path`.
unsafe fn list_control_directories() -> Vec<PathBuf> {
    // SAFETY: the buffer has the size that PostgreSQL assumes, and a setting is null or a C string.
    unsafe {
        let mut share_path = [0; abi::MAXPGPATH as usize];
        abi::get_share_path(
            (&raw const abi::my_exec_path).cast(),
            share_path.as_mut_ptr(),
        );
        let get_text = |text| CStr::from_ptr(text).to_str().unwrap_or_default();
        let setting = abi::GetConfigOption(c"extension_control_path".as_ptr(), true, false);
        let setting = (cfg!(feature = "v18") && !setting.is_null()).then(|| get_text(setting));
        let entries = setting
            .filter(|it| !it.is_empty())
            .unwrap_or("$system")
            .split(':');
        let paths = entries.map(|entry| entry.replace("$system", get_text(share_path.as_ptr())));
        paths
            .map(|path| Path::new(&path).join("extension"))
            .collect()
    }
}
