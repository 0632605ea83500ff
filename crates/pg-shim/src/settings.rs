//! Settings that no role can change, because the page service could not ingest the resulting WAL.

use std::ffi::{CStr, c_char, c_int};

const READ_ONLY_SETTING: &CStr = c"wal_compression";
/// The `GucContext` in which `SET`, `ALTER SYSTEM` and every other source of a value are refused.
const PGC_INTERNAL: c_int = 0;
const PGC_SUSET: c_int = 5;
const PGC_S_CLIENT: c_int = 9;
const GUC_ACTION_SET: c_int = 0;
const DEBUG5: c_int = 10;

/// The start of `config_generic`.
#[repr(C)]
struct Setting {
    name: *const c_char,
    context: c_int,
}

postgres_functions! {
    fn get_guc_variables() -> *const *mut Setting;
    fn GetNumConfigOptions() -> c_int;
    fn GetConfigOption(name: *const c_char, is_missing_ok: bool, is_restricted: bool) -> *const c_char;
    fn set_config_option(name: *const c_char, value: *const c_char, context: c_int, source: c_int, action: c_int, changes_value: bool, level: c_int, is_reload: bool) -> c_int;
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

/// Sets each setting to its current value as if the client had sent it. That source takes
/// precedence over `ALTER DATABASE ... SET`, also after `RESET`.
///
/// # Safety
///
/// Must run in a backend, before PostgreSQL applies the database's settings.
pub unsafe fn ignore_database_settings() {
    // SAFETY: the array has `GetNumConfigOptions` valid entries, and no setting is added here.
    unsafe {
        let setting_count = GetNumConfigOptions() as usize;
        for &setting in std::slice::from_raw_parts(get_guc_variables(), setting_count) {
            if (*setting).context >= PGC_SUSET {
                let name = (*setting).name;
                let value = GetConfigOption(name, false, false);
                set_config_option(
                    name,
                    value,
                    PGC_SUSET,
                    PGC_S_CLIENT,
                    GUC_ACTION_SET,
                    true,
                    DEBUG5,
                    false,
                );
            }
        }
    }
}
