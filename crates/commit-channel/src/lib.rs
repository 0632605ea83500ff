//! The shared memory through which PostgreSQL hands its WAL to the compute host, and learns which
//! part is durable and whether it may serve requests.
//!
//! The host creates one [`HostEnd`] per PostgreSQL instance. The postmaster inherits two
//! descriptors and maps a [`PostgresEnd`], which its children inherit. PostgreSQL wakes the host
//! through an eventfd, and the host wakes PostgreSQL processes through futexes.
//!
//! The host never uses a value from this memory as an index or a length without bounding it.

#![allow(unsafe_code)]

mod clock_error;
mod host;
mod layout;
mod log_clocks;
pub mod pacing;
mod postgres;
pub mod row_admission;

pub use host::{Activity, DrainPhase, HostEnd};
pub use layout::{WAITER_COUNT_MAX, get_boot_time_nanoseconds};
pub use log_clocks::ClockReading;
pub use postgres::{PostgresEnd, ProcessKind};

/// The environment variables that hold the numbers of the inherited descriptors.
pub const MEMORY_VARIABLE: &str = "BUNTING_COMMIT_MEMORY";
pub const WAKEUP_VARIABLE: &str = "BUNTING_COMMIT_WAKEUP";

/// Holds the number of the socket on which a paused postmaster receives its branch's descriptors.
pub const ASSIGNMENT_VARIABLE: &str = "BUNTING_ASSIGNMENT_SOCKET";

/// Set if a contended commit may release its locks before it is durable.
pub const EARLY_RELEASE_VARIABLE: &str = "BUNTING_COMMIT_EARLY_RELEASE";

/// Set if clients cannot write.
pub const READ_ONLY_VARIABLE: &str = "BUNTING_READ_ONLY";

/// Holds the limit on the private memory of each process, in bytes, if there is one.
pub const PROCESS_MEMORY_VARIABLE: &str = "BUNTING_PROCESS_MEMORY_BYTES";

/// The directory, relative to the data directory, of the only socket that admits a superuser.
pub const OPERATOR_SOCKET_DIRECTORY: &str = "operator";

/// Starts a line of the server's log that names the session of the next message.
pub const SESSION_LINE_MARKER: char = '\u{1}';

/// The file, relative to the data directory, that holds the owner's SCRAM verifier.
pub const OWNER_VERIFIER_FILE: &str = "owner_verifier";

/// When a superuser sends this text, the shim logs the unlogged relations of every database.
pub const CONVERSION_STATEMENT: &str = "SET bunting.unlogged_tables = 'logged'";

#[cfg(test)]
mod tests;

/// When a superuser sends this text, the shim checks the server's layouts. The one row holds
/// `SELF_TEST_PASSED`, or the condition that failed.
pub const SELF_TEST_SCRIPT: &str = "BEGIN; SET enable_indexscan = on; SET enable_seqscan = off; \
    SET enable_bitmapscan = off; SET jit = off; \
    SET bunting.self_test = 'a call of the utility hook with T_VariableShowStmt'; \
    SHOW bunting.self_test; ROLLBACK";
pub const SELF_TEST_PASSED: &str = "passed";
