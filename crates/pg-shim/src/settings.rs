//! Settings that no role can change, because the page service could not ingest the resulting WAL.

use std::ffi::{CStr, c_char, c_int};

const READ_ONLY_SETTING: &CStr = c"wal_compression";
/// The `GucContext` in which `SET`, `ALTER SYSTEM` and every other source of a value are refused.
const PGC_INTERNAL: c_int = 0;

/// The start of `config_generic`.
#[repr(C)]
struct Setting {
    name: *const c_char,
    context: c_int,
}

postgres_functions! {
    fn get_guc_variables() -> *const *mut Setting;
    fn GetNumConfigOptions() -> c_int;
}

pub fn lock_settings() {
    // SAFETY: the postmaster has one thread, and its array has `GetNumConfigOptions` valid entries.
    unsafe {
        let setting_count = GetNumConfigOptions() as usize;
        for &setting in std::slice::from_raw_parts(get_guc_variables(), setting_count) {
            if CStr::from_ptr((*setting).name) == READ_ONLY_SETTING {
                (*setting).context = PGC_INTERNAL;
            }
        }
    }
}
