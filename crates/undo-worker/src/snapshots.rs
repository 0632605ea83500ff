//! The past states of an undo's database.

use crate::branch::{Branch, MAINTENANCE_DATABASE};
use crate::messages::{
    BeginCommit, Cut, EndCommit, FindFirstRecord, GetBranchSpec, ReadSequenceExtrema, ResolveHead,
};
use futures::{FutureExt, future::BoxFuture};
use outcomes::ErrorCode;
use parking_lot::Mutex;
use pg_session::Session;
use service_session::ServiceDatabase;
use std::{ops::Range, sync::Arc};
use tokio::sync::OnceCell;
use types::changes::{ChangeQuery, ChangeSet};
use types::sequences::SequenceExtrema;
use types::{Lsn, NodeAddress, RelationId};
use undo_facts::sessions::{Snapshots, VersionQuery, VersionTexts, configure_session};
use undo_plan::Result;

/// An undo reads two snapshots for each of up to four relations at once. Older snapshot computes are stopped.
const IDLE_SNAPSHOT_COUNT_MAX: usize = 8;

/// Starts each snapshot compute at its first use.
pub struct SnapshotComputes<'a> {
    pub branch: &'a Branch,
    /// Its current name.
    pub database: &'a str,
    pub database_oid: u32,
    /// The head at which the undo started.
    pub head: Cut,
    /// The undo's transaction runs on the branch, and so sees later commits.
    pub is_live: bool,
    /// The cluster has format version 4, so the controller answers `BeginCommit`.
    pub announces_commit: bool,
    pub databases: Mutex<Vec<(Lsn, Arc<OnceCell<ServiceDatabase>>)>>,
}

impl SnapshotComputes<'_> {
    /// Stops those that no session uses, except the oldest, which the check of foreign keys reads again.
    pub fn stop_computes(&self) {
        let mut databases = self.databases.lock();
        databases.sort_by_key(|(lsn, _)| *lsn);
        databases.truncate(1);
    }

    /// Opens the database with `database_oid`, which may have had another name at `lsn`.
    async fn open_database(
        &self,
        lsn: Lsn,
        statements: &str,
    ) -> Result<(ServiceDatabase, Session)> {
        let mut name = self.database.to_owned();
        loop {
            let open = async {
                let database = self
                    .branch
                    .open_database(Some(lsn), &name, statements)
                    .await?;
                let session = database.open_session().await?;
                Result::Ok((database, session))
            };
            let (database, session) = match open.await {
                Err(error)
                    if error.code == ErrorCode::NotFound
                        && name == self.database
                        && name != MAINTENANCE_DATABASE =>
                {
                    name = MAINTENANCE_DATABASE.to_owned();
                    continue;
                }
                result => result?,
            };
            match session.list_databases().await?.remove(&self.database_oid) {
                Some(actual) if actual == name => return Ok((database, session)),
                Some(actual) if actual != self.database => name = actual,
                _ => {
                    let message = format!("undo cannot reverse: create database {}", self.database);
                    return Err(ErrorCode::Irreversible.with_message(message));
                }
            }
        }
    }
}

impl Snapshots for SnapshotComputes<'_> {
    fn open_session(&self, lsn: Lsn) -> BoxFuture<'_, Result<Session>> {
        let cell = {
            let mut databases = self.databases.lock();
            let entry = databases.extract_if(.., |entry| entry.0 == lsn).next();
            let cell = entry.map(|(_, cell)| cell).unwrap_or_default();
            databases.insert(0, (lsn, cell.clone()));
            databases.truncate(IDLE_SNAPSHOT_COUNT_MAX);
            cell
        };
        let open = async move {
            let mut first_session = None;
            let start = async {
                let (database, session) = self.open_database(lsn, "").await?;
                first_session = Some(session);
                Result::Ok(database)
            };
            let database = cell.get_or_try_init(|| start).await?;
            match first_session {
                Some(session) => Ok(session),
                None => Ok(database.open_session().await?),
            }
        };
        open.boxed()
    }

    fn resolve_changes(&self, query: ChangeQuery) -> BoxFuture<'_, Result<ChangeSet>> {
        self.branch.resolve_changes(query).boxed()
    }

    fn read_versions(&self, query: VersionQuery) -> BoxFuture<'_, Result<Vec<VersionTexts>>> {
        let read = async move {
            let open = row_history::Services::open_snapshot(self, query.definition_lsn);
            let (session, spec) =
                tokio::try_join!(open, self.branch.call_controller(GetBranchSpec))?;
            let pages = row_history::Pages {
                services: self,
                spec,
                head_lsn: self.head.lsn,
            };
            row_history::read_versions(
                &pages,
                &session,
                query.table_oid,
                &query.versions,
                &query.expressions,
            )
            .await
        };
        read.boxed()
    }

    fn commit_transaction<'a>(&'a self, session: &'a Session) -> BoxFuture<'a, Result<()>> {
        let commit = async move {
            if !self.announces_commit {
                // The controller checks the job's token in this call, which those of earlier releases also answer.
                self.branch.call_controller(GetBranchSpec).await?;
                return session.run_statements("COMMIT").await;
            }
            let permission = self.branch.call_controller(BeginCommit).await;
            let is_sent = permission.is_ok();
            let result = match permission {
                Ok(()) => session.run_statements("COMMIT").await,
                refusal => refusal,
            };
            // After a lost connection, the server may still commit.
            if !is_sent || result.is_ok() || session.run_statements("ROLLBACK").await.is_ok() {
                // If this fails, the next revocation restarts the compute.
                let _ = self.branch.call_controller(EndCommit).await;
            }
            result
        };
        commit.boxed()
    }

    fn resolve_head(&self) -> BoxFuture<'_, Result<Cut>> {
        if !self.is_live {
            return std::future::ready(Ok(self.head)).boxed();
        }
        self.branch.call_controller(ResolveHead).boxed()
    }

    fn find_transaction_start(&self, full_xid: u64, lsn: Lsn) -> BoxFuture<'_, Result<Lsn>> {
        self.branch
            .call_controller(FindFirstRecord { full_xid, lsn })
            .boxed()
    }

    fn read_sequence_extrema(
        &self,
        files: Vec<RelationId>,
        lsns: Range<Lsn>,
    ) -> BoxFuture<'_, Result<Vec<SequenceExtrema>>> {
        let lsns = lsns.start..lsns.end.min(self.head.lsn);
        self.branch
            .call_controller(ReadSequenceExtrema { files, lsns })
            .boxed()
    }
}

impl row_history::Services for SnapshotComputes<'_> {
    fn call_page_node<'a, R: rpc::Request>(
        &'a self,
        node: &'a NodeAddress,
        request: R,
    ) -> BoxFuture<'a, Result<R::Response>> {
        async move { self.branch.call_page_node(node, &request).await }.boxed()
    }

    /// Starts a compute of its own, because the set-up's functions would count as a schema change.
    fn open_snapshot(&self, lsn: Lsn) -> BoxFuture<'_, Result<Session>> {
        let open = async move {
            let (_, session) = self
                .open_database(lsn, row_history::SETUP_STATEMENTS)
                .await?;
            configure_session(session).await
        };
        open.boxed()
    }
}
