//! Checks this controller's share of the active tenants for logs to park.

use crate::{Controller, activity, repair_pass};
use control_protocol::{
    ClusterView,
    error::Result,
    parking::{self, SuspendedBranches},
    placement::compute_hash,
};
use futures::StreamExt;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// A log is parked at most two checks later than `--park-after` says.
const CHECKS_PER_DELAY: u32 = 4;
const CHECK_INTERVAL_MIN: Duration = Duration::from_millis(200);
const CHECK_INTERVAL_MAX: Duration = Duration::from_secs(15 * 60);
const CONCURRENT_TENANTS_MAX: usize = 32;

/// By tenant name.
type Suspensions = BTreeMap<String, SuspendedBranches>;

pub async fn park_idle_logs(controller: Arc<Controller>) {
    let interval = (controller.options.park_after / CHECKS_PER_DELAY)
        .clamp(CHECK_INTERVAL_MIN, CHECK_INTERVAL_MAX);
    let mut suspensions = Suspensions::new();
    loop {
        tokio::time::sleep(interval).await;
        match check_tenants(&controller, &suspensions).await {
            Ok(found) => suspensions = found,
            Err(error) => tracing::debug!(%error, "cannot list the active tenants"),
        }
    }
}

async fn check_tenants(controller: &Controller, previous: &Suspensions) -> Result<Suspensions> {
    let computes = repair_pass::list_computes_quickly(controller).await;
    let followed_branches = repair_pass::list_followed_branches(controller).await;
    let mut activations = controller.catalog.list_activations().await?;
    metrics::gauge!("bunting_controller_active_tenants").set(activations.len() as f64);
    for name in BTreeSet::from_iter(computes.into_iter().map(|compute| compute.tenant_name)) {
        activations.entry(name).or_default();
    }
    let (topology, own_name) = (controller.get_topology(), &controller.node.address.name);
    activations.retain(|name, _| topology.is_responsible(own_name, compute_hash(0, name)));
    let checks = futures::stream::iter(activations).map(async |(name, versions)| {
        let mut suspended = previous.get(&name).cloned().unwrap_or_default();
        suspended.restart_suspensions(|id| followed_branches.contains(&id));
        let result = check_tenant(controller, &name, &versions, &suspended).await;
        let result = result.inspect_err(
            |error| tracing::debug!(tenant = name, %error, "cannot check for idle logs"),
        );
        (name, result.unwrap_or(suspended))
    });
    Ok(checks
        .buffer_unordered(CONCURRENT_TENANTS_MAX)
        .collect()
        .await)
}

/// `versions` are those of the tenant's entries in the index.
async fn check_tenant(
    controller: &Controller,
    name: &str,
    versions: &[u64],
    previous: &SuspendedBranches,
) -> Result<SuspendedBranches> {
    if versions.is_empty() {
        activity::index_tenant(controller, name.to_owned()).await?;
        return Ok(SuspendedBranches::default());
    }
    let park_after = controller.options.park_after;
    let suspended = match controller.catalog.read_stored_tenant(name).await {
        Err(catalog::Error::Refused(_)) => SuspendedBranches::default(),
        tenant => parking::park_idle_logs(controller, tenant?.as_ref(), previous, park_after).await,
    };
    controller
        .catalog
        .remove_activations(name, versions)
        .await?;
    Ok(suspended)
}
