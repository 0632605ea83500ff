//! Keeps a recreated foreign key from attaching the children of one row to another that gets its key back.
//!
//! `replacements.rs` needs the foreign key and both rows in the repaired database. Here the steps may have dropped
//! the parent's table, so the snapshots tell which keys they had given to other rows.

use super::catalog::ForeignKey;
use super::foreign_keys::{format_parent_reason, select_children_of_restored};
use super::later_parents::{ParentCheck, ParentTable};
use super::replacements::{remove_committed_children, remove_older_children};
use super::target::Target;
use crate::Result;
use crate::sql::{format_literal, join_conditions, join_list};
use crate::undo::Cut;
use crate::undo::definitions::report_conflict;
use crate::undo::lineage::{CommitPages, read_write_counts};
use crate::undo::sessions::open_session;
use types::RelationId;
use types::changes::{Commit, Operation};

const REFERENCES: &str = "pg_temp.undo_reassigned_references";
const LIST_FILENODES: &str = "SELECT relfilenode FROM pg_class WHERE oid = ANY ($1)";

/// Returns the `attnum` that each referenced column had in the first step of `parent`.
fn list_old_numbers(key: &ForeignKey, parent: &Target) -> Option<Vec<i16>> {
    let batch_index = parent.batches.len() - 1;
    let find_number = |name: &String| {
        let index = parent.find_source(batch_index, &parent.find_column(name)?.definition)?;
        Some(parent.batches[batch_index].columns[index].definition.number)
    };
    key.parent.columns.iter().map(find_number).collect()
}

/// The condition that the restored row `parent` has one of `keys`.
fn format_has_key(key: &ForeignKey, parent: &Target, keys: &[Vec<String>]) -> String {
    let columns = key.parent.columns.iter();
    let columns = columns.filter_map(|name| parent.find_column(name));
    let rows = join_list(keys.iter().map(|values| {
        let parts = values.iter().zip(columns.clone());
        let values = parts
            .map(|(value, it)| format!("{}::{}", format_literal(value), it.definition.base_type));
        format!("({})", join_list(values))
    }));
    let parts = key.parts.iter().take(keys[0].len()).enumerate();
    let is_match = join_conditions(parts.map(|(number, part)| {
        let (left, right) = (
            format!("parent.key_{number}"),
            format!("keys.column{}", number + 1),
        );
        part.parent_operator
            .format_call(&left, &right, &part.collation_clause)
    }));
    format!("EXISTS (SELECT FROM (VALUES {rows}) keys WHERE {is_match})")
}

impl ParentCheck<'_, '_> {
    /// Fails if a child has got its reference to a restored parent that satisfies `condition` after `start`.
    async fn refuse_later_children(
        &mut self,
        parent: &Target<'_>,
        condition: &str,
        start: Cut,
    ) -> Result<()> {
        let (transaction, tracing, key) = (&mut *self.transaction, self.tracing, self.key);
        let Some(query) = select_children_of_restored(key, self.targets, parent, condition) else {
            return Ok(());
        };
        let reason = format_parent_reason(key);
        let query = format!(
            "SELECT *, {reason} AS reason, NULL::int8 AS removal_id FROM ({query}) children"
        );
        transaction.create_table_as(REFERENCES, &query).await?;
        let rows = format!("FROM {REFERENCES} WHERE true");
        remove_committed_children(transaction, tracing, &rows, start.lsn).await?;
        remove_older_children(transaction, tracing, REFERENCES, key, start).await?;
        let error = report_conflict(format!(
            "by foreign key {}, a row of {} may refer to another row of {} than it did, because the commits \
             changed which row has its key; reverse or remove that reference too",
            key.name, key.child.name, key.parent.name
        ));
        transaction
            .refuse_rows(&format!("TABLE {REFERENCES}"), error)
            .await?;
        transaction
            .run_statement(format!("DROP TABLE {REFERENCES}"))
            .await
    }

    /// Whether `commit` may have added row versions to each of the two groups of tables.
    async fn writes_tables(&self, commit: &Commit, table_oids: [&[u32]; 2]) -> Result<bool> {
        let snapshots = self.tracing.snapshots;
        let mut counts = read_write_counts(snapshots, commit).await?;
        counts.retain(|(_, it)| it.inserted_row_count + it.updated_row_count > 0);
        let session = open_session(snapshots, commit.before).await?;
        for (oids, is_parent) in table_oids.into_iter().zip([true, false]) {
            let filenodes: Vec<u32> = session.query_values(LIST_FILENODES, &[&oids]).await?;
            let is_own = |file: &RelationId| filenodes.contains(&file.file_number);
            let may_be_successor = |file| {
                commit.created_relations.contains(file)
                    && commit.dropped_relations.iter().any(is_own)
                    && (!is_parent || commit.dropped_relations.contains(file))
            };
            if !counts
                .iter()
                .any(|(file, _)| is_own(file) || may_be_successor(file))
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn check_parent_table(
        &mut self,
        parent: &Target<'_>,
        keeps_child_changes: bool,
    ) -> Result<()> {
        let (tracing, key) = (self.tracing, self.key);
        let Some((history, numbers)) = parent.history.zip(list_old_numbers(key, parent)) else {
            return Ok(());
        };
        let first_step = &history.steps[history.steps.len() - 1];
        let cuts = first_step.cuts.start..history.steps[0].cuts.end;
        let mut pages = CommitPages::new(tracing.snapshots, cuts.clone(), first_step.files[0]);
        let (mut migrations, mut has_new_versions) = (Vec::new(), false);
        while let Some(commits) = pages.read_page().await? {
            for mut commit in commits {
                let changes = std::mem::take(&mut commit.changes);
                has_new_versions |= !commit.created_relations.is_empty()
                    || changes.iter().any(|it| it.operation != Operation::Delete);
                migrations.extend(commit.has_catalog_changes.then_some(commit));
            }
        }
        if !has_new_versions {
            return Ok(());
        }
        let open_table = |cut| ParentTable::open_relation(tracing, cut, key, history.oid, &numbers);
        // A binary search for the commit that dropped the table or a referenced column.
        let (mut low, mut high) = (0, migrations.len());
        while low < high {
            let middle = low.midpoint(high);
            match open_table(Cut::enclose_commit(&migrations[middle]).end).await? {
                None => high = middle,
                Some(_) => low = middle + 1,
            }
        }
        let dropping_commit = migrations.get(low);
        let end = dropping_commit.map_or(cuts.end, |it| Cut::enclose_commit(it).start);
        let mut first_xid = u64::MAX;
        for step in &history.steps {
            first_xid = first_xid.min(step.first_xid);
            let start = step.cuts.start;
            if start.lsn < end.lsn
                && let (Some(earlier), Some(later)) =
                    tokio::try_join!(open_table(start), open_table(end))?
            {
                let keys = self
                    .list_reassigned_keys([earlier, later], first_xid)
                    .await?;
                if !keys.is_empty() {
                    self.refuse_later_children(parent, &format_has_key(key, parent, &keys), start)
                        .await?;
                }
            }
        }
        // No snapshot has the keys that this commit assigned.
        if let Some(commit) = dropping_commit.filter(|_| keeps_child_changes)
            && self
                .writes_tables(commit, [&[history.oid], &key.child.table_oids])
                .await?
        {
            self.refuse_later_children(parent, "true", end).await?;
        }
        Ok(())
    }

    /// `keeps_child_changes` is false if the undo has reversed all that the steps did to the children.
    pub(super) async fn check_reassigned_keys(&mut self, keeps_child_changes: bool) -> Result<()> {
        for target in self.targets {
            if self.key.parent.table_oids.contains(&target.table.oid) {
                self.check_parent_table(target, keeps_child_changes).await?;
            }
        }
        Ok(())
    }
}
