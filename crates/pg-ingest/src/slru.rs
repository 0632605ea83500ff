//! Transaction status and multixacts: PostgreSQL's three persistent SLRU files.
//!
//! Which segments exist follows from the counters, so the files have no directory. A page starts
//! with an empty image at the record that zeroes it. A delta is a list of patches: a little-endian
//! `u16` offset, then either a mask and a value for one byte or, if `WORD_FLAG` is set in the
//! offset, four bytes.

use crate::cursor::{Counters, FIRST_MULTIXACT};
use crate::key;
use crate::records::{MultixactCreation, MultixactTruncation};
use anyhow::Context;
use layers::{Batch, VersionKind};
use pg_redo::Page;
use pg_wal::FieldReader;
use std::ops::Range;
use types::boot::SlruSegment;
use types::{FileId, Lsn, Slru};

pub(crate) const SLRUS: [Slru; 3] = [
    Slru::TransactionStatus,
    Slru::MultixactOffsets,
    Slru::MultixactMembers,
];

const WORD_FLAG: u16 = 0x8000;

/// Members are stored in groups: four status bytes, then four transaction IDs.
const MEMBERS_PER_GROUP: u32 = pg_abi::MULTIXACT_MEMBERS_PER_MEMBERGROUP;
const MEMBER_GROUP_BYTES: u32 = pg_abi::MULTIXACT_MEMBERGROUP_SIZE;
/// `MultiXactStatusForUpdate`.
const STRONGEST_LOCK_STATUS: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    Committed = 1,
    Aborted = 2,
}

impl TransactionStatus {
    /// Returns `None` for a transaction that has not ended. An empty `page` is a page of zeros.
    #[inline]
    pub fn read_entry(page: &[u8], index: u32) -> Option<Self> {
        let bits = page.get(index as usize / 4)? >> (index % 4 * 2) & 3;
        let mut statuses = [Self::Committed, Self::Aborted].into_iter();
        statuses.find(|status| *status as u8 == bits)
    }
}

pub(crate) fn apply_delta(page: &mut Page, delta: &[u8]) -> anyhow::Result<()> {
    let mut fields = FieldReader::new(delta);
    while !fields.is_empty() {
        let header = fields.read_u16()?;
        let target = page.get_mut(usize::from(header & !WORD_FLAG)..);
        let word = target.context("an SLRU patch is outside its page")?;
        if header & WORD_FLAG != 0 {
            *word
                .first_chunk_mut()
                .context("an SLRU patch is outside its page")? = fields.read_array::<4>()?;
        } else {
            let [mask, value] = fields.read_array()?;
            let byte = word
                .first_mut()
                .context("an SLRU patch is outside its page")?;
            *byte = *byte & !mask | value;
        }
    }
    Ok(())
}

/// Collects one record's patches into one delta per run of patches on the same page.
struct PatchWriter<'a> {
    slru: Slru,
    lsn: Lsn,
    batch: &'a mut Batch,
    page_number: u32,
    delta: &'a mut Vec<u8>,
}

impl PatchWriter<'_> {
    fn push_patch(&mut self, page_number: u32, header: u16, payload: &[u8]) {
        if page_number != self.page_number {
            self.finish_delta();
            self.page_number = page_number;
        }
        self.delta.extend(header.to_le_bytes());
        self.delta.extend(payload);
    }

    fn set_word(&mut self, page_number: u32, offset: u32, word: u32) {
        self.push_patch(page_number, offset as u16 | WORD_FLAG, &word.to_le_bytes());
    }

    fn finish_delta(&mut self) {
        if !self.delta.is_empty() {
            let key = key::build_slru_key(self.slru, self.page_number);
            self.batch
                .push_version(key, self.lsn, VersionKind::Delta, self.delta);
            self.delta.clear();
        }
    }
}

/// Adds the SLRU versions of the record that ends at `lsn` to `batch`.
pub(crate) struct SlruWriter<'a> {
    pub lsn: Lsn,
    pub batch: &'a mut Batch,
    pub buffer: &'a mut Vec<u8>,
}

impl SlruWriter<'_> {
    fn write_patches(&mut self, slru: Slru, add_patches: impl FnOnce(&mut PatchWriter)) {
        self.buffer.clear();
        let mut writer = PatchWriter {
            slru,
            lsn: self.lsn,
            batch: self.batch,
            page_number: 0,
            delta: self.buffer,
        };
        add_patches(&mut writer);
        writer.finish_delta();
    }

    pub fn zero_page(&mut self, slru: Slru, page_number: u32) {
        let key = key::build_slru_key(slru, page_number);
        self.batch
            .push_version(key, self.lsn, VersionKind::Image, &[]);
    }

    pub fn set_status(&mut self, xids: impl Iterator<Item = u32>, status: TransactionStatus) {
        self.write_patches(Slru::TransactionStatus, |writer| {
            for xid in xids {
                let (page_number, index) = Slru::TransactionStatus.locate_entry(xid);
                let shift = index % 4 * 2;
                let mask_and_value = [3 << shift, (status as u8) << shift];
                writer.push_patch(page_number, (index / 4) as u16, &mask_and_value);
            }
        });
    }

    /// Like PostgreSQL 15.20, also stores where the next multixact starts. Offset 0 is never used.
    pub fn create_multixact(&mut self, creation: &MultixactCreation) {
        let next_multixact = get_next_multixact(creation.multixact);
        let offsets = [
            (creation.multixact, creation.member_offset),
            (next_multixact, creation.get_end_offset().max(1)),
        ];
        self.write_patches(Slru::MultixactOffsets, |writer| {
            for (multixact, member_offset) in offsets {
                let (page_number, index) = Slru::MultixactOffsets.locate_entry(multixact);
                writer.set_word(page_number, index * 4, member_offset);
            }
        });
        self.write_patches(Slru::MultixactMembers, |writer| {
            for (member_index, (xid, status)) in creation.iter_members().enumerate() {
                let offset = creation.member_offset.wrapping_add(member_index as u32);
                let (page_number, index) = Slru::MultixactMembers.locate_entry(offset);
                let (status_offset, xid_offset) = locate_member(index);
                writer.push_patch(page_number, status_offset as u16, &[0xff, status]);
                writer.set_word(page_number, xid_offset, xid);
            }
        });
    }

    pub fn truncate_multixacts(&mut self, truncation: &MultixactTruncation) {
        let (multixacts, members) = (&truncation.multixacts, &truncation.member_offsets);
        let first_retained = get_first_retained_multixact;
        self.delete_segments(
            Slru::MultixactOffsets,
            first_retained(multixacts.start),
            first_retained(multixacts.end),
        );
        self.delete_segments(Slru::MultixactMembers, members.start, members.end);
    }

    /// Deletes the segments from that of `old_oldest` up to that of `new_oldest`.
    pub fn delete_segments(&mut self, slru: Slru, old_oldest: u32, new_oldest: u32) {
        let pages = get_segment_start(slru, old_oldest)..get_segment_start(slru, new_oldest);
        for pages in split_at_wraparound(slru, pages) {
            if !pages.is_empty() {
                let keys = key::build_page_range(FileId::Slru(slru), pages);
                self.batch.delete_range(keys, self.lsn);
            }
        }
    }
}

pub(crate) fn get_next_multixact(multixact: u32) -> u32 {
    multixact.wrapping_add(1).max(FIRST_MULTIXACT)
}

/// Returns where a page has the status and the transaction ID of its member `index`.
fn locate_member(index: u32) -> (u32, u32) {
    let group_start = index / MEMBERS_PER_GROUP * MEMBER_GROUP_BYTES;
    let slot = index % MEMBERS_PER_GROUP;
    (group_start + slot, group_start + 4 + slot * 4)
}

/// Returns the transaction of member `index`, unless it has only locked its tuple.
pub(crate) fn read_updating_member(page: &[u8], index: u32) -> Option<u32> {
    let (status_offset, xid_offset) = locate_member(index);
    let is_update = *page.get(status_offset as usize)? > STRONGEST_LOCK_STATUS;
    page_trace::page::read_u32(page, xid_offset as usize).filter(|_| is_update)
}

/// PostgreSQL keeps the page of the multixact before the oldest.
fn get_first_retained_multixact(oldest_multixact: u32) -> u32 {
    match oldest_multixact {
        0 | FIRST_MULTIXACT => u32::MAX,
        _ => oldest_multixact - 1,
    }
}

fn get_segment_start(slru: Slru, entry: u32) -> u32 {
    slru.locate_entry(entry).0 / Slru::PAGES_PER_SEGMENT * Slru::PAGES_PER_SEGMENT
}

fn split_at_wraparound(slru: Slru, pages: Range<u32>) -> [Range<u32>; 2] {
    if pages.start <= pages.end {
        [pages, 0..0]
    } else {
        [pages.start..slru.locate_entry(u32::MAX).0 + 1, 0..pages.end]
    }
}

/// Lists the segments from the oldest entry through the page of the next entry, which PostgreSQL
/// reads when it starts.
pub(crate) fn list_segments(counters: &Counters) -> Vec<SlruSegment> {
    let first_multixact = match counters.oldest_multixact {
        0 | FIRST_MULTIXACT => FIRST_MULTIXACT,
        oldest_multixact => get_first_retained_multixact(oldest_multixact),
    };
    let entry_ranges = [
        (counters.oldest_xid, counters.next_full_xid as u32),
        (first_multixact, counters.next_multixact),
        (counters.oldest_member_offset, counters.next_member_offset),
    ];
    let mut segments = Vec::new();
    for (slru, (oldest, next)) in SLRUS.into_iter().zip(entry_ranges) {
        let pages = get_segment_start(slru, oldest)..slru.locate_entry(next).0 + 1;
        for pages in split_at_wraparound(slru, pages) {
            let first_pages = pages.clone().step_by(Slru::PAGES_PER_SEGMENT as usize);
            segments.extend(first_pages.map(|first_page| SlruSegment {
                slru,
                segment_number: first_page / Slru::PAGES_PER_SEGMENT,
                block_count: Slru::PAGES_PER_SEGMENT.min(pages.end - first_page),
            }));
        }
    }
    segments
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_segments_on_both_sides_of_wraparound() {
        let counters = Counters {
            oldest_xid: u32::MAX - 5,
            next_full_xid: (1 << 32) + 32_768,
            oldest_multixact: 65_536,
            next_multixact: 65_540,
            oldest_member_offset: u32::MAX - 5,
            next_member_offset: 9,
            ..Counters::default()
        };
        let segments: Vec<_> = list_segments(&counters)
            .iter()
            .map(|segment| (segment.slru, segment.segment_number, segment.block_count))
            .collect();
        let expected = [
            (Slru::TransactionStatus, 0xFFF, 32),
            (Slru::TransactionStatus, 0, 2),
            (Slru::MultixactOffsets, 0, 32),
            (Slru::MultixactOffsets, 1, 1),
            (Slru::MultixactMembers, 0x14078, 6),
            (Slru::MultixactMembers, 0, 1),
        ];
        assert_eq!(segments, expected);
    }
}
