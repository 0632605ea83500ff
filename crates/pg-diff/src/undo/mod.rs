//! Reverses the net row changes of some commits, and keeps those of all others.

pub mod definitions;

use crate::{Output, Result, Session};
use api::{ErrorCode, RowChangeKind, UndoMode, UndoResult};
use types::Lsn;

/// A superuser must run this in a database before `Plan::execute` or a script runs there.
pub const SETUP_SQL: &str = include_str!("setup.sql");

/// The physical address of a row version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TupleId {
    pub filenode: u32,
    pub block: u32,
    pub item: u16,
}

/// What one commit did to one row. An insert has no `old`, and a delete has no `new`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowChange {
    pub old: Option<TupleId>,
    pub new: Option<TupleId>,
}

/// Named commits with no other commit between them.
pub struct Step {
    /// The cut that precedes the first commit record.
    pub before: Lsn,
    /// The end of the last commit record.
    pub after: Lsn,
    pub has_catalog_changes: bool,
    /// In commit order.
    pub rows: Vec<RowChange>,
}

/// The database at past positions of the log.
pub trait Snapshots: Sync {
    /// May be called several times for one `lsn`, also concurrently.
    fn open_session(&self, lsn: Lsn) -> impl Future<Output = Result<Session>> + Send;
}

#[derive(Clone, Debug, Default)]
pub struct Options {
    /// As the user typed them. Empty selects every table.
    pub tables: Vec<String>,
    pub only: Option<RowChangeKind>,
    pub merges_columns: bool,
    pub skips_conflicts: bool,
}

/// The rows that the steps changed, as they were before and after.
pub struct Plan;

impl Plan {
    /// `steps` are in log order.
    pub async fn read(
        _snapshots: &impl Snapshots,
        _steps: Vec<Step>,
        _options: Options,
        _output: &mut Output,
    ) -> Result<Self> {
        Ok(Self)
    }

    pub async fn execute(
        self,
        _now: Session,
        _mode: UndoMode,
        _output: &mut Output,
    ) -> Result<UndoResult> {
        Err(ErrorCode::Internal.with_message("this build has no row engine"))
    }
}
