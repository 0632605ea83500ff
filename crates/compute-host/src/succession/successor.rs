//! The task of one designation: it watches the writer, and then takes over or retires.

use super::writer::resolve_successors;
use crate::host::Host;
use compute_protocol::detector::{Detector, TICK_INTERVAL};
use futures::future::join_all;
use node::Role;
use parking_lot::Mutex;
use rpc::{
    ErrorKind,
    succession::{AnnounceTakeover, PollWriter, WatchWriter, WriterState},
};
use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::watch, time::sleep};
use types::{ComputeSpec, Successor};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);

/// The writer's latest spec that lists this successor.
type WriterSpec = watch::Sender<Arc<ComputeSpec>>;

#[tracing::instrument(name = "successor", skip_all, fields(branch = %request.spec.branch.log.key))]
pub async fn run_successor(host: Arc<Host>, request: WatchWriter) {
    let WatchWriter { spec, successor } = request;
    let (key, id) = (spec.branch.log.key, successor.designation);
    let (specs, detector) = (WriterSpec::new(Arc::new(spec)), Mutex::default());
    let prepare = async {
        // A takeover during an object-store outage must know the proxies.
        host.node.directory.refresh_records().await;
        host.keep_warm(specs.subscribe()).await
    };
    let has_writer_failed = tokio::select! {
        has_failed = wait_for_failure(&host, &specs, &successor, &detector) => has_failed,
        () = host.node.shutdown.cancelled() => false,
        never = poll_writer(&host, &specs, &successor, &detector) => match never {},
        never = prepare => match never {},
    };
    let (spec, designations) = (specs.borrow().clone(), &host.succession.designations);
    if has_writer_failed && designations.lock().begin_campaign(key, id) {
        host.node
            .shutdown
            .run_until_cancelled(take_over(&host, &spec, &successor))
            .await;
    } else if designations.lock().retire_designation(key, id)
        && let Err(error) = resolve_successors(&host, &spec, false).await
    {
        tracing::debug!(%error, "cannot remove a retired designation from the catalog");
    }
    host.succession.watched.lock().remove(&id);
}

async fn poll_writer(
    host: &Host,
    specs: &WriterSpec,
    successor: &Successor,
    detector: &Mutex<Detector>,
) -> Infallible {
    loop {
        let (spec, sent_at) = (specs.borrow().clone(), Instant::now());
        let request = PollWriter {
            key: spec.branch.log.key,
            writer_generation: spec.writer_generation,
            catalog_version: spec.branch.catalog_version,
            successor_name: successor.host.name.clone(),
        };
        let client = &host.succession.client;
        if let Ok(report) = client
            .call_with_timeout(&spec.host.address, &request, POLL_TIMEOUT)
            .await
        {
            // A controller waits for a stalled writer that has unlogged rows, so it does that failover.
            let state = if report.has_unlogged_relations {
                WriterState::Starting
            } else {
                report.state
            };
            detector.lock().record_reply(state, sent_at.elapsed());
            if let Some(spec) = report
                .spec
                .filter(|spec| spec.successors.contains(successor))
            {
                specs.send_replace(Arc::new(spec));
            }
        }
        sleep(POLL_INTERVAL).await;
    }
}

/// Returns false if the designation is to end without a takeover.
async fn wait_for_failure(
    host: &Host,
    specs: &WriterSpec,
    successor: &Successor,
    detector: &Mutex<Detector>,
) -> bool {
    let succession = &host.succession;
    loop {
        sleep(TICK_INTERVAL).await;
        let spec = specs.borrow().clone();
        let log = &spec.branch.log;
        let needs_lease_check = detector.lock().needs_lease_check();
        let check_start = Instant::now();
        let is_lease_expired = needs_lease_check && succession.logs.is_lease_expired(log).await;
        let open_id = succession
            .designations
            .lock()
            .find_open_designation(log.key);
        let mut detector = detector.lock();
        detector.record_lease_check(check_start.elapsed());
        detector.record_tick(is_lease_expired);
        if detector.should_retire() || open_id != Some(successor.designation) {
            return false;
        }
        if detector.has_writer_failed() {
            return true;
        }
    }
}

/// Returns once the catalog has recorded or overtaken the takeover.
async fn take_over(host: &Arc<Host>, previous: &ComputeSpec, successor: &Successor) {
    tracing::warn!(writer = previous.host.name, "taking over");
    metrics::counter!("bunting_compute_takeovers_total").increment(1);
    let spec = previous.build_successor_spec(successor.writer_generation);
    let request = AnnounceTakeover {
        previous_generation: previous.writer_generation,
        spec: spec.expect("the spec must list the successor"),
    };
    if let Err(error) = host.get_or_start_compute(&request.spec, 0) {
        tracing::warn!(%error, "cannot take over");
        return;
    }
    let repeat_announcement = async {
        loop {
            sleep(ANNOUNCEMENT_INTERVAL).await;
            announce_takeover(host, &request).await;
        }
    };
    let record_takeover = async {
        loop {
            match resolve_successors(host, previous, false).await {
                Ok(generation) if generation > previous.writer_generation => return,
                Err(error) if error.kind == ErrorKind::NotFound => return,
                _ => sleep(ANNOUNCEMENT_INTERVAL).await,
            }
        }
    };
    tokio::join!(announce_takeover(host, &request), async {
        tokio::select! {
            () = record_takeover => {}
            () = repeat_announcement => {}
        }
    });
}

pub async fn announce_takeover(host: &Host, request: &AnnounceTakeover) {
    let mut proxies = host.node.directory.get_known_nodes();
    proxies.retain(|record| record.role == Role::Proxy);
    let client = &host.succession.client;
    // A proxy that misses every announcement asks a controller.
    join_all(proxies.iter().map(|proxy| {
        client.call_with_timeout(&proxy.node.address, request, ANNOUNCEMENT_INTERVAL)
    }))
    .await;
}
