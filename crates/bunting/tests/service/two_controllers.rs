//! A controller that lags behind another: late repetitions of requests, and outdated records.

use reqwest::Method;
use rpc::controller::{BranchSelector, GetComputeSpec};
use serde_json::{Value, json};
use test_cluster::{TestCluster, query_i64, wait_until};

use crate::rest_api::send_request;

async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::builder()
        .with_arguments(["--controllers", "2"])
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    cluster.create_branch(&main, "copy").await;
    cluster
}

/// `request` is a method and a path below the tenant. Every call has the same idempotency key.
async fn call_controller(
    cluster: &TestCluster,
    index: usize,
    request: &str,
    body: &Value,
) -> (u16, Value) {
    let local = cluster.open_local_cluster();
    let (method, path) = request.split_once(' ').unwrap();
    let url = format!("{}/v1/tenants/shop{path}", local.get_api_urls()[index]);
    let request = crate::rest_api::create_http_client()
        .request(method.parse::<Method>().unwrap(), url)
        .bearer_auth(local.get_api_token())
        .header("idempotency-key", "repeated");
    send_request(request.json(body)).await
}

#[tokio::test(flavor = "multi_thread")]
async fn late_repetition_undoes_no_later_request() {
    let cluster = start_cluster().await;
    let read_state = async || {
        (
            cluster.run_command(&["branch", "list", "shop"]).await,
            cluster.run_command(&["tenant", "show", "shop"]).await,
        )
    };
    for (request, body, later_command) in [
        (
            "PUT /branches/copy/expiry",
            json!({ "expires_at": "1 hour" }),
            "branch expire shop copy --never",
        ),
        (
            "DELETE /branches/copy",
            json!({}),
            "branch create shop copy",
        ),
        (
            "POST /branches/copy/undelete",
            json!({ "name": "old" }),
            "branch delete shop old",
        ),
        (
            "POST /rotate-password",
            json!({}),
            "tenant rotate-password shop",
        ),
        (
            "PATCH /settings",
            json!({ "max_connections": 50 }),
            "tenant set shop --max-connections 60",
        ),
        ("DELETE ?purge=true", json!({}), "tenant create shop"),
    ] {
        let first = call_controller(&cluster, 0, request, &body).await;
        assert_eq!(first.0, 200, "{request}: {first:?}");
        cluster
            .run_command(&Vec::from_iter(later_command.split(' ')))
            .await;
        let expected = read_state().await;
        let repetition = call_controller(&cluster, 1, request, &body).await;
        assert_eq!(repetition.0, 200, "{request}: {repetition:?}");
        assert_eq!(read_state().await, expected, "{request}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_tenant_deletion_succeeds_and_another_does_not() {
    let cluster = start_cluster().await;
    for index in [0, 1] {
        let response = call_controller(&cluster, index, "DELETE ?purge=true", &json!({})).await;
        assert_eq!(response, (200, json!({ "tenant": "shop" })));
    }
    let failure = cluster
        .expect_failure(&["tenant", "delete", "shop", "--purge"])
        .await;
    assert_eq!(failure.get_code(), "not_found");
}

#[tokio::test(flavor = "multi_thread")]
async fn outdated_record_gives_no_wrong_answer_during_an_outage() {
    let cluster = start_cluster().await;
    let call = async |index, request| call_controller(&cluster, index, request, &json!({})).await;
    assert_eq!(call(1, "GET /branches").await.0, 200);
    let promotion = call(0, "POST /branches/copy/promote").await.1;
    let previous = format!(
        "GET /branches/{}",
        promotion["previous"]["branch"].as_str().unwrap()
    );
    let requests = ["GET /branches", "GET /branches/main", &previous];
    let read_all = |index| futures::future::join_all(requests.map(|request| call(index, request)));
    let expected = read_all(0).await;
    cluster
        .inject_faults(&["--outage", "--prefix", "catalog/"])
        .await;
    for ((status, body), (_, expected)) in read_all(1).await.iter().zip(&expected) {
        if body["error"]["code"] != "unavailable" {
            assert_eq!(*status, 200, "{body}");
            assert_eq!(body["branches"], expected["branches"]);
            assert_eq!(body["branch_id"], expected["branch_id"]);
        }
    }
}

/// The proxy keeps asking one controller, so one of the two changes is made by the other.
#[tokio::test(flavor = "multi_thread")]
async fn wake_applies_the_settings_that_either_controller_has_changed() {
    let cluster = start_cluster().await;
    let (main, local) = (
        cluster.create_tenant("blog").await,
        cluster.open_local_cluster(),
    );
    for (api_url, megabytes) in local.get_api_urls().iter().zip([48, 80]) {
        main.connect_client().await;
        cluster.suspend_compute(&main).await;
        let request = crate::rest_api::create_http_client()
            .patch(format!("{api_url}/v1/tenants/blog/settings"))
            .bearer_auth(local.get_api_token())
            .json(&json!({ "shared_buffers_bytes": megabytes << 20 }));
        assert_eq!(send_request(request).await.0, 200);
        let value =
            test_cluster::query_text(&main.connect_client().await, "SHOW shared_buffers").await;
        assert_eq!(value, format!("{megabytes}MB"));
    }
}

/// The proxy keeps one controller's record current, so each controller is the outdated one once.
#[tokio::test(flavor = "multi_thread")]
async fn restart_from_an_outdated_record_does_not_kill_the_promoted_branch() {
    let cluster = start_cluster().await;
    for (current, outdated) in [(0, 1), (1, 0)] {
        let name = format!("copy-{current}");
        call_controller(
            &cluster,
            outdated,
            "POST /branches",
            &json!({ "name": name }),
        )
        .await;
        let promote = format!("POST /branches/{name}/promote");
        let (_, main) = call_controller(&cluster, current, &promote, &json!({})).await;
        let session = test_cluster::Branch::from(main).connect_client().await;
        cluster
            .inject_faults(&["--outage", "--prefix", "catalog/"])
            .await;
        let restart = format!("POST /branches/{name}/compute/restart");
        call_controller(&cluster, outdated, &restart, &json!({ "kill": true })).await;
        cluster.clear_faults().await;
        session.batch_execute("SELECT").await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_whose_write_has_taken_effect_is_not_refused() {
    let cluster = start_cluster().await;
    let objects = cluster.connect_object_store();
    let get_record_size = async || {
        let listing = objects.list_objects("catalog/").await.unwrap();
        let record = listing
            .iter()
            .find(|object| object.key == "catalog/tenants/shop");
        record.unwrap().size
    };
    call_controller(&cluster, 0, "GET /branches", &json!({})).await;
    // A branch adds more than this many random bytes to the record.
    let published_size = get_record_size().await + 16;
    for fault in [
        "--method PUT --lost-response-rate 1",
        "--method GET --outage",
    ] {
        let fault = format!("{fault} --prefix catalog/tenants/shop");
        cluster
            .inject_faults(&Vec::from_iter(fault.split(' ')))
            .await;
    }
    let body = json!({ "at": "now", "name": "restored" });
    let (response, ()) = tokio::join!(
        call_controller(&cluster, 0, "POST /restores", &body),
        async {
            let is_published = async || get_record_size().await > published_size;
            wait_until("the branch is published", is_published).await;
            cluster.pause_node("controller-1");
            cluster.clear_faults().await;
            cluster.run_command(&["tenant", "delete", "shop"]).await;
            cluster.resume_node("controller-1");
        }
    );
    cluster.run_command(&["tenant", "undelete", "shop"]).await;
    cluster
        .run_command(&["branch", "show", "shop", "restored"])
        .await;
    assert!([200, 503].contains(&response.0), "{response:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn resumed_controller_does_not_fence_a_host_that_has_returned_meanwhile() {
    let arguments = ["--controllers", "2", "--compute-hosts", "2"];
    let cluster = TestCluster::builder()
        .with_arguments(arguments)
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    cluster
        .run_command(&["compute", "move", "shop", "main", "--to", "compute-2"])
        .await;
    let local = cluster.open_local_cluster();
    let client =
        rpc::Client::new(rpc::Credentials::from_secret(local.get_cluster_secret()).unwrap());
    let address = local
        .get_node("controller-2")
        .unwrap()
        .get_internal_address()
        .to_string();
    let request = GetComputeSpec {
        client_address: None,
        tenant_name: "shop".to_owned(),
        branch: BranchSelector::Name("main".to_owned()),
        failed_version: None,
    };
    // The controller now has the record and this connection.
    client.send_request(&address, &request).await.unwrap();

    let urls = local.get_api_urls();
    let has_state = async |controller_index: usize, state: &str| {
        let url = format!("{}/v1/nodes", urls[controller_index]);
        let request = crate::rest_api::create_http_client()
            .get(url)
            .bearer_auth(local.get_api_token());
        let (_, list) = crate::rest_api::send_request(request).await;
        let mut nodes = list["nodes"].as_array().unwrap().iter();
        nodes.any(|node| node["name"] == "compute-2" && node["state"] == state)
    };
    cluster.kill_node("compute-2");
    wait_until("the host is down", async || has_state(1, "down").await).await;
    cluster.pause_node("controller-2");
    cluster.start_node("compute-2").await;
    wait_until("the host is up", async || has_state(0, "up").await).await;
    let session = main.connect_client().await;
    session
        .batch_execute("CREATE TABLE carts AS SELECT 1")
        .await
        .unwrap();
    let host = cluster.show_running_branch(&main).await["compute"]["host"].clone();

    // The request races the first ping after the pause.
    cluster.inject_faults(&["--latency-ms", "0"]).await;
    let (spec, ()) = tokio::join!(client.send_request(&address, &request), async {
        tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        cluster.resume_node("controller-2");
    });
    assert_eq!(host, spec.unwrap().host.name);
    assert_eq!(query_i64(&session, "SELECT count(*) FROM carts").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn command_follows_a_promotion_although_the_object_store_is_slow() {
    let cluster = start_cluster().await;
    // Background work can refresh the cached record in any one round.
    for round in 0..4 {
        let (outdated, name) = (round % 2, format!("fix-{round}"));
        call_controller(
            &cluster,
            outdated,
            "POST /branches",
            &json!({ "name": name }),
        )
        .await;
        let request = format!("POST /branches/{name}/promote");
        let (status, promoted) =
            call_controller(&cluster, 1 - outdated, &request, &json!({})).await;
        assert_eq!(status, 200, "{promoted}");
        cluster
            .inject_faults(&[
                "--latency-ms=1200",
                "--method=GET",
                "--prefix=catalog/tenants/",
            ])
            .await;
        let nodes = cluster.open_local_cluster();
        let urls = &nodes.get_api_urls()[outdated..=outdated];
        let service = api_client::Service::new(urls, nodes.get_api_token(), None).unwrap();
        let body = json!({ "name": format!("copy-{round}") });
        let path = ["tenants", "shop", "branches"];
        let creation = service.call_endpoint(api_client::Method::POST, &path, &body);
        let copy: api::Branch = creation.await.unwrap();
        cluster.clear_faults().await;
        assert_eq!(copy.parent_id.as_deref(), promoted["branch_id"].as_str());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_is_not_refused_from_an_outdated_record_while_the_object_store_is_slow() {
    let cluster = start_cluster().await;
    let fault = [
        "--latency-ms=1500",
        "--method=GET",
        "--prefix=catalog/tenants/",
    ];
    // A request to one controller, and the copy that it permits on the other.
    for (request, body, copy) in [
        (
            "POST /branches",
            json!({ "name": "staging" }),
            json!({ "name": "fix", "from": "staging" }),
        ),
        (
            "DELETE /branches/copy",
            json!({}),
            json!({ "name": "copy" }),
        ),
    ] {
        call_controller(&cluster, 1, "GET /branches/main", &json!({})).await;
        let (status, response) = call_controller(&cluster, 0, request, &body).await;
        assert_eq!(status, 200, "{response}");
        cluster.inject_faults(&fault).await;
        let (status, response) = call_controller(&cluster, 1, "POST /branches", &copy).await;
        assert_eq!(status, 200, "{response}");
        cluster.clear_faults().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_is_not_refused_from_the_record_of_a_purged_tenant() {
    let cluster = start_cluster().await;
    call_controller(&cluster, 1, "GET /branches/main", &json!({})).await;
    call_controller(&cluster, 0, "DELETE ?purge=true", &json!({})).await;
    let local = cluster.open_local_cluster();
    let creation = crate::rest_api::create_http_client()
        .post(format!("{}/v1/tenants", local.get_api_urls()[0]))
        .bearer_auth(local.get_api_token());
    let (status, response) = send_request(creation.json(&json!({ "name": "shop" }))).await;
    assert_eq!(status, 200, "{response}");
    let fault = [
        "--latency-ms=2500",
        "--method=GET",
        "--prefix=catalog/tenants/",
    ];
    cluster.inject_faults(&fault).await;
    let (status, response) =
        call_controller(&cluster, 1, "POST /restores", &json!({ "at": "now" })).await;
    assert_eq!(status, 200, "{response}");
}
