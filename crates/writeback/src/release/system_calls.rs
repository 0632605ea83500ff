//! What the release of disk space assumes of Linux.

use std::fs::File;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};
use rustix::io::{Errno, ReadWriteFlags, pwritev2};

/// The `libc` crate lacks this command. It has the same value on x86-64 and AArch64.
const F_SETSIG: libc::c_int = 10;

/// The most that the file system collects for one batch of discards.
const UNCOMMITTED_BYTES_MAX: u64 = 8 << 20;

static UNCOMMITTED_BYTES: AtomicU64 = AtomicU64::new(0);

/// Frees `range` at once. Blocks on the disk.
///
/// Ext4 and XFS collect their discards until they commit their journal, which is for up to 30 s. So
/// some calls force a commit with a synchronous write into the hole. An `fsync` would also write the
/// file's dirty pages.
pub fn punch_hole(file: &File, range: Range<u64>) -> io::Result<()> {
    if range.is_empty() {
        return Ok(());
    }
    let length = range.end - range.start;
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    fallocate(file, flags, range.start, length)?;
    if UNCOMMITTED_BYTES.fetch_add(length, Ordering::Relaxed) + length >= UNCOMMITTED_BYTES_MAX {
        UNCOMMITTED_BYTES.store(0, Ordering::Relaxed);
        // A failure costs only the pacing.
        let _ = pwritev2(
            file,
            &[IoSlice::new(&[0])],
            range.start,
            ReadWriteFlags::DSYNC,
        );
        fallocate(file, flags, range.start, length)?;
    }
    Ok(())
}

/// Returns a new open file description. A duplicate would share that of `file`.
pub fn reopen_file(file: &File) -> io::Result<File> {
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    File::options().write(true).open(path)
}

/// Returns whether `file` is the only open file description of its inode in any process, which is
/// when the kernel grants a write lease. Fails for another user's file without `CAP_LEASE`.
#[allow(unsafe_code)]
pub fn is_only_description(file: &File) -> io::Result<bool> {
    let call_fcntl = |command, argument: libc::c_int| {
        // SAFETY: the descriptor is open, and each of these commands takes an integer.
        match unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    };
    // An `open` through `/proc` during the lease signals this process. `SIGIO` would end it.
    call_fcntl(F_SETSIG, libc::SIGURG)?;
    match call_fcntl(libc::F_SETLEASE, libc::F_WRLCK) {
        Ok(()) => call_fcntl(libc::F_SETLEASE, libc::F_UNLCK).map(|()| true),
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
        Err(error) => Err(error),
    }
}

/// Returns the first offset from `offset` on that is not in a hole.
pub fn find_data(file: &File, offset: u64) -> io::Result<Option<u64>> {
    match seek(file, SeekFrom::Data(offset)) {
        Err(Errno::NXIO) => Ok(None),
        result => Ok(Some(result?)),
    }
}
