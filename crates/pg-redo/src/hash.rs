//! Hash index pages: the metapage, buckets, overflow pages and the bitmaps that allocate them.

use crate::Page;
use crate::error::{Result, UNEXPECTED_BLOCK, check_condition};
use crate::operation::{self, DeltaWriter, Operation::Hash};
use crate::page::{self, join_fields, read_array, read_u8, read_u16, read_u32};
use crate::record_type::{RecordType, get_block_number, require_image};
use crate::tuple::{
    INVALID_BLOCK, OffsetList, ensure_consumed, read_index_tuple, read_last_index_tuple,
};
use pg_wal::{BlockReference, FieldReader, Record};
use serde::{Deserialize, Serialize};

// Positions of the special space's fields. The bucket number lies between the links and the flags.
const PREVIOUS_BLOCK: u16 = pg_abi::special_offset_of!(HashPageOpaqueData, hasho_prevblkno) as u16;
const NEXT_BLOCK: u16 = pg_abi::special_offset_of!(HashPageOpaqueData, hasho_nextblkno) as u16;
const FLAGS: u16 = pg_abi::special_offset_of!(HashPageOpaqueData, hasho_flag) as u16;

const PAGE_ID: u32 = pg_abi::HASHO_PAGE_ID;
const NO_BUCKET: u32 = pg_abi::InvalidBucket;

const UNUSED_PAGE: u16 = pg_abi::LH_UNUSED_PAGE as u16;
const OVERFLOW_PAGE: u16 = pg_abi::LH_OVERFLOW_PAGE as u16;
const BITMAP_PAGE: u16 = pg_abi::LH_BITMAP_PAGE as u16;
const META_PAGE: u16 = pg_abi::LH_META_PAGE as u16;
const NEEDS_SPLIT_CLEANUP: u8 = pg_abi::LH_BUCKET_NEEDS_SPLIT_CLEANUP as u8;
const HAS_DEAD_TUPLES: u8 = pg_abi::LH_PAGE_HAS_DEAD_TUPLES as u8;

// Positions of the metapage's fields.
const TUPLE_COUNT: u16 = pg_abi::metapage_offset_of!(HashMetaPageData, hashm_ntuples) as u16;
const MAX_BUCKET: u16 = pg_abi::metapage_offset_of!(HashMetaPageData, hashm_maxbucket) as u16;
const HIGH_MASK: u16 = pg_abi::metapage_offset_of!(HashMetaPageData, hashm_highmask) as u16;
const LOW_MASK: u16 = pg_abi::metapage_offset_of!(HashMetaPageData, hashm_lowmask) as u16;
const SPLIT_POINT: u16 = pg_abi::metapage_offset_of!(HashMetaPageData, hashm_ovflpoint) as u16;
const FIRST_FREE: u16 = pg_abi::metapage_offset_of!(HashMetaPageData, hashm_firstfree) as u16;
const BITMAP_COUNT: u16 = pg_abi::metapage_offset_of!(HashMetaPageData, hashm_nmaps) as u16;
const HASH_FUNCTION: u16 = pg_abi::metapage_offset_of!(HashMetaPageData, hashm_procid) as u16;
const OVERFLOW_COUNTS: u16 = pg_abi::metapage_offset_of!(HashMetaPageData, hashm_spares) as u16;
const BITMAP_BLOCKS: u16 = pg_abi::metapage_offset_of!(HashMetaPageData, hashm_mapp) as u16;
const META_END: u16 =
    (pg_abi::offsets::PAGE_LINE_POINTERS + size_of::<pg_abi::HashMetaPageData>()) as u16;

const META_MAGIC: u32 = pg_abi::HASH_MAGIC;
const META_VERSION: u32 = pg_abi::HASH_VERSION;
const PAGE_CAPACITY_BYTES: u16 = 8152;
const BITMAP_BYTES: u16 = 4096;
const SPLIT_POINT_COUNT: u32 = pg_abi::HASH_MAX_SPLITPOINTS;
const BITMAP_COUNT_MAX: u32 = pg_abi::HASH_MAX_BITMAPS;

const SPLIT_CHANGES_MASKS: u8 = pg_abi::XLH_SPLIT_META_UPDATE_MASKS as u8;
const SPLIT_CHANGES_SPLIT_POINT: u8 = pg_abi::XLH_SPLIT_META_UPDATE_SPLITPOINT as u8;

pub const RECORD_TYPES: &[RecordType] = &[
    RecordType::new(
        pg_abi::XLOG_HASH_INSERT as u8,
        "INSERT",
        &[0, 1],
        compile_insert,
    ),
    RecordType::new(
        pg_abi::XLOG_HASH_INIT_META_PAGE as u8,
        "INIT_META_PAGE",
        &[0],
        compile_new_metapage,
    ),
    RecordType::new(
        pg_abi::XLOG_HASH_INIT_BITMAP_PAGE as u8,
        "INIT_BITMAP_PAGE",
        &[0, 1],
        compile_first_bitmap,
    ),
    RecordType::new(
        pg_abi::XLOG_HASH_ADD_OVFL_PAGE as u8,
        "ADD_OVFL_PAGE",
        &[0, 1, 4],
        compile_add_overflow,
    ),
    RecordType::new(
        pg_abi::XLOG_HASH_SPLIT_ALLOCATE_PAGE as u8,
        "SPLIT_ALLOCATE_PAGE",
        &[0, 1, 2],
        compile_split_start,
    ),
    RecordType::new(
        pg_abi::XLOG_HASH_SPLIT_PAGE as u8,
        "SPLIT_PAGE",
        &[0],
        require_image,
    ),
    RecordType::new(
        pg_abi::XLOG_HASH_SPLIT_COMPLETE as u8,
        "SPLIT_COMPLETE",
        &[0, 1],
        compile_split_end,
    ),
    RecordType::new(
        pg_abi::XLOG_HASH_MOVE_PAGE_CONTENTS as u8,
        "MOVE_PAGE_CONTENTS",
        &[1, 2],
        compile_move,
    ),
    RecordType::new(
        pg_abi::XLOG_HASH_SQUEEZE_PAGE as u8,
        "SQUEEZE_PAGE",
        &[1, 2, 5],
        compile_free_overflow,
    ),
    RecordType::new(
        pg_abi::XLOG_HASH_DELETE as u8,
        "DELETE",
        &[1],
        compile_delete,
    ),
    RecordType::new(
        pg_abi::XLOG_HASH_SPLIT_CLEANUP as u8,
        "SPLIT_CLEANUP",
        &[0],
        compile_split_cleanup,
    ),
    RecordType::new(
        pg_abi::XLOG_HASH_UPDATE_META_PAGE as u8,
        "UPDATE_META_PAGE",
        &[0],
        compile_tuple_count,
    ),
    RecordType::new(
        pg_abi::XLOG_HASH_VACUUM_ONE_PAGE as u8,
        "VACUUM_ONE_PAGE",
        &[0, 1],
        compile_vacuum_page,
    ),
];

/// The record omits its target page if that does not change.
pub const V18_RECORD_TYPES: &[RecordType] = &[RecordType::new(
    pg_abi::XLOG_HASH_SQUEEZE_PAGE as u8,
    "SQUEEZE_PAGE",
    &[2, 5],
    compile_free_overflow,
)];

/// Operations on the metapage.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Operation {
    AddToTupleCount(i32),
    /// Counts one more overflow or bitmap page at the current split point.
    CountOverflowPage,
    RegisterBitmap {
        block_number: u32,
    },
}

impl Operation {
    pub fn apply_to_page(self, page: &mut Page) -> Result {
        match self {
            Self::AddToTupleCount(amount) => {
                let field = page::get_field(page, TUPLE_COUNT)?;
                *field = (f64::from_le_bytes(*field) + f64::from(amount)).to_le_bytes();
                Ok(())
            }
            Self::CountOverflowPage => {
                let position = locate_overflow_count(read_u32(page, SPLIT_POINT)?)?;
                let count = read_u32(page, position)?;
                page::write_u32(page, position, count.wrapping_add(1))
            }
            Self::RegisterBitmap { block_number } => {
                let count = read_u32(page, BITMAP_COUNT)?;
                check_condition(count < BITMAP_COUNT_MAX, "the index has too many bitmaps")?;
                page::write_u32(page, BITMAP_BLOCKS + 4 * count as u16, block_number)?;
                page::write_u32(page, BITMAP_COUNT, count + 1)
            }
        }
    }
}

fn locate_overflow_count(split_point: u32) -> Result<u16> {
    check_condition(
        split_point < SPLIT_POINT_COUNT,
        "a split point is out of range",
    )?;
    Ok(OVERFLOW_COUNTS + 4 * split_point as u16)
}

/// Returns the position and mask of the bitmap bit whose index is `block`'s data.
fn locate_bitmap_bit(block: &BlockReference) -> Result<(u16, u8)> {
    let index = read_u32(block.data, 0)?;
    check_condition(
        index / 8 < BITMAP_BYTES.into(),
        "a bitmap bit is out of range",
    )?;
    Ok((page::HEADER_BYTES + (index / 8) as u16, 1 << (index % 8)))
}

/// Returns the bucket count of a new index and its split point. Each doubling of the bucket count
/// is one split point up to 512 buckets, and four equal steps after that.
fn size_new_index(estimated_tuple_count: f64, tuples_per_bucket: u16) -> (u32, u32) {
    let minimum = ((estimated_tuple_count / f64::from(tuples_per_bucket)) as u32).clamp(2, 1 << 30);
    let exponent = minimum.next_power_of_two().ilog2();
    if exponent < 10 {
        return (1 << exponent, exponent);
    }
    let step = 1 << (exponent - 3);
    let step_count = minimum.div_ceil(step);
    (step_count * step, 10 + 4 * (exponent - 10) + step_count - 5)
}

fn initialize_page(delta: &mut DeltaWriter, previous: u32, bucket: u32, flags: u16) {
    let words = [
        previous,
        INVALID_BLOCK,
        bucket,
        PAGE_ID << 16 | u32::from(flags),
    ];
    delta.initialize_page(words.map(u32::to_le_bytes).as_flattened());
}

/// Every bit of a new bitmap says "in use". The main data starts with the bitmap's length.
fn initialize_bitmap(record: &Record, delta: &mut DeltaWriter) -> Result {
    let length = read_u16(record.main_data, 0)?;
    check_condition(length <= PAGE_CAPACITY_BYTES, "a bitmap is too long")?;
    initialize_page(delta, INVALID_BLOCK, NO_BUCKET, BITMAP_PAGE);
    delta.push_operation(operation::Operation::FillBytes {
        position: page::HEADER_BYTES,
        length,
        value: u8::MAX,
    });
    delta.write_u16(page::LOWER, page::HEADER_BYTES + length);
    Ok(())
}

/// The data is `count` offsets, followed by the tuple for each.
fn insert_moved_tuples(block: &BlockReference, count: u16, delta: &mut DeltaWriter) -> Result {
    let mut fields = FieldReader::new(block.data);
    for offset in OffsetList::read(&mut fields, count)?.iter() {
        delta.insert_item(offset, read_index_tuple(&mut fields)?);
    }
    ensure_consumed(fields)
}

fn compile_new_metapage(
    record: &Record,
    block: &BlockReference,
    delta: &mut DeltaWriter,
) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    let estimated_tuple_count = f64::from_le_bytes(read_array(record.main_data, 0)?);
    let tuples_per_bucket = read_u16(record.main_data, 12)?;
    let (bucket_count, split_point) = size_new_index(estimated_tuple_count, tuples_per_bucket);
    let high_mask = (bucket_count + 1).next_power_of_two() - 1;
    let bitmap_shift = (BITMAP_BYTES * 8).ilog2() as u16;
    let sizes = [
        tuples_per_bucket,
        PAGE_CAPACITY_BYTES,
        BITMAP_BYTES,
        bitmap_shift,
    ];
    let buckets = [bucket_count - 1, high_mask, high_mask / 2, split_point];
    let leading_fields: [u8; 40] = join_fields(&[
        [META_MAGIC, META_VERSION]
            .map(u32::to_le_bytes)
            .as_flattened(),
        &0f64.to_le_bytes(),
        sizes.map(u16::to_le_bytes).as_flattened(),
        buckets.map(u32::to_le_bytes).as_flattened(),
    ]);
    initialize_page(delta, INVALID_BLOCK, NO_BUCKET, META_PAGE);
    delta.write_bytes(page::HEADER_BYTES, &leading_fields);
    delta.write_u32(HASH_FUNCTION, read_u32(record.main_data, 8)?);
    delta.write_u16(page::LOWER, META_END);
    // The first bitmap page, which the next record creates.
    delta.push_operation(Hash(Operation::CountOverflowPage));
    Ok(())
}

fn compile_first_bitmap(
    record: &Record,
    block: &BlockReference,
    delta: &mut DeltaWriter,
) -> Result {
    let block_number = get_block_number(record, 0)?;
    match block.id {
        0 => initialize_bitmap(record, delta)?,
        1 => delta.push_operation(Hash(Operation::RegisterBitmap { block_number })),
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}

fn compile_insert(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let offset = read_u16(record.main_data, 0)?;
    match block.id {
        0 => delta.insert_item(offset, read_last_index_tuple(FieldReader::new(block.data))?),
        1 => delta.push_operation(Hash(Operation::AddToTupleCount(1))),
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}

/// The blocks are the new page, its predecessor, the bitmap in which it was free, a new bitmap,
/// and the metapage.
fn compile_add_overflow(
    record: &Record,
    block: &BlockReference,
    delta: &mut DeltaWriter,
) -> Result {
    match block.id {
        0 => {
            let (previous, bucket) = (get_block_number(record, 1)?, read_u32(block.data, 0)?);
            initialize_page(delta, previous, bucket, OVERFLOW_PAGE);
        }
        1 => delta.write_u32(NEXT_BLOCK, get_block_number(record, 0)?),
        2 => locate_bitmap_bit(block).map(|(position, mask)| delta.set_bits(position, mask))?,
        3 => initialize_bitmap(record, delta)?,
        4 => {
            delta.write_u32(FIRST_FREE, read_u32(block.data, 0)?);
            let is_page_reused = read_u8(record.main_data, 2)? != 0;
            if !is_page_reused {
                delta.push_operation(Hash(Operation::CountOverflowPage));
            }
            if let Ok(block_number) = get_block_number(record, 3) {
                delta.push_operation(Hash(Operation::RegisterBitmap { block_number }));
                delta.push_operation(Hash(Operation::CountOverflowPage));
            }
        }
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}

/// The blocks are the old bucket, the new bucket and the metapage. In a bucket's first page, the
/// previous-block field holds the highest bucket number at its last split.
fn compile_split_start(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let new_bucket = read_u32(record.main_data, 0)?;
    match block.id {
        0 => {
            delta.write_u16(FLAGS, read_u16(record.main_data, 4)?);
            delta.write_u32(PREVIOUS_BLOCK, new_bucket);
        }
        1 => initialize_page(
            delta,
            new_bucket,
            new_bucket,
            read_u16(record.main_data, 6)?,
        ),
        2 => {
            let flags = read_u8(record.main_data, 8)?;
            let mut fields = FieldReader::new(block.data);
            delta.write_u32(MAX_BUCKET, new_bucket);
            if flags & SPLIT_CHANGES_MASKS != 0 {
                delta.write_u32(LOW_MASK, fields.read_u32()?);
                delta.write_u32(HIGH_MASK, fields.read_u32()?);
            }
            if flags & SPLIT_CHANGES_SPLIT_POINT != 0 {
                let split_point = fields.read_u32()?;
                delta.write_u32(SPLIT_POINT, split_point);
                delta.write_u32(locate_overflow_count(split_point)?, fields.read_u32()?);
            }
        }
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}

/// The main data holds the flags of the old bucket, block 0, and of the new bucket, block 1.
fn compile_split_end(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    check_condition(block.id <= 1, UNEXPECTED_BLOCK.0)?;
    delta.write_u16(FLAGS, read_u16(record.main_data, 2 * u16::from(block.id))?);
    Ok(())
}

fn compile_split_cleanup(_: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    delta.clear_bits(FLAGS, NEEDS_SPLIT_CLEANUP);
    Ok(())
}

/// The blocks are the bucket's first page, which is only locked, the target and the source.
fn compile_move(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    match block.id {
        0 => {}
        1 => insert_moved_tuples(block, read_u16(record.main_data, 0)?, delta)?,
        2 => delta.delete_items(OffsetList::parse(block.data)?),
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}

/// The blocks are the bucket's first page, which is only locked, the target of the remaining
/// tuples, the freed page, its predecessor and successor, its bitmap, and the metapage.
fn compile_free_overflow(
    record: &Record,
    block: &BlockReference,
    delta: &mut DeltaWriter,
) -> Result {
    let next = read_u32(record.main_data, 4)?;
    match block.id {
        0 => {}
        1 => {
            insert_moved_tuples(block, read_u16(record.main_data, 8)?, delta)?;
            let is_predecessor = read_u8(record.main_data, 11)? != 0;
            if is_predecessor {
                delta.write_u32(NEXT_BLOCK, next);
            }
        }
        2 => initialize_page(delta, INVALID_BLOCK, NO_BUCKET, UNUSED_PAGE),
        3 => delta.write_u32(NEXT_BLOCK, next),
        4 => delta.write_u32(PREVIOUS_BLOCK, read_u32(record.main_data, 0)?),
        5 => locate_bitmap_bit(block).map(|(position, mask)| delta.clear_bits(position, mask))?,
        6 => delta.write_u32(FIRST_FREE, read_u32(block.data, 0)?),
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}

/// Block 0, the bucket's first page, is only locked.
fn compile_delete(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    check_condition(block.id <= 1, UNEXPECTED_BLOCK.0)?;
    if block.id == 1 {
        delta.delete_items(OffsetList::parse(block.data)?);
        let removes_all_dead_tuples = read_u8(record.main_data, 0)? != 0;
        if removes_all_dead_tuples {
            delta.clear_bits(FLAGS, HAS_DEAD_TUPLES);
        }
    }
    Ok(())
}

fn compile_tuple_count(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    delta.write_bytes(TUPLE_COUNT, &read_array::<8>(record.main_data, 0)?);
    Ok(())
}

fn compile_vacuum_page(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let mut fields = FieldReader::new(record.main_data);
    // The header ends with the count's upper half in version 15, and a standby's flag in 18.
    let count = read_u16(
        fields.read_bytes(pg_abi::SizeOfHashVacuumOnePage as usize)?,
        4,
    )?;
    let offsets = OffsetList::read(&mut fields, count)?;
    match block.id {
        0 => {
            delta.delete_items(offsets);
            delta.clear_bits(FLAGS, HAS_DEAD_TUPLES);
        }
        1 => delta.push_operation(Hash(Operation::AddToTupleCount(-i32::from(count)))),
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}
