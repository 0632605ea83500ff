//! The sessions that read one snapshot.

use super::Snapshots;
use crate::session::{FORMAT_SETTINGS, SESSION_SETTINGS};
use crate::{Result, Session};
use parking_lot::Mutex;
use std::ops::Deref;
use types::Lsn;

/// The IDs of a whole table's changes depend on the order of its scan.
const SCAN_SETTINGS: &str =
    "SET synchronize_seqscans = off; SET max_parallel_workers_per_gather = 0";

/// Each rewrite or drop of a relation needs snapshot computes of its own. This many relations are read at once.
pub(crate) const CONCURRENT_RELATION_COUNT: usize = 4;

pub(crate) async fn open_session(snapshots: &dyn Snapshots, lsn: Lsn) -> Result<Session> {
    let settings = format!("{FORMAT_SETTINGS}{SESSION_SETTINGS}{SCAN_SETTINGS}");
    let session = snapshots.open_session(lsn).await?;
    session
        .run_statements(&settings.replace("SET LOCAL", "SET"))
        .await?;
    Ok(session)
}

pub(super) struct SessionPool<'a, S> {
    pub snapshots: &'a S,
    pub lsn: Lsn,
    idle_sessions: Mutex<Vec<Session>>,
}

/// Returns to its pool when it is dropped.
pub(super) struct PooledSession<'a> {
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
