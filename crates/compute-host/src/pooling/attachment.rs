//! The two streams between a client and its backend, and when they may part. No I/O.
//!
//! **Invariant:** they part only after the backend has reported itself idle with every request of the client read,
//! and between two messages in each direction.

use super::{backend::BackendState, session::Session, wire::ErrorBody};
use bytes::{BufMut, BytesMut};
use pool_protocol::{
    CONTROL_TYPE, Disposition, Header, Item, MessageReader, Report, VALUE_BYTES_MAX, decode_value,
};
use std::io;

/// The types that PostgreSQL accepts after a login.
const CLIENT_MESSAGE_TYPES: &[u8] = b"BCDEFHPQSXcdf";
const TAKEN_BYTES_MAX: usize = 2 * VALUE_BYTES_MAX;

pub fn check_client_message(header: Header) -> Result<(), ErrorBody> {
    if CLIENT_MESSAGE_TYPES.contains(&header.message_type) {
        return Ok(());
    }
    let message = format!("invalid frontend message type {}", header.message_type);
    Err(ErrorBody::new_fatal("08P01", &message))
}

#[derive(Default)]
pub struct Attachment {
    pub backend_output: BytesMut,
    /// From a report that covers every request until the next request.
    disposition: Option<Disposition>,
    /// Whether the `ReadyForQuery` of the last report has yet to arrive.
    awaits_ready: bool,
}

impl Attachment {
    /// Moves the client's input to `backend_output`.
    pub fn forward_requests(
        &mut self,
        client: &mut MessageReader,
        backend: &mut BackendState,
    ) -> Result<(), ErrorBody> {
        loop {
            match client.read_item(usize::MAX)? {
                Item::Incomplete => return Ok(()),
                Item::Fragment(bytes) => self.backend_output.put(bytes),
                Item::Header(header) if header.is_request() => {
                    check_client_message(header)?;
                    backend.request_count += 1;
                    self.disposition = None;
                    client.pass_message(header);
                }
                Item::Header(header) if self.disposition.is_some() => client.skip_message(header),
                Item::Header(header) => client.pass_message(header),
            }
        }
    }

    /// Moves the backend's input to `client_output`, except for its reports.
    pub fn forward_replies(
        &mut self,
        backend: &mut BackendState,
        session: &mut Session,
        client_output: &mut BytesMut,
    ) -> io::Result<()> {
        loop {
            let header = match backend.reader.read_item(usize::MAX)? {
                Item::Incomplete => return Ok(()),
                Item::Fragment(bytes) => {
                    client_output.put(bytes);
                    continue;
                }
                Item::Header(header) => header,
            };
            if header.message_type == b'Z' {
                session.put_changed_parameters(&backend.parameters, client_output);
                self.awaits_ready = false;
            }
            if ![b'S', CONTROL_TYPE].contains(&header.message_type) {
                backend.reader.pass_message(header);
                continue;
            } else if header.body_length > TAKEN_BYTES_MAX {
                return Err(io::Error::other(format!(
                    "a reported setting exceeds {TAKEN_BYTES_MAX} bytes"
                )));
            }
            match backend.reader.take_message(header) {
                None => return Ok(()),
                Some(body) if header.message_type == b'S' => backend.record_parameter(&body),
                Some(body) => match decode_value(&body)? {
                    Report::Idle {
                        request_count,
                        disposition,
                    } => {
                        let disposition = if session.is_complete {
                            disposition
                        } else {
                            Disposition::Pinned
                        };
                        self.disposition =
                            (request_count == backend.request_count).then_some(disposition);
                        self.awaits_ready = true;
                    }
                    report => session.apply_report(report),
                },
            }
        }
    }

    /// Returns `None` while the client needs the backend for a request or a transaction.
    pub fn get_disposition(
        &self,
        client: &MessageReader,
        backend: &BackendState,
    ) -> Option<Disposition> {
        let is_inside_message = client.is_passing() || backend.reader.is_passing();
        (self.disposition)
            .filter(|_| !self.awaits_ready && !is_inside_message && self.backend_output.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use pool_protocol::{put_control_message, put_message};

    #[derive(Default)]
    struct Streams {
        attachment: Attachment,
        client: MessageReader,
        backend: BackendState,
    }

    impl Streams {
        fn is_releasable(&mut self) -> bool {
            self.attachment.backend_output.clear();
            self.attachment
                .get_disposition(&self.client, &self.backend)
                .is_some()
        }

        fn send_input(&mut self, bytes: &[u8]) -> Result<(), ErrorBody> {
            self.client.buffer.put_slice(bytes);
            self.attachment
                .forward_requests(&mut self.client, &mut self.backend)
        }

        fn report_idle(&mut self, request_count: u64) {
            let (buffer, disposition) = (&mut self.backend.reader.buffer, Disposition::Reusable);
            put_control_message(
                buffer,
                &Report::Idle {
                    request_count,
                    disposition,
                },
            );
            put_message(buffer, b'Z', &[b"I"]);
            let (mut session, mut output) =
                (Session::new(Default::default(), vec![]), BytesMut::new());
            self.attachment
                .forward_replies(&mut self.backend, &mut session, &mut output)
                .unwrap();
            assert_eq!(output, &b"Z\0\0\0\x05I"[..]);
        }
    }

    #[test]
    fn backend_is_released_after_the_last_request_of_a_pipeline() {
        let mut streams = Streams::default();
        streams.send_input(b"S\0\0\0\x04S\0\0\0\x04").unwrap();
        streams.report_idle(1);
        assert!(!streams.is_releasable());
        streams.report_idle(2);
        assert!(streams.is_releasable());
    }

    #[test]
    fn backend_is_released_at_the_end_of_a_late_copy_message() {
        let mut streams = Streams::default();
        streams.send_input(b"Q\0\0\0\x05\0d\0\0\0\x06a").unwrap();
        streams.report_idle(1);
        assert!(!streams.is_releasable());
        streams.send_input(b"bd\0\0\0\x06a").unwrap();
        assert_eq!(streams.attachment.backend_output, &b"b"[..]);
        assert!(streams.is_releasable());
    }

    #[test]
    fn client_cannot_send_a_command() {
        let mut streams = Streams::default();
        assert!(
            streams
                .send_input(b"~\0\0\0\x04")
                .unwrap_err()
                .has_sqlstate("08P01")
        );
        assert!(streams.attachment.backend_output.is_empty());
    }
}
