//! A time that cannot be restored is refused with one that can.

use std::time::Duration;

use jiff::Timestamp;
use test_cluster::{Branch, TestClock, TestCluster, get_current_time, query_i64, wait_until};

const COUNT: &str = "SELECT count(*) FROM items";

async fn create_source(cluster: &TestCluster) -> Branch {
    let main = cluster.create_tenant("shop").await;
    let sql = "CREATE TABLE items AS SELECT generate_series(1, 10) id";
    main.connect_client()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    main
}

/// Returns the nearest reachable instant, after checking that no branch was created.
async fn expect_refusal(
    cluster: &TestCluster,
    source: &Branch,
    time: impl ToString,
    cause: &str,
) -> Timestamp {
    let list_branches = async || {
        cluster
            .run_command(&["branch", "list", &source.tenant])
            .await
    };
    let branches = list_branches().await;
    let failure = cluster.try_restore_branch(source, time).await.unwrap_err();
    assert_eq!(
        (failure.exit_code, failure.get_code()),
        (Some(3), "time_out_of_range"),
        "{failure:?}"
    );
    assert!(failure.get_message().contains(cause), "{failure:?}");
    assert_eq!(list_branches().await, branches);
    failure.error["nearest_reachable"]
        .as_str()
        .unwrap()
        .parse()
        .unwrap()
}

async fn count_rows_at(cluster: &TestCluster, source: &Branch, time: Timestamp) -> i64 {
    query_i64(
        &cluster
            .restore_branch(source, time)
            .await
            .connect_client()
            .await,
        COUNT,
    )
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn times_in_the_future_and_before_the_tenant_are_refused() {
    let cluster = TestCluster::start().await;
    let start = get_current_time();
    let main = create_source(&cluster).await;
    let loaded = get_current_time();
    for time in [
        (loaded + Duration::from_secs(3600)).to_string(),
        "9000-01-01 00:00+00".to_owned(),
    ] {
        let nearest = expect_refusal(&cluster, &main, time, "future").await;
        assert!((loaded..=get_current_time()).contains(&nearest));
        assert_eq!(count_rows_at(&cluster, &main, nearest).await, 10);
    }
    for time in ["1 hour ago", "8 days ago", "0001-01-01T00:00:00Z"] {
        let nearest = expect_refusal(&cluster, &main, time, "was created").await;
        assert!((start..loaded).contains(&nearest));
        let client = cluster
            .restore_branch(&main, nearest)
            .await
            .connect_client()
            .await;
        assert_eq!(
            query_i64(&client, "SELECT count(to_regclass('items'))").await,
            0
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn time_outside_the_window_is_refused() {
    const RETENTION: Duration = Duration::from_secs(40);
    let cluster = TestCluster::builder()
        .with_arguments(["--retention", "40s"])
        .start()
        .await;
    let main = create_source(&cluster).await;
    let loaded = get_current_time();
    cluster.suspend_compute(&main).await;
    tokio::time::sleep(RETENTION + Duration::from_secs(1)).await;
    let requested_at = get_current_time();
    let failure = cluster.try_restore_branch(&main, loaded).await.unwrap_err();
    let nearest: Timestamp = failure.error["nearest_reachable"]
        .as_str()
        .unwrap()
        .parse()
        .unwrap();
    let age = RETENTION - RETENTION / 10;
    assert!((requested_at - age..=get_current_time() - age).contains(&nearest));
    assert_eq!(count_rows_at(&cluster, &main, nearest).await, 10);
    expect_refusal(&cluster, &main, loaded, "retention window of 40s").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn time_past_the_archived_point_is_refused_while_uploads_fail() {
    let cluster = TestCluster::start().await;
    let main = create_source(&cluster).await;
    let client = main.connect_client().await;
    client
        .batch_execute("INSERT INTO items VALUES (11)")
        .await
        .unwrap();
    cluster.show_branch(&main).await;
    cluster
        .inject_faults(&["--outage", "--method", "PUT", "--prefix", "log/"])
        .await;
    let outage_start = get_current_time();
    client.batch_execute("DELETE FROM items").await.unwrap();
    let time = get_current_time();
    let nearest = expect_refusal(&cluster, &main, time, "past the last archived point").await;
    assert!(nearest < outage_start);
    // The instant just before the last archived commit.
    assert_eq!(count_rows_at(&cluster, &main, nearest).await, 10);
    let failure = cluster
        .expect_failure(&["branch", "create", "shop", "copy"])
        .await;
    assert_eq!(failure.get_code(), "unavailable");
    cluster.clear_faults().await;
    wait_until("the archive catches up", async || {
        cluster.try_restore_branch(&main, time).await.is_ok()
    })
    .await;
    assert_eq!(count_rows_at(&cluster, &main, time).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_log_quorum_only_archived_times_are_restored() {
    let cluster = TestCluster::start().await;
    let main = create_source(&cluster).await;
    let loaded = get_current_time();
    main.connect_client()
        .await
        .batch_execute("DELETE FROM items")
        .await
        .unwrap();
    cluster.show_branch(&main).await;
    let nodes = ["log-1", "log-2"];
    nodes.iter().for_each(|node| cluster.pause_node(node));
    let nearest = expect_refusal(&cluster, &main, "now", "fewer than two").await;
    assert!(nearest >= loaded);
    let copy = cluster.restore_branch(&main, nearest).await;
    nodes.iter().for_each(|node| cluster.resume_node(node));
    assert_eq!(
        query_i64(&copy.wait_for_connection().await, COUNT).await,
        10
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn old_instant_needs_neither_a_log_quorum_nor_a_listing_of_the_archive() {
    let cluster = TestCluster::builder()
        .with_arguments(["--retention", "1m"])
        .start()
        .await;
    let main = create_source(&cluster).await;
    let loaded = get_current_time();
    let client = main.connect_client().await;
    client.batch_execute("DELETE FROM items").await.unwrap();
    cluster.show_branch(&main).await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let tenant = catalog.read_stored_tenant(&main.tenant).await.unwrap();
    let key = tenant.get_key(tenant.find_live_branch("main").unwrap());
    wait_until("the archived position is stored", async || {
        let head = catalog.get_archived_head(key).await;
        head.is_some_and(|head| head.time.0 > loaded.as_microsecond())
    })
    .await;
    let nodes = ["log-1", "log-2"];
    nodes.iter().for_each(|node| cluster.pause_node(node));
    cluster
        .inject_faults(&["--outage", "--method=LIST", "--prefix=log/"])
        .await;
    let copy = cluster.restore_branch(&main, loaded).await;
    nodes.iter().for_each(|node| cluster.resume_node(node));
    assert_eq!(
        query_i64(&copy.wait_for_connection().await, COUNT).await,
        10
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn archived_time_is_restored_although_the_first_read_of_the_archive_fails() {
    let cluster = TestCluster::start().await;
    let main = create_source(&cluster).await;
    let loaded = get_current_time();
    let client = main.connect_client().await;
    client.batch_execute("DELETE FROM items").await.unwrap();
    cluster.show_branch(&main).await;
    let nodes = ["log-1", "log-2"];
    nodes.iter().for_each(|node| cluster.pause_node(node));
    cluster.pause_node("page-1");
    // The page node returns while the restore waits for a log quorum.
    let resume = async {
        tokio::time::sleep(Duration::from_secs(5)).await;
        cluster.resume_node("page-1");
    };
    let (copy, ()) = tokio::join!(cluster.restore_branch(&main, loaded), resume);
    nodes.iter().for_each(|node| cluster.resume_node(node));
    assert_eq!(
        query_i64(&copy.wait_for_connection().await, COUNT).await,
        10
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn nearest_instant_of_a_future_time_outlasts_the_log_quorum_and_the_controller() {
    let cluster = TestCluster::start().await;
    let main = create_source(&cluster).await;
    let future_time = get_current_time() + Duration::from_secs(3600);
    let earlier = expect_refusal(&cluster, &main, future_time, "future").await;
    let later = expect_refusal(&cluster, &main, future_time, "future").await;
    cluster.restart_node("controller-1").await;
    let nodes = ["log-1", "log-2"];
    nodes.iter().for_each(|node| cluster.pause_node(node));
    let copies = tokio::join!(
        cluster.restore_branch(&main, earlier),
        cluster.restore_branch(&main, later)
    );
    nodes.iter().for_each(|node| cluster.resume_node(node));
    for copy in [copies.0, copies.1] {
        assert_eq!(
            query_i64(&copy.wait_for_connection().await, COUNT).await,
            10
        );
    }
}

/// Leaves two log nodes up, of which one shares `clock` with the controller.
async fn start_zone_with_clock(cluster: &TestCluster, clock: &TestClock) {
    cluster.stop_node("log-3").await;
    for node in ["log-1", "controller-1"] {
        cluster.stop_node(node).await;
        cluster
            .start_node_with_environment(node, &clock.get_environment())
            .await;
    }
    wait_until("two log nodes are up", async || {
        let list = cluster.run_command(&["node", "list"]).await;
        let nodes = list["nodes"].as_array().unwrap().iter();
        nodes
            .filter(|node| node["role"] == "log-node" && node["state"] == "up")
            .count()
            == 2
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn future_creation_time_makes_no_unarchived_instant_restorable() {
    let (clock, cluster) = (TestClock::create(), TestCluster::start().await);
    let main = create_source(&cluster).await;
    cluster.suspend_compute(&main).await;
    clock.set_offset(jiff::SignedDuration::from_mins(10));
    start_zone_with_clock(&cluster, &clock).await;
    let child = cluster.create_branch(&main, "child").await;
    let creation = cluster.try_run(&["tenant", "create", "other"]).await;

    for node in ["log-1", "controller-1"] {
        cluster.stop_node(node).await;
    }
    cluster.start_all_nodes().await;
    let client = child.wait_for_connection().await;
    client.batch_execute("DELETE FROM items").await.unwrap();
    let (time, nodes) = (get_current_time(), ["log-1", "log-2", "log-3"]);
    nodes.iter().for_each(|node| cluster.pause_node(node));
    let result = cluster.try_restore_branch(&child, time).await;
    nodes.iter().for_each(|node| cluster.resume_node(node));
    match result {
        Ok(copy) => assert_eq!(query_i64(&copy.wait_for_connection().await, COUNT).await, 0),
        Err(failure) => assert_eq!(failure.get_code(), "time_out_of_range", "{failure:?}"),
    }

    // A tenant's window starts at its creation time, so that time must not be in the future.
    assert_eq!(creation.unwrap_err().get_code(), "unavailable");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_log_node_does_not_confirm_a_wrong_clock() {
    let (clock, cluster) = (TestClock::create(), TestCluster::start().await);
    let main = create_source(&cluster).await;
    clock.set_offset(jiff::SignedDuration::from_mins(10));
    start_zone_with_clock(&cluster, &clock).await;
    let future_time = get_current_time() + Duration::from_secs(300);
    let nearest = expect_refusal(&cluster, &main, future_time, "confirmed the time").await;
    assert!(nearest <= get_current_time());

    clock.set_offset(jiff::SignedDuration::from_secs(-3));
    let failure = cluster
        .try_restore_branch(&main, "1 second ago")
        .await
        .unwrap_err();
    assert!(
        failure.get_message().contains("clocks disagree"),
        "{failure:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn relative_time_is_refused_if_the_only_log_node_is_behind() {
    let (clock, cluster) = (TestClock::create(), TestCluster::start().await);
    create_source(&cluster).await;
    clock.set_offset(jiff::SignedDuration::from_secs(-20));
    for node in ["log-2", "log-3"] {
        cluster.stop_node(node).await;
    }
    // In the second round, only the object store's clock is right.
    for node in ["log-1", "controller-1"] {
        cluster.stop_node(node).await;
        cluster
            .start_node_with_environment(node, &clock.get_environment())
            .await;
        let time = get_current_time().to_string();
        let undo = ["undo", "shop", "--since", &time, "--until", &time];
        let failures = tokio::join!(
            cluster.expect_failure(&undo),
            cluster.expect_failure(&["restore", "shop", "--at=now"]),
            cluster.expect_failure(&["branch", "expire", "shop", "main", "--at=in 10s"])
        );
        for failure in [failures.0, failures.1, failures.2] {
            assert!(
                failure.get_message().contains("clocks disagree"),
                "{failure:?}"
            );
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn creation_time_follows_the_store_while_the_log_nodes_disagree() {
    let (clock, cluster) = (TestClock::create(), TestCluster::start().await);
    create_source(&cluster).await;
    clock.set_offset(jiff::SignedDuration::from_mins(-10));
    cluster.stop_node("log-3").await;
    for node in ["log-1", "controller-1"] {
        cluster.stop_node(node).await;
        cluster
            .start_node_with_environment(node, &clock.get_environment())
            .await;
    }
    // The controller may not have read the store's clock yet.
    let mut index = 0;
    wait_until("a new branch has the right creation time", async || {
        index += 1;
        let (name, start_time) = (format!("copy-{index}"), get_current_time());
        let branch = cluster.try_run(&["branch", "create", "shop", &name]).await;
        branch.is_ok_and(|branch| {
            let text = branch["created_at"].as_str().unwrap();
            let error = start_time.duration_since(text.parse().unwrap());
            error < jiff::SignedDuration::from_mins(1)
        })
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn present_of_a_lagging_controller_holds_every_acknowledged_commit() {
    let (clock, cluster) = (TestClock::create(), TestCluster::start().await);
    let main = create_source(&cluster).await;
    clock.set_offset(jiff::SignedDuration::from_millis(-450));
    cluster.stop_node("controller-1").await;
    cluster
        .start_node_with_environment("controller-1", &clock.get_environment())
        .await;
    cluster.show_branch(&main).await;
    main.connect_client()
        .await
        .batch_execute("DELETE FROM items")
        .await
        .unwrap();
    let copy = cluster.restore_branch(&main, "now").await;
    assert_eq!(query_i64(&copy.connect_client().await, COUNT).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn clock_step_during_a_start_fails_no_connection() {
    let (clock, cluster) = (TestClock::create(), TestCluster::start().await);
    let main = create_source(&cluster).await;
    cluster.stop_node("compute-1").await;
    cluster
        .start_node_with_environment("compute-1", &clock.get_environment())
        .await;
    main.wait_for_connection().await;
    cluster.suspend_compute(&main).await;
    cluster.pause_node("page-1");
    let step_clock = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        clock.set_offset(jiff::SignedDuration::from_millis(200));
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.resume_node("page-1");
    };
    let (client, ()) = tokio::join!(main.connect_client(), step_clock);
    assert!(query_i64(&client, COUNT).await > 0);
}

/// The local store rounds modification times up, so its clock appears up to 1 s ahead.
#[tokio::test(flavor = "multi_thread")]
async fn rounded_store_clock_does_not_dispute_a_relative_time() {
    let cluster = TestCluster::start().await;
    create_source(&cluster).await;
    for node in ["log-2", "log-3"] {
        cluster.stop_node(node).await;
    }
    // Each start reads the store's clock once, at a random fraction of a second.
    for _ in 0..8 {
        cluster.restart_node("controller-1").await;
        test_cluster::wait_until("the time is evaluated", async || {
            let failure = cluster
                .expect_failure(&["restore", "shop", "--at=30 days ago"])
                .await;
            !failure.get_message().contains("clocks disagree")
        })
        .await;
    }
}
