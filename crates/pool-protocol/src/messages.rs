//! The framing of PostgreSQL's protocol after the startup message.

use bytes::{Buf, BufMut, Bytes, BytesMut};
use std::io;

/// The type and the length.
const HEADER_BYTES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub message_type: u8,
    pub body_length: usize,
}

impl Header {
    /// False for `CopyData`, `CopyDone`, `CopyFail` and `Flush`, which an idle backend ignores. A client
    /// sends them after a `COPY` has failed, until it reads the error.
    pub fn is_request(self) -> bool {
        !b"dcfH".contains(&self.message_type)
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Item {
    /// More input is needed.
    Incomplete,
    /// The caller passes, skips or takes this message.
    Header(Header),
    /// The next bytes of a passed message, including its header.
    Fragment(BytesMut),
}

/// Divides a stream into messages. Only a taken message is ever whole in memory.
#[derive(Default)]
pub struct MessageReader {
    /// The caller appends its input.
    pub buffer: BytesMut,
    /// Of the message that is being passed or skipped.
    remaining_length: usize,
    is_skipping: bool,
}

impl MessageReader {
    pub fn read_item(&mut self, fragment_length_max: usize) -> io::Result<Item> {
        if self.is_skipping {
            let length = self.remaining_length.min(self.buffer.len());
            self.buffer.advance(length);
            self.remaining_length -= length;
        }
        if self.remaining_length > 0 && !self.buffer.is_empty() {
            let length = (self.remaining_length.min(self.buffer.len())).min(fragment_length_max);
            self.remaining_length -= length;
            return Ok(Item::Fragment(self.buffer.split_to(length)));
        }
        let Some(&[message_type, a, b, c, d]) = self.buffer.first_chunk() else {
            return Ok(Item::Incomplete);
        };
        match i32::from_be_bytes([a, b, c, d]) {
            length @ 4.. => Ok(Item::Header(Header {
                message_type,
                body_length: length as usize - 4,
            })),
            length => Err(io::Error::other(format!("invalid message length {length}"))),
        }
    }

    pub fn pass_message(&mut self, header: Header) {
        (self.remaining_length, self.is_skipping) = (HEADER_BYTES + header.body_length, false);
    }

    pub fn skip_message(&mut self, header: Header) {
        (self.remaining_length, self.is_skipping) = (HEADER_BYTES + header.body_length, true);
    }

    /// Returns the body, or `None` until all of it has arrived.
    pub fn take_message(&mut self, header: Header) -> Option<Bytes> {
        (self.peek_body(header).len() == header.body_length).then(|| {
            self.buffer.advance(HEADER_BYTES);
            self.buffer.split_to(header.body_length).freeze()
        })
    }

    /// Returns the part of the body that has arrived.
    pub fn peek_body(&self, header: Header) -> &[u8] {
        let body = &self.buffer[HEADER_BYTES..];
        &body[..header.body_length.min(body.len())]
    }

    /// Whether `read_item` has yet to reach the end of a passed or skipped message.
    pub fn is_inside_message(&self) -> bool {
        self.remaining_length > 0
    }

    /// Whether the rest of a passed message has yet to be returned.
    pub fn is_passing(&self) -> bool {
        self.remaining_length > 0 && !self.is_skipping
    }
}

pub fn put_message(output: &mut BytesMut, message_type: u8, body_parts: &[&[u8]]) {
    let body_length: usize = body_parts.iter().map(|part| part.len()).sum();
    output.put_u8(message_type);
    output.put_u32(body_length as u32 + 4);
    body_parts.iter().for_each(|part| output.put_slice(part));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn result_is_independent_of_the_sizes_of_reads() {
        let (mut stream, mut expected) = (BytesMut::new(), BytesMut::new());
        for (message_type, body) in [(b'Q', "abc"), (b'd', "Q0000"), (b'~', "xy"), (b'S', "")] {
            put_message(&mut stream, message_type, &[body.as_bytes()]);
            if message_type.is_ascii_uppercase() {
                put_message(&mut expected, message_type, &[body.as_bytes()]);
            }
        }
        for read_length in 1..=stream.len() {
            let (mut reader, mut passed, mut taken) = (MessageReader::default(), vec![], vec![]);
            for chunk in stream.chunks(read_length) {
                reader.buffer.put_slice(chunk);
                loop {
                    match reader.read_item(3).unwrap() {
                        Item::Incomplete => break,
                        Item::Fragment(bytes) => passed.extend(bytes),
                        Item::Header(header) if !header.is_request() => reader.skip_message(header),
                        Item::Header(header) if header.message_type != b'~' => {
                            reader.pass_message(header)
                        }
                        Item::Header(header) => match reader.take_message(header) {
                            Some(body) => taken.push(body),
                            None => break,
                        },
                    }
                }
            }
            assert_eq!(passed, expected, "read_length {read_length}");
            assert_eq!(taken, ["xy"], "read_length {read_length}");
            assert!(!reader.is_passing());
        }
    }

    #[test]
    fn refuses_short_and_negative_lengths() {
        for header in [b"Q\0\0\0\x03", b"Q\x80\0\0\x04"] {
            let mut reader = MessageReader::default();
            reader.buffer.put_slice(header);
            assert!(reader.read_item(1).is_err());
        }
    }
}
