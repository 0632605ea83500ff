//! The relation forks and SLRU segments that a starting server must find.

use pg_wal::CheckPoint;
use std::collections::HashSet;
use types::boot::{BootState, ForkSize};
use types::{BlockRange, FileId, Fork, RelationId, Slru};

fn iter_forks(state: &BootState) -> impl Iterator<Item = &ForkSize> {
    state.databases.iter().flat_map(|files| &files.forks)
}

pub fn list_unlogged_relations(state: &BootState) -> HashSet<RelationId> {
    let init_forks = iter_forks(state).filter(|size| size.fork == Fork::Init);
    init_forks.map(|size| size.relation).collect()
}

/// Lists the files as crash recovery would leave them. The main fork of an unlogged relation has
/// the size of its init fork.
/// Each range begins at the start of a segment, and the ranges of one file may overlap.
pub fn list_file_extents(state: &BootState, checkpoint: &CheckPoint) -> Vec<BlockRange> {
    let unlogged_relations = list_unlogged_relations(state);
    let mut extents = Vec::new();
    for size in iter_forks(state) {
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
