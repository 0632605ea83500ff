//! Prepares a compute's data directory and block cache.

use crate::{
    ComputeStorage, HostState, Prepared,
    compute::ComputeFiles,
    fetch::create_fetch_permits,
    saving::restore_state,
    warmup,
    working_set::{maintain_working_set, may_load_pages},
};
use anyhow::Context;
use block_cache::{
    BlockCache, CacheFiles, FileName, MEMORY_VARIABLE, RELAY_WAKEUP_VARIABLES, ReplacementPolicy,
    SOCKET_VARIABLE,
};
use futures::future::OptionFuture;
use page_reader::{PageReader, ReadPolicy};
use pg_boot::{BootCheckpoint, DataDirectory, Owner, ends_with_checkpoint};
use saved_state::{SavedState, Terms};
use std::{collections::HashMap, os::fd::OwnedFd, path::PathBuf, sync::Arc};
use tokio::{net::UnixDatagram, sync::Semaphore};
use types::boot::BootState;
use types::{BlockRange, ComputeSpec, Lsn, Timestamp, UnloggedTables};
use written_pages::{Overlay, PageObjects, SpillFile};

impl HostState {
    /// The files have no names, so the kernel frees them even if this process is killed.
    pub fn create_cache_files(&self) -> anyhow::Result<CacheFiles> {
        CacheFiles::open(|_| tempfile::tempfile_in(&self.cache_directory))
            .context("cannot create the cache files")
    }
}

#[derive(Clone, Copy)]
pub enum ComputeRole {
    /// Writes the branch's log.
    Writer(Terms),
    /// Its WAL is discarded. It keeps every page that it writes, and leaves the branch's saved state and
    /// working set alone.
    Snapshot,
    /// Replays the branch's log, and otherwise is like a snapshot.
    Replica,
}

pub struct BootRequest {
    pub host: Arc<HostState>,
    pub spec: ComputeSpec,
    pub end_lsn: Lsn,
    pub data_directory: PathBuf,
    pub owner: Option<Owner>,
    pub role: ComputeRole,
}

type Descriptors = Vec<(&'static str, OwnedFd)>;

impl BootRequest {
    pub async fn prepare_compute(self) -> anyhow::Result<Prepared> {
        let directory = DataDirectory {
            path: &self.data_directory,
            owner: self.owner,
        };
        let policy = match self.role {
            ComputeRole::Writer(_) => ReadPolicy::Writer,
            ComputeRole::Snapshot => ReadPolicy::Fixed,
            ComputeRole::Replica => ReadPolicy::Follower,
        };
        let is_writer = policy == ReadPolicy::Writer;
        let pages = PageReader::new(
            self.host.clients.clone(),
            self.spec.clone(),
            policy,
            self.end_lsn,
        );
        let create_skeleton = async { tokio::task::block_in_place(|| directory.create_skeleton()) };
        let (state, created) =
            tokio::join!(biased; pages.get_boot_state(self.end_lsn), create_skeleton);
        created?;
        let state = state.context("cannot get the boot state")?;
        let mut checkpoint = match self.role {
            ComputeRole::Replica => {
                crate::follower::build_boot_prefix(&pages, &state, self.end_lsn).await?
            }
            _ => BootCheckpoint::build(&state, self.end_lsn, Timestamp::now())?,
        };
        let slots =
            is_writer.then(|| pg_boot::BootSlots::build(&state, &self.spec, &mut checkpoint));
        let slots = slots.transpose()?.unwrap_or_default();
        let unlogged_relations = pg_boot::list_unlogged_relations(&state);
        let needs_conversion = is_writer
            && !unlogged_relations.is_empty()
            && self.spec.settings.unlogged_tables == UnloggedTables::Logged;
        let mut saved = self
            .load_saved_state(&pages, &state, needs_conversion)
            .await?;
        if let Some(saved) = &mut saved {
            saved.retain_relations(|relation| {
                needs_conversion || !unlogged_relations.contains(&relation)
            });
            saved.remove_index_pages(|relation| unlogged_relations.contains(&relation));
        }

        let counters = checkpoint.control_file.get_checkpoint();
        pages.position.ended_transactions.lock().limit_full_xid = counters.next_full_xid;
        let mut files = split_into_segments(pg_boot::list_file_extents(&state, &counters));
        files.extend(saved.iter().flat_map(SavedState::iter_file_sizes));
        let preload = is_writer.then(|| self.host.preloads.take_preload(pages.key));
        let (cache_files, preloaded) = preload.flatten().unzip();
        let cache_files = cache_files.map_or_else(|| self.host.create_cache_files(), Ok)?;
        let (compute, descriptors) = self.create_compute(pages, &files, cache_files)?;
        let reservations = preloaded.map(|pages| pages.reserve_slots(&compute, self.end_lsn));
        let reservations = OptionFuture::from(reservations).await;
        let storage = ComputeStorage { compute };
        if let Some(saved) = saved {
            checkpoint.control_file.set_unlogged_lsn(saved.unlogged_lsn);
            restore_state(saved, &storage.compute, &directory).await?;
        }
        if policy == ReadPolicy::Follower {
            storage.compute.start_following();
        }
        storage.compute.start_tasks();
        warmup::prefetch_startup_blocks(&storage.compute, &state, &counters).await;
        let branch = &self.spec.branch;
        let is_new_copy = self.end_lsn == branch.log.start.lsn && !branch.ancestors.is_empty();
        if reservations.is_some() || is_new_copy || !is_writer {
            warmup::prefetch_session_catalogs(&storage.compute, &state).await;
        }
        if is_writer && may_load_pages(&self.spec) {
            storage.compute.spawn_task(|compute| {
                maintain_working_set(compute, reservations, self.spec.is_promotion_pending)
            });
        }
        tokio::task::block_in_place(|| {
            directory.write_databases(checkpoint.control_file.get_version(), &state.databases)?;
            slots.write_files(&directory, checkpoint.control_file.get_version())?;
            directory.write_checkpoint(&checkpoint)
        })?;
        Ok(Prepared {
            storage,
            checkpoint_wal: [&slots.wal, &checkpoint.wal[..]].concat().into(),
            descriptors,
            needs_conversion,
            has_slots: !slots.is_empty(),
            ends_with_checkpoint: ends_with_checkpoint(&state)?,
        })
    }

    /// State exists only where this branch's own log ends with the checkpoint of a clean stop.
    async fn load_saved_state(
        &self,
        pages: &PageReader,
        state: &BootState,
        needs_conversion: bool,
    ) -> anyhow::Result<Option<SavedState>> {
        let (host, log) = (&self.host, &self.spec.branch.log);
        let terms = match self.role {
            ComputeRole::Writer(terms) if self.end_lsn != log.start.lsn => terms,
            _ => return Ok(None),
        };
        if needs_conversion {
            return host
                .conversion_source
                .load_convertible_state(pages, log, state, terms)
                .await;
        }
        if !ends_with_checkpoint(state)? {
            host.saved_store.discard_objects(log.key, self.end_lsn);
            return Ok(None);
        }
        // The local copy of such a state refers to page objects that are not uploaded.
        if host.staged_uploads.is_pending(|branch| branch == log.key) {
            return Ok(None);
        }
        Ok(host
            .saved_store
            .load_state(log.key, state.last_record_lsn)
            .await)
    }

    fn create_overlay(&self, cache: Arc<BlockCache>) -> Overlay {
        let (host, branch) = (&self.host, self.spec.branch.log.key);
        let file = SpillFile::new(
            host.cache_directory.clone(),
            host.options.spill_budget.as_u64(),
            host.disk.is_low.subscribe(),
        );
        Overlay::new(
            PageObjects::new(branch, self.end_lsn, host.objects.clone()),
            file,
            cache,
        )
    }

    fn create_compute(
        &self,
        pages: PageReader,
        files: &HashMap<FileName, u32>,
        cache_files: CacheFiles,
    ) -> anyhow::Result<(Arc<ComputeFiles>, Descriptors)> {
        let options = &self.host.options;
        let geometry = self.host.choose_geometry(&self.spec, files);
        let slot_count_min = self.host.count_slots(&self.spec);
        let (cache, memory) = BlockCache::create(geometry, cache_files)?;
        cache.set_settled_lsn(self.end_lsn);
        cache.set_prefetch_forced(options.continuous_eviction);
        cache.allow_growth(slot_count_min, options.temporary_file_budget.as_u64());
        for (name, block_count) in files {
            let file = cache.add_file(*name, *block_count).ok().flatten();
            file.with_context(|| format!("{} files exceed the file table", files.len()))?;
        }
        let (host_socket, postgres_socket) = block_cache::create_socket_pair()?;
        rustix::io::ioctl_fionbio(&host_socket, true)?;
        let cache = Arc::new(cache);
        let compute = ComputeFiles {
            host: self.host.clone(),
            data_directory: self.data_directory.clone(),
            cache: cache.clone(),
            slot_count_min,
            socket: UnixDatagram::from_std(host_socket.into())?,
            overlay: self.create_overlay(cache),
            pages,
            barriers: Default::default(),
            replacement: ReplacementPolicy::new(options.continuous_eviction).into(),
            miss_count: 0.into(),
            miss_credits: Semaphore::new(0),
            fetch_notice: Default::default(),
            miss_notice: Default::default(),
            channel_notice: Default::default(),
            channel_permits: crate::channels::create_permits(options.page_channels),
            direct_route: Default::default(),
            relay_wakeups: crate::channels::create_wakeups()?,
            reclaim_request: Default::default(),
            spill_notice: Default::default(),
            fetch_permits: create_fetch_permits(),
            next_host: Default::default(),
            cancellation: Default::default(),
            tasks: Default::default(),
        };
        let mut descriptors = vec![
            (MEMORY_VARIABLE, memory),
            (SOCKET_VARIABLE, postgres_socket),
        ];
        for (variable, file) in compute.cache.files.iter_files() {
            descriptors.push((variable, file.try_clone()?.into()));
        }
        for (variable, wakeup) in RELAY_WAKEUP_VARIABLES.iter().zip(&compute.relay_wakeups) {
            descriptors.push((variable, wakeup.try_clone()?));
        }
        Ok((Arc::new(compute), descriptors))
    }
}

/// Returns each segment's block count. An empty fork has one empty segment.
fn split_into_segments(extents: Vec<BlockRange>) -> HashMap<FileName, u32> {
    let mut files = HashMap::with_capacity(extents.len());
    for extent in extents {
        let segment_block_count = FileName::get_segment_block_count(extent.file);
        for offset in (0..extent.block_count.max(1)).step_by(segment_block_count as usize) {
            let (name, _) = FileName::locate_block(extent.file, extent.first_block + offset);
            let block_count = files.entry(name).or_default();
            *block_count = (extent.block_count - offset).clamp(*block_count, segment_block_count);
        }
    }
    files
}
