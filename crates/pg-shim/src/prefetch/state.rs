//! What one transaction knows about its misses, and its streams.

use super::{
    is_forced,
    known_keys::Progress,
    pages::{CachedPages, STREAM_PAGE_COUNT},
    random_keys::RandomKeys,
};
use crate::abi::FirstNormalObjectId;
use crate::files::get_backend;
use block_cache::{BlockKey, FileHandle, HintBatch, WindowShare};
use lookahead::{File, PageId, Stream, Task, Tid, list_following_free_blocks};
use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};
use types::{FileId, Fork};

const SOURCE_COUNT_MAX: usize = 16;
/// A stream with this many requests reduces the windows of all others.
const SHARED_WINDOW_MIN: usize = 32;
/// A scan's first miss starts nothing, because it may be that of a `LIMIT 1`.
const RESTART_MISS_COUNT_MIN: u32 = 2;
const RESTART_MISS_COUNT_MAX: u32 = 1024;
/// A transaction's first misses do not even inspect the plan, because most have no further ones.
const IGNORED_WAIT_COUNT: u32 = 3;
/// More first blocks than a query on a few tables reads.
const FIRST_BLOCK_MISS_COUNT_MIN: u32 = 12;
/// Keeps the time to list all files below that of the misses so far.
const LISTED_FILES_PER_MISS: u32 = 2000;
const PRELOAD_MISS_COUNT_MIN: u32 = 8;
/// A miss that a page node serves from its cache takes as long as this many pages of a scan.
const PRELOAD_BLOCKS_PER_MISS: u32 = 32;
const REFILLED_BLOCK_COUNT_MAX: usize = 1 << 18;
const ADVICE_BATCH_BLOCK_COUNT: usize = 32;

/// The addresses of a query and of one of its plan nodes. They are only compared.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct SourceId {
    pub query: usize,
    pub node: usize,
}

#[derive(Default)]
struct Source {
    id: SourceId,
    stream: Stream,
    /// The misses that no stream has predicted, since the last restart.
    miss_count: u32,
    /// Doubles with each restart that does not help.
    restart_miss_count: u32,
    has_lookups: bool,
    has_started: bool,
    /// Held while the stream has many requests.
    share: Option<WindowShare<'static>>,
}

#[derive(Default)]
struct FileMisses {
    miss_count: u32,
    preloaded_block_count: u32,
}

#[derive(Default)]
pub struct State {
    /// The most recently started source is last.
    sources: Vec<Source>,
    /// By the address of a query that has missed.
    progress: BTreeMap<usize, Progress>,
    files: BTreeMap<File, FileMisses>,
    first_block_miss_count: u32,
    unpredicted_wait_count: u32,
    advice: Vec<BlockKey>,
    /// The blocks that the free-space map was expected to offer to this transaction's insertions.
    refilled_blocks: BTreeMap<File, BTreeSet<u32>>,
    pub random_keys: RandomKeys,
    /// The OID of each table and the TID of each row, in the order of their trigger events.
    pub deleted_rows: Vec<(u32, Tid)>,
}

/// A variable of this process.
pub struct ProcessCell<T>(RefCell<T>);

// SAFETY: a PostgreSQL process has one thread, and its signal handlers read no relation.
unsafe impl<T> Sync for ProcessCell<T> {}

impl<T> ProcessCell<T> {
    pub const fn new(value: T) -> Self {
        Self(RefCell::new(value))
    }

    pub fn update<R>(&self, update: impl FnOnce(&mut T) -> R) -> R {
        update(&mut self.0.borrow_mut())
    }
}

static STATE: ProcessCell<Option<Box<State>>> = ProcessCell::new(None);

pub fn has_state() -> bool {
    STATE.0.borrow().is_some()
}

pub fn update_state<T>(update: impl FnOnce(&mut State) -> T) -> T {
    STATE.update(|state| update(state.get_or_insert_default()))
}

pub fn reset_state() {
    STREAM_PAGE_COUNT.update(|count| *count = 0);
    if let Some(mut state) = STATE.0.take()
        && !state.advice.is_empty()
    {
        state.flush_advice();
    }
}

impl State {
    pub fn has_requested(&self, page: PageId) -> bool {
        self.sources.iter().any(|it| it.stream.has_requested(page))
    }

    pub fn has_waiting_stream(&self) -> bool {
        self.sources.iter().any(|it| it.stream.is_waiting())
    }

    pub fn has_missed(&self, file: File) -> bool {
        self.files.contains_key(&file) || is_forced()
    }

    pub fn has_lookups(&mut self, id: SourceId) -> bool {
        self.get_source(id).has_lookups
    }

    pub fn refill_waiting_streams(&mut self) {
        for source in &mut self.sources {
            if source.stream.is_waiting() {
                source.stream.refill_window(&mut CachedPages::for_stream());
            }
        }
    }

    pub fn record_read(&mut self, page: PageId) {
        for source in &mut self.sources {
            if source.stream.has_requested(page) {
                source
                    .stream
                    .record_read(page, &mut CachedPages::for_stream());
                if source.stream.count_requests() >= SHARED_WINDOW_MIN {
                    source
                        .share
                        .get_or_insert_with(|| get_backend().cache.acquire_window_share());
                } else {
                    source.share = None;
                }
            }
        }
    }

    fn get_source(&mut self, id: SourceId) -> &mut Source {
        if let Some(index) = self.sources.iter().position(|source| source.id == id) {
            return &mut self.sources[index];
        }
        if self.sources.len() == SOURCE_COUNT_MAX {
            let count_requests = |index: &usize| self.sources[*index].stream.count_requests();
            let index = (0..SOURCE_COUNT_MAX).min_by_key(count_requests);
            self.sources.remove(index.unwrap_or_default());
        }
        self.sources.push_mut(Source {
            id,
            restart_miss_count: RESTART_MISS_COUNT_MIN,
            ..Source::default()
        })
    }

    /// Counts a wait that no stream has predicted. Returns whether streams should react to it.
    pub fn count_unpredicted_wait(&mut self) -> bool {
        self.unpredicted_wait_count = self.unpredicted_wait_count.saturating_add(1);
        self.unpredicted_wait_count > IGNORED_WAIT_COUNT
    }

    /// Counts an unpredicted miss while the source is active. Returns whether to restart its stream.
    pub fn count_miss(&mut self, id: SourceId) -> bool {
        let source = self.get_source(id);
        if source.stream.take_success() {
            source.restart_miss_count = RESTART_MISS_COUNT_MIN;
        }
        source.miss_count += 1 + u32::from(is_forced());
        let is_due = source.miss_count >= source.restart_miss_count;
        if is_due {
            source.miss_count = 0;
            source.restart_miss_count = RESTART_MISS_COUNT_MAX.min(source.restart_miss_count * 2);
        }
        is_due
    }

    /// Records that the query will probably read all that the source's stream predicts.
    pub fn expect_completion(&mut self, id: SourceId) {
        let source = self.get_source(id);
        if !std::mem::replace(&mut source.has_started, true) {
            source.stream = Stream::with_fast_start();
        }
    }

    pub fn restart_stream(&mut self, id: SourceId, tasks: Vec<Task>, has_lookups: bool) {
        let source = self.get_source(id);
        (source.has_lookups, source.has_started) = (has_lookups, true);
        source.stream.restart(tasks, &mut CachedPages::for_stream());
    }

    /// Follows an insertion's unpredicted miss on `page` of its table.
    pub fn predict_free_pages(&mut self, id: SourceId, page: PageId) {
        let blocks = list_following_free_blocks(page, &mut CachedPages::new());
        if !blocks.is_empty() {
            let read_block = |block: &u32| Task::read_page(page.file.locate_page(*block));
            self.restart_stream(id, blocks.iter().map(read_block).collect(), false);
            let refilled = self.refilled_blocks.entry(page.file).or_default();
            if refilled.len() < REFILLED_BLOCK_COUNT_MAX {
                refilled.extend(blocks);
            }
        }
    }

    /// Returns the blocks of `file` in `range` that insertions have probably refilled.
    pub fn list_refilled_blocks(&self, file: File, range: Range<u32>) -> Vec<u32> {
        let blocks = self.refilled_blocks.get(&file).into_iter();
        let blocks = blocks.flat_map(|blocks| blocks.range(range.start..).copied());
        blocks.take_while(|block| *block < range.end).collect()
    }

    pub fn remove_query(&mut self, query: usize) {
        self.sources.retain(|source| source.id.query != query);
        self.progress.remove(&query);
    }

    pub fn get_progress(&mut self, query: usize) -> &mut Progress {
        self.progress.entry(query).or_default()
    }

    /// Records a read of a page that was neither cached nor being fetched.
    pub fn record_absence(&mut self, page: PageId) {
        let mut sources = self.sources.iter_mut();
        if let Some(source) = sources.find(|it| it.stream.has_requested(page)) {
            return source.stream.record_eviction();
        }
        self.files
            .entry(page.file)
            .or_default()
            .record_miss(page.file);
        if page.block == 0 && page.file.relation.file_number >= FirstNormalObjectId {
            self.first_block_miss_count += 1;
            let id = SourceId::default();
            let file_count = get_backend().cache.estimate_file_count();
            let miss_count_min = FIRST_BLOCK_MISS_COUNT_MIN + file_count / LISTED_FILES_PER_MISS;
            if self.first_block_miss_count >= miss_count_min && self.count_miss(id) {
                self.restart_stream(id, list_later_first_blocks(page.file), false);
            }
        }
    }

    /// PostgreSQL advises one block at a time. The batch is sent early if the process waits.
    pub fn add_advice(&mut self, file: FileHandle, blocks: Range<u32>) {
        let blocks = blocks.start..blocks.end.min(BlockKey::BLOCK_COUNT_MAX);
        self.advice
            .extend(blocks.map(|block| BlockKey::new(file, block)));
        if self.advice.len() >= ADVICE_BATCH_BLOCK_COUNT {
            self.flush_advice();
        }
    }

    pub fn flush_advice(&mut self) {
        let mut batch = HintBatch::new(get_backend());
        for key in self.advice.drain(..) {
            batch.request_block(key, None);
        }
    }
}

impl FileMisses {
    /// Once the misses have cost as much time as a scan of the whole file, each further one fetches a
    /// part of it. This serves reads that no plan predicts, such as those for random new keys.
    fn record_miss(&mut self, file: File) {
        self.miss_count += 1;
        if self.miss_count < PRELOAD_MISS_COUNT_MIN {
            return;
        }
        let (cache, mut pages) = (&get_backend().cache, CachedPages::new());
        let block_count_max = self.miss_count.saturating_mul(PRELOAD_BLOCKS_PER_MISS);
        if !pages
            .has_page(file.locate_page(block_count_max.min(cache.get_preload_block_count_max())))
        {
            let blocks = (self.preloaded_block_count..).take(cache.get_hint_window_max() as usize);
            let requested = blocks.take_while(|block| pages.try_preload(file.locate_page(*block)));
            self.preloaded_block_count += requested.count() as u32;
        }
    }
}

/// The planner reads the metapage of every index of every partition, mostly in their order of creation.
fn list_later_first_blocks(file: File) -> Vec<Task> {
    let names = get_backend().cache.iter_files().map(|(_, name)| name);
    let mut relations = Vec::from_iter(names.filter_map(|name| match name.file {
        FileId::Relation(relation, Fork::Main) if name.segment_number == 0 => Some(relation),
        _ => None,
    }));
    relations.retain(|it| it.database == file.relation.database && *it > file.relation);
    relations.sort_unstable();
    let create_task = |relation| Task::read_page(File { relation, ..file }.locate_page(0));
    relations.into_iter().map(create_task).collect()
}
