//! Operations on posting-tree pages.
//!
//! An inner page is an array of children. A leaf is a sequence of segments, each of which holds
//! its first TID, a length, and the differences between consecutive TIDs as varints.

use super::{COMPRESSED, ENTRIES_START, ENTRY_COUNT, FLAGS};
use crate::error::{Problem, Result, check_condition};
use crate::page::{self, SlottedPage};
use crate::tuple::{Tid, decode_tid, encode_tid, iter_entries};
use pg_wal::FieldReader;
use serde::{Deserialize, Serialize};
use types::PAGE_BYTES;

/// A block number, in a TID's encoding, and the greatest TID below that block.
pub type Child = [u8; 10];

const SEGMENT_LENGTH: u16 = std::mem::offset_of!(pg_abi::GinPostingList, nbytes) as u16;
const SEGMENT_HEADER_BYTES: usize = std::mem::offset_of!(pg_abi::GinPostingList, bytes);
/// Differences are taken between integers with the offset in this many low bits.
const OFFSET_BITS: u32 = pg_abi::GIN_ITEM_OFFSET_BITS;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Operation<'a> {
    /// Points the child at `offset` to `right_half`, and inserts `left_half` before it.
    SplitChild {
        offset: u16,
        left_half: Child,
        right_half: [u8; 4],
    },
    DeleteChild {
        offset: u16,
    },
    /// Holds concatenated edits in the order of their segment indexes, which count old segments.
    /// They apply together, because a page can overflow after some of them.
    EditSegments(#[serde(with = "serde_bytes")] &'a [u8]),
}

enum SegmentEdit<'a> {
    Delete,
    InsertBefore(&'a [u8]),
    Replace(&'a [u8]),
    AddTids(&'a [Tid]),
}

impl<'a> Operation<'a> {
    /// Parses a count and that many edits.
    pub fn parse_segment_edits(data: &'a [u8]) -> Result<Self> {
        let mut fields = FieldReader::new(data);
        let count = usize::from(fields.read_u16()?);
        let edits = fields.read_remaining();
        let actual =
            iter_entries(edits, read_edit).try_fold(0, |sum, edit| edit.map(|_| sum + 1))?;
        check_condition(actual == count, "a segment edit count is wrong")?;
        Ok(Self::EditSegments(edits))
    }

    pub fn apply_to_page(self, page: &mut SlottedPage) -> Result {
        let entries = page.bytes.get(ENTRIES_START.into()..page.get_lower());
        let entries = entries.ok_or(Problem("the page is not in a posting tree"))?;
        let new_entries = match self {
            Self::SplitChild {
                offset,
                left_half,
                right_half,
            } => {
                let (mut children, index) = copy_children(entries, offset)?;
                children[index][..4].copy_from_slice(&right_half);
                children.insert(index, left_half);
                page::add_to_u16(page.bytes, ENTRY_COUNT, 1)?;
                children.into_flattened()
            }
            Self::DeleteChild { offset } => {
                let (mut children, index) = copy_children(entries, offset)?;
                children.remove(index);
                page::add_to_u16(page.bytes, ENTRY_COUNT, -1)?;
                children.into_flattened()
            }
            Self::EditSegments(edits) => {
                let is_compressed = page::read_u8(page.bytes, FLAGS)? & COMPRESSED != 0;
                check_condition(is_compressed, "the leaf has the format of PostgreSQL 9.3")?;
                edit_segments(entries, edits)?
            }
        };
        page.set_lower(usize::from(ENTRIES_START) + new_entries.len())?;
        page::write_bytes(page.bytes, ENTRIES_START, &new_entries)
    }
}

/// Returns the children, and the valid index that corresponds to `offset`.
fn copy_children(entries: &[u8], offset: u16) -> Result<(Vec<Child>, usize)> {
    let (children, _) = entries.as_chunks();
    let index = usize::from(offset).wrapping_sub(1);
    check_condition(index < children.len(), "an offset names no child")?;
    Ok((children.to_vec(), index))
}

/// Returns one segment with its header and its padding to 2 bytes.
fn read_segment<'a>(fields: &mut FieldReader<'a>) -> Result<&'a [u8]> {
    let length = usize::from(page::read_u16(fields.get_remaining(), SEGMENT_LENGTH)?);
    Ok(fields.read_bytes(SEGMENT_HEADER_BYTES + length.next_multiple_of(2))?)
}

fn read_edit<'a>(fields: &mut FieldReader<'a>) -> Result<(u8, SegmentEdit<'a>)> {
    let [segment_index, kind] = fields.read_array()?;
    let edit = match kind {
        1 => SegmentEdit::Delete,
        2 => SegmentEdit::InsertBefore(read_segment(fields)?),
        3 => SegmentEdit::Replace(read_segment(fields)?),
        4 => {
            let length = usize::from(fields.read_u16()?) * size_of::<Tid>();
            SegmentEdit::AddTids(fields.read_bytes(length)?.as_chunks().0)
        }
        _ => return Err(Problem("a segment edit has an unknown kind")),
    };
    Ok((segment_index, edit))
}

fn edit_segments(segments: &[u8], edits: &[u8]) -> Result<Vec<u8>> {
    let mut output = Vec::with_capacity(PAGE_BYTES);
    let mut old_segments = FieldReader::new(segments);
    let mut next_index = 0;
    for edit in iter_entries(edits, read_edit) {
        let (segment_index, edit) = edit?;
        let segment_index = usize::from(segment_index);
        check_condition(segment_index >= next_index, "segment edits are unsorted")?;
        for _ in next_index..segment_index {
            output.extend_from_slice(read_segment(&mut old_segments)?);
        }
        next_index = segment_index;
        let mut take_segment = || {
            next_index += 1;
            read_segment(&mut old_segments)
        };
        match edit {
            SegmentEdit::InsertBefore(segment) => output.extend_from_slice(segment),
            SegmentEdit::Delete => take_segment().map(drop)?,
            SegmentEdit::Replace(segment) => {
                take_segment().map(|_| output.extend_from_slice(segment))?
            }
            SegmentEdit::AddTids(tids) => {
                let mut values = decode_segment(take_segment()?)?;
                values.extend(tids.iter().copied().map(pack_tid));
                values.sort();
                encode_segment(&values, &mut output)?;
            }
        }
    }
    output.extend_from_slice(old_segments.read_remaining());
    Ok(output)
}

fn pack_tid(tid: Tid) -> u64 {
    let (block_number, offset) = decode_tid(tid);
    u64::from(block_number) << OFFSET_BITS | u64::from(offset)
}

fn decode_segment(segment: &[u8]) -> Result<Vec<u64>> {
    let mut fields = FieldReader::new(segment);
    let mut value = pack_tid(fields.read_array()?);
    let length = fields.read_u16()?;
    let mut differences = fields.read_bytes(length.into())?;
    let mut values = vec![value];
    while !differences.is_empty() {
        let difference: u64;
        (difference, differences) = postcard::take_from_bytes(differences)
            .map_err(|_| Problem("a posting segment is corrupt"))?;
        value = value.wrapping_add(difference);
        values.push(value);
    }
    Ok(values)
}

/// `values` is sorted and not empty.
fn encode_segment(values: &[u64], output: &mut Vec<u8>) -> Result {
    let start = output.len();
    let offset = values[0] % (1 << OFFSET_BITS);
    output.extend_from_slice(&encode_tid(
        (values[0] >> OFFSET_BITS) as u32,
        offset as u16,
    ));
    output.extend_from_slice(&[0; 2]);
    for [previous, value] in values.array_windows() {
        types::encoding::append_value(output, &(value - previous));
    }
    let length = output.len() - start - SEGMENT_HEADER_BYTES;
    check_condition(length < PAGE_BYTES, "a posting segment is too long")?;
    output.resize(output.len() + length % 2, 0);
    page::write_u16(&mut output[start..], SEGMENT_LENGTH, length as u16)
}
