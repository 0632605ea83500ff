//! SP-GiST records. All their data is main data, so each block picks out its own part.

use super::apply::{Operation, Tombstone};
use crate::error::{Problem, Result, UNEXPECTED_BLOCK, check_condition};
use crate::operation::{self, DeltaWriter, Operation::SpGist};
use crate::page::{read_u8, read_u16, read_u32};
use crate::record_type::{RecordType, get_block_number};
use crate::tuple::{OffsetList, Tid, encode_tid, ensure_consumed};
use pg_wal::{BlockReference, FieldReader, Record};

const PAGE_ID: u16 = pg_abi::SPGIST_PAGE_ID as u16;
const INNER: u16 = 0x00;
const LEAF: u16 = pg_abi::SPGIST_LEAF as u16;
const STORES_NULLS: u16 = pg_abi::SPGIST_NULLS as u16;

pub const RECORD_TYPES: &[RecordType] = &[
    RecordType::new(
        pg_abi::XLOG_SPGIST_ADD_LEAF as u8,
        "ADD_LEAF",
        &[0],
        compile_add_leaf,
    ),
    RecordType::new(
        pg_abi::XLOG_SPGIST_MOVE_LEAFS as u8,
        "MOVE_LEAFS",
        &[0, 1, 2],
        compile_move_chain,
    ),
    RecordType::new(
        pg_abi::XLOG_SPGIST_ADD_NODE as u8,
        "ADD_NODE",
        &[0],
        compile_add_node,
    ),
    RecordType::new(
        pg_abi::XLOG_SPGIST_SPLIT_TUPLE as u8,
        "SPLIT_TUPLE",
        &[0],
        compile_split_inner,
    ),
    RecordType::new(
        pg_abi::XLOG_SPGIST_PICKSPLIT as u8,
        "PICKSPLIT",
        &[2],
        compile_split_chain,
    ),
    RecordType::new(
        pg_abi::XLOG_SPGIST_VACUUM_LEAF as u8,
        "VACUUM_LEAF",
        &[0],
        compile_vacuum_leaf,
    ),
    RecordType::new(
        pg_abi::XLOG_SPGIST_VACUUM_ROOT as u8,
        "VACUUM_ROOT",
        &[0],
        compile_vacuum_root,
    ),
    RecordType::new(
        pg_abi::XLOG_SPGIST_VACUUM_REDIRECT as u8,
        "VACUUM_REDIRECT",
        &[0],
        compile_vacuum_redirects::<{ pg_abi::v15::SizeOfSpgxlogVacuumRedirect as usize }>,
    ),
];

pub const V18_RECORD_TYPES: &[RecordType] = &[RecordType::new(
    pg_abi::XLOG_SPGIST_VACUUM_REDIRECT as u8,
    "VACUUM_REDIRECT",
    &[0],
    compile_vacuum_redirects::<{ pg_abi::v18::SizeOfSpgxlogVacuumRedirect as usize }>,
)];

/// Splits the main data into its fixed-size header and the rest.
fn split_main_data<'a>(
    record: &Record<'a>,
    header_length: usize,
) -> Result<(&'a [u8], FieldReader<'a>)> {
    let mut fields = FieldReader::new(record.main_data);
    Ok((fields.read_bytes(header_length)?, fields))
}

fn read_flag(header: &[u8], position: u16) -> Result<bool> {
    Ok(read_u8(header, position)? != 0)
}

fn read_leaf_tuple<'a>(fields: &mut FieldReader<'a>) -> Result<&'a [u8]> {
    let length = read_u32(fields.get_remaining(), 0)? >> 2;
    check_condition(length > 0, "a leaf tuple is empty")?;
    Ok(fields.read_bytes(length as usize)?)
}

fn read_inner_tuple<'a>(fields: &mut FieldReader<'a>) -> Result<&'a [u8]> {
    let length = read_u16(fields.get_remaining(), 4)?;
    Ok(fields.read_bytes(length.into())?)
}

/// Returns what a moved tuple leaves behind. `position` holds the writer's transaction ID and a
/// flag for an index build, which has no concurrent scan to redirect.
fn read_move_tombstone(header: &[u8], position: u16, target: Tid) -> Result<Tombstone> {
    let xid = read_u32(header, position)?;
    Ok(if read_flag(header, position + 4)? {
        Tombstone::Placeholder
    } else {
        Tombstone::Redirect { target, xid }
    })
}

fn initialize_if_new(delta: &mut DeltaWriter, is_new: bool, kind: u16, stores_nulls: bool) {
    if is_new {
        let flags = kind | (u16::from(stores_nulls) * STORES_NULLS);
        delta.initialize_page([flags, 0, 0, PAGE_ID].map(u16::to_le_bytes).as_flattened());
    }
}

fn store_tuple(delta: &mut DeltaWriter, offset: u16, tuple: &[u8]) {
    delta.push_operation(SpGist(Operation::StoreTuple { offset, tuple }));
}

/// Unlike `ReplaceItem`, this moves the item to the free space.
fn reinsert_tuple(delta: &mut DeltaWriter, offset: u16, tuple: &[u8]) {
    delta.push_operation(operation::Operation::DeleteItem { offset });
    delta.insert_item(offset, tuple);
}

fn remove_tuples(
    delta: &mut DeltaWriter,
    offsets: OffsetList,
    first: Tombstone,
    others: Tombstone,
) {
    if !offsets.is_empty() {
        delta.push_operation(SpGist(Operation::RemoveTuples {
            offsets,
            first,
            others,
        }));
    }
}

/// `position` holds the parent tuple's offset and node index.
fn link_parent(delta: &mut DeltaWriter, header: &[u8], position: u16, target: Tid) -> Result {
    delta.push_operation(SpGist(Operation::LinkNode {
        offset: read_u16(header, position)?,
        node_index: read_u16(header, position + 2)?,
        target,
    }));
    Ok(())
}

/// Block 0 is the leaf page, and block 1 the parent if the tuple starts a chain.
fn compile_add_leaf(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let (header, mut fields) = split_main_data(record, 10)?;
    let (offset, head_offset) = (read_u16(header, 2)?, read_u16(header, 4)?);
    let tuple = read_leaf_tuple(&mut fields)?;
    match block.id {
        0 if offset == head_offset => reinsert_tuple(delta, offset, tuple),
        0 => {
            initialize_if_new(delta, read_flag(header, 0)?, LEAF, read_flag(header, 1)?);
            store_tuple(delta, offset, tuple);
            if head_offset != 0 {
                delta.push_operation(SpGist(Operation::LinkLeaf {
                    offset: head_offset,
                    next_offset: offset,
                }));
            }
        }
        1 => link_parent(
            delta,
            header,
            6,
            encode_tid(get_block_number(record, 0)?, offset),
        )?,
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}

/// The blocks are the source, the target and the parent. The last stored tuple heads the chain.
fn compile_move_chain(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let (header, mut fields) = split_main_data(record, 20)?;
    let removed_count = usize::from(read_u16(header, 0)?);
    let is_chain_dead = read_flag(header, 3)?;
    let removed = OffsetList::read(&mut fields, removed_count)?;
    let stored = OffsetList::read(
        &mut fields,
        if is_chain_dead { 1 } else { removed_count + 1 },
    )?;
    let head_offset = stored
        .iter()
        .next_back()
        .ok_or(Problem("a chain is empty"))?;
    let head = encode_tid(get_block_number(record, 1)?, head_offset);
    match block.id {
        0 => remove_tuples(
            delta,
            removed,
            read_move_tombstone(header, 12, head)?,
            Tombstone::Placeholder,
        ),
        1 => {
            initialize_if_new(delta, read_flag(header, 2)?, LEAF, read_flag(header, 4)?);
            for offset in stored.iter() {
                store_tuple(delta, offset, read_leaf_tuple(&mut fields)?);
            }
        }
        2 => link_parent(delta, header, 6, head)?,
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}

/// The enlarged inner tuple stays on block 0 or moves to block 1. The parent can be on any block.
fn compile_add_node(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let (header, mut fields) = split_main_data(record, 20)?;
    let tuple = read_inner_tuple(&mut fields)?;
    let Ok(new_block) = get_block_number(record, 1) else {
        reinsert_tuple(delta, read_u16(header, 0)?, tuple);
        return check_condition(block.id == 0, UNEXPECTED_BLOCK.0);
    };
    let new_offset = read_u16(header, 2)?;
    let target = encode_tid(new_block, new_offset);
    let holds_parent = read_u8(header, 5)? == block.id;
    match block.id {
        0 => {
            let tombstone = read_move_tombstone(header, 12, target)?;
            remove_tuples(
                delta,
                OffsetList::parse(&header[..2])?,
                tombstone,
                tombstone,
            );
        }
        1 => {
            initialize_if_new(delta, read_flag(header, 4)?, INNER, false);
            store_tuple(delta, new_offset, tuple);
        }
        2 if holds_parent => {}
        _ => return Err(UNEXPECTED_BLOCK),
    }
    if holds_parent {
        link_parent(delta, header, 6, target)?;
    }
    Ok(())
}

/// The upper tuple replaces the original on block 0. The lower one goes there too, or to block 1.
fn compile_split_inner(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let (header, mut fields) = split_main_data(record, 6)?;
    let upper_tuple = read_inner_tuple(&mut fields)?;
    let lower_tuple = read_inner_tuple(&mut fields)?;
    let lower_block_id = u8::from(!read_flag(header, 5)?);
    match block.id {
        0 => reinsert_tuple(delta, read_u16(header, 0)?, upper_tuple),
        1 if lower_block_id == 1 => initialize_if_new(delta, read_flag(header, 4)?, INNER, false),
        _ => return Err(UNEXPECTED_BLOCK),
    }
    if block.id == lower_block_id {
        store_tuple(delta, read_u16(header, 2)?, lower_tuple);
    }
    Ok(())
}

/// A chain becomes an inner tuple with several chains. The blocks are the chain's page, a second
/// leaf page, the inner tuple's page and the parent. Each leaf tuple names its block's ID.
fn compile_split_chain(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let (header, mut fields) = split_main_data(record, 28)?;
    let removed = OffsetList::read(&mut fields, read_u16(header, 2)?)?;
    let stored = OffsetList::read(&mut fields, read_u16(header, 4)?)?;
    let block_ids = fields.read_bytes(stored.iter().len())?;
    let inner_tuple = read_inner_tuple(&mut fields)?;
    let inner_offset = read_u16(header, 8)?;
    let inner = encode_tid(get_block_number(record, 2)?, inner_offset);
    let stores_nulls = read_flag(header, 11)?;
    match block.id {
        0 | 1 => {
            initialize_if_new(
                delta,
                read_flag(header, 6 + u16::from(block.id))?,
                LEAF,
                stores_nulls,
            );
            if block.id == 0 && !delta.initializes_page() {
                let first = read_move_tombstone(header, 20, inner)?;
                remove_tuples(delta, removed, first, Tombstone::Placeholder);
            }
            for (offset, &block_id) in stored.iter().zip(block_ids) {
                let tuple = read_leaf_tuple(&mut fields)?;
                if block_id == block.id {
                    store_tuple(delta, offset, tuple);
                }
            }
            ensure_consumed(fields)
        }
        2 => {
            initialize_if_new(delta, read_flag(header, 10)?, INNER, stores_nulls);
            store_tuple(delta, inner_offset, inner_tuple);
            if read_flag(header, 12)? {
                link_parent(delta, header, 14, inner)
            } else {
                Ok(())
            }
        }
        3 => link_parent(delta, header, 14, inner),
        _ => Err(UNEXPECTED_BLOCK),
    }
}

/// A chain's head must keep its offset, so a surviving tuple moves there if the head is removed.
fn compile_vacuum_leaf(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    let (header, mut fields) = split_main_data(record, 16)?;
    let mut read_list =
        |count_position| OffsetList::read(&mut fields, read_u16(header, count_position)?);
    let (dead, unlinked) = (read_list(0)?, read_list(2)?);
    let (move_sources, move_targets) = (read_list(4)?, read_list(4)?);
    let (link_sources, link_targets) = (read_list(6)?, read_list(6)?);
    remove_tuples(delta, dead, Tombstone::Dead, Tombstone::Dead);
    remove_tuples(
        delta,
        unlinked,
        Tombstone::Placeholder,
        Tombstone::Placeholder,
    );
    for (offset, other_offset) in move_sources.iter().zip(move_targets.iter()) {
        delta.push_operation(SpGist(Operation::SwapTuples {
            offset,
            other_offset,
        }));
    }
    remove_tuples(
        delta,
        move_sources,
        Tombstone::Placeholder,
        Tombstone::Placeholder,
    );
    for (offset, next_offset) in link_sources.iter().zip(link_targets.iter()) {
        delta.push_operation(SpGist(Operation::LinkLeaf {
            offset,
            next_offset,
        }));
    }
    ensure_consumed(fields)
}

/// Nothing links to the tuples of a root that is a leaf, so they leave no tombstones.
fn compile_vacuum_root(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    let (header, mut fields) = split_main_data(record, 12)?;
    delta.delete_items(OffsetList::read(&mut fields, read_u16(header, 0)?)?);
    ensure_consumed(fields)
}

fn compile_vacuum_redirects<const HEADER_BYTES: usize>(
    record: &Record,
    block: &BlockReference,
    delta: &mut DeltaWriter,
) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    let (header, mut fields) = split_main_data(record, HEADER_BYTES)?;
    let expired = OffsetList::read(&mut fields, read_u16(header, 0)?)?;
    delta.push_operation(SpGist(Operation::ExpireRedirects(expired)));
    let first_offset = read_u16(header, 2)?;
    if first_offset != 0 {
        delta.push_operation(SpGist(Operation::TruncatePlaceholders { first_offset }));
    }
    ensure_consumed(fields)
}
