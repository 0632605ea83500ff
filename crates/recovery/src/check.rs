//! Finds what the backup has lost. The drill, a recovery and a backup node's audit all use this check.

use crate::{
    CONCURRENT_TENANTS_MAX, NodeRecords, Refusal, is_transient, log_end,
    shards::{StoredShards, read_envelope},
    state::format_record_key,
    tenant::find_end,
};
use backup_protocol::{
    inventory::{Inventory, TenantEntry, find_required_log, format_inventory_key},
    order::iter_needed_branches,
};
use catalog::{BranchRecord, BranchState, Catalog, TenantRecord};
use futures::{StreamExt, future::try_join_all, stream};
use layers::NamedRun;
use log_archive::Archive;
use object_client::ObjectClient;
use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    ops::Range,
    sync::Arc,
};
use tokio::sync::Semaphore;
use types::{
    BranchKey, Lsn, Timestamp,
    backup::{BackupState, SLOT_COUNT, SlotSet},
    template::{TEMPLATE_FORMAT, Template},
};

/// Of one tenant.
const CONCURRENT_BRANCHES_MAX: usize = 16;
/// Of all tenants. A check that reads the objects needs more memory than one that lists them.
const READ_BRANCHES_MAX: usize = 64;
const LISTED_BRANCHES_MAX: usize = 768;

/// What a problem concerns, as far as its repair needs to know.
pub enum Subject {
    Record,
    Template,
    Manifests,
    /// A segment of a manifest, with its key.
    Segment(String),
    /// With the keys of the missing objects.
    Run(BranchKey, NamedRun, Vec<String>),
    /// An unreadable object, with its key.
    LogObject(String),
    /// The log is needed in this range, and has a gap in it.
    LogGap(BranchKey, Range<Lsn>),
}

pub struct Problem {
    pub description: String,
    pub subject: Subject,
}

/// The result for one tenant.
#[derive(Default)]
pub struct Findings {
    /// Absent if the record is lost, or the tenant is purged.
    pub tenant: Option<Arc<TenantRecord>>,
    pub branch_count: usize,
    /// These two count what was read for its checksums.
    pub object_count: u64,
    pub byte_count: u64,
    pub problems: Vec<Problem>,
}

impl Findings {
    fn add_problem(&mut self, subject: Subject, description: impl ToString) {
        self.problems.push(Problem {
            description: description.to_string(),
            subject,
        });
    }

    /// Returns whether each branch still has an exact prefix of its log. A page node rebuilds a missing run, or
    /// fails the reads that need it.
    pub(crate) fn has_prefixes(&self) -> bool {
        self.problems.iter().all(|problem| match &problem.subject {
            Subject::LogGap(key, _) => (self.tenant.iter()).any(|it| {
                it.get_branch(key.branch)
                    .is_ok_and(BranchRecord::needs_continuation)
            }),
            Subject::Run(..) => true,
            _ => false,
        })
    }
}

pub struct Checker {
    objects: ObjectClient,
    catalog: Arc<Catalog>,
    /// Present if every object is read and verified. Otherwise listings show which ones exist.
    layers: Option<layers::Store>,
    template_keys: BTreeSet<String>,
    state: BackupState,
    branch_permits: Semaphore,
    /// By name, the inventories' tenants.
    pub entries: BTreeMap<String, TenantEntry>,
    /// The slots whose inventory is lost, each with that problem.
    pub lost_inventories: BTreeMap<usize, String>,
}

impl Checker {
    /// Reads the inventories of `slots`. `state` must have been read before the call.
    pub async fn open(
        objects: &ObjectClient,
        state: BackupState,
        slots: SlotSet,
        layers: Option<layers::Store>,
    ) -> anyhow::Result<Self> {
        let mut template_keys = crate::list_template_keys(objects).await?;
        for key in template_keys.clone().iter().filter(|_| layers.is_some()) {
            let bytes = objects.get_object(key).await?.map(|object| object.bytes);
            let envelope = zstd::decode_all(&bytes.unwrap_or_default()[..]).unwrap_or_default();
            if TEMPLATE_FORMAT.decode::<Template>(&envelope).is_err() {
                template_keys.remove(key);
            }
        }
        let listed_slots = SlotSet(slots.0 & state.inventory_slots.0);
        let reads = (0..SLOT_COUNT).filter(|slot| listed_slots.contains_slot(*slot));
        let reads = reads.map(async |slot| {
            match read_envelope(objects, &format_inventory_key(slot), Inventory::decode).await {
                Err(error) if is_transient(&error) => Err(error),
                result => Ok((slot, result)),
            }
        });
        let (mut entries, mut lost_inventories) = (BTreeMap::new(), BTreeMap::new());
        for (slot, result) in try_join_all(Vec::from_iter(reads)).await? {
            let tenants = result.map(|it| it.tenants).unwrap_or_else(|error| {
                lost_inventories.insert(slot, error.to_string());
                BTreeMap::new()
            });
            // A name can have passed to a tenant of another slot.
            for (name, entry) in tenants {
                if (entries.get(&name)).is_none_or(|it: &TenantEntry| it.version < entry.version) {
                    entries.insert(name, entry);
                }
            }
        }
        Ok(Self {
            objects: objects.clone(),
            catalog: Catalog::new(objects),
            branch_permits: Semaphore::new(match layers {
                Some(_) => READ_BRANCHES_MAX,
                None => LISTED_BRANCHES_MAX,
            }),
            layers,
            template_keys,
            state,
            entries,
            lost_inventories,
        })
    }

    /// Returns the tenants that the backup has, or should have.
    pub(crate) async fn list_tenants(&self) -> anyhow::Result<BTreeSet<String>> {
        let stored = self.catalog.list_stored_tenants().await?.into_iter();
        Ok(stored.chain(self.entries.keys().cloned()).collect())
    }

    /// Returns the problems that belong to no tenant.
    pub(crate) async fn list_shared_problems(
        &self,
        node_records: &NodeRecords,
        has_tenants: bool,
    ) -> anyhow::Result<Vec<String>> {
        let mut problems = Vec::from_iter(self.lost_inventories.values().cloned());
        let damaged_keys = node_records.damaged_keys.iter();
        problems.extend(damaged_keys.map(|key| format!("object {key} is damaged")));
        match self.catalog.get_cluster().await {
            Err(error @ catalog::Error::Corrupt { .. }) => problems.push(error.to_string()),
            Ok(cluster) if cluster.version == 0 && has_tenants => {
                problems.push("object catalog/cluster is missing".to_owned());
            }
            result => drop(result?),
        }
        let ids = self.catalog.list_deleted_tenants().await?;
        let reads = stream::iter(ids).map(|id| self.catalog.get_deleted_tenant(id));
        let mut results = reads.buffered(CONCURRENT_TENANTS_MAX);
        while let Some(result) = results.next().await {
            match result {
                Err(error @ catalog::Error::Corrupt { .. }) => problems.push(error.to_string()),
                result => drop(result?),
            }
        }
        for (name, key) in self.list_damaged_tombstones().await? {
            // `check_tenant` reports the record of an inventory's tenant.
            if key != format_record_key(&name) || !self.entries.contains_key(&name) {
                problems.push(format!("{name}: object {key} is damaged"));
            }
        }
        Ok(problems)
    }

    /// Returns the names of purged tenants that no new tenant could take, each with the damaged object's key.
    pub(crate) async fn list_damaged_tombstones(&self) -> anyhow::Result<Vec<(String, String)>> {
        let checks = stream::iter(self.catalog.list_tombstones().await?)
            .map(|name| async move { (self.catalog.check_tombstone(&name).await, name) });
        let (mut results, mut damaged) = (checks.buffered(CONCURRENT_TENANTS_MAX), Vec::new());
        while let Some((result, name)) = results.next().await {
            match result {
                Err(catalog::Error::Corrupt { key, .. }) => damaged.push((name, key)),
                result => result?,
            }
        }
        Ok(damaged)
    }

    /// Calls `handle_findings` for each of `names`, in their order.
    pub(crate) async fn check_tenants(
        self: &Arc<Self>,
        names: BTreeSet<String>,
        concurrency: usize,
        mut handle_findings: impl FnMut(String, Findings),
    ) -> anyhow::Result<()> {
        let tasks = names.into_iter().map(|name| {
            let checker = self.clone();
            tokio::spawn(async move {
                let mut result = checker.check_tenant(&name).await;
                // A backup node may have replaced a root meanwhile.
                if !result.as_ref().is_ok_and(|it| it.problems.is_empty()) {
                    result = checker.check_tenant(&name).await;
                }
                (name, result)
            })
        });
        let mut results = stream::iter(tasks).buffered(concurrency);
        while let Some((name, result)) = results.next().await.transpose()? {
            let findings = result.map_err(|error| error.context(name.clone()))?;
            handle_findings(name, findings);
        }
        Ok(())
    }

    /// `Err` means that the store has failed.
    pub async fn check_tenant(&self, name: &str) -> anyhow::Result<Findings> {
        let mut findings = Findings::default();
        if let Err(error) = self.check_objects(name, &mut findings).await {
            let subject = match error.downcast_ref() {
                _ if is_transient(&error) => return Err(error),
                Some(log_archive::Error::Corrupt { object_key, .. }) => {
                    Subject::LogObject(object_key.clone())
                }
                _ if findings.tenant.is_none() => Subject::Record,
                _ => Subject::Manifests,
            };
            findings.add_problem(subject, format!("{error:#}"));
        }
        Ok(findings)
    }

    async fn read_record(&self, name: &str) -> anyhow::Result<Option<Arc<TenantRecord>>> {
        let key = format_record_key(name);
        let object = self.objects.get_object(&key).await?;
        let object = object.ok_or_else(|| Refusal::Damaged(format!("object {key} is missing")))?;
        let version = self.catalog.decode_kept_version(&key, &object.bytes)?;
        anyhow::ensure!(
            (self.entries.get(name)).is_none_or(|entry| entry.version <= version),
            Refusal::Damaged(format!("object {key} was replaced by an earlier version"))
        );
        let tenant = self.catalog.decode_tenant(&key, &object.bytes);
        Ok(tenant.filter(|it| !it.is_deleted || it.recoverable_since.is_some()))
    }

    async fn check_objects(&self, name: &str, findings: &mut Findings) -> anyhow::Result<()> {
        let Some(tenant) = self.read_record(name).await? else {
            return Ok(());
        };
        findings.tenant = Some(tenant.clone());
        let template_key = tenant.template.get_object_key();
        if !self.template_keys.contains(&template_key) {
            let description = format!("object {template_key} is missing or damaged");
            findings.add_problem(Subject::Template, description);
        }
        // A manifest follows its layers, so the listing follows the manifests.
        let shards = StoredShards::read(&self.objects, &tenant).await?;
        let prefix = format!("layers/{}", tenant.id);
        let listing = self.objects.list_objects(&prefix).await?;
        let layer_keys = HashSet::from_iter(listing.into_iter().map(|info| info.key));
        let (tenant, shards, layer_keys) = (&*tenant, &shards, &layer_keys);
        let checks = Vec::from_iter(iter_needed_branches(tenant).map(|branch| async move {
            let (_permit, mut part) = (self.branch_permits.acquire().await, Findings::default());
            part.branch_count = usize::from(branch.state == BranchState::Live);
            let check = async {
                let key = tenant.get_key(branch);
                (self.check_layers(key, shards, layer_keys, &mut part)).await?;
                self.check_log(tenant, branch, shards, &mut part).await
            };
            (check.await, part)
        }));
        let mut checks = stream::iter(checks).buffered(CONCURRENT_BRANCHES_MAX);
        while let Some((result, part)) = checks.next().await {
            findings.branch_count += part.branch_count;
            findings.object_count += part.object_count;
            findings.byte_count += part.byte_count;
            findings.problems.extend(part.problems);
            result?;
        }
        Ok(())
    }

    async fn check_log(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
        shards: &StoredShards,
        findings: &mut Findings,
    ) -> anyhow::Result<()> {
        let (key, bounds) = (tenant.get_key(branch), shards.get_bounds(branch));
        let entry = self.entries.get(&tenant.name);
        let Some(mut range) = find_required_log(tenant, branch, bounds, entry) else {
            let description = format!(
                "a manifest under manifests/{key} is missing or outdated: the layers of branch {:?} end at {}, before its horizon {}",
                branch.name,
                bounds.durable_lsn,
                branch.get_log_start_lsn()
            );
            findings.add_problem(Subject::Manifests, description);
            return Ok(());
        };
        let archive = Archive::new(self.objects.clone(), key);
        let last_object = log_end::find_last_object(&archive, branch, bounds.durable_lsn).await?;
        let end = find_end(&self.objects, tenant, branch, last_object).await?;
        range.end = range.end.max(end.lsn).max(bounds.horizon_lsn);
        if entry.is_none() {
            // Without an inventory, only a commit after a gap shows that the gap is no unfinished copy.
            let later = log_end::find_point_after_gap(&self.objects, key, end.lsn).await?;
            let time = self.state.get_complete_until().unwrap_or(Timestamp::ZERO);
            let later = later.filter(|it| end.max_commit_time < it.max_commit_time);
            let later = later.filter(|it| it.max_commit_time <= time);
            range.end = range.end.max(later.map_or(Lsn::ZERO, |it| it.lsn));
        }
        let gap_lsn = archive.find_contiguous_end(range.start).await?.min(end.lsn);
        if gap_lsn < range.end {
            let description = format!(
                "the log of branch {:?} under log/{key} has a gap from {gap_lsn}, and is needed up to {}",
                branch.name, range.end
            );
            findings.add_problem(Subject::LogGap(key, gap_lsn..range.end), description);
        }
        if self.layers.is_some() {
            let report = archive
                .verify_range(range.start.min(gap_lsn)..gap_lsn)
                .await?;
            findings.object_count += report.object_count;
            findings.byte_count += report.byte_count;
            for (problem, range) in report.problems.into_iter().zip(report.problem_ranges) {
                findings.add_problem(Subject::LogGap(key, range), problem);
            }
        }
        Ok(())
    }

    async fn check_layers(
        &self,
        key: BranchKey,
        shards: &StoredShards,
        layer_keys: &HashSet<String>,
        findings: &mut Findings,
    ) -> anyhow::Result<()> {
        let mut runs = HashMap::new();
        for root in shards.list_used_roots(key.branch) {
            runs.extend(root.iter_runs().map(|run| (run.get_id(), run)));
            for segment_key in Vec::from_iter(root.iter_segment_keys(key)) {
                match read_envelope(&self.objects, &segment_key, NamedRun::decode_segment).await {
                    Ok(segment) => runs.extend(segment.into_iter().map(|run| (run.get_id(), run))),
                    Err(error) if is_transient(&error) => return Err(error),
                    Err(error) => findings.add_problem(Subject::Segment(segment_key), error),
                }
            }
        }
        for run in runs.into_values() {
            let mut object_keys = run.list_object_keys(key);
            let object_count = object_keys.len() as u64;
            object_keys.retain(|object_key| !layer_keys.contains(object_key));
            if let Some(object_key) = object_keys.first() {
                let description = format!("object {object_key} is missing");
                findings.add_problem(Subject::Run(key, run, object_keys), description);
            } else if let Some(layers) = &self.layers {
                findings.object_count += object_count;
                findings.byte_count += run.get_byte_count();
                match layers.verify_named_run(key, &run).await {
                    Ok(()) => {}
                    Err(error @ layers::Error::Unavailable(_)) => return Err(error.into()),
                    Err(error) => findings.add_problem(Subject::Run(key, run, Vec::new()), error),
                }
            }
        }
        Ok(())
    }
}
