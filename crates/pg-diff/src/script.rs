//! Turns the differences of tables into changes that the executor applies to the new branch.
//!
//! Two snapshots cannot tell a mistake from an intended write. So the executor inserts the missing rows
//! and fills the missing columns, keeps the added rows, and changes other values only on request.

use crate::compatibility::{check_added_columns, check_same_relations, check_shared_columns};
use crate::large_objects::read_missing_objects;
use crate::merge::Pair;
use crate::routing::Router;
use crate::rows::Differences;
use crate::table::{ColumnPair, Leaf, ParsedRow, Table, TablePair, find_new_name, match_columns};
use crate::{Branches, Comparison};
use outcomes::{Diff, ErrorCode, TableSummary, UndoResult};
use pg_session::spool::{LineWriter, Spool};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use undo_facts::Facts;
use undo_facts::change_writer::ChangeWriter;
use undo_facts::definitions::adaptations::ParentChanges;
use undo_facts::definitions::plan_restoration;
use undo_plan::Result;
use undo_plan::changes::{
    Batch, HEADER_FIELD_COUNT, Identity, REFILL_BIT, SourceColumn, TableChanges,
};
use undo_plan::options::Options;
use undo_plan::refusals::refuse_request;
use undo_plan::sql::{decode_field, encode_field};

pub(crate) fn format_header(request: &Diff) -> String {
    let Diff {
        old_branch,
        new_branch,
        ..
    } = request;
    let changed_rows = if request.overwrite {
        "Changed values are overwritten, unless they have changed again."
    } else {
        "Changed rows are kept too, because --overwrite was not given."
    };
    let conflicts = if request.skip_conflicts {
        "is skipped with a warning"
    } else {
        "fails the script"
    };
    format!(
        "-- Puts the rows of branch {old_branch:?} back into branch {new_branch:?}. Review it, then run it on {new_branch:?}.\n\
         -- Rows that only {new_branch:?} has are kept. {changed_rows}\n\
         -- No trigger fires. A row that would violate a constraint {conflicts}.\n"
    )
}

/// Refuses a script that would skip a row, unless `request` allows that.
pub(crate) fn check_conflicts(request: &Diff, result: &UndoResult) -> Result<()> {
    let Some(error) = &result.error else {
        return Ok(());
    };
    let Some(first) = result.conflicts.first() else {
        return Err(error.clone());
    };
    Err(ErrorCode::Conflict.with_message(format!(
        "a script cannot restore every row, because of conflicts in branch {:?} (rows: {}), such as {} {}: {}. \
         Resolve them there, or repeat this command with --skip-conflicts, which lists them and restores the other rows",
        request.new_branch,
        result.conflict_count,
        first.table,
        serde_json::json!(first.key),
        first.reason
    )))
}

/// Refuses a missing column whose name another compared column has taken.
pub(crate) fn check_column_names(new_branch: &str, table: &TablePair) -> Result<()> {
    for missing in table.columns.iter().filter(|pair| pair.new.is_none()) {
        let has_name = |pair: &&ColumnPair| {
            pair.new
                .as_ref()
                .is_some_and(|new| new.name == missing.old.name)
        };
        if let Some(renamed) = table.columns.iter().find(has_name) {
            return Err(refuse_request(format!(
                "a script cannot recreate column {}.{}, because branch {new_branch:?} has given that name to column {}; \
                 rename that column there first",
                table.old.name, missing.old.quoted_name, renamed.old.quoted_name
            )));
        }
    }
    Ok(())
}

pub(crate) async fn read_differences(
    comparison: &Comparison<impl Branches>,
) -> Result<(Facts, Vec<TableSummary>)> {
    let mut facts = Facts::new(Options {
        merges_columns: true,
        skips_conflicts: comparison.request.skip_conflicts,
        ..Options::default()
    })?;
    let (mut summaries, mut next_id) = (Vec::new(), 0);
    let (mut missing_tables, mut missing_columns) = (HashSet::new(), Vec::new());
    let (mut sources, mut object_oids) = (HashMap::<String, &Table>::new(), BTreeSet::new());
    for table in &comparison.tables {
        let (summary, leaves) = spool_differences(
            comparison,
            table,
            &facts.spool,
            &mut next_id,
            &mut object_oids,
        )
        .await?;
        if let Some(new) = table.new.as_ref().filter(|_| summary.missing_row_count > 0) {
            check_added_columns(comparison, [&table.old, new], &table.columns).await?;
        }
        if let Some(new) = &table.new {
            let find_oid = |changes: &TableChanges| {
                let leaf = new.leaves.iter().find(|it| it.name == changes.last_name);
                leaf.map_or(new.oid, |it| it.oid)
            };
            let oids = Vec::from_iter(leaves.iter().map(find_oid));
            check_same_relations(comparison, [&table.old, new], &oids).await?;
        }
        summaries.push(summary);
        for changes in leaves {
            let (name, old) = (changes.last_name.clone(), &table.old);
            // A partition may be compared both by itself and with its partitioned table.
            match sources.get(&name) {
                Some(other) if other.partition_names.contains(&old.name) => continue,
                Some(other) if !old.partition_names.contains(&other.name) => {
                    return Err(refuse_request(format!(
                        "the rows of both {} and {} would go into {name}; name only one of them",
                        other.name, old.name
                    )));
                }
                _ => sources.insert(name.clone(), old),
            };
            facts.tables.insert(Identity::Name(name), changes);
        }
        let list_oids = |leaves: Vec<&Leaf>| {
            Vec::from_iter(leaves.iter().map(|leaf| leaf.oid).chain([table.old.oid]))
        };
        let mut leaves = Vec::from_iter(&table.old.leaves);
        let Some(new) = &table.new else {
            missing_tables.extend(list_oids(leaves));
            continue;
        };
        for leaf in &table.old.leaves {
            let has_rows = facts
                .tables
                .contains_key(&Identity::Name(leaf.name.clone()));
            if has_rows && new.leaves.iter().all(|new| new.name != leaf.name) {
                missing_tables.insert(leaf.oid);
            }
        }
        leaves.retain(|leaf| {
            let is_same = |new: &Leaf| new.name == leaf.name || new.oid == leaf.oid;
            missing_tables.contains(&leaf.oid) || new.leaves.iter().any(is_same)
        });
        let oids = list_oids(leaves);
        for pair in table.columns.iter().filter(|pair| pair.new.is_none()) {
            if pair.is_masked || comparison.request.condition.is_some() {
                return Err(refuse_request(format!(
                    "a script would recreate column {}.{} without some of its values; omit --where, and select that column",
                    table.old.name, pair.old.quoted_name
                )));
            }
            for &oid in &oids {
                let query = "SELECT attnum FROM pg_attribute WHERE attrelid = $1 AND attname = $2";
                let numbers: Vec<i16> = comparison
                    .old
                    .query_values(query, &[&oid, &pair.old.name])
                    .await?;
                missing_columns.extend(numbers.into_iter().map(|number| (oid, number)));
            }
        }
    }
    let Comparison { old, new, .. } = comparison;
    if !missing_tables.is_empty() || !missing_columns.is_empty() {
        let oids = Vec::from_iter(missing_tables.iter().copied());
        let renamed_columns = check_hierarchies(comparison, &oids).await?;
        let ancestor = comparison.get_ancestor_session();
        facts.schema_reversals = plan_restoration(
            old,
            new,
            ancestor,
            &missing_tables,
            &missing_columns,
            ParentChanges { renamed_columns },
        )
        .await?;
    }
    facts.large_objects =
        read_missing_objects(comparison, Vec::from_iter(object_oids), &facts.spool).await?;
    Ok((facts, summaries))
}

/// Returns the old table `name`, the new table `new_name` if it exists, and their columns.
async fn load_columns(
    comparison: &Comparison<impl Branches>,
    name: &str,
    new_name: &str,
) -> Result<Option<(Table, Option<Table>, Vec<ColumnPair>)>> {
    let (Some(old), new) = tokio::try_join!(
        Table::load(&comparison.old, name),
        Table::load(&comparison.new, new_name)
    )?
    else {
        return Ok(None);
    };
    let columns = match_columns(comparison, &old, new.as_ref()).await?;
    Ok(Some((old, new, columns)))
}

/// Checks the tables `oids`, which a script recreates or attaches, and their ancestors. Returns the
/// columns of those that the new branch has renamed, as old table OIDs and column numbers.
async fn check_hierarchies(
    comparison: &Comparison<impl Branches>,
    oids: &[u32],
) -> Result<Vec<(u32, i16)>> {
    let query = "
WITH RECURSIVE tables (oid) AS (SELECT unnest($1::oid[]) UNION SELECT inhparent FROM tables JOIN pg_inherits ON inhrelid = oid)
SELECT oid::regclass::text FROM tables ORDER BY oid";
    let mut renamed_columns = Vec::new();
    for name in comparison
        .old
        .query_values::<String>(query, &[&oids])
        .await?
    {
        let new_name = find_new_name(comparison, &name).await?;
        if let Some((old, Some(new), columns)) = load_columns(comparison, &name, &new_name).await? {
            check_shared_columns(comparison, [&old, &new], &columns).await?;
            check_added_columns(comparison, [&old, &new], &columns).await?;
            check_same_relations(comparison, [&old, &new], &[new.oid]).await?;
            let is_renamed = |it: &&ColumnPair| it.new.iter().any(|new| new.name != it.old.name);
            let renamed = columns.iter().filter(is_renamed);
            renamed_columns.extend(renamed.map(|it| (old.oid, it.old.number)));
        }
    }
    Ok(renamed_columns)
}

/// The changes of one table, by the name of their leaf in the new branch, which may lack that leaf.
struct LeafWriters<'a> {
    spool: &'a Arc<Spool>,
    columns: &'a [SourceColumn],
    next_id: &'a mut u64,
    writers: BTreeMap<String, ChangeWriter<'a>>,
}

impl LeafWriters<'_> {
    async fn write_change(
        &mut self,
        leaf: String,
        id_flags: u64,
        old: &[&[u8]],
        new: Option<&[&[u8]]>,
    ) -> Result<()> {
        let id = *self.next_id | id_flags;
        *self.next_id += 1;
        let writer = self
            .writers
            .entry(leaf)
            .or_insert_with(|| ChangeWriter::new(self.spool, self.columns));
        writer.write_change(id, Some(old), new).await
    }

    /// Each of `lines` is the name of a missing row's old leaf, and its version. A row that no partition
    /// accepts keeps that leaf.
    async fn route_rows(&mut self, router: &Router<'_>, lines: LineWriter<'_>) -> Result<()> {
        for extent in lines.into_extents().await? {
            let lines = self.spool.read_extent(&extent).await?;
            let lines = String::from_utf8_lossy(&lines);
            let rows = Vec::from_iter(lines.lines().map(|line| Vec::from_iter(line.split('\t'))));
            let values = Vec::from_iter(rows.iter().map(|row| &row[1 + HEADER_FIELD_COUNT..]));
            for (row, leaf) in rows.iter().zip(router.find_leaves(&values).await?) {
                let leaf = leaf.or_else(|| decode_field(row[0])).unwrap_or_default();
                let version = Vec::from_iter(row[1..].iter().map(|field| field.as_bytes()));
                self.write_change(leaf, 0, &version, None).await?;
            }
        }
        Ok(())
    }
}

/// Returns the changes of each leaf. Adds the written values of type `oid` to `object_oids`.
async fn spool_differences(
    comparison: &Comparison<impl Branches>,
    table: &TablePair,
    spool: &Arc<Spool>,
    next_id: &mut u64,
    object_oids: &mut BTreeSet<u32>,
) -> Result<(TableSummary, Vec<TableChanges>)> {
    let overwrites = comparison.request.overwrite;
    // A missing generated column may be created after the rows.
    let is_staged = |pair: &ColumnPair| {
        pair.new.is_some() || table.new.is_none() || pair.old.generation_expression.is_none()
    };
    let staged = table.columns.iter().filter(|pair| is_staged(pair));
    let columns = Vec::from_iter(staged.map(|pair| SourceColumn {
        identity: Identity::Name(pair.new.as_ref().unwrap_or(&pair.old).name.clone()),
        definition: pair.old.clone(),
        is_complete: true,
    }));
    let encode_version = |row: &ParsedRow| -> Vec<Vec<u8>> {
        let values = row.values.iter().zip(&table.columns);
        let values = values.filter_map(|(value, pair)| is_staged(pair).then_some(*value));
        row.header
            .into_iter()
            .chain(values)
            .map(encode_field)
            .collect()
    };
    let mut differences = Differences::open(comparison, table).await?;
    let mut writers = LeafWriters {
        spool,
        columns: &columns,
        next_id,
        writers: BTreeMap::new(),
    };
    let (mut unrouted_rows, mut left_row_count) = (LineWriter::new(spool), 0);
    while let Some(pair) = differences.read_pair().await? {
        let (mut old, new) = match &pair {
            Pair::Missing(old) => (table.parse_row(old), None),
            Pair::Changed { old, new } => (table.parse_row(old), Some(table.parse_row(new))),
            Pair::Added(_) => continue,
        };
        if let Some(new) = &new {
            let masked = table
                .columns
                .iter()
                .enumerate()
                .skip(table.key_orders.len())
                .filter(|(_, it)| it.is_masked);
            masked.for_each(|(index, _)| old.values[index] = new.values[index]);
        }
        let mut id_flags = 0;
        if let Some(new) = new.as_ref().filter(|_| !overwrites) {
            let mut is_left = false;
            for (index, pair) in table.columns.iter().enumerate() {
                if pair.new.is_some() && old.values[index] != new.values[index] {
                    (old.values[index], is_left) = (new.values[index], true);
                }
            }
            left_row_count += u64::from(is_left);
            id_flags = REFILL_BIT;
        }
        for (index, pair) in table.columns.iter().enumerate() {
            let value = old.values[index];
            if new.as_ref().is_some_and(|new| new.values[index] == value) {
                continue;
            }
            if old.lossy_indexes.contains(&index) {
                return Err(refuse_request(format!(
                    "a script cannot restore a value of column {}.{} (type {}), which its text in UTF-8 does not represent exactly; \
                     copy the rows with COPY in the binary format",
                    table.old.name, pair.old.quoted_name, pair.old.type_name
                )));
            }
            if pair.old.base_type == "oid" {
                object_oids.extend(value.and_then(|value| value.parse::<u32>().ok()));
            }
        }
        let (old_fields, new_fields) = (encode_version(&old), new.as_ref().map(encode_version));
        let leaf = match (&new, &table.new) {
            (Some(new), _) => new.leaf,
            (None, None) => old.leaf,
            (None, Some(new_table)) if !new_table.is_partitioned => &new_table.name,
            (None, Some(_)) => {
                unrouted_rows.write_field(&encode_field(Some(old.leaf)));
                old_fields
                    .iter()
                    .for_each(|field| unrouted_rows.write_field(field));
                unrouted_rows.end_line().await?;
                continue;
            }
        };
        let (old, new) = (
            borrow_fields(&old_fields),
            new_fields.as_deref().map(borrow_fields),
        );
        writers
            .write_change(leaf.to_owned(), id_flags, &old, new.as_deref())
            .await?;
    }
    if let Some(new) = table.new.as_ref().filter(|new| new.is_partitioned) {
        let router = Router::prepare(&comparison.new, new, &columns).await?;
        writers.route_rows(&router, unrouted_rows).await?;
    }
    let mut leaves = Vec::new();
    for (name, writer) in writers.writers {
        let mut new_leaves = table.new.iter().flat_map(|new| &new.leaves);
        let new_leaf = new_leaves.find(|leaf| leaf.name == name);
        let mut columns = columns.clone();
        let is_renamed =
            |it: &SourceColumn| it.identity != Identity::Name(it.definition.name.clone());
        if new_leaf.is_none() && columns.iter().any(is_renamed) {
            // It follows the renames of its parent's columns only after the rows.
            let own_columns = load_columns(comparison, &name, &name).await?;
            for ColumnPair { old, new, .. } in
                own_columns.into_iter().flat_map(|(_, _, pairs)| pairs)
            {
                if let Some(column) = columns.iter_mut().find(|it| it.definition.name == old.name) {
                    column.identity = Identity::Name(new.unwrap_or(old).name);
                }
            }
        }
        let batch = Batch {
            step_index: 0,
            columns,
            new_filenode: new_leaf.map(|leaf| leaf.file.file_number),
            has_computed_columns: false,
            changes: writer.into_changes().await?,
        };
        if batch.changes.count_rows() > 0 {
            leaves.push(TableChanges {
                last_name: name,
                batches: vec![batch],
            });
        }
    }
    let summary = TableSummary {
        left_row_count: (!overwrites).then_some(left_row_count),
        ..differences.into_summary()
    };
    Ok((summary, leaves))
}

fn borrow_fields(fields: &[Vec<u8>]) -> Vec<&[u8]> {
    fields.iter().map(Vec::as_slice).collect()
}
