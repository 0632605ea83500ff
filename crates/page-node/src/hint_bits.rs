//! Hint bits in responses, and the cache of `pg_xact` pages behind them. See `journal/hint-bits.md`.
//!
//! Invariant: a hint is set only in a response's own copy of a page, and only if the transaction has
//! ended on the requesting compute and the branch's log has its outcome at or below the read LSN.
//! Hints are optional, so a status that is not cached is loaded in the background, and never fails a read.

use crate::branch::Branch;
use bytes::{Bytes, BytesMut};
use pg_ingest::{TransactionStatus, is_heap_page, set_hint_bits};
use quick_cache::{OptionsBuilder, Weighter, sync::Cache};
use rpc::page::{GetPages, HintRequest};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;
use std::{iter, sync::Arc, time::Duration};
use tokio::sync::{Mutex, Semaphore};
use tokio::task::JoinHandle;
use types::{BlockRange, BranchKey, FileId, Fork, Lsn, PAGE_BYTES, ShardId, Slru};

const XIDS_PER_PAGE: u64 = 4 * PAGE_BYTES as u64;
/// A request looks up each group once, so that a tuple costs no access to the shared cache.
const PAGES_PER_GROUP: usize = 128;
const PAGES_PER_LOAD_MAX: usize = 256;
const QUEUED_LOADS_MAX: usize = 32;
/// A read of at most this many pages never waits for a load.
const SMALL_READ_PAGES_MAX: usize = 16;
/// PostgreSQL buffers at least this many `pg_xact` pages, so it resolves their statuses cheaply.
const BUFFERED_STATUS_PAGES_MIN: usize = 4;
const LOAD_TIMEOUT_MIN: Duration = Duration::from_millis(2);

/// The branch, the compute's boot LSN and the group's index, which includes the epoch. The boot LSN
/// keeps a snapshot of the past and the branch's writer from replacing each other's pages.
type GroupKey = (BranchKey, Lsn, u64);
type Group = [Option<StatusPage>; PAGES_PER_GROUP];

/// A page of `pg_xact` at `lsn`. An outcome never changes, so it holds at every later LSN too.
#[derive(Clone)]
struct StatusPage {
    lsn: Lsn,
    bytes: Arc<[u8]>,
}

#[derive(Clone)]
struct GroupWeighter;

impl Weighter<GroupKey, Arc<Group>> for GroupWeighter {
    fn weight(&self, _: &GroupKey, group: &Arc<Group>) -> u64 {
        (size_of::<Group>() + group.iter().flatten().count() * PAGE_BYTES) as u64
    }
}

pub(crate) struct StatusCache(Cache<GroupKey, Arc<Group>, GroupWeighter>);

impl StatusCache {
    pub fn new(capacity_bytes: u64) -> Self {
        // One cache shard, because a shard that is smaller than a group would refuse it.
        let options = OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(capacity_bytes as usize / PAGE_BYTES)
            .weight_capacity(capacity_bytes)
            .build()
            .expect("both capacities are set");
        let (hasher, lifecycle) = Default::default();
        Self(Cache::with_options(
            options,
            GroupWeighter,
            hasher,
            lifecycle,
        ))
    }
}

/// The loads of one branch, which run one at a time.
pub(crate) struct StatusLoads {
    queue_permits: Arc<Semaphore>,
    lock: Mutex<()>,
}

impl Default for StatusLoads {
    fn default() -> Self {
        Self {
            queue_permits: Arc::new(Semaphore::new(QUEUED_LOADS_MAX)),
            lock: Mutex::default(),
        }
    }
}

/// Sets the hint bits of one response.
pub(crate) struct HintWriter {
    pub branch: Arc<Branch>,
    pub lsn: Lsn,
    pub request: HintRequest,
}

/// Finds the statuses for one response in the cache.
struct StatusReader<'a> {
    branch: &'a Branch,
    lsn: Lsn,
    request: &'a HintRequest,
}

/// Sets the hints of one page from the cached statuses, without waiting for the others.
pub(crate) fn add_cached_hints(
    branch: &Arc<Branch>,
    lsn: Lsn,
    request: &HintRequest,
    file: FileId,
    page: &mut [u8; PAGE_BYTES],
) {
    if !may_have_hints(file, page) {
        return;
    }
    let reader = StatusReader {
        branch,
        lsn,
        request,
    };
    let missing = reader.apply_cached_statuses(page, &[0]);
    if !missing.is_empty() {
        let writer = HintWriter {
            branch: branch.clone(),
            lsn,
            request: request.clone(),
        };
        let _runtime_guard = branch.registry.background_runtime.enter();
        Arc::new(writer).start_load(missing);
    }
}

fn may_have_hints(file: FileId, page: &[u8; PAGE_BYTES]) -> bool {
    matches!(file, FileId::Relation(_, Fork::Main)) && is_heap_page(page)
}

/// Returns the group's index, and the page's index in it.
fn locate_page(page_number: u64) -> (u64, usize) {
    let group_length = PAGES_PER_GROUP as u64;
    (
        page_number / group_length,
        (page_number % group_length) as usize,
    )
}

fn list_heap_pages(ranges: &[BlockRange], pages: &[u8]) -> Vec<usize> {
    let files = ranges
        .iter()
        .flat_map(|range| iter::repeat_n(range.file, range.block_count as usize));
    let candidates = files.zip(pages.as_chunks().0).enumerate();
    candidates
        .filter(|(_, (file, page))| may_have_hints(*file, page))
        .map(|(index, _)| index)
        .collect()
}

impl HintWriter {
    /// `pages` are those of `ranges`. A large read waits for missing statuses, for at most the
    /// `read_duration` that its pages took, so a warm read never waits for the object store.
    pub async fn add_hints(
        self,
        ranges: &[BlockRange],
        pages: Bytes,
        read_duration: Duration,
    ) -> Bytes {
        let heap_indexes = list_heap_pages(ranges, &pages);
        if heap_indexes.is_empty() {
            return pages;
        }
        // Copies a buffer that a cache shares.
        let mut pages = BytesMut::from(pages);
        let reader = self.get_reader();
        let missing = reader.apply_cached_statuses(&mut pages, &heap_indexes);
        if !missing.is_empty() {
            let should_wait = heap_indexes.len() > SMALL_READ_PAGES_MAX
                && missing.len() > BUFFERED_STATUS_PAGES_MIN;
            let (writer, timeout) = (Arc::new(self), read_duration.max(LOAD_TIMEOUT_MIN));
            if let Some(load) = writer.clone().start_load(missing)
                && should_wait
                && tokio::time::timeout(timeout, load).await.is_ok()
            {
                let reader = writer.get_reader();
                reader.apply_cached_statuses(&mut pages, &heap_indexes);
            }
        }
        pages.freeze()
    }

    fn get_reader(&self) -> StatusReader<'_> {
        StatusReader {
            branch: &self.branch,
            lsn: self.lsn,
            request: &self.request,
        }
    }

    /// Returns `None` if too many loads are queued.
    fn start_load(self: Arc<Self>, page_numbers: BTreeSet<u64>) -> Option<JoinHandle<()>> {
        let permits = &self.branch.status_loads.queue_permits;
        let permit = permits.clone().try_acquire_owned().ok()?;
        Some(tokio::spawn(async move {
            if let Err(error) = self.load_status_pages(page_numbers).await {
                tracing::debug!(%error, "cannot load pg_xact pages for hint bits");
            }
            drop(permit);
        }))
    }

    async fn load_status_pages(&self, page_numbers: BTreeSet<u64>) -> anyhow::Result<()> {
        let _guard = self.branch.status_loads.lock.lock().await;
        let reader = self.get_reader();
        let is_still_missing = |page_number: &u64| {
            let (group_index, page_index) = locate_page(*page_number);
            let group = reader.get_group(group_index);
            group.is_none_or(|group| reader.is_outdated(group[page_index].as_ref()))
        };
        let page_numbers: Vec<u64> = page_numbers.into_iter().filter(is_still_missing).collect();
        if page_numbers.is_empty() {
            return Ok(());
        }
        let pages = self.read_status_pages(&page_numbers).await?;
        metrics::counter!("bunting_page_status_page_loads_total")
            .increment(page_numbers.len() as u64);
        let mut groups = FxHashMap::default();
        for (page_number, bytes) in page_numbers.into_iter().zip(pages.chunks(PAGE_BYTES)) {
            let (group_index, page_index) = locate_page(page_number);
            let group = groups.entry(group_index).or_insert_with(|| {
                let cached = reader.get_group(group_index);
                cached.unwrap_or_else(|| Arc::new([const { None }; PAGES_PER_GROUP]))
            });
            let (lsn, bytes) = (self.lsn, bytes.into());
            Arc::make_mut(group)[page_index] = Some(StatusPage { lsn, bytes });
        }
        let cache = &self.branch.registry.status_cache;
        for (group_index, group) in groups {
            cache.0.insert(reader.build_group_key(group_index), group);
        }
        Ok(())
    }

    async fn read_status_pages(&self, page_numbers: &[u64]) -> anyhow::Result<Bytes> {
        let slru = Slru::TransactionStatus;
        let build_range = |page_number: &u64| BlockRange {
            file: FileId::Slru(slru),
            first_block: slru.locate_entry((page_number * XIDS_PER_PAGE) as u32).0,
            block_count: 1,
        };
        let ranges: Vec<BlockRange> = page_numbers.iter().map(build_range).collect();
        let identity = self.branch.identity;
        let Some(address) = &self.request.first_shard_address else {
            return Ok(self.branch.reader.read_pages(&ranges, self.lsn).await?);
        };
        let request = GetPages {
            key: identity.key,
            shard: ShardId {
                index: 0,
                ..identity.shard
            },
            lsn: self.lsn,
            ranges,
            pages_per_second_max: None,
            is_cache_only: false,
            hints: None,
        };
        let client = &self.branch.registry.node.client;
        Ok(client.send_request(address, &request).await?)
    }
}

impl StatusReader<'_> {
    fn build_group_key(&self, group_index: u64) -> GroupKey {
        (self.branch.identity.key, self.request.boot_lsn, group_index)
    }

    fn get_group(&self, group_index: u64) -> Option<Arc<Group>> {
        let cache = &self.branch.registry.status_cache;
        cache.0.get(&self.build_group_key(group_index))
    }

    /// Returns the `pg_xact` pages that are not cached, or are too old to have an outcome.
    fn apply_cached_statuses(&self, pages: &mut [u8], heap_indexes: &[usize]) -> BTreeSet<u64> {
        let (mut groups, mut missing) = (FxHashMap::default(), BTreeSet::new());
        let mut find_status = |xid| {
            let full_xid = self.request.ended.find_full_xid(xid)?;
            let page_number = full_xid / XIDS_PER_PAGE;
            let (group_index, page_index) = locate_page(page_number);
            let group = groups
                .entry(group_index)
                .or_insert_with(|| self.get_group(group_index));
            let page = group.as_ref().and_then(|group| group[page_index].as_ref());
            let status = page.filter(|page| page.lsn <= self.lsn).and_then(|page| {
                TransactionStatus::read_entry(&page.bytes, (full_xid % XIDS_PER_PAGE) as u32)
            });
            if status.is_none() && missing.len() < PAGES_PER_LOAD_MAX && self.is_outdated(page) {
                missing.insert(page_number);
            }
            status
        };
        for &index in heap_indexes {
            set_hint_bits(&mut pages.as_chunks_mut().0[index], &mut find_status);
        }
        missing
    }

    fn is_outdated(&self, page: Option<&StatusPage>) -> bool {
        page.is_none_or(|page| page.lsn < self.lsn)
    }
}
