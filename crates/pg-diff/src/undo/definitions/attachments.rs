//! Checks the tables that get a partition or an inheritance child back.
//!
//! PostgreSQL matches the child's columns by name. So each name must still mean the same column of the
//! parent, and that column's values must not have been converted without the child's.

use super::changes::Change;
use super::execution::LIST_PARTITIONS;
use super::{SchemaReversal, report_conflict};
use crate::executor::catalog::{Column, list_columns};
use crate::executor::recreated_columns::find_current_number;
use crate::executor::transaction::Transaction;
use crate::undo::rewrites::{find_relation, list_rewrites};
use crate::undo::sessions::open_session;
use crate::undo::{Cut, Snapshots};
use crate::{Result, Session};

pub(super) struct Parent {
    oid: u32,
    /// Before the step.
    columns: Vec<Column>,
    /// Those of its children that the step has detached or dropped.
    child_oids: Vec<u32>,
    step_end: Cut,
}

impl Parent {
    /// Returns one of the columns `numbers` that a later `ALTER TYPE` may have converted. That rewrites each
    /// table below the parent, so one table that exists throughout decides it.
    async fn find_converted_column(
        &self,
        now: &Session,
        snapshots: &dyn Snapshots,
        numbers: &[i16],
    ) -> Result<Option<String>> {
        let after = open_session(snapshots, self.step_end.lsn).await?;
        let mut columns = list_columns(&after, self.oid).await?;
        columns.retain(|it| numbers.contains(&it.number));
        let query =
            format!("SELECT oid FROM pg_class WHERE relkind = 'r' AND oid IN ({LIST_PARTITIONS})");
        let old_oids: Vec<u32> = after.query_values(&query, &[&vec![self.oid]]).await?;
        let query = format!("{query} AND oid = ANY ($2) ORDER BY oid DESC LIMIT 1");
        let oid = now
            .query_values(&query, &[&vec![self.oid], &old_oids])
            .await?
            .pop()
            .unwrap_or(0);
        let (old, new) = tokio::try_join!(find_relation(&after, oid), find_relation(now, oid))?;
        if let Some((old, new)) = old.zip(new) {
            let cuts = self.step_end..snapshots.resolve_head().await?;
            let (mut file, mut converted) = (Some(old.file), Vec::new());
            if old.file != new.file {
                for rewrite in list_rewrites(snapshots, oid, old.file, cuts).await? {
                    converted.extend(rewrite.list_converted_columns(snapshots).await?);
                    file = rewrite.new_file;
                }
            }
            if file == Some(new.file) {
                let mut own_columns = list_columns(&after, oid).await?;
                own_columns.retain(|it| converted.contains(&it.number));
                columns.retain(|column| own_columns.iter().any(|it| it.name == column.name));
            }
        }
        Ok(columns.pop().map(|it| it.quoted_name))
    }

    async fn find_changed_column(
        &self,
        now: &Session,
        snapshots: &dyn Snapshots,
    ) -> Result<Option<String>> {
        let (columns, mut altered) = (list_columns(now, self.oid).await?, Vec::new());
        for old in &self.columns {
            match columns.iter().find(|it| it.name == old.name) {
                Some(new) if new.number == old.number => {
                    altered.extend((new.version != old.version).then_some(old.number))
                }
                Some(new)
                    if find_current_number(now, self.oid, old.number, &columns).await?
                        != Some(new.number) =>
                {
                    return Ok(Some(old.quoted_name.clone()));
                }
                _ => {}
            }
        }
        if altered.is_empty() {
            return Ok(None);
        }
        self.find_converted_column(now, snapshots, &altered).await
    }
}

impl SchemaReversal {
    /// Returns the tables that become partitions or inheritance children again.
    pub(super) fn list_child_oids(&self) -> Vec<u32> {
        let detached = self
            .changes
            .iter()
            .filter(|it| matches!(it, Change::Drop(entry) if entry.id.catalog == "pg_inherits"));
        detached.map(|it| it.get_address().oid).collect()
    }

    pub(crate) async fn read_parents(&mut self, before: &Session, step_end: Cut) -> Result<()> {
        let child_oids = self.list_child_oids();
        let query = "SELECT DISTINCT oid FROM pg_inherits JOIN pg_class ON oid = inhparent \
                     WHERE inhrelid = ANY ($1) AND relkind IN ('r', 'p')";
        for oid in before.query_values(query, &[&child_oids]).await? {
            let columns = list_columns(before, oid).await?;
            let query =
                "SELECT inhrelid FROM pg_inherits WHERE inhrelid = ANY ($1) AND inhparent = $2";
            self.parents.push(Parent {
                oid,
                columns,
                child_oids: before.query_values(query, &[&child_oids, &oid]).await?,
                step_end,
            });
        }
        Ok(())
    }

    /// Iterates over the old OID of each child that returns, that of its parent, and the end of the step.
    pub(crate) fn iter_detached_children(&self) -> impl Iterator<Item = (u32, u32, Cut)> {
        self.parents.iter().flat_map(|parent| {
            parent
                .child_oids
                .iter()
                .map(|oid| (*oid, parent.oid, parent.step_end))
        })
    }

    pub(crate) async fn check_parents(
        &self,
        transaction: &mut Transaction<'_>,
        snapshots: &dyn Snapshots,
    ) -> Result<()> {
        let session = transaction.session;
        for parent in &self.parents {
            let query = "SELECT oid::regclass::text FROM pg_class WHERE oid = $1";
            let Some(name) = session
                .query_values::<String>(query, &[&parent.oid])
                .await?
                .pop()
            else {
                continue;
            };
            session
                .run_statements(&format!("LOCK ONLY {name} IN ACCESS SHARE MODE"))
                .await?;
            if let Some(column) = parent.find_changed_column(session, snapshots).await? {
                transaction.is_refused = true;
                return Err(report_conflict(format!(
                    "a later commit has replaced or altered column {column} of {name}"
                )));
            }
        }
        Ok(())
    }
}
