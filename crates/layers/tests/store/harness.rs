//! A value type, a log of changes that doubles as the oracle, and nodes with tiny limits.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use bytesize::ByteSize;
use layers::{
    Batch, Branch, BranchOptions, Delta, Geometry, Materializer, Store, StoreOptions, VersionKind,
};
use object_client::{ObjectClient, ObjectInfo};
use object_store::memory::InMemory;
use rand::Rng;
use rand::rngs::StdRng;
use tempfile::TempDir;
use types::{BranchId, BranchKey, Key, Lsn, ShardId, TenantId};

use crate::faulty_store::FaultyStore;

pub const START_LSN: Lsn = Lsn(1000);
pub const VALUE_BYTES: usize = 64;
const TEMPLATE_KEYS: Range<u128> = 0..8;
/// A delta that cannot be applied.
pub const INVALID_DELTA: &[u8] = b"invalid";

/// A value is a hash of its whole history, so a lost, repeated or reordered delta changes it.
fn apply_delta(base: Option<&[u8]>, lsn: Lsn, delta: &[u8]) -> Bytes {
    if let Some(value) = crate::fixture::apply_stored_delta(base, lsn, delta) {
        return value;
    }
    // Not a CRC: that is linear, so the words of `base` would cancel each other.
    let mut hasher = DefaultHasher::new();
    (base, lsn.0, delta).hash(&mut hasher);
    let next_word = |index: usize| {
        index.hash(&mut hasher);
        hasher.finish().to_le_bytes()
    };
    (0..VALUE_BYTES / 8).flat_map(next_word).collect()
}

fn read_template(key: Key) -> Option<Bytes> {
    TEMPLATE_KEYS
        .contains(&key.0)
        .then(|| format!("template {}", key.0).into())
}

pub fn is_in_shard(key: Key, shard: ShardId) -> bool {
    key.0 % u128::from(shard.count) == u128::from(shard.index)
}

pub struct HashMaterializer {
    shard: ShardId,
    /// The most deltas of any call.
    delta_count_max: Arc<AtomicUsize>,
    key_hook: KeyHook,
}

/// Runs once, when the store next asks whether that key is cacheable.
pub type KeyHook = Arc<parking_lot::Mutex<Option<(Key, Box<dyn FnOnce() + Send>)>>>;

impl Materializer for HashMaterializer {
    fn materialize(
        &self,
        _: Key,
        base: Option<&[u8]>,
        deltas: &[Delta<'_>],
    ) -> anyhow::Result<Bytes> {
        self.delta_count_max
            .fetch_max(deltas.len(), Ordering::Relaxed);
        let mut value = base.map(Bytes::copy_from_slice);
        for delta in deltas {
            anyhow::ensure!(delta.value != INVALID_DELTA, "invalid delta");
            value = Some(apply_delta(value.as_deref(), delta.lsn, delta.value));
        }
        Ok(value.expect("deltas must not be empty"))
    }

    fn read_template(&self, key: Key) -> Option<Bytes> {
        read_template(key)
    }

    fn overlaps_template(&self, keys: RangeInclusive<Key>) -> bool {
        keys.start().0 < TEMPLATE_KEYS.end
    }

    fn is_cacheable(&self, key: Key) -> bool {
        let hook = self.key_hook.lock().take_if(|hook| hook.0 == key);
        hook.into_iter().for_each(|(_, run_hook)| run_hook());
        true
    }

    fn retains_key(&self, key: Key) -> bool {
        is_in_shard(key, self.shard)
    }
}

/// The changes at one LSN. The deletion applies first.
#[derive(Clone, Debug, Default)]
pub struct Record {
    pub lsn: Lsn,
    pub deletion: Option<RangeInclusive<Key>>,
    pub versions: Vec<(Key, VersionKind, Vec<u8>)>,
}

/// The records of a lineage, and every value that they produce.
#[derive(Clone, Default)]
pub struct Log {
    records: Vec<Record>,
    values: BTreeMap<Key, BTreeMap<Lsn, Option<Bytes>>>,
}

impl Log {
    pub fn get_end_lsn(&self) -> Lsn {
        self.records.last().map_or(START_LSN, |record| record.lsn)
    }

    /// Returns the end of the last record at or below `lsn`.
    pub fn round_down(&self, lsn: Lsn) -> Lsn {
        let index = self.records.partition_point(|record| record.lsn <= lsn);
        self.records[..index]
            .last()
            .map_or(START_LSN, |record| record.lsn)
    }

    pub fn get_value(&self, key: Key, lsn: Lsn) -> Option<Bytes> {
        let version = self
            .values
            .get(&key)
            .and_then(|versions| versions.range(..=lsn).next_back());
        version.map_or_else(|| read_template(key), |(_, value)| value.clone())
    }

    pub fn create_prefix(&self, lsn: Lsn) -> Self {
        let mut prefix = Self::default();
        let records = self.records.iter().take_while(|record| record.lsn <= lsn);
        records.for_each(|record| prefix.push_record(record.clone()));
        prefix
    }

    pub fn push_record(&mut self, record: Record) {
        for key in record
            .deletion
            .iter()
            .flat_map(|keys| keys.start().0..=keys.end().0)
        {
            self.values
                .entry(Key(key))
                .or_default()
                .insert(record.lsn, None);
        }
        for (key, kind, value) in &record.versions {
            let value = match kind {
                VersionKind::Image => Bytes::copy_from_slice(value),
                VersionKind::Initializer => apply_delta(None, record.lsn, value),
                VersionKind::Delta => apply_delta(
                    self.get_value(*key, record.lsn).as_deref(),
                    record.lsn,
                    value,
                ),
            };
            self.values
                .entry(*key)
                .or_default()
                .insert(record.lsn, Some(value));
        }
        self.records.push(record);
    }

    /// Adds one record with a delta for each of `keys`.
    pub fn push_deltas(&mut self, random: &mut StdRng, keys: impl IntoIterator<Item = u128>) {
        let create_delta = |key| {
            (
                Key(key),
                VersionKind::Delta,
                random.random::<[u8; 24]>().to_vec(),
            )
        };
        self.push_record(Record {
            lsn: self.get_end_lsn() + 8,
            deletion: None,
            versions: keys.into_iter().map(create_delta).collect(),
        });
    }

    /// Appends the records from the branch's checkpoint on, `record_count` at a time.
    pub async fn ingest_records(&self, branch: &Branch, record_count: usize) -> layers::Result<()> {
        self.ingest_until(branch, record_count, Lsn::MAX).await
    }

    pub async fn ingest_until(
        &self,
        branch: &Branch,
        record_count: usize,
        last_lsn: Lsn,
    ) -> layers::Result<()> {
        let checkpoint = branch.get_checkpoint().await?;
        if let Some(state) = checkpoint.state {
            assert_eq!(
                state,
                checkpoint.lsn.to_string(),
                "the state must belong to its LSN"
            );
        }
        let start = self
            .records
            .partition_point(|record| record.lsn <= checkpoint.lsn);
        let end = self
            .records
            .partition_point(|record| record.lsn <= last_lsn);
        for records in self.records[start..end].chunks(record_count) {
            let mut batch = Batch::default();
            for record in records {
                for (key, kind, value) in &record.versions {
                    batch.push_version(*key, record.lsn, *kind, value);
                }
                if let Some(keys) = &record.deletion {
                    batch.delete_range(keys.clone(), record.lsn);
                }
            }
            let end_lsn = records[records.len() - 1].lsn;
            branch
                .append_batch(&batch, end_lsn, end_lsn.to_string().into())
                .await?;
        }
        Ok(())
    }

    pub async fn check_read(
        &self,
        branch: &Branch,
        keys: impl IntoIterator<Item = u128>,
        lsn: Lsn,
    ) {
        let keys: Vec<Key> = keys.into_iter().map(Key).collect();
        let values = branch.read_values(&keys, lsn).await.unwrap();
        self.check_values(&keys, lsn, values);
    }

    /// Checks those of `keys` that the local caches hold, and returns how many the table supplied.
    pub fn check_local_read(
        &self,
        branch: &Branch,
        keys: impl IntoIterator<Item = u128>,
        lsn: Lsn,
    ) -> usize {
        let mut hit_count = 0;
        for key in keys.into_iter().map(Key) {
            let read_local_value = |may_block| branch.read_local_value(key, lsn, may_block);
            if let Some(local) = read_local_value(false).or_else(|| read_local_value(true)) {
                self.check_values(&[key], lsn, vec![local.value]);
                if let Some((image, block)) = local.stored_image {
                    assert_eq!(
                        lz4::block::decompress(&block, Some(image.len() as i32)).unwrap(),
                        image
                    );
                    hit_count += 1;
                }
            }
        }
        hit_count
    }

    pub fn check_values(&self, keys: &[Key], lsn: Lsn, values: Vec<Option<Bytes>>) {
        assert_eq!(values.len(), keys.len());
        for (&key, value) in keys.iter().zip(values) {
            assert_eq!(value, self.get_value(key, lsn), "{key:?} at {lsn}");
        }
    }

    /// Checks `keys` at the end of every `step`th record from `first_lsn` on, and of the last.
    pub async fn check_history(
        &self,
        branch: &Branch,
        keys: Range<u128>,
        first_lsn: Lsn,
        step: usize,
    ) {
        let lsns = self
            .records
            .iter()
            .rev()
            .map(|record| record.lsn)
            .step_by(step);
        for lsn in lsns.take_while(|&lsn| lsn >= first_lsn) {
            self.check_read(branch, keys.clone(), lsn).await;
        }
    }
}

pub fn create_small_options() -> StoreOptions {
    StoreOptions {
        has_inline_workers: false,
        write_buffer_size: ByteSize::kib(256),
        memtable_size: ByteSize::kib(16),
        memory_cache_size: ByteSize::kib(512),
        compaction_buffer_size: ByteSize::mib(1),
        prefetch_buffer_size: ByteSize::mib(2),
        disk_cache_size: Some(ByteSize::mib(16)),
        layer_spill_size: Some(ByteSize::mib(64)),
        layer_deletion_grace: Duration::ZERO,
        compaction_checkpoint_interval: Duration::from_secs(20),
        geometry: Geometry::SMALL,
    }
}

#[derive(Clone, Default)]
pub struct Bucket(Arc<InMemory>);

impl Bucket {
    pub fn create_client(&self) -> ObjectClient {
        ObjectClient::from_store(self.0.clone())
    }

    pub async fn list_objects(&self, prefix: &str) -> Vec<ObjectInfo> {
        self.create_client().list_objects(prefix).await.unwrap()
    }

    pub fn copy_objects(&self) -> Self {
        Self(Arc::new(self.0.fork()))
    }

    pub async fn flip_bit(&self, key: &str) {
        let client = self.create_client();
        let mut bytes = client
            .get_object(key)
            .await
            .unwrap()
            .unwrap()
            .bytes
            .to_vec();
        let index = bytes.len() / 2;
        bytes[index] ^= 1;
        client.put_object(key, bytes.into()).await.unwrap();
    }

    pub async fn sum_layer_bytes(&self) -> u64 {
        self.list_objects("layers")
            .await
            .iter()
            .map(|object| object.size)
            .sum()
    }

    /// Starts a node with empty caches.
    pub fn start_node(&self, assignment_generation: u32, options: StoreOptions) -> Node {
        let connection = Arc::new(FaultyStore::new(
            self.0.clone(),
            assignment_generation.into(),
        ));
        let directory = TempDir::new().unwrap();
        let objects = ObjectClient::from_store(connection.clone());
        Node {
            store: Store::new(objects, directory.path(), options).unwrap(),
            connection,
            assignment_generation,
            is_standby: false,
            delta_count_max: Arc::default(),
            key_hook: KeyHook::default(),
            directory,
        }
    }
}

pub struct Node {
    pub store: Store,
    pub connection: Arc<FaultyStore>,
    pub assignment_generation: u32,
    pub is_standby: bool,
    pub delta_count_max: Arc<AtomicUsize>,
    pub key_hook: KeyHook,
    directory: TempDir,
}

impl Node {
    /// Waits until no task of this node can reach the bucket. An upload can outlive its branch.
    pub async fn drain_requests(self) {
        let connection = Arc::downgrade(&self.connection);
        drop(self);
        wait_until("the node has no request", async || {
            connection.strong_count() == 0
        })
        .await;
    }

    /// Replaces the store with one on the same disk.
    pub fn restart_store(self, options: StoreOptions) -> Self {
        let objects = ObjectClient::from_store(self.connection.clone());
        let store = Store::new(objects, self.directory.path(), options).unwrap();
        Self { store, ..self }
    }

    pub fn list_cache_files(&self) -> Vec<std::path::PathBuf> {
        let entries = std::fs::read_dir(self.directory.path().join("cache")).unwrap();
        entries.map(|entry| entry.unwrap().path()).collect()
    }

    /// The file of materialized values has no name, so this finds the store's descriptor.
    pub fn open_value_file(&self) -> std::fs::File {
        let descriptors = std::fs::read_dir("/proc/self/fd").unwrap();
        let is_value_file = |path: &std::path::PathBuf| {
            std::fs::read_link(path).is_ok_and(|it| it.parent() == Some(self.directory.path()))
        };
        let path = descriptors.map(|it| it.unwrap().path()).find(is_value_file);
        let mut options = std::fs::File::options();
        options.read(true).write(true).open(path.unwrap()).unwrap()
    }

    pub fn open_root(&self) -> Branch {
        self.open_shard(0, ShardId::UNSHARDED, START_LSN, None)
    }

    pub fn open_child(&self, id: u64, start_lsn: Lsn, parent: &Branch) -> Branch {
        self.open_shard(id, ShardId::UNSHARDED, start_lsn, Some(parent.clone()))
    }

    pub fn open_shard(
        &self,
        id: u64,
        shard: ShardId,
        start_lsn: Lsn,
        parent: Option<Branch>,
    ) -> Branch {
        self.store
            .open_branch(self.describe_shard(id, shard, start_lsn, parent))
    }

    pub fn describe_shard(
        &self,
        id: u64,
        shard: ShardId,
        start_lsn: Lsn,
        parent: Option<Branch>,
    ) -> BranchOptions {
        let delta_count_max = self.delta_count_max.clone();
        BranchOptions {
            key: BranchKey {
                tenant: TenantId(1),
                branch: BranchId(id),
            },
            shard,
            start_lsn,
            parent,
            assignment_generation: self.assignment_generation,
            is_standby: self.is_standby,
            materializer: Arc::new(HashMaterializer {
                shard,
                delta_count_max,
                key_hook: self.key_hook.clone(),
            }),
        }
    }
}

pub async fn flush_and_compact(branch: &Branch) {
    branch.flush_memtables().await.unwrap();
    branch.wait_for_compaction().await.unwrap();
}

pub async fn wait_until(description: &str, mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(60), poll).await;
    result.unwrap_or_else(|_| panic!("timed out waiting until {description}"));
}

/// Waits until the bucket holds exactly the objects that `branches` name.
pub async fn wait_until_garbage_is_deleted(bucket: &Bucket, branches: &[&Branch]) {
    let mut expected_bytes = 0;
    for branch in branches {
        let report = branch.verify_runs().await.unwrap();
        assert_eq!(report.problems, [""; 0]);
        expected_bytes += report.byte_count;
    }
    let is_clean = async || bucket.sum_layer_bytes().await == expected_bytes;
    wait_until("only live layers remain", is_clean).await;
}
