//! Moves the journal's start forward, one [`ReclaimedSegment`] at a time.

use crate::{
    appender::ENTRY_WAL_BYTES_TARGET,
    backup::release_while_budget_is_low,
    index::Extent,
    journal::ControlFile,
    reads::{ExtentRead, fetch_extents},
    shared::Shared,
    space::{Consumer, allocate_space},
    store::Store,
    stored_state::encode_state,
};
use log_protocol::{Journal, ReclaimedSegment, StoredExtent, StoredLogs};
use parking_lot::Mutex;
use std::{ops::Range, sync::Arc, time::Duration};
use tokio::time::sleep;
use types::{BranchKey, Frame, Lsn};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Bounds what is added to one group commit.
const RELOCATED_BYTES_PER_WRITE: usize = 256 << 10;

pub async fn reclaim_segments(
    shared: Arc<Shared>,
    control_file: ControlFile,
) -> anyhow::Result<()> {
    let journal = DiskJournal {
        shared: shared.clone(),
        control_file: Arc::new(Mutex::new(control_file)),
    };
    let mut is_version_raised = false;
    loop {
        if !is_version_raised && shared.settings.format.supports(types::FormatVersion::V3) {
            let control_file = journal.control_file.clone();
            tokio::task::spawn_blocking(move || control_file.lock().raise_version()).await??;
            is_version_raised = true;
        }
        let Some((contents, end_position)) = shared.update_store(|store| {
            let retained_bytes = store.budget.get_retained_bytes(store.get_state_bytes());
            let is_due = store.appender.get_journal_bytes() > retained_bytes
                || shared.erasure.is_reclaim_due(store.appender.start_sector);
            is_due.then(|| store.appender.usage.pop_oldest())?
        }) else {
            sleep(POLL_INTERVAL).await;
            continue;
        };
        let segment = ReclaimedSegment {
            end_lsns: contents.end_lsns.into_iter().collect(),
            end_position,
        };
        let release = release_while_budget_is_low(&shared, &segment.end_lsns);
        tokio::select! {
            biased;
            result = release => result,
            result = segment.reclaim_entries(&journal) => result,
        }?;
    }
}

/// Its positions are sectors.
struct DiskJournal {
    shared: Arc<Shared>,
    control_file: Arc<Mutex<ControlFile>>,
}

impl Journal for DiskJournal {
    type Logs = Store;
    type Error = anyhow::Error;

    fn update_logs<T>(&self, update: impl FnOnce(&mut Store) -> T) -> T {
        self.shared.update_store(update)
    }

    fn is_relocation_due(&self) -> bool {
        let store = self.shared.store.lock();
        let journal_bytes = store.appender.get_journal_bytes();
        self.shared
            .erasure
            .is_relocation_due(store.appender.start_sector)
            || store
                .budget
                .is_relocation_due(journal_bytes, store.estimate_live_bytes())
    }

    async fn relocate_extents(&self, extents: Vec<(BranchKey, Extent)>) -> anyhow::Result<()> {
        let reads = extents.into_iter().map(|(key, extent)| ExtentRead {
            key,
            extent,
            body: None,
        });
        relocate_extents(&self.shared, &Vec::from_iter(reads)).await
    }

    async fn wait_for_archive(&self) {
        sleep(POLL_INTERVAL).await;
    }

    async fn flush_entries(&self) -> anyhow::Result<()> {
        Ok(self.shared.flush_journal().await?)
    }

    async fn store_start(&self, start_sector: u64) -> anyhow::Result<()> {
        let durable_sector = *self.shared.durable_sector.borrow();
        let control_file = self.control_file.clone();
        let update = move || {
            control_file.lock().update_control(|control| {
                let previous = control.start_sector;
                assert!(
                    previous < start_sector && start_sector <= durable_sector,
                    "start_sector {start_sector} must be above {previous}, and at most {durable_sector}"
                );
                (control.start_sector, control.durable_sector) = (start_sector, durable_sector);
            })
        };
        self.shared.change_files(update).await?;
        self.shared.store.lock().appender.start_sector = start_sector;
        Ok(())
    }
}

impl StoredExtent for Extent {
    fn get_lsns(&self) -> Range<Lsn> {
        self.start_lsn..self.end_lsn
    }

    fn get_position(&self) -> u64 {
        self.location.get_sectors().start
    }
}

impl StoredLogs for Store {
    type Extent = Extent;

    fn get_archived_lsn(&self, key: BranchKey) -> Lsn {
        match self.active.get(&key) {
            Some(log) => self.get_trimmable_lsn(log),
            None => self.get_progress(key).archived,
        }
    }

    fn get_state_position(&self, key: BranchKey) -> Option<u64> {
        let active = self.active.get(&key).map(|log| log.state_sector);
        active.or_else(|| Some(self.idle.get(&key)?.state_sector))
    }

    fn iter_extents(&self, key: BranchKey, lsn: Lsn) -> impl Iterator<Item = Extent> {
        let log = self.active.get(&key).into_iter();
        log.flat_map(move |log| log.index.iter_from(lsn))
    }

    fn trim_extents(&mut self, key: BranchKey, lsn: Lsn) {
        if let Some(log) = self.active.get_mut(&key) {
            log.index.retain_range(lsn..Lsn::MAX);
            log.index.assert_coverage(log.acceptor.get_state());
        }
    }

    fn copy_state(&mut self, key: BranchKey) {
        if let Some(log) = self.active.get_mut(&key) {
            let encoded_state = encode_state(log.acceptor.get_state());
            log.state_sector = self.appender.append_state(key, &encoded_state);
        } else if let Some(log) = self.idle.get_mut(&key) {
            log.state_sector = self.appender.append_state(key, &log.encoded_state);
        }
    }
}

/// Copies the extents to the end of the journal, merging neighbours. Skips any that have changed.
/// A part of them would free no segment, so it copies only while there is space for all the rest.
async fn relocate_extents(shared: &Arc<Shared>, reads: &[ExtentRead]) -> anyhow::Result<()> {
    let count_bytes = |reads: &[ExtentRead]| -> u64 {
        let lengths = reads.iter().map(|read| read.extent.location.length);
        lengths.map(u64::from).sum()
    };
    let (mut remaining_bytes, allocator) = (count_bytes(reads), shared.clone());
    shared
        .change_files(move || allocate_space(&allocator, Consumer::Relocation, remaining_bytes))
        .await?;
    if !shared
        .store
        .lock()
        .has_space(Consumer::Relocation, remaining_bytes)
    {
        sleep(POLL_INTERVAL).await;
        return Ok(());
    }
    let fetched = fetch_extents(shared, reads).await;
    let Ok(Some(frames)) =
        fetched.inspect_err(|error| tracing::warn!(%error, "cannot relocate frames"))
    else {
        sleep(POLL_INTERVAL).await;
        return Ok(());
    };
    let mut frames = frames.into_iter();
    let get_window = |read: &ExtentRead| read.extent.end_lsn.0 / ENTRY_WAL_BYTES_TARGET;
    let is_mergeable = |left: &ExtentRead, right: &ExtentRead| {
        left.key == right.key
            && left.extent.end_lsn == right.extent.start_lsn
            && get_window(left) == get_window(right)
    };
    for group in reads.chunk_by(is_mergeable) {
        let frames: Vec<Frame> = frames.by_ref().take(group.len()).flatten().collect();
        let open_length = shared.update_store(|store| {
            store
                .has_space(Consumer::Relocation, remaining_bytes)
                .then(|| {
                    relocate_group(store, group, &frames);
                    store.appender.tail.get_open_length()
                })
        });
        let Some(open_length) = open_length else {
            break;
        };
        remaining_bytes -= count_bytes(group);
        if open_length >= RELOCATED_BYTES_PER_WRITE {
            shared.flush_journal().await?;
        }
    }
    Ok(())
}

fn relocate_group(store: &mut Store, group: &[ExtentRead], frames: &[Frame]) {
    let (key, start_lsn) = (group[0].key, group[0].extent.start_lsn);
    if let Some(log) = store.active.get_mut(&key)
        && let current = log.index.iter_from(start_lsn).take(group.len())
        && current.eq(group.iter().map(|read| read.extent))
    {
        store.appender.relocate_frames(key, frames, &mut log.index);
        let byte_count: usize = frames.iter().map(Frame::get_encoded_length).sum();
        metrics::counter!("bunting_log_node_relocated_bytes_total").increment(byte_count as u64);
    }
}
