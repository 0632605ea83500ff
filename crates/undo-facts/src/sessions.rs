//! The database at past positions of the log, and the sessions that read one.

use futures::future::BoxFuture;
use parking_lot::Mutex;
use pg_session::Session;
use pg_session::session::{FORMAT_SETTINGS, SESSION_SETTINGS};
use std::ops::{Deref, Range};
use types::changes::Position;
use types::changes::{ChangeQuery, ChangeSet};
use types::sequences::SequenceExtrema;
use types::{Lsn, RelationId};
use undo_plan::Result;
use undo_plan::positions::Cut;

/// The IDs of a whole table's changes depend on the order of its scan.
const SCAN_SETTINGS: &str =
    "SET synchronize_seqscans = off; SET max_parallel_workers_per_gather = 0";
/// Each rewrite or drop of a relation needs snapshot computes of its own. This many relations are read at once.
pub const CONCURRENT_RELATION_COUNT: usize = 4;

pub struct VersionQuery {
    pub table_oid: u32,
    /// The table has one definition here and at each of `versions`.
    pub definition_lsn: Lsn,
    /// Each has an LSN at which it is visible.
    pub versions: Vec<(Position, Lsn)>,
    /// They read the row `t`.
    pub expressions: Vec<String>,
}

pub type VersionTexts = (u32, Vec<Option<String>>);

/// The database at past positions of the log.
pub trait Snapshots: Sync {
    /// May be called several times for one `lsn`, also concurrently.
    fn open_session(&self, lsn: Lsn) -> BoxFuture<'_, Result<Session>>;
    fn resolve_changes(&self, query: ChangeQuery) -> BoxFuture<'_, Result<ChangeSet>>;
    /// Reads row versions from their pages. Returns the `xmin` of each, and the texts of `query.expressions`.
    fn read_versions(&self, query: VersionQuery) -> BoxFuture<'_, Result<Vec<VersionTexts>>>;
    /// Commits the undo's transaction in `session`, unless its API token is revoked.
    fn commit_transaction<'a>(&'a self, session: &'a Session) -> BoxFuture<'a, Result<()>>;
    /// Returns the end of the commits that the session of the undo's transaction can see.
    fn resolve_head(&self) -> BoxFuture<'_, Result<Cut>>;
    /// Returns a record boundary, at most `lsn`, that precedes every retained record of transaction `full_xid`.
    fn find_transaction_start(&self, full_xid: u64, lsn: Lsn) -> BoxFuture<'_, Result<Lsn>>;
    /// Reads the retained log of each of the sequence `files` within `lsns`.
    fn read_sequence_extrema(
        &self,
        files: Vec<RelationId>,
        lsns: Range<Lsn>,
    ) -> BoxFuture<'_, Result<Vec<SequenceExtrema>>>;
}

pub async fn open_session(snapshots: &dyn Snapshots, lsn: Lsn) -> Result<Session> {
    configure_session(snapshots.open_session(lsn).await?).await
}

/// Fixes the text of values, and the order of scans.
pub async fn configure_session(session: Session) -> Result<Session> {
    let settings = format!("{FORMAT_SETTINGS}{SESSION_SETTINGS}{SCAN_SETTINGS}");
    session
        .run_statements(&settings.replace("SET LOCAL", "SET"))
        .await?;
    Ok(session)
}

pub struct SessionPool<'a, S> {
    pub snapshots: &'a S,
    pub lsn: Lsn,
    idle_sessions: Mutex<Vec<Session>>,
}

/// Returns to its pool when it is dropped.
pub struct PooledSession<'a> {
    session: Option<Session>,
    idle_sessions: &'a Mutex<Vec<Session>>,
}

impl<'a, S: Snapshots> SessionPool<'a, S> {
    pub fn new(snapshots: &'a S, lsn: Lsn) -> Self {
        Self {
            snapshots,
            lsn,
            idle_sessions: Mutex::default(),
        }
    }

    pub async fn acquire_session(&self) -> Result<PooledSession<'_>> {
        let mut session = self.idle_sessions.lock().pop();
        if session.is_none() {
            session = Some(open_session(self.snapshots, self.lsn).await?);
        }
        Ok(PooledSession {
            session,
            idle_sessions: &self.idle_sessions,
        })
    }
}

impl Deref for PooledSession<'_> {
    type Target = Session;

    fn deref(&self) -> &Session {
        self.session.as_ref().expect("only drop takes the session")
    }
}

impl Drop for PooledSession<'_> {
    fn drop(&mut self) {
        self.idle_sessions.lock().extend(self.session.take());
    }
}
