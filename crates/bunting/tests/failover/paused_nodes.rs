//! Commands wait for a paused node that counts as down, or for its replacement.

use std::time::Duration;

use futures::future::join_all;
use test_cluster::{TestCluster, query_i64};

use crate::workload::{configure_cluster, wait_for_node_state};

/// Exceeds the time for which a command waits for a node that has exited.
const PAUSE_DURATION: Duration = Duration::from_secs(4);

async fn create_tenants(cluster: &TestCluster, names: &[&str]) {
    for name in names {
        let main = cluster.create_tenant(name).await;
        let client = main.connect_client().await;
        let sql = "CREATE TABLE items (id serial PRIMARY KEY); INSERT INTO items DEFAULT VALUES";
        client.batch_execute(sql).await.unwrap();
        cluster.create_branch(&main, "copy").await;
        assert_eq!(
            query_i64(&client, "INSERT INTO items DEFAULT VALUES RETURNING 1").await,
            1
        );
    }
}

/// Sends `commands` and a GET of `path` while `node` counts as down. All must succeed.
async fn run_during_pause(cluster: &TestCluster, node: &str, commands: &[&str], path: &str) {
    cluster.pause_node(node);
    wait_for_node_state(cluster, node, "down").await;
    let commands = commands.iter().map(async |command| {
        cluster
            .run_command(&Vec::from_iter(command.split(' ')))
            .await
    });
    let resume_node = async {
        tokio::time::sleep(PAUSE_DURATION).await;
        cluster.resume_node(node);
    };
    let request = cluster.build_api_request("GET", path).send();
    let (_, response, ()) = tokio::join!(join_all(commands), request, resume_node);
    let response = response.unwrap();
    assert!(
        response.status().is_success(),
        "{:?}",
        response.text().await
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_wait_for_the_only_page_node() {
    let cluster = TestCluster::start().await;
    create_tenants(&cluster, &["shop", "blog"]).await;
    let commands = [
        "history shop",
        "verify shop",
        "tenant create-token shop --scope branches --from main --after now",
        "branch promote blog copy",
    ];
    let path = "/v1/tenants/shop/branches/main/activity";
    run_during_pause(&cluster, "page-1", &commands, path).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_wait_for_the_only_compute_host() {
    let cluster = TestCluster::start().await;
    create_tenants(&cluster, &["shop", "blog"]).await;
    let commands = [
        "compute restart shop main",
        "compute suspend shop copy",
        "tenant rotate-password blog",
        "tenant set blog --log-rate=100MB",
    ];
    let path = "/v1/tenants/blog/branches/main/compute/statistics";
    run_during_pause(&cluster, "compute-1", &commands, path).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn history_continues_on_the_replacement_of_a_page_node() {
    let cluster = configure_cluster("--page-nodes 2").start().await;
    let main = cluster.create_tenant("shop").await;
    let details = cluster.show_branch(&main).await;
    cluster.pause_node(details["page_nodes"][0].as_str().unwrap());
    cluster.run_command(&["history", "shop"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn statistics_follow_a_compute_that_leaves_its_paused_host() {
    let cluster = configure_cluster("--compute-hosts 2").start().await;
    let main = cluster.create_tenant("shop").await;
    main.connect_client().await;
    let details = cluster.show_running_branch(&main).await;
    let host = details["compute"]["host"].as_str().unwrap();
    cluster.pause_node(host);
    // The command line would repeat a failed request.
    let path = "/v1/tenants/shop/branches/main/compute/statistics";
    let request = cluster.build_api_request("GET", path).send();
    let cause_failover = async {
        wait_for_node_state(&cluster, host, "down").await;
        main.wait_for_connection().await
    };
    let (response, _client) = tokio::join!(request, cause_failover);
    response.unwrap().error_for_status().unwrap();
}
