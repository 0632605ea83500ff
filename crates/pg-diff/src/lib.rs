//! Compares two PostgreSQL databases: their schemas, and the rows of tables by primary key.
//!
//! Each comparison is a merge of two sorted `COPY` streams, so memory does not grow with the
//! tables. Both sides are read in one read-only snapshot each, with the rights of their sessions.

mod conversion;
mod merge;
mod output;
mod repair;
mod rows;
mod schema;
mod script;
mod session;
mod spool;
mod sql;
mod table;
pub mod undo;

pub use output::Output;
pub use session::Session;
pub use tokio_postgres::Config;

use api::{ApiError, DiffEntry, DiffSummary, ErrorCode};
use table::TablePair;

pub type Result<T> = std::result::Result<T, ApiError>;

const TABLE_COUNT_MAX: usize = 1000;

/// A comparison whose tables are resolved, and that has sent nothing yet.
pub struct Comparison {
    old: Session,
    new: Session,
    tables: Vec<TablePair>,
    writes_sql: bool,
}

impl Comparison {
    /// Refuses a table that does not exist or has no primary key, and a script that would store
    /// other values than the old ones.
    pub async fn prepare(
        old: Session,
        new: Session,
        table_names: &[String],
        writes_sql: bool,
    ) -> Result<Self> {
        if writes_sql && table_names.is_empty() {
            return Err(refuse_request("a script needs at least one table"));
        }
        check_table_count(table_names.len())?;
        let mut names = Vec::new();
        for name in table_names {
            let name = table::resolve_name(&old, name).await?;
            let descendants = table::list_descendants(&old, &name).await?;
            for name in std::iter::once(name).chain(descendants) {
                if !names.contains(&name) {
                    names.push(name);
                }
                check_table_count(names.len())?;
            }
        }
        tokio::try_join!(old.begin_snapshot(&names), new.begin_snapshot(&names))?;
        let mut tables = Vec::new();
        for name in &names {
            let table = TablePair::load(&old, &new, name.clone(), &names).await?;
            if writes_sql {
                conversion::check_conversions(&old, &new, &table).await?;
            }
            tables.push(table);
        }
        Ok(Self {
            old,
            new,
            tables: table::sort_by_references(tables),
            writes_sql,
        })
    }

    /// Sends every entry to `output`, and ends with a summary or an error.
    pub async fn write_differences(self, mut output: Output) {
        let last_entry = match self.compare_branches(&mut output).await {
            Ok(summary) => DiffEntry::Summary(summary),
            Err(error) => DiffEntry::Error(error),
        };
        // The receiver may have gone away.
        let _ = output.write_last_entry(&last_entry).await;
    }

    async fn compare_branches(&self, output: &mut Output) -> Result<DiffSummary> {
        let mut summary = DiffSummary::default();
        if self.writes_sql {
            summary.tables =
                script::write_script(&self.old, &self.new, &self.tables, output).await?;
            return Ok(summary);
        }
        summary.schema_difference_count =
            schema::compare_schemas(&self.old, &self.new, &self.tables, output).await?;
        for table in &self.tables {
            summary
                .tables
                .push(rows::list_differences(&self.old, &self.new, table, output).await?);
        }
        Ok(summary)
    }
}

fn check_table_count(table_count: usize) -> Result<()> {
    match table_count > TABLE_COUNT_MAX {
        true => Err(refuse_request(format!(
            "a comparison has at most {TABLE_COUNT_MAX} tables, including inheritance children"
        ))),
        false => Ok(()),
    }
}

fn refuse_request(message: impl std::fmt::Display) -> ApiError {
    ErrorCode::InvalidValue.with_message(message)
}
