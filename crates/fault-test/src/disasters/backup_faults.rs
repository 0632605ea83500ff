//! The faults that a backup meets before a disaster.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::{RETENTION, clients::STEADY_TENANTS, destroy_nodes};
use crate::cluster::{Cluster, kill_nodes, start_node};
use crate::record::{get_time, parse_time, report_progress};
use crate::scenarios::find_faketime_library;
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};

/// The object store accepts a clock that is up to 15 minutes off.
const CLOCK_OFFSET: &str = "+600s";
const ADDED_LOG_NODE_COUNT: usize = 3;

/// Returns once the drill passes again, with all that was acknowledged during the faults.
pub async fn disturb_backup(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let service = &cluster.service;
    let arguments = ["tenant", "split", STEADY_TENANTS[0], "--shards=2"];
    sleep(RETENTION / 2).await;
    let split = || async { Ok(service.run_command(&arguments).await?) };
    retry_until_success("the split", RECOVERY_TIMEOUT, split).await?;
    // Cleanup passes the split before the first copy.
    sleep(RETENTION * 3 / 2).await;
    let (node, store) = (
        cluster.find_node("backup-1").await?,
        cluster.find_node("backup-store").await?,
    );
    report_progress("  an empty backup bucket");
    destroy_nodes(&[&node, &store])?;
    cluster.start_node(&store).await?;
    let library = find_faketime_library()?;
    let fast_clock = service.with_variables(&[
        ("LD_PRELOAD", &library.to_string_lossy()),
        ("FAKETIME", CLOCK_OFFSET),
        ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
    ]);
    cluster.start_node(&node).await?;

    report_progress("  a peer with a fast clock comes and goes");
    cluster.run_node_command(&["add", "backup-node"]).await?;
    for _ in 0..2 {
        let peer = cluster.find_node("backup-2").await?;
        kill_nodes(&[&peer])?;
        sleep(Duration::from_millis(rng.random_range(0..4000))).await;
        start_node(&fast_clock, &peer).await?;
        sleep(Duration::from_millis(rng.random_range(0..3000))).await;
    }
    kill_nodes(&[&cluster.find_node("backup-2").await?])?;
    wait_for_drill(cluster).await?;

    let prefixes = [
        "backup/inventory",
        "catalog/tenants",
        "layers",
        "log",
        "manifests",
    ];
    let prefix = prefixes.choose(rng).context("no prefix")?;
    let directory = store.data_dir.join("objects").join(prefix);
    // The backup's cleanup can delete a listed object or directory first.
    let removal = || std::future::ready(remove_random_object(&directory, rng));
    retry_until_success("removing an object", RECOVERY_TIMEOUT, removal).await?;
    wait_for_drill(cluster).await
}

fn remove_random_object(directory: &Path, rng: &mut StdRng) -> anyhow::Result<()> {
    let mut paths = Vec::new();
    list_files(directory, &mut paths)?;
    let path = paths.choose(rng).context("the backup has no object")?;
    std::fs::remove_file(path)?;
    report_progress(&format!("  the backup loses {}", path.display()));
    Ok(())
}

fn list_files(directory: &Path, paths: &mut Vec<PathBuf>) -> std::io::Result<()> {
    for entry in std::fs::read_dir(directory)? {
        match entry?.path() {
            path if path.is_dir() => list_files(&path, paths)?,
            path => paths.push(path),
        }
    }
    Ok(())
}

async fn wait_for_drill(cluster: &Cluster) -> anyhow::Result<()> {
    let start_time = get_time();
    let drill = || async {
        let report = cluster.service.run_command(&["recover", "--drill"]).await?;
        let time = parse_time(&report["backup_time"]).context("no backup_time")?;
        ensure!(time > start_time, "the backup is behind: {report}");
        Ok(time)
    };
    let time = retry_until_success("the drill", RECOVERY_TIMEOUT, drill).await?;
    ensure!(
        time <= get_time(),
        "the backup's time {time} is in the future"
    );
    Ok(())
}

/// The clients then create tenants and branches on nodes that the backup does not name.
pub async fn add_unknown_log_nodes(cluster: &Cluster) -> anyhow::Result<()> {
    kill_nodes(&[&cluster.find_node("backup-1").await?])?;
    for _ in 0..ADDED_LOG_NODE_COUNT {
        cluster.run_node_command(&["add", "log-node"]).await?;
    }
    sleep(RETENTION / 2).await;
    Ok(())
}
