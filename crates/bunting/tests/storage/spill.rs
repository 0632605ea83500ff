//! Pages that no page node has, or has only in part, do not depend on the object store's speed.

use std::os::unix::fs::FileExt;

use test_cluster::{query_i64, query_rows, wait_until};

use crate::*;

const OUTAGE: [&str; 2] = ["--outage", "--prefix=compute/"];

fn get_budget_row_count() -> u64 {
    get_budget_mebibytes() * PAYLOAD_ROWS_PER_MEBIBYTE
}

/// Neither the disk nor the object store accepts a spill, so only patches can make progress.
#[tokio::test]
async fn migrations_and_commits_need_no_spill() {
    let builder = configure_small_computes().with_environment("BUNTING_SPILL_BUDGET", "0");
    let builder = builder.with_environment("BUNTING_SHARED_BUFFERS", "1MiB");
    let cluster = builder.start().await;
    let (main, client) = create_tenant(&cluster).await;
    cluster.inject_faults(&OUTAGE).await;
    let (idle, temporary_row_count) = (main.connect_client().await, get_budget_row_count() / 4);
    execute_sql(
        &idle,
        "SET temp_buffers = 100; CREATE TABLE imports (id integer)",
    )
    .await;
    load_table(&idle, "TEMPORARY", "report", temporary_row_count).await;
    // More subtransactions than PostgreSQL lists in shared memory.
    let import = "DO $$ BEGIN FOR id IN 1..100 LOOP
        BEGIN INSERT INTO imports VALUES (id); EXCEPTION WHEN unique_violation THEN END;
        END LOOP; END $$";
    let sql = format!(
        "BEGIN; {import}; DECLARE earlier CURSOR FOR SELECT count(*) FROM imports; {import}"
    );
    execute_sql(&idle, &sql).await;

    let row_count = 2 * get_budget_row_count();
    load_table(&client, "", "items", row_count).await;
    let sql = "BEGIN;
        CREATE TABLE owners (id integer PRIMARY KEY);
        INSERT INTO owners SELECT generate_series(0, 3);
        ALTER TABLE items ADD owner_id integer DEFAULT random() * 3 REFERENCES owners ON DELETE CASCADE;
        SAVEPOINT deletion;
        DECLARE earlier CURSOR FOR SELECT count(*) FROM items;
        DELETE FROM owners;
        SELECT count(*) FROM items; FETCH earlier;
        ROLLBACK TO deletion; COMMIT";
    let counts = query_rows(&client, sql).await.concat();
    assert_eq!(counts, ["0", &row_count.to_string()]);

    let count_patched_pages = || read_compute_metric(&cluster, "pages_patched_total");
    assert!(count_patched_pages().await > 1000.0);
    wait_until(
        "the idle transaction keeps no patch of another",
        async || {
            let previous_count = count_patched_pages().await;
            execute_sql(&client, "SELECT count(payload) FROM items").await;
            count_patched_pages().await == previous_count
        },
    )
    .await;
    check_table(&client, "items", row_count).await;
    assert_eq!(query_i64(&idle, "FETCH earlier").await, 100);
    check_table(&idle, "report", temporary_row_count).await;
}

#[tokio::test]
async fn ephemeral_table_is_spilled_to_the_disk_and_damage_there_restarts_the_compute() {
    let cluster = configure_small_computes().start().await;
    let (main, client) = create_tenant(&cluster).await;
    cluster.make_unlogged_ephemeral(&main).await;
    let row_count = 3 * get_budget_row_count();
    cluster.inject_faults(&OUTAGE).await;
    load_table(&client, "UNLOGGED", "items", row_count).await;
    check_table(&client, "items", row_count).await;
    cluster.clear_faults().await;

    load_table(&client, "TEMPORARY", "report", row_count).await;
    let pid = cluster.get_postmaster_pid(&main).await;
    damage_spill_file(&cluster, &main).await;
    client
        .simple_query("SELECT count(payload) FROM report")
        .await
        .unwrap_err();
    wait_until("the compute has restarted", async || {
        main.wait_for_connection().await;
        cluster.get_postmaster_pid(&main).await != pid
    })
    .await;
}

/// The spill file is the unnamed file in the cache directory that only the host has open.
async fn damage_spill_file(cluster: &TestCluster, branch: &Branch) {
    let cache_files = list_cache_files(cluster.get_postmaster_pid(branch).await);
    let cache_targets = Vec::from_iter(cache_files.iter().map(|path| path.read_link().ok()));
    let host_pid = cluster.get_node("compute-1").pid.unwrap();
    let mut paths = list_cache_files(host_pid as u64);
    paths.retain(|path| !cache_targets.contains(&path.read_link().ok()));
    assert_eq!(paths.len(), 1, "{paths:?}");
    let file = std::fs::File::options()
        .write(true)
        .open(&paths[0])
        .unwrap();
    let damage = vec![1; file.metadata().unwrap().len() as usize];
    file.write_all_at(&damage, 0).unwrap();
}
