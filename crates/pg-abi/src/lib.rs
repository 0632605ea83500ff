//! Everything that depends on PostgreSQL's version: structures, node tags, constants and the
//! server's symbols, under their C names.
//!
//! Each major version has a module. The crate's root exports only the types and constants that are
//! equal in all of them, so code that uses any other item has to name a version.
//!
//! To add an item, add its name to `items.txt` and run `make abi`. The result is committed, so a
//! build needs neither headers nor libclang.
//!
//! Only the shim may use the functions and variables, which the dynamic linker binds to the
//! `postgres` binary at load. A minor version may append fields to a structure, so access the
//! server's structures through pointers, and cover each field in the shim's `self_test`.

#![allow(unsafe_code)]

#[rustfmt::skip]
mod common;
mod constants;
pub mod offsets;
pub mod v15;
pub mod v18;
mod version;

pub use common::*;
pub use constants::*;
pub use version::{MajorVersion, UnsupportedVersion};

/// Database 0 holds the shared catalogs. No other tablespace than these two is supported.
pub fn get_tablespace(database: Oid) -> Oid {
    match database {
        0 => GLOBALTABLESPACE_OID,
        _ => DEFAULTTABLESPACE_OID,
    }
}
