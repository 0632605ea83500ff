//! A shard derives the same versions from its filtered batches as from the WAL.

use crate::harness::{Recording, Storage, SyntheticLog, load_template};
use layers::StoreOptions;
use object_client::ObjectClient;
use pg_filter::{KnownForkSizes, LogInput, RecordBatch, continue_split, split_wal};
use pg_ingest::{Error, Ingester};
use pg_wal::{Decoder, NewRecord, ResourceManager};
use std::ops::RangeInclusive;
use stock_postgres::StockPostgres;

const SHARD_COUNT: u8 = 4;

/// Each rewrite gives `pg_class` another file number, and so moves it between the shards.
const WORKLOAD: &str = "
    VACUUM FULL pg_class;
    CREATE TABLE items (id serial PRIMARY KEY, value int);
    CREATE INDEX ON items (value);
    CREATE TEMPORARY TABLE scratch (id int);
    INSERT INTO items (value) SELECT generate_series(1, 5000);
    VACUUM items;
    UPDATE items SET value = -value WHERE id % 7 = 0;
    BEGIN; SAVEPOINT first; DELETE FROM items WHERE id < 100; ROLLBACK TO first; COMMIT;
    DELETE FROM items WHERE id > 1000 OR value < 0;
    VACUUM items;
    INSERT INTO items (value) SELECT generate_series(1, 3000);
    ALTER TABLE items ALTER value TYPE bigint;
    DROP TABLE items, scratch;";

#[tokio::test(flavor = "multi_thread")]
async fn filtered_batches_yield_identical_layers_and_a_gap_is_an_error() {
    let recording = Recording::new(StockPostgres::initialize(""), |server| {
        // A copy ends a run. The compression of a small next run would depend on the timing of that upload.
        server.run_sql("CREATE DATABASE copy STRATEGY FILE_COPY");
        server.run_sql(&WORKLOAD.repeat(4));
        server.run_sql("DROP DATABASE copy");
    });
    let split = split_wal(recording.start.lsn, &recording.wal, SHARD_COUNT).unwrap();
    let sent_bytes: usize = split
        .iter()
        .flatten()
        .map(|batch| batch.entries.len())
        .sum();
    assert!(sent_bytes < recording.wal.len() / 2, "{sent_bytes} bytes");
    check_shards(&recording, split).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn short_splits_pass_fork_sizes_on_and_yield_identical_layers() {
    let recording = Recording::new(StockPostgres::initialize(""), |server| {
        server.run_sql(&WORKLOAD.repeat(2));
    });
    let mut lsns = Vec::from_iter(recording.list_points().iter().map(|it| it.lsn).step_by(40));
    lsns.insert(0, recording.start.lsn);
    lsns.dedup();
    let count_bytes = |split: &[Vec<RecordBatch>]| -> u32 {
        split
            .iter()
            .flatten()
            .map(|it| it.uncompressed_length)
            .sum()
    };
    let (mut split, mut sizes) = (
        vec![Vec::new(); SHARD_COUNT.into()],
        KnownForkSizes::default(),
    );
    let mut stateless_bytes = 0;
    for &[start_lsn, end_lsn] in lsns.array_windows() {
        let (wal, added) = (recording.get_wal(start_lsn..end_lsn), &mut Vec::new());
        stateless_bytes += count_bytes(&split_wal(start_lsn, &wal, SHARD_COUNT).unwrap());
        (*added, sizes) = continue_split(start_lsn, &wal, SHARD_COUNT, sizes).unwrap();
        for (batches, added) in split.iter_mut().zip(added) {
            batches.append(added);
        }
    }
    assert!(count_bytes(&split) < stateless_bytes);
    check_shards(&recording, split).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn flood_of_aborts_costs_other_shards_little_and_still_ends_deferred_effects() {
    const ABORT_COUNT: u32 = 20_000;
    let mut recording = Recording::new(StockPostgres::initialize(""), |server| {
        server.run_sql(&format!(
            "CREATE TABLE items (id int);
            DO $$ BEGIN FOR id IN 1..{ABORT_COUNT} LOOP BEGIN
                INSERT INTO items VALUES (id);
                IF id % 10 = 0 THEN BEGIN INSERT INTO items VALUES (0); EXCEPTION WHEN others THEN END; END IF;
                RAISE 'rollback';
            EXCEPTION WHEN others THEN END; END LOOP; END $$;
            CREATE DATABASE copy; DROP DATABASE copy;"
        ));
    });
    // The log after DROP DATABASE's own record is replaced, so that its transaction aborts.
    let mut decoder = Decoder::new(recording.start.lsn, &recording.wal);
    let (mut drop_record, mut relation_map) = (None, Vec::new());
    while let Some(record) = decoder.decode_next().unwrap() {
        match record.resource_manager {
            ResourceManager::Database => drop_record = Some((record.end_lsn, record.xid)),
            ResourceManager::RelationMap => relation_map = record.main_data.to_vec(),
            _ => {}
        }
    }
    let (drop_lsn, drop_xid) = drop_record.unwrap();
    let mut points = recording.list_points().into_iter();
    let drop_point = points.find(|it| it.lsn == drop_lsn).unwrap();
    let prefix = recording.get_wal(recording.start.lsn..drop_lsn);
    let append_aborts = |log: &mut SyntheticLog, xids: RangeInclusive<u32>| {
        for xid in xids {
            log.append_record(&NewRecord {
                resource_manager: ResourceManager::Transaction,
                info: pg_abi::XLOG_XACT_ABORT as u8,
                xid,
                main_data: &[0; 8],
                ..NewRecord::default()
            });
        }
    };

    // If only older transactions abort before it, the splitter omits its abort.
    let mut log = SyntheticLog::new(drop_point);
    append_aborts(&mut log, drop_xid - 1000..=drop_xid);
    let wal = [prefix.clone(), log.take_wal()].concat();
    let batches = split_wal(recording.start.lsn, &wal, SHARD_COUNT)
        .unwrap()
        .remove(1);
    let branch = Storage::new(&recording.template).open_root(recording.start, SHARD_COUNT);
    let ingester = Ingester::open(branch.shards[1].1.clone()).await.unwrap();
    let result = ingester
        .ingest_chunks(batches.into_iter().map(LogInput::Records))
        .await;
    let error = result.err().unwrap().to_string();
    assert!(
        error.contains(&format!("abort of transaction {drop_xid}")),
        "{error}"
    );

    // A second transaction defers an effect in the middle of the flood.
    let (mut log, map_xid) = (SyntheticLog::new(drop_point), drop_xid + 1000);
    append_aborts(&mut log, drop_xid + 1..=map_xid - 1);
    log.append_record(&NewRecord {
        resource_manager: ResourceManager::RelationMap,
        xid: map_xid,
        main_data: &relation_map,
        ..NewRecord::default()
    });
    append_aborts(&mut log, map_xid..=map_xid + 1000);
    append_aborts(&mut log, drop_xid..=drop_xid);
    recording.wal = [prefix, log.take_wal()].concat().into();
    let split = split_wal(recording.start.lsn, &recording.wal, SHARD_COUNT).unwrap();
    // Neither shard 0 nor the table's shard is the smallest. An abort record has 34 bytes.
    let first_batches = split.iter().map(|batches| &batches[0]);
    let smallest = first_batches
        .min_by_key(|it| it.uncompressed_length)
        .unwrap();
    let wal_bytes = smallest.end_lsn.bytes_since(smallest.start_lsn);
    let batch_bytes = u64::from(smallest.uncompressed_length);
    assert!(
        batch_bytes < wal_bytes / 40,
        "{batch_bytes} of {wal_bytes} bytes"
    );
    check_shards(&recording, split).await;
}

/// Each shard must store the same objects from its batches as from the WAL, and refuse a gap.
async fn check_shards(recording: &Recording, split: Vec<Vec<RecordBatch>>) {
    let template = load_template(&recording.template);
    for (index, batches) in split.into_iter().enumerate() {
        let ingest_inputs = async |inputs: Vec<LogInput>| {
            // A memtable's images depend on timing.
            let mut options = StoreOptions::default();
            (
                options.geometry.chain_deltas_max,
                options.geometry.chain_bytes_max,
            ) = (1 << 24, 1 << 24);
            let objects = ObjectClient::in_memory();
            let storage = Storage::open(objects.clone(), template.clone(), options);
            let (layers, reader) = storage
                .open_root(recording.start, SHARD_COUNT)
                .shards
                .remove(index);
            Ingester::open(reader)
                .await?
                .ingest_chunks(inputs.into_iter())
                .await?;
            layers.flush_memtables().await?;
            let mut contents = Vec::new();
            for object in objects.list_objects("layers").await.unwrap() {
                contents.push(
                    objects
                        .get_object(&object.key)
                        .await
                        .unwrap()
                        .unwrap()
                        .bytes,
                );
            }
            contents.sort();
            Ok::<_, Error>(contents)
        };
        let wal = batches
            .iter()
            .map(|it| LogInput::Wal(recording.get_wal(it.start_lsn..it.end_lsn)));
        let expected = ingest_inputs(wal.collect()).await.unwrap();
        let mut inputs = Vec::from_iter(batches.into_iter().map(LogInput::Records));
        let actual = ingest_inputs(inputs.clone()).await.unwrap();
        assert!(!actual.is_empty() && actual == expected, "shard {index}");
        inputs.remove(1);
        let error = ingest_inputs(inputs).await.unwrap_err();
        assert!(error.to_string().contains("it starts at"), "{error}");
    }
}
