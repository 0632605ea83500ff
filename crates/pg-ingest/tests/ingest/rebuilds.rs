//! Rebuilds of a run that spans the horizon, in other batches than those of the first ingest.

use crate::harness::{Storage, SyntheticLog, TestShard, load_template};
use bytes::Bytes;
use layers::{Geometry, RunId, StoreOptions};
use object_client::ObjectClient;
use pg_ingest::{Ingester, RebuildIngester, TemplateState};
use std::{sync::Arc, time::Duration};
use stock_postgres::StockPostgres;
use types::{LogPoint, Timestamp};

const COMMIT_COUNT: usize = 3000;
const HORIZON_INDEX: usize = 2700;
const SMALL_BATCH_COMMIT_COUNT: usize = 7;
const PIN_INDEX: usize = 100;

struct Fixture {
    objects: ObjectClient,
    template: Arc<TemplateState>,
    wal: Bytes,
    /// The branch's start, and then the end of each commit.
    points: Vec<LogPoint>,
}

impl Fixture {
    /// Stores one run. The log above the horizon is longer than two chunks of the record index.
    /// The run's first object holds only old chunks, which a summary at the horizon does not read.
    async fn create(split_index: usize) -> Self {
        let server = StockPostgres::initialize("");
        let mut log = SyntheticLog::new(server.read_log_end());
        let mut points = vec![log.point];
        for index in 0..COMMIT_COUNT {
            log.append_padding(2000);
            let time = Timestamp(1_800_000_000_000_000 + index as i64);
            points.push(log.append_commit(1000 + index as u32, time));
        }
        let fixture = Self {
            objects: ObjectClient::in_memory(),
            template: load_template(&server),
            wal: log.take_wal(),
            points,
        };
        let (_storage, (layers, reader)) = fixture.open_shard();
        let batches = fixture
            .iter_batches(split_index)
            .map(pg_filter::LogInput::Wal);
        let ingester = Ingester::open(reader).await.unwrap();
        ingester.ingest_chunks(batches).await.unwrap();
        layers.flush_memtables().await.unwrap();
        fixture
    }

    /// Opens the branch with empty caches. It deletes no object during the test.
    fn open_shard(&self) -> (Storage, TestShard) {
        let options = StoreOptions {
            layer_deletion_grace: Duration::from_secs(3600),
            geometry: Geometry {
                object_bytes: 1024,
                block_bytes: 256,
                ..Geometry::default()
            },
            ..StoreOptions::default()
        };
        let storage = Storage::open(self.objects.clone(), self.template.clone(), options);
        let shard = storage.open_root(self.points[0], 1).shards.remove(0);
        (storage, shard)
    }

    /// Yields the commits below `split_index` in small batches, and the others in one.
    fn iter_batches(&self, split_index: usize) -> impl Iterator<Item = Bytes> {
        let (mut wal, mut lsn) = (self.wal.clone(), self.points[0].lsn);
        let end_indexes = (0..split_index)
            .step_by(SMALL_BATCH_COMMIT_COUNT)
            .chain([split_index, COMMIT_COUNT]);
        end_indexes.map(move |index| {
            let start_lsn = std::mem::replace(&mut lsn, self.points[index].lsn);
            wal.split_to(lsn.bytes_since(start_lsn) as usize)
        })
    }

    async fn read_objects(&self, prefix: &str) -> Vec<(String, Bytes)> {
        let mut objects = Vec::new();
        for entry in self.objects.list_objects(prefix).await.unwrap() {
            let object = self.objects.get_object(&entry.key).await.unwrap().unwrap();
            objects.push((entry.key, object.bytes));
        }
        objects
    }

    async fn write_objects(&self, objects: &[(String, Bytes)]) {
        for (key, bytes) in objects {
            self.objects.put_object(key, bytes.clone()).await.unwrap();
        }
    }

    /// Returns the runs that are then damaged.
    async fn delete_objects(&self, objects: &[(String, Bytes)]) -> Vec<RunId> {
        for (key, _) in objects {
            self.objects.delete_object(key).await.unwrap();
        }
        let (_storage, (layers, _)) = self.open_shard();
        layers.verify_runs().await.unwrap().damaged_runs
    }

    async fn collect_garbage(&self, (layers, _): &TestShard) -> layers::Result<()> {
        let (horizon, pin) = (self.points[HORIZON_INDEX].lsn, self.points[PIN_INDEX].lsn);
        layers.collect_garbage(horizon, &[pin]).await
    }

    async fn ingest_again(
        &self,
        (layers, reader): &TestShard,
        run: RunId,
        split_index: usize,
    ) -> RebuildIngester {
        let rebuild = layers.begin_rebuild(run).await.unwrap().unwrap();
        let mut ingester = RebuildIngester::open(reader, rebuild).await.unwrap();
        for wal in self.iter_batches(split_index) {
            ingester = ingester.ingest_wal(&wal).await.unwrap();
        }
        ingester
    }

    async fn check_retained_commits(&self) {
        let (_storage, (_, reader)) = self.open_shard();
        let (pin, end_lsn) = (self.points[PIN_INDEX], self.points[COMMIT_COUNT].lsn);
        assert_eq!(reader.find_boundary(pin.lsn).await.unwrap(), pin);
        for &expected in &self.points[HORIZON_INDEX..] {
            let cut = reader.find_cut(expected.max_commit_time, end_lsn).await;
            assert_eq!(cut.unwrap(), expected);
            let boot_state = reader.read_boot_state(expected.lsn).await.unwrap();
            assert_eq!(boot_state.last_record_lsn, expected.last_record_lsn);
        }
        assert_eq!(Ingester::open(reader).await.unwrap().get_lsn(), end_lsn);
    }
}

#[tokio::test]
async fn retained_commits_stay_restorable_if_the_horizon_advances_during_a_rebuild() {
    let fixture = Fixture::create(COMMIT_COUNT).await;
    let objects = fixture.read_objects("layers").await;
    let runs = fixture.delete_objects(&objects[..1]).await;
    let (_storage, shard) = fixture.open_shard();
    let ingester = fixture.ingest_again(&shard, runs[0], 0).await;
    let collection = fixture.collect_garbage(&shard);
    let _ = tokio::time::timeout(Duration::from_millis(200), collection).await;
    ingester.finish_rebuild().await.unwrap();
    fixture.collect_garbage(&shard).await.unwrap();
    fixture.check_retained_commits().await;
}

#[tokio::test]
async fn retained_commits_stay_restorable_if_a_summary_is_recomputed_from_a_rebuilt_run() {
    let fixture = Fixture::create(HORIZON_INDEX - 1).await;
    // The collection writes its summary, and then fails to thin the epoch below it.
    let first_object = &fixture.read_objects("layers").await[..1];
    fixture.delete_objects(first_object).await;
    let (_storage, shard) = fixture.open_shard();
    fixture.collect_garbage(&shard).await.unwrap_err();
    shard.0.close().await;
    fixture.write_objects(first_object).await;
    let objects = fixture.read_objects("layers").await;
    let (_storage, shard) = fixture.open_shard();
    // Copies the versions above the horizon to a new run, which stays intact.
    shard.0.wait_for_compaction().await.unwrap();
    let [summary, run] = fixture.delete_objects(&objects).await.try_into().unwrap();
    let ingester = fixture.ingest_again(&shard, run, COMMIT_COUNT).await;
    ingester.finish_rebuild().await.unwrap();
    assert!(shard.0.begin_rebuild(summary).await.unwrap().is_none());
    fixture.check_retained_commits().await;
}
