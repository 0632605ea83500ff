//! The branches in memory. Each (branch, shard, replica) has at most one instance, which its
//! children share.

use crate::admission::Admission;
use crate::branch::{Branch, BranchIdentity, BranchLease};
use crate::hint_bits::StatusCache;
use crate::listing_queue::ListingQueue;
use crate::memory::MemoryPlan;
use crate::prefetch::RESTORE_PREFETCHES_MAX;
use crate::{BranchTimeouts, templates::Templates};
use futures::future::join_all;
use log_reader::ReadBudget;
use node::Node;
use parking_lot::Mutex;
use pg_ingest::TemplateState;
use rpc::ErrorKind;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};
use types::coverage::CacheUsage;
use types::{BranchId, BranchKey, BranchSpec, Replica, ShardId, TenantId};

/// A request that is delayed past this many later deletions could recreate a manifest.
const TOMBSTONES_MAX: usize = 100_000;
/// For this long, a fenced shard is not opened again under the same assignment.
pub(crate) const FENCED_RETENTION: Duration = Duration::from_secs(2);

pub(crate) struct BranchRegistry {
    pub node: Node,
    pub store: layers::Store,
    /// Runs each branch's task.
    pub background_runtime: Handle,
    pub timeouts: BranchTimeouts,
    pub templates: Templates,
    pub admission: Admission,
    pub listing_queue: ListingQueue,
    pub log_budget: ReadBudget,
    /// Shares no connection with `node.client`, whose pings would wait behind megabytes of log.
    pub log_client: rpc::Client,
    pub status_cache: StatusCache,
    pub cache_usage: watch::Sender<CacheUsage>,
    pub restore_prefetch_permits: Arc<Semaphore>,
    tenants: Mutex<HashMap<TenantId, TenantShards>>,
    /// The branches, and with `None` the tenants, whose objects are being deleted.
    tombstones: quick_cache::sync::Cache<(TenantId, Option<BranchId>), ()>,
    active_branch_count: AtomicU64,
    /// These cannot be opened. Locked after `tenants`.
    pub rewound_shards: Mutex<BTreeSet<(TenantId, ShardId)>>,
}

/// A node that takes over from being a standby has both replicas for a moment.
type TenantShards = BTreeMap<(ShardId, Replica), TenantShard>;

/// A branch is owned by its task, by requests and by its children.
#[derive(Default)]
struct TenantShard {
    assignment_generation: u32,
    /// Until then the shard answers `Superseded`, so that its callers ask for a newer spec.
    fenced_until: Option<Instant>,
    /// From the last spec. Its disk cache may hold a layer that is damaged in the object store.
    standby_address: Option<String>,
    branches: HashMap<BranchId, Weak<Branch>>,
}

impl TenantShard {
    fn iter_branches(&self) -> impl Iterator<Item = Arc<Branch>> {
        self.branches.values().filter_map(Weak::upgrade)
    }

    /// No later branch may get one of the closed instances as its parent.
    fn close_branches(&mut self) {
        self.iter_branches().for_each(|branch| branch.close());
        self.branches.clear();
    }

    fn is_fenced(&self) -> bool {
        self.fenced_until.is_some_and(|time| Instant::now() < time)
    }
}

impl BranchRegistry {
    pub fn new(
        node: Node,
        store: layers::Store,
        timeouts: BranchTimeouts,
        plan: &MemoryPlan,
    ) -> Arc<Self> {
        Arc::new(Self {
            background_runtime: Handle::current(),
            templates: Templates::new(node.objects.clone(), node.data_directory.join("layers")),
            admission: Admission::new(plan.pages_in_flight_max),
            listing_queue: ListingQueue::new(plan.budget.as_u64()),
            log_budget: ReadBudget::new(plan.log_bytes),
            log_client: node.client.create_separate_pool(None),
            status_cache: StatusCache::new(plan.status_cache_bytes),
            cache_usage: watch::Sender::default(),
            restore_prefetch_permits: Arc::new(Semaphore::new(RESTORE_PREFETCHES_MAX)),
            node,
            store,
            timeouts,
            tenants: Mutex::default(),
            tombstones: quick_cache::sync::Cache::new(TOMBSTONES_MAX),
            active_branch_count: AtomicU64::new(0),
            rewound_shards: Mutex::default(),
        })
    }

    /// Like [`Self::open_replica`], for a request that only the shard's owner can serve.
    pub async fn open_branch(
        self: &Arc<Self>,
        spec: &BranchSpec,
        shard: ShardId,
    ) -> rpc::Result<BranchLease> {
        if let (Replica::Standby, _) = self.check_assignment(spec, shard)? {
            let message =
                format!("the standby of shard {shard} serves only pages, cuts and boot states");
            return Err(ErrorKind::InvalidRequest.with_message(message));
        }
        self.open_replica(spec, shard).await
    }

    /// Opens the branch and its ancestors unless they are open, and follows the branch's log.
    /// The manifests load in the background, all at once.
    pub async fn open_replica(
        self: &Arc<Self>,
        spec: &BranchSpec,
        shard: ShardId,
    ) -> rpc::Result<BranchLease> {
        let (replica, generation) = self.check_assignment(spec, shard)?;
        self.open_instance(spec, shard, replica, generation).await
    }

    /// After a takeover, opens the branch as a standby if it or its parent still has such an instance.
    pub async fn open_former_standby(
        self: &Arc<Self>,
        spec: &BranchSpec,
        shard: ShardId,
    ) -> Option<BranchLease> {
        let BranchKey { tenant, branch } = spec.log.key;
        let parent = spec.ancestors.first().map(|parent| parent.branch);
        let standby = std::iter::once(branch)
            .chain(parent)
            .find_map(|branch| {
                self.find_instance(BranchKey { tenant, branch }, shard, Replica::Standby)
            })
            .filter(|standby| !standby.closed.is_cancelled())?;
        let generation = standby.identity.assignment_generation;
        let result = self.open_instance(spec, shard, Replica::Standby, generation);
        result.await.ok()
    }

    async fn open_instance(
        self: &Arc<Self>,
        spec: &BranchSpec,
        shard: ShardId,
        replica: Replica,
        generation: u32,
    ) -> rpc::Result<BranchLease> {
        let template = self.templates.load_template(spec.template).await?;
        let lease = self
            .open_lineage(spec, shard, replica, generation, &template)?
            .acquire_lease()?;
        lease.set_ancestor_splitters(&spec.log.configuration);
        lease.set_configuration(&spec.log.configuration);
        Ok(lease)
    }

    /// Returns the instance if it follows its log.
    pub fn find_instance(
        &self,
        key: BranchKey,
        shard: ShardId,
        replica: Replica,
    ) -> Option<Arc<Branch>> {
        let instance = self
            .tenants
            .lock()
            .get(&key.tenant)?
            .get(&(shard, replica))?
            .branches
            .get(&key.branch)?
            .upgrade();
        instance.filter(|branch| branch.is_following_log())
    }

    pub fn get_standby_address(&self, identity: &BranchIdentity) -> Option<String> {
        let tenants = self.tenants.lock();
        let shards = tenants.get(&identity.key.tenant)?;
        let shard = shards.get(&(identity.shard, identity.replica))?;
        shard.standby_address.clone()
    }

    /// Returns the instance that serves pages, or fails with `NotOpen`. After a takeover, that is
    /// the standby's until the new owner's can serve as fast.
    pub fn get_branch(&self, key: BranchKey, shard: ShardId) -> rpc::Result<BranchLease> {
        [Replica::Standby, Replica::Owner]
            .into_iter()
            .filter_map(|replica| self.find_instance(key, shard, replica))
            .min_by_key(|branch| branch.closed.is_cancelled())
            .ok_or_else(|| {
                ErrorKind::NotOpen
                    .with_message(format!("shard {shard} of branch {key} is not open"))
            })?
            .acquire_lease()
    }

    /// Returns what this node is for `shard`, and the assignment generation.
    pub fn check_assignment(
        &self,
        spec: &BranchSpec,
        shard: ShardId,
    ) -> rpc::Result<(Replica, u32)> {
        let (key, name) = (spec.log.key, &self.node.address.name);
        if shard.count.is_power_of_two()
            && spec.page_shards.len() == usize::from(shard.count)
            && let Some(assignment) = spec.page_shards.get(usize::from(shard.index))
        {
            for replica in [Replica::Owner, Replica::Standby] {
                if assignment
                    .get_node(replica)
                    .is_some_and(|node| node.name == *name)
                {
                    return Ok((replica, assignment.assignment_generation));
                }
            }
        }
        let message = format!("the spec of branch {key} does not assign shard {shard} to {name}");
        Err(ErrorKind::InvalidRequest.with_message(message))
    }

    fn open_lineage(
        self: &Arc<Self>,
        spec: &BranchSpec,
        shard: ShardId,
        replica: Replica,
        generation: u32,
        template: &Arc<TemplateState>,
    ) -> rpc::Result<Arc<Branch>> {
        let BranchKey { tenant, branch } = spec.log.key;
        let mut tenants = self.tenants.lock();
        if [None, Some(branch)]
            .iter()
            .any(|branch| self.tombstones.contains_key(&(tenant, *branch)))
        {
            return Err(
                ErrorKind::NotFound.with_message(format!("branch {} is deleted", spec.log.key))
            );
        }
        if self.rewound_shards.lock().contains(&(tenant, shard)) {
            let message =
                format!("shard {shard} of tenant {tenant} is being prepared for a reingest");
            return Err(ErrorKind::Unavailable.with_message(message));
        }
        let shards = tenants.entry(tenant).or_default();
        if let (Replica::Standby, _) = self.check_assignment(spec, shard)?
            && let Some(owner) = shards.get_mut(&(shard, Replica::Owner))
        {
            if owner.assignment_generation > generation {
                let message =
                    format!("the standby of shard {shard} of tenant {tenant} has taken over");
                return Err(ErrorKind::Superseded.with_message(message));
            }
            owner.close_branches();
        }
        if replica == Replica::Owner
            && let Some(standby) = shards.get(&(shard, Replica::Standby))
            && standby.assignment_generation > generation
        {
            let message =
                format!("the owner of shard {shard} of tenant {tenant} is now its standby");
            return Err(ErrorKind::Superseded.with_message(message));
        }
        let entry = shards.entry((shard, replica)).or_default();
        // Another node owned the shard in between, so the manifests in memory are outdated.
        if generation > entry.assignment_generation {
            entry.close_branches();
            (entry.assignment_generation, entry.fenced_until) = (generation, None);
        }
        if entry.is_fenced() {
            let message = format!("shard {shard} of tenant {tenant} was reassigned or split");
            return Err(ErrorKind::Superseded.with_message(message));
        }
        let standby = &spec.page_shards[usize::from(shard.index)].standby;
        entry.standby_address = standby.as_ref().map(|node| node.address.clone());
        let ancestors = spec
            .ancestors
            .iter()
            .rev()
            .map(|ancestor| (ancestor.branch, ancestor.start));
        let mut parent: Option<Arc<Branch>> = None;
        for (branch, start) in ancestors.chain([(branch, spec.log.start)]) {
            let slot = entry.branches.entry(branch).or_default();
            let instance = slot.upgrade().unwrap_or_else(|| {
                let identity = BranchIdentity {
                    key: BranchKey { tenant, branch },
                    shard,
                    start,
                    assignment_generation: entry.assignment_generation,
                    replica,
                };
                let template = match spec.upgrade.filter(|it| it.start_lsn <= start.lsn) {
                    Some(upgrade) => Arc::new(template.apply_upgrade(&upgrade)),
                    None => template.clone(),
                };
                Branch::open(self.clone(), identity, template, parent.take())
            });
            *slot = Arc::downgrade(&instance);
            parent = Some(instance);
        }
        Ok(parent.expect("a lineage must end with the branch itself"))
    }

    /// Forgets the branches of `tenant` that nothing owns any more.
    pub fn remove_dropped(&self, tenant: TenantId) {
        let mut tenants = self.tenants.lock();
        let Some(shards) = tenants.get_mut(&tenant) else {
            return;
        };
        shards.retain(|_, shard| {
            shard.branches.retain(|_, branch| branch.strong_count() > 0);
            !shard.branches.is_empty() || shard.is_fenced()
        });
        if shards.is_empty() {
            tenants.remove(&tenant);
        }
    }

    /// Closes every branch of a shard that another node, or a split, has taken over. After a late
    /// flush of the previous owner, the next request opens the shard again.
    pub fn close_fenced_shard(&self, branch: &Branch) {
        let (identity, may_reopen) = (branch.identity, branch.layers.has_missed_flush());
        let mut tenants = self.tenants.lock();
        let shards = tenants.get_mut(&identity.key.tenant);
        let shard = shards.and_then(|shards| shards.get_mut(&(identity.shard, identity.replica)));
        if let Some(shard) = shard
            && shard.assignment_generation == identity.assignment_generation
        {
            shard.close_branches();
            shard.fenced_until = (!may_reopen).then(|| Instant::now() + FENCED_RETENTION);
        }
    }

    /// Closes both replicas of a shard, and returns once they write no more objects.
    pub async fn close_shard(&self, tenant: TenantId, shard: ShardId) {
        let mut instances = Vec::new();
        for replica in [Replica::Owner, Replica::Standby] {
            let mut tenants = self.tenants.lock();
            if let Some(entry) = tenants
                .get_mut(&tenant)
                .and_then(|it| it.get_mut(&(shard, replica)))
            {
                instances.extend(entry.iter_branches());
                entry.close_branches();
            }
        }
        join_all(instances.iter().map(|instance| instance.layers.close())).await;
    }

    /// Returns once the branches write no more objects. They cannot be opened again.
    pub async fn close_deleted(&self, tenant: TenantId, branch: Option<BranchId>) {
        self.tombstones.insert((tenant, branch), ());
        let instances: Vec<_> = self
            .tenants
            .lock()
            .get(&tenant)
            .into_iter()
            .flat_map(|shards| shards.values().flat_map(TenantShard::iter_branches))
            .filter(|instance| branch.is_none_or(|branch| branch == instance.identity.key.branch))
            .collect();
        instances.iter().for_each(|instance| instance.close());
        join_all(instances.iter().map(|instance| instance.layers.close())).await;
        drop(instances);
        self.store.erase_cached_runs(tenant, branch).await;
        self.remove_dropped(tenant);
    }

    pub fn list_branches(&self) -> Vec<Arc<Branch>> {
        self.tenants
            .lock()
            .values()
            .flat_map(|shards| shards.values().flat_map(TenantShard::iter_branches))
            .collect()
    }

    pub async fn flush_all(&self) {
        let branches = self.list_branches();
        join_all(
            branches
                .iter()
                .map(|branch| branch.layers.flush_memtables()),
        )
        .await;
    }

    /// Tracks the number of branches that have a task.
    pub fn count_active_branch(&self, change: i64) {
        let previous = self
            .active_branch_count
            .fetch_add(change as u64, Ordering::Relaxed);
        self.node.set_load(previous.wrapping_add_signed(change));
        metrics::gauge!("bunting_page_active_branches").increment(change as f64);
    }
}
