//! Which relation forks exist, and their sizes.
//!
//! Forks are hashed into a fixed number of buckets with one key each. A bucket's image is a sorted
//! array of entries and a delta is one entry, so a change costs 13 bytes at any directory size, and
//! the whole directory is one parallel read.
//!
//! Page reads do not consult it: a range tombstone hides the blocks that a fork loses, and a block
//! without a value is zeros.

use crate::key::{self, FORKS, Kind};
use crate::{Error, Result};
use bytes::Bytes;
use layers::{Batch, VersionKind};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use types::{FileId, Fork, Key, Lsn, RelationId};

pub(crate) const BUCKET_COUNT: usize = 64;

/// Database (4), file number (4), fork (1) and block count (4), big-endian so that entries sort.
const ENTRY_BYTES: usize = 13;
const FORK_ID_BYTES: usize = 9;
/// Set in the fork byte of a delta that removes the fork.
const REMOVAL_FLAG: u8 = 0x80;
/// Limits the hash tables of all shards of a branch together, to about 10 MB.
const NAMED_FORKS_PER_BRANCH_MAX: usize = 1 << 18;
const VALIDATED: &str = "a shared bucket must be validated";

type Entry = [u8; ENTRY_BYTES];

pub(crate) type ForkId = (RelationId, Fork);

pub(crate) fn get_bucket_index(relation: RelationId) -> usize {
    let mixed = relation.database.rotate_left(16) ^ relation.file_number;
    (mixed.wrapping_mul(0x9e37_79b1) >> 16) as usize % BUCKET_COUNT
}

pub(crate) fn build_bucket_key(bucket_index: usize) -> Key {
    Kind::Directory.build_key(bucket_index as u128)
}

pub(crate) fn encode_entry((relation, fork): ForkId, block_count: u32) -> Entry {
    let mut entry = [0; ENTRY_BYTES];
    entry[..4].copy_from_slice(&relation.database.to_be_bytes());
    entry[4..8].copy_from_slice(&relation.file_number.to_be_bytes());
    entry[8] = fork as u8;
    entry[FORK_ID_BYTES..].copy_from_slice(&block_count.to_be_bytes());
    entry
}

/// `None` removes the fork.
fn encode_delta(fork: ForkId, block_count: Option<u32>) -> Entry {
    let mut entry = encode_entry(fork, block_count.unwrap_or(0));
    if block_count.is_none() {
        entry[8] |= REMOVAL_FLAG;
    }
    entry
}

fn decode_entry(entry: &Entry) -> Result<(ForkId, u32)> {
    let read_u32 = |offset: usize| u32::from_be_bytes(std::array::from_fn(|i| entry[offset + i]));
    let relation = RelationId {
        database: read_u32(0),
        file_number: read_u32(4),
    };
    let fork = key::decode_fork(entry[8].into())
        .ok_or_else(|| Error::for_value("directory", "unknown fork number"))?;
    Ok(((relation, fork), read_u32(FORK_ID_BYTES)))
}

fn split_entries(value: &[u8]) -> Result<&[Entry]> {
    match value.as_chunks() {
        (entries, []) => Ok(entries),
        _ => Err(Error::for_value("directory", "truncated entry")),
    }
}

pub(crate) fn decode_bucket(bucket: &[u8]) -> Result<Vec<(ForkId, u32)>> {
    split_entries(bucket)?.iter().map(decode_entry).collect()
}

pub(crate) fn apply_deltas<'a>(
    bucket: &[u8],
    deltas: impl Iterator<Item = &'a [u8]>,
) -> Result<Vec<u8>> {
    let mut changes = BTreeMap::new();
    for delta in deltas {
        for entry in split_entries(delta)? {
            let mut fork_id: [u8; FORK_ID_BYTES] = std::array::from_fn(|index| entry[index]);
            fork_id[8] &= !REMOVAL_FLAG;
            changes.insert(fork_id, entry);
        }
    }
    let mut remaining = split_entries(bucket)?;
    let mut output = Vec::with_capacity(bucket.len() + changes.len() * ENTRY_BYTES);
    for (fork_id, entry) in changes {
        let lower_count = remaining.partition_point(|old| old[..FORK_ID_BYTES] < fork_id[..]);
        output.extend(remaining[..lower_count].as_flattened());
        remaining = &remaining[lower_count..];
        if remaining
            .first()
            .is_some_and(|old| old.starts_with(&fork_id))
        {
            remaining = &remaining[1..];
        }
        if entry[8] & REMOVAL_FLAG == 0 {
            output.extend(entry);
        }
    }
    output.extend(remaining.as_flattened());
    Ok(output)
}

/// The buckets that ingesters hold, by checksum. All shards of a branch have the same directory, and
/// its copies nearly the same, so they share most buckets.
#[derive(Default)]
pub(crate) struct SharedBuckets(Mutex<FxHashMap<u32, Weak<Vec<Entry>>>>);

impl SharedBuckets {
    fn share_bucket(&self, bucket: &[u8]) -> Result<Arc<Vec<Entry>>> {
        let (entries, checksum) = (split_entries(bucket)?, crc_fast::crc32_iscsi(bucket));
        let mut shared = self.0.lock().expect("no holder panics");
        let known = shared.get(&checksum).and_then(Weak::upgrade);
        if let Some(known) = known.filter(|known| known[..] == *entries) {
            return Ok(known);
        }
        entries
            .iter()
            .try_for_each(|it| decode_entry(it).map(drop))?;
        if shared.len() == shared.capacity() {
            shared.retain(|_, bucket| bucket.strong_count() > 0);
        }
        let bucket = Arc::new(entries.to_vec());
        shared.insert(checksum, Arc::downgrade(&bucket));
        Ok(bucket)
    }
}

/// The directory at the ingest position. Each change also adds its versions to a batch.
pub(crate) struct RelationDirectory {
    /// At the start of ingest, or at the last merge.
    buckets: Vec<Arc<Vec<Entry>>>,
    /// The forks that records have named since. `None` hides an entry of `buckets`.
    block_counts: FxHashMap<ForkId, Option<u32>>,
    /// At this length, `block_counts` is merged into `buckets`.
    named_count_max: usize,
    shared: Arc<SharedBuckets>,
}

impl RelationDirectory {
    pub fn new(buckets: &[Bytes], shared: &Arc<SharedBuckets>, shard_count: u8) -> Result<Self> {
        let buckets = buckets.iter().map(|bucket| shared.share_bucket(bucket));
        Ok(Self {
            buckets: buckets.collect::<Result<_>>()?,
            block_counts: FxHashMap::default(),
            named_count_max: NAMED_FORKS_PER_BRANCH_MAX / usize::from(shard_count),
            shared: shared.clone(),
        })
    }

    #[cold]
    fn merge_named_forks(&mut self) {
        let mut deltas = vec![Vec::new(); BUCKET_COUNT];
        for (fork, block_count) in std::mem::take(&mut self.block_counts) {
            if block_count != self.get_initial_count(fork) {
                deltas[get_bucket_index(fork.0)].extend(encode_delta(fork, block_count));
            }
        }
        let pairs = self.buckets.iter_mut().zip(deltas);
        for (bucket, delta) in pairs.filter(|(_, delta)| !delta.is_empty()) {
            let merged = apply_deltas(bucket.as_flattened(), std::iter::once(&delta[..]));
            *bucket = (merged.and_then(|it| self.shared.share_bucket(&it))).expect(VALIDATED);
        }
    }

    /// Follows the change of `block_counts`.
    fn push_change(&mut self, fork: ForkId, block_count: Option<u32>, lsn: Lsn, batch: &mut Batch) {
        let delta = encode_delta(fork, block_count);
        let key = build_bucket_key(get_bucket_index(fork.0));
        batch.push_version(key, lsn, VersionKind::Delta, &delta);
        // Shards share the merged buckets only if they merge after the same change. So the change
        // itself decides, which does not depend on where each has started.
        let (named_count, count_max) = (self.block_counts.len(), self.named_count_max);
        let is_boundary = || (crc_fast::crc32_iscsi(&delta) as usize).is_multiple_of(count_max / 8);
        if named_count >= count_max / 32 && (named_count >= count_max || is_boundary()) {
            self.merge_named_forks();
        }
    }

    #[cold]
    fn add_named_fork(&mut self, fork: ForkId) -> Option<u32> {
        if self.block_counts.len() >= self.named_count_max {
            self.merge_named_forks();
        }
        let initial_count = self.get_initial_count(fork);
        self.block_counts.insert(fork, initial_count);
        initial_count
    }

    #[cold]
    fn get_initial_count(&self, fork: ForkId) -> Option<u32> {
        let (entries, id) = (
            &self.buckets[get_bucket_index(fork.0)],
            encode_entry(fork, 0),
        );
        let index = entries.binary_search_by(|it| it[..FORK_ID_BYTES].cmp(&id[..FORK_ID_BYTES]));
        Some(decode_entry(&entries[index.ok()?]).expect(VALIDATED).1)
    }

    #[inline]
    pub fn get_block_count(&self, fork: ForkId) -> Option<u32> {
        let known = self.block_counts.get(&fork).copied();
        known.unwrap_or_else(|| self.get_initial_count(fork))
    }

    pub fn list_forks(&self, database: u32) -> Vec<(ForkId, u32)> {
        let initial = self.buckets.iter().flat_map(|bucket| bucket.iter());
        let unchanged = initial
            .map(|entry| decode_entry(entry).expect(VALIDATED))
            .filter(|(fork, _)| !self.block_counts.contains_key(fork));
        let named = self.block_counts.iter();
        let mut forks: Vec<_> = named
            .filter_map(|(fork, block_count)| Some((*fork, (*block_count)?)))
            .chain(unchanged)
            .filter(|((relation, _), _)| relation.database == database)
            .collect();
        forks.sort_unstable();
        forks
    }

    pub fn set_block_count(&mut self, fork: ForkId, block_count: u32, lsn: Lsn, batch: &mut Batch) {
        self.block_counts.insert(fork, Some(block_count));
        self.push_change(fork, Some(block_count), lsn, batch);
    }

    pub fn create_fork(&mut self, fork: ForkId, lsn: Lsn, batch: &mut Batch) {
        if self.get_block_count(fork).is_none() {
            self.set_block_count(fork, 0, lsn, batch);
        }
    }

    /// Extends `fork` to include `block`.
    #[inline]
    pub fn include_block(&mut self, fork: ForkId, block: u32, lsn: Lsn, batch: &mut Batch) {
        let known = self.block_counts.get(&fork).copied();
        let block_count = known.unwrap_or_else(|| self.add_named_fork(fork));
        if block >= block_count.unwrap_or(0) {
            self.set_block_count(fork, block.saturating_add(1), lsn, batch);
        }
    }

    /// Does nothing unless `fork` has more than `block_count` blocks.
    pub fn truncate_fork(&mut self, fork: ForkId, block_count: u32, lsn: Lsn, batch: &mut Batch) {
        let old_count = self.get_block_count(fork).unwrap_or(0);
        if block_count < old_count {
            self.set_block_count(fork, block_count, lsn, batch);
            let file = FileId::Relation(fork.0, fork.1);
            batch.delete_range(key::build_page_range(file, block_count..old_count), lsn);
        }
    }

    pub fn remove_relation(&mut self, relation: RelationId, lsn: Lsn, batch: &mut Batch) {
        let block_counts = FORKS.map(|fork| self.remove_entry((relation, fork), lsn, batch));
        if block_counts != [0; FORKS.len()] {
            batch.delete_range(key::build_relation_range(relation, relation), lsn);
        }
    }

    pub fn remove_database(&mut self, database: u32, lsn: Lsn, batch: &mut Batch) {
        let forks = self.list_forks(database);
        if let (Some(((first, _), _)), Some(((last, _), _))) = (forks.first(), forks.last()) {
            batch.delete_range(key::build_relation_range(*first, *last), lsn);
        }
        for (fork, _) in forks {
            self.remove_entry(fork, lsn, batch);
        }
    }

    /// Returns the size that the fork had.
    fn remove_entry(&mut self, fork: ForkId, lsn: Lsn, batch: &mut Batch) -> u32 {
        let Some(block_count) = self.get_block_count(fork) else {
            return 0;
        };
        match self.get_initial_count(fork) {
            Some(_) => self.block_counts.insert(fork, None),
            None => self.block_counts.remove(&fork),
        };
        self.push_change(fork, None, lsn, batch);
        block_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn directories_share_their_buckets_and_keep_their_changes_apart() {
        let [first, second, third] = [1, 2, 3].map(|file_number| {
            let database = 5;
            (
                RelationId {
                    database,
                    file_number,
                },
                Fork::Main,
            )
        });
        let read_buckets = || {
            let build_bucket = |index| {
                let forks = [first, second].into_iter();
                let forks = forks.filter(|fork| get_bucket_index(fork.0) == index);
                forks.flat_map(|fork| encode_entry(fork, 7)).collect()
            };
            Vec::from_iter((0..BUCKET_COUNT).map(build_bucket))
        };
        let (shared, batch) = (Arc::default(), &mut Batch::default());
        let [mut changed, other] =
            [(); 2].map(|()| RelationDirectory::new(&read_buckets(), &shared, 1).unwrap());
        let mut pairs = changed.buckets.iter().zip(&other.buckets);
        assert!(pairs.all(|(left, right)| Arc::ptr_eq(left, right)));
        changed.remove_relation(first.0, Lsn(1), batch);
        changed.include_block(second, 6, Lsn(2), batch);
        changed.include_block(third, 0, Lsn(3), batch);
        assert_eq!(changed.list_forks(5), [(second, 7), (third, 1)]);
        assert_eq!(changed.get_block_count(first), None);
        assert_eq!(other.list_forks(5), [(first, 7), (second, 7)]);
        assert!(other.block_counts.is_empty());
    }

    fn build_fork(file_number: u32) -> ForkId {
        let relation = RelationId {
            database: 5,
            file_number,
        };
        (relation, Fork::Main)
    }

    fn create_empty_directory(shared: &Arc<SharedBuckets>) -> RelationDirectory {
        RelationDirectory::new(&vec![Bytes::new(); BUCKET_COUNT], shared, 64).unwrap()
    }

    #[test]
    fn shards_share_the_forks_that_their_log_has_created() {
        let (shared, batch) = (Arc::default(), &mut Batch::default());
        let mut shards = [(); 2].map(|()| create_empty_directory(&shared));
        for file_number in 0..20_000 {
            for shard in &mut shards {
                shard.create_fork(build_fork(file_number), Lsn(1), batch);
            }
            if file_number == 777 {
                // This is its state after a restart.
                shards[1].merge_named_forks();
            }
        }
        let mut pairs = shards[0].buckets.iter().zip(&shards[1].buckets);
        assert!(pairs.all(|(left, right)| Arc::ptr_eq(left, right)));
        let [directory, _] = &mut shards;
        assert_eq!(directory.list_forks(5).len(), 20_000);
        for file_number in 0..20_000 {
            directory.include_block(build_fork(file_number), 0, Lsn(2), batch);
        }
        for file_number in 0..20_000 {
            directory.include_block(build_fork(file_number), 0, Lsn(3), batch);
            assert!(directory.block_counts.len() <= 4096);
        }
        directory.remove_database(5, Lsn(4), batch);
        assert!(directory.block_counts.len() <= 4096);
        assert_eq!(directory.list_forks(5), []);
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn merges_change_no_block_count(
            changes in prop::collection::vec((0..60u32, 0..3u8, 0..9u32), 0..400),
        ) {
            let mut directory = create_empty_directory(&Arc::default());
            directory.named_count_max = 32;
            let (mut expected, batch) = (BTreeMap::<_, u32>::new(), &mut Batch::default());
            for (index, (file_number, operation, block)) in (1..).zip(changes) {
                let (fork, lsn) = (build_fork(file_number), Lsn(index));
                match operation {
                    0 => {
                        directory.include_block(fork, block, lsn, batch);
                        let count = expected.entry(fork).or_default();
                        *count = (*count).max(block + 1);
                    }
                    1 => {
                        directory.truncate_fork(fork, block, lsn, batch);
                        expected.entry(fork).and_modify(|count| *count = (*count).min(block));
                    }
                    _ => {
                        directory.remove_relation(fork.0, lsn, batch);
                        expected.remove(&fork);
                    }
                }
                prop_assert_eq!(directory.get_block_count(fork), expected.get(&fork).copied());
            }
            prop_assert_eq!(directory.list_forks(5), Vec::from_iter(expected));
        }

        #[test]
        fn folds_deltas_like_a_map(
            rounds in prop::collection::vec(
                prop::collection::vec((0..3u32, 254..258u32, 0..3usize, any::<Option<u32>>()), 0..30),
                1..5,
            ),
        ) {
            let (mut bucket, mut expected) = (Vec::new(), BTreeMap::new());
            for changes in rounds {
                let mut deltas = Vec::new();
                for (database, file_number, fork_index, block_count) in changes {
                    let fork = (RelationId { database, file_number }, FORKS[fork_index]);
                    let mut entry = encode_entry(fork, block_count.unwrap_or(0));
                    match block_count {
                        Some(block_count) => expected.insert(fork, block_count),
                        None => {
                            entry[8] |= REMOVAL_FLAG;
                            expected.remove(&fork)
                        }
                    };
                    deltas.push(entry);
                }
                bucket = apply_deltas(&bucket, deltas.iter().map(|delta| &delta[..])).unwrap();
                prop_assert_eq!(decode_bucket(&bucket).unwrap(), Vec::from_iter(expected.clone()));
            }
        }
    }
}
