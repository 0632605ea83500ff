//! What a replica learns about running transactions, from the keys of format versions 3 and 4.

use crate::harness::{Storage, SyntheticLog, TestBranch};
use pg_ingest::BranchReader;
use pg_wal::{CheckPoint, NewRecord, ResourceManager, layout, xlog_info};
use stock_postgres::StockPostgres;
use types::boot::{RunningState, RunningStateReply};
use types::{ClusterFormat, FIRST_NORMAL_XID, FormatVersion, Key, Lsn, Timestamp};

const DATABASE: u32 = 5;

pub fn encode_words(words: impl IntoIterator<Item = u32>) -> Vec<u8> {
    words.into_iter().flat_map(u32::to_le_bytes).collect()
}

/// The checkpoint has the other counters of the boot state at `ingested_lsn`.
pub async fn append_shutdown(
    log: &mut SyntheticLog,
    reader: &BranchReader,
    ingested_lsn: Lsn,
    next_full_xid: u64,
) {
    let state = reader.read_boot_state(ingested_lsn).await.unwrap();
    let checkpoint = CheckPoint {
        redo_lsn: layout::get_record_start(log.point.lsn),
        next_full_xid,
        ..CheckPoint::decode(&state.checkpoint).unwrap()
    };
    log.append_record(&NewRecord {
        info: xlog_info::CHECKPOINT_SHUTDOWN,
        main_data: &checkpoint.encode(),
        ..NewRecord::default()
    });
}

pub fn append_lock(log: &mut SyntheticLog, xid: u32, relation: u32) {
    log.append_record(&NewRecord {
        resource_manager: ResourceManager::Standby,
        info: pg_abi::XLOG_STANDBY_LOCK as u8,
        xid,
        main_data: &encode_words([1, xid, DATABASE, relation]),
        ..NewRecord::default()
    });
}

/// The header has no transaction ID, as when PostgreSQL assigns one to an enclosing savepoint.
pub fn append_assignment(log: &mut SyntheticLog, top_xid: u32, xids: &[u32]) {
    log.append_record(&NewRecord {
        resource_manager: ResourceManager::Transaction,
        info: pg_abi::XLOG_XACT_ASSIGNMENT as u8,
        main_data: &encode_words([&[top_xid, xids.len() as u32], xids].concat()),
        ..NewRecord::default()
    });
}

/// The record is overflowed, so it lists only the top-level transaction `oldest_xid`.
fn append_running_transactions(log: &mut SyntheticLog, oldest_xid: u32, next_xid: u32) {
    log.append_record(&NewRecord {
        resource_manager: ResourceManager::Standby,
        info: pg_abi::XLOG_RUNNING_XACTS as u8,
        main_data: &encode_words([1, 0, 1, next_xid, oldest_xid, 0, oldest_xid]),
        ..NewRecord::default()
    });
}

/// Zeroes page 0 of `pg_xact`. A page number has 8 bytes in PostgreSQL 18.
pub fn append_first_status_page(log: &mut SyntheticLog) {
    let is_wide = stock_postgres::get_version() == pg_abi::MajorVersion::V18;
    log.append_record(&NewRecord {
        resource_manager: ResourceManager::Clog,
        info: pg_abi::CLOG_ZEROPAGE as u8,
        main_data: &[0; 8][..if is_wide { 8 } else { 4 }],
        ..NewRecord::default()
    });
}

async fn ingest_and_read_state(branch: &TestBranch, log: &mut SyntheticLog) -> RunningState {
    branch.ingest_wal(log.take_wal()).await;
    branch.flush_layers().await;
    match branch.get_reader().read_running_state(log.point.lsn).await {
        Ok(RunningStateReply::Known(state)) => state,
        other => panic!("{other:?}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn locks_and_assignments_survive_the_upgrade_and_the_wraparound() {
    let template = StockPostgres::initialize("");
    let (mut storage, start) = (Storage::new(&template), template.read_log_end());
    storage.format = ClusterFormat::new(FormatVersion::V3);
    let (branch, mut log) = (storage.open_root(start, 1), SyntheticLog::new(start));
    let top_xid = u32::MAX - 300;
    append_shutdown(&mut log, branch.get_reader(), start.lsn, top_xid.into()).await;
    append_lock(&mut log, top_xid, 1);
    // The template has statuses there.
    append_first_status_page(&mut log);
    let mut expected = RunningState {
        xids: vec![top_xid],
        assignments: vec![(top_xid, Vec::new())],
        locks: vec![[top_xid, DATABASE, 1]],
    };
    // Every hundredth ID is a subtransaction, and the others commit.
    for xid in (top_xid + 1..=u32::MAX).chain(FIRST_NORMAL_XID..=400) {
        if xid == top_xid + 150 {
            assert_eq!(ingest_and_read_state(&branch, &mut log).await, expected);
            storage.format.raise_version(FormatVersion::V4);
        }
        append_lock(&mut log, xid, 2);
        if xid % 100 != 0 {
            log.append_commit(xid, Timestamp::now());
            continue;
        }
        append_assignment(&mut log, top_xid, &[xid]);
        append_running_transactions(&mut log, top_xid, xid + 1);
        expected.assignments[0].1.push(xid);
        expected.locks.push([xid, DATABASE, 2]);
        expected.locks.sort_unstable();
    }
    assert_eq!(ingest_and_read_state(&branch, &mut log).await, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn buckets_of_ended_transactions_and_of_earlier_writers_are_not_read() {
    let template = StockPostgres::initialize("");
    let (storage, start) = (Storage::new(&template), template.read_log_end());
    let (branch, mut log) = (storage.open_root(start, 1), SyntheticLog::new(start));
    let reader = branch.get_reader();
    append_shutdown(&mut log, reader, start.lsn, 1024).await;
    append_assignment(&mut log, 1024, &[1025]);
    ingest_and_read_state(&branch, &mut log).await;

    // The next writer gives both IDs to top-level transactions.
    append_shutdown(&mut log, reader, start.lsn, 1024).await;
    let shutdown_lsn = log.point.last_record_lsn;
    append_lock(&mut log, 1025, 1);
    let expected = RunningState {
        xids: vec![1024, 1025],
        assignments: Vec::new(),
        locks: vec![[1025, DATABASE, 1]],
    };
    assert_eq!(ingest_and_read_state(&branch, &mut log).await, expected);

    append_lock(&mut log, 1100, 1);
    append_running_transactions(&mut log, 1100, 1101);
    let state = ingest_and_read_state(&branch, &mut log).await;
    assert_eq!(state.locks, [[1100, DATABASE, 1]]);
    let keys = [16, 17].map(|index| Key(9 << 120 | u128::from(shutdown_lsn.0) << 56 | index));
    let values = branch.shards[0].0.read_values(&keys, log.point.lsn).await;
    let expected = [None, Some(encode_words([1100, DATABASE, 1]).into())];
    assert_eq!(values.unwrap(), expected);
}
