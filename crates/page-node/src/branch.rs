//! One shard of one branch in memory: its lifetime, and waiting for its ingest.

use crate::backlog::BacklogTracker;
use crate::error::convert_error;
use crate::hint_bits::StatusLoads;
use crate::registry::BranchRegistry;
use parking_lot::Mutex;
use pg_ingest::{BranchReader, PostgresMaterializer, TemplateState};
use rpc::ErrorKind;
use std::{ops::Deref, sync::Arc, time::Duration};
use tokio::{sync::watch, time::Instant};
use tokio_util::sync::CancellationToken;
use types::{BranchKey, LogConfiguration, LogPoint, Lsn, Replica, ShardId, Timestamp};

/// Bounds how long a request whose caller has gone away keeps waiting.
const INGEST_WAIT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub(crate) struct BranchIdentity {
    pub key: BranchKey,
    pub shard: ShardId,
    pub start: LogPoint,
    pub assignment_generation: u32,
    pub replica: Replica,
}

/// What requests ask of the branch's task.
#[derive(Clone, Default)]
pub(crate) struct Demand {
    /// Without it the branch is only an ancestor, and reads the archive up to `requested_lsn`.
    pub configuration: Option<LogConfiguration>,
    pub requested_lsn: Lsn,
    /// The members of a descendant's log, which filter this ancestor's archive for the shard.
    pub splitter_addresses: Vec<String>,
    pub horizon_time: Option<Timestamp>,
}

struct Activity {
    has_task: bool,
    lease_count: usize,
    last_use: Instant,
}

pub(crate) struct Branch {
    pub identity: BranchIdentity,
    pub registry: Arc<BranchRegistry>,
    pub parent: Option<Arc<Branch>>,
    pub layers: layers::Branch,
    pub reader: Arc<BranchReader>,
    pub demand: watch::Sender<Demand>,
    /// Why ingest makes no progress. Waiters fail at once unless the kind is `Unavailable`.
    pub failure: watch::Sender<Option<rpc::Error>>,
    pub closed: CancellationToken,
    pub rebuild_lock: tokio::sync::Mutex<()>,
    pub status_loads: StatusLoads,
    pub backlog: Mutex<BacklogTracker>,
    activity: Mutex<Activity>,
}

/// Keeps a branch's task running.
pub(crate) struct BranchLease(Arc<Branch>);

impl Deref for BranchLease {
    type Target = Arc<Branch>;

    fn deref(&self) -> &Arc<Branch> {
        &self.0
    }
}

impl Drop for BranchLease {
    fn drop(&mut self) {
        let mut activity = self.activity.lock();
        activity.lease_count -= 1;
        activity.last_use = Instant::now();
    }
}

impl Branch {
    pub fn open(
        registry: Arc<BranchRegistry>,
        identity: BranchIdentity,
        template: Arc<TemplateState>,
        parent: Option<Arc<Self>>,
    ) -> Arc<Self> {
        let BranchIdentity {
            key,
            shard,
            start,
            assignment_generation,
            replica,
        } = identity;
        let materializer = PostgresMaterializer {
            template: template.clone(),
            shard,
        };
        let layers = registry.store.open_branch(layers::BranchOptions {
            key,
            shard,
            start_lsn: start.lsn,
            parent: parent.as_ref().map(|parent| parent.layers.clone()),
            assignment_generation,
            is_standby: replica == Replica::Standby,
            materializer: Arc::new(materializer),
        });
        Arc::new(Self {
            reader: Arc::new(BranchReader::new(
                layers.clone(),
                template,
                shard,
                start,
                registry.node.format.clone(),
            )),
            identity,
            registry,
            parent,
            layers,
            demand: watch::Sender::default(),
            failure: watch::Sender::default(),
            closed: CancellationToken::new(),
            rebuild_lock: tokio::sync::Mutex::default(),
            status_loads: StatusLoads::default(),
            backlog: Mutex::default(),
            activity: Mutex::new(Activity {
                has_task: false,
                lease_count: 0,
                last_use: Instant::now(),
            }),
        })
    }

    /// Starts the branch's task unless it runs.
    pub fn acquire_lease(self: &Arc<Self>) -> rpc::Result<BranchLease> {
        let mut activity = self.activity.lock();
        activity.lease_count += 1;
        if !std::mem::replace(&mut activity.has_task, true) {
            let _runtime_guard = self.registry.background_runtime.enter();
            tasks::spawn_critical_task(
                "the task of a branch",
                crate::ingest::run_branch(self.clone()),
            );
        }
        drop(activity);
        let lease = BranchLease(self.clone());
        if self.closed.is_cancelled() {
            Err(self.build_closed_error())
        } else {
            Ok(lease)
        }
    }

    pub fn is_standby(&self) -> bool {
        self.identity.replica == Replica::Standby
    }

    /// Nothing fences a standby that is no longer assigned, so only requests keep one open.
    pub fn record_use(&self) {
        if !self.is_standby() {
            self.activity.lock().last_use = Instant::now();
        }
    }

    /// Returns when the branch will be idle if nothing uses it until then.
    pub fn get_idle_deadline(&self) -> Instant {
        let activity = self.activity.lock();
        let last_use = match activity.lease_count {
            0 => activity.last_use,
            _ => Instant::now(),
        };
        last_use + self.registry.timeouts.idle_timeout
    }

    /// Marks the task as ended unless the branch was used after `idle_time`. The next lease then
    /// starts another. The configuration is forgotten, because nobody would update it.
    pub fn try_deactivate(&self, idle_time: Instant) -> bool {
        let mut activity = self.activity.lock();
        let is_idle = activity.lease_count == 0 && activity.last_use < idle_time;
        if is_idle {
            activity.has_task = false;
            self.demand.send_replace(Demand::default());
            self.failure.send_replace(None);
        }
        is_idle
    }

    /// Ends the task and fails all later requests.
    pub fn close(&self) {
        self.closed.cancel();
    }

    fn build_closed_error(&self) -> rpc::Error {
        let BranchIdentity { key, shard, .. } = self.identity;
        ErrorKind::Superseded.with_message(format!(
            "shard {shard} of branch {key} was reassigned or deleted"
        ))
    }

    pub fn is_following_log(&self) -> bool {
        self.demand.borrow().configuration.is_some()
    }

    pub fn list_log_nodes(&self) -> Vec<String> {
        let demand = self.demand.borrow();
        let members = demand
            .configuration
            .iter()
            .flat_map(LogConfiguration::iter_members);
        members.map(|member| member.node.name.clone()).collect()
    }

    pub fn set_configuration(&self, configuration: &LogConfiguration) {
        self.demand.send_if_modified(|demand| {
            let known_generation = demand.configuration.as_ref().map(|known| known.generation);
            let is_newer = known_generation < Some(configuration.generation);
            if is_newer {
                demand.configuration = Some(configuration.clone());
            }
            is_newer
        });
    }

    /// Lets the members of `configuration` filter the ancestors' archives, which each shard would
    /// otherwise download and parse whole.
    pub fn set_ancestor_splitters(self: &Arc<Self>, configuration: &LogConfiguration) {
        let members = configuration.iter_members();
        let addresses = Vec::from_iter(members.map(|member| member.node.address.clone()));
        for ancestor in self.iter_lineage().skip(1) {
            ancestor.demand.send_if_modified(|demand| {
                demand.splitter_addresses.clone_from(&addresses);
                false
            });
        }
    }

    /// Tells ingest that a caller waits for the committed position `lsn`.
    pub fn request_lsn(&self, lsn: Lsn) {
        self.demand.send_if_modified(|demand| {
            let is_higher = lsn > demand.requested_lsn;
            demand.requested_lsn = demand.requested_lsn.max(lsn);
            is_higher
        });
    }

    /// Iterates from this branch to its oldest ancestor.
    pub fn iter_lineage(self: &Arc<Self>) -> impl Iterator<Item = &Arc<Self>> {
        std::iter::successors(Some(self), |branch| branch.parent.as_ref())
    }

    /// Returns once the committed position `lsn` is readable. A branch whose own log starts at or
    /// after `lsn` is not waited for.
    pub async fn wait_until_readable(self: &Arc<Self>, mut lsn: Lsn) -> rpc::Result<()> {
        for branch in self.iter_lineage() {
            if branch.layers.get_ingested_lsn() < lsn {
                let lease = branch.acquire_lease()?;
                lease.request_lsn(lsn);
                lease.wait_for_ingest(lsn).await?;
            }
            lsn = lsn.min(branch.identity.start.lsn);
        }
        Ok(())
    }

    /// Waits for the branch's own log, without hurrying ingest. The caller holds a lease.
    pub async fn wait_for_ingest(&self, lsn: Lsn) -> rpc::Result<()> {
        let mut failure = self.failure.subscribe();
        let wait_for_permanent_failure = async {
            let is_permanent = |failure: &Option<rpc::Error>| {
                failure
                    .as_ref()
                    .is_some_and(|error| error.kind != ErrorKind::Unavailable)
            };
            drop(failure.wait_for(is_permanent).await);
        };
        tokio::select! {
            biased;
            result = self.layers.wait_for_ingest(lsn) => return result.map_err(convert_error),
            () = self.closed.cancelled() => return Err(self.build_closed_error()),
            () = wait_for_permanent_failure => {}
            () = tokio::time::sleep(INGEST_WAIT_TIMEOUT) => {}
        }
        let (key, ingested_lsn) = (self.identity.key, self.layers.get_ingested_lsn());
        let cause = self
            .failure
            .borrow()
            .clone()
            .unwrap_or_else(|| ErrorKind::Unavailable.with_message("no more log has arrived"));
        let message = format!("branch {key} has ingested {ingested_lsn}, not {lsn}: {cause}");
        Err(cause.kind.with_message(message))
    }
}
