//! Heap records, and the visibility-map changes that their flags imply.

use super::apply::{self, NewTuple, OldTuple, Operation, Successor};
use crate::PageDelta;
use crate::error::{Result, UNEXPECTED_BLOCK, check_condition};
use crate::operation::{self, DeltaWriter};
use crate::page::{self, read_u8, read_u16, read_u32};
use crate::record_type::{RecordType, get_block_number};
use crate::tuple::{OffsetList, encode_tid, ensure_consumed};
use crate::visibility_map::{self, ALL_FROZEN, BOTH_BITS};
use pg_wal::{BlockReference, FieldReader, Record, ResourceManager};
use types::Fork;

const INSERT: u8 = pg_abi::XLOG_HEAP_INSERT as u8;
const DELETE: u8 = pg_abi::XLOG_HEAP_DELETE as u8;
const UPDATE: u8 = pg_abi::XLOG_HEAP_UPDATE as u8;
const HOT_UPDATE: u8 = pg_abi::XLOG_HEAP_HOT_UPDATE as u8;
const LOCK: u8 = pg_abi::XLOG_HEAP_LOCK as u8;
const MULTI_INSERT: u8 = pg_abi::XLOG_HEAP2_MULTI_INSERT as u8;
const LOCK_UPDATED: u8 = pg_abi::XLOG_HEAP2_LOCK_UPDATED as u8;
const INITIALIZES_PAGE: u8 = pg_abi::XLOG_HEAP_INIT_PAGE as u8;

// Bit 0 of every record's flags says that the map changed for the existing or only page.
const FLAG_MAP_CLEARED: u8 = pg_abi::XLH_INSERT_ALL_VISIBLE_CLEARED as u8;
const UPDATE_NEW_MAP_CLEARED: u8 = pg_abi::XLH_UPDATE_NEW_ALL_VISIBLE_CLEARED as u8;
const UPDATE_HAS_PREFIX: u8 = pg_abi::XLH_UPDATE_PREFIX_FROM_OLD as u8;
const UPDATE_HAS_SUFFIX: u8 = pg_abi::XLH_UPDATE_SUFFIX_FROM_OLD as u8;
const DELETE_ABORTS_SPECULATION: u8 = pg_abi::XLH_DELETE_IS_SUPER as u8;
const DELETE_MOVES_PARTITION: u8 = pg_abi::XLH_DELETE_IS_PARTITION_MOVE as u8;
const INSERT_SETS_ALL_FROZEN: u8 = pg_abi::XLH_INSERT_ALL_FROZEN_SET as u8;

// Delete, update and lock records start alike: `xmax` (4), offset (2), `xmax_bits` (1), flags (1).
const TARGET_FLAGS: u16 = std::mem::offset_of!(pg_abi::xl_heap_delete, flags) as u16;
const INSERT_FLAGS: u16 = std::mem::offset_of!(pg_abi::xl_heap_insert, flags) as u16;
const MULTI_INSERT_FLAGS: u16 = std::mem::offset_of!(pg_abi::xl_heap_multi_insert, flags) as u16;

pub const HEAP_RECORD_TYPES: &[RecordType] = &[
    RecordType::new(INSERT, "INSERT", &[0], compile_insert),
    RecordType::new(HOT_UPDATE, "HOT_UPDATE", &[0], compile_update),
    RecordType::new(UPDATE, "UPDATE", &[0], compile_update),
    RecordType::new(LOCK, "LOCK", &[0], compile_lock),
    RecordType::new(DELETE, "DELETE", &[0], compile_delete),
    RecordType::new(
        INSERT | INITIALIZES_PAGE,
        "INSERT+INIT",
        &[0],
        compile_insert,
    ),
    RecordType::new(
        UPDATE | INITIALIZES_PAGE,
        "UPDATE+INIT",
        &[0, 1],
        compile_update,
    ),
    RecordType::new(
        pg_abi::XLOG_HEAP_CONFIRM as u8,
        "CONFIRM",
        &[0],
        compile_confirm,
    ),
    RecordType::new(
        pg_abi::XLOG_HEAP_INPLACE as u8,
        "INPLACE",
        &[0],
        compile_in_place,
    ),
    RecordType::without_blocks(pg_abi::XLOG_HEAP_TRUNCATE as u8, "TRUNCATE"),
];

pub const HEAP2_RECORD_TYPES: &[RecordType] = &[
    RecordType::new(
        pg_abi::v15::XLOG_HEAP2_PRUNE as u8,
        "PRUNE",
        &[0],
        compile_prune,
    ),
    RecordType::new(
        pg_abi::v15::XLOG_HEAP2_VACUUM as u8,
        "VACUUM",
        &[0],
        compile_vacuum,
    ),
    RecordType::new(
        pg_abi::v15::XLOG_HEAP2_FREEZE_PAGE as u8,
        "FREEZE_PAGE",
        &[0],
        compile_freeze,
    ),
    RecordType::new(
        pg_abi::XLOG_HEAP2_VISIBLE as u8,
        "VISIBLE",
        &[0, 1],
        compile_visible,
    ),
    RecordType::new(MULTI_INSERT, "MULTI_INSERT", &[0], compile_multi_insert),
    RecordType::new(
        MULTI_INSERT | INITIALIZES_PAGE,
        "MULTI_INSERT+INIT",
        &[0],
        compile_multi_insert,
    ),
    RecordType::new(LOCK_UPDATED, "LOCK_UPDATED", &[0], compile_lock),
    RecordType::without_blocks(pg_abi::XLOG_HEAP2_REWRITE as u8, "REWRITE"),
    RecordType::without_blocks(pg_abi::XLOG_HEAP2_NEW_CID as u8, "NEW_CID"),
];

/// Returns the block of the existing tuple. An update's first block receives the new tuple.
#[inline]
pub fn find_old_block<'a>(record: &'a Record) -> Option<&'a BlockReference<'a>> {
    record
        .blocks
        .iter()
        .rfind(|block| block.fork != Fork::VisibilityMap)
}

/// Returns the position of the flags, and the map bits that a record of this type can clear.
#[inline]
fn locate_map_flags(record: &Record) -> Option<(u16, u8)> {
    use ResourceManager::{Heap, Heap2};
    match (record.resource_manager, record.info & !INITIALIZES_PAGE) {
        (Heap, INSERT) => Some((INSERT_FLAGS, BOTH_BITS)),
        (Heap2, MULTI_INSERT) => Some((MULTI_INSERT_FLAGS, BOTH_BITS)),
        (Heap, DELETE | UPDATE | HOT_UPDATE) => Some((TARGET_FLAGS, BOTH_BITS)),
        (Heap, LOCK) | (Heap2, LOCK_UPDATED) => Some((TARGET_FLAGS, ALL_FROZEN)),
        _ => None,
    }
}

/// Later minor versions of PostgreSQL 18 also name the map pages in which a record clears bits.
#[inline]
pub fn is_cleared_map_block(record: &Record, block: &BlockReference) -> bool {
    block.fork == Fork::VisibilityMap && locate_map_flags(record).is_some()
}

/// Emits one delta for each map page in which `record` clears bits, unless it restores that page.
pub fn compile_visibility_map_changes(
    record: &Record,
    buffer: &mut Vec<u8>,
    emit: &mut dyn FnMut(PageDelta),
) -> Result {
    let Some((flags_position, bits)) = locate_map_flags(record) else {
        return Ok(());
    };
    let flags = read_u8(record.main_data, flags_position)?;
    if flags & (FLAG_MAP_CLEARED | UPDATE_NEW_MAP_CLEARED) == 0 {
        return Ok(());
    }
    let kind = (record.resource_manager, record.info & !INITIALIZES_PAGE);
    let is_update = matches!(kind, (ResourceManager::Heap, UPDATE | HOT_UPDATE));
    let old_block = find_old_block(record).filter(|_| flags & FLAG_MAP_CLEARED != 0);
    let new_block = record
        .blocks
        .first()
        .filter(|_| is_update && flags & UPDATE_NEW_MAP_CLEARED != 0);
    let mut changes = old_block
        .into_iter()
        .chain(new_block)
        .map(|block| {
            (
                block.relation,
                visibility_map::locate_entry(block.block_number),
            )
        })
        .peekable();
    while let Some(&(relation, (map_block, _))) = changes.peek() {
        let mut delta = DeltaWriter::new(buffer);
        while let Some((_, (_, entry))) = changes.next_if(|(_, (block, _))| *block == map_block) {
            visibility_map::Operation::Clear { entry, bits }.push_to(&mut delta);
        }
        let address = (Fork::VisibilityMap, map_block);
        match record
            .blocks
            .iter()
            .find(|it| (it.fork, it.block_number) == address)
        {
            Some(block) if block.image.is_some_and(|image| image.replaces_redo) => continue,
            Some(_) => delta.advance_page_lsn(),
            None => {}
        }
        delta.emit_delta(relation, Fork::VisibilityMap, map_block, emit);
    }
    Ok(())
}

/// Pushes an operation on block 0, the only block of most record types.
fn push_for_first_block(
    block: &BlockReference,
    delta: &mut DeltaWriter,
    operation: Operation,
) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    delta.push_operation(operation::Operation::Heap(operation));
    Ok(())
}

fn clear_all_visible(delta: &mut DeltaWriter, flag: u8) {
    if flag != 0 {
        delta.clear_bits(page::FLAGS, apply::ALL_VISIBLE);
    }
}

fn initialize_if_flagged(record: &Record, delta: &mut DeltaWriter) {
    if record.info & INITIALIZES_PAGE != 0 {
        delta.initialize_page(&[]);
    }
}

fn create_new_tuple(offset: u16, xmax: u32, body: &[u8]) -> Result<NewTuple<'_>> {
    check_condition(
        body.len() >= apply::BODY_HEADER_BYTES,
        "a tuple is truncated",
    )?;
    Ok(NewTuple { offset, xmax, body })
}

fn read_old_tuple(record: &Record) -> Result<OldTuple> {
    Ok(OldTuple {
        offset: read_u16(record.main_data, 4)?,
        xid: record.xid,
        xmax_xor_xid: read_u32(record.main_data, 0)? ^ record.xid,
        xmax_bits: read_u8(record.main_data, 6)?,
    })
}

fn compile_insert(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let tuple = create_new_tuple(read_u16(record.main_data, 0)?, 0, block.data)?;
    let xmin = record.xid;
    initialize_if_flagged(record, delta);
    clear_all_visible(
        delta,
        read_u8(record.main_data, INSERT_FLAGS)? & FLAG_MAP_CLEARED,
    );
    push_for_first_block(block, delta, Operation::Insert { xmin, tuple })
}

/// Each tuple is 2-byte aligned and starts with its length. On a new page, offsets count from 1.
fn compile_multi_insert(
    record: &Record,
    block: &BlockReference,
    delta: &mut DeltaWriter,
) -> Result {
    let mut header = FieldReader::new(record.main_data);
    let [flags, _] = header.read_array()?;
    let mut tuples = FieldReader::new(block.data);
    initialize_if_flagged(record, delta);
    for index in 1..=header.read_u16()? {
        let offset = if delta.initializes_page() {
            index
        } else {
            header.read_u16()?
        };
        tuples.skip_bytes((block.data.len() - tuples.get_remaining().len()) % 2)?;
        let length = apply::BODY_HEADER_BYTES + usize::from(tuples.read_u16()?);
        let tuple = create_new_tuple(offset, 0, tuples.read_bytes(length)?)?;
        let xmin = record.xid;
        push_for_first_block(block, delta, Operation::Insert { xmin, tuple })?;
    }
    clear_all_visible(delta, flags & FLAG_MAP_CLEARED);
    if flags & INSERT_SETS_ALL_FROZEN != 0 {
        delta.set_bits(page::FLAGS, apply::ALL_VISIBLE);
    }
    ensure_consumed(tuples)
}

fn compile_delete(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let flags = read_u8(record.main_data, TARGET_FLAGS)?;
    let successor = if flags & DELETE_ABORTS_SPECULATION != 0 {
        Successor::AbortedSpeculation
    } else if flags & DELETE_MOVES_PARTITION != 0 {
        Successor::OtherPartition
    } else {
        Successor::None
    };
    let old = read_old_tuple(record)?;
    clear_all_visible(delta, flags & FLAG_MAP_CLEARED);
    push_for_first_block(block, delta, Operation::Delete { old, successor })
}

/// Block 0 receives the new tuple. Block 1, if present, holds the old one.
fn compile_update(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let old = read_old_tuple(record)?;
    let flags = read_u8(record.main_data, TARGET_FLAGS)?;
    let new_xmax = read_u32(record.main_data, 8)?;
    let offset = read_u16(record.main_data, 12)?;
    let operation = match (block.id, record.get_block(1)) {
        (0, None) => {
            let mut fields = FieldReader::new(block.data);
            let mut read_length = |flag: u8| match flags & flag {
                0 => Ok(0),
                _ => fields.read_u16(),
            };
            clear_all_visible(delta, flags & (FLAG_MAP_CLEARED | UPDATE_NEW_MAP_CLEARED));
            Operation::Update {
                old,
                is_hot: record.info == HOT_UPDATE,
                prefix_length: read_length(UPDATE_HAS_PREFIX)?,
                suffix_length: read_length(UPDATE_HAS_SUFFIX)?,
                new: create_new_tuple(offset, new_xmax, fields.read_remaining())?,
            }
        }
        (0, _) => {
            let is_complete = flags & (UPDATE_HAS_PREFIX | UPDATE_HAS_SUFFIX) == 0;
            check_condition(is_complete, "a tuple shares bytes with one on another page")?;
            initialize_if_flagged(record, delta);
            clear_all_visible(delta, flags & UPDATE_NEW_MAP_CLEARED);
            let tuple = create_new_tuple(offset, new_xmax, block.data)?;
            let xmin = record.xid;
            Operation::Insert { xmin, tuple }
        }
        (1, _) if record.info != HOT_UPDATE => {
            clear_all_visible(delta, flags & FLAG_MAP_CLEARED);
            let block_number = get_block_number(record, 0)?;
            let successor = Successor::OtherPage {
                block_number,
                offset,
            };
            Operation::Delete { old, successor }
        }
        _ => return Err(UNEXPECTED_BLOCK),
    };
    delta.push_operation(operation::Operation::Heap(operation));
    Ok(())
}

fn compile_lock(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let OldTuple {
        offset, xmax_bits, ..
    } = read_old_tuple(record)?;
    let xmax = read_u32(record.main_data, 0)?;
    let operation = match record.resource_manager {
        ResourceManager::Heap => Operation::Lock {
            offset,
            xmax,
            xmax_bits,
        },
        _ => Operation::LockSuccessor {
            offset,
            xmax,
            xmax_bits,
        },
    };
    push_for_first_block(block, delta, operation)
}

/// Confirming a speculative insertion replaces its token with its own TID.
fn compile_confirm(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    let offset = read_u16(record.main_data, 0)?;
    delta.push_operation(operation::Operation::WriteItemBytes {
        offset,
        position: apply::SUCCESSOR_TID,
        bytes: &encode_tid(block.block_number, offset),
    });
    Ok(())
}

fn compile_in_place(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let (offset, data) = (read_u16(record.main_data, 0)?, block.data);
    push_for_first_block(block, delta, Operation::OverwriteData { offset, data })
}

fn compile_prune(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let mut fields = FieldReader::new(block.data);
    let redirect_count = usize::from(read_u16(record.main_data, 4)?);
    let operation = Operation::Prune {
        redirected: OffsetList::read(&mut fields, 2 * redirect_count)?,
        dead: OffsetList::read(&mut fields, read_u16(record.main_data, 6)?)?,
        unused: OffsetList::parse(fields.read_remaining())?,
    };
    push_for_first_block(block, delta, operation)
}

fn compile_vacuum(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let mut fields = FieldReader::new(block.data);
    let offsets = OffsetList::read(&mut fields, read_u16(record.main_data, 0)?)?;
    ensure_consumed(fields)?;
    push_for_first_block(block, delta, Operation::Vacuum(offsets))
}

fn compile_freeze(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let length = usize::from(read_u16(record.main_data, 4)?) * apply::FREEZE_PLAN_BYTES;
    check_condition(block.data.len() == length, "a tuple count is wrong")?;
    push_for_first_block(block, delta, Operation::Freeze(block.data))
}

/// Block 0 is the map page, and block 1 the heap page.
fn compile_visible(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    match block.id {
        0 => {
            let (map_block, entry) = visibility_map::locate_entry(get_block_number(record, 1)?);
            let is_map_page = (block.fork, block.block_number) == (Fork::VisibilityMap, map_block);
            check_condition(is_map_page, "block 0 is not the heap block's map page")?;
            let bits = read_u8(record.main_data, 4)?;
            visibility_map::Operation::Set { entry, bits }.push_to(delta);
        }
        1 => delta.push_operation(operation::Operation::Heap(Operation::MarkAllVisible)),
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}
