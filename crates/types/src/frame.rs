//! The unit of log replication and archiving.

use crate::{Lsn, Term, Timestamp};
use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

pub const FRAME_HEADER_BYTES: usize = 32;

/// Bounds the size of one WAL record, because a record is never split over frames.
pub const FRAME_PAYLOAD_BYTES_MAX: usize = 256 << 20;

/// A range of stock WAL, page headers included, that starts and ends on record boundaries.
///
/// Encoding, little-endian: CRC-32C of all that follows (4), payload length (4), term (8),
/// start LSN (8), maximum commit time (8), payload.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Frame {
    /// The term of the writer that created the frame.
    pub term: Term,
    pub start_lsn: Lsn,
    /// The latest commit timestamp at or below the frame's end in the whole lineage.
    pub max_commit_time: Timestamp,
    pub payload: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("frame is truncated: {available} of {expected} bytes")]
    Truncated { available: usize, expected: usize },
    #[error("frame payload of {length} bytes at {start_lsn} is out of range")]
    InvalidLength { length: usize, start_lsn: Lsn },
    #[error("frame checksum is {actual:08x}, expected {expected:08x}")]
    ChecksumMismatch { actual: u32, expected: u32 },
}

impl Frame {
    pub fn get_end_lsn(&self) -> Lsn {
        self.start_lsn + self.payload.len() as u64
    }

    pub fn get_encoded_length(&self) -> usize {
        FRAME_HEADER_BYTES + self.payload.len()
    }

    /// Returns the bytes that precede the payload in the encoding.
    pub fn encode_header(&self) -> [u8; FRAME_HEADER_BYTES] {
        let mut header = [0; FRAME_HEADER_BYTES];
        let mut fields = &mut header[4..];
        fields.put_u32_le(self.payload.len() as u32);
        fields.put_u64_le(self.term.0);
        fields.put_u64_le(self.start_lsn.0);
        fields.put_i64_le(self.max_commit_time.0);
        let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
        digest.update(&header[4..]);
        digest.update(&self.payload);
        header[..4].copy_from_slice(&(digest.finalize() as u32).to_le_bytes());
        header
    }

    pub fn encode(&self, output: &mut impl BufMut) {
        output.put_slice(&self.encode_header());
        output.put_slice(&self.payload);
    }

    /// Removes one frame from the front of `input` without copying. On error `input` is unchanged.
    pub fn decode(input: &mut Bytes) -> Result<Self, FrameError> {
        let available = input.len();
        let require = |expected: usize| {
            if available >= expected {
                Ok(expected)
            } else {
                Err(FrameError::Truncated {
                    available,
                    expected,
                })
            }
        };
        let mut header = &input[..require(FRAME_HEADER_BYTES)?];
        let expected = header.get_u32_le();
        let length = header.get_u32_le() as usize;
        let term = Term(header.get_u64_le());
        let start_lsn = Lsn(header.get_u64_le());
        let max_commit_time = Timestamp(header.get_i64_le());
        if length > FRAME_PAYLOAD_BYTES_MAX || start_lsn.0.checked_add(length as u64).is_none() {
            return Err(FrameError::InvalidLength { length, start_lsn });
        }
        let actual = crc_fast::crc32_iscsi(&input[4..require(FRAME_HEADER_BYTES + length)?]);
        if actual != expected {
            return Err(FrameError::ChecksumMismatch { actual, expected });
        }
        input.advance(FRAME_HEADER_BYTES);
        Ok(Self {
            term,
            start_lsn,
            max_commit_time,
            payload: input.split_to(length),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn decodes_intact_frames_and_rejects_damaged_ones(
            payload: Vec<u8>, term: u64, start: u32, time: i64, index: prop::sample::Index, bit in 0..8,
        ) {
            let frame = Frame {
                term: Term(term),
                start_lsn: Lsn(start.into()),
                max_commit_time: Timestamp(time),
                payload: payload.into(),
            };
            let mut encoded = Vec::new();
            frame.encode(&mut encoded);
            prop_assert_eq!(Frame::decode(&mut encoded.clone().into()), Ok(frame));
            let index = index.index(encoded.len());
            prop_assert!(Frame::decode(&mut encoded[..index].to_vec().into()).is_err());
            encoded[index] ^= 1u8 << bit;
            prop_assert!(Frame::decode(&mut encoded.into()).is_err());
        }
    }
}
