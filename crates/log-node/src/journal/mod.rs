//! One sequence of batches for all logs, stored in recycled segment files.
//!
//! A batch is one group commit. At most one batch is being written at any time, so a crash can
//! tear only the last one. `docs/formats/journal.md` describes the encoding.

mod control;
mod entry;
#[cfg(test)]
mod fixture;
mod scan;
mod sector;
mod segments;
mod tail;
#[cfg(test)]
mod tests;
mod unreadable;
mod write_claims;
mod writer;

pub use control::{Control, ControlFile};
pub use entry::{Entry, Location, decode_entries};
pub use scan::scan_journal;
pub use sector::{SECTOR_BYTES, get_batch_sector_count};
pub use segments::{Segments, is_device_full};
pub use tail::{Batch, Tail};
pub use writer::Writer;

use std::{fs::File, io, path::Path};

pub type Result<T> = std::result::Result<T, Error>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Acknowledged data may be lost, so the disk must get a new identity.
    #[error("the journal is damaged: {0}")]
    Damaged(String),
    /// Says nothing about the journal's contents.
    #[error("journal I/O failed: {0}")]
    Io(#[from] io::Error),
}

pub fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}
