//! The disk space of layers that await their upload.
//!
//! All branches append to one unnamed, sparse file, so a long outage takes no more descriptors than
//! a short one, and a crash leaves nothing behind. The log still holds the file's contents.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rustix::fs::statvfs;

use crate::store::{Reservation, Usage};

/// A further file follows, far below the largest file size of ext4.
const FILE_BYTES_MAX: u64 = 1 << 40;
const BLOCK_BYTES: u64 = 4096;
/// Without a configured size, the spill may take between these shares of the space that other
/// programs leave.
const DEFAULT_PERCENT_MIN: u64 = 10;
const DEFAULT_PERCENT_MAX: u64 = 80;
/// What it leaves for the protected runs, of their size. The disk cache fills 80% of that.
const PROTECTED_RESERVE_PERCENT: u64 = 140;

pub(crate) struct Spill {
    directory: PathBuf,
    configured_bytes: Option<u64>,
    limit_bytes: AtomicU64,
    usage: Usage,
    /// The file that takes new objects, and its length.
    open_file: Mutex<(Weak<File>, u64)>,
}

pub(crate) struct SpilledObject {
    file: Arc<File>,
    offset: u64,
    pub length: u32,
    checksum: u32,
    /// `None` only during `drop`.
    reservation: Option<Reservation>,
}

impl Spill {
    pub fn new(directory: PathBuf, configured_bytes: Option<u64>) -> Self {
        let spill = Self {
            directory,
            configured_bytes,
            limit_bytes: AtomicU64::new(0),
            usage: Usage::new("bunting_page_spilled_layer_bytes"),
            open_file: Mutex::default(),
        };
        spill.update_limit(0, 0);
        spill
    }

    pub fn get_byte_count(&self) -> u64 {
        self.usage.get_byte_count()
    }

    pub fn get_limit_bytes(&self) -> u64 {
        self.limit_bytes.load(Ordering::Relaxed)
    }

    /// The disk cache holds `cached_bytes`, and gives way except for `protected_bytes`, which it could
    /// not download again in an outage. Blocks on the disk.
    pub fn update_limit(&self, cached_bytes: u64, protected_bytes: u64) {
        let limit_bytes = self.configured_bytes.unwrap_or_else(|| {
            let free_bytes = statvfs(&self.directory).map_or(0, |it| it.f_bavail * it.f_frsize);
            compute_default_limit(
                free_bytes + cached_bytes + self.get_byte_count(),
                protected_bytes,
            )
        });
        self.limit_bytes.store(limit_bytes, Ordering::Relaxed);
        metrics::gauge!("bunting_page_spill_budget_bytes").set(limit_bytes as f64);
    }

    /// Blocks on the disk.
    pub fn write_object(&self, bytes: &[u8]) -> io::Result<SpilledObject> {
        let mut open_file = self.open_file.lock();
        let (file, offset) = match open_file.0.upgrade() {
            Some(file) if open_file.1 < FILE_BYTES_MAX => (file, open_file.1),
            _ => (Arc::new(tempfile::tempfile_in(&self.directory)?), 0),
        };
        let byte_count = (bytes.len() as u64).next_multiple_of(BLOCK_BYTES);
        *open_file = (Arc::downgrade(&file), offset + byte_count);
        drop(open_file);
        let mut reservation = self.usage.create_reservation();
        reservation.set_byte_count(byte_count);
        let object = SpilledObject {
            file,
            offset,
            length: bytes.len() as u32,
            checksum: crc_fast::crc32_iscsi(bytes),
            reservation: Some(reservation),
        };
        object.file.write_all_at(bytes, offset).map(|()| object)
    }
}

fn compute_default_limit(usable_bytes: u64, protected_bytes: u64) -> u64 {
    let percent_bytes = usable_bytes / 100;
    usable_bytes
        .saturating_sub(protected_bytes / 100 * PROTECTED_RESERVE_PERCENT)
        .clamp(
            percent_bytes * DEFAULT_PERCENT_MIN,
            percent_bytes * DEFAULT_PERCENT_MAX,
        )
}

impl SpilledObject {
    /// Verifies nothing.
    pub fn read_range(&self, within: std::ops::Range<u64>) -> io::Result<Vec<u8>> {
        let mut buffer = vec![0; (within.end - within.start) as usize];
        self.file
            .read_exact_at(&mut buffer, self.offset + within.start)?;
        Ok(buffer)
    }

    pub fn read_verified(&self) -> io::Result<Vec<u8>> {
        let bytes = self.read_range(0..self.length.into())?;
        if crc_fast::crc32_iscsi(&bytes) == self.checksum {
            Ok(bytes)
        } else {
            Err(io::Error::other("a spilled layer has a wrong checksum"))
        }
    }
}

impl Drop for SpilledObject {
    /// Blocks on the disk. After a failure, the space is freed with the file's last object.
    fn drop(&mut self) {
        let byte_count = u64::from(self.length).next_multiple_of(BLOCK_BYTES);
        let (range, reservation) = (
            self.offset..self.offset + byte_count,
            self.reservation.take(),
        );
        let _ = writeback::release_range(&self.file, range, move || drop(reservation));
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn default_limit_leaves_the_current_pages_on_disk() {
        let limits = [0, 2000, 6000].map(|protected| compute_default_limit(6000, protected));
        assert_eq!(limits, [4800, 3200, 600]);
    }

    #[test]
    fn dropped_object_frees_its_blocks_and_no_others() {
        let spill = Spill::new(std::env::temp_dir(), None);
        let [first, second] = [1, 2].map(|byte| spill.write_object(&[byte; 100_000]).unwrap());
        drop(first);
        assert_eq!(second.read_verified().unwrap(), [2; 100_000]);
        assert!(second.file.metadata().unwrap().blocks() * 512 < 150_000);
    }
}
