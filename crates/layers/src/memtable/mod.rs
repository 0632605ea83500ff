//! Versions that are not encoded as a run yet.

mod copy;
mod fragments;

use std::sync::OnceLock;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::{RwLock, RwLockWriteGuard};
use types::Key;

use crate::chain::{Chain, LsnRange, Position, Version};
use crate::key_ranges::{KeyRange, KeySet};
use crate::store::Reservation;
use crate::tombstones::TombstoneSet;
use crate::{Batch, Geometry, StoreOptions, VersionKind};
use fragments::{Fragment, FragmentList, concatenate_fragments, estimate_chain_bytes};

pub(crate) use copy::{DeferredCopy, KeyMapping};

/// A writer yields the lock to readers after this many versions. It then waits until each of them has
/// woken, which takes far longer than a few insertions (journal/page-channels.md).
const VERSIONS_PER_LOCK: usize = 1024;
/// Freeing this many keys takes about a millisecond.
const INLINE_FREED_KEYS_MAX: usize = 10_000;
/// A new memtable's empty hash table takes at most about one in this many bytes of its size limit.
const RESERVED_SIZE_DIVISOR: usize = 4;

pub(crate) struct Memtable {
    contents: RwLock<Contents>,
    geometry: Geometry,
    /// The newest change: a memtable is frozen once it has a copy.
    pub copy: OnceLock<DeferredCopy>,
}

struct Contents {
    keys: HashMap<Key, KeyVersions>,
    tombstones: TombstoneSet,
    fragment_bytes: usize,
    /// Where a chain reached its limit, in the order of insertion.
    image_requests: Vec<Position>,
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
        let contents = RwLock::new(Contents {
            keys: HashMap::with_capacity_and_hasher(capacity, Default::default()),
            tombstones: TombstoneSet::default(),
            fragment_bytes: 0,
            image_requests: Vec::new(),
            reservation,
        });
        Self {
            contents,
            geometry: options.geometry,
            copy: OnceLock::new(),
        }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.contents.read().reservation.get_byte_count()
    }

    pub fn get_key_count(&self) -> usize {
        self.contents.read().keys.len()
    }

    pub fn insert_batch(&self, batch: &Batch) {
        let mut contents = self.contents.write();
        for entries in batch.entries.chunks(VERSIONS_PER_LOCK) {
            for entry in entries {
                contents.insert_version(entry.key, batch.get_version(entry), &self.geometry);
            }
            RwLockWriteGuard::bump(&mut contents);
        }
        contents.tombstones.add_tombstones(&batch.tombstones);
        contents.update_reservation();
    }

    pub fn has_image_requests(&self) -> bool {
        !self.contents.read().image_requests.is_empty()
    }

    pub fn take_image_requests(&self) -> Vec<Position> {
        std::mem::take(&mut self.contents.write().image_requests)
    }

    /// Replaces the versions of `key` at `lsn` with `value`, which must be the key's value there.
    pub fn insert_image(&self, (key, lsn): Position, value: &[u8]) {
        let mut contents = self.contents.write();
        let kind = VersionKind::Image;
        contents.insert_fragment(key, Fragment::new(Version { lsn, kind, value }, 0));
        contents.update_reservation();
    }

    /// Returns the last visible chain in `lsns` of each of `keys`, which must be few enough to
    /// enumerate, and the tombstones in `lsns` that overlap `keys`.
    pub fn read_latest(&self, keys: &KeySet, lsns: LsnRange) -> (Vec<Chain>, TombstoneSet) {
        let contents = self.contents.read();
        let mut chains = Vec::new();
        for key in keys.iter_keys() {
            let Some(versions) = contents.keys.get(&key) else {
                continue;
            };
            let visible = contents.tombstones.find_visible_lsns(key, lsns);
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
            contents
                .tombstones
                .visit_overlapping(range, |&tombstone| tombstones.push(tombstone));
        }
        (chains, TombstoneSet::new(tombstones))
    }

    /// Returns every chain of each of `keys`, apart from the images of `copy`.
    pub fn read_all(&self, keys: &[Key]) -> Vec<Chain> {
        let contents = self.contents.read();
        let lists = Vec::from_iter(keys.iter().map(|key| {
            contents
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
        let mut sizes: Vec<(Key, u64)> = self.contents.read().keys.iter().map(get_size).collect();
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
        let contents = self.contents.read();
        let changed = contents.keys.iter().filter(|(key, versions)| {
            keys.overlaps_range((**key).into())
                && versions.fragments.as_slice().iter().any(overlaps)
        });
        let copy = self.copy.get().filter(|copy| lsns.contains_lsn(copy.lsn));
        let copied = copy
            .into_iter()
            .flat_map(|copy| copy.mapping.targets.find_overlapping(keys));
        let copied = copied.map(|it| (it.first.max(keys.first), it.last.min(keys.last)).into());
        changed
            .map(|(key, _)| (*key).into())
            .chain(copied)
            .collect()
    }

    pub fn get_tombstones(&self) -> TombstoneSet {
        self.contents.read().tombstones.clone()
    }
}

impl Drop for Memtable {
    /// The last reference is often that of a read, which must not wait for every key to be freed.
    fn drop(&mut self) {
        let keys = std::mem::take(&mut self.contents.get_mut().keys);
        if keys.len() > INLINE_FREED_KEYS_MAX {
            let builder = std::thread::Builder::new().name("flush".into());
            // A failure frees the keys on this thread.
            let _ = builder.spawn(move || drop(keys));
        }
    }
}

impl Contents {
    #[inline]
    fn insert_version(&mut self, key: Key, version: Version<'_>, geometry: &Geometry) {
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
        if is_too_long {
            self.image_requests.push((key, version.lsn));
        }
        if is_too_long || version.kind == VersionKind::Image {
            (versions.chain_delta_count, versions.chain_byte_count) = (0, 0);
        } else if version.kind == VersionKind::Initializer {
            (versions.chain_delta_count, versions.chain_byte_count) = (1, length);
        }
    }

    fn insert_fragment(&mut self, key: Key, fragment: Fragment) {
        let versions = self.keys.entry(key).or_default();
        versions
            .fragments
            .insert_fragment(fragment, &mut self.fragment_bytes);
    }

    fn update_reservation(&mut self) {
        let byte_count = self.fragment_bytes
            + self.keys.capacity() * size_of::<(Key, KeyVersions)>()
            + self.tombstones.get_byte_count();
        self.reservation.set_byte_count(byte_count as u64);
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
