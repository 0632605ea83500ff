//! Opens the data directory: rebuilds the store from the journal, or starts a new disk identity.

use crate::{
    Settings,
    appender::{Appender, SegmentUsage},
    budget::{BUDGET_SEGMENTS_MIN, Budget, has_space_for_retired, select_segment_sectors},
    index::{Extent, FrameIndex},
    index_file::IndexFile,
    journal::{
        Control, ControlFile, Entry, Error, Location, Result, SECTOR_BYTES, Segments, Tail,
        decode_entries, is_device_full, scan_journal, sync_directory,
    },
    restart_record::{IncarnationState, JournalEnd, RUN_FILE, RestartRecord},
    store::{ActiveLog, Store},
    stored_state::decode_state,
};
use log_protocol::{Acceptor, AcceptorState, Confirmation};
use std::{collections::HashMap, fs, io, path::Path, sync::Arc, time::Duration};
use types::{BranchKey, DiskId, Incarnation, Lsn};

pub const JOURNAL_DIRECTORY: &str = "journal";
/// The last journal that lost its identity. Never read; kept for an operator to examine, until
/// the next purge of a tenant, unless the next journal needs its space.
pub const RETIRED_DIRECTORY: &str = "journal.retired";
const TEMPORARY_DIRECTORY: &str = "journal.tmp";

pub struct Disk {
    pub store: Store,
    pub segments: Segments,
    pub index_file: Arc<IndexFile>,
    pub control_file: ControlFile,
    pub restart_record: RestartRecord,
}

pub fn open_disk(settings: &Settings) -> Result<Disk> {
    for name in [JOURNAL_DIRECTORY, RETIRED_DIRECTORY, TEMPORARY_DIRECTORY] {
        require_journal_files(&settings.data_directory.join(name))?;
    }
    let directory = settings.data_directory.join(JOURNAL_DIRECTORY);
    if directory.try_exists()? {
        match recover_journal(&directory, settings, Incarnation::generate()) {
            Err(error @ Error::Damaged(_)) => {
                tracing::error!("{error}; continuing with a new disk identity");
                retire_journal(&settings.data_directory)?;
            }
            result => return result,
        }
    }
    remove_large_retired_journal(&settings.data_directory)?;
    create_journal(&directory, settings)?;
    recover_journal(&directory, settings, Incarnation::FIRST)
}

/// Fails if `directory` is another program's, which looks like a journal without its control file.
fn require_journal_files(directory: &Path) -> io::Result<()> {
    if !directory.try_exists()? {
        return Ok(());
    }
    let entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
    let is_journal_file = |name: &str| {
        ["control", RUN_FILE, "zero-filled.tmp", "sparse.tmp"].contains(&name)
            || name.len() == 16 && u64::from_str_radix(name, 16).is_ok()
    };
    if entries.is_empty()
        || entries
            .iter()
            .any(|entry| entry.file_name().to_str().is_some_and(is_journal_file))
    {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "no log node created {}; correct --data-dir",
        directory.display()
    )))
}

/// Ends the disk's identity: the next start finds no journal.
pub fn retire_journal(data_directory: &Path) -> io::Result<()> {
    let retired_directory = data_directory.join(RETIRED_DIRECTORY);
    remove_directory(&retired_directory)?;
    fs::rename(data_directory.join(JOURNAL_DIRECTORY), retired_directory)?;
    sync_directory(data_directory)
}

/// Must precede the computation of the default budget, and the creation of a journal.
pub fn remove_large_retired_journal(data_directory: &Path) -> io::Result<()> {
    require_journal_files(&data_directory.join(RETIRED_DIRECTORY))?;
    if has_space_for_retired(data_directory)? {
        return Ok(());
    }
    tracing::warn!("deleting {RETIRED_DIRECTORY}, because the journal needs its space");
    remove_directory(&data_directory.join(RETIRED_DIRECTORY))?;
    writeback::free_pending_bytes(u64::MAX);
    Ok(())
}

/// Succeeds if `directory` does not exist.
pub fn remove_directory(directory: &Path) -> io::Result<()> {
    match writeback::remove_directory(directory) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(io::Error::new(
            error.kind(),
            format!("cannot remove {}: {error}", directory.display()),
        )),
        _ => Ok(()),
    }
}

fn create_journal(directory: &Path, settings: &Settings) -> Result<()> {
    let temporary_directory = directory.with_file_name(TEMPORARY_DIRECTORY);
    remove_directory(&temporary_directory)?;
    fs::create_dir(&temporary_directory)?;
    let control = Control {
        disk: DiskId::generate(),
        node_name: settings.node_name.clone(),
        segment_sectors: select_segment_sectors(settings.disk_budget_bytes),
        start_sector: 0,
        durable_sector: 0,
    };
    Segments::open(&temporary_directory, control.segment_sectors, 0)?.add_segment(0)?;
    ControlFile::create(&temporary_directory, control)?;
    fs::rename(temporary_directory, directory)?;
    // The data directory itself may have been created a moment ago.
    directory
        .ancestors()
        .skip(1)
        .take(2)
        .try_for_each(sync_directory)?;
    Ok(())
}

/// Starts `new_incarnation`, unless the previous process's can continue.
fn recover_journal(
    directory: &Path,
    settings: &Settings,
    new_incarnation: Incarnation,
) -> Result<Disk> {
    let mut control_file = ControlFile::open(directory)?;
    let control = control_file.get_control().clone();
    if control.node_name != settings.node_name {
        return Err(Error::Io(io::Error::other(format!(
            "{} belongs to node {}, not to {}",
            directory.display(),
            control.node_name,
            settings.node_name
        ))));
    }
    let (start_sector, segment_sectors) = (control.start_sector, control.segment_sectors);
    let budget_bytes_min = BUDGET_SEGMENTS_MIN * segment_sectors * SECTOR_BYTES as u64;
    if settings.disk_budget_bytes < budget_bytes_min {
        return Err(Error::Io(io::Error::other(format!(
            "--log-disk-budget is {} bytes, and the segments of {} need at least {budget_bytes_min}",
            settings.disk_budget_bytes,
            directory.display()
        ))));
    }
    let segments = Segments::open(directory, segment_sectors, start_sector)?;
    let index_file = IndexFile::new(&settings.data_directory);
    let mut replay = Replay::new(segment_sectors);
    replay.index_file = Some(index_file.clone());
    let replay_batch = |first_sector, payload: &[u8]| replay.apply_batch(first_sector, payload);
    let end_sector = scan_journal(
        &segments,
        start_sector,
        control.durable_sector,
        replay_batch,
    )?;
    match segments.allocate_unwritten(start_sector..end_sector) {
        // The node can still serve its frames, and the next write may find space.
        Err(error) if is_device_full(&error) => {
            tracing::warn!(%error, "cannot allocate the open journal segment");
        }
        result => result?,
    }
    let appender = Appender {
        tail: Tail::new(end_sector, settings.memory.cache_bytes),
        usage: replay.usage,
        start_sector,
    };
    let budget = Budget::new(
        settings.disk_budget_bytes,
        settings.memory.index_bytes,
        segment_sectors,
    );
    let journal = JournalEnd {
        directory,
        disk: control.disk,
        end_sector,
    };
    let mut state = journal.find_previous_state().unwrap_or(IncarnationState {
        incarnation: new_incarnation,
        confirmations: HashMap::new(),
    });
    let initial_confirmation = Confirmation::new(state.incarnation);
    let mut store = Store::new(control.disk, state.incarnation, appender, budget);
    store.backup_seen_at = crate::backup::read_hold(&settings.data_directory)?;
    for (key, log) in replay.logs {
        let confirmation = state
            .confirmations
            .get(&key)
            .unwrap_or(&initial_confirmation);
        let log = log.into_active_log(key, *confirmation)?;
        if log.acceptor.get_confirmation() != *confirmation {
            state
                .confirmations
                .insert(key, log.acceptor.get_confirmation());
        }
        store.add_recovered_log(key, log);
    }
    control_file.update_control(|control| control.durable_sector = end_sector)?;
    Ok(Disk {
        store,
        segments,
        index_file,
        control_file,
        restart_record: RestartRecord::create(&journal, state)?,
    })
}

/// The journal lacks its oldest entries, so a log's frames may precede its first state.
#[derive(Default)]
struct ReplayedLog {
    state: Option<Box<AcceptorState>>,
    state_sector: u64,
    index: FrameIndex,
}

impl ReplayedLog {
    fn into_active_log(mut self, key: BranchKey, confirmation: Confirmation) -> Result<ActiveLog> {
        let state = self
            .state
            .ok_or_else(|| Error::Damaged(format!("log {key} has no state")))?;
        state
            .check_invariants()
            .map_err(|violation| Error::Damaged(format!("log {key}: {violation}")))?;
        let required = state.get_required_lsns();
        let start_lsn = self.index.retain_contiguous(required.end);
        if start_lsn > required.start {
            return Err(Error::Damaged(format!(
                "log {key} lacks frames between {} and {start_lsn}",
                required.start
            )));
        }
        let acceptor = Acceptor::recover(*state, confirmation, Duration::ZERO);
        Ok(ActiveLog::new(acceptor, self.index, self.state_sector))
    }
}

pub struct Replay {
    logs: HashMap<BranchKey, ReplayedLog>,
    usage: SegmentUsage,
    index_file: Option<Arc<IndexFile>>,
}

impl Replay {
    pub fn new(segment_sectors: u64) -> Self {
        Self {
            logs: HashMap::new(),
            usage: SegmentUsage::new(segment_sectors),
            index_file: None,
        }
    }

    pub fn apply_batch(&mut self, first_sector: u64, payload: &[u8]) -> Result<()> {
        decode_entries(first_sector, payload, |entry, location, body| {
            self.apply_entry(first_sector, entry, location, body)
                .ok_or_else(|| {
                    Error::Damaged(format!(
                        "{entry:?} at sector {first_sector} is inconsistent"
                    ))
                })
        })
    }

    fn apply_entry(
        &mut self,
        sector: u64,
        entry: Entry,
        location: Location,
        body: &[u8],
    ) -> Option<()> {
        let (key, start_lsn, end_lsn) = match entry {
            Entry::Padding => return Some(()),
            Entry::State { key, .. } => {
                let state = Box::new(decode_state(body).ok()?);
                let log = self.logs.entry(key).or_default();
                if let Some(previous) = &log.state {
                    previous.check_transition(&state).ok()?;
                }
                log.index.retain_range(state.first_lsn..state.end.lsn);
                (log.state, log.state_sector) = (Some(state), sector);
                self.usage.record_entry(sector, key, Lsn::ZERO);
                return Some(());
            }
            Entry::Commit { key, commit } => {
                if let Some(state) = self.get_state(key) {
                    state.commit.advance_to(commit);
                    return (commit.lsn <= state.end.lsn).then_some(());
                }
                return Some(());
            }
            Entry::Frames {
                key,
                start_lsn,
                end,
                ..
            } => {
                if let Some(state) = self.get_state(key)
                    && std::mem::replace(&mut state.end, end).lsn != start_lsn
                {
                    return None;
                }
                (key, start_lsn, end.lsn)
            }
            Entry::RelocatedFrames {
                key,
                start_lsn,
                end_lsn,
                ..
            } => (key, start_lsn, end_lsn),
        };
        (start_lsn <= end_lsn).then_some(())?;
        self.usage.record_entry(sector, key, end_lsn);
        let index = &mut self.logs.entry(key).or_default().index;
        index.insert_extent(Extent {
            start_lsn,
            end_lsn,
            location,
        });
        if let Some(file) = &self.index_file {
            index.page_out_previous_chunk(file);
        }
        Some(())
    }

    fn get_state(&mut self, key: BranchKey) -> Option<&mut AcceptorState> {
        self.logs.get_mut(&key)?.state.as_deref_mut()
    }
}
