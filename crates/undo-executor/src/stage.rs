//! Loads the changes into temporary tables, and reduces them to one net change per row.
//!
//! A staging table has the columns that `input.rs` describes. A row that moved to another partition
//! is a delete and an insert with the same ID. In a change that joins several steps, `key_step` is the last
//! of them before which the row had its old key.

use crate::evaluation::load_rows_in_utc;
use crate::row_filter::RowFilter;
use crate::tracing::Tracing;
use crate::transaction::Transaction;
use outcomes::RowChangeKind;
use pg_session::spool::{Extent, LineWriter};
use std::collections::BTreeSet;
use undo_facts::Facts;
use undo_plan::Result;
use undo_plan::changes::{HEADER_FIELD_COUNT, STEP_SHIFT};
use undo_plan::refusals::refuse_reversal;
use undo_plan::sql::{continue_list, encode_field, join_list, join_with};
use undo_plan::statements::stage::mask_updates;
use undo_plan::statements::stage::{
    EMPTY_UPDATES, LINKS, MOVES, REPLACEMENTS, REVERSED_DELETES, cancel_reversed_updates,
    delete_empty_changes, join_steps, pair_deletes_with_inserts, record_updates_before_deletes,
};
use undo_plan::statements::tracing::TRACED_COLUMNS;
use undo_plan::statements::wide_tables::format_record;
use undo_plan::target::{Target, TargetColumn};

pub(crate) async fn stage_changes(
    transaction: &mut Transaction<'_>,
    targets: &[Target<'_>],
    mut tracing: Option<&mut Tracing<'_>>,
    facts: &Facts,
) -> Result<()> {
    let (options, filter) = (
        &facts.options,
        RowFilter::create(transaction, facts, targets).await?,
    );
    let mut earlier_steps = BTreeSet::new();
    let mut partitions = Vec::new();
    for (index, target) in targets.iter().enumerate() {
        load_changes(transaction, target).await?;
        if let Some(tracing) = &mut tracing {
            tracing.link_steps(transaction, target).await?;
        }
        set_initial_values(transaction, target, "true").await?;
        if let Some(filter) = &filter {
            filter
                .test_old_versions(transaction.session, index, target)
                .await?;
        }
        if target.has_masked_columns() {
            transaction.run_statement(mask_updates(target)).await?;
        }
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
        transaction
            .create_table(REVERSED_DELETES, "id int8 PRIMARY KEY")
            .await?;
    }
    if targets.iter().any(Target::may_change_rows_twice) {
        transaction.create_table(EMPTY_UPDATES, "id int8").await?;
    }
    // A change is compared with another commit's write only once it includes all changes since the previous such write.
    let may_pass_writes = |target: &Target| {
        target
            .get_traced_history()
            .is_some_and(|it| options.merges_columns || it.is_refilled())
    };
    let mut joins = Vec::from_iter(earlier_steps.iter().rev().map(|index| (*index, false)));
    if targets.iter().any(may_pass_writes) {
        joins.extend(earlier_steps.iter().rev().map(|index| (*index, true)));
    }
    let mut ledger = tracing
        .and_then(|it| it.ledger)
        .filter(|_| options.merges_columns);
    for (step_index, passes_writes) in joins {
        if let Some(ledger) = ledger.take_if(|_| passes_writes) {
            for target in targets
                .iter()
                .filter(|it| it.is_traced && it.batches.len() > 1)
            {
                transaction
                    .run_statement(cancel_reversed_updates(target, ledger))
                    .await?;
            }
        }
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
                let statement = join_steps(target, step_index, passes_writes, options);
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
    if let Some(target) = partitions.iter().find(|it| it.has_masked_columns()) {
        let error = refuse_reversal(format!(
            "only some columns of {}, because rows moved between its partitions; omit --column and --ignore-column",
            target.table.root_name
        ));
        transaction
            .refuse_rows(&format!("TABLE {MOVES}"), error)
            .await?;
    }
    for target in targets {
        let has_pairs = target.has_replacements();
        if has_pairs {
            transaction
                .run_statement(pair_deletes_with_inserts(target))
                .await?;
        }
        if has_pairs || target.batches[0].step_index > 0 || target.has_masked_columns() {
            transaction
                .run_statement(delete_empty_changes(target))
                .await?;
        }
        if options.only == Some(RowChangeKind::Delete) && !options.merges_columns {
            let statement = record_updates_before_deletes(target);
            transaction
                .run_statements(Vec::from_iter(statement))
                .await?;
        }
    }
    match filter {
        Some(filter) => filter.test_new_versions(transaction, targets).await,
        None => Ok(()),
    }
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
        definitions += &format!(",\n  {}", TRACED_COLUMNS);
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
pub(crate) async fn set_initial_values(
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

/// Returns the lines of a batch of `target`, with one composite value for each of the two versions.
async fn pack_changes(
    transaction: &Transaction<'_>,
    target: &Target<'_>,
    batch_index: usize,
) -> Result<Vec<Extent>> {
    let batch = &target.batches[batch_index];
    let columns = target.columns.iter();
    let indexes = Vec::from_iter(columns.map(|it| target.find_source(batch_index, &it.definition)));
    let mut writer = LineWriter::new(transaction.spool);
    for extent in &batch.changes.extents {
        let lines = transaction.spool.read_extent(extent).await?;
        for line in String::from_utf8_lossy(&lines).lines() {
            let fields = Vec::from_iter(line.split('\t'));
            let (header, values) = fields.split_at(1 + 2 * HEADER_FIELD_COUNT);
            for field in header {
                writer.write_field(field.as_bytes());
            }
            let (old, new) = values.split_at(batch.columns.len());
            for version in [old, new] {
                let record = format_record(indexes.iter().map(|index| Some(version[(*index)?])));
                writer.write_field(&encode_field(Some(&record)));
            }
            writer.end_line().await?;
        }
    }
    writer.into_extents().await
}
