//! Logical replication slots as the log stores them, and the rules for a consumer's commands. No I/O.

mod commands;
mod table;

pub use commands::is_command_allowed;
pub use table::{Change, MappingPart, Slot, SlotChange, SlotRecord, SlotTable};

/// The limit on a compute's slots, and on its replication connections.
pub const SLOT_COUNT_MAX: usize = 20;
pub const ALLOWED_PLUGINS: [&str; 2] = ["pgoutput", "test_decoding"];

/// Holds the branch's ID if the compute may have slots.
pub const BRANCH_VARIABLE: &str = "BUNTING_SLOT_BRANCH";
/// Set if clients may also create and read slots.
pub const DECODING_VARIABLE: &str = "BUNTING_LOGICAL_DECODING";

/// The host's socket in the data directory. It reads a record boundary as 8 little-endian bytes, and
/// then writes the committed log from there on. It closes if that log is missing or damaged.
pub const LOG_SOCKET_FILE: &str = "committed_log";
/// The file in the data directory that holds the LSN of the branch's horizon, in decimal.
pub const HORIZON_FILE: &str = "log_horizon";
/// The file in the data directory that holds the end of the last commit before the start, in decimal.
pub const LAST_COMMIT_FILE: &str = "last_commit";

/// Returns the path of the decoder's snapshot at `lsn`, relative to the data directory.
pub fn format_snapshot_path(lsn: types::Lsn) -> String {
    let (high, low) = (lsn.0 >> 32, lsn.0 as u32);
    format!("pg_logical/snapshots/{high:X}-{low:X}.snap")
}
