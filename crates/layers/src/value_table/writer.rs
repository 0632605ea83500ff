//! Everything that changes a table's log: new images, deltas that leave memory, and erasure.
//! Apart from [`ValueTable::queue_image`], each function blocks on the disk.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use types::Lsn;

use super::budget::Usage;
use super::entries::EntryId;
use super::log::{HOLE_ALIGNMENT_BYTES, RecordBuffer};
use super::{PART_COUNT, ValueTable};

/// An erasure takes at least one in this many bytes of the log, because it visits every entry.
const ERASURE_DIVISOR: u64 = 16;

#[derive(Default)]
pub(super) struct WriteQueue {
    images: Vec<QueuedImage>,
    has_task: bool,
    /// The part whose deltas leave memory next.
    spill_index: usize,
}

pub(super) struct QueuedImage {
    pub id: EntryId,
    pub lsn: Lsn,
    pub value: Bytes,
    /// How much of the entry's deltas `value` includes.
    pub folded_bytes: usize,
}

impl ValueTable {
    /// Returns false if the disk is too far behind.
    pub(super) fn queue_image(self: &Arc<Self>, image: QueuedImage) -> bool {
        let Ok(permit) = self.budget.queue_permits.try_acquire() else {
            return false;
        };
        permit.forget();
        let mut queue = self.queue.lock();
        queue.images.push(image);
        if queue.images.len() >= self.budget.images_per_write
            && !std::mem::replace(&mut queue.has_task, true)
        {
            drop(queue);
            let table = self.clone();
            self.budget.spawn_task(move || table.write_queued_images());
        }
        true
    }

    pub(super) fn write_queued_images(&self) {
        let mut positions = self.positions.lock();
        let images = {
            let mut queue = self.queue.lock();
            queue.has_task = false;
            std::mem::take(&mut queue.images)
        };
        let (mut buffer, mut records) = (RecordBuffer::new(positions.end), Vec::new());
        // Growth would copy the records several times.
        buffer.bytes.reserve(
            images
                .iter()
                .map(|it| it.value.len() + it.value.len() / 64)
                .sum(),
        );
        for image in &images {
            if self.lock_entries(image.id.0).find_entry(image.id).is_some() {
                let bytes = lz4::block::compress(&image.value, None, true);
                let bytes = bytes.expect("an image must be smaller than a batch");
                records.push((image, buffer.add_record(&bytes)));
            }
        }
        let is_written = self.append_records(&mut positions, &buffer);
        self.budget
            .metrics
            .write_count
            .increment(records.len() as u64);
        for (image, record) in records {
            let mut entries = self.lock_entries(image.id.0);
            if is_written {
                entries.replace_image(image.id, record, image.lsn, image.folded_bytes);
            } else {
                entries.remove_entry(image.id);
            }
        }
        self.budget.queue_permits.add_permits(images.len());
    }

    /// A failed write may have taken space too.
    fn append_records(&self, positions: &mut Range<u64>, buffer: &RecordBuffer) -> bool {
        positions.end = buffer.get_end();
        let metrics = &self.budget.metrics;
        metrics.written_bytes.increment(buffer.bytes.len() as u64);
        let result = self.log.write_records(buffer);
        metrics.write_error_count.increment(result.is_err().into());
        result.is_ok()
    }

    pub(super) fn measure_usage(&self) -> Usage {
        let positions = self.positions.lock().clone();
        let mut usage = Usage {
            disk_bytes: positions.end - positions.start,
            ..Usage::default()
        };
        for part in &self.parts {
            let entries = part.0.lock();
            usage.entry_count += entries.get_count() as u64;
            usage.delta_bytes += entries.get_delta_bytes() as u64;
        }
        usage
    }

    /// Reduces `usage`, which is this table's, to `limits`.
    pub(super) fn reduce_usage(&self, usage: &mut Usage, limits: Usage) {
        let mut excess_bytes = usage.delta_bytes.saturating_sub(limits.delta_bytes);
        for _ in 0..2 * PART_COUNT {
            if excess_bytes > 0 {
                excess_bytes = excess_bytes.saturating_sub(self.spill_next_part());
            }
        }
        if usage.delta_bytes > limits.delta_bytes {
            *usage = self.measure_usage();
        }
        while usage.disk_bytes > limits.disk_bytes
            || usage.entry_count > limits.entry_count && usage.disk_bytes > 0
        {
            let excess_bytes = usage.disk_bytes.saturating_sub(limits.disk_bytes);
            self.erase_oldest(excess_bytes.max(usage.disk_bytes.div_ceil(ERASURE_DIVISOR)));
            *usage = self.measure_usage();
        }
    }

    /// Moves the longer deltas of one part from memory to the log, and returns their size.
    fn spill_next_part(&self) -> u64 {
        let mut positions = self.positions.lock();
        let part = {
            let index = &mut self.queue.lock().spill_index;
            *index = (*index + 1) % PART_COUNT;
            &self.parts[*index].0
        };
        let (mut buffer, mut records) = (RecordBuffer::new(positions.end), Vec::new());
        let ids = part.lock().list_large_entries();
        for id in ids {
            if let Some(entry) = part.lock().find_entry(id) {
                records.push((id, buffer.add_record(&entry.deltas)));
            }
        }
        let is_written = self.append_records(&mut positions, &buffer);
        for (id, record) in records {
            if is_written {
                part.lock().spill_deltas(id, record);
            } else {
                part.lock().remove_entry(id);
            }
        }
        buffer.bytes.len() as u64
    }

    fn erase_oldest(&self, byte_count: u64) {
        let erased = {
            let mut positions = self.positions.lock();
            let start = positions.start;
            positions.start = positions.end.min(start + byte_count);
            start..positions.start
        };
        for part in &self.parts {
            part.0.lock().remove_erased(erased.end);
        }
        if self.log.erase_positions(erased.clone()).is_err() {
            let mut positions = self.positions.lock();
            positions.start = positions.start.min(erased.start);
            drop(positions);
            self.erase_values();
        }
    }

    /// Removes every value from memory and from the disk.
    pub fn erase_values(&self) {
        self.remove_entries();
        self.write_queued_images();
        let mut positions = self.positions.lock();
        positions.end = positions.end.next_multiple_of(HOLE_ALIGNMENT_BYTES);
        if self.log.erase_positions(positions.clone()).is_err() && self.log.erase_all().is_err() {
            self.budget.metrics.write_error_count.increment(1);
        }
        positions.start = positions.end;
    }

    pub(super) fn set_horizon(&self, horizon: Lsn) {
        self.horizon.store(horizon.0, Ordering::Relaxed);
    }
}

impl Drop for ValueTable {
    fn drop(&mut self) {
        let queued_count = self.queue.get_mut().images.len();
        self.budget.queue_permits.add_permits(queued_count);
    }
}
