//! The disk cache's replacement and accounting, on real files.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{Mode, OFlags, open};
use tempfile::TempDir;
use types::{BranchId, BranchKey, TenantId};

use super::Protection;
use super::disk::DiskCache;
use super::sectors::{CHUNK_BYTES, SECTOR_BYTES};
use crate::workers::BlockingPool;

const CAPACITY_CHUNK_COUNT: u64 = 40;

fn open_cache(directory: &Path) -> DiskCache {
    let capacity_bytes = Some(CAPACITY_CHUNK_COUNT * CHUNK_BYTES);
    DiskCache::open(
        directory.to_owned(),
        capacity_bytes,
        BlockingPool { is_inline: false },
    )
    .unwrap()
}

/// Each tenant has one run, whose nonce is the tenant's ID and the value of each byte.
fn insert_bytes(cache: &DiskCache, id: u64, offset: u64, byte_count: u64) {
    let branch = BranchKey {
        tenant: TenantId(id),
        branch: BranchId(1),
    };
    let bytes = vec![id as u8; byte_count as usize];
    cache.insert_bytes(&cache.get_or_create_file(branch, id), offset, &bytes);
}

async fn is_cached(cache: &DiskCache, id: u64, range: std::ops::Range<u64>) -> bool {
    let bytes = cache.read_ranges(id, &[range], true).await.remove(0);
    assert!(bytes.iter().flatten().all(|byte| *byte == id as u8));
    bytes.is_some()
}

async fn insert_chunks(cache: &DiskCache, id: u64, chunk_count: u64, is_read_again: bool) {
    for offset in (0..chunk_count).map(|index| index * CHUNK_BYTES) {
        insert_bytes(cache, id, offset, CHUNK_BYTES);
        assert!(!is_read_again || is_cached(cache, id, offset..offset + 1).await);
    }
}

fn count_chunks(cache: &DiskCache, id: u64) -> u64 {
    cache
        .get_file(id)
        .map_or(0, |file| file.get_byte_count() / CHUNK_BYTES)
}

fn count_allocated_chunks(directory: &Path) -> u64 {
    let entries = std::fs::read_dir(directory).unwrap();
    let block_count: u64 = entries
        .map(|entry| entry.unwrap().metadata().unwrap().blocks())
        .sum();
    block_count * 512 / CHUNK_BYTES
}

#[tokio::test]
async fn scan_does_not_evict_chunks_that_were_read_again() {
    let directory = TempDir::new().unwrap();
    let cache = open_cache(directory.path());
    insert_chunks(&cache, 1, 28, true).await;
    insert_chunks(&cache, 2, 200, false).await;
    assert_eq!([1, 2].map(|id| count_chunks(&cache, id)), [28, 12]);
    assert_eq!(
        count_allocated_chunks(directory.path()),
        CAPACITY_CHUNK_COUNT
    );

    cache.remove_branches(|branch| branch.tenant == TenantId(1));
    assert_eq!(cache.get_byte_count(), 12 * CHUNK_BYTES);
    assert_eq!(count_allocated_chunks(directory.path()), 12);
}

#[tokio::test]
async fn removed_file_is_freed_in_the_background_and_counts_against_the_capacity() {
    let directory = TempDir::new().unwrap();
    let cache = open_cache(directory.path());
    insert_chunks(&cache, 1, 32, false).await;
    let path = cache.get_file(1).unwrap().path.clone();
    let reader = File::open(&path).unwrap();
    // Keeps the inode, so that no `close` frees it.
    let inode = File::from(open(&path, OFlags::PATH, Mode::empty()).unwrap());

    cache.remove_branches(|_| true);
    insert_chunks(&cache, 2, CAPACITY_CHUNK_COUNT, false).await;
    assert!(writeback::get_pending_bytes() >= 32 * CHUNK_BYTES);
    let contents = std::io::read_to_string(reader).unwrap();
    assert!(contents.into_bytes() == vec![1; 32 * CHUNK_BYTES as usize]);

    cache.update_capacity(0);
    assert!(inode.metadata().unwrap().blocks() * 512 < CHUNK_BYTES);
    assert_eq!(count_chunks(&cache, 2), CAPACITY_CHUNK_COUNT);
}

#[tokio::test]
async fn busy_tenant_evicts_no_covered_run_quota_or_output() {
    let directory = TempDir::new().unwrap();
    let cache = open_cache(directory.path());
    cache.set_protection(Protection {
        runs: [1].into_iter().collect(),
        covered_tenants: [TenantId(1), TenantId(3)].into_iter().collect(),
        quotas: [(TenantId(2), 8 * CHUNK_BYTES)].into_iter().collect(),
        byte_count: 18 * CHUNK_BYTES,
    });
    cache.protect_output(TenantId(3), 3, 10 * CHUNK_BYTES);
    for id in 1..=4 {
        insert_chunks(&cache, id, 10, false).await;
    }
    insert_chunks(&cache, 5, 200, true).await;
    assert_eq!(
        [1, 2, 3, 4, 5].map(|id| count_chunks(&cache, id)),
        [10, 8, 10, 0, 12]
    );
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 4);
}

#[tokio::test]
async fn reopened_cache_has_exactly_the_stored_sectors() {
    let directory = TempDir::new().unwrap();
    let cache = open_cache(directory.path());
    let (middle, last) = (CHUNK_BYTES - SECTOR_BYTES, 1 << 40);
    insert_bytes(&cache, 7, middle, 2 * SECTOR_BYTES);
    insert_bytes(&cache, 7, last, 100);
    std::fs::write(directory.path().join("notes.txt"), "text").unwrap();
    for cache in [cache, open_cache(directory.path())] {
        assert_eq!(cache.get_byte_count(), 3 * SECTOR_BYTES);
        assert!(is_cached(&cache, 7, middle..middle + 2 * SECTOR_BYTES).await);
        assert!(is_cached(&cache, 7, last + 1..last + 100).await);
        assert!(!is_cached(&cache, 7, middle - 1..middle + 1).await);
        assert!(!is_cached(&cache, 7, middle..middle + 2 * SECTOR_BYTES + 1).await);
    }
}
