//! Settings that no role can change, because the page service could not ingest the resulting WAL.

use crate::abi::{
    DEBUG5, GUC_ACTION_SET, GetConfigOption, GetNumConfigOptions, PGC_INTERNAL, PGC_S_CLIENT,
    PGC_SUSET, config_generic, get_guc_variables, set_config_option,
};
use std::ffi::{CStr, c_int};

const READ_ONLY_SETTING: &CStr = c"wal_compression";

/// # Safety
///
/// The result is valid until a setting is added.
pub unsafe fn list_settings() -> &'static [*mut config_generic] {
    // SAFETY: the array has `GetNumConfigOptions` valid entries.
    unsafe { std::slice::from_raw_parts(get_guc_variables(), GetNumConfigOptions() as usize) }
}

/// In the context `PGC_INTERNAL`, `SET`, `ALTER SYSTEM` and every other source of a value are refused.
pub fn lock_settings() {
    // SAFETY: the postmaster has one thread, and no setting is added here.
    unsafe {
        for &setting in list_settings() {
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
    // SAFETY: no setting is added here.
    unsafe {
        for &setting in list_settings() {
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
                    DEBUG5 as c_int,
                    false,
                );
            }
        }
    }
}
