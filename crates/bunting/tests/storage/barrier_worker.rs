//! Eviction outlasts the background worker that passes its barriers.

use test_cluster::{Signal, wait_until};

use crate::*;

#[tokio::test]
async fn eviction_continues_after_the_barrier_worker_exits() {
    let builder = configure_small_computes()
        .with_environment("BUNTING_CONTINUOUS_EVICTION", "true")
        .with_environment("BUNTING_SPILL_BUDGET", "0");
    let cluster = builder.start().await;
    let (main, client) = create_tenant(&cluster).await;
    // The worker holds a request for as long as this transaction is open.
    execute_sql(&client, "BEGIN").await;
    load_table(&client, "", "items", 16_000).await;
    let find_worker = || {
        cluster
            .get_process_tree("compute-1")
            .into_iter()
            .find(|process| {
                let title = std::fs::read_to_string(format!("/proc/{}/cmdline", process.pid));
                title.is_ok_and(|title| title.contains("eviction barrier"))
            })
    };
    let worker = find_worker().unwrap();
    worker.send_signal(Signal::TERM).unwrap();
    wait_until("the worker is replaced", async || {
        find_worker().is_some_and(|process| process.pid != worker.pid)
    })
    .await;
    execute_sql(&client, "COMMIT").await;

    // Only that barrier releases GiST pages, and nothing can be spilled.
    cluster
        .inject_faults(&["--outage", "--method=PUT", "--prefix=compute/"])
        .await;
    let sql = "CREATE TABLE shapes (location point, payload text);
        CREATE INDEX ON shapes USING gist (location) INCLUDE (payload)";
    execute_sql(&client, sql).await;
    let load = async {
        for batch in 0..100 {
            let sql = format!(
                "INSERT INTO shapes SELECT point({batch} * 1e6, id), payload FROM items
                WHERE id > {batch} * 160 ORDER BY id LIMIT 160"
            );
            execute_sql(&client, &sql).await;
        }
    };
    let result = tokio::time::timeout(std::time::Duration::from_secs(120), load).await;
    result.expect("the load must find free slots");
    check_table(&main.connect_client().await, "items", 16_000).await;
}
