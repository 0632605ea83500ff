//! Sequential reads with parallel prefetch.

use crate::{Archive, ArchivedObject, Error, Result, WalChunk, decode_object, run_blocking};
use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream, FuturesOrdered},
};
use std::collections::VecDeque;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;
use types::Lsn;

/// The prefetch window doubles with each object up to these limits, so a short read
/// fetches little that it does not use.
const PREFETCH_WAL_BYTES_MAX: u64 = 192 << 20;
const PREFETCH_OBJECTS_MAX: usize = 64;
const PREFETCH_OBJECTS_INITIAL: usize = 16;
const PREFETCH_WAL_BYTES_INITIAL: u64 = 24 << 20;
/// An object that starts further ahead of the reader stays compressed.
const DECODED_WAL_BYTES_MAX: u64 = 32 << 20;

type Fetch = AbortOnDropHandle<(ArchivedObject, Result<Vec<WalChunk>>)>;

struct Prefetcher {
    archive: Archive,
    /// The end of the last chunk returned.
    lsn: Lsn,
    /// The value of `lsn` when the reader last waited for an object.
    awaited_lsn: watch::Sender<Lsn>,
    listing: BoxStream<'static, Result<ArchivedObject>>,
    fetches: FuturesOrdered<Fetch>,
    fetching_wal_bytes: u64,
    window_factor: usize,
    chunks: VecDeque<WalChunk>,
}

impl Archive {
    /// Yields the WAL from the record boundary `lsn` up to the first gap or the end of the archive,
    /// which may be nothing. The stream ends after an error.
    pub fn read_from(&self, lsn: Lsn) -> impl Stream<Item = Result<WalChunk>> + Send + use<> {
        let prefetcher = Prefetcher {
            archive: self.clone(),
            lsn,
            awaited_lsn: watch::Sender::new(lsn),
            listing: self.list_contiguous(lsn).fuse().boxed(),
            fetches: FuturesOrdered::new(),
            fetching_wal_bytes: 0,
            window_factor: 1,
            chunks: VecDeque::new(),
        };
        stream::try_unfold(prefetcher, |mut prefetcher| async move {
            let chunk = prefetcher.read_chunk().await?;
            Ok(chunk.map(|chunk| (chunk, prefetcher)))
        })
    }

    pub(crate) async fn read_object(&self, object: ArchivedObject) -> Result<Vec<WalChunk>> {
        self.read_object_after(object, async {}).await
    }

    /// Downloads `object` at once, and decodes it when `is_needed` has completed.
    async fn read_object_after(
        &self,
        object: ArchivedObject,
        is_needed: impl Future<Output = ()>,
    ) -> Result<Vec<WalChunk>> {
        let (key, lsn) = (self.key, object.start_lsn);
        let stored = self.objects.get(&object.get_key(key)).await?;
        let stored = stored.ok_or(Error::Missing { key, lsn })?;
        is_needed.await;
        run_blocking(move || decode_object(key, object, &stored.bytes)).await
    }

    /// Reads another object that contains `lsn`, after `damaged` proved unreadable.
    async fn read_alternative(&self, damaged: ArchivedObject, lsn: Lsn) -> Option<Vec<WalChunk>> {
        let page = Box::pin(self.list_pages(lsn)).try_next().await.ok()??;
        for object in page {
            if object != damaged
                && object.start_lsn <= lsn
                && let Ok(chunks) = self.read_object(object).await
            {
                return Some(chunks);
            }
        }
        None
    }
}

impl Prefetcher {
    async fn read_chunk(&mut self) -> Result<Option<WalChunk>> {
        loop {
            while let Some(chunk) = self.chunks.pop_front() {
                if chunk.get_end_lsn() > self.lsn {
                    assert!(chunk.start_lsn <= self.lsn, "chunks must be contiguous");
                    let wal = (chunk.wal).slice(self.lsn.bytes_since(chunk.start_lsn) as usize..);
                    let start_lsn = std::mem::replace(&mut self.lsn, chunk.get_end_lsn());
                    return Ok(Some(WalChunk { start_lsn, wal }));
                }
            }
            self.awaited_lsn.send_replace(self.lsn);
            self.start_fetches().await?;
            let Some(fetch) = self.fetches.next().await else {
                return Ok(None);
            };
            let (object, result) = fetch.expect("a fetch must not panic");
            self.fetching_wal_bytes -= object.get_wal_length();
            self.window_factor = (self.window_factor * 2).min(PREFETCH_OBJECTS_MAX);
            self.chunks = match result {
                Err(error @ Error::Corrupt { .. }) => self.skip_object(object, error).await?,
                result => result?.into(),
            };
        }
    }

    /// Restarts the listing after an object that overlaps `damaged`, if there is one.
    async fn skip_object(
        &mut self,
        damaged: ArchivedObject,
        error: Error,
    ) -> Result<VecDeque<WalChunk>> {
        tracing::error!(%error, "searching for an overlapping log object");
        let alternative = self.archive.read_alternative(damaged, self.lsn).await;
        let chunks = alternative.ok_or(error)?;
        let end_lsn = chunks.last().map_or(self.lsn, WalChunk::get_end_lsn);
        self.listing = self.archive.list_contiguous(end_lsn).fuse().boxed();
        (self.fetches, self.fetching_wal_bytes) = (FuturesOrdered::new(), 0);
        Ok(chunks.into())
    }

    async fn start_fetches(&mut self) -> Result<()> {
        let objects_max = PREFETCH_OBJECTS_MAX.min(PREFETCH_OBJECTS_INITIAL * self.window_factor);
        let wal_bytes_max =
            PREFETCH_WAL_BYTES_MAX.min(PREFETCH_WAL_BYTES_INITIAL * self.window_factor as u64);
        while self.fetches.len() < objects_max && self.fetching_wal_bytes < wal_bytes_max {
            let Some(object) = self.listing.try_next().await? else {
                break;
            };
            self.fetching_wal_bytes += object.get_wal_length();
            let archive = self.archive.clone();
            let mut awaited_lsn = self.awaited_lsn.subscribe();
            let is_near = move |lsn: &Lsn| object.start_lsn <= *lsn + DECODED_WAL_BYTES_MAX;
            let is_needed = async move { drop(awaited_lsn.wait_for(is_near).await) };
            let fetch = tokio::spawn(async move {
                (object, archive.read_object_after(object, is_needed).await)
            });
            self.fetches.push_back(AbortOnDropHandle::new(fetch));
        }
        Ok(())
    }
}
