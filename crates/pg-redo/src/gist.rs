//! GiST pages.

use crate::error::{Result, UNEXPECTED_BLOCK, check_condition};
use crate::operation::{DeltaWriter, Operation};
use crate::page::{encode_lsn, join_fields, read_array, read_u8, read_u16, read_u32};
use crate::record_type::{RecordType, get_block_number};
use crate::tuple::{INVALID_BLOCK, IndexTuples, OffsetList, read_last_index_tuple};
use pg_wal::{BlockReference, FieldReader, Record};
use types::Lsn;

const PAGE_UPDATE: u8 = pg_abi::XLOG_GIST_PAGE_UPDATE as u8;
const PAGE_SPLIT: u8 = pg_abi::XLOG_GIST_PAGE_SPLIT as u8;

// Positions of the special space's fields. The right link lies between them.
const SPLIT_LSN: u16 = pg_abi::special_offset_of!(GISTPageOpaqueData, nsn) as u16;
const FLAGS: u16 = pg_abi::special_offset_of!(GISTPageOpaqueData, flags) as u16;

const PAGE_ID: u16 = pg_abi::GIST_PAGE_ID as u16;
const ROOT_BLOCK: u32 = 0;

const LEAF: u8 = pg_abi::F_LEAF as u8;
const DELETED: u8 = pg_abi::F_DELETED as u8;
const FOLLOW_RIGHT: u8 = pg_abi::F_FOLLOW_RIGHT as u8;
const HAS_DEAD_TUPLES: u8 = pg_abi::F_HAS_GARBAGE as u8;

pub const RECORD_TYPES: &[RecordType] = &[
    RecordType::new(PAGE_UPDATE, "PAGE_UPDATE", &[0], compile_update),
    RecordType::new(
        pg_abi::XLOG_GIST_DELETE as u8,
        "DELETE",
        &[0],
        compile_delete::<{ pg_abi::v15::SizeOfGistxlogDelete as usize }>,
    ),
    RecordType::without_blocks(pg_abi::XLOG_GIST_PAGE_REUSE as u8, "PAGE_REUSE"),
    RecordType::new(PAGE_SPLIT, "PAGE_SPLIT", &[1, 2], compile_split),
    RecordType::new(
        pg_abi::XLOG_GIST_PAGE_DELETE as u8,
        "PAGE_DELETE",
        &[0, 1],
        compile_page_delete,
    ),
    RecordType::without_blocks(pg_abi::XLOG_GIST_ASSIGN_LSN as u8, "ASSIGN_LSN"),
];

pub const V18_RECORD_TYPES: &[RecordType] = &[RecordType::new(
    pg_abi::XLOG_GIST_DELETE as u8,
    "DELETE",
    &[0],
    compile_delete::<{ pg_abi::v18::SizeOfGistxlogDelete as usize }>,
)];

/// Completes the split of the child whose downlink `record` inserts. The primary does this after it
/// has written the record, so the child's image lacks the change too.
pub fn compile_change_after_image(
    record: &Record,
    block: &BlockReference,
    delta: &mut DeltaWriter,
) {
    if matches!((record.info, block.id), (PAGE_UPDATE, 1) | (PAGE_SPLIT, 0)) {
        delta.write_bytes(SPLIT_LSN, &encode_lsn(record.end_lsn));
        delta.clear_bits(FLAGS, FOLLOW_RIGHT);
    }
}

/// The data lists the offsets to delete and the tuples to append. One of each is a replacement.
fn compile_update(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    check_condition(block.id <= 1, UNEXPECTED_BLOCK.0)?;
    if block.id == 1 {
        return Ok(());
    }
    let mut fields = FieldReader::new(block.data);
    match (
        read_u16(record.main_data, 0)?,
        read_u16(record.main_data, 2)?,
    ) {
        (1, 1) => delta.push_operation(Operation::ReplaceItem {
            offset: fields.read_u16()?,
            item: read_last_index_tuple(fields)?,
        }),
        (delete_count, insert_count) => {
            delta.delete_items(OffsetList::read(&mut fields, delete_count)?);
            let tuples = IndexTuples::parse_counted(fields.read_remaining(), insert_count.into())?;
            delta.push_operation(Operation::AppendIndexTuples(tuples));
        }
    }
    Ok(())
}

fn compile_delete<const HEADER_BYTES: usize>(
    record: &Record,
    block: &BlockReference,
    delta: &mut DeltaWriter,
) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    let mut fields = FieldReader::new(record.main_data);
    let count = read_u16(fields.read_bytes(HEADER_BYTES)?, 4)?;
    delta.delete_items(OffsetList::read(&mut fields, count)?);
    delta.clear_bits(FLAGS, HAS_DEAD_TUPLES);
    Ok(())
}

/// Blocks from 1 on are the resulting pages from left to right, preceded by the root if it split.
fn compile_split(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let page_count = read_u16(record.main_data, 18)?;
    check_condition(u16::from(block.id) <= page_count, UNEXPECTED_BLOCK.0)?;
    if block.id == 0 {
        return Ok(());
    }
    let leaf_flag = u8::from(read_u8(record.main_data, 16)? != 0) * LEAF;
    let (right_link, flags) = if block.block_number == ROOT_BLOCK {
        (INVALID_BLOCK, 0)
    } else if u16::from(block.id) == page_count {
        (read_u32(record.main_data, 0)?, leaf_flag)
    } else {
        let lacks_downlink =
            read_u8(record.main_data, 20)? != 0 && get_block_number(record, 1)? != ROOT_BLOCK;
        let flags = leaf_flag | (u8::from(lacks_downlink) * FOLLOW_RIGHT);
        (get_block_number(record, block.id + 1)?, flags)
    };
    let split_lsn = Lsn(u64::from_le_bytes(read_array(record.main_data, 8)?));
    delta.initialize_page(&join_fields::<16>(&[
        &encode_lsn(split_lsn),
        &right_link.to_le_bytes(),
        &[flags, 0],
        &PAGE_ID.to_le_bytes(),
    ]));
    let mut fields = FieldReader::new(block.data);
    let count = fields.read_u32()? as usize;
    let tuples = IndexTuples::parse_counted(fields.read_remaining(), count)?;
    delta.push_operation(Operation::AppendIndexTuples(tuples));
    Ok(())
}

/// Block 0 is the empty leaf, which keeps the deleting transaction's ID, and block 1 its parent.
fn compile_page_delete(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let offset = read_u16(record.main_data, 8)?;
    match block.id {
        0 => {
            delta.set_bits(FLAGS, DELETED);
            delta.write_contents(&read_array::<8>(record.main_data, 0)?);
        }
        1 => delta.push_operation(Operation::DeleteItem { offset }),
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}
