//! At statement ends and at random record boundaries, a branch equals stock crash recovery.

use crate::harness::{Recording, Storage};
use crate::oracle::check_against_recovery;
use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
use stock_postgres::StockPostgres;
use stock_postgres::workloads::{self, CREATE_MULTIXACT_PROCEDURE, FREEZE_ALL_DATABASES};
use types::{LogPoint, Lsn};

/// Runs `scripts` and compares after each, and at `random_cut_count` other boundaries. Ingest
/// restarts at random boundaries, and the comparison reads published layers through empty caches.
async fn check_scripts(
    template: StockPostgres,
    scripts: &[&str],
    random_cut_count: usize,
    shard_count: u8,
) {
    let mut script_ends = Vec::new();
    let recording = Recording::new(template, |server| {
        for script in scripts {
            server.run_sql(script);
            script_ends.push(server.get_insert_boundary());
        }
    });
    let (points, mut random) = (recording.list_points(), StdRng::seed_from_u64(1));
    let storage = Storage::new(&recording.template);
    let branch = storage.open_root(recording.start, shard_count);
    let restarts = points.choose_multiple(&mut random, 8).chain(points.last());
    let mut restarts: Vec<Lsn> = restarts.map(|point| point.lsn).collect();
    restarts.sort();
    let mut lsn = recording.start.lsn;
    for end_lsn in restarts {
        branch.ingest_wal(recording.get_wal(lsn..end_lsn)).await;
        branch.flush_layers().await;
        lsn = end_lsn;
    }
    drop(branch);
    let storage = storage.reopen();
    let branch = storage.open_root(recording.start, shard_count);
    let ends = points
        .iter()
        .filter(|point| script_ends.contains(&point.lsn));
    let mut cuts: Vec<LogPoint> = ends.copied().collect();
    assert_eq!(cuts.len(), scripts.len(), "each script must write WAL");
    cuts.extend(points.choose_multiple(&mut random, random_cut_count));
    for cut in cuts {
        check_against_recovery(&recording, &branch, cut).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn follows_extension_truncation_and_drops() {
    let scripts = [
        "CREATE TABLE t (id int PRIMARY KEY, body text);
         INSERT INTO t SELECT i, repeat(md5(i::text), 20) FROM generate_series(1, 30000) i;
         VACUUM t",
        "DELETE FROM t WHERE id > 5003; VACUUM t",
        "INSERT INTO t SELECT i, 'again' FROM generate_series(6000, 40000) i",
        "CREATE INDEX ON t USING hash (id);
         INSERT INTO t SELECT i, 'splits buckets' FROM generate_series(40001, 70000) i",
        "BEGIN; CREATE TABLE aborted AS SELECT * FROM t; SAVEPOINT s; TRUNCATE t; ROLLBACK",
        "BEGIN; CREATE TABLE emptied AS SELECT * FROM t; TRUNCATE emptied;
         INSERT INTO emptied VALUES (1, 'only'); COMMIT",
        "CREATE UNLOGGED TABLE u (id serial PRIMARY KEY, body text); INSERT INTO u VALUES (1, '');
         VACUUM FULL t; DROP TABLE emptied; SELECT pg_switch_wal()",
        "DELETE FROM t; VACUUM t; ALTER TABLE u SET LOGGED",
    ];
    check_scripts(StockPostgres::initialize(""), &scripts, 8, 2).await;
}

/// Unlike an after-image, stock recovery also fixes page LSNs, GiST split state and page flags.
#[tokio::test(flavor = "multi_thread")]
async fn follows_every_access_method() {
    let scripts = [
        &workloads::ACCESS_METHODS[..],
        &workloads::list_extension_scripts(),
    ]
    .concat();
    check_scripts(StockPostgres::initialize(""), &scripts, 8, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn follows_visibility_map_changes() {
    let scripts = [
        "CREATE TABLE t (id int, body text) WITH (fillfactor = 80);
         INSERT INTO t SELECT i, md5(i::text) FROM generate_series(1, 20000) i; VACUUM FREEZE t",
        "SELECT FROM t WHERE id % 1000 = 1 FOR UPDATE",
        "UPDATE t SET body = repeat('x', 1900) WHERE id % 1000 = 300",
        "VACUUM FREEZE t; DELETE FROM t WHERE id % 1000 = 600; INSERT INTO t VALUES (0, '')",
        "VACUUM FREEZE t; COPY t FROM PROGRAM 'seq -f %g,x 500' (FORMAT csv)",
        "DELETE FROM t WHERE ctid > '(37,0)'; VACUUM FREEZE t",
        "BEGIN; TRUNCATE t; COPY t FROM PROGRAM 'seq -f %g,x 5000' (FORMAT csv, FREEZE); COMMIT",
    ];
    check_scripts(StockPostgres::initialize(""), &scripts, 6, 1).await;
}

/// In PostgreSQL 18, the first record that clears a bit after a checkpoint has an image of the map.
#[tokio::test(flavor = "multi_thread")]
async fn follows_visibility_map_changes_with_page_images() {
    let scripts = [
        "CREATE TABLE t AS SELECT i AS id FROM generate_series(1, 5000) i; VACUUM FREEZE t; CHECKPOINT;
         SELECT FROM t WHERE id IN (1, 500) FOR UPDATE; CHECKPOINT;
         UPDATE t SET id = 0 WHERE id IN (1000, 1500); CHECKPOINT; DELETE FROM t WHERE id IN (2000, 2500)",
    ];
    check_scripts(
        StockPostgres::initialize("full_page_writes = on"),
        &scripts,
        0,
        2,
    )
    .await;
}

/// One page of a visibility map covers 32,672 blocks.
#[tokio::test(flavor = "multi_thread")]
async fn follows_a_visibility_map_across_its_page_boundary() {
    let scripts = [
        "CREATE TABLE t (id int, body text) WITH (fillfactor = 10);
         INSERT INTO t SELECT i, repeat('x', 420) FROM generate_series(0, 32700) i; VACUUM FREEZE t;
         UPDATE t SET body = repeat('y', 1900) WHERE id IN (32671, 32672);
         DELETE FROM t WHERE id > 32680; VACUUM t",
        "DELETE FROM t WHERE id > 9; VACUUM t; INSERT INTO t SELECT * FROM t",
    ];
    check_scripts(StockPostgres::initialize(""), &scripts, 0, 2).await;
}

/// The second `copy` reuses the first one's OID, so old versions of its keys must stay hidden.
#[tokio::test(flavor = "multi_thread")]
async fn follows_database_creation_removal_and_relation_maps() {
    let scripts = [
        "CREATE DATABASE source STRATEGY WAL_LOG;\n\\c source
         CREATE TABLE t AS SELECT i, repeat('x', 900) FROM generate_series(1, 20000) i;
         CREATE INDEX ON t USING hash (i); CREATE UNLOGGED TABLE u (id int PRIMARY KEY);
         VACUUM t; VACUUM FULL pg_class; VACUUM FULL pg_database",
        "CREATE DATABASE copy TEMPLATE source STRATEGY FILE_COPY OID 70000",
        "\\c copy\nUPDATE t SET i = -i WHERE i % 100 = 0; REINDEX TABLE pg_attribute;
         \\c source\nDELETE FROM t WHERE i > 100; VACUUM t",
        "DROP DATABASE copy",
        "CREATE DATABASE copy TEMPLATE source STRATEGY WAL_LOG OID 70000",
        "DROP DATABASE copy; DROP DATABASE source;
         CREATE DATABASE copy TEMPLATE template0 STRATEGY FILE_COPY OID 70000",
    ];
    check_scripts(StockPostgres::initialize(""), &scripts, 0, 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn follows_transaction_status_and_multixacts() {
    let scripts = [CREATE_MULTIXACT_PROCEDURE, "CALL create_multixacts(12000)"];
    check_scripts(StockPostgres::initialize(""), &scripts, 10, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn follows_wraparound_and_truncation_across_it() {
    let truncation = format!("{FREEZE_ALL_DATABASES} CHECKPOINT");
    let scripts = [
        CREATE_MULTIXACT_PROCEDURE,
        "CALL create_multixacts(1400)",
        "CALL create_multixacts(400)",
        "CALL create_multixacts(4000)",
        &truncation,
        "CALL create_multixacts(100);
         DO $$ BEGIN ASSERT ARRAY(SELECT pg_ls_dir('pg_xact')) = '{0000}';
             ASSERT ARRAY(SELECT pg_ls_dir('pg_multixact/offsets')) = '{0000}';
             ASSERT ARRAY(SELECT pg_ls_dir('pg_multixact/members')) = '{0000}'; END $$",
    ];
    let template = StockPostgres::initialize("");
    template.move_near_wraparound();
    check_scripts(template, &scripts, 0, 1).await;
}
