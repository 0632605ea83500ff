//! One compute's relation and SLRU files, shared between PostgreSQL's processes and the host.
//!
//! The files exist only in a table in shared memory. Their blocks live in the fixed-size slots of
//! the cache files, found through a hash table in the same memory. PostgreSQL's processes use
//! [`Backend`]; the host fills and evicts slots through the methods of [`BlockCache`].
//!
//! **Invariant:** a block below its file's size is in a slot, or the host can produce its last
//! written version, apart from hint bits. Every block that comes into existence is a write.
//!
//! The host does not trust the shared memory: it checks every index, bounds every list traversal
//! and never waits for a lock without a timeout.

mod accounting;
mod backend;
mod bypass;
mod channel_cells;
mod channel_state;
mod channels;
mod direct_channel;
mod files;
mod follower;
mod hints;
mod host;
mod lock;
mod memory;
mod message;
mod miss_density;
mod misses;
mod name;
mod page;
mod page_kind;
mod patch;
mod preload;
mod readahead;
mod replacement;
mod running;
mod slots;
mod stripes;

pub use accounting::{FetchCause, FetchCounters};
pub use backend::Backend;
pub use channel_cells::{CELL_COUNT, CellRequest, RELAY_WAKEUP_VARIABLES};
pub use channel_state::ChannelReport;
pub use channels::{ANSWER_TIMEOUT, Channels};
pub use files::FileHandle;
pub use follower::{FollowedBlock, Follower};
pub use hints::{BlockStatus, HintBatch, WindowShare};
pub use host::{SlotSnapshot, SlotStatus};
pub use lock::LockTimeout;
pub use memory::{BlockCache, Geometry};
pub use message::{
    MEMORY_VARIABLE, MESSAGE_BYTES_MAX, Priority, SOCKET_VARIABLE, ToHost, ToWorker,
    create_socket_pair, encode_message,
};
pub use misses::Wait;
pub use name::{FileDirectory, FileName};
pub use page::{
    Barrier, Page, Pin, WriteKind, can_hold_sequence, find_brin_range_map, has_logged_lsn,
    mark_page_unlogged, prepare_page_for_logging,
};
pub use page_kind::PageKind;
pub use patch::PagePatch;
pub use preload::PageDigest;
pub use readahead::Readahead;
pub use replacement::{FREQUENCY_MAX, ReplacementPolicy};
pub use running::RunningTransactions;
pub use slots::BlockKey;
pub use stripes::CacheFiles;

#[cfg(test)]
mod tests;
