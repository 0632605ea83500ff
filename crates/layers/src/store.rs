//! The resources that all branches of a process share.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use object_client::ObjectClient;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use types::coverage::CacheUsage;
use types::{BranchId, BranchKey, TenantId};

use crate::branch::{BranchCore, FROZEN_MEMTABLES_MAX, RunCheck};
use crate::cache::Cache;
use crate::compaction::plan::{LINEAGE_BRANCHES_MAX, SUMMARY_COUNT_MAX};
use crate::coverage::CurrentRun;
use crate::spill::Spill;
use crate::value_table::ValueBudget;
use crate::view::ReadMetrics;
use crate::workers::Workers;
use crate::{Branch, BranchOptions, RunId, StoreOptions, WarmingOutcome};

/// A job holds an open object, two uploads and encoded batches, and keeps threads busy.
const OBJECTS_PER_COMPACTION_JOB: u64 = 5;
/// A thread holds about three times its batch, and the threads may use half of a buffer's size.
const BUFFER_BATCHES_PER_THREAD: u64 = 6;
/// A memory deficit leaves at least this fraction of the cache, for index nodes, and of the write buffer.
const CACHE_REDUCTION_FACTOR_MAX: u64 = 8;
const WRITE_BUFFER_REDUCTION_FACTOR_MAX: u64 = 4;
/// One job can take hours, so another must be able to run beside it.
const COMPACTION_JOBS_MIN: u64 = 2;
const COMPACTION_JOBS_MAX: u64 = 8;
/// The kernel gives these threads a third and a ninth of the weight of a thread that serves reads.
const FLUSH_NICE_INCREMENT: i32 = 5;
const COMPACTION_NICE_INCREMENT: i32 = 10;
/// Each upload of a spilled object reads it into memory outside the write buffer.
const SPILLED_UPLOADS_MAX: u64 = 4;
/// A long merge of spilled runs must leave room for the short ones.
const SPILL_MERGES_MAX: usize = 4;
const READAHEAD_TASKS_MAX: usize = 16;
/// Enough to fill the background budget while most batches wait for their index nodes.
pub(crate) const VERIFICATION_BATCHES_MAX: usize = 16;
/// The index entries of a batch of short chains take about twice its size. They may use half of the prefetch buffer.
const BUFFER_BATCHES_PER_VERIFICATION: u64 = 4;
/// Losing one only repeats a verification.
const RUN_CHECKS_MAX: usize = 20_000;
const MANIFEST_DIRECTORY: &str = "manifests";

#[derive(Clone)]
pub struct Store {
    shared: Arc<StoreCore>,
}

pub(crate) struct StoreCore {
    pub options: StoreOptions,
    pub directory: PathBuf,
    pub runtime: Handle,
    pub cache: Arc<Cache>,
    pub value_budget: Arc<ValueBudget>,
    pub read_metrics: Arc<ReadMetrics>,
    /// `StoreOptions::write_buffer_size`, less its part of a memory deficit.
    write_buffer_bytes: AtomicU64,
    /// One for each byte of spilled objects that may be in memory for upload.
    pub spilled_upload_permits: Semaphore,
    pub memtable_usage: Usage,
    pub staged_memory_usage: Usage,
    pub spill: Spill,
    pub spill_merge_permits: Arc<Semaphore>,
    /// Separate limits, so that compaction neither delays flushes nor takes every core from reads.
    pub flush_workers: Workers,
    pub compaction_workers: Workers,
    /// Bounds the memory of concurrent compaction jobs, each of which buffers several objects.
    pub job_permits: Semaphore,
    /// One fewer than `job_permits`, so that a short job never waits for a long one.
    pub long_job_permits: Semaphore,
    pub readahead_permits: Arc<Semaphore>,
    /// One for each batch that a verification reads, and for each run whose batches it plans.
    pub verification_permits: Semaphore,
    /// Outlives the handles, because an idle branch closes between the calls of one cleanup.
    pub run_checks: quick_cache::sync::Cache<RunId, RunCheck>,
    /// The open branches, by `BranchCore::writer_id`.
    pub branches: Mutex<HashMap<u64, Weak<BranchCore>>>,
    /// The covered runs of which the disk cache lacks a part.
    pub incomplete_runs: Mutex<Vec<CurrentRun>>,
    /// The current runs of the tenants that are about to outgrow their shares of the disk cache.
    pub short_cache_runs: Mutex<HashSet<RunId>>,
    /// The local manifests that could not be replaced. A handle that started from one would be fenced.
    pub outdated_manifests: Mutex<HashSet<PathBuf>>,
}

impl Store {
    /// `directory` holds unnamed spill files, and the disk cache, which a restart reuses. Flushes,
    /// compaction and cleanup run on the current runtime, whoever starts them.
    pub fn new(
        objects: ObjectClient,
        directory: &Path,
        mut options: StoreOptions,
    ) -> io::Result<Self> {
        let epoch_bytes_min = &mut options.geometry.epoch_bytes_min;
        *epoch_bytes_min = options.memtable_size.as_u64().min(*epoch_bytes_min);
        std::fs::create_dir_all(directory)?;
        let thread_count = (std::thread::available_parallelism()?.get() / 2).max(2);
        let (geometry, is_inline) = (options.geometry, options.has_inline_workers);
        let write_bytes = options.write_buffer_size.as_u64();
        let compaction_bytes = options.compaction_buffer_size.as_u64();
        let object_bytes = u64::from(geometry.object_bytes);
        let job_count = (compaction_bytes / object_bytes / OBJECTS_PER_COMPACTION_JOB)
            .clamp(COMPACTION_JOBS_MIN, COMPACTION_JOBS_MAX);
        let create_workers = |name, nice, buffer_bytes: u64| {
            let count = buffer_bytes / geometry.batch_bytes / BUFFER_BATCHES_PER_THREAD;
            Workers::new(
                name,
                (count as usize).clamp(2, thread_count),
                nice,
                is_inline,
            )
        };
        let verification_count = options.prefetch_buffer_size.as_u64()
            / geometry.batch_bytes
            / BUFFER_BATCHES_PER_VERIFICATION;
        let verification_count = (verification_count as usize).clamp(2, VERIFICATION_BATCHES_MAX);
        // The inherited summary and the active memtable count too.
        let layer_count = geometry.history_runs_max + SUMMARY_COUNT_MAX + FROZEN_MEMTABLES_MAX + 2;
        metrics::gauge!("bunting_page_read_layers_per_branch_bound").set(layer_count as f64);
        metrics::gauge!("bunting_page_read_branches_bound").set(LINEAGE_BRANCHES_MAX as f64);
        metrics::gauge!("bunting_page_read_deltas_per_layer_bound")
            .set(geometry.chain_deltas_max as f64);
        let spill = Spill::new(
            directory.to_owned(),
            options.layer_spill_size.map(|it| it.as_u64()),
        );
        let cache = Arc::new(Cache::new(objects, directory, &options)?);
        let shared = Arc::new(StoreCore {
            directory: directory.to_owned(),
            runtime: Handle::current(),
            value_budget: Arc::new(ValueBudget::new(&options, cache.pool)),
            cache,
            options,
            read_metrics: Arc::default(),
            write_buffer_bytes: AtomicU64::new(write_bytes),
            spilled_upload_permits: Semaphore::new((SPILLED_UPLOADS_MAX * object_bytes) as usize),
            memtable_usage: Usage::new("bunting_page_memtable_bytes"),
            staged_memory_usage: Usage::new("bunting_page_staged_layer_bytes"),
            spill,
            spill_merge_permits: Arc::new(Semaphore::new(SPILL_MERGES_MAX)),
            flush_workers: create_workers("flush", FLUSH_NICE_INCREMENT, write_bytes),
            compaction_workers: create_workers(
                "compaction",
                COMPACTION_NICE_INCREMENT,
                compaction_bytes,
            ),
            job_permits: Semaphore::new(job_count as usize),
            long_job_permits: Semaphore::new(job_count as usize - 1),
            readahead_permits: Arc::new(Semaphore::new(READAHEAD_TASKS_MAX)),
            verification_permits: Semaphore::new(verification_count),
            run_checks: quick_cache::sync::Cache::new(RUN_CHECKS_MAX),
            branches: Mutex::default(),
            incomplete_runs: Mutex::default(),
            short_cache_runs: Mutex::default(),
            outdated_manifests: Mutex::default(),
        });
        Ok(Self { shared })
    }

    /// Returns at once, and loads the manifest in the background.
    ///
    /// A higher assignment generation fences the previous owner. A shard that has no manifest
    /// fences the shard that it was split from, if any, and continues from that shard's state.
    pub fn open_branch(&self, options: BranchOptions) -> Branch {
        Branch::open(self.shared.clone(), options)
    }

    /// Reads all of `run` from the object store, and checks it against its digest.
    pub async fn verify_named_run(
        &self,
        branch: BranchKey,
        run: &crate::NamedRun,
    ) -> crate::Result<()> {
        let reader = crate::run::RunReader {
            cache: self.shared.cache.clone(),
            branch,
            run: run.0.clone(),
            staged: None,
        };
        crate::compaction::verify_run(&self.shared, reader).await
    }

    /// Drops the runs that were stored at or after `since`, or without it all, as far as they lie above
    /// `horizon`, and all that follow them. Fences every handle of the branch. The log from `horizon`
    /// must be kept until a handle of a later assignment has taken over.
    pub async fn rewind_branch(
        &self,
        options: BranchOptions,
        horizon: crate::Checkpoint,
        since: Option<std::time::SystemTime>,
    ) -> crate::Result<crate::RewindOutcome> {
        crate::branch::rewind_branch(self.shared.clone(), options, horizon, since).await
    }

    /// Replaces a damaged or missing manifest with the copy on disk or in the backup, if that reaches `horizon`, and
    /// is this assignment's or later than `rewound_assignment`, which is `None` without a rewind.
    /// Returns whether it has. That fences every handle of the branch.
    pub async fn restore_manifest(
        &self,
        options: BranchOptions,
        horizon: types::Lsn,
        rewound_assignment: Option<u32>,
    ) -> crate::Result<bool> {
        crate::branch::restore_manifest(self.shared.clone(), options, horizon, rewound_assignment)
            .await
    }

    /// Adds the last source for the repair of damaged objects. Only the first call has an effect.
    pub fn set_backup_source(&self, source: crate::BackupSource) {
        let _ = self.shared.cache.backup.set(source);
    }

    /// Tells the store that a client will wait for the next reads of `tenant`, one after another.
    pub fn expect_restore(&self, tenant: TenantId) {
        self.shared.cache.duplication.start_restore(tenant);
    }

    /// Returns the bytes of each of `ranges` of `run` that the disk cache holds, without verifying them.
    pub async fn read_cached_ranges(
        &self,
        run: RunId,
        ranges: &[Range<u64>],
    ) -> Vec<Option<Bytes>> {
        let disk = &self.shared.cache.disk;
        disk.read_ranges(run.nonce, ranges, false).await
    }

    /// Takes `byte_count` off the configured size of the memory cache, and the rest off that of the
    /// write buffer. Replaces the previous deficit.
    pub fn set_memory_deficit(&self, mut byte_count: u64) {
        let mut reduce_size = |size: bytesize::ByteSize, factor_max: u64| {
            let removed_bytes = byte_count.min(size.as_u64() - size.as_u64() / factor_max);
            byte_count -= removed_bytes;
            size.as_u64() - removed_bytes
        };
        let options = &self.shared.options;
        let cache_bytes = reduce_size(options.memory_cache_size, CACHE_REDUCTION_FACTOR_MAX);
        let write_bytes = reduce_size(options.write_buffer_size, WRITE_BUFFER_REDUCTION_FACTOR_MAX);
        self.shared
            .write_buffer_bytes
            .store(write_bytes, Ordering::Relaxed);
        let table_bytes = self.shared.value_budget.get_memory_bytes();
        self.shared
            .cache
            .memory
            .set_capacity(cache_bytes, table_bytes);
    }

    /// Removes the items of tenants without an open branch from the memory cache, and the
    /// materialized values of closed branches. Blocks on the disk.
    pub fn evict_idle_tenants(&self) {
        let branches = self.shared.list_branches();
        let tenants = branches.iter().map(|branch| branch.key.tenant);
        self.shared.cache.memory.retain_tenants(&tenants.collect());
        self.shared.erase_values(|_| false);
    }

    /// Decides which runs the disk cache keeps whole, until the next call. Blocks on the disk.
    pub fn update_coverage(&self) -> CacheUsage {
        let (usage, disk) = (self.shared.update_coverage(), &self.shared.cache.disk);
        let current_bytes: u64 = usage.shards.iter().map(|shard| shard.current_bytes).sum();
        self.shared.spill.update_limit(
            disk.get_byte_count(),
            current_bytes.min(disk.get_byte_count()),
        );
        usage
    }

    /// Downloads a bounded part of each run that [`Self::update_coverage`] found incomplete.
    pub async fn warm_covered_runs(&self) -> WarmingOutcome {
        self.shared.warm_covered_runs().await
    }

    /// Returns the branches that are not open and have a run or a manifest on disk. Blocks on the disk.
    pub fn list_closed_cached_branches(&self) -> Vec<BranchKey> {
        let mut keys = HashSet::from_iter(self.shared.cache.disk.list_branches());
        for tenant in parse_entry_names(self.shared.directory.join(MANIFEST_DIRECTORY)) {
            let branches = parse_entry_names(self.shared.get_manifest_directory(tenant, None));
            keys.extend(branches.map(|branch| BranchKey { tenant, branch }));
        }
        for branch in self.shared.list_branches() {
            keys.remove(&branch.key);
        }
        Vec::from_iter(keys)
    }

    /// Erases a deleted branch from the disk cache, or with `None` a deleted tenant.
    pub async fn erase_cached_runs(&self, tenant: TenantId, branch: Option<BranchId>) {
        let is_deleted =
            move |key: BranchKey| key.tenant == tenant && branch.is_none_or(|id| id == key.branch);
        let (store, pool) = (self.shared.clone(), self.shared.cache.pool);
        let manifest_directory = self.shared.get_manifest_directory(tenant, branch);
        let erase = move || {
            store.cache.disk.remove_branches(is_deleted);
            store.erase_values(is_deleted);
            std::fs::remove_dir_all(manifest_directory)
        };
        let _ = pool.spawn_task(erase).await;
    }
}

/// Yields nothing if `directory` is absent or unreadable.
fn parse_entry_names<T: std::str::FromStr>(directory: PathBuf) -> impl Iterator<Item = T> {
    let entries = std::fs::read_dir(directory).into_iter().flatten();
    entries.filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
}

impl StoreCore {
    /// Returns where the local manifests of a branch are, or with `None` those of all the tenant's.
    pub fn get_manifest_directory(&self, tenant: TenantId, branch: Option<BranchId>) -> PathBuf {
        let mut directory = self
            .directory
            .join(MANIFEST_DIRECTORY)
            .join(tenant.to_string());
        directory.extend(branch.map(|branch| branch.to_string()));
        directory
    }

    /// Erases the materialized values of closed and of deleted branches. Blocks on the disk.
    fn erase_values(&self, is_deleted: impl Fn(BranchKey) -> bool) {
        for branch in self.list_branches() {
            if let Some(table) = branch.values.get()
                && (branch.is_closed() || is_deleted(branch.key))
            {
                table.erase_values();
            }
        }
    }

    pub fn list_branches(&self) -> Vec<Arc<BranchCore>> {
        self.branches
            .lock()
            .values()
            .filter_map(Weak::upgrade)
            .collect()
    }

    /// Memtables get three quarters of the write buffer, and staged runs the rest.
    pub fn get_memtable_budget(&self) -> u64 {
        self.write_buffer_bytes.load(Ordering::Relaxed) / 4 * 3
    }

    pub fn get_staged_memory_budget(&self) -> u64 {
        self.write_buffer_bytes.load(Ordering::Relaxed) / 4
    }
}

/// The bytes in use for one purpose.
#[derive(Clone)]
pub(crate) struct Usage(Arc<(AtomicU64, metrics::Gauge)>);

/// A share of a [`Usage`], which is returned on drop.
pub(crate) struct Reservation {
    usage: Usage,
    byte_count: u64,
}

impl Usage {
    pub fn new(metric_name: &'static str) -> Self {
        Self(Arc::new((AtomicU64::new(0), metrics::gauge!(metric_name))))
    }

    pub fn get_byte_count(&self) -> u64 {
        self.0.0.load(Ordering::Relaxed)
    }

    pub fn create_reservation(&self) -> Reservation {
        Reservation {
            usage: self.clone(),
            byte_count: 0,
        }
    }
}

impl Reservation {
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn set_byte_count(&mut self, byte_count: u64) {
        let difference = byte_count.wrapping_sub(self.byte_count);
        self.byte_count = byte_count;
        let (total, gauge) = &*self.usage.0;
        total.fetch_add(difference, Ordering::Relaxed);
        gauge.increment(difference as i64 as f64);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set_byte_count(0);
    }
}
