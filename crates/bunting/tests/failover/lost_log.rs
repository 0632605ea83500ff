//! The procedure for a branch that has lost two of its three log disks.

use test_cluster::{Branch, TestCluster, query_i64, wait_until};

use crate::workload::configure_cluster;

async fn restart_without_log(cluster: &TestCluster) {
    cluster.start_all_nodes().await;
    wait_until("the error names the lost disks", async || {
        let failure = cluster.expect_failure(&["history", "shop"]).await;
        failure
            .get_message()
            .contains("log disks of branch \"main\" are lost")
    })
    .await;
}

const PROMOTE_COPY: [&str; 4] = ["branch", "promote", "shop", "copy"];

async fn restore_archived_state(cluster: &TestCluster, main: &Branch) -> Branch {
    let latest = cluster.show_branch(main).await["latest_restorable"].take();
    let time = latest.as_str().unwrap();
    let arguments = ["restore", "shop", "--at", time, "--name", "copy"];
    Branch::from(cluster.run_command(&arguments).await)
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_from_the_archive_replaces_a_branch_whose_log_is_lost() {
    let cluster = configure_cluster("--log-nodes 3").start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    for sql in [
        "CREATE TABLE items AS SELECT generate_series(1, 100)",
        "CREATE TABLE last_commit ()",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    // This archives the log.
    cluster.show_branch(&main).await;
    for name in ["log-1", "log-2"] {
        cluster.kill_node(name);
        cluster.wipe_node(name);
    }
    restart_without_log(&cluster).await;
    // The compute of `main` still runs, and can commit no password.
    cluster
        .run_command(&["tenant", "rotate-password", "shop"])
        .await;
    let main = Branch::from(cluster.show_branch(&main).await);

    restore_archived_state(&cluster, &main).await;
    let promotion = cluster.run_command(&PROMOTE_COPY).await;
    let previous = promotion["previous"]["branch"].as_str().unwrap();
    cluster
        .run_command(&["branch", "delete", "shop", previous])
        .await;

    let client = main.wait_for_connection().await;
    client
        .batch_execute("TABLE last_commit; INSERT INTO items VALUES (0)")
        .await
        .unwrap();
    assert_eq!(query_i64(&client, "SELECT count(*) FROM items").await, 101);
    cluster.run_command(&["verify", "shop"]).await;
    cluster
        .run_command(&["tenant", "rotate-password", "shop"])
        .await;
    wait_until("repair is complete", async || {
        cluster.run_command(&["node", "list"]).await["is_repair_pending"] == false
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn promotion_does_not_guess_the_sequence_values_of_a_lost_log() {
    let cluster = configure_cluster("--log-nodes 3").start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    client.batch_execute("CREATE SEQUENCE ids").await.unwrap();
    client
        .batch_execute("CREATE TABLE last_commit ()")
        .await
        .unwrap();
    cluster.show_branch(&main).await;
    cluster
        .inject_faults(&["--outage", "--method", "PUT", "--prefix", "log/"])
        .await;
    query_i64(
        &client,
        "SELECT max(nextval('ids')) FROM generate_series(1, 100)",
    )
    .await;
    for name in ["log-1", "log-2", "log-3"] {
        cluster.kill_node(name);
        cluster.wipe_node(name);
    }
    cluster.clear_faults().await;
    restart_without_log(&cluster).await;
    let copy = restore_archived_state(&cluster, &main).await;
    let failure = cluster.expect_failure(&PROMOTE_COPY).await;
    let expected = "last values of sequence public.ids in database app are unknown";
    assert!(failure.get_message().contains(expected), "{failure:?}");
    assert!(cluster.show_branch(&main).await["parent"].is_null());

    query_i64(&copy.connect_client().await, "SELECT setval('ids', 100)").await;
    let arguments = [&PROMOTE_COPY[..], &["--skip-sequences"]].concat();
    cluster.run_command(&arguments).await;
    let client = main.wait_for_connection().await;
    assert!(query_i64(&client, "SELECT nextval('ids')").await > 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn promotion_repeats_no_value_of_a_log_that_is_lost_after_the_exchange() {
    let cluster = configure_cluster("--log-nodes 6").start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    client.batch_execute("CREATE SEQUENCE ids").await.unwrap();
    let list_log_nodes = async |branch: &Branch| -> Vec<String> {
        serde_json::from_value(cluster.show_branch(branch).await["log_nodes"].take()).unwrap()
    };
    let (mut copy_name, mut lost_nodes) = (String::new(), Vec::new());
    for index in 0..100 {
        copy_name = format!("copy-{index}");
        let kept_nodes = list_log_nodes(&cluster.create_branch(&main, &copy_name).await).await;
        lost_nodes = list_log_nodes(&main).await;
        if !lost_nodes.iter().any(|name| kept_nodes.contains(name)) {
            break;
        }
    }
    cluster
        .inject_faults(&["--outage", "--method", "PUT", "--prefix", "log/"])
        .await;
    query_i64(
        &client,
        "SELECT max(nextval('ids')) FROM generate_series(1, 100)",
    )
    .await;
    let arguments = ["branch", "promote", "shop", &copy_name];
    let failure = cluster.expect_failure(&arguments).await;
    assert!(
        failure.get_message().contains("nothing is promoted"),
        "{failure:?}"
    );
    query_i64(
        &client,
        "SELECT max(nextval('ids')) FROM generate_series(1, 100)",
    )
    .await;
    cluster.clear_faults().await;
    // The clean stop of the replaced compute waits for this, after the catalog write.
    cluster
        .inject_faults(&["--outage", "--method", "PUT", "--prefix", "compute/"])
        .await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let is_pending = async || {
        let tenant = catalog
            .get_tenant("shop", std::time::Duration::ZERO)
            .await
            .unwrap();
        tenant
            .branches
            .keys()
            .any(|id| tenant.find_pending_promotion(*id).is_some())
    };
    tokio::select! {
        result = cluster.try_run(&arguments) => panic!("the promotion has ended with {result:?}"),
        () = wait_until("the names are exchanged", is_pending) => {}
    }
    cluster.kill_node("controller-1");
    for name in &lost_nodes {
        cluster.kill_node(name);
        cluster.wipe_node(name);
    }
    cluster.clear_faults().await;
    cluster.start_all_nodes().await;
    cluster.restart_node("proxy-1").await;
    let value = query_i64(&main.wait_for_connection().await, "SELECT nextval('ids')").await;
    assert!(value > 200, "{value}");
}
