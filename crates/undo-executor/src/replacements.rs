//! Keeps the children of a row from passing to another row to which the undo returns its key.
//!
//! That violates no foreign key. But a child that got its reference after the step belongs to the row that had
//! the key by then. This also holds for a delete and an insert of one key, which are reversed as an update.

use crate::older_children::format_older_children;
use crate::older_versions::remove_committed_children;
use crate::tracing::Tracing;
use crate::transaction::Transaction;
use pg_session::spool::LineWriter;
use types::Lsn;
use undo_plan::Result;
use undo_plan::catalog::ForeignKey;
use undo_plan::ledger::Ledger;
use undo_plan::positions::Cut;
use undo_plan::sql::{join_list, join_with};
use undo_plan::statements::constraints::CONFLICTS;
use undo_plan::statements::foreign_keys::check_restored_parents;
use undo_plan::statements::foreign_keys::{
    format_parent_reason, select_replaced_references, select_restored_references,
};
use undo_plan::target::{Target, list_step_cuts};

const LIFETIMES: &str = "pg_temp.undo_lifetimes";
const REFERENCES: &str = "pg_temp.undo_replaced_references";

/// Deletes the children that have had their reference since `start` from `table`, which is like `REFERENCES`.
pub(crate) async fn remove_older_children(
    transaction: &mut Transaction<'_>,
    tracing: &Tracing<'_>,
    table: &str,
    key: &ForeignKey,
    start: Cut,
) -> Result<()> {
    #[derive(serde::Deserialize)]
    struct Children {
        table_oid: u32,
        tids: Vec<String>,
    }
    let reason = format_parent_reason(key);
    let references = format!("FROM {table} WHERE reason = {reason} AND removal_id IS NULL");
    let query = format!(
        "SELECT table_oid::int8, array_agg(tid) AS tids {references} AND tid IS NOT NULL GROUP BY 1"
    );
    for Children { table_oid, tids } in transaction.session.query_records(&query, &[]).await? {
        let older =
            format_older_children(transaction, tracing, key, table_oid, &tids, start).await?;
        let delete = format!(
            "DELETE {references} AND table_oid = {table_oid} AND concat(tid, version) = ANY ({older})"
        );
        transaction.run_statement(delete).await?;
    }
    Ok(())
}

/// Records a conflict for each such row with a later child, or a dependency on that child's removal.
pub(crate) async fn check_children(
    transaction: &mut Transaction<'_>,
    tracing: &Tracing<'_>,
    ledger: &Ledger,
    keys: &[ForeignKey],
    targets: &[Target<'_>],
    selects_kind: bool,
) -> Result<()> {
    let steps = &ledger.commits;
    let queries = keys
        .iter()
        .filter_map(|key| select_replaced_references(key, targets));
    // With one step, every restored child is older than the step.
    let later_queries = keys
        .iter()
        .filter(|_| steps.len() > 1)
        .filter_map(|key| select_restored_references(key, targets));
    let query = join_with("\nUNION ALL ", queries.chain(later_queries));
    if query.is_empty() {
        return Ok(());
    }
    transaction.create_table_as(REFERENCES, &query).await?;
    // A child that the step wrote may have got its reference in it. If the undo covers that write, it removes the reference.
    let is_covered = match &ledger.selected_oids {
        _ if selects_kind => "tid IS NULL".to_owned(),
        Some(oids) => format!(
            "(tid IS NULL OR table_oid = ANY ('{{{}}}'))",
            join_list(oids)
        ),
        None => "true".to_owned(),
    };
    let step_cuts = list_step_cuts(targets);
    for (index, step) in &step_cuts {
        for (cut, negation) in [(step.end, ""), (step.start, "NOT ")] {
            let references = format!(
                "FROM {REFERENCES} WHERE step_index = {index} AND removal_id IS NULL AND {negation}{is_covered}"
            );
            remove_committed_children(transaction, tracing, targets, &references, cut).await?;
        }
    }
    if let Some(cuts) = step_cuts.into_values().next() {
        for key in keys {
            remove_older_children(transaction, tracing, REFERENCES, key, cuts.start).await?;
        }
    }
    // A later child that is restored does not depend on the former holder of the key.
    let statements = format!(
        "DELETE FROM {CONFLICTS} c USING {REFERENCES} r WHERE (c.id, c.required_id) = (r.restoration_id, r.successor_id);
INSERT INTO {CONFLICTS} SELECT id, CASE WHEN removal_id IS NULL THEN reason END, removal_id FROM {REFERENCES}"
    );
    transaction.run_statement(statements).await?;
    if steps.len() > 1 {
        let orphan_ids = format!("SELECT id FROM {REFERENCES} WHERE successor_id IS NULL");
        let staged_ids = targets
            .iter()
            .map(|it| format!("SELECT id FROM {}", it.staging));
        let statements = ledger.record_orphans(&orphan_ids, &join_with(" UNION ALL ", staged_ids));
        transaction.run_statement(statements).await?;
    }
    Ok(())
}

/// Where other commits lie within a step, a key may have passed through several rows in it.
pub(crate) async fn check_lifetimes(
    transaction: &mut Transaction<'_>,
    keys: &[ForeignKey],
    targets: &[Target<'_>],
) -> Result<()> {
    let checks = Vec::from_iter(
        keys.iter()
            .filter_map(|key| check_restored_parents(key, targets, LIFETIMES)),
    );
    let steps = Vec::from_iter(targets.iter().flat_map(Target::iter_interleaved_steps));
    if checks.is_empty() || steps.is_empty() {
        return Ok(());
    }
    let mut writer = LineWriter::new(transaction.spool);
    for (id, lifetime) in steps.into_iter().flat_map(|(_, it)| &it.lifetimes) {
        let start = lifetime.start.unwrap_or(Lsn::ZERO);
        for number in [
            *id,
            start.0,
            lifetime.first_write.lsn.0,
            lifetime.last_write.0,
        ] {
            writer.write_field(number.to_string().as_bytes());
        }
        writer.end_line().await?;
    }
    let columns = "id int8, start int8, first_write int8, last_write int8";
    transaction.create_table(LIFETIMES, columns).await?;
    transaction
        .load_rows(LIFETIMES.to_owned(), &writer.into_extents().await?)
        .await?;
    transaction
        .run_statement(format!("ANALYZE {LIFETIMES}"))
        .await?;
    transaction.run_statements(checks).await
}
