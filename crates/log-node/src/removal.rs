//! Applies the fences that this node has missed because its disk was declared destroyed.
//!
//! A controller skips such a disk when it fences a log, so two that return would be a quorum for the
//! old writer. After a start or a pause, the node therefore reads the catalog before it answers.

use crate::shared::Shared;
use catalog::{Catalog, TenantRecord};
use futures::StreamExt;
use log_protocol::{Command, Request};
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use types::Term;

/// Shorter than the silence after which a controller accepts the removal of a log node.
const PAUSE_DURATION_MAX: Duration = Duration::from_secs(2);
const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// Commits must continue during an outage of the object store.
const CLUSTER_READ_TIMEOUT: Duration = Duration::from_secs(1);
/// Covers a node that was cut off, which it cannot tell from an idle cluster.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
const CONCURRENT_READS_MAX: usize = 64;

/// Keeps `serving_deadline` in the future. The append thread answers no request after it.
pub async fn watch_removal(
    shared: Arc<Shared>,
    serving_deadline: watch::Sender<Instant>,
) -> anyhow::Result<()> {
    let catalog = Catalog::new(&shared.objects);
    let is_destroyed = async || {
        let cluster = catalog.get_cluster().await;
        cluster.is_ok_and(|cluster| cluster.destroyed_disks.contains(&shared.disk))
    };
    let extend_deadline = async {
        loop {
            let mut now = Instant::now();
            if now >= *serving_deadline.borrow() && has_logs(&shared) {
                if timeout(CLUSTER_READ_TIMEOUT, is_destroyed()).await == Ok(true) {
                    apply_missed_fences(&shared, &catalog).await;
                }
                now = Instant::now();
            }
            serving_deadline.send_replace(now + PAUSE_DURATION_MAX);
            sleep(TICK_INTERVAL).await;
        }
    };
    let poll_catalog = async {
        loop {
            sleep(POLL_INTERVAL).await;
            if has_logs(&shared) && is_destroyed().await {
                apply_missed_fences(&shared, &catalog).await;
            }
        }
    };
    tokio::select! {
        result = extend_deadline => result,
        result = poll_catalog => result,
    }
}

fn has_logs(shared: &Shared) -> bool {
    let store = shared.store.lock();
    store.active.len() + store.idle.len() > 0
}

/// The next poll repeats a read that fails.
async fn apply_missed_fences(shared: &Shared, catalog: &Catalog) {
    let names = catalog.list_stored_tenants().await.unwrap_or_default();
    futures::stream::iter(names)
        .for_each_concurrent(CONCURRENT_READS_MAX, |name| async move {
            if let Ok(tenant) = catalog.read_stored_tenant(&name).await {
                raise_terms(shared, &tenant);
            }
        })
        .await;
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
