//! The parts of the ledger's maintenance that depend on its entries.

use crate::transaction::Transaction;
use pg_session::Session;
use std::collections::BTreeSet;
use std::ops::Range;
use undo_facts::definitions::SchemaReversal;
use undo_facts::ledger::list_reversed_keys;
use undo_plan::Result;
use undo_plan::ledger::{ENTRIES, LEDGER, Ledger};
use undo_plan::refusals::report_conflict;
use undo_plan::sql::{format_literal, join_list};
use undo_plan::statements::actions::format_is_same_row;
use undo_plan::statements::tracing::format_is_traced_row;
use undo_plan::target::{Target, TargetColumn};

/// Writes the entries for `pg_class`, unless undos of the same commits have made these schema changes.
/// Returns whether it did.
pub(crate) async fn record_schema_changes(
    ledger: &Ledger,
    transaction: &mut Transaction<'_>,
    reversals: &[SchemaReversal],
    descriptions: &[String],
) -> Result<bool> {
    if reversals.is_empty() && ledger.reversed_keys.is_empty() {
        return Ok(false);
    }
    let keys = BTreeSet::from_iter(reversals.iter().flat_map(|it| &it.change_keys));
    let recorded = list_reversed_keys(ledger, transaction.session).await?;
    let recorded_count = keys.iter().filter(|key| recorded.contains(**key)).count();
    if !recorded.is_superset(&ledger.reversed_keys) || (1..keys.len()).contains(&recorded_count) {
        transaction.is_refused = true;
        let cause = "a concurrent undo has changed some of these objects; repeat the command";
        return Err(report_conflict(cause.to_owned()));
    }
    if recorded_count == keys.len() {
        return Ok(false);
    }
    let (commits, is_named) = (ledger.format_commits(), ledger.format_is_named());
    // An earlier release has recorded only a digest of the descriptions.
    let query = format!(
        "SELECT true FROM {ENTRIES} entry WHERE commits = {commits} AND entry_type ^@ 'schema digest' AND schema_change_keys[1] = md5({})",
        format_literal(&descriptions.join(";"))
    );
    let is_new = transaction
        .session
        .query_values::<bool>(&query, &[])
        .await?
        .is_empty();
    if is_new {
        let statements = format!(
                "DELETE FROM {LEDGER} entry WHERE {is_named} AND table_oid = 'pg_class'::regclass AND NOT commits && {commits};
INSERT INTO {LEDGER} (entry_type, commits, table_oid, schema_change_keys)
VALUES ('schema changes', {commits}, 'pg_class'::regclass, '{{{}}}')",
                join_list(keys)
            );
        transaction.run_statement(statements).await?;
    }
    Ok(is_new)
}

/// Returns a `FROM` and a `WHERE` clause for the entries that `adopt_reapplied_versions` uses for `table_oid`, if it has any.
pub(crate) async fn find_reversed_entries(
    ledger: &Ledger,
    session: &Session,
    table_oid: u32,
) -> Result<Option<String>> {
    let ([Range { start, end }], false) = (&ledger.commits[..], ledger.has_other_commits) else {
        return Ok(None);
    };
    let entries = format!(
        "FROM {ENTRIES} entry WHERE entry.entry_type = 'reversed undo' AND entry.table_oid = {table_oid} \
             AND entry.reversed_lsns = numrange({}, {}) AND entry.is_adoptable",
        start.0, end.0
    );
    let query = format!("SELECT EXISTS (SELECT {entries})");
    Ok(session.query_values::<bool>(&query, &[]).await?[0].then_some(entries))
}

/// The reversal of an undo of the same commits has returned each row of that undo to the state that those left.
/// This makes the versions that it wrote the new versions of the changes.
pub(crate) async fn adopt_reapplied_versions(
    ledger: &Ledger,
    transaction: &mut Transaction<'_>,
    targets: &[Target<'_>],
) -> Result<()> {
    for target in targets.iter().filter(|it| !it.may_repeat_xids) {
        let Target { staging, table, .. } = target;
        let Some(entries) = find_reversed_entries(ledger, transaction.session, table.oid).await?
        else {
            continue;
        };
        let is_mergeable = target.format_is_mergeable("s", TargetColumn::format_current_value);
        let is_same_row = match target.find_key() {
            None if target.is_traced => format_is_traced_row(),
            _ => format_is_same_row(target),
        };
        let update = format!(
                "UPDATE {staging} s SET new_version = t.xmin FROM ONLY {} t WHERE s.new_version IS NOT NULL AND {is_same_row}
  AND t.xmin IN (SELECT entry.version {entries}) AND {is_mergeable}
  AND NOT EXISTS (SELECT FROM (SELECT entry.version, unnest(entry.change_ids) {entries}) skipped (version, id)
    WHERE skipped.id = s.id AND skipped.version = t.xmin)",
                table.name
            );
        transaction.run_statement(update).await?;
    }
    Ok(())
}
