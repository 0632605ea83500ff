//! Finds the faults that keep a node from its work although it answers pings. Controllers compare
//! the results with those of its peers.

use crate::{Node, Role};
use boot_clock::BootInstant;
use std::{os::unix::fs::FileExt, path::Path, time::Duration};

/// A request outlives its check and counts for a later one, so a slow store is not taken for none.
const STORE_REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const DISK_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Exceeds the stalls of a disk that is only overloaded.
pub const DISK_STALL_SECONDS_MIN: u64 = 20;
const FREE_DISK_BYTES_MIN: u64 = 32 << 20;

pub fn start_self_checks(node: &Node) {
    match node.role {
        Role::Controller | Role::PageNode => {
            tasks::spawn_critical_loop("the store check", watch_store(node.clone()))
        }
        Role::ComputeHost => tasks::spawn_critical_loop("the disk check", watch_disk(node.clone())),
        Role::LogNode | Role::Proxy | Role::BackupNode => {}
    }
    if node.role == Role::PageNode {
        tasks::spawn_critical_loop("the disk check", watch_cache_disk(node.clone()));
    }
}

/// A check needs a successful read and a successful write. Any call counts, so a node whose requests
/// queue under load passes. An idle node tries every partition, because a busy one reaches them all.
async fn watch_store(node: Node) {
    let timeouts = node.timeouts;
    let objects = node.objects.with_bulk_timeout(STORE_REQUEST_TIMEOUT);
    let keys = objects.choose_partition_keys(&format!("checks/{}", node.address.name));
    loop {
        let (call_counts, started_at) = (objects.count_successful_calls(), BootInstant::now());
        tokio::time::sleep(timeouts.store_check_interval).await;
        let has_succeeded = |is_write: bool| {
            let index = usize::from(is_write);
            objects.count_successful_calls()[index] > call_counts[index]
        };
        let has_progressed = || has_succeeded(false) && has_succeeded(true);
        let mut requests = Vec::new();
        for (key, is_write) in keys.iter().flat_map(|key| [(key, false), (key, true)]) {
            if !has_succeeded(is_write) && started_at.elapsed() <= timeouts.store_round_duration_max
            {
                let (objects, key) = (objects.clone(), key.clone());
                requests.push(tokio::spawn(async move {
                    if is_write {
                        objects.put_object(&key, Default::default()).await
                    } else {
                        objects.get_object(&key).await.map(drop)
                    }
                }));
            }
        }
        let _ =
            tokio::time::timeout(timeouts.store_check, futures::future::join_all(requests)).await;
        node.update_condition(|condition| {
            if started_at.elapsed() > timeouts.store_round_duration_max {
                condition.successful_store_check_count = 0;
                condition.failed_store_check_count = 0;
            } else if has_progressed() {
                condition.successful_store_check_count += 1;
                condition.failed_store_check_count = 0;
            } else {
                condition.successful_store_check_count = 0;
                condition.failed_store_check_count += 1;
            }
        });
    }
}

async fn watch_disk(node: Node) {
    loop {
        let error = run_disk_check(&node, "computes").await;
        node.update_condition(|condition| {
            if let Some(error) = error.as_ref().filter(|_| !condition.is_disk_unusable) {
                tracing::error!("no compute can start on this disk: {error:#}");
            }
            condition.is_disk_unusable = error.is_some();
        });
        tokio::time::sleep(DISK_CHECK_INTERVAL).await;
    }
}

/// A page node works without a disk that fails, but not with one that blocks.
async fn watch_cache_disk(node: Node) {
    loop {
        run_disk_check(&node, "layers").await;
        tokio::time::sleep(DISK_CHECK_INTERVAL).await;
    }
}

/// Reports a blocked check in intervals, so that a pause of this process counts as only one.
async fn run_disk_check(node: &Node, directory_name: &str) -> Option<anyhow::Error> {
    let directory = node.data_directory.join(directory_name);
    let (start_sender, start_receiver) = tokio::sync::oneshot::channel::<()>();
    let mut check = tokio::task::spawn_blocking(move || {
        drop(start_sender);
        check_directory(&directory)
    });
    // A wait for a free thread is no stall of the disk.
    let _ = start_receiver.await;
    loop {
        if let Ok(result) = tokio::time::timeout(DISK_CHECK_INTERVAL, &mut check).await {
            node.update_condition(|condition| {
                condition.disk_stall_seconds = 0;
                condition.unblocked_disk_check_count += 1;
            });
            return result.ok()?.err();
        }
        node.update_condition(|condition| {
            condition.disk_stall_seconds += DISK_CHECK_INTERVAL.as_secs();
            condition.unblocked_disk_check_count = 0;
        });
    }
}

impl Node {
    /// Waits for as long as the disk has been blocked for `DISK_STALL_SECONDS_MIN`.
    pub async fn wait_for_unblocked_disk(&self) {
        while self.condition.lock().disk_stall_seconds >= DISK_STALL_SECONDS_MIN {
            tokio::time::sleep(DISK_CHECK_INTERVAL).await;
        }
    }
}

fn check_directory(directory: &Path) -> anyhow::Result<()> {
    tempfile::tempfile_in(directory)?.write_all_at(&[0], 0)?;
    let statistics = rustix::fs::statvfs(directory)?;
    let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    anyhow::ensure!(
        free_bytes >= FREE_DISK_BYTES_MIN,
        "only {free_bytes} bytes are free"
    );
    Ok(())
}
