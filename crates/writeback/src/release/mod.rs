//! Returns disk space to the file system in small pieces, on one thread for the whole process.
//!
//! On a file system with the option `discard`, freeing a large file at once keeps the disk busy, and
//! each journal write and page read waits behind that (journal/paced-deletion.md).
//!
//! **Invariant:** pending space belongs to files without a name, so the kernel frees it when the
//! process ends. No byte of a file is freed while another descriptor can read it, except by
//! [`release_range`].

mod queue;
mod system_calls;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Arc, LazyLock};

use queue::{IMMEDIATE_BYTES_MAX, ReleaseQueue};
pub use system_calls::punch_hole;

static QUEUE: LazyLock<Arc<ReleaseQueue>> = LazyLock::new(Arc::default);

/// Frees the space of `file` once all of its descriptors in all processes are closed. Does nothing
/// if the file has a name, is small, or cannot be queued, so that its last `close` frees it.
pub fn release_when_closed(file: &File) {
    QUEUE.add_file(file);
    QUEUE.start_thread();
}

/// Makes `range` of the unnamed `file` a hole, and then calls `on_freed`. Nothing may write to `range`
/// before that, and a read of it returns arbitrary bytes. Blocks on the disk for the first piece,
/// whose error it returns.
pub fn release_range(
    file: &Arc<File>,
    range: Range<u64>,
    on_freed: impl FnOnce() + Send + 'static,
) -> io::Result<()> {
    let result = QUEUE.add_range(file, range, Box::new(on_freed));
    QUEUE.start_thread();
    result
}

/// Returns the disk space that this process has released, and that is not free yet.
pub fn get_pending_bytes() -> u64 {
    QUEUE.get_pending_bytes()
}

/// Frees at least `byte_count` of that space without pacing, or else all that no descriptor can read.
/// Blocks on the disk.
pub fn free_pending_bytes(byte_count: u64) {
    QUEUE.free_bytes(byte_count);
}

/// Frees pending space until the file system of `path` has `byte_count` available. Blocks on the disk.
pub fn ensure_available_bytes(path: &Path, byte_count: u64) {
    if get_pending_bytes() > 0
        && let Ok(status) = rustix::fs::statvfs(path)
    {
        free_pending_bytes(byte_count.saturating_sub(status.f_bavail * status.f_frsize));
    }
}

/// Like [`std::fs::remove_file`], with [`release_when_closed`].
pub fn remove_file(path: &Path) -> io::Result<()> {
    let file = open_path(path);
    std::fs::remove_file(path)?;
    file.iter().for_each(release_when_closed);
    Ok(())
}

/// Like [`std::fs::remove_dir_all`], with [`release_when_closed`].
pub fn remove_directory(path: &Path) -> io::Result<()> {
    // Only `remove_dir_all` unlinks, because it follows no link that replaces a directory meanwhile.
    // A file that the walk reaches through such a link keeps its name, and so its contents.
    let entries = walkdir::WalkDir::new(path).follow_root_links(false);
    let is_large = |entry: &walkdir::DirEntry| {
        let metadata = entry.metadata();
        metadata.is_ok_and(|it| it.is_file() && count_allocated_bytes(&it) > IMMEDIATE_BYTES_MAX)
    };
    let large_files = entries.into_iter().flatten().filter(is_large);
    let files = large_files.filter_map(|entry| open_path(entry.path()).ok());
    let files = Vec::from_iter(files.take(queue::compute_request_count_max()));
    let result = std::fs::remove_dir_all(path);
    files.into_iter().for_each(|it| release_when_closed(&it));
    result
}

/// `O_PATH` opens no device or pipe, should the owner of the directory have put one at `path`.
fn open_path(path: &Path) -> io::Result<File> {
    let flags = libc::O_PATH | libc::O_NOFOLLOW;
    File::options().read(true).custom_flags(flags).open(path)
}

fn count_allocated_bytes(metadata: &std::fs::Metadata) -> u64 {
    const STAT_BLOCK_BYTES: u64 = 512;
    metadata.blocks() * STAT_BLOCK_BYTES
}
