//! Divides the memory budget among the buffers that can grow.

use log_archive::OBJECT_WAL_BYTES_TARGET;

const BUDGET_BYTES_MIN: u64 = 256 << 20;
/// More memory makes uploads, reads and streams no faster.
const TRANSFER_BYTES_MAX: u64 = 1 << 30;
/// A decoded frame, in each of the vectors that a read or an upload keeps it in.
const FRAME_MEMORY_BYTES: u64 = 256;
/// The frames, their concatenation, the encoded result, and the reader's or compressor's buffers.
const TRANSFER_COPY_COUNT: u64 = 4;
/// This many background objects can be compressed at once.
const CONCURRENT_COMPRESSION_COUNT: u64 = 3;
/// This many full responses can be built at once.
const CONCURRENT_READ_COUNT: u64 = 8;
const READ_WAL_BYTES_TARGET: u64 = 2 << 20;

/// Limits in bytes. They leave over an eighth of the budget to the program, the logs' states and
/// memory that is freed but still resident.
#[derive(Clone, Copy, Debug)]
pub struct MemoryShares {
    /// The end of the journal.
    pub cache_bytes: u64,
    /// The positions of the logs' frames in the journal.
    pub index_bytes: u64,
    pub background_upload_bytes: u32,
    pub requested_upload_bytes: u32,
    pub read_bytes: u32,
    /// The log of sharded tenants, while and after it is split.
    pub split_bytes: u32,
    /// The requests of writers.
    pub receive_bytes: u32,
}

impl MemoryShares {
    pub fn divide_budget(budget_bytes: u64) -> anyhow::Result<Self> {
        anyhow::ensure!(
            budget_bytes >= BUDGET_BYTES_MIN,
            "--memory-budget (BUNTING_LOG_MEMORY_BUDGET) is {budget_bytes} bytes, and must be at \
             least {}MiB on a log node",
            BUDGET_BYTES_MIN >> 20
        );
        let get_share = |thirty_seconds: u64| budget_bytes / 32 * thirty_seconds;
        let get_transfer_share = |count| get_share(count).min(TRANSFER_BYTES_MAX) as u32;
        Ok(Self {
            cache_bytes: get_share(4),
            index_bytes: get_share(8),
            background_upload_bytes: get_transfer_share(6),
            requested_upload_bytes: get_transfer_share(2),
            read_bytes: get_transfer_share(2),
            split_bytes: get_transfer_share(4),
            receive_bytes: get_transfer_share(1),
        })
    }

    /// Returns how much WAL fills a response.
    pub(crate) fn get_read_wal_bytes(&self) -> u64 {
        let read_bytes = u64::from(self.read_bytes) / CONCURRENT_READ_COUNT;
        (read_bytes / TRANSFER_COPY_COUNT).min(READ_WAL_BYTES_TARGET)
    }

    /// Returns how much WAL fills a background object.
    pub(crate) fn get_object_wal_bytes(&self) -> u64 {
        let upload_bytes = u64::from(self.background_upload_bytes) / CONCURRENT_COMPRESSION_COUNT;
        (upload_bytes / TRANSFER_COPY_COUNT).min(OBJECT_WAL_BYTES_TARGET)
    }
}

/// Returns the peak memory of sending or uploading `frame_count` frames.
pub(crate) fn estimate_transfer_bytes(wal_bytes: u64, frame_count: u64) -> u64 {
    wal_bytes * TRANSFER_COPY_COUNT + frame_count * FRAME_MEMORY_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_budget_below_the_minimum_is_refused_with_the_minimum() {
        let error = MemoryShares::divide_budget((256 << 20) - 1).unwrap_err();
        assert!(error.to_string().contains("at least 256MiB"), "{error}");
    }

    #[test]
    fn objects_shrink_only_below_the_default_budget() {
        let shares = [256 << 20, 1 << 30, u64::MAX].map(MemoryShares::divide_budget);
        let lengths = shares.map(|shares| shares.unwrap().get_object_wal_bytes());
        assert_eq!(lengths, [4 << 20, 16 << 20, 16 << 20]);
    }
}
