//! Ten times the records of any kind cost about ten times the stored bytes and the work.

use crate::harness::{Storage, SyntheticLog, TENANT, load_template};
use crate::running_state::{append_assignment, append_lock, append_shutdown, encode_words};
use bytes::Bytes;
use layers::{BranchOptions, Delta, Materializer};
use pg_ingest::{BranchReader, Ingester, PostgresMaterializer};
use pg_wal::{BlockReference, DEFAULT_TABLESPACE, NewRecord, ResourceManager, xlog_info};
use provenance::{Effects, FullRecord, Run, Session};
use slots::{Change, Slot, SlotChange, SlotRecord};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use stock_postgres::StockPostgres;
use types::{
    BranchId, BranchKey, ClusterFormat, Fork, FormatVersion, Key, Lsn, RelationId, ShardId,
    Timestamp,
};

/// The steps of a workload between two flushes.
const STEP_COUNT: u32 = 3000;
const DATABASE: u32 = 5;
const FIRST_XID: u32 = 1000;
const TIME: Timestamp = Timestamp(4_000_000_000_000_000);

/// Appends the records of the step with the given index.
type Workload = fn(&mut SyntheticLog, u32);

/// Counts the bytes that materialization reads and writes.
struct CountingMaterializer(PostgresMaterializer, AtomicU64);

impl Materializer for CountingMaterializer {
    fn materialize(
        &self,
        key: Key,
        base: Option<&[u8]>,
        deltas: &[Delta<'_>],
    ) -> anyhow::Result<Bytes> {
        let image = self.0.materialize(key, base, deltas).unwrap();
        let delta_bytes: usize = deltas.iter().map(|delta| delta.value.len()).sum();
        let byte_count = base.map_or(0, <[u8]>::len) + delta_bytes + image.len();
        self.1.fetch_add(byte_count as u64, Ordering::Relaxed);
        Ok(image)
    }

    fn read_template(&self, key: Key) -> Option<Bytes> {
        self.0.read_template(key)
    }

    fn overlaps_template(&self, keys: RangeInclusive<Key>) -> bool {
        self.0.overlaps_template(keys)
    }

    fn is_page(&self, key: Key) -> bool {
        self.0.is_page(key)
    }
}

#[derive(Clone, Copy, Debug)]
struct Cost {
    stored_bytes: u64,
    /// The log, and what was materialized.
    processed_bytes: u64,
    checkpoint_bytes: usize,
}

/// Returns the cost so far after each of `flush_count` times [`STEP_COUNT`] steps.
async fn measure_costs(
    server: &StockPostgres,
    version: FormatVersion,
    workload: Workload,
    flush_count: u32,
) -> Vec<Cost> {
    let (storage, start, shard) = (
        Storage::new(server),
        server.read_log_end(),
        ShardId::UNSHARDED,
    );
    let template = load_template(server);
    let materializer = PostgresMaterializer {
        template: template.clone(),
        shard,
    };
    let materializer = Arc::new(CountingMaterializer(materializer, AtomicU64::new(0)));
    let layers = storage.store.open_branch(BranchOptions {
        key: BranchKey {
            tenant: TENANT,
            branch: BranchId(0),
        },
        shard,
        start_lsn: start.lsn,
        parent: None,
        assignment_generation: 1,
        is_standby: false,
        materializer: materializer.clone(),
    });
    let format = ClusterFormat::new(version);
    let reader = BranchReader::new(layers.clone(), template, shard, start, format);
    let (mut log, mut costs) = (SyntheticLog::new(start), Vec::new());
    append_shutdown(&mut log, &reader, start.lsn, FIRST_XID.into()).await;
    let mut ingester = Ingester::open(Arc::new(reader)).await.unwrap();
    for flush_index in 0..flush_count {
        (0..STEP_COUNT).for_each(|index| workload(&mut log, flush_index * STEP_COUNT + index));
        ingester = ingester.ingest_wal(log.take_wal()).await.unwrap();
        layers.flush_memtables().await.unwrap();
        layers.wait_for_compaction().await.unwrap();
        let log_bytes = log.point.lsn.bytes_since(start.lsn);
        costs.push(Cost {
            stored_bytes: layers.get_statistics().history_bytes,
            processed_bytes: log_bytes + materializer.1.load(Ordering::Relaxed),
            checkpoint_bytes: layers.get_checkpoint().await.unwrap().state.unwrap().len(),
        });
    }
    costs
}

/// A quadratic cost gives a ratio of about 100. Version 3 has the keys of an unfinished upgrade.
async fn check_linear_cost(workload: Workload) {
    let server = StockPostgres::initialize("");
    for version in [FormatVersion::V3, FormatVersion::V4] {
        let costs = measure_costs(&server, version, workload, 10).await;
        let (single, tenfold) = (costs[0], costs[9]);
        println!("version {version}: {single:?}, then {tenfold:?}");
        assert!(tenfold.stored_bytes < 20 * single.stored_bytes);
        assert!(tenfold.processed_bytes < 20 * single.processed_bytes);
    }
}

fn append_insert(log: &mut SyntheticLog, xid: u32, file_number: u32) {
    let block = BlockReference {
        id: 0,
        tablespace: DEFAULT_TABLESPACE,
        relation: RelationId {
            database: DATABASE,
            file_number,
        },
        fork: Fork::Main,
        block_number: 0,
        will_initialize: true,
        image: None,
        data: &[0, 0, 0, 0, 24, 0],
    };
    log.append_record(&NewRecord {
        resource_manager: ResourceManager::Heap,
        info: (pg_abi::XLOG_HEAP_INSERT | pg_abi::XLOG_HEAP_INIT_PAGE) as u8,
        xid,
        blocks: &[block],
        main_data: &[1, 0, 0],
    });
}

/// Commits a write and an invalidation of the table `oid`, which the history lists as its change.
pub fn append_table_change(log: &mut SyntheticLog, xid: u32, oid: u32, time: Timestamp) {
    append_insert(log, xid, 20_000);
    let flags = pg_abi::XACT_XINFO_HAS_DBINFO | pg_abi::XACT_XINFO_HAS_INVALS;
    let kind = u32::from(pg_abi::SHAREDINVALRELCACHE_ID as u8);
    let sections = [flags, DATABASE, DEFAULT_TABLESPACE, 1];
    let invalidation = [kind, DATABASE, oid, 0];
    let time = time.to_postgres().to_le_bytes().to_vec();
    log.append_record(&NewRecord {
        resource_manager: ResourceManager::Transaction,
        info: pg_abi::XLOG_XACT_HAS_INFO as u8,
        xid,
        main_data: &[time, encode_words([sections, invalidation].concat())].concat(),
        ..NewRecord::default()
    });
}

fn append_action_commit(log: &mut SyntheticLog, index: u32, session_count: u32, is_change: bool) {
    let record = FullRecord {
        session: Session {
            id: u64::from(index % session_count).wrapping_mul(0x9e37_79b9_7f4a_7c15),
            role: "owner".into(),
            ..Session::default()
        },
        run: Run {
            index: 0,
            start_time: TIME.0,
        },
        commit_index: (index / session_count).into(),
        previous_commit_lsn: Some(log.point.lsn.0),
        start_time: TIME.0 + i64::from(index),
        is_in_action: true,
        effects: Effects {
            has_bookkeeping_write: is_change,
            ..Effects::default()
        },
        ..FullRecord::default()
    };
    log.append_record(&NewRecord {
        info: xlog_info::NOOP,
        xid: FIRST_XID + index,
        main_data: &record.encode(),
        ..NewRecord::default()
    });
    log.append_commit(FIRST_XID + index, TIME);
}

#[tokio::test(flavor = "multi_thread")]
async fn locks_have_a_linear_cost() {
    check_linear_cost(|log, index| {
        for relation in 20_000..20_004 {
            append_lock(log, FIRST_XID + index, relation);
        }
        log.append_commit(FIRST_XID + index, TIME);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn subtransaction_assignments_have_a_linear_cost() {
    check_linear_cost(|log, index| {
        let xids = (1..=16).map(|offset| FIRST_XID + 16 * index + offset);
        append_assignment(log, FIRST_XID, &Vec::from_iter(xids));
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commits_after_ddl_have_a_linear_cost() {
    check_linear_cost(|log, index| append_action_commit(log, index, 64, index < 64)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_of_long_runs_have_a_linear_cost() {
    check_linear_cost(|log, index| append_action_commit(log, index, 64, true)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn runs_of_one_commit_have_a_linear_cost() {
    check_linear_cost(|log, index| append_action_commit(log, index, u32::MAX, true)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rewrite_mappings_and_confirmations_have_a_linear_cost() {
    check_linear_cost(|log, index| {
        let header = [FIRST_XID + index, DATABASE, 1259, 0, 0, 0, 1, 0, 2000, 0];
        let mapping = (0..9).map(|word| (9 * index + word).wrapping_mul(0x9e37_79b1));
        log.append_record(&NewRecord {
            resource_manager: ResourceManager::Heap2,
            info: pg_abi::XLOG_HEAP2_REWRITE as u8,
            xid: FIRST_XID,
            main_data: &encode_words(header.into_iter().chain(mapping)),
            ..NewRecord::default()
        });
        if index % 16 != 0 {
            return;
        }
        let slot = Slot {
            restart_lsn: Lsn(1000),
            confirmed_lsn: log.point.lsn,
            ..Slot::default()
        };
        let change = Change::Slots(SlotRecord {
            branch: BranchId(0),
            retained_lsn: log.point.lsn,
            changes: vec![SlotChange {
                name: "lagging".into(),
                slot: Some(slot),
            }],
        });
        log.append_record(&NewRecord {
            info: xlog_info::NOOP,
            main_data: &[vec![pg_wal::SLOT_RECORD_MARKER], change.encode()].concat(),
            ..NewRecord::default()
        });
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn relations_of_one_directory_bucket_have_a_linear_cost() {
    check_linear_cost(|log, index| {
        // The bucket depends only on bits 0 to 21 of the database, rotated by 16, and of the file number.
        let (database, file_number) = (DATABASE + ((index / 1024) << 6), (index % 1024) << 22 | 1);
        log.append_record(&NewRecord {
            resource_manager: ResourceManager::Storage,
            info: pg_abi::XLOG_SMGR_CREATE as u8,
            xid: FIRST_XID,
            main_data: &encode_words([DEFAULT_TABLESPACE, database, file_number, 0]),
            ..NewRecord::default()
        });
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn schema_changes_of_one_second_have_a_linear_cost() {
    check_linear_cost(|log, index| {
        append_table_change(log, FIRST_XID + index, 20_000 + index, TIME);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn subtransactions_with_catalog_changes_leave_the_checkpoint_bounded() {
    let workload: Workload = |log, index| {
        let xids = [1, 2].map(|offset| FIRST_XID + 2 * index + offset);
        for xid in xids {
            append_insert(log, xid, pg_abi::ProcedureRelationId);
        }
        append_assignment(log, FIRST_XID, &xids);
    };
    let server = StockPostgres::initialize("");
    let costs = measure_costs(&server, FormatVersion::V4, workload, 6).await;
    let sizes = Vec::from_iter(costs.iter().map(|cost| cost.checkpoint_bytes));
    assert!(sizes[0] < sizes[2] && sizes[2] == sizes[5], "{sizes:?}");
}
