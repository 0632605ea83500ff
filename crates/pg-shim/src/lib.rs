//! The library that turns unmodified PostgreSQL into a Bunting compute. This source is built once
//! for each major version.
//!
//! It is named in both `LD_PRELOAD`, to interpose libc, and `shared_preload_libraries`, to install
//! hooks. The dynamic linker loads it once, and child processes inherit its state through `fork`.
//!
//! Rules for all code here:
//! - PostgreSQL processes have one thread, and the shim starts none.
//! - Hold no value with a destructor across a call into PostgreSQL, which may `longjmp`.
//! - The standard library's `read`, `write` and `close` re-enter the interposers.
//! - Take every structure, constant and symbol of PostgreSQL from `pg-abi`.
//! - A panic aborts the process, which stops the whole compute.

// `cargo test --lib` ignores the manifest's `test = false`.
#![cfg(not(test))]
#![allow(unsafe_code)]
// PostgreSQL's constants keep their C names in patterns.
#![allow(non_upper_case_globals)]

#[macro_use]
mod symbols;

mod abi;
mod allocator;
mod assignment;
mod client;
mod closed_databases;
mod collations;
mod commit;
mod confined_transactions;
mod constants;
mod decoding;
mod executor;
mod extensions;
mod files;
mod invalidations;
mod owner_login;
mod pooling;
mod prefetch;
mod privileges;
mod process;
mod provenance;
mod read_only;
mod replica;
mod report;
mod self_test;
mod sequences;
mod server_log;
mod service_functions;
mod service_role;
mod settings;
mod shared_memory;
mod unlogged;
mod upgrade;
mod utility;
mod verifiers;

use crate::abi::Pg_magic_struct;
use symbols::pad_name;

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = initialize_shim;

/// Runs in the postmaster before `main`.
extern "C" fn initialize_shim() {
    if upgrade::find_host_pipe().is_some() {
        return;
    }
    // Programs that PostgreSQL starts, such as `locale`, must not load the shim.
    // SAFETY: the process has one thread.
    unsafe { std::env::remove_var("LD_PRELOAD") };
    assignment::initialize_assignment();
}

/// Runs in the postmaster when it loads `shared_preload_libraries`.
#[unsafe(no_mangle)]
extern "C" fn _PG_init() {
    if let Some(pipe) = upgrade::find_host_pipe() {
        return upgrade::install_hooks(pipe);
    }
    process::raise_out_of_memory_score();
    process::limit_private_memory();
    files::install_hooks();
    assignment::install_hooks();
    commit::install_hooks();
    executor::install_hooks();
    invalidations::install_hooks();
    prefetch::install_hooks();
    privileges::install_hooks();
    provenance::install_hooks();
    read_only::install_hooks();
    pooling::install_hooks();
    utility::install_hooks();
    verifiers::install_hooks();
    decoding::install_hooks();
    replica::define_settings();
    settings::change_contexts();
}

/// The server refuses a library whose values differ from its own.
#[unsafe(no_mangle)]
extern "C" fn Pg_magic_func() -> &'static Pg_magic_struct {
    Box::leak(Box::new(abi::create_module_magic(pad_name(
        abi::FMGR_ABI_EXTRA,
    ))))
}
