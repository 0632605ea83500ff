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
    execute_sql(&client, "CREATE SEQUENCE ids; SELECT nextval('ids')").await;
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
    let client = main.wait_for_connection().await;
    assert_eq!(query_text(&client, "SELECT nextval('ids')").await, "2");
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
async fn compute_cannot_take_all_of_its_hosts_memory() {
    let builder = configure_small_computes().with_environment("BUNTING_MEMORY_CAPACITY", "128MiB");
    let cluster = builder.start().await;
    let (main, client) = create_tenant(&cluster).await;
    let result = client
        .batch_execute("SELECT length(repeat('x', 256 << 20))")
        .await;
    assert_eq!(result.unwrap_err().code(), Some(&SqlState::OUT_OF_MEMORY));

    let sql = "CREATE TABLE numbers (id int PRIMARY KEY, filler char(500) DEFAULT '');
        INSERT INTO numbers SELECT id FROM generate_series(1, 50000) id ORDER BY md5(id::text)";
    client.batch_execute(sql).await.unwrap();
    cluster
        .run_command(&["compute", "restart", &main.tenant, "main", "--kill"])
        .await;
    // Settings take all of the memory and release it in steps, so an allocation of the shim fails too.
    let client = main.connect_client().await;
    let has_memory_for = async |sql: &str| {
        let check_code = |error: &tokio_postgres::Error| {
            assert_eq!(error.code(), Some(&SqlState::OUT_OF_MEMORY), "{error}")
        };
        client
            .batch_execute(sql)
            .await
            .inspect_err(check_code)
            .is_ok()
    };
    let mut setting_count = 0;
    for byte_count in [4 << 20, 1 << 13] {
        while has_memory_for(&format!("SELECT WHERE set_config('test.v{setting_count}', repeat('x', {byte_count}), false) = ''")).await {
            setting_count += 1;
        }
    }
    let mut last_id = 0;
    while last_id < 20000 {
        setting_count -= 1;
        has_memory_for(&format!("RESET test.v{setting_count}")).await;
        let query = format!(
            "SELECT count(filler) FROM numbers WHERE id = ANY (ARRAY(SELECT generate_series({last_id}, {last_id} + 5000)))"
        );
        last_id += 5000 * u32::from(has_memory_for(&query).await);
    }
}

#[tokio::test]
async fn kernel_would_end_the_tenant_with_the_most_memory_although_its_processes_are_smaller() {
    let cluster = TestCluster::start().await;
    let (mut sessions, mut pids) = (Vec::new(), Vec::new());
    for (name, session_count, mebibytes) in [("neighbor", 1, 64), ("shop", 12, 24)] {
        let main = cluster.create_tenant(name).await;
        let sql = format!(
            "SELECT pg_backend_pid() WHERE set_config('test.filler', repeat('x', {mebibytes} << 20), false) > ''"
        );
        for _ in 0..session_count {
            let session = main.connect_client().await;
            pids.push(query_i64(&session, &sql).await);
            sessions.push(session);
        }
    }
    let read_score = |pid| {
        let text = std::fs::read_to_string(format!("/proc/{pid}/oom_score")).unwrap();
        text.trim().parse::<u32>().unwrap()
    };
    wait_until("the neighbor has the lowest score", async || {
        pids[1..]
            .iter()
            .all(|pid| read_score(*pid) > read_score(pids[0]))
    })
    .await;
}

/// A shutdown checkpoint may have to create a segment while the disk is full.
#[tokio::test]
async fn new_wal_segment_needs_no_disk_block() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let operator = cluster.connect_as_operator(&main).await;
    execute_sql(&operator, "SELECT pg_switch_wal(); CREATE TABLE items ()").await;
    let name = query_text(&operator, "SELECT pg_walfile_name(pg_current_wal_lsn())").await;
    let pid = cluster.get_postmaster_pid(&main).await;
    let file = std::fs::File::open(format!("/proc/{pid}/cwd/pg_wal/{name}")).unwrap();
    let first_data = rustix::fs::seek(file, rustix::fs::SeekFrom::Data(0));
    assert_eq!(first_data, Err(rustix::io::Errno::NXIO));
}
