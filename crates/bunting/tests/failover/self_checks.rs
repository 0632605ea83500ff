//! Nodes that lack the object store or a usable disk, while their peers do not.

use std::time::Duration;

use rpc::controller::BranchSelector;
use test_cluster::{Branch, TestCluster, query_i64, try_connect, wait_until};

use crate::internal_api::{create_client, get_spec};
use crate::partial_failures::{CONNECTIVITY_FILE_NAME, cut_off_node, restart_with_io_faults};
use crate::workload::{Workload, configure_cluster, wait_for_node_state};

#[tokio::test(flavor = "multi_thread")]
async fn page_node_and_controller_without_the_store_count_as_down() {
    let workload =
        Workload::start(configure_cluster("--page-nodes 2 --controllers 2").with_short_timeouts())
            .await;
    let cluster = &workload.cluster;
    cluster.suspend_compute(&workload.main).await;
    let page_node = workload.get_page_node().await;
    cluster.kill_node(&page_node);
    cluster.wipe_node(&page_node);
    cluster.start_node(&page_node).await;
    let faulty_nodes = [page_node.as_str(), "controller-2"];
    let connectivity_file = cluster.get_scratch_directory().join(CONNECTIVITY_FILE_NAME);
    std::fs::write(&connectivity_file, "").unwrap();
    for name in faulty_nodes {
        cut_off_node(cluster, name, &["object-store"]).await;
        wait_for_node_state(cluster, name, "up").await;
    }
    std::fs::remove_file(&connectivity_file).unwrap();
    // The restart ends the established connections.
    cluster.restart_node("object-store").await;
    wait_until("both nodes are diagnosed", async || {
        cluster
            .read_log("controller-1")
            .matches("NoObjectStore")
            .count()
            >= 2
    })
    .await;
    workload.check_branch().await;

    std::fs::write(&connectivity_file, "").unwrap();
    for name in faulty_nodes {
        wait_for_node_state(cluster, name, "up").await;
    }
    assert_ne!(workload.get_page_node().await, page_node);
}

/// The host can still use the files and directories that it has opened.
fn prevent_new_files(cluster: &TestCluster, host: &str) {
    for name in ["computes", "verifiers"] {
        let directory = cluster.get_node(host).data_dir.join(name);
        std::fs::rename(&directory, directory.with_extension("lost")).unwrap();
        std::fs::write(&directory, "").unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn running_compute_leaves_a_host_with_an_unusable_disk() {
    let workload = Workload::start(configure_cluster("--compute-hosts 2")).await;
    let (cluster, main) = (&workload.cluster, &workload.main);
    let _session = main.connect_client().await;
    let host = workload.get_compute_host().await;
    prevent_new_files(cluster, &host);
    wait_until("another host runs the compute", async || {
        let branch = cluster.show_branch(main).await;
        branch["compute"]["host"]
            .as_str()
            .is_some_and(|it| it != host)
    })
    .await;
    workload.check_branch().await;
    workload.check_new_commits().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn new_password_connects_after_a_rotation_has_failed_on_an_unusable_disk() {
    let cluster = TestCluster::start().await;
    let previous = cluster.create_tenant("shop").await;
    let _session = previous.connect_client().await;
    prevent_new_files(&cluster, "compute-1");
    cluster
        .expect_failure(&["tenant", "rotate-password", "shop"])
        .await;
    let current = Branch::from(cluster.show_branch(&previous).await);
    current.wait_for_connection().await;
    assert!(try_connect(&previous.url).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn suspended_branch_leaves_a_host_with_an_unusable_disk() {
    let workload = Workload::start(configure_cluster("--compute-hosts 2")).await;
    let (cluster, main) = (&workload.cluster, &workload.main);
    let sql = "CREATE TABLE items AS SELECT generate_series(1, 100)";
    main.connect_client()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    let host = workload.get_compute_host().await;
    cluster.suspend_compute(main).await;
    prevent_new_files(cluster, &host);

    let client = main.wait_for_connection().await;
    assert_eq!(query_i64(&client, "SELECT count(*) FROM items").await, 100);
    cluster
        .create_branch(main, "copy")
        .await
        .connect_client()
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn compute_stays_on_one_host_while_each_controller_reaches_another() {
    let cluster = configure_cluster("--compute-hosts 2 --controllers 2")
        .start()
        .await;
    cluster.create_tenant("shop").await;
    // Each controller, the host that it cannot reach, and the other one.
    let sides = [
        ["controller-1", "compute-1", "compute-2"],
        ["controller-2", "compute-2", "compute-1"],
    ];
    for [controller, host, _] in sides {
        cut_off_node(&cluster, controller, &[host]).await;
    }
    for [controller, host, _] in sides {
        let is_down = |line: &str| line.contains("node is down") && line.contains(host);
        let has_noticed = async || cluster.read_log(controller).lines().any(is_down);
        wait_until("the controller has lost its host", has_noticed).await;
    }
    let mut generations = Vec::new();
    for [controller, ..] in sides.repeat(4) {
        // A cached record would hide the other controller's move.
        tokio::time::sleep(Duration::from_millis(1100)).await;
        let spec = get_spec(
            &cluster,
            controller,
            "shop",
            BranchSelector::Name("main".into()),
        )
        .await;
        generations.push(spec.writer_generation);
    }
    assert_eq!(generations[2], generations[7], "{generations:?}");

    let selector = || BranchSelector::Name("main".into());
    let get_host = async |controller| {
        get_spec(&cluster, controller, "shop", selector())
            .await
            .host
            .name
    };
    let host = get_host("controller-1").await;
    let [controller, _, other_host] = sides.into_iter().find(|side| side[1] == host).unwrap();
    cluster.kill_node(&host);
    wait_until("the compute has left the dead host", async || {
        get_host(controller).await == other_host
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn page_node_that_can_only_read_the_store_counts_as_down() {
    let cluster = configure_cluster("--page-nodes 2").start().await;
    let main = cluster.create_tenant("shop").await;
    let page_node = cluster.show_branch(&main).await["page_nodes"][0].take();
    let page_node = page_node.as_str().unwrap();
    restart_with_io_faults(&cluster, page_node, "REFUSED_REQUEST", "PUT /").await;
    let has_failed = async || cluster.read_log(page_node).contains("cannot register");
    wait_until("a write has failed", has_failed).await;
    let wait_for_diagnosis = async {
        while !cluster.read_log("controller-1").contains("NoObjectStore") {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(35), wait_for_diagnosis).await;
    result.expect("a node that cannot write to the store must count as down");
}

#[tokio::test(flavor = "multi_thread")]
async fn catalog_write_is_confirmed_by_a_store_that_takes_ten_seconds() {
    let cluster = configure_cluster("").start().await;
    cluster.create_tenant("shop").await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let tenant = catalog.read_stored_tenant("shop").await.unwrap();
    let fault = ["--method=PUT", "--prefix=catalog/", "--latency-ms=10000"];
    cluster.inject_faults(&fault).await;
    let update = catalog.update_tenant(&tenant, |record| {
        record.token_generation = 7;
        Ok(())
    });
    assert_eq!(update.await.unwrap().token_generation, 7);
}

#[tokio::test(flavor = "multi_thread")]
async fn failover_and_restore_succeed_while_each_write_to_the_store_takes_six_seconds() {
    let workload = Workload::start(configure_cluster("--compute-hosts 2")).await;
    let cluster = &workload.cluster;
    let host = workload.get_compute_host().await;
    let fault = ["--method=PUT", "--latency-ms=6000"];
    cluster.inject_faults(&fault).await;
    cluster.kill_node(&host);
    workload.check_branch().await;
    workload.check_new_commits().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn store_check_accepts_a_slow_response_and_restarts_after_a_pause() {
    let cluster = configure_cluster("").start().await;
    let (client, nodes) = (create_client(&cluster), cluster.open_local_cluster());
    let address = nodes
        .get_node("page-1")
        .unwrap()
        .get_internal_address()
        .to_string();
    // Whether the node reports failed checks, and whether successful ones.
    let wait_for_results = async |expected: [bool; 2]| {
        wait_until(&format!("the node reports {expected:?}"), async || {
            let condition = client
                .send_request(&address, &node::Ping)
                .await
                .unwrap()
                .condition;
            [
                condition.failed_store_check_count > 0,
                condition.successful_store_check_count > 0,
            ] == expected
        })
        .await
    };
    cluster.inject_faults(&["--latency-ms=4500"]).await;
    wait_for_results([true, false]).await;
    wait_for_results([false, true]).await;

    cluster.pause_node("page-1");
    cluster.inject_faults(&["--outage"]).await;
    tokio::time::sleep(Duration::from_secs(12)).await;
    cluster.resume_node("page-1");
    wait_for_results([false, false]).await;
}
