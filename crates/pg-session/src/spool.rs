//! An anonymous temporary file, which keeps rows out of memory.

use crate::Result;
use crate::session::Session;
use bytes::Bytes;
use futures::TryStreamExt;
use outcomes::ErrorCode;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

const SPOOL_BYTES_MAX: u64 = 64 << 30;
const EXTENT_BYTES: usize = 256 << 10;

/// A range of a spool's bytes that holds whole lines.
pub type Extent = Range<u64>;

pub struct Spool {
    file: File,
    length: AtomicU64,
}

impl Spool {
    pub fn create() -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            file: tempfile::tempfile().map_err(convert_error)?,
            length: AtomicU64::new(0),
        }))
    }

    pub async fn append_bytes(self: &Arc<Self>, bytes: Vec<u8>) -> Result<Extent> {
        let start = self.length.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        let extent = start..start + bytes.len() as u64;
        if extent.end > SPOOL_BYTES_MAX {
            return Err(ErrorCode::LimitExceeded.with_message(format!(
                "the changed rows are more than {} GiB as text; select fewer tables",
                SPOOL_BYTES_MAX >> 30
            )));
        }
        let spool = self.clone();
        run_blocking(move || spool.file.write_all_at(&bytes, start)).await?;
        Ok(extent)
    }

    pub async fn read_extent(self: &Arc<Self>, extent: &Extent) -> Result<Bytes> {
        let (spool, extent) = (self.clone(), extent.clone());
        run_blocking(move || {
            let mut bytes = vec![0; (extent.end - extent.start) as usize];
            spool.file.read_exact_at(&mut bytes, extent.start)?;
            Ok(bytes.into())
        })
        .await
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
