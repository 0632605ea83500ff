//! Runs an undo: finds the commits, starts the computes that the engine reads, and runs the engine.

use crate::{Controller, service_sessions::ServiceDatabase};
use api::{ErrorCode, UndoMode, UndoResult};
use catalog::{Authority, TenantRecord};
use control_protocol::{
    error::{Error, Result},
    logs,
};
use parking_lot::Mutex;
use pg_diff::{
    Output, Session,
    undo::{Options, Plan, SETUP_SQL, Snapshots, Step, list_unselected_files},
};
use rpc::ingress::ServiceSetup;
use std::{collections::HashMap, sync::Arc};
use tokio::sync::OnceCell;
use types::changes::{ChangeQuery, ChangeSet, Commit, CommitSelection};
use types::history::WriteCounts;
use types::{BranchId, Lsn, RelationId, Timestamp};

/// Each step starts two snapshot computes.
const STEP_COUNT_MAX: usize = 100;
/// The engine reads one step after another, so older snapshot computes are stopped.
const IDLE_SNAPSHOT_COUNT_MAX: usize = 4;
/// The changes of an unselected table with this many commits in a period are counted, but not listed.
const BUSY_COMMIT_COUNT: u64 = 1000;
/// Belongs to the superuser, so it exists at every LSN.
const MAINTENANCE_DATABASE: &str = "postgres";

pub struct Undo {
    pub controller: Arc<Controller>,
    pub tenant: Arc<TenantRecord>,
    pub branch: BranchId,
    pub authority: Authority,
    pub database: String,
    pub selection: CommitSelection,
    pub options: Options,
    pub mode: UndoMode,
}

/// Starts each snapshot compute at its first use.
struct SnapshotComputes<'a> {
    undo: &'a Undo,
    databases: Mutex<Vec<(Lsn, Arc<OnceCell<ServiceDatabase>>)>>,
}

impl Snapshots for SnapshotComputes<'_> {
    async fn open_session(&self, lsn: Lsn) -> pg_diff::Result<Session> {
        let cell = {
            let mut databases = self.databases.lock();
            let entry = databases.extract_if(.., |entry| entry.0 == lsn).next();
            let cell = entry.map(|(_, cell)| cell).unwrap_or_default();
            databases.insert(0, (lsn, cell.clone()));
            databases.truncate(IDLE_SNAPSHOT_COUNT_MAX);
            cell
        };
        let start = || self.undo.open_snapshot(lsn, &self.undo.database, "");
        let open = async { cell.get_or_try_init(start).await?.open_session().await };
        open.await.map_err(|error| error.0)
    }

    async fn list_commits(
        &self,
        since: Timestamp,
        file: RelationId,
    ) -> pg_diff::Result<Option<Vec<Commit>>> {
        let Undo {
            controller,
            tenant,
            branch,
            ..
        } = self.undo;
        let until = controller.start_request_clock().await.received_at;
        let query = ChangeQuery {
            selection: CommitSelection::Period { since, until },
            relations: Some(vec![file]),
        };
        let resolve = async {
            controller
                .resolve_changes(tenant, tenant.get_live_branch(*branch)?, query)
                .await
        };
        match resolve.await {
            Ok(changes) => Ok(Some(changes.commits)),
            Err(error) if error.0.code == ErrorCode::LimitExceeded => Ok(None),
            Err(error) => Err(error.0),
        }
    }
}

impl Undo {
    pub async fn reverse_commits(&self, output: &mut Output) -> Result<UndoResult> {
        output.report_progress("finding the commits", 0);
        // This only counts the changes, if `select_changes` resolves them afterwards.
        let changes = self.resolve_changes(self.may_omit_files().then(Vec::new));
        let branch = self.tenant.get_live_branch(self.branch)?;
        let (mut changes, target) =
            tokio::try_join!(changes, async { Ok(self.open_target().await) })?;
        let mut omitted_files = HashMap::new();
        if let Ok((session, _)) = &target
            && self.may_omit_files()
        {
            (changes, omitted_files) = self.select_changes(session, changes).await?;
        }
        let first_time = changes.commits.iter().map(|commit| commit.time).min();
        let result = match target {
            Ok(target) => {
                self.run_engine(changes.commits, omitted_files, target, output)
                    .await
            }
            Err(error) => Err(self.explain_missing_database(&changes.commits, error).await),
        };
        result.map_err(|mut error| {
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
        let branch = self.tenant.get_live_branch(self.branch)?;
        self.controller
            .resolve_changes(&self.tenant, branch, query)
            .await
    }

    fn may_omit_files(&self) -> bool {
        matches!(self.selection, CommitSelection::Period { .. }) && !self.options.tables.is_empty()
    }

    /// Resolves a period without the changes of busy tables that are not selected, which could exceed
    /// the limits of a `ChangeSet`. Also returns their counts from `counted`, by file number.
    async fn select_changes(
        &self,
        session: &Session,
        counted: ChangeSet,
    ) -> Result<(ChangeSet, HashMap<u32, WriteCounts>)> {
        let unselected = list_unselected_files(session, &self.options.tables).await?;
        let (mut files, mut omitted_files) = (Vec::new(), HashMap::new());
        for (file, counts) in counted.counts {
            if unselected.contains(&file) && counts.commit_count >= BUSY_COMMIT_COUNT {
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
        (target, head): (Session, Lsn),
        output: &mut Output,
    ) -> Result<UndoResult> {
        let commits = self.select_commits(commits, &target.list_databases().await?)?;
        let commit_count = commits.len() as u64;
        let snapshots = SnapshotComputes {
            undo: self,
            databases: Mutex::default(),
        };
        let mut steps = group_into_steps(commits, !omitted_files.is_empty())?;
        if let Some(step) = steps.first_mut() {
            step.omitted_files = omitted_files;
        }
        let plan = Plan::read(&snapshots, steps, head, self.options.clone(), output).await?;
        drop(snapshots);
        let mut result = plan.execute(target, self.mode, output).await?;
        result.commit_count = commit_count;
        if let CommitSelection::Period { since, until } = self.selection {
            (result.since, result.until) = (Some(since.to_string()), Some(until.to_string()));
        }
        Ok(result)
    }

    /// Opens the session of the undo's transaction. Unless that commits, it runs on a snapshot
    /// compute of the branch's head, so that it locks nothing on the branch. Also returns that head.
    async fn open_target(&self) -> Result<(Session, Lsn)> {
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
        let head = logs::resolve_head(
            controller.as_ref(),
            tenant,
            tenant.get_live_branch(self.branch)?,
        );
        let head = head.await?.position.lsn;
        let database = match live {
            Some(live) if self.mode == UndoMode::Apply => live,
            _ => self.open_snapshot(head, &self.database, SETUP_SQL).await?,
        };
        Ok((database.open_session().await?, head))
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
