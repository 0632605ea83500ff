//! Loads the changes into temporary tables, and reduces them to one net change per row.
//!
//! A staging table has the columns that `input.rs` describes. A row that moved to another partition
//! is a delete and an insert with the same ID. In a change that joins several steps, `key_step` is the last
//! of them before which the row had its old key.

use super::evaluation::load_rows_in_utc;
use super::input::{REFILL_BIT, STEP_SHIFT};
use super::plan::select_locked_row;
use super::replacements::REPLACEMENTS;
use super::target::{Target, TargetColumn};
use super::tracing::{self, Tracing};
use super::transaction::Transaction;
use super::wide_tables::pack_changes;
use crate::Result;
use crate::sql::{continue_list, join_conditions, join_list, join_with};
use std::collections::BTreeSet;

/// The IDs of the rows that moved to another partition.
pub(super) const MOVES: &str = "pg_temp.undo_moves";
/// The IDs that `join_steps` has replaced.
const LINKS: &str = "pg_temp.undo_links";

pub(super) async fn stage_changes(
    transaction: &mut Transaction<'_>,
    targets: &[Target<'_>],
    mut tracing: Option<&mut Tracing<'_>>,
    merges_columns: bool,
) -> Result<()> {
    let mut earlier_steps = BTreeSet::new();
    let mut partitions = Vec::new();
    for target in targets {
        load_changes(transaction, target).await?;
        if let Some(tracing) = &mut tracing {
            tracing.link_steps(transaction, target).await?;
        }
        set_initial_values(transaction, target, "true").await?;
        earlier_steps.extend(target.batches[1..].iter().map(|batch| batch.step_index));
        if target.table.is_partition && (target.has_deletes() || target.has_inserts()) {
            partitions.push(target);
        }
    }
    if !partitions.iter().any(|it| it.has_deletes())
        || !partitions.iter().any(|it| it.has_inserts())
    {
        partitions.clear();
    }
    if !earlier_steps.is_empty() {
        transaction
            .create_table(LINKS, "earlier_id int8, later_id int8")
            .await?;
    }
    // A change is compared with another commit's write only once it includes all changes since the previous such write.
    let may_pass_writes = |target: &Target| {
        target
            .get_traced_history()
            .is_some_and(|it| merges_columns || it.is_refilled())
    };
    let mut joins = Vec::from_iter(earlier_steps.iter().rev().map(|index| (*index, false)));
    if targets.iter().any(may_pass_writes) {
        joins.extend(earlier_steps.iter().rev().map(|index| (*index, true)));
    }
    for (step_index, passes_writes) in joins {
        for target in targets {
            // After the first pass, the insert of a move may have the ID of a step that has no batch here.
            let has_joins = if passes_writes {
                target.batches.len() > 1 && may_pass_writes(target)
            } else {
                target.batches[1..]
                    .iter()
                    .any(|batch| batch.step_index == step_index)
            };
            if has_joins {
                let statement = join_steps(target, step_index, passes_writes, merges_columns);
                transaction.run_statement(statement).await?;
            }
        }
        for Target { staging, .. } in &partitions {
            let statement =
                format!("UPDATE {staging} SET id = earlier_id FROM {LINKS} WHERE id = later_id");
            transaction.run_statement(statement).await?;
        }
    }
    transaction.create_table(MOVES, "id int8").await?;
    transaction
        .create_table(REPLACEMENTS, "id int8, step_index int8")
        .await?;
    transaction
        .run_statement(format!("CREATE INDEX ON {REPLACEMENTS} (id)"))
        .await?;
    if !partitions.is_empty() {
        let select_ids = |target: &&Target| {
            format!(
                "SELECT DISTINCT id FROM {} WHERE num_nulls(old_version, new_version) = 1",
                target.staging
            )
        };
        let ids = join_with(" UNION ALL ", partitions.iter().map(select_ids));
        let statement = format!(
            "INSERT INTO {MOVES} SELECT id FROM ({ids}) ids GROUP BY id HAVING count(*) > 1;\nCREATE INDEX ON {MOVES} (id)"
        );
        transaction.run_statement(statement).await?;
    }
    for target in targets {
        let has_pairs = target.has_replacements();
        if has_pairs {
            transaction
                .run_statement(pair_deletes_with_inserts(target))
                .await?;
        }
        if has_pairs || target.batches[0].step_index > 0 {
            transaction
                .run_statement(delete_empty_changes(target))
                .await?;
        }
    }
    Ok(())
}

async fn load_changes(transaction: &mut Transaction<'_>, target: &Target<'_>) -> Result<()> {
    let staging = &target.staging;
    let mut definitions =
        "id int8, old_tid tid, old_version xid, new_tid tid, new_version xid".to_owned();
    let mut fields = Vec::new();
    for TargetColumn {
        definition,
        old,
        new,
        ..
    } in &target.columns
    {
        let type_name = format!("{}{}", definition.base_type, definition.collation_clause);
        if target.is_wide {
            fields.push(format!("{} {type_name}", old.name));
        } else {
            definitions += &format!(",\n  {old} {type_name}, {new} {type_name}");
        }
    }
    if target.is_wide {
        let row_type = format!("{staging}_values");
        transaction
            .create_table(&row_type, &join_list(fields))
            .await?;
        definitions += &format!(", old_values {row_type}, new_values {row_type}");
    }
    if target.batches.len() > 1 {
        definitions += ", key_step int8";
    }
    if target.is_traced {
        definitions += &format!(",\n  {}", tracing::COLUMNS);
    }
    let mut dropped_columns = BTreeSet::new();
    let mut loads = Vec::new();
    for (batch, numbers) in target.batches.iter().zip(&target.column_numbers) {
        let mut names = "id, old_tid, old_version, new_tid, new_version".to_owned();
        for side in ["old", "new"] {
            if target.is_wide {
                names += &format!(", {side}_values");
                continue;
            }
            for (index, number) in numbers.iter().enumerate() {
                if let Some(number) = number {
                    names += &format!(", {side}_{number}");
                } else {
                    names += &format!(", dropped_{side}_{index}");
                    dropped_columns.insert(format!("dropped_{side}_{index} text"));
                }
            }
        }
        loads.push((batch, format!("{staging} ({names})")));
    }
    definitions += &continue_list(dropped_columns);
    let legend = target
        .columns
        .iter()
        .map(|it| format!("{} {}", it.definition.number, it.definition.name));
    transaction.add_comment(&format!(
        "The changes of {}, with the columns {}",
        target.table.name,
        join_list(legend)
    ));
    transaction.create_table(staging, &definitions).await?;
    for (index, (batch, load_target)) in loads.into_iter().enumerate() {
        let mut extents = batch.changes.extents.clone();
        if target.is_wide {
            extents = pack_changes(transaction, target, index).await?;
        }
        let has_other_type = target.columns.iter().any(|column| {
            let source = target.find_source(index, &column.definition);
            source.is_some_and(|it| {
                batch.columns[it].definition.base_type != column.definition.base_type
            })
        });
        if has_other_type {
            load_rows_in_utc(transaction, load_target, &extents).await?;
        } else {
            transaction.load_rows(load_target, &extents).await?;
        }
    }
    transaction
        .run_statement(format!("ANALYZE {staging}"))
        .await
}

/// Gives the deleted rows that satisfy `condition` a value for each column that was added since.
pub(super) async fn set_initial_values(
    transaction: &mut Transaction<'_>,
    target: &Target<'_>,
    condition: &str,
) -> Result<()> {
    let staging = &target.staging;
    for (index, batch) in target.batches.iter().enumerate() {
        let mut assignments = Vec::new();
        for TargetColumn {
            definition, old, ..
        } in &target.columns
        {
            let is_added = target.find_source(index, definition).is_none();
            if is_added && definition.initial_value != "NULL" {
                assignments.push(format!("{old} = {}", definition.initial_value));
            }
        }
        if !assignments.is_empty() {
            let (assignments, step_index) = (join_list(assignments), batch.step_index);
            let mut statement = format!(
                "UPDATE {staging} SET {assignments} WHERE new_version IS NULL AND id >> {STEP_SHIFT} = {step_index} AND {condition}"
            );
            // The shim refuses `nextval` with the privileges of the service role.
            if assignments.contains("nextval(") {
                let owner = &target.table.owner;
                statement = format!(
                    "GRANT SELECT, UPDATE ON {staging} TO {owner};\nSET LOCAL ROLE {owner};\n{statement};\nSET LOCAL ROLE NONE"
                );
            }
            transaction.run_statement(statement).await?;
        }
    }
    Ok(())
}

/// A row that returns to another partition keeps the values of the columns that were added since.
pub(super) fn copy_added_values(targets: &[Target]) -> Vec<String> {
    let mut statements = Vec::new();
    for source in targets
        .iter()
        .filter(|it| it.table.is_partition && it.has_deletes())
    {
        let is_sibling = |it: &&Target| {
            it.table.root_name == source.table.root_name && it.table.oid != source.table.oid
        };
        for destination in targets
            .iter()
            .filter(|it| is_sibling(it) && it.has_inserts())
        {
            let added = destination
                .columns
                .iter()
                .filter(|it| destination.find_source(0, &it.definition).is_none());
            let assignments = join_list(added.filter_map(|column| {
                let own = source.find_column(&column.definition.quoted_name)?;
                let has_old_value = source
                    .column_numbers
                    .concat()
                    .contains(&Some(own.definition.number));
                (!has_old_value).then(|| format!("{} = {}", own.old, column.format_current_value()))
            }));
            if !assignments.is_empty() {
                statements.push(format!(
                    "UPDATE {} d SET {assignments} FROM {} s, LATERAL ({}) t\nWHERE d.id = s.id AND d.new_version IS NULL",
                    source.staging,
                    destination.staging,
                    select_locked_row(destination)
                ));
            }
        }
    }
    statements
}

/// Joins each change `e` of one step to the same row's next change `l`, which includes all later steps.
/// If another commit wrote the row between them, `e` stays, and is later found to be a conflict. With
/// `passes_writes`, a refill or a change that can be merged is joined all the same.
fn join_steps(
    target: &Target,
    step_index: u64,
    passes_writes: bool,
    merges_columns: bool,
) -> String {
    let staging = &target.staging;
    let key_match = target
        .format_key_match(|column| [column.old.format_value("l"), column.new.format_value("e")]);
    let mut is_joined = "l.old_version = e.new_version".to_owned();
    let mut is_same_row = key_match
        .clone()
        .unwrap_or(format!("l.old_tid = e.new_tid AND {is_joined}"));
    if target.is_traced {
        is_same_row = format!("l.id | {REFILL_BIT} = e.successor_id | {REFILL_BIT}");
        is_joined += " OR NOT e.is_written";
    }
    if passes_writes {
        is_joined = format!("e.id & {REFILL_BIT} <> 0");
        if let Some(has_same_key) = key_match.filter(|_| merges_columns) {
            let is_mergeable =
                target.format_is_mergeable("e", |column| column.old.format_value("l"));
            is_joined += &format!(" OR {has_same_key} AND {is_mergeable}");
        }
    }
    if let Some(ids) = target.get_cascade_conflict_ids() {
        // Such a change must keep its ID.
        is_joined = format!("({is_joined}) AND l.id <> ALL ('{{{}}}')", join_list(ids));
    }
    let assignments = continue_list(target.columns.iter().map(|column| {
        let (old, is_kept) = (&column.old, column.format_is_kept("e"));
        let [later, earlier] = ["l", "e"].map(|change| old.format_value(change));
        format!("\n    {old} = CASE WHEN {is_kept} THEN {later} ELSE {earlier} END")
    }));
    let keeps_key = target
        .format_key_match(|column| [&column.old, &column.new].map(|it| it.format_value("e")))
        .unwrap_or("true".to_owned());
    format!(
        "WITH pairs AS (
  SELECT DISTINCT ON (e.ctid) e.*, e.ctid AS earlier_tid, l.ctid AS later_tid, l.id AS later_id, {is_joined} AS is_joined
  FROM {staging} e JOIN {staging} l ON {is_same_row}
  WHERE e.id >> {STEP_SHIFT} = {step_index} AND l.id >> {STEP_SHIFT} > {step_index}
    AND e.new_version IS NOT NULL AND l.old_version IS NOT NULL
  ORDER BY e.ctid, l.id
), updated AS (
  UPDATE {staging} l SET id = e.id & (l.id | ~{REFILL_BIT}), old_tid = e.old_tid, old_version = e.old_version,
    key_step = CASE WHEN {keeps_key} THEN coalesce(l.key_step, l.id >> {STEP_SHIFT}) ELSE e.key_step END{assignments}
  FROM pairs e WHERE l.ctid = later_tid AND is_joined
), deleted AS (DELETE FROM {staging} e USING pairs WHERE e.ctid = earlier_tid AND is_joined)
INSERT INTO {LINKS} SELECT id & ~{REFILL_BIT}, later_id FROM pairs WHERE is_joined"
    )
}

/// Makes one update of a delete and a later insert of the same key, or of equal rows without a key.
fn pair_deletes_with_inserts(target: &Target) -> String {
    let staging = &target.staging;
    let format_value = TargetColumn::format_last_value;
    let identity = match target.find_key() {
        Some((_, columns)) => join_list(columns.into_iter().map(format_value)),
        None => target.format_row_text(format_value),
    };
    let assignments = target.format_new_version("i");
    format!(
        "WITH ranked AS (
  SELECT ctid AS tid, id, new_version IS NULL AS is_delete, dense_rank() OVER (ORDER BY {identity}) AS identity,
    row_number() OVER (PARTITION BY {identity}, new_version IS NULL ORDER BY id DESC) AS occurrence
  FROM {staging} s WHERE num_nulls(old_version, new_version) = 1 AND NOT EXISTS (SELECT FROM {MOVES} m WHERE m.id = s.id)
), pairs AS (
  SELECT min(tid) FILTER (WHERE is_delete) AS delete_tid, min(tid) FILTER (WHERE NOT is_delete) AS insert_tid
  FROM ranked GROUP BY identity, occurrence
  HAVING min(id >> {STEP_SHIFT}) FILTER (WHERE is_delete) <= min(id >> {STEP_SHIFT}) FILTER (WHERE NOT is_delete)
), inserts AS (DELETE FROM {staging} i USING pairs WHERE i.ctid = insert_tid RETURNING i.*, delete_tid
), updates AS (UPDATE {staging} d SET {assignments}
  FROM inserts i WHERE d.ctid = delete_tid RETURNING d.id, i.id AS insert_id)
INSERT INTO {REPLACEMENTS} SELECT id, insert_id >> {STEP_SHIFT} FROM updates WHERE id <> insert_id;
ANALYZE {REPLACEMENTS}"
    )
}

fn delete_empty_changes(target: &Target) -> String {
    let is_kept = join_conditions(
        target
            .columns
            .iter()
            .map(|column| column.format_is_kept("s")),
    );
    format!(
        "DELETE FROM {} s WHERE CASE num_nulls(old_version, new_version) WHEN 2 THEN true WHEN 0 THEN {is_kept} END",
        target.staging
    )
}
