//! Writes a real data directory with a branch's catalogs and sequences, and an empty file for each other relation.

use super::OLD_DIRECTORY;
use crate::postgres::DataDirectory;
use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use page_reader::PageReader;
use page_trace::page::{count_items, find_tuple, read_u32};
use pg_abi::{MajorVersion, with_version};
use pg_boot::{BootCheckpoint, locate_block};
use std::{collections::BTreeSet, mem::offset_of};
use tokio::task::block_in_place;
use types::boot::{BootState, DatabaseFiles};
use types::{BlockRange, FileId, Fork, Lsn, PAGE_BYTES, RelationId, Slru, Timestamp};

/// `pg_largeobject` and its index, which `pg_upgrade` links like a table.
const LARGE_OBJECT_OIDS: [u32; 2] = [2613, 2683];
const PAGES_PER_READ: usize = 256;
const CONCURRENT_READS_MAX: usize = 16;

pub async fn write_directory(
    parent: &DataDirectory,
    pages: &PageReader,
    state: &BootState,
    lsn: Lsn,
) -> anyhow::Result<()> {
    parent.create_subdirectory(OLD_DIRECTORY)?;
    let directory = pg_boot::DataDirectory {
        path: &parent.get_path().join(OLD_DIRECTORY),
        owner: parent.get_owner_id().map(|id| (id, id)),
    };
    let checkpoint = BootCheckpoint::build(state, lsn, Timestamp::now())?;
    let (control, mut catalogs) = (&checkpoint.control_file, BTreeSet::new());
    for files in &state.databases {
        catalogs.extend(list_catalogs(control.get_version(), pages, files).await?);
    }
    let mut extents = pg_boot::list_file_extents(state, &control.get_checkpoint());
    let relations = extents.iter().filter_map(|extent| match extent.file {
        FileId::Relation(_, Fork::Main) => Some(extent.file),
        _ => None,
    });
    block_in_place(|| {
        directory.create_skeleton()?;
        directory.write_databases(control.get_version(), &state.databases)?;
        directory.write_checkpoint(&checkpoint)?;
        let mut paths = relations.map(|file| locate_block(file, 0).0);
        paths.try_for_each(|path| directory.write_file(&path, &[]))
    })?;
    retain_needed_extents(&mut extents, &catalogs, &control.get_checkpoint());
    let unlogged_relations = pg_boot::list_unlogged_relations(state);
    let find_stored_block = |&(file, block): &(FileId, u32)| match file {
        FileId::Relation(relation, _) if unlogged_relations.contains(&relation) => {
            (FileId::Relation(relation, Fork::Init), block)
        }
        _ => (file, block),
    };
    let blocks = Vec::from_iter(extents.iter().flat_map(iter_blocks));
    let copy_blocks = async |blocks: &[(FileId, u32)]| {
        let stored = Vec::from_iter(blocks.iter().map(find_stored_block));
        let contents = pages.read_pages(&stored).await?;
        block_in_place(|| {
            let mut pages = blocks.iter().zip(contents.chunks(PAGE_BYTES));
            pages.try_for_each(|((file, block), page)| directory.write_page(*file, *block, page))
        })
    };
    let copies = Vec::from_iter(blocks.chunks(PAGES_PER_READ).map(|it| copy_blocks(it)));
    let copies = stream::iter(copies).buffer_unordered(CONCURRENT_READS_MAX);
    copies.try_collect().await
}

fn iter_blocks(extent: &BlockRange) -> impl Iterator<Item = (FileId, u32)> + use<> {
    let file = extent.file;
    (extent.first_block..extent.first_block + extent.block_count).map(move |block| (file, block))
}

/// No catalog row has a multixact, so the server reads only the segments of the oldest and the next one.
fn retain_needed_extents(
    extents: &mut Vec<BlockRange>,
    catalogs: &BTreeSet<RelationId>,
    checkpoint: &pg_wal::CheckPoint,
) {
    let oldest_offset = Slru::MultixactOffsets.locate_entry(checkpoint.oldest_multixact);
    let mut slru_blocks = pg_boot::list_current_slru_blocks(checkpoint).to_vec();
    slru_blocks.push((FileId::Slru(Slru::MultixactOffsets), oldest_offset.0));
    extents.retain(|extent| match extent.file {
        FileId::Relation(relation, fork) => {
            matches!(fork, Fork::Main | Fork::Init) && catalogs.contains(&relation)
        }
        FileId::Slru(Slru::TransactionStatus) => true,
        FileId::Slru(_) => iter_blocks(extent).any(|block| slru_blocks.contains(&block)),
    });
}

/// Returns the files of one database's catalogs and sequences, and some that were such files earlier.
async fn list_catalogs(
    version: MajorVersion,
    pages: &PageReader,
    files: &DatabaseFiles,
) -> anyhow::Result<Vec<RelationId>> {
    let database = files.database;
    if database == 0 {
        return Ok(files.forks.iter().map(|size| size.relation).collect());
    }
    let mappings = pg_boot::parse_relation_map(version, &files.relation_map)?;
    let class_mapping = mappings
        .iter()
        .find(|it| it.0 == pg_abi::RelationRelationId);
    let class_size = files.forks.iter().find(|size| {
        size.fork == Fork::Main && class_mapping.is_some_and(|it| it.1 == size.relation.file_number)
    });
    let size = class_size.with_context(|| format!("database {database} has no pg_class"))?;
    let blocks = Vec::from_iter(iter_blocks(&BlockRange {
        file: FileId::Relation(size.relation, Fork::Main),
        first_block: 0,
        block_count: size.block_count,
    }));
    let mut file_numbers = Vec::from_iter(mappings.iter().map(|it| it.1));
    for blocks in blocks.chunks(PAGES_PER_READ) {
        for page in pages.read_pages(blocks).await?.chunks(PAGE_BYTES) {
            let tuples = (1..=count_items(page)).filter_map(|number| find_tuple(page, number));
            file_numbers.extend(tuples.filter_map(|tuple| find_catalog_file(version, tuple)));
        }
    }
    let build_id = |file_number| RelationId {
        database,
        file_number,
    };
    Ok(file_numbers.into_iter().map(build_id).collect())
}

/// Returns the file number in a tuple of `pg_class` that describes a catalog or a sequence.
fn find_catalog_file(version: MajorVersion, tuple: &[u8]) -> Option<u32> {
    let row = tuple.get(usize::from(*tuple.get(pg_abi::offsets::TUPLE_DATA_POSITION)?)..)?;
    let (oid_offset, file_offset, kind_offset) = with_version!(version, abi => (
        offset_of!(abi::FormData_pg_class, oid),
        offset_of!(abi::FormData_pg_class, relfilenode),
        offset_of!(abi::FormData_pg_class, relkind),
    ));
    let oid = read_u32(row, oid_offset)?;
    let is_catalog = oid < pg_abi::FirstNormalObjectId && !LARGE_OBJECT_OIDS.contains(&oid);
    let is_sequence = *row.get(kind_offset)? == pg_abi::RELKIND_SEQUENCE;
    read_u32(row, file_offset).filter(|_| is_catalog || is_sequence)
}
