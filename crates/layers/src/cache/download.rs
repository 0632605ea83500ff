//! Turns misses into requests, which concurrent readers share.
//!
//! A scattered read downloads only the sectors of its extents. A chunk is downloaded whole once a
//! quarter of it has been needed while it was cached, which at most quadruples the bytes of a dense
//! read and saves most of its requests.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::Shared;
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;

use super::budget::{BackgroundBudget, BudgetPermit, Purpose};
use super::sectors::{
    CHUNK_BYTES, SECTOR_BYTES, align_range, count_sector_bytes, get_sector_span, iter_sector_masks,
    merge_ranges,
};
use super::{Cache, concatenate_parts};
use crate::run::{Access, RunReader};
use crate::{Error, Result};

/// Takes about 10 ms to transfer.
const REQUEST_BYTES_MAX: u64 = 1 << 20;
/// Ranges that are at most this far apart share a request.
const GAP_BYTES_MAX: u64 = 16 << 10;
const DENSE_CHUNK_BYTES_MIN: u64 = CHUNK_BYTES / 4;
/// The first misses of each period download whole chunks, up to this size and an eighth of the
/// prefetch buffer. A restore makes few misses, in series and close together.
const SPECULATIVE_BYTES_MAX: u64 = 16 << 20;
const SPECULATION_PERIOD: Duration = Duration::from_secs(10);
/// A prefetch up to this size, such as that of a restore, does not wait for the background budget.
const URGENT_PREFETCH_BYTES_MAX: u64 = 4 << 20;
/// Writes to one file take turns in the kernel, so more would only occupy threads.
const DISK_WRITES_MAX: usize = 4;

pub(super) struct Downloads {
    /// A download stays here until the disk cache has it. Those of one group do not overlap.
    running: Mutex<BTreeMap<(Group, u64), Download>>,
    budget: Arc<BackgroundBudget>,
    /// One for each byte of a download that the disk cache does not have yet.
    memory_permits: Semaphore,
    write_permits: Semaphore,
    /// The start of the current period, and the speculative chunks in it.
    speculation: Mutex<(Instant, u64)>,
    speculative_chunks_max: u64,
}

/// The downloads that one reader may share.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Group {
    nonce: u64,
    /// A client does not wait for a request that is not hedged.
    is_hedged: bool,
}

type Response = Result<Bytes, Arc<object_client::Error>>;

#[derive(Clone)]
struct Download {
    range: Range<u64>,
    response: Shared<oneshot::Receiver<Response>>,
}

impl Downloads {
    pub fn new(prefetch_bytes: u64) -> Self {
        let prefetch_bytes = prefetch_bytes.max(2 * REQUEST_BYTES_MAX);
        Self {
            running: Mutex::default(),
            budget: Arc::new(BackgroundBudget::new(prefetch_bytes)),
            memory_permits: Semaphore::new(2 * prefetch_bytes as usize),
            write_permits: Semaphore::new(DISK_WRITES_MAX),
            speculation: Mutex::new((Instant::now(), 0)),
            speculative_chunks_max: (prefetch_bytes / 8).min(SPECULATIVE_BYTES_MAX) / CHUNK_BYTES,
        }
    }

    fn take_speculative_chunk(&self) -> bool {
        let (period_start, chunk_count) = &mut *self.speculation.lock();
        if period_start.elapsed() >= SPECULATION_PERIOD {
            (*period_start, *chunk_count) = (Instant::now(), 0);
        }
        *chunk_count += 1;
        *chunk_count <= self.speculative_chunks_max
    }
}

impl Cache {
    /// Returns the contents of `ranges` from the object store, and adds them to the disk cache.
    pub(super) async fn download_ranges(
        self: &Arc<Self>,
        reader: &RunReader,
        ranges: &[Range<u64>],
        is_index: bool,
        access: Access,
    ) -> Result<Vec<Bytes>> {
        let purpose = (!access.is_foreground()).then_some(Purpose::Compaction);
        if access == Access::Foreground {
            self.downloads.budget.record_demand();
        }
        let mut widened = ranges.to_vec();
        if is_index {
            widened.extend(
                ranges
                    .iter()
                    .map(|range| widen_index_range(reader, range, access)),
            );
        }
        if access.is_foreground() {
            widened.extend(self.list_dense_chunks(reader, ranges));
        }
        let mut downloads = Vec::new();
        for range in plan_requests(reader, widened) {
            let permit = self.acquire_budget(purpose, &range).await;
            downloads.extend(self.start_downloads(reader, range, purpose, permit));
        }
        let mut contents = Vec::with_capacity(ranges.len());
        downloads.sort_unstable_by_key(|download| download.range.end);
        for range in ranges {
            let (mut parts, mut offset) = (Vec::new(), range.start);
            while offset < range.end {
                let later = &downloads[downloads.partition_point(|it| it.range.end <= offset)..];
                let download = later.iter().find(|download| download.range.start <= offset);
                let download = download.expect("the requests must cover every range");
                let end = range.end.min(download.range.end);
                parts.push(download.read_range(reader, offset..end).await?);
                offset = end;
            }
            contents.push(concatenate_parts(parts));
        }
        Ok(contents)
    }

    /// Returns the missing part of each chunk that is dense with `ranges`, or speculative.
    fn list_dense_chunks(&self, reader: &RunReader, ranges: &[Range<u64>]) -> Vec<Range<u64>> {
        let file = self.disk.get_file(reader.run.id.nonce);
        let mut masks = BTreeMap::<u64, u64>::new();
        for (index, mask) in ranges.iter().cloned().flat_map(iter_sector_masks) {
            *masks.entry(index).or_default() |= mask;
        }
        let find_missing = |(index, mask): (u64, u64)| {
            let cached = file.as_ref().map_or(0, |file| file.get_sectors(index));
            let is_dense = count_sector_bytes(cached | mask) >= DENSE_CHUNK_BYTES_MIN
                || u64::from(reader.run.layout.object_bytes) >= CHUNK_BYTES
                    && self.downloads.take_speculative_chunk();
            is_dense.then(|| get_sector_span(index, !cached | mask))
        };
        masks.into_iter().filter_map(find_missing).collect()
    }

    /// Downloads what the disk cache lacks of `ranges`. Errors are left to later reads.
    /// For warming, returns whether the disk cache then has all of `ranges`.
    pub async fn prefetch_ranges(
        self: &Arc<Self>,
        reader: &RunReader,
        mut ranges: Vec<Range<u64>>,
        purpose: Purpose,
    ) -> bool {
        merge_ranges(&mut ranges, 0);
        let requests = self.plan_prefetch(reader, ranges.clone());
        let byte_count: u64 = requests.iter().map(|range| range.end - range.start).sum();
        let is_urgent = purpose == Purpose::Readahead && byte_count <= URGENT_PREFETCH_BYTES_MAX;
        let purpose = (!is_urgent).then_some(purpose);
        // A prefetch queues for one request at a time, so a short one does not wait for all of a long one.
        let start_request = |range: Range<u64>| async move {
            let permit = self.acquire_budget(purpose, &range).await;
            let missing = self.plan_prefetch(reader, [range]).into_iter();
            let start = |range| self.start_downloads(reader, range, purpose, permit.clone());
            stream::iter(missing.flat_map(start).collect::<Vec<_>>())
        };
        let downloads = stream::iter(requests).then(start_request).flatten();
        let wait = |download: Download| download.response.map(drop);
        downloads.for_each_concurrent(None, wait).boxed().await;
        self.plan_prefetch(reader, ranges).is_empty()
    }

    fn plan_prefetch(
        &self,
        reader: &RunReader,
        ranges: impl IntoIterator<Item = Range<u64>>,
    ) -> Vec<Range<u64>> {
        let file = self.disk.get_file(reader.run.id.nonce);
        let find_missing = |(index, mask): (u64, u64)| {
            let missing = mask & !file.as_ref().map_or(0, |file| file.get_sectors(index));
            (missing != 0).then(|| get_sector_span(index, missing))
        };
        let masks = ranges.into_iter().flat_map(iter_sector_masks);
        plan_requests(reader, masks.filter_map(find_missing).collect())
    }

    pub async fn acquire_verification_budget(&self, byte_count: u64) -> BudgetPermit {
        let budget = &self.downloads.budget;
        budget
            .acquire_permit(Purpose::Verification, byte_count)
            .await
    }

    async fn acquire_budget(
        &self,
        purpose: Option<Purpose>,
        range: &Range<u64>,
    ) -> Option<Arc<BudgetPermit>> {
        let permit = self
            .downloads
            .budget
            .acquire_permit(purpose?, range.end - range.start);
        Some(Arc::new(permit.await))
    }

    /// Returns downloads that cover `range`. `permit` is held until the disk cache has the new ones.
    fn start_downloads(
        self: &Arc<Self>,
        reader: &RunReader,
        mut range: Range<u64>,
        purpose: Option<Purpose>,
        permit: Option<Arc<BudgetPermit>>,
    ) -> Vec<Download> {
        let group = Group {
            nonce: reader.run.id.nonce,
            is_hedged: matches!(purpose, None | Some(Purpose::Readahead)),
        };
        let (mut running, mut downloads) = (self.downloads.running.lock(), Vec::new());
        while !range.is_empty() {
            let previous = running.range((group, 0)..=(group, range.start)).next_back();
            let previous = previous.map(|(_, download)| download);
            let shared = previous.filter(|it| it.range.end > range.start).cloned();
            let download = shared.unwrap_or_else(|| {
                let next = running
                    .range((group, range.start)..(group, range.end))
                    .next();
                let range = range.start..next.map_or(range.end, |(_, next)| next.range.start);
                let (sender, receiver) = oneshot::channel();
                tokio::spawn(self.clone().run_download(
                    reader.clone(),
                    group,
                    range.clone(),
                    sender,
                    permit.clone(),
                ));
                let download = Download {
                    range,
                    response: receiver.shared(),
                };
                running.insert((group, download.range.start), download.clone());
                download
            });
            range.start = download.range.end;
            downloads.push(download);
        }
        downloads
    }

    /// A client gets the response at once. Compaction and warming get it after the disk cache.
    async fn run_download(
        self: Arc<Self>,
        reader: RunReader,
        group: Group,
        range: Range<u64>,
        sender: oneshot::Sender<Response>,
        _permit: Option<Arc<BudgetPermit>>,
    ) {
        let (downloads, offset, byte_count) =
            (&self.downloads, range.start, range.end - range.start);
        let _memory_permit = downloads
            .memory_permits
            .acquire_many(byte_count as u32)
            .await;
        let (objects, started_at) = (self.objects.with_hedging(group.is_hedged), Instant::now());
        let response = if group.is_hedged {
            self.duplication
                .download_range(&reader, &objects, range)
                .await
        } else {
            reader.download_range(&objects, range).await
        };
        let response = response.map_err(Arc::new);
        tracing::debug!(run = %reader.run.id, offset, byte_count, duration = ?started_at.elapsed(), "downloaded a range");
        let mut sender = Some(sender);
        if let Ok(bytes) = response.clone() {
            metrics::counter!("bunting_page_layer_downloaded_bytes_total").increment(byte_count);
            downloads
                .budget
                .record_download(byte_count, started_at.elapsed());
            if let Some(sender) = sender.take_if(|_| group.is_hedged) {
                let _ = sender.send(response.clone());
            }
            let (_write_permit, cache) = (downloads.write_permits.acquire().await, self.clone());
            let insert = move || {
                let file = cache.disk.get_or_create_file(reader.branch, group.nonce);
                cache.disk.insert_bytes(&file, offset, &bytes);
            };
            let _ = self.pool.spawn_task(insert).await;
        }
        downloads.running.lock().remove(&(group, offset));
        if let Some(sender) = sender {
            let _ = sender.send(response);
        }
    }
}

impl Download {
    async fn read_range(&self, reader: &RunReader, range: Range<u64>) -> Result<Bytes> {
        let response = self.response.clone().await;
        let response =
            response.map_err(|_| Error::Unavailable("a download was cancelled".into()))?;
        let bytes = response.map_err(|error| reader.convert_error(&error))?;
        let offset = self.range.start;
        Ok(bytes.slice((range.start - offset) as usize..(range.end - offset) as usize))
    }
}

/// A run ends with its leaves and its root, so the first request for a small run brings its whole
/// index. Compaction needs the neighbours of any leaf. No further object is requested for either.
fn widen_index_range(reader: &RunReader, range: &Range<u64>, access: Access) -> Range<u64> {
    let layout = &reader.run.layout;
    let tail = layout.byte_count.saturating_sub(CHUNK_BYTES)..layout.byte_count;
    let widened = if range.end > tail.start {
        tail
    } else if access.is_foreground() {
        range.clone()
    } else {
        align_range(range, CHUNK_BYTES)
    };
    let objects = align_range(range, layout.object_bytes.into());
    widened.start.max(objects.start)..widened.end.min(objects.end)
}

/// Returns ascending requests for the sectors of `ranges`.
fn plan_requests(reader: &RunReader, mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    for range in &mut ranges {
        *range = align_range(range, SECTOR_BYTES);
        range.end = range.end.min(reader.run.layout.byte_count);
    }
    merge_ranges(&mut ranges, GAP_BYTES_MAX);
    let split = |range: Range<u64>| {
        let starts = range.clone().step_by(REQUEST_BYTES_MAX as usize);
        starts.map(move |start| start..range.end.min(start + REQUEST_BYTES_MAX))
    };
    ranges.into_iter().flat_map(split).collect()
}
