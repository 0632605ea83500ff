//! Fetches the blocks that a start and a first connection read, while PostgreSQL initializes.
//!
//! The lists come from a trace of those reads. A catalog that was rewritten has another file
//! number, and is then read on demand.

use crate::{
    compute::{ComputeFiles, retry_on_timeout},
    fetch::Claim,
};
use block_cache::{BlockKey, FetchCause, FileName, Priority};
use futures::future::join_all;
use page_reader::SMALL_READ_BLOCKS_MAX;
use pg_wal::CheckPoint;
use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};
use types::boot::BootState;
use types::{FileId, Fork, PAGE_BYTES, RelationId, Slru};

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
/// What statements read besides: names, defaults, constraints, triggers, rules, sequences, aggregates,
/// inheritance, operator families and large statistics, with their indexes.
const STATEMENT_CATALOGS: &[u32] = &[
    2187, 2224, 2600, 2604, 2606, 2611, 2618, 2620, 2650, 2656, 2658, 2665, 2667, 2680, 2691, 2693,
    2701, 2704, 2753, 2755, 2840, 2841, 5002,
];
const SESSION_CATALOG_BLOCK_COUNT_MAX: u32 = 128;
/// A planner reads the first blocks of every index of its tables, and then of their visibility maps.
const FIRST_BLOCK_COUNT: u32 = 4;
const LARGEST_RELATION_COUNT: usize = 32;

/// A file, a first block and a block count.
type FileRange = (FileId, u32, u32);

pub async fn prefetch_startup_blocks(
    compute: &Arc<ComputeFiles>,
    state: &BootState,
    checkpoint: &CheckPoint,
) {
    let slru_blocks = pg_boot::list_current_slru_blocks(checkpoint).into_iter();
    let slru_blocks = slru_blocks.chain([(FileId::Slru(Slru::TransactionStatus), 0)]);
    let slru_ranges = slru_blocks.map(|(file, block)| (file, block, 1));
    let shared = SHARED_CATALOGS.iter();
    let shared = shared.map(|file| build_catalog_range(0, (*file, CATALOG_BLOCK_COUNT)));
    let database = find_default_database(state);
    let local = iter_database_catalogs().map(|catalog| build_catalog_range(database, catalog));
    let claims = claim_ranges(compute, Vec::from_iter(slru_ranges)).await;
    compute.start_fetch(claims, Priority::Demand);
    for batch in claim_batches(compute, shared.chain(local).collect()).await {
        compute.start_fetch(batch, Priority::Prefetch);
    }
}

/// For a compute whose clients are about to connect. Each would wait for these blocks one by one.
pub async fn prefetch_session_catalogs(compute: &Arc<ComputeFiles>, state: &BootState) {
    let database = find_default_database(state);
    let first_blocks = Vec::from_iter(iter_first_blocks(compute, database));
    let first_batches = claim_batches(compute, first_blocks.clone()).await;
    compute.spawn_task(|compute| async move {
        let fetch_batch = |batch| compute.fetch_claims(batch, Priority::Prefetch);
        join_all(first_batches.into_iter().map(fetch_batch)).await;
        let roots = list_btree_roots(&compute, first_blocks).await;
        join_all(
            claim_batches(&compute, roots)
                .await
                .into_iter()
                .map(fetch_batch),
        )
        .await;
    });
    let ranges = iter_database_catalogs()
        .map(|(file, _)| file)
        .chain(STATEMENT_CATALOGS.iter().copied())
        .map(|file| build_catalog_range(database, (file, SESSION_CATALOG_BLOCK_COUNT_MAX)));
    for batch in claim_batches(compute, ranges.collect()).await {
        compute.start_fetch(batch, Priority::Prefetch);
    }
}

/// Returns the root of each file of `ranges` whose first block is the cached metapage of a B-tree.
async fn list_btree_roots(compute: &ComputeFiles, ranges: Vec<FileRange>) -> Vec<FileRange> {
    let (mut roots, mut page) = (Vec::new(), vec![0; PAGE_BYTES]);
    let page = page.as_mut_array().expect("the length is PAGE_BYTES");
    for (file, ..) in ranges {
        let (name, block) = FileName::locate_block(file, 0);
        if let Some(handle) = retry_on_timeout(|| compute.cache.find_file(name)).await
            && let key = BlockKey::new(handle, block)
            && retry_on_timeout(|| compute.cache.copy_block(key, page)).await
        {
            roots.extend(lookahead::read_root_block(page).map(|root| (file, root, 1)));
        }
    }
    roots
}

/// Like `claim_ranges`, in batches of one shard each, so that no process waits for another shard than
/// its page's. They are small reads, whose connection carries no other compute's scan.
async fn claim_batches(compute: &ComputeFiles, ranges: Vec<FileRange>) -> Vec<Vec<Claim>> {
    let mut ranges_by_shard = BTreeMap::<_, Vec<_>>::new();
    for range @ (file, first_block, _) in ranges {
        let shard = compute.pages.get_shard(file, first_block);
        ranges_by_shard.entry(shard).or_default().push(range);
    }
    let mut batches = Vec::new();
    for ranges in ranges_by_shard.into_values() {
        let mut claims = claim_ranges(compute, ranges).await.into_iter();
        while claims.len() > 0 {
            batches.push(claims.by_ref().take(SMALL_READ_BLOCKS_MAX).collect());
        }
    }
    batches
}

/// Yields a range for each of the largest relations of `database`, and for its visibility map.
fn iter_first_blocks(
    compute: &ComputeFiles,
    database: u32,
) -> impl Iterator<Item = FileRange> + use<> {
    let files = compute.cache.iter_files();
    let mut relations = Vec::from_iter(files.filter_map(|(file, name)| match name.file {
        FileId::Relation(relation, Fork::Main)
            if relation.database == database
                && relation.file_number >= pg_abi::FirstNormalObjectId
                && name.segment_number == 0 =>
        {
            Some((Reverse(compute.cache.get_block_count(file)), relation))
        }
        _ => None,
    }));
    relations.sort_unstable_by_key(|(block_count, _)| *block_count);
    let largest = relations.into_iter().take(LARGEST_RELATION_COUNT);
    largest.flat_map(|(_, relation)| {
        [Fork::Main, Fork::VisibilityMap]
            .map(|fork| (FileId::Relation(relation, fork), 0, FIRST_BLOCK_COUNT))
    })
}

/// Claims the blocks that exist and are absent.
async fn claim_ranges(compute: &ComputeFiles, ranges: Vec<FileRange>) -> Vec<Claim> {
    let mut claims = Vec::new();
    for (file, first_block, block_count) in ranges {
        let (name, block) = FileName::locate_block(file, first_block);
        if let Some(file) = retry_on_timeout(|| compute.cache.find_file(name)).await {
            let end = (block + block_count).min(compute.cache.get_block_count(file));
            claims.extend(compute.claim_blocks(file, block..end, true).await);
        }
    }
    for claim in &claims {
        compute.cache.record_cause(claim.slot, FetchCause::Startup);
    }
    claims
}

fn find_default_database(state: &BootState) -> u32 {
    let databases = state.databases.iter().map(|files| files.database);
    let database = databases.filter(|oid| *oid > POSTGRES_DATABASE_OID).min();
    database.unwrap_or_default()
}

/// Yields file numbers, and how many of their first blocks a start fetches.
fn iter_database_catalogs() -> impl Iterator<Item = (u32, u32)> {
    let files = DATABASE_CATALOGS.iter();
    files
        .map(|file| (*file, CATALOG_BLOCK_COUNT))
        .chain(LARGE_CATALOGS)
}

fn build_catalog_range(database: u32, (file_number, block_count): (u32, u32)) -> FileRange {
    let relation = RelationId {
        database,
        file_number,
    };
    (FileId::Relation(relation, Fork::Main), 0, block_count)
}
