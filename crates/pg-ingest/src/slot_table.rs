//! The replication slots of a branch: one key on shard 0, with a delta for each record.

use crate::key;
use anyhow::Result;
use layers::{Batch, VersionKind};
use pg_wal::{FieldReader, Record, ResourceManager};
use slots::{Change, MappingPart, SlotTable};
use types::Lsn;

#[inline]
pub(crate) fn is_slot_change(record: &Record) -> bool {
    let operation = u32::from(record.info) & pg_abi::XLOG_HEAP_OPMASK;
    (record.resource_manager, operation) == (ResourceManager::Heap2, pg_abi::XLOG_HEAP2_REWRITE)
        || record.get_slot_change().is_some()
}

/// `record` must satisfy [`is_slot_change`].
pub(crate) fn push_change(record: &Record, batch: &mut Batch) -> Result<()> {
    let change = match record.get_slot_change() {
        Some(change) => change.to_vec(),
        None => Change::Mapping(parse_mapping(record)?).encode(),
    };
    batch.push_version(key::SLOTS, record.end_lsn, VersionKind::Delta, &change);
    Ok(())
}

fn parse_mapping(record: &Record) -> Result<MappingPart> {
    let mut fields = FieldReader::new(record.main_data);
    let (mapped_xid, database, relation) =
        (fields.read_u32()?, fields.read_u32()?, fields.read_u32()?);
    let (_padding, offset) = (fields.read_u32()?, fields.read_u64()?);
    let (_count_and_padding, rewrite_lsn) = (fields.read_u64()?, Lsn(fields.read_u64()?));
    Ok(MappingPart {
        database,
        relation,
        rewrite_lsn,
        mapped_xid,
        rewrite_xid: record.xid,
        offset,
        bytes: record.main_data[size_of::<pg_abi::xl_heap_rewrite_mapping>()..].to_vec(),
    })
}

pub(crate) fn apply_deltas<'a>(
    base: &[u8],
    mut deltas: impl Iterator<Item = &'a [u8]>,
) -> Result<Vec<u8>> {
    let mut table = SlotTable::decode(base)?;
    deltas.try_for_each(|delta| table.apply_change(delta))?;
    Ok(table.encode())
}
