//! Times repair, drain and rebalancing on a local cluster with nine log nodes in three zones, and then twelve.
//!
//! Usage: `BUNTING_TEST_BINARY=PATH measure_fleet PARKED_TENANTS ACTIVE_TENANTS`
//!
//! Each active log has a writer in this process instead of a compute, which commits and renews its
//! lease every few seconds. Every acknowledged commit is checked at the end.

use catalog::{Catalog, TenantRecord};
use futures::{StreamExt, stream};
use log_client::{CatalogLog, LogClient, LogPosition, StopReason, WriterObserver};
use serde_json::{Value, json};
use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};
use test_cluster::{TestCluster, wait_for_value};
use tokio::time::sleep;
use types::{Lsn, TenantId, Timestamp};

const REPAIR_DELAY: Duration = Duration::from_secs(5);
const COMMIT_INTERVAL: Duration = Duration::from_secs(5);
const STEP_TIMEOUT: Duration = Duration::from_secs(600);
const CONCURRENT_REQUESTS_MAX: usize = 256;
const CONTROLLERS: [&str; 3] = ["controller-1", "controller-2", "controller-3"];
const ZONE: [&str; 4] = ["log-1", "log-4", "log-7", "log-10"];

#[derive(Default)]
struct AcknowledgedLsn(AtomicU64);

impl WriterObserver for AcknowledgedLsn {
    fn on_commit(&self, lsn: Lsn) {
        self.0.fetch_max(lsn.0, Ordering::Relaxed);
    }

    fn on_lease(&self, _: Duration) {}

    fn on_stop(&self, reason: StopReason) {
        eprintln!("a writer has stopped: {reason}");
    }

    fn on_stall(&self) {}
}

/// Stores copies of `template` whose logs are parked at their start.
async fn store_parked_tenants(catalog: &Catalog, template: &TenantRecord, count: usize) {
    let (mut parked, main) = (template.clone(), template.find_live_branch("main").unwrap());
    parked.seal_log(main).unwrap();
    let sealed = parked.get_branch(main.id).unwrap().clone();
    let base = LogPosition::from_start(&main.start).to_base(sealed.writer_generation);
    parked
        .park_log(main.id, &sealed.log_configuration, base)
        .unwrap();
    let store = async |index| {
        let record = TenantRecord {
            id: TenantId::generate(),
            name: format!("parked-{index}"),
            ..parked.clone()
        };
        catalog.create_tenant(record).await.unwrap();
    };
    stream::iter(0..count)
        .for_each_concurrent(4 * CONCURRENT_REQUESTS_MAX, store)
        .await;
}

async fn read_log(catalog: &Catalog, name: &str) -> CatalogLog {
    let tenant = catalog.read_stored_tenant(name).await.unwrap();
    let main = tenant.find_live_branch("main").unwrap();
    CatalogLog::new(tenant.build_log_spec(main), main.writer_generation)
}

async fn start_writer(logs: &LogClient, log: CatalogLog) -> Arc<AcknowledgedLsn> {
    let acknowledged = Arc::new(AcknowledgedLsn::default());
    let phase = COMMIT_INTERVAL.mul_f64(log.spec.key.branch.0 as f64 / u64::MAX as f64);
    let writer = logs.start_writer(log.spec, log.writer_generation, acknowledged.clone());
    writer.wait_until_started().await.unwrap();
    tokio::spawn(async move {
        sleep(phase).await;
        loop {
            // Four random bits per byte compress about 2:1.
            let wal = (0..512)
                .map(|_| TenantId::generate().0 as u8 & 15)
                .collect();
            writer.append_payload(wal, Timestamp::now());
            writer.request_lease();
            sleep(COMMIT_INTERVAL).await;
        }
    });
    acknowledged
}

async fn wait_for_repair_state(cluster: &TestCluster, is_pending: bool) {
    wait_for_value("the repair has that state", STEP_TIMEOUT, async || {
        sleep(Duration::from_millis(100)).await;
        let response = cluster
            .build_api_request("GET", "/v1/nodes")
            .send()
            .await
            .ok()?;
        (response.json::<Value>().await.ok()?["is_repair_pending"] == is_pending).then_some(())
    })
    .await;
}

async fn read_counters(cluster: &TestCluster) -> [f64; 2] {
    let mut counters = [0.0; 2];
    for name in CONTROLLERS {
        counters[0] += cluster
            .read_metric(name, "bunting_controller_membership_changes_total")
            .await;
        counters[1] += cluster
            .read_metric(name, "bunting_controller_repair_visits_total")
            .await;
    }
    counters
}

/// Reports the time from the end of `delay` after the start of `action` until no repair is pending.
async fn time_step(cluster: &TestCluster, title: &str, delay: Duration, action: impl Future) {
    let (before, start) = (read_counters(cluster).await, Instant::now());
    action.await;
    // Every controller has noticed the action by then.
    sleep(delay + Duration::from_millis(1500)).await;
    wait_for_repair_state(cluster, false).await;
    let (duration, after) = (start.elapsed() - delay, read_counters(cluster).await);
    println!(
        "{title}: {duration:.1?}, {} membership changes, {} visits of a tenant",
        after[0] - before[0],
        after[1] - before[1]
    );
}

async fn check_members(catalog: &Catalog, names: &[String], absent_nodes: &[&str]) {
    let check = async |name: &String| {
        let configuration = read_log(catalog, name).await.spec.configuration;
        let nodes =
            BTreeSet::from_iter(configuration.iter_members().map(|it| it.node.name.as_str()));
        assert!(
            nodes.len() == 3 && absent_nodes.iter().all(|it| !nodes.contains(it)),
            "{name}: {nodes:?}"
        );
    };
    stream::iter(names)
        .for_each_concurrent(CONCURRENT_REQUESTS_MAX, check)
        .await;
}

async fn run_steps(cluster: &TestCluster, catalog: &Catalog, names: &[String]) {
    let start_nodes = async |nodes: &[&str]| {
        futures::future::join_all(nodes.iter().map(|name| cluster.start_node(name))).await;
    };
    let reboot_node = async {
        cluster.stop_node("log-2").await;
        // Without this link to its restart record, the node must be confirmed for each log.
        std::fs::remove_file(cluster.get_node("log-2").data_dir.join("journal/run")).unwrap();
        start_nodes(&["log-2"]).await;
    };
    let add_nodes = async {
        for _ in 0..3 {
            cluster.add_node("log-node").await;
        }
    };
    let lose_zone = async { ZONE.map(|name| cluster.kill_node(name)) };
    let (rebalance, drain) = (["node", "rebalance"], ["node", "drain", "log-3"]);
    let no_delay = Duration::ZERO;
    time_step(cluster, "three more log nodes", no_delay, add_nodes).await;
    time_step(
        cluster,
        "rebalancing",
        no_delay,
        cluster.run_command(&rebalance),
    )
    .await;
    time_step(cluster, "reboot of a log node", no_delay, reboot_node).await;
    time_step(
        cluster,
        "drain of a log node",
        no_delay,
        cluster.run_command(&drain),
    )
    .await;
    check_members(catalog, names, &["log-3"]).await;
    time_step(
        cluster,
        "loss of a zone, after the repair delay",
        REPAIR_DELAY,
        lose_zone,
    )
    .await;
    check_members(catalog, names, &ZONE).await;
    time_step(cluster, "return of the zone", no_delay, start_nodes(&ZONE)).await;
}

#[tokio::main]
async fn main() {
    let counts = std::env::args()
        .skip(1)
        .map(|text| text.parse::<usize>().unwrap());
    let [parked_count, active_count] = Vec::from_iter(counts)[..] else {
        panic!("usage: measure_fleet PARKED_TENANTS ACTIVE_TENANTS");
    };
    let cluster = TestCluster::builder()
        .with_arguments([
            "--log-nodes=9",
            "--zones=3",
            "--controllers=3",
            "--compute-hosts=3",
            "--object-stores=2",
        ])
        .with_environment(
            "BUNTING_LOG_REPAIR_DELAY",
            format!("{}s", REPAIR_DELAY.as_secs()),
        )
        .with_environment("BUNTING_LOG_DISK_BUDGET", "256MiB")
        .start()
        .await;
    let catalog = Catalog::new(&cluster.connect_object_store());
    let secret = cluster.open_local_cluster().get_cluster_secret().to_owned();
    let logs = LogClient::new(rpc::Client::new(
        rpc::Credentials::from_secret(&secret).unwrap(),
    ));
    let start = Instant::now();
    cluster.create_tenant("template").await;
    let template = catalog.read_stored_tenant("template").await.unwrap();
    store_parked_tenants(&catalog, &template, parked_count).await;
    let names = Vec::from_iter((0..active_count).map(|index| format!("active-{index}")));
    let creation = cluster.build_api_request("POST", "/v1/tenants");
    let activate = async |name: &String| {
        let request = creation.try_clone().unwrap().json(&json!({ "name": name }));
        request.send().await.unwrap().error_for_status().unwrap();
        start_writer(&logs, read_log(&catalog, name).await).await
    };
    let writers: Vec<_> = stream::iter(&names)
        .map(activate)
        .buffered(CONCURRENT_REQUESTS_MAX)
        .collect()
        .await;
    println!(
        "{parked_count} parked and {active_count} active tenants after {:.0?}",
        start.elapsed()
    );
    wait_for_repair_state(&cluster, false).await;

    run_steps(&cluster, &catalog, &names).await;

    let check = async |(name, acknowledged): (&String, &Arc<AcknowledgedLsn>)| {
        let acknowledged_lsn = acknowledged.0.load(Ordering::Relaxed);
        let head = logs
            .resolve_head(&read_log(&catalog, name).await)
            .await
            .unwrap();
        assert!(
            head.position.lsn.0 >= acknowledged_lsn,
            "{name} has lost a commit"
        );
    };
    stream::iter(names.iter().zip(&writers))
        .for_each_concurrent(CONCURRENT_REQUESTS_MAX, check)
        .await;
    println!("every log has its acknowledged commits");
}
