//! The relation forks and SLRU segments that a starting server must find.

use pg_wal::CheckPoint;
use std::collections::HashSet;
use types::boot::BootState;
use types::{BlockRange, FileId, Fork, Slru};

/// Lists the files as crash recovery would leave them. The main fork of an unlogged relation has
/// the size of its init fork.
/// Each range begins at the start of a segment, and the ranges of one file may overlap.
pub fn list_file_extents(state: &BootState, checkpoint: &CheckPoint) -> Vec<BlockRange> {
    let forks = || state.databases.iter().flat_map(|files| &files.forks);
    let init_forks = forks().filter(|size| size.fork == Fork::Init);
    let unlogged_relations: HashSet<_> = init_forks.map(|size| size.relation).collect();
    let mut extents = Vec::new();
    for size in forks() {
        let kept_forks: &[Fork] = match size.fork {
            Fork::Init => &[Fork::Init, Fork::Main],
            _ if unlogged_relations.contains(&size.relation) => &[],
            fork => &[fork],
        };
        extents.extend(kept_forks.iter().map(|fork| BlockRange {
            file: FileId::Relation(size.relation, *fork),
            first_block: 0,
            block_count: size.block_count,
        }));
    }
    extents.extend(state.slru_segments.iter().map(|segment| BlockRange {
        file: FileId::Slru(segment.slru),
        first_block: segment.segment_number * Slru::PAGES_PER_SEGMENT,
        block_count: segment.block_count,
    }));
    extents.extend(
        list_current_slru_blocks(checkpoint).map(|(file, block)| BlockRange {
            file,
            first_block: block - block % Slru::PAGES_PER_SEGMENT,
            block_count: block % Slru::PAGES_PER_SEGMENT + 1,
        }),
    );
    extents
}

/// Returns the block of each SLRU that holds its next entry, which PostgreSQL reads at start.
pub fn list_current_slru_blocks(checkpoint: &CheckPoint) -> [(FileId, u32); 3] {
    let next_xid = checkpoint.next_full_xid as u32;
    [
        (Slru::TransactionStatus, next_xid),
        (Slru::MultixactOffsets, checkpoint.next_multixact),
        (Slru::MultixactMembers, checkpoint.next_multixact_offset),
    ]
    .map(|(slru, entry)| (FileId::Slru(slru), slru.locate_entry(entry).0))
}
