//! BRIN pages: the metapage, the range map, and the summaries that it points to.

use crate::error::{Problem, Result, UNEXPECTED_BLOCK, check_condition};
use crate::operation::{DeltaWriter, Operation};
use crate::page::{self, read_u16, read_u32};
use crate::record_type::{RecordType, get_block_number};
use crate::tuple::{INVALID_TID, Tid, encode_tid};
use pg_wal::{BlockReference, Record};

const INSERT: u8 = pg_abi::XLOG_BRIN_INSERT as u8;
const UPDATE: u8 = pg_abi::XLOG_BRIN_UPDATE as u8;
const INITIALIZES_PAGE: u8 = pg_abi::XLOG_BRIN_INIT_PAGE as u8;

const META_PAGE: u16 = pg_abi::BRIN_PAGETYPE_META as u16;
const RANGE_MAP_PAGE: u16 = pg_abi::BRIN_PAGETYPE_REVMAP as u16;
const SUMMARY_PAGE: u16 = pg_abi::BRIN_PAGETYPE_REGULAR as u16;

const META_MAGIC: u32 = pg_abi::BRIN_META_MAGIC;
const LAST_RANGE_MAP_BLOCK: u16 =
    pg_abi::metapage_offset_of!(BrinMetaPageData, lastRevmapPage) as u16;
const META_END: u16 =
    (pg_abi::offsets::PAGE_LINE_POINTERS + size_of::<pg_abi::BrinMetaPageData>()) as u16;
const RANGES_PER_MAP_PAGE: u32 = pg_abi::REVMAP_PAGE_MAXITEMS;

pub const RECORD_TYPES: &[RecordType] = &[
    RecordType::new(
        pg_abi::XLOG_BRIN_SAMEPAGE_UPDATE as u8,
        "SAMEPAGE_UPDATE",
        &[0],
        compile_replace,
    ),
    RecordType::new(
        pg_abi::XLOG_BRIN_CREATE_INDEX as u8,
        "CREATE_INDEX",
        &[0],
        compile_create,
    ),
    RecordType::new(INSERT, "INSERT", &[0, 1], compile_store),
    RecordType::new(
        INSERT | INITIALIZES_PAGE,
        "INSERT+INIT",
        &[0, 1],
        compile_store,
    ),
    RecordType::new(UPDATE, "UPDATE", &[0, 1, 2], compile_store),
    RecordType::new(
        UPDATE | INITIALIZES_PAGE,
        "UPDATE+INIT",
        &[0, 1, 2],
        compile_store,
    ),
    RecordType::new(
        pg_abi::XLOG_BRIN_REVMAP_EXTEND as u8,
        "REVMAP_EXTEND",
        &[0, 1],
        compile_extend_range_map,
    ),
    RecordType::new(
        pg_abi::XLOG_BRIN_DESUMMARIZE as u8,
        "DESUMMARIZE",
        &[0, 1],
        compile_desummarize,
    ),
];

/// The page type is the last field of the special space.
fn initialize_page(delta: &mut DeltaWriter, page_type: u16) {
    delta.initialize_page(&(u64::from(page_type) << 48).to_le_bytes());
}

fn write_range_map_entry(
    delta: &mut DeltaWriter,
    heap_block: u32,
    blocks_per_range: u32,
    summary: Tid,
) -> Result {
    let range = heap_block.checked_div(blocks_per_range);
    let index = range.ok_or(Problem("a block range is empty"))? % RANGES_PER_MAP_PAGE;
    delta.write_bytes(
        page::HEADER_BYTES + index as u16 * size_of::<Tid>() as u16,
        &summary,
    );
    Ok(())
}

fn compile_create(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    let blocks_per_range = read_u32(record.main_data, 0)?;
    let version = read_u16(record.main_data, 4)?;
    let fields = [META_MAGIC, version.into(), blocks_per_range, 0];
    initialize_page(delta, META_PAGE);
    delta.write_contents(fields.map(u32::to_le_bytes).as_flattened());
    Ok(())
}

/// The blocks are the summary's new page, the range map and, in an update, its former page.
/// An update's main data is an insertion's, preceded by the former offset.
fn compile_store(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let is_update = record.info & !INITIALIZES_PAGE == UPDATE;
    let insertion = if is_update { 4 } else { 0 };
    let offset = read_u16(record.main_data, insertion + 8)?;
    match block.id {
        0 => {
            if record.info & INITIALIZES_PAGE != 0 {
                initialize_page(delta, SUMMARY_PAGE);
            }
            let item = block.data;
            delta.push_operation(Operation::PutItem { offset, item });
        }
        1 => {
            let heap_block = read_u32(record.main_data, insertion)?;
            let blocks_per_range = read_u32(record.main_data, insertion + 4)?;
            let summary = encode_tid(get_block_number(record, 0)?, offset);
            write_range_map_entry(delta, heap_block, blocks_per_range, summary)?;
        }
        2 if is_update => {
            let offset = read_u16(record.main_data, 0)?;
            delta.push_operation(Operation::ReleaseItem { offset });
        }
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}

fn compile_replace(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    let (offset, item) = (read_u16(record.main_data, 0)?, block.data);
    delta.push_operation(Operation::ReplaceItem { offset, item });
    Ok(())
}

fn compile_extend_range_map(
    record: &Record,
    block: &BlockReference,
    delta: &mut DeltaWriter,
) -> Result {
    match block.id {
        0 => {
            delta.write_u32(LAST_RANGE_MAP_BLOCK, get_block_number(record, 1)?);
            delta.write_u16(page::LOWER, META_END);
        }
        1 => initialize_page(delta, RANGE_MAP_PAGE),
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}

fn compile_desummarize(record: &Record, block: &BlockReference, delta: &mut DeltaWriter) -> Result {
    let blocks_per_range = read_u32(record.main_data, 0)?;
    let heap_block = read_u32(record.main_data, 4)?;
    let offset = read_u16(record.main_data, 8)?;
    match block.id {
        0 => write_range_map_entry(delta, heap_block, blocks_per_range, INVALID_TID)?,
        1 => delta.push_operation(Operation::ReleaseItem { offset }),
        _ => return Err(UNEXPECTED_BLOCK),
    }
    Ok(())
}
