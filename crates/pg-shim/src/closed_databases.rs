//! Admits a service session to a database that refuses connections, without a write to the catalog.
//!
//! After authentication, PostgreSQL checks `datallowconn`, `datconnlimit` and `datacl` in the backend's
//! private cached copy of the `pg_database` row. This module edits that copy. An invalidation before
//! the check discards it, which only fails the login.

use crate::abi::{
    DATABASEOID, Datum, FormData_pg_database, Oid, Port, ReleaseSysCache, SearchSysCache1,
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
        let tuple = SearchSysCache1(DATABASEOID as c_int, oid as Datum);
        if tuple.is_null() {
            return;
        }
        let header = (*tuple).t_data;
        let row = header
            .byte_add((*header).t_hoff.into())
            .cast::<FormData_pg_database>();
        (*row).datallowconn = true;
        (*row).datconnlimit = -1;
        // This omits the last column, `datacl`. It then reads as NULL, which lets every role connect.
        (*header).t_infomask2 -= 1;
        ReleaseSysCache(tuple);
    }
}
