//! Plans the action of each staged change, and collects the conflicts.

use crate::transaction::Transaction;
use outcomes::ErrorCode;
use pg_session::Session;
use undo_plan::Result;
use undo_plan::sql::{force_nested_loops, join_list};
use undo_plan::statements::actions::{
    CONFLICT, ID, KEEPS, TID, WRITTEN_AGAIN, format_is_intact, format_is_same_row,
    format_resulting_value, select_actions, select_resulting_rows,
};
use undo_plan::statements::constraints::{CONFLICTS, SKIPPED, format_violation};
use undo_plan::statements::direct_updates::iter_assigned_columns;
use undo_plan::statements::foreign_keys::LOCKED_PARENTS;
use undo_plan::statements::tracing::format_is_missing_insert;
use undo_plan::statements::wide_tables::pack_plan;
use undo_plan::target::Target;

pub(crate) async fn create_conflict_table(transaction: &mut Transaction<'_>) -> Result<()> {
    let columns = "id int8, reason text, required_id int8, is_ordered bool";
    transaction.create_table(CONFLICTS, columns).await?;
    let columns = "key_index int, id int8, version int8";
    transaction.create_table(LOCKED_PARENTS, columns).await
}

pub(crate) async fn collect_skipped_changes(transaction: &mut Transaction<'_>) -> Result<()> {
    let statement = format!("CREATE INDEX ON {CONFLICTS} (required_id);\nANALYZE {CONFLICTS}");
    transaction.run_statement(statement).await?;
    let query = format!(
        "WITH RECURSIVE skipped AS (
  SELECT id FROM {CONFLICTS} WHERE required_id IS NULL
  UNION SELECT c.id FROM skipped s, LATERAL (SELECT id FROM {CONFLICTS} WHERE required_id = s.id OFFSET 0) c)
SELECT id FROM skipped"
    );
    transaction.create_table_as(SKIPPED, &query).await
}

pub(crate) async fn has_conflicts(session: &Session) -> Result<bool> {
    let query = format!("SELECT EXISTS (SELECT FROM {CONFLICTS} WHERE required_id IS NULL)");
    Ok(session.query_values(&query, &[]).await?[0])
}

/// Stores the IDs of the reversed changes in the new table `updated`. Returns a table of the others.
async fn update_intact_rows(
    transaction: &mut Transaction<'_>,
    target: &Target<'_>,
    updated: &str,
    merges_columns: bool,
) -> Result<String> {
    let (staging, table) = (&target.staging, &target.table.name);
    let is_same_row = format_is_same_row(target);
    let is_intact = format_is_intact(target, merges_columns);
    let mut is_valid = format!("{is_same_row} AND ({is_intact})");
    let search_condition = target
        .find_key()
        .map_or("t.ctid = s.new_tid", |_| &is_same_row);
    if let Some(violation) = format_violation(target, |_| true) {
        // Without `CASE`, a constraint could raise an error on the values of two different rows.
        let row = select_resulting_rows(target, &format!("true AS {KEEPS}"), "");
        is_valid =
            format!("CASE WHEN {is_valid} THEN (SELECT {violation} FROM ({row}) p) IS NULL END");
    }
    let assignments = join_list(iter_assigned_columns(target).map(|column| {
        let value = format_resulting_value(column);
        format!("{} = {value}", column.definition.quoted_name)
    }));
    transaction.create_table(updated, "id int8").await?;
    let update = format!(
        "WITH updated AS (UPDATE ONLY {table} t SET {assignments}
  FROM {staging} s WHERE {search_condition} AND {is_valid} RETURNING s.id)
INSERT INTO {updated} TABLE updated"
    );
    transaction
        .run_statement(force_nested_loops(&update))
        .await?;
    let remaining = format!("{staging}_remaining");
    let query = format!(
        "SELECT * FROM {staging} s WHERE (SELECT count(*) FROM {updated}) < (SELECT count(*) FROM {staging})
  AND NOT EXISTS (SELECT FROM {updated} u WHERE u.id = s.id)"
    );
    transaction.create_table_as(&remaining, &query).await?;
    Ok(remaining)
}

pub(crate) async fn plan_actions(
    transaction: &mut Transaction<'_>,
    target: &Target<'_>,
    merges_columns: bool,
) -> Result<()> {
    let changes = match &target.directly_updated {
        Some(updated) => update_intact_rows(transaction, target, updated, merges_columns).await?,
        None => target.staging.clone(),
    };
    let plan = &target.plan_table;
    let mut actions = select_actions(target, &changes, merges_columns);
    if target.is_wide {
        actions = pack_plan(target, &actions);
    }
    transaction.create_table_as(plan, &actions).await?;
    if merges_columns && target.batches.len() > 1 {
        // Two changes that could not be joined both match the row if the later one restored a value.
        let statement = format!(
            "UPDATE {plan} p SET {CONFLICT} = {WRITTEN_AGAIN}, {TID} = NULL, {KEEPS} = false \
             FROM {plan} later WHERE later.{TID} = p.{TID} AND later.{ID} > p.{ID}"
        );
        transaction.run_statement(statement).await?;
    }
    let statement = format!(
        "INSERT INTO {CONFLICTS} SELECT {ID}, {CONFLICT} FROM {plan} WHERE {CONFLICT} IS NOT NULL"
    );
    transaction.run_statement(statement).await
}

/// Ends the attempt if an inserted row is missing. Only the log tells whether it was deleted, which is no conflict.
pub(crate) async fn request_tracing(
    transaction: &mut Transaction<'_>,
    targets: &[Target<'_>],
) -> Result<()> {
    let traced_count = transaction.traced_oids.len();
    for target in targets
        .iter()
        .filter(|it| !it.is_traced && it.has_inserts())
    {
        let query = format!(
            "SELECT EXISTS (SELECT FROM {} s WHERE id IN (SELECT id FROM {CONFLICTS}) AND {})",
            target.staging,
            format_is_missing_insert(target)
        );
        if transaction.session.query_values(&query, &[]).await?[0] {
            transaction.traced_oids.insert(target.table.oid);
        }
    }
    if transaction.traced_oids.len() > traced_count {
        return Err(ErrorCode::Conflict.with_message(
            "nothing was changed, because inserted rows were deleted meanwhile; repeat the command",
        ));
    }
    Ok(())
}
