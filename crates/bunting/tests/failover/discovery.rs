//! How a controller judges nodes that are new, have a damaged record, or keep restarting.

use rpc::controller::BranchSelector;
use test_cluster::query_i64;

use crate::internal_api::get_spec;
use crate::workload::{configure_cluster, wait_for_node_state};

#[tokio::test(flavor = "multi_thread")]
async fn controller_that_has_not_listed_a_new_host_leaves_its_compute_running() {
    let cluster = configure_cluster("--controllers 2").start().await;
    cluster.pause_node("controller-2");
    let main = cluster.create_tenant("shop").await;
    let sql = "CREATE SEQUENCE tickets; SELECT nextval('tickets')";
    main.connect_client()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    let host = cluster.add_node("compute-host").await;
    wait_for_node_state(&cluster, &host, "up").await;
    cluster
        .run_command(&["compute", "move", "shop", "main", "--to", &host])
        .await;

    cluster
        .inject_faults(&["--latency-ms=1000", "--method=LIST", "--prefix=nodes/"])
        .await;
    cluster.resume_node("controller-2");
    get_spec(
        &cluster,
        "controller-2",
        "shop",
        BranchSelector::Name("main".into()),
    )
    .await;
    let client = main.wait_for_connection().await;
    // A fence would have made the sequence skip values.
    assert_eq!(query_i64(&client, "SELECT nextval('tickets')").await, 2);
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let tenant = catalog.read_stored_tenant("shop").await.unwrap();
    assert_eq!(
        tenant.find_live_branch("main").unwrap().compute_host.name,
        host
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_node_record_hides_no_other_node() {
    let cluster = configure_cluster("").start().await;
    let main = cluster.create_tenant("shop").await;
    cluster
        .connect_object_store()
        .put_object("nodes/proxy-2", "damaged".into())
        .await
        .unwrap();
    cluster.restart_node("controller-1").await;
    cluster
        .create_branch(&main, "copy")
        .await
        .connect_client()
        .await;
    assert!(cluster.read_log("controller-1").contains("nodes/proxy-2"));
}

#[tokio::test(flavor = "multi_thread")]
async fn log_node_in_a_crash_loop_is_replaced() {
    let cluster = configure_cluster("")
        .with_environment("BUNTING_LOG_REPAIR_DELAY", "4s")
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let spare = cluster.add_node("log-node").await;
    test_cluster::wait_until("the spare is a member", async || {
        cluster.restart_node("log-1").await;
        // Each process answers a few pings.
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        cluster.show_branch(&main).await["log_nodes"]
            .to_string()
            .contains(&spare)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn controller_that_cannot_list_the_nodes_refuses_a_move_as_unavailable() {
    let cluster = configure_cluster("--compute-hosts 2").start().await;
    cluster.create_tenant("shop").await;
    cluster
        .inject_faults(&["--outage", "--prefix=nodes/"])
        .await;
    cluster.restart_node("controller-1").await;
    let arguments = ["compute", "move", "shop", "main"];
    let failure = cluster.expect_failure(&arguments).await;
    assert_eq!(failure.get_code(), "unavailable", "{failure:?}");
    cluster.clear_faults().await;
    test_cluster::wait_until("the move succeeds", async || {
        cluster.try_run(&arguments).await.is_ok()
    })
    .await;
}
