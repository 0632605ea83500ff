//! Placement, rebalancing, and sessions that outlive their nodes.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use test_cluster::{Branch, TestCluster, WAIT_TIMEOUT, query_i64, wait_until};

pub async fn create_tenant(cluster: &TestCluster, number: i64) -> Branch {
    let main = cluster.create_tenant(&format!("tenant-{number}")).await;
    let sql = format!("CREATE TABLE numbers AS SELECT {number} AS number");
    main.connect_client()
        .await
        .batch_execute(&sql)
        .await
        .unwrap();
    main
}

async fn get_node_names(cluster: &TestCluster, branch: &Branch, field: &str) -> Vec<String> {
    serde_json::from_value(cluster.show_branch(branch).await[field].take()).unwrap()
}

pub async fn get_host_name(cluster: &TestCluster, branch: &Branch) -> String {
    serde_json::from_value(cluster.show_branch(branch).await["compute"]["host"].take()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn added_nodes_get_their_share_and_each_log_stays_in_three_zones() {
    let cluster = TestCluster::builder()
        .with_arguments(["--zones", "3"])
        .start()
        .await;
    let tenants = join_all((0..30).map(|number| create_tenant(&cluster, number))).await;
    join_all(
        tenants[1..]
            .iter()
            .map(|main| cluster.suspend_compute(main)),
    )
    .await;
    let session = tenants[0].connect_client().await;
    for role in [
        "log-node",
        "log-node",
        "log-node",
        "page-node",
        "compute-host",
    ] {
        cluster.add_node(role).await;
    }
    let list_zones = async || -> BTreeMap<String, String> {
        let list: api::NodeList =
            serde_json::from_value(cluster.run_command(&["node", "list"]).await).unwrap();
        list.nodes
            .into_iter()
            .map(|node| (node.name, node.zone))
            .collect()
    };
    wait_until("the nodes are listed", async || {
        list_zones().await.len() == 12
    })
    .await;
    cluster.run_command(&["node", "rebalance"]).await;
    session
        .batch_execute("UPDATE numbers SET number = number")
        .await
        .unwrap();
    let (zones, mut used) = (list_zones().await, BTreeSet::new());
    for (number, main) in (0..).zip(&tenants) {
        assert_eq!(
            query_i64(&main.connect_client().await, "TABLE numbers").await,
            number
        );
        let log_nodes = get_node_names(&cluster, main, "log_nodes").await;
        assert_eq!(
            log_nodes
                .iter()
                .map(|name| &zones[name])
                .collect::<BTreeSet<_>>()
                .len(),
            3
        );
        used.extend(log_nodes);
        let page_node = get_node_names(&cluster, main, "page_nodes").await.remove(0);
        let host = get_host_name(&cluster, main).await;
        // The first tenant's compute was running, and so did not move.
        assert!(
            number == 0 || zones[&page_node] == zones[&host],
            "{page_node} serves {host}"
        );
        used.extend([page_node, host]);
    }
    assert_eq!(used.len(), 10, "{used:?}");
    check_traffic(&cluster, &tenants[1], zones.keys()).await;
}

async fn check_traffic(
    cluster: &TestCluster,
    main: &Branch,
    names: impl Iterator<Item = &String> + Clone,
) {
    const SERIES: [&str; 5] = [
        "bunting_compute_log_bytes_total",
        "bunting_page_ingested_bytes_total",
        r#"bunting_sent_bytes_total{kind="replication",zone="other"}"#,
        r#"bunting_sent_bytes_total{kind="ingest",zone="same"}"#,
        r#"bunting_sent_bytes_total{kind="ingest",zone="other"}"#,
    ];
    let read_increases = async |earlier: [f64; 5]| {
        let mut sums = earlier.map(|value| -value);
        for name in names.clone() {
            for (sum, series) in sums.iter_mut().zip(SERIES) {
                *sum += cluster.read_metric(name, series).await;
            }
        }
        sums
    };
    let (client, earlier) = (main.connect_client().await, read_increases([0.0; 5]).await);
    let sql =
        "CREATE TABLE digests AS SELECT md5(number::text) FROM generate_series(1, 500000) number";
    client.batch_execute(sql).await.unwrap();
    let [log_bytes, ..] = read_increases(earlier).await;
    wait_until("the log is ingested", async || {
        read_increases(earlier).await[1] >= log_bytes
    })
    .await;
    let [_, _, replicated, local_ingest, remote_ingest] =
        read_increases(earlier).await.map(|sum| sum / log_bytes);
    assert!((0.2..1.1).contains(&replicated), "{replicated}");
    assert!((0.1..0.55).contains(&local_ingest), "{local_ingest}");
    assert!(remote_ingest < local_ingest, "{remote_ingest}");
}

#[tokio::test(flavor = "multi_thread")]
async fn relayed_session_ends_once_its_paused_host_is_replaced() {
    let builder = TestCluster::builder().with_arguments(["--compute-hosts", "2"]);
    let cluster = builder
        .with_environment("BUNTING_ALWAYS_RELAY", "true")
        .start()
        .await;
    let main = create_tenant(&cluster, 7).await;
    let session = main.connect_client().await;
    let host = get_host_name(&cluster, &main).await;
    cluster.pause_node(&host);
    let result = tokio::time::timeout(WAIT_TIMEOUT, session.batch_execute("TABLE numbers")).await;
    assert!(result.unwrap().unwrap_err().is_closed());
    assert_eq!(
        query_i64(&main.connect_client().await, "TABLE numbers").await,
        7
    );
    cluster.resume_node(&host);
}

#[tokio::test(flavor = "multi_thread")]
async fn relayed_session_with_a_paused_host_ends_once_its_branch_is_deleted() {
    let builder = TestCluster::builder().with_environment("BUNTING_ALWAYS_RELAY", "true");
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    let session = cluster
        .create_branch(&main, "child")
        .await
        .connect_client()
        .await;
    cluster.pause_node("compute-1");
    cluster
        .run_command(&["branch", "delete", "shop", "child"])
        .await;
    wait_until("the session is closed", async || session.is_closed()).await;
    cluster.resume_node("compute-1");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_suspended_and_new_computes_avoid_an_overloaded_host() {
    let cluster = TestCluster::start().await;
    cluster.stop_node("compute-1").await;
    let environment = [("BUNTING_CPU_CAPACITY_MILLICORES", "10")];
    cluster
        .start_node_with_environment("compute-1", &environment)
        .await;
    let (busy, suspended) = tokio::join!(create_tenant(&cluster, 0), create_tenant(&cluster, 1));
    let sql = "CREATE TABLE drafts AS SELECT 5 AS number";
    suspended
        .connect_client()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    cluster.suspend_compute(&suspended).await;
    let session = busy.connect_client().await;
    let query =
        tokio::spawn(async move { session.batch_execute("DO 'BEGIN LOOP END LOOP; END'").await });
    let added_host = cluster.add_node("compute-host").await;
    wait_until("both hosts report their load", async || {
        let list: api::NodeList =
            serde_json::from_value(cluster.run_command(&["node", "list"]).await).unwrap();
        let percents: Vec<_> = list
            .nodes
            .iter()
            .filter_map(|node| node.compute_cpu_percent)
            .collect();
        matches!(percents[..], [(100..), 0])
    })
    .await;

    for client in join_all((0..8).map(|_| suspended.connect_client())).await {
        assert_eq!(query_i64(&client, "TABLE drafts").await, 5);
    }
    for branch in [suspended, create_tenant(&cluster, 2).await] {
        assert_eq!(get_host_name(&cluster, &branch).await, added_host);
    }
    // Without its cached route, the proxy asks a controller, as it does for a wake.
    cluster.restart_node("proxy-1").await;
    busy.connect_client().await;
    cluster.run_command(&["node", "rebalance"]).await;
    assert_eq!(get_host_name(&cluster, &busy).await, "compute-1");
    assert!(!query.is_finished());
}
