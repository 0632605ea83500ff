//! A writer's side of succession: it requests a successor, answers its polls, and asks for attestations.

use crate::{compute::HostedCompute, host::Host, log::Lease};
use commit_channel::get_boot_time_nanoseconds;
use compute_protocol::{detector::UNHEALTHY_TIMEOUT, run::needs_resolution};
use futures::future::join_all;
use rpc::{
    ErrorKind,
    controller::ReadCurrentLog,
    succession::{
        AttestDesignation, DesignateSuccessor, PollWriter, ResolveSuccessors, WriterReport,
        WriterState,
    },
};
use std::{convert::Infallible, time::Duration};
use tokio::time::{sleep, timeout};
use types::{Attestation, BranchKey, ComputeSpec, LogSpec, Successor};

/// A successor that has not polled for this long is replaced.
pub const POLL_AGE_MAX: Duration = Duration::from_secs(2);
const DESIGNATION_DELAY_MIN: Duration = Duration::from_secs(1);
const DESIGNATION_DELAY_MAX: Duration = Duration::from_secs(16);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(100);
const ATTESTATION_TIMEOUT: Duration = Duration::from_millis(300);
const ATTESTATION_INTERVAL: Duration = Duration::from_secs(1);
const RESOLUTION_TIMEOUT: Duration = Duration::from_millis(1500);

pub fn answer_poll(host: &Host, request: PollWriter) -> WriterReport {
    let compute = host.get_compute(request.key);
    let Some(compute) =
        compute.filter(|compute| compute.get_spec().writer_generation == request.writer_generation)
    else {
        return WriterReport {
            state: WriterState::Stopped,
            spec: None,
            has_unlogged_relations: false,
        };
    };
    let spec = compute.get_spec();
    WriterReport {
        state: compute.record_poll(request.successor_name),
        spec: (spec.branch.catalog_version > request.catalog_version)
            .then(|| ComputeSpec::clone(&spec)),
        has_unlogged_relations: false,
    }
}

/// Keeps a successor designated while the compute is busy or large.
pub async fn maintain_successor(host: &Host, compute: &HostedCompute, lease: Lease) -> Infallible {
    let renew_lease = async {
        loop {
            // A successor that is cut off from this host takes an expired lease for a failure.
            compute.wait_for_successor(UNHEALTHY_TIMEOUT * 2).await;
            lease.request_renewal();
            sleep(RENEWAL_INTERVAL).await;
        }
    };
    tokio::select! {
        never = renew_lease => never,
        never = request_successors(host, compute) => never,
        never = watch_designations(host, compute, &lease) => never,
    }
}

/// Excludes the election of each successor whose host has restarted, while the log still has a quorum.
async fn watch_designations(host: &Host, compute: &HostedCompute, lease: &Lease) -> Infallible {
    loop {
        sleep(ATTESTATION_INTERVAL).await;
        let spec = compute.get_spec();
        let successors = remove_unelected(compute, spec.successors.clone());
        let responses = request_attestations(host, spec.branch.log.key, &successors).await;
        let now = Duration::from_nanos(get_boot_time_nanoseconds());
        let mut ended = compute.ended_designations.lock();
        ended.record_lease(lease.get_expiry());
        for (successor, response) in successors.iter().zip(responses) {
            if ended.is_unelected(successor.designation) {
                tracing::info!(
                    host = successor.host.name,
                    "a successor has ended unelected"
                );
            } else if let Some(response) = response {
                ended.record_response(successor.designation, response, now);
            }
        }
        if ended.needs_lease() {
            lease.request_renewal();
        }
    }
}

fn remove_unelected(compute: &HostedCompute, mut successors: Vec<Successor>) -> Vec<Successor> {
    let ended = compute.ended_designations.lock();
    successors.retain(|successor| !ended.is_unelected(successor.designation));
    successors
}

async fn request_successors(host: &Host, compute: &HostedCompute) -> Infallible {
    let mut delay = DESIGNATION_DELAY_MIN;
    loop {
        sleep(delay).await;
        let spec = compute.get_spec();
        let key = spec.branch.log.key;
        // The controller gives standbys to the tenants that are too large to reload quickly.
        let is_large = spec
            .branch
            .page_shards
            .iter()
            .any(|shard| shard.standby.is_some());
        let sample = host.get_average_sample(key);
        let needs_successor = sample.has_clients
            && (is_large || sample.millicores >= host.options.successor_cpu_millicores);
        if !needs_successor || compute.get_successor_name().is_some() {
            delay = DESIGNATION_DELAY_MIN;
            continue;
        }
        let request = DesignateSuccessor {
            tenant_name: spec.tenant_name.clone(),
            branch: key.branch,
            writer_generation: spec.writer_generation,
        };
        match host.node.directory.call_controller(&request).await {
            Ok(spec) => host.record_spec(&spec),
            Err(error) => tracing::debug!(%error, "cannot get a successor"),
        }
        delay = DESIGNATION_DELAY_MAX.min(delay * 2);
    }
}

/// Precedes a start.
pub async fn check_successors(host: &Host, spec: &ComputeSpec) {
    let attestations = collect_attestations(host, spec.branch.log.key, &spec.successors).await;
    if needs_resolution(&attestations)
        && let Err(error) = resolve_successors(host, spec, true).await
    {
        tracing::debug!(%error, "starting with unresolved successors");
    }
}

/// Returns the catalog's writer generation.
pub(super) async fn resolve_successors(
    host: &Host,
    spec: &ComputeSpec,
    is_writer_stopped: bool,
) -> rpc::Result<u32> {
    let request = ResolveSuccessors {
        tenant_name: spec.tenant_name.clone(),
        branch: spec.branch.log.key.branch,
        writer_generation: spec.writer_generation,
        is_writer_stopped,
    };
    let response = timeout(
        RESOLUTION_TIMEOUT,
        host.node.directory.call_controller(&request),
    )
    .await;
    let current = response.map_err(|error| ErrorKind::Unavailable.with_message(error))??;
    host.record_spec(&current);
    Ok(current.writer_generation)
}

/// Returns the evidence for `LogWriter::confirm_members`.
pub async fn read_current_writers(
    host: &Host,
    compute: &HostedCompute,
) -> Option<(LogSpec, u32, Vec<Attestation>)> {
    let spec = compute.get_spec();
    let request = ReadCurrentLog {
        tenant_name: spec.tenant_name.clone(),
        branch: spec.branch.log.key.branch,
    };
    let (log, writer_generation, successors) =
        host.node.directory.call_controller(&request).await.ok()?;
    let successors = remove_unelected(compute, successors);
    let attestations = collect_attestations(host, log.key, &successors).await;
    Some((log, writer_generation, attestations))
}

async fn collect_attestations(
    host: &Host,
    key: BranchKey,
    successors: &[Successor],
) -> Vec<Attestation> {
    let responses = request_attestations(host, key, successors).await;
    Vec::from_iter(
        responses
            .into_iter()
            .map(|it| it.unwrap_or(Attestation::Unknown)),
    )
}

/// Returns `None` for a host that does not answer.
async fn request_attestations(
    host: &Host,
    key: BranchKey,
    successors: &[Successor],
) -> Vec<Option<Attestation>> {
    let calls = successors.iter().map(|successor| async move {
        let request = AttestDesignation {
            key,
            designation: successor.designation,
            retires: false,
        };
        let (client, address) = (&host.succession.client, &successor.host.address);
        let response = client.call_with_timeout(address, &request, ATTESTATION_TIMEOUT);
        response.await.ok()
    });
    join_all(calls).await
}
