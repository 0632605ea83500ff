//! Carries an incarnation from one process to the next, through the machine's shared memory.
//!
//! Shared memory outlives a killed process and is no part of a disk's copy. The record there names
//! the run that last opened the journal, the end of all that it has acknowledged, and each log's
//! confirmation. A journal of that run which reaches that end was not rolled back.
//!
//! Invariant: the record is absent, or covers every reply sent. Deleting it is always safe.

use log_protocol::Confirmation;
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};
use std::{
    collections::HashMap,
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, symlink},
    path::{Path, PathBuf},
};
use types::{BranchKey, DiskId, Incarnation};

const SHARED_MEMORY_DIRECTORY: &str = "/dev/shm";
const DIRECTORY_PREFIX: &str = "bunting-log-";
const RECORD_FILE: &str = "record-v1";
const JOURNAL_LINK: &str = "journal";
/// Lies in the journal's directory, and holds `Header::run_id`.
pub const RUN_FILE: &str = "run";
/// Divides the page size, so a kill cannot tear a slot.
const SLOT_BYTES: usize = 128;

/// Fills slot 0. Each further slot holds a log's key and confirmation.
#[derive(Serialize, Deserialize)]
struct Header {
    run_id: [u8; 16],
    incarnation: Incarnation,
    end_sector: u64,
}

/// What an incarnation holds in memory. A log without an entry has its initial confirmation.
pub struct IncarnationState {
    pub incarnation: Incarnation,
    pub confirmations: HashMap<BranchKey, Confirmation>,
}

/// A recovered journal.
pub struct JournalEnd<'a> {
    pub directory: &'a Path,
    pub disk: DiskId,
    pub end_sector: u64,
}

impl JournalEnd<'_> {
    fn get_record_directory(&self) -> PathBuf {
        let name = format!("{DIRECTORY_PREFIX}{}-{}", geteuid().as_raw(), self.disk);
        Path::new(SHARED_MEMORY_DIRECTORY).join(name)
    }

    /// Returns the previous process's state, if this journal holds all that it has acknowledged.
    pub fn find_previous_state(&self) -> Option<IncarnationState> {
        let directory = self.get_record_directory();
        // Any user can create a directory in shared memory.
        (directory.symlink_metadata().ok()?.uid() == geteuid().as_raw()).then_some(())?;
        let bytes = fs::read(directory.join(RECORD_FILE)).ok()?;
        let (header, slots) = bytes.as_chunks::<SLOT_BYTES>().0.split_first()?;
        let header: Header = postcard::from_bytes(header).ok()?;
        let is_current = fs::read(self.directory.join(RUN_FILE)).ok()? == header.run_id
            && self.end_sector >= header.end_sector;
        let confirmations = slots.iter().map(|slot| postcard::from_bytes(slot).ok());
        is_current.then_some(IncarnationState {
            incarnation: header.incarnation,
            confirmations: confirmations.collect::<Option<_>>()?,
        })
    }
}

pub struct RestartRecord {
    directory: PathBuf,
    /// `None` once a write has failed and the record is deleted.
    file: Option<File>,
    header: Header,
    slot_indexes: HashMap<BranchKey, usize>,
}

impl RestartRecord {
    /// Replaces the disk's record. Fails if an outdated one could remain.
    pub fn create(journal: &JournalEnd, state: IncarnationState) -> io::Result<Self> {
        delete_orphaned_records();
        Self::create_in_directory(journal.get_record_directory(), journal, state)
    }

    fn create_in_directory(
        directory: PathBuf,
        journal: &JournalEnd,
        state: IncarnationState,
    ) -> io::Result<Self> {
        let mut record = Self {
            directory,
            file: None,
            header: Header {
                run_id: rand::random(),
                incarnation: state.incarnation,
                end_sector: journal.end_sector,
            },
            slot_indexes: HashMap::new(),
        };
        record.delete_files()?;
        let result = record.write_files(journal.directory, state);
        record.delete_on_error(result)?;
        // Comes last, so that an incomplete record matches no journal. A run without a record needs
        // a new ID too: the previous record may be in shared memory that this process cannot see.
        let result = fs::write(journal.directory.join(RUN_FILE), record.header.run_id);
        record.delete_on_error(result)?;
        Ok(record)
    }

    /// Must run after the journal is durable up to `end_sector`, and before the replies are sent.
    /// Fails if an outdated record could remain.
    pub fn record_round(
        &mut self,
        end_sector: Option<u64>,
        confirmations: Vec<(BranchKey, Confirmation)>,
    ) -> io::Result<()> {
        let result = self.write_slots(end_sector, confirmations);
        self.delete_on_error(result)
    }

    fn write_files(&mut self, journal_directory: &Path, state: IncarnationState) -> io::Result<()> {
        DirBuilder::new().mode(0o700).create(&self.directory)?;
        symlink(
            journal_directory.canonicalize()?,
            self.directory.join(JOURNAL_LINK),
        )?;
        self.file = Some(File::create_new(self.directory.join(RECORD_FILE))?);
        self.write_slots(Some(self.header.end_sector), state.confirmations)
    }

    /// Writes the header first, because a confirmation holds only for a journal that reaches it.
    fn write_slots(
        &mut self,
        end_sector: Option<u64>,
        confirmations: impl IntoIterator<Item = (BranchKey, Confirmation)>,
    ) -> io::Result<()> {
        let Some(file) = &self.file else {
            return Ok(());
        };
        if let Some(end_sector) = end_sector {
            self.header.end_sector = end_sector;
            write_slot(file, 0, &self.header)?;
        }
        for entry in confirmations {
            let next_index = self.slot_indexes.len() + 1;
            write_slot(
                file,
                *self.slot_indexes.entry(entry.0).or_insert(next_index),
                &entry,
            )?;
        }
        Ok(())
    }

    fn delete_on_error(&mut self, result: io::Result<()>) -> io::Result<()> {
        result.or_else(|error| {
            let directory = self.directory.display();
            tracing::warn!(%directory, %error, "cannot write the restart record, so the next start needs confirmation");
            self.file = None;
            self.delete_files()
        })
    }

    /// Succeeds if shared memory is inaccessible, or if another user owns the directory.
    fn delete_files(&self) -> io::Result<()> {
        match self.directory.symlink_metadata() {
            Ok(metadata) if metadata.uid() != geteuid().as_raw() => Ok(()),
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
            _ => crate::recovery::remove_directory(&self.directory),
        }
    }
}

fn write_slot(file: &File, index: usize, value: &impl Serialize) -> io::Result<()> {
    let mut slot = [0; SLOT_BYTES];
    postcard::to_slice(value, &mut slot).expect("a value must fit in SLOT_BYTES");
    file.write_all_at(&slot, (index * SLOT_BYTES) as u64)
}

/// Deletes the records whose journal no longer exists, as far as this user may.
fn delete_orphaned_records() {
    for entry in fs::read_dir(SHARED_MEMORY_DIRECTORY)
        .into_iter()
        .flatten()
        .flatten()
    {
        let link = entry.path().join(JOURNAL_LINK);
        if entry
            .file_name()
            .to_string_lossy()
            .starts_with(DIRECTORY_PREFIX)
            && link.is_symlink()
            && matches!(link.try_exists(), Ok(false))
        {
            let _ = fs::remove_dir_all(entry.path());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_without_shared_memory_invalidates_the_previous_record() {
        let directory = tempfile::TempDir::new().unwrap();
        let journal = JournalEnd {
            directory: directory.path(),
            disk: DiskId::generate(),
            end_sector: 0,
        };
        let build_state = || IncarnationState {
            incarnation: Incarnation::generate(),
            confirmations: HashMap::new(),
        };
        let record = RestartRecord::create(&journal, build_state()).unwrap();
        assert!(journal.find_previous_state().is_some());
        let missing_directory = directory.path().join("missing/record");
        RestartRecord::create_in_directory(missing_directory, &journal, build_state()).unwrap();
        assert!(journal.find_previous_state().is_none());
        record.delete_files().unwrap();
    }
}
