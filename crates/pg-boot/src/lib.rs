//! Builds the data directory of a PostgreSQL server that was shut down cleanly at a given LSN,
//! so that it starts without recovery. Relation and SLRU segments are listed, not written.

mod checkpoint;
mod control;
mod directory;
mod files;
mod forks;
mod replica_prefix;
mod slot_files;

pub use checkpoint::{BootCheckpoint, ends_with_checkpoint};
pub use control::ControlFile;
pub use directory::{DataDirectory, Owner};
pub use files::{locate_block, parse_relation_file_name, parse_relation_map};
pub use forks::{list_current_slru_blocks, list_file_extents, list_unlogged_relations};
pub use slot_files::BootSlots;
