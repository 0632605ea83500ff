//! The frames in which a relay passes on its client's timestamps together with the client's bytes.
//!
//! A header is the payload's length (4, little-endian), the ticks (4) and their kind (1). The relay's
//! own timestamps prove nothing, because its machine may be frozen together with the host.

use crate::TcpTimestamp;

const HEADER_BYTES: usize = 9;
const UNCONFIRMED_KIND: u8 = 1;
const ACCEPTED_KIND: u8 = 2;

pub fn encode_relay_header(length: u32, timestamp: Option<TcpTimestamp>) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..4].copy_from_slice(&length.to_le_bytes());
    if let Some(TcpTimestamp { ticks, is_accepted }) = timestamp {
        header[4..8].copy_from_slice(&ticks.to_le_bytes());
        header[8] = [UNCONFIRMED_KIND, ACCEPTED_KIND][usize::from(is_accepted)];
    }
    header
}

#[derive(Debug, Default)]
pub struct RelayDecoder {
    header: [u8; HEADER_BYTES],
    header_length: usize,
    remaining_payload_length: usize,
    timestamp: Option<TcpTimestamp>,
}

impl RelayDecoder {
    /// Moves the payload in `bytes`, the next part of the stream, to the front, and returns its length.
    pub fn remove_headers(&mut self, bytes: &mut [u8]) -> usize {
        let (mut read_index, mut payload_length) = (0, 0);
        while read_index < bytes.len() {
            if self.remaining_payload_length == 0 {
                self.add_header_byte(bytes[read_index]);
                read_index += 1;
            } else {
                let length = self.remaining_payload_length.min(bytes.len() - read_index);
                bytes.copy_within(read_index..read_index + length, payload_length);
                self.remaining_payload_length -= length;
                read_index += length;
                payload_length += length;
            }
        }
        payload_length
    }

    /// Covers all payload so far.
    pub fn get_timestamp(&self) -> Option<TcpTimestamp> {
        self.timestamp
    }

    fn add_header_byte(&mut self, byte: u8) {
        self.header[self.header_length] = byte;
        self.header_length = (self.header_length + 1) % HEADER_BYTES;
        if self.header_length == 0 {
            let get_word = |index: usize| u32::from_le_bytes(self.header.as_chunks().0[index]);
            let kind = self.header[8];
            self.remaining_payload_length = get_word(0) as usize;
            self.timestamp =
                matches!(kind, UNCONFIRMED_KIND | ACCEPTED_KIND).then_some(TcpTimestamp {
                    ticks: get_word(1),
                    is_accepted: kind == ACCEPTED_KIND,
                });
        }
    }
}
