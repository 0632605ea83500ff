//! A cut inside a statement with non-transactional effects shows the state before the statement.

use crate::harness::{Recording, Storage, SyntheticLog, TestBranch};
use bytes::{BufMut, Bytes};
use pg_wal::{NewRecord, ResourceManager, xlog_info};
use stock_postgres::StockPostgres;
use types::{FileId, Fork, LogPoint, Lsn, MajorVersion, RelationId, Slru, Timestamp};

const PG_DATABASE: FileId = FileId::Relation(
    RelationId {
        database: 0,
        file_number: 1262,
    },
    Fork::Main,
);

#[derive(Debug, PartialEq, Eq)]
struct DatabaseState {
    maps: Vec<(u32, Bytes)>,
    has_invalid_mark: bool,
}

async fn read_state(branch: &TestBranch, lsn: Lsn) -> DatabaseState {
    let databases = branch
        .get_reader()
        .read_boot_state(lsn)
        .await
        .unwrap()
        .databases;
    let page = branch.read_page(PG_DATABASE, 0, lsn).await;
    DatabaseState {
        maps: Vec::from_iter(
            databases
                .into_iter()
                .map(|files| (files.database, files.relation_map)),
        ),
        has_invalid_mark: page.as_chunks().0.contains(&(-2i32).to_le_bytes()),
    }
}

/// Starts a new writer at `cut`, as a compute does, and ends a transaction with each nearby ID.
async fn restart_at(storage: &Storage, parent: &TestBranch, cut: LogPoint) -> DatabaseState {
    let child = storage.open_child(parent, cut);
    let checkpoint = child
        .get_reader()
        .read_boot_state(cut.lsn)
        .await
        .unwrap()
        .checkpoint;
    let mut log = SyntheticLog::new(cut);
    log.append_record(&NewRecord {
        info: xlog_info::CHECKPOINT_SHUTDOWN,
        main_data: &checkpoint,
        ..NewRecord::default()
    });
    let next_xid = pg_wal::CheckPoint::decode(&checkpoint)
        .unwrap()
        .next_full_xid as u32;
    for xid in next_xid - 2..next_xid + 2 {
        log.append_commit(xid, Timestamp::now());
    }
    child.ingest_wal(log.take_wal()).await;
    read_state(&child, log.point.lsn).await
}

/// Returns the states before and after `statement`, which must change them only at its last commit.
async fn check_statement(settings: &str, setup: &str, statement: &str) -> [DatabaseState; 2] {
    let (mut start_lsn, mut end_lsn) = (Lsn::ZERO, Lsn::ZERO);
    let recording = Recording::new(StockPostgres::initialize(settings), |server| {
        server.run_sql(setup);
        start_lsn = server.get_insert_boundary();
        server.run_sql(statement);
        end_lsn = server.get_insert_boundary();
    });
    let storage = Storage::new(&recording.template);
    let branch = storage.open_root(recording.start, 1);
    branch.ingest_wal(recording.wal.clone()).await;
    let commit = branch
        .get_reader()
        .find_cut(Timestamp::MAX, end_lsn)
        .await
        .unwrap();
    let mut cuts = recording.list_points();
    cuts.retain(|point| (start_lsn..commit.lsn).contains(&point.lsn));
    let before = read_state(&branch, start_lsn).await;
    for cut in &cuts {
        assert_eq!(read_state(&branch, cut.lsn).await, before, "at {}", cut.lsn);
    }
    for cut in cuts.iter().rev().take(10) {
        assert_eq!(
            restart_at(&storage, &branch, *cut).await,
            before,
            "after {}",
            cut.lsn
        );
    }
    [before, read_state(&branch, commit.lsn).await]
}

#[tokio::test(flavor = "multi_thread")]
async fn drops_a_database_at_its_commit() {
    // Without an owner's dependency to delete, the mark precedes the transaction ID.
    let setups = [
        "CREATE DATABASE d; CHECKPOINT",
        "CREATE ROLE r; CREATE DATABASE d OWNER r",
    ];
    for (settings, setup) in [
        ("", setups[0]),
        ("", setups[1]),
        ("full_page_writes = on", setups[0]),
    ] {
        let [before, after] = check_statement(settings, setup, "DROP DATABASE d").await;
        assert_eq!((before.maps.len(), before.has_invalid_mark), (5, false));
        assert_eq!((after.maps.len(), after.has_invalid_mark), (4, true));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn creates_a_database_at_its_commit() {
    for strategy in ["WAL_LOG", "FILE_COPY"] {
        let statement = format!("CREATE DATABASE d STRATEGY {strategy}");
        let [before, after] = check_statement("", "CHECKPOINT", &statement).await;
        assert_eq!((before.maps.len(), after.maps.len()), (4, 5));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn remaps_a_catalog_at_its_commit() {
    let [before, after] = check_statement("", "CHECKPOINT", "VACUUM FULL pg_proc").await;
    assert_ne!(before.maps, after.maps);
}

/// The second map in the log contains both transactions' changes.
#[tokio::test(flavor = "multi_thread")]
async fn separates_concurrent_map_updates_and_keeps_an_aborted_one() {
    let template = StockPostgres::initialize("");
    let (storage, mut log) = (
        Storage::new(&template),
        SyntheticLog::new(template.read_log_end()),
    );
    let branch = storage.open_root(log.point, 1);
    let mut map = read_state(&branch, log.point.lsn).await.maps[0].1.to_vec();
    let original = [map[12], map[20]];
    for (xid, offset) in [(900, 12), (901, 20)] {
        map[offset] = 77;
        let mut main_data = Vec::new();
        [0, 1664, map.len() as u32]
            .into_iter()
            .for_each(|field| main_data.put_u32_le(field));
        main_data.extend(&map);
        log.append_record(&NewRecord {
            resource_manager: ResourceManager::RelationMap,
            xid,
            main_data: &main_data,
            ..NewRecord::default()
        });
    }
    let second_committed = log.append_commit(901, Timestamp::now());
    let first_aborted = log.append_record(&NewRecord {
        resource_manager: ResourceManager::Transaction,
        info: 0x20,
        xid: 900,
        main_data: &[0; 8],
        ..NewRecord::default()
    });
    branch.ingest_wal(log.take_wal()).await;
    for (point, expected) in [
        (second_committed, [original[0], 77]),
        (first_aborted, [77, 77]),
    ] {
        let map = &read_state(&branch, point.lsn).await.maps[0].1;
        assert_eq!([map[12], map[20]], expected);
    }
}

/// VACUUM ignores a database from its invalid mark on, and a cut before the commit revives it.
#[tokio::test(flavor = "multi_thread")]
async fn keeps_the_transaction_status_of_a_database_until_its_drop_commits() {
    let recording = Recording::new(StockPostgres::initialize(""), |server| {
        server.run_sql("CREATE DATABASE d; DROP DATABASE d");
    });
    let storage = Storage::new(&recording.template);
    let root = storage.open_root(recording.start, 1);
    root.ingest_wal(recording.wal.clone()).await;
    let points = recording.list_points();
    let commit = root
        .get_reader()
        .find_cut(Timestamp::MAX, points.last().unwrap().lsn);
    let commit_lsn = commit.await.unwrap().lsn;
    let cut = *points.iter().rfind(|point| point.lsn < commit_lsn).unwrap();
    let (branch, mut log) = (storage.open_child(&root, cut), SyntheticLog::new(cut));
    let read_oldest = async |lsn| {
        let state = branch.get_reader().read_boot_state(lsn).await.unwrap();
        let checkpoint = pg_wal::CheckPoint::decode(&state.checkpoint).unwrap();
        let page = branch
            .read_page(FileId::Slru(Slru::TransactionStatus), 0, lsn)
            .await;
        (
            (checkpoint.oldest_xid, checkpoint.oldest_multixact, page),
            checkpoint,
        )
    };
    let (expected, mut checkpoint) = read_oldest(cut.lsn).await;

    let (xid, multixact, page_number) = (3_000_000, 100_000, 91);
    (checkpoint.oldest_xid, checkpoint.next_full_xid) = (xid, xid.into());
    (checkpoint.oldest_multixact, checkpoint.next_multixact) = (multixact, multixact);
    let encode_words =
        |words: &[u32]| Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()));
    let truncation = match stock_postgres::get_version() {
        MajorVersion::V15 => encode_words(&[page_number, xid, 1]),
        MajorVersion::V18 => encode_words(&[page_number, 0, xid, 1]),
    };
    for (resource_manager, info, main_data) in [
        (
            ResourceManager::Clog,
            pg_abi::CLOG_TRUNCATE as u8,
            truncation,
        ),
        (
            ResourceManager::Multixact,
            pg_abi::XLOG_MULTIXACT_TRUNCATE_ID as u8,
            encode_words(&[1, 1, multixact, 0, 0]),
        ),
        (
            ResourceManager::Xlog,
            xlog_info::CHECKPOINT_ONLINE,
            checkpoint.encode().to_vec(),
        ),
        (
            ResourceManager::Xlog,
            xlog_info::CHECKPOINT_SHUTDOWN,
            checkpoint.encode().to_vec(),
        ),
    ] {
        let point = log.append_record(&NewRecord {
            resource_manager,
            info,
            main_data: &main_data,
            ..NewRecord::default()
        });
        branch.ingest_wal(log.take_wal()).await;
        assert!(
            read_oldest(point.lsn).await.0 == expected,
            "after {resource_manager:?} {info}"
        );
    }
}
