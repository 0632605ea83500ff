//! Operations on table pages.
//!
//! WAL omits command IDs and speculative tokens. They matter only to a running transaction, whose
//! compute restores them, so tuples get command ID 0.

use crate::error::{Problem, Result, check_condition};
use crate::page::{self, LinePointer, SlottedPage};
use crate::tuple::{INVALID_BLOCK, OffsetList, Tid, encode_tid};
use serde::{Deserialize, Serialize};
use types::FIRST_NORMAL_XID;

// Bits of `pd_flags`.
const HAS_UNUSED_POINTERS: u8 = pg_abi::PD_HAS_FREE_LINES as u8;
pub const ALL_VISIBLE: u8 = pg_abi::PD_ALL_VISIBLE as u8;

// Positions in the tuple header.
const XMIN: u16 = pg_abi::offsets::TUPLE_XMIN as u16;
const XMAX: u16 = pg_abi::offsets::TUPLE_XMAX as u16;
const COMMAND_ID: u16 = pg_abi::offsets::TUPLE_COMMAND_ID as u16;
pub const SUCCESSOR_TID: u16 = pg_abi::offsets::TUPLE_SUCCESSOR_TID as u16;
const INFOMASK2: u16 = pg_abi::offsets::TUPLE_INFOMASK2 as u16;
const INFOMASK: u16 = pg_abi::offsets::TUPLE_INFOMASK as u16;
const DATA_POSITION: u16 = pg_abi::offsets::TUPLE_DATA_POSITION as u16;
const FIXED_HEADER_BYTES: usize = pg_abi::offsets::TUPLE_NULL_BITMAP;

/// WAL holds a new tuple from `INFOMASK2` on. This much of that *body* is fixed header.
pub const BODY_HEADER_BYTES: usize = FIXED_HEADER_BYTES - INFOMASK2 as usize;

// Bits of `t_infomask`.
const XMAX_KEY_SHARE_LOCK: u16 = pg_abi::HEAP_XMAX_KEYSHR_LOCK as u16;
const COMBO_COMMAND_ID: u16 = pg_abi::HEAP_COMBOCID as u16;
const XMAX_EXCLUSIVE_LOCK: u16 = pg_abi::HEAP_XMAX_EXCL_LOCK as u16;
const XMAX_LOCK_ONLY: u16 = pg_abi::HEAP_XMAX_LOCK_ONLY as u16;
const XMAX_HINTS: u16 = (pg_abi::HEAP_XMAX_COMMITTED | pg_abi::HEAP_XMAX_INVALID) as u16;
const XMAX_IS_MULTIXACT: u16 = pg_abi::HEAP_XMAX_IS_MULTI as u16;
const MOVED: u16 = pg_abi::HEAP_MOVED as u16;

// Bits of `t_infomask2`.
const KEYS_UPDATED: u16 = pg_abi::HEAP_KEYS_UPDATED as u16;
const HOT_UPDATED: u16 = pg_abi::HEAP_HOT_UPDATED as u16;

/// The meaning of the low four bits of `xmax_bits`.
const XMAX_BIT_MEANINGS: [u16; 4] = [
    XMAX_IS_MULTIXACT,
    XMAX_LOCK_ONLY,
    XMAX_EXCLUSIVE_LOCK,
    XMAX_KEY_SHARE_LOCK,
];
const XMAX_BIT_KEYS_UPDATED: u8 = pg_abi::XLHL_KEYS_UPDATED as u8;

const OTHER_PARTITION_OFFSET: u16 = pg_abi::MovedPartitionsOffsetNumber as u16;
const FROZEN_XID: u32 = pg_abi::FrozenTransactionId;

/// `xmax` (4), offset (2), `t_infomask2` (2), `t_infomask` (2), flags (1), padding (1).
pub const FREEZE_PLAN_BYTES: usize = size_of::<pg_abi::v15::xl_heap_freeze_tuple>();
const FREEZE_XVAC: u8 = pg_abi::XLH_FREEZE_XVAC as u8;
const INVALIDATE_XVAC: u8 = pg_abi::XLH_INVALID_XVAC as u8;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Operation<'a> {
    Insert {
        xmin: u32,
        #[serde(borrow)]
        tuple: NewTuple<'a>,
    },
    Delete {
        old: OldTuple,
        successor: Successor,
    },
    /// An update within one page. The new tuple's data starts with `prefix_length` and ends with
    /// `suffix_length` bytes of the old tuple's data, which its body omits.
    Update {
        old: OldTuple,
        is_hot: bool,
        prefix_length: u16,
        suffix_length: u16,
        #[serde(borrow)]
        new: NewTuple<'a>,
    },
    Lock {
        offset: u16,
        xmax: u32,
        xmax_bits: u8,
    },
    /// Locks a later version in the update chain of a locked tuple.
    LockSuccessor {
        offset: u16,
        xmax: u32,
        xmax_bits: u8,
    },
    OverwriteData {
        offset: u16,
        #[serde(with = "serde_bytes")]
        data: &'a [u8],
    },
    Freeze(#[serde(with = "serde_bytes")] &'a [u8]),
    Prune {
        /// Pairs of source and target.
        #[serde(borrow)]
        redirected: OffsetList<'a>,
        #[serde(borrow)]
        dead: OffsetList<'a>,
        #[serde(borrow)]
        unused: OffsetList<'a>,
    },
    /// Frees dead line pointers.
    Vacuum(#[serde(borrow)] OffsetList<'a>),
    MarkAllVisible,
    /// Like `Freeze`, for tuples that share one plan.
    FreezeGroup {
        plan: FreezePlan,
        #[serde(borrow)]
        offsets: OffsetList<'a>,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FreezePlan {
    pub xmax: u32,
    /// `t_infomask2` and `t_infomask`.
    pub infomasks: [u8; 4],
    pub flags: u8,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NewTuple<'a> {
    pub offset: u16,
    pub xmax: u32,
    #[serde(with = "serde_bytes")]
    pub body: &'a [u8],
}

/// A version that the transaction `xid` deletes or updates.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OldTuple {
    pub offset: u16,
    pub xid: u32,
    /// Zero, and so one byte long, unless `xmax` is a multixact.
    pub xmax_xor_xid: u32,
    pub xmax_bits: u8,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Successor {
    None,
    OtherPage {
        block_number: u32,
        offset: u16,
    },
    OtherPartition,
    /// The tuple is a speculative insertion that lost a conflict, and was never visible.
    AbortedSpeculation,
}

impl Operation<'_> {
    #[inline]
    pub fn apply_to_page(self, page: &mut SlottedPage, block_number: u32) -> Result {
        match self {
            Self::Insert { xmin, tuple } => {
                let storage =
                    page.allocate_item(tuple.offset, usize::from(INFOMASK2) + tuple.body.len())?;
                page::write_bytes(storage, INFOMASK2, tuple.body)?;
                write_new_header(storage, xmin, &tuple, block_number)
            }
            Self::Delete { old, successor } => delete_tuple(page, block_number, old, successor),
            Self::Update {
                old,
                is_hot,
                prefix_length,
                suffix_length,
                new,
            } => {
                end_version(
                    page,
                    old,
                    old.get_xmax(),
                    encode_tid(block_number, new.offset),
                    is_hot,
                )?;
                let tuple = derive_tuple(
                    page,
                    old.offset,
                    &new,
                    prefix_length.into(),
                    suffix_length.into(),
                )?;
                write_new_header(tuple, old.xid, &new, block_number)
            }
            Self::Lock {
                offset,
                xmax,
                xmax_bits,
            } => lock_tuple(
                get_tuple(page, offset)?,
                encode_tid(block_number, offset),
                xmax,
                xmax_bits,
            ),
            Self::LockSuccessor {
                offset,
                xmax,
                xmax_bits,
            } => set_xmax(get_tuple(page, offset)?, xmax, xmax_bits),
            Self::OverwriteData { offset, data } => {
                let tuple = get_tuple(page, offset)?;
                let position = page::read_u8(tuple, DATA_POSITION)?;
                let has_same_length = usize::from(position) + data.len() == tuple.len();
                check_condition(has_same_length, "an in-place update changes the length")?;
                page::write_bytes(tuple, position.into(), data)
            }
            Self::Freeze(plans) => {
                plans
                    .as_chunks()
                    .0
                    .iter()
                    .try_for_each(|bytes: &[u8; FREEZE_PLAN_BYTES]| {
                        let plan = FreezePlan {
                            xmax: page::read_u32(bytes, 0)?,
                            infomasks: page::read_array(bytes, 6)?,
                            flags: bytes[10],
                        };
                        freeze_tuple(page, page::read_u16(bytes, 4)?, plan)
                    })
            }
            Self::FreezeGroup { plan, offsets } => offsets
                .iter()
                .try_for_each(|offset| freeze_tuple(page, offset, plan)),
            Self::Prune {
                redirected,
                dead,
                unused,
            } => {
                for (source, target) in redirected.iter_pairs() {
                    page.set_pointer(source, LinePointer::redirect_to(target))?;
                }
                set_pointers(page, dead, LinePointer::DEAD)?;
                set_pointers(page, unused, LinePointer::UNUSED)?;
                trim_pointers(page, 0)?;
                page.compact_items()
            }
            Self::Vacuum(offsets) => {
                set_pointers(page, offsets, LinePointer::UNUSED)?;
                trim_pointers(page, 1)
            }
            Self::MarkAllVisible => {
                page.bytes[usize::from(page::FLAGS)] |= ALL_VISIBLE;
                Ok(())
            }
        }
    }
}

impl OldTuple {
    fn get_xmax(self) -> u32 {
        self.xid ^ self.xmax_xor_xid
    }
}

#[inline]
fn get_tuple<'a>(page: &'a mut SlottedPage, offset: u16) -> Result<&'a mut [u8]> {
    check_condition(
        page.get_pointer(offset)?.is_normal(),
        "an offset names no tuple",
    )?;
    let tuple = page.get_item_mut(offset)?;
    check_condition(tuple.len() >= FIXED_HEADER_BYTES, "a tuple is truncated")?;
    Ok(tuple)
}

#[inline]
fn update_mask(tuple: &mut [u8], position: u16, clear: u16, set: u16) -> Result {
    let mask = page::read_u16(tuple, position)?;
    page::write_u16(tuple, position, mask & !clear | set)
}

#[inline]
fn reset_command_id(tuple: &mut [u8]) -> Result {
    page::write_u32(tuple, COMMAND_ID, 0)?;
    update_mask(tuple, INFOMASK, COMBO_COMMAND_ID, 0)
}

#[inline]
fn write_new_header(tuple: &mut [u8], xmin: u32, new: &NewTuple, block_number: u32) -> Result {
    page::write_u32(tuple, XMIN, xmin)?;
    page::write_u32(tuple, XMAX, new.xmax)?;
    page::write_bytes(tuple, SUCCESSOR_TID, &encode_tid(block_number, new.offset))?;
    reset_command_id(tuple)
}

#[inline]
fn set_xmax(tuple: &mut [u8], xmax: u32, xmax_bits: u8) -> Result {
    let (mut clear, mut set) = (XMAX_HINTS | MOVED, 0);
    for (index, meaning) in XMAX_BIT_MEANINGS.into_iter().enumerate() {
        clear |= meaning;
        set |= u16::from(xmax_bits >> index & 1) * meaning;
    }
    let keys_updated = u16::from(xmax_bits & XMAX_BIT_KEYS_UPDATED != 0) * KEYS_UPDATED;
    update_mask(tuple, INFOMASK, clear, set)?;
    update_mask(tuple, INFOMASK2, KEYS_UPDATED, keys_updated)?;
    page::write_u32(tuple, XMAX, xmax)
}

#[inline]
fn set_successor(tuple: &mut [u8], successor: Tid, is_hot: bool) -> Result {
    update_mask(
        tuple,
        INFOMASK2,
        HOT_UPDATED,
        u16::from(is_hot) * HOT_UPDATED,
    )?;
    page::write_bytes(tuple, SUCCESSOR_TID, &successor)
}

/// Marks a version as deleted or updated, and lowers the page's pruning hint to its transaction.
#[inline]
fn end_version(
    page: &mut SlottedPage,
    old: OldTuple,
    xmax: u32,
    successor: Tid,
    is_hot: bool,
) -> Result {
    let tuple = get_tuple(page, old.offset)?;
    set_xmax(tuple, xmax, old.xmax_bits)?;
    set_successor(tuple, successor, is_hot)?;
    reset_command_id(tuple)?;
    let prune_xid = page::read_u32(page.bytes, page::PRUNE_XID)?;
    if prune_xid < FIRST_NORMAL_XID || old.xid.wrapping_sub(prune_xid).cast_signed() < 0 {
        page::write_u32(page.bytes, page::PRUNE_XID, old.xid)?;
    }
    Ok(())
}

fn delete_tuple(
    page: &mut SlottedPage,
    block_number: u32,
    old: OldTuple,
    successor: Successor,
) -> Result {
    let mut xmax = old.get_xmax();
    let tid = match successor {
        Successor::None => encode_tid(block_number, old.offset),
        Successor::OtherPage {
            block_number,
            offset,
        } => encode_tid(block_number, offset),
        Successor::OtherPartition => encode_tid(INVALID_BLOCK, OTHER_PARTITION_OFFSET),
        Successor::AbortedSpeculation => {
            let tuple = get_tuple(page, old.offset)?;
            page::write_u32(tuple, XMIN, 0)?;
            xmax = page::read_u32(tuple, XMAX)?;
            encode_tid(block_number, old.offset)
        }
    };
    end_version(page, old, xmax, tid, false)
}

/// A lock on a tuple that no transaction has updated also ends any stale update chain.
fn lock_tuple(tuple: &mut [u8], own_tid: Tid, xmax: u32, xmax_bits: u8) -> Result {
    set_xmax(tuple, xmax, xmax_bits)?;
    let infomask = page::read_u16(tuple, INFOMASK)?;
    let lock_mode = infomask & (XMAX_IS_MULTIXACT | XMAX_EXCLUSIVE_LOCK | XMAX_KEY_SHARE_LOCK);
    if infomask & XMAX_LOCK_ONLY != 0 || lock_mode == XMAX_EXCLUSIVE_LOCK {
        set_successor(tuple, own_tid, false)?;
    }
    reset_command_id(tuple)
}

/// Stores `new` with the bytes that it shares with the tuple at `old_offset`, and returns it.
#[inline]
fn derive_tuple<'a>(
    page: &'a mut SlottedPage,
    old_offset: u16,
    new: &NewTuple,
    prefix_length: usize,
    suffix_length: usize,
) -> Result<&'a mut [u8]> {
    let old = page.get_item_range(old_offset)?;
    let old_data = old.start + usize::from(page::read_u8(&page.bytes[old.clone()], DATA_POSITION)?);
    let is_shared = old_data + prefix_length.max(suffix_length) <= old.end;
    check_condition(
        is_shared,
        "an update shares more bytes than the old tuple has",
    )?;
    let data_position = page::read_u8(new.body, DATA_POSITION - INFOMASK2)?;
    let (header, middle) = usize::from(data_position)
        .checked_sub(INFOMASK2.into())
        .and_then(|header_length| new.body.split_at_checked(header_length))
        .ok_or(Problem("a tuple's header length is invalid"))?;
    let length = usize::from(data_position) + prefix_length + middle.len() + suffix_length;
    page::write_bytes(page.allocate_item(new.offset, length)?, INFOMASK2, header)?;
    let tuple = page.get_item_range(new.offset)?;
    let data = tuple.start + usize::from(data_position);
    page.bytes
        .copy_within(old_data..old_data + prefix_length, data);
    page.bytes[data + prefix_length..tuple.end - suffix_length].copy_from_slice(middle);
    page.bytes
        .copy_within(old.end - suffix_length..old.end, tuple.end - suffix_length);
    Ok(&mut page.bytes[tuple])
}

fn freeze_tuple(page: &mut SlottedPage, offset: u16, plan: FreezePlan) -> Result {
    let tuple = get_tuple(page, offset)?;
    page::write_u32(tuple, XMAX, plan.xmax)?;
    page::write_bytes(tuple, INFOMASK2, &plan.infomasks)?;
    match plan.flags {
        flags if flags & INVALIDATE_XVAC != 0 => page::write_u32(tuple, COMMAND_ID, 0),
        flags if flags & FREEZE_XVAC != 0 => page::write_u32(tuple, COMMAND_ID, FROZEN_XID),
        _ => Ok(()),
    }
}

fn set_pointers(page: &mut SlottedPage, offsets: OffsetList, pointer: LinePointer) -> Result {
    offsets
        .iter()
        .try_for_each(|offset| page.set_pointer(offset, pointer))
}

/// Drops trailing unused line pointers down to `minimum_count`, and flags any that remain.
fn trim_pointers(page: &mut SlottedPage, minimum_count: u16) -> Result {
    let last_used = page.iter_pointers().rposition(LinePointer::is_used);
    let count = last_used.map_or(minimum_count, |index| index as u16 + 1);
    page.truncate_pointers(count.min(page.get_item_count()))?;
    let has_unused = !page.iter_pointers().all(LinePointer::is_used);
    let flags = &mut page.bytes[usize::from(page::FLAGS)];
    *flags = *flags & !HAS_UNUSED_POINTERS | (u8::from(has_unused) * HAS_UNUSED_POINTERS);
    Ok(())
}
