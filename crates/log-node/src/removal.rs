//! Collects the evidence for the node's [`RemovalCheck`], and applies the fences that a removed node has missed.

use crate::{
    destroyed_disks::store_destroyed_disks,
    shared::Shared,
    space::{Consumer, allocate_space},
    store::Store,
};
use boot_clock::BootInstant;
use catalog::{Catalog, MissedFence, TenantRecord};
use futures::{StreamExt, TryStreamExt, future::join_all};
use log_protocol::{DestroyedDisks, RemovalCheck, RemovalReport, Request, build_missed_fence};
use parking_lot::Mutex;
use rpc::log::ExchangeDestroyedDisks;
use std::{collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};
use types::{BranchKey, DiskId, LogSpec};

/// Shorter than the silence after which a controller accepts the removal of a log node.
const PAUSE_DURATION_MAX: Duration = Duration::from_secs(2);
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// After this time without the catalog, the peers are asked too. It is also the timeout of that call.
const PEER_QUERY_DELAY: Duration = Duration::from_millis(500);
/// Covers a node that was cut off, which it cannot tell from an idle cluster.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
const CONCURRENT_READS_MAX: usize = 64;

/// Keeps `serving_deadline` in the future while the node may serve some log. The append thread answers
/// no request after it.
pub async fn watch_removal(
    shared: Arc<Shared>,
    serving_deadline: watch::Sender<BootInstant>,
) -> anyhow::Result<()> {
    let catalog = Catalog::new(&shared.objects);
    loop {
        shared.removal_check.lock().restart_check();
        let period = RunPeriod {
            shared: &shared,
            peer_sets: Mutex::default(),
            next_read_time: Mutex::new(BootInstant::now()),
            new_evidence: Notify::new(),
        };
        tokio::select! {
            biased;
            () = period.extend_deadline(&serving_deadline) => {}
            never = period.poll_catalog(&catalog) => match never {},
            never = period.poll_peers() => match never {},
        }
    }
}

/// Returns once the node answers, or must ask its peers. An outage that begins after a start then
/// finds the cluster record read.
pub async fn wait_for_first_check(shared: &Shared) {
    let mut deadline = shared.serving_deadline.clone();
    let is_serving = deadline.wait_for(|end| BootInstant::now() < *end);
    let _ = timeout(PEER_QUERY_DELAY, is_serving).await;
}

/// The time from a start or a pause to the next pause, which cancels the calls in flight.
struct RunPeriod<'a> {
    shared: &'a Arc<Shared>,
    /// The distinct results of `list_peers`, once the catalog has failed.
    peer_sets: Mutex<BTreeSet<Vec<String>>>,
    /// Stays in the past while the catalog does not answer.
    next_read_time: Mutex<BootInstant>,
    new_evidence: Notify,
}

impl RunPeriod<'_> {
    /// Returns after a pause.
    async fn extend_deadline(&self, serving_deadline: &watch::Sender<BootInstant>) {
        let mut tick_time = BootInstant::now();
        loop {
            let may_serve = {
                let (check, peer_sets) = (self.shared.removal_check.lock(), self.peer_sets.lock());
                check.may_serve_all_logs()
                    || peer_sets
                        .iter()
                        .any(|peers| check.may_serve_log(peers.iter()))
            };
            if may_serve {
                serving_deadline.send_replace(tick_time + PAUSE_DURATION_MAX);
            }
            let _ = timeout(TICK_INTERVAL, self.new_evidence.notified()).await;
            let previous_time = std::mem::replace(&mut tick_time, BootInstant::now());
            if tick_time - previous_time >= PAUSE_DURATION_MAX {
                return;
            }
        }
    }

    async fn poll_catalog(&self, catalog: &Catalog) -> Infallible {
        loop {
            let result = apply_missed_fences(self.shared, catalog).await;
            let may_serve = {
                let mut check = self.shared.removal_check.lock();
                check.record_catalog_fences(result.as_ref().is_ok_and(|it| it.is_destroyed));
                check.may_serve_all_logs()
            };
            self.new_evidence.notify_one();
            match result {
                Ok(check) => {
                    *self.next_read_time.lock() = BootInstant::now() + POLL_INTERVAL;
                    delete_applied_fences(self.shared, catalog, check.stored_fences).await;
                }
                Err(_) if may_serve => {}
                Err(error) => tracing::warn!(%error, "cannot check whether this node was removed"),
            }
            store_destroyed_disks(self.shared).await;
            sleep(if may_serve {
                POLL_INTERVAL
            } else {
                PEER_QUERY_DELAY
            })
            .await;
        }
    }

    /// A node that keeps running without the catalog asks too, because a peer may know of its removal.
    async fn poll_peers(&self) -> Infallible {
        let lacks_catalog = || self.next_read_time.lock().elapsed() >= PEER_QUERY_DELAY;
        loop {
            sleep(PEER_QUERY_DELAY).await;
            if !lacks_catalog() {
                continue;
            }
            let peer_sets = list_peer_sets(self.shared).await;
            let peers = peer_sets.iter().flatten().cloned().collect();
            *self.peer_sets.lock() = peer_sets;
            while lacks_catalog() {
                query_peers(self.shared, &peers).await;
                self.new_evidence.notify_one();
                store_destroyed_disks(self.shared).await;
                sleep(TICK_INTERVAL).await;
            }
        }
    }
}

async fn query_peers(shared: &Shared, peers: &BTreeSet<String>) {
    let destroyed = shared.removal_check.lock().get_destroyed().clone();
    let request = ExchangeDestroyedDisks { destroyed };
    let addresses = peers | shared.removal_check.lock().get_awaited_peers();
    let calls = addresses.iter().map(|address| {
        shared
            .client
            .call_with_timeout(address, &request, PEER_QUERY_DELAY)
    });
    let responses = join_all(calls).await;
    let mut check = shared.removal_check.lock();
    for (address, response) in addresses.iter().zip(responses) {
        if let Ok(report) = response {
            check.record_report(address, report, peers);
        }
    }
    if check.is_destroyed() && !request.destroyed.disks.contains(&shared.disk) {
        tracing::warn!(disk = %shared.disk, "this disk is declared destroyed, and waits for the catalog's fences");
    }
}

pub async fn exchange_destroyed_disks(
    shared: Arc<Shared>,
    request: ExchangeDestroyedDisks,
) -> rpc::Result<RemovalReport> {
    shared.removal_check.lock().record_list(request.destroyed);
    store_destroyed_disks(&shared).await;
    let is_serving = BootInstant::now() < *shared.serving_deadline.borrow();
    let check = shared.removal_check.lock();
    Ok(RemovalReport {
        destroyed: check.get_destroyed().clone(),
        is_confirmed: is_serving && check.is_confirmed(),
    })
}

pub fn admit_request(check: &mut RemovalCheck, store: &Store, request: &Request) -> bool {
    if check.may_serve_all_logs() {
        return true;
    }
    let peers = list_peers(store, request.key)
        .or_else(|| list_other_members(request.spec.as_ref()?, store.disk));
    check.admit_request(peers.unwrap_or_default())
}

/// Returns the addresses of the other members of log `key`, unless it is deleted or this node has left
/// it. No repair updates the members of such a log.
fn list_peers(store: &Store, key: BranchKey) -> Option<Vec<String>> {
    let state = store.get_state(key).filter(|state| !state.is_deleted)?;
    list_other_members(&state.spec, store.disk)
}

/// Returns `None` unless `disk` is a member.
fn list_other_members(spec: &LogSpec, disk: DiskId) -> Option<Vec<String>> {
    let members = spec.configuration.iter_members();
    let (own_members, peers): (Vec<_>, Vec<_>) = members.partition(|it| it.disk == disk);
    let addresses = peers.iter().map(|member| member.node.address.clone());
    (!own_members.is_empty()).then(|| addresses.collect())
}

/// A node that is a member of no log gets one empty set, so that it reads requests, which name its peers.
async fn list_peer_sets(shared: &Shared) -> BTreeSet<Vec<String>> {
    let keys: Vec<_> = {
        let store = shared.store.lock();
        store
            .active
            .keys()
            .chain(store.idle.keys())
            .copied()
            .collect()
    };
    let mut peer_sets = BTreeSet::new();
    for key in keys {
        peer_sets.extend(list_peers(&shared.store.lock(), key));
        tokio::task::consume_budget().await;
    }
    if peer_sets.is_empty() {
        peer_sets.insert(Vec::new());
    }
    peer_sets
}

struct CatalogCheck {
    is_destroyed: bool,
    /// Those that the catalog keeps for this disk, whatever the cluster record says.
    stored_fences: Vec<MissedFence>,
}

async fn apply_missed_fences(
    shared: &Arc<Shared>,
    catalog: &Catalog,
) -> anyhow::Result<CatalogCheck> {
    let (cluster, stored_fences) = tokio::try_join!(
        catalog.get_cluster(),
        catalog.list_missed_fences(shared.disk)
    )?;
    let is_destroyed = {
        let mut check = shared.removal_check.lock();
        check.record_pending_fences(!stored_fences.is_empty());
        check.record_cluster_read(DestroyedDisks {
            version: cluster.version,
            disks: cluster.destroyed_disks,
        });
        check.is_destroyed()
    };
    for fence in &stored_fences {
        raise_term(shared, &fence.spec, fence.writer_generation).await?;
    }
    shared.removal_check.lock().record_pending_fences(false);
    if is_destroyed {
        raise_all_terms(shared, catalog).await?;
    }
    Ok(CatalogCheck {
        is_destroyed,
        stored_fences,
    })
}

/// Covers the fences of releases that stored no missed fence.
async fn raise_all_terms(shared: &Arc<Shared>, catalog: &Catalog) -> anyhow::Result<()> {
    futures::stream::iter(catalog.list_stored_tenants().await?)
        .map(Ok)
        .try_for_each_concurrent(CONCURRENT_READS_MAX, |name| async move {
            match catalog.read_stored_tenant(&name).await {
                Ok(tenant) => raise_terms(shared, &tenant).await,
                Err(error @ catalog::Error::Unavailable(_)) => Err(error.into()),
                // A purged or damaged record must not close the other tenants' logs.
                Err(_) => Ok(()),
            }
        })
        .await
}

async fn raise_terms(shared: &Arc<Shared>, tenant: &TenantRecord) -> anyhow::Result<()> {
    for branch in tenant.iter_branches() {
        let spec = tenant.build_log_spec(branch);
        raise_term(shared, &spec, branch.writer_generation).await?;
    }
    Ok(())
}

async fn raise_term(shared: &Arc<Shared>, spec: &LogSpec, generation: u32) -> anyhow::Result<()> {
    let apply_fence = |store: &mut Store| {
        store.allocated_end_sector = shared.segments.get_end_sector();
        let state = store.get_state(spec.key);
        match build_missed_fence(spec, generation, store.disk, state.as_deref()) {
            Some(request) if store.can_accept_request(&request) => {
                store.handle_request(request, shared.get_now());
                true
            }
            request => request.is_none(),
        }
    };
    if !shared.update_store(apply_fence) {
        let owner = shared.clone();
        let allocate = move || allocate_space(&owner, Consumer::StateChange, 0);
        shared.change_files(allocate).await?;
        anyhow::ensure!(
            shared.update_store(apply_fence),
            "the journal has no space for the fence of log {}",
            spec.key
        );
    }
    Ok(())
}

/// The next poll repeats a deletion that fails.
async fn delete_applied_fences(shared: &Shared, catalog: &Catalog, fences: Vec<MissedFence>) {
    if !fences.is_empty() && shared.flush_journal().await.is_ok() {
        let _ = catalog.delete_missed_fences(shared.disk, fences).await;
    }
}
