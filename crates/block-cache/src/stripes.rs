//! The files that hold the slots' pages.
//!
//! The kernel serializes the writes to one file, and a busy compute makes 200,000 a second. So the
//! slots are striped over several files.

use crate::Page;
use std::{fs::File, io, os::unix::fs::FileExt};
use types::PAGE_BYTES;

/// Environment variables that hold the numbers of the files' descriptors.
const CACHE_FILE_VARIABLES: [&str; 8] = [
    "BUNTING_CACHE_FILE_0_FD",
    "BUNTING_CACHE_FILE_1_FD",
    "BUNTING_CACHE_FILE_2_FD",
    "BUNTING_CACHE_FILE_3_FD",
    "BUNTING_CACHE_FILE_4_FD",
    "BUNTING_CACHE_FILE_5_FD",
    "BUNTING_CACHE_FILE_6_FD",
    "BUNTING_CACHE_FILE_7_FD",
];
/// This many consecutive slots, from index 1 on, are adjacent in one file.
pub(crate) const STRIPE_SLOT_COUNT: u32 = 64;

pub struct CacheFiles(Vec<File>);

impl CacheFiles {
    /// Calls `open_file` with each of `CACHE_FILE_VARIABLES`.
    pub fn open<E>(open_file: impl FnMut(&str) -> Result<File, E>) -> Result<Self, E> {
        let files = CACHE_FILE_VARIABLES.into_iter().map(open_file);
        files.collect::<Result<_, _>>().map(Self)
    }

    pub fn try_clone(&self) -> io::Result<Self> {
        let files = self.0.iter().map(File::try_clone);
        files.collect::<Result<_, _>>().map(Self)
    }

    /// Yields each file with its element of `CACHE_FILE_VARIABLES`.
    pub fn iter_files(&self) -> impl Iterator<Item = (&'static str, &File)> {
        CACHE_FILE_VARIABLES.into_iter().zip(&self.0)
    }

    fn locate_slot(&self, index: u32) -> (&File, u64) {
        let (stripe, file_count) = ((index - 1) / STRIPE_SLOT_COUNT, self.0.len() as u32);
        let position = stripe / file_count * STRIPE_SLOT_COUNT + (index - 1) % STRIPE_SLOT_COUNT;
        let file = &self.0[(stripe % file_count) as usize];
        (file, u64::from(position) * PAGE_BYTES as u64)
    }

    pub(crate) fn read_page(&self, index: u32, page: &mut Page) -> io::Result<()> {
        let (file, offset) = self.locate_slot(index);
        file.read_exact_at(page, offset)
    }

    /// Writes the concatenated `pages` to the slots from `index` on.
    pub(crate) fn write_pages(&self, mut index: u32, mut pages: &[u8]) -> io::Result<()> {
        while !pages.is_empty() {
            let slot_count = STRIPE_SLOT_COUNT - (index - 1) % STRIPE_SLOT_COUNT;
            let (stripe, rest) = pages.split_at(pages.len().min(slot_count as usize * PAGE_BYTES));
            let (file, offset) = self.locate_slot(index);
            file.write_all_at(stripe, offset)?;
            (index, pages) = (index + slot_count, rest);
        }
        Ok(())
    }
}
