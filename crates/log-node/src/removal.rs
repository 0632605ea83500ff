//! Applies the fences that this node has missed because its disk was declared destroyed.
//!
//! A controller skips such a disk when it fences a log, so two that return would be a quorum for the
//! old writer. After a start or a pause, the node therefore answers only once the catalog or a peer
//! has shown that its disk is not declared destroyed, or once it has the catalog's fences.

use crate::shared::Shared;
use catalog::{Catalog, TenantRecord};
use futures::{StreamExt, TryStreamExt, future::join_all};
use log_protocol::{Command, Request};
use rpc::{ErrorKind, log::GetDestroyedDisks};
use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::watch, time::sleep};
use types::{DiskId, Term};

/// Shorter than the silence after which a controller accepts the removal of a log node.
const PAUSE_DURATION_MAX: Duration = Duration::from_secs(2);
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// After this time without the catalog, the peers are asked too. It is also the timeout of that call.
const PEER_QUERY_DELAY: Duration = Duration::from_millis(500);
/// Covers a node that was cut off, which it cannot tell from an idle cluster.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
const CONCURRENT_READS_MAX: usize = 64;

/// Keeps `serving_deadline` in the future. The append thread answers no request after it.
pub async fn watch_removal(
    shared: Arc<Shared>,
    serving_deadline: watch::Sender<Instant>,
) -> anyhow::Result<()> {
    let catalog = Catalog::new(&shared.objects);
    let extend_deadline = async {
        loop {
            let mut now = Instant::now();
            if now >= *serving_deadline.borrow() && has_logs(&shared) {
                *shared.destroyed_disks.lock() = None;
                tokio::select! {
                    biased;
                    () = wait_for_pause() => continue,
                    () = wait_for_catalog(&shared, &catalog) => {}
                    () = wait_for_peers(&shared) => {}
                }
                now = Instant::now();
            }
            serving_deadline.send_replace(now + PAUSE_DURATION_MAX);
            sleep(TICK_INTERVAL).await;
        }
    };
    let poll_catalog = async {
        loop {
            // The next poll repeats a read that fails.
            let _ = apply_missed_fences(&shared, &catalog).await;
            sleep(POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        result = extend_deadline => result,
        result = poll_catalog => result,
    }
}

/// Returns once the node answers, or must ask its peers. An outage that begins after a start then
/// finds the cluster record read.
pub async fn wait_for_first_check(shared: &Shared) {
    let mut deadline = shared.serving_deadline.clone();
    let is_serving = deadline.wait_for(|end| Instant::now() < *end);
    let _ = tokio::time::timeout(PEER_QUERY_DELAY, is_serving).await;
}

fn has_logs(shared: &Shared) -> bool {
    let store = shared.store.lock();
    store.active.len() + store.idle.len() > 0
}

/// A pause outdates the responses that precede it.
async fn wait_for_pause() {
    let mut tick_time = Instant::now();
    while tick_time.elapsed() < PAUSE_DURATION_MAX {
        tick_time = Instant::now();
        sleep(TICK_INTERVAL).await;
    }
}

async fn wait_for_catalog(shared: &Shared, catalog: &Catalog) {
    while let Err(error) = apply_missed_fences(shared, catalog).await {
        tracing::warn!(%error, "cannot check whether this node was removed");
        sleep(PEER_QUERY_DELAY).await;
    }
}

/// Returns once nobody lists this disk as destroyed, and either one peer has passed this check or runs
/// the previous release, or every peer answers. Two removed members alone can therefore never confirm each other.
async fn wait_for_peers(shared: &Shared) {
    sleep(PEER_QUERY_DELAY).await;
    let addresses = list_peer_addresses(shared);
    loop {
        let calls = addresses.iter().map(|address| {
            shared
                .client
                .call_with_timeout(address, &GetDestroyedDisks, PEER_QUERY_DELAY)
        });
        let mut lists = Vec::from_iter(shared.destroyed_disks.lock().clone());
        let mut have_all_answered = true;
        for response in join_all(calls).await {
            match response {
                Ok(list) => lists.extend(list),
                // The previous release lacks the request, and serves without a check.
                Err(error) if error.kind == ErrorKind::InvalidRequest => {
                    lists.push(BTreeSet::new())
                }
                Err(_) => have_all_answered = false,
            }
        }
        if lists.iter().any(|list| list.contains(&shared.disk)) {
            tracing::warn!(disk = %shared.disk, "this disk is declared destroyed, and waits for the catalog's fences");
            return std::future::pending().await;
        }
        if have_all_answered || !lists.is_empty() {
            // This node can then confirm the peer after that one's restart in the same outage.
            // A node without peers has no evidence to pass on.
            if !addresses.is_empty() {
                *shared.destroyed_disks.lock() = Some(lists.into_iter().flatten().collect());
            }
            return;
        }
        sleep(TICK_INTERVAL).await;
    }
}

/// Omits the logs that are deleted or that this node has left, because no repair updates their members.
fn list_peer_addresses(shared: &Shared) -> BTreeSet<String> {
    let (store, mut addresses) = (shared.store.lock(), BTreeSet::new());
    let keys = store.active.keys().chain(store.idle.keys());
    for state in keys.filter_map(|&key| store.get_state(key)) {
        let (own_members, peers): (Vec<_>, Vec<_>) = state
            .spec
            .configuration
            .iter_members()
            .partition(|member| member.disk == shared.disk);
        if !state.is_deleted && !own_members.is_empty() {
            addresses.extend(peers.iter().map(|member| member.node.address.clone()));
        }
    }
    addresses
}

async fn apply_missed_fences(shared: &Shared, catalog: &Catalog) -> Result<(), catalog::Error> {
    let cluster = loop {
        tokio::select! {
            biased;
            () = wait_for_pause() => {}
            result = catalog.get_cluster() => break result?,
        }
    };
    let is_destroyed = cluster.destroyed_disks.contains(&shared.disk);
    *shared.destroyed_disks.lock() = Some(cluster.destroyed_disks);
    if !is_destroyed || !has_logs(shared) {
        return Ok(());
    }
    futures::stream::iter(catalog.list_stored_tenants().await?)
        .map(Ok)
        .try_for_each_concurrent(CONCURRENT_READS_MAX, |name| async move {
            match catalog.read_stored_tenant(&name).await {
                Ok(tenant) => raise_terms(shared, &tenant),
                Err(error @ catalog::Error::Unavailable(_)) => return Err(error),
                // A purged or damaged record must not close the other tenants' logs.
                Err(_) => {}
            }
            Ok(())
        })
        .await
}

pub fn get_destroyed_disks(shared: &Shared) -> Option<BTreeSet<DiskId>> {
    let is_serving = Instant::now() < *shared.serving_deadline.borrow();
    shared.destroyed_disks.lock().clone().filter(|_| is_serving)
}

fn raise_terms(shared: &Shared, tenant: &TenantRecord) {
    for branch in tenant.iter_branches() {
        let term = Term::new(branch.writer_generation, 0);
        let request = Request::new(
            &tenant.build_log_spec(branch),
            shared.disk,
            Command::Vote { term },
        );
        shared.update_store(|store| {
            store.allocated_end_sector = shared.segments.get_end_sector();
            let is_unfenced = store
                .get_state(request.key)
                .is_some_and(|state| state.term < term);
            if is_unfenced && store.can_accept_request(&request) {
                store.handle_request(request, shared.get_now());
            }
        });
    }
}
