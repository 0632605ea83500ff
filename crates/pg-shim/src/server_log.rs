//! What a backend writes to the server's log.

use crate::abi::{ERROR, ErrorData, FATAL, MyDatabaseId, MyProcPid, WARNING, debug_query_string};
use crate::abi::{MyProcPort, application_name};
use crate::provenance::decode_text;
use commit_channel::SESSION_LINE_MARKER;
use error_redaction::{ErrorMessage, redact_message};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::{retry_on_intr, write};
use std::borrow::Cow;
use std::ffi::{CStr, c_char};

/// Logs an error or a warning without its values, in place of PostgreSQL, and leaves the client's
/// copy whole. The line has the form of `log_line_prefix`.
///
/// # Safety
///
/// `error` must be the argument of the log hook.
pub unsafe fn redact_error(error: &mut ErrorData) {
    let severity = match error.elevel as u32 {
        WARNING => "WARNING",
        ERROR => "ERROR",
        FATAL => "FATAL",
        _ => return,
    };
    // SAFETY: each pointer is null or a C string, and the variables are this process's own.
    unsafe {
        let (format, file_name) = (read_text(error.message_id), read_text(error.filename));
        // The shim's texts are constant, and `RAISE WARNING` exists to log its text.
        let is_kept = file_name == "pg-shim" || (severity == "WARNING" && file_name == "pl_exec.c");
        if MyDatabaseId == 0 || !error.output_to_server || is_kept {
            return;
        }
        let unpack_character =
            |index| char::from(((error.sqlerrcode >> (6 * index)) & 63) as u8 + b'0');
        let sqlstate = String::from_iter((0..5).map(unpack_character));
        let Some(text) = redact_message(&ErrorMessage {
            sqlstate: &sqlstate,
            format: &format,
            text: &read_text(error.message),
            statement: read_statement_prefix(),
            position: usize::try_from(error.cursorpos - 1).ok(),
        }) else {
            return;
        };
        let (process_id, text) = (MyProcPid, text.replace('\n', "\n\t"));
        write_message(format!("{sqlstate} [{process_id}] {severity}:  {text}\n").as_bytes());
    }
    error.output_to_server = false;
}

/// Returns the part of the current statement in which PostgreSQL counts the characters as UTF-8 does.
///
/// # Safety
///
/// The result must not outlive the statement.
unsafe fn read_statement_prefix<'a>() -> &'a str {
    // SAFETY: the variable is this process's own, and is null or a C string.
    let text = unsafe {
        let pointer = debug_query_string;
        (!pointer.is_null()).then(|| CStr::from_ptr(pointer))
    };
    let bytes = text.unwrap_or_default().to_bytes();
    decode_text(bytes)
        .or_else(|| decode_text(bytes.split(|byte| !byte.is_ascii()).next()?))
        .unwrap_or_default()
}

/// # Safety
///
/// `pointer` must be null or a C string.
unsafe fn read_text<'a>(pointer: *const c_char) -> Cow<'a, str> {
    // SAFETY: guaranteed by the caller.
    let text = (!pointer.is_null()).then(|| unsafe { CStr::from_ptr(pointer) });
    text.unwrap_or_default().to_string_lossy()
}

/// Returns the line that tells the host whose message follows. `log_line_prefix` cannot, because a
/// quote in a name would end the redaction of a statement's literal.
fn format_session_line() -> String {
    // SAFETY: these are variables of this process, and each text is null or a C string.
    unsafe {
        let Some(port) = MyProcPort.as_ref() else {
            return String::new();
        };
        let [user, database, application] = [port.user_name, port.database_name, application_name]
            .map(|name| read_text(name).replace(|it: char| it.is_control() || it == ',', "_"));
        let process_id = MyProcPid;
        format!("{SESSION_LINE_MARKER}[{process_id}] user={user},db={database},app={application}\n")
    }
}

/// Keeps each message contiguous, because the host's redaction follows quotes across lines, and a
/// pipe interleaves concurrent writes of more than `PIPE_BUF` bytes.
///
/// PostgreSQL ignores a failed write to its log. The lock ends with the process that holds it.
pub fn write_message(message: &[u8]) {
    // The shim's own diagnostics have no prefix, and arrive in parts.
    let session_line = (message.get(5..7) == Some(b" [")).then(format_session_line);
    let message = [session_line.unwrap_or_default().as_bytes(), message].concat();
    let mut message = &message[..];
    let log = std::io::stderr();
    let _ = retry_on_intr(|| fcntl_lock(&log, FlockOperation::LockExclusive));
    while !message.is_empty()
        && let Ok(byte_count) = retry_on_intr(|| write(&log, message))
    {
        message = &message[byte_count..];
    }
    let _ = fcntl_lock(&log, FlockOperation::Unlock);
}
