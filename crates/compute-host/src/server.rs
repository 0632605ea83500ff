//! Starting and stopping the processes of one compute.

use crate::{
    compute::{Endpoint, HostedCompute},
    decoding::Decoding,
    host::Host,
    log::LogSender,
    options::Limits,
    postgres::{Build, Command, ControlGroups, DataDirectory, Process, ServerLog},
    postmasters::PendingServer,
    shared_buffers::BufferAllocation,
};
use anyhow::{Context, ensure};
use compute_storage::{ComputeRole, ComputeStorage, Terms};
use rpc::{ErrorKind, compute::ComputeStatus};
use rustix::process::Signal;
use std::{sync::Arc, time::Instant};
use types::{ComputeSpec, Lsn};

/// Dropping it kills the processes.
pub struct Server {
    pub postmaster: Process,
    pub storage: Arc<ComputeStorage>,
    pub endpoint: Arc<Endpoint>,
    pub decoding: Option<Decoding>,
    first_session: FirstSession,
    output: ServerLog,
    pub control_groups: Arc<ControlGroups>,
    _buffers: BufferAllocation,
    _metering: tokio_util::sync::DropGuard,
}

/// The inputs of `Server::prepare_for_clients`.
struct FirstSession {
    directory: Arc<DataDirectory>,
    build: Build,
    is_template: bool,
}

impl Server {
    /// Lays out a directory at the end of the log once `log` is elected, and returns when PostgreSQL
    /// is ready for `prepare_for_clients`.
    pub async fn start(host: &Host, compute: &HostedCompute, log: &LogSender) -> rpc::Result<Self> {
        let internal = |error: anyhow::Error| ErrorKind::Internal.with_message(error);
        let unavailable = |error: anyhow::Error| ErrorKind::Unavailable.with_message(error);
        let start_time = Instant::now();
        let installation = host.get_installation(compute.get_spec().postgres_version);
        let installation = installation.map_err(|error| unavailable(error.into()))?;
        let build = installation.check_build().map_err(internal)?;
        let initial_spec = compute.get_spec();
        let mut pending = PendingServer::reserve(host, &initial_spec, build).map_err(internal)?;
        let start = log.wait_until_elected().await?;
        let election_time = start_time.elapsed();
        if compute.get_credentials_version() < log.get_credentials_version() {
            return Err(ErrorKind::Superseded.with_message(
                "the cached catalog record predates a password rotation or new allowed addresses; the \
                 compute starts once a controller has read the current record",
            ));
        }

        let (spec, term) = (compute.get_spec(), start.term);
        if spec.settings != initial_spec.settings || spec.is_read_only != initial_spec.is_read_only
        {
            drop(pending);
            pending = PendingServer::reserve(host, &spec, build).map_err(internal)?;
        }
        let directory = pending.directory.clone();
        let is_new_copy =
            start.end.lsn == spec.branch.log.start.lsn && !spec.branch.ancestors.is_empty();
        let limit = if is_new_copy {
            &host.copy_starts
        } else {
            &host.wakes
        };
        let _permit = limit.acquire_permit(spec.branch.log.key.tenant).await;
        let owner = directory.get_owner_id().map(|id| (id, id));
        let terms = Terms {
            previous: start.end.term,
            current: term,
        };
        let prepared = host.storage.prepare_compute(
            &spec,
            ComputeRole::Writer(terms),
            start.end.lsn,
            directory.get_path(),
            owner,
        );
        let prepared = prepared.await.map_err(|error| {
            // A retry cannot help, so the client gets this error at once.
            match error.downcast_ref::<rpc::Error>().map(|error| error.kind) {
                Some(ErrorKind::Corrupt) => ErrorKind::Corrupt.with_message(error),
                _ => unavailable(error),
            }
        })?;
        let preparation_time = start_time.elapsed();

        log.get_channel().set_converting(prepared.needs_conversion);
        let storage = Arc::new(prepared.storage);
        let lag_max = host.options.ingest_lag_max.as_u64();
        let checkpoint_end =
            log.start_shipping(&start, prepared.checkpoint_wal, storage.clone(), lag_max);
        let decoding = (spec.settings.logical_replication || prepared.has_slots).then(|| {
            Decoding::configure_server(&spec, &directory, pending.customize_command(host)?)
        });
        let decoding = decoding
            .transpose()
            .map_err(|error| internal(error.into()))?;
        let started = pending.start_server(host, &spec, log.get_channel(), &prepared.descriptors);
        let started = started.await.map_err(internal)?;
        let capture = crate::log_capture::LogCapture::start(
            host.node.objects.clone(),
            compute.get_spec().branch.log.key,
        );
        let output = ServerLog::start_with_capture(started.output, Some(capture));
        // The key derivation overlaps PostgreSQL's start.
        let (readiness, _) = tokio::join!(output.wait_until_ready(), compute.get_owner_verifier());
        readiness.map_err(unavailable)?;
        log.wait_until_durable(checkpoint_end).await;
        let ready_time = start_time.elapsed();

        let root = spec.branch.ancestors.last();
        let is_template =
            start.end.lsn == root.map_or(spec.branch.log.start, |root| root.start).lsn;
        let first_session = FirstSession {
            directory: directory.clone(),
            build,
            is_template,
        };
        let pid = started.postmaster.get_id();
        let status = ComputeStatus {
            key: spec.branch.log.key,
            tenant_name: spec.tenant_name.clone(),
            pid,
            term,
            successor_host: None,
        };
        let endpoint = Arc::new(Endpoint::new(
            status,
            directory,
            log.get_lease(),
            Arc::downgrade(&storage),
        ));
        tracing::info!(pid, %term, ?election_time, ?preparation_time, ?ready_time, "started");
        let (lease, ended) = (log.get_lease(), tokio_util::sync::CancellationToken::new());
        let count_log_bytes = move || {
            lease
                .get_channel()
                .get_durable_lsn()
                .saturating_sub(checkpoint_end.0)
        };
        host.metering_tasks.spawn(crate::metering::meter_run(
            host.node.clone(),
            spec.branch.log.key,
            count_log_bytes,
            ended.clone(),
        ));
        Ok(Self {
            postmaster: started.postmaster,
            storage,
            endpoint,
            decoding,
            first_session,
            output,
            control_groups: Arc::new(started.control_groups),
            _buffers: started.buffers,
            _metering: ended.drop_guard(),
        })
    }

    /// Runs the host's own sessions, after which clients can log in.
    pub async fn prepare_for_clients(
        &self,
        host: &Host,
        compute: &HostedCompute,
        log: &LogSender,
    ) -> rpc::Result<()> {
        let spec = compute.get_spec();
        let unavailable = |error: anyhow::Error| ErrorKind::Unavailable.with_message(error);
        let FirstSession {
            ref directory,
            build,
            is_template,
        } = self.first_session;
        let installation = host.get_installation(spec.postgres_version);
        let installation = installation.map_err(|error| unavailable(error.into()))?;
        if build.needs_self_test {
            crate::postgres::check_owner_authentication(directory)
                .await
                .map_err(unavailable)?;
            crate::postgres::run_self_test(directory).await?;
        }
        // The self-test ends with a real commit. The shim aborts if one passes without the quorum.
        crate::postgres::run_first_session(directory, build.needs_self_test, is_template)
            .await
            .map_err(unavailable)?;
        installation.record_self_test(build);
        if self.decoding.is_some() {
            crate::postgres::grant_replication(directory)
                .await
                .map_err(unavailable)?;
        }
        if log.get_channel().is_converting() {
            crate::postgres::convert_unlogged_relations(directory)
                .await
                .map_err(unavailable)?;
            log.get_channel().set_converting(false);
            let status = &self.endpoint.status;
            host.storage
                .finish_conversion(status.key, status.term)
                .await;
        }
        if spec.branch.upgrade.is_some() {
            let repair = crate::upgrade::repair_upgrade(directory).await;
            repair.map_err(|error| unavailable(error.into()))?;
        }
        Ok(())
    }

    /// Shuts PostgreSQL down cleanly, and returns once its checkpoint is durable.
    pub async fn shut_down(&self, log: &LogSender) -> anyhow::Result<()> {
        let start_time = Instant::now();
        self.postmaster.send_signal(Signal::INT);
        let status = self.postmaster.wait_for_exit().await?;
        ensure!(status.success(), "PostgreSQL ended with {status}");
        log.wait_until_durable(Lsn(log.get_channel().get_published_lsn()))
            .await;
        tracing::info!(duration = ?start_time.elapsed(), "PostgreSQL has shut down");
        Ok(())
    }

    /// The postmaster's death kills its children.
    pub fn kill(&self) {
        self.postmaster.send_signal(Signal::KILL);
    }

    pub async fn wait_until_exited(self) {
        self.output.wait_until_closed().await;
    }
}

pub fn format_directory_prefix(spec: &ComputeSpec) -> String {
    let key = spec.branch.log.key;
    format!("{}-{}", key.tenant, key.branch)
}

pub fn create_directory(host: &Host, spec: &ComputeSpec) -> anyhow::Result<DataDirectory> {
    let prefix = format_directory_prefix(spec);
    let account = host.accounts.allocate_account()?;
    DataDirectory::create(&host.computes_directory, &prefix, account)
        .context("cannot create a data directory")
}

/// Where the host may not create control groups, the compute runs without CPU and memory limits.
pub fn limit_resources(limits: Limits, command: &mut Command) -> ControlGroups {
    let result =
        ControlGroups::create(limits.cpu_millicores, limits.memory_bytes).and_then(|groups| {
            command.set_control_group_files(groups.open_member_files()?);
            Ok(groups)
        });
    result.unwrap_or_else(|error| {
        tracing::warn!(
            error = format!("{error:#}"),
            "CPU and memory limits are not enforced"
        );
        metrics::counter!("bunting_compute_unenforced_limits_total").increment(1);
        ControlGroups::default()
    })
}
