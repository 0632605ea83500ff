//! The log of an idle branch has no log nodes.

use test_cluster::{
    Branch, TestCluster, get_current_time, query_i64, query_text, try_connect, wait_until,
};

async fn start_cluster() -> TestCluster {
    let builder = TestCluster::builder().with_short_timeouts();
    builder
        .with_environment("BUNTING_PARK_AFTER", "300ms")
        .start()
        .await
}

async fn is_parked(cluster: &TestCluster, branch: &Branch) -> bool {
    cluster.show_branch(branch).await["is_parked"] == true
}

async fn park_branch(cluster: &TestCluster, branch: &Branch) {
    cluster.suspend_compute(branch).await;
    wait_until("the log is parked", async || {
        is_parked(cluster, branch).await
    })
    .await;
}

async fn count_orders(branch: &Branch) -> i64 {
    query_i64(
        &branch.connect_client().await,
        "SELECT count(*) FROM orders",
    )
    .await
}

async fn create_shop(cluster: &TestCluster) -> Branch {
    let main = cluster.create_tenant("shop").await;
    let sql = "CREATE TABLE orders (id serial PRIMARY KEY);
               INSERT INTO orders SELECT FROM generate_series(1, 1000)";
    main.connect_client()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    main
}

async fn insert_order(branch: &Branch) -> i64 {
    let sql = "INSERT INTO orders DEFAULT VALUES RETURNING id";
    query_i64(&branch.connect_client().await, sql).await
}

#[tokio::test(flavor = "multi_thread")]
async fn parked_branch_wakes_after_the_loss_of_every_disk() {
    let cluster = start_cluster().await;
    let main = create_shop(&cluster).await;
    for expected_id in [1001, 1002] {
        park_branch(&cluster, &main).await;
        assert_eq!(
            cluster.show_branch(&main).await["log_nodes"],
            serde_json::json!([])
        );
        // The first wake finds the tombstones in the restarted journals.
        for name in ["log-1", "log-2", "log-3", "page-1"] {
            cluster.kill_node(name);
            if expected_id == 1002 {
                cluster.wipe_node(name);
            }
            cluster.start_node(name).await;
        }
        wait_until("the log nodes answer", async || {
            cluster.run_command(&["node", "list"]).await["is_repair_pending"] == false
        })
        .await;
        assert_eq!(insert_order(&main).await, expected_id);
    }
    let _client = main.connect_client().await;
    assert_eq!(
        cluster.show_branch(&main).await["available_log_node_count"],
        3
    );
    assert_eq!(
        count_orders(&cluster.create_branch(&main, "copy").await).await,
        1002
    );
    cluster.run_command(&["verify", "shop"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reading_the_past_wakes_no_branch() {
    let cluster = start_cluster().await;
    let main = create_shop(&cluster).await;
    let before_delete = get_current_time();
    let client = main.connect_client().await;
    client
        .batch_execute("DELETE FROM orders WHERE id > 10")
        .await
        .unwrap();
    park_branch(&cluster, &main).await;
    cluster.kill_node("page-1");
    cluster.wipe_node("page-1");
    cluster.start_node("page-1").await;

    let earlier = cluster.restore_branch(&main, before_delete).await;
    assert_eq!(count_orders(&earlier).await, 1000);
    assert_eq!(
        count_orders(&cluster.restore_branch(&main, get_current_time()).await).await,
        10
    );
    assert_eq!(
        count_orders(&cluster.create_branch(&main, "copy").await).await,
        10
    );
    let history = cluster
        .run_command(&["history", "shop", "--all-commits"])
        .await;
    assert!(history.to_string().contains("990"), "{history}");
    cluster.run_command(&["verify", "shop"]).await;
    let metric = "bunting_controller_woken_logs_total";
    assert_eq!(cluster.read_metric("controller-1", metric).await, 0.0);

    park_branch(&cluster, &earlier).await;
    let diff = cluster
        .run_command(&["diff", "shop", &earlier.name, "main", "--table", "orders"])
        .await;
    assert!(diff.to_string().contains("990"), "{diff}");
    park_branch(&cluster, &earlier).await;
    park_branch(&cluster, &main).await;
    cluster
        .run_command(&["branch", "promote", "shop", &earlier.name])
        .await;
    assert!(insert_order(&main).await > 1000);
    assert_eq!(count_orders(&main).await, 1001);
}

#[tokio::test(flavor = "multi_thread")]
async fn revocations_and_deletions_reach_a_parked_branch() {
    let cluster = start_cluster().await;
    let main = create_shop(&cluster).await;
    park_branch(&cluster, &main).await;
    cluster
        .run_command(&["tenant", "rotate-password", "shop"])
        .await;
    assert!(is_parked(&cluster, &main).await);
    assert!(try_connect(&main.url).await.is_err());
    let main = Branch::from(cluster.show_branch(&main).await);
    assert_eq!(count_orders(&main).await, 1000);

    for (deletion, recovery) in [
        (
            &["branch", "delete", "shop", "main"][..],
            &["branch", "undelete", "shop", "main"][..],
        ),
        (
            &["tenant", "delete", "shop"],
            &["tenant", "undelete", "shop"],
        ),
    ] {
        park_branch(&cluster, &main).await;
        cluster.run_command(deletion).await;
        assert!(try_connect(&main.url).await.is_err());
        cluster.run_command(recovery).await;
        insert_order(&main).await;
    }
    assert_eq!(count_orders(&main).await, 1002);

    park_branch(&cluster, &main).await;
    cluster
        .run_command(&["tenant", "delete", "shop", "--purge"])
        .await;
    let objects = cluster.connect_object_store();
    wait_until("the log and the index entry are purged", async || {
        objects.list_objects("log/").await.unwrap().is_empty()
            && objects
                .list_objects("catalog/active/")
                .await
                .unwrap()
                .is_empty()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn drains_skip_a_parked_tenant_and_its_wake_leaves_the_drained_nodes() {
    let cluster = start_cluster().await;
    let main = create_shop(&cluster).await;
    park_branch(&cluster, &main).await;
    let objects = cluster.connect_object_store();
    wait_until("the tenant has left the index", async || {
        objects
            .list_objects("catalog/active/")
            .await
            .unwrap()
            .is_empty()
    })
    .await;
    let count_visits =
        || cluster.read_metric("controller-1", "bunting_controller_repair_visits_total");
    let visit_count = count_visits().await;
    let drained_nodes = [
        ("log-node", "log-1"),
        ("page-node", "page-1"),
        ("compute-host", "compute-1"),
    ];
    for (role, _) in drained_nodes {
        cluster.add_node(role).await;
    }
    for (_, name) in drained_nodes {
        cluster.run_command(&["node", "drain", name]).await;
    }
    cluster
        .run_command(&["node", "drain", "log-1", "--wait"])
        .await;
    assert_eq!(count_visits().await, visit_count);

    let client = main.connect_client().await;
    wait_until("the branch has left the drained nodes", async || {
        let details = cluster.show_branch(&main).await.to_string();
        drained_nodes
            .iter()
            .all(|(_, name)| !details.contains(name))
    })
    .await;
    assert_eq!(
        query_text(&client, "SELECT max(id) FROM orders").await,
        "1000"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn connection_while_two_disks_are_gone_leaves_the_log_parked() {
    let cluster = start_cluster().await;
    let main = create_shop(&cluster).await;
    park_branch(&cluster, &main).await;
    for name in ["log-1", "log-2"] {
        cluster.kill_node(name);
        cluster.wipe_node(name);
    }
    let return_nodes = async {
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        tokio::join!(cluster.start_node("log-1"), cluster.start_node("log-2"));
    };
    let (client, ()) = tokio::join!(main.wait_for_connection(), return_nodes);
    assert_eq!(
        query_i64(&client, "SELECT count(*) FROM orders").await,
        1000
    );
}

/// Without a controller, the proxy starts a compute from its cached spec.
#[tokio::test(flavor = "multi_thread")]
async fn cached_route_starts_no_writer_on_a_parked_log() {
    let cluster = start_cluster().await;
    let main = create_shop(&cluster).await;
    park_branch(&cluster, &main).await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let parked = catalog.read_stored_tenant("shop").await.unwrap();
    cluster.kill_node("controller-1");
    cluster.restart_node("compute-1").await;
    let error = try_connect(&main.url).await.unwrap_err();
    assert!(format!("{error:?}").contains("parked"), "{error:?}");
    assert_eq!(catalog.read_stored_tenant("shop").await.unwrap(), parked);
    cluster.start_node("controller-1").await;
    assert_eq!(
        query_i64(
            &main.wait_for_connection().await,
            "SELECT count(*) FROM orders"
        )
        .await,
        1000
    );
}
