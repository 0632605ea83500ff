//! The table of record types that belong to page-changing resource managers.

use crate::error::{Problem, Result, UNEXPECTED_BLOCK, check_condition};
use crate::operation::DeltaWriter;
use crate::{RedoError, brin, btree, gin, gist, hash, heap, spgist, whole_page};
use pg_abi::MajorVersion;
use pg_wal::{BlockReference, Record, ResourceManager};

/// Appends the operations for one block that has no image to restore.
type Compiler = fn(&Record, &BlockReference, &mut DeltaWriter) -> Result;

#[derive(Clone, Copy, Debug)]
pub struct RecordType {
    pub info: u8,
    pub name: &'static str,
    required_block_ids: &'static [u8],
    pub(crate) compile: Compiler,
}

impl RecordType {
    pub(crate) const fn new(
        info: u8,
        name: &'static str,
        required_block_ids: &'static [u8],
        compile: Compiler,
    ) -> Self {
        Self {
            info,
            name,
            required_block_ids,
            compile,
        }
    }

    pub(crate) const fn without_blocks(info: u8, name: &'static str) -> Self {
        Self::new(info, name, &[], |_, _, _| Err(UNEXPECTED_BLOCK))
    }

    pub(crate) fn check_blocks(&self, record: &Record) -> Result {
        for &id in self.required_block_ids {
            get_block_number(record, id)?;
        }
        let get_address = |block: &BlockReference| (block.relation, block.fork, block.block_number);
        for (index, block) in record.blocks.iter().enumerate() {
            let mut earlier_blocks = record.blocks[..index].iter();
            let is_unique = earlier_blocks.all(|other| get_address(other) != get_address(block));
            check_condition(is_unique, "two block references name the same page")?;
        }
        Ok(())
    }
}

/// Iterates over the types that redo handles. Of `Xlog`, these are only the page images.
pub fn iter_record_types(
    version: MajorVersion,
    resource_manager: ResourceManager,
) -> impl Iterator<Item = &'static RecordType> {
    let types = get_base_types(resource_manager).iter();
    types.map(move |base| resolve_type(version, resource_manager, base))
}

/// Returns the type that has the `info` of `base` in `version`.
#[inline]
fn resolve_type(
    version: MajorVersion,
    resource_manager: ResourceManager,
    base: &'static RecordType,
) -> &'static RecordType {
    let overrides = match version {
        MajorVersion::V15 => return base,
        MajorVersion::V18 => match resource_manager {
            ResourceManager::Heap2 => heap::V18_RECORD_TYPES,
            ResourceManager::Btree => btree::V18_RECORD_TYPES,
            ResourceManager::Hash => hash::V18_RECORD_TYPES,
            ResourceManager::Gist => gist::V18_RECORD_TYPES,
            ResourceManager::SpGist => spgist::V18_RECORD_TYPES,
            _ => return base,
        },
    };
    overrides
        .iter()
        .find(|it| it.info == base.info)
        .unwrap_or(base)
}

/// Returns the types of the oldest supported version.
fn get_base_types(resource_manager: ResourceManager) -> &'static [RecordType] {
    match resource_manager {
        ResourceManager::Xlog => whole_page::IMAGE_RECORD_TYPES,
        ResourceManager::Heap => heap::HEAP_RECORD_TYPES,
        ResourceManager::Heap2 => heap::HEAP2_RECORD_TYPES,
        ResourceManager::Btree => btree::RECORD_TYPES,
        ResourceManager::Hash => hash::RECORD_TYPES,
        ResourceManager::Gin => gin::RECORD_TYPES,
        ResourceManager::Gist => gist::RECORD_TYPES,
        ResourceManager::Sequence => whole_page::SEQUENCE_RECORD_TYPES,
        ResourceManager::SpGist => spgist::RECORD_TYPES,
        ResourceManager::Brin => brin::RECORD_TYPES,
        ResourceManager::Generic => whole_page::GENERIC_RECORD_TYPES,
        _ => &[],
    }
}

/// Returns `None` for a record without blocks whose type is outside the scope of page redo.
pub(crate) fn find_record_type(
    version: MajorVersion,
    record: &Record,
) -> Result<Option<&'static RecordType>, RedoError> {
    let types = get_base_types(record.resource_manager);
    let record_type = types.iter().find(|known| known.info == record.info);
    let is_complete_table = !types.is_empty() && record.resource_manager != ResourceManager::Xlog;
    if record_type.is_none() && (is_complete_table || !record.blocks.is_empty()) {
        return Err(RedoError::UnknownRecordType {
            lsn: record.start_lsn,
            resource_manager: record.resource_manager,
            info: record.info,
        });
    }
    Ok(record_type.map(|base| resolve_type(version, record.resource_manager, base)))
}

pub(crate) fn get_block_number(record: &Record, id: u8) -> Result<u32> {
    let block = record.get_block(id);
    Ok(block
        .ok_or(Problem("a required block reference is missing"))?
        .block_number)
}

/// The compiler of blocks that PostgreSQL always logs as an image.
pub(crate) fn require_image(_: &Record, _: &BlockReference, _: &mut DeltaWriter) -> Result {
    Err(Problem("a required page image is missing"))
}
