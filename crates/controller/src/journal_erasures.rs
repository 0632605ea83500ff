//! Has every log node erase a purged tenant's frames, however late it returns or is upgraded.
//!
//! An empty object stands for each tenant that some registered log node has not confirmed yet.

use crate::{Controller, purge::record_purge_failure};
use control_protocol::{ClusterView, calls::call_while_up, error::Result, placement::NodeView};
use futures::{StreamExt, future::join_all, stream};
use node::Role;
use parking_lot::Mutex;
use rpc::log::EraseTenant;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};
use types::{DiskId, TenantId};

const PREFIX: &str = "journal-erasures/";
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Finds what another controller has stored. A node's failure or return starts a listing at once.
const LISTING_INTERVAL: Duration = Duration::from_secs(600);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const CONCURRENT_TENANTS_MAX: usize = 32;

/// The disks that have confirmed each tenant's erasure. Losing it only repeats the calls.
#[derive(Default)]
pub struct JournalErasures(Mutex<BTreeMap<TenantId, BTreeSet<Option<DiskId>>>>);

/// Each call asks all log nodes again, because a fenced writer may have reached one in the meantime.
pub async fn request_erasure(controller: &Controller, tenant: TenantId) -> Result<()> {
    let (objects, key) = (&controller.node.objects, format!("{PREFIX}{tenant}"));
    objects.put_object(&key, Default::default()).await?;
    let mut pending = controller.journal_erasures.0.lock();
    pending.insert(tenant, BTreeSet::new());
    Ok(())
}

pub async fn deliver_erasures(controller: Arc<Controller>) {
    let (mut answering_count, mut next_listing_at) = (0, Instant::now());
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let topology = controller.get_topology();
        let count = topology.nodes.iter().filter(|it| it.is_answering).count();
        if count != answering_count || next_listing_at <= Instant::now() {
            match list_erasures(&controller).await {
                Ok(()) => {
                    (answering_count, next_listing_at) = (count, Instant::now() + LISTING_INTERVAL)
                }
                Err(error) => record_purge_failure("*", error),
            }
        }
        let nodes = Vec::from_iter(topology.iter_role(Role::LogNode));
        let tenants = Vec::from_iter(controller.journal_erasures.0.lock().keys().copied());
        let deliver = async |tenant: TenantId| {
            if let Err(error) = deliver_erasure(&controller, &nodes, tenant).await {
                record_purge_failure(tenant, error);
            }
        };
        stream::iter(tenants)
            .for_each_concurrent(CONCURRENT_TENANTS_MAX, deliver)
            .await;
    }
}

async fn list_erasures(controller: &Controller) -> Result<()> {
    let listing = controller.node.objects.list_objects(PREFIX).await?;
    let mut pending = controller.journal_erasures.0.lock();
    for tenant in listing
        .iter()
        .filter_map(|it| it.key[PREFIX.len()..].parse().ok())
    {
        pending.entry(tenant).or_default();
    }
    Ok(())
}

async fn deliver_erasure(
    controller: &Controller,
    nodes: &[&NodeView],
    tenant: TenantId,
) -> Result<()> {
    let pending = &controller.journal_erasures.0;
    let is_confirmed = |node: &NodeView| pending.lock()[&tenant].contains(&node.record.disk);
    let mut calls = Vec::new();
    for node in nodes
        .iter()
        .filter(|it| it.is_answering && !is_confirmed(it))
    {
        calls.push(async move {
            let request = EraseTenant { tenant };
            match call_while_up(controller, &node.record.node, &request, CALL_TIMEOUT).await {
                Ok(true) => {
                    _ = pending
                        .lock()
                        .entry(tenant)
                        .or_default()
                        .insert(node.record.disk)
                }
                Ok(false) => {}
                Err(error) => tracing::debug!(%tenant, %error, "cannot erase a journal yet"),
            }
        });
    }
    join_all(calls).await;
    // A controller that has not listed the nodes yet knows none.
    if !nodes.is_empty() && nodes.iter().all(|node| is_confirmed(node)) {
        let key = format!("{PREFIX}{tenant}");
        controller.node.objects.delete_object(&key).await?;
        let mut pending = pending.lock();
        // An empty set is a request that has come during the deletion.
        if !pending[&tenant].is_empty() {
            pending.remove(&tenant);
        }
    }
    Ok(())
}
