//! Compares two PostgreSQL databases.
//!
//! A `Comparison` lists the differences of schemas, and of rows by primary key. It merges two sorted
//! `COPY` streams from one read-only snapshot each, so memory does not grow with the tables. Its script
//! comes from `undo-executor`, which puts rows back.

mod candidates;
mod column_statements;
mod compatibility;
mod filters;
mod large_objects;
mod lossy_text;
mod merge;
mod recurring_xids;
mod renamed_objects;
mod routing;
mod rows;
mod schema;
mod script;
mod table;

pub use table::Side;

use crate::column_statements::CatalogCommits;
use crate::compatibility::check_shared_columns;
use crate::filters::{Filters, has_filters};
use crate::lossy_text::build_text_checks;
use crate::renamed_objects::build_renamed_text;
use crate::rows::list_differences;
use crate::schema::{compare_large_objects, compare_schemas};
use crate::script::{check_column_names, check_conflicts, format_header, read_differences};
use crate::table::{TablePair, find_new_name};
use outcomes::{Diff, DiffEntry, DiffSummary, UndoMode};
use pg_session::{Output, Session};
use std::ops::Range;
use tokio::sync::OnceCell;
use types::changes::Commit;
use types::{Lsn, RelationId};
use undo_executor::Executor;
use undo_facts::names::{list_descendants, resolve_name};
use undo_plan::Result;
use undo_plan::refusals::refuse_request;

const TABLE_COUNT_MAX: usize = 1000;

/// What the storage knows about the two compared branches.
pub trait Branches: Send + Sync {
    /// Returns the blocks of `file` whose rows can differ in snapshots that were taken before the call.
    fn list_diverged_blocks(
        &self,
        file: RelationId,
    ) -> impl Future<Output = Result<Vec<Range<u32>>>> + Send;
    /// Returns the commits of one branch that wrote `file` or changed catalogs since the two diverged.
    /// Returns `None` if a part of that history is unknown.
    fn list_diverged_commits(
        &self,
        _side: Side,
        _file: RelationId,
    ) -> impl Future<Output = Result<Option<Vec<Commit>>>> + Send {
        async { Ok(None) }
    }
    /// Opens the database as it was at the end `lsn` of one of those commits.
    fn open_past_session(
        &self,
        _side: Side,
        _lsn: Lsn,
    ) -> impl Future<Output = Result<Option<Session>>> + Send {
        async { Ok(None) }
    }
    /// Opens the database as it was where the branches diverged, if they have a common ancestor.
    fn open_ancestor_session(&self) -> impl Future<Output = Result<Option<Session>>> + Send;
    /// Opens a copy of the new branch, on which a script's transaction is run and rolled back.
    fn open_scratch_session(&self) -> impl Future<Output = Result<Session>> + Send;
}

/// A comparison whose tables are resolved, and that has sent nothing yet.
pub struct Comparison<B> {
    branches: B,
    request: Diff,
    old: Session,
    new: Session,
    ancestor: OnceCell<Option<Session>>,
    /// Of the old and the new branch.
    catalog_commits: OnceCell<[CatalogCommits; 2]>,
    tables: Vec<TablePair>,
}

impl<B: Branches> Comparison<B> {
    /// Refuses a table that does not exist or has no primary key, and a script that would store
    /// other values than the old ones.
    pub async fn prepare(branches: B, old: Session, new: Session, request: Diff) -> Result<Self> {
        if request.sql && request.tables.is_empty() {
            return Err(refuse_request("a script needs at least one table"));
        }
        if !request.sql
            && (request.overwrite || request.skip_conflicts || request.without_conversion)
        {
            return Err(refuse_request(
                "overwrite, skip_conflicts and without_conversion need sql",
            ));
        }
        if has_filters(&request) && request.tables.is_empty() {
            return Err(refuse_request(
                "columns, ignore_columns and where need at least one table",
            ));
        }
        check_table_count(request.tables.len())?;
        let mut old_names = Vec::new();
        for name in &request.tables {
            let name = resolve_name(&old, name).await?;
            let descendants = list_descendants(&old, &name).await?;
            for name in std::iter::once(name).chain(descendants) {
                if !old_names.contains(&name) {
                    old_names.push(name);
                }
                check_table_count(old_names.len())?;
            }
        }
        let mut comparison = Self {
            branches,
            request,
            old,
            new,
            ancestor: OnceCell::new(),
            catalog_commits: OnceCell::new(),
            tables: Vec::new(),
        };
        let mut new_names = Vec::new();
        for name in &old_names {
            new_names.push(find_new_name(&comparison, name).await?);
        }
        let filters = Filters::prepare(&comparison, [&old_names, &new_names]).await?;
        tokio::try_join!(
            comparison.old.begin_snapshot(&old_names),
            comparison.new.begin_snapshot(&new_names)
        )?;
        for (old_name, new_name) in old_names.iter().zip(&new_names) {
            let mut table = TablePair::load(&comparison, old_name, new_name).await?;
            filters.apply_filters(&mut table, [old_name, new_name]);
            if comparison.request.sql {
                check_column_names(&comparison.new.branch, &table)?;
                if let Some(new) = &table.new {
                    let tables = [&table.old, new];
                    check_shared_columns(&comparison, tables, &table.columns).await?;
                }
                table.lossy_text_checks = build_text_checks(&comparison.old, &table).await?;
                for pair in &mut table.columns {
                    pair.renamed_text = build_renamed_text(&comparison, &table.old, pair).await?;
                }
            }
            comparison.tables.push(table);
        }
        // A script keeps all rows of an added child.
        if comparison.request.sql {
            return Ok(comparison);
        }
        // The lock on a table covers its children.
        for index in 0..old_names.len() {
            for name in list_descendants(&comparison.new, &new_names[index]).await? {
                if !new_names.contains(&name) {
                    let mut child = comparison.tables[index]
                        .load_added_child(&comparison.new, &name)
                        .await?;
                    child
                        .conditions
                        .clone_from(&comparison.tables[index].conditions);
                    comparison.tables.push(child);
                    new_names.push(name);
                    check_table_count(new_names.len())?;
                }
            }
        }
        Ok(comparison)
    }

    fn get_session(&self, side: Side) -> &Session {
        match side {
            Side::Old => &self.old,
            Side::New => &self.new,
        }
    }

    /// Opens the session at the first call.
    async fn get_ancestor_session(&self) -> Result<Option<&Session>> {
        let open_session = || async {
            let session = self.branches.open_ancestor_session().await?;
            if let Some(session) = &session {
                session.begin_snapshot(&[]).await?;
            }
            Result::Ok(session)
        };
        Ok(self.ancestor.get_or_try_init(open_session).await?.as_ref())
    }

    async fn get_catalog_commits(&self) -> Result<&[CatalogCommits; 2]> {
        let load_commits = || async {
            let (old, new) = tokio::try_join!(
                CatalogCommits::load(&self.branches, Side::Old, &self.old),
                CatalogCommits::load(&self.branches, Side::New, &self.new)
            )?;
            Ok([old, new])
        };
        self.catalog_commits.get_or_try_init(load_commits).await
    }

    /// Sends every entry to `output`, and ends with a summary or an error.
    pub async fn write_differences(self, mut output: Output) {
        let summary = if self.request.sql {
            self.write_script(&mut output).await
        } else {
            self.list_differences(&mut output).await
        };
        // The sessions are closed by now. The receiver may have gone away.
        let last_entry = summary.map_or_else(DiffEntry::Error, DiffEntry::Summary);
        let _ = output.write_last_entry(&last_entry).await;
    }

    async fn write_script(self, output: &mut Output) -> Result<DiffSummary> {
        let (facts, tables) = read_differences(&self).await?;
        drop((self.old, self.new, self.ancestor));
        let session = self.branches.open_scratch_session().await?;
        let header = format_header(&self.request);
        let result = Executor {
            facts: &facts,
            lists_rows: false,
        }
        .execute_transaction(&session, UndoMode::Sql, &header, output)
        .await?;
        check_conflicts(&self.request, &result)?;
        Ok(DiffSummary {
            schema_difference_count: 0,
            tables,
            script: Some(Box::new(result)),
        })
    }

    async fn list_differences(self, output: &mut Output) -> Result<DiffSummary> {
        let schema_difference_count = compare_schemas(&self.old, &self.new, &self.tables, output)
            .await?
            + compare_large_objects(&self.old, &self.new, &self.tables, output).await?;
        let mut tables = Vec::new();
        for table in &self.tables {
            tables.push(list_differences(&self, table, output).await?);
        }
        Ok(DiffSummary {
            schema_difference_count,
            tables,
            script: None,
        })
    }
}

fn check_table_count(table_count: usize) -> Result<()> {
    if table_count > TABLE_COUNT_MAX {
        Err(refuse_request(format!(
            "a comparison has at most {TABLE_COUNT_MAX} tables, including inheritance children"
        )))
    } else {
        Ok(())
    }
}
