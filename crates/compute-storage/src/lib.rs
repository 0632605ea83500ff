//! The compute host's side of the page path: it prepares a data directory, serves the compute's
//! block-cache misses, evicts, and carries what WAL omits across a clean stop.
//!
//! It connects `page-reader`, `written-pages` and `saved-state`, none of which knows a running compute.
//! All work runs on a runtime of its own, so that page traffic never delays a commit.

mod accounting;
mod barrier;
mod boot;
mod channels;
mod compute;
mod disk_space;
mod eviction;
mod fetch;
mod follower;
mod misses;
mod pins;
mod saving;
mod spill;
mod warmup;
mod working_set;

pub use block_cache::Follower;
pub use boot::ComputeRole;
pub use saved_state::{Terms, branch_files};
pub use working_set::PreloadMode;

use bytes::Bytes;
use bytesize::ByteSize;
use compute::ComputeFiles;
use object_client::ObjectClient;
use page_reader::LsnSource;
use pg_boot::Owner;
use rpc::compute::ComputeWorkingSet;
use saved_state::{ConversionSource, SavedStore, StagedUploads};
use std::{
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    sync::Arc,
};
use tokio::{
    runtime::{Handle, Runtime},
    sync::Semaphore,
};
use tokio_util::task::AbortOnDropHandle;
use types::{BranchKey, ComputeSpec, Lsn, MajorVersion, NodeAddress};

/// Returns the preload library for `version`.
pub fn get_shim_library(version: MajorVersion) -> &'static [u8] {
    match version {
        MajorVersion::V15 => include_bytes!(concat!(env!("OUT_DIR"), "/libpg_shim.so")),
        MajorVersion::V18 => include_bytes!(concat!(env!("OUT_DIR"), "/libpg_shim_18.so")),
    }
}

/// Settings on which the page path depends.
pub const POSTGRES_SETTINGS: &[(&str, &str)] = &[
    // At `minimal`, new relations would bypass WAL.
    ("wal_level", "replica"),
    ("full_page_writes", "off"),
    // Ingest stores neither hint bits nor commit timestamps.
    ("wal_log_hints", "off"),
    ("track_commit_timestamp", "off"),
    ("wal_init_zero", "off"),
    ("wal_recycle", "off"),
    ("restart_after_crash", "off"),
    ("effective_io_concurrency", "128"),
    ("maintenance_io_concurrency", "128"),
    ("checkpoint_flush_after", "0"),
    ("bgwriter_flush_after", "0"),
];

const WORKER_THREAD_COUNT_MAX: usize = 8;

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct StorageOptions {
    /// Disk space for one compute's cached and written pages, unless its tenant sets another
    /// [default: a share of the disk's free space, and at least 8 GiB]
    #[arg(long, env = "BUNTING_DISK_BUDGET")]
    pub disk_budget: Option<ByteSize>,

    /// Disk space for one compute's temporary files, in addition to its disk budget
    #[arg(long, env = "BUNTING_TEMPORARY_FILE_BUDGET", default_value = "32GiB")]
    pub temporary_file_budget: ByteSize,

    /// Disk space for the pages that one compute evicts and no page node has, as of temporary and
    /// unlogged tables. Further pages go to the object store
    #[arg(long, env = "BUNTING_SPILL_BUDGET", default_value = "32GiB")]
    pub spill_budget: ByteSize,

    /// While less disk space than this is available, no compute's files grow
    #[arg(long, env = "BUNTING_DISK_RESERVE", default_value = "1GiB")]
    pub disk_reserve: ByteSize,

    /// The most connections to page nodes that carry only one busy compute's misses, of which one
    /// compute may have a quarter. Other misses share this host's connections, which is slower
    #[arg(long, env = "BUNTING_PAGE_CHANNELS", default_value_t = 4096)]
    pub page_channels: u16,

    /// Evict every page as soon as that is safe, and prefetch at every read. This only slows a compute
    /// down: it is for tests of the page service, prefetch and the eviction rule (journal/eviction.md)
    #[arg(long, env = "BUNTING_CONTINUOUS_EVICTION")]
    pub continuous_eviction: bool,
}

/// What all computes of one host share. Cheap to clone.
#[derive(Clone)]
pub struct StorageHost {
    shared: Arc<HostState>,
}

struct HostState {
    options: StorageOptions,
    client: rpc::Client,
    clients: page_reader::Clients,
    channel_permits: Arc<Semaphore>,
    relay_count_max: usize,
    objects: ObjectClient,
    conversion_source: ConversionSource,
    cache_directory: PathBuf,
    saved_store: SavedStore,
    staged_uploads: Arc<StagedUploads>,
    preloads: working_set::Preloads,
    disk: disk_space::DiskStatus,
    /// The most slots of a cache without a fixed budget.
    slot_count_max: u64,
    handle: Handle,
    runtime: Option<Runtime>,
}

impl Drop for HostState {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}

pub struct Prepared {
    pub storage: ComputeStorage,
    /// The payload of the term's first frame, which starts at the log's end.
    pub checkpoint_wal: Bytes,
    /// Descriptors for PostgreSQL to inherit, each with the variable that must hold its number.
    pub descriptors: Vec<(&'static str, OwnedFd)>,
    /// Whether the branch has unlogged relations that must be logged before a client is served.
    pub needs_conversion: bool,
    pub has_slots: bool,
    /// Whether the log's last record is the checkpoint of a clean stop or of a start.
    pub ends_with_checkpoint: bool,
}

impl StorageHost {
    /// Uses the subdirectory `cache` of `host_directory`, all of which can be lost.
    pub fn new(
        options: StorageOptions,
        client: rpc::Client,
        objects: ObjectClient,
        nodes: node::NodeDirectory,
        format: types::ClusterFormat,
        name: String,
        host_directory: &Path,
    ) -> anyhow::Result<Self> {
        options
            .disk_budget
            .map_or(Ok(()), disk_space::check_disk_budget)?;
        let cache_directory = host_directory.join("cache");
        let core_count = std::thread::available_parallelism()?.get();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(core_count.min(WORKER_THREAD_COUNT_MAX))
            .thread_name("compute-storage")
            .enable_all()
            .build()?;
        let runtime_guard = runtime.enter();
        let disk = disk_space::DiskStatus::default();
        let saved_store = SavedStore::open(cache_directory.join("saved"), objects.clone())?;
        tasks::spawn_critical_loop(
            "saved state expiry",
            saved_store.clone().expire_local_copies(),
        );
        let staged_uploads = Arc::new(StagedUploads::find_states(host_directory)?);
        tasks::spawn_critical_task(
            "the upload of staged states",
            (staged_uploads.clone()).upload_states(saved_store.clone()),
        );
        tasks::spawn_critical_loop("memory release", node::release_freed_memory());
        let (directory, reserve_bytes) = (cache_directory.clone(), options.disk_reserve.as_u64());
        tasks::spawn_critical_loop(
            "the disk monitor",
            disk_space::monitor_disk(directory, reserve_bytes, disk.clone()),
        );
        drop(runtime_guard);
        let shared = Arc::new(HostState {
            channel_permits: Arc::new(Semaphore::new(options.page_channels.into())),
            relay_count_max: channels::get_relay_count_max(core_count),
            options,
            clients: page_reader::Clients::new(&client),
            conversion_source: ConversionSource {
                store: saved_store.clone(),
                client: client.clone(),
                nodes,
                format,
                host_name: name,
            },
            client,
            objects,
            cache_directory,
            saved_store,
            staged_uploads,
            preloads: Default::default(),
            disk,
            slot_count_max: node::read_memory_limit()? / disk_space::MEMORY_BYTES_PER_SLOT,
            handle: runtime.handle().clone(),
            runtime: Some(runtime),
        });
        Ok(Self { shared })
    }

    /// Cancels the uploads of the purged branches, and removes their saved state from this host.
    pub fn purge_branches(&self, is_purged: impl Fn(BranchKey) -> bool) -> std::io::Result<()> {
        self.shared.staged_uploads.purge_branches(&is_purged)?;
        self.shared.saved_store.purge_branches(is_purged)
    }

    /// Returns whether this host's disk has unlogged rows of a selected branch that an earlier release
    /// staged, and that the object store lacks.
    pub fn has_staged_state(&self, is_selected: impl Fn(BranchKey) -> bool) -> bool {
        self.shared.staged_uploads.is_pending(is_selected)
    }

    /// Follows the commit of the conversion in `term`.
    pub async fn finish_conversion(&self, branch: BranchKey, term: types::Term) {
        self.shared
            .conversion_source
            .delete_markers(branch, term)
            .await
    }

    /// Keeps another host's encoded saved state for the branch's next start.
    pub fn store_state_copy(&self, branch: BranchKey, state: &[u8]) -> std::io::Result<()> {
        self.shared.saved_store.write_local_copy(branch, state)
    }

    /// Reads the pages of another host's compute, for the branch's next start on this host.
    pub async fn preload_branch(
        &self,
        spec: ComputeSpec,
        source: ComputeWorkingSet,
        mode: PreloadMode,
    ) -> anyhow::Result<()> {
        let preload = working_set::preload_branch(self.shared.clone(), spec, source, mode);
        AbortOnDropHandle::new(self.shared.handle.spawn(preload)).await?
    }

    /// Returns a reader of the pages at `lsn`, which does not follow a shard to another node.
    pub fn create_fixed_reader(&self, spec: &ComputeSpec, lsn: Lsn) -> page_reader::PageReader {
        let (clients, policy) = (self.shared.clients.clone(), page_reader::ReadPolicy::Fixed);
        page_reader::PageReader::new(clients, spec.clone(), policy, lsn)
    }

    /// Fills the empty `data_directory` for a start at `end_lsn`, which is the end of a writer's log.
    /// After an error, retry with a newer spec and an empty directory.
    pub async fn prepare_compute(
        &self,
        spec: &ComputeSpec,
        role: ComputeRole,
        end_lsn: Lsn,
        data_directory: &Path,
        owner: Option<Owner>,
    ) -> anyhow::Result<Prepared> {
        let request = boot::BootRequest {
            role,
            host: self.shared.clone(),
            spec: spec.clone(),
            end_lsn,
            data_directory: data_directory.to_owned(),
            owner,
        };
        AbortOnDropHandle::new(self.shared.handle.spawn(request.prepare_compute())).await?
    }
}

/// Serves one compute until it is dropped.
pub struct ComputeStorage {
    compute: Arc<ComputeFiles>,
}

impl ComputeStorage {
    /// Ignores a spec that is older than the current one.
    pub fn update_spec(&self, spec: &ComputeSpec) {
        self.compute.pages.update_spec(spec);
    }

    /// Supplies the committed position of this term, for reads that fall below the horizon.
    pub fn track_committed_lsn(&self, source: LsnSource) {
        self.compute.pages.position.track_committed_lsn(source);
    }

    /// Returns how many bytes the slowest shard was behind `lsn` at its last report, or 0 while one
    /// does not answer, so that commits go on. A large lag causes a refresh within 100 ms.
    pub fn get_ingest_lag(&self, lsn: Lsn) -> u64 {
        self.compute.pages.get_ingest_lag(lsn)
    }

    /// Spaces large prefetches evenly at `bytes_per_second`. `None` sends them at once.
    pub fn set_readahead_rate(&self, bytes_per_second: Option<u64>) {
        self.compute.pages.pacer.lock().set_rate(bytes_per_second);
    }

    /// Returns when a page node keeps failing, so that the caller asks for a newer spec.
    pub async fn wait_for_page_failure(&self) {
        self.compute.pages.wait_for_failure().await;
    }

    /// Returns `None` if the compute uses too few blocks to gain from a preload.
    pub async fn get_working_set(&self) -> Option<ComputeWorkingSet> {
        let list = working_set::collect_working_set(self.compute.clone()).await?;
        let ended_transactions = self
            .compute
            .pages
            .position
            .ended_transactions
            .lock()
            .clone();
        Some(ComputeWorkingSet {
            list: list.encode(),
            lsn: self.compute.pages.position.get_committed_lsn()?,
            ended_transactions,
        })
    }

    /// Makes `save_state` send a copy to `host`.
    pub fn set_next_host(&self, host: Option<NodeAddress>) {
        *self.compute.next_host.lock() = host;
    }

    /// Saves what WAL omits. PostgreSQL must have exited, with its shutdown checkpoint committed.
    pub async fn save_state(&self) -> anyhow::Result<()> {
        let save = saving::save_state(self.compute.clone());
        AbortOnDropHandle::new(self.compute.host.handle.spawn(save)).await?
    }
}

impl Drop for ComputeStorage {
    fn drop(&mut self) {
        self.compute.clone().stop_and_release();
    }
}
