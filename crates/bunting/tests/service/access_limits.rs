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
#[should_panic(expected = "known issue: a tenant's token needs the catalog")]
async fn tenant_token_reads_a_url_during_an_outage() {
    let cluster = TestCluster::start().await;
    cluster.create_tenant("shop").await;
    let token = cluster
        .run_command(&["tenant", "create-token", "shop"])
        .await;
    cluster.inject_faults(&["--outage"]).await;
    // A cached record confirms a token for one second.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    let path = "/v1/tenants/shop/branches/main/url";
    let (status, _) = send_request(build_request(
        &cluster,
        "GET",
        path,
        token["token"].as_str(),
    ))
    .await;
    assert_eq!(
        status, 200,
        "known issue: a tenant's token needs the catalog"
    );
}
