//! One shard of one branch: its handle and its mutable state.
//!
//! Versions move from the active memtable to a frozen one, then to a staged run, then to a run in
//! the manifest. Each move happens under one lock, so a view sees every version exactly once.
//! Tasks exist only while there is work.

mod activity;
mod base_summary;
mod changed_keys;
mod cleanup;
mod compact;
mod flush;
mod ingest;
mod local_manifest;
mod local_values;
mod orphans;
mod past_values;
mod publish;
mod read;
mod rebuild;
mod rewind;
mod run_upload;
mod scrub;
mod spill_merge;
mod standby;
mod verify;

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, OnceCell};
use tokio::time::Instant;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::TaskTracker;
use types::{BranchKey, Lsn, ShardId};

use crate::chain::LsnRange;
use crate::compaction::plan::Claims;
use crate::manifest::{Manifest, sum_bytes};
use crate::memtable::Memtable;
use crate::readahead::ReadaheadDetector;
use crate::run::{Generation, Run, RunId, RunReader, StagedObjects};
use crate::store::StoreCore;
use crate::value_table::ValueTable;
use crate::view::View;
use crate::{Checkpoint, Error, Geometry, Materializer, Result};

pub(crate) use ingest::FROZEN_MEMTABLES_MAX;
pub use read::MissPolicy;
pub use rebuild::Rebuild;
pub use rewind::RewindOutcome;
pub(crate) use rewind::rewind_branch;
pub use scrub::ScrubCursor;
pub(crate) use scrub::restore_manifest;
pub use standby::JoinOutcome;
pub(crate) use verify::RunCheck;
pub use verify::VerifyReport;

const RETRY_DELAY: Duration = Duration::from_millis(200);

pub struct BranchOptions {
    pub key: BranchKey,
    pub shard: ShardId,
    /// The branch point. Reads at or below it go to `parent`, or else to the template.
    pub start_lsn: Lsn,
    pub parent: Option<Branch>,
    pub assignment_generation: u32,
    /// The handle writes nothing to the object store. See [`Branch::follow_manifest`].
    pub is_standby: bool,
    pub materializer: Arc<dyn Materializer>,
}

/// A handle to one shard of a branch. Dropping the last clone closes it without a flush.
#[derive(Clone)]
pub struct Branch {
    core: Arc<BranchCore>,
    _close_on_drop: Arc<DropGuard>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BranchStatistics {
    /// The memtables and runs of this branch that a read at the ingested LSN may consult.
    pub layer_count: usize,
    /// The stored size of the history runs of all epochs.
    pub history_bytes: u64,
    /// The stored size of the current epoch's summaries.
    pub summary_bytes: u64,
}

pub(crate) struct BranchCore {
    pub store: Arc<StoreCore>,
    pub materializer: Arc<dyn Materializer>,
    pub key: BranchKey,
    shard: ShardId,
    start_lsn: Lsn,
    parent: Option<Branch>,
    assignment_generation: u32,
    is_standby: bool,
    pub writer_id: u64,
    /// The manifest of a branch that rebuilds a run exists only in memory.
    is_temporary: bool,
    /// Set when the manifest has been loaded.
    generation: OnceCell<Generation>,
    state: Mutex<State>,
    /// Signals every change of `state`.
    changed: Notify,
    /// Serializes appends and freezes. Taken before `state`.
    append_lock: Mutex<()>,
    /// The stored manifest's ETag. The lock serializes manifest writes.
    stored_version: tokio::sync::Mutex<Option<object_client::Version>>,
    /// Serializes changes to sealed epochs and segments.
    sealed_lock: tokio::sync::Mutex<()>,
    /// Shared by garbage collections and resumed expiries, and held exclusively by a [`Rebuild`].
    horizon_lock: Arc<tokio::sync::RwLock<()>>,
    verifications: verify::Verifications,
    /// Exists from the first read that is worth storing.
    pub values: OnceLock<Arc<ValueTable>>,
    /// The view of the last read on a caller's thread, and its LSN.
    shared_view: RwLock<Option<(Lsn, Arc<View>)>>,
    readahead: Mutex<ReadaheadDetector>,
    activity: Mutex<Option<Box<activity::Activity>>>,
    cancellation: CancellationToken,
    tasks: TaskTracker,
}

struct State {
    manifest: Arc<Manifest>,
    /// Earlier manifests that reads or jobs may still use.
    superseded: Vec<Weak<Manifest>>,
    ingested: Checkpoint,
    /// The floor of the active memtable.
    active_floor: Lsn,
    active: Option<Arc<Memtable>>,
    /// For the next memtable, if the last one became full.
    expected_key_count: usize,
    /// Oldest first.
    frozen: VecDeque<FrozenMemtable>,
    staged: VecDeque<StagedRun>,
    is_imaging: bool,
    is_encoding: bool,
    /// When the running upload started.
    upload_start: Option<Instant>,
    claims: Claims,
    running_job_count: usize,
    /// The errors of the jobs that wait to be retried.
    job_errors: VecDeque<Error>,
    /// Why the oldest frozen memtable could not be encoded. A copy reads runs, which may be damaged.
    flush_error: Option<Error>,
    is_inheriting: bool,
    last_orphan_sweep: Option<Instant>,
    is_fenced: bool,
    has_missed_flush: bool,
    /// Whether an earlier owner replaced the manifest between this handle's load and its takeover.
    has_missed_manifest: bool,
}

#[derive(Clone)]
struct FrozenMemtable {
    /// `None` if only the LSN advanced.
    memtable: Option<Arc<Memtable>>,
    floor: Lsn,
    end: Checkpoint,
}

#[derive(Clone)]
struct StagedRun {
    run: Option<(Arc<Run>, Arc<StagedObjects>)>,
    end: Checkpoint,
    /// How often its versions were merged while they waited for their upload.
    merge_count: u8,
    is_merging: bool,
}

impl FrozenMemtable {
    fn get_lsns(&self) -> LsnRange {
        LsnRange::new(self.floor, self.end.lsn)
    }
}

impl State {
    fn new(start: Checkpoint) -> Self {
        Self {
            manifest: Arc::new(Manifest::new(start.clone())),
            superseded: Vec::new(),
            active_floor: start.lsn,
            ingested: start,
            active: None,
            expected_key_count: 0,
            frozen: VecDeque::new(),
            staged: VecDeque::new(),
            is_imaging: false,
            is_encoding: false,
            upload_start: None,
            claims: Claims::default(),
            running_job_count: 0,
            job_errors: VecDeque::new(),
            flush_error: None,
            is_inheriting: false,
            last_orphan_sweep: None,
            is_fenced: false,
            has_missed_flush: false,
            has_missed_manifest: false,
        }
    }
}

impl Branch {
    pub(crate) fn open(store: Arc<StoreCore>, options: BranchOptions) -> Self {
        let branch = Self::create(store, options, None);
        let core = branch.core.clone();
        // A failure is retried, and reported, by the first call that needs the manifest.
        branch
            .core
            .spawn_task(async move { _ = core.load_manifest_once().await });
        branch
    }

    /// With `temporary`, the branch starts there, with that generation and no stored manifest.
    fn create(
        store: Arc<StoreCore>,
        options: BranchOptions,
        temporary: Option<(Checkpoint, Generation)>,
    ) -> Self {
        let (start, generation) = temporary.unzip();
        let start = start.unwrap_or(Checkpoint {
            lsn: options.start_lsn,
            state: None,
        });
        let core = Arc::new(BranchCore {
            store,
            materializer: options.materializer,
            key: options.key,
            shard: options.shard,
            start_lsn: options.start_lsn,
            parent: options.parent,
            assignment_generation: options.assignment_generation,
            is_standby: options.is_standby,
            writer_id: rand::random(),
            is_temporary: generation.is_some(),
            generation: OnceCell::new_with(generation),
            state: Mutex::new(State::new(start)),
            changed: Notify::new(),
            append_lock: Mutex::default(),
            stored_version: tokio::sync::Mutex::default(),
            sealed_lock: tokio::sync::Mutex::default(),
            horizon_lock: Arc::default(),
            verifications: Default::default(),
            values: OnceLock::new(),
            shared_view: RwLock::default(),
            readahead: Mutex::default(),
            activity: Mutex::default(),
            cancellation: CancellationToken::new(),
            tasks: TaskTracker::new(),
        });
        core.store
            .branches
            .lock()
            .insert(core.writer_id, Arc::downgrade(&core));
        Self {
            _close_on_drop: Arc::new(core.cancellation.clone().drop_guard()),
            core,
        }
    }

    /// Waits for the manifest, and returns where ingest resumes.
    pub async fn get_checkpoint(&self) -> Result<Checkpoint> {
        self.core.load_manifest_once().await?;
        self.core.check_open()?;
        Ok(self.core.state.lock().ingested.clone())
    }

    /// Returns the start LSN until the manifest is loaded.
    pub fn get_ingested_lsn(&self) -> Lsn {
        self.core.state.lock().ingested.lsn
    }

    /// Returns the LSN up to which published runs hold every version, or the start LSN until the
    /// manifest is loaded.
    pub fn get_durable_lsn(&self) -> Lsn {
        self.core.get_manifest().durable.lsn
    }

    /// Returns the horizon of the last garbage collection.
    pub fn get_horizon(&self) -> Lsn {
        self.core.get_manifest().horizon
    }

    pub fn get_statistics(&self) -> BranchStatistics {
        let state = self.core.state.lock();
        let (manifest, current) = (&state.manifest, &state.manifest.current);
        let epochs = manifest.sealed.iter().chain([current]);
        let segment_bytes: u64 = manifest.segments.iter().map(|it| it.history_bytes).sum();
        let unpublished_count = state.active.iter().len() + state.frozen.len() + state.staged.len();
        BranchStatistics {
            layer_count: unpublished_count + current.iter_runs().chain(&manifest.inherited).count(),
            history_bytes: segment_bytes + sum_bytes(epochs.flat_map(|epoch| &epoch.history)),
            summary_bytes: sum_bytes(&current.summaries),
        }
    }

    pub async fn wait_for_ingest(&self, lsn: Lsn) -> Result<()> {
        if lsn > self.core.start_lsn {
            self.core.load_manifest_once().await?;
        }
        self.core
            .wait_until(|state| state.ingested.lsn >= lsn)
            .await
    }

    /// Returns whether the handle was fenced by a flush of an earlier owner, so that a new one can
    /// take over.
    pub fn has_missed_flush(&self) -> bool {
        self.core.state.lock().has_missed_flush
    }

    /// Stops all background work without a flush. Reads, a child's included, keep working.
    pub async fn close(&self) {
        self.core.cancellation.cancel();
        self.core.tasks.close();
        self.core.tasks.wait().await;
    }
}

impl BranchCore {
    pub fn get_geometry(&self) -> &Geometry {
        &self.store.options.geometry
    }

    pub fn get_manifest(&self) -> Arc<Manifest> {
        self.state.lock().manifest.clone()
    }

    fn create_reader(&self, run: &Arc<Run>) -> RunReader {
        RunReader {
            cache: self.store.cache.clone(),
            branch: self.key,
            run: run.clone(),
            staged: None,
        }
    }

    fn generate_run_id(&self) -> RunId {
        RunId {
            shard: self.shard,
            generation: *self.generation.get().expect("the manifest must be loaded"),
            nonce: rand::random(),
        }
    }

    pub fn is_closed(&self) -> bool {
        self.cancellation.is_cancelled()
    }

    fn check_open(&self) -> Result<()> {
        if self.is_closed() {
            Err(self.get_close_reason())
        } else {
            Ok(())
        }
    }

    fn get_close_reason(&self) -> Error {
        if self.state.lock().is_fenced {
            Error::Fenced { branch: self.key }
        } else {
            Error::Closed { branch: self.key }
        }
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let result = update(&mut self.state.lock());
        self.changed.notify_waiters();
        result
    }

    /// Fails if the branch is closed before `condition` holds.
    async fn wait_until(&self, mut condition: impl FnMut(&State) -> bool) -> Result<()> {
        loop {
            let changed = pin!(self.changed.notified());
            if condition(&self.state.lock()) {
                return Ok(());
            }
            if self
                .cancellation
                .run_until_cancelled(changed)
                .await
                .is_none()
            {
                return Err(self.get_close_reason());
            }
        }
    }

    /// Runs `task` until it ends or the branch is closed. A panic closes the branch, so that
    /// nothing waits for work that will not happen.
    fn spawn_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> tokio::task::JoinHandle<Option<T>> {
        let (cancellation, task) = (self.cancellation.clone(), Box::pin(task));
        let task = async move {
            let close_on_panic = cancellation.clone().drop_guard();
            let result = cancellation.run_until_cancelled(task).await;
            close_on_panic.disarm();
            result
        };
        self.tasks.spawn_on(task, &self.store.runtime)
    }

    /// Runs `task` to its end even if the caller is cancelled, because a manifest write must not
    /// be abandoned while its outcome is unknown.
    async fn run_detached<T: Send + 'static>(
        &self,
        task: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.spawn_task(task)
            .await?
            .unwrap_or_else(|| Err(self.get_close_reason()))
    }
}

impl Drop for BranchCore {
    fn drop(&mut self) {
        self.store.branches.lock().remove(&self.writer_id);
        if let Some(table) = self.values.take() {
            // Closing a large file blocks on the disk.
            self.store.value_budget.spawn_task(move || drop(table));
        }
        // A recursive drop of a long lineage would overflow the stack.
        let mut parent = self.parent.take();
        while let Some(mut core) = parent.and_then(|branch| Arc::into_inner(branch.core)) {
            parent = core.parent.take();
        }
    }
}
