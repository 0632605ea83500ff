//! A tenant cannot exhaust its host's resources, and a shortage of them loses no rows.

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use test_cluster::{query_i64, wait_until};
use tokio_postgres::error::SqlState;

use crate::*;

#[tokio::test]
async fn suspension_waits_for_a_free_descriptor() {
    let builder = TestCluster::builder().with_environment("BUNTING_IDLE_TIMEOUT", "1s");
    let cluster = builder.start().await;
    let (main, client) = create_tenant(&cluster).await;
    load_table(&client, "UNLOGGED", "items", 100).await;
    let host = Pid::from_raw(cluster.get_process("compute-1").pid);
    let limit = Rlimit {
        current: Some(3),
        ..getrlimit(Resource::Nofile)
    };
    let original_limit = prlimit(host, Resource::Nofile, limit).unwrap();
    drop(client);
    wait_until("the host cannot open the control file", async || {
        cluster.read_log("compute-1").contains("global/pg_control")
    })
    .await;
    prlimit(host, Resource::Nofile, original_limit).unwrap();
    check_table(&main.wait_for_connection().await, "items", 100).await;
}

#[tokio::test]
async fn query_texts_and_snapshot_files_stay_within_the_budget() {
    let builder = TestCluster::builder().with_environment("BUNTING_TEMPORARY_FILE_BUDGET", "4MiB");
    let cluster = builder.start().await;
    let (main, client) = create_tenant(&cluster).await;
    execute_sql(&client, "CREATE EXTENSION pg_stat_statements").await;
    for column_count in 1..=10 {
        let (comment, columns) = ("x".repeat(1 << 20), vec!["1"; column_count].join(","));
        execute_sql(&client, &format!("SELECT /* {comment} */ {columns}")).await;
    }
    let sql = "SELECT size >> 20 FROM pg_stat_file('pg_stat_tmp/pgss_query_texts.stat')";
    assert_eq!(
        query_i64(&cluster.connect_as_operator(&main).await, sql).await,
        3
    );

    let format_export =
        |count| format!("SELECT pg_export_snapshot() FROM generate_series(1, {count})");
    for _ in 0..3 {
        let error = client
            .batch_execute(&format_export(2000))
            .await
            .unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::DISK_FULL));
        execute_sql(&client, &format_export(200)).await;
    }
    let pid = cluster.get_postmaster_pid(&main).await;
    let score = std::fs::read_to_string(format!("/proc/{pid}/oom_score_adj")).unwrap();
    assert_eq!(score.trim(), "1000");
}

#[tokio::test]
#[should_panic(expected = "known issue: no default memory limit")]
async fn compute_cannot_take_all_of_its_hosts_memory() {
    let builder = configure_small_computes().with_environment("BUNTING_MEMORY_CAPACITY", "128MiB");
    let cluster = builder.start().await;
    let (_, client) = create_tenant(&cluster).await;
    let result = client
        .batch_execute("SELECT length(repeat('x', 256 << 20))")
        .await;
    assert!(result.is_err(), "known issue: no default memory limit");
}
