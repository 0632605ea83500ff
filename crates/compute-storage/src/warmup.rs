//! Fetches the blocks that a start and a first connection read, while PostgreSQL initializes.
//!
//! The lists come from a trace of those reads. A catalog that was rewritten has another file
//! number, and is then read on demand.

use crate::compute::{ComputeFiles, retry_on_timeout};
use block_cache::{FileName, Priority};
use pg_wal::CheckPoint;
use std::sync::Arc;
use types::boot::BootState;
use types::{FileId, Fork, RelationId, Slru};

/// The highest OID of a database that `initdb` creates. The default database has the next one in use,
/// also after an import has recreated it.
const POSTGRES_DATABASE_OID: u32 = 5;

/// Roles, databases, tablespaces, settings and role memberships, with their indexes.
const SHARED_CATALOGS: &[u32] = &[
    1213, 1260, 1261, 1262, 2671, 2672, 2676, 2677, 2694, 2695, 2697, 2964, 2965,
];
/// What the relation cache and the planner read for a first query, with their indexes.
const DATABASE_CATALOGS: &[u32] = &[
    1247, 1255, 2601, 2602, 2603, 2605, 2610, 2615, 2616, 2617, 2619, 2653, 2654, 2655, 2661, 2662,
    2663, 2678, 2679, 2684, 2685, 2686, 2687, 2688, 2689, 2690, 2696, 2703, 3379,
];
const CATALOG_BLOCK_COUNT: u32 = 5;
/// `pg_class`, `pg_attribute` and its index, with their block counts. The first two are scanned.
const LARGE_CATALOGS: [(u32, u32); 3] = [(1259, 16), (1249, 66), (2659, 12)];

pub async fn prefetch_startup_blocks(
    compute: &Arc<ComputeFiles>,
    state: &BootState,
    checkpoint: &CheckPoint,
) {
    let slru_blocks = pg_boot::list_current_slru_blocks(checkpoint).into_iter();
    let slru_blocks = slru_blocks.chain([(FileId::Slru(Slru::TransactionStatus), 0)]);
    let slru_ranges = slru_blocks.map(|(file, block)| (file, block, 1));
    let catalog_ranges = list_catalogs(state).map(|(file, block_count)| (file, 0, block_count));
    // PostgreSQL needs the SLRUs first, so they do not share a request with the catalogs.
    for ranges in [Vec::from_iter(slru_ranges), Vec::from_iter(catalog_ranges)] {
        let mut claims = Vec::new();
        for (file, first_block, block_count) in ranges {
            let (name, block) = FileName::locate_block(file, first_block);
            if let Some(file) = retry_on_timeout(|| compute.cache.find_file(name)).await {
                let end = (block + block_count).min(compute.cache.get_block_count(file));
                claims.extend(compute.claim_blocks(file, block..end, true).await);
            }
        }
        compute.start_fetch(claims, Priority::Demand);
    }
}

/// Yields files and how many of their first blocks to fetch.
fn list_catalogs(state: &BootState) -> impl Iterator<Item = (FileId, u32)> {
    let databases = state.databases.iter().map(|files| files.database);
    let database = databases.filter(|oid| *oid > POSTGRES_DATABASE_OID).min();
    let database = database.unwrap_or_default();
    let shared = SHARED_CATALOGS
        .iter()
        .map(|file| (0, *file, CATALOG_BLOCK_COUNT));
    let local = DATABASE_CATALOGS
        .iter()
        .map(|file| (*file, CATALOG_BLOCK_COUNT));
    let local = local
        .chain(LARGE_CATALOGS)
        .map(move |(file, count)| (database, file, count));
    shared
        .chain(local)
        .map(|(database, file_number, block_count)| {
            let relation = RelationId {
                database,
                file_number,
            };
            (FileId::Relation(relation, Fork::Main), block_count)
        })
}
