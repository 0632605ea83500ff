//! An attempt that the command line has abandoned changes nothing when it arrives later.

use std::time::Duration;

use serde_json::Value;
use test_cluster::{TestCluster, query_i64, wait_until};

use crate::{api_proxy::ApiProxy, preconditions::send_with_key};

#[tokio::test(flavor = "multi_thread")]
async fn refused_request_does_not_change_the_next_holder_of_its_name() {
    let cluster = TestCluster::start().await;
    let proxy = ApiProxy::start(&cluster).await;
    let list_branches = async || cluster.run_command(&["branch", "list", "shop"]).await;
    for (refused_command, creation) in [
        ("tenant delete shop --purge", "tenant create shop"),
        ("branch delete shop first", "branch create shop first"),
        ("branch promote shop second", "branch create shop second"),
        (
            "branch expire shop third --at 1h",
            "branch create shop third",
        ),
        (
            "branch create shop copy --from fourth",
            "branch create shop fourth",
        ),
    ] {
        let create = async {
            cluster
                .run_command(&Vec::from_iter(creation.split(' ')))
                .await;
            list_branches().await
        };
        let (code, expected) = proxy
            .run_with_late_attempt(&cluster, refused_command, create)
            .await;
        assert_eq!(list_branches().await, expected, "{refused_command}");
        assert_eq!(code, "unavailable", "{refused_command}");
    }
    let (split, create) = (
        "tenant split blog --shards 2",
        cluster.create_tenant("blog"),
    );
    proxy.run_with_late_attempt(&cluster, split, create).await;
    let tenant = cluster.run_command(&["tenant", "show", "blog"]).await;
    assert_eq!(tenant["page_nodes"], serde_json::json!(["page-1"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn late_attempt_does_not_shorten_the_retention_again() {
    let cluster = TestCluster::start().await;
    let proxy = ApiProxy::start(&cluster).await;
    let read_version = async || {
        crate::rest_api::send_request(cluster.build_api_request("GET", "/v1/preconditions")).await
    };
    let first_version = read_version().await;
    let set_back = async {
        assert_ne!(read_version().await, first_version);
        let is_applied = cluster.run_command(&["retention", "show"]).await["retention"] == "1m";
        (
            is_applied,
            cluster.run_command(&["retention", "set", "7d"]).await,
        )
    };
    let (code, (is_applied, expected)) = proxy
        .run_with_late_attempt(&cluster, "retention set 1m --confirm", set_back)
        .await;
    assert_eq!((code, is_applied), (Value::Null, true));
    assert_eq!(cluster.run_command(&["retention", "show"]).await, expected);

    for expected_window in ["1m", "7d"] {
        let request = cluster
            .build_api_request("PUT", "/v1/retention")
            .header("idempotency-key", "1");
        let request = request.body(r#"{"retention": "1m", "confirm": true}"#);
        let (_, response) = crate::rest_api::send_request(request).await;
        assert_eq!(response["retention"], expected_window);
        cluster.run_command(&["retention", "set", "7d"]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn relative_time_counts_from_the_start_of_the_command() {
    const OFFSET: Duration = Duration::from_secs(3);
    let cluster = TestCluster::start().await;
    let proxy = ApiProxy::start(&cluster).await;
    let client = cluster.create_tenant("shop").await.connect_client().await;
    client
        .batch_execute("CREATE TABLE orders AS SELECT 1")
        .await
        .unwrap();
    tokio::time::sleep(OFFSET).await;
    let pause = proxy.forwarding_lock.write().await;
    let (copy, ()) = tokio::join!(
        proxy.run_command(&cluster, "restore shop --at=-3s"),
        async {
            proxy.request_arrived.notified().await;
            client.batch_execute("DELETE FROM orders").await.unwrap();
            tokio::time::sleep(OFFSET + Duration::from_secs(1)).await;
            drop(pause);
        }
    );
    let copy = test_cluster::Branch::from(copy).connect_client().await;
    assert_eq!(query_i64(&copy, "SELECT count(*) FROM orders").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn late_drain_or_removal_leaves_a_running_node_in_service() {
    let builder = TestCluster::builder().with_arguments(["--compute-hosts", "2"]);
    let cluster = builder.start().await;
    let proxy = ApiProxy::start(&cluster).await;
    let undrain = cluster.run_command(&["node", "undrain", "compute-2"]);
    proxy
        .run_with_late_attempt(&cluster, "node drain compute-2", undrain)
        .await;
    let main = cluster.create_tenant("shop").await;
    cluster
        .run_command(&["compute", "move", "shop", "main", "--to", "compute-2"])
        .await;
    let sql = "CREATE TABLE carts AS SELECT 1";
    main.connect_client()
        .await
        .batch_execute(sql)
        .await
        .unwrap();

    // This is the last step of the removal of a previous node of that name.
    let (objects, key) = (cluster.connect_object_store(), "nodes/compute-2");
    objects.delete_object(key).await.unwrap();
    let is_registered = async || objects.get_object(key).await.unwrap().is_some();
    wait_until("the node's record is restored", is_registered).await;
    let state = cluster
        .run_command(&["compute", "restart", "shop", "main"])
        .await;
    assert_eq!(state["compute"]["host"], "compute-2");
    let client = main.connect_client().await;
    assert_eq!(query_i64(&client, "SELECT count(*) FROM carts").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn late_or_repeated_stop_leaves_the_next_compute_running() {
    let cluster = TestCluster::start().await;
    let proxy = ApiProxy::start(&cluster).await;
    let main = cluster.create_tenant("shop").await;
    // The first command finds no running compute, and the others find one.
    let kill = "compute restart shop main --kill";
    for command in [kill, kill, "compute suspend shop main"] {
        let (code, session) = proxy
            .run_with_late_attempt(&cluster, command, main.connect_client())
            .await;
        assert_eq!(code, Value::Null, "{command}");
        session.batch_execute("SELECT").await.expect(command);
    }
    let request = r#"POST /shop/branches/main/compute/restart {"kill": true}"#;
    let (status, first) = send_with_key(&cluster, request).await;
    assert_eq!(status, 200, "{first}");
    let (_, repetition) = send_with_key(&cluster, request).await;
    assert_eq!(repetition["compute"]["pid"], first["compute"]["pid"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn late_registration_does_not_displace_a_running_node() {
    let cluster = TestCluster::start().await;
    let unresponsive_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let previous_record = node::NodeRecord {
        node: types::NodeAddress {
            name: "compute-1".to_owned(),
            address: unresponsive_listener.local_addr().unwrap().to_string(),
        },
        role: node::Role::ComputeHost,
        zone: String::new(),
        disk: None,
    };
    let format = types::envelope::Format {
        name: "node record",
        magic: *b"BNOD",
        version: 1,
    };
    let (objects, bytes) = (
        cluster.connect_object_store(),
        format.encode(&previous_record),
    );
    objects
        .put_object("nodes/compute-1", bytes.into())
        .await
        .unwrap();
    // A listing that has this node also has the record above.
    let later_node = cluster.add_node("page-node").await;
    let list_nodes = async || cluster.run_command(&["node", "list"]).await.to_string();
    wait_until("the later node is listed", async || {
        list_nodes().await.contains(&later_node)
    })
    .await;
    let address = cluster
        .open_local_cluster()
        .get_node("compute-1")
        .unwrap()
        .get_internal_address();
    wait_until("the running node is listed", async || {
        list_nodes().await.contains(&format!("\"{address}\""))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_import_keeps_a_branch_or_a_role_that_follows_its_last_check() {
    let cluster = TestCluster::start().await;
    let source = cluster.create_tenant("source").await;
    let sql =
        "CREATE TABLE items (CHECK (current_database() = 'app')); INSERT INTO items DEFAULT VALUES";
    test_cluster::query_rows(&source.connect_client().await, sql).await;
    for name in ["branches", "roles"] {
        let proxy = ApiProxy::start(&cluster).await;
        let pause = proxy.change_lock.write().await;
        let command_line = format!("tenant import {name} --from {}", source.url);
        let mut import = std::pin::pin!(proxy.run_command(&cluster, &command_line));
        tokio::select! {
            output = &mut import => panic!("the import sent no deletion: {output}"),
            () = proxy.deletion_arrived.notified() => {}
        }
        let main = test_cluster::Branch::from(
            cluster.run_command(&["branch", "show", name, "main"]).await,
        );
        let (branch, query) = if name == "branches" {
            (cluster.create_branch(&main, "copy").await, "SELECT")
        } else {
            let client = test_cluster::connect_client(&main.url.replace("/app", "/postgres")).await;
            test_cluster::query_rows(&client, "CREATE ROLE web").await;
            (main, "SELECT 'web'::regrole")
        };
        drop(pause);
        let output = import.await.to_string();
        assert!(output.contains("another client has used it"), "{output}");
        let client = test_cluster::connect_client(&branch.url.replace("/app", "/postgres")).await;
        test_cluster::query_rows(&client, query).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repetition_after_a_lost_response_keeps_a_later_retention() {
    let cluster = TestCluster::start().await;
    let proxy = ApiProxy::start(&cluster).await;
    let (first_attempt, pause) = (
        proxy.intercept_next_change(),
        proxy.change_lock.write().await,
    );
    let set_back = async {
        proxy.deliver_request(&first_attempt.await.unwrap()).await;
        cluster.run_command(&["retention", "set", "7d"]).await;
        drop(pause);
    };
    let (output, ()) = tokio::join!(
        proxy.run_command(&cluster, "retention set 1h --confirm"),
        set_back
    );
    assert_eq!(
        cluster.run_command(&["retention", "show"]).await["retention"],
        "7d"
    );
    assert_eq!(output["error"], Value::Null);
}

#[tokio::test(flavor = "multi_thread")]
async fn repetition_succeeds_after_background_work_or_its_own_first_attempt() {
    let builder = TestCluster::builder().with_arguments(["--compute-hosts", "2"]);
    let cluster = builder.start().await;
    let proxy = ApiProxy::start(&cluster).await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    for is_delivered in [false, true] {
        for command in [
            "retention set 1h --confirm",
            "retention set 7d",
            "node drain compute-2",
            "node undrain compute-2",
        ] {
            let first_attempt = proxy.intercept_next_change();
            let pause = proxy.change_lock.write().await;
            let change_record = async {
                let request = first_attempt.await.unwrap();
                if is_delivered {
                    proxy.deliver_request(&request).await;
                }
                let update = catalog.update_cluster(|record| record.repaired_topology ^= 1);
                update.await.unwrap();
                drop(pause);
            };
            let (output, ()) = tokio::join!(proxy.run_command(&cluster, command), change_record);
            assert_eq!(output["error"], Value::Null, "{command}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_is_refused_although_the_first_controller_is_slow() {
    let cluster = TestCluster::start().await;
    cluster.create_tenant("shop").await;
    let proxies = [
        ApiProxy::start(&cluster).await,
        ApiProxy::start(&cluster).await,
    ];
    for proxy in &proxies {
        *proxy.stall_duration.lock().unwrap() = Some(std::time::Duration::from_secs(2));
    }
    let urls = format!("{},{}", proxies[0].url, proxies[1].url);
    let command = format!("restore shop --at 2001-01-01T00:00:00Z --api-url {urls}");
    let output = proxies[0].run_command(&cluster, &command).await;
    assert_eq!(output["error"]["code"], "time_out_of_range", "{output}");
}
