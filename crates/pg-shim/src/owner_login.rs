//! Authenticates the owner against a verifier that the host keeps in a file.
//!
//! In `pg_authid`, the verifier would be copied to every branch, and replacing it would cost each
//! copy a commit. `pg_hba.conf` therefore leaves this role to the shim, which runs PostgreSQL's own
//! SCRAM exchange before the server reports success.

use crate::abi::{CheckSASLAuth, Port, STATUS_EOF, STATUS_OK, pg_be_scram_mech, proc_exit};
use crate::report::{Level, Report};
use commit_channel::OWNER_VERIFIER_FILE;
use std::{
    ffi::{CString, c_char, c_int},
    ptr,
};

const INVALID_PASSWORD: Report = Report {
    level: Level::Fatal,
    sqlstate: *b"28P01",
    message: c"password authentication failed for user \"owner\"",
    hint: c"Each branch has its own password, which `bunting branch show` prints.",
};

/// Returns only if the client has proved that it knows the password.
///
/// # Safety
///
/// The caller is the authentication hook, with its `port`, and holds no value with a destructor.
pub unsafe fn authenticate_owner(port: *mut Port) {
    let mut log_detail = ptr::null();
    // SAFETY: these are the arguments that the server passes for the method `scram-sha-256`. With a
    // null verifier, every exchange fails.
    unsafe {
        let status = CheckSASLAuth(
            &raw const pg_be_scram_mech,
            port,
            read_verifier(),
            &mut log_detail,
        );
        // psql disconnects here to prompt for a password, which is no failure to report.
        if status == STATUS_EOF {
            proc_exit(0);
        }
        if status != STATUS_OK as c_int {
            INVALID_PASSWORD.raise_error();
        }
        // The source of `system_user`, which the method `trust` leaves unset.
        #[cfg(feature = "v18")]
        {
            crate::abi::MyClientConnectionInfo.authn_id = (*port).user_name;
            crate::abi::MyClientConnectionInfo.auth_method = crate::abi::uaSCRAM;
        }
    }
}

/// Returns null if the file is unreadable. A process authenticates once, so nothing frees the text.
fn read_verifier() -> *mut c_char {
    let bytes = std::fs::read(OWNER_VERIFIER_FILE).ok();
    let text = bytes.and_then(|bytes| CString::new(bytes).ok());
    text.map_or(ptr::null_mut(), CString::into_raw)
}
