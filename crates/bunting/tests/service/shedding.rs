//! Running computes leave overloaded hosts by themselves.

use futures::future::join_all;
use test_cluster::{Branch, TestCluster, query_i64, try_connect, wait_until};

use crate::fleet::{create_tenant, get_host_name};

const SHED_METRIC: &str = "bunting_controller_shed_computes_total";
const REFUSED_METRIC: &str = "bunting_controller_refused_sheddings_total";

/// Returns a cluster with two controllers, and three tenants on a host that has `capacity`.
async fn start_cluster(capacity: (&str, &str)) -> (TestCluster, Vec<Branch>) {
    let builder = TestCluster::builder().with_arguments(["--controllers", "2"]);
    let cluster = builder
        .with_environment("BUNTING_SHEDDING_DELAY", "1s")
        .start()
        .await;
    cluster.stop_node("compute-1").await;
    cluster
        .start_node_with_environment("compute-1", &[capacity])
        .await;
    let tenants = join_all((0..3).map(|number| create_tenant(&cluster, number))).await;
    (cluster, tenants)
}

async fn sum_controller_metric(cluster: &TestCluster, metric: &str) -> f64 {
    let reads = ["controller-1", "controller-2"].map(|name| cluster.read_metric(name, metric));
    join_all(reads).await.into_iter().sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn neighbours_leave_a_compute_that_fills_its_host_once_their_long_transactions_end() {
    let (cluster, tenants) = start_cluster(("BUNTING_CPU_CAPACITY_MILLICORES", "50")).await;
    let [busy, writer, migrator] = &tenants[..] else {
        unreachable!()
    };
    let session = busy.connect_client().await;
    let query =
        tokio::spawn(async move { session.batch_execute("DO 'BEGIN LOOP END LOOP; END'").await });
    let migration = migrator.connect_client().await;
    let sql = "BEGIN; CREATE TABLE drafts AS SELECT 5 AS number";
    migration.batch_execute(sql).await.unwrap();
    let added_host = cluster.add_node("compute-host").await;

    let (mut client, mut acknowledged, mut number) =
        (writer.connect_client().await, Vec::new(), 100);
    wait_until(
        "one neighbour has moved, and the other has refused",
        async || {
            number += 1;
            if client
                .execute("INSERT INTO numbers VALUES ($1)", &[&number])
                .await
                .is_ok()
            {
                acknowledged.push(number);
            } else if let Ok(new_client) = try_connect(&writer.url).await {
                client = new_client;
            }
            sum_controller_metric(&cluster, SHED_METRIC).await >= 1.0
                && sum_controller_metric(&cluster, REFUSED_METRIC).await >= 1.0
        },
    )
    .await;
    assert_eq!(get_host_name(&cluster, migrator).await, "compute-1");
    migration.batch_execute("COMMIT").await.unwrap();
    wait_until("both neighbours have moved", async || {
        sum_controller_metric(&cluster, SHED_METRIC).await >= 2.0
    })
    .await;

    let sql = format!("SELECT count(*) FROM numbers WHERE number = ANY(ARRAY{acknowledged:?})");
    assert_eq!(
        query_i64(&writer.connect_client().await, &sql).await,
        acknowledged.len() as i64
    );
    assert_eq!(
        query_i64(&migrator.connect_client().await, "TABLE drafts").await,
        5
    );
    let hosts = join_all(tenants.iter().map(|main| get_host_name(&cluster, main))).await;
    assert_eq!(hosts, ["compute-1", &added_host, &added_host]);
    assert!(!query.is_finished());
    assert_eq!(sum_controller_metric(&cluster, SHED_METRIC).await, 2.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_that_lacks_memory_sheds_one_large_compute() {
    let (cluster, tenants) = start_cluster(("BUNTING_MEMORY_CAPACITY", "256MiB")).await;
    let mut sessions = Vec::new();
    for main in &tenants[..2] {
        let session = main.connect_client().await;
        let sql = "SET temp_buffers = '110MB';
            CREATE TEMPORARY TABLE pages (filler char(900)) WITH (fillfactor = 10);
            INSERT INTO pages SELECT '' FROM generate_series(1, 14000)";
        session.batch_execute(sql).await.unwrap();
        sessions.push(session);
    }
    let added_host = cluster.add_node("compute-host").await;
    wait_until("a compute has moved", async || {
        sum_controller_metric(&cluster, SHED_METRIC).await >= 1.0
    })
    .await;
    let mut hosts = Vec::new();
    for (number, main) in (0..).zip(&tenants) {
        assert_eq!(
            query_i64(&main.connect_client().await, "TABLE numbers").await,
            number
        );
        hosts.push(get_host_name(&cluster, main).await);
    }
    hosts[..2].sort();
    assert_eq!(hosts, ["compute-1", &added_host, "compute-1"]);
}
