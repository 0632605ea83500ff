//! A tenant's shards are split while it commits and reads.

use bench::ledger::{Depth, Ledger};
use test_cluster::TestCluster;

use crate::{LOAD, empty_caches, wait_for_commits};

const PAGE_NODES: [&str; 2] = ["page-1", "page-2"];

/// The table spans four stripes and does not fit in the compute, so every shard serves the load.
#[tokio::test(flavor = "multi_thread")]
async fn splits_keep_every_instant_of_a_running_tenant() {
    let cluster = TestCluster::builder()
        .with_arguments(["--page-nodes", "2"])
        .with_environment("BUNTING_MEMTABLE_SIZE", "8MiB")
        .with_environment("BUNTING_SHARED_BUFFERS", "8MiB")
        .with_environment("BUNTING_CONTINUOUS_EVICTION", "true")
        .start()
        .await;
    let main = cluster.create_tenant("ledger").await;
    let ledger = Ledger::create(&main.url, 15_000, 8).await.unwrap();
    let load = ledger.start_load(&main.url, LOAD).await.unwrap();
    let mut times = vec![wait_for_commits(&ledger, 1500).await];
    let idle_copy = cluster.restore_branch(&main, times[0]).await;
    cluster.suspend_compute(&idle_copy).await;
    for count in ["2", "8"] {
        let arguments = ["tenant", "split", "ledger", "--shards", count];
        cluster.run_command(&arguments).await;
        times.push(wait_for_commits(&ledger, 1500).await);
    }
    // No writer saw an error.
    load.stop_writers().await.unwrap();
    let page_nodes = &cluster.show_branch(&main).await["page_nodes"];
    for name in PAGE_NODES {
        assert!(
            page_nodes.as_array().unwrap().contains(&name.into()),
            "{page_nodes}"
        );
        assert!(cluster.read_metric(name, "bunting_page_reads_total").await > 0.0);
    }
    let client = main.connect_client().await;
    ledger.check_and_reconcile(&client).await.unwrap();

    empty_caches(&cluster, &PAGE_NODES).await;
    let client = idle_copy.wait_for_connection().await;
    ledger
        .check_copy(&client, times[0], Depth::Full)
        .await
        .unwrap();
    for time in times {
        let client = cluster
            .restore_branch(&main, time)
            .await
            .connect_client()
            .await;
        ledger.check_copy(&client, time, Depth::Full).await.unwrap();
    }
    cluster.run_command(&["verify", "ledger"]).await;
    let mut split_bytes = 0.0;
    for name in ["log-1", "log-2", "log-3"] {
        split_bytes += cluster
            .read_metric(name, "bunting_log_node_split_bytes_total")
            .await;
    }
    assert!(split_bytes > 0.0);
    for name in PAGE_NODES {
        assert!(
            !cluster
                .read_log(name)
                .contains("ingest continues without a filter")
        );
    }
}
