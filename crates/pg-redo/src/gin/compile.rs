//! GIN records.

use super::posting_tree::Operation;
use super::{COMPRESSED, ENTRIES_START, ENTRY_COUNT, FLAGS, RIGHT_LINK};
use crate::error::{Result, UNEXPECTED_BLOCK, check_condition};
use crate::operation::{self, DeltaWriter, Operation::Gin};
use crate::page::{self, join_fields, read_array, read_u8, read_u16, read_u32};
use crate::record_type::{RecordType, require_image};
use crate::tuple::{INVALID_BLOCK, IndexTuples, Tid, read_last_index_tuple};
use pg_wal::{BlockReference, FieldReader, Record};

const POSTING_TREE: u8 = pg_abi::GIN_DATA as u8;
const LEAF: u8 = pg_abi::GIN_LEAF as u8;
const DELETED: u8 = pg_abi::GIN_DELETED as u8;
const META: u8 = pg_abi::GIN_META as u8;
const PENDING_LIST: u8 = pg_abi::GIN_LIST as u8;
const ENDS_WITH_WHOLE_ROW: u8 = pg_abi::GIN_LIST_FULLROW as u8;
const INCOMPLETE_SPLIT: u8 = pg_abi::GIN_INCOMPLETE_SPLIT as u8;

const METADATA_BYTES: usize = size_of::<pg_abi::GinMetaPageData>();

pub const RECORD_TYPES: &[RecordType] = &[
    RecordType::new(
        pg_abi::XLOG_GIN_INSERT as u8,
        "INSERT",
        &[0],
        compile_insert,
    ),
    RecordType::new(
        pg_abi::XLOG_GIN_UPDATE_META_PAGE as u8,
        "UPDATE_META_PAGE",
        &[0],
        compile_pending_append,
    ),
    RecordType::new(
        pg_abi::XLOG_GIN_CREATE_PTREE as u8,
        "CREATE_PTREE",
        &[0],
        compile_new_posting_tree,
    ),
    RecordType::new(
        pg_abi::XLOG_GIN_SPLIT as u8,
        "SPLIT",
        &[0, 1],
        compile_split,
    ),
    RecordType::new(
        pg_abi::XLOG_GIN_VACUUM_PAGE as u8,
        "VACUUM_PAGE",
        &[0],
        require_image,
    ),
    RecordType::new(
        pg_abi::XLOG_GIN_DELETE_PAGE as u8,
        "DELETE_PAGE",
        &[0, 1, 2],
        compile_page_delete,
    ),
    RecordType::new(
        pg_abi::XLOG_GIN_INSERT_LISTPAGE as u8,
        "INSERT_LISTPAGE",
        &[0],
        compile_new_pending_page,
    ),
    RecordType::new(
        pg_abi::XLOG_GIN_DELETE_LISTPAGE as u8,
        "DELETE_LISTPAGE",
        &[0],
        compile_pending_delete,
    ),
    RecordType::new(
        pg_abi::XLOG_GIN_VACUUM_DATA_LEAF_PAGE as u8,
        "VACUUM_DATA_LEAF_PAGE",
        &[0],
        compile_vacuum_leaf,
    ),
];

fn initialize_page(delta: &mut DeltaWriter, right_link: u32, entry_count: u8, flags: u8) {
    let special_space: [u8; 8] =
        join_fields(&[&right_link.to_le_bytes(), &[entry_count, 0, flags]]);
    delta.initialize_page(&special_space);
}

fn rebuild_metapage(delta: &mut DeltaWriter, metadata: [u8; METADATA_BYTES]) {
    initialize_page(delta, INVALID_BLOCK, 0, META);
    delta.write_contents(&metadata);
}

fn append_tuples(block: &BlockReference, count: u32, delta: &mut DeltaWriter) -> Result {
    let tuples = IndexTuples::parse_counted(block.data, count as usize)?;
    delta.push_operation(operation::Operation::AppendIndexTuples(tuples));
    Ok(())
}

fn compile_new_posting_tree(
    record: &Record,
    block: &BlockReference,
    delta: &mut DeltaWriter,
) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    let mut fields = FieldReader::new(record.main_data);
    let length = fields.read_u32()?;
    check_condition(
        length <= (RIGHT_LINK - ENTRIES_START).into(),
        "a posting list is too long",
    )?;
    initialize_page(delta, INVALID_BLOCK, 0, POSTING_TREE | LEAF | COMPRESSED);
    delta.write_bytes(ENTRIES_START, fields.read_bytes(length as usize)?);
    delta.write_u16(page::LOWER, ENTRIES_START + length as u16);
    Ok(())
}

/// The main data holds the page's tree and leaf flags and, for an inner page, the two halves of the
/// child that split. Block 1 is that child's left half.
fn compile_insert(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let flags = read_u8(record.main_data, 0)?;
    let right_half = match flags & LEAF {
        0 => Some(read_array(record.main_data, 6)?),
        _ => None,
    };
    match (block.id, flags & POSTING_TREE, right_half) {
        (0, 0, _) => insert_entry(block, right_half, delta)?,
        (0, _, None) => delta.push_operation(Gin(Operation::parse_segment_edits(block.data)?)),
        (0, _, Some(right_half)) => delta.push_operation(Gin(Operation::SplitChild {
            offset: read_u16(block.data, 0)?,
            left_half: read_array(block.data, 2)?,
            right_half,
        })),
        (1, _, Some(_)) => delta.clear_bits(FLAGS, INCOMPLETE_SPLIT),
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}

fn insert_entry(
    block: &BlockReference,
    right_half: Option<[u8; 4]>,
    delta: &mut DeltaWriter,
) -> Result {
    let mut fields = FieldReader::new(block.data);
    let offset = fields.read_u16()?;
    let [replaces_entry, _] = fields.read_array()?;
    if let Some(right_half) = right_half {
        let downlink: Tid = join_fields(&[&right_half]);
        delta.push_operation(operation::Operation::WriteItemBytes {
            offset,
            position: 0,
            bytes: &downlink,
        });
    }
    if replaces_entry != 0 {
        delta.push_operation(operation::Operation::DeleteItem { offset });
    }
    delta.insert_item(offset, read_last_index_tuple(fields)?);
    Ok(())
}

/// Blocks 0 to 2 are images of the halves and the root. Block 3 is the child whose split completes.
fn compile_split(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    if block.id != 3 {
        return require_image(record, block, delta);
    }
    delta.clear_bits(FLAGS, INCOMPLETE_SPLIT);
    Ok(())
}

fn compile_vacuum_leaf(_: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    delta.push_operation(Gin(Operation::parse_segment_edits(block.data)?));
    Ok(())
}

/// The blocks are the deleted posting-tree page, its parent and its left sibling.
fn compile_page_delete(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let offset = read_u16(record.main_data, 0)?;
    match block.id {
        0 => {
            delta.set_bits(FLAGS, DELETED);
            delta.write_u32(page::PRUNE_XID, read_u32(record.main_data, 8)?);
        }
        1 => delta.push_operation(Gin(Operation::DeleteChild { offset })),
        2 => delta.write_u32(RIGHT_LINK, read_u32(record.main_data, 4)?),
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}

/// Block 1, the pending list's last page, gains either one row's tuples or a successor.
fn compile_pending_append(
    record: &Record,
    block: &BlockReference,
    delta: &mut DeltaWriter,
) -> Result {
    match (block.id, read_u32(record.main_data, 80)?) {
        (0, _) => rebuild_metapage(delta, read_array(record.main_data, 16)?),
        (1, 0) => delta.write_u32(RIGHT_LINK, read_u32(record.main_data, 76)?),
        (1, tuple_count) => {
            append_tuples(block, tuple_count, delta)?;
            let position = ENTRY_COUNT;
            delta.push_operation(operation::Operation::IncrementCounter { position });
        }
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}

/// New pending-list pages hold one row, which ends on the page without a right link.
fn compile_new_pending_page(
    record: &Record,
    block: &BlockReference,
    delta: &mut DeltaWriter,
) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    match read_u32(record.main_data, 0)? {
        INVALID_BLOCK => {
            initialize_page(delta, INVALID_BLOCK, 1, PENDING_LIST | ENDS_WITH_WHOLE_ROW)
        }
        right_link => initialize_page(delta, right_link, 0, PENDING_LIST),
    }
    append_tuples(block, read_u32(record.main_data, 4)?, delta)
}

/// Block 0 is the metapage, and every other block a deleted page.
fn compile_pending_delete(
    record: &Record,
    block: &BlockReference,
    delta: &mut DeltaWriter,
) -> Result {
    match block.id {
        0 => rebuild_metapage(delta, read_array(record.main_data, 0)?),
        _ => initialize_page(delta, INVALID_BLOCK, 0, DELETED),
    }
    Ok(())
}
