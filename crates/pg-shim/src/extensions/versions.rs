//! Refuses the functions of an extension whose version is newer than this host's package, as after a
//! move. An older library may misread its values and indexes. A newer one must support older versions.

use crate::abi::{self, Oid};
use crate::report::{Level, Report};
use std::{
    cell::{Cell, RefCell},
    ffi::{CStr, c_int},
    fs,
    path::Path,
    ptr::null_mut,
};

const OUTDATED_PACKAGE: Report = Report {
    level: Level::Error,
    sqlstate: *b"55000",
    message: c"an extension that this statement uses is newer than its package on this compute host",
    hint: c"Compare the versions in pg_available_extensions. Move the compute back, or upgrade the package and restart the compute.",
};

thread_local! {
    static HAS_READ_CATALOG: Cell<bool> = const { Cell::new(false) };
    /// An extension that is created or updated later has a version that this host supports.
    static UNSUPPORTED_EXTENSIONS: RefCell<Vec<Oid>> = const { RefCell::new(Vec::new()) };
}

/// A `needs_fmgr_hook` that never asks for `fmgr_hook`. Types and indexes also work through functions.
pub unsafe extern "C" fn check_function_version(oid: Oid) -> bool {
    // SAFETY: the catalogs are read only in a transaction.
    unsafe {
        if oid < abi::FirstNormalObjectId || !abi::IsTransactionState() {
            return false;
        }
        crate::pooling::record_function_lookup(oid);
        if !HAS_READ_CATALOG.get() {
            record_unsupported_extensions();
            HAS_READ_CATALOG.set(true);
        }
        if !UNSUPPORTED_EXTENSIONS.with_borrow(Vec::is_empty) {
            let extension = abi::getExtensionOfObject(abi::ProcedureRelationId, oid);
            if UNSUPPORTED_EXTENSIONS.with_borrow(|oids| oids.contains(&extension)) {
                OUTDATED_PACKAGE.raise_error();
            }
        }
    }
    false
}

unsafe fn record_unsupported_extensions() {
    // SAFETY: the caller is in a transaction. No column that is read can be null.
    unsafe {
        let mut share_path = [0; abi::MAXPGPATH as usize];
        abi::get_share_path(
            (&raw const abi::my_exec_path).cast(),
            share_path.as_mut_ptr(),
        );
        let get_text = |text| CStr::from_ptr(text).to_str().unwrap_or_default();
        let lock = abi::AccessShareLock as c_int;
        let catalog = abi::table_open(abi::ExtensionRelationId, lock);
        let scan = abi::systable_beginscan(catalog, 0, false, null_mut(), 0, null_mut());
        while let Some(row) = abi::systable_getnext(scan).as_mut() {
            let columns = [
                abi::Anum_pg_extension_oid,
                abi::Anum_pg_extension_extname,
                abi::Anum_pg_extension_extversion,
            ];
            let [oid, name, version] = columns
                .map(|column| get_text(abi::SPI_getvalue(row, (*catalog).rd_att, column as c_int)));
            if is_supported(get_text(share_path.as_ptr()), name, version) == Some(false) {
                UNSUPPORTED_EXTENSIONS.with_borrow_mut(|oids| oids.extend(oid.parse::<Oid>()));
            }
        }
        abi::systable_endscan(scan);
        abi::table_close(catalog, lock);
    }
}

/// Returns `None` if the package has no default version, or is missing, which PostgreSQL reports itself.
fn is_supported(share_path: &str, name: &str, version: &str) -> Option<bool> {
    let directory = Path::new(share_path).join("extension");
    let control = fs::read(directory.join(format!("{name}.control"))).ok()?;
    let control = String::from_utf8_lossy(&control);
    let default_version = control.lines().find_map(|line| {
        line.trim()
            .strip_prefix("default_version")?
            .split('#')
            .next()
    })?;
    if parse_version(version) <= parse_version(default_version) {
        return Some(true);
    }
    let (prefix, suffix) = (format!("{name}--"), format!("--{version}.sql"));
    let entries = fs::read_dir(directory).ok()?;
    let mut file_names = entries.filter_map(|entry| entry.ok()?.file_name().into_string().ok());
    Some(file_names.any(|file_name| file_name.starts_with(&prefix) && file_name.ends_with(&suffix)))
}

/// Omits a suffix such as `rc1`, which would sort after the release.
fn parse_version(text: &str) -> Vec<u64> {
    let release = text.split(char::is_alphabetic).next().unwrap_or_default();
    let parts = release.split(|character: char| !character.is_ascii_digit());
    parts.filter_map(|part| part.parse().ok()).collect()
}
