//! Restores the record of a running node.
//!
//! The DELETE of `node remove` is unconditional, and a pause or the object store can delay it until
//! another node has registered under that name.

use super::diagnosis::PING_TIMEOUT_MAX;
use crate::Controller;
use node::{NodeRecord, Ping};

pub async fn restore_lost_records(controller: &Controller) {
    let listed = controller.node.directory.get_known_nodes();
    let observed: Vec<_> = {
        let nodes = controller.health.nodes.lock();
        nodes.0.values().map(|node| node.record.clone()).collect()
    };
    for record in observed {
        if is_unlisted(&listed, &record)
            && let Err(error) = restore_record(controller, &record).await
        {
            tracing::info!(name = record.node.name, %error, "a node's record is not restored");
        }
    }
}

pub fn is_unlisted(listed: &[NodeRecord], record: &NodeRecord) -> bool {
    listed
        .iter()
        .all(|other| other.node.name != record.node.name)
}

pub fn has_destroyed_disk(cluster: &catalog::ClusterRecord, record: &NodeRecord) -> bool {
    record
        .disk
        .is_some_and(|disk| cluster.destroyed_disks.contains(&disk))
}

async fn restore_record(controller: &Controller, record: &NodeRecord) -> anyhow::Result<()> {
    // After a pause of this controller, its last ping is no evidence.
    let (client, address) = (&controller.node.client, &record.node.address);
    let status = client
        .call_with_timeout(address, &Ping, PING_TIMEOUT_MAX)
        .await?;
    controller.cache_cluster_record(controller.catalog.get_cluster().await?);
    let is_destroyed = has_destroyed_disk(&controller.cluster.lock(), record);
    if status.record == *record && !is_destroyed {
        tracing::warn!(
            name = record.node.name,
            "restoring the record of a running node"
        );
        controller.node.directory.create_record(record).await?;
    }
    Ok(())
}
