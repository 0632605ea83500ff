//! The main data of the WAL records that change something other than relation pages.

use crate::slru::TransactionStatus;
use anyhow::{Context, Result, bail, ensure};
use pg_abi::{MajorVersion, with_version};
use pg_wal::{DEFAULT_TABLESPACE, FieldReader, GLOBAL_TABLESPACE, Record};
use std::ops::Range;
use types::{RelationId, Timestamp};

pub(crate) const STORAGE_CREATE: u8 = pg_abi::XLOG_SMGR_CREATE as u8;

const HAS_SECTION_FLAGS: u8 = pg_abi::XLOG_XACT_HAS_INFO as u8;
const HAS_DATABASE: u32 = pg_abi::XACT_XINFO_HAS_DBINFO;
const HAS_SUBTRANSACTIONS: u32 = pg_abi::XACT_XINFO_HAS_SUBXACTS;
const HAS_DROPPED_RELATIONS: u32 = pg_abi::v18::XACT_XINFO_HAS_RELFILELOCATORS;
const _: () = assert!(HAS_DROPPED_RELATIONS == pg_abi::v15::XACT_XINFO_HAS_RELFILENODES);
const HAS_INVALIDATIONS: u32 = pg_abi::XACT_XINFO_HAS_INVALS;
const HAS_ORIGIN: u32 = pg_abi::XACT_XINFO_HAS_ORIGIN;
const HAS_DROPPED_STATISTICS: u32 = pg_abi::XACT_XINFO_HAS_DROPPED_STATS;

/// Tenants have no tablespaces, so the database determines a relation's tablespace.
#[inline]
pub(crate) fn check_tablespace(tablespace: u32, database: u32) -> Result<()> {
    let expected = match database {
        0 => GLOBAL_TABLESPACE,
        _ => DEFAULT_TABLESPACE,
    };
    ensure!(
        tablespace == expected,
        "database {database} uses tablespace {tablespace}, but tablespaces are not supported"
    );
    Ok(())
}

pub(crate) fn read_relation(fields: &mut FieldReader) -> Result<RelationId> {
    let tablespace = fields.read_u32()?;
    let relation = RelationId {
        database: fields.read_u32()?,
        file_number: fields.read_u32()?,
    };
    check_tablespace(tablespace, relation.database)?;
    Ok(relation)
}

/// Reads a database OID that is followed by its tablespace.
pub(crate) fn read_database(fields: &mut FieldReader) -> Result<u32> {
    let database = fields.read_u32()?;
    check_tablespace(fields.read_u32()?, database)?;
    Ok(database)
}

/// The stored SLRUs have 32-bit entry numbers, so a page number fits even where WAL has 64 bits.
pub(crate) fn read_slru_page_number(
    version: MajorVersion,
    fields: &mut FieldReader,
) -> Result<u32> {
    match version {
        MajorVersion::V15 => Ok(fields.read_u32()?),
        MajorVersion::V18 => {
            u32::try_from(fields.read_u64()?).context("the SLRU page number exceeds 32 bits")
        }
    }
}

/// Reads an element count and that many elements.
fn read_array<'a, const LENGTH: usize>(fields: &mut FieldReader<'a>) -> Result<&'a [[u8; LENGTH]]> {
    let element_count = fields.read_u32()? as usize;
    Ok(fields.read_bytes(element_count * LENGTH)?.as_chunks().0)
}

pub(crate) fn check_consumed(fields: FieldReader) -> Result<()> {
    let byte_count = fields.get_remaining().len();
    ensure!(
        byte_count == 0,
        "the main data has {byte_count} unexpected bytes at its end"
    );
    Ok(())
}

/// A commit or abort record.
pub(crate) struct TransactionEnd<'a> {
    pub status: TransactionStatus,
    pub time: Timestamp,
    /// Present only with `invalidations`.
    pub database: u32,
    pub invalidations: &'a [[u8; 16]],
    xid: u32,
    subtransactions: &'a [[u8; 4]],
    dropped_relations: &'a [[u8; 12]],
}

impl<'a> TransactionEnd<'a> {
    /// Returns `None` for the transaction records that change no stored state.
    #[inline]
    pub fn parse(version: MajorVersion, record: &Record<'a>) -> Result<Option<Self>> {
        let status = match u32::from(record.info) & pg_abi::XLOG_XACT_OPMASK {
            pg_abi::XLOG_XACT_COMMIT => TransactionStatus::Committed,
            pg_abi::XLOG_XACT_ABORT => TransactionStatus::Aborted,
            pg_abi::XLOG_XACT_ASSIGNMENT | pg_abi::XLOG_XACT_INVALIDATIONS => return Ok(None),
            pg_abi::XLOG_XACT_PREPARE
            | pg_abi::XLOG_XACT_COMMIT_PREPARED
            | pg_abi::XLOG_XACT_ABORT_PREPARED => bail!("two-phase commit is not supported"),
            _ => bail!("the record type is unknown"),
        };
        let fields = &mut FieldReader::new(record.main_data);
        let mut end = Self {
            status,
            time: Timestamp::from_postgres(fields.read_i64()?),
            database: 0,
            invalidations: &[],
            xid: record.xid,
            subtransactions: &[],
            dropped_relations: &[],
        };
        let flags = match record.info & HAS_SECTION_FLAGS {
            0 => 0,
            _ => fields.read_u32()?,
        };
        if flags & HAS_DATABASE != 0 {
            end.database = fields.read_u32()?;
            fields.skip_bytes(4)?;
        }
        if flags & HAS_SUBTRANSACTIONS != 0 {
            end.subtransactions = read_array(fields)?;
        }
        if flags & HAS_DROPPED_RELATIONS != 0 {
            end.dropped_relations = read_array(fields)?;
        }
        if flags & HAS_DROPPED_STATISTICS != 0 {
            let item_bytes = with_version!(version, abi => size_of::<abi::xl_xact_stats_item>());
            let item_count = fields.read_u32()? as usize;
            fields.skip_bytes(item_count * item_bytes)?;
        }
        if flags & HAS_INVALIDATIONS != 0 {
            end.invalidations = read_array(fields)?;
        }
        if flags & HAS_ORIGIN != 0 {
            fields.skip_bytes(16)?;
        }
        check_consumed(*fields)?;
        Ok(Some(end))
    }

    /// Iterates over the transaction and its subtransactions.
    pub fn iter_xids(&self) -> impl Iterator<Item = u32> + use<'a> {
        let subtransactions = self.subtransactions.iter().copied().map(u32::from_le_bytes);
        std::iter::once(self.xid).chain(subtransactions)
    }

    pub fn iter_dropped_relations(&self) -> impl Iterator<Item = Result<RelationId>> + use<'a> {
        self.dropped_relations
            .iter()
            .map(|bytes| read_relation(&mut FieldReader::new(bytes)))
    }
}

pub(crate) struct MultixactCreation<'a> {
    pub multixact: u32,
    pub member_offset: u32,
    members: &'a [[u8; 8]],
}

impl<'a> MultixactCreation<'a> {
    pub fn parse(fields: &mut FieldReader<'a>) -> Result<Self> {
        Ok(Self {
            multixact: fields.read_u32()?,
            member_offset: fields.read_u32()?,
            members: read_array(fields)?,
        })
    }

    pub fn get_end_offset(&self) -> u32 {
        self.member_offset.wrapping_add(self.members.len() as u32)
    }

    /// Iterates over each member's transaction ID and lock mode.
    pub fn iter_members(&self) -> impl Iterator<Item = (u32, u8)> + use<'a> {
        self.members
            .iter()
            .map(|member| (u64::from_le_bytes(*member) as u32, member[4]))
    }
}

/// Both ranges can wrap around.
pub(crate) struct MultixactTruncation {
    pub oldest_database: u32,
    pub multixacts: Range<u32>,
    pub member_offsets: Range<u32>,
}

impl MultixactTruncation {
    pub fn parse(fields: &mut FieldReader) -> Result<Self> {
        Ok(Self {
            oldest_database: fields.read_u32()?,
            multixacts: fields.read_u32()?..fields.read_u32()?,
            member_offsets: fields.read_u32()?..fields.read_u32()?,
        })
    }
}
