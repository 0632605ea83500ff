//! Keeps redo from fetching the blocks that a replica has not cached.
//!
//! To *publish* such a block is to make its next read return the page service's version after the record.
//! **Invariant:** a block is published only after the record's other effects, above all after the
//! cancellation of the snapshots that still need the rows which it removes.

use super::redo::Redo;
use crate::abi::*;
use crate::files::get_backend;
use block_cache::{BlockKey, FileName, FollowedBlock, Follower};
use std::{
    ffi::{c_int, c_void},
    sync::atomic::Ordering::SeqCst,
};
use types::{FileId, Fork, Lsn, PAGE_BYTES, RelationId};

const BLOCK_COUNT_MAX: usize = XLR_MAX_BLOCK_ID as usize + 1;
/// While readers wait for more log than this, redo drops a page from the disk cache instead of changing it.
const LAG_BYTES_MAX: u64 = 256 << 10;

/// Has bit `n` set for the record's block `n`.
type BlockMask = u64;

fn iter_ids(mask: BlockMask) -> impl Iterator<Item = usize> + Clone {
    (0..(BlockMask::BITS - mask.leading_zeros()) as usize).filter(move |id| mask >> id & 1 != 0)
}

pub fn create_tag(block: &DecodedBkpBlock) -> BufferTag {
    #[cfg(feature = "v18")]
    let file = block.rlocator;
    #[cfg(not(feature = "v18"))]
    let file = block.rnode;
    create_buffer_tag(file, block.forknum, block.blkno)
}

unsafe fn get_block<'a>(record: *mut DecodedXLogRecord, id: usize) -> &'a mut DecodedBkpBlock {
    // SAFETY: the callers pass an ID of at most `max_block_id`.
    unsafe { &mut *(*record).blocks.as_mut_ptr().add(id) }
}

unsafe fn get_partition(block: &DecodedBkpBlock) -> u32 {
    // SAFETY: the function only reads the tag.
    unsafe { BufTableHashCode(&mut create_tag(block)) % NUM_BUFFER_PARTITIONS }
}

unsafe fn get_partition_lock(partition: u32) -> *mut LWLock {
    // SAFETY: the array has a lock for each partition.
    unsafe { MainLWLockArray.add((BUFFER_MAPPING_LWLOCK_OFFSET + partition) as usize) }.cast()
}

/// The caller holds the lock of the block's partition.
unsafe fn is_in_shared_buffers(block: &DecodedBkpBlock) -> bool {
    let mut tag = create_tag(block);
    // SAFETY: as for this function.
    unsafe { BufTableLookup(&mut tag, BufTableHashCode(&mut tag)) >= 0 }
}

/// Returns `None` for a block that redo must not skip. Stock redo creates each segment file.
fn locate_block(block: &DecodedBkpBlock) -> Option<FollowedBlock> {
    let (database, file_number) = get_buffer_file(&create_tag(block));
    if block.forknum != Fork::Main as c_int || database == 0 {
        return None;
    }
    let relation = RelationId {
        database,
        file_number,
    };
    let file = FileId::Relation(relation, Fork::Main);
    let (name, number) = FileName::locate_block(file, block.blkno);
    let handle = get_backend().find_file(name).ok()?;
    // A truncation leaves the later segments empty.
    let is_active = name.segment_number == 0 || get_backend().cache.get_block_count(handle) > 0;
    is_active.then(|| FollowedBlock {
        key: BlockKey::new(handle, number),
        file,
        block: block.blkno,
    })
}

/// Whether stock redo must run for the record even if none of its blocks is cached, and tolerates a
/// placeholder for each of them alone. Returns `None` if it needs all of its blocks.
fn uses_placeholders(manager: u32, info: u32) -> Option<bool> {
    Some(match manager {
        RM_HEAP_ID if info & XLOG_HEAP_OPMASK == XLOG_HEAP_INPLACE => return None,
        // They change visibility maps, or have a conflict horizon.
        RM_HEAP_ID | RM_HEAP2_ID => true,
        // An insertion into a parent only clears a flag of the child, which no scan reads.
        RM_BTREE_ID => matches!(info, XLOG_BTREE_DELETE | XLOG_BTREE_INSERT_UPPER),
        RM_HASH_ID => info == XLOG_HASH_VACUUM_ONE_PAGE,
        RM_GIST_ID => info == XLOG_GIST_DELETE,
        RM_SPGIST_ID => info == XLOG_SPGIST_VACUUM_REDIRECT,
        RM_XLOG_ID | RM_GIN_ID | RM_BRIN_ID | RM_GENERIC_ID => false,
        _ => return None,
    })
}

/// # Safety
///
/// `reader` must hold a decoded record of the resource manager of `stock_redo`.
pub unsafe fn redo_record(reader: *mut XLogReaderState, stock_redo: Redo, follower: &Follower) {
    // SAFETY: as for this function. No value with a destructor lives across redo.
    unsafe {
        let (record, end_lsn) = ((*reader).record, Lsn((*reader).EndRecPtr));
        let header = &(*record).header;
        let info = u32::from(header.xl_info) & XLR_RMGR_INFO_MASK;
        let kind = uses_placeholders(header.xl_rmid.into(), info);
        let (Some(uses_placeholders), 0..) = (kind, (*record).max_block_id) else {
            return stock_redo(reader);
        };
        let is_lagging = follower.read_index.load(SeqCst) > end_lsn.0 + LAG_BYTES_MAX;
        let (mut used, mut absent, mut targets) = (0, 0, [None; BLOCK_COUNT_MAX]);
        for (id, target) in (0..=(*record).max_block_id as usize).zip(&mut targets) {
            let block = get_block(record, id);
            // Only the writer's images of free-space maps name that fork.
            if !block.in_use || block.forknum == Fork::FreeSpaceMap as c_int {
                continue;
            }
            used |= 1 << id;
            let is_read = !block.apply_image && u32::from(block.flags) & BKPBLOCK_WILL_INIT == 0;
            let lock = get_partition_lock(get_partition(block));
            LWLockAcquire(lock, LW_SHARED);
            let is_buffered = is_in_shared_buffers(block);
            LWLockRelease(lock);
            if !is_buffered && (is_read || !uses_placeholders) {
                let needs_fetch = |it: &FollowedBlock| !get_backend().has_local_copy(it.key);
                *target = locate_block(block).filter(|it| is_lagging || needs_fetch(it));
                absent |= BlockMask::from(target.is_some()) << id;
            }
        }
        let publish = || publish_blocks(record, absent, &targets, end_lsn);
        if uses_placeholders && absent != 0 {
            iter_ids(absent).for_each(|id| attach_placeholder(get_block(record, id), id));
            stock_redo(reader);
            if publish() {
                return;
            }
            // A session has read one of them meanwhile. Redo does not change the other blocks twice.
            iter_ids(absent).for_each(|id| get_block(record, id).prefetch_buffer = 0);
        } else if !uses_placeholders && absent == used && publish() {
            return;
        }
        stock_redo(reader);
    }
}

/// Publishes all blocks of `mask` at once, or none if one of them is in use.
unsafe fn publish_blocks(
    record: *mut DecodedXLogRecord,
    mask: BlockMask,
    targets: &[Option<FollowedBlock>],
    end_lsn: Lsn,
) -> bool {
    const _: () = assert!(NUM_BUFFER_PARTITIONS <= u128::BITS);
    let backend = get_backend();
    let get_target = |id: usize| targets[id].expect("each block of mask has a target");
    // SAFETY: the blocks of `mask` are in use, and the locks are taken in ascending order.
    unsafe {
        let bits = iter_ids(mask).map(|id| 1u128 << get_partition(get_block(record, id)));
        let partitions = bits.fold(0, |all, bit| all | bit);
        let remainders =
            std::iter::successors(Some(partitions), |it| Some(it & it.wrapping_sub(1)));
        let locks = (remainders.take_while(|it| *it != 0))
            .map(|remainder| get_partition_lock(remainder.trailing_zeros()));
        for lock in locks.clone() {
            LWLockAcquire(lock, LW_SHARED);
        }
        let is_absent = iter_ids(mask).all(|id| {
            !is_in_shared_buffers(get_block(record, id)) && backend.discard_block(get_target(id))
        });
        let mut extended: BlockMask = 0;
        for id in iter_ids(mask).filter(|_| is_absent) {
            extended |= BlockMask::from(backend.publish_block(get_target(id), end_lsn)) << id;
        }
        locks.for_each(|lock| LWLockRelease(lock));
        for id in iter_ids(extended) {
            // The startup process caches each fork's size.
            let (database, file_number) = get_buffer_file(&create_tag(get_block(record, id)));
            smgrrelease(smgropen(locate_file(database, file_number), -1));
        }
        is_absent
    }
}

/// Makes stock redo find a local buffer for `block`, whose LSN says that it needs no redo.
unsafe fn attach_placeholder(block: &mut DecodedBkpBlock, id: usize) {
    // SAFETY: the startup process has no local buffers of its own.
    unsafe {
        if NLocBuffer == 0 {
            create_placeholders();
        }
        (*LocalBufferDescriptors.add(id)).tag = create_tag(block);
    }
    block.prefetch_buffer = -(id as c_int) - 1;
}

unsafe fn create_placeholders() {
    let page = Box::leak(Box::new([0u64; PAGE_BYTES / 8])).as_mut_ptr();
    // SAFETY: the page has the size and alignment of a buffer, and zeros are a valid descriptor.
    unsafe {
        let header = &mut *page.cast::<PageHeaderData>();
        page.write(u64::MAX);
        header.pd_lower = offsets::PAGE_LINE_POINTERS as u16;
        (header.pd_upper, header.pd_special) = (PAGE_BYTES as u16, PAGE_BYTES as u16);
        let descriptors: [BufferDesc; BLOCK_COUNT_MAX] = std::array::from_fn(|id| {
            let mut descriptor: BufferDesc = std::mem::zeroed();
            descriptor.buf_id = -(id as c_int) - 2;
            descriptor.state.value = BM_VALID | BM_TAG_VALID;
            descriptor
        });
        LocalBufferDescriptors = Box::leak(Box::new(descriptors)).as_mut_ptr();
        let pages = [page.cast::<c_void>(); BLOCK_COUNT_MAX];
        LocalBufferBlockPointers = Box::leak(Box::new(pages)).as_mut_ptr();
        LocalRefCount = Box::leak(Box::new([0; BLOCK_COUNT_MAX])).as_mut_ptr();
        NLocBuffer = BLOCK_COUNT_MAX as c_int;
    }
}
