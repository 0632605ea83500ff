//! The cached part of one run: a sparse file with the run's own offsets.
//!
//! The file's name and its holes are all that a restart needs, so nothing is synchronized. Readers
//! verify the checksums that the run's index holds, which makes any lost or torn write a miss.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use rustix::fs::{SeekFrom, seek};
use types::{BranchKey, ShardId};

use super::sectors::iter_sector_masks;

pub(crate) struct RunFile {
    pub branch: BranchKey,
    pub(super) nonce: u64,
    pub(super) path: PathBuf,
    /// Held while the file changes. Lock order: this, the replacement state, `state`.
    pub(super) write_lock: Mutex<()>,
    pub(super) state: RwLock<FileState>,
}

#[derive(Default)]
pub(super) struct FileState {
    /// Each has one entry in a replacement queue.
    pub chunks: HashMap<u64, Chunk>,
    pub byte_count: u64,
    pub descriptor: Option<Arc<File>>,
    /// The number of warming steps that are done for each shard. Any loss of sectors resets it.
    pub warming_steps: HashMap<ShardId, u64>,
    pub is_removed: bool,
}

#[derive(Default)]
pub(super) struct Chunk {
    pub sectors: u64,
    pub is_referenced: AtomicBool,
    pub is_in_main_queue: bool,
}

impl RunFile {
    pub(super) fn new(directory: &Path, branch: BranchKey, nonce: u64) -> Self {
        Self {
            branch,
            nonce,
            path: directory.join(format!("{}-{}-{nonce:016x}", branch.tenant, branch.branch)),
            write_lock: Mutex::default(),
            state: RwLock::default(),
        }
    }

    pub(super) fn parse_name(name: &str) -> Option<(BranchKey, u64)> {
        let mut fields = name.splitn(3, '-');
        let branch = BranchKey {
            tenant: fields.next()?.parse().ok()?,
            branch: fields.next()?.parse().ok()?,
        };
        Some((branch, u64::from_str_radix(fields.next()?, 16).ok()?))
    }

    pub fn get_byte_count(&self) -> u64 {
        self.state.read().byte_count
    }

    pub fn is_removed(&self) -> bool {
        self.state.read().is_removed
    }

    pub fn get_warming_step(&self, shard: ShardId) -> u64 {
        self.state
            .read()
            .warming_steps
            .get(&shard)
            .copied()
            .unwrap_or(0)
    }

    /// Does nothing if sectors were lost since `steps.start` was read.
    pub fn record_warming_steps(&self, shard: ShardId, steps: Range<u64>) {
        let mut state = self.state.write();
        let step = state.warming_steps.entry(shard).or_default();
        if *step == steps.start {
            *step = steps.end;
        }
    }

    pub(super) fn get_sectors(&self, chunk_index: u64) -> u64 {
        let state = self.state.read();
        state
            .chunks
            .get(&chunk_index)
            .map_or(0, |chunk| chunk.sectors)
    }
}

impl FileState {
    /// With `is_reference`, a hit counts as a use for replacement.
    pub fn contains_range(&self, range: &Range<u64>, is_reference: bool) -> bool {
        iter_sector_masks(range.clone()).all(|(index, mask)| {
            let chunk = self
                .chunks
                .get(&index)
                .filter(|chunk| chunk.sectors & mask == mask);
            if let Some(chunk) = chunk
                && is_reference
                && !chunk.is_referenced.load(Ordering::Relaxed)
            {
                chunk.is_referenced.store(true, Ordering::Relaxed);
            }
            chunk.is_some()
        })
    }
}

/// Returns the ranges of the file at `path` that are not holes.
pub(super) fn list_stored_ranges(path: &Path) -> io::Result<Vec<Range<u64>>> {
    let (file, mut ranges, mut offset) = (File::open(path)?, Vec::new(), 0);
    loop {
        let start = match seek(&file, SeekFrom::Data(offset)) {
            Err(rustix::io::Errno::NXIO) => return Ok(ranges),
            result => result?,
        };
        offset = seek(&file, SeekFrom::Hole(start))?;
        ranges.push(start..offset);
    }
}
