//! Audit records and tokens during an outage of the object store.

use test_cluster::{TestCluster, wait_until};

use crate::{access::build_request, rest_api::send_request};

async fn restart_compute_during_outage() -> TestCluster {
    let cluster = TestCluster::start().await;
    cluster.create_tenant("shop").await;
    cluster
        .inject_faults(&["--outage", "--prefix", "audit/"])
        .await;
    cluster
        .run_command(&["compute", "restart", "shop", "main"])
        .await;
    let is_failure = |line: &str| line.contains("cannot store") && line.contains("compute/restart");
    wait_until("the record's uploads have failed", async || {
        cluster.read_log("controller-1").lines().any(is_failure)
    })
    .await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn restart_is_audited_although_its_controller_stops_during_the_outage() {
    let cluster = restart_compute_during_outage().await;
    cluster.restart_node("controller-1").await;
    wait_for_audit_record(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restart_during_an_outage_is_audited_after_it() {
    let cluster = restart_compute_during_outage().await;
    wait_for_audit_record(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn usage_is_stored_although_its_host_exits_during_an_outage() {
    let cluster = TestCluster::start().await;
    cluster
        .inject_faults(&["--outage", "--prefix=usage/"])
        .await;
    cluster.create_tenant("shop").await.connect_client().await;
    cluster.stop_node("compute-1").await;
    cluster.clear_faults().await;
    cluster.start_node("compute-1").await;
    wait_until("the usage is stored", async || {
        let usage = cluster.run_command(&["tenant", "usage", "shop"]).await;
        usage["log_bytes"].as_u64().unwrap() > 0
    })
    .await;
}

async fn wait_for_audit_record(cluster: &TestCluster) {
    cluster.clear_faults().await;
    wait_until("the audit log has the restart", async || {
        let log = cluster.run_command(&["tenant", "audit", "shop"]).await;
        log.to_string().contains("compute/restart")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tenant_token_reads_a_url_during_an_outage() {
    assert_eq!(
        request_url_in_outage(&TestCluster::start().await).await,
        200
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn tenant_token_reads_a_url_during_an_outage_while_a_controller_is_down() {
    let builder = TestCluster::builder().with_arguments(["--controllers", "2"]);
    let cluster = builder.start().await;
    cluster.kill_node("controller-2");
    let status = request_url_in_outage(&cluster).await;
    assert_eq!(status, 200);
}

/// Returns the status of the response to a tenant's token.
async fn request_url_in_outage(cluster: &TestCluster) -> u16 {
    cluster.create_tenant("shop").await;
    let token = cluster
        .run_command(&["tenant", "create-token", "shop"])
        .await;
    cluster.inject_faults(&["--outage"]).await;
    // A cached record confirms a token for one second.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    let path = "/v1/tenants/shop/branches/main/url";
    let (status, _) =
        send_request(build_request(cluster, "GET", path, token["token"].as_str())).await;
    status
}

/// Revokes tokens by `controller-2`, while `controller-1` is paused with records that hold them.
async fn check_missed_revocations(cluster: &TestCluster) {
    let cases = [
        ("plain", &["tenant revoke-tokens plain"][..]),
        ("erased", &["tenant delete erased"]),
        (
            "replaced",
            &[
                "branch create replaced copy",
                "branch promote replaced copy",
                "tenant revoke-tokens replaced",
            ],
        ),
    ];
    let mut requests = Vec::new();
    for (name, _) in cases {
        cluster.create_tenant(name).await;
        let token = cluster.run_command(&["tenant", "create-token", name]).await;
        let path = format!("/v1/tenants/{name}/branches/main/url");
        // Each has its own connection, because the controller closes an idle one after a long pause.
        let build_url_request = || build_request(cluster, "GET", &path, token["token"].as_str());
        assert_eq!(send_request(build_url_request()).await.0, 200);
        requests.push(build_url_request());
    }
    cluster.pause_node("controller-1");
    for command in cases.iter().flat_map(|(_, commands)| *commands) {
        cluster
            .run_command(&Vec::from_iter(command.split(' ')))
            .await;
    }
    cluster.inject_faults(&["--outage"]).await;
    cluster.resume_node("controller-1");
    for (status, body) in futures::future::join_all(requests.into_iter().map(send_request)).await {
        assert_eq!(status, 503, "{body}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn controller_that_has_missed_a_revocation_refuses_the_token_during_an_outage() {
    let builder = TestCluster::builder().with_arguments(["--controllers", "2"]);
    check_missed_revocations(&builder.start().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_by_the_earlier_release_holds_during_an_outage() {
    let builder = TestCluster::builder().with_arguments(["--controllers", "2"]);
    let mut cluster = builder.start_earlier_release().await;
    cluster.set_binary(test_cluster::get_binary_path());
    cluster.restart_node("controller-1").await;
    check_missed_revocations(&cluster).await;
}

/// Returns a suspended branch with a cached route, after `count` revocations and the end of the controller.
async fn revoke_tokens_while_suspended(
    cluster: &TestCluster,
    count: usize,
    is_host_down: bool,
) -> test_cluster::Branch {
    let main = cluster.create_tenant("shop").await;
    main.connect_client().await;
    cluster.suspend_compute(&main).await;
    if is_host_down {
        cluster.kill_node("compute-1");
    }
    for command in ["create-token", "revoke-tokens"].repeat(count) {
        cluster.run_command(&["tenant", command, "shop"]).await;
    }
    if is_host_down {
        cluster.start_node("compute-1").await;
    }
    cluster.kill_node("controller-1");
    main
}

#[tokio::test(flavor = "multi_thread")]
async fn revocation_does_not_block_a_start_from_a_cached_route() {
    let cluster = TestCluster::start().await;
    let main = revoke_tokens_while_suspended(&cluster, 1, true).await;
    main.connect_client().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn many_revocations_do_not_block_a_start_from_a_cached_route() {
    let cluster = TestCluster::start().await;
    let main = revoke_tokens_while_suspended(&cluster, 64, false).await;
    main.connect_client().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn many_revocations_that_a_host_misses_do_not_block_a_start_from_a_cached_route() {
    let cluster = TestCluster::start().await;
    let main = revoke_tokens_while_suspended(&cluster, 48, true).await;
    main.connect_client().await;
}
