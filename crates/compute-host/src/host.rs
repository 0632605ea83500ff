//! The computes of one machine, and what they share.

use crate::{
    compute::{ComputeGuard, HostedCompute},
    lifecycle,
    load::LoadReporter,
    log::{LogThreads, start_log_threads},
    memory_scores::LargestTenant,
    options::ComputeOptions,
    passed_sessions::PassedSessions,
    postgres::{Accounts, Command, DataDirectory, Installation, Launcher, reset_directory},
    shared_buffers::BufferBudget,
    sharing::{Sample, UsageTable},
    snapshot::Snapshots,
    start_limits::StartLimit,
    succession::Succession,
    verifiers::VerifierStore,
};
use anyhow::Context;
use compute_protocol::{Assignment, Registry, Run};
use compute_storage::{StorageHost, StorageOptions};
use node::Node;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use rpc::{
    ErrorKind,
    compute::{HandOverCompute, ReleaseCompute},
};
use rustix::fs::{MemfdFlags, SealFlags};
use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Write},
    path::PathBuf,
    sync::Arc,
    time::Instant,
};
use tokio_util::task::TaskTracker;
use types::{BranchKey, ComputeSpec, MajorVersion, TenantId};

pub struct Host {
    pub node: Node,
    pub options: ComputeOptions,
    installations: BTreeMap<MajorVersion, Installation>,
    pub accounts: Accounts,
    pub launcher: Launcher,
    pub spares: crate::postmasters::Spares,
    pub copy_starts: StartLimit,
    pub wakes: StartLimit,
    pub snapshots: Snapshots,
    pub replicas: crate::replicas::Replicas,
    pub poolers: crate::pooling::Poolers,
    pub log_threads: LogThreads,
    pub storage: StorageHost,
    pub succession: Succession,
    pub verifiers: VerifierStore,
    /// The preload libraries. They are in memory, so no directory must be readable or executable for them.
    pub shim_files: BTreeMap<MajorVersion, File>,
    /// The parent of every data directory. Only the host's user can enter it.
    pub computes_directory: PathBuf,
    pub session_socket_path: Option<PathBuf>,
    pub load: LoadReporter,
    pub buffer_budget: BufferBudget,
    pub metering_tasks: TaskTracker,
    registry: Mutex<ComputeRegistry>,
    /// The origin of the registry's times.
    started_at: Instant,
}

struct ComputeRegistry {
    computes: Registry<Arc<HostedCompute>>,
    usage: UsageTable,
    largest_tenant: LargestTenant,
}

impl Host {
    pub fn start(
        node: Node,
        options: ComputeOptions,
        storage: StorageOptions,
    ) -> anyhow::Result<Arc<Self>> {
        let installations = pg_installation::open_installations(&options.pg_config, |location| {
            Installation::open(location, &options.allowed_extensions)
        })?;
        let versions = installations.keys().copied().map(u32::from).collect();
        node.update_condition(|condition| condition.postgres_versions = versions);
        let shim_files = installations
            .keys()
            .map(|&version| Ok((version, create_shim_file(version)?)))
            .collect::<io::Result<_>>()
            .context("cannot load the preload library")?;
        let computes_directory = node.data_directory.join("computes");
        reset_directory(&computes_directory)
            .with_context(|| format!("cannot reset {}", computes_directory.display()))?;
        // A host must start on a full disk too.
        let socket_directory = node.data_directory.join("cache/sessions");
        let session_socket_path = reset_directory(&socket_directory)
            .and_then(|()| PassedSessions::start_listener(&socket_directory))
            .inspect_err(|error| tracing::warn!(%error, "cannot keep copies of passed sessions"))
            .ok();
        let load = LoadReporter::new(&options)?;
        Ok(Arc::new(Self {
            installations,
            accounts: Accounts::detect(options.first_user_id, &computes_directory)?,
            launcher: Launcher::start()?,
            spares: Default::default(),
            copy_starts: StartLimit::for_copies(options.concurrent_copy_starts),
            wakes: StartLimit::for_wakes(),
            snapshots: Snapshots::default(),
            replicas: Default::default(),
            poolers: Default::default(),
            log_threads: start_log_threads(
                &node.client,
                options.log_threads,
                options.log_batching_latency_percent,
            )?,
            storage: StorageHost::new(
                storage,
                node.client.clone(),
                node.objects.clone(),
                node.directory.clone(),
                node.format.clone(),
                node.address.name.clone(),
                &node.data_directory,
            )?,
            succession: Succession::new(&node.client),
            verifiers: VerifierStore::open(&node.data_directory)?,
            shim_files,
            computes_directory,
            session_socket_path,
            buffer_budget: BufferBudget::new(load.capacity.memory_bytes),
            load,
            metering_tasks: TaskTracker::new(),
            registry: Mutex::new(ComputeRegistry {
                computes: Registry::new(node.address.name.clone()),
                usage: UsageTable::default(),
                largest_tenant: LargestTenant::default(),
            }),
            started_at: Instant::now(),
            options,
            node,
        }))
    }

    /// Starts the branch's compute unless it runs, and waits until it accepts connections.
    pub async fn acquire_compute(self: &Arc<Self>, spec: ComputeSpec) -> rpc::Result<ComputeGuard> {
        loop {
            let compute = self.get_or_start_compute(&spec, 0)?;
            if let Some(guard) = compute.acquire_client_guard().await? {
                return Ok(guard);
            }
        }
    }

    /// Like `acquire_compute`, but with no client waiting, a later suspension takes precedence.
    pub async fn start_compute(self: &Arc<Self>, spec: ComputeSpec) -> rpc::Result<ComputeGuard> {
        loop {
            let compute = self.get_or_start_compute(&spec, 0)?;
            let was_stopping = compute.is_stop_requested();
            if let Some(guard) = compute.acquire_guard().await? {
                return Ok(guard);
            }
            if !was_stopping && compute.is_suspension_requested() {
                let message = "the compute was suspended during its start";
                return Err(ErrorKind::NotOpen.with_message(message));
            }
        }
    }

    /// Like `acquire_compute`, but returns `None` instead of starting a compute.
    pub async fn find_compute(&self, spec: &ComputeSpec) -> rpc::Result<Option<ComputeGuard>> {
        let compute = self.registry.lock().computes.accept_spec(spec)?;
        match compute {
            Some(compute) => compute.acquire_client_guard().await,
            None => Ok(None),
        }
    }

    /// Returns the running compute whose postmaster is process `pid`.
    pub fn find_by_postmaster(&self, pid: u32) -> Option<ComputeGuard> {
        let has_pid = |compute: &Arc<HostedCompute>| {
            compute.get_status().is_some_and(|status| status.pid == pid)
        };
        self.list_computes()
            .into_iter()
            .find(has_pid)?
            .try_acquire_guard()
    }

    /// Returns once a running compute uses `spec`, or has exited if `spec` revokes its assignment.
    pub async fn update_compute(&self, spec: &ComputeSpec) -> rpc::Result<()> {
        let Some(compute) = self.registry.lock().computes.record_spec(spec) else {
            return Ok(());
        };
        if spec.writer_generation <= compute.get_writer_generation() {
            compute.apply_owner_verifier().await
        } else {
            compute.wait_until_exited().await;
            Ok(())
        }
    }

    /// Passes `spec` to the branch's compute, which stops if `spec` revokes its assignment.
    pub fn record_spec(&self, spec: &ComputeSpec) {
        self.registry.lock().computes.record_spec(spec);
    }

    pub fn get_compute(&self, key: BranchKey) -> Option<Arc<HostedCompute>> {
        self.registry.lock().computes.get_run(key)
    }

    pub fn lock_computes(&self) -> MappedMutexGuard<'_, Registry<Arc<HostedCompute>>> {
        MutexGuard::map(self.registry.lock(), |registry| &mut registry.computes)
    }

    pub fn list_computes(&self) -> Vec<Arc<HostedCompute>> {
        self.lock_computes().iter_runs().cloned().collect()
    }

    /// `crash_count` is the number of short runs that directly precede this one.
    pub fn get_or_start_compute(
        self: &Arc<Self>,
        spec: &ComputeSpec,
        crash_count: u32,
    ) -> rpc::Result<Arc<HostedCompute>> {
        let mut registry = self.registry.lock();
        let mut is_started = false;
        let start_compute = || {
            if self.node.shutdown.is_cancelled() {
                return Err(ErrorKind::Unavailable.with_message("the compute host is stopping"));
            }
            let stored_verifier = self.verifiers.read_verifier(spec.branch.log.key);
            let compute = Arc::new(HostedCompute::new(spec.clone(), stored_verifier));
            tasks::spawn_critical_task(
                "the lifecycle of a compute",
                lifecycle::run_compute(self.clone(), compute.clone(), crash_count),
            );
            is_started = true;
            Ok(compute)
        };
        let now = self.started_at.elapsed();
        let compute = registry
            .computes
            .get_or_start_run(spec, now, start_compute)?;
        if is_started {
            self.report_load(&registry);
        }
        Ok(compute)
    }

    pub fn remove_compute(&self, key: BranchKey) {
        let mut registry = self.registry.lock();
        registry.computes.remove_run(key);
        registry.usage.remove_compute(key);
        self.report_load(&registry);
    }

    pub fn release_compute(&self, request: &ReleaseCompute) -> bool {
        let mut registry = self.registry.lock();
        let cpu_percent = registry
            .usage
            .get_cpu_percent(self.load.capacity.millicores);
        let should_shed =
            cpu_percent >= request.cpu_percent_min || self.node.shutdown.is_cancelled();
        registry
            .computes
            .release_branch(request, should_shed, self.started_at.elapsed())
    }

    /// Refuses starts while the result lives. Returns `None` if the host declines `request`.
    pub fn begin_handover(&self, request: &HandOverCompute) -> Option<Handover<'_>> {
        let is_accepted = self.lock_computes().begin_handover(request);
        is_accepted.then(|| Handover {
            host: self,
            assignment: (request.key, request.writer_generation),
            is_suspended: false,
        })
    }

    pub fn record_usage(&self, key: BranchKey, sample: Sample) {
        let mut registry = self.registry.lock();
        registry.usage.record_sample(key, sample);
        self.report_load(&registry);
    }

    pub fn get_average_sample(&self, key: BranchKey) -> Sample {
        self.registry.lock().usage.get_average_sample(key)
    }

    pub fn uses_most_memory(&self, tenant: TenantId) -> bool {
        let registry = &mut *self.registry.lock();
        let samples = registry.usage.iter_memory_samples();
        registry.largest_tenant.find_tenant(samples) == Some(tenant)
    }

    pub fn has_other_tenant(&self, tenant: TenantId) -> bool {
        self.registry.lock().usage.has_other_tenant(tenant)
    }

    fn report_load(&self, registry: &ComputeRegistry) {
        self.node
            .set_load(registry.computes.iter_runs().len() as u64);
        let cpu_percent = registry
            .usage
            .get_cpu_percent(self.load.capacity.millicores);
        self.node
            .update_condition(|condition| condition.compute_cpu_percent = cpu_percent);
        metrics::gauge!("bunting_compute_cpu_percent").set(cpu_percent);
        metrics::gauge!("bunting_compute_active").set(registry.computes.iter_runs().len() as f64);
    }

    pub fn get_installation(&self, version: MajorVersion) -> io::Result<&Installation> {
        self.installations.get(&version).ok_or_else(|| {
            let name = &self.node.address.name;
            io::Error::other(format!("compute host {name} lacks PostgreSQL {version}"))
        })
    }

    /// Returns a command for one of PostgreSQL's programs that works on `directory`.
    pub fn create_command(
        &self,
        directory: &DataDirectory,
        version: MajorVersion,
        program: &str,
    ) -> io::Result<Command> {
        let mut command =
            directory.create_command(self.get_installation(version)?.get_program(program))?;
        for name in &self.options.postgres_variables {
            if let Some(value) = std::env::var_os(name) {
                command.set_variable(name, value);
            }
        }
        Ok(command)
    }
}

pub struct Handover<'a> {
    host: &'a Host,
    pub assignment: Assignment,
    pub is_suspended: bool,
}

impl Drop for Handover<'_> {
    fn drop(&mut self) {
        let now = self.host.started_at.elapsed();
        self.host
            .lock_computes()
            .end_handover(self.assignment, self.is_suspended, now);
    }
}

/// The seals keep one compute from changing the code that the others run.
fn create_shim_file(version: MajorVersion) -> io::Result<File> {
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let mut file = File::from(rustix::fs::memfd_create("libpg_shim.so", flags)?);
    file.write_all(compute_storage::get_shim_library(version))?;
    // `WRITE` fails with EBUSY while the kernel holds a page, as it may for a migration.
    rustix::fs::fcntl_add_seals(
        &file,
        SealFlags::FUTURE_WRITE | SealFlags::GROW | SealFlags::SHRINK,
    )?;
    Ok(file)
}
