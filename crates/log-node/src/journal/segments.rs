//! The segment files. Each is named by its number and filled with zeros or old content before it is
//! used, so a synchronous write to it changes no file system metadata.

use super::{
    Error, Location, Result, control,
    sector::{
        AlignedBuffer, BLOCK_SECTORS, SECTOR_BYTES, SECTOR_PAYLOAD_BYTES, SectorState,
        classify_sector,
    },
    sync_directory,
    unreadable::read_blocks,
    write_claims::WriteClaims,
};
use bytes::Bytes;
use parking_lot::Mutex;
use rustix::{
    fs::{FallocateFlags, StatFs, fallocate, statfs, syncfs},
    io::{Errno, retry_on_intr},
};
use std::{
    collections::BTreeSet,
    fs::{self, File, OpenOptions},
    io,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

/// Small synchronous writes keep a disk cache flush for a commit from waiting behind many zeros.
const ZERO_FILL_SECTORS: u64 = 1024;
/// Bodies that are at most this far apart are fetched with one read.
const READ_GAP_SECTORS_MAX: u64 = 128;
const READ_SECTORS_TARGET: u64 = 2048;
/// Unused segments beyond this number are deleted.
const FREE_SEGMENTS_MAX: usize = 16;
/// A surplus segment stays available for recycling while this much space is not free yet.
const PENDING_BYTES_MAX: u64 = 1 << 30;
/// The unit of `st_blocks`.
const STAT_BLOCK_BYTES: u64 = 512;
/// The `f_type` of Btrfs, ZFS and bcachefs, where an overwrite needs free blocks.
const COPY_ON_WRITE_TYPES: [u32; 3] = [0x9123_683e, 0x2fc1_2fc1, 0xca45_1a4e];
/// Replaced blocks become free only with their whole extent, and after the file system's next commit.
const COPY_ON_WRITE_RESERVE_SEGMENTS: u64 = 8;
/// Until its next commit, Btrfs can report the space of dirty pages, and even of synchronous writes, as
/// available. This much covers 500 MB/s for its commit interval of 30 s.
const UNCOUNTED_BYTES_MAX: u64 = 16 << 30;
/// Replaces `UNCOUNTED_BYTES_MAX` where commits wait for the segment, because `syncfs` also writes the dirty
/// pages of other programs. Preallocation is behind then, so it keeps synchronizing the file system.
const URGENT_UNCOUNTED_BYTES_MAX: u64 = 1 << 30;

pub struct Segments {
    directory: PathBuf,
    segment_sectors: u64,
    /// The numbers of the files. Held while a file is renamed into the sequence.
    numbers: Mutex<BTreeSet<u64>>,
    /// One past the highest number whose directory entry is durable.
    end_number: AtomicU64,
    pub(super) claims: WriteClaims,
}

/// Consecutive sectors of one segment.
pub(super) struct Piece {
    pub segment: u64,
    pub offset: u64,
    pub sectors: Range<u64>,
}

impl Piece {
    pub fn get_length(&self) -> usize {
        (self.sectors.end - self.sectors.start) as usize * SECTOR_BYTES
    }
}

impl Segments {
    /// Checks that the segments from `start_sector` on exist without a gap.
    pub fn open(directory: &Path, segment_sectors: u64, start_sector: u64) -> Result<Self> {
        let mut numbers = BTreeSet::new();
        for file in fs::read_dir(directory)? {
            let file = file?;
            let name = file.file_name();
            let Some(number) = name
                .to_str()
                .and_then(|name| u64::from_str_radix(name, 16).ok())
            else {
                continue;
            };
            let length = file.metadata()?.len();
            if length != segment_sectors * SECTOR_BYTES as u64 {
                return Err(Error::Damaged(format!(
                    "segment {number} has {length} bytes"
                )));
            }
            numbers.insert(number);
        }
        let start_number = start_sector / segment_sectors;
        let end_number = numbers.last().map_or(0, |number| number + 1);
        if let Some(number) = (start_number..end_number).find(|number| !numbers.contains(number)) {
            return Err(Error::Damaged(format!("segment {number} is missing")));
        }
        // A process that was killed may have left a rename unsynchronized.
        sync_directory(directory)?;
        Ok(Self {
            directory: directory.to_owned(),
            segment_sectors,
            numbers: Mutex::new(numbers),
            end_number: AtomicU64::new(end_number),
            claims: WriteClaims::default(),
        })
    }

    pub fn get_segment_sectors(&self) -> u64 {
        self.segment_sectors
    }

    /// Returns the first sector for which no file exists.
    pub fn get_end_sector(&self) -> u64 {
        self.end_number.load(Ordering::Acquire) * self.segment_sectors
    }

    /// Returns the first sector of the oldest file.
    pub fn get_first_sector(&self) -> u64 {
        self.numbers.lock().first().copied().unwrap_or(0) * self.segment_sectors
    }

    pub fn get_allocated_bytes(&self) -> u64 {
        self.numbers.lock().len() as u64 * self.segment_sectors * SECTOR_BYTES as u64
    }

    /// Adds a segment at the end, recycling one that lies below `start_sector` if there is one.
    pub fn add_segment(&self, start_sector: u64) -> io::Result<()> {
        if self.recycle_segment(&mut self.numbers.lock(), start_sector)? {
            return Ok(());
        }
        let path = self.directory.join("zero-filled.tmp");
        let file = self.create_file(&path, UNCOUNTED_BYTES_MAX)?;
        let result = self.write_zeros(0..self.segment_sectors, |_| file.try_clone());
        result.inspect_err(|_| drop(fs::remove_file(&path)))?;
        self.link_segment(&mut self.numbers.lock(), &path)
    }

    /// Deletes some of the segments below `start_sector` if there are many.
    pub fn delete_surplus(&self, start_sector: u64) -> io::Result<()> {
        let mut numbers = self.numbers.lock();
        let free = numbers.range(..start_sector / self.segment_sectors).rev();
        let mut surplus: Vec<u64> = free.skip(FREE_SEGMENTS_MAX).copied().collect();
        let byte_count_max = PENDING_BYTES_MAX.saturating_sub(writeback::get_pending_bytes());
        surplus.reverse();
        surplus.truncate((byte_count_max / (self.segment_sectors * SECTOR_BYTES as u64)) as usize);
        numbers.retain(|number| !surplus.contains(number));
        drop(numbers);
        surplus
            .into_iter()
            .try_for_each(|number| writeback::remove_file(&self.get_path(number)))
    }

    /// Adds segments until they reach `end_sector`, for when preallocation has fallen behind. A new
    /// one is allocated but not filled, so it is slower to write.
    pub fn extend_segments(&self, start_sector: u64, end_sector: u64) -> io::Result<()> {
        if self.get_end_sector() >= end_sector {
            return Ok(());
        }
        let mut numbers = self.numbers.lock();
        while self.get_end_sector() < end_sector {
            if !self.recycle_segment(&mut numbers, start_sector)? {
                let path = self.directory.join("sparse.tmp");
                let file = self.create_file(&path, URGENT_UNCOUNTED_BYTES_MAX)?;
                let result = self.allocate_blocks(&file);
                result.inspect_err(|_| drop(fs::remove_file(&path)))?;
                metrics::counter!("bunting_log_node_sparse_segments_total").increment(1);
                self.link_segment(&mut numbers, &path)?;
            }
        }
        Ok(())
    }

    /// Allocates the segments that follow the `used` sectors, which an earlier release may have left
    /// sparse. On a full file system, it deletes unused segments to get the space.
    pub fn allocate_unwritten(&self, used: Range<u64>) -> io::Result<()> {
        let mut numbers = self.numbers.lock();
        let open_number = used.end / self.segment_sectors;
        let mut number = open_number;
        while numbers.contains(&number) {
            let error = match self.allocate_blocks(&self.open_segment(number)?) {
                Err(error) if is_device_full(&error) => error,
                result => {
                    result?;
                    number += 1;
                    continue;
                }
            };
            let free = numbers.range(..used.start / self.segment_sectors).next();
            let unused = *free
                .or(numbers.range(open_number + 1..).next_back())
                .ok_or(error)?;
            fs::remove_file(self.get_path(unused))?;
            sync_directory(&self.directory)?;
            numbers.remove(&unused);
            if unused > open_number {
                self.end_number.store(unused, Ordering::Release);
            }
        }
        Ok(())
    }

    pub(super) fn open_for_append(&self, number: u64) -> io::Result<File> {
        self.extend_segments(0, (number + 1) * self.segment_sectors)?;
        self.open_segment(number)
    }

    pub(super) fn split_sectors(
        &self,
        mut sectors: Range<u64>,
        piece_sectors_max: u64,
    ) -> impl Iterator<Item = Piece> + use<> {
        let segment_sectors = self.segment_sectors;
        std::iter::from_fn(move || {
            let (start, index) = (sectors.start, sectors.start % segment_sectors);
            let end = start + piece_sectors_max.min(segment_sectors - index);
            sectors.start = end.min(sectors.end);
            (start < sectors.end).then(|| Piece {
                segment: start / segment_sectors,
                offset: index * SECTOR_BYTES as u64,
                sectors: start..sectors.start,
            })
        })
    }

    /// Calls `visit` with each of `sectors`, whose bounds must be multiples of `BLOCK_SECTORS`.
    pub(super) fn read_sectors(
        &self,
        sectors: Range<u64>,
        mut visit: impl FnMut(u64, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let mut buffer = AlignedBuffer::new(READ_SECTORS_TARGET.min(sectors.end - sectors.start));
        for piece in self.split_sectors(sectors, READ_SECTORS_TARGET) {
            let buffer = &mut buffer[..piece.get_length()];
            let result = self.open_segment(piece.segment).and_then(|file| {
                let read = |buffer: &mut [u8], offset| file.read_exact_at(buffer, offset);
                read_blocks(buffer, piece.offset, read, || self.probe_device())
            });
            result.map_err(|error| classify_read_error(piece.segment, error))?;
            for (number, sector) in piece.sectors.zip(buffer.chunks_exact(SECTOR_BYTES)) {
                visit(number, sector)?;
            }
        }
        Ok(())
    }

    /// Reads the control file past the page cache.
    fn probe_device(&self) -> io::Result<()> {
        open_synchronous(&self.directory.join(control::FILE_NAME))?
            .read_exact_at(&mut AlignedBuffer::new(BLOCK_SECTORS), 0)
    }

    /// `sectors` must be durable, with bounds that are multiples of `BLOCK_SECTORS`.
    pub fn verify_sectors(&self, sectors: Range<u64>) -> Result<()> {
        self.read_sectors(sectors, require_current)
    }

    /// Returns the bodies at `locations`, in the same order.
    pub fn read_bodies(&self, locations: &[Location]) -> Result<Vec<Bytes>> {
        let mut order: Vec<usize> = (0..locations.len()).collect();
        order.sort_by_key(|&index| locations[index].position);
        let get_sectors = |index: usize| locations[index].get_sectors();
        let mut bodies = vec![Bytes::new(); locations.len()];
        let is_near = |&left: &usize, &right: &usize| {
            get_sectors(right).start <= get_sectors(left).end + READ_GAP_SECTORS_MAX
        };
        for run in order.chunk_by(is_near) {
            let start = get_sectors(run[0]).start / BLOCK_SECTORS * BLOCK_SECTORS;
            let end = get_sectors(run[run.len() - 1])
                .end
                .next_multiple_of(BLOCK_SECTORS);
            let run_locations: Vec<Location> = run.iter().map(|&index| locations[index]).collect();
            let mut content = self.read_run(start..end, &run_locations)?;
            for &index in run {
                bodies[index] = content.split_to(locations[index].length as usize);
            }
        }
        Ok(bodies)
    }

    /// Returns the concatenated bodies at the ascending `locations`, which lie within `sectors`.
    fn read_run(&self, sectors: Range<u64>, mut locations: &[Location]) -> Result<Bytes> {
        let length = locations
            .iter()
            .map(|location| location.length as usize)
            .sum();
        let mut content = Vec::with_capacity(length);
        self.read_sectors(sectors, |number, sector| {
            let overlaps = |location: &&Location| location.get_sectors().start <= number;
            let sector_position = number * SECTOR_PAYLOAD_BYTES as u64;
            while let Some(location) = locations.first().filter(overlaps) {
                require_current(number, sector)?;
                let start = location.position.saturating_sub(sector_position) as usize;
                let end =
                    (location.position + u64::from(location.length) - sector_position) as usize;
                content.extend_from_slice(&sector[start..end.min(SECTOR_PAYLOAD_BYTES)]);
                if end > SECTOR_PAYLOAD_BYTES {
                    break;
                }
                locations = &locations[1..];
            }
            Ok(())
        })?;
        Ok(content.into())
    }

    /// Overwrites `sectors`, which lie below the journal's start, unless their file is recycled or deleted.
    pub fn erase_reclaimed(&self, sectors: Range<u64>) -> io::Result<()> {
        let numbers = self.numbers.lock();
        self.split_sectors(sectors, ZERO_FILL_SECTORS)
            .filter(|piece| numbers.contains(&piece.segment))
            .try_for_each(|piece| self.erase_stale(piece))
    }

    /// Overwrites those of `sectors`, which lie above the durable end, that the writer has not reached.
    pub fn erase_unwritten(&self, sectors: Range<u64>) -> io::Result<()> {
        self.claims.run_erasure(sectors, |unwritten| {
            self.split_sectors(unwritten, ZERO_FILL_SECTORS)
                .try_for_each(|piece| self.erase_stale(piece))
        })
    }

    /// Reads first, so that repeated erasures write no more than the journal has.
    fn erase_stale(&self, piece: Piece) -> io::Result<()> {
        let mut content = AlignedBuffer::new(piece.sectors.end - piece.sectors.start);
        let file = self.open_segment(piece.segment)?;
        match file.read_exact_at(&mut content, piece.offset) {
            Ok(()) if content.iter().fold(0, |bits, byte| bits | byte) == 0 => Ok(()),
            _ => self.erase_sectors(piece.sectors),
        }
    }

    pub(super) fn erase_sectors(&self, sectors: Range<u64>) -> io::Result<()> {
        self.write_zeros(sectors, |number| self.open_segment(number))
    }

    /// Makes durable what a killed process may have left in a volatile cache.
    pub(super) fn sync_sectors(&self, sectors: Range<u64>) -> io::Result<()> {
        let mut pieces = self.split_sectors(sectors, self.segment_sectors);
        pieces.try_for_each(|piece| self.open_segment(piece.segment)?.sync_data())
    }

    fn write_zeros(
        &self,
        sectors: Range<u64>,
        open_file: impl Fn(u64) -> io::Result<File>,
    ) -> io::Result<()> {
        let zeros = AlignedBuffer::new(ZERO_FILL_SECTORS);
        self.split_sectors(sectors, ZERO_FILL_SECTORS)
            .try_for_each(|piece| {
                open_file(piece.segment)?.write_all_at(&zeros[..piece.get_length()], piece.offset)
            })
    }

    /// Returns false if no segment lies below `start_sector`.
    fn recycle_segment(&self, numbers: &mut BTreeSet<u64>, start_sector: u64) -> io::Result<bool> {
        let Some(&free) = numbers.range(..start_sector / self.segment_sectors).next() else {
            return Ok(false);
        };
        self.link_segment(numbers, &self.get_path(free))?;
        Ok(numbers.remove(&free))
    }

    fn allocate_blocks(&self, file: &File) -> io::Result<()> {
        let length = self.segment_sectors * SECTOR_BYTES as u64;
        // A full XFS refuses the call even for a range that is allocated.
        if file.metadata()?.blocks() * STAT_BLOCK_BYTES >= length {
            return Ok(());
        }
        match retry_on_intr(|| fallocate(file, FallocateFlags::empty(), 0, length)) {
            Ok(()) | Err(Errno::OPNOTSUPP) => file.sync_all(),
            Err(error) => Err(error.into()),
        }
    }

    fn link_segment(&self, numbers: &mut BTreeSet<u64>, path: &Path) -> io::Result<()> {
        let number = self.end_number.load(Ordering::Acquire);
        fs::rename(path, self.get_path(number))?;
        sync_directory(&self.directory)?;
        numbers.insert(number);
        self.end_number.store(number + 1, Ordering::Release);
        Ok(())
    }

    /// Fails as a full file system does, if another segment would leave no space for overwrites.
    fn check_overwrite_space(&self, uncounted_bytes_max: u64) -> io::Result<()> {
        let mut status = statfs(&self.directory)?;
        if !COPY_ON_WRITE_TYPES.contains(&(status.f_type as u32)) {
            return Ok(());
        }
        let get_available_bytes = |status: &StatFs| status.f_bavail * status.f_bsize as u64;
        let required_bytes =
            (COPY_ON_WRITE_RESERVE_SEGMENTS + 1) * self.segment_sectors * SECTOR_BYTES as u64;
        let uncertain_bytes = required_bytes..required_bytes + uncounted_bytes_max;
        if uncertain_bytes.contains(&get_available_bytes(&status)) {
            // It also returns the write errors of other programs. The journal's writes return their own.
            if let Err(error) = syncfs(File::open(&self.directory)?) {
                tracing::warn!(%error, "cannot synchronize the journal's file system");
            }
            status = statfs(&self.directory)?;
        }
        if get_available_bytes(&status) < required_bytes {
            return Err(Errno::NOSPC.into());
        }
        Ok(())
    }

    fn create_file(&self, path: &Path, uncounted_bytes_max: u64) -> io::Result<File> {
        // Deleted segments count against the budget until their space is free.
        writeback::free_pending_bytes(self.segment_sectors * SECTOR_BYTES as u64);
        self.check_overwrite_space(uncounted_bytes_max)?;
        let file = File::create(path)?;
        file.set_len(self.segment_sectors * SECTOR_BYTES as u64)?;
        file.sync_all()?;
        open_synchronous(path)
    }

    fn open_segment(&self, number: u64) -> io::Result<File> {
        open_synchronous(&self.get_path(number))
    }

    fn get_path(&self, number: u64) -> PathBuf {
        self.directory.join(format!("{number:016x}"))
    }
}

pub fn is_device_full(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
    )
}

fn require_current(number: u64, sector: &[u8]) -> Result<()> {
    match classify_sector(sector, number) {
        SectorState::Current(_) => Ok(()),
        _ => Err(Error::Damaged(format!("sector {number} is invalid"))),
    }
}

/// Opens `path` so that each write is durable when it returns. A file system without direct I/O
/// rejects `O_DIRECT` with `EINVAL`.
fn open_synchronous(path: &Path) -> io::Result<File> {
    let open = |flags| {
        OpenOptions::new()
            .read(true)
            .write(true)
            .custom_flags(flags)
            .open(path)
    };
    match open(libc::O_DSYNC | libc::O_DIRECT) {
        Err(error) if error.raw_os_error() == Some(libc::EINVAL) => open(libc::O_DSYNC),
        result => result,
    }
}

/// A missing or short file is damage. Any other error may be transient, like a lack of descriptors.
fn classify_read_error(segment: u64, error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof => {
            Error::Damaged(format!("cannot read segment {segment}: {error}"))
        }
        _ => error.into(),
    }
}
