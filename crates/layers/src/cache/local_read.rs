//! Reads of cache files on the caller's thread.

use std::fs::File;
use std::io::IoSliceMut;
use std::os::unix::fs::FileExt;

use rustix::io::{ReadWriteFlags, preadv2};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadMode {
    /// Reads only what the kernel has in memory. The kernel starts to read the rest from the disk.
    NonBlocking,
    Blocking,
}

/// Why the local caches did not answer a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Miss {
    /// A read with [`ReadMode::Blocking`] may succeed.
    WouldBlock,
    /// The data is absent or invalid.
    Unavailable,
}

pub(crate) fn read_file(
    file: &File,
    offset: u64,
    buffer: &mut [u8],
    mode: ReadMode,
) -> Result<(), Miss> {
    if mode == ReadMode::Blocking {
        let result = file.read_exact_at(buffer, offset);
        return result.map_err(|_| Miss::Unavailable);
    }
    let (length, buffers) = (buffer.len(), &mut [IoSliceMut::new(buffer)]);
    let is_complete = preadv2(file, buffers, offset, ReadWriteFlags::NOWAIT) == Ok(length);
    is_complete.then_some(()).ok_or(Miss::WouldBlock)
}
