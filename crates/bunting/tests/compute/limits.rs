//! A tenant's limits hold, and do not apply to its neighbor.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use test_cluster::{Branch, ProcessId, TestCluster, query_i64, wait_until};

use crate::early_release::set_log_rate;
use crate::{configure_tenant, get_connection_error, get_error_message};

/// Returns a tenant with the limits in `arguments`, and one without limits.
async fn create_tenants(cluster: &TestCluster, arguments: &[&str]) -> [Branch; 2] {
    let limited = cluster.create_tenant("limited").await;
    configure_tenant(cluster, &limited, arguments).await;
    [limited, cluster.create_tenant("neighbor").await]
}

/// Returns false, after checking the warning, if the host may not create control groups.
async fn are_control_groups_available(cluster: &TestCluster) -> bool {
    let metric = "bunting_compute_unenforced_limits_total";
    let is_available = cluster.read_metric("compute-1", metric).await == 0.0;
    let has_warning = cluster
        .read_log("compute-1")
        .contains("limits are not enforced");
    assert_eq!(has_warning, !is_available);
    is_available
}

#[tokio::test(flavor = "multi_thread")]
async fn connections_past_the_limit_are_refused() {
    let cluster = TestCluster::start().await;
    let [limited, neighbor] = create_tenants(&cluster, &["--max-connections", "5"]).await;
    let mut clients = Vec::new();
    for _ in 0..5 {
        clients.push(limited.wait_for_connection().await);
    }
    let message = get_connection_error(&limited.url).await;
    assert!(message.contains("connection slots"), "{message}");

    // Further processes are refused before they have a backend number, while a commit is pending.
    let (holder, writer, waiter) = (&clients[0], &clients[1], &clients[2]);
    let sql = "CREATE TABLE hot_row AS SELECT 0 AS value; SELECT pg_advisory_lock(1)";
    holder.batch_execute(sql).await.unwrap();
    let write = writer.batch_execute("UPDATE hot_row SET value = 1; SELECT pg_advisory_lock(1)");
    let wait_for_row = async {
        crate::wait_for_lock_waiters(holder, 1).await;
        waiter.batch_execute("UPDATE hot_row SET value = 2").await
    };
    let refuse_connections = async {
        crate::wait_for_lock_waiters(holder, 2).await;
        set_log_rate(&cluster, &limited, "1").await;
        let connect = async {
            wait_until("10 processes have no backend number", async || {
                let url = limited.url.clone();
                tokio::spawn(async move { test_cluster::try_connect(&url).await.map(drop) });
                cluster
                    .read_log("compute-1")
                    .matches("too many clients")
                    .count()
                    >= 10
            })
            .await;
            set_log_rate(&cluster, &limited, "0").await;
        };
        tokio::join!(
            holder.batch_execute("SELECT pg_advisory_unlock(1)"),
            connect
        )
        .0
    };
    tokio::try_join!(write, wait_for_row, refuse_connections).unwrap();

    clients.extend(futures::future::join_all((0..200).map(|_| neighbor.connect_client())).await);
    for client in &clients {
        assert_eq!(query_i64(client, "SELECT 1").await, 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn log_rate_stays_below_the_limit_and_delays_only_the_bulk_writer() {
    let cluster = TestCluster::start().await;
    let [limited, _] = create_tenants(&cluster, &["--log-rate", "2MB"]).await;
    let client = limited.connect_client().await;
    let position_sql = "SELECT pg_current_wal_lsn() - '0/0'";
    let (start_position, start_time) = (query_i64(&client, position_sql).await, Instant::now());
    let sql = "CREATE TABLE items AS SELECT md5(i::text) FROM generate_series(1, 80000) i";
    client.batch_execute(sql).await.unwrap();
    let byte_count = query_i64(&client, position_sql).await - start_position;
    assert!(byte_count > 6_000_000, "{byte_count}");
    let rate = byte_count as f64 / start_time.elapsed().as_secs_f64();
    assert!(rate < 2.2e6, "{rate} bytes per second");

    // A commit that queued behind the copy's log would wait for megabytes of it.
    let (other, mut positions) = (limited.connect_client().await, BTreeSet::new());
    let commits = async {
        loop {
            let sql = "SELECT pg_current_wal_insert_lsn() - '0/0' FROM pg_current_xact_id()";
            positions.insert(query_i64(&other, sql).await / 100_000);
        }
    };
    tokio::select! {
        result = client.batch_execute("CREATE TABLE copy AS TABLE items") => result.unwrap(),
        () = commits => {}
    }
    assert!(positions.len() > 20, "{positions:?}");
    let sql =
        "SET statement_timeout = '200ms'; INSERT INTO copy SELECT items.* FROM items, items other";
    assert!(get_error_message(&client, sql).await.contains("timeout"));
    assert_eq!(query_i64(&other, "SELECT count(*) FROM copy").await, 80_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn cpu_time_stays_below_the_limit() {
    let cluster = TestCluster::start().await;
    let [limited, _] = create_tenants(&cluster, &["--cpu-millicores", "200"]).await;
    let client = limited.connect_client().await;
    let backend = ProcessId::find(query_i64(&client, "SELECT pg_backend_pid()").await as i32);
    let get_cpu_time = || backend.unwrap().read_cpu_times().unwrap().0;
    let (start_cpu_time, start_time) = (get_cpu_time(), Instant::now());
    let sql = "SET statement_timeout = '2s'; DO 'BEGIN LOOP END LOOP; END'";
    assert!(get_error_message(&client, sql).await.contains("timeout"));
    let cpu_time = get_cpu_time() - start_cpu_time;
    if are_control_groups_available(&cluster).await {
        let cpu_time_max = start_time.elapsed() / 5 + Duration::from_millis(50);
        assert!(cpu_time <= cpu_time_max, "{cpu_time:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn compute_past_its_memory_limit_restarts_and_keeps_its_commits() {
    const ALLOCATION: &str = "SELECT length(repeat(md5(random()::text), 12000000))";
    let cluster = TestCluster::start().await;
    let [limited, neighbor] = create_tenants(&cluster, &["--memory-limit", "192MiB"]).await;
    let (client, neighbor) = (
        limited.connect_client().await,
        neighbor.connect_client().await,
    );
    client
        .batch_execute("CREATE TABLE items AS SELECT 1 AS id")
        .await
        .unwrap();
    let is_limited = are_control_groups_available(&cluster).await;
    assert_eq!(client.batch_execute(ALLOCATION).await.is_err(), is_limited);
    assert_eq!(query_i64(&neighbor, ALLOCATION).await, 384_000_000);
    test_cluster::wait_until("the table is readable", async || {
        let client = limited.wait_for_connection().await;
        client.query_one("SELECT id FROM items", &[]).await.is_ok()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn old_row_that_exceeds_a_record_fails_only_its_statement() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    configure_tenant(&cluster, &main, &["--logical-replication", "true"]).await;
    let (client, other) = (main.connect_client().await, main.connect_client().await);
    // Row 1 has 260 MiB in two columns. Row 2 has as much, but is stored compressed.
    let schema =
        "CREATE TABLE files (id int PRIMARY KEY, first text, second text, compressed text);
        ALTER TABLE files ALTER first SET STORAGE EXTERNAL, ALTER second SET STORAGE EXTERNAL,
            REPLICA IDENTITY FULL;
        INSERT INTO files VALUES (1, repeat('x', 130 << 20), repeat('x', 130 << 20), NULL);
        INSERT INTO files VALUES (2, NULL, 'short', repeat('x', 260 << 20))";
    client.batch_execute(schema).await.unwrap();
    for sql in [
        "UPDATE files SET id = 3 WHERE id = 1",
        "INSERT INTO files VALUES (1) ON CONFLICT (id) DO UPDATE SET first = NULL",
        "DELETE FROM files WHERE id = 1",
    ] {
        let error = client.batch_execute(sql).await.unwrap_err();
        let code = error.code().map(|code| code.code());
        assert_eq!(code, Some("54000"), "{sql}: {error:?}");
    }
    // An index build requires the heap's own `TableAmRoutine`.
    let sql = "UPDATE files SET id = 4 WHERE id = 2; CREATE INDEX ON files (id);
        ALTER TABLE files REPLICA IDENTITY DEFAULT; DELETE FROM files WHERE id = 1";
    client.batch_execute(sql).await.unwrap();
    assert_eq!(query_i64(&other, "SELECT sum(id) FROM files").await, 4);
}
