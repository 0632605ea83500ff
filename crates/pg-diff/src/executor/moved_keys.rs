//! Keeps a foreign key that returns from a **successor** of its table from attaching later children to other rows.
//!
//! The successor is what a newer foreign key on the same columns refers to, or else another table with the old name.
//! The log does not link a row with its copy in the successor, so they must have had equal values in some pair of snapshots.

use super::catalog::{list_columns, list_foreign_keys};
use super::foreign_keys::select_children_of_current;
use super::later_parents::{
    Parent, ParentCheck, ParentTable, ReferencedKey, find_key_columns, list_parents,
};
use super::privileges::plan_row_security_bypass;
use super::reassigned_keys::{KEYS_PER_QUERY, find_removal, format_has_key};
use super::target::Target;
use super::tracing::Tracing;
use super::transaction::Transaction;
use crate::Result;
use crate::undo::Cut;
use crate::undo::definitions::SchemaReversal;
use crate::undo::lineage::CommitPages;
use crate::undo::sessions::open_session;
use serde::Deserialize;
use std::collections::HashMap;
use std::ops::Range;

/// The foreign keys of the tables $1, and of the tables of the constraints $2.
const LIST_KEYS: &str = "
SELECT oid::int8, quote_ident(conname) AS name, conrelid::int8 AS child_oid, conkey AS child_numbers,
  json_build_object('table_oid', confrelid::int8, 'column_numbers', confkey) AS parent
FROM pg_constraint WHERE contype = 'f' AND conparentid = 0
  AND conrelid = ANY ($1::oid[] || ARRAY(SELECT conrelid FROM pg_constraint WHERE oid = ANY ($2)))";

/// A foreign key in one snapshot.
#[derive(Deserialize)]
struct KeyDefinition {
    oid: u32,
    name: String,
    child_oid: u32,
    child_numbers: Vec<i16>,
    parent: ReferencedKey,
}

impl KeyDefinition {
    fn has_child(&self, table_oid: u32, column_numbers: &[i16]) -> bool {
        self.child_oid == table_oid && self.child_numbers == column_numbers
    }
}

async fn list_definitions(
    tracing: &Tracing<'_>,
    cut: Cut,
    table_oids: &[u32],
    constraint_oids: &[u32],
) -> Result<Vec<KeyDefinition>> {
    let session = open_session(tracing.snapshots, cut.lsn).await?;
    session
        .query_records(LIST_KEYS, &[&table_oids, &constraint_oids])
        .await
}

impl<'a> ParentCheck<'a, '_> {
    async fn open_table(&self, table: &ReferencedKey, cut: Cut) -> Result<Option<ParentTable<'a>>> {
        let (oid, numbers) = (table.table_oid, &table.column_numbers);
        ParentTable::open_relation(self.tracing, cut, self.key, oid, numbers).await
    }

    /// Returns the successor at `cut` of the table that `dropped`, one of `old_keys`, referred to.
    async fn find_successor(
        &self,
        dropped: &KeyDefinition,
        old_keys: &[KeyDefinition],
        cut: Cut,
    ) -> Result<Option<ReferencedKey>> {
        let (tracing, original) = (self.tracing, &dropped.parent);
        let list_referenced = |keys: &[KeyDefinition]| {
            let keys = keys.iter();
            let keys = keys.filter(|it| it.has_child(dropped.child_oid, &dropped.child_numbers));
            Vec::from_iter(keys.map(|it| it.parent.clone()))
        };
        let new_keys = list_definitions(tracing, cut, &[dropped.child_oid], &[]).await?;
        let (old, new) = (list_referenced(old_keys), list_referenced(&new_keys));
        if new.contains(original) {
            return Ok(None);
        }
        let mut successor = new.into_iter().find(|it| !old.contains(it));
        if successor.is_none() {
            let named = ParentTable::find_key_by_name(tracing, cut, self.key).await?;
            successor = named.filter(|it| it.table_oid != original.table_oid);
        }
        let Some(successor) = successor else {
            return Ok(None);
        };
        // A foreign key between the two keys gives their values the same meaning.
        let oids = [original.table_oid, successor.table_oid];
        let keys = list_definitions(tracing, cut, &oids, &[]).await?;
        let has_reference = |child: &ReferencedKey, parent: &ReferencedKey| {
            let mut keys = keys.iter().filter(|it| it.parent == *parent);
            keys.any(|it| it.has_child(child.table_oid, &child.column_numbers))
        };
        let is_linked = has_reference(original, &successor) || has_reference(&successor, original);
        Ok((!is_linked).then_some(successor))
    }

    /// As `compare_holders`. The result is empty if one of `tables` does not exist at its cut.
    async fn compare_tables(
        &mut self,
        tables: [(&ReferencedKey, Cut); 2],
        parents: &[Parent],
    ) -> Result<HashMap<i64, bool>> {
        let [earlier, later] = tables.map(|(table, cut)| self.open_table(table, cut));
        match tokio::try_join!(earlier, later)? {
            (Some(earlier), Some(later)) => self.compare_holders([earlier, later], parents).await,
            _ => Ok(HashMap::new()),
        }
    }

    /// Removes those `parents` whose rows are equal in `tables`, and have kept their key in each up to `head`.
    async fn remove_copied_parents(
        &mut self,
        tables: [(&ReferencedKey, Cut); 2],
        head: Cut,
        parents: &mut Vec<Parent>,
    ) -> Result<()> {
        if parents.is_empty() {
            return Ok(());
        }
        let mut is_copy = self.compare_tables(tables, parents).await?;
        is_copy.retain(|_, is_same| *is_same);
        for (table, cut) in tables {
            if cut.lsn < head.lsn && !is_copy.is_empty() {
                let is_same = self
                    .compare_tables([(table, cut), (table, head)], parents)
                    .await?;
                is_copy.retain(|id, _| is_same.get(id) != Some(&false));
            }
        }
        parents.retain(|it| !is_copy.contains_key(&it.id));
        Ok(())
    }

    /// Returns the cuts around the commit within `cuts` that dropped the constraint `oid`.
    async fn find_drop(&self, oid: u32, cuts: Range<Cut>) -> Result<Option<Range<Cut>>> {
        let snapshots = self.tracing.snapshots;
        let (mut pages, mut migrations) = (CommitPages::new(snapshots, cuts, None), Vec::new());
        while let Some(commits) = pages.read_page().await? {
            migrations.extend(commits);
        }
        let query = format!("SELECT EXISTS (SELECT FROM pg_constraint WHERE oid = {oid})");
        let commit = find_removal(snapshots, &migrations, &query).await?;
        Ok(commit.map(Cut::enclose_commit))
    }

    /// `dropped` exists at the start of `cuts`, and `successor` has replaced its table at their end.
    async fn check_successor(
        &mut self,
        dropped: &KeyDefinition,
        successor: &ReferencedKey,
        cuts: Range<Cut>,
    ) -> Result<()> {
        let (session, key, targets) = (self.transaction.session, self.key, self.targets);
        let (original, Range { start, end }) = (&dropped.parent, cuts);
        let columns = list_columns(session, key.parent.table_oids[0]).await?;
        let columns =
            find_key_columns(key, &columns, &key.parent.column_numbers, false).unwrap_or_default();
        // A script must also cover future children.
        let mut parents = if self.transaction.writes_script {
            list_parents(session, &columns, &key.parent.source, "ALL").await?
        } else {
            let children = select_children_of_current(key, targets, "true");
            self.list_parents_of_written(&children, &columns, start)
                .await?
        };
        if parents.is_empty() {
            return Ok(());
        }
        let head = self.tracing.snapshots.resolve_head().await?;
        let (last, table) = match self.open_table(successor, head).await? {
            None => (end, self.open_table(successor, end).await?),
            table => (head, table),
        };
        if let Some(table) = table {
            table.remove_absent_parents(&columns, &mut parents).await?;
        }
        for [old, new] in [[start, end], [last, last], [end, end], [start, last]] {
            self.remove_copied_parents([(original, old), (successor, new)], head, &mut parents)
                .await?;
        }
        if !parents.is_empty()
            && let Some(commit) = self.find_drop(dropped.oid, start..end).await?
        {
            let tables = [(original, commit.start), (successor, commit.end)];
            self.remove_copied_parents(tables, head, &mut parents)
                .await?;
        }
        let keys = Vec::from_iter(parents.into_iter().map(|it| it.key));
        for keys in keys.chunks(KEYS_PER_QUERY) {
            let has_key = format_has_key(key, &columns, keys);
            self.refuse_later_children(&select_children_of_current(key, targets, &has_key), start)
                .await?;
        }
        Ok(())
    }
}

/// Checks each foreign key that `reversals`, newest first, have recreated in a table that has existed throughout.
pub(super) async fn check_moved_keys(
    transaction: &mut Transaction<'_>,
    tracing: &Tracing<'_>,
    reversals: &[SchemaReversal],
    targets: &[Target<'_>],
) -> Result<()> {
    let session = transaction.session;
    for (index, reversal) in reversals.iter().enumerate() {
        let oids = reversal.list_foreign_key_oids();
        let Some(cuts) = reversal.cuts.as_ref().filter(|_| !oids.is_empty()) else {
            continue;
        };
        let old_keys = list_definitions(tracing, cuts.start, &[], &oids).await?;
        for dropped in old_keys.iter().filter(|it| oids.contains(&it.oid)) {
            let mut keys = list_foreign_keys(session, &[dropped.child_oid]).await?;
            keys.retain(|it| {
                it.name == dropped.name && it.child.table_oids[0] == dropped.child_oid
            });
            let Some(key) = keys.first() else { continue };
            let mut check = ParentCheck {
                transaction,
                tracing,
                key,
                targets,
            };
            for step in reversals[..=index].iter().rev().flat_map(|it| &it.cuts) {
                if let Some(successor) = check.find_successor(dropped, &old_keys, step.end).await? {
                    let oids = [dropped.child_oid, key.parent.table_oids[0]];
                    let bypass = plan_row_security_bypass(session, &oids).await?;
                    check.transaction.add_to_script(bypass.begin);
                    check
                        .check_successor(dropped, &successor, cuts.start..step.end)
                        .await?;
                    check.transaction.add_to_script(bypass.end);
                    break;
                }
            }
        }
    }
    Ok(())
}
