//! The rows that a heap record changes.

use crate::heap::find_old_block;
use pg_wal::{FieldReader, Record, ResourceManager};
use types::changes::{Change, Operation, Position};

const OPERATION_MASK: u8 = pg_abi::XLOG_HEAP_OPMASK as u8;
const DELETE: u8 = pg_abi::XLOG_HEAP_DELETE as u8;
const INSERT: u8 = pg_abi::XLOG_HEAP_INSERT as u8;
const UPDATE: u8 = pg_abi::XLOG_HEAP_UPDATE as u8;
const HOT_UPDATE: u8 = pg_abi::XLOG_HEAP_HOT_UPDATE as u8;
const MULTI_INSERT: u8 = pg_abi::XLOG_HEAP2_MULTI_INSERT as u8;
const INITIALIZES_PAGE: u8 = pg_abi::XLOG_HEAP_INIT_PAGE as u8;

const DELETE_FLAGS_OFFSET: usize = std::mem::offset_of!(pg_abi::xl_heap_delete, flags);
const DELETE_ABORTS_SPECULATION: u8 = pg_abi::XLH_DELETE_IS_SUPER as u8;
const DELETE_MOVES_PARTITION: u8 = pg_abi::XLH_DELETE_IS_PARTITION_MOVE as u8;

fn read_fields_at(bytes: &[u8], offset: usize) -> Option<FieldReader<'_>> {
    bytes.get(offset..).map(FieldReader::new)
}

/// Calls `visit` with the rows that `record` inserts, updates or deletes.
#[inline]
pub fn visit_row_changes(record: &Record, mut visit: impl FnMut(Change)) {
    let (Some(new_block), Some(block)) = (record.blocks.first(), find_old_block(record)) else {
        return;
    };
    // Page redo rejects a record that is too short.
    let read_u16 = |offset| {
        let fields = read_fields_at(record.main_data, offset);
        fields.map_or(0, |mut fields| fields.read_u16().unwrap_or(0))
    };
    let mut visit_rows = |operation, item, row_count| {
        visit(Change {
            relation: block.relation,
            operation,
            first: Position {
                block: block.block_number,
                item,
            },
            row_count,
        });
    };
    match (record.resource_manager, record.info & OPERATION_MASK) {
        (ResourceManager::Heap, INSERT) => visit_rows(Operation::Insert, read_u16(0), 1),
        (ResourceManager::Heap, UPDATE | HOT_UPDATE) => {
            let (block, item) = (new_block.block_number, read_u16(12));
            visit_rows(Operation::Update(Position { block, item }), read_u16(4), 1);
        }
        (ResourceManager::Heap, DELETE) => {
            let operation = match record.main_data.get(DELETE_FLAGS_OFFSET).unwrap_or(&0) {
                flags if flags & DELETE_ABORTS_SPECULATION != 0 => Operation::CancelInsert,
                flags if flags & DELETE_MOVES_PARTITION != 0 => Operation::MoveOut,
                _ => Operation::Delete,
            };
            visit_rows(operation, read_u16(4), 1);
        }
        (ResourceManager::Heap2, MULTI_INSERT) if record.info & INITIALIZES_PAGE != 0 => {
            visit_rows(Operation::Insert, 1, read_u16(2));
        }
        (ResourceManager::Heap2, MULTI_INSERT) => {
            for index in 0..usize::from(read_u16(2)) {
                visit_rows(Operation::Insert, read_u16(4 + 2 * index), 1);
            }
        }
        _ => {}
    }
}
