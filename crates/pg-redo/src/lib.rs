//! Redo of relation pages for every supported major version, one page at a time. No I/O.
//!
//! At ingest, [`for_each_delta`] compiles a record into one *delta* per changed page: a short
//! program of page operations that needs nothing else from the record. At read time,
//! [`apply_delta`] runs a page's deltas in LSN order, starting from an initializing delta, a stored
//! page, or zeros if the page has no earlier version. Only compilation depends on the major version.
//!
//! Pages carry no checksum and hint bits are not logged: `data_checksums` and `wal_log_hints` must
//! be off. No input causes a panic, or an allocation beyond a small multiple of its own size.

mod brin;
mod btree;
mod error;
mod gin;
mod gist;
mod hash;
mod heap;
mod operation;
mod page;
mod record_type;
mod row_changes;
mod spgist;
mod tuple;
mod visibility_map;
mod whole_page;

pub use error::RedoError;
pub use record_type::{RecordType, iter_record_types};
pub use row_changes::visit_row_changes;
pub use visibility_map::{VisibilityMapTruncation, plan_visibility_map_truncation};

use error::{Problem, check_condition};
use operation::{DeltaWriter, Operation};
use pg_abi::MajorVersion;
use pg_wal::{BlockReference, Record, ResourceManager};
use types::{Fork, Lsn, PAGE_BYTES, RelationId};

pub type Page = [u8; PAGE_BYTES];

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
    version: MajorVersion,
    record: &Record,
    buffer: &mut Vec<u8>,
    emit: impl FnMut(PageDelta),
) -> Result<(), RedoError> {
    for_each_delta_except(version, record, 0, buffer, emit)
}

/// Emits only the visibility-map changes, for a record of any major version.
pub fn for_each_implied_delta(
    record: &Record,
    buffer: &mut Vec<u8>,
    emit: impl FnMut(PageDelta),
) -> Result<(), RedoError> {
    // This version has every record type, and requires no block that another version omits.
    for_each_delta_except(MajorVersion::V18, record, u64::MAX, buffer, emit)
}

/// Like [`for_each_delta`], but neither validates nor compiles the data of a block whose ID is the
/// index of a set bit in `skipped_block_mask`. Visibility-map changes are always emitted.
pub fn for_each_delta_except(
    version: MajorVersion,
    record: &Record,
    skipped_block_mask: u64,
    buffer: &mut Vec<u8>,
    mut emit: impl FnMut(PageDelta),
) -> Result<(), RedoError> {
    let Some(record_type) = record_type::find_record_type(version, record)? else {
        return Ok(());
    };
    compile_record(record, record_type, skipped_block_mask, buffer, &mut emit).map_err(
        |Problem(problem)| RedoError::MalformedRecord {
            lsn: record.start_lsn,
            resource_manager: record.resource_manager,
            record_type: record_type.name,
            problem,
        },
    )
}

/// Applies `delta`, from the record that ends at `end_lsn`, to the page at `block_number`.
/// After an error the contents of `page` are unspecified.
pub fn apply_delta(
    page: &mut Page,
    block_number: u32,
    end_lsn: Lsn,
    delta: &[u8],
) -> Result<(), RedoError> {
    operation::apply_operations(page, block_number, end_lsn, delta).map_err(|Problem(problem)| {
        RedoError::InapplicableDelta {
            block_number,
            end_lsn,
            problem,
        }
    })
}

fn compile_record(
    record: &Record,
    record_type: &RecordType,
    skipped_block_mask: u64,
    buffer: &mut Vec<u8>,
    emit: &mut dyn FnMut(PageDelta),
) -> Result<(), Problem> {
    record_type.check_blocks(record)?;
    let is_selected = |block: &&BlockReference| skipped_block_mask >> block.id & 1 == 0;
    for block in record.blocks.iter().filter(is_selected) {
        let mut delta = DeltaWriter::new(buffer);
        compile_block(record, record_type, block, &mut delta)?;
        delta.emit_delta(block.relation, block.fork, block.block_number, emit);
    }
    heap::compile_visibility_map_changes(record, buffer, emit)
}

fn compile_block(
    record: &Record,
    record_type: &RecordType,
    block: &BlockReference,
    delta: &mut DeltaWriter,
) -> Result<(), Problem> {
    match block.image.filter(|image| image.replaces_redo) {
        Some(image) => delta.push_operation(Operation::RestoreImage {
            before_hole: image.before_hole,
            after_hole: image.after_hole,
        }),
        None if heap::is_cleared_map_block(record, block) => {}
        None => (record_type.compile)(record, block, delta)?,
    }
    if record.resource_manager == ResourceManager::Gist {
        gist::compile_change_after_image(record, block, delta);
    }
    check_condition(
        delta.initializes_page() || !block.will_initialize,
        "a block is flagged for initialization, but the record type modifies it",
    )
}
