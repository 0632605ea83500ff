//! Lets `owner` confine tenant-defined functions for one transaction, as a service session does. A
//! script of `bunting undo` or `bunting diff` has the privileges of every role whose rows it restores.
//!
//! **Invariant:** only a top-level `SET` and the end of the transaction change the mode. A function
//! cannot, although its `SET` clause changes the setting.

use crate::abi::{XACT_EVENT_ABORT, XACT_EVENT_COMMIT, XactEvent};
use crate::report::{Level, Report};
use crate::service_functions;
use std::cell::Cell;
use std::ffi::{CStr, c_void};
use types::names::CONFINEMENT_SETTING;

/// A confined function runs as its owner, which no other role may cause.
const WRONG_ROLE: Report = Report {
    level: Level::Error,
    sqlstate: *b"42501",
    message: c"only a session of role \"owner\" can set bunting.confinement",
    hint: c"Run the script with the branch's URL.",
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Off,
    Confined,
    /// Statements evaluate no tenant-defined expression, and may call every built-in function.
    Trusted,
}

thread_local! {
    static MODE: Cell<Mode> = const { Cell::new(Mode::Off) };
}

pub fn get_mode() -> Mode {
    MODE.get()
}

pub fn install_hooks() {
    // SAFETY: the postmaster has one thread.
    unsafe { crate::abi::RegisterXactCallback(Some(end_confinement), std::ptr::null_mut()) };
}

pub fn has_setting(name: &CStr, expected: &CStr) -> bool {
    // SAFETY: the result is null for a missing setting, and otherwise valid until the next call.
    unsafe {
        let value = crate::abi::GetConfigOption(name.as_ptr(), true, false);
        !value.is_null() && CStr::from_ptr(value) == expected
    }
}

/// # Safety
///
/// Must follow a top-level `SET` outside a service session. May raise a PostgreSQL error.
pub unsafe fn update_mode() {
    let modes = [(c"on", Mode::Confined), (c"trusted", Mode::Trusted)];
    let Some((_, mode)) = modes
        .into_iter()
        .find(|(value, _)| has_setting(CONFINEMENT_SETTING, value))
    else {
        return;
    };
    // SAFETY: as for this function.
    unsafe {
        if !has_setting(c"session_authorization", c"owner") {
            WRONG_ROLE.raise_error();
        }
        if MODE.replace(mode) == Mode::Off {
            service_functions::install_hooks();
        }
    }
}

unsafe extern "C" fn end_confinement(event: XactEvent, _: *mut c_void) {
    if matches!(event, XACT_EVENT_COMMIT | XACT_EVENT_ABORT) && MODE.replace(Mode::Off) != Mode::Off
    {
        // SAFETY: `update_mode` has installed them.
        unsafe { service_functions::remove_hooks() };
    }
}
