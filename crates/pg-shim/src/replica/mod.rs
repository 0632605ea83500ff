//! A read replica: a hot standby whose redo skips the blocks that it has not cached, and whose sessions
//! wait for a read index.

mod catalog_changes;
mod dropped_indexes;
mod filter;
mod horizons;
mod reads;
mod redo;
mod snapshots;
mod worker;

pub use catalog_changes::get_invalidation_count;
pub use horizons::HeldHorizons;
pub use reads::{define_settings, end_blocked_conflict, get_staleness_lease, wait_for_read_index};
pub use worker::run_worker;

use crate::abi::{B_STARTUP, MyBackendType};
use block_cache::{FileName, Follower};
use types::{FileId, Fork};

/// Must run in the postmaster, once the block cache is attached and all libraries are loaded.
pub fn install_hooks() {
    if get_follower().is_some() {
        catalog_changes::create_shared_state();
        dropped_indexes::install_hooks();
        redo::install_hooks();
        reads::install_hooks();
        snapshots::install_hooks();
    }
}

/// Returns `None` unless this server is a replica.
#[inline]
pub fn get_follower() -> Option<&'static Follower> {
    crate::files::find_backend()?.cache.get_follower()
}

/// Such a process must not read ahead. Redo changes each block that has a slot, so it would sustain its own window.
pub fn is_redo_process() -> bool {
    // SAFETY: reads a variable of this process.
    unsafe { MyBackendType == B_STARTUP && get_follower().is_some() }
}

/// Redo updates free-space maps, which a replica never uses. They read as zeros, so redo never waits for one.
pub fn is_discarded_file(name: FileName) -> bool {
    matches!(name.file, FileId::Relation(_, Fork::FreeSpaceMap)) && get_follower().is_some()
}
