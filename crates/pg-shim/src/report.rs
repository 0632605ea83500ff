//! Raising PostgreSQL errors.

use crate::abi::{errcode, errfinish, errhint, errmsg_internal, errstart};
use std::ffi::{CStr, c_int};

#[derive(Clone, Copy)]
pub enum Level {
    /// Informs the client, and returns.
    Notice = crate::abi::NOTICE as isize,
    /// Aborts the transaction.
    Error = crate::abi::ERROR as isize,
    /// Ends the session.
    Fatal = crate::abi::FATAL as isize,
}

pub struct Report {
    pub level: Level,
    pub sqlstate: [u8; 5],
    pub message: &'static CStr,
    pub hint: &'static CStr,
}

pub fn pack_sqlstate(sqlstate: [u8; 5]) -> c_int {
    let pack_character = |code, character: &u8| code << 6 | c_int::from(character - b'0');
    sqlstate.iter().rev().fold(0, pack_character)
}

impl Report {
    /// # Safety
    ///
    /// Above `Level::Notice`, does not return, but jumps over the callers, which must hold no value with a destructor.
    pub unsafe fn raise_error(&self) {
        let code = pack_sqlstate(self.sqlstate);
        // SAFETY: this is the call sequence of PostgreSQL's `ereport` macro.
        unsafe {
            if !errstart(self.level as c_int, std::ptr::null()) {
                return;
            }
            errcode(code);
            errmsg_internal(c"%s".as_ptr(), self.message.as_ptr());
            errhint(c"%s".as_ptr(), self.hint.as_ptr());
            errfinish(c"pg-shim".as_ptr(), 0, c"bunting".as_ptr());
        }
    }
}
