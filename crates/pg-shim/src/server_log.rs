//! Keeps each message contiguous in the server's log, whose redaction follows quotes across lines.
//! A pipe interleaves concurrent writes of more than `PIPE_BUF` bytes.

use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::{retry_on_intr, write};

/// PostgreSQL ignores a failed write to its log. The lock ends with the process that holds it.
pub fn write_message(mut message: &[u8]) {
    let log = std::io::stderr();
    let _ = retry_on_intr(|| fcntl_lock(&log, FlockOperation::LockExclusive));
    while !message.is_empty()
        && let Ok(byte_count) = retry_on_intr(|| write(&log, message))
    {
        message = &message[byte_count..];
    }
    let _ = fcntl_lock(&log, FlockOperation::Unlock);
}
