//! The unit of log replication and archiving.

mod payload;
mod record_headers;

pub use payload::Payload;

use crate::{Lsn, Term, Timestamp};
use bytes::{Buf, BufMut, Bytes};
use serde::{Deserialize, Serialize};

pub const FRAME_HEADER_BYTES: usize = 32;

/// Bounds the size of one WAL record, because a record is never split over frames.
pub const FRAME_PAYLOAD_BYTES_MAX: usize = 256 << 20;

/// Set in the encoded length of a compressed payload.
const COMPRESSED_FLAG: u32 = 1 << 31;

/// A range of stock WAL, page headers included, that starts and ends on record boundaries.
///
/// Encoding, little-endian: CRC-32C of all that follows (4), payload length and flag (4), term (8),
/// start LSN (8), maximum commit time (8), payload.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Frame {
    /// The term of the writer that created the frame.
    pub term: Term,
    pub start_lsn: Lsn,
    /// The latest commit timestamp at or below the frame's end in the whole lineage.
    pub max_commit_time: Timestamp,
    pub payload: Payload,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("frame is truncated: {available} of {expected} bytes")]
    Truncated { available: usize, expected: usize },
    #[error("frame payload of {length} bytes at {start_lsn} is out of range")]
    InvalidLength { length: usize, start_lsn: Lsn },
    #[error("frame checksum is {actual:08x}, expected {expected:08x}")]
    ChecksumMismatch { actual: u32, expected: u32 },
    #[error("frame payload of {stored_length} bytes has no valid WAL length")]
    InvalidWalLength { stored_length: u64 },
    #[error("the frame at {start_lsn} does not decompress to the WAL of its checksum")]
    InvalidCompression { start_lsn: Lsn },
}

impl Frame {
    pub fn get_end_lsn(&self) -> Lsn {
        self.start_lsn + self.payload.get_wal_length() as u64
    }

    pub fn get_encoded_length(&self) -> usize {
        FRAME_HEADER_BYTES + self.payload.get_bytes().len()
    }

    /// Returns the bytes that precede the payload in the encoding.
    pub fn encode_header(&self) -> [u8; FRAME_HEADER_BYTES] {
        let payload = self.payload.get_bytes();
        let flag = COMPRESSED_FLAG * u32::from(self.payload.is_compressed());
        let mut header = [0; FRAME_HEADER_BYTES];
        let mut fields = &mut header[4..];
        fields.put_u32_le(payload.len() as u32 | flag);
        fields.put_u64_le(self.term.0);
        fields.put_u64_le(self.start_lsn.0);
        fields.put_i64_le(self.max_commit_time.0);
        let checksum = compute_checksum(&header[4..], payload);
        header[..4].copy_from_slice(&checksum.to_le_bytes());
        header
    }

    pub fn encode_payload(&self, output: &mut impl BufMut) {
        output.put_slice(self.payload.get_bytes());
    }

    pub fn encode(&self, output: &mut impl BufMut) {
        output.put_slice(&self.encode_header());
        self.encode_payload(output);
    }

    /// Removes one frame from the front of `input`, without copying or decompressing. On error
    /// `input` is unchanged.
    pub fn decode(input: &mut Bytes) -> Result<Self, FrameError> {
        let header = input.first_chunk().ok_or(FrameError::Truncated {
            available: input.len(),
            expected: FRAME_HEADER_BYTES,
        })?;
        let frame = Self::decode_payload(header, &mut input.slice(FRAME_HEADER_BYTES..))?;
        input.advance(frame.get_encoded_length());
        Ok(frame)
    }

    /// Like `decode`, for an `input` that starts after `header`. An error can consume input.
    pub fn decode_payload(
        header: &[u8; FRAME_HEADER_BYTES],
        input: &mut Bytes,
    ) -> Result<Self, FrameError> {
        let mut fields = &header[..];
        let expected = fields.get_u32_le();
        let flagged_length = fields.get_u32_le();
        let term = Term(fields.get_u64_le());
        let start_lsn = Lsn(fields.get_u64_le());
        let max_commit_time = Timestamp(fields.get_i64_le());
        let stored_length = (flagged_length & !COMPRESSED_FLAG) as usize;
        let bytes = input.get(..stored_length).ok_or(FrameError::Truncated {
            available: FRAME_HEADER_BYTES + input.len(),
            expected: FRAME_HEADER_BYTES + stored_length,
        })?;
        let actual = compute_checksum(&header[4..], bytes);
        if actual != expected {
            return Err(FrameError::ChecksumMismatch { actual, expected });
        }
        let is_compressed = flagged_length & COMPRESSED_FLAG != 0;
        let payload = Payload::try_from((is_compressed, input.split_to(stored_length)))?;
        let length = payload.get_wal_length();
        if start_lsn.0.checked_add(length as u64).is_none() {
            return Err(FrameError::InvalidLength { length, start_lsn });
        }
        Ok(Self {
            term,
            start_lsn,
            max_commit_time,
            payload,
        })
    }
}

/// Returns the concatenated WAL of `frames`.
pub fn decompress_frames(frames: &[Frame]) -> Result<Bytes, FrameError> {
    let lengths = frames.iter().map(|frame| frame.payload.get_wal_length());
    let mut wal = Vec::with_capacity(lengths.sum());
    for frame in frames {
        let start_lsn = frame.start_lsn;
        if !frame.payload.append_wal(start_lsn, &mut wal) {
            return Err(FrameError::InvalidCompression { start_lsn });
        }
    }
    Ok(wal.into())
}

/// Returns the CRC-32C of `first` followed by `second`.
fn compute_checksum(first: &[u8], second: &[u8]) -> u32 {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc32Iscsi);
    digest.update(first);
    digest.update(second);
    digest.finalize() as u32
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn damage_that_precedes_the_frame_checksum_never_yields_other_wal() {
        let wal =
            Bytes::from_iter((0..2000u32).flat_map(|number| (24 + number % 50).to_le_bytes()));
        let (is_compressed, bytes) = Payload::compress_wal(Lsn(64), wal.clone()).into();
        assert!(is_compressed);
        for bit_index in 0..bytes.len() * 8 {
            let mut damaged = bytes.to_vec();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            let result = Payload::try_from((true, damaged.into())).and_then(|payload| {
                decompress_frames(&[Frame {
                    term: Term(1),
                    start_lsn: Lsn(64),
                    max_commit_time: Timestamp(1),
                    payload,
                }])
            });
            assert!(
                result.ok().is_none_or(|actual| actual == wal),
                "bit {bit_index}"
            );
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn decodes_intact_frames_and_rejects_damaged_ones(
            pattern: Vec<u8>, repeat_count in 1..80usize, term: u64, start: u32, time: i64,
            index: prop::sample::Index, bit in 0..8,
        ) {
            let wal = Bytes::from(pattern.repeat(repeat_count));
            let frame = Frame {
                term: Term(term),
                start_lsn: Lsn(start.into()),
                max_commit_time: Timestamp(time),
                payload: Payload::compress_wal(Lsn(start.into()), wal.clone()),
            };
            prop_assert!(frame.get_encoded_length() <= FRAME_HEADER_BYTES + wal.len().min(pattern.len() + 48));
            prop_assert_eq!(decompress_frames(&[frame.clone(), frame.clone()]), Ok(wal.repeat(2).into()));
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
