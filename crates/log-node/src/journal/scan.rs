//! Recovery: reads the complete batches, and decides what the first incomplete one means.

use super::{
    Error, Result, Segments,
    sector::{BLOCK_SECTORS, SECTOR_PAYLOAD_BYTES, SectorState, classify_sector},
};
use std::ops::Range;

/// What the sectors from the first incomplete batch onward contain.
struct Remainder {
    /// The incomplete batch. Its first block stands in until a current sector gives its length.
    batch: Range<u64>,
    has_stale_sector: bool,
    has_later_batch: bool,
    /// The end of the last current sector.
    written_end: u64,
}

impl Remainder {
    fn add_sector(&mut self, number: u64, state: SectorState) {
        match state {
            SectorState::Current(batch) if batch.start == self.batch.start => {
                self.batch = batch;
                self.written_end = number + 1;
            }
            SectorState::Current(_) => self.has_later_batch = true,
            SectorState::Stale => self.has_stale_sector |= self.batch.contains(&number),
            SectorState::Damaged => {}
        }
    }

    /// Succeeds if the batch was never acknowledged, so that it can be discarded.
    fn check_unacknowledged(&self, end_sector: u64) -> Result<()> {
        let is_partly_unwritten = self.has_stale_sector || self.batch.end > end_sector;
        let reason = match (self.has_later_batch, is_partly_unwritten) {
            // The write never started or was torn.
            (false, true) => return Ok(()),
            // Every sector may have been written, and the batch acknowledged.
            (false, false) => "is the last one and has a damaged sector",
            // A batch is written only after its predecessor is durable.
            (true, true) => "lacks a sector although a later batch exists",
            (true, false) => "has a damaged sector",
        };
        let first_sector = self.batch.start;
        Err(Error::Damaged(format!(
            "the batch at sector {first_sector} {reason}"
        )))
    }
}

/// Calls `visit` with the first sector and the payload of each complete batch from `start_sector`
/// on, and returns the sector where they end, which must be at least `end_sector_min`. Afterwards
/// those batches are durable, and no trace of a torn one remains.
pub fn scan_journal(
    segments: &Segments,
    start_sector: u64,
    end_sector_min: u64,
    mut visit: impl FnMut(u64, &[u8]) -> Result<()>,
) -> Result<u64> {
    let files_end = segments.get_end_sector().max(start_sector);
    let mut last_batch = start_sector..start_sector;
    let mut payload = Vec::new();
    let new_remainder = |start| Remainder {
        batch: start..start + BLOCK_SECTORS,
        has_stale_sector: false,
        has_later_batch: false,
        written_end: start,
    };
    let mut remainder = new_remainder(start_sector);
    segments.read_sectors(start_sector..files_end, |number, sector| {
        let is_unbroken =
            payload.len() as u64 == (number - remainder.batch.start) * SECTOR_PAYLOAD_BYTES as u64;
        remainder.add_sector(number, classify_sector(sector, number));
        if is_unbroken && remainder.written_end == number + 1 {
            payload.extend_from_slice(&sector[..SECTOR_PAYLOAD_BYTES]);
            if remainder.batch.end == number + 1 {
                visit(remainder.batch.start, &payload)?;
                payload.clear();
                last_batch = std::mem::replace(&mut remainder, new_remainder(number + 1)).batch;
            }
        }
        Ok(())
    })?;
    remainder.check_unacknowledged(files_end)?;
    let end_sector = remainder.batch.start;
    if end_sector < end_sector_min {
        return Err(Error::Damaged(format!(
            "it ends at sector {end_sector}, but sector {end_sector_min} had been reached"
        )));
    }
    // Otherwise these sectors could complete a later torn batch at the same position.
    segments.erase_sectors(end_sector..remainder.written_end.next_multiple_of(BLOCK_SECTORS))?;
    segments.sync_sectors(last_batch)?;
    Ok(end_sector)
}
