//! `bunting recover`: turns the backup bucket into the cluster's store, in place.
//!
//! 1. Refuse a bucket that is no backup, a primary that still runs, a silent log node and a damaged backup.
//! 2. Store `recovery/state`, which stops the backup nodes, and freeze the log nodes that answer.
//! 3. Store the catalog records that those log nodes keep.
//! 4. For each tenant, drain its logs into the archive, and continue each branch at the end of its log.
//! 5. Store a new identity. No node accepts the bucket before that.
//!
//! Each step can be repeated. `docs/disaster-recovery.md` describes the command.

pub mod check;
mod drain;
mod drill;
mod log_end;
mod log_nodes;
mod shards;
mod state;
mod tenant;

pub use drill::{DrillReport, run_drill};
pub use log_end::find_last_object;

use catalog::{Catalog, ClusterRecord, TenantRecord};
use check::Checker;
use futures::{StreamExt, stream};
use log_nodes::LogNodes;
use object_client::ObjectClient;
use serde::{Deserialize, Serialize};
use state::{Backup, Damage, RecoveryState};
use std::{
    collections::BTreeSet,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};
use tenant::Context;
use types::backup::SlotSet;

const CONCURRENT_TENANTS_MAX: usize = 768;
const ATTEMPT_COUNT_MAX: usize = 3;
const NAMED_PROBLEMS_MAX: usize = 20;
const NODE_LISTING_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
pub enum Refusal {
    #[error("{0}. Nothing is changed")]
    WrongBucket(String),
    #[error(
        "the primary still runs: {0}. Nothing is changed. If its bucket is lost, stop its controllers and backup nodes, and repeat the command"
    )]
    RunningPrimary(String),
    #[error(
        "{name} at {address} runs with another cluster secret. Nothing is changed. Use the cluster's current secret, or stop that process if it belongs to another cluster"
    )]
    OtherSecret { name: String, address: String },
    #[error(
        "these log nodes do not answer, and may hold commits that no other has: {0}. Nothing is changed. Start them and repeat the command, or add `--lost-log-nodes {0}` if their disks are gone"
    )]
    SilentLogNodes(String),
    #[error("{0}")]
    Damaged(String),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The new recovery epoch, in hexadecimal.
    pub recovery_id: String,
    /// The backup has every commit and catalog change that was acknowledged by this time.
    pub backup_time: String,
    pub tenant_count: usize,
    pub branch_count: usize,
    /// The live branches that got a lost interval.
    pub incomplete_branch_count: usize,
    /// The log, and the catalog records, that only log nodes had.
    pub drained_bytes: u64,
    pub drained_record_count: usize,
    pub drained_log_nodes: Vec<String>,
    pub unreachable_log_nodes: Vec<String>,
    /// The damaged tenants that were left out, each with its problem.
    pub skipped_tenants: Vec<String>,
    /// The branches, promotions, tokens and parts of logs that are dropped, because log that they rely on is lost,
    /// and the missing layers.
    #[serde(default)]
    pub dropped_changes: Vec<String>,
}

/// What the caller knows about the backup nodes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BackupNodes {
    Unknown,
    /// The caller stops them before `Plan::run_recovery`, and has checked that no controller runs.
    Local,
}

/// A recovery that has passed its checks, and has changed nothing yet.
pub struct Plan {
    objects: ObjectClient,
    cluster_secret: String,
    backup: Backup,
    backup_nodes: BackupNodes,
    state: Option<RecoveryState>,
    log_nodes: LogNodes,
    damage: Damage,
}

impl Plan {
    pub async fn prepare(
        objects: &ObjectClient,
        cluster_secret: &str,
        backup_nodes: BackupNodes,
    ) -> anyhow::Result<Self> {
        // The requests are many, and no client waits for a single one.
        let objects = objects.with_hedging(false);
        let (backup, state) = tokio::try_join!(
            Backup::read(&objects, cluster_secret),
            RecoveryState::read(&objects)
        )?;
        let credentials = rpc::Credentials::from_secret(cluster_secret)?;
        credentials.set_recovery_epoch(backup.state.primary_epoch.unwrap_or_default());
        let client = rpc::Client::new(credentials);
        let records = NodeRecords::read(&objects, cluster_secret).await?;
        let check_backup = async {
            match (backup_nodes, &state) {
                (BackupNodes::Unknown, None) => {
                    backup.check_is_still(&objects, cluster_secret).await
                }
                _ => Ok(()),
            }
        };
        let check_secret = async {
            match state.as_ref().and_then(|state| state.report.as_ref()) {
                // The records are those of the recovered cluster, which has another epoch.
                Some(_) => Ok(()),
                None => log_nodes::check_secret(&client, &records.intact).await,
            }
        };
        let (log_nodes, (), ()) = tokio::try_join!(
            LogNodes::find_survivors(client.clone(), &backup, &records),
            check_secret,
            check_backup
        )?;
        // Once the log nodes' records have replaced the backup's, the check would ask for more than the backup had.
        let damage = match &state {
            Some(state) => state.damage.clone(),
            None => find_damage(&objects, &backup, &records).await?,
        };
        Ok(Self {
            damage,
            objects,
            cluster_secret: cluster_secret.to_owned(),
            backup,
            backup_nodes,
            state,
            log_nodes,
        })
    }

    /// Refuses a recovery that would lose something which the operator has not given up.
    pub fn check_losses(
        &self,
        is_lost: impl Fn(&str) -> bool,
        skips_damaged: bool,
    ) -> Result<(), Refusal> {
        self.log_nodes.check_silent_nodes(is_lost)?;
        let problems = &self.damage.problems;
        if problems.is_empty() || skips_damaged || self.state.is_some() {
            return Ok(());
        }
        Err(Refusal::Damaged(format!(
            "the backup has {} problems:\n{}\nNothing is changed. Put the objects back and repeat the command, or add --skip-damaged",
            problems.len(),
            problems[..problems.len().min(NAMED_PROBLEMS_MAX)].join("\n")
        )))
    }

    /// Says what the recovery would start from.
    pub fn format_summary(&self) -> String {
        if let Some(state) = self.state.as_ref().filter(|it| it.report.is_some()) {
            let time = state.recovery.started_at;
            return format!(
                "this bucket is no longer a backup, because it was recovered at {time}"
            );
        }
        let format_names = |names: Vec<&str>| {
            if names.is_empty() {
                "none".to_owned()
            } else {
                names.join(", ")
            }
        };
        format!(
            "the backup is complete until {}; log nodes to drain: {}; unreachable log nodes: {}",
            self.backup.complete_until,
            format_names(
                self.log_nodes
                    .reachable
                    .keys()
                    .map(String::as_str)
                    .collect()
            ),
            format_names(
                self.log_nodes
                    .unreachable
                    .iter()
                    .map(String::as_str)
                    .collect()
            ),
        )
    }

    /// With `skips_damaged`, a damaged tenant is left out. Otherwise it keeps the recovery from finishing.
    pub async fn run_recovery(self, skips_damaged: bool) -> anyhow::Result<Report> {
        let (objects, log_nodes) = (self.objects, self.log_nodes);
        let mut state = RecoveryState::start_recovery(&objects, self.damage).await?;
        if let Some(report) = &state.report {
            state.finish_recovery(&objects).await?;
            return Ok(report.clone());
        }
        log_nodes.freeze_all().await?;
        if self.backup_nodes == BackupNodes::Unknown {
            RecoveryState::wait_for_backup_nodes().await;
        }
        let backup = Backup::read(&objects, &self.cluster_secret).await?;
        let catalog = Catalog::new(&objects);
        let mut report = Report {
            recovery_id: format!("{:016x}", state.recovery.epoch),
            backup_time: backup.complete_until.to_string(),
            drained_record_count: log_nodes.restore_records(&catalog).await?,
            drained_log_nodes: log_nodes.reachable.keys().cloned().collect(),
            unreachable_log_nodes: log_nodes.unreachable.clone(),
            ..Report::default()
        };
        abandon_purged_logs(&objects, &catalog, skips_damaged).await?;
        if skips_damaged
            && let Err(catalog::Error::Corrupt { key, .. }) = catalog.get_cluster().await
        {
            // Without the record, cleanup keeps everything until the operator sets the window again.
            objects.delete_object(&key).await?;
        }
        let context = Arc::new(Context {
            template_keys: list_template_keys(&objects).await?,
            destroyed_disks: catalog.get_cluster().await?.destroyed_disks,
            checker: Checker::open(&objects, backup.state.clone(), SlotSet::ALL, None).await?,
            node_records: NodeRecords::read(&objects, &self.cluster_secret)
                .await?
                .intact,
            damage: state.damage.clone(),
            skips_damaged,
            objects,
            catalog,
            backup,
            recovery: state.recovery,
            log_nodes,
            drained_bytes: 0.into(),
        });
        let damaged = recover_tenants(&context, &mut report).await?;
        report.drained_bytes = context.drained_bytes.load(Ordering::Relaxed);
        let problems = damaged
            .iter()
            .map(|(name, error)| format!("{name}: {error:#}"));
        report.skipped_tenants = problems.collect();
        anyhow::ensure!(
            damaged.is_empty() || skips_damaged,
            Refusal::Damaged(format!(
                "the recovery is unfinished, because {} tenants are damaged in the backup:\n{}\nPut their objects back and repeat the command, or add --skip-damaged",
                damaged.len(),
                report.skipped_tenants[..damaged.len().min(NAMED_PROBLEMS_MAX)].join("\n")
            ))
        );
        for (name, _) in &damaged {
            state::set_record_aside(&context.objects, name).await?;
        }
        if skips_damaged {
            free_purged_names(&context).await?;
        }
        report.dropped_changes = state::list_dropped_changes(&context.objects).await?;
        reset_cluster_record(&context).await?;
        state.report = Some(report.clone());
        state.finish_recovery(&context.objects).await?;
        Ok(report)
    }
}

async fn find_damage(
    objects: &ObjectClient,
    backup: &Backup,
    records: &NodeRecords,
) -> anyhow::Result<Damage> {
    let checker = Checker::open(objects, backup.state.clone(), SlotSet::ALL, None).await?;
    let names = checker.list_tenants().await?;
    let slots = checker.lost_inventories.keys().map(|slot| 1 << slot);
    let mut damage = Damage {
        tenant_names: BTreeSet::new(),
        slots_without_inventory: SlotSet(slots.sum()),
        problems: checker
            .list_shared_problems(records, !names.is_empty())
            .await?,
    };
    let add_problems = |name: String, findings: check::Findings| {
        for problem in findings.problems {
            (damage.problems).push(format!("{name}: {}", problem.description));
            damage.tenant_names.insert(name.clone());
        }
    };
    (Arc::new(checker).check_tenants(names, CONCURRENT_TENANTS_MAX, add_problems)).await?;
    Ok(damage)
}

/// The backup's objects under `nodes/`.
struct NodeRecords {
    intact: Vec<node::NodeRecord>,
    damaged_keys: BTreeSet<String>,
}

impl NodeRecords {
    async fn read(objects: &ObjectClient, cluster_secret: &str) -> anyhow::Result<Self> {
        let client = rpc::Client::new(rpc::Credentials::from_secret(cluster_secret)?);
        let directory = node::NodeDirectory::new(objects.clone(), client);
        let directory = directory.with_store_timeout(NODE_LISTING_TIMEOUT);
        let damaged_keys = directory.list_damaged_keys().await?;
        Ok(Self {
            intact: directory.get_known_nodes(),
            damaged_keys,
        })
    }
}

async fn list_template_keys(objects: &ObjectClient) -> anyhow::Result<BTreeSet<String>> {
    let templates = objects.list_objects("templates").await?;
    Ok(templates.into_iter().map(|info| info.key).collect())
}

/// Returns whether a repetition can succeed.
fn is_transient(error: &anyhow::Error) -> bool {
    let is_corrupt_record = matches!(error.downcast_ref(), Some(catalog::Error::Corrupt { .. }));
    let is_corrupt_log = matches!(
        error.downcast_ref(),
        Some(log_archive::Error::Corrupt { .. })
    );
    !(is_corrupt_record || is_corrupt_log || error.is::<Refusal>())
}

/// Returns the names of the damaged tenants, with their problems.
async fn recover_tenants(
    context: &Arc<Context>,
    report: &mut Report,
) -> anyhow::Result<Vec<(String, anyhow::Error)>> {
    let mut names = BTreeSet::from_iter(context.catalog.list_stored_tenants().await?);
    for name in &context.damage.tenant_names - &names {
        // A log node may have supplied the tombstone of a tenant whose record the backup had lost.
        if !context
            .checker
            .check_tenant(&name)
            .await?
            .problems
            .is_empty()
        {
            names.insert(name);
        }
    }
    let tasks = names.into_iter().enumerate().map(|(index, name)| {
        let context = context.clone();
        tokio::spawn(async move {
            let mut result = context.recover_tenant(&name, index).await;
            for _ in 1..ATTEMPT_COUNT_MAX {
                if result.as_ref().is_err_and(is_transient) {
                    result = context.recover_tenant(&name, index).await;
                }
            }
            (name, result)
        })
    });
    let mut results = stream::iter(tasks).buffer_unordered(CONCURRENT_TENANTS_MAX);
    let mut damaged = Vec::new();
    while let Some((name, result)) = results.next().await.transpose()? {
        match result {
            Ok(tenant) => report.count_tenant(&tenant, context),
            Err(error) if is_transient(&error) => {
                return Err(error.context(format!(
                    "the recovery is unfinished, and continues when you repeat the command: tenant {name:?}"
                )));
            }
            Err(error) => damaged.push((name, error)),
        }
    }
    damaged.sort_by(|(left, _), (right, _)| left.cmp(right));
    Ok(damaged)
}

impl Report {
    fn count_tenant(&mut self, tenant: &TenantRecord, context: &Context) {
        if tenant.is_deleted {
            return;
        }
        self.tenant_count += 1;
        let branches = tenant.iter_branches();
        for branch in branches.filter(|it| it.state == catalog::BranchState::Live) {
            let last_loss = branch.lost_intervals.last();
            let is_incomplete = last_loss.is_some_and(|it| it.end >= context.recovery.started_at);
            self.branch_count += 1;
            self.incomplete_branch_count += usize::from(is_incomplete);
        }
    }
}

/// Lets each purge that has begun continue without the previous log nodes. With `skips_damaged`, one
/// whose record is damaged is given up, and its tenant's objects remain.
async fn abandon_purged_logs(
    objects: &ObjectClient,
    catalog: &Catalog,
    skips_damaged: bool,
) -> anyhow::Result<()> {
    let abandon = async |id| {
        let deleted = match catalog.get_deleted_tenant(id).await {
            Err(catalog::Error::Corrupt { key, .. }) if skips_damaged => {
                return Ok(objects.delete_object(&key).await?);
            }
            result => result?,
        };
        let Some(deleted) = deleted else {
            return Ok(());
        };
        let mut record = TenantRecord::clone(&deleted.record);
        record.abandon_logs();
        // The backup may have the purge, and not yet the deletion before it.
        let deletion = catalog.update_deletion(&record.name, |current| {
            if current.id == id && (!current.is_deleted || current.recoverable_since.is_some()) {
                current.delete_tenant(None);
            }
            Ok(())
        });
        match deletion.await {
            Err(error @ catalog::Error::Unavailable(_)) => Err(error),
            _ => catalog.store_deleted_tenant(Arc::new(record)).await,
        }
    };
    let ids = catalog.list_deleted_tenants().await?;
    let mut results = stream::iter(ids)
        .map(abandon)
        .buffer_unordered(CONCURRENT_TENANTS_MAX);
    while results.next().await.transpose()?.is_some() {}
    Ok(())
}

/// Removes the damaged objects that keep the names of purged tenants from being used again.
async fn free_purged_names(context: &Context) -> anyhow::Result<()> {
    for (name, key) in context.checker.list_damaged_tombstones().await? {
        if key == state::format_record_key(&name) {
            // The object may be a tenant's truncated record.
            state::set_record_aside(&context.objects, &name).await?;
        } else {
            context.objects.delete_object(&key).await?;
        }
    }
    Ok(())
}

/// Forgets all that the record says about nodes. Every log is parked, so the empty index of active tenants is exact.
async fn reset_cluster_record(context: &Context) -> anyhow::Result<()> {
    let reset = context.catalog.update_cluster(|cluster| {
        let mut templates = std::mem::take(&mut cluster.templates);
        templates.retain(|_, it| context.template_keys.contains(&it.id.get_object_key()));
        *cluster = ClusterRecord {
            version: cluster.version,
            templates,
            retention: cluster.retention,
            is_activity_indexed: true,
            recovery: Some(context.recovery),
            ..ClusterRecord::default()
        };
    });
    Ok(reset.await.map(drop)?)
}
