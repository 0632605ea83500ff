//! B-tree records.

use super::apply::{NewItem, Operation};
use super::{FLAGS, LEFT_SIBLING, NO_SIBLING, RIGHT_SIBLING, TID_IS_REPURPOSED};
use crate::error::{Result, UNEXPECTED_BLOCK, check_condition};
use crate::operation::{DeltaWriter, Operation::Btree};
use crate::page::{join_fields, read_array, read_u8, read_u16, read_u32};
use crate::record_type::{RecordType, get_block_number};
use crate::tuple::{
    INDEX_TUPLE_HEADER_BYTES, IndexTuples, OffsetList, encode_tid, ensure_consumed,
    read_index_tuple, read_last_index_tuple,
};
use pg_wal::{BlockReference, FieldReader, Record};

const SPLIT_NEW_ITEM_LEFT: u8 = pg_abi::XLOG_BTREE_SPLIT_L as u8;
const INSERT_IN_POSTING_LIST: u8 = pg_abi::XLOG_BTREE_INSERT_POST as u8;
const DELETE: u8 = pg_abi::XLOG_BTREE_DELETE as u8;

const LEAF: u16 = pg_abi::BTP_LEAF as u16;
const ROOT: u16 = pg_abi::BTP_ROOT as u16;
const DELETED: u16 = pg_abi::BTP_DELETED as u16;
const META: u16 = pg_abi::BTP_META as u16;
const HALF_DEAD: u16 = pg_abi::BTP_HALF_DEAD as u16;
const HAS_DEAD_ITEMS: u8 = pg_abi::BTP_HAS_GARBAGE as u8;
const INCOMPLETE_SPLIT: u8 = pg_abi::BTP_INCOMPLETE_SPLIT as u8;
const HAS_FULL_XID: u16 = pg_abi::BTP_HAS_FULLXID as u16;

const VACUUM_CYCLE: u16 = pg_abi::special_offset_of!(BTPageOpaqueData, btpo_cycleid) as u16;
const META_MAGIC: u32 = pg_abi::BTREE_MAGIC;

pub const RECORD_TYPES: &[RecordType] = &[
    RecordType::new(
        pg_abi::XLOG_BTREE_INSERT_LEAF as u8,
        "INSERT_LEAF",
        &[0],
        compile_insert,
    ),
    RecordType::new(
        pg_abi::XLOG_BTREE_INSERT_UPPER as u8,
        "INSERT_UPPER",
        &[0, 1],
        compile_insert,
    ),
    RecordType::new(
        pg_abi::XLOG_BTREE_INSERT_META as u8,
        "INSERT_META",
        &[0, 1, 2],
        compile_insert,
    ),
    RecordType::new(SPLIT_NEW_ITEM_LEFT, "SPLIT_L", &[0, 1], compile_split),
    RecordType::new(
        pg_abi::XLOG_BTREE_SPLIT_R as u8,
        "SPLIT_R",
        &[0, 1],
        compile_split,
    ),
    RecordType::new(INSERT_IN_POSTING_LIST, "INSERT_POST", &[0], compile_insert),
    RecordType::new(
        pg_abi::XLOG_BTREE_DEDUP as u8,
        "DEDUP",
        &[0],
        compile_deduplicate,
    ),
    RecordType::new(DELETE, "DELETE", &[0], compile_delete),
    RecordType::new(
        pg_abi::XLOG_BTREE_UNLINK_PAGE as u8,
        "UNLINK_PAGE",
        &[0, 2],
        compile_unlink,
    ),
    RecordType::new(
        pg_abi::XLOG_BTREE_UNLINK_PAGE_META as u8,
        "UNLINK_PAGE_META",
        &[0, 2, 4],
        compile_unlink,
    ),
    RecordType::new(
        pg_abi::XLOG_BTREE_NEWROOT as u8,
        "NEWROOT",
        &[0, 2],
        compile_new_root,
    ),
    RecordType::new(
        pg_abi::XLOG_BTREE_MARK_PAGE_HALFDEAD as u8,
        "MARK_PAGE_HALFDEAD",
        &[0, 1],
        compile_half_dead,
    ),
    RecordType::new(
        pg_abi::XLOG_BTREE_VACUUM as u8,
        "VACUUM",
        &[0],
        compile_delete,
    ),
    RecordType::without_blocks(pg_abi::XLOG_BTREE_REUSE_PAGE as u8, "REUSE_PAGE"),
    RecordType::new(
        pg_abi::XLOG_BTREE_META_CLEANUP as u8,
        "META_CLEANUP",
        &[0],
        |_, block, delta| rebuild_metapage(block, delta),
    ),
];

pub const V18_RECORD_TYPES: &[RecordType] = &[RecordType::new(
    pg_abi::XLOG_BTREE_VACUUM as u8,
    "VACUUM",
    &[0],
    |record, block, delta| {
        compile_delete(record, block, delta).map(|()| delta.write_u16(VACUUM_CYCLE, 0))
    },
)];

fn get_leaf_flag(level: u32) -> u16 {
    u16::from(level == 0) * LEAF
}

fn initialize_page(delta: &mut DeltaWriter, left: u32, right: u32, level: u32, flags: u16) {
    let words = [left, right, level, flags.into()].map(u32::to_le_bytes);
    delta.initialize_page(words.as_flattened());
}

/// The data holds six 32-bit fields in the metapage's order, and then the deduplication flag.
fn rebuild_metapage(block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let unused_tuple_count = -1.0f64;
    initialize_page(delta, NO_SIBLING, NO_SIBLING, 0, META);
    delta.write_contents(&join_fields::<48>(&[
        &META_MAGIC.to_le_bytes(),
        &read_array::<24>(block.data, 0)?,
        &[0; 4],
        &unused_tuple_count.to_le_bytes(),
        &[read_u8(block.data, 24)?],
    ]));
    Ok(())
}

/// A half-dead leaf holds only a keyless high key, which points to the top of its subtree.
/// `links` starts with the left sibling, the right sibling and that top block.
fn rebuild_half_dead_leaf(links: [u8; 12], delta: &mut DeltaWriter) -> Result {
    let info = INDEX_TUPLE_HEADER_BYTES as u16 | TID_IS_REPURPOSED;
    let top_parent = encode_tid(read_u32(&links, 8)?, 0);
    initialize_page(
        delta,
        read_u32(&links, 0)?,
        read_u32(&links, 4)?,
        0,
        HALF_DEAD | LEAF,
    );
    delta.insert_item(1, &join_fields::<8>(&[&top_parent, &info.to_le_bytes()]));
    Ok(())
}

/// Block 1 is the child whose split this insertion completes, and block 2 the metapage.
fn compile_insert(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let offset = read_u16(record.main_data, 0)?;
    let mut fields = FieldReader::new(block.data);
    match block.id {
        0 if record.info == INSERT_IN_POSTING_LIST => {
            delta.push_operation(Btree(Operation::InsertSplittingPostingList(NewItem {
                offset,
                posting_index: fields.read_u16()?,
                tuple: read_last_index_tuple(fields)?,
            })));
        }
        0 => delta.insert_item(offset, read_last_index_tuple(fields)?),
        1 => delta.clear_bits(FLAGS, INCOMPLETE_SPLIT),
        2 => rebuild_metapage(block, delta)?,
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}

/// The blocks are the left half, the right half, the former right sibling, and the child whose
/// split this one completes.
fn compile_split(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let level = read_u32(record.main_data, 0)?;
    let right = get_block_number(record, 1)?;
    match block.id {
        0 => {
            delta.push_operation(Btree(read_left_half(record, block)?));
            delta.write_u32(RIGHT_SIBLING, right);
            // The upper half of the word is the vacuum cycle ID, which matters only locally.
            let flags = u16::from(INCOMPLETE_SPLIT) | get_leaf_flag(level);
            delta.write_u32(FLAGS, flags.into());
        }
        1 => {
            let left = get_block_number(record, 0)?;
            let sibling = get_block_number(record, 2).unwrap_or(NO_SIBLING);
            initialize_page(delta, left, sibling, level, get_leaf_flag(level));
            delta.push_operation(Btree(Operation::LoadReversed(IndexTuples::parse(
                block.data,
            )?)));
        }
        2 => delta.write_u32(LEFT_SIBLING, right),
        3 => delta.clear_bits(FLAGS, INCOMPLETE_SPLIT),
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}

fn read_left_half<'a>(record: &Record, block: &BlockReference<'a>) -> Result<Operation<'a>> {
    let is_new_item_left = record.info == SPLIT_NEW_ITEM_LEFT;
    let posting_index = read_u16(record.main_data, 8)?;
    let mut fields = FieldReader::new(block.data);
    let new_item = if is_new_item_left || posting_index != 0 {
        Some(NewItem {
            offset: read_u16(record.main_data, 6)?,
            posting_index,
            tuple: read_index_tuple(&mut fields)?,
        })
    } else {
        None
    };
    Ok(Operation::KeepLeftHalf {
        first_right_offset: read_u16(record.main_data, 4)?,
        high_key: read_last_index_tuple(fields)?,
        new_item,
        is_new_item_left,
    })
}

fn compile_deduplicate(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    let mut fields = FieldReader::new(block.data);
    let run_count = usize::from(read_u16(record.main_data, 0)?);
    let runs = OffsetList::read(&mut fields, 2 * run_count)?;
    delta.push_operation(Btree(Operation::Deduplicate(runs)));
    delta.clear_bits(FLAGS, HAS_DEAD_ITEMS);
    ensure_consumed(fields)
}

/// The data lists the deleted items, the shrunk posting lists, and each list's removed entries.
fn compile_delete(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    let counts = if record.info == DELETE { 4 } else { 0 };
    let mut fields = FieldReader::new(block.data);
    let deleted = OffsetList::read(&mut fields, read_u16(record.main_data, counts)?)?;
    let shrunk = OffsetList::read(&mut fields, read_u16(record.main_data, counts + 2)?)?;
    for offset in shrunk.iter() {
        let count = fields.read_u16()?;
        let indexes = OffsetList::read(&mut fields, count)?;
        delta.push_operation(Btree(Operation::RemovePostings { offset, indexes }));
    }
    delta.delete_items(deleted);
    delta.clear_bits(FLAGS, HAS_DEAD_ITEMS);
    ensure_consumed(fields)
}

/// Block 0 is the leaf, and block 1 the parent of the subtree that is being deleted.
fn compile_half_dead(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let offset = read_u16(record.main_data, 0)?;
    match block.id {
        0 => rebuild_half_dead_leaf(read_array(record.main_data, 8)?, delta)?,
        1 => delta.push_operation(Btree(Operation::MergeDownlinks { offset })),
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}

/// The blocks are the deleted page, its left and right siblings, the half-dead leaf below it, and
/// the metapage.
fn compile_unlink(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let left = read_u32(record.main_data, 0)?;
    let right = read_u32(record.main_data, 4)?;
    let level = read_u32(record.main_data, 8)?;
    match block.id {
        0 => {
            let flags = DELETED | HAS_FULL_XID | get_leaf_flag(level);
            let reusable_after_xid = read_array::<8>(record.main_data, 16)?;
            initialize_page(delta, left, right, level, flags);
            delta.write_contents(&reusable_after_xid);
        }
        1 => delta.write_u32(RIGHT_SIBLING, right),
        2 => delta.write_u32(LEFT_SIBLING, left),
        3 => rebuild_half_dead_leaf(read_array(record.main_data, 24)?, delta)?,
        4 => rebuild_metapage(block, delta)?,
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}

/// The blocks are the new root, the former root, and the metapage.
fn compile_new_root(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let level = read_u32(record.main_data, 4)?;
    match block.id {
        0 => {
            initialize_page(
                delta,
                NO_SIBLING,
                NO_SIBLING,
                level,
                ROOT | get_leaf_flag(level),
            );
            delta.push_operation(Btree(Operation::LoadReversed(IndexTuples::parse(
                block.data,
            )?)));
        }
        1 => delta.clear_bits(FLAGS, INCOMPLETE_SPLIT),
        2 => rebuild_metapage(block, delta)?,
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}
