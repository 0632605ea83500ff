//! An anonymous temporary file, which keeps rows out of memory.
//!
//! **Invariant:** a read returns the bytes that were appended, or fails.

use crate::Result;
use crate::session::Session;
use bytes::Bytes;
use futures::TryStreamExt;
use outcomes::ErrorCode;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

const SPOOL_BYTES_MAX: u64 = 64 << 30;
/// A spool of this size is allowed within the disk's reserve too.
const SPOOL_BYTES_MIN: u64 = 4 << 20;
const OVERFLOW_MESSAGE: &str = "the changed rows do not fit";
const EXTENT_BYTES: usize = 256 << 10;

/// The space that this process's spools leave on their file system, unless that is over half of it.
pub static DISK_RESERVE_BYTES: AtomicU64 = AtomicU64::new(0);

/// A range of a spool's bytes that holds whole lines.
pub type Extent = Range<u64>;

pub struct Spool {
    file: File,
    length: AtomicU64,
    checksums: Mutex<HashMap<Extent, u32>>,
}

impl Spool {
    pub fn create() -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            file: tempfile::tempfile().map_err(convert_error)?,
            length: AtomicU64::new(0),
            checksums: Mutex::default(),
        }))
    }

    /// Fails unless the spool can grow by `byte_count`.
    pub fn check_capacity(&self, byte_count: u64) -> Result<()> {
        let length = self.length.load(Ordering::Relaxed) + byte_count;
        if length <= SPOOL_BYTES_MIN {
            return Ok(());
        }
        let required_bytes = DISK_RESERVE_BYTES.load(Ordering::Relaxed) + byte_count;
        writeback::ensure_available_bytes(&std::env::temp_dir(), required_bytes);
        let status =
            rustix::fs::fstatvfs(&self.file).map_err(|error| convert_error(error.into()))?;
        let reserve_bytes = DISK_RESERVE_BYTES
            .load(Ordering::Relaxed)
            .min(status.f_blocks * status.f_frsize / 2);
        let limit = if length > SPOOL_BYTES_MAX {
            format!("the limit is {} GiB", SPOOL_BYTES_MAX >> 30)
        } else if status.f_bavail * status.f_frsize < reserve_bytes + byte_count {
            format!(
                "the temporary directory of the branch's host must keep {} MiB free",
                reserve_bytes >> 20
            )
        } else {
            return Ok(());
        };
        Err(ErrorCode::LimitExceeded.with_message(format!(
            "{OVERFLOW_MESSAGE}: they have at least {} MiB as text, and {limit}; select fewer tables",
            length >> 20
        )))
    }

    pub async fn append_bytes(self: &Arc<Self>, bytes: Vec<u8>) -> Result<Extent> {
        self.check_capacity(bytes.len() as u64)?;
        let start = self.length.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        let extent = start..start + bytes.len() as u64;
        let checksum = crc_fast::crc32_iscsi(&bytes);
        self.checksums.lock().insert(extent.clone(), checksum);
        let spool = self.clone();
        run_blocking(move || spool.file.write_all_at(&bytes, start)).await?;
        Ok(extent)
    }

    /// `extent` must be a result of `append_bytes`.
    pub async fn read_extent(self: &Arc<Self>, extent: &Extent) -> Result<Bytes> {
        let (spool, extent) = (self.clone(), extent.clone());
        run_blocking(move || {
            let mut bytes = vec![0; (extent.end - extent.start) as usize];
            spool.file.read_exact_at(&mut bytes, extent.start)?;
            let checksum = crc_fast::crc32_iscsi(&bytes);
            if spool.checksums.lock().get(&extent) != Some(&checksum) {
                return Err(io::Error::other(format!(
                    "the bytes {extent:?} do not match their checksum, so the disk of {} is faulty",
                    std::env::temp_dir().display()
                )));
            }
            Ok(bytes.into())
        })
        .await
    }
}

impl Drop for Spool {
    fn drop(&mut self) {
        writeback::release_when_closed(&self.file);
    }
}

/// Appends lines to a spool that other writers append to as well.
pub struct LineWriter<'a> {
    spool: &'a Arc<Spool>,
    buffer: Vec<u8>,
    extents: Vec<Extent>,
}

impl<'a> LineWriter<'a> {
    pub fn new(spool: &'a Arc<Spool>) -> Self {
        Self {
            spool,
            buffer: Vec::new(),
            extents: Vec::new(),
        }
    }

    /// `field` is in the text format of `COPY`, and may be several fields.
    pub fn write_field(&mut self, field: &[u8]) {
        self.buffer.extend_from_slice(field);
        self.buffer.push(b'\t');
    }

    pub async fn end_line(&mut self) -> Result<()> {
        *self.buffer.last_mut().expect("a line must have a field") = b'\n';
        if self.buffer.len() >= EXTENT_BYTES {
            self.flush_buffer().await?;
        }
        Ok(())
    }

    async fn flush_buffer(&mut self) -> Result<()> {
        let buffer = std::mem::take(&mut self.buffer);
        self.extents.push(self.spool.append_bytes(buffer).await?);
        Ok(())
    }

    pub async fn into_extents(mut self) -> Result<Vec<Extent>> {
        if !self.buffer.is_empty() {
            self.flush_buffer().await?;
        }
        Ok(self.extents)
    }
}

async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let joined = tokio::task::spawn_blocking(operation).await;
    joined
        .map_err(io::Error::other)
        .flatten()
        .map_err(convert_error)
}

/// Whether `error` is that of `Spool::check_capacity`.
pub fn is_overflow(error: &outcomes::OperationError) -> bool {
    error.code == ErrorCode::LimitExceeded && error.message.starts_with(OVERFLOW_MESSAGE)
}

fn convert_error(error: io::Error) -> outcomes::OperationError {
    ErrorCode::Unavailable.with_message(format!("temporary file: {error}"))
}

pub async fn spool_query(
    session: &Session,
    query: &str,
    spool: &Arc<Spool>,
) -> Result<Vec<Extent>> {
    let (mut lines, mut writer) = (session.copy_lines(query).await?, LineWriter::new(spool));
    while let Some(line) = session.check_result(lines.try_next().await).await? {
        writer.write_field(line.strip_suffix(b"\n").unwrap_or(&line));
        writer.end_line().await?;
    }
    writer.into_extents().await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn refuses_an_extent_with_a_flipped_bit() {
        let spool = Spool::create().unwrap();
        let damaged = spool.append_bytes(b"1\t12.50\n".to_vec()).await.unwrap();
        let intact = spool.append_bytes(b"2\t99.00\n".to_vec()).await.unwrap();
        spool.file.write_all_at(b"3", 3).unwrap();
        let error = spool.read_extent(&damaged).await.unwrap_err();
        assert!(error.message.contains("checksum"), "{error:?}");
        assert_eq!(spool.read_extent(&intact).await.unwrap(), "2\t99.00\n");
    }
}
