//! Shortens a commit or abort record for the shards that store no transaction status and no history.

use bytes::BufMut;
use pg_wal::{FieldReader, RECORD_HEADER_BYTES, Record, ResourceManager};

const HAS_DROPPED_RELATIONS: u32 = pg_abi::v18::XACT_XINFO_HAS_RELFILELOCATORS;
const DATABASE_SECTION_BYTES: usize = size_of::<[u32; 2]>();
const RELATION_BYTES: usize = size_of::<[u32; 3]>();

/// Returns `bytes`, which encode `record`, with only the time and the dropped relations. The omitted
/// invalidations and subtransactions can take 256 MiB, and no subtransaction has deferred effects.
/// Returns `None` for a record of another kind, or one without optional sections.
pub(crate) fn shorten_transaction_end(record: &Record, bytes: &[u8]) -> Option<Vec<u8>> {
    let info = u32::from(record.info);
    let operations = [pg_abi::XLOG_XACT_COMMIT, pg_abi::XLOG_XACT_ABORT];
    if record.resource_manager != ResourceManager::Transaction
        || !operations.contains(&(info & pg_abi::XLOG_XACT_OPMASK))
        || info & pg_abi::XLOG_XACT_HAS_INFO == 0
    {
        return None;
    }
    let mut fields = FieldReader::new(record.main_data);
    let (time, flags) = (fields.read_i64().ok()?, fields.read_u32().ok()?);
    if flags & pg_abi::XACT_XINFO_HAS_DBINFO != 0 {
        fields.skip_bytes(DATABASE_SECTION_BYTES).ok()?;
    }
    let mut read_array = |flag: u32, element_bytes: usize| {
        let count = match flags & flag {
            0 => 0,
            _ => fields.read_u32().ok()?,
        };
        let elements = fields.read_bytes(count as usize * element_bytes).ok()?;
        Some((count, elements))
    };
    read_array(pg_abi::XACT_XINFO_HAS_SUBXACTS, size_of::<u32>())?;
    let (relation_count, relations) = read_array(HAS_DROPPED_RELATIONS, RELATION_BYTES)?;

    let mut main_data = Vec::new();
    main_data.put_i64_le(time);
    main_data.put_u32_le(HAS_DROPPED_RELATIONS);
    main_data.put_u32_le(relation_count);
    main_data.put_slice(relations);
    let mut shortened = bytes[..RECORD_HEADER_BYTES].to_vec();
    shortened.put_u8(pg_abi::XLR_BLOCK_ID_DATA_LONG as u8);
    shortened.put_u32_le(main_data.len() as u32);
    shortened.put_slice(&main_data);
    // `xl_tot_len` is the header's first field.
    let total_length = shortened.len() as u32;
    (&mut shortened[..]).put_u32_le(total_length);
    Some(shortened)
}
