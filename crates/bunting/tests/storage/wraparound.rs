//! Transaction IDs, multixact IDs and member offsets wrap around on a running compute.

use stock_postgres::compile_library;
use test_cluster::{connect_client, query_i64, query_rows};

use crate::*;

const SOURCE: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/tests/storage/skip_identifiers.c"
);
const XIDS_PER_PAGE: u64 = 32_768;
const MULTIXACTS_PER_PAGE: u64 = 2048;
const MEMBERS_PER_PAGE: u64 = 1636;
/// At three transaction IDs each, more than a page of each SLRU.
const ROWS_PER_STEP: u64 = 12_000;

/// Each row is committed, has a multixact of a locker and an aborted updater, and is not frozen.
const WRITE_PROCEDURE: &str = "
    CREATE TABLE items (step integer, id integer, version integer, PRIMARY KEY (step, id));
    CREATE PROCEDURE write_rows(current_step integer, row_count integer) LANGUAGE plpgsql AS $$
    BEGIN
        FOR current_id IN 1..row_count LOOP
            BEGIN
                INSERT INTO items VALUES (current_step, current_id, 1);
            EXCEPTION WHEN raise_exception THEN
            END;
            PERFORM FROM items WHERE (step, id) = (current_step, current_id) FOR SHARE;
            FOR attempt IN 1..2 LOOP
                BEGIN
                    UPDATE items SET version = 2 WHERE (step, id) = (current_step, current_id);
                    RAISE EXCEPTION 'abort the update';
                EXCEPTION WHEN raise_exception THEN
                END;
            END LOOP;
            IF current_id % 500 = 0 THEN COMMIT; END IF;
        END LOOP;
    END $$";

async fn check_rows(client: &Client, step_count: u64) {
    let sql = "SELECT count(*), sum(version) FROM items";
    let expected = (step_count * ROWS_PER_STEP).to_string();
    assert_eq!(query_rows(client, sql).await, [[&*expected; 2]]);
    let sql = "SELECT count(*) FROM verify_heapam('items')";
    assert_eq!(query_i64(client, sql).await, 0);
}

/// Freezing every database lets PostgreSQL truncate the SLRUs and move its wraparound limits.
async fn freeze_databases(cluster: &TestCluster, branch: &Branch) {
    for database in ["template0", "template1", "postgres", "app"] {
        let client = connect_client(&cluster.get_operator_url(branch, database).await).await;
        execute_sql(&client, "VACUUM FREEZE").await;
    }
}

#[tokio::test]
async fn counters_wrap_around_with_crashes_and_branches() {
    let cluster = configure_small_computes().start().await;
    let library = cluster.get_scratch_directory().join("skip_identifiers.so");
    compile_library(&[SOURCE], &library);

    let main = cluster.create_tenant("shop").await;
    let operator = cluster.connect_as_operator(&main).await;
    let sql = format!(
        "CREATE EXTENSION amcheck; ALTER DATABASE template0 ALLOW_CONNECTIONS true;
         CREATE FUNCTION skip_identifiers(bigint, bigint, bigint) RETURNS void LANGUAGE c AS '{}';
         {WRITE_PROCEDURE}",
        library.display()
    );
    execute_sql(&operator, &sql).await;

    // The fourth step starts in the last page of each SLRU, and the fifth follows wraparound.
    let positions: [u64; 5] = [1 << 30, 2 << 30, 3 << 30, (1 << 32) - 1, 1 << 30];
    let mut copies = Vec::new();
    for (step, position) in (1..).zip(positions) {
        let operator = cluster.connect_as_operator(&main).await;
        let [xid, multixact, member] = [XIDS_PER_PAGE, MULTIXACTS_PER_PAGE, MEMBERS_PER_PAGE]
            .map(|entry_count| position / entry_count * entry_count);
        let sql = format!("SELECT skip_identifiers({xid}, {multixact}, {member})");
        execute_sql(&operator, &sql).await;
        let sql = format!("CALL write_rows({step}, {ROWS_PER_STEP})");
        execute_sql(&operator, &sql).await;
        check_rows(&operator, step).await;
        copies.push(cluster.create_branch(&main, &format!("step{step}")).await);
        crash_compute(&cluster, &main).await;
        check_rows(&cluster.connect_as_operator(&main).await, step).await;
        freeze_databases(&cluster, &main).await;
    }
    for (step, copy) in (1..).zip(&copies) {
        let operator = cluster.connect_as_operator(copy).await;
        check_rows(&operator, step).await;
        let epoch = query_i64(&operator, "SELECT txid_current() >> 32").await;
        assert_eq!(epoch, i64::from(step >= 4));
        execute_sql(&operator, &format!("CALL write_rows(0, {ROWS_PER_STEP})")).await;
        check_rows(&operator, step + 1).await;
    }
}
