//! The library that turns unmodified PostgreSQL 15 into a Bunting compute.
//!
//! It is named in both `LD_PRELOAD`, to interpose libc, and `shared_preload_libraries`, to install
//! hooks. The dynamic linker loads it once, and child processes inherit its state through `fork`.
//!
//! Rules for all code here:
//! - PostgreSQL processes have one thread, and the shim starts none.
//! - Hold no value with a destructor across a call into PostgreSQL, which may `longjmp`.
//! - The standard library's `read`, `write` and `close` re-enter the interposers.
//! - A panic aborts the process, which stops the whole compute.

#![allow(unsafe_code)]

#[macro_use]
mod symbols;

mod client;
mod commit;
mod files;
mod nodes;
mod privileges;
mod process;
mod report;
mod sequences;
mod settings;
mod utility;

use std::ffi::c_int;

#[used]
#[unsafe(link_section = ".init_array")]
static CONSTRUCTOR: extern "C" fn() = initialize_shim;

/// Runs in the postmaster before `main`.
extern "C" fn initialize_shim() {
    if symbols::find_symbol(c"PostmasterMain").is_null() {
        return;
    }
    // Programs that PostgreSQL starts, such as `locale`, must not load the shim.
    // SAFETY: the process has one thread.
    unsafe { std::env::remove_var("LD_PRELOAD") };
    files::initialize_storage();
    commit::initialize_commit_path();
}

/// Runs in the postmaster when it loads `shared_preload_libraries`.
#[unsafe(no_mangle)]
extern "C" fn _PG_init() {
    files::install_hooks();
    commit::install_hooks();
    privileges::install_hooks();
    utility::install_hooks();
    settings::lock_settings();
}

/// PostgreSQL's `Pg_magic_struct`. The server refuses a library whose values differ from its own.
#[repr(C)]
struct ModuleMagic {
    length: c_int,
    version: c_int,
    function_arguments_max: c_int,
    index_keys_max: c_int,
    name_bytes: c_int,
    float8_by_value: c_int,
    abi_name: [u8; 32],
}

#[unsafe(no_mangle)]
extern "C" fn Pg_magic_func() -> &'static ModuleMagic {
    static MAGIC: ModuleMagic = ModuleMagic {
        length: size_of::<ModuleMagic>() as c_int,
        version: 1500,
        function_arguments_max: 100,
        index_keys_max: 32,
        name_bytes: 64,
        float8_by_value: 1,
        abi_name: *b"PostgreSQL\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0",
    };
    &MAGIC
}
