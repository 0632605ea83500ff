//! From a host label to its tenant and branch.
//!
//! Invariant: only a verified label causes I/O. Queries cause at most one read of a tenant's record
//! in `RECORD_AGE_MAX`, and one listing of the tenants in `LISTING_INTERVAL_MIN`.

use crate::Controller;
use catalog::{BranchRecord, BranchState, TenantRecord};
use control_protocol::{Storage, records::RECORD_AGE_MAX};
use futures::StreamExt;
use node::{HostLabel, TenantHash};
use parking_lot::Mutex;
use rpc::{
    ErrorKind,
    controller::{FindTenantName, ResolveHostName},
};
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

const LISTING_INTERVAL_MIN: Duration = Duration::from_secs(10);
const PEER_TIMEOUT: Duration = Duration::from_millis(100);
const ROUTE_LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);

/// Runs one refresh at a time. The value is when the last one ended.
#[derive(Default)]
struct RefreshLimiter(Arc<tokio::sync::Mutex<Option<Instant>>>);

impl RefreshLimiter {
    /// Starts `refresh` unless one runs or has ended within `interval`, and waits until `deadline`
    /// for the running one.
    async fn run_refresh(
        &self,
        interval: Duration,
        deadline: Instant,
        refresh: impl Future<Output = ()> + Send + 'static,
    ) {
        let wait = async {
            let mut ended_at = self.0.clone().lock_owned().await;
            if ended_at.is_none_or(|time| time.elapsed() >= interval) {
                let task = tokio::spawn(async move {
                    refresh.await;
                    *ended_at = Some(Instant::now());
                });
                drop(task.await);
            }
        };
        timeout_at(deadline, wait).await.unwrap_or_default();
    }
}

struct Entry {
    tenant_name: String,
    reads: RefreshLimiter,
}

#[derive(Default)]
pub struct TenantIndex {
    entries: Mutex<HashMap<TenantHash, Arc<Entry>>>,
    listings: RefreshLimiter,
}

impl TenantIndex {
    pub fn insert_tenant(&self, hash: TenantHash, tenant_name: &str) {
        self.entries.lock().entry(hash).or_insert_with(|| {
            Arc::new(Entry {
                tenant_name: tenant_name.to_owned(),
                reads: RefreshLimiter::default(),
            })
        });
    }

    fn get_entry(&self, hash: TenantHash) -> Option<Arc<Entry>> {
        self.entries.lock().get(&hash).cloned()
    }
}

pub async fn find_tenant_name(
    controller: Arc<Controller>,
    request: FindTenantName,
) -> rpc::Result<Option<String>> {
    let entry = controller.tenant_index.get_entry(request.tenant_hash);
    Ok(entry.map(|entry| entry.tenant_name.clone()))
}

pub async fn resolve_host_name(
    controller: Arc<Controller>,
    request: ResolveHostName,
) -> rpc::Result<(String, String)> {
    let host_name = &request.host_name;
    let build_error = || {
        ErrorKind::NotFound.with_message(format!(
            "no branch is known for the host name {host_name:?}"
        ))
    };
    let label = controller
        .node
        .host_labels
        .verify_label(host_name)
        .ok_or_else(build_error)?;
    let entry = find_entry(
        &controller,
        label.tenant_hash,
        Instant::now() + ROUTE_LOOKUP_TIMEOUT,
    )
    .await;
    let name = &entry.ok_or_else(build_error)?.tenant_name;
    let find_names = |tenant: Arc<TenantRecord>| {
        Some((
            name.clone(),
            find_branch(&controller, &tenant, label)?.name.clone(),
        ))
    };
    // A label always stands for the same two names, so a record of any age serves.
    match controller
        .catalog
        .get_cached_tenant(name, Duration::MAX)
        .and_then(find_names)
    {
        Some(names) => Ok(names),
        None => find_names(controller.get_current_tenant(name).await?).ok_or_else(build_error),
    }
}

/// Returns the newest record that is available within `timeout`.
pub async fn find_tenant(
    controller: &Arc<Controller>,
    label: HostLabel,
    timeout: Duration,
) -> Option<Arc<TenantRecord>> {
    let deadline = Instant::now() + timeout;
    let entry = find_entry(controller, label.tenant_hash, deadline).await?;
    let (catalog, name) = (controller.catalog.clone(), entry.tenant_name.clone());
    let read = async move { drop(catalog.get_tenant(&name, RECORD_AGE_MAX).await) };
    entry
        .reads
        .run_refresh(RECORD_AGE_MAX, deadline, read)
        .await;
    controller
        .catalog
        .get_cached_tenant(&entry.tenant_name, Duration::MAX)
}

pub fn find_branch<'a>(
    controller: &Controller,
    tenant: &'a TenantRecord,
    label: HostLabel,
) -> Option<&'a BranchRecord> {
    let key = &controller.node.host_labels;
    tenant.iter_branches().find(|branch| {
        branch.state == BranchState::Live && key.derive_label(&tenant.name, &branch.name) == label
    })
}

async fn find_entry(
    controller: &Arc<Controller>,
    hash: TenantHash,
    deadline: Instant,
) -> Option<Arc<Entry>> {
    let index = &controller.tenant_index;
    if let Some(entry) = index.get_entry(hash) {
        return Some(entry);
    }
    match ask_controllers(controller, hash).await {
        Some(name) => index.insert_tenant(hash, &name),
        None => {
            index
                .listings
                .run_refresh(
                    LISTING_INTERVAL_MIN,
                    deadline,
                    index_all_tenants(controller.clone()),
                )
                .await
        }
    }
    index.get_entry(hash)
}

/// The controller that has issued a URL knows its tenant, so a new tenant needs no listing.
async fn ask_controllers(controller: &Controller, tenant_hash: TenantHash) -> Option<String> {
    let request = FindTenantName { tenant_hash };
    let mut calls = crate::routes::call_other_controllers(controller, &request, PEER_TIMEOUT);
    loop {
        if let Ok(Some(name)) = calls.next().await? {
            return Some(name);
        }
    }
}

async fn index_all_tenants(controller: Arc<Controller>) {
    for name in controller
        .catalog
        .list_stored_tenants()
        .await
        .unwrap_or_default()
    {
        controller
            .tenant_index
            .insert_tenant(controller.node.host_labels.hash_tenant(&name), &name);
    }
}
