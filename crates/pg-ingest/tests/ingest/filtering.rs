//! A shard derives the same versions from its filtered batches as from the WAL.

use crate::harness::{Recording, Storage, load_template};
use layers::StoreOptions;
use object_client::ObjectClient;
use pg_filter::{LogInput, split_wal};
use pg_ingest::{Error, Ingester};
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
        server.run_sql(&WORKLOAD.repeat(4));
        server.run_sql("CREATE DATABASE copy STRATEGY FILE_COPY; DROP DATABASE copy;");
    });
    let template = load_template(&recording.template);
    let split = split_wal(recording.start.lsn, &recording.wal, SHARD_COUNT).unwrap();
    let sent_bytes: usize = split
        .iter()
        .flatten()
        .map(|batch| batch.entries.len())
        .sum();
    assert!(sent_bytes < recording.wal.len() / 2, "{sent_bytes} bytes");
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
