//! Measures what an outage at the full commit rate takes from each budget. See `docs/store-outages.md`.

use std::time::{Duration, Instant};

use bench::ledger::LoadOptions;
use test_cluster::{TestCluster, wait_for_value};

use crate::support::*;

const COMMITS_PER_SECOND: f64 = 15_000.0;
const OUTAGE_DURATION: Duration = Duration::from_secs(40);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const GAUGES: [(&str, &str); 7] = [
    ("log-1", "bunting_log_node_unarchived_bytes"),
    ("log-1", "bunting_log_node_journal_bytes"),
    ("log-1", "bunting_log_node_index_bytes"),
    ("log-1", "bunting_log_node_paged_index_bytes"),
    ("page-1", "bunting_page_spilled_layer_bytes"),
    ("page-1", "bunting_page_spill_merges_total"),
    ("page-1", "bunting_page_reads_total"),
];

/// Prints the commit rate, the longest time without a commit, and the gauges after `duration`.
async fn print_interval(cluster: &TestCluster, database: &Database, duration: Duration) {
    let (start, first_count) = (Instant::now(), database.ledger.count_acknowledged());
    let (mut count, mut committed_at, mut gap_max) = (first_count, start, Duration::ZERO);
    while start.elapsed() < duration {
        tokio::time::sleep(POLL_INTERVAL).await;
        let previous_count = std::mem::replace(&mut count, database.ledger.count_acknowledged());
        gap_max = gap_max.max(committed_at.elapsed());
        if count > previous_count {
            committed_at = Instant::now();
        }
    }
    let rate = (count - first_count) as f64 / start.elapsed().as_secs_f64();
    print!("{rate:.0} commits/s, longest gap {gap_max:.0?}");
    for (node, name) in GAUGES {
        print!(", {name} {}", cluster.read_metric(node, name).await);
    }
    println!();
}

/// Small memtables give the flushes of a longer outage, and a small compute cache makes reads consult them.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a measurement, which needs about 12 cores and 6 GB of disk"]
async fn outage_at_the_full_commit_rate_loses_nothing() {
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_MEMTABLE_SIZE", "4MiB")
        .with_environment("BUNTING_LOG_MEMORY_BUDGET", "256MiB")
        .with_environment("BUNTING_SHARED_BUFFERS", "64MiB")
        .with_environment("BUNTING_DISK_BUDGET", "128MiB")
        .start()
        .await;
    let database = Database::create(&cluster, 50_000, 64).await;
    let options = LoadOptions {
        zipf_exponent: 0.5,
        rate: Some(COMMITS_PER_SECOND),
        is_interactive: false,
    };
    let load = database
        .ledger
        .start_batched_load(&database.branch.url, options, 1);
    let load = load.await.unwrap();
    print_interval(&cluster, &database, Duration::from_secs(5)).await;
    cluster.inject_faults(&["--outage"]).await;
    for _ in 0..4 {
        print_interval(&cluster, &database, OUTAGE_DURATION / 4).await;
    }
    cluster.clear_faults().await;
    load.stop_writers().await.unwrap();
    wait_for_value("the spill is uploaded", LONG_TIMEOUT, async || {
        let spilled_bytes = cluster
            .read_metric("page-1", "bunting_page_spilled_layer_bytes")
            .await;
        (spilled_bytes == 0.0).then_some(())
    })
    .await;
    wipe_caches(&cluster).await;
    database.check_head().await;
}
