//! What a written page holds that WAL does not, and so how long the compute must keep it.

use crate::FileName;
use pg_abi::metapage_offset_of;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use types::{FileId, Fork, PAGE_BYTES};

pub type Page = [u8; PAGE_BYTES];

/// Index builds give their pages an LSN below this value until they log them, at the end.
const FIRST_LOGGED_LSN: u64 = pg_abi::FirstNormalUnloggedLSN as u64;
const BUILD_LSN: u32 = pg_abi::GistBuildLSN;
const FLAGS_OFFSET: usize = pg_abi::offsets::PAGE_FLAGS;
const SPECIAL_OFFSET: usize = pg_abi::offsets::PAGE_SPECIAL;
const FLAG_ALL_VISIBLE: u16 = pg_abi::PD_ALL_VISIBLE as u16;
const SEQUENCE_MAGIC: [u8; 4] = pg_abi::SEQ_MAGIC.to_le_bytes();
/// Hash and GiST pages have a larger constant where a B-tree page has its vacuum cycle ID.
pub(crate) const BTREE_CYCLE_ID_MAX: u16 = pg_abi::MAX_BT_CYCLE_ID as u16;

/// The transactions that must end before the page service can replace a written page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Barrier {
    /// Those with a transaction ID. WAL omits their command IDs and speculative tokens.
    Transactions = 0,
    /// All of them. Concurrent index builds and VACUUM have no transaction ID.
    VirtualTransactions = 1,
    /// None. No pin names it: it releases the pages of `Transactions` early, apart from their
    /// [`crate::PagePatch`].
    Log = 2,
}

impl Barrier {
    pub const ALL: [Self; 3] = [Self::Transactions, Self::VirtualTransactions, Self::Log];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteKind {
    Page,
    /// `CREATE DATABASE ... STRATEGY file_copy` logs one record, after it has copied every file.
    FileCopy,
    /// A write of the shutdown checkpoint, after which no process reads a relation.
    Shutdown,
}

/// How long a written page stays pinned, unless its relation turns out to be unlogged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pin {
    /// Until the barrier has passed for `period`, and the page service has ingested the log.
    Until { barrier: Barrier, period: u64 },
    /// The page service never has this version.
    Permanent,
}

impl Pin {
    /// The pin of a page that the page service can replace at once.
    pub const NONE: Self = Self::Until {
        barrier: Barrier::Transactions,
        period: 0,
    };

    /// `block` counts from the start of the segment `name`.
    pub(crate) fn for_write(
        name: FileName,
        block: u32,
        page: &Page,
        kind: WriteKind,
        period: u64,
    ) -> Self {
        let is_logged_fork = matches!(name.file, FileId::Relation(_, Fork::Main));
        let special_bytes = get_special_bytes(page);
        let is_sequence = can_hold_sequence(name, block)
            && special_bytes == 8
            && page[PAGE_BYTES - 8..].starts_with(&SEQUENCE_MAGIC);
        if !is_logged_fork || name.transient_id.is_some() || is_sequence {
            return Self::Permanent;
        }
        let has_cycle_id = special_bytes == 16
            && (1..=BTREE_CYCLE_ID_MAX).contains(&read_u16(page, PAGE_BYTES - 2));
        let is_logged_later = kind == WriteKind::FileCopy || !has_logged_lsn(page);
        let barrier = if has_cycle_id || is_logged_later {
            Barrier::VirtualTransactions
        } else {
            Barrier::Transactions
        };
        Self::Until { barrier, period }
    }
}

/// A sequence is block 0 of its relation. Its content does not identify it: a GIN or pgvector page has
/// a block number where a sequence has its magic number.
pub fn can_hold_sequence(name: FileName, block: u32) -> bool {
    name.segment_number == 0 && block == 0
}

pub(crate) fn read_u16(bytes: &[u8], offset: usize) -> u16 {
    u16::from_le_bytes([bytes[offset], bytes[offset + 1]])
}

pub(crate) fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from(read_u16(bytes, offset + 2)) << 16 | u32::from(read_u16(bytes, offset))
}

pub(crate) fn get_special_bytes(page: &Page) -> usize {
    PAGE_BYTES.saturating_sub(read_u16(page, SPECIAL_OFFSET).into())
}

/// Returns the blocks of the range map, if `page` is the metapage of a BRIN index.
pub fn find_brin_range_map(page: &Page) -> Option<RangeInclusive<u32>> {
    let read_field = |offset: usize| read_u32(page, offset);
    let is_metapage = get_special_bytes(page) == 8
        && u32::from(read_u16(page, PAGE_BYTES - 2)) == pg_abi::BRIN_PAGETYPE_META
        && read_field(metapage_offset_of!(BrinMetaPageData, brinMagic)) == pg_abi::BRIN_META_MAGIC;
    is_metapage.then(|| 1..=read_field(metapage_offset_of!(BrinMetaPageData, lastRevmapPage)))
}

pub(crate) fn get_lsn(page: &Page) -> u64 {
    u64::from(read_u32(page, 0)) << 32 | u64::from(read_u32(page, 4))
}

pub fn has_logged_lsn(page: &Page) -> bool {
    get_lsn(page) >= FIRST_LOGGED_LSN
}

/// Gives a page of an init fork the LSN of an index build, before it serves as part of the main fork.
/// An unlogged page keeps its LSN when it changes, and a logged LSN would let the host evict the copy
/// that `CREATE DATABASE` writes before the new init fork exists. GiST requires a nonzero LSN.
pub fn mark_page_unlogged(page: &mut Page) {
    if has_logged_lsn(page) {
        page[..8].copy_from_slice([0, BUILD_LSN].map(u32::to_le_bytes).as_flattened());
    }
}

/// Adapts a page of an unlogged relation to a logged file that has no visibility map.
pub fn prepare_page_for_logging(page: &mut Page) {
    let flags = read_u16(page, FLAGS_OFFSET) & !FLAG_ALL_VISIBLE;
    page[FLAGS_OFFSET..][..2].copy_from_slice(&flags.to_le_bytes());
    // An unlogged GiST page has the value of a counter as the LSN of its last split. If that exceeded
    // the parent's real LSN, a scan would also visit the right sibling, and return its rows twice.
    if get_special_bytes(page) == size_of::<pg_abi::GISTPageOpaqueData>()
        && u32::from(read_u16(page, PAGE_BYTES - 2)) == pg_abi::GIST_PAGE_ID
    {
        let special_offset = usize::from(read_u16(page, SPECIAL_OFFSET));
        let split_offset = std::mem::offset_of!(pg_abi::GISTPageOpaqueData, nsn);
        page[special_offset + split_offset..][..size_of::<u64>()].fill(0);
    }
}

/// Returns a value that changes with every logged change: the page's LSN, and the all-visible
/// flag, which PostgreSQL sets without advancing the LSN.
pub(crate) fn get_logged_version(page: &Page) -> u64 {
    get_lsn(page) << 1 | u64::from(read_u16(page, FLAGS_OFFSET) & FLAG_ALL_VISIBLE != 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logged_copy_loses_the_split_counter_of_gist_and_the_all_visible_flag() {
        // A hash page has a special area of the same size.
        for (page_id, expected_byte) in [(pg_abi::GIST_PAGE_ID, 0), (pg_abi::HASHO_PAGE_ID, 0xFF)] {
            let (mut page, special_offset) = ([0xFF; PAGE_BYTES], PAGE_BYTES - 16);
            page[SPECIAL_OFFSET..][..2].copy_from_slice(&(special_offset as u16).to_le_bytes());
            page[PAGE_BYTES - 2..].copy_from_slice(&(page_id as u16).to_le_bytes());
            let mut expected = page;
            expected[special_offset..][..8].fill(expected_byte);
            expected[FLAGS_OFFSET] &= !(FLAG_ALL_VISIBLE as u8);
            prepare_page_for_logging(&mut page);
            assert_eq!(page, expected, "{page_id:#x}");
        }
    }
}
