//! One run of PostgreSQL on a branch, under one term, as the rest of the host sees it.

use crate::{
    log::Lease,
    postgres::{CLIENT_SOCKET_DIRECTORY, DataDirectory, SOCKET_FILE_NAME},
    succession::writer::POLL_AGE_MAX,
    verifiers::{OwnerVerifier, VerifierSource},
};
use commit_channel::{DrainPhase, HostEnd, OPERATOR_SOCKET_DIRECTORY, OWNER_VERIFIER_FILE};
use compute_protocol::run::{SpecUpdate, compare_specs, get_writer_state, merge_stop_requests};
use compute_storage::ComputeStorage;
use parking_lot::Mutex;
use rpc::{
    ErrorKind,
    compute::{ComputeStatus, StopMode},
    succession::WriterState,
};
use std::{
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use types::{ComputeSpec, Lsn, UnloggedTables};

/// Exceeds the time in which a host that is cut off from the log nodes loses its branches.
const LEASE_TIMEOUT: Duration = Duration::from_secs(5);
/// Covers a typical move up to its announcement, upon which the proxy cancels the admission.
const DRAIN_ADMISSION_DELAY: Duration = Duration::from_millis(250);

pub struct HostedCompute {
    /// The spec with the highest catalog version seen.
    spec: watch::Sender<Arc<ComputeSpec>>,
    verifier_source: VerifierSource,
    phase: watch::Sender<Phase>,
    stop_request: watch::Sender<Option<StopMode>>,
    usage: Mutex<Usage>,
    last_poll: watch::Sender<Option<SuccessorPoll>>,
    pub ended_designations: Mutex<log_client::EndedDesignations>,
    is_draining: AtomicBool,
    exited: CancellationToken,
}

#[derive(Clone)]
enum Phase {
    Starting,
    Running(Arc<Endpoint>),
    Stopping,
    /// The server can no longer serve, and a successor may start. Holds the error of a failed start.
    Released(rpc::Result<()>),
}

struct SuccessorPoll {
    host_name: String,
    received_at: Instant,
    /// A successor takes over only from a writer that it has seen serving.
    is_ready: bool,
}

struct Usage {
    guard_count: usize,
    last_release_time: Instant,
    has_had_client: bool,
}

/// How to reach a running server.
pub struct Endpoint {
    pub status: ComputeStatus,
    directory: Arc<DataDirectory>,
    socket_path: PathBuf,
    lease: Lease,
    /// Weak, so that a guard that outlives the server does not keep its cache file.
    storage: Weak<ComputeStorage>,
    /// The content of `OWNER_VERIFIER_FILE`. Until that exists, the owner cannot log in.
    owner_verifier: tokio::sync::Mutex<Option<String>>,
}

impl Endpoint {
    pub fn new(
        status: ComputeStatus,
        directory: Arc<DataDirectory>,
        lease: Lease,
        storage: Weak<ComputeStorage>,
    ) -> Self {
        let socket_directory = directory.get_short_path().join(CLIENT_SOCKET_DIRECTORY);
        let socket_path = socket_directory.join(SOCKET_FILE_NAME);
        Self {
            status,
            directory,
            socket_path,
            lease,
            storage,
            owner_verifier: None.into(),
        }
    }

    /// Makes the owner's password match the compute's latest spec.
    async fn apply_owner_verifier(&self, compute: &HostedCompute) -> rpc::Result<()> {
        let mut written_verifier = self.owner_verifier.lock().await;
        let verifier = compute.get_owner_verifier().await;
        if written_verifier.as_ref() != Some(&verifier) {
            self.directory
                .write_file(OWNER_VERIFIER_FILE, &verifier)
                // All verifiers of a branch have one length. A login that reads parts of two fails.
                .or_else(|error| {
                    let result = self
                        .directory
                        .overwrite_file(OWNER_VERIFIER_FILE, &verifier);
                    result.map_err(|_| error)
                })
                .map_err(|error| {
                    ErrorKind::Unavailable
                        .with_message(format!("cannot write the owner's verifier: {error}"))
                })?;
            *written_verifier = Some(verifier);
        }
        Ok(())
    }
}

impl HostedCompute {
    pub fn new(spec: ComputeSpec, stored_verifier: Option<OwnerVerifier>) -> Self {
        Self {
            verifier_source: VerifierSource::new(stored_verifier),
            spec: watch::Sender::new(Arc::new(spec)),
            phase: watch::Sender::new(Phase::Starting),
            stop_request: watch::Sender::new(None),
            ended_designations: Mutex::default(),
            usage: Mutex::new(Usage {
                guard_count: 0,
                last_release_time: Instant::now(),
                has_had_client: false,
            }),
            last_poll: watch::Sender::new(None),
            is_draining: AtomicBool::new(false),
            exited: CancellationToken::new(),
        }
    }

    pub fn get_spec(&self) -> Arc<ComputeSpec> {
        self.spec.borrow().clone()
    }

    pub async fn get_owner_verifier(&self) -> String {
        self.verifier_source
            .get_scram_verifier(self.get_spec())
            .await
    }

    /// Returns the catalog version of the owner's verifier.
    pub fn get_credentials_version(&self) -> u64 {
        self.verifier_source.get_catalog_version(&self.get_spec())
    }

    pub fn check_address(&self, client: Option<std::net::IpAddr>) -> rpc::Result<()> {
        self.verifier_source.check_address(&self.get_spec(), client)
    }

    pub fn watch_spec(&self) -> watch::Receiver<Arc<ComputeSpec>> {
        self.spec.subscribe()
    }

    /// Returns `None` unless the server runs.
    pub fn get_status(&self) -> Option<ComputeStatus> {
        Some(ComputeStatus {
            successor_host: self.get_successor_name(),
            ..self.get_endpoint()?.status.clone()
        })
    }

    /// Unlike a guard, this does not defer a suspension.
    pub fn get_storage(&self) -> Option<Arc<ComputeStorage>> {
        self.get_endpoint()?.storage.upgrade()
    }

    /// Returns a position up to which the sessions see every commit, or `None` if there can be no session.
    pub fn get_visible_lsn(&self) -> Option<Lsn> {
        match &*self.phase.borrow() {
            Phase::Running(endpoint) => Some(Lsn(endpoint.lease.get_channel().get_visible_lsn())),
            Phase::Stopping => Some(Lsn::ZERO),
            Phase::Starting | Phase::Released(_) => None,
        }
    }

    /// Notes that a successor on `host_name` watches this run, and returns the state to report.
    pub fn record_poll(&self, host_name: String) -> WriterState {
        let is_starting = matches!(*self.phase.borrow(), Phase::Starting);
        let has_lease = self
            .get_endpoint()
            .map(|endpoint| endpoint.lease.is_valid());
        let state = get_writer_state(is_starting, has_lease);
        let is_ready = state == WriterState::Serving || self.get_successor_name().is_some();
        self.last_poll.send_replace(Some(SuccessorPoll {
            host_name,
            received_at: Instant::now(),
            is_ready,
        }));
        state
    }

    pub fn get_successor_name(&self) -> Option<String> {
        let last_poll = self.last_poll.borrow();
        let poll = last_poll.as_ref()?;
        (poll.is_ready && poll.received_at.elapsed() < POLL_AGE_MAX).then(|| poll.host_name.clone())
    }

    /// Returns once a successor has polled within the last `age_max`.
    pub async fn wait_for_successor(&self, age_max: Duration) {
        let mut polls = self.last_poll.subscribe();
        // `self` holds the sender, so the channel stays open.
        let _ = polls
            .wait_for(|poll| {
                poll.as_ref()
                    .is_some_and(|poll| poll.received_at.elapsed() < age_max)
            })
            .await;
    }

    fn get_endpoint(&self) -> Option<Arc<Endpoint>> {
        match &*self.phase.borrow() {
            Phase::Running(endpoint) if self.stop_request.borrow().is_none() => {
                Some(endpoint.clone())
            }
            _ => None,
        }
    }

    /// Returns `None` unless the server runs.
    pub fn try_acquire_guard(self: &Arc<Self>) -> Option<ComputeGuard> {
        let mut usage = self.usage.lock();
        let endpoint = self.get_endpoint()?;
        usage.guard_count += 1;
        Some(ComputeGuard {
            compute: self.clone(),
            endpoint,
        })
    }

    /// Waits for the start. If the server is stopping instead, returns `None` once a successor may
    /// start.
    pub async fn acquire_guard(self: &Arc<Self>) -> rpc::Result<Option<ComputeGuard>> {
        self.wait_for_phase(|phase| !matches!(phase, Phase::Starting))
            .await;
        let Some(guard) = self.try_acquire_guard() else {
            return self.wait_until_released().await.map(|()| None);
        };
        self.publish_settings(&guard);
        guard.endpoint.apply_owner_verifier(self).await?;
        Ok(Some(guard))
    }

    /// The borrow delays a change of the spec, so that an earlier spec's settings cannot overwrite a later one's.
    fn publish_settings(&self, guard: &ComputeGuard) {
        let (channel, spec) = (guard.get_channel(), self.spec.borrow());
        let settings = &spec.settings;
        channel.set_unlogged_ephemeral(settings.unlogged_tables == UnloggedTables::Ephemeral);
        channel.set_client_clock_trusted(settings.is_client_clock_trusted());
    }

    /// Like `acquire_guard`, but renews an expired lease first. An idle writer learns of a fence only
    /// from that renewal, and the proxy can route a client elsewhere only before its admission.
    pub async fn acquire_client_guard(self: &Arc<Self>) -> rpc::Result<Option<ComputeGuard>> {
        while self.is_draining.load(SeqCst) {
            tokio::time::sleep(DRAIN_ADMISSION_DELAY).await;
        }
        let Some(guard) = self.acquire_guard().await? else {
            return Ok(None);
        };
        // After the timeout the client waits in its backend, where it holds no permit of the proxy.
        let renewal = tokio::time::timeout(LEASE_TIMEOUT, guard.endpoint.lease.wait_until_valid());
        tokio::select! {
            biased;
            result = self.wait_until_released() => result.map(|()| None),
            _ = renewal => Ok(Some(guard)),
        }
    }

    /// Returns once the server has the latest spec's password and settings for unlogged tables and reads, or has stopped.
    pub async fn apply_owner_verifier(self: &Arc<Self>) -> rpc::Result<()> {
        self.acquire_guard().await.map(drop)
    }

    pub fn request_stop(&self, mode: StopMode) {
        self.stop_request
            .send_modify(|request| *request = Some(merge_stop_requests(*request, mode)));
    }

    pub fn has_had_client(&self) -> bool {
        self.usage.lock().has_had_client
    }

    /// Requests suspension if no guard has existed for `idle_timeout`.
    pub fn suspend_if_unused(&self, idle_timeout: Duration) {
        let usage = self.usage.lock();
        if usage.guard_count == 0 && usage.last_release_time.elapsed() >= idle_timeout {
            self.request_stop(StopMode::Suspend);
        }
    }

    pub async fn wait_for_stop_request(&self, mode: StopMode) {
        let mut requests = self.stop_request.subscribe();
        // `self` holds the sender, so the channel stays open.
        let _ = requests.wait_for(|request| *request == Some(mode)).await;
    }

    pub fn is_stop_requested(&self) -> bool {
        self.stop_request.borrow().is_some()
    }

    pub fn is_suspension_requested(&self) -> bool {
        *self.stop_request.borrow() == Some(StopMode::Suspend)
    }

    pub fn mark_running(&self, endpoint: Arc<Endpoint>) {
        self.usage.lock().last_release_time = Instant::now();
        self.phase.send_replace(Phase::Running(endpoint));
    }

    pub fn mark_stopping(&self) {
        self.phase.send_replace(Phase::Stopping);
    }

    pub fn mark_released(&self, start_result: rpc::Result<()>) {
        self.phase.send_replace(Phase::Released(start_result));
    }

    pub fn mark_exited(&self) {
        self.exited.cancel();
    }

    /// Returns once every process of the server has exited.
    pub async fn wait_until_exited(&self) {
        self.exited.cancelled().await;
    }

    async fn wait_until_released(&self) -> rpc::Result<()> {
        match self
            .wait_for_phase(|phase| matches!(phase, Phase::Released(_)))
            .await
        {
            Phase::Released(start_result) => start_result,
            _ => unreachable!("the phase must be Released"),
        }
    }

    async fn wait_for_phase(&self, is_expected: impl FnMut(&Phase) -> bool) -> Phase {
        let mut phases = self.phase.subscribe();
        phases
            .wait_for(is_expected)
            .await
            .expect("self must hold the sender")
            .clone()
    }
}

impl compute_protocol::Run for HostedCompute {
    fn get_writer_generation(&self) -> u32 {
        self.spec.borrow().writer_generation
    }

    fn get_term(&self) -> Option<types::Term> {
        Some(self.get_endpoint()?.status.term)
    }

    fn offer_spec(&self, offered: &ComputeSpec) {
        // The registry's lock keeps the spec from changing in between.
        match compare_specs(&self.get_spec(), offered) {
            SpecUpdate::Keep => {}
            SpecUpdate::Adopt(spec) => drop(self.spec.send_replace(spec.into())),
            SpecUpdate::Kill => self.request_stop(StopMode::Kill),
        }
    }
}

/// Keeps a compute from being suspended for idleness.
pub struct ComputeGuard {
    compute: Arc<HostedCompute>,
    endpoint: Arc<Endpoint>,
}

impl ComputeGuard {
    pub fn get_compute(&self) -> &HostedCompute {
        &self.compute
    }

    pub fn get_status(&self) -> &ComputeStatus {
        &self.endpoint.status
    }

    pub fn get_channel(&self) -> &HostEnd {
        self.endpoint.lease.get_channel()
    }

    /// Returns `None` once the server has stopped.
    pub fn get_storage(&self) -> Option<Arc<ComputeStorage>> {
        self.endpoint.storage.upgrade()
    }

    /// New clients wait until `phase` is `Inactive` again.
    pub fn set_drain_phase(&self, phase: DrainPhase) {
        let is_draining = phase != DrainPhase::Inactive;
        self.compute.is_draining.store(is_draining, SeqCst);
        self.get_channel().set_drain_phase(phase);
    }

    pub fn record_client(&self) {
        self.compute.usage.lock().has_had_client = true;
    }

    /// The postmaster's socket for clients, who authenticate by SCRAM and cannot be a superuser.
    /// The path is valid on this machine, for the host's user, while the guard lives.
    pub fn get_socket_path(&self) -> &Path {
        &self.endpoint.socket_path
    }

    pub fn get_operator_socket_directory(&self) -> PathBuf {
        let directory = self.endpoint.directory.get_short_path();
        directory.join(OPERATOR_SOCKET_DIRECTORY)
    }
}

impl Drop for ComputeGuard {
    fn drop(&mut self) {
        let mut usage = self.compute.usage.lock();
        usage.guard_count -= 1;
        usage.last_release_time = Instant::now();
    }
}
