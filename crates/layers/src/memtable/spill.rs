//! The values of an append that is too large for memory.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

const CHECKSUM_BYTES: usize = 4;

/// An unnamed file, in which each value is followed by its checksum.
#[derive(Default)]
pub(super) struct SpillFile {
    file: Option<File>,
    length: u64,
}

impl SpillFile {
    pub fn create_if_missing(&mut self, directory: &Path) -> io::Result<()> {
        if self.file.is_none() {
            self.file = Some(tempfile::tempfile_in(directory)?);
        }
        Ok(())
    }

    fn get_file(&self) -> &File {
        self.file.as_ref().expect("the spill file must be created")
    }

    pub fn append_value(&mut self, value: &[u8]) -> io::Result<Range<u64>> {
        let record = [value, &crc_fast::crc32_iscsi(value).to_le_bytes()].concat();
        let start = self.length;
        self.get_file().write_all_at(&record, start)?;
        self.length += record.len() as u64;
        Ok(start..start + value.len() as u64)
    }

    pub fn read_value(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let length = (range.end - range.start) as usize;
        let mut value = vec![0; length + CHECKSUM_BYTES];
        self.get_file().read_exact_at(&mut value, range.start)?;
        let checksum = value.split_off(length);
        match checksum == crc_fast::crc32_iscsi(&value).to_le_bytes() {
            true => Ok(value),
            false => Err(io::Error::other("a spilled value has a wrong checksum")),
        }
    }
}
