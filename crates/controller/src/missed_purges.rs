//! The purges that a compute host has missed, kept until it returns.
//!
//! The catalog forgets a tenant after one retention window even if a host stays down, and a host
//! cannot tell by itself which of its files belong to purged branches.

use crate::{Controller, purge::record_purge_failure};
use control_protocol::{ClusterView, calls::call_while_up, error::Result, placement::Topology};
use futures::{StreamExt, future::try_join_all, stream};
use node::Role;
use rpc::compute::PurgeBranches;
use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

const PREFIX: &str = "missed-purges/";
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Finds what another controller has stored. A host's return starts a listing at once.
const LISTING_INTERVAL: Duration = Duration::from_secs(600);
const RETRY_DELAY: Duration = Duration::from_secs(10);
const PURGE_TIMEOUT: Duration = Duration::from_secs(60);
const CONCURRENT_PURGES_MAX: usize = 16;

fn format_key(host_name: &str, purge: &PurgeBranches) -> String {
    let branch = purge.branch.map_or_else(String::new, |id| format!(".{id}"));
    format!("{PREFIX}{host_name}/{}{branch}", purge.tenant)
}

fn parse_key(key: &str) -> Option<(&str, PurgeBranches)> {
    let (host_name, scope) = key.strip_prefix(PREFIX)?.rsplit_once('/')?;
    let mut ids = scope.split('.');
    let tenant = ids.next()?.parse().ok()?;
    let branch = ids.next().map(str::parse).transpose().ok()?;
    Some((host_name, PurgeBranches { tenant, branch }))
}

/// Stores `purge` for each compute host that does not answer in `topology`.
pub async fn store_missed_purges(
    controller: &Controller,
    topology: &Topology,
    purge: PurgeBranches,
) -> Result<()> {
    let mut writes = Vec::new();
    for host in topology
        .iter_role(Role::ComputeHost)
        .filter(|host| !host.is_answering)
    {
        let key = format_key(&host.record.node.name, &purge);
        writes.push(async move {
            let objects = &controller.node.objects;
            let result = objects.put_object(&key, Default::default()).await;
            controller.purges.has_new_missed_purge.store(true, Relaxed);
            result
        });
    }
    try_join_all(writes).await?;
    Ok(())
}

pub async fn deliver_missed_purges(controller: Arc<Controller>) {
    let (mut known_hosts, mut next_listing_at) = (BTreeSet::new(), Instant::now());
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let has_new_purge = controller.purges.has_new_missed_purge.swap(false, Relaxed);
        let topology = controller.get_topology();
        let hosts: BTreeSet<_> = topology
            .iter_role(Role::ComputeHost)
            .filter(|host| host.is_answering)
            .map(|host| host.record.node.name.clone())
            .collect();
        if has_new_purge || !hosts.is_subset(&known_hosts) || next_listing_at <= Instant::now() {
            let delay = match send_missed_purges(&controller, &topology).await {
                Ok(()) => LISTING_INTERVAL,
                Err(error) => {
                    record_purge_failure("*", error);
                    RETRY_DELAY
                }
            };
            next_listing_at = Instant::now() + delay;
        }
        known_hosts = hosts;
    }
}

/// One host's failure does not end the calls to the others.
async fn send_missed_purges(controller: &Controller, topology: &Topology) -> Result<()> {
    let objects = &controller.node.objects;
    let send_purge = |key: String| async move {
        if let Some((host_name, purge)) = parse_key(&key)
            && let Some(host) = topology.find_node(host_name)
            && host.is_answering
        {
            call_while_up(controller, &host.record.node, &purge, PURGE_TIMEOUT).await?;
            objects.delete_object(&key).await?;
        }
        Ok(())
    };
    let listing = objects.list_objects(PREFIX).await?;
    let keys = Vec::from_iter(listing.into_iter().map(|info| info.key));
    let results: Vec<_> = stream::iter(keys)
        .map(send_purge)
        .buffer_unordered(CONCURRENT_PURGES_MAX)
        .collect()
        .await;
    results.into_iter().collect()
}
