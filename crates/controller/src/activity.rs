//! Keeps the catalog's index of the tenants that have an active log.
//!
//! An entry is written beside the write that activates its tenant, so no request waits for it. A
//! controller that crashes between the two leaves a tenant out. A pass still finds that tenant while a
//! compute of it runs, and a scan of all tenants adds the entry.

use crate::{Controller, repair_pass};
use catalog::Activation;
use control_protocol::{ClusterView, error::Result};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use std::{collections::HashSet, sync::Arc, time::Duration};
use tokio::{
    sync::mpsc::UnboundedReceiver,
    time::{Instant, sleep},
};
use types::FormatVersion;

/// The pass that follows a change of the topology may miss an entry that takes longer.
const TIMELY_WRITE_DURATION: Duration = Duration::from_secs(1);
const RETRY_DELAY_MIN: Duration = Duration::from_secs(1);
const RETRY_DELAY_MAX: Duration = Duration::from_secs(30);
const SCAN_INTERVAL: Duration = Duration::from_secs(6 * 3600);
const SCAN_POLL_INTERVAL: Duration = Duration::from_millis(500);
const CONCURRENT_SCAN_READS_MAX: usize = 32;

/// Returns a superset of the tenants that have an active log.
pub async fn list_active_tenants(controller: &Controller) -> Result<Vec<String>> {
    if !controller.inspect_cluster(|cluster| cluster.is_activity_indexed) {
        return Ok(controller.catalog.list_stored_tenants().await?);
    }
    let activations = controller.catalog.list_activations().await?;
    Ok(activations.into_keys().collect())
}

pub async fn store_activations(
    controller: Arc<Controller>,
    mut activations: UnboundedReceiver<Activation>,
) {
    // The wakes that fail during an outage of the object store repeat one activation.
    let pending = Arc::new(Mutex::new(HashSet::new()));
    while let Some(activation) = activations.recv().await {
        if pending.lock().insert(activation.clone()) {
            let (controller, pending) = (controller.clone(), pending.clone());
            tasks::spawn_critical_task("an index entry", async move {
                store_activation(&controller, &activation).await;
                pending.lock().remove(&activation);
            });
        }
    }
}

async fn store_activation(controller: &Arc<Controller>, activation: &Activation) {
    let (started_at, mut retry_delay) = (Instant::now(), RETRY_DELAY_MIN);
    while let Err(error) = controller.catalog.store_activation(activation).await {
        tracing::debug!(tenant = activation.tenant_name, %error, "cannot index a tenant yet");
        sleep(retry_delay).await;
        retry_delay = RETRY_DELAY_MAX.min(retry_delay * 2);
    }
    if started_at.elapsed() > TIMELY_WRITE_DURATION {
        repair_pass::start_repair(controller, &activation.tenant_name);
    }
}

/// The first scan follows the rise to format version 3, after which every controller writes entries.
pub async fn scan_tenants_periodically(controller: Arc<Controller>) {
    let mut next_scan_at = Instant::now() + SCAN_INTERVAL;
    loop {
        sleep(SCAN_POLL_INTERVAL).await;
        let is_indexed = controller.inspect_cluster(|cluster| cluster.is_activity_indexed);
        if (!is_indexed || Instant::now() >= next_scan_at)
            && controller.node.format.supports(FormatVersion::V3)
            && controller
                .get_topology()
                .is_responsible(&controller.node.address.name, 0)
        {
            match scan_tenants(&controller).await {
                Ok(()) => next_scan_at = Instant::now() + SCAN_INTERVAL,
                Err(error) => {
                    tracing::warn!(%error, "cannot index the active tenants yet");
                    sleep(RETRY_DELAY_MAX).await;
                }
            }
        }
    }
}

async fn scan_tenants(controller: &Controller) -> Result<()> {
    let catalog = &controller.catalog;
    let (indexed, mut names) =
        tokio::try_join!(catalog.list_activations(), catalog.list_stored_tenants())?;
    names.retain(|name| !indexed.contains_key(name));
    futures::stream::iter(names)
        .map(Ok)
        .try_for_each_concurrent(CONCURRENT_SCAN_READS_MAX, async |name| {
            index_tenant(controller, name).await
        })
        .await?;
    controller
        .update_cluster(|cluster| cluster.is_activity_indexed = true)
        .await
}

/// Stores an entry for tenant `tenant_name` unless its record shows that it needs none.
pub async fn index_tenant(controller: &Controller, tenant_name: String) -> Result<()> {
    let version = match controller.catalog.read_stored_tenant(&tenant_name).await {
        Ok(tenant) if tenant.has_active_log() => tenant.version,
        Ok(_) | Err(catalog::Error::Refused(_)) => return Ok(()),
        // A pass must keep reporting a damaged record. A readable one has a higher version.
        Err(catalog::Error::Corrupt { .. }) => 0,
        Err(error) => return Err(error.into()),
    };
    let activation = Activation {
        tenant_name,
        version,
    };
    Ok(controller.catalog.store_activation(&activation).await?)
}
