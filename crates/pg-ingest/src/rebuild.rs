//! Ingests the log of a damaged run again, so that the result joins the runs and summaries that remain.
//!
//! The chunks of the record index depend on where each append starts, which a rebuild cannot
//! reproduce. Where an epoch boundary lies within the run, reads take the chunk that spans it from
//! a summary and later chunks from a history run, and either may come from an earlier ingest. A
//! rebuild therefore starts a chunk at the boundary, and also stores the longest chunk that any
//! ingest can have started below it.

use crate::ingester::append_translation;
use crate::record_index::{CHUNK_WAL_BYTES, ChunkWriter};
use crate::{BranchReader, Error, Ingester, Result, key};
use bytes::{Bytes, BytesMut};
use layers::{Batch, Rebuild, VersionKind};
use std::sync::Arc;
use types::Lsn;

/// It is consumed by an error, which abandons the rebuild.
pub struct RebuildIngester {
    rebuild: Rebuild,
    reader: Arc<BranchReader>,
    ingester: Ingester,
    /// Starts at the LSN of `ingester`. Waits for the log that follows an epoch boundary within it.
    pending_wal: BytesMut,
}

impl RebuildIngester {
    /// `target` reads the branch that returned `rebuild`.
    pub async fn open(target: &BranchReader, rebuild: Rebuild) -> Result<Self> {
        let reader = Arc::new(BranchReader {
            layers: rebuild.branch.clone(),
            template: target.template.clone(),
            format: target.format.clone(),
            ..*target
        });
        Ok(Self {
            ingester: Ingester::open(reader.clone()).await?,
            rebuild,
            reader,
            pending_wal: BytesMut::new(),
        })
    }

    /// Returns the position at which the next WAL must start.
    pub fn get_lsn(&self) -> Lsn {
        self.ingester.get_lsn() + self.pending_wal.len() as u64
    }

    /// `wal` ends on a record boundary. Its part past the rebuild's `end_lsn` is ignored.
    pub async fn ingest_wal(mut self, wal: &[u8]) -> Result<Self> {
        let end_lsn = self.rebuild.end_lsn;
        let byte_count = wal.len().min(end_lsn.bytes_since(self.get_lsn()) as usize);
        self.pending_wal.extend_from_slice(&wal[..byte_count]);
        while let Some(boundary) = self.find_pending_boundary() {
            if self.get_lsn() < end_lsn.min(boundary + CHUNK_WAL_BYTES) {
                return Ok(self);
            }
            self = self.ingest_through_boundary(boundary).await?;
        }
        let wal = self.take_wal(self.get_lsn());
        self.ingester = self.ingester.ingest_wal(wal).await?;
        Ok(self)
    }

    /// Replaces the damaged run. [`Self::get_lsn`] must have reached the rebuild's `end_lsn`.
    pub async fn finish_rebuild(self) -> Result<()> {
        drop((self.reader, self.ingester));
        Ok(self.rebuild.publish_run().await?)
    }

    fn find_pending_boundary(&self) -> Option<Lsn> {
        let pending_lsns = self.ingester.get_lsn() + 1..=self.get_lsn();
        self.rebuild
            .epoch_boundaries
            .iter()
            .copied()
            .find(|lsn| pending_lsns.contains(lsn))
    }

    fn take_wal(&mut self, end_lsn: Lsn) -> Bytes {
        let byte_count = end_lsn.bytes_since(self.ingester.get_lsn());
        self.pending_wal.split_to(byte_count as usize).freeze()
    }

    async fn ingest_through_boundary(mut self, boundary: Lsn) -> Result<Self> {
        let wal = self.take_wal(self.find_record_end_below(boundary)?);
        self.ingester = self.ingester.ingest_wal(wal).await?;
        let chunk = self.encode_longest_chunk().await?;
        let last_record = pg_filter::LogInput::Wal(self.take_wal(boundary));
        let mut translation;
        (self.ingester, translation) = self.ingester.translate_batch(last_record).await?;
        if key::is_owned(key::RECORD_INDEX, self.reader.shard) {
            translation
                .batch
                .push_version(key::RECORD_INDEX, boundary, VersionKind::Image, &chunk);
        }
        append_translation(&self.reader, translation).await?;
        Ok(self)
    }

    fn find_record_end_below(&self, lsn: Lsn) -> Result<Lsn> {
        let mut decoder = pg_wal::Decoder::new(self.ingester.get_lsn(), &self.pending_wal);
        loop {
            let boundary = decoder.get_boundary();
            let record = decoder
                .decode_next()
                .map_err(|error| Error::InvalidRecord {
                    boundary,
                    reason: error.cause.to_string(),
                })?;
            if record.is_none_or(|record| record.end_lsn >= lsn) {
                return Ok(boundary);
            }
        }
    }

    /// Returns the chunk that one append of all of `pending_wal` would start with.
    async fn encode_longest_chunk(&self) -> Result<Vec<u8>> {
        let mut translator = Ingester::open(self.reader.clone()).await?.translator;
        let (mut writer, mut discarded) = (ChunkWriter::new(translator.cursor), Batch::default());
        let (start_lsn, mut offset) = (self.ingester.get_lsn(), 0);
        while offset < self.pending_wal.len().min(CHUNK_WAL_BYTES as usize) {
            translator.translate_records(&self.pending_wal[offset..], 1, &mut discarded)?;
            writer.push_entry(&translator.cursor);
            offset = translator.cursor.point.lsn.bytes_since(start_lsn) as usize;
        }
        Ok(writer.value)
    }
}
