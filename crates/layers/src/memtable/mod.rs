//! Versions that are not encoded as a run yet.

mod copy;
mod fragments;

use std::sync::OnceLock;

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use parking_lot::{Mutex, RwLock};
use types::Key;

use crate::chain::{Chain, LsnRange, Position, Version};
use crate::key_ranges::{KeyRange, KeySet};
use crate::store::Reservation;
use crate::tombstones::TombstoneSet;
use crate::{Batch, Geometry, StoreOptions, VersionKind};
use fragments::{Fragment, FragmentList, concatenate_fragments, estimate_chain_bytes};

pub(crate) use copy::{DeferredCopy, KeyMapping};

/// A writer releases a part's lock after this many versions. It may then wait until readers have woken,
/// which takes far longer than a few insertions (journal/page-channels.md).
const VERSIONS_PER_LOCK: usize = 1024;
const PART_COUNT_MAX: u64 = 16;
/// Freeing this many keys takes about a millisecond.
const INLINE_FREED_KEYS_MAX: usize = 10_000;
/// A new memtable's empty hash table takes at most about one in this many bytes of its size limit.
const RESERVED_SIZE_DIVISOR: usize = 4;

/// A batch becomes visible part by part, so a read must ignore the LSNs above the ingested one.
pub(crate) struct Memtable {
    /// Divided by key, so that an insertion delays few reads. Their number is a power of two.
    parts: Box<[RwLock<Part>]>,
    /// Locked after `totals`, and before any part.
    tombstones: RwLock<TombstoneSet>,
    totals: Mutex<Totals>,
    geometry: Geometry,
    /// The newest change: a memtable is frozen once it has a copy.
    pub copy: OnceLock<DeferredCopy>,
}

#[repr(align(64))]
struct Part {
    keys: HashMap<Key, KeyVersions>,
    fragment_bytes: usize,
}

/// What only writers use.
struct Totals {
    /// Where a chain reached its limit, in the order of each key's insertions.
    image_requests: Vec<Position>,
    /// The keys whose values are too large for an image in a memtable.
    large_keys: HashSet<Key>,
    reservation: Reservation,
}

#[derive(Default)]
struct KeyVersions {
    fragments: FragmentList,
    chain_delta_count: u32,
    chain_byte_count: u32,
}

impl Memtable {
    /// Has room for `key_count` keys, because reads wait while the hash table grows.
    pub fn new(reservation: Reservation, options: &StoreOptions, key_count: usize) -> Self {
        let reserved_bytes = options.memtable_size.as_u64() as usize / RESERVED_SIZE_DIVISOR;
        let capacity = key_count.min(reserved_bytes / (2 * size_of::<(Key, KeyVersions)>()));
        let batch_count = options.memtable_size.as_u64() / options.geometry.batch_bytes;
        let part_count = 1 << batch_count.clamp(1, PART_COUNT_MAX).ilog2();
        let create_part = |_| Part {
            keys: HashMap::with_capacity_and_hasher(capacity / part_count, Default::default()),
            fragment_bytes: 0,
        };
        Self {
            parts: (0..part_count).map(create_part).map(RwLock::new).collect(),
            tombstones: RwLock::default(),
            totals: Mutex::new(Totals {
                image_requests: Vec::new(),
                large_keys: HashSet::default(),
                reservation,
            }),
            geometry: options.geometry,
            copy: OnceLock::new(),
        }
    }

    fn get_part_index(&self, key: Key) -> usize {
        key.0 as usize & (self.parts.len() - 1)
    }

    pub fn get_byte_count(&self) -> u64 {
        self.totals.lock().reservation.get_byte_count()
    }

    pub fn get_key_count(&self) -> usize {
        self.parts.iter().map(|part| part.read().keys.len()).sum()
    }

    pub fn insert_batch(&self, batch: &Batch) {
        let (mut groups, mut requests) = (vec![Vec::new(); self.parts.len()], Vec::new());
        for entry in &batch.entries {
            groups[self.get_part_index(entry.key)].push(entry);
        }
        for (part, group) in self.parts.iter().zip(groups) {
            for entries in group.chunks(VERSIONS_PER_LOCK) {
                let mut part = part.write();
                for entry in entries {
                    let version = batch.get_version(entry);
                    if part.insert_version(entry.key, version, &self.geometry) {
                        requests.push((entry.key, version.lsn));
                    }
                }
            }
        }
        if !batch.tombstones.is_empty() {
            self.tombstones.write().add_tombstones(&batch.tombstones);
        }
        self.update_totals(requests);
    }

    fn update_totals(&self, image_requests: Vec<Position>) {
        let mut totals = self.totals.lock();
        let tombstone_bytes = self.tombstones.read().get_byte_count();
        let part_bytes: usize = self.parts.iter().map(|it| it.read().count_bytes()).sum();
        let byte_count = (part_bytes + tombstone_bytes) as u64;
        totals.reservation.set_byte_count(byte_count);
        totals.image_requests.extend(image_requests);
    }

    pub fn has_image_requests(&self) -> bool {
        !self.totals.lock().image_requests.is_empty()
    }

    pub fn take_image_requests(&self) -> Vec<Position> {
        std::mem::take(&mut self.totals.lock().image_requests)
    }

    pub fn is_large_key(&self, key: Key) -> bool {
        self.totals.lock().large_keys.contains(&key)
    }

    pub fn add_large_key(&self, key: Key) {
        self.totals.lock().large_keys.insert(key);
    }

    /// Replaces the versions of `key` at `lsn` with `value`, which must be the key's value there.
    pub fn insert_image(&self, (key, lsn): Position, value: &[u8]) {
        let kind = VersionKind::Image;
        let fragment = Fragment::new(Version { lsn, kind, value }, 0);
        let part = &self.parts[self.get_part_index(key)];
        part.write().insert_fragment(key, fragment);
        self.update_totals(Vec::new());
    }

    /// Returns the last visible chain in `lsns` of each of `keys`, which must be few enough to
    /// enumerate, and the tombstones in `lsns` that overlap `keys`.
    pub fn read_latest(&self, keys: &KeySet, lsns: LsnRange) -> (Vec<Chain>, TombstoneSet) {
        let (all_tombstones, mut chains) = (self.tombstones.read(), Vec::new());
        for key in keys.iter_keys() {
            let part = self.parts[self.get_part_index(key)].read();
            let Some(versions) = part.keys.get(&key) else {
                continue;
            };
            let visible = all_tombstones.find_visible_lsns(key, lsns);
            let fragments = versions.fragments.find_last_chain(visible);
            let (Some(first), Some(last)) = (fragments.first(), fragments.last()) else {
                continue;
            };
            let mut output = Vec::new();
            concatenate_fragments(fragments, &mut output);
            let chain = build_chain(key, first, output.into());
            if visible.contains_lsn(first.first_lsn) && visible.contains_lsn(last.last_lsn) {
                chains.push(chain)
            } else {
                chains.extend(
                    chain
                        .clip_versions(visible)
                        .expect("a fragment must be valid"),
                )
            }
        }
        let mut tombstones = Vec::new();
        for &range in keys.get_ranges() {
            all_tombstones.visit_overlapping(range, |&tombstone| tombstones.push(tombstone));
        }
        (chains, TombstoneSet::new(tombstones))
    }

    /// Returns every chain of each of `keys`, apart from the images of `copy`.
    pub fn read_all(&self, keys: &[Key]) -> Vec<Chain> {
        let parts = Vec::from_iter(self.parts.iter().map(RwLock::read));
        let lists = Vec::from_iter(keys.iter().map(|key| {
            parts[self.get_part_index(*key)]
                .keys
                .get(key)
                .map_or(&[][..], |it| it.fragments.as_slice())
        }));
        let byte_count: usize = lists.iter().copied().map(estimate_chain_bytes).sum();
        let (mut output, mut spans) = (Vec::with_capacity(byte_count), Vec::new());
        for (key, list) in keys.iter().zip(lists) {
            for fragments in list.chunk_by(|_, next| !next.kind.is_base()) {
                let start = output.len();
                concatenate_fragments(fragments, &mut output);
                spans.push((*key, &fragments[0], start..output.len()));
            }
        }
        let output = Bytes::from(output);
        let build = |(key, first, span)| build_chain(key, first, output.slice(span));
        spans.into_iter().map(build).collect()
    }

    /// Returns all keys in ascending order, in groups of about `Geometry::batch_bytes`.
    pub fn partition_keys(&self) -> Vec<Vec<Key>> {
        let get_size = |(&key, versions): (&Key, &KeyVersions)| {
            (
                key,
                estimate_chain_bytes(versions.fragments.as_slice()) as u64,
            )
        };
        let mut sizes = Vec::with_capacity(self.get_key_count());
        for part in &self.parts {
            sizes.extend(part.read().keys.iter().map(get_size));
        }
        if let Some(copy) = self.copy.get() {
            let image_bytes = 2 * u64::from(self.geometry.estimate_image_bytes());
            sizes.extend(
                copy.mapping
                    .targets
                    .iter_keys()
                    .map(|key| (key, image_bytes)),
            );
        }
        sizes.sort_unstable_by_key(|&(key, _)| key);
        sizes.dedup_by_key(|(key, _)| *key);
        let mut groups: Vec<Vec<Key>> = Vec::new();
        let mut group_bytes = 0;
        for (key, byte_count) in sizes {
            match groups.last_mut() {
                Some(group) if group_bytes < self.geometry.batch_bytes => group.push(key),
                _ => {
                    groups.push(vec![key]);
                    group_bytes = 0;
                }
            }
            group_bytes += byte_count;
        }
        groups
    }

    /// Returns those of `keys` that have a fragment which overlaps `lsns`.
    pub fn list_changed_keys(&self, keys: KeyRange, lsns: LsnRange) -> Vec<KeyRange> {
        let overlaps = |it: &Fragment| it.last_lsn > lsns.floor && it.first_lsn <= lsns.ceiling;
        let is_changed = |(key, versions): &(&Key, &KeyVersions)| {
            keys.overlaps_range((**key).into())
                && versions.fragments.as_slice().iter().any(overlaps)
        };
        let mut changed = Vec::<KeyRange>::new();
        for part in &self.parts {
            let part = part.read();
            changed.extend(
                part.keys
                    .iter()
                    .filter(is_changed)
                    .map(|(key, _)| KeyRange::from(*key)),
            );
        }
        let copy = self.copy.get().filter(|copy| lsns.contains_lsn(copy.lsn));
        let copied = copy
            .into_iter()
            .flat_map(|copy| copy.mapping.targets.find_overlapping(keys));
        let copied = copied.map(|it| (it.first.max(keys.first), it.last.min(keys.last)).into());
        changed.into_iter().chain(copied).collect()
    }

    pub fn get_tombstones(&self) -> TombstoneSet {
        self.tombstones.read().clone()
    }
}

impl Drop for Memtable {
    /// The last reference is often that of a read, which must not wait for every key to be freed.
    fn drop(&mut self) {
        if self.get_key_count() > INLINE_FREED_KEYS_MAX {
            let parts = std::mem::take(&mut self.parts);
            let builder = std::thread::Builder::new().name("flush".into());
            // A failure frees the keys on this thread.
            let _ = builder.spawn(move || drop(parts));
        }
    }
}

impl Part {
    /// Returns whether the key's chain has reached its limit, and so needs an image.
    #[inline]
    fn insert_version(&mut self, key: Key, version: Version<'_>, geometry: &Geometry) -> bool {
        let versions = self.keys.entry(key).or_default();
        versions
            .fragments
            .insert_version(version, &mut self.fragment_bytes);
        let length = version.value.len() as u32;
        versions.chain_delta_count += 1;
        versions.chain_byte_count = versions.chain_byte_count.saturating_add(length);
        let is_too_long = !version.kind.is_base()
            && (versions.chain_delta_count as usize >= geometry.chain_deltas_max
                || versions.chain_byte_count as usize >= geometry.chain_bytes_max);
        if is_too_long || version.kind == VersionKind::Image {
            (versions.chain_delta_count, versions.chain_byte_count) = (0, 0);
        } else if version.kind == VersionKind::Initializer {
            (versions.chain_delta_count, versions.chain_byte_count) = (1, length);
        }
        is_too_long
    }

    fn insert_fragment(&mut self, key: Key, fragment: Fragment) {
        let versions = self.keys.entry(key).or_default();
        versions
            .fragments
            .insert_fragment(fragment, &mut self.fragment_bytes);
    }

    fn count_bytes(&self) -> usize {
        self.fragment_bytes + self.keys.capacity() * size_of::<(Key, KeyVersions)>()
    }
}

fn build_chain(key: Key, first: &Fragment, bytes: Bytes) -> Chain {
    Chain {
        key,
        first_lsn: first.first_lsn,
        kind: first.kind,
        bytes,
        stored_block: None,
    }
}
