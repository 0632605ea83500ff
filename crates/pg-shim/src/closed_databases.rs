//! Admits a service session to a database that refuses connections, without a write to the catalog.
//!
//! After authentication, PostgreSQL checks `datallowconn`, `datconnlimit` and `datacl` in the backend's
//! private cached copy of the `pg_database` row. This module edits that copy. An invalidation before
//! the check discards it, which only fails the login.

use crate::abi::{
    CatCTup, CreateTemplateTupleDesc, DATABASEOID, Datum, FormData_pg_database, HEAP_NATTS_MASK,
    HeapTuple, Oid, Port, ReleaseSysCache, SearchSysCache1, Template1DbOid, TupleDescCopyEntry,
};
use std::ffi::{CStr, c_int};
use types::names::CLOSED_DATABASE_OPTION;

/// # Safety
///
/// `port` must be the backend's.
pub unsafe fn get_startup_options(port: *const Port) -> Option<&'static str> {
    // SAFETY: the field is null, or a string that lives as long as the backend.
    unsafe {
        let options = (*port).cmdline_options;
        (!options.is_null())
            .then(|| CStr::from_ptr(options))?
            .to_str()
            .ok()
    }
}

/// Loads the row of database `oid` into the cache without its last column, `datacl`. That then reads as
/// NULL, which lets every role connect. Returns null if there is no such row.
///
/// The cache expands the TOAST values of its descriptor's columns, which fails this early in a login.
///
/// # Safety
///
/// As for `admit_if_requested`. An error ends the backend, so the descriptor need not be restored then.
unsafe fn load_row_without_privileges(oid: Oid) -> HeapTuple {
    let search_row = |oid: Oid| {
        // SAFETY: as for this function.
        unsafe { SearchSysCache1(DATABASEOID as c_int, oid as Datum) }
    };
    // SAFETY: each tuple of a catalog cache is a field of its entry, and valid until its release.
    unsafe {
        let template = search_row(Template1DbOid);
        if template.is_null() {
            return template;
        }
        let entry = template.byte_sub(std::mem::offset_of!(CatCTup, tuple));
        let cache = (*entry.cast::<CatCTup>()).my_cache;
        ReleaseSysCache(template);
        let descriptor = (*cache).cc_tupdesc;
        let column_count = (*descriptor).natts - 1;
        (*cache).cc_tupdesc = CreateTemplateTupleDesc(column_count);
        for number in 1..=column_count as i16 {
            TupleDescCopyEntry((*cache).cc_tupdesc, number, descriptor, number);
        }
        let tuple = search_row(oid);
        (*cache).cc_tupdesc = descriptor;
        if !tuple.is_null() {
            let flags = &mut (*(*tuple).t_data).t_infomask2;
            *flags = *flags & !(HEAP_NATTS_MASK as u16) | column_count as u16;
        }
        tuple
    }
}

/// # Safety
///
/// Must run once, in the authentication hook of a service session. May raise a PostgreSQL error.
pub unsafe fn admit_if_requested(port: *const Port) {
    let parse_oid = |options: &str| {
        options
            .split_once(CLOSED_DATABASE_OPTION)?
            .1
            .parse::<Oid>()
            .ok()
    };
    // SAFETY: the tuple is valid until its release, and its data starts with the fixed-width columns.
    unsafe {
        let Some(oid) = get_startup_options(port).and_then(parse_oid) else {
            return;
        };
        let tuple = load_row_without_privileges(oid);
        if tuple.is_null() {
            return;
        }
        let header = (*tuple).t_data;
        let row = header
            .byte_add((*header).t_hoff.into())
            .cast::<FormData_pg_database>();
        (*row).datallowconn = true;
        (*row).datconnlimit = -1;
        ReleaseSysCache(tuple);
    }
}
