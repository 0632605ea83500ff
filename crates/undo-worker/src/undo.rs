//! Runs an undo: finds the commits, reads what they changed, and executes the transaction.

use crate::branch::{Branch, MAINTENANCE_DATABASE};
use crate::messages::{Cut, ResolveHead, UndoTask};
use crate::sessions::list_sessions;
use crate::snapshots::SnapshotComputes;
use outcomes::{ErrorCode, OperationError, UndoMode, UndoResult};
use pg_session::{Output, Session, spool::is_overflow};
use std::collections::HashMap;
use types::changes::{ChangeQuery, ChangeSet, Commit, CommitSelection, SessionFilter};
use types::history::WriteCounts;
use types::{RelationId, Timestamp};
use undo_executor::{Executor, SCRIPT_HEADER, applied_requests::read_applied_result, build_setup};
use undo_facts::{read_facts, steps::list_steps, tables::list_unselected_files};
use undo_plan::Result;
use undo_plan::steps::{append_changes, format_period_hint, halve_selection};

/// In a period that exceeds a limit, an unselected table with this many operations is only counted.
const BUSY_OPERATION_COUNT: u64 = 1000;

pub struct Undo {
    pub branch: Branch,
    pub task: UndoTask,
}

impl Undo {
    pub async fn reverse_commits(self, output: &mut Output) -> Result<UndoResult> {
        output.report_progress("finding the commits", 0);
        let first_query = ChangeQuery {
            selection: self.narrow_selection(self.task.selection.clone()),
            relations: None,
        };
        let (changes, target) =
            tokio::join!(self.branch.resolve_changes(first_query), self.open_target());
        let (changes, omitted_files) = match (changes, &target) {
            (Err(error), Ok((session, _))) if error.code == ErrorCode::LimitExceeded => {
                self.select_changes(session).await?
            }
            (changes, _) => (changes?, HashMap::new()),
        };
        let first_time = changes.commits.iter().map(|commit| commit.time).min();
        let period_hint = match self.task.selection {
            CommitSelection::Commits(_) => format_period_hint(&changes.commits),
            _ => None,
        };
        let result = match target {
            Ok(target) => {
                self.run_engine(changes.commits, omitted_files, target, output)
                    .await
            }
            Err(error) => Err(self.explain_missing_database(&changes.commits, error).await),
        };
        result.map_err(|mut error| {
            if matches!(error.code, ErrorCode::Irreversible | ErrorCode::Conflict) {
                error.message.extend(period_hint);
            }
            let needs_restore = error.code == ErrorCode::Irreversible || is_overflow(&error);
            if let Some(time) = first_time.filter(|_| needs_restore) {
                error.message +=
                    &format_restore_commands(&self.task.tenant_name, &self.task.branch_name, time);
            }
            error
        })
    }

    fn has_session_filter(&self) -> bool {
        self.task.sessions != SessionFilter::default()
    }

    fn narrow_selection(&self, selection: CommitSelection) -> CommitSelection {
        match selection {
            CommitSelection::Period { since, until } if self.has_session_filter() => {
                CommitSelection::Sessions {
                    since,
                    until,
                    filter: self.task.sessions.clone(),
                }
            }
            selection => selection,
        }
    }

    /// Halves the selection until each part fits in a `ChangeSet`.
    async fn resolve_changes(&self, relations: Option<Vec<RelationId>>) -> Result<ChangeSet> {
        let (mut parts, mut all_changes) =
            (vec![self.task.selection.clone()], ChangeSet::default());
        while let Some(part) = parts.pop() {
            let query = ChangeQuery {
                selection: self.narrow_selection(part.clone()),
                relations: relations.clone(),
            };
            match self.branch.resolve_changes(query).await {
                Err(error) if error.code == ErrorCode::LimitExceeded => {
                    parts.extend(halve_selection(&part).ok_or(error)?);
                }
                changes => append_changes(&mut all_changes, changes?),
            }
        }
        all_changes.commits.sort_by_key(|commit| commit.after);
        Ok(all_changes)
    }

    /// Resolves a selection that exceeds the limits of a `ChangeSet`. A period comes without the changes of
    /// busy tables that are not selected. Also returns their counts, by file number.
    async fn select_changes(
        &self,
        session: &Session,
    ) -> Result<(ChangeSet, HashMap<u32, WriteCounts>)> {
        if self.task.selection.get_since().is_none()
            || self.task.options.tables.is_empty()
            || self.has_session_filter()
        {
            return Ok((self.resolve_changes(None).await?, HashMap::new()));
        }
        let unselected = list_unselected_files(session, &self.task.options).await?;
        let (mut files, mut omitted_files) = (Vec::new(), HashMap::new());
        for (file, counts) in self.resolve_changes(Some(Vec::new())).await?.counts {
            let operation_count =
                counts.inserted_row_count + counts.updated_row_count + counts.deleted_row_count;
            if unselected.contains(&file) && operation_count >= BUSY_OPERATION_COUNT {
                omitted_files.insert(file.file_number, counts);
            } else {
                files.push(file);
            }
        }
        let relations = (!omitted_files.is_empty()).then_some(files);
        Ok((self.resolve_changes(relations).await?, omitted_files))
    }

    async fn run_engine(
        &self,
        commits: Vec<Commit>,
        omitted_files: HashMap<u32, WriteCounts>,
        (target, head): (Session, Cut),
        output: &mut Output,
    ) -> Result<UndoResult> {
        let databases = target.list_databases().await?;
        let commits = self.select_commits(commits, &databases)?;
        let database = databases
            .iter()
            .find(|(_, name)| **name == self.task.database);
        let commit_count = commits.len() as u64;
        let snapshots = SnapshotComputes {
            branch: &self.branch,
            database: &self.task.database,
            is_live: self.task.mode == UndoMode::Apply,
            database_oid: database.map_or(0, |(oid, _)| *oid),
            head,
            announces_commit: self.task.options.excludes_earlier_workers,
            databases: Default::default(),
        };
        let mut result = match read_applied_result(&target, &self.task.options).await? {
            Some(result) => result,
            None => {
                let steps = list_steps(
                    &snapshots,
                    &target,
                    commits,
                    omitted_files,
                    &self.task.options,
                )
                .await?;
                let facts = read_facts(
                    &snapshots,
                    &target,
                    steps,
                    head.lsn,
                    self.task.options.clone(),
                    output,
                )
                .await?;
                snapshots.stop_computes();
                let mut result = Executor {
                    facts: &facts,
                    lists_rows: self.task.mode != UndoMode::Apply,
                }
                .execute_with_log(
                    Some(&snapshots),
                    &target,
                    self.task.mode,
                    SCRIPT_HEADER,
                    output,
                )
                .await?;
                if self.task.mode == UndoMode::Preview && !self.task.options.packs_ledger {
                    result.sessions = list_sessions(&self.branch, &self.task, &facts).await?;
                }
                result
            }
        };
        result.commit_count = commit_count;
        if let CommitSelection::Period { since, until } = self.task.selection {
            (result.since, result.until) = (Some(since.to_string()), Some(until.to_string()));
        }
        Ok(result)
    }

    /// Opens the session of the undo's transaction. Unless that commits, it runs on a snapshot
    /// compute of the branch's head, so that it locks nothing on the branch. Also returns that head.
    async fn open_target(&self) -> Result<(Session, Cut)> {
        let (branch, name) = (&self.branch, &self.task.database);
        let (mut live, setup) = (None, build_setup(&self.task.options));
        // A script needs the set-up on the branch too.
        if self.task.mode != UndoMode::Preview {
            live = Some(branch.open_database(None, name, setup).await?);
        }
        let head = branch.call_controller(ResolveHead).await?;
        let database = match live {
            Some(live) if self.task.mode == UndoMode::Apply => live,
            _ => branch.open_database(Some(head.lsn), name, setup).await?,
        };
        Ok((database.open_session().await?, head))
    }

    /// Removes the rows of other databases. Their commits remain if they may have changed a shared
    /// catalog, and so do their positions, which keep a period in one step.
    fn select_commits(
        &self,
        mut commits: Vec<Commit>,
        databases: &HashMap<u32, String>,
    ) -> Result<Vec<Commit>> {
        let is_selected = |id: u32| databases.get(&id) == Some(&self.task.database);
        for commit in &mut commits {
            let mut ids = commit.changes.iter().map(|change| change.relation.database);
            if let CommitSelection::Commits(_) = self.task.selection
                && let Some(id) = ids.find(|id| *id != 0 && !is_selected(*id))
            {
                let lsn = commit.after;
                return Err(match databases.get(&id) {
                    Some(name) => ErrorCode::InvalidValue.with_message(format!(
                        "commit {lsn} changed database {name:?}, not {:?}; pass --database",
                        self.task.database
                    )),
                    None => ErrorCode::Irreversible.with_message(format!(
                        "commit {lsn} changed a database that has been dropped since"
                    )),
                });
            }
            commit
                .changes
                .retain(|change| is_selected(change.relation.database));
            commit
                .created_relations
                .retain(|file| is_selected(file.database));
            commit
                .dropped_relations
                .retain(|file| is_selected(file.database));
        }
        if self.has_session_filter() {
            commits.retain(|it| it.provenance.is_some() || !it.changes.is_empty());
            if let Some(commit) = commits.iter().rfind(|it| it.provenance.is_none()) {
                return Err(ErrorCode::InvalidValue.with_message(format!(
                    "nothing was changed, because the log does not record the session of commit {}, which an earlier release \
                     made or whose record has expired; pass --since {}, or omit --role and --application",
                    commit.after, commit.time
                )));
            }
        }
        Ok(commits)
    }

    /// Returns `error`, unless it reports a database that existed before the first of `commits`.
    async fn explain_missing_database(
        &self,
        commits: &[Commit],
        error: OperationError,
    ) -> OperationError {
        let (ErrorCode::NotFound, Some(first)) = (error.code, commits.first()) else {
            return error;
        };
        let list_databases = async {
            let session = self
                .branch
                .open_session(Some(first.before), MAINTENANCE_DATABASE);
            session.await?.list_databases().await
        };
        match list_databases.await {
            Ok(databases) if databases.values().any(|name| *name == self.task.database) => {
                ErrorCode::Irreversible.with_message(format!(
                    "undo cannot reverse: drop database {}",
                    self.task.database
                ))
            }
            Ok(_) => error,
            Err(error) => error,
        }
    }
}

fn format_restore_commands(tenant: &str, branch: &str, first_commit_time: Timestamp) -> String {
    let time = Timestamp(first_commit_time.0 - 1);
    let name = format!(
        "before-{}",
        control_protocol::fork::format_compact_time(time)
    );
    format!(
        "\nThese commands return the whole branch to the instant before the commits, without any \
         later commit:\n  bunting restore {tenant} --from {branch} --at {time} --name {name}\n  \
         bunting branch promote {tenant} {name} --replace {branch}"
    )
}
