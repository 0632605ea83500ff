//! Sequential reads with parallel prefetch.

use crate::{
    Archive, ArchivedObject, Error, ReadBudget, ReadReservation, Result, WalChunk, decode_object,
    run_blocking,
};
use futures::{
    Stream, StreamExt, TryStreamExt,
    stream::{self, BoxStream, FuturesOrdered},
};
use std::collections::VecDeque;
use std::time::Duration;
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
/// A reader fetches one object of up to this size without waiting for other readers' backlogs.
const UNRESERVED_WAL_BYTES_MAX: u64 = 1 << 20;
const SLOW_LINK_WAL_BYTES_MAX: u64 = 4 << 20;
/// Covers an object of the usual size at 300 kB/s, or at half of that if the log compresses 2:1.
const SLOW_LINK_TIMEOUT: Duration = Duration::from_secs(60);

type Fetch = AbortOnDropHandle<(ArchivedObject, Result<Vec<WalChunk>>)>;

struct Prefetcher {
    archive: Archive,
    budget: Option<ReadBudget>,
    /// The end of the last chunk returned.
    lsn: Lsn,
    /// The value of `lsn` when the reader last waited for an object.
    awaited_lsn: watch::Sender<Lsn>,
    listing: BoxStream<'static, Result<ArchivedObject>>,
    /// Taken from `listing`, and not fetched yet for lack of memory.
    deferred_object: Option<ArchivedObject>,
    fetches: FuturesOrdered<Fetch>,
    fetching_wal_bytes: u64,
    window_factor: usize,
    wal_bytes_max: u64,
    chunks: VecDeque<WalChunk>,
}

impl Archive {
    /// Yields the WAL from the record boundary `lsn` up to the first gap or the end of the archive,
    /// which may be nothing. The stream ends after an error.
    pub fn read_from(&self, lsn: Lsn) -> impl Stream<Item = Result<WalChunk>> + Send + use<> {
        self.read_with_budget(lsn, None)
    }

    /// Like [`Self::read_from`]. Each chunk counts against `budget` until it is dropped.
    pub fn read_with_budget(
        &self,
        lsn: Lsn,
        budget: Option<ReadBudget>,
    ) -> impl Stream<Item = Result<WalChunk>> + Send + use<> {
        self.read_with_window(lsn, budget, PREFETCH_WAL_BYTES_MAX)
    }

    /// Like [`Self::read_with_budget`], for a saturated link: large objects are read one at a time,
    /// and a slow download is neither hedged nor repeated.
    pub fn read_on_slow_link(
        &self,
        lsn: Lsn,
        budget: ReadBudget,
    ) -> impl Stream<Item = Result<WalChunk>> + Send + use<> {
        let objects = self.objects.with_bulk_timeout(SLOW_LINK_TIMEOUT);
        Self::new(objects, self.key).read_with_window(lsn, Some(budget), SLOW_LINK_WAL_BYTES_MAX)
    }

    fn read_with_window(
        &self,
        lsn: Lsn,
        budget: Option<ReadBudget>,
        wal_bytes_max: u64,
    ) -> impl Stream<Item = Result<WalChunk>> + Send + use<> {
        let prefetcher = Prefetcher {
            archive: self.clone(),
            budget,
            deferred_object: None,
            lsn,
            awaited_lsn: watch::Sender::new(lsn),
            listing: self.list_contiguous(lsn).fuse().boxed(),
            fetches: FuturesOrdered::new(),
            fetching_wal_bytes: 0,
            window_factor: 1,
            wal_bytes_max,
            chunks: VecDeque::new(),
        };
        stream::try_unfold(prefetcher, |mut prefetcher| async move {
            let chunk = prefetcher.read_chunk().await?;
            Ok(chunk.map(|chunk| (chunk, prefetcher)))
        })
    }

    pub async fn read_object(&self, object: ArchivedObject) -> Result<Vec<WalChunk>> {
        self.read_object_after(object, async {}).await
    }

    /// Downloads `object` at once, and decodes it when `is_needed` has completed.
    async fn read_object_after(
        &self,
        object: ArchivedObject,
        is_needed: impl Future<Output = ()>,
    ) -> Result<Vec<WalChunk>> {
        let (key, lsn) = (self.key, object.start_lsn);
        let stored = self.objects.get_object(&object.get_key(key)).await?;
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
                    let wal = chunk
                        .wal
                        .slice(self.lsn.bytes_since(chunk.start_lsn) as usize..);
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
        self.deferred_object = None;
        (self.fetches, self.fetching_wal_bytes) = (FuturesOrdered::new(), 0);
        Ok(chunks.into())
    }

    /// Waits only if no fetch is running.
    async fn reserve_memory(&mut self, wal_bytes: u64) -> Option<ReadReservation> {
        match &self.budget {
            Some(budget) if !self.fetches.is_empty() => budget.try_reserve_prefetch(wal_bytes),
            Some(budget) if wal_bytes > UNRESERVED_WAL_BYTES_MAX => {
                Some(budget.reserve_bytes(wal_bytes).await)
            }
            _ => Some(ReadReservation::default()),
        }
    }

    async fn start_fetches(&mut self) -> Result<()> {
        let objects_max = PREFETCH_OBJECTS_MAX.min(PREFETCH_OBJECTS_INITIAL * self.window_factor);
        let wal_bytes_max = self
            .wal_bytes_max
            .min(PREFETCH_WAL_BYTES_INITIAL * self.window_factor as u64);
        while self.fetches.len() < objects_max && self.fetching_wal_bytes < wal_bytes_max {
            if self.deferred_object.is_none() {
                self.deferred_object = self.listing.try_next().await?;
            }
            let Some(object) = self.deferred_object else {
                break;
            };
            let Some(reservation) = self.reserve_memory(object.get_wal_length()).await else {
                break;
            };
            self.deferred_object = None;
            self.fetching_wal_bytes += object.get_wal_length();
            let archive = self.archive.clone();
            let mut awaited_lsn = self.awaited_lsn.subscribe();
            let is_near = move |lsn: &Lsn| object.start_lsn <= *lsn + DECODED_WAL_BYTES_MAX;
            let is_needed = async move { drop(awaited_lsn.wait_for(is_near).await) };
            let fetch = tokio::spawn(async move {
                let mut result = archive.read_object_after(object, is_needed).await;
                for chunk in result.iter_mut().flatten() {
                    chunk.wal = reservation.attach_to(std::mem::take(&mut chunk.wal));
                }
                (object, result)
            });
            self.fetches.push_back(AbortOnDropHandle::new(fetch));
        }
        Ok(())
    }
}
