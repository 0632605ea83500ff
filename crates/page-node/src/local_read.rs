//! The read of one page on the caller's thread, from what the node has in memory and on its disk.

use crate::branch::Branch;
use crate::hint_bits::add_cached_hints;
use page_encoding::{PageEncoding, compress_page, patch_image};
use rpc::compression::{SMALLEST_PAGE_LEVEL, compress_body};
use rpc::page::HintRequest;
use std::sync::{Arc, LazyLock};
use types::{FileId, Lsn, PAGE_BYTES};

static READ_COUNT: LazyLock<metrics::Counter> =
    LazyLock::new(|| metrics::counter!("bunting_page_reads_total"));

pub(crate) struct LocalRead<'a> {
    pub file: FileId,
    pub block: u32,
    pub lsn: Lsn,
    pub hints: Option<&'a HintRequest>,
    pub should_compress: bool,
    pub prefers_zstd: bool,
    /// Whether to wait for the local disk. A read without it starts the disk's reads.
    pub may_block: bool,
}

impl Branch {
    /// Appends the page at `read.lsn` to `output`. Returns `None`, and
    /// leaves `output` unchanged, where `GetPages` would wait for ingest or a download, or fail.
    pub(crate) fn read_local_page(
        self: &Arc<Self>,
        read: &LocalRead<'_>,
        output: &mut Vec<u8>,
    ) -> Option<PageEncoding> {
        if self.closed.is_cancelled() {
            return None;
        }
        let local = self
            .reader
            .read_local_page(read.file, read.block, read.lsn, read.may_block)?;
        self.layers.record_request(1);
        READ_COUNT.increment(1);
        let mut page = match &local.value {
            Some(value) => *value.as_array()?,
            None => [0; PAGE_BYTES],
        };
        if let Some(request) = read.hints {
            add_cached_hints(self, read.lsn, request, read.file, &mut page);
        }
        if read.prefers_zstd
            && let Some(frame) = compress_body(&page, SMALLEST_PAGE_LEVEL)
        {
            output.extend_from_slice(&frame);
            return Some(PageEncoding::Zstd);
        }
        if !read.should_compress {
            output.extend_from_slice(&page);
            return Some(PageEncoding::Plain);
        }
        let stored = local.stored_image.as_ref();
        let patched =
            stored.and_then(|(image, block)| patch_image(image.as_array()?, block, &page, output));
        Some(patched.unwrap_or_else(|| compress_page(&page, output)))
    }
}
