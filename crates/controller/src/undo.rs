//! Runs an undo: finds the commits, starts the computes that the engine reads, and runs the engine.

mod sequence_log;

use crate::{Controller, history_leases::HistoryLease, service_sessions::ServiceDatabase};
use api::{ErrorCode, UndoMode, UndoResult};
use catalog::{Authority, TenantRecord};
use control_protocol::{
    error::{Error, Result},
    logs,
};
use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use parking_lot::Mutex;
use pg_diff::{
    Output, Session,
    undo::{
        Cut, Options, Plan, SETUP_SQL, Snapshots, Step, list_unselected_files, read_applied_result,
    },
};
use rpc::ingress::ServiceSetup;
use std::{collections::HashMap, ops::Range, sync::Arc};
use tokio::sync::OnceCell;
use types::changes::{ChangeQuery, ChangeSet, Commit, CommitSelection};
use types::history::WriteCounts;
use types::sequences::SequenceExtrema;
use types::{BranchId, Lsn, RelationId, Timestamp};

/// Each step starts two snapshot computes.
const STEP_COUNT_MAX: usize = 100;
/// The engine reads two snapshots for each of up to four relations at once. Older snapshot computes are stopped.
const IDLE_SNAPSHOT_COUNT_MAX: usize = 8;
/// In a period that exceeds a limit, an unselected table with this many operations is only counted.
const BUSY_OPERATION_COUNT: u64 = 1000;
/// Belongs to the superuser, so it exists at every LSN.
const MAINTENANCE_DATABASE: &str = "postgres";

pub struct Undo {
    pub controller: Arc<Controller>,
    pub tenant: Arc<TenantRecord>,
    pub branch: BranchId,
    pub lease: HistoryLease,
    pub authority: Authority,
    pub database: String,
    pub selection: CommitSelection,
    pub options: Options,
    pub mode: UndoMode,
}

/// Starts each snapshot compute at its first use.
struct SnapshotComputes<'a> {
    undo: &'a Undo,
    database_oid: u32,
    /// The head at which the undo started.
    head: Cut,
    databases: Mutex<Vec<(Lsn, Arc<OnceCell<ServiceDatabase>>)>>,
}

impl SnapshotComputes<'_> {
    /// Opens the database with `database_oid`, which may have had another name at `lsn`.
    async fn open_database(&self, lsn: Lsn) -> Result<(ServiceDatabase, Session)> {
        let mut name = self.undo.database.clone();
        loop {
            let open = async {
                let database = self.undo.open_snapshot(lsn, &name, "").await?;
                let session = database.open_session().await?;
                Result::Ok((database, session))
            };
            let (database, session) = match open.await {
                Err(error)
                    if error.0.code == ErrorCode::NotFound
                        && name == self.undo.database
                        && name != MAINTENANCE_DATABASE =>
                {
                    name = MAINTENANCE_DATABASE.to_owned();
                    continue;
                }
                result => result?,
            };
            match session.list_databases().await?.remove(&self.database_oid) {
                Some(actual) if actual == name => return Ok((database, session)),
                Some(actual) if actual != self.undo.database => name = actual,
                _ => {
                    let message = format!(
                        "undo cannot reverse: create database {}",
                        self.undo.database
                    );
                    return Err(Error::new(ErrorCode::Irreversible, message));
                }
            }
        }
    }
}

impl Snapshots for SnapshotComputes<'_> {
    fn open_session(&self, lsn: Lsn) -> BoxFuture<'_, pg_diff::Result<Session>> {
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
                let (database, session) = self.open_database(lsn).await?;
                first_session = Some(session);
                Result::Ok(database)
            };
            let database = cell.get_or_try_init(|| start).await?;
            match first_session {
                Some(session) => Ok(session),
                None => database.open_session().await,
            }
        };
        open.map_err(|error| error.0).boxed()
    }

    fn resolve_changes(&self, query: ChangeQuery) -> BoxFuture<'_, pg_diff::Result<ChangeSet>> {
        self.undo
            .resolve_query(query)
            .map_err(|error| error.0)
            .boxed()
    }

    fn resolve_head(&self) -> BoxFuture<'_, pg_diff::Result<Cut>> {
        if self.undo.mode != UndoMode::Apply {
            return std::future::ready(Ok(self.head)).boxed();
        }
        self.undo.resolve_head().map_err(|error| error.0).boxed()
    }

    fn find_transaction_start(
        &self,
        full_xid: u64,
        lsn: Lsn,
    ) -> BoxFuture<'_, pg_diff::Result<Lsn>> {
        let find = self.undo.find_transaction_start(full_xid, lsn);
        find.map_err(|error| error.0).boxed()
    }

    fn read_sequence_extrema(
        &self,
        files: Vec<RelationId>,
        lsns: Range<Lsn>,
    ) -> BoxFuture<'_, pg_diff::Result<Vec<SequenceExtrema>>> {
        let lsns = lsns.start..lsns.end.min(self.head.lsn);
        let read = self.undo.read_sequence_extrema(files, lsns);
        read.map_err(|error| error.0).boxed()
    }
}

impl Undo {
    pub async fn reverse_commits(self, output: &mut Output) -> Result<UndoResult> {
        output.report_progress("finding the commits", 0);
        let (changes, target) = tokio::join!(self.resolve_changes(None), self.open_target());
        let (changes, omitted_files) = match (changes, &target) {
            (Err(error), Ok((session, _)))
                if error.0.code == ErrorCode::LimitExceeded && self.may_omit_files() =>
            {
                self.select_changes(session).await?
            }
            (changes, _) => (changes?, HashMap::new()),
        };
        let branch = self.tenant.get_live_branch(self.branch)?;
        let first_time = changes.commits.iter().map(|commit| commit.time).min();
        let period_hint = match self.selection {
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
            if matches!(error.0.code, ErrorCode::Irreversible | ErrorCode::Conflict) {
                error.0.message.extend(period_hint);
            }
            if let (ErrorCode::Irreversible, Some(time)) = (error.0.code, first_time) {
                error.0.message += &format_restore_commands(&self.tenant.name, &branch.name, time);
            }
            error
        })
    }

    async fn resolve_changes(&self, relations: Option<Vec<RelationId>>) -> Result<ChangeSet> {
        let query = ChangeQuery {
            selection: self.selection.clone(),
            relations,
        };
        self.resolve_query(query).await
    }

    async fn resolve_query(&self, query: ChangeQuery) -> Result<ChangeSet> {
        let branch = self.tenant.get_live_branch(self.branch)?;
        self.controller
            .resolve_changes(&self.tenant, branch, query, &self.lease)
            .await
    }

    fn may_omit_files(&self) -> bool {
        matches!(self.selection, CommitSelection::Period { .. }) && !self.options.tables.is_empty()
    }

    /// Resolves a period without the changes of busy tables that are not selected, which exceed
    /// the limits of a `ChangeSet`. Also returns their counts, by file number.
    async fn select_changes(
        &self,
        session: &Session,
    ) -> Result<(ChangeSet, HashMap<u32, WriteCounts>)> {
        let unselected = list_unselected_files(session, &self.options).await?;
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
        let database = databases.iter().find(|(_, name)| **name == self.database);
        let commit_count = commits.len() as u64;
        let snapshots = SnapshotComputes {
            undo: self,
            database_oid: database.map_or(0, |(oid, _)| *oid),
            head,
            databases: Mutex::default(),
        };
        let mut steps = group_into_steps(commits, !omitted_files.is_empty())?;
        if let Some(step) = steps.first_mut() {
            step.omitted_files = omitted_files;
        }
        let mut result = match read_applied_result(&target, &self.options).await? {
            Some(result) => result,
            None => {
                let plan = Plan::read_changes(
                    &snapshots,
                    &target,
                    steps,
                    head.lsn,
                    self.options.clone(),
                    output,
                )
                .await?;
                snapshots.databases.lock().clear();
                plan.execute_transaction(&snapshots, target, self.mode, output)
                    .await?
            }
        };
        result.commit_count = commit_count;
        if let CommitSelection::Period { since, until } = self.selection {
            (result.since, result.until) = (Some(since.to_string()), Some(until.to_string()));
        }
        Ok(result)
    }

    /// Opens the session of the undo's transaction. Unless that commits, it runs on a snapshot
    /// compute of the branch's head, so that it locks nothing on the branch. Also returns that head.
    async fn open_target(&self) -> Result<(Session, Cut)> {
        let (controller, tenant) = (&self.controller, &self.tenant);
        let mut live = None;
        // A script needs the set-up on the branch too.
        if self.mode != UndoMode::Preview {
            let setup = build_setup(&self.database, SETUP_SQL);
            live = Some(
                controller
                    .open_live_database(tenant, self.branch, self.authority, &setup)
                    .await?,
            );
        }
        let head = self.resolve_head().await?;
        let database = match live {
            Some(live) if self.mode == UndoMode::Apply => live,
            _ => {
                self.open_snapshot(head.lsn, &self.database, SETUP_SQL)
                    .await?
            }
        };
        Ok((database.open_session().await?, head))
    }

    async fn resolve_head(&self) -> Result<Cut> {
        let branch = self.tenant.get_live_branch(self.branch)?;
        let head = logs::resolve_head(self.controller.as_ref(), &self.tenant, branch).await?;
        Ok(Cut {
            lsn: head.position.lsn,
            time: head.position.max_commit_time,
        })
    }

    async fn open_snapshot(
        &self,
        lsn: Lsn,
        database: &str,
        statements: &str,
    ) -> Result<ServiceDatabase> {
        let setup = build_setup(database, statements);
        self.controller
            .open_snapshot_database(&self.tenant, self.branch, lsn, &setup)
            .await
    }

    /// Removes the rows of other databases. Their commits remain if they may have changed a shared
    /// catalog, and so do their positions, which keep a period in one step.
    fn select_commits(
        &self,
        mut commits: Vec<Commit>,
        databases: &HashMap<u32, String>,
    ) -> Result<Vec<Commit>> {
        let is_selected = |id: u32| databases.get(&id) == Some(&self.database);
        for commit in &mut commits {
            let mut ids = commit.changes.iter().map(|change| change.relation.database);
            if let CommitSelection::Commits(_) = self.selection
                && let Some(id) = ids.find(|id| *id != 0 && !is_selected(*id))
            {
                let lsn = commit.after;
                return Err(match databases.get(&id) {
                    Some(name) => Error::new_invalid_value(format!(
                        "commit {lsn} changed database {name:?}, not {:?}; pass --database",
                        self.database
                    )),
                    None => Error::new(
                        ErrorCode::Irreversible,
                        format!("commit {lsn} changed a database that has been dropped since"),
                    ),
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
        Ok(commits)
    }

    /// Returns `error`, unless it reports a database that existed before the first of `commits`.
    async fn explain_missing_database(&self, commits: &[Commit], error: Error) -> Error {
        let (ErrorCode::NotFound, Some(first)) = (error.0.code, commits.first()) else {
            return error;
        };
        let list_databases = async {
            let snapshot = self
                .open_snapshot(first.before, MAINTENANCE_DATABASE, "")
                .await?;
            Result::Ok(snapshot.open_session().await?.list_databases().await?)
        };
        match list_databases.await {
            Ok(databases) if databases.values().any(|name| *name == self.database) => Error::new(
                ErrorCode::Irreversible,
                format!("undo cannot reverse: drop database {}", self.database),
            ),
            Ok(_) => error,
            Err(error) => error,
        }
    }
}

fn build_setup(database: &str, statements: &str) -> ServiceSetup {
    ServiceSetup {
        database: database.to_owned(),
        statements: statements.to_owned(),
    }
}

/// With `has_omitted_commits`, the commits between `commits` are named too.
fn group_into_steps(commits: Vec<Commit>, has_omitted_commits: bool) -> Result<Vec<Step>> {
    let mut steps: Vec<Step> = Vec::new();
    for commit in commits {
        let mut step = steps
            .pop_if(|step| has_omitted_commits || step.after == commit.previous)
            .unwrap_or(Step {
                before: commit.before,
                after: commit.after,
                has_catalog_changes: false,
                commits: Vec::new(),
                omitted_files: HashMap::new(),
            });
        step.after = commit.after;
        step.has_catalog_changes |= commit.has_catalog_changes;
        step.commits.push(commit);
        steps.push(step);
    }
    if steps.len() > STEP_COUNT_MAX {
        let message = format!(
            "the commits form {} groups with other commits between them, and the limit is \
             {STEP_COUNT_MAX}; name a period with --since, --until and --table instead",
            steps.len()
        );
        return Err(Error::new(ErrorCode::LimitExceeded, message));
    }
    Ok(steps)
}

/// Returns `None` unless other commits lie between two of `commits` that changed the schema.
fn format_period_hint(commits: &[Commit]) -> Option<String> {
    let groups = commits.chunk_by(|left, right| left.after == right.previous);
    let mut groups = groups.filter(|group| group.iter().any(|it| it.has_catalog_changes));
    groups.nth(1)?;
    let times = commits.iter().map(|commit| commit.time);
    let (since, until) = (Timestamp(times.clone().min()?.0 - 1), times.max()?);
    Some(format!(
        "\nOther commits lie between the named ones. If several of the named ones changed one object, preview \
         their period with each of their tables. It also has other sessions' changes of those tables:\n  \
         --since {since} --until {until} --table TABLE"
    ))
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
