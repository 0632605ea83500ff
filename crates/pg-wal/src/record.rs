//! The structure of one record: header, block references and main data.

use crate::{DecodeError, FieldReader};
use smallvec::SmallVec;
use types::{Fork, Lsn, PAGE_BYTES, RelationId, Timestamp};

pub const RECORD_HEADER_BYTES: usize = size_of::<pg_abi::XLogRecord>();
pub const DEFAULT_TABLESPACE: u32 = pg_abi::DEFAULTTABLESPACE_OID;
pub const GLOBAL_TABLESPACE: u32 = pg_abi::GLOBALTABLESPACE_OID;

pub(crate) const CHECKSUM_OFFSET: usize = std::mem::offset_of!(pg_abi::XLogRecord, xl_crc);
const INFO_MASK: u8 = pg_abi::XLR_RMGR_INFO_MASK as u8;
const BLOCK_ID_MAX: u8 = pg_abi::XLR_MAX_BLOCK_ID as u8;
pub(crate) const TAG_TOP_LEVEL_XID: u8 = pg_abi::XLR_BLOCK_ID_TOPLEVEL_XID as u8;
const TAG_ORIGIN: u8 = pg_abi::XLR_BLOCK_ID_ORIGIN as u8;
pub(crate) const TAG_LONG_MAIN_DATA: u8 = pg_abi::XLR_BLOCK_ID_DATA_LONG as u8;
pub(crate) const TAG_SHORT_MAIN_DATA: u8 = pg_abi::XLR_BLOCK_ID_DATA_SHORT as u8;

const BLOCK_FORK_MASK: u8 = pg_abi::BKPBLOCK_FORK_MASK as u8;
pub(crate) const BLOCK_HAS_IMAGE: u8 = pg_abi::BKPBLOCK_HAS_IMAGE as u8;
pub(crate) const BLOCK_HAS_DATA: u8 = pg_abi::BKPBLOCK_HAS_DATA as u8;
pub(crate) const BLOCK_WILL_INITIALIZE: u8 = pg_abi::BKPBLOCK_WILL_INIT as u8;
const BLOCK_SAME_RELATION: u8 = pg_abi::BKPBLOCK_SAME_REL as u8;

pub(crate) const IMAGE_HAS_HOLE: u8 = pg_abi::BKPIMAGE_HAS_HOLE as u8;
pub(crate) const IMAGE_APPLY: u8 = pg_abi::BKPIMAGE_APPLY as u8;

/// Values of [`Record::info`] for [`ResourceManager::Xlog`].
pub mod xlog_info {
    pub const CHECKPOINT_SHUTDOWN: u8 = pg_abi::XLOG_CHECKPOINT_SHUTDOWN as u8;
    pub const CHECKPOINT_ONLINE: u8 = pg_abi::XLOG_CHECKPOINT_ONLINE as u8;
    pub const NOOP: u8 = pg_abi::XLOG_NOOP as u8;
    pub const NEXT_OID: u8 = pg_abi::XLOG_NEXTOID as u8;
    pub const SWITCH: u8 = pg_abi::XLOG_SWITCH as u8;
    pub const PAGE_IMAGE_FOR_HINT: u8 = pg_abi::XLOG_FPI_FOR_HINT as u8;
    pub const PAGE_IMAGE: u8 = pg_abi::XLOG_FPI as u8;
}

macro_rules! define_resource_managers {
    ($($name:ident = $id:ident,)*) => {
        /// The built-in resource managers. Discriminants are PostgreSQL's IDs.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum ResourceManager { #[default] $($name),* }

        impl ResourceManager {
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }

        $(const _: () = assert!(ResourceManager::$name as u32 == pg_abi::$id);)*
    };
}

define_resource_managers! {
    Xlog = RM_XLOG_ID,
    Transaction = RM_XACT_ID,
    Storage = RM_SMGR_ID,
    Clog = RM_CLOG_ID,
    Database = RM_DBASE_ID,
    Tablespace = RM_TBLSPC_ID,
    Multixact = RM_MULTIXACT_ID,
    RelationMap = RM_RELMAP_ID,
    Standby = RM_STANDBY_ID,
    Heap2 = RM_HEAP2_ID,
    Heap = RM_HEAP_ID,
    Btree = RM_BTREE_ID,
    Hash = RM_HASH_ID,
    Gin = RM_GIN_ID,
    Gist = RM_GIST_ID,
    Sequence = RM_SEQ_ID,
    SpGist = RM_SPGIST_ID,
    Brin = RM_BRIN_ID,
    CommitTimestamp = RM_COMMIT_TS_ID,
    ReplicationOrigin = RM_REPLORIGIN_ID,
    Generic = RM_GENERIC_ID,
    LogicalMessage = RM_LOGICALMSG_ID,
}

/// A record whose checksum and structure are valid.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub start_lsn: Lsn,
    /// The record boundary that follows this record.
    pub end_lsn: Lsn,
    /// The start of the preceding record.
    pub previous_lsn: Lsn,
    /// The transaction or subtransaction that wrote the record, or 0.
    pub xid: u32,
    /// With `wal_level=logical`, present in a subtransaction's first record.
    pub top_level_xid: Option<u32>,
    pub resource_manager: ResourceManager,
    /// The resource manager's half of `xl_info`; the low four bits are zero.
    pub info: u8,
    /// In ascending order of `id`.
    pub blocks: SmallVec<[BlockReference<'a>; 2]>,
    pub main_data: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockReference<'a> {
    /// Identifies the block's role in the record.
    pub id: u8,
    pub tablespace: u32,
    pub relation: RelationId,
    pub fork: Fork,
    pub block_number: u32,
    /// Redo does not depend on the page's earlier contents.
    pub will_initialize: bool,
    pub image: Option<PageImage<'a>>,
    pub data: &'a [u8],
}

/// A page with a run of zeros, the hole, removed from its middle.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageImage<'a> {
    pub before_hole: &'a [u8],
    pub after_hole: &'a [u8],
    /// False for an image that only `wal_consistency_checking` added.
    pub replaces_redo: bool,
}

impl PageImage<'_> {
    pub fn copy_to_page(&self, page: &mut [u8; PAGE_BYTES]) {
        let hole = self.before_hole.len()..PAGE_BYTES - self.after_hole.len();
        page[..hole.start].copy_from_slice(self.before_hole);
        page[hole.end..].copy_from_slice(self.after_hole);
        page[hole].fill(0);
    }
}

impl<'a> Record<'a> {
    pub fn get_block(&self, id: u8) -> Option<&BlockReference<'a>> {
        self.blocks.iter().find(|block| block.id == id)
    }

    /// Returns whether the shim wrote this record. The `provenance` crate decodes its main data.
    #[inline]
    pub fn is_provenance(&self) -> bool {
        (self.resource_manager, self.info) == (ResourceManager::Xlog, xlog_info::NOOP)
            && self.xid != 0
            && self.get_slot_change().is_none()
    }

    /// Returns the encoded change, if the shim wrote this record for a replication slot.
    #[inline]
    pub fn get_slot_change(&self) -> Option<&[u8]> {
        let is_noop =
            (self.resource_manager, self.info) == (ResourceManager::Xlog, xlog_info::NOOP);
        is_noop
            .then_some(self.main_data)?
            .strip_prefix(&[crate::SLOT_RECORD_MARKER])
    }

    /// Returns the timestamp of a commit record, and `None` for any other record.
    pub fn get_commit_time(&self) -> Option<Timestamp> {
        if !is_commit(self.resource_manager as u8, self.info) {
            return None;
        }
        let microseconds = FieldReader::new(self.main_data).read_i64().ok()?;
        Some(Timestamp::from_postgres(microseconds))
    }

    /// Parses a contiguous record, header included, without verifying its checksum.
    pub fn parse(bytes: &'a [u8], start_lsn: Lsn, end_lsn: Lsn) -> Result<Self, DecodeError> {
        Self::parse_with(bytes, start_lsn, end_lsn, Self::clone)
    }

    /// Like [`Self::parse`], and returns the result of `visit` for the record.
    #[inline(always)]
    pub fn parse_with<T>(
        bytes: &'a [u8],
        start_lsn: Lsn,
        end_lsn: Lsn,
        visit: impl FnOnce(&Self) -> T,
    ) -> Result<T, DecodeError> {
        let mut fields = FieldReader::new(bytes);
        fields.skip_bytes(4)?;
        let xid = fields.read_u32()?;
        let previous_lsn = Lsn(fields.read_u64()?);
        let [info, manager_id, ..] = fields.read_array::<8>()?;
        let resource_manager = *ResourceManager::ALL
            .get(usize::from(manager_id))
            .ok_or(DecodeError::UnknownResourceManager(manager_id))?;
        let mut record = Self {
            start_lsn,
            end_lsn,
            previous_lsn,
            xid,
            top_level_xid: None,
            resource_manager,
            info: info & INFO_MASK,
            blocks: SmallVec::new(),
            main_data: &[],
        };
        record.parse_body(fields)?;
        Ok(visit(&record))
    }

    /// The body is a list of headers followed by their payloads in the same order. The list ends
    /// at the main data's header, or where the described payloads fill the rest of the record.
    #[inline]
    fn parse_body(&mut self, mut fields: FieldReader<'a>) -> Result<(), DecodeError> {
        let mut block_lengths = SmallVec::<[PayloadLengths; 8]>::new();
        let mut expected = 0;
        while fields.get_remaining().len() > expected {
            match fields.read_u8()? {
                TAG_ORIGIN => fields.skip_bytes(2)?,
                TAG_TOP_LEVEL_XID => self.top_level_xid = Some(fields.read_u32()?),
                tag @ (TAG_SHORT_MAIN_DATA | TAG_LONG_MAIN_DATA) => {
                    expected += read_main_data_length(tag, &mut fields)?;
                    break;
                }
                id => {
                    let (block, lengths) = parse_block_header(id, &mut fields, self.blocks.last())?;
                    expected += usize::from(lengths.image) + usize::from(lengths.data);
                    self.blocks.push(block);
                    block_lengths.push(lengths);
                }
            }
        }
        let actual = fields.get_remaining().len();
        if actual != expected {
            return Err(DecodeError::PayloadLengthMismatch { actual, expected });
        }
        for (block, lengths) in self.blocks.iter_mut().zip(&block_lengths) {
            if let Some(image) = &mut block.image {
                let bytes = fields.read_bytes(lengths.image.into())?;
                (image.before_hole, image.after_hole) = bytes.split_at(lengths.hole_offset.into());
            }
            block.data = fields.read_bytes(lengths.data.into())?;
        }
        self.main_data = fields.read_remaining();
        Ok(())
    }
}

/// Matches both COMMIT and COMMIT PREPARED.
pub(crate) fn is_commit(manager_id: u8, info: u8) -> bool {
    manager_id == ResourceManager::Transaction as u8
        && matches!(
            u32::from(info) & pg_abi::XLOG_XACT_OPMASK,
            pg_abi::XLOG_XACT_COMMIT | pg_abi::XLOG_XACT_COMMIT_PREPARED
        )
}

pub(crate) fn is_switch(manager_id: u8, info: u8) -> bool {
    manager_id == ResourceManager::Xlog as u8 && info & INFO_MASK == xlog_info::SWITCH
}

/// The CRC-32C of the body followed by the header. XOR of a checksum into the first four bytes of
/// the next part continues that checksum.
#[inline]
pub(crate) fn compute_checksum(record: &[u8]) -> u32 {
    let body_checksum = crc_fast::crc32_iscsi(&record[RECORD_HEADER_BYTES..]);
    let mut header = [0; CHECKSUM_OFFSET];
    header.copy_from_slice(&record[..CHECKSUM_OFFSET]);
    let first_word = &mut header.as_chunks_mut::<8>().0[0];
    *first_word = (u64::from_le_bytes(*first_word) ^ u64::from(body_checksum)).to_le_bytes();
    crc_fast::crc32_iscsi(&header)
}

fn read_main_data_length(tag: u8, fields: &mut FieldReader) -> Result<usize, DecodeError> {
    Ok(match tag {
        TAG_SHORT_MAIN_DATA => fields.read_u8()?.into(),
        _ => fields.read_u32()? as usize,
    })
}

/// Advances `fields`, the body of a record without block references, to its main data.
pub(crate) fn skip_to_main_data(fields: &mut FieldReader) -> Result<(), DecodeError> {
    loop {
        match fields.read_u8()? {
            TAG_ORIGIN => fields.skip_bytes(2)?,
            TAG_TOP_LEVEL_XID => fields.skip_bytes(4)?,
            tag @ (TAG_SHORT_MAIN_DATA | TAG_LONG_MAIN_DATA) => {
                return read_main_data_length(tag, fields).map(drop);
            }
            id => {
                let problem = "no meaning in this record type";
                return Err(DecodeError::InvalidBlock { id, problem });
            }
        }
    }
}

#[derive(Clone, Copy, Default)]
struct PayloadLengths {
    image: u16,
    hole_offset: u16,
    data: u16,
}

/// Returns a reference whose slices are still empty, and their lengths.
#[inline]
fn parse_block_header<'a>(
    id: u8,
    fields: &mut FieldReader,
    previous: Option<&BlockReference>,
) -> Result<(BlockReference<'a>, PayloadLengths), DecodeError> {
    let reject = |problem| DecodeError::InvalidBlock { id, problem };
    if id > BLOCK_ID_MAX || previous.is_some_and(|previous| previous.id >= id) {
        return Err(reject("an ID that is out of range or out of order"));
    }
    let flags = fields.read_u8()?;
    let fork = match flags & BLOCK_FORK_MASK {
        0 => Fork::Main,
        1 => Fork::FreeSpaceMap,
        2 => Fork::VisibilityMap,
        3 => Fork::Init,
        _ => return Err(reject("an unknown fork number")),
    };
    let mut lengths = PayloadLengths {
        data: fields.read_u16()?,
        ..PayloadLengths::default()
    };
    if (flags & BLOCK_HAS_DATA != 0) != (lengths.data > 0) {
        return Err(reject("a data flag that contradicts its data length"));
    }
    let image = match flags & BLOCK_HAS_IMAGE {
        0 => None,
        _ => Some(parse_image_header(id, fields, &mut lengths)?),
    };
    let (tablespace, relation) = if flags & BLOCK_SAME_RELATION != 0 {
        let previous = previous.ok_or(reject("no preceding block to take its relation from"))?;
        (previous.tablespace, previous.relation)
    } else {
        let tablespace = fields.read_u32()?;
        let relation = RelationId {
            database: fields.read_u32()?,
            file_number: fields.read_u32()?,
        };
        (tablespace, relation)
    };
    let block_number = fields.read_u32()?;
    if block_number == u32::MAX {
        return Err(reject("the invalid block number"));
    }
    let block = BlockReference {
        id,
        tablespace,
        relation,
        fork,
        block_number,
        will_initialize: flags & BLOCK_WILL_INITIALIZE != 0,
        image,
        data: &[],
    };
    Ok((block, lengths))
}

fn parse_image_header<'a>(
    id: u8,
    fields: &mut FieldReader,
    lengths: &mut PayloadLengths,
) -> Result<PageImage<'a>, DecodeError> {
    lengths.image = fields.read_u16()?;
    lengths.hole_offset = fields.read_u16()?;
    let flags = fields.read_u8()?;
    if flags & !(IMAGE_HAS_HOLE | IMAGE_APPLY) != 0 {
        return Err(DecodeError::CompressedImage(id));
    }
    let is_valid = match flags & IMAGE_HAS_HOLE {
        0 => usize::from(lengths.image) == PAGE_BYTES && lengths.hole_offset == 0,
        _ => {
            usize::from(lengths.image) < PAGE_BYTES
                && (1..=lengths.image).contains(&lengths.hole_offset)
        }
    };
    if !is_valid {
        let problem = "an image whose length and hole do not form a page";
        return Err(DecodeError::InvalidBlock { id, problem });
    }
    Ok(PageImage {
        before_hole: &[],
        after_hole: &[],
        replaces_redo: flags & IMAGE_APPLY != 0,
    })
}
