//! The objects of a flushed run until they are uploaded: in memory, or in a spill file.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;

use crate::store::{Reservation, StoreCore};

#[derive(Default)]
pub(crate) struct StagedObjects {
    objects: Vec<(StagedObject, Reservation)>,
    /// Unnamed, so a crash leaves nothing behind. The log still holds its contents.
    /// It is paired with a clone of `StoreCore::spill_file_counter`.
    spill_file: Option<(File, Arc<()>)>,
    spill_length: u64,
}

enum StagedObject {
    InMemory(Bytes),
    Spilled { range: Range<u64>, checksum: u32 },
}

impl StagedObjects {
    /// Returns `None` for an object that is in memory.
    pub fn get_spilled_length(&self, object_index: u64) -> Option<u32> {
        match &self.objects[object_index as usize].0 {
            StagedObject::InMemory(_) => None,
            StagedObject::Spilled { range, .. } => Some((range.end - range.start) as u32),
        }
    }

    pub fn push_in_memory(&mut self, bytes: Bytes, mut reservation: Reservation) {
        reservation.set_byte_count(bytes.len() as u64);
        self.objects
            .push((StagedObject::InMemory(bytes), reservation));
    }

    pub fn push_spilled(&mut self, bytes: &[u8], store: &StoreCore) -> io::Result<()> {
        let (file, _) = match &mut self.spill_file {
            Some(file) => file,
            empty => empty.insert((
                tempfile::tempfile_in(&store.directory)?,
                store.spill_file_counter.clone(),
            )),
        };
        file.write_all_at(bytes, self.spill_length)?;
        let range = self.spill_length..self.spill_length + bytes.len() as u64;
        self.spill_length = range.end;
        let mut reservation = store.spill_usage.create_reservation();
        reservation.set_byte_count(bytes.len() as u64);
        let checksum = crc_fast::crc32_iscsi(bytes);
        self.objects
            .push((StagedObject::Spilled { range, checksum }, reservation));
        Ok(())
    }

    /// The caller verifies the checksum of the extent that it reads.
    pub fn read_range(&self, object_index: u64, within: Range<u64>) -> io::Result<Bytes> {
        match &self.objects[object_index as usize].0 {
            StagedObject::InMemory(bytes) => {
                Ok(bytes.slice(within.start as usize..within.end as usize))
            }
            StagedObject::Spilled { range, .. } => {
                let (file, _) = self.spill_file.as_ref().expect("a spill needs a file");
                let mut buffer = vec![0; (within.end - within.start) as usize];
                file.read_exact_at(&mut buffer, range.start + within.start)?;
                Ok(buffer.into())
            }
        }
    }

    pub fn read_object(&self, object_index: u64) -> io::Result<Bytes> {
        match &self.objects[object_index as usize].0 {
            StagedObject::InMemory(bytes) => Ok(bytes.clone()),
            StagedObject::Spilled { range, checksum } => {
                let bytes = self.read_range(object_index, 0..range.end - range.start)?;
                if crc_fast::crc32_iscsi(&bytes) == *checksum {
                    Ok(bytes)
                } else {
                    Err(io::Error::other("a spilled layer has a wrong checksum"))
                }
            }
        }
    }
}
