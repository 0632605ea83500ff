//! Raising PostgreSQL errors.

use std::ffi::{CStr, c_char, c_int, c_void};

#[derive(Clone, Copy)]
pub enum Level {
    /// Aborts the transaction.
    Error = 21,
    /// Ends the session.
    Fatal = 22,
}

pub struct Report {
    pub level: Level,
    pub sqlstate: [u8; 5],
    pub message: &'static CStr,
    pub hint: &'static CStr,
}

postgres_functions! {
    fn errstart(level: c_int, domain: *const c_char) -> bool;
    fn errcode(code: c_int) -> c_int;
    fn errfinish(file_name: *const c_char, line_number: c_int, function_name: *const c_char);
}

type Formatter = unsafe extern "C" fn(format: *const c_char, ...) -> c_int;

impl Report {
    /// # Safety
    ///
    /// Does not return, but jumps over the callers, which must hold no value with a destructor.
    pub unsafe fn raise_error(&self) {
        let pack_character = |code, character: &u8| code << 6 | c_int::from(character - b'0');
        let code = self.sqlstate.iter().rev().fold(0, pack_character);
        let set_message = resolve_symbol!(libc::RTLD_DEFAULT, errmsg_internal);
        let set_hint = resolve_symbol!(libc::RTLD_DEFAULT, errhint);
        // SAFETY: this is the call sequence of PostgreSQL's `ereport` macro.
        unsafe {
            errstart(self.level as c_int, std::ptr::null());
            errcode(code);
            for (address, text) in [(set_message, self.message), (set_hint, self.hint)] {
                let set_text = std::mem::transmute::<*mut c_void, Formatter>(address);
                set_text(c"%s".as_ptr(), text.as_ptr());
            }
            errfinish(c"pg-shim".as_ptr(), 0, c"bunting".as_ptr());
        }
    }
}
