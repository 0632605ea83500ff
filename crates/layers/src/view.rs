//! Reads through the memtables and runs that hold the state at one LSN.

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesOrdered;
use types::{Key, Lsn};

use crate::chain::{Chain, LsnRange, Version};
use crate::key_ranges::{KeyRange, KeySet};
use crate::manifest::Manifest;
use crate::memtable::Memtable;
use crate::run::{Access, ChainLocation, RunReader, Selection};
use crate::tombstones::{Tombstone, TombstoneSet};
use crate::{Delta, Error, Materializer, Result, VersionKind};

#[derive(Clone)]
pub(crate) enum Layer {
    Memtable(Arc<Memtable>),
    Run(RunReader),
}

#[derive(Clone)]
pub(crate) struct Source {
    pub layer: Layer,
    /// The part of the layer that belongs to the view.
    pub lsns: LsnRange,
}

#[derive(Clone)]
pub(crate) struct View {
    pub materializer: Arc<dyn Materializer>,
    /// Newest first, with disjoint LSN ranges.
    pub sources: Vec<Source>,
    /// For each branch that contributes a source, the LSN at which the view leaves that branch.
    pub branch_floors: Vec<Lsn>,
    /// No run of a manifest is deleted while the manifest is referenced.
    pub manifests: Vec<Arc<Manifest>>,
    pub metrics: Arc<ReadMetrics>,
}

/// Registered once, because a lookup by name costs more than a sample.
pub(crate) struct ReadMetrics {
    pub branch_counts: metrics::Histogram,
    pub layer_counts: metrics::Histogram,
    pub version_counts: metrics::Histogram,
    pub block_count: metrics::Counter,
    pub disk_wait_count: metrics::Counter,
}

impl Default for ReadMetrics {
    fn default() -> Self {
        Self {
            branch_counts: metrics::histogram!("bunting_page_read_branches"),
            layer_counts: metrics::histogram!("bunting_page_read_layers"),
            version_counts: metrics::histogram!("bunting_page_read_versions"),
            block_count: metrics::counter!("bunting_page_read_blocks_total"),
            disk_wait_count: metrics::counter!("bunting_page_disk_waits_total"),
        }
    }
}

/// What one source holds for a set of keys.
#[derive(Default)]
struct Lookup {
    chains: Vec<Chain>,
    locations: Vec<ChainLocation>,
    tombstones: Option<Arc<TombstoneSet>>,
}

impl Source {
    pub fn get_reader(&self) -> Option<&RunReader> {
        match &self.layer {
            Layer::Memtable(_) => None,
            Layer::Run(reader) => Some(reader),
        }
    }

    /// Returns `None` if a part of the run's index is not in memory.
    fn look_up_cached(&self, keys: &KeySet) -> Option<Result<Lookup>> {
        let reader = match &self.layer {
            Layer::Memtable(memtable) if memtable.copy.get().is_some() => return None,
            Layer::Memtable(memtable) => return Some(Ok(self.look_up_memtable(memtable, keys))),
            Layer::Run(reader) => reader,
        };
        let mut lookup = Lookup::default();
        if let Some(extent) = &reader.run.layout.tombstones {
            lookup.tombstones = Some(reader.get_cached_item(extent)?);
        }
        lookup.locations =
            reader.locate_cached_chains(&Selection::Latest(keys, self.lsns.ceiling))?;
        Some(Ok(lookup))
    }

    fn look_up_memtable(&self, memtable: &Memtable, keys: &KeySet) -> Lookup {
        let (chains, tombstones) = memtable.read_latest(keys, self.lsns);
        let tombstones = (!tombstones.as_slice().is_empty()).then(|| tombstones.into());
        Lookup {
            chains,
            tombstones,
            locations: Vec::new(),
        }
    }

    async fn look_up(&self, keys: &KeySet, access: Access) -> Result<Lookup> {
        let reader = match &self.layer {
            Layer::Memtable(memtable) => {
                let mut lookup = self.look_up_memtable(memtable, keys);
                if let Some(copy) = memtable.copy.get()
                    && self.lsns.contains_lsn(copy.lsn)
                {
                    let images = copy.read_images(keys.iter_keys(), access).await?;
                    lookup.chains.extend(images);
                }
                return Ok(lookup);
            }
            Layer::Run(reader) => reader,
        };
        let selection = Selection::Latest(keys, self.lsns.ceiling);
        let (locations, tombstones) = futures::try_join!(
            reader.locate_chains(&selection, access),
            reader.load_tombstones(access)
        )?;
        Ok(Lookup {
            locations,
            tombstones,
            chains: Vec::new(),
        })
    }

    async fn load_chains(&self, lookup: Lookup, access: Access) -> Result<Vec<Chain>> {
        let Some(reader) = self.get_reader() else {
            return Ok(lookup.chains);
        };
        let mut chains = Vec::with_capacity(lookup.locations.len());
        for chain in reader.load_chains(&lookup.locations, access).await? {
            let lsns = lookup.find_visible_lsns(chain.key, self.lsns);
            chains.extend(reader.clip_chain(chain, lsns)?);
        }
        Ok(chains)
    }
}

impl Lookup {
    fn is_empty(&self) -> bool {
        self.chains.is_empty() && self.locations.is_empty()
    }

    fn find_visible_lsns(&self, key: Key, lsns: LsnRange) -> LsnRange {
        self.tombstones
            .as_ref()
            .map_or(lsns, |set| set.find_visible_lsns(key, lsns))
    }

    /// Drops what newer sources have superseded, and removes from `pending` the keys that need no
    /// older source.
    fn resolve_keys(&mut self, pending: &mut KeySet, lsns: LsnRange) {
        self.locations
            .retain(|location| pending.contains_key(location.key));
        self.chains.retain(|chain| pending.contains_key(chain.key));
        let mut resolved: Vec<KeyRange> = Vec::new();
        let chains = self.chains.iter().map(|it| (it.key, it.first_lsn, it.kind));
        let locations = self
            .locations
            .iter()
            .map(|it| (it.key, it.first_lsn, it.kind));
        for (key, first_lsn, kind) in chains.chain(locations) {
            if kind.is_base() && lsns.contains_lsn(first_lsn) {
                resolved.push(key.into());
            }
        }
        if let Some(tombstones) = &self.tombstones {
            for &range in pending.get_ranges() {
                tombstones.visit_overlapping(range, |tombstone| {
                    resolved.extend(lsns.contains_lsn(tombstone.lsn).then_some(tombstone.keys));
                });
            }
        }
        if !resolved.is_empty() {
            *pending = pending.subtract_keys(&resolved.into_iter().collect());
        }
    }
}

impl View {
    /// Splits the view into the sources above `lsn` and the rest. No source may span `lsn`.
    pub fn split_at(&self, lsn: Lsn) -> (Self, Self) {
        let (mut newer, mut older) = (self.clone(), self.clone());
        newer.sources.retain(|source| source.lsns.floor >= lsn);
        older.sources.retain(|source| source.lsns.ceiling <= lsn);
        let source_count = newer.sources.len() + older.sources.len();
        assert_eq!(source_count, self.sources.len(), "a source spans LSN {lsn}");
        (newer, older)
    }

    /// Returns the lookups of a prefix of the sources, and the keys that have neither a base nor a
    /// tombstone in the view.
    ///
    /// While indexes are cached, sources are searched in order until every key has a base. At the
    /// first miss all remaining sources are searched at once, so depth adds no round trip.
    async fn look_up(&self, keys: &KeySet, access: Access) -> Result<(Vec<Lookup>, KeySet)> {
        let mut pending = keys.clone();
        let mut lookups = Vec::with_capacity(self.sources.len());
        for source in &self.sources {
            let Some(lookup) = source.look_up_cached(&pending) else {
                break;
            };
            let mut lookup = lookup?;
            lookup.resolve_keys(&mut pending, source.lsns);
            lookups.push(lookup);
            if pending.is_empty() {
                return Ok((lookups, pending));
            }
        }
        let (rest, keys) = (&self.sources[lookups.len()..], pending.clone());
        let mut results = FuturesOrdered::new();
        rest.iter()
            .for_each(|source| results.push_back(source.look_up(&keys, access)));
        let mut results = pin!(results);
        while !pending.is_empty()
            && let Some(lookup) = results.next().await
        {
            let mut lookup = lookup?;
            lookup.resolve_keys(&mut pending, self.sources[lookups.len()].lsns);
            lookups.push(lookup);
        }
        Ok((lookups, pending))
    }

    /// Returns the chains that make up the values of `keys`, by key and then oldest first. A key's
    /// first chain starts with a delta only if its base is older than the view.
    pub async fn collect_chains(
        &self,
        keys: &KeySet,
        access: Access,
    ) -> Result<(Vec<Chain>, KeySet)> {
        let (lookups, unresolved) = self.look_up(keys, access).await?;
        if access.is_foreground() {
            self.metrics.layer_counts.record(lookups.len() as f64);
        }
        let mut loads = Vec::with_capacity(lookups.iter().filter(|it| !it.is_empty()).count());
        for (source, lookup) in self.sources.iter().zip(lookups).rev() {
            if !lookup.is_empty() {
                loads.push(source.load_chains(lookup, access));
            }
        }
        let mut chains: Vec<Chain> = try_join_all(loads).await?.into_iter().flatten().collect();
        chains.sort_by_key(|chain| chain.key);
        for group in chains.chunk_by_mut(|left, right| left.key == right.key) {
            if group[0].kind == VersionKind::Delta && !unresolved.contains_key(group[0].key) {
                group[0].kind = VersionKind::Initializer;
            }
        }
        Ok((chains, unresolved))
    }

    /// Returns the value of each of `keys`, or why it cannot be materialized.
    pub async fn read_values(
        &self,
        keys: &[Key],
        access: Access,
    ) -> Result<Vec<Result<Option<Bytes>>>> {
        let key_set: KeySet = keys.iter().copied().collect();
        let (chains, unresolved) = self.collect_chains(&key_set, access).await?;
        let mut versions = Vec::new();
        let mut version_count_max = 0;
        let read_key = |&key: &Key| {
            let rest = &chains[chains.partition_point(|chain| chain.key < key)..];
            let chains = &rest[..rest.partition_point(|chain| chain.key == key)];
            versions.clear();
            versions.extend(chains.iter().flat_map(Chain::iter_versions));
            version_count_max = version_count_max.max(versions.len());
            let base = unresolved
                .contains_key(key)
                .then(|| self.materializer.read_template(key));
            let value = match &versions[..] {
                [] => return Ok(base.flatten()),
                [only] if only.kind == VersionKind::Image => chains[0].bytes.slice_ref(only.value),
                _ => materialize_versions(
                    &*self.materializer,
                    key,
                    base.flatten().as_deref(),
                    &versions,
                )?,
            };
            Ok(Some(value))
        };
        let values = keys.iter().map(read_key).collect();
        if access.is_foreground() {
            self.metrics.version_counts.record(version_count_max as f64);
        }
        Ok(values)
    }

    /// Returns the size of the versions that a read of each of `keys` would load, or 0 for a page.
    /// Reads only indexes. `keys` must ascend.
    pub async fn measure_unbounded_values(&self, keys: &[Key]) -> Result<Vec<usize>> {
        let is_unbounded = |key: &Key| !self.materializer.is_page(*key);
        let key_set: KeySet = keys.iter().copied().filter(is_unbounded).collect();
        let mut sizes = vec![0; keys.len()];
        if key_set.is_empty() {
            return Ok(sizes);
        }
        for lookup in self.look_up(&key_set, Access::Background).await?.0 {
            let in_memory = lookup.chains.iter().map(|it| (it.key, it.bytes.len()));
            let stored = lookup.locations.iter().map(|it| (it.key, it.range.len()));
            for (key, byte_count) in in_memory.chain(stored) {
                sizes[keys.partition_point(|other| *other < key)] += byte_count;
            }
        }
        Ok(sizes)
    }

    /// Brings the blocks that hold `keys` into the disk cache. Errors are left to later reads.
    pub async fn prefetch_keys(mut self, keys: KeySet) {
        self.sources.retain(|source| source.get_reader().is_some());
        if let Ok((lookups, _)) = self.look_up(&keys, Access::Foreground).await {
            let mut downloads = Vec::new();
            for (reader, lookup) in self.iter_readers().zip(&lookups) {
                downloads.push(reader.prefetch_chains(&lookup.locations));
            }
            join_all(downloads).await;
        }
    }

    pub fn iter_readers(&self) -> impl Iterator<Item = &RunReader> {
        self.sources.iter().filter_map(Source::get_reader)
    }

    /// Returns the tombstones of the view's runs.
    pub async fn load_tombstones(&self) -> Result<Vec<Tombstone>> {
        let mut tombstones = Vec::new();
        for source in &self.sources {
            if let Some(reader) = source.get_reader()
                && let Some(set) = reader.load_tombstones(Access::Background).await?
            {
                let stored = set.as_slice().iter();
                tombstones.extend(stored.filter(|item| source.lsns.contains_lsn(item.lsn)));
            }
        }
        Ok(tombstones)
    }

    /// Returns false only if neither a source nor the template has a version of one of `keys`.
    pub async fn may_contain_any(&self, keys: KeyRange) -> Result<bool> {
        for source in &self.sources {
            match source.get_reader() {
                Some(reader) if !reader.contains_any(keys).await? => {}
                _ => return Ok(true),
            }
        }
        Ok(self.materializer.overlaps_template(keys.first..=keys.last))
    }
}

/// Returns the value after `versions`, of which there is at least one and only the first may be a
/// base. `previous` is the value before them.
pub(crate) fn materialize_versions(
    materializer: &dyn Materializer,
    key: Key,
    previous: Option<&[u8]>,
    versions: &[Version<'_>],
) -> Result<Bytes> {
    let (base, deltas) = match versions[0].kind {
        VersionKind::Image if versions.len() == 1 => {
            return Ok(Bytes::copy_from_slice(versions[0].value));
        }
        VersionKind::Image => (Some(versions[0].value), &versions[1..]),
        VersionKind::Initializer => (None, versions),
        VersionKind::Delta => (previous, versions),
    };
    let to_delta = |&Version { lsn, value, .. }| Delta { lsn, value };
    let deltas: Vec<Delta<'_>> = deltas.iter().map(to_delta).collect();
    materializer
        .materialize(key, base, &deltas)
        .map_err(|error| Error::Materialize {
            key,
            lsn: versions[versions.len() - 1].lsn,
            reason: format!("{error:#}"),
        })
}
