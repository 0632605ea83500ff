//! The record with which PostgreSQL 18 prunes, freezes and vacuums a page.

use super::apply::{FreezePlan, Operation};
use crate::error::{Result, UNEXPECTED_BLOCK, check_condition};
use crate::operation::{DeltaWriter, Operation::Heap};
use crate::page::{read_array, read_u8, read_u16, read_u32};
use crate::record_type::RecordType;
use crate::tuple::{OffsetList, ensure_consumed};
use pg_abi::v18::{self, xl_heap_prune, xlhp_freeze_plan, xlhp_freeze_plans};
use pg_wal::{BlockReference, FieldReader, Record};
use std::mem::offset_of;

const PLAN_BYTES: usize = size_of::<xlhp_freeze_plan>();

/// The types have one layout, and differ only in what caused the record.
pub const V18_RECORD_TYPES: &[RecordType] = &[
    define_type(v18::XLOG_HEAP2_PRUNE_ON_ACCESS, "PRUNE_ON_ACCESS"),
    define_type(v18::XLOG_HEAP2_PRUNE_VACUUM_SCAN, "PRUNE_VACUUM_SCAN"),
    define_type(v18::XLOG_HEAP2_PRUNE_VACUUM_CLEANUP, "PRUNE_VACUUM_CLEANUP"),
];

const fn define_type(info: u32, name: &'static str) -> RecordType {
    RecordType::new(info as u8, name, &[0], compile_prune_and_freeze)
}

/// The data has a counted array for each flag: freeze plans, redirections, dead items and unused
/// items. The offsets of each plan's tuples follow.
fn compile_prune_and_freeze(
    record: &Record,
    block: &BlockReference,
    delta: &mut DeltaWriter,
) -> Result {
    check_condition(block.id == 0, UNEXPECTED_BLOCK.0)?;
    let flags = read_u8(record.main_data, offset_of!(xl_heap_prune, flags) as u16)?;
    let has_flag = |flag: u32| u32::from(flags) & flag != 0;
    let mut fields = FieldReader::new(block.data);
    let mut plans: &[[u8; PLAN_BYTES]] = &[];
    if has_flag(v18::XLHP_HAS_FREEZE_PLANS) {
        let header = fields.read_bytes(offset_of!(xlhp_freeze_plans, plans))?;
        let length = usize::from(read_u16(header, 0)?) * PLAN_BYTES;
        plans = fields.read_bytes(length)?.as_chunks().0;
    }
    let mut read_offsets = |flag, offsets_per_entry: usize| {
        let count = if has_flag(flag) {
            fields.read_u16()?
        } else {
            0
        };
        OffsetList::read(&mut fields, usize::from(count) * offsets_per_entry)
    };
    let redirected = read_offsets(v18::XLHP_HAS_REDIRECTIONS, 2)?;
    let dead = read_offsets(v18::XLHP_HAS_DEAD_ITEMS, 1)?;
    let unused = read_offsets(v18::XLHP_HAS_NOW_UNUSED_ITEMS, 1)?;
    let has_only_unused = redirected.is_empty() && dead.is_empty();
    if has_only_unused && unused.is_empty() {
        check_condition(!plans.is_empty(), "the record changes no item")?;
    } else if has_flag(v18::XLHP_CLEANUP_LOCK) {
        delta.push_operation(Heap(Operation::Prune {
            redirected,
            dead,
            unused,
        }));
    } else {
        check_condition(has_only_unused, "tuples are pruned without a cleanup lock")?;
        delta.push_operation(Heap(Operation::Vacuum(unused)));
    }
    for bytes in plans {
        let tuple_count = read_u16(bytes, offset_of!(xlhp_freeze_plan, ntuples) as u16)?;
        let offsets = OffsetList::read(&mut fields, tuple_count)?;
        let plan = FreezePlan {
            xmax: read_u32(bytes, offset_of!(xlhp_freeze_plan, xmax) as u16)?,
            infomasks: read_array(bytes, offset_of!(xlhp_freeze_plan, t_infomask2) as u16)?,
            flags: bytes[offset_of!(xlhp_freeze_plan, frzflags)],
        };
        delta.push_operation(Heap(Operation::FreezeGroup { plan, offsets }));
    }
    ensure_consumed(fields)
}
