//! The task that owns one compute, from its election to the exit of its last process.

use crate::{
    compute::HostedCompute,
    host::Host,
    log::LogSender,
    server::Server,
    sharing::{SAMPLE_INTERVAL, Sample, UsageMonitor},
    succession::writer::{check_successors, maintain_successor},
};
use compute_protocol::run::{EndedRun, Outcome};
use rpc::{
    ErrorKind,
    compute::StopMode,
    controller::{BranchSelector, GetComputeSpec},
};
use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::time::sleep;
use types::PageShard;

const START_TIMEOUT: Duration = Duration::from_secs(60);
/// The kill after it loses nothing that cannot be recomputed.
const SUSPEND_TIMEOUT: Duration = Duration::from_secs(60);
/// Shortens `START_TIMEOUT` and `SUSPEND_TIMEOUT` once the host is stopping.
const HOST_STOP_TIMEOUT: Duration = Duration::from_secs(8);
const SPEC_REFRESH_INTERVAL: Duration = Duration::from_millis(200);
/// A start that takes longer may be waiting for a page node that has failed.
const SLOW_START_DURATION: Duration = Duration::from_millis(400);
const FENCE_POLL_INTERVAL: Duration = Duration::from_secs(5);

#[tracing::instrument(name = "compute", skip_all, fields(branch = %compute.get_spec().branch.log.key))]
pub async fn run_compute(host: Arc<Host>, compute: Arc<HostedCompute>, crash_count: u32) {
    let start_time = Instant::now();
    let initial_spec = compute.get_spec();
    crate::earlier_hosts::revoke_earlier_hosts(&host, &initial_spec).await;
    let step_detector = crate::log::StepDetector::new();
    let result = match LogSender::start(&host.log_threads, &initial_spec) {
        Ok(log) => {
            let run = Run {
                host: &host,
                compute: &compute,
                log,
            };
            // After a panic, too, the compute must be released, or its branch could not start again.
            tasks::catch_panic("the compute's task", run.run_server())
                .await
                .unwrap_or_else(|panic| Err(ErrorKind::Internal.with_message(panic)))
        }
        Err(error) => Err(ErrorKind::Internal.with_message(error)),
    };
    let spec = compute.get_spec();
    host.remove_compute(spec.branch.log.key);
    match result {
        Ok((server, outcome)) => {
            compute.mark_released(Ok(()));
            tracing::info!(?outcome, "stopped");
            let label = format!("{outcome:?}").to_lowercase();
            metrics::counter!("bunting_compute_stops_total", "outcome" => label).increment(1);
            let ended = EndedRun {
                outcome,
                duration: start_time.elapsed(),
                is_stop_requested: compute.is_stop_requested(),
                crash_count,
            };
            if let Some(crash_count) = ended.plan_restart()
                && let Err(error) = host.get_or_start_compute(&spec, crash_count)
            {
                tracing::info!(%error, "not restarting");
            }
            server.wait_until_exited().await;
        }
        // The clients that waited for a cancelled start begin another.
        Err(_) if compute.is_stop_requested() => compute.mark_released(Ok(())),
        Err(_) if spec.branch.page_shards != initial_spec.branch.page_shards => {
            tracing::info!("starting again on other page nodes");
            compute.mark_released(host.get_or_start_compute(&spec, crash_count).map(drop));
        }
        Err(mut error) => {
            // The next start is not affected by that step.
            if error.kind == ErrorKind::Internal && step_detector.check_clock().is_err() {
                error.kind = ErrorKind::Unavailable;
            }
            tracing::warn!(%error, "start failed");
            metrics::counter!("bunting_compute_start_failures_total").increment(1);
            compute.mark_released(Err(error));
        }
    }
    compute.mark_exited();
}

struct Run<'a> {
    host: &'a Host,
    compute: &'a HostedCompute,
    log: LogSender,
}

impl Run<'_> {
    /// Returns once the server is killed and the log released. An error is that of the start.
    async fn run_server(self) -> rpc::Result<(Server, Outcome)> {
        let result = self.start_and_supervise().await;
        self.log.close().await;
        result
    }

    async fn start_and_supervise(&self) -> rpc::Result<(Server, Outcome)> {
        let server = self.start_server().await?;
        self.compute.mark_running(server.endpoint.clone());
        let mut outcome = self.supervise_server(&server).await;
        if outcome == Outcome::Suspended {
            outcome = self.save_state(&server).await;
        }
        self.compute.mark_stopping();
        server.kill();
        Ok((server, outcome))
    }

    async fn start_server(&self) -> rpc::Result<Server> {
        let start_time = Instant::now();
        check_successors(self.host, &self.compute.get_spec()).await;
        let fail = |message: &str| Err(ErrorKind::Unavailable.with_message(message));
        let start = async {
            let server = Server::start(self.host, self.compute, &self.log).await?;
            server
                .prepare_for_clients(self.host, self.compute, &self.log)
                .await?;
            Ok(server)
        };
        let server = tokio::select! {
            result = start => result,
            error = self.log.wait_for_failure() => Err(error),
            () = self.compute.wait_for_stop_request(StopMode::Kill) => fail("the start was cancelled"),
            () = self.wait_for_start_timeout() => fail("the start timed out"),
            () = self.wait_for_shard_move() => fail("the page shards have moved"),
            never = self.track_spec(None) => match never {},
        }?;
        metrics::histogram!("bunting_compute_start_duration_seconds").record(start_time.elapsed());
        Ok(server)
    }

    /// A conversion of unlogged relations continues for as long as it writes log.
    async fn wait_for_start_timeout(&self) {
        let channel = self.log.get_channel();
        loop {
            let earlier_lsn = channel.get_durable_lsn();
            self.wait_for_timeout(START_TIMEOUT).await;
            let has_progressed = channel.is_converting() && channel.get_durable_lsn() > earlier_lsn;
            if !has_progressed || self.host.node.shutdown.is_cancelled() {
                return;
            }
        }
    }

    /// A start uses the page nodes of its first spec, so it must be repeated if they are replaced.
    async fn wait_for_shard_move(&self) {
        let mut specs = self.compute.watch_spec();
        let shards = specs.borrow().branch.page_shards.clone();
        let poll = async {
            sleep(SLOW_START_DURATION).await;
            loop {
                // The catalog may not have the branch yet, if a restore started its compute early.
                let _ = self.refresh_spec(true).await;
                sleep(SPEC_REFRESH_INTERVAL).await;
            }
        };
        tokio::select! {
            _ = specs.wait_for(|spec| spec.branch.page_shards != shards) => {}
            () = poll => {}
        }
    }

    async fn supervise_server(&self, server: &Server) -> Outcome {
        tokio::select! {
            biased;
            () = self.compute.wait_for_stop_request(StopMode::Kill) => Outcome::Killed,
            error = self.log.wait_for_failure() => {
                tracing::warn!(%error, "the log writer stopped");
                if error.kind == ErrorKind::Internal { Outcome::Crashed } else { Outcome::Fenced }
            }
            outcome = self.wait_for_exit_or_suspend(server) => outcome,
            // A paused postmaster accepts no connection, and no controller can see that.
            () = server.postmaster.wait_for_pause() => {
                tracing::warn!("PostgreSQL is paused");
                Outcome::Crashed
            }
            never = self.watch_idleness() => match never {},
            never = self.watch_for_fence() => match never {},
            never = self.share_host(server) => match never {},
            never = self.serve_decoders(server) => match never {},
            never = maintain_successor(self.host, self.compute, self.log.get_lease()) => match never {},
            never = self.track_spec(Some(server)) => match never {},
        }
    }

    async fn wait_for_exit_or_suspend(&self, server: &Server) -> Outcome {
        tokio::select! {
            status = server.postmaster.wait_for_exit() => {
                let status = status.ok();
                tracing::warn!(status = status.map(tracing::field::display), "PostgreSQL exited");
                // An operator's signal causes a clean stop too, whose state the next start expects.
                if !status.is_some_and(|status| status.success()) {
                    return Outcome::Crashed;
                }
            }
            () = self.compute.wait_for_stop_request(StopMode::Suspend) => {}
        }
        let key = self.compute.get_spec().branch.log.key;
        let _pause = self.host.poolers.pause_pools(key).await;
        self.run_shutdown_step(server.shut_down(&self.log)).await
    }

    async fn run_shutdown_step(&self, step: impl Future<Output = anyhow::Result<()>>) -> Outcome {
        let result = tokio::select! {
            result = step => result,
            () = self.wait_for_timeout(SUSPEND_TIMEOUT) => Err(anyhow::anyhow!("it timed out")),
        };
        let Err(error) = result else {
            return Outcome::Suspended;
        };
        tracing::warn!(error = format!("{error:#}"), "the clean shutdown failed");
        Outcome::Killed
    }

    /// Needs no log, so a log writer that fails by now does not interrupt it.
    async fn save_state(&self, server: &Server) -> Outcome {
        tokio::select! {
            outcome = self.run_shutdown_step(server.storage.save_state()) => outcome,
            () = self.compute.wait_for_stop_request(StopMode::Kill) => Outcome::Killed,
        }
    }

    async fn wait_for_timeout(&self, timeout: Duration) {
        let shutdown = &self.host.node.shutdown;
        if shutdown.run_until_cancelled(sleep(timeout)).await.is_none() {
            sleep(HOST_STOP_TIMEOUT).await;
        }
    }

    /// A running autovacuum worker defers suspension, or a long vacuum would never finish.
    async fn watch_idleness(&self) -> Infallible {
        loop {
            let settings = &self.compute.get_spec().settings;
            let mut idle_timeout = self.host.options.get_limits(settings).idle_timeout;
            // A restore starts its copy's compute before it knows whether a client will come.
            if !self.compute.has_had_client() {
                idle_timeout = idle_timeout.min(self.host.options.unused_timeout);
            }
            let activity = self.log.get_channel().get_activity();
            let is_idle = activity.client_count == 0 && activity.autovacuum_count == 0;
            if is_idle && activity.time_since_disconnect >= idle_timeout {
                self.compute.suspend_if_unused(idle_timeout);
            }
            sleep((idle_timeout / 8).clamp(Duration::from_millis(50), Duration::from_secs(5)))
                .await;
        }
    }

    /// An idle writer learns of its fence only from a lease renewal, and a client that waits for
    /// notifications sends no request that would cause one.
    async fn watch_for_fence(&self) -> Infallible {
        let lease = self.log.get_lease();
        loop {
            tasks::sleep_aligned(FENCE_POLL_INTERVAL).await;
            if lease.get_channel().get_activity().client_count > 0 && !lease.is_valid() {
                lease.request_renewal();
            }
        }
    }

    async fn serve_decoders(&self, server: &Server) -> Infallible {
        let Some(decoding) = &server.decoding else {
            return std::future::pending().await;
        };
        let refresh = async {
            loop {
                // A failure only delays the invalidation of a slot.
                let _ = self.refresh_spec(false).await;
                decoding.wait_for_refresh().await;
            }
        };
        tokio::select! {
            never = decoding.serve_decoders(self.host, self.compute) => never,
            never = refresh => never,
        }
    }

    async fn share_host(&self, server: &Server) -> Infallible {
        let key = self.compute.get_spec().branch.log.key;
        let mut monitor = UsageMonitor::new(server);
        loop {
            tasks::sleep_aligned(SAMPLE_INTERVAL).await;
            let activity = self.log.get_channel().get_activity();
            let has_clients =
                activity.client_count > 0 || activity.time_since_disconnect < SAMPLE_INTERVAL;
            let sample = Sample {
                millicores: monitor.measure_millicores(),
                memory_bytes: monitor.measure_memory_bytes(),
                has_clients,
            };
            self.host.record_usage(key, sample);
            monitor.set_memory_score(self.host.uses_most_memory(key.tenant));
            let has_other_tenant = self.host.has_other_tenant(key.tenant);
            self.apply_rates(server, has_other_tenant);
            monitor
                .set_idle_priority(has_other_tenant && sample.is_busy())
                .await;
        }
    }

    /// A limit of the tenant or of the host replaces the shared rate, even if it is higher.
    fn apply_rates(&self, server: &Server, has_other_tenant: bool) {
        let (options, spec) = (&self.host.options, self.compute.get_spec());
        let is_shared = |node| {
            self.host
                .node
                .has_other_tenant(node, spec.branch.log.key.tenant)
        };
        let mut log_nodes = spec
            .branch
            .log
            .configuration
            .iter_members()
            .map(|member| &member.node);
        let mut page_nodes = spec
            .branch
            .page_shards
            .iter()
            .flat_map(PageShard::iter_nodes);
        let log_limit = options.get_limits(&spec.settings).log_bytes_per_second;
        let shares_log = log_limit.is_none() && (has_other_tenant || log_nodes.any(is_shared));
        let shared_log_rate = shares_log.then_some(options.shared_log_rate.as_u64());
        self.log.set_rate(log_limit.or(shared_log_rate), shares_log);
        let is_paced = spec.settings.page_reads_per_second.is_none()
            && (has_other_tenant || page_nodes.any(is_shared));
        metrics::counter!("bunting_compute_paced_samples_total", "resource" => "log")
            .increment(shares_log.into());
        metrics::counter!("bunting_compute_paced_samples_total", "resource" => "readahead")
            .increment(is_paced.into());
        server
            .storage
            .set_readahead_rate(is_paced.then_some(options.shared_scan_rate.as_u64()));
    }

    /// Applies each new spec, and asks for one while the log or a page node fails.
    async fn track_spec(&self, server: Option<&Server>) -> Infallible {
        if server.is_some() {
            self.log.watch_rate_setting(self.compute.watch_spec());
        }
        let apply = async {
            let mut specs = self.compute.watch_spec();
            loop {
                let spec = specs.borrow_and_update().clone();
                self.log.update_spec(&spec);
                if let Some(server) = server {
                    server.storage.update_spec(&spec);
                    self.apply_rates(
                        server,
                        self.host.has_other_tenant(spec.branch.log.key.tenant),
                    );
                }
                specs
                    .changed()
                    .await
                    .expect("the compute must hold the sender");
            }
        };
        let refresh = async {
            loop {
                let page_failure = server.map(|server| server.storage.wait_for_page_failure());
                tokio::select! {
                    Some(()) = futures::future::OptionFuture::from(page_failure) => {}
                    () = self.log.wait_for_stall() => {
                        self.log.confirm_members(self.host, self.compute).await;
                    }
                }
                if self.refresh_spec(true).await == Err(ErrorKind::NotFound) {
                    self.compute.request_stop(StopMode::Kill);
                }
                sleep(SPEC_REFRESH_INTERVAL).await;
            }
        };
        tokio::select! {
            never = apply => never,
            never = refresh => never,
        }
    }

    /// After a failure, the nodes may have been replaced, or the branch moved or deleted.
    async fn refresh_spec(&self, has_failed: bool) -> Result<(), ErrorKind> {
        let spec = self.compute.get_spec();
        let request = GetComputeSpec {
            client_address: None,
            tenant_name: spec.tenant_name.clone(),
            branch: BranchSelector::Id(spec.branch.log.key.branch),
            failed_version: has_failed.then_some(spec.branch.catalog_version),
        };
        let response = self.host.node.directory.call_controller(&request).await;
        let response =
            response.inspect_err(|error| tracing::debug!(%error, "cannot refresh the spec"));
        self.host
            .record_spec(&response.map_err(|error| error.kind)?);
        Ok(())
    }
}
