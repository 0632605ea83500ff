//! The committed versions of the row with one key, derived from the past of its pages.
//! `docs/internals/row-history.md` has the design.
//!
//! [`windows`] and [`timeline`] decide, without I/O. [`listing`] runs them against page nodes and snapshots.

mod definitions;
mod index;
mod key;
mod listing;
mod pages;
mod positions;
mod rewrites;
mod search;
mod table;
mod timeline;
pub mod values;
mod windows;

pub use listing::read_history;
pub use pages::{Pages, Services};
pub use positions::read_versions;
pub use table::Table;

use outcomes::{ErrorCode, OperationError};
use page_trace::TracedCommit;
use types::{LogPoint, Lsn, Timestamp};

pub type Result<T> = std::result::Result<T, OperationError>;

/// The superuser runs these on each snapshot. The functions reinterpret bytes as stored values, which is
/// safe only for bytes from the table's own pages, so no tenant role may call them.
pub const SETUP_STATEMENTS: &str = "
    CREATE FUNCTION pg_catalog.bunting_unpack(bytea, anyelement) RETURNS SETOF anyelement
        LANGUAGE internal AS 'array_unnest';
    CREATE FUNCTION pg_catalog.bunting_pack(anyarray) RETURNS bytea
        LANGUAGE internal STRICT AS 'byteasend';
    REVOKE ALL ON FUNCTION bunting_unpack, bunting_pack FROM PUBLIC;
    GRANT EXECUTE ON FUNCTION bunting_unpack, bunting_pack TO pg_bunting_service";

pub struct Query {
    /// As a user types it. It names the table at `end_lsn`.
    pub table: String,
    /// Column names, each with the input text of its value.
    pub key: Vec<(String, String)>,
    /// The versions are those of the commits after `floor`, and up to `end_lsn`.
    pub floor: LogPoint,
    pub end_lsn: Lsn,
    pub version_count_max: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Value {
    pub column_number: i16,
    pub column_name: String,
    /// The output of the column's type.
    pub text: Option<String>,
}

#[derive(Clone, Debug)]
pub struct Version {
    pub commit: TracedCommit,
    /// `None` if no row had the key before the commit.
    pub old_row: Option<Vec<Value>>,
    /// `None` if no row has the key after the commit.
    pub new_row: Option<Vec<Value>>,
    /// The columns of `new_row` whose values differ from those of `old_row`, if there are both.
    pub changed_columns: Vec<String>,
    /// The values of those in `old_row`, under their names in `new_row`.
    pub replaced_values: Vec<Value>,
}

#[derive(Clone, Debug)]
pub struct History {
    /// `schema.name`, with SQL quoting where needed.
    pub table: String,
    /// An SQL condition that selects the row.
    pub condition: String,
    /// Newest first.
    pub versions: Vec<Version>,
    /// The row at the query's end.
    pub last_row: Option<Vec<Value>>,
    /// `versions` is complete for the commits after this time.
    pub since: Timestamp,
    /// Why `since` is later than the query's floor.
    pub truncation: Option<Truncation>,
}

#[derive(Clone, Debug)]
pub struct Truncation {
    /// The `end_lsn` of the query that continues, if one can.
    pub next_end_lsn: Option<Lsn>,
    /// `None` if the list has reached its length.
    pub reason: Option<String>,
}

fn report_damage(subject: impl std::fmt::Display) -> OperationError {
    ErrorCode::Internal.with_message(format!("{subject} is not as its definition requires"))
}
