//! Sends written data to the disk, and frees disk space, in small pieces.
//!
//! The kernel submits all dirty pages of a file at once. Every other request to that disk, such as a
//! journal write or a page read, then waits for up to a tenth of a second (journal/background-pacing.md).

mod release;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Weak};
use std::time::Instant;

pub use release::{
    ensure_available_bytes, free_pending_bytes, get_pending_bytes, punch_hole, release_range,
    release_when_closed, remove_directory, remove_file,
};

const PIECE_BYTES: u64 = 1 << 20;
/// Smaller writes are scattered, and left to the kernel.
const RANGE_BYTES_MIN: u64 = 128 << 10;
const QUEUED_RANGES_MAX: usize = 16_384;

/// Returns once the dirty pages of `range` have reached the disk, which may not have made them durable.
/// An empty range stands for the rest of the file. A later `fsync` does not report an error again.
#[allow(unsafe_code)]
pub fn write_dirty_pages(file: &File, range: Range<u64>) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
        | libc::SYNC_FILE_RANGE_WRITE
        | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    let [offset, length] = [range.start, range.end - range.start].map(u64::cast_signed);
    // SAFETY: the descriptor is open, and no argument is a pointer.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// A thread that writes cache files back, and keeps the disk busy for at most half of the time. It
/// ignores errors, and leaves to the kernel what it cannot keep up with. The default has no thread.
#[derive(Clone, Default)]
pub struct PacedWriteback(Option<SyncSender<(Weak<File>, Range<u64>)>>);

impl PacedWriteback {
    /// The thread ends after the last clone is dropped.
    pub fn start() -> io::Result<Self> {
        Self::start_with(|file, piece| {
            let start = Instant::now();
            let _ = write_dirty_pages(file, piece);
            std::thread::sleep(start.elapsed());
        })
    }

    fn start_with(write_piece: impl Fn(&File, Range<u64>) + Send + 'static) -> io::Result<Self> {
        let (sender, receiver) = sync_channel::<(Weak<File>, Range<u64>)>(QUEUED_RANGES_MAX);
        let write_ranges = move || {
            for (file, range) in receiver {
                for start in range.clone().step_by(PIECE_BYTES as usize) {
                    let Some(file) = file.upgrade() else { break };
                    write_piece(&file, start..range.end.min(start + PIECE_BYTES));
                }
            }
        };
        let builder = std::thread::Builder::new().name("writeback".into());
        builder.spawn(write_ranges)?;
        Ok(Self(Some(sender)))
    }

    /// Does not block. Nothing is written once the caller has dropped `file`.
    pub fn queue_range(&self, file: &Arc<File>, range: Range<u64>) {
        if let Some(sender) = &self.0
            && range.end - range.start >= RANGE_BYTES_MIN
        {
            let _ = sender.try_send((Arc::downgrade(file), range));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_large_ranges_of_open_files_in_pieces() {
        let (sender, pieces) = sync_channel(0);
        let write_piece = move |file: &File, piece: Range<u64>| {
            write_dirty_pages(file, piece.clone()).unwrap();
            sender.send(piece).unwrap();
        };
        let writeback = PacedWriteback::start_with(write_piece).unwrap();
        let [open, closed] = [0; 2].map(|_| Arc::new(tempfile::tempfile().unwrap()));
        let [middle, end] = [10 + PIECE_BYTES, 20 + PIECE_BYTES];
        writeback.queue_range(&open, 10..end);
        writeback.queue_range(&open, 0..RANGE_BYTES_MIN - 1);
        writeback.queue_range(&closed, 0..end);
        drop((closed, writeback));
        assert_eq!(Vec::from_iter(pieces), [10..middle, middle..end]);
    }
}
