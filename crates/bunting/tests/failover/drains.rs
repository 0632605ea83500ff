//! `is_repair_pending` and `drained` never report a node as safe to take before it is.

use futures::future::join_all;
use test_cluster::{Branch, TestCluster, wait_until};

use crate::log_repair::reboot_log_node;
use crate::workload::{configure_cluster, is_repair_pending, wait_for_node_state, wait_for_repair};

async fn list_members(cluster: &TestCluster, branch: &Branch) -> Vec<String> {
    serde_json::from_value(cluster.show_branch(branch).await["log_nodes"].take()).unwrap()
}

/// The tenant's log is on the first three log nodes, and log-4 is up.
async fn start_with_spare_nodes(repair_delay: &str) -> (TestCluster, Branch) {
    let builder = configure_cluster("--page-nodes 2");
    let cluster = builder
        .with_environment("BUNTING_LOG_REPAIR_DELAY", repair_delay)
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    cluster.add_node("log-node").await;
    wait_for_node_state(&cluster, "log-4", "up").await;
    (cluster, main)
}

/// A drain ends only with a pass over the current topology. `page-2` must be a spare.
async fn wait_for_pass(cluster: &TestCluster) {
    cluster
        .run_command(&["node", "drain", "page-2", "--wait"])
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_is_pending_from_the_stop_of_a_log_node_until_its_new_disk_is_a_member() {
    let (cluster, main) = start_with_spare_nodes("1h").await;
    wait_for_repair(&cluster).await;
    for name in ["log-1", "log-2"] {
        cluster.kill_node(name);
        assert!(is_repair_pending(&cluster).await);
        wait_for_node_state(&cluster, name, "down").await;
        wait_for_pass(&cluster).await;
        assert!(is_repair_pending(&cluster).await);
        wait_until("the alert's gauge is 1", async || {
            cluster
                .read_metric("controller-1", "bunting_controller_repair_pending")
                .await
                == 1.0
        })
        .await;
        cluster.wipe_node(name);
        cluster.start_node(name).await;
        wait_for_repair(&cluster).await;
    }
    main.connect_client()
        .await
        .batch_execute("CREATE TABLE items ()")
        .await
        .unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_tenant_is_confirmed_once_all_its_log_nodes_are_up() {
    let cluster = configure_cluster("--page-nodes 2").start().await;
    let main = cluster.create_tenant("shop").await;
    main.connect_client().await;
    cluster.run_command(&["tenant", "delete", "shop"]).await;
    cluster.kill_node("log-3");
    reboot_log_node(&cluster, "log-1").await;
    wait_for_node_state(&cluster, "log-3", "down").await;
    wait_for_pass(&cluster).await;
    cluster.start_node("log-3").await;
    wait_for_node_state(&cluster, "log-3", "up").await;
    wait_for_repair(&cluster).await;
    cluster.kill_node("log-2");
    cluster.run_command(&["tenant", "undelete", "shop"]).await;
    main.wait_for_connection().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_of_a_node_that_is_down_waits_and_a_concurrent_one_is_refused() {
    let (cluster, main) = start_with_spare_nodes("1h").await;
    wait_for_repair(&cluster).await;
    cluster
        .inject_faults(&[
            "--latency-ms=500",
            "--method=PUT",
            "--prefix=catalog/cluster",
        ])
        .await;
    let names = ["log-1", "log-2"];
    let results =
        join_all(names.map(async |name| cluster.try_run(&["node", "drain", name]).await)).await;
    let accepted: Vec<_> = results
        .iter()
        .flatten()
        .map(|node| node["name"].as_str().unwrap())
        .collect();
    assert_eq!(accepted.len(), 1, "{results:?}");
    cluster.clear_faults().await;
    cluster.run_command(&["node", "undrain", accepted[0]]).await;

    cluster.kill_node("log-3");
    wait_for_node_state(&cluster, "log-3", "down").await;
    cluster
        .inject_faults(&[
            "--latency-ms=1000",
            "--method=PUT",
            "--prefix=catalog/tenants/",
        ])
        .await;
    cluster
        .run_command(&["node", "drain", "log-3", "--wait"])
        .await;
    assert_eq!(
        list_members(&cluster, &main).await,
        ["log-1", "log-2", "log-4"]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn delayed_creation_leaves_no_log_on_a_drained_node() {
    // Each new log has a member in each zone, and log-3 is alone in its zone.
    let cluster = configure_cluster("--zones 3 --log-nodes 4").start().await;
    wait_for_repair(&cluster).await;
    cluster
        .inject_faults(&[
            "--throttle-rate=1",
            "--method=PUT",
            "--prefix=catalog/tenants/shop",
        ])
        .await;
    let drain = async {
        cluster.run_command(&["node", "list"]).await;
        cluster
            .run_command(&["node", "drain", "log-3", "--wait"])
            .await;
        cluster.clear_faults().await;
    };
    let (creation, ()) = tokio::join!(cluster.try_run(&["tenant", "create", "shop"]), drain);
    match creation {
        Ok(main) => assert_eq!(
            list_members(&cluster, &main.into()).await,
            ["log-1", "log-2", "log-4"]
        ),
        // On a slow machine, the drain outlasts the timeout of the catalog write.
        Err(failure) => assert_eq!(failure.get_code(), "unavailable"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn undeleted_tenant_leaves_the_nodes_that_were_drained_meanwhile() {
    let cluster = configure_cluster("--compute-hosts 2 --page-nodes 2")
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let list_serving_nodes = async || {
        let _client = main.wait_for_connection().await;
        let details = cluster.show_running_branch(&main).await;
        [&details["compute"]["host"], &details["page_nodes"][0]]
            .map(|name| name.as_str().unwrap().to_owned())
    };
    let drained_nodes = list_serving_nodes().await;
    for command in ["delete", "undelete"] {
        cluster.run_command(&["tenant", command, "shop"]).await;
        for name in &drained_nodes {
            cluster
                .run_command(&["node", "drain", name, "--wait"])
                .await;
        }
    }
    let serving_nodes = list_serving_nodes().await;
    assert!(
        !serving_nodes
            .iter()
            .any(|name| drained_nodes.contains(name)),
        "{serving_nodes:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn change_toward_a_spare_that_has_failed_is_reverted() {
    let (cluster, main) = start_with_spare_nodes("1s").await;
    main.connect_client().await;
    cluster.suspend_compute(&main).await;

    // This is the record of a controller that has stopped after the first step of a change.
    cluster.kill_node("controller-1");
    cluster.kill_node("log-4");
    let objects = cluster.connect_object_store();
    let directory = node::NodeDirectory::new(
        objects.clone(),
        crate::internal_api::create_client(&cluster),
    );
    let spare = directory
        .get_recent_nodes(node::Role::LogNode)
        .await
        .remove(3);
    let catalog = catalog::Catalog::new(&objects);
    let tenant = catalog.read_stored_tenant("shop").await.unwrap();
    let branch = tenant.find_live_branch("main").unwrap();
    let (id, mut joint) = (branch.id, branch.log_configuration.clone());
    joint.generation += 1;
    joint.next_members.insert(joint.members.clone())[2] = types::LogMember {
        node: spare.node,
        disk: spare.disk.unwrap(),
    };
    catalog
        .update_logs(&tenant, move |record| {
            record.set_log_configuration(id, &joint)
        })
        .await
        .unwrap();
    let drain = catalog.update_cluster(|record| record.draining_nodes.extend(["log-3".into()]));
    drain.await.unwrap();

    reboot_log_node(&cluster, "log-1").await;
    cluster.start_node("controller-1").await;
    wait_until("the change is reverted", async || {
        list_members(&cluster, &main).await == ["log-1", "log-2", "log-3"]
    })
    .await;
    main.wait_for_connection().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_drain_fails_after_an_undrain_and_does_not_reverse_it() {
    let cluster = configure_cluster("--page-nodes 2").start().await;
    cluster.create_tenant("blocked").await;
    // No pass completes.
    cluster
        .inject_faults(&["--outage", "--prefix=catalog/tenants/blocked"])
        .await;
    let undrain = async {
        wait_for_node_state(&cluster, "page-2", "draining").await;
        cluster.run_command(&["node", "undrain", "page-2"]).await;
    };
    let drain = cluster.expect_failure(&["node", "drain", "page-2", "--wait"]);
    let (failure, ()) = tokio::join!(
        tokio::time::timeout(test_cluster::WAIT_TIMEOUT, drain),
        undrain
    );
    assert!(failure.unwrap().get_message().contains("was cancelled"));
    wait_for_node_state(&cluster, "page-2", "up").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn removal_deletes_the_record_last_and_can_be_repeated() {
    let builder = test_cluster::TestCluster::builder().with_arguments(["--page-nodes=2"]);
    let cluster = builder.start().await;
    cluster
        .run_command(&["node", "drain", "page-2", "--wait"])
        .await;
    cluster.stop_node("page-2").await;
    let is_down = async || cluster.read_log("controller-1").contains("node is down");
    test_cluster::wait_until("the node counts as down", is_down).await;
    let (removal, fault) = (
        ["node", "remove", "page-2"],
        ["--outage", "--method=DELETE", "--prefix=nodes/"],
    );
    cluster.inject_faults(&fault).await;
    assert_eq!(
        cluster.expect_failure(&removal).await.get_code(),
        "unavailable"
    );
    cluster.clear_faults().await;
    let list = cluster.run_command(&["node", "list"]).await;
    let mut nodes = list["nodes"].as_array().unwrap().iter();
    let node = nodes.find(|node| node["name"] == "page-2").unwrap();
    assert_eq!(node["is_draining"], false);
    cluster.run_command(&removal).await;
}
