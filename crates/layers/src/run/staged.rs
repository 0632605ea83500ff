//! The objects of a flushed run until they are uploaded: in memory, or in the spill file.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use tokio::runtime::Handle;

use crate::spill::SpilledObject;
use crate::store::Reservation;

#[derive(Default)]
pub(crate) struct StagedObjects {
    objects: Vec<StagedObject>,
}

enum StagedObject {
    InMemory {
        bytes: Bytes,
        _reservation: Reservation,
    },
    Spilled(SpilledObject),
}

impl StagedObjects {
    /// Returns `None` for an object that is in memory.
    pub fn get_spilled_length(&self, object_index: u64) -> Option<u32> {
        match &self.objects[object_index as usize] {
            StagedObject::InMemory { .. } => None,
            StagedObject::Spilled(object) => Some(object.length),
        }
    }

    pub fn push_in_memory(&mut self, bytes: Bytes, mut reservation: Reservation) {
        reservation.set_byte_count(bytes.len() as u64);
        self.objects.push(StagedObject::InMemory {
            bytes,
            _reservation: reservation,
        });
    }

    pub fn push_spilled(&mut self, object: SpilledObject) {
        self.objects.push(StagedObject::Spilled(object));
    }

    /// The caller verifies the checksum of the extent that it reads.
    pub fn read_range(&self, object_index: u64, within: Range<u64>) -> io::Result<Bytes> {
        match &self.objects[object_index as usize] {
            StagedObject::InMemory { bytes, .. } => {
                Ok(bytes.slice(within.start as usize..within.end as usize))
            }
            StagedObject::Spilled(object) => Ok(object.read_range(within)?.into()),
        }
    }

    pub fn read_object(&self, object_index: u64) -> io::Result<Bytes> {
        match &self.objects[object_index as usize] {
            StagedObject::InMemory { bytes, .. } => Ok(bytes.clone()),
            StagedObject::Spilled(object) => Ok(object.read_verified()?.into()),
        }
    }
}

impl Drop for StagedObjects {
    /// Freeing gigabytes of the spill file takes long, and the last owner may be a read.
    fn drop(&mut self) {
        const INLINE_BYTES_MAX: u64 = 1 << 20;
        let lengths = (0..self.objects.len() as u64).filter_map(|it| self.get_spilled_length(it));
        if lengths.map(u64::from).sum::<u64>() > INLINE_BYTES_MAX
            && let Ok(runtime) = Handle::try_current()
        {
            let objects = std::mem::take(&mut self.objects);
            runtime.spawn_blocking(move || drop(objects));
        }
    }
}
