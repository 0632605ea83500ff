//! A tenant's deletion erases no restored branch, and a branch that an earlier release erased blocks
//! no command.

use std::time::Duration;

use test_cluster::{Branch, TestCluster, query_i64, wait_for_value};
use tokio::time::sleep;

async fn create_orders(cluster: &TestCluster) -> Branch {
    let main = cluster.create_tenant("shop").await;
    let sql = "CREATE TABLE orders AS SELECT 7::bigint";
    main.connect_client()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    main
}

/// The first command's slow write lets the restore and the deletion share the next one.
async fn restore_beside_deletion(cluster: &TestCluster) -> Option<Branch> {
    let faults = [
        "--latency-ms",
        "2000",
        "--method",
        "PUT",
        "--prefix",
        "catalog/tenants/",
    ];
    cluster.inject_faults(&faults).await;
    let run_after = async |delay_ms, command: &str| {
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.try_run(&Vec::from_iter(command.split(' '))).await
    };
    let (_, copy, deletion) = tokio::join!(
        run_after(0, "branch expire shop main --never"),
        run_after(400, "restore shop --at now"),
        run_after(1200, "tenant delete shop"),
    );
    deletion.unwrap();
    // The controller settles the early start meanwhile.
    sleep(Duration::from_secs(4)).await;
    cluster.clear_faults().await;
    cluster.run_command(&["tenant", "undelete", "shop"]).await;
    copy.ok().map(Branch::from)
}

#[tokio::test(flavor = "multi_thread")]
async fn branch_that_is_published_with_its_tenants_deletion_survives() {
    let cluster = TestCluster::start().await;
    create_orders(&cluster).await;
    let restore = async || restore_beside_deletion(&cluster).await;
    let condition = "a restore precedes the deletion";
    let copy = wait_for_value(condition, Duration::from_secs(120), restore).await;
    assert_eq!(
        query_i64(&copy.connect_client().await, "TABLE orders").await,
        7
    );
}

/// Leaves what the purge of an early start leaves: a deleted log, and no object.
async fn erase_branch(cluster: &TestCluster, name: &str) {
    let objects = cluster.connect_object_store();
    let tenant = catalog::Catalog::new(&objects)
        .read_stored_tenant("shop")
        .await
        .unwrap();
    let spec = tenant.build_log_spec(tenant.find_live_branch(name).unwrap());
    let local = cluster.open_local_cluster();
    let credentials = rpc::Credentials::from_secret(local.get_cluster_secret()).unwrap();
    let logs = log_client::LogClient::new(rpc::Client::new(credentials));
    logs.delete_log(&spec).await.unwrap();
    for prefix in ["log", "layers", "manifests", "compute"] {
        objects
            .delete_prefix(&format!("{prefix}/{}/", spec.key))
            .await
            .unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn erased_branch_blocks_no_rotation_drain_promotion_or_deletion() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    for name in ["erased", "replaced"] {
        cluster.create_branch(&main, name).await;
        erase_branch(&cluster, name).await;
    }
    let failure = cluster.expect_failure(&["verify", "shop"]).await;
    assert_eq!(failure.get_code(), "verification_failed", "{failure:?}");
    assert!(
        failure
            .get_message()
            .contains("branch erased: its log is deleted")
    );
    cluster.add_node("log-node").await;
    for command in [
        "tenant rotate-password shop",
        "node drain log-1 --wait",
        "branch delete shop erased",
        "branch create shop erased",
    ] {
        cluster
            .run_command(&Vec::from_iter(command.split(' ')))
            .await;
    }
    let command = "branch promote shop erased --replace replaced --skip-sequences";
    let promotion = cluster
        .run_command(&Vec::from_iter(command.split(' ')))
        .await;
    let previous_name = promotion["previous"]["branch"].as_str().unwrap();
    cluster
        .run_command(&["branch", "delete", "shop", previous_name])
        .await;
    Branch::from(promotion).connect_client().await;
    cluster.run_command(&["verify", "shop"]).await;
}
