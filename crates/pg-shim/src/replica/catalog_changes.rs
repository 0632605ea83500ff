//! What redo tells a replica's sessions about the changes of the catalogs.

use crate::abi::*;
use std::{
    cell::RefCell,
    sync::{
        OnceLock,
        atomic::{AtomicU32, AtomicU64, Ordering::SeqCst},
    },
};

#[cfg(feature = "v18")]
use crate::abi::XACT_XINFO_HAS_RELFILELOCATORS as XACT_XINFO_HAS_RELFILENODES;

struct CatalogChanges {
    /// The latest transaction that has changed a catalog, stored before its commit is replayed.
    latest_xid: AtomicU32,
    /// Rises after redo has sent the invalidation messages of a record.
    invalidation_count: AtomicU64,
}

static CHANGES: OnceLock<&CatalogChanges> = OnceLock::new();

thread_local! {
    /// In the startup process, each `ACCESS EXCLUSIVE` lock on a catalog, as its transaction and its database.
    static CATALOG_LOCKS: RefCell<Vec<(TransactionId, Oid)>> = const { RefCell::new(Vec::new()) };
}

/// Must run in the postmaster, whose children inherit the mapping.
pub fn create_shared_state() {
    // SAFETY: all zeros are a valid value.
    CHANGES.get_or_init(|| unsafe { crate::shared_memory::map_shared_value() });
}

fn get_changes() -> &'static CatalogChanges {
    CHANGES.get().expect("create_shared_state has run")
}

pub fn get_invalidation_count() -> u64 {
    get_changes().invalidation_count.load(SeqCst)
}

/// Whether `snapshot` sees every replayed change of a catalog. Redo is serial, so the latest one decides.
///
/// # Safety
///
/// `snapshot` must be an MVCC snapshot of the current transaction.
pub unsafe fn sees_all_changes(snapshot: Snapshot) -> bool {
    let xid = get_changes().latest_xid.load(SeqCst);
    // SAFETY: as for this function.
    xid == 0 || !unsafe { XidInMVCCSnapshot(xid, snapshot) }
}

/// Calls `redo`, which replays `record`.
///
/// # Safety
///
/// `record` must be decoded. May raise a PostgreSQL error.
pub unsafe fn track_record(record: *mut DecodedXLogRecord, redo: impl FnOnce()) {
    // SAFETY: each type's main data is the structure that is read.
    let has_invalidations = unsafe {
        let (header, data) = (&(*record).header, (*record).main_data);
        let info = u32::from(header.xl_info) & XLR_RMGR_INFO_MASK;
        match (u32::from(header.xl_rmid), info) {
            (RM_XACT_ID, _) if info & XLOG_XACT_OPMASK == XLOG_XACT_COMMIT => {
                // The flags follow the commit's timestamp.
                let flags = (info & XLOG_XACT_HAS_INFO != 0)
                    .then(|| data.add(size_of::<TimestampTz>()).cast::<u32>().read());
                prepare_commit(header.xl_xid, flags.unwrap_or(0))
            }
            (RM_STANDBY_ID, XLOG_STANDBY_LOCK) => {
                let locks = &*data.cast::<xl_standby_locks>();
                record_locks(locks.locks.as_slice(locks.nlocks as usize));
                false
            }
            (RM_XACT_ID, _) if info & XLOG_XACT_OPMASK == XLOG_XACT_ABORT => {
                CATALOG_LOCKS.with_borrow_mut(|locks| locks.retain(|it| it.0 != header.xl_xid));
                false
            }
            (RM_XLOG_ID, XLOG_CHECKPOINT_SHUTDOWN) => {
                CATALOG_LOCKS.take();
                false
            }
            (RM_STANDBY_ID, XLOG_INVALIDATIONS) | (RM_RELMAP_ID, _) => true,
            // On 18, this record has its own invalidation messages.
            (RM_HEAP_ID, _) => info & XLOG_HEAP_OPMASK == XLOG_HEAP_INPLACE,
            _ => false,
        }
    };
    redo();
    if has_invalidations {
        get_changes().invalidation_count.fetch_add(1, SeqCst);
    }
}

fn record_locks(new_locks: &[xl_standby_lock]) {
    CATALOG_LOCKS.with_borrow_mut(|locks| {
        for lock in new_locks
            .iter()
            .filter(|it| it.relOid < FirstUnpinnedObjectId)
        {
            if !locks.contains(&(lock.xid, lock.dbOid)) {
                locks.push((lock.xid, lock.dbOid));
            }
        }
    });
}

/// Returns whether the commit has invalidation messages.
///
/// A rewrite or reindex of a catalog omits and freezes rows without a logged conflict, and [`super::snapshots`]
/// reads the catalogs under old snapshots. So such a commit conflicts with all of them. Its lock is still held.
unsafe fn prepare_commit(xid: TransactionId, flags: u32) -> bool {
    while let Some((_, database)) = CATALOG_LOCKS.with_borrow_mut(|locks| {
        let index = locks.iter().position(|it| it.0 == xid)?;
        Some(locks.swap_remove(index))
    }) {
        // The truncation by `VACUUM` takes the same lock, but drops no file.
        if flags & XACT_XINFO_HAS_RELFILENODES != 0 {
            // SAFETY: this is the startup process. The function uses only the file's database, where zero means all.
            unsafe {
                ResolveRecoveryConflictWithSnapshot(
                    xid,
                    #[cfg(feature = "v18")]
                    false,
                    locate_file(database, 0),
                );
            }
        }
    }
    let has_invalidations = flags & XACT_XINFO_HAS_INVALS != 0;
    if has_invalidations {
        get_changes().latest_xid.store(xid, SeqCst);
    }
    has_invalidations
}
