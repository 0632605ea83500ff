//! Checks an undo against earlier ones whose ledger entries do not describe its changes.
//!
//! An entry identifies a change by an ID, which depends on the named commits, the column filter and `--merge-columns`.

use crate::transaction::Transaction;
use undo_facts::overlapping_undos::list_restorations;
use undo_facts::sessions::Snapshots;
use undo_plan::Result;
use undo_plan::changes::STEP_SHIFT;
use undo_plan::ledger::{Ledger, MAY_BE_RESTORED};
use undo_plan::refusals::refuse_request;
use undo_plan::sql::join_list;
use undo_plan::statements::constraints::CONFLICTS;
use undo_plan::statements::counts::format_kind;
use undo_plan::statements::stage::{REPLACEMENTS, format_precedes, format_preceding_ids};
use undo_plan::target::Target;

const RESTORED_KEYS: &str = "pg_temp.undo_restored_keys";

/// Makes a conflict of each deleted row that an undo of overlapping commits has restored. If that row was deleted again,
/// its key no longer shows this. `Ledger::check_overlap` covers a table without a key.
pub(crate) async fn check_restored_keys(
    transaction: &mut Transaction<'_>,
    snapshots: &dyn Snapshots,
    ledger: &Ledger,
    target: &Target<'_>,
) -> Result<()> {
    let first_step = target.history.and_then(|it| it.steps.last());
    let key = target.find_key().filter(|_| target.has_deletes());
    let (Some(first_step), Some((_, key))) = (first_step, key) else {
        return Ok(());
    };
    let key = Vec::from_iter(key.iter().map(|it| &it.definition));
    let format_conflicts = |reason: &str, condition: &str| {
        format!(
            "INSERT INTO {CONFLICTS} SELECT id, {reason} FROM {} s
WHERE (new_version IS NULL OR old_version IS NOT NULL AND id IN (SELECT id FROM {REPLACEMENTS})) AND {condition}",
            target.staging
        )
    };
    let (session, oid) = (transaction.session, target.table.oid);
    let restorations = list_restorations(snapshots, session, ledger, oid, first_step.cuts.start);
    let Some(restorations) = restorations.await? else {
        let statement = format_conflicts(MAY_BE_RESTORED, "true");
        return transaction.run_statement(statement).await;
    };
    for restoration in restorations {
        // A later step has deleted the restored row itself.
        let steps = ledger.commits.iter();
        let step_count = steps
            .filter(|it| it.start < restoration.commit.before)
            .count();
        let is_earlier = format!("id >> {STEP_SHIFT} < {step_count}");
        let keys = restoration.read_keys(snapshots, &key, transaction.spool);
        let Some(extents) = keys.await? else {
            let statement = format_conflicts(MAY_BE_RESTORED, &is_earlier);
            transaction.run_statement(statement).await?;
            continue;
        };
        let definitions = key
            .iter()
            .map(|it| format!("{} {}{}", it.quoted_name, it.base_type, it.collation_clause));
        transaction
            .create_table(RESTORED_KEYS, &join_list(definitions))
            .await?;
        transaction
            .load_rows(RESTORED_KEYS.to_owned(), &extents)
            .await?;
        let has_key = target
            .format_key_match(|it| [it.format_current_value(), it.old.format_value("s")])
            .expect("target must have a key");
        let conflicts = format_conflicts(
            "'an earlier undo of some of these commits has restored the row'",
            &format!("{is_earlier} AND EXISTS (SELECT FROM {RESTORED_KEYS} t WHERE {has_key})"),
        );
        let statements =
            format!("ANALYZE {RESTORED_KEYS};\n{conflicts};\nDROP TABLE {RESTORED_KEYS}");
        transaction.run_statement(statements).await?;
    }
    Ok(())
}

/// Refuses an undo without `--merge-columns` if one with that option may have joined and left out two changes of a row.
/// Its entry has only the ID of the first and the kind of both together, so either could count as reversed.
pub(crate) async fn check_merged_entries(
    transaction: &mut Transaction<'_>,
    ledger: &Ledger,
    target: &Target<'_>,
) -> Result<()> {
    let Some(precedes) = format_precedes(target, "e") else {
        return Ok(());
    };
    let entries = format!(
        "{} AND table_oid = {}",
        ledger.select_row_entries(true),
        target.format_oid()
    );
    let query = format!(
        "WITH entries AS (SELECT id, change_kind, change_ids {entries}), reversed (entry_id, change_id) AS (
  SELECT entry.id, s.id FROM entries entry, {staging} s WHERE change_kind IS NULL OR change_kind = {}
  EXCEPT SELECT id, unnest(change_ids) FROM entries)
SELECT FROM entries, unnest(change_ids) change_id WHERE change_id IN (SELECT unnest({}))
UNION ALL SELECT FROM (
  SELECT entry_id, e.id, l.id FROM {staging} e JOIN {staging} l ON {precedes}, unnest(ARRAY[e.id, l.id]) parts (change_id)
    JOIN reversed USING (change_id) WHERE EXISTS (TABLE entries) GROUP BY 1, 2, 3 HAVING count(*) = 1) pairs",
        format_kind(),
        format_preceding_ids(target),
        staging = target.staging
    );
    let error = refuse_request(format!(
        "nothing was changed, because an earlier undo of these commits may have had --merge-columns, and left out rows of {} \
         that they changed more than once; repeat the command with --merge-columns",
        target.table.root_name
    ));
    transaction.refuse_rows(&query, error).await
}
