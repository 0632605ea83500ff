//! The record of earlier undos, which `undo/setup.sql` creates.
//!
//! **Invariant:** an undo writes its entries in its own transaction, and reads the others' under a lock
//! that it holds until it commits. So no change is reversed twice, whatever was killed when.

use super::apply::REINSERTIONS;
use super::constraints::{CONFLICTS, SKIPPED, format_is_reversed};
use super::plan::{ID, KEEPS, TID, format_is_same_row};
use super::replacements::{ORPHAN_REASON, format_is_replacement};
use super::report::{format_kind, format_kind_literal};
use super::selection::StagedSet;
use super::stage::MOVES;
use super::target::{Target, TargetColumn};
use super::tracing::format_is_traced_row;
use super::transaction::Transaction;
use crate::sql::{format_literal, format_nullable, join_list};
use crate::undo::definitions::{SchemaReversal, report_conflict};
use crate::undo::lineage::Absence;
use crate::{Result, Session};
use outcomes::RowChangeKind;
use serde::Deserialize;
use std::collections::{BTreeSet, HashSet};
use std::ops::Range;
use types::Lsn;
use types::changes::{Commit, Position};

pub(crate) const LEDGER: &str = "information_schema.bunting_undo";
/// A subquery for the entries of every release, with the columns of `LEDGER` and their `xmin` as `version`.
pub(super) const ENTRIES: &str = include_str!("ledger_entries.sql");
/// The last statement of an undo while controllers of format version 2 may read the ledger.
pub(super) const PACK_ENTRIES: &str = include_str!("packed_entries.sql");

#[derive(Default)]
pub(crate) struct Ledger {
    /// The log positions of the named commits.
    pub commits: Vec<Range<Lsn>>,
    /// The entries of the undos that are among the named commits.
    pub named_entry_ids: Vec<String>,
    /// The tables that the request selects, or `None` for all.
    pub selected_oids: Option<HashSet<u32>>,
    /// The result of `list_reversed_keys` when the schema changes were planned.
    pub reversed_keys: HashSet<String>,
}

/// One range of the commits that an undo has reversed.
#[derive(Clone, Deserialize)]
pub(crate) struct EarlierUndo {
    xid: u32,
    start_lsn: u64,
    end_lsn: u64,
    /// `None` if this entry does not tell which rows the undo has replaced.
    pub replaced_positions: Option<HashSet<Position>>,
    pub reinserted_positions: Vec<Position>,
}

impl EarlierUndo {
    pub fn is_commit(&self, commit: &Commit) -> bool {
        commit.full_xid as u32 == self.xid || commit.subtransactions.contains(&self.xid)
    }

    pub fn get_lsns(&self) -> Range<Lsn> {
        Lsn(self.start_lsn)..Lsn(self.end_lsn)
    }

    pub fn covers_lsn(&self, lsn: Lsn) -> bool {
        self.get_lsns().contains(&lsn)
    }

    pub fn covers_commit(&self, commit: &Commit) -> bool {
        self.covers_lsn(commit.before)
    }
}

pub(crate) async fn list_earlier_undos(
    session: &Session,
    table_oid: u32,
) -> Result<Vec<EarlierUndo>> {
    let query = format!(
        "WITH entries AS (SELECT * FROM {ENTRIES} entry WHERE table_oid = $1)
SELECT xid, lower(lsns) AS start_lsn, upper(lsns) AS end_lsn,
  CASE WHEN entry_type IN ('replaced rows', 'unmerged') THEN positions END AS replaced_positions,
  CASE entry_type WHEN 'reinserted rows' THEN positions ELSE '{{}}' END AS reinserted_positions
FROM (SELECT version::text::int8, range, entry_type, positions FROM entries, unnest(commits) range
  UNION SELECT undo.undo_xid, undo.reversed_lsns, list.entry_type, list.positions
  FROM entries undo LEFT JOIN entries list ON list.positions IS NOT NULL AND list.undo_xid = undo.undo_xid
  WHERE undo.entry_type = 'reversed undo') undos (xid, lsns, entry_type, positions)"
    );
    session.query_records(&query, &[&table_oid]).await
}

/// Returns the tables in which an undo that starts with the commits `lsns` has reversed all their updates.
pub(super) async fn list_reversed_tables(session: &Session, lsns: Range<Lsn>) -> Result<Vec<u32>> {
    let (start, end) = (lsns.start.0, lsns.end.0);
    let query = format!(
        "SELECT table_oid FROM {ENTRIES} entry WHERE lower(commits) = {start} AND commits @> numrange({start}, {end})
  AND entry_type = 'rows' AND change_ids = '{{}}' AND (change_kind IS NULL OR change_kind = {})",
        format_kind_literal(RowChangeKind::Update)
    );
    session.query_values(&query, &[]).await
}

impl Ledger {
    /// Whether `undo` has reversed named commits, so that the rows which it has exchanged are those from before them.
    pub(super) fn restores_replaced_rows(&self, undo: &EarlierUndo) -> bool {
        self.commits
            .iter()
            .any(|it| it.contains(&Lsn(undo.start_lsn)))
    }

    pub(super) fn format_commits(&self) -> String {
        let ranges = self
            .commits
            .iter()
            .map(|range| format!("[{},{})", range.start.0, range.end.0));
        format!("'{{{}}}'::nummultirange", join_list(ranges))
    }

    fn format_is_named(&self) -> String {
        let ids = join_list(self.named_entry_ids.iter().map(|id| format_literal(id)));
        // The entry of a recreated object has no commits, and outlasts the reversal of its undo.
        format!("(entry.id = ANY (ARRAY[{ids}]::uuid[]) AND NOT isempty(entry.commits))")
    }

    /// The condition that an undo of the same commits has reversed the change `s` of `staging`.
    pub(super) fn format_was_reversed(&self, staging: &str, table_oid: &str) -> String {
        let (commits, kind) = (self.format_commits(), format_kind());
        let is_entry = format!("entry.commits = {commits} AND entry.table_oid = {table_oid}");
        format!(
            "EXISTS (SELECT FROM {LEDGER} entry WHERE {is_entry}) AND s.id IN (
  WITH entries AS (SELECT id, change_kind, change_ids FROM {ENTRIES} entry WHERE {is_entry} AND entry_type = 'rows')
  SELECT change_id FROM (
    SELECT entry.id, s.id FROM entries entry, {staging} s WHERE change_kind IS NULL OR change_kind = {kind}
    EXCEPT SELECT id, unnest(change_ids) FROM entries) reversed (entry_id, change_id))"
        )
    }

    /// Returns the `change_keys` of the schema changes that undos of the same commits have reversed.
    pub async fn list_reversed_keys(&self, session: &Session) -> Result<HashSet<String>> {
        let query = format!(
            "SELECT unnest(schema_change_keys) FROM {ENTRIES} entry WHERE commits = {} AND entry_type = 'schema changes'",
            self.format_commits()
        );
        Ok(HashSet::from_iter(session.query_values(&query, &[]).await?))
    }

    /// Whether an undo of the same commits has reversed all changes of the table.
    pub(super) async fn has_reversed_table(
        &self,
        session: &Session,
        table_oid: u32,
    ) -> Result<bool> {
        let query = format!(
            "SELECT EXISTS (SELECT FROM {ENTRIES} entry
WHERE commits = {} AND table_oid = $1 AND entry_type = 'rows' AND change_kind IS NULL AND change_ids = '{{}}')",
            self.format_commits()
        );
        Ok(session.query_values(&query, &[&table_oid]).await?[0])
    }

    /// Writes the entries for `pg_class`, unless undos of the same commits have made these schema changes.
    /// Returns whether it did.
    pub(super) async fn record_schema_changes(
        &self,
        transaction: &mut Transaction<'_>,
        reversals: &[SchemaReversal],
        descriptions: &[String],
    ) -> Result<bool> {
        if reversals.is_empty() && self.reversed_keys.is_empty() {
            return Ok(false);
        }
        let keys = BTreeSet::from_iter(reversals.iter().flat_map(|it| &it.change_keys));
        let recorded = self.list_reversed_keys(transaction.session).await?;
        let recorded_count = keys.iter().filter(|key| recorded.contains(**key)).count();
        if !recorded.is_superset(&self.reversed_keys) || (1..keys.len()).contains(&recorded_count) {
            transaction.is_refused = true;
            let cause = "a concurrent undo has changed some of these objects; repeat the command";
            return Err(report_conflict(cause.to_owned()));
        }
        if recorded_count == keys.len() {
            return Ok(false);
        }
        let (commits, is_named) = (self.format_commits(), self.format_is_named());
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
    pub(super) async fn find_reversed_entries(
        &self,
        session: &Session,
        table_oid: u32,
    ) -> Result<Option<String>> {
        let [Range { start, end }] = &self.commits[..] else {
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
    pub(super) async fn adopt_reapplied_versions(
        &self,
        transaction: &mut Transaction<'_>,
        targets: &[Target<'_>],
    ) -> Result<()> {
        for target in targets {
            let Target { staging, table, .. } = target;
            let Some(entries) = self
                .find_reversed_entries(transaction.session, table.oid)
                .await?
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

    /// Keeps the children `orphan_ids` a conflict in a repetition, which finds a row with their parent's key.
    /// Both parameters are queries.
    pub(super) fn record_orphans(&self, orphan_ids: &str, staged_ids: &str) -> String {
        let commits = self.format_commits();
        format!(
            "INSERT INTO {CONFLICTS} SELECT change_id, {ORPHAN_REASON} FROM {ENTRIES} entry, unnest(change_ids) change_id
WHERE entry_type = 'orphans' AND commits = {commits} AND change_id IN ({staged_ids});
INSERT INTO {LEDGER} (entry_type, commits, change_ids) SELECT 'orphans', {commits}, ARRAY({orphan_ids}) WHERE EXISTS ({orphan_ids})"
        )
    }

    /// Without a key, nothing else tells whether an undo of overlapping commits has restored a row.
    /// One that is among the named commits is exempt, unless `selects_kind` keeps its inserts.
    pub(super) fn check_overlap(
        &self,
        staging: &str,
        table_oid: &str,
        selects_kind: bool,
    ) -> String {
        let (commits, is_named) = (self.format_commits(), self.format_is_named());
        format!(
            "INSERT INTO {CONFLICTS} SELECT id, 'an earlier undo of some of these commits may have restored the row'
FROM {staging} WHERE new_version IS NULL AND EXISTS (
  SELECT FROM {LEDGER} entry WHERE table_oid = {table_oid} AND has_restored_rows
    AND commits && {commits} AND commits <> {commits} AND ({selects_kind} OR NOT {is_named}))"
        )
    }

    /// Deletes the entries of the reversed undos for tables in which those changed no remaining value,
    /// as when they only filled a column that is now dropped again.
    pub(super) fn delete_other_entries(&self, staged_table_oids: &str) -> String {
        let (commits, is_named) = (self.format_commits(), self.format_is_named());
        format!(
            "DELETE FROM {LEDGER} entry WHERE {is_named} AND NOT commits && {commits} AND NOT has_restored_rows \
             AND table_oid <> ALL ('pg_class'::regclass::oid || ARRAY[{staged_table_oids}]::oid[])"
        )
    }

    /// Records the updates that reverse a replacement, and the deletes that reverse a move. The log does not tell them from others.
    /// With `has_unpaired_moves`, any delete may be one.
    pub(super) fn record_replaced_rows(&self, target: &Target, has_unpaired_moves: bool) -> String {
        // Two rows that exchanged their partitions and keys look like two replacements.
        let marker = format_nullable(&has_unpaired_moves.then(|| Absence::Moved.format_tid()));
        format!(
            "INSERT INTO {LEDGER} (entry_type, commits, table_oid, positions) SELECT 'replaced rows', {}, {},
  array_agg(translate({TID}::text, '()', '{{}}')::int8[]) || translate({marker}, '()', '{{}}')::int8[]
FROM {} p WHERE {TID} IS NOT NULL AND CASE WHEN {KEEPS} THEN {} ELSE {has_unpaired_moves} OR EXISTS (SELECT FROM {MOVES} m WHERE m.id = p.{ID}) END
  AND {} HAVING count(*) > 0",
            self.format_commits(),
            target.format_oid(),
            target.plan,
            format_is_replacement(target),
            format_is_reversed(&format!("p.{ID}"))
        )
    }

    pub(super) fn record_reinserted_rows(&self) -> String {
        format!(
            "INSERT INTO {LEDGER} (entry_type, commits, table_oid, positions) SELECT 'reinserted rows', {}, table_oid,
  array_agg(translate(tid::text, '()', '{{}}')::int8[] ORDER BY id) FROM {REINSERTIONS} GROUP BY table_oid",
            self.format_commits()
        )
    }

    /// Also deletes the entries of the undos that are reversed, unless their commits are reversed too.
    pub(super) fn write_entry(&self, set: &StagedSet, merges_columns: bool) -> String {
        let StagedSet {
            staging,
            table_oid,
            only,
            left_out_ids,
            ..
        } = set;
        let (commits, is_named) = (self.format_commits(), self.format_is_named());
        let kind = only.map_or("NULL", format_kind_literal);
        let reversed = format!(
            "SELECT FROM {staging} s WHERE {}",
            format_is_reversed("s.id")
        );
        let has_effect = format!("EXISTS ({reversed})");
        // Either entry shows that the ledger lists the rows which this undo has replaced.
        let marker_type = if merges_columns {
            "'replaced rows'"
        } else {
            "'unmerged'"
        };
        format!(
            "WITH deleted AS (DELETE FROM {LEDGER} stored USING {ENTRIES} entry
  WHERE stored.id = entry.id AND {is_named} AND entry.table_oid = {table_oid} AND NOT entry.commits && {commits}
    AND ({has_effect} OR NOT entry.has_restored_rows AND NOT EXISTS (SELECT FROM {staging})) RETURNING entry.version::text::int8 AS xid, entry.*
), lists AS (INSERT INTO {LEDGER} (entry_type, table_oid, undo_xid, positions)
  SELECT entry_type, table_oid, xid, positions FROM deleted WHERE positions IS NOT NULL)
INSERT INTO {LEDGER} (entry_type, table_oid, undo_xid, reversed_lsns, is_adoptable, change_ids)
SELECT 'reversed undo', table_oid, xid, range,
  is_whole AND commits <@ range AND NOT {merges_columns} AND xid IN (SELECT xid FROM deleted WHERE entry_type = 'unmerged'),
  CASE WHEN is_whole THEN change_ids END
FROM deleted, unnest(commits) range, LATERAL (SELECT entry_type = 'rows' AND change_kind IS NULL) whole (is_whole);
INSERT INTO {LEDGER} (entry_type, commits, table_oid, positions) SELECT {marker_type}, {commits}, {table_oid}, '{{}}' WHERE {has_effect};
INSERT INTO {LEDGER} (entry_type, commits, table_oid, change_kind, has_restored_rows, change_ids)
SELECT 'rows', {commits}, {table_oid}, {kind}, EXISTS ({reversed} AND new_version IS NULL),
  ARRAY(SELECT id FROM {SKIPPED} JOIN {staging} USING (id)) || {left_out_ids} WHERE {has_effect}"
        )
    }
}
