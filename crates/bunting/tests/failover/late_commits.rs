//! A commit that reaches the log after its instant was opened changes no later view of that instant.

use crate::{
    partial_failures::{CONNECTIVITY_FILE_NAME, cut_off_node},
    workload::configure_cluster,
};
use catalog::{Catalog, CutBound, FoundCut};
use std::time::Duration;
use test_cluster::{TestClock, connect_client, get_current_time, query_i64, wait_until};
use types::{ClusterFormat, FormatVersion};

const COUNT_SQL: &str = "SELECT count(*) FROM orders";

#[tokio::test(flavor = "multi_thread")]
async fn sessions_and_restores_of_an_instant_agree_about_a_late_commit() {
    let cluster = configure_cluster("--compute-hosts 1").start().await;
    let connectivity_file = cluster.get_scratch_directory().join(CONNECTIVITY_FILE_NAME);
    std::fs::write(&connectivity_file, "").unwrap();
    let log_nodes = ["log-1", "log-2", "log-3"];
    cut_off_node(&cluster, "compute-1", &log_nodes).await;
    let main = cluster.create_tenant("shop").await;
    let client = main.wait_for_connection().await;
    let create_table = "CREATE TABLE orders AS SELECT 1 AS id";
    client.batch_execute(create_table).await.unwrap();
    cluster.add_node("compute-host").await;

    // The session needs no lease for a statement that it has already received.
    let late_insert = "INSERT INTO orders SELECT 2 FROM pg_sleep(3)";
    let writer = main.connect_client().await;
    let commit = tokio::spawn(async move { writer.batch_execute(late_insert).await });
    let query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("the sleep", async || {
        commit.is_finished() || query_i64(&client, query).await == 1
    })
    .await;
    std::fs::remove_file(&connectivity_file).unwrap();
    // The restarts end the writer's established connections.
    for name in log_nodes {
        cluster.restart_node(name).await;
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    let (earlier_time, time) = (get_current_time(), get_current_time());
    let get_url = async |time: jiff::Timestamp| {
        let arguments = ["branch", "url", "shop", "main", "--at", &time.to_string()];
        let result = cluster.run_command(&arguments).await;
        result["url"].as_str().unwrap().to_owned()
    };
    let url = get_url(time).await;
    let first_count = query_i64(&connect_client(&url).await, COUNT_SQL).await;

    std::fs::write(&connectivity_file, "").unwrap();
    // It fails only if a failover has fenced the writer first.
    drop(commit.await.unwrap());
    let later_insert = "INSERT INTO orders VALUES (3)";
    let client = main.wait_for_connection().await;
    client.batch_execute(later_insert).await.unwrap();
    let copy = cluster.restore_branch(&main, time).await;
    for url in [url, get_url(earlier_time).await, copy.url] {
        let count = query_i64(&connect_client(&url).await, COUNT_SQL).await;
        assert_eq!(count, first_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn instant_that_wrong_clocks_took_for_past_limits_no_later_restore() {
    let (cluster, clock) = (configure_cluster("").start().await, TestClock::create());
    let main = cluster.create_tenant("shop").await;
    let create_table = "CREATE TABLE orders AS SELECT 1 AS id";
    let client = main.connect_client().await;
    client.batch_execute(create_table).await.unwrap();
    cluster.suspend_compute(&main).await;
    let names = ["log-1", "log-2", "log-3", "controller-1"];
    clock.set_offset(jiff::SignedDuration::from_mins(10));
    for name in names {
        cluster.stop_node(name).await;
    }
    for name in names {
        let environment = clock.get_environment();
        cluster
            .start_node_with_environment(name, &environment)
            .await;
    }
    let future_time = get_current_time() + jiff::SignedDuration::from_mins(9);
    let arguments = [
        "branch",
        "url",
        "shop",
        "main",
        "--at",
        &future_time.to_string(),
    ];
    wait_until("the instant is opened", async || {
        cluster.try_run(&arguments).await.is_ok()
    })
    .await;
    cluster.run_command(&["down"]).await;
    cluster.start_all_nodes().await;

    let client = main.wait_for_connection().await;
    let insert = "INSERT INTO orders VALUES (2)";
    client.batch_execute(insert).await.unwrap();
    let copy = cluster.restore_branch(&main, get_current_time()).await;
    assert_eq!(query_i64(&copy.connect_client().await, COUNT_SQL).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn instant_that_is_future_for_a_running_writer_limits_no_later_restore() {
    let cluster = configure_cluster("--compute-hosts 1").start().await;
    let (main, clock) = (cluster.create_tenant("shop").await, TestClock::create());
    let client = main.wait_for_connection().await;
    let create_table = "CREATE TABLE orders AS SELECT 1 AS id";
    client.batch_execute(create_table).await.unwrap();
    cluster.restore_branch(&main, get_current_time()).await;
    let names = ["object-store", "log-1", "log-2", "log-3", "controller-1"];
    let restart_nodes = async |environment: &[(&str, &str)]| {
        for name in names.into_iter().rev() {
            cluster.stop_node(name).await;
        }
        for name in names {
            cluster.start_node_with_environment(name, environment).await;
        }
    };
    clock.set_offset(jiff::SignedDuration::from_mins(10));
    restart_nodes(&clock.get_environment()).await;
    let future_time = (get_current_time() + jiff::SignedDuration::from_mins(9)).to_string();
    let arguments = ["branch", "url", "shop", "main", "--at", &future_time];
    wait_until("the instant is opened", async || {
        cluster.try_run(&arguments).await.is_ok()
    })
    .await;
    restart_nodes(&[]).await;

    let client = main.wait_for_connection().await;
    let insert = "INSERT INTO orders VALUES (2)";
    client.batch_execute(insert).await.unwrap();
    let copy = cluster.restore_branch(&main, get_current_time()).await;
    assert_eq!(
        query_i64(&copy.wait_for_connection().await, COUNT_SQL).await,
        2
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_is_exact_after_an_instant_was_opened_with_clocks_ahead() {
    check_restore_under_future_bound(true).await;
}

/// The commits of a writer that outlasts the wrong clocks look like commits that have reached the log late.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the copy lacks an acknowledged commit")]
async fn restore_is_exact_if_the_writer_has_outlasted_clocks_that_were_ahead() {
    check_restore_under_future_bound(false).await;
}

async fn check_restore_under_future_bound(restarts_writer: bool) {
    let cluster = configure_cluster("--compute-hosts 1").start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.wait_for_connection().await;
    let create_table = "CREATE TABLE orders AS SELECT 1 AS id";
    client.batch_execute(create_table).await.unwrap();
    cluster.restore_branch(&main, get_current_time()).await;
    if restarts_writer {
        let suspend = ["compute", "suspend", "shop", "main"];
        cluster.run_command(&suspend).await;
    }

    // The write of a controller whose clock, like those of the log nodes and the store, is an hour ahead.
    let format = ClusterFormat::new(FormatVersion::V4);
    let catalog = Catalog::with_format(&cluster.connect_object_store(), format);
    let tenant = catalog.get_tenant("shop", Duration::ZERO).await.unwrap();
    let branch = tenant.find_live_branch("main").unwrap();
    let bound = branch.cut_bounds[0];
    let found = FoundCut {
        branch: branch.id,
        cut: CutBound {
            time: bound.time + Duration::from_secs(3600),
            ..bound
        },
        used_bound: None,
        used_last_bound: Some(bound),
        redundant_bound: None,
    };
    let update = catalog.update_tenant(&tenant, move |record| record.record_cut(&found));
    update.await.unwrap();

    let client = main.wait_for_connection().await;
    let insert = "INSERT INTO orders VALUES (2)";
    client.batch_execute(insert).await.unwrap();
    let copy = cluster.restore_branch(&main, get_current_time()).await;
    let count = query_i64(&copy.wait_for_connection().await, COUNT_SQL).await;
    assert_eq!(count, 2, "the copy lacks an acknowledged commit");
}
