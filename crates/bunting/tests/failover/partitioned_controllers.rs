//! Controllers that reach only some of the nodes.

use std::time::{Duration, Instant};

use rpc::controller::BranchSelector;
use test_cluster::{TestCluster, try_connect, wait_until};

use crate::internal_api::get_spec;
use crate::partial_failures::cut_off_node;
use crate::workload::configure_cluster;

/// Lets `controller` move the compute of `shop`, and returns its host.
async fn resolve_host(cluster: &TestCluster, controller: &str) -> String {
    let selector = BranchSelector::Name("main".into());
    get_spec(cluster, controller, "shop", selector)
        .await
        .host
        .name
}

async fn list_members(cluster: &TestCluster) -> Vec<String> {
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let tenant = catalog.read_stored_tenant("shop").await.unwrap();
    let configuration = &tenant.find_live_branch("main").unwrap().log_configuration;
    Vec::from_iter(
        configuration
            .iter_members()
            .map(|member| member.node.name.clone()),
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn compute_settles_on_the_host_that_both_controllers_reach() {
    let builder = configure_cluster("--zones 3 --compute-hosts 3 --controllers 2");
    let cluster = builder.start().await;
    cluster.create_tenant("shop").await;
    // The controllers lose the branch's two preferred hosts, one each.
    let mut hosts = vec![resolve_host(&cluster, "controller-1").await];
    for controller in ["controller-1", "controller-2"] {
        let host = hosts.last().unwrap();
        cut_off_node(&cluster, controller, &[host]).await;
        let has_moved = async || resolve_host(&cluster, controller).await != *host;
        wait_until("the compute has moved", has_moved).await;
        hosts.push(resolve_host(&cluster, controller).await);
    }
    wait_until("both controllers name the third host", async || {
        let host = resolve_host(&cluster, "controller-1").await;
        resolve_host(&cluster, "controller-2").await == host && !hosts[..2].contains(&host)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the proxy cannot reach the compute's host")]
async fn proxy_serves_clients_while_no_host_is_reachable_for_both_controllers() {
    let builder = configure_cluster("--compute-hosts 2 --controllers 2");
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    cut_off_node(&cluster, "controller-1", &["compute-1"]).await;
    cut_off_node(&cluster, "controller-2", &["compute-2"]).await;
    // The compute changes its host a few times before it stays, and a client can get through meanwhile.
    for _ in 0..10 {
        resolve_host(&cluster, "controller-1").await;
        let host = resolve_host(&cluster, "controller-2").await;
        cut_off_node(&cluster, "proxy-1", &[&host]).await;
        let connection = tokio::time::timeout(Duration::from_secs(10), try_connect(&main.url));
        assert!(
            matches!(connection.await, Ok(Ok(_))),
            "known issue: the proxy cannot reach the compute's host"
        );
    }
}

/// The host never becomes reachable, so the time until the move is the time that it had.
#[tokio::test(flavor = "multi_thread")]
async fn minority_side_waits_for_the_compute_host_when_its_partition_ends() {
    let cluster = configure_cluster("--compute-hosts 2 --controllers 2")
        .start()
        .await;
    cluster.create_tenant("shop").await;
    let host = resolve_host(&cluster, "controller-1").await;
    let majority = ["log-1", "log-2", "controller-2"];
    for name in majority.into_iter().chain([host.as_str()]) {
        cluster.pause_node(name);
    }
    let local_cluster = cluster.open_local_cluster();
    let url = format!("{}/v1/nodes", local_cluster.get_api_urls()[0]);
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    wait_until("the paused nodes are down", async || {
        let request = client.get(&url).bearer_auth(local_cluster.get_api_token());
        let list: serde_json::Value = request.send().await.unwrap().json().await.unwrap();
        majority.into_iter().chain([host.as_str()]).all(|name| {
            let mut nodes = list["nodes"].as_array().into_iter().flatten();
            nodes.any(|node| node["name"] == name && node["state"] == "down")
        })
    })
    .await;

    let resumed_at = Instant::now();
    for name in majority {
        cluster.resume_node(name);
    }
    let has_moved = async || resolve_host(&cluster, "controller-1").await != host;
    wait_until("the compute has moved", has_moved).await;
    let delay = resumed_at.elapsed();
    assert!(
        delay > Duration::from_secs(2),
        "the compute moved after {delay:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn repair_passes_from_a_controller_without_the_log_nodes_to_its_peer() {
    let cluster = configure_cluster("--log-nodes 4 --controllers 2")
        .with_environment("BUNTING_LOG_REPAIR_DELAY", "3s")
        .start()
        .await;
    cluster.create_tenant("shop").await;
    // One of the two rounds cuts off the controller that runs the repair.
    for controller in ["controller-1", "controller-2"] {
        cut_off_node(&cluster, controller, &["log-1", "log-2", "log-3", "log-4"]).await;
        let member = list_members(&cluster).await.remove(0);
        cluster.kill_node(&member);
        let is_replaced = async || !list_members(&cluster).await.contains(&member);
        wait_until("the log node is replaced", is_replaced).await;
        cluster.start_node(&member).await;
        cluster.restart_node(controller).await;
    }
}
