//! Clients that commit, read, branch and restore, and record what they get back.

mod administrator;
mod clients;
mod consumer;
mod copier;
mod intermittent;
mod ledger;
mod listing;
mod long_snapshots;
mod lost_log;
mod passwords;
mod session;
mod tenant_deletion;
mod tenants;
mod undo;

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context as _, ensure};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use pg_installation::MajorVersion;
use serde_json::Value;
use tokio::sync::{broadcast, watch};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::record::*;
use crate::service::{CommandError, Service};
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};
use administrator::Administrator;
pub use consumer::Consumer;
use copier::Copier;
pub use intermittent::IntermittentTenant;
pub use ledger::Ledger;
pub use lost_log::{recover_tenant, start_recoverable_tenants};
use passwords::Passwords;
use session::Session;
use tenants::TenantFactory;

const WRITER_COUNT: usize = 3;
const PROBE_CHAIN_INDEXES: [usize; 2] = [WRITER_COUNT, WRITER_COUNT + 1];
/// One connection and request. A request that is routed to a paused node never gets an answer.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(20);
/// Lets a scenario prepare a fault for the operation that it waits for.
pub const OPERATION_DELAY: Duration = Duration::from_millis(300);
const TAKEOVER_TIME_COUNT_MAX: usize = 6;

/// What all clients share.
pub struct Context {
    pub service: Service,
    pub recorder: Arc<Recorder>,
    pub settings: Settings,
    /// Without one, tenants take each version of the cluster in turn.
    postgres_version: Option<MajorVersion>,
    /// For transactions and branch names.
    next_id: Arc<AtomicU64>,
    pending_requests: TaskTracker,
    /// The copies that have a log of their own, by ID.
    written_copies: Mutex<BTreeMap<String, Arc<Branch>>>,
    passwords: Passwords,
    /// When the session of each migration began to connect.
    connection_times: Mutex<BTreeMap<TransactionId, Time>>,
    /// Announces each command of the administrator, so that a scenario can aim a fault at it.
    operation_starts: broadcast::Sender<OperationKind>,
}

impl Context {
    pub fn new(
        service: Service,
        recorder: Recorder,
        settings: Settings,
        postgres_version: Option<MajorVersion>,
    ) -> Arc<Self> {
        recorder.record_event(Event::Settings(settings));
        Arc::new(Self {
            service,
            recorder: Arc::new(recorder),
            postgres_version,
            settings,
            next_id: Arc::new(AtomicU64::new(NO_TRANSACTION + 1)),
            pending_requests: TaskTracker::new(),
            written_copies: Mutex::default(),
            passwords: Passwords::default(),
            connection_times: Mutex::default(),
            operation_starts: broadcast::Sender::new(64),
        })
    }

    /// Returns a context for the clients of another cluster, which append to the same record.
    pub fn with_service(&self, service: Service) -> Arc<Self> {
        Arc::new(Self {
            service,
            recorder: self.recorder.clone(),
            next_id: self.next_id.clone(),
            pending_requests: self.pending_requests.clone(),
            written_copies: Mutex::default(),
            passwords: Passwords::default(),
            operation_starts: broadcast::Sender::new(1),
            connection_times: Mutex::default(),
            ..*self
        })
    }

    /// Returns the start time of the operation.
    async fn announce_operation(&self, kind: OperationKind) -> Time {
        if self.operation_starts.send(kind).is_ok() {
            tokio::time::sleep(OPERATION_DELAY).await;
        }
        get_time()
    }

    /// Returns [`OPERATION_DELAY`] before the administrator begins an operation of `kind`.
    pub async fn wait_for_operation(&self, kind: OperationKind) -> anyhow::Result<()> {
        let mut starts = self.operation_starts.subscribe();
        let start = async { while starts.recv().await != Ok(kind) {} };
        let result = tokio::time::timeout(2 * RECOVERY_TIMEOUT, start).await;
        result.with_context(|| format!("waiting for an operation of kind {kind:?}"))
    }

    fn generate_name(&self, prefix: &str) -> String {
        format!("{prefix}-{}", self.next_id.fetch_add(1, Ordering::Relaxed))
    }
}

#[derive(Clone, Copy)]
pub struct LastCommit {
    pub compute_id: i64,
    /// From COMMIT to its acknowledgement.
    pub interval: Interval,
}

pub struct Branch {
    context: Arc<Context>,
    pub tenant: String,
    pub name: String,
    /// `TENANT/BRANCH`, with the name under which the branch was created.
    pub id: String,
    /// Identifies the branch in a list after a promotion has renamed it.
    created_at: String,
    url: String,
    /// Of a copy: from its first request until it existed.
    creation: Option<Interval>,
    /// Present on the branches of the dense tenant.
    pub ledger: Option<Ledger>,
    pub last_commit: watch::Sender<LastCommit>,
    /// The compute to which the prober holds connections.
    pub probed_compute_id: watch::Sender<Option<i64>>,
    /// The computes that have acknowledged a commit.
    compute_ids: Mutex<HashSet<i64>>,
    /// Times just before and after recent changes of compute, where a restore is hardest.
    takeover_times: Mutex<VecDeque<Time>>,
    /// Held shared for a single commit, and exclusively from the last read on.
    is_retired: tokio::sync::RwLock<bool>,
    /// Held from a mistake until its undo is checked.
    pub undo_lock: tokio::sync::Mutex<()>,
}

impl Branch {
    fn from_json(context: &Arc<Context>, json: &Value) -> anyhow::Result<Self> {
        let get_field = |name: &str| {
            let text = json[name].as_str().map(str::to_owned);
            text.with_context(|| format!("the branch object has no {name}"))
        };
        let (tenant, name) = (get_field("tenant")?, get_field("branch")?);
        Ok(Self {
            context: context.clone(),
            id: format!("{tenant}/{name}"),
            created_at: get_field("created_at")?,
            url: get_field("url")?,
            creation: None,
            ledger: None,
            tenant,
            name,
            last_commit: watch::Sender::new(LastCommit {
                compute_id: 0,
                interval: Interval::end_now(get_time()),
            }),
            probed_compute_id: watch::Sender::new(None),
            compute_ids: Mutex::default(),
            takeover_times: Mutex::default(),
            is_retired: false.into(),
            undo_lock: tokio::sync::Mutex::default(),
        })
    }

    fn get_name_key(&self) -> Key {
        Key::BranchName(format!("{}/{}", self.tenant, self.name))
    }

    fn note_commit(&self, commit: LastCommit) {
        let previous_end = self.last_commit.send_replace(commit).interval.end;
        if self.compute_ids.lock().insert(commit.compute_id) {
            let Interval { start, end } = commit.interval;
            let mut times = self.takeover_times.lock();
            for time in [previous_end, start - 1, end] {
                times.push_front(time);
            }
            times.truncate(TAKEOVER_TIME_COUNT_MAX);
        }
    }

    /// Restores this branch at `time`, and reads and deletes the copy.
    pub async fn check_restore(self: &Arc<Self>, time: Time) -> anyhow::Result<()> {
        Copier::new(self.clone()).check_restore(time).await
    }

    /// Runs `bunting COMMAND TENANT BRANCH`.
    pub async fn run_command(&self, command: &[&str]) -> Result<Value, CommandError> {
        let arguments = [command, &[&self.tenant, &self.name]].concat();
        self.context.service.run_command(&arguments).await
    }

    /// Returns the output of `branch show`.
    pub async fn fetch_details(&self) -> anyhow::Result<Value> {
        let attempt = || async { Ok(self.run_command(&["branch", "show"]).await?) };
        retry_until_success("branch show", RECOVERY_TIMEOUT, attempt).await
    }

    /// Commits one transaction on a new connection, unless the branch is being deleted.
    pub async fn try_commit(self: &Arc<Self>) -> anyhow::Result<()> {
        let attempt = async {
            let is_retired = self.is_retired.read().await;
            if *is_retired {
                return Ok(());
            }
            let session = Session::connect(self.clone()).await?;
            session.extend_chain(SINGLE_COMMIT_CHAIN_INDEX).await
        };
        let result = tokio::time::timeout(ATTEMPT_TIMEOUT, attempt).await;
        result
            .unwrap_or_else(|elapsed| Err(elapsed.into()))
            .context(self.id.clone())
    }

    pub async fn connect_with_retries(self: &Arc<Self>) -> anyhow::Result<Session> {
        let attempt = || async {
            tokio::time::timeout(ATTEMPT_TIMEOUT, Session::connect(self.clone())).await?
        };
        retry_until_success("a connection", RECOVERY_TIMEOUT, attempt).await
    }

    pub async fn commit_with_retries(self: &Arc<Self>) -> anyhow::Result<()> {
        retry_until_success("a commit", RECOVERY_TIMEOUT, || self.try_commit()).await
    }

    pub async fn commit_and_suspend(self: &Arc<Self>) -> anyhow::Result<()> {
        self.commit_with_retries().await?;
        let attempt = || async { Ok(self.run_command(&["compute", "suspend"]).await?) };
        retry_until_success("suspending", RECOVERY_TIMEOUT, attempt).await?;
        Ok(())
    }

    /// Waits until a client's transaction is sent and acknowledged after this call.
    pub async fn wait_for_commit(&self) -> anyhow::Result<()> {
        let (start, mut commits) = (get_time(), self.last_commit.subscribe());
        let commit = commits.wait_for(|commit| commit.interval.start > start);
        let has_commit = tokio::time::timeout(RECOVERY_TIMEOUT, commit).await.is_ok();
        ensure!(
            has_commit,
            "{}: no commit for {RECOVERY_TIMEOUT:?}",
            self.id
        );
        Ok(())
    }

    /// Returns whether the tables exist.
    pub async fn read_with_retries(self: &Arc<Self>, kind: ReadKind) -> anyhow::Result<bool> {
        let attempt = || async {
            let read = async {
                Session::connect(self.clone())
                    .await?
                    .read_all_rows(kind)
                    .await
            };
            tokio::time::timeout(ATTEMPT_TIMEOUT, read).await?
        };
        let description = format!("a read of {}", self.id);
        let start = get_time();
        let has_tables = retry_until_success(&description, 2 * RECOVERY_TIMEOUT, attempt).await?;
        if let Some(creation) = self.creation.filter(|_| kind == ReadKind::First) {
            self.context.recorder.record_event(Event::Opening(Opening {
                branch: self.id.clone(),
                creation,
                first_read: Interval::end_now(start),
            }));
        }
        Ok(has_tables)
    }

    /// Checks every row of the dense tenant's table.
    async fn scan_ledger(self: &Arc<Self>) -> anyhow::Result<()> {
        let Some(ledger) = self.ledger else {
            return Ok(());
        };
        let timeout = ledger.get_scan_timeout();
        retry_until_success(&format!("a scan of {}", self.id), 2 * timeout, || async {
            let session = self.connect_with_retries().await?;
            tokio::time::timeout(timeout, session.read_ledger(ledger.build_full_query())).await?
        })
        .await
    }

    /// Reads through a new compute, so that the rows come from storage.
    async fn read_after_restart(self: &Arc<Self>, kind: ReadKind) -> anyhow::Result<()> {
        let attempt = || async { Ok(self.run_command(&["compute", "restart", "--kill"]).await?) };
        retry_until_success("a restart", 2 * RECOVERY_TIMEOUT, attempt).await?;
        self.read_with_retries(kind).await.map(drop)
    }
}

pub struct Workload {
    pub context: Arc<Context>,
    /// The `main` branch of each tenant under load.
    pub loaded_branches: Vec<Arc<Branch>>,
    /// The `main` branch of a tenant without clients, which stays suspended until it is used.
    pub idle_branch: Arc<Branch>,
    stop_clients: CancellationToken,
    stop_copiers: CancellationToken,
    copiers: JoinSet<Copier>,
    /// The clients of `undo` and `tenant delete`, which stop with the copiers.
    operators: JoinSet<()>,
}

impl Workload {
    /// Creates the tenants, and returns once each has a commit.
    pub async fn start(
        context: Arc<Context>,
        tenant_count: usize,
        commit_rate: f64,
        ledger: Option<Ledger>,
    ) -> anyhow::Result<Self> {
        let factory = TenantFactory::new(&context).await?;
        let creations =
            (0..tenant_count + 2).map(|index| factory.create_tenant(ledger.filter(|_| index == 0)));
        let mut loaded_branches = try_join_all(creations).await?;
        let idle_branch = loaded_branches.remove(tenant_count);
        let (stop_clients, stop_copiers) = (CancellationToken::new(), CancellationToken::new());
        let administrator =
            Administrator::start(loaded_branches.remove(tenant_count), &stop_clients);
        let (mut copiers, mut operators) = (JoinSet::new(), JoinSet::new());
        copiers.spawn(administrator.await?.run_operations(stop_copiers.clone()));
        operators.spawn(tenant_deletion::run_tenant_deletions(
            factory,
            stop_copiers.clone(),
        ));
        operators.spawn(undo::run_undos(
            loaded_branches.clone(),
            stop_copiers.clone(),
        ));
        // All tenants together request about two copies a second.
        let copy_interval = Duration::from_millis(500) * tenant_count as u32;
        for branch in &loaded_branches {
            clients::start_clients(branch, commit_rate / tenant_count as f64, &stop_clients);
            let copier =
                Copier::new(branch.clone()).create_copies(copy_interval, stop_copiers.clone());
            copiers.spawn(copier);
        }
        Ok(Self {
            context,
            loaded_branches,
            idle_branch,
            stop_clients,
            stop_copiers,
            copiers,
            operators,
        })
    }

    /// Returns every branch that has a log of its own.
    pub fn list_written_branches(&self) -> Vec<Arc<Branch>> {
        let copies = self.context.written_copies.lock();
        let branches = self.loaded_branches.iter().chain([&self.idle_branch]);
        branches.chain(copies.values()).cloned().collect()
    }

    /// Returns how many computes have acknowledged a commit on a branch under load.
    pub fn count_computes(&self) -> usize {
        let branches = self.loaded_branches.iter();
        branches.map(|branch| branch.compute_ids.lock().len()).sum()
    }

    pub async fn wait_for_commits(&self) -> anyhow::Result<()> {
        let waits = self
            .loaded_branches
            .iter()
            .map(|branch| branch.wait_for_commit());
        try_join_all(waits).await.map(drop)
    }

    /// Stops the clients. Then restores and reads every branch once more, and verifies its objects.
    pub async fn finish_tasks(self) -> anyhow::Result<()> {
        self.stop_copiers.cancel();
        let mut copiers = self.copiers.join_all().await;
        self.operators.join_all().await;
        self.stop_clients.cancel();
        self.context.pending_requests.close();
        self.context.pending_requests.wait().await;
        copiers.push(Copier::new(self.idle_branch));
        for result in join_all(copiers.into_iter().map(Copier::finish_copies)).await {
            self.context.recorder.record_recovery_failure(result);
        }
        Ok(())
    }

    /// Stops the clients of a cluster that does not serve.
    pub async fn abort_tasks(mut self) {
        self.stop_clients.cancel();
        self.copiers.shutdown().await;
        self.operators.shutdown().await;
        // The administrator's aborted undeletions record their pending operations too.
        self.context.pending_requests.close();
        self.context.pending_requests.wait().await;
    }
}
