//! Writing records as raw WAL.

use crate::layout::{self, SEGMENT_BYTES, WAL_PAGE_BYTES};
use crate::record::{self, CHECKSUM_OFFSET, RECORD_HEADER_BYTES};
use crate::{BlockReference, ResourceManager};
use bytes::BufMut;
use pg_abi::MajorVersion;
use types::Lsn;

/// The fields of a [`crate::Record`] that do not depend on its position.
#[derive(Clone, Copy, Debug, Default)]
pub struct NewRecord<'a> {
    pub resource_manager: ResourceManager,
    pub info: u8,
    pub xid: u32,
    pub blocks: &'a [BlockReference<'a>],
    pub main_data: &'a [u8],
}

/// Continues a WAL stream at a record boundary.
#[derive(Clone, Copy, Debug)]
pub struct Encoder {
    pub version: MajorVersion,
    /// Stored in the first page of each segment.
    pub system_identifier: u64,
    pub boundary: Lsn,
    pub last_record_lsn: Lsn,
}

impl Encoder {
    /// Appends the WAL from `self.boundary` to the next boundary, with page headers and padding.
    /// Afterwards `self.last_record_lsn` is the new record's start and `self.boundary` its end.
    pub fn append_record(&mut self, record: &NewRecord, output: &mut Vec<u8>) {
        let bytes = encode_record(record, self.last_record_lsn);
        let mut position = self.boundary;
        let mut remaining = &bytes[..];
        while !remaining.is_empty() {
            if position.0.is_multiple_of(WAL_PAGE_BYTES) {
                let is_continuation = remaining.len() < bytes.len();
                let length = u32::from(is_continuation) * remaining.len() as u32;
                layout::encode_page_header(
                    self.version,
                    position,
                    length,
                    self.system_identifier,
                    output,
                );
                position = layout::get_record_start(position);
            }
            let length = remaining.len().min(layout::get_page_remainder(position));
            output.put_slice(&remaining[..length]);
            remaining = &remaining[length..];
            position = position + length as u64;
        }
        let is_switch = record::is_switch(record.resource_manager as u8, record.info);
        let alignment = if is_switch { SEGMENT_BYTES } else { 8 };
        self.last_record_lsn = layout::get_record_start(self.boundary);
        self.boundary = Lsn(position.0.next_multiple_of(alignment));
        output.put_bytes(0, self.boundary.bytes_since(position) as usize);
    }
}

fn encode_record(record: &NewRecord, previous_lsn: Lsn) -> Vec<u8> {
    let mut bytes = Vec::new();
    bytes.put_u32_le(0);
    bytes.put_u32_le(record.xid);
    bytes.put_u64_le(previous_lsn.0);
    bytes.put_slice(&[record.info, record.resource_manager as u8]);
    bytes.resize(RECORD_HEADER_BYTES, 0);
    for block in record.blocks {
        encode_block_header(block, &mut bytes);
    }
    match u8::try_from(record.main_data.len()) {
        Ok(0) => {}
        Ok(length) => bytes.put_slice(&[record::TAG_SHORT_MAIN_DATA, length]),
        Err(_) => {
            bytes.put_u8(record::TAG_LONG_MAIN_DATA);
            bytes.put_u32_le(record.main_data.len() as u32);
        }
    }
    for block in record.blocks {
        if let Some(image) = block.image {
            bytes.put_slice(image.before_hole);
            bytes.put_slice(image.after_hole);
        }
        bytes.put_slice(block.data);
    }
    bytes.put_slice(record.main_data);
    let length = bytes.len() as u32;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    let checksum = record::compute_checksum(&bytes);
    bytes[CHECKSUM_OFFSET..RECORD_HEADER_BYTES].copy_from_slice(&checksum.to_le_bytes());
    bytes
}

fn encode_block_header(block: &BlockReference, output: &mut Vec<u8>) {
    let flags = block.fork as u8
        | (u8::from(block.image.is_some()) * record::BLOCK_HAS_IMAGE)
        | (u8::from(!block.data.is_empty()) * record::BLOCK_HAS_DATA)
        | (u8::from(block.will_initialize) * record::BLOCK_WILL_INITIALIZE);
    output.put_slice(&[block.id, flags]);
    output.put_u16_le(block.data.len() as u16);
    if let Some(image) = block.image {
        let length = image.before_hole.len() + image.after_hole.len();
        let has_hole = length < types::PAGE_BYTES;
        output.put_u16_le(length as u16);
        output.put_u16_le(u16::from(has_hole) * image.before_hole.len() as u16);
        output.put_u8(
            (u8::from(has_hole) * record::IMAGE_HAS_HOLE)
                | (u8::from(image.replaces_redo) * record::IMAGE_APPLY),
        );
    }
    output.put_u32_le(block.tablespace);
    output.put_u32_le(block.relation.database);
    output.put_u32_le(block.relation.file_number);
    output.put_u32_le(block.block_number);
}
