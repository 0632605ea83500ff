//! Gives a comparison its sessions, and what the storage knows about the two branches.

use crate::branch::{Branch, MAINTENANCE_DATABASE};
use crate::messages::{DiffTask, ListDivergedBlocks, ResolveHead};
use outcomes::ErrorCode;
use pg_diff::{Branches, Comparison, Side};
use pg_session::Session;
use serde::Deserialize;
use std::ops::Range;
use types::changes::{COMMIT_REORDERING_MAX, ChangeQuery, Commit, CommitSelection};
use types::{Lsn, RelationId, Timestamp};
use undo_plan::Result;

pub struct ComparedBranches {
    old: Branch,
    new: Branch,
    task: DiffTask,
    /// The OID of the compared database, if it is equal in both branches.
    database_oid: Option<u32>,
}

#[derive(Deserialize)]
struct Database {
    oid: u32,
    name: String,
}

async fn find_database(session: &Session, condition: &str) -> Result<Option<Database>> {
    let query = format!(
        "SELECT oid::pg_catalog.int8, datname AS name FROM pg_catalog.pg_database WHERE {condition}"
    );
    Ok(session.query_records(&query, &[]).await?.pop())
}

pub async fn prepare_comparison(
    [old, new]: [Branch; 2],
    task: DiffTask,
) -> Result<Comparison<ComparedBranches>> {
    let (old_session, new_session) = tokio::try_join!(
        old.open_session(None, &task.database),
        new.open_session(None, &task.database)
    )?;
    let is_current = "datname OPERATOR(pg_catalog.=) pg_catalog.current_database()";
    let (old_database, new_database) = tokio::try_join!(
        find_database(&old_session, is_current),
        find_database(&new_session, is_current)
    )?;
    let databases = old_database.zip(new_database);
    let request = task.request.clone();
    let branches = ComparedBranches {
        old,
        new,
        task,
        database_oid: databases.and_then(|(old, new)| (old.oid == new.oid).then_some(old.oid)),
    };
    Comparison::prepare(branches, old_session, new_session, request).await
}

impl ComparedBranches {
    fn get_branch(&self, side: Side) -> &Branch {
        match side {
            Side::Old => &self.old,
            Side::New => &self.new,
        }
    }
}

impl Branches for ComparedBranches {
    async fn list_diverged_blocks(&self, file: RelationId) -> Result<Vec<Range<u32>>> {
        let other_branch = self.new.id;
        self.old
            .call_controller(ListDivergedBlocks { other_branch, file })
            .await
    }

    async fn list_diverged_commits(
        &self,
        side: Side,
        file: RelationId,
    ) -> Result<Option<Vec<Commit>>> {
        let Some(start) = self.task.divergence_point else {
            return Ok(None);
        };
        let query = ChangeQuery {
            selection: CommitSelection::Period {
                since: start.max_commit_time - COMMIT_REORDERING_MAX,
                until: Timestamp::MAX,
            },
            relations: Some(vec![file]),
        };
        let mut commits = match self.get_branch(side).resolve_changes(query).await {
            Err(error)
                if matches!(
                    error.code,
                    ErrorCode::TimeOutOfRange | ErrorCode::LimitExceeded
                ) =>
            {
                return Ok(None);
            }
            result => result?.commits,
        };
        commits.retain(|commit| commit.after > start.lsn);
        Ok(Some(commits))
    }

    /// The database may have another name at `lsn`, or not exist.
    async fn open_past_session(&self, side: Side, lsn: Lsn) -> Result<Option<Session>> {
        let Some(oid) = self.database_oid else {
            return Ok(None);
        };
        let server = self
            .get_branch(side)
            .open_database(Some(lsn), MAINTENANCE_DATABASE, "")
            .await?;
        let session = server.open_session().await?;
        let Some(database) = find_database(&session, &format!("oid = '{oid}'")).await? else {
            return Ok(None);
        };
        Ok(Some(
            match server.open_session_in(&database.name, None).await {
                // It may have refused connections at that time.
                Err(_) => server.open_session_in(&database.name, Some(oid)).await?,
                Ok(session) => session,
            },
        ))
    }

    async fn open_ancestor_session(&self) -> Result<Option<Session>> {
        match self.task.divergence_lsn {
            Some(lsn) => self.open_past_session(Side::New, lsn).await,
            None => Ok(None),
        }
    }

    async fn open_scratch_session(&self) -> Result<Session> {
        let head = self.new.call_controller(ResolveHead).await?;
        self.new
            .open_session(Some(head.lsn), &self.task.database)
            .await
    }
}
