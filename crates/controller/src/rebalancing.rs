//! `bunting node rebalance`: one pass that also moves work off healthy nodes.

use crate::{
    Controller,
    repair::RETRY_DELAY_MIN,
    repair_pass::{Pass, list_tenants_by_urgency},
};
use control_protocol::{
    ClusterView, computes,
    error::Result,
    log_balance::{self, LogTargets},
};
use futures::StreamExt;
use std::{collections::BTreeSet, sync::Arc};
use tokio::sync::Semaphore;

/// Adding a node also starts a repair pass, whose changes to a log can conflict with a rebalancing's.
const RETRY_COUNT: u32 = 4;
/// A sample waits for a second, and then holds no request.
const CONCURRENT_SAMPLES_MAX: usize = 4096;

pub async fn rebalance_tenants(controller: &Arc<Controller>) -> Result<api::Rebalancing> {
    let names = list_tenants_by_urgency(controller).await?;
    let (tenant_count, targets) = (
        names.len() as u64,
        Arc::new(plan_targets(controller, names.clone()).await),
    );
    let run_pass = |names| Pass::new_rebalancing(controller, &targets).repair_tenants(names);
    let mut outcome = run_pass(names).await;
    for retry_index in 0..RETRY_COUNT {
        if outcome.failed_tenants.is_empty() {
            break;
        }
        tokio::time::sleep(RETRY_DELAY_MIN * (1 << retry_index)).await;
        let retry = run_pass(outcome.failed_tenants).await;
        outcome.changed_tenant_count += retry.changed_tenant_count;
        outcome.failed_tenants = retry.failed_tenants;
    }
    Ok(api::Rebalancing {
        tenant_count,
        changed_tenant_count: outcome.changed_tenant_count,
        failed_tenant_count: outcome.failed_tenants.len() as u64,
    })
}

/// Omits a tenant whose record cannot be read. The pass reports that.
async fn plan_targets(controller: &Controller, names: Vec<String>) -> LogTargets {
    let computes = computes::list_running_computes(controller).await;
    let running = BTreeSet::from_iter(computes.iter().map(|compute| compute.key.branch));
    let read_permits = Semaphore::new(controller.options.repair_concurrency.get());
    let measure = async |name: String| {
        let permit = read_permits.acquire().await;
        let tenant = controller.catalog.read_stored_tenant(&name).await;
        drop(permit);
        match tenant {
            Ok(tenant) => log_balance::measure_logs(controller, &tenant, &running).await,
            Err(_) => Vec::new(),
        }
    };
    let logs = futures::stream::iter(names)
        .map(measure)
        .buffer_unordered(CONCURRENT_SAMPLES_MAX)
        .concat()
        .await;
    log_balance::plan_log_moves(&controller.get_topology(), logs)
}
