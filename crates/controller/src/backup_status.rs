//! The backup's lag, which grows also while no backup node answers.

use futures::future::join_all;
use node::{Node, NodeRecord, Role};
use rpc::backup::RefreshBackupState;
use std::time::Duration;
use types::{
    Timestamp,
    backup::{BackupState, PROGRESS_KEY, is_future_time},
};

const CALL_TIMEOUT: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
const GAUGE_INTERVAL: Duration = Duration::from_secs(5);

struct Progress {
    complete_until: Option<Timestamp>,
    unreachable_nodes: Vec<String>,
}

/// The store's clock keeps a controller whose own is behind from understating the lag.
pub fn get_latest_time(node: &Node) -> Timestamp {
    Timestamp::now().max(node.get_store_time().unwrap_or_default())
}

/// Returns `None` if `nodes`, the backup nodes, is empty.
async fn read_progress(node: &Node, nodes: Vec<NodeRecord>) -> Option<Progress> {
    nodes.first()?;
    let calls = nodes.into_iter().map(|record| async move {
        let address = &record.node.address;
        let call = (node.client).call_with_timeout(address, &RefreshBackupState, CALL_TIMEOUT);
        call.await.map_err(|_| record.node.name)
    });
    let (mut states, mut unreachable_nodes) = (Vec::new(), Vec::new());
    for reply in join_all(calls).await {
        match reply {
            Ok(state) => states.push(state),
            Err(name) => unreachable_nodes.push(name),
        }
    }
    if states.is_empty() {
        let objects = node.objects.with_timeout(CALL_TIMEOUT);
        let object = objects.get_object(PROGRESS_KEY).await.ok().flatten();
        states.extend(object.and_then(|object| BackupState::decode(&object.bytes).ok()));
    }
    // Each state is that of one bucket. A time from a clock that was ahead shows nothing.
    let now = get_latest_time(node);
    states.retain(|state| {
        !(state.complete_until.iter().flatten()).any(|it| is_future_time(*it, now))
    });
    Some(Progress {
        complete_until: states
            .iter()
            .filter_map(BackupState::get_complete_until)
            .max(),
        unreachable_nodes,
    })
}

/// Returns `None` if no backup node is registered.
pub async fn read_status(node: &Node) -> Option<api::BackupStatus> {
    let now = get_latest_time(node);
    let nodes = node.directory.get_recent_nodes(Role::BackupNode).await;
    let Progress {
        complete_until,
        unreachable_nodes,
    } = read_progress(node, nodes).await?;
    Some(api::BackupStatus {
        lag_seconds: complete_until.map(|time| now.duration_since(time).as_secs_f64()),
        complete_until: complete_until.map(|time| time.to_string()),
        unreachable_nodes,
    })
}

/// Returns whether the cluster is known to have no backup, or one with all that was acknowledged before
/// the call. Stops waiting after `timeout`, or once no backup node answers.
pub async fn wait_for_backup(node: &Node, timeout: Duration) -> bool {
    let (time, started_at) = (get_latest_time(node), tokio::time::Instant::now());
    let Ok(mut nodes) = node.directory.list_current_nodes().await else {
        return false;
    };
    nodes.retain(|record| record.role == Role::BackupNode);
    while let Some(progress) = read_progress(node, nodes.clone()).await {
        if progress.complete_until > Some(time) {
            break;
        }
        if progress.unreachable_nodes.len() == nodes.len() || started_at.elapsed() > timeout {
            return false;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    true
}

/// An unknown lag is infinite, and a cluster without a backup has none.
pub async fn update_lag_gauge(node: Node) {
    loop {
        tokio::time::sleep(GAUGE_INTERVAL).await;
        let nodes = node.directory.get_known_nodes();
        let mut lag_seconds = 0.0;
        if nodes.iter().any(|record| record.role == Role::BackupNode)
            && let Some(status) = read_status(&node).await
        {
            lag_seconds = status.lag_seconds.unwrap_or(f64::INFINITY);
        }
        metrics::gauge!("bunting_backup_lag_seconds").set(lag_seconds);
    }
}
