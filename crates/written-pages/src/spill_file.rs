//! One compute's pages on the host's disk, outside its cache. The file has no name and is never
//! synchronized, so readers verify checksums.

use parking_lot::Mutex;
use rangemap::RangeSet;
use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{Arc, OnceLock},
};
use tokio::sync::watch;
use types::PAGE_BYTES;

/// The indexes that hold no page.
#[derive(Default)]
struct FreeSpace {
    /// These still have disk blocks.
    reusable: RangeSet<u32>,
    holes: RangeSet<u32>,
    used_count: u32,
}

pub struct SpillFile {
    directory: PathBuf,
    /// Most computes never spill, so the first write creates it.
    file: OnceLock<Arc<File>>,
    is_disk_low: watch::Receiver<bool>,
    space: Mutex<FreeSpace>,
    size_gauge: metrics::Gauge,
}

/// Owns one index of the file, so no read can see that index reused.
pub struct DiskPage {
    owner: Arc<SpillFile>,
    index: u32,
}

fn convert_to_bytes(page_count: u32) -> u64 {
    u64::from(page_count) * PAGE_BYTES as u64
}

impl DiskPage {
    /// Blocks the thread.
    pub fn read_page(&self, page: &mut [u8]) -> io::Result<()> {
        let file = self.owner.file.get().expect("a written page has a file");
        file.read_exact_at(page, convert_to_bytes(self.index))
    }
}

impl Drop for DiskPage {
    fn drop(&mut self) {
        let mut space = self.owner.space.lock();
        space.reusable.insert(self.index..self.index + 1);
        space.used_count -= 1;
        self.owner.size_gauge.decrement(PAGE_BYTES as f64);
    }
}

impl SpillFile {
    pub fn new(
        directory: PathBuf,
        byte_count_max: u64,
        is_disk_low: watch::Receiver<bool>,
    ) -> Arc<Self> {
        let page_count_max = u32::try_from(byte_count_max / PAGE_BYTES as u64).unwrap_or(u32::MAX);
        let holes = RangeSet::from_iter((page_count_max > 0).then_some(0..page_count_max));
        Arc::new(Self {
            directory,
            file: OnceLock::new(),
            is_disk_low,
            space: Mutex::new(FreeSpace {
                holes,
                ..FreeSpace::default()
            }),
            size_gauge: metrics::gauge!("bunting_compute_spill_file_bytes"),
        })
    }

    pub fn has_space(&self) -> bool {
        let space = self.space.lock();
        !space.reusable.is_empty() || !(space.holes.is_empty() || *self.is_disk_low.borrow())
    }

    fn allocate_page(self: &Arc<Self>) -> Option<DiskPage> {
        let space = &mut *self.space.lock();
        let may_grow = space.reusable.is_empty() && !*self.is_disk_low.borrow();
        let indexes = if may_grow {
            &mut space.holes
        } else {
            &mut space.reusable
        };
        let index = indexes.first()?.start;
        indexes.remove(index..index + 1);
        space.used_count += 1;
        self.size_gauge.increment(PAGE_BYTES as f64);
        let owner = self.clone();
        Some(DiskPage { owner, index })
    }

    /// Writes as many of the concatenated `pages` as fit. Blocks the thread.
    pub fn write_pages(self: &Arc<Self>, mut pages: &[u8]) -> io::Result<Vec<DiskPage>> {
        let file = match self.file.get() {
            Some(file) => file,
            None => {
                let file = tempfile::tempfile_in(&self.directory)?;
                self.file.get_or_init(|| file.into())
            }
        };
        let allocated =
            Vec::from_iter(pages.chunks(PAGE_BYTES).map_while(|_| self.allocate_page()));
        for run in allocated.chunk_by(|left, right| left.index + 1 == right.index) {
            let bytes;
            (bytes, pages) = pages.split_at(run.len() * PAGE_BYTES);
            file.write_all_at(bytes, convert_to_bytes(run[0].index))?;
        }
        Ok(allocated)
    }

    /// Returns the disk blocks of dropped pages to the file system, once they outnumber the others.
    /// Blocks the thread.
    pub fn release_space(self: &Arc<Self>) {
        let mut space = self.space.lock();
        let reusable_count: usize = space.reusable.iter().map(|range| range.len()).sum();
        let Some(file) = self
            .file
            .get()
            .filter(|_| reusable_count > space.used_count as usize)
        else {
            return;
        };
        let ranges = std::mem::take(&mut space.reusable);
        drop(space);
        for range in ranges {
            let offsets = convert_to_bytes(range.start)..convert_to_bytes(range.end);
            let owner = self.clone();
            let add_hole = move || owner.space.lock().holes.insert(range);
            // After a failure, the blocks remain until the compute stops.
            let _ = writeback::release_range(file, offsets, add_hole);
        }
    }
}

impl Drop for SpillFile {
    fn drop(&mut self) {
        if let Some(file) = self.file.get() {
            writeback::release_when_closed(file);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::MetadataExt;

    #[test]
    fn stays_within_its_limit_and_only_reuses_space_while_the_disk_is_low() {
        let (is_disk_low, receiver) = watch::channel(false);
        let file = SpillFile::new(std::env::temp_dir(), convert_to_bytes(4), receiver);
        let write = |values: &[u8]| {
            let pages = Vec::from_iter(values.iter().map(|value| [*value; PAGE_BYTES]));
            file.write_pages(pages.as_flattened()).unwrap()
        };
        let mut pages = write(&[1, 2, 3]);
        pages.remove(1);
        is_disk_low.send_replace(true);
        pages.extend(write(&[4, 5]));
        assert!(!file.has_space());
        is_disk_low.send_replace(false);
        pages.extend(write(&[6, 7]));
        let read_value = |page: DiskPage| {
            let mut bytes = [0; PAGE_BYTES];
            page.read_page(&mut bytes).unwrap();
            drop(page);
            file.release_space();
            bytes[0]
        };
        assert_eq!(
            Vec::from_iter(pages.into_iter().map(read_value)),
            [1, 3, 4, 6]
        );
        assert_eq!(file.file.get().unwrap().metadata().unwrap().blocks(), 0);
    }
}
