//! The pages of a frozen table whose rows are stored in the order of their numbers.

use bytes::BufMut;
use types::PAGE_BYTES;

use super::page::{self, PAGE_CONTENT_BYTES};
use crate::ledger::{DOCUMENT_BYTES, Ledger, Table, Value};

const TUPLE_HEADER_BYTES: u8 = 24;
const HEAP_HAS_VARIABLE_WIDTH: u32 = 2;
const HEAP_HAS_EXTERNAL: u32 = 4;
const TOAST_CHUNK_BYTES: usize = 1996;
const CHUNKS_PER_DOCUMENT: i64 = DOCUMENT_BYTES.div_ceil(TOAST_CHUNK_BYTES) as i64;
/// Far above the OIDs that the server assigns.
const FIRST_TOAST_VALUE_ID: i64 = 1 << 30;
const BLOCKS_PER_VISIBILITY_PAGE: u32 = PAGE_CONTENT_BYTES as u32 * 4;
const SLOTS_PER_FREE_SPACE_PAGE: u32 = 4069;

#[derive(Clone, Copy)]
pub enum Rows {
    Table(Table),
    /// The rows of the documents' TOAST table.
    DocumentChunks,
}

#[derive(Clone)]
pub struct Heap {
    pub ledger: Ledger,
    rows: Rows,
    toast_table_oid: u32,
    pub row_count: i64,
    rows_per_page: i64,
}

/// Returns the value ID and the sequence number of a row of the TOAST table.
pub fn generate_chunk_key(number: i64) -> Vec<Value> {
    let value_id = FIRST_TOAST_VALUE_ID + number / CHUNKS_PER_DOCUMENT;
    [value_id, number % CHUNKS_PER_DOCUMENT]
        .map(|value| Value::Integer(value as i32))
        .into()
}

impl Heap {
    /// `toast_table_oid` is that of the documents. No row may be longer than the first.
    pub fn new(ledger: &Ledger, rows: Rows, fill_percent: usize, toast_table_oid: u32) -> Self {
        let mut heap = Self {
            ledger: ledger.clone(),
            rows,
            toast_table_oid,
            row_count: match rows {
                Rows::Table(table) => ledger.count_rows(table),
                Rows::DocumentChunks => ledger.count_documents() * CHUNKS_PER_DOCUMENT,
            },
            rows_per_page: 1,
        };
        let usable_bytes = PAGE_CONTENT_BYTES - PAGE_BYTES * (100 - fill_percent) / 100;
        heap.rows_per_page = (usable_bytes / page::measure_item(&heap.generate_tuple(0))) as i64;
        heap
    }

    pub fn count_blocks(&self) -> u32 {
        self.locate_row(self.row_count - 1).0 + 1
    }

    /// Returns the block and the item number.
    pub fn locate_row(&self, number: i64) -> (u32, u16) {
        (
            (number / self.rows_per_page) as u32,
            (number % self.rows_per_page) as u16 + 1,
        )
    }

    pub fn generate_page(&self, block: u32) -> Vec<u8> {
        let start = i64::from(block) * self.rows_per_page;
        let numbers = start..self.row_count.min(start + self.rows_per_page);
        let tuples = Vec::from_iter(numbers.map(|number| self.generate_tuple(number)));
        page::build_slotted_page(pg_abi::PD_ALL_VISIBLE, &tuples, &[])
    }

    fn generate_values(&self, number: i64) -> Vec<Value> {
        if let Rows::Table(table) = self.rows {
            return self.ledger.generate_row(table, number);
        }
        let body = self.ledger.generate_document(number / CHUNKS_PER_DOCUMENT);
        let chunk = body
            .chunks(TOAST_CHUNK_BYTES)
            .nth((number % CHUNKS_PER_DOCUMENT) as usize);
        let mut values = generate_chunk_key(number);
        values.extend(chunk.map(|chunk| Value::Bytes(chunk.into())));
        values
    }

    fn generate_tuple(&self, number: i64) -> Vec<u8> {
        let values = self.generate_values(number);
        let has_external_value = matches!(self.rows, Rows::Table(Table::Documents));
        let flags = pg_abi::HEAP_XMIN_FROZEN
            | pg_abi::HEAP_XMAX_INVALID
            | (HEAP_HAS_VARIABLE_WIDTH * u32::from(page::has_variable_length(&values)))
            | (HEAP_HAS_EXTERNAL * u32::from(has_external_value));
        let mut tuple = Vec::with_capacity(128);
        tuple.put_u32_le(pg_abi::FrozenTransactionId);
        tuple.resize(pg_abi::offsets::TUPLE_SUCCESSOR_TID, 0);
        page::put_item_pointer(&mut tuple, self.locate_row(number));
        tuple.put_u16_le(values.len() as u16);
        tuple.put_u16_le(flags as u16);
        tuple.put_slice(&[TUPLE_HEADER_BYTES, 0]);
        page::put_values(
            &mut tuple,
            &values[..values.len() - usize::from(has_external_value)],
        );
        if has_external_value {
            tuple.put_slice(&[1, pg_abi::VARTAG_ONDISK as u8]);
            // The length with a header, the stored length, the value ID and the table.
            let (length, value_id) = (DOCUMENT_BYTES as u32, FIRST_TOAST_VALUE_ID + number);
            for field in [length + 4, length, value_id as u32, self.toast_table_oid] {
                tuple.put_u32_le(field);
            }
        }
        tuple
    }

    pub fn count_visibility_blocks(&self) -> u32 {
        self.count_blocks().div_ceil(BLOCKS_PER_VISIBILITY_PAGE)
    }

    /// Every block is all-visible and all-frozen.
    pub fn generate_visibility_page(&self, block: u32) -> Vec<u8> {
        let remaining_count = self.count_blocks() - block * BLOCKS_PER_VISIBILITY_PAGE;
        let mut page = page::build_page(0, &[], &[], 0);
        let bitmap = &mut page[PAGE_BYTES - PAGE_CONTENT_BYTES..];
        for index in 0..remaining_count.min(BLOCKS_PER_VISIBILITY_PAGE) as usize {
            bitmap[index / 4] |= (pg_abi::VISIBILITYMAP_VALID_BITS as u8) << (index % 4 * 2);
        }
        page
    }

    /// The free-space map is a tree of three levels.
    pub fn count_free_space_blocks(&self) -> u32 {
        let leaf_count = self.count_blocks().div_ceil(SLOTS_PER_FREE_SPACE_PAGE);
        leaf_count + leaf_count.div_ceil(SLOTS_PER_FREE_SPACE_PAGE) + 1
    }
}
