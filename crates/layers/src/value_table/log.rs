//! An unnamed file to which records are appended, and from which the oldest are erased.
//!
//! A record's reference holds its checksum, so an erased record or a lost write is a miss, and a
//! read takes no lock.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use rustix::fs::{Advice, OFlags, fadvise, fcntl_setfl};
use writeback::PacedWriteback;

use crate::cache::{Miss, ReadMode, read_file};
use crate::run::split_range;

/// Positions wrap around at this offset, which is below every file system's limit.
pub(super) const FILE_SPAN_BYTES: u64 = 1 << 40;
/// A multiple of every file system's block size.
pub(super) const HOLE_ALIGNMENT_BYTES: u64 = 64 << 10;

pub(super) struct ValueLog {
    directory: PathBuf,
    /// Created by the first write.
    file: OnceLock<Arc<File>>,
    writeback: PacedWriteback,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Record {
    pub position: u64,
    pub length: u32,
    pub checksum: u32,
}

/// Records that one system call writes.
pub(super) struct RecordBuffer {
    start: u64,
    pub bytes: Vec<u8>,
}

impl RecordBuffer {
    pub fn new(start: u64) -> Self {
        let bytes = Vec::new();
        Self { start, bytes }
    }

    pub fn get_end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }

    pub fn add_record(&mut self, bytes: &[u8]) -> Record {
        let position = self.get_end();
        self.bytes.extend_from_slice(bytes);
        Record {
            position,
            length: bytes.len() as u32,
            checksum: crc_fast::crc32_iscsi(bytes),
        }
    }
}

impl ValueLog {
    pub fn new(directory: &Path, writeback: PacedWriteback) -> Self {
        Self {
            directory: directory.to_owned(),
            file: OnceLock::new(),
            writeback,
        }
    }

    fn get_or_create_file(&self) -> io::Result<&Arc<File>> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        let file = tempfile::tempfile_in(&self.directory)?;
        fcntl_setfl(&file, OFlags::NOATIME)?;
        fadvise(&file, 0, None, Advice::Random)?;
        Ok(self.file.get_or_init(|| file.into()))
    }

    /// Blocks on the disk. A record that spans the wraparound is unreadable, and so a miss.
    pub fn write_records(&self, buffer: &RecordBuffer) -> io::Result<()> {
        let mut rest = &buffer.bytes[..];
        for (_, range) in split_range(buffer.start..buffer.get_end(), FILE_SPAN_BYTES) {
            let bytes;
            (bytes, rest) = rest.split_at((range.end - range.start) as usize);
            let file = self.get_or_create_file()?;
            file.write_all_at(bytes, range.start)?;
            self.writeback.queue_range(file, range);
        }
        Ok(())
    }

    /// `buffer` has the length of `record`.
    pub fn read_record(
        &self,
        record: Record,
        buffer: &mut [u8],
        mode: ReadMode,
    ) -> Result<(), Miss> {
        let file = self.file.get().ok_or(Miss::Unavailable)?;
        read_file(file, record.position % FILE_SPAN_BYTES, buffer, mode)?;
        let is_valid = crc_fast::crc32_iscsi(buffer) == record.checksum;
        is_valid.then_some(()).ok_or(Miss::Unavailable)
    }

    /// Blocks on the disk.
    pub fn erase_positions(&self, positions: Range<u64>) -> io::Result<()> {
        let Some(file) = self.file.get().filter(|_| !positions.is_empty()) else {
            return Ok(());
        };
        // From the unit's start, so that no partly erased block stays allocated.
        let start = positions.start / HOLE_ALIGNMENT_BYTES * HOLE_ALIGNMENT_BYTES;
        for (_, range) in split_range(start..positions.end, FILE_SPAN_BYTES) {
            writeback::release_range(file, range, || ())?;
        }
        Ok(())
    }

    /// For a file system that cannot punch holes. Blocks on the disk.
    pub fn erase_all(&self) -> io::Result<()> {
        self.file.get().map_or(Ok(()), |file| file.set_len(0))
    }
}

impl Drop for ValueLog {
    fn drop(&mut self) {
        if let Some(file) = self.file.get() {
            writeback::release_when_closed(file);
        }
    }
}
