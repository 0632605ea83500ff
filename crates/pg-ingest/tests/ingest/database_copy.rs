//! A copy of a database with the write buffer full.

use crate::harness::{Recording, Storage, load_template};
use bytesize::ByteSize;
use layers::StoreOptions;
use object_client::ObjectClient;
use pg_wal::{Decoder, ResourceManager};
use std::time::Duration;
use stock_postgres::StockPostgres;

const COPY_DATABASE: u32 = 70_000;
const DEADLOCK_TIMEOUT: Duration = Duration::from_secs(60);

/// The copy's reads refer to the memtable whose release later appends wait for.
#[tokio::test(flavor = "multi_thread")]
async fn copy_completes_while_its_source_exceeds_the_write_buffer() {
    let recording = Recording::new(StockPostgres::initialize(""), |server| {
        server.run_sql(&format!(
            "\\c template1
             CREATE TABLE t AS SELECT repeat('x', 1900) FROM generate_series(1, 22000);
             CREATE DATABASE copy STRATEGY FILE_COPY OID {COPY_DATABASE}"
        ));
    });
    let mut decoder = Decoder::new(recording.start.lsn, &recording.wal);
    let source_lsn = std::iter::from_fn(|| {
        let record = decoder.decode_next().unwrap()?;
        (record.resource_manager != ResourceManager::Database).then_some(record.end_lsn)
    })
    .last()
    .unwrap();
    let options = StoreOptions {
        write_buffer_size: ByteSize::mib(128),
        ..StoreOptions::default()
    };
    let template = load_template(&recording.template);
    let storage = Storage::open(ObjectClient::in_memory(), template, options);
    let (branch, start_lsn) = (storage.open_root(recording.start, 1), recording.start.lsn);
    branch
        .ingest_wal(recording.get_wal(start_lsn..source_lsn))
        .await;
    storage.store.set_memory_deficit(u64::MAX);

    let end_lsn = start_lsn + recording.wal.len() as u64;
    let copy = branch.ingest_wal(recording.get_wal(source_lsn..end_lsn));
    tokio::time::timeout(DEADLOCK_TIMEOUT, copy).await.unwrap();
    let state = branch.get_reader().read_boot_state(end_lsn).await.unwrap();
    assert!(
        state
            .databases
            .iter()
            .any(|files| files.database == COPY_DATABASE)
    );
}
