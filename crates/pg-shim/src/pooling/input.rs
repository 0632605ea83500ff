//! Gives PostgreSQL one message at a time, so that its next read shows that it has processed that message.

use super::{apply_command, end_lost_session, run_guarded, statements};
use crate::provenance::ProcessLocal;
use bytes::{Buf, Bytes, BytesMut};
use pool_protocol::{CONTROL_TYPE, Item, MessageReader, decode_value};
use std::io;

/// The size of PostgreSQL's own buffer.
const READ_BYTES: usize = 8192;

#[derive(Default)]
struct Input {
    reader: MessageReader,
    /// Precedes the reader's next fragment.
    injected: BytesMut,
    request_count: u64,
    /// Whether no request has followed the last `Report::Idle`.
    is_idle: bool,
}

enum Step {
    Copied(usize),
    NeedsInput,
    Command(Bytes),
    /// The request's type, and the name of the prepared statement that it uses.
    Request(u8, Option<Bytes>),
}

static INPUT: ProcessLocal<Input> = ProcessLocal::new();

/// Returns the number of requests.
pub fn record_idle() -> u64 {
    INPUT.with_borrow_mut(|input| {
        input.is_idle = true;
        input.request_count
    })
}

/// Returns `None` if `body` ends before the name does, and `Some(None)` if the message names no statement.
fn find_statement_name(message_type: u8, body: &[u8]) -> Option<Option<&[u8]>> {
    let find_end = |bytes: &[u8]| bytes.iter().position(|byte| *byte == 0);
    let rest = match message_type {
        b'P' => body,
        b'B' => &body[find_end(body)? + 1..],
        b'C' | b'D' if *body.first()? == b'S' => &body[1..],
        _ => return Some(None),
    };
    Some(Some(&rest[..find_end(rest)?]))
}

impl Input {
    fn take_step(&mut self, buffer: &mut [u8]) -> io::Result<Step> {
        if !self.injected.is_empty() {
            let length = self.injected.len().min(buffer.len());
            self.injected.copy_to_slice(&mut buffer[..length]);
            return Ok(Step::Copied(length));
        }
        loop {
            let header = match self.reader.read_item(buffer.len())? {
                Item::Incomplete => return Ok(Step::NeedsInput),
                Item::Fragment(bytes) => {
                    buffer[..bytes.len()].copy_from_slice(&bytes);
                    return Ok(Step::Copied(bytes.len()));
                }
                Item::Header(header) => header,
            };
            if header.message_type == CONTROL_TYPE {
                let body = self.reader.take_message(header);
                return Ok(body.map_or(Step::NeedsInput, Step::Command));
            } else if header.is_request() {
                let body = self.reader.peek_body(header);
                let name = find_statement_name(header.message_type, body);
                if name.is_none() && body.len() < header.body_length {
                    return Ok(Step::NeedsInput);
                }
                let name = name.flatten().map(Bytes::copy_from_slice);
                self.reader.pass_message(header);
                (self.request_count, self.is_idle) = (self.request_count + 1, false);
                return Ok(Step::Request(header.message_type, name));
            } else if self.is_idle {
                // The host may already have given the backend away, so not even an error may follow.
                self.reader.skip_message(header);
            } else {
                self.reader.pass_message(header);
            }
        }
    }
}

/// Has the result of `recv`, as does `receive`, which reads from the host.
///
/// # Safety
///
/// The caller is PostgreSQL's `recv` on the client's socket. May end the process.
pub unsafe fn read_input(buffer: &mut [u8], receive: impl Fn(&mut [u8]) -> isize) -> isize {
    loop {
        // SAFETY: the host sends a command only to an idle backend, and PostgreSQL is between two messages.
        unsafe {
            match INPUT.with_borrow_mut(|input| input.take_step(buffer)) {
                Ok(Step::Copied(length)) => return length as isize,
                Ok(Step::NeedsInput) => {
                    let mut bytes = [0; READ_BYTES];
                    let length = match receive(&mut bytes) {
                        length @ 1.. => length as usize,
                        result => return result,
                    };
                    INPUT
                        .with_borrow_mut(|it| it.reader.buffer.extend_from_slice(&bytes[..length]));
                }
                Ok(Step::Command(body)) => match decode_value(&body) {
                    Ok(command) => run_guarded(|| apply_command(command)),
                    Err(_) => end_lost_session(),
                },
                Ok(Step::Request(message_type, name)) => {
                    let injected = statements::prepare_request(message_type, name);
                    INPUT.with_borrow_mut(|input| input.injected.extend_from_slice(injected));
                }
                Err(_) => end_lost_session(),
            }
        }
    }
}
