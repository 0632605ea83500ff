//! Reverses only the delete or only the insert of a replacement, which `stage.rs` has joined to one update.
//!
//! The halves keep the ID of that update. In the ledger it is an update too, so the entry of an undo with
//! `--only` lists it as skipped, and a reversed half has an entry of its own.

use crate::recreated_columns::refuse_partial_rows;
use crate::stage::set_initial_values;
use crate::transaction::Transaction;
use outcomes::{RowChangeKind, UndoResult, UndoTable};
use undo_plan::Result;
use undo_plan::ledger::{ENTRIES, LEDGER, Ledger};
use undo_plan::sql::join_list;
use undo_plan::statements::constraints::format_is_reversed;
use undo_plan::statements::counts::{add_counts, format_kind_literal};
use undo_plan::statements::stage::REPLACEMENTS;
use undo_plan::target::Target;

const HALF_KINDS: [RowChangeKind; 2] = [RowChangeKind::Delete, RowChangeKind::Insert];

/// Returns the temporary table of the IDs of the replacements that `select_halves` has found.
pub(crate) fn format_id_table(target: &Target) -> String {
    format!("{}_replaced", target.staging)
}

/// Removes the halves that `only` leaves out or an earlier undo has reversed.
pub(crate) async fn select_halves(
    transaction: &mut Transaction<'_>,
    ledger: &Ledger,
    target: &Target<'_>,
    only: Option<RowChangeKind>,
    is_refilled: bool,
    result: &mut UndoResult,
) -> Result<()> {
    let (session, staging, ids) = (
        transaction.session,
        &target.staging,
        format_id_table(target),
    );
    let (commits, table_oid) = (ledger.format_commits(), target.format_oid());
    let reversed_ids = HALF_KINDS.map(format_kind_literal).map(|kind| {
        format!(
            "SELECT unnest(change_ids) FROM {ENTRIES} entry
WHERE (entry_type, commits, table_oid, change_kind) = ('replacement half', {commits}, {table_oid}, {kind})"
        )
    });
    let [deletes, inserts] = &reversed_ids;
    let query = format!("SELECT EXISTS ({deletes} UNION ALL {inserts})");
    if only.is_none() && !session.query_values::<bool>(&query, &[]).await?[0] {
        return Ok(());
    }
    let query = format!("SELECT id FROM {staging} WHERE id IN (SELECT id FROM {REPLACEMENTS})");
    transaction.create_table_as(&ids, &query).await?;
    if is_refilled {
        let query = format!("TABLE {ids} INTERSECT {deletes}");
        transaction
            .refuse_rows(&query, refuse_partial_rows(target))
            .await?;
    }
    let (mut left_out_counts, mut removed_ids) = (Vec::new(), Vec::new());
    for (kind, reversed) in HALF_KINDS.into_iter().zip(&reversed_ids) {
        let query = format!(
            "SELECT unnest(ARRAY[count(r.id), count(*) - count(r.id)]) FROM {ids} LEFT JOIN ({reversed}) r (id) USING (id)"
        );
        let counts: Vec<i64> = session.query_values(&query, &[]).await?;
        result.already_reversed_row_count += counts[0] as u64;
        if only.is_some_and(|only| only != kind) {
            left_out_counts.push(counts[1] as u64);
            removed_ids.push(format!("TABLE {ids}"));
        } else {
            left_out_counts.push(0);
            removed_ids.push(reversed.clone());
        }
    }
    let counts = UndoTable {
        table: target.table.root_name.clone(),
        inserted: left_out_counts[0],
        updated: 0,
        deleted: left_out_counts[1],
    };
    add_counts(&mut result.left_out, counts);
    let mut old_names = vec!["old_tid".to_owned(), "old_version".to_owned()];
    old_names.extend(target.columns.iter().map(|it| it.old.to_string()));
    let mut new_names = Vec::from_iter(target.iter_new_version_fields().map(str::to_owned));
    new_names.extend(target.columns.iter().map(|it| it.new.to_string()));
    for (names, removed) in [old_names, new_names].iter().zip(removed_ids) {
        let assignments = join_list(names.iter().map(|name| format!("{name} = NULL")));
        let update = format!("UPDATE {staging} SET {assignments} WHERE id IN ({removed})");
        transaction.run_statement(update).await?;
    }
    let delete = format!("DELETE FROM {staging} WHERE num_nulls(old_version, new_version) = 2");
    transaction.run_statement(delete).await?;
    // A default with `nextval` is evaluated by the table's owner.
    let grant = format!("GRANT SELECT ON {ids} TO {}", target.table.owner);
    transaction.run_statement(grant).await?;
    set_initial_values(transaction, target, &format!("id IN (TABLE {ids})")).await
}

/// Returns the statement that records the halves that an undo with `only` reverses.
pub(crate) fn write_half_entry(
    ledger: &Ledger,
    target: &Target,
    only: RowChangeKind,
) -> Option<String> {
    let kind = HALF_KINDS
        .contains(&only)
        .then(|| format_kind_literal(only))?;
    Some(format!(
        "INSERT INTO {LEDGER} (entry_type, commits, table_oid, change_kind, change_ids) SELECT 'replacement half', {}, {}, {kind}, array_agg(id)
FROM {} s JOIN {} USING (id) WHERE {} HAVING count(*) > 0",
        ledger.format_commits(),
        target.format_oid(),
        target.staging,
        format_id_table(target),
        format_is_reversed("s.id")
    ))
}
