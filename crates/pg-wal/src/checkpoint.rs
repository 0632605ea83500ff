//! PostgreSQL's `CheckPoint` struct: the main data of checkpoint records, copied in `pg_control`.

use crate::{FieldReader, Truncated};
use bytes::BufMut;
use types::Lsn;

pub const CHECKPOINT_BYTES: usize = size_of::<pg_abi::v18::CheckPoint>();
const _: () = assert!(CHECKPOINT_BYTES == size_of::<pg_abi::v15::CheckPoint>());

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CheckPoint {
    pub redo_lsn: Lsn,
    pub timeline: u32,
    pub previous_timeline: u32,
    pub full_page_writes: bool,
    /// Padding, and so zero, in PostgreSQL 15.
    pub wal_level: u32,
    /// The epoch is in the upper 32 bits.
    pub next_full_xid: u64,
    pub next_oid: u32,
    pub next_multixact: u32,
    pub next_multixact_offset: u32,
    pub oldest_xid: u32,
    pub oldest_xid_database: u32,
    pub oldest_multixact: u32,
    pub oldest_multixact_database: u32,
    /// Seconds since the Unix epoch.
    pub time_seconds: i64,
    pub oldest_commit_timestamp_xid: u32,
    pub newest_commit_timestamp_xid: u32,
    /// Zero in a shutdown checkpoint that PostgreSQL has written.
    pub oldest_active_xid: u32,
}

impl CheckPoint {
    /// Decodes the first `CHECKPOINT_BYTES` of `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Self, Truncated> {
        let mut fields = FieldReader::new(FieldReader::new(bytes).read_bytes(CHECKPOINT_BYTES)?);
        Ok(Self {
            redo_lsn: Lsn(fields.read_u64()?),
            timeline: fields.read_u32()?,
            previous_timeline: fields.read_u32()?,
            full_page_writes: fields.read_array::<4>()?[0] != 0,
            wal_level: fields.read_u32()?,
            next_full_xid: fields.read_u64()?,
            next_oid: fields.read_u32()?,
            next_multixact: fields.read_u32()?,
            next_multixact_offset: fields.read_u32()?,
            oldest_xid: fields.read_u32()?,
            oldest_xid_database: fields.read_u32()?,
            oldest_multixact: fields.read_u32()?,
            // The cast drops four bytes of padding.
            oldest_multixact_database: fields.read_u64()? as u32,
            time_seconds: fields.read_i64()?,
            oldest_commit_timestamp_xid: fields.read_u32()?,
            newest_commit_timestamp_xid: fields.read_u32()?,
            oldest_active_xid: fields.read_u32()?,
        })
    }

    pub fn encode(&self) -> [u8; CHECKPOINT_BYTES] {
        let mut bytes = [0; CHECKPOINT_BYTES];
        let mut fields = &mut bytes[..];
        fields.put_u64_le(self.redo_lsn.0);
        fields.put_u32_le(self.timeline);
        fields.put_u32_le(self.previous_timeline);
        fields.put_u32_le(self.full_page_writes.into());
        fields.put_u32_le(self.wal_level);
        fields.put_u64_le(self.next_full_xid);
        fields.put_u32_le(self.next_oid);
        fields.put_u32_le(self.next_multixact);
        fields.put_u32_le(self.next_multixact_offset);
        fields.put_u32_le(self.oldest_xid);
        fields.put_u32_le(self.oldest_xid_database);
        fields.put_u32_le(self.oldest_multixact);
        fields.put_u64_le(self.oldest_multixact_database.into());
        fields.put_i64_le(self.time_seconds);
        fields.put_u32_le(self.oldest_commit_timestamp_xid);
        fields.put_u32_le(self.newest_commit_timestamp_xid);
        fields.put_u32_le(self.oldest_active_xid);
        bytes
    }
}
