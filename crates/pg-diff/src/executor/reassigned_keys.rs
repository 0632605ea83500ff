//! Keeps a recreated foreign key from attaching the children of one row to another that gets its key back.
//!
//! `replacements.rs` needs the foreign key and both rows in the target database. Here the steps may have dropped
//! the parent's table, so the snapshots tell which keys they had given to other rows.

use super::catalog::{Column, ForeignKey};
use super::foreign_keys::{format_parent_reason, select_children_of_restored};
use super::later_parents::{Parent, ParentCheck, ParentTable, list_parents};
use super::replacements::{remove_committed_children, remove_older_children};
use super::target::Target;
use crate::Result;
use crate::sql::{format_literal, join_conditions, join_list};
use crate::undo::definitions::report_conflict;
use crate::undo::lineage::{CommitPages, read_write_counts};
use crate::undo::sessions::open_session;
use crate::undo::{Cut, Snapshots};
use std::collections::{BTreeMap, HashSet};
use types::RelationId;
use types::changes::{Commit, Operation};

const REFERENCES: &str = "pg_temp.undo_reassigned_references";
/// If the steps wrote this many parents, only those with a newly written child are compared.
const WRITTEN_PARENT_COUNT_MAX: usize = 10_000;
pub(super) const KEYS_PER_QUERY: usize = 100_000;
const FIND_KEY: &str =
    "SELECT oid FROM pg_constraint WHERE confrelid = $1 AND quote_ident(conname) = $2";
const LIST_FILENODES: &str = "SELECT relfilenode FROM pg_class WHERE oid = ANY ($1)";

/// Returns the first of `migrations` after which `query` returns false.
pub(super) async fn find_removal<'a>(
    snapshots: &dyn Snapshots,
    migrations: &'a [Commit],
    query: &str,
) -> Result<Option<&'a Commit>> {
    let (mut low, mut high) = (0, migrations.len());
    while low < high {
        let middle = low.midpoint(high);
        let session = open_session(snapshots, migrations[middle].after).await?;
        if session.query_values(query, &[]).await?[0] {
            low = middle + 1;
        } else {
            high = middle;
        }
    }
    Ok(migrations.get(low))
}

/// Returns the `attnum` that each referenced column had in the first step of `parent`.
fn list_old_numbers(key: &ForeignKey, parent: &Target) -> Option<Vec<i16>> {
    let batch_index = parent.batches.len() - 1;
    let find_number = |name: &String| {
        let index = parent.find_source(batch_index, &parent.find_column(name)?.definition)?;
        Some(parent.batches[batch_index].columns[index].definition.number)
    };
    key.parent.columns.iter().map(find_number).collect()
}

/// Returns the referenced columns of `parent` without a period.
fn list_key_columns(key: &ForeignKey, parent: &Target) -> Vec<Column> {
    let names = &key.parent.columns[..key.parts.len() - usize::from(key.has_period)];
    let columns = names.iter().filter_map(|name| parent.find_column(name));
    columns.map(|it| it.definition.clone()).collect()
}

/// The condition that the row `parent` has one of `keys`, which are values of `columns`.
pub(super) fn format_has_key(key: &ForeignKey, columns: &[Column], keys: &[Vec<String>]) -> String {
    let rows = join_list(keys.iter().map(|values| {
        let parts = values.iter().zip(columns);
        let values =
            parts.map(|(value, it)| format!("{}::{}", format_literal(value), it.base_type));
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
    /// Creates `REFERENCES` with those children of `query` that were written after `start`.
    async fn stage_written_children(&mut self, query: &str, start: Cut) -> Result<()> {
        let (transaction, tracing, key) = (&mut *self.transaction, self.tracing, self.key);
        let reason = format_parent_reason(key);
        let query = format!(
            "SELECT *, {reason} AS reason, NULL::int8 AS removal_id FROM ({query}) children"
        );
        transaction.create_table_as(REFERENCES, &query).await?;
        let rows = format!("FROM {REFERENCES} WHERE true");
        remove_committed_children(transaction, tracing, &rows, start.lsn).await
    }

    /// Returns the parents whose key may be in another row in `later` than at `start`. A script must also cover future children.
    async fn list_candidates(
        &mut self,
        parent: &Target<'_>,
        later: &ParentTable<'_>,
        start: Cut,
        first_xid: u64,
    ) -> Result<Vec<Parent>> {
        if self.transaction.writes_script {
            return later.list_written_parents(first_xid, "ALL").await;
        }
        let written = later
            .list_written_parents(first_xid, &WRITTEN_PARENT_COUNT_MAX.to_string())
            .await?;
        match select_children_of_restored(self.key, self.targets, parent, "true") {
            Some(children) if written.len() == WRITTEN_PARENT_COUNT_MAX => {
                let columns = list_key_columns(self.key, parent);
                self.list_parents_of_written(&children, &columns, start)
                    .await
            }
            _ => Ok(written),
        }
    }

    /// Returns the parents of those `children` that were written after `start`. `columns` are the referenced ones.
    pub async fn list_parents_of_written(
        &mut self,
        children: &str,
        columns: &[Column],
        start: Cut,
    ) -> Result<Vec<Parent>> {
        self.stage_written_children(children, start).await?;
        let keys = columns.iter().enumerate();
        let keys =
            join_list(keys.map(|(number, it)| format!("key_{number} AS {}", it.quoted_name)));
        let rows = format!("(SELECT DISTINCT ON (r.id) {keys} FROM {REFERENCES} r)");
        let parents = list_parents(self.transaction.session, columns, &rows, "ALL").await?;
        self.transaction
            .run_statement(format!("DROP TABLE {REFERENCES}"))
            .await?;
        Ok(parents)
    }

    /// Fails if one of `children` has got its reference after `start`.
    pub async fn refuse_later_children(&mut self, children: &str, start: Cut) -> Result<()> {
        self.stage_written_children(children, start).await?;
        let (transaction, tracing, key) = (&mut *self.transaction, self.tracing, self.key);
        remove_older_children(transaction, tracing, REFERENCES, key, start).await?;
        let error = report_conflict(format!(
            "by foreign key {}, a row of {} may refer to another row of {} than it did, because the commits \
             may have given its key to another row; reverse or remove that reference too",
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
        let (snapshots, oid) = (tracing.snapshots, history.oid);
        let has_columns = format!(
            "SELECT count(*) = {} FROM pg_attribute WHERE attrelid = {oid} AND attnum IN ({}) AND NOT attisdropped",
            numbers.len(),
            join_list(&numbers)
        );
        let dropping_commit = find_removal(snapshots, &migrations, &has_columns).await?;
        let end = dropping_commit.map_or(cuts.end, |it| Cut::enclose_commit(it).start);
        let before = open_session(snapshots, cuts.start.lsn).await?;
        let key_oids: Vec<u32> = before
            .query_values(FIND_KEY, &[&history.root_oid, &key.name])
            .await?;
        let has_key = format!(
            "SELECT count(*) = {} FROM pg_constraint WHERE oid = ANY ('{{{}}}')",
            key_oids.len(),
            join_list(&key_oids)
        );
        let mut removals = Vec::from_iter(dropping_commit);
        removals.extend(find_removal(snapshots, &migrations, &has_key).await?);
        // These may have dropped a successor of the table.
        let created =
            HashSet::<_>::from_iter(migrations.iter().flat_map(|it| &it.created_relations));
        removals.extend(migrations.iter().filter(|it| {
            it.before > end.lsn
                && it
                    .dropped_relations
                    .iter()
                    .any(|file| created.contains(file))
        }));
        let ends = removals.into_iter().map(|it| Cut::enclose_commit(it).start);
        let ends = BTreeMap::from_iter(ends.chain([cuts.end]).map(|it| (it.lsn, it)));
        let open_table = |cut: Cut| {
            let numbers = &numbers;
            async move {
                if cut.lsn > end.lsn {
                    return ParentTable::open_snapshot(tracing, cut, key, &[], true).await;
                }
                ParentTable::open_relation(tracing, cut, key, oid, numbers).await
            }
        };
        let targets = self.targets;
        let select_children =
            |condition: &str| select_children_of_restored(key, targets, parent, condition);
        let mut first_xid = u64::MAX;
        for step in &history.steps {
            first_xid = first_xid.min(step.first_xid);
            let start = step.cuts.start;
            for cut in ends.values() {
                if start.lsn < cut.lsn
                    && let (Some(earlier), Some(later)) =
                        tokio::try_join!(open_table(start), open_table(*cut))?
                {
                    let parents = self
                        .list_candidates(parent, &later, start, first_xid)
                        .await?;
                    let is_same = self.compare_holders([earlier, later], &parents).await?;
                    let reassigned = parents
                        .into_iter()
                        .filter(|it| is_same.get(&it.id) == Some(&false));
                    let keys = Vec::from_iter(reassigned.map(|it| it.key));
                    for keys in keys.chunks(KEYS_PER_QUERY) {
                        let has_key = format_has_key(key, &list_key_columns(key, parent), keys);
                        if let Some(children) = select_children(&has_key) {
                            self.refuse_later_children(&children, start).await?;
                        }
                    }
                }
            }
        }
        // No snapshot has the keys that this commit assigned.
        if let Some(commit) = dropping_commit.filter(|_| keeps_child_changes)
            && self
                .writes_tables(commit, [&[history.oid], &key.child.table_oids])
                .await?
            && let Some(children) = select_children("true")
        {
            self.refuse_later_children(&children, end).await?;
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
