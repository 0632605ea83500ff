//! A page node whose link is slower than a tenant's log.

use std::{
    cell::RefCell,
    path::PathBuf,
    time::{Duration, Instant},
};

use test_cluster::{
    Branch, Builder, Client, TestCluster, get_current_time, query_i64, wait_for_value, wait_until,
};

use crate::internal_api::create_client;
use crate::partial_failures::restart_with_io_faults;
use crate::workload::configure_cluster;

/// Writes about 10 MB of log that does not compress.
const REWRITE_SQL: &str = "TRUNCATE items; INSERT INTO items SELECT \
    (SELECT string_agg(sha512(float8send(random() + id + part)), '') FROM generate_series(1, 16) part) \
    FROM generate_series(1, 9000) id";
const INGEST_TIMEOUT: Duration = Duration::from_secs(240);
/// Half of the timeout of a page node's pings.
const STALL_DURATION_MIN: Duration = Duration::from_millis(500);
/// Covers a page node's next round of pings.
const REPORT_DELAY_MAX: Duration = Duration::from_secs(3);
const MOVES_METRIC: &str = "bunting_controller_shard_moves_total";

struct SlowTenant {
    cluster: TestCluster,
    branch: Branch,
    client: Client,
}

impl SlowTenant {
    async fn start(builder: Builder, page_nodes: &[&str]) -> Self {
        let cluster = builder.start().await;
        for name in page_nodes {
            let path = get_link_path(&cluster, name);
            restart_with_io_faults(&cluster, name, "SLOW_LINK_FILE", path.to_str().unwrap()).await;
        }
        let branch = cluster.create_tenant("shop").await;
        let client = branch.connect_client().await;
        let sql = format!("CREATE TABLE items (value bytea); {REWRITE_SQL}");
        client.batch_execute(&sql).await.unwrap();
        Self {
            cluster,
            branch,
            client,
        }
    }

    fn slow_link(&self, name: &str) {
        std::fs::write(get_link_path(&self.cluster, name), "").unwrap();
    }

    async fn write_log(&self, megabytes: usize) {
        for _ in 0..megabytes / 10 {
            self.client.batch_execute(REWRITE_SQL).await.unwrap();
        }
    }

    async fn get_owner(&self) -> String {
        let details = self.cluster.show_branch(&self.branch).await;
        details["page_nodes"][0].as_str().unwrap().to_owned()
    }

    async fn check_copy(&self) {
        let restore = self
            .cluster
            .restore_branch(&self.branch, get_current_time());
        let copy = restore.await.wait_for_connection().await;
        let sql = "SELECT sum(hashtext(value::text)) FROM items";
        assert_eq!(
            query_i64(&copy, sql).await,
            query_i64(&self.client, sql).await
        );
    }

    async fn read_ingested_bytes(&self) -> f64 {
        let metric = "bunting_page_ingested_bytes_total";
        self.cluster.read_metric("page-1", metric).await
    }

    /// Waits until `page-1` has ingested `byte_count` more than `previous_bytes`.
    async fn check_download_size(&self, previous_bytes: f64, byte_count: f64) {
        wait_for_value("the log is ingested", INGEST_TIMEOUT, async || {
            (self.read_ingested_bytes().await >= previous_bytes + byte_count).then_some(())
        })
        .await;
        let link_file = std::fs::metadata(get_link_path(&self.cluster, "page-1"));
        let ratio = link_file.unwrap().len() as f64 / byte_count;
        println!("downloaded {ratio:.2} bytes for each byte of log");
        assert!(ratio < 1.6, "the log was downloaded {ratio:.2} times");
    }
}

fn get_link_path(cluster: &TestCluster, name: &str) -> PathBuf {
    cluster.get_scratch_directory().join(format!("{name}.link"))
}

#[tokio::test(flavor = "multi_thread")]
async fn shard_leaves_a_page_node_that_cannot_keep_up_for_one_that_can() {
    let builder = configure_cluster("--page-nodes 2");
    let tenant = SlowTenant::start(builder, &["page-1", "page-2"]).await;
    let owner = tenant.get_owner().await;
    tenant.slow_link(&owner);
    let write_until_moved = wait_until("the shard has moved", async || {
        tenant.write_log(100).await;
        tenant.get_owner().await != owner
    });
    write_until_moved.await;
    tenant.check_copy().await;
    let log = tenant.cluster.read_log("controller-1");
    assert!(log.contains("cannot keep up"), "{log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn shard_stays_while_every_page_node_is_slow() {
    let builder = configure_cluster("--page-nodes 2");
    let tenant = SlowTenant::start(builder, &["page-1", "page-2"]).await;
    let (cluster, owner) = (&tenant.cluster, tenant.get_owner().await);
    let move_count = cluster.read_metric("controller-1", MOVES_METRIC).await;
    tenant.slow_link("page-1");
    tenant.slow_link("page-2");
    wait_until("the shard has a standby", async || {
        tenant.write_log(50).await;
        cluster.show_branch(&tenant.branch).await["standby_page_nodes"][0].is_string()
    })
    .await;
    let sum_backlogs = async || {
        let read = |name| cluster.read_metric(name, "bunting_page_ingest_backlogs");
        read("page-1").await + read("page-2").await
    };
    wait_until("both nodes are behind", async || {
        sum_backlogs().await == 2.0
    })
    .await;
    wait_for_value("a node has caught up", INGEST_TIMEOUT, async || {
        (sum_backlogs().await < 2.0).then_some(())
    })
    .await;
    assert_eq!(tenant.get_owner().await, owner);
    assert_eq!(
        cluster.read_metric("controller-1", MOVES_METRIC).await,
        move_count
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn page_node_on_a_slow_link_downloads_the_log_of_the_members_once() {
    let tenant = SlowTenant::start(configure_cluster(""), &["page-1"]).await;
    tenant.check_copy().await;
    let previous_bytes = tenant.read_ingested_bytes().await;
    tenant.slow_link("page-1");
    tenant.write_log(50).await;
    tenant.check_download_size(previous_bytes, 40e6).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn page_node_on_a_slow_link_downloads_the_archive_once() {
    let builder = configure_cluster("").with_environment("BUNTING_LOG_DISK_BUDGET", "64MiB");
    let tenant = SlowTenant::start(builder, &["page-1"]).await;
    tenant.check_copy().await;
    let previous_bytes = tenant.read_ingested_bytes().await;
    tenant.slow_link("page-1");
    tenant.write_log(90).await;
    tenant.check_download_size(previous_bytes, 80e6).await;
    let metrics = tenant.cluster.read_metrics("page-1").await;
    assert!(metrics.contains("source=\"archive\""), "{metrics}");
}

/// The readers outnumber the connections of one pool, and each receives responses of 2 MiB.
#[tokio::test(flavor = "multi_thread")]
async fn page_node_reaches_the_log_nodes_while_many_readers_fill_its_link() {
    let tenant = SlowTenant::start(configure_cluster(""), &["page-1"]).await;
    let cluster = &tenant.cluster;
    let mut clients = Vec::new();
    for index in 0..16 {
        let branch = cluster.create_tenant(&format!("shop-{index}")).await;
        clients.push(branch.connect_client().await);
    }
    let previous_bytes = tenant.read_ingested_bytes().await;
    tenant.slow_link("page-1");
    let sql = format!("CREATE TABLE items (value bytea); {REWRITE_SQL}");
    let writes = clients.iter().map(|client| client.batch_execute(&sql));
    let writes = futures::future::try_join_all(writes);
    let rpc_client = create_client(cluster);
    let nodes = cluster.open_local_cluster();
    let ping_node = async |name| {
        let address = nodes
            .get_node(name)
            .unwrap()
            .get_internal_address()
            .to_string();
        let ping = rpc_client.call_with_timeout(&address, &node::Ping, test_cluster::WAIT_TIMEOUT);
        ping.await.unwrap()
    };
    let (reports, mut resumed_at) = (RefCell::new(Vec::new()), None);
    let ingest = wait_for_value("the log is ingested", INGEST_TIMEOUT, async || {
        let status = ping_node("page-1").await;
        // A log node that also stalls for this test, whose link is idle, is reported correctly.
        let started_at = Instant::now();
        futures::future::join_all(["log-1", "log-2", "log-3"].map(&ping_node)).await;
        if started_at.elapsed() >= STALL_DURATION_MIN {
            resumed_at = Some(Instant::now());
        }
        if resumed_at.is_none_or(|time: Instant| time.elapsed() > REPORT_DELAY_MAX) {
            let is_partitioned = !status.condition.unreachable_nodes.is_empty();
            reports.borrow_mut().push(is_partitioned);
        }
        (tenant.read_ingested_bytes().await >= previous_bytes + 64e6).then_some(())
    });
    tokio::join!(writes, ingest).0.unwrap();
    let reports = reports.into_inner();
    let partition_count = reports.iter().filter(|it| **it).count();
    let summary = format!("{partition_count} of {} reports", reports.len());
    println!("{summary} name an unreachable log node");
    // Log nodes that stall throughout must not exempt every report.
    assert!(!reports.is_empty(), "{summary}");
    // A stall of the whole machine can cause a few.
    assert!(partition_count * 20 <= reports.len(), "{summary}");
}
