//! Writes batches: one synchronous, direct write each, unless it is large or crosses a segment.

use super::{
    Batch, Segments,
    sector::{AlignedBuffer, SECTOR_BYTES, SECTOR_PAYLOAD_BYTES, encode_sector},
};
use std::{fs::File, io, os::unix::fs::FileExt, sync::Arc};

const WRITE_SECTORS_MAX: u64 = 8192;

pub struct Writer {
    segments: Arc<Segments>,
    /// The last segment written, with its number.
    segment: Option<(u64, File)>,
    buffer: AlignedBuffer,
}

impl Writer {
    pub fn new(segments: Arc<Segments>) -> Self {
        Self {
            segments,
            segment: None,
            buffer: AlignedBuffer::new(WRITE_SECTORS_MAX),
        }
    }

    /// Returns once `batch` is durable. Consumes the writer on failure, because a write that is
    /// retried after an error may succeed without the data being on the disk.
    pub fn write_batch(mut self, batch: &Batch) -> io::Result<Self> {
        let sectors = batch.get_sectors();
        self.segments.claims.claim_for_batch(sectors.end);
        let mut payloads = batch.payload.chunks(SECTOR_PAYLOAD_BYTES);
        for piece in self
            .segments
            .split_sectors(sectors.clone(), WRITE_SECTORS_MAX)
        {
            let buffer = &mut self.buffer[..piece.get_length()];
            for (sector, number) in buffer.chunks_exact_mut(SECTOR_BYTES).zip(piece.sectors) {
                encode_sector(
                    sector,
                    payloads.next().unwrap_or_default(),
                    number,
                    &sectors,
                );
            }
            let file = match self.segment.take() {
                Some((number, file)) if number == piece.segment => file,
                _ => self.segments.open_for_append(piece.segment)?,
            };
            file.write_all_at(buffer, piece.offset)?;
            self.segment = Some((piece.segment, file));
        }
        Ok(self)
    }
}
