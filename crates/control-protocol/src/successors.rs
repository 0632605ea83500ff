//! Designates the host that may replace a branch's writer by itself, and records that it has.
//!
//! Invariant: a term above a branch's writer generation belongs to one of its listed successors.

use crate::{Environment, error::Result, fences, logs, placement::Topology};
use catalog::{BranchRecord, TenantRecord};
use futures::future::join_all;
use rpc::succession::{AttestDesignation, OpenDesignation, WatchWriter};
use std::{sync::Arc, time::Duration};
use types::{Attestation, BranchId, NodeAddress};

const REQUEST_TIMEOUT: Duration = Duration::from_millis(800);

/// Prefers another zone than the writer's. Only a successor of the previous release waits for a
/// stalled writer that has unlogged rows.
fn choose_successor_host(topology: &Topology, branch: &BranchRecord) -> Option<NodeAddress> {
    let writer = &topology.find_node(&branch.compute_host.name)?.record;
    let needs_earlier_release = topology.runs_earlier_release(&writer.node);
    [false, true].into_iter().find_map(|may_share_zone| {
        let mut candidates = topology.clone();
        candidates.nodes.retain(|node| {
            node.accepts_work()
                && node.record.node != writer.node
                && (node.runs_earlier_release || !needs_earlier_release)
                && (may_share_zone || node.record.zone != writer.zone)
        });
        let host = candidates.choose_compute_host(branch.id).ok()?;
        Some(host.record.node.clone())
    })
}

/// Replaces the successor of branch `id`, if another host accepts work.
pub async fn designate_successor(
    environment: &impl Environment,
    tenant: Arc<TenantRecord>,
    id: BranchId,
) -> Result<Arc<TenantRecord>> {
    let writer_generation = tenant.get_live_branch(id)?.writer_generation;
    let tenant = resolve_successors(environment, tenant, id, false).await?;
    let branch = tenant.get_live_branch(id)?;
    let topology = environment
        .get_topology()
        .restrict_to_version(tenant.get_postgres_version(branch));
    let host = choose_successor_host(&topology, branch);
    let Some(host) = host.filter(|_| branch.writer_generation == writer_generation) else {
        return Ok(tenant);
    };
    let request = OpenDesignation {
        key: tenant.get_key(branch),
        writer_generation,
    };
    let designation = environment
        .send_request(&host, &request, REQUEST_TIMEOUT)
        .await?;
    let update = environment.update_tenant(&tenant, move |record| {
        record.add_successor(id, writer_generation, &host, designation)
    });
    let tenant = update.await?;
    let branch = tenant.get_live_branch(id)?;
    if let Some(successor) = branch
        .successors
        .iter()
        .find(|it| it.designation == designation)
    {
        let request = WatchWriter {
            spec: tenant.build_compute_spec(branch),
            successor: successor.clone(),
        };
        environment
            .send_request(&successor.host, &request, REQUEST_TIMEOUT)
            .await?;
    }
    Ok(tenant)
}

/// Retires the successors of branch `id`, and moves it to one that has campaigned. Those that cannot
/// attest stay listed, unless `is_writer_stopped` allows a new generation.
pub async fn resolve_successors(
    environment: &impl Environment,
    tenant: Arc<TenantRecord>,
    id: BranchId,
    is_writer_stopped: bool,
) -> Result<Arc<TenantRecord>> {
    let branch = tenant.get_branch(id)?;
    if branch.successors.is_empty() {
        return Ok(tenant);
    }
    let key = tenant.get_key(branch);
    let attestations = join_all(branch.successors.iter().map(|successor| async move {
        if environment.get_topology().is_down(&successor.host) {
            return Attestation::Unknown;
        }
        let request = AttestDesignation {
            key,
            designation: successor.designation,
            retires: true,
        };
        let response = environment.send_request(&successor.host, &request, REQUEST_TIMEOUT);
        response.await.unwrap_or(Attestation::Unknown)
    }));
    let (mut unused, mut target) = (Vec::new(), None);
    for (attestation, successor) in attestations.await.into_iter().zip(&branch.successors) {
        match attestation {
            Attestation::Unused => unused.push(successor.designation),
            Attestation::Used => target = Some(successor.host.clone()),
            Attestation::Unknown if is_writer_stopped => {
                target.get_or_insert_with(|| branch.compute_host.clone());
            }
            Attestation::Unknown => {}
        }
    }
    if target.is_some() {
        fences::schedule_fences(environment, &tenant.name).await?;
    }
    let generation = branch.writer_generation;
    let update = environment.update_tenant(&tenant, move |record| {
        record.remove_successors(id, &unused)?;
        target
            .iter()
            .try_for_each(|host| record.move_compute(id, generation, host))
    });
    Ok(update.await?)
}

/// Returns a record that covers every successor elected before the call. One that is elected later
/// learns the log configuration of `tenant`, and so refuses an older password.
pub async fn record_takeover(
    environment: &impl Environment,
    mut tenant: Arc<TenantRecord>,
    id: BranchId,
) -> Result<Arc<TenantRecord>> {
    loop {
        let branch = tenant.get_branch(id)?;
        if branch.successors.is_empty() || logs::is_quorum_destroyed(environment, branch) {
            return Ok(tenant);
        }
        let head = logs::resolve_head(environment, &tenant, branch).await?;
        if head.term.get_writer_generation() <= branch.writer_generation {
            return Ok(tenant);
        }
        tenant = resolve_successors(environment, tenant, id, true).await?;
    }
}
