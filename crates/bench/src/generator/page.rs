//! The encodings that heap and index pages share.

use bytes::BufMut;
use pg_abi::offsets::PAGE_LINE_POINTERS;
use types::PAGE_BYTES;

use crate::ledger::{BIGINT_TYPE_OID, Value};

pub const PAGE_CONTENT_BYTES: usize = PAGE_BYTES - PAGE_LINE_POINTERS;
const LINE_POINTER_BYTES: usize = 4;
pub const ITEM_ALIGNMENT: usize = 8;
/// A shorter variable-length value has a header of one byte, and no alignment.
const LONG_VALUE_BYTES_MIN: usize = 127;

/// Returns the space that an item takes on a page, with its line pointer.
pub fn measure_item(item: &[u8]) -> usize {
    item.len().next_multiple_of(ITEM_ALIGNMENT) + LINE_POINTER_BYTES
}

pub fn align_output(output: &mut Vec<u8>, alignment: usize) {
    output.resize(output.len().next_multiple_of(alignment), 0);
}

/// Appends an `ItemPointerData`.
pub fn put_item_pointer(output: &mut Vec<u8>, (block, item): (u32, u16)) {
    output.put_u32_le(block.rotate_left(16));
    output.put_u16_le(item);
}

/// Appends `values` to a tuple that starts at the start of `output`.
pub fn put_values(output: &mut Vec<u8>, values: &[Value]) {
    for value in values {
        match value {
            Value::Uuid(id) => output.put_slice(id.as_bytes()),
            Value::Integer(number) => {
                align_output(output, 4);
                output.put_i32_le(*number);
            }
            Value::Bigint(number) => {
                align_output(output, 8);
                output.put_i64_le(*number);
            }
            Value::Bytes(bytes) => put_variable_length_value(output, bytes),
            Value::Array(element) => {
                let header = [1, 0, BIGINT_TYPE_OID, 1, 1].map(u32::to_le_bytes);
                let bytes = [header.as_flattened(), &element.to_le_bytes()].concat();
                put_variable_length_value(output, &bytes);
            }
        }
    }
}

fn put_variable_length_value(output: &mut Vec<u8>, bytes: &[u8]) {
    if bytes.len() < LONG_VALUE_BYTES_MIN {
        output.put_u8((bytes.len() as u8 + 1) << 1 | 1);
    } else {
        align_output(output, 4);
        output.put_u32_le((bytes.len() as u32 + 4) << 2);
    }
    output.put_slice(bytes);
}

pub fn has_variable_length(values: &[Value]) -> bool {
    values
        .iter()
        .any(|value| matches!(value, Value::Bytes(_) | Value::Array(_)))
}

/// Returns a page with `front` after its header, and `back` at its end. The last `special_bytes` of
/// `back` are the special space. The LSN is zero.
pub fn build_page(flags: u32, front: &[u8], back: &[u8], special_bytes: usize) -> Vec<u8> {
    let (lower, upper) = (PAGE_LINE_POINTERS + front.len(), PAGE_BYTES - back.len());
    assert!(lower <= upper, "lower {lower} exceeds upper {upper}");
    let mut page = Vec::with_capacity(PAGE_BYTES);
    page.resize(pg_abi::offsets::PAGE_FLAGS, 0);
    let size_and_version = PAGE_BYTES | pg_abi::PG_PAGE_LAYOUT_VERSION as usize;
    for field in [
        flags as usize,
        lower,
        upper,
        PAGE_BYTES - special_bytes,
        size_and_version,
    ] {
        page.put_u16_le(field as u16);
    }
    page.resize(PAGE_LINE_POINTERS, 0);
    page.put_slice(front);
    page.resize(upper, 0);
    page.put_slice(back);
    page
}

pub fn build_slotted_page(flags: u32, items: &[Vec<u8>], special: &[u8]) -> Vec<u8> {
    let (mut pointers, mut back) = (Vec::new(), vec![0; PAGE_BYTES]);
    let mut position = PAGE_BYTES - special.len();
    back[position..].copy_from_slice(special);
    for item in items {
        position -= item.len().next_multiple_of(ITEM_ALIGNMENT);
        back[position..][..item.len()].copy_from_slice(item);
        pointers.put_u32_le(position as u32 | pg_abi::LP_NORMAL << 15 | (item.len() as u32) << 17);
    }
    build_page(flags, &pointers, &back[position..], special.len())
}
