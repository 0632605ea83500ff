//! Redo of relation pages for PostgreSQL 15, one page at a time. No I/O.
//!
//! At ingest, [`for_each_delta`] compiles a record into one *delta* per changed page. At read time,
//! [`apply_delta`] replays a page's deltas in LSN order, starting from an initializing delta, a
//! stored page, or zeros if the page has no earlier version.

use pg_wal::Record;
use types::{Fork, Lsn, PAGE_BYTES, RelationId};

pub type Page = [u8; PAGE_BYTES];

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RedoError {
    #[error("the record type is unknown")]
    UnknownRecordType,
}

/// The change that one record makes to one page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageDelta<'a> {
    pub relation: RelationId,
    pub fork: Fork,
    pub block_number: u32,
    /// The result does not depend on earlier versions of the page.
    pub initializes: bool,
    pub bytes: &'a [u8],
}

/// Calls `emit` once for each page that `record` changes, including the visibility-map pages that
/// a heap record changes without naming them. `buffer` is scratch space to reuse between calls.
///
/// Accepts records of every resource manager, and emits nothing for those that change no relation
/// page. Fails for an unknown or malformed record, possibly after some calls of `emit`.
pub fn for_each_delta(
    _record: &Record,
    _buffer: &mut Vec<u8>,
    _emit: impl FnMut(PageDelta),
) -> Result<(), RedoError> {
    Err(RedoError::UnknownRecordType)
}

/// Applies `delta`, from the record that ends at `end_lsn`, to the page at `block_number`.
/// After an error the contents of `page` are unspecified.
pub fn apply_delta(
    _page: &mut Page,
    _block_number: u32,
    _end_lsn: Lsn,
    _delta: &[u8],
) -> Result<(), RedoError> {
    Err(RedoError::UnknownRecordType)
}

/// The effect on a visibility map of truncating its heap.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VisibilityMapTruncation {
    /// The map shrinks to this size. A map that is already smaller does not change at all.
    pub block_count: u32,
    /// A non-initializing delta for block `block_count - 1`, which clears the removed blocks' bits.
    pub last_block_delta: Option<Vec<u8>>,
}

pub fn plan_visibility_map_truncation(_heap_block_count: u32) -> VisibilityMapTruncation {
    VisibilityMapTruncation {
        block_count: 0,
        last_block_delta: None,
    }
}
