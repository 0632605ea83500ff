//! Keeps large objects from filling the queue of a disk that log nodes share.
//!
//! One `fsync` of a whole object submits all of it at once, and each commit's journal write then
//! waits behind it (journal/commit-path.md).

use std::fs::File;
use std::io::{self, Write};

use bytes::Bytes;

const WRITEBACK_BYTES: usize = 256 << 10;

/// Appends `chunks` to `file`, and waits for writeback after every `WRITEBACK_BYTES`. The data is
/// not durable until the caller synchronizes `file`.
pub(crate) fn write_with_writeback(file: &mut File, chunks: &[Bytes]) -> io::Result<()> {
    let mut dirty_byte_count = 0;
    for bytes in chunks
        .iter()
        .flat_map(|chunk| chunk.chunks(WRITEBACK_BYTES))
    {
        file.write_all(bytes)?;
        dirty_byte_count += bytes.len();
        if dirty_byte_count >= WRITEBACK_BYTES {
            ::writeback::write_dirty_pages(file, 0..0)?;
            dirty_byte_count = 0;
        }
    }
    Ok(())
}
