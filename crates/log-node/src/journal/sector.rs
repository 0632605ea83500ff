//! Self-describing sectors.
//!
//! A disk writes a sector completely or not at all. An interrupted write therefore leaves sectors
//! that are each current or stale, while damage leaves a sector that is neither.

use bytes::{Buf, BufMut};
use std::ops::{Deref, DerefMut, Range};

pub const SECTOR_BYTES: usize = 512;
/// The rest is the trailer: sector number, index in the batch, batch length, CRC-32C (4 each).
pub const SECTOR_PAYLOAD_BYTES: usize = SECTOR_BYTES - 16;
/// Batches are whole blocks, so a write never shares a physical sector with acknowledged data.
pub const BLOCK_SECTORS: u64 = 8;
pub const BLOCK_BYTES: usize = BLOCK_SECTORS as usize * SECTOR_BYTES;
const CHECKSUM_OFFSET: usize = SECTOR_BYTES - 4;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SectorState {
    /// Written at this sector number, as part of the batch that spans these sectors.
    Current(Range<u64>),
    /// Zeros, or intact content from an earlier use of the segment file.
    Stale,
    Damaged,
}

/// Returns the number of sectors of a batch with `payload_length` bytes.
pub fn get_batch_sector_count(payload_length: usize) -> u64 {
    (payload_length.div_ceil(SECTOR_PAYLOAD_BYTES) as u64).next_multiple_of(BLOCK_SECTORS)
}

/// Fills `sector` with `payload`, zero padding and the trailer.
pub fn encode_sector(sector: &mut [u8], payload: &[u8], number: u64, batch: &Range<u64>) {
    let mut output = &mut sector[..];
    output.put_slice(payload);
    output.put_bytes(0, SECTOR_PAYLOAD_BYTES - payload.len());
    // Stale content is one journal cycle old, so the low 32 bits tell it apart.
    output.put_u32_le(number as u32);
    output.put_u32_le((number - batch.start) as u32);
    output.put_u32_le((batch.end - batch.start) as u32);
    let checksum = crc_fast::crc32_iscsi(&sector[..CHECKSUM_OFFSET]);
    sector[CHECKSUM_OFFSET..].copy_from_slice(&checksum.to_le_bytes());
}

pub fn classify_sector(sector: &[u8], number: u64) -> SectorState {
    let mut trailer = &sector[SECTOR_PAYLOAD_BYTES..];
    let stored_number = trailer.get_u32_le();
    let index = u64::from(trailer.get_u32_le());
    let sector_count = u64::from(trailer.get_u32_le());
    if trailer.get_u32_le() != crc_fast::crc32_iscsi(&sector[..CHECKSUM_OFFSET]) {
        return if sector == [0; SECTOR_BYTES] {
            SectorState::Stale
        } else {
            SectorState::Damaged
        };
    }
    match number.checked_sub(index) {
        _ if stored_number != number as u32 => SectorState::Stale,
        Some(start) if index < sector_count => SectorState::Current(start..start + sector_count),
        _ => SectorState::Damaged,
    }
}

/// Zero-initialized memory with the alignment that direct I/O requires.
pub struct AlignedBuffer {
    storage: Vec<u8>,
    range: Range<usize>,
}

impl AlignedBuffer {
    pub fn new(sector_count: u64) -> Self {
        let length = sector_count as usize * SECTOR_BYTES;
        let storage = vec![0; length + BLOCK_BYTES];
        let offset = storage.as_ptr().align_offset(BLOCK_BYTES);
        let range = offset..offset + length;
        Self { storage, range }
    }
}

impl Deref for AlignedBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.storage[self.range.clone()]
    }
}

impl DerefMut for AlignedBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.storage[self.range.clone()]
    }
}
