//! Settings that no role can change, and those that every role can.

use crate::abi::{
    DEBUG5, GUC_ACTION_SET, GetConfigOption, PGC_INTERNAL, PGC_S_CLIENT, PGC_SUSET, PGC_USERSET,
    list_settings, set_config_option,
};
use std::ffi::{CStr, c_int};

/// The page service cannot ingest compressed images, and the kernel cannot clone a virtual file.
const READ_ONLY_SETTINGS: [&CStr; 2] = [c"wal_compression", c"file_copy_method"];

/// They log no values, and affect only the session that sets them. A grant would cost each older copy a commit.
const DIAGNOSTIC_SETTINGS: [&CStr; 3] = [c"log_lock_waits", c"log_temp_files", c"track_io_timing"];

/// In the context `PGC_INTERNAL`, `SET`, `ALTER SYSTEM` and every other source of a value are refused.
pub fn change_contexts() {
    // SAFETY: the postmaster has one thread, and no setting is added here.
    unsafe {
        for &setting in list_settings() {
            let name = CStr::from_ptr((*setting).name);
            if READ_ONLY_SETTINGS.contains(&name) {
                (*setting).context = PGC_INTERNAL;
            } else if DIAGNOSTIC_SETTINGS.contains(&name) {
                (*setting).context = PGC_USERSET;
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
