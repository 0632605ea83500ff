//! One tenant takes only its share of a node's log, memory and permits.

use futures::future::join_all;
use test_cluster::TestCluster;

#[tokio::test]
async fn warnings_of_a_tenant_do_not_flood_the_log_of_its_host() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let flood = "SET client_min_messages = error; DO $$ BEGIN FOR n IN 1..2000 LOOP
        RAISE WARNING '%', repeat('x', 15000) USING ERRCODE = 'XX000'; END LOOP; END $$";
    let client = main.connect_client().await;
    client.batch_execute(flood).await.unwrap();
    // The pipe holds only a few of those lines, so the host has read the others.
    let log = cluster.read_log("compute-1");
    assert!(log.contains("XX000"));
    assert!(log.len() < 2 << 20, "{} bytes", log.len());
}

#[tokio::test]
async fn concurrent_verifications_of_a_tenant_take_the_memory_of_one() {
    let cluster = TestCluster::start().await;
    cluster.create_tenant("shop").await;
    let verify = async |_| {
        let request = cluster.build_api_request("POST", "/v1/tenants/shop/verify");
        let response = request.json(&serde_json::json!({})).send().await;
        response.unwrap().error_for_status().unwrap();
    };
    let read_peak_kib = || {
        let path = format!("/proc/{}/status", cluster.get_process("controller-1").pid);
        let status = std::fs::read_to_string(path).unwrap();
        let (_, rest) = status.split_once("VmHWM:").unwrap();
        let value = rest.split_whitespace().next().unwrap();
        value.parse::<u64>().unwrap()
    };
    verify(0).await;
    let initial_kib = read_peak_kib();
    join_all((0..60).map(verify)).await;
    let growth_mib = (read_peak_kib() - initial_kib) >> 10;
    assert!(growth_mib < 600, "{growth_mib} MiB");
}
