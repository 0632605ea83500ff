//! After an outage of page nodes, each shard is back on the node whose disk has its data.

use crate::workload::{Workload, configure_cluster};
use test_cluster::{get_current_time, wait_until};

async fn list_owners(workload: &Workload) -> Vec<String> {
    let mut details = workload.cluster.show_branch(&workload.main).await;
    serde_json::from_value(details["page_nodes"].take()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn shards_return_to_their_nodes_after_one_node_has_taken_them_all() {
    let workload = Workload::start(configure_cluster("--page-nodes 4")).await;
    let cluster = &workload.cluster;
    let split = ["tenant", "split", "ledger", "--shards", "4"];
    cluster.run_command(&split).await;
    let owners = list_owners(&workload).await;
    let load = workload.start_load().await;
    owners.iter().for_each(|name| cluster.kill_node(name));
    cluster.start_node(&owners[2]).await;
    wait_until("the first node to return has every shard", async || {
        list_owners(&workload).await == [&*owners[2]; 4]
    })
    .await;
    workload.wait_for_commits().await;

    // The record, not a controller's memory, names the nodes.
    cluster.restart_node("controller-1").await;
    cluster.wipe_node(&owners[3]);
    for index in [0, 1, 3] {
        cluster.start_node(&owners[index]).await;
    }
    let time = get_current_time();
    wait_until("each shard has its first node", async || {
        list_owners(&workload).await == owners
    })
    .await;
    workload.wait_for_commits().await;
    load.stop_writers().await.unwrap();
    workload.check_branch().await;
    workload.check_restore(time).await;
    cluster.run_command(&["verify", "ledger"]).await;
}
