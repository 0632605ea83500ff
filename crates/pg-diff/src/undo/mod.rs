//! Reverses the net row changes of some commits, and keeps those of all others.
//!
//! The log says which row versions the commits removed and added. PostgreSQL reads them by `ctid` in
//! the snapshots before and after the commits, and an `Executor` exchanges them in the current database.

mod cascades;
pub(crate) mod column_history;
mod copy_order;
pub mod definitions;
mod earlier_undos;
mod large_objects;
pub(crate) mod lineage;
mod net;
pub(crate) mod references;
mod refill;
pub(crate) mod restored_rows;
pub(crate) mod rewrites;
pub(crate) mod sessions;
pub(crate) mod step;
mod trigger_writes;
pub(crate) mod versions;

pub use crate::executor::applied_requests::read_applied_result;
pub use lineage::Cut;

use crate::executor::Executor;
use crate::{Output, Result, Session, names};
use futures::future::BoxFuture;
use outcomes::{ErrorCode, OperationError, RowChangeKind, UndoMode, UndoResult};
use sessions::SessionPool;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use step::StepReader;
use types::changes::{ChangeQuery, ChangeSet, Commit};
use types::history::WriteCounts;
use types::sequences::SequenceExtrema;
use types::{Lsn, RelationId};

/// A superuser must run this in a database before `Plan::execute_transaction` or a script runs there.
pub const SETUP_SQL: &str = include_str!("setup.sql");

const SCRIPT_HEADER: &str = "\
-- Reverses the named commits in one transaction that fires no trigger. It checks each row and each
-- constraint when it runs, as `bunting undo --apply` does.
";

/// The table named $1, its partitions and its inheritance children.
const LIST_DESCENDANTS: &str = "
WITH RECURSIVE tables (oid) AS (
  SELECT $1::text::regclass::oid UNION SELECT inhrelid FROM tables JOIN pg_inherits ON inhparent = oid)
TABLE tables";

/// Named commits with no other commit between them.
pub struct Step {
    /// The cut that precedes the first commit record.
    pub before: Lsn,
    /// The end of the last commit record.
    pub after: Lsn,
    pub has_catalog_changes: bool,
    /// Those of the target database, in log order.
    pub commits: Vec<Commit>,
    /// By file number: the operations on unselected tables that `commits` lack.
    pub omitted_files: HashMap<u32, WriteCounts>,
}

/// The database at past positions of the log.
pub trait Snapshots: Sync {
    /// May be called several times for one `lsn`, also concurrently.
    fn open_session(&self, lsn: Lsn) -> BoxFuture<'_, Result<Session>>;
    fn resolve_changes(&self, query: ChangeQuery) -> BoxFuture<'_, Result<ChangeSet>>;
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

#[derive(Clone, Debug, Default)]
pub struct Options {
    /// As the user typed them. Empty selects every table.
    pub tables: Vec<String>,
    pub only: Option<RowChangeKind>,
    /// Also selects what the selected deletes changed through foreign keys and triggers.
    pub includes_cascades: bool,
    /// By column name, as the user typed it: the SQL expression for its value in a restored row.
    pub assignments: BTreeMap<String, String>,
    pub merges_columns: bool,
    pub skips_conflicts: bool,
    pub conflict_count_max: Option<u64>,
    /// Identifies a request that has an idempotency key and `UndoMode::Apply`.
    pub operation_id: Option<u64>,
    /// A controller of format version 2 may read the ledger.
    pub packs_ledger: bool,
}

/// The rows that the steps changed, as they were before and after.
pub struct Plan(Executor);

impl Plan {
    /// `steps` are in log order. A table that they do not know by its name is looked up at `head`.
    pub async fn read_changes(
        snapshots: &impl Snapshots,
        now: &Session,
        steps: Vec<Step>,
        head: Lsn,
        options: Options,
        output: &mut Output,
    ) -> Result<Self> {
        let mut reader = StepReader {
            executor: Executor::new(options)?,
            output,
            selection: None,
            left_out_ids: HashMap::new(),
            cascades: HashMap::new(),
            step_count: steps.len(),
            recreated_tables: HashMap::new(),
            recreated_columns: HashMap::new(),
        };
        reader.executor.reports_progress = true;
        let ledger = reader.executor.ledger.get_or_insert_default();
        ledger.commits = steps.iter().map(|step| step.before..step.after).collect();
        ledger.reversed_keys = ledger.list_reversed_keys(now).await?;
        let first_lsn = steps.first().map_or(head, |step| step.before);
        for (step_index, step) in steps.into_iter().enumerate().rev() {
            let pools = [step.before, step.after].map(|lsn| SessionPool::new(snapshots, lsn));
            let names = &reader.executor.options.tables;
            if reader.selection.is_none() && !names.is_empty() {
                let other_pools = [first_lsn, head].map(|lsn| SessionPool::new(snapshots, lsn));
                reader.selection = Some(select_tables([&pools, &other_pools], names).await?);
            }
            reader.read_step(&pools, step, step_index as u64).await?;
        }
        reader.record_left_out_changes()?;
        for reversal in &mut reader.executor.schema_reversals {
            reversal.follow_recreated_checks(now).await?;
        }
        let ledger = reader.executor.ledger.get_or_insert_default();
        ledger.selected_oids = reader.selection;
        Ok(Self(reader.executor))
    }

    /// Only `UndoMode::Apply` commits. The other modes run the same transaction and roll it back.
    pub async fn execute_transaction(
        self,
        snapshots: &dyn Snapshots,
        now: Session,
        mode: UndoMode,
        output: &mut Output,
    ) -> Result<UndoResult> {
        self.0
            .execute_with_log(Some(snapshots), &now, mode, SCRIPT_HEADER, output)
            .await
    }
}

/// Returns the error for a `subject` whose exact reversal is not known. `--skip-conflicts` has no effect on it.
pub(crate) fn refuse_reversal(subject: String) -> OperationError {
    ErrorCode::Irreversible.with_message(format!(
        "undo cannot reverse: {subject}\nNothing was changed. --table limits an undo to the changes of some tables."
    ))
}

/// Returns files whose changes an undo with `options` does not need.
pub async fn list_unselected_files(
    now: &Session,
    options: &Options,
) -> Result<HashSet<RelationId>> {
    let mut oids: Vec<u32> = Vec::new();
    for name in &options.tables {
        match names::resolve_name(now, name).await {
            Ok(name) => oids.extend(now.query_values::<u32>(LIST_DESCENDANTS, &[&name]).await?),
            // A table that was renamed since could be any.
            Err(error) if error.code == ErrorCode::NotFound => return Ok(HashSet::new()),
            Err(error) => return Err(error),
        }
    }
    if options.includes_cascades {
        oids.extend(cascades::list_dependent_tables(now, &oids).await?);
    }
    let query = "
SELECT ARRAY[d.oid, relfilenode] FROM pg_class c, pg_database d
WHERE datname = current_database() AND relkind IN ('r', 't') AND c.oid >= 16384 AND relnamespace <> 'information_schema'::regnamespace
  AND coalesce(pg_partition_root(c.oid), c.oid) NOT IN (SELECT coalesce(pg_partition_root(oid), oid) FROM unnest($1::oid[]) oid)";
    let files: Vec<Vec<u32>> = now.query_values(query, &[&oids]).await?;
    Ok(HashSet::from_iter(files.iter().map(|file| RelationId {
        database: file[0],
        file_number: file[1],
    })))
}

/// Resolves each name to one qualified name, and returns the OIDs of the tables that have it in the first
/// pair of snapshots that knows it. A table in `public` takes precedence, whichever snapshot has it.
async fn select_tables<S: Snapshots>(
    pairs: [&[SessionPool<'_, S>; 2]; 2],
    names: &[String],
) -> Result<HashSet<u32>> {
    let is_public = |name: &String| name.starts_with("public.");
    let mut selection = HashSet::new();
    for name in names {
        let mut candidates = BTreeMap::new();
        for [earlier, later] in pairs {
            let (earlier, later) =
                tokio::try_join!(find_tables(earlier, name), find_tables(later, name))?;
            let mut found = BTreeMap::<String, Vec<u32>>::new();
            for (qualified_name, oids) in earlier.into_iter().chain(later) {
                found.entry(qualified_name).or_default().extend(oids);
            }
            found.append(&mut candidates);
            candidates = found;
            if candidates.keys().any(is_public) {
                candidates.retain(|name, _| is_public(name));
                break;
            }
        }
        if candidates.is_empty() {
            return Err(
                ErrorCode::NotFound.with_message(format!("the database has no table {name:?}"))
            );
        }
        if candidates.len() > 1 {
            return Err(names::report_ambiguous_table(name, candidates.keys()));
        }
        selection.extend(candidates.into_values().flatten());
    }
    Ok(selection)
}

/// Returns the qualified name of the table `name`, and the OIDs of that table and its descendants.
async fn find_tables(
    pool: &SessionPool<'_, impl Snapshots>,
    name: &str,
) -> Result<Option<(String, Vec<u32>)>> {
    let session = pool.acquire_session().await?;
    session.run_statements("SET search_path = public").await?;
    let resolved = names::resolve_name(&session, name).await;
    session
        .run_statements("SET search_path = pg_catalog")
        .await?;
    match resolved {
        Ok(name) => {
            let oids = session.query_values(LIST_DESCENDANTS, &[&name]).await?;
            Ok(Some((name, oids)))
        }
        Err(error) if error.code == ErrorCode::NotFound => Ok(None),
        Err(error) => Err(error),
    }
}
