//! Appends translated WAL to the layers of one shard of one branch.

use crate::checkpoint::{Checkpoint, encode_checkpoint};
use crate::cursor::Cursor;
use crate::directory::RelationDirectory;
use crate::history::{self, RecorderState};
use crate::translator::Translator;
use crate::{BranchReader, Error, Result, changes, commit_index};
use bytes::{Buf, Bytes};
use layers::Batch;
use pg_filter::LogInput;
use std::sync::Arc;
use types::{LogPoint, Lsn, Timestamp};

/// The WAL of one batch, which bounds memory and the time for which a thread is occupied.
/// Somewhat more than a block of the archive, so that a block is one batch.
const BATCH_WAL_BYTES: u64 = 3 << 19;
/// For reserving memory: the size of a short record.
const WAL_BYTES_PER_VERSION: usize = 56;
/// Translating less than this is cheaper than a switch to a blocking thread.
const INLINE_WAL_BYTES: usize = 32 << 10;

/// A branch has at most one. It is consumed by an error; the next one resumes at the last append.
pub struct Ingester {
    reader: Arc<BranchReader>,
    pub(crate) translator: Box<Translator>,
    expired_time: Option<Timestamp>,
}

/// A translated range of WAL that is not appended yet.
pub(crate) struct Translation {
    pub batch: Batch,
    end: LogPoint,
    state: Bytes,
}

impl BranchReader {
    /// Returns the end of the last append. Waits for the manifest.
    pub async fn get_ingested_point(&self) -> Result<LogPoint> {
        Ok(self.read_checkpoint().await?.0)
    }

    async fn read_checkpoint(&self) -> Result<Checkpoint> {
        let checkpoint = self.layers.get_checkpoint().await?;
        let Checkpoint(point, history) = match &checkpoint.state {
            Some(state) => Checkpoint::decode(state)
                .map_err(|error| Error::for_value("ingest checkpoint", error))?,
            None => Checkpoint(self.start, RecorderState::default()),
        };
        if point.lsn != checkpoint.lsn {
            let reason = format!("it is at {}, expected {}", point.lsn, checkpoint.lsn);
            return Err(Error::for_value("ingest checkpoint", reason));
        }
        Ok(Checkpoint(point, history))
    }
}

impl Ingester {
    /// Resumes at the last append. The ancestors must have ingested the branch point.
    pub async fn open(reader: Arc<BranchReader>) -> Result<Self> {
        let Checkpoint(point, history) = reader.read_checkpoint().await?;
        let read_cursor = async {
            match reader.shard.index {
                0 => reader.read_cursor(point.lsn).await,
                _ => Ok(reader.template.cursor),
            }
        };
        let (cursor, databases, buckets) = tokio::try_join!(
            read_cursor,
            reader.read_databases(point.lsn),
            reader.read_directory_buckets(point.lsn)
        )?;
        let shared = &reader.template.shared_buckets;
        let directory = RelationDirectory::new(&buckets, shared, reader.shard.count)?;
        let cursor = Cursor { point, ..cursor };
        Ok(Self {
            translator: Box::new(Translator::new(
                &reader, cursor, directory, databases, history,
            )),
            reader,
            expired_time: None,
        })
    }

    /// Returns the position at which the next WAL must start.
    pub fn get_lsn(&self) -> Lsn {
        self.translator.cursor.point.lsn
    }

    /// Deletes what is indexed by a time before `time`, with the next append.
    pub fn expire_times(&mut self, time: Timestamp) {
        self.expired_time = Some(time);
    }

    /// Ingests `wal`, which starts at [`Self::get_lsn`] and ends on a record boundary. After
    /// `Error::InvalidRecord`, every record before the invalid one is ingested.
    pub async fn ingest_wal(self, wal: Bytes) -> Result<Self> {
        self.ingest_chunks(std::iter::once(LogInput::Wal(wal)))
            .await
    }

    /// Like [`Self::ingest_wal`] for consecutive ranges. Each is taken from `chunks` only when the
    /// previous one is translated, and is translated while that one is appended. Nothing of an
    /// invalid filtered batch is ingested.
    pub async fn ingest_chunks(self, chunks: impl Iterator<Item = LogInput>) -> Result<Self> {
        let reader = self.reader.clone();
        let mut remaining = Bytes::new();
        let result = self.ingest_batches(&mut remaining, chunks).await;
        if let Err(Error::InvalidRecord { boundary, .. }) = &result {
            let ingester = Self::open(reader).await?;
            remaining.truncate(boundary.bytes_since(ingester.get_lsn()) as usize);
            ingester
                .ingest_batches(&mut remaining, std::iter::empty())
                .await?;
        }
        result
    }

    /// After `Error::InvalidRecord`, `remaining` starts at the end of the last append.
    async fn ingest_batches(
        mut self,
        remaining: &mut Bytes,
        chunks: impl Iterator<Item = LogInput>,
    ) -> Result<Self> {
        let (reader, mut pending) = (self.reader.clone(), None);
        let mut chunks =
            chunks.filter(|chunk| !matches!(chunk, LogInput::Wal(wal) if wal.is_empty()));
        loop {
            let append_pending = async {
                match pending.take() {
                    Some(translation) => append_translation(&reader, translation).await,
                    None => Ok(()),
                }
            };
            let rest = (!remaining.is_empty()).then(|| LogInput::Wal(remaining.clone()));
            let Some(input) = rest.or_else(|| chunks.next()) else {
                return append_pending.await.map(|()| self);
            };
            if let LogInput::Wal(wal) = &input {
                *remaining = wal.clone();
            }
            let start_lsn = self.get_lsn();
            let (translated, appended) = tokio::join!(self.translate_batch(input), append_pending);
            appended?;
            let (ingester, translation) = translated?;
            if !remaining.is_empty() {
                remaining.advance(translation.end.lsn.bytes_since(start_lsn) as usize);
            }
            (self, pending) = (ingester, Some(translation));
        }
    }

    pub(crate) async fn translate_batch(mut self, input: LogInput) -> Result<(Self, Translation)> {
        let byte_count = match &input {
            LogInput::Wal(wal) => wal.len().min(BATCH_WAL_BYTES as usize),
            LogInput::Records(records) => records.uncompressed_length as usize,
        };
        let is_small = byte_count <= INLINE_WAL_BYTES;
        let translate = move || {
            let mut batch = Batch::with_capacity(byte_count / WAL_BYTES_PER_VERSION, byte_count);
            let translator = &mut self.translator;
            match &input {
                LogInput::Wal(wal) => {
                    translator.translate_records(wal, BATCH_WAL_BYTES, &mut batch)?
                }
                LogInput::Records(records) => translator.translate_filtered(records, &mut batch)?,
            }
            let end = self.translator.cursor.point;
            if let Some(time) = self.expired_time.take() {
                commit_index::expire_entries(time, end.lsn, &mut batch);
                history::expire_history(time, end.lsn, &mut batch);
                changes::expire_segments(self.reader.layers.get_horizon(), end.lsn, &mut batch);
            }
            let history = self.translator.history.as_ref().map(|it| &it.state);
            let format = self.reader.format.get_version();
            let state =
                encode_checkpoint(format, end, history.unwrap_or(&RecorderState::default())).into();
            let translation = Translation { batch, end, state };
            Ok((self, translation))
        };
        if is_small {
            return translate();
        }
        match tokio::task::spawn_blocking(translate).await {
            Ok(result) => result,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            Err(error) => Err(layers::Error::Unavailable(error.to_string()).into()),
        }
    }
}

pub(crate) async fn append_translation(
    reader: &Arc<BranchReader>,
    translation: Translation,
) -> Result<()> {
    let end = translation.end;
    Ok(reader
        .layers
        .append_batch(&translation.batch, end.lsn, translation.state)
        .await?)
}
