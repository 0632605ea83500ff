//! Reads of scattered keys from the local caches, as for a compute's misses.
//!
//! Such keys share no blocks, so each is decoded in buffers that the thread reuses. A key for which
//! anything is absent or invalid is left to [`View::read_values`], which downloads and reports errors.

use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use smallvec::SmallVec;
use types::{Key, Lsn};

use crate::branch::BranchCore;
use crate::cache::{HotItem, Miss, ReadMode};
use crate::chain::{Chain, LsnRange, Version, decode_chain};
use crate::key_ranges::KeySet;
use crate::run::{Access, ChainLocation, RunReader};
use crate::tombstones::TombstoneSet;
use crate::view::{Layer, Source, View, materialize_versions};
use crate::{Result, VersionKind};

/// Applying this many deltas takes about as long as reading and decompressing one block.
const DELTAS_PER_BLOCK: usize = 48;
const BUFFER_BYTES_MAX: usize = 8 << 20;
const RETAINED_BUFFER_BYTES_MAX: usize = 256 << 10;
const TYPICAL_VERSION_COUNT: usize = 64;

thread_local! {
    static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

type Outcome = Result<Option<Bytes>, Miss>;

#[derive(Clone)]
pub(crate) struct PointReader {
    pub view: Arc<View>,
    pub branch: Arc<BranchCore>,
    pub lsn: Lsn,
}

enum ChainSource<'a> {
    Memtable(Chain),
    Run(&'a RunReader, ChainLocation),
}

/// What the sources that were searched so far hold for one key.
struct KeySearch<'a> {
    key: Key,
    /// Newest first, each with the LSNs of the versions that the read needs.
    chains: SmallVec<[(ChainSource<'a>, LsnRange); 4]>,
    /// `None` while the search needs older sources.
    origin: Option<Result<Origin, Miss>>,
    /// An index node is being read from the disk. The search goes on only to start the other reads.
    would_block: bool,
}

/// What precedes a key's oldest needed version.
#[derive(Clone)]
enum Origin {
    /// The version is a base, or follows a tombstone.
    Empty,
    /// The value at the branch point, from the parent's table.
    Parent(Bytes),
    Template,
}

impl<'a> KeySearch<'a> {
    fn new(key: Key) -> Self {
        Self {
            key,
            chains: SmallVec::new(),
            origin: None,
            would_block: false,
        }
    }

    /// Yields the chains that are in runs, oldest first.
    fn iter_blocks(&self) -> impl Iterator<Item = (&RunReader, &ChainLocation)> + Clone {
        self.chains
            .iter()
            .rev()
            .filter_map(|(chain, _)| match chain {
                ChainSource::Memtable(_) => None,
                ChainSource::Run(reader, location) => Some((*reader, location)),
            })
    }

    /// `chain` is the key's last chain in the source that has `lsns` and `tombstones`.
    fn add_source(
        &mut self,
        chain: Option<ChainSource<'a>>,
        lsns: LsnRange,
        tombstones: Option<&TombstoneSet>,
    ) {
        let mut visible = lsns;
        if let Some(lsn) = tombstones.and_then(|set| set.find_last_deletion(self.key, lsns)) {
            (self.origin, visible.floor) = (Some(Ok(Origin::Empty)), Lsn(lsn.0 - 1));
        }
        if let Some(chain) = chain {
            let (first_lsn, kind) = chain.get_start();
            if visible.contains_lsn(first_lsn) && kind.is_base() {
                self.origin = Some(Ok(Origin::Empty));
            }
            if !visible.is_empty() {
                self.chains.push((chain, visible));
            }
        }
    }
}

impl ChainSource<'_> {
    fn get_start(&self) -> (Lsn, VersionKind) {
        match self {
            Self::Memtable(chain) => (chain.first_lsn, chain.kind),
            Self::Run(_, location) => (location.first_lsn, location.kind),
        }
    }
}

/// Continues the unfinished ones of `searches` in `source`. `keys` are those of all `searches`.
fn search_source<'a>(
    source: &'a Source,
    keys: &KeySet,
    searches: &mut [KeySearch<'a>],
    mode: ReadMode,
) -> Result<(), Miss> {
    let (pending, lsns) = (
        searches.iter_mut().filter(|it| it.origin.is_none()),
        source.lsns,
    );
    match &source.layer {
        Layer::Memtable(memtable) if memtable.copy.get().is_some() => {
            return Err(Miss::Unavailable);
        }
        Layer::Memtable(memtable) => {
            let (chains, tombstones) = memtable.read_latest(keys, lsns);
            for search in pending {
                let index = chains.binary_search_by_key(&search.key, |chain| chain.key);
                let chain = index.map(|index| ChainSource::Memtable(chains[index].clone()));
                search.add_source(chain.ok(), lsns, Some(&tombstones));
            }
        }
        Layer::Run(reader) => {
            let get_cached = |extent| reader.get_hot_item(&extent).ok_or(Miss::Unavailable);
            let tombstones: Option<HotItem<Arc<TombstoneSet>>> =
                reader.run.layout.tombstones.map(get_cached).transpose()?;
            for search in pending {
                match reader.locate_local_chain((search.key, lsns.ceiling), mode) {
                    Ok(location) => {
                        let chain = location.map(|location| ChainSource::Run(reader, location));
                        search.add_source(chain, lsns, tombstones.as_deref().map(Arc::as_ref));
                    }
                    Err(Miss::WouldBlock) => search.would_block = true,
                    Err(miss) => search.origin = Some(Err(miss)),
                }
            }
        }
    }
    Ok(())
}

/// Returns false only if `source` has no version and no tombstone of `key` above `lsn`.
pub(crate) fn may_have_changed(source: &Source, key: Key, lsn: Lsn) -> bool {
    let mut source = source.clone();
    source.lsns.floor = source.lsns.floor.max(lsn);
    let (keys, mut searches) = (KeySet::from_iter([key]), [KeySearch::new(key)]);
    let result = search_source(&source, &keys, &mut searches, ReadMode::NonBlocking);
    let [search] = &searches;
    result.is_err() || search.would_block || search.origin.is_some() || !search.chains.is_empty()
}

/// Returns the indexes that `is_selected` accepts, and their keys.
fn select_keys(keys: &[Key], is_selected: impl Fn(usize) -> bool) -> (Vec<usize>, Vec<Key>) {
    let pairs = keys.iter().copied().enumerate();
    pairs.filter(|(index, _)| is_selected(*index)).unzip()
}

fn store_outcomes(
    outcomes: &mut [Outcome],
    indexes: Vec<usize>,
    new: impl IntoIterator<Item = Outcome>,
) {
    for (index, outcome) in indexes.into_iter().zip(new) {
        outcomes[index] = outcome;
    }
}

impl PointReader {
    /// Returns the value of each of `keys`.
    pub async fn read_values(&self, keys: &[Key], access: Access) -> Result<Vec<Option<Bytes>>> {
        let mut outcomes = vec![Err(Miss::Unavailable); keys.len()];
        let is_scattered = |index: usize| {
            let neighbors = &keys[index.saturating_sub(1)..keys.len().min(index + 2)];
            neighbors.iter().all(|it| it.0.abs_diff(keys[index].0) != 1)
                && self.view.materializer.is_cacheable(keys[index])
        };
        let (indexes, selected) = select_keys(keys, is_scattered);
        if !selected.is_empty() {
            let values = self.read_local_values(&selected, ReadMode::NonBlocking);
            store_outcomes(&mut outcomes, indexes, values);
        }
        let (indexes, selected) =
            select_keys(keys, |index| outcomes[index] == Err(Miss::WouldBlock));
        if !selected.is_empty() {
            let reader = self.clone();
            let read = move || reader.read_local_values(&selected, ReadMode::Blocking);
            let values = self.branch.store.cache.pool.spawn_task(read).await?;
            store_outcomes(&mut outcomes, indexes, values);
        }
        let (indexes, selected) = select_keys(keys, |index| outcomes[index].is_err());
        if !selected.is_empty() {
            // Boxed, so that the future of a cache hit stays small.
            let values = Box::pin(self.view.read_values(&selected, access)).await?;
            let values: Vec<_> = values.into_iter().collect::<Result<_>>()?;
            store_outcomes(&mut outcomes, indexes, values.into_iter().map(Ok));
        }
        let get_value = |outcome: Outcome| outcome.expect("every key must have been read");
        Ok(outcomes.into_iter().map(get_value).collect())
    }

    fn read_local_values(&self, keys: &[Key], mode: ReadMode) -> Vec<Outcome> {
        let read_table = |&key| Ok(self.branch.read_table(key, self.lsn, mode)?.value);
        let mut outcomes = Vec::from_iter(keys.iter().map(read_table));
        let (indexes, selected) =
            select_keys(keys, |index| outcomes[index] == Err(Miss::Unavailable));
        if !selected.is_empty() {
            store_outcomes(&mut outcomes, indexes, self.read_layers(&selected, mode));
        }
        outcomes
    }

    /// Ends each unfinished search whose key has a value in the table of `parent` at `lsn`.
    fn search_parent_table(
        parent: &BranchCore,
        lsn: Lsn,
        searches: &mut [KeySearch<'_>],
        mode: ReadMode,
    ) {
        for search in searches.iter_mut().filter(|it| it.origin.is_none()) {
            search.origin = match parent.read_table(search.key, lsn, mode) {
                Ok(local) => local.value.map(|value| Ok(Origin::Parent(value))),
                Err(Miss::WouldBlock) => Some(Err(Miss::WouldBlock)),
                Err(Miss::Unavailable) => None,
            };
        }
    }

    pub fn read_layers(&self, keys: &[Key], mode: ReadMode) -> Vec<Outcome> {
        let mut searches = Vec::from_iter(keys.iter().copied().map(KeySearch::new));
        let (key_set, mut layer_count) = (keys.iter().copied().collect(), 0);
        let (mut last_origin, mut parent) =
            (Ok(Origin::Template), self.branch.find_parent(self.lsn));
        for source in &self.view.sources {
            if let Some((parent, lsn)) = parent.take_if(|(_, lsn)| source.lsns.ceiling <= *lsn) {
                Self::search_parent_table(parent, lsn, &mut searches, mode);
            }
            if searches.iter().all(|it| it.origin.is_some()) {
                break;
            }
            layer_count += 1;
            if let Err(miss) = search_source(source, &key_set, &mut searches, mode) {
                last_origin = Err(miss);
                break;
            }
        }
        let mut cost = ReadCost::default();
        let outcomes = BUFFER.with_borrow_mut(|buffer| {
            let read_key = |search: &KeySearch<'_>| {
                if search.would_block {
                    return Err(Miss::WouldBlock);
                }
                let origin = search.origin.as_ref().unwrap_or(&last_origin).clone()?;
                self.read_key(search, origin, buffer, mode, &mut cost)
            };
            let outcomes = searches.iter().map(read_key).collect();
            if buffer.len() > RETAINED_BUFFER_BYTES_MAX {
                *buffer = Vec::new();
            }
            outcomes
        });
        let metrics = &self.view.metrics;
        metrics.layer_counts.record(layer_count);
        metrics.version_counts.record(cost.version_count_max as f64);
        metrics.block_count.increment(cost.block_count as u64);
        if mode == ReadMode::Blocking {
            metrics.disk_wait_count.increment(keys.len() as u64);
        }
        outcomes
    }

    fn read_key(
        &self,
        search: &KeySearch<'_>,
        origin: Origin,
        buffer: &mut Vec<u8>,
        mode: ReadMode,
        cost: &mut ReadCost,
    ) -> Outcome {
        let (key, materializer) = (search.key, &*self.view.materializer);
        let versions = load_versions(search, buffer, mode)?;
        let base = match origin {
            Origin::Empty => None,
            Origin::Parent(value) => Some(value),
            Origin::Template => materializer.read_template(key),
        };
        let Some(last) = versions.last() else {
            return Ok(base);
        };
        let value = materialize_versions(materializer, key, base.as_deref(), &versions);
        let value = value.map_err(|_| Miss::Unavailable)?;
        let block_count = search.iter_blocks().count();
        let admission = &self.branch.store.value_budget.admission;
        let weight = block_count + versions.len() / DELTAS_PER_BLOCK;
        if admission.admit_read(self.branch.writer_id, key, weight) {
            self.branch.insert_value(key, last.lsn, self.lsn, &value);
        }
        cost.block_count += block_count;
        cost.version_count_max = cost.version_count_max.max(versions.len());
        Ok(Some(value))
    }
}

/// Returns the versions of the search's chains, oldest first.
fn load_versions<'a>(
    search: &'a KeySearch<'_>,
    buffer: &'a mut Vec<u8>,
    mode: ReadMode,
) -> Result<Vec<Version<'a>>, Miss> {
    let extents = search.iter_blocks().map(|(_, location)| location.block);
    let stored_length: usize = extents.clone().map(|it| it.length as usize).sum();
    let content_length: usize = extents.map(|it| it.uncompressed_length as usize).sum();
    let length = stored_length + content_length;
    if length > BUFFER_BYTES_MAX {
        return Err(Miss::Unavailable);
    }
    buffer.resize(length.max(buffer.len()), 0);
    let (mut stored_blocks, mut contents) = buffer.split_at_mut(stored_length);

    // Every read is tried, so that the disk serves those that would block in parallel.
    let mut read_blocks = |mode| {
        let mut unread = &mut *stored_blocks;
        let misses = search.iter_blocks().filter_map(|(reader, location)| {
            let stored = take_prefix(&mut unread, location.block.length);
            reader
                .read_local_extent(&location.block, stored, mode)
                .err()
        });
        misses.max().map_or(Ok(()), Err)
    };
    match read_blocks(ReadMode::NonBlocking) {
        Err(Miss::WouldBlock) if mode == ReadMode::Blocking => read_blocks(mode)?,
        result => result?,
    }

    let mut versions = Vec::with_capacity(TYPICAL_VERSION_COUNT);
    for (chain, lsns) in search.chains.iter().rev() {
        let bytes = match chain {
            ChainSource::Memtable(chain) => &chain.bytes[..],
            ChainSource::Run(_, ChainLocation { block, range, .. }) => {
                let stored = take_prefix(&mut stored_blocks, block.length);
                let content = take_prefix(&mut contents, block.uncompressed_length);
                block
                    .decompress_into(stored, content)
                    .map_err(|_| Miss::Unavailable)?;
                &content[range.start as usize..range.end as usize]
            }
        };
        for version in decode_chain(bytes, chain.get_start()) {
            let version = version.map_err(|_| Miss::Unavailable)?;
            if lsns.contains_lsn(version.lsn) {
                versions.push(version);
            }
        }
    }
    Ok(versions)
}

#[derive(Default)]
struct ReadCost {
    block_count: usize,
    version_count_max: usize,
}

fn take_prefix<'a>(buffer: &mut &'a mut [u8], length: u32) -> &'a mut [u8] {
    let prefix = buffer.split_off_mut(..length as usize);
    prefix.expect("the buffer must have the length of all blocks")
}
