//! Copies a tenant's manifests, each after the objects that it names.
//!
//! The primary deletes a replaced run within seconds, so an attempt can fail. The next one keeps the
//! verified runs, and so has less to copy.

use crate::{Backup, jobs::NotReady, log_copy::Log, record_copy::Tenant};
use anyhow::{Context, bail, ensure};
use backup_protocol::{
    order,
    steps::{ManifestStep, choose_manifest_step, is_manifest_newer},
};
use catalog::{BranchRecord, TenantRecord};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use layers::{NamedRun, RunId, ShardRoot};
use object_client::{CasOutcome, Object, ObjectClient};
use std::{
    collections::{BTreeMap, HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;
use types::{BranchId, BranchKey, Lsn, ShardId, TenantId};

const CONCURRENT_BRANCHES_MAX: usize = 32;
const CONCURRENT_RUNS_MAX: usize = 16;
const CONCURRENT_OBJECTS_MAX: usize = 16;
/// Layers can be ahead of the archive by one archive interval.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(30);
const ARCHIVE_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Bounds the memory of the verifications of all tenants.
static RUN_PERMITS: Semaphore = Semaphore::const_new(1024);

pub struct StoredRoot {
    pub shard: ShardId,
    pub root: ShardRoot,
    pub object: Object,
}

/// By object key.
pub type Roots = BTreeMap<String, StoredRoot>;

/// What the backup has of one branch.
#[derive(Default)]
pub struct LayerState {
    /// The verified runs that no manifest names yet.
    copied_runs: HashSet<RunId>,
    /// By object key, the runs of segments.
    segments: HashMap<String, Vec<RunId>>,
}

pub fn parse_shard(manifest_key: &str) -> Option<ShardId> {
    let (index, count) = manifest_key.rsplit('/').next()?.split_once("of")?;
    let (index, count) = (index.parse().ok()?, count.parse().ok()?);
    (index < count).then_some(ShardId { index, count })
}

/// Leaves out the shards whose halves have manifests.
pub async fn read_roots(objects: &ObjectClient, branch: BranchKey) -> anyhow::Result<Roots> {
    let listing = objects.list_objects(&format!("manifests/{branch}")).await?;
    let keys = listing.into_iter().map(|info| info.key);
    let keys = Vec::from_iter(keys.filter_map(|key| Some((parse_shard(&key)?, key))));
    let shards = Vec::from_iter(keys.iter().map(|(shard, _)| *shard));
    let reads = (keys.into_iter()).filter(|(shard, _)| !order::is_superseded(*shard, &shards));
    let reads = reads.map(async |(shard, key)| {
        let object = objects.get_object(&key).await?;
        let object = object.ok_or_else(|| NotReady(format!("{key} was deleted")))?;
        let root = ShardRoot::decode(&object.bytes).with_context(|| key.clone())?;
        anyhow::Ok((
            key,
            StoredRoot {
                shard,
                root,
                object,
            },
        ))
    });
    Ok(try_join_all(Vec::from_iter(reads))
        .await?
        .into_iter()
        .collect())
}

pub fn find_covered_lsn(roots: &Roots) -> Option<Lsn> {
    let shards = roots
        .values()
        .map(|it| (it.shard, it.root.get_durable_lsn()));
    order::find_covered_lsn(&Vec::from_iter(shards))
}

impl Backup {
    pub async fn copy_changed_layers(self: &Arc<Self>, id: TenantId) -> anyhow::Result<()> {
        let tenant = self.tenants.lock().get(&id).cloned();
        match tenant {
            Some(tenant) if self.slots.lock().contains_tenant(id) => {
                let record = tenant.record.lock().clone();
                self.copy_layers(&tenant, &record).await
            }
            _ => Ok(()),
        }
    }

    pub async fn copy_layers(
        self: &Arc<Self>,
        tenant: &Tenant,
        record: &TenantRecord,
    ) -> anyhow::Result<()> {
        let mut states = tenant.layers.lock().await;
        // Most branches of a large tenant have no manifest.
        let listing = self
            .primary
            .list_objects(&format!("manifests/{}", record.id))
            .await?;
        let ids = listing
            .iter()
            .filter_map(|info| info.key.split('/').nth(2)?.parse().ok());
        let ids = HashSet::<BranchId>::from_iter(ids);
        let branches = order::iter_needed_branches(record).filter(|it| ids.contains(&it.id));
        let copies = Vec::from_iter(branches.map(|branch| {
            let mut state = states.remove(&branch.id).unwrap_or_default();
            async move {
                let copy = async {
                    let log = self.open_log(record.get_key(branch), branch).await?;
                    self.copy_branch(&record.name, branch, &log, &mut state)
                        .await
                };
                let result = copy.await;
                (branch.id, result, state)
            }
        }));
        let mut copies = stream::iter(copies).buffer_unordered(CONCURRENT_BRANCHES_MAX);
        // One branch that cannot be copied does not hold the others.
        let mut outcome = Ok(());
        while let Some((id, result, mut state)) = copies.next().await {
            if result.is_ok() {
                state.copied_runs.clear();
            }
            if !state.copied_runs.is_empty() || !state.segments.is_empty() {
                states.insert(id, state);
            }
            outcome = outcome.and(result);
        }
        outcome
    }

    async fn copy_branch(
        self: &Arc<Self>,
        tenant_name: &str,
        branch: &BranchRecord,
        log: &Log,
        state: &mut LayerState,
    ) -> anyhow::Result<()> {
        let key = log.key;
        let mut stored = read_roots(&self.destination.objects, key).await?;
        let mut changed = read_roots(&self.primary, key).await?;
        let shards = Vec::from_iter(stored.values().chain(changed.values()).map(|it| it.shard));
        let describe_root = |it: &StoredRoot| (it.root.get_version(), it.root.get_summary());
        changed.retain(|key, next| {
            let stored = stored.get(key).map(describe_root);
            !order::is_superseded(next.shard, &shards)
                && is_manifest_newer(stored, describe_root(next), branch.horizon.cut.lsn)
        });
        if !changed.is_empty() {
            self.copy_named_objects(key, &stored, &changed, state)
                .await?;
        }
        for (manifest_key, next) in changed {
            if !self
                .wait_for_log(tenant_name, log, next.root.get_durable_lsn())
                .await?
            {
                continue;
            }
            self.destination.wait_for_permission().await;
            let version = stored.get(&manifest_key).map(|it| &it.object.version);
            let (objects, bytes) = (&self.destination.objects, next.object.bytes.clone());
            match objects
                .compare_and_swap(&manifest_key, version, bytes)
                .await?
            {
                CasOutcome::Written(_) => drop(stored.insert(manifest_key, next)),
                _ => bail!(NotReady(format!("{manifest_key} has another writer"))),
            }
        }
        if let Some(lsn) = find_covered_lsn(&stored) {
            log.state.lock().progress.covered_lsn = lsn;
        }
        Ok(())
    }

    /// Returns whether a manifest with the durable LSN `lsn` may be written.
    async fn wait_for_log(
        self: &Arc<Self>,
        tenant_name: &str,
        log: &Log,
        lsn: Lsn,
    ) -> anyhow::Result<bool> {
        let deadline = Instant::now() + ARCHIVE_TIMEOUT;
        loop {
            self.copy_log(log, lsn).await?;
            let step = choose_manifest_step(lsn, log.state.lock().progress);
            // The archive of a log without a quorum may never reach its layers.
            if step != ManifestStep::CopyLog
                || self.has_lost_quorum(log, &self.node.directory.get_known_nodes())
            {
                return Ok(step != ManifestStep::Skip);
            }
            // Only the copy of a later record gets past deleted log, and it waits for this copy.
            let horizon = self.read_primary_horizon(tenant_name, log.key).await?;
            ensure!(
                horizon.is_some_and(|it| it <= log.get_backed_up_lsn()),
                NotReady(format!("the primary no longer keeps the log before {lsn}"))
            );
            // No log node reports the archived position of an idle log.
            ensure!(
                Instant::now() < deadline || self.pass_lost_log(log).await?,
                NotReady(format!("{lsn} is not archived"))
            );
            tokio::time::sleep(ARCHIVE_POLL_INTERVAL).await;
        }
    }

    /// Returns the runs that `root` names, also through its segments in the backup.
    pub async fn list_named_runs(
        &self,
        key: BranchKey,
        root: &ShardRoot,
        state: &mut LayerState,
    ) -> anyhow::Result<Vec<RunId>> {
        let mut ids = Vec::from_iter(root.iter_runs().map(|run| run.get_id()));
        for segment_key in root.iter_segment_keys(key) {
            let runs = self.read_segment_runs(&segment_key, state).await?;
            ids.extend(runs.with_context(|| format!("the backup has lost {segment_key}"))?);
        }
        Ok(ids)
    }

    /// Returns `None` if the backup's segment is missing or damaged.
    async fn read_segment_runs(
        &self,
        key: &str,
        state: &mut LayerState,
    ) -> anyhow::Result<Option<Vec<RunId>>> {
        if !state.segments.contains_key(key)
            && let Some(object) = self.destination.objects.get_object(key).await?
            && let Ok(runs) = NamedRun::decode_segment(&object.bytes)
        {
            let ids = runs.iter().map(NamedRun::get_id).collect();
            state.segments.insert(key.to_owned(), ids);
        }
        Ok(state.segments.get(key).cloned())
    }

    /// Writes no object that a manifest of the backup names, so later damage cannot spread to it.
    async fn copy_named_objects(
        self: &Arc<Self>,
        key: BranchKey,
        stored: &Roots,
        changed: &Roots,
        state: &mut LayerState,
    ) -> anyhow::Result<()> {
        let (mut known_runs, mut known_segments) = (HashSet::new(), HashSet::new());
        for StoredRoot { root, .. } in stored.values() {
            known_runs.extend(root.iter_runs().map(|run| run.get_id()));
            for segment_key in Vec::from_iter(root.iter_segment_keys(key)) {
                // A lost segment must not keep a later manifest from replacing this one.
                if let Some(ids) = self.read_segment_runs(&segment_key, state).await? {
                    known_runs.extend(ids);
                    known_segments.insert(segment_key);
                }
            }
        }
        let mut runs = Vec::new();
        for StoredRoot { root, .. } in changed.values() {
            for segment_key in root.iter_segment_keys(key) {
                if known_segments.insert(segment_key.clone()) {
                    let bytes = self.download_named_object(&segment_key).await?;
                    runs.extend(NamedRun::decode_segment(&bytes).context(segment_key.clone())?);
                    self.destination.upload_object(&segment_key, bytes).await?;
                }
            }
            runs.extend(root.iter_runs());
        }
        runs.retain(|run| {
            !state.copied_runs.contains(&run.get_id()) && known_runs.insert(run.get_id())
        });
        // The smallest runs are replaced first.
        runs.sort_by_key(NamedRun::get_byte_count);
        let copies = Vec::from_iter(runs.into_iter().map(|run| {
            let object_keys = run.list_object_keys(key);
            self.clone().copy_run(key, run, object_keys)
        }));
        let mut copies = stream::iter(copies).buffer_unordered(CONCURRENT_RUNS_MAX);
        let mut result = Ok(());
        while let Some(copy) = copies.next().await {
            result = result.and(copy.map(|id| state.copied_runs.extend([id])));
        }
        result
    }

    /// Copies `object_keys`, and verifies all of `run`.
    pub async fn copy_run(
        self: Arc<Self>,
        key: BranchKey,
        run: NamedRun,
        object_keys: Vec<String>,
    ) -> anyhow::Result<RunId> {
        let _permit = RUN_PERMITS.acquire().await;
        let copy_object = |object_key: String| {
            let (backup, byte_count) = (self.clone(), run.get_object_bytes_max());
            let task = AbortOnDropHandle::new(tokio::spawn(async move {
                let _permit = backup.layer_bytes.acquire_many(byte_count).await;
                let bytes = backup.download_named_object(&object_key).await?;
                backup.destination.upload_object(&object_key, bytes).await
            }));
            async move { task.await? }
        };
        let copies = stream::iter(object_keys).map(copy_object);
        let copies = copies.buffer_unordered(CONCURRENT_OBJECTS_MAX);
        copies.try_collect::<()>().await?;
        self.layers.verify_named_run(key, &run).await?;
        Ok(run.get_id())
    }

    async fn download_named_object(&self, key: &str) -> anyhow::Result<bytes::Bytes> {
        self.download_object(key)
            .await
            .map_err(|error| match error.downcast_ref() {
                Some(object_client::Error::NotFound { .. }) => NotReady(error.to_string()).into(),
                _ => error,
            })
    }
}
