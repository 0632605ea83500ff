//! Keeps a restored child from referring to a row that has taken its parent's key since the step.
//!
//! The row that has the key is the parent if the log links it with the row that had the key before or
//! after the step. It also is if all their values are equal, so a user can insert a missing parent again.

use super::catalog::{Column, ForeignKey, list_columns, list_foreign_keys};
use super::constraints::CONFLICTS;
use super::foreign_keys::{select_current_parents, select_parents_by_key};
use super::input::STEP_SHIFT;
use super::replacements::{LIST_COMMITTED, ORPHAN_REASON};
use super::target::Target;
use super::tracing::Tracing;
use super::transaction::Transaction;
use crate::sql::{continue_list, format_literal, join_list, join_with};
use crate::undo::Cut;
use crate::undo::rewrites::{format_digest, list_copied_columns};
use crate::undo::sessions::open_session;
use crate::{Result, Session};
use serde::Deserialize;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;
use types::RelationId;

/// `(id, key_index, step_index, version, key, child_ids)`: the rows that restored children refer to.
const PARENTS: &str = "pg_temp.undo_parents";
const ORPHANS: &str = "pg_temp.undo_orphans";
const KEYS_PER_QUERY: usize = 10_000;

#[derive(Deserialize)]
struct Parent {
    id: i64,
    key: Vec<String>,
}

/// The row that has the key of the parent `id` in one snapshot.
#[derive(Deserialize)]
struct ParentVersion {
    id: i64,
    table_oid: u32,
    file: RelationId,
    tid: String,
    digest: String,
}

/// The referenced table in one snapshot.
struct ParentTable {
    session: Session,
    cut: Cut,
    key: ForeignKey,
    columns: Vec<Column>,
    key_types: Vec<String>,
}

impl ParentTable {
    /// Returns `None` unless a foreign key refers to the same columns as `key` at `cut`, and their text
    /// has the same meaning in each snapshot.
    async fn open_snapshot(
        tracing: &Tracing<'_>,
        cut: Cut,
        key: &ForeignKey,
    ) -> Result<Option<Self>> {
        let session = open_session(tracing.snapshots, cut.lsn).await?;
        let (oid, numbers) = (key.parent.table_oids[0], &key.parent.column_numbers);
        let mut keys = list_foreign_keys(&session, &[oid]).await?;
        keys.retain(|it| it.parent.table_oids[0] == oid && it.parent.column_numbers == *numbers);
        let columns = list_columns(&session, oid).await?;
        let key_types = Vec::from_iter(numbers.iter().filter_map(|number| {
            let column = columns.iter().find(|it| it.number == *number)?;
            (!column.base_type.starts_with("reg")).then(|| column.base_type.clone())
        }));
        let key = keys.pop().filter(|_| key_types.len() == numbers.len());
        Ok(key.map(|key| Self {
            session,
            cut,
            key,
            columns,
            key_types,
        }))
    }

    /// A digest covers the columns `names`.
    async fn read_versions(
        &self,
        parents: &[Parent],
        names: &[String],
    ) -> Result<Vec<ParentVersion>> {
        let fields = format!(
            "t.tableoid::int8 AS table_oid, t.ctid AS tid, {} AS digest, ARRAY[
  (SELECT oid FROM pg_database WHERE datname = current_database()), pg_relation_filenode(t.tableoid)]::int8[] AS file",
            format_digest(names)
        );
        let mut versions = Vec::new();
        for chunk in parents.chunks(KEYS_PER_QUERY) {
            let rows = join_list(chunk.iter().map(|parent| {
                let parts = parent.key.iter().zip(&self.key_types);
                let values =
                    parts.map(|(value, name)| format!("{}::{name}", format_literal(value)));
                format!("({}{})", parent.id, continue_list(values))
            }));
            let query = select_parents_by_key(&self.key, &fields, &rows);
            let query = format!("SELECT id, table_oid, file, tid, digest FROM ({query}) versions");
            versions.extend(self.session.query_records(&query, &[]).await?);
        }
        Ok(versions)
    }
}

/// Returns the IDs of those `parents` that are not the row which had their key at `step`.
async fn list_later_parents(
    transaction: &mut Transaction<'_>,
    tracing: &Tracing<'_>,
    head: &ParentTable,
    step: &Range<Cut>,
    mut parents: Vec<Parent>,
) -> Result<Vec<i64>> {
    let mut earlier_ids = HashSet::new();
    for cut in [step.end, step.start] {
        if parents.is_empty() {
            break;
        }
        let Some(table) = ParentTable::open_snapshot(tracing, cut, &head.key).await? else {
            continue;
        };
        let [old_names, new_names] = list_copied_columns(&table.columns, &head.columns, &[]);
        let (old_versions, new_versions) = tokio::try_join!(
            table.read_versions(&parents, &old_names),
            head.read_versions(&parents, &new_names)
        )?;
        let new_versions: HashMap<_, _> = new_versions.iter().map(|it| (it.id, it)).collect();
        let (mut same_ids, mut candidates) = (HashSet::new(), HashMap::<_, Vec<_>>::new());
        for old in &old_versions {
            earlier_ids.insert(old.id);
            match new_versions.get(&old.id) {
                Some(new) if new.digest == old.digest => {
                    same_ids.insert(old.id);
                }
                Some(new) if new.table_oid == old.table_oid => candidates
                    .entry((old.table_oid, [old.file, new.file]))
                    .or_default()
                    .push((old.id, [old.tid.as_str(), new.tid.as_str()])),
                _ => {}
            }
        }
        for ((oid, files), rows) in candidates {
            let linked = tracing.list_linked_rows(transaction, oid, cut..head.cut, files, &rows);
            same_ids.extend(linked.await?);
        }
        parents.retain(|it| !same_ids.contains(&it.id));
    }
    let ids = parents.iter().map(|it| it.id);
    Ok(ids.filter(|id| earlier_ids.contains(id)).collect())
}

/// Records a conflict for each such child. The parents must be locked. A script gets the result as constants.
pub(super) async fn check_parents(
    transaction: &mut Transaction<'_>,
    tracing: &Tracing<'_>,
    keys: &[ForeignKey],
    targets: &[Target<'_>],
) -> Result<()> {
    let queries = keys.iter().enumerate().filter_map(|(index, key)| {
        Some(format!(
            "SELECT {index} AS key_index, id >> {STEP_SHIFT} AS step_index, version, key, array_agg(id) AS child_ids
FROM ({}) children GROUP BY 2, 3, 4",
            select_current_parents(key, targets)?
        ))
    });
    let query = join_with("\nUNION ALL ", queries);
    if query.is_empty() {
        return Ok(());
    }
    transaction.create_table(ORPHANS, "id int8").await?;
    let (session, script_length) = (transaction.session, transaction.get_script_length());
    let query = format!("SELECT row_number() OVER () AS id, * FROM ({query}) parents");
    transaction.create_table_as(PARENTS, &query).await?;
    let mut steps = BTreeMap::new();
    for target in targets {
        let cuts = target
            .history
            .iter()
            .flat_map(|it| &it.steps)
            .map(|it| &it.cuts);
        steps.extend(target.batches.iter().map(|it| it.step_index).zip(cuts));
    }
    let head = tracing.snapshots.resolve_head().await?;
    for (step_index, step) in steps {
        let rows = format!("FROM {PARENTS} WHERE step_index = {step_index}");
        let query = format!("SELECT DISTINCT version {rows}");
        let xids: Vec<i64> = session.query_values(&query, &[]).await?;
        if xids.is_empty() {
            continue;
        }
        let after = open_session(tracing.snapshots, step.end.lsn).await?;
        let earlier_xids: Vec<i64> = after.query_values(LIST_COMMITTED, &[&xids]).await?;
        for (index, key) in keys.iter().enumerate() {
            let query =
                format!("SELECT id, key {rows} AND key_index = {index} AND version <> ALL ($1)");
            let parents: Vec<Parent> = session.query_records(&query, &[&earlier_xids]).await?;
            if !parents.is_empty()
                && let Some(table) = ParentTable::open_snapshot(tracing, head, key).await?
            {
                let ids = list_later_parents(transaction, tracing, &table, step, parents).await?;
                let insert = format!(
                    "INSERT INTO {ORPHANS} SELECT unnest(child_ids) FROM {PARENTS} WHERE id = ANY ('{{{}}}')",
                    join_list(ids)
                );
                transaction.run_statement(insert).await?;
            }
        }
    }
    transaction
        .replace_with_rows(script_length, ORPHANS)
        .await?;
    let insert = format!("INSERT INTO {CONFLICTS} SELECT id, {ORPHAN_REASON} FROM {ORPHANS}");
    transaction.run_statement(insert).await
}
