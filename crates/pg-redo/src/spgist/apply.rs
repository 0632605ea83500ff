//! Operations on SP-GiST pages, which also maintain the page's tombstone counters.

use crate::error::{Result, check_condition};
use crate::page::{self, SlottedPage, join_fields};
use crate::tuple::{INVALID_TID, OffsetList, Tid, read_index_tuple};
use pg_wal::FieldReader;
use serde::{Deserialize, Serialize};

// Positions of the special space's counters.
const REDIRECT_COUNT: u16 = pg_abi::special_offset_of!(SpGistPageOpaqueData, nRedirection) as u16;
const PLACEHOLDER_COUNT: u16 =
    pg_abi::special_offset_of!(SpGistPageOpaqueData, nPlaceholder) as u16;

// The low two bits of every tuple are its state.
const STATE_MASK: u8 = 0b11;
const STATE_REDIRECT: u8 = pg_abi::SPGIST_REDIRECT as u8;
const STATE_DEAD: u8 = pg_abi::SPGIST_DEAD as u8;
const STATE_PLACEHOLDER: u8 = pg_abi::SPGIST_PLACEHOLDER as u8;

// Positions in a leaf tuple or tombstone.
const NEXT_OFFSET: u16 = std::mem::offset_of!(pg_abi::SpGistDeadTupleData, t_info) as u16;
const TARGET_TID: u16 = std::mem::offset_of!(pg_abi::SpGistDeadTupleData, pointer) as u16;
const NEXT_OFFSET_MASK: u16 = 0x3FFF;
const TOMBSTONE_BYTES: usize = pg_abi::SGDTSIZE as usize;

const INNER_PREFIX_LENGTH: u16 = 2;
const INNER_HEADER_BYTES: usize = pg_abi::SGITHDRSZ as usize;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Tombstone {
    /// Nothing links here, so the offset can be reused.
    Placeholder,
    /// The head of an empty chain.
    Dead,
    /// The tuple moved, and scans that began before `xid` may still arrive here.
    Redirect { target: Tid, xid: u32 },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Operation<'a> {
    /// Replaces the placeholder at `offset`, or appends.
    StoreTuple {
        offset: u16,
        #[serde(with = "serde_bytes")]
        tuple: &'a [u8],
    },
    /// Replaces the tuple at the first of `offsets` with `first`, and the others with `others`.
    RemoveTuples {
        #[serde(borrow)]
        offsets: OffsetList<'a>,
        first: Tombstone,
        others: Tombstone,
    },
    /// Points one node of an inner tuple to `target`.
    LinkNode {
        offset: u16,
        node_index: u16,
        target: Tid,
    },
    /// Sets a leaf tuple's successor in its chain.
    LinkLeaf {
        offset: u16,
        next_offset: u16,
    },
    SwapTuples {
        offset: u16,
        other_offset: u16,
    },
    /// Turns redirects into placeholders.
    ExpireRedirects(#[serde(borrow)] OffsetList<'a>),
    /// Deletes the placeholders from `first_offset` to the end of the page.
    TruncatePlaceholders {
        first_offset: u16,
    },
}

impl Operation<'_> {
    pub fn apply_to_page(self, page: &mut SlottedPage) -> Result {
        match self {
            Self::StoreTuple { offset, tuple } => {
                if offset <= page.get_item_count() {
                    let state = page::read_u8(page.get_item(offset)?, 0)? & STATE_MASK;
                    check_condition(
                        state == STATE_PLACEHOLDER,
                        "a reused offset is not a placeholder",
                    )?;
                    page::add_to_u16(page.bytes, PLACEHOLDER_COUNT, -1)?;
                    page.delete_item(offset)?;
                }
                page.insert_item(offset, tuple)
            }
            Self::RemoveTuples {
                offsets,
                first,
                others,
            } => remove_tuples(page, offsets, first, others),
            Self::LinkNode {
                offset,
                node_index,
                target,
            } => link_node(page.get_item_mut(offset)?, node_index, target),
            Self::LinkLeaf {
                offset,
                next_offset,
            } => {
                let tuple = page.get_item_mut(offset)?;
                let flags = page::read_u16(tuple, NEXT_OFFSET)? & !NEXT_OFFSET_MASK;
                page::write_u16(tuple, NEXT_OFFSET, flags | next_offset & NEXT_OFFSET_MASK)
            }
            Self::SwapTuples {
                offset,
                other_offset,
            } => {
                let pointer = page.get_pointer(offset)?;
                page.set_pointer(offset, page.get_pointer(other_offset)?)?;
                page.set_pointer(other_offset, pointer)
            }
            Self::ExpireRedirects(offsets) => offsets
                .iter()
                .try_for_each(|offset| expire_redirect(page, offset)),
            Self::TruncatePlaceholders { first_offset } => {
                let offsets = first_offset..page.get_item_count() + 1;
                page::add_to_u16(page.bytes, PLACEHOLDER_COUNT, -(offsets.len() as isize))?;
                page.delete_items(offsets)
            }
        }
    }
}

fn remove_tuples(
    page: &mut SlottedPage,
    offsets: OffsetList,
    first: Tombstone,
    others: Tombstone,
) -> Result {
    let mut sorted: Vec<u16> = offsets.iter().collect();
    let first_offset = sorted.first().copied();
    sorted.sort_unstable();
    page.delete_items(sorted.iter().copied())?;
    for offset in sorted {
        let tombstone = if Some(offset) == first_offset {
            first
        } else {
            others
        };
        let (state, target, xid, counter) = match tombstone {
            Tombstone::Placeholder => (STATE_PLACEHOLDER, INVALID_TID, 0, Some(PLACEHOLDER_COUNT)),
            Tombstone::Dead => (STATE_DEAD, INVALID_TID, 0, None),
            Tombstone::Redirect { target, xid } => {
                (STATE_REDIRECT, target, xid, Some(REDIRECT_COUNT))
            }
        };
        let state_and_length = u32::from(state) | (TOMBSTONE_BYTES as u32) << 2;
        let tuple: [u8; TOMBSTONE_BYTES] = join_fields(&[
            &state_and_length.to_le_bytes(),
            &[0; 2],
            &target,
            &xid.to_le_bytes(),
        ]);
        page.insert_item(offset, &tuple)?;
        if let Some(position) = counter {
            page::add_to_u16(page.bytes, position, 1)?;
        }
    }
    Ok(())
}

/// An inner tuple is a header, a prefix, and one index tuple for each node.
fn link_node(tuple: &mut [u8], node_index: u16, target: Tid) -> Result {
    let mut fields = FieldReader::new(tuple);
    let prefix_length = usize::from(page::read_u16(tuple, INNER_PREFIX_LENGTH)?);
    fields.skip_bytes(INNER_HEADER_BYTES + prefix_length)?;
    for _ in 0..node_index {
        read_index_tuple(&mut fields)?;
    }
    let position = tuple.len() - fields.get_remaining().len();
    page::write_bytes(tuple, position as u16, &target)
}

fn expire_redirect(page: &mut SlottedPage, offset: u16) -> Result {
    let tuple = page.get_item_mut(offset)?;
    let [state] = page::get_field(tuple, 0)?;
    check_condition(
        *state & STATE_MASK == STATE_REDIRECT,
        "an offset names no redirect",
    )?;
    *state |= STATE_PLACEHOLDER;
    page::write_bytes(tuple, TARGET_TID, &INVALID_TID)?;
    page::add_to_u16(page.bytes, REDIRECT_COUNT, -1)?;
    page::add_to_u16(page.bytes, PLACEHOLDER_COUNT, 1)
}
