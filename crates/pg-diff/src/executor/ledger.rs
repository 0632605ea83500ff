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
use crate::sql::{format_literal, format_nullable, join_list, join_with};
use crate::undo::definitions::{SchemaReversal, report_conflict};
use crate::undo::lineage::Absence;
use crate::{Result, Session};
use api::RowChangeKind;
use serde::Deserialize;
use std::collections::{BTreeSet, HashSet};
use std::ops::Range;
use types::Lsn;
use types::changes::{Commit, Position};

pub(crate) const LEDGER: &str = "information_schema.bunting_undo";
/// The `skipped_ids` of an entry for `pg_class` whose undo has also recorded its recreated columns.
pub(super) const HAS_COLUMN_ENTRIES: &str = "'{1}'";
/// Replaces the entry of an undo that was itself reversed. `skipped_ids` are the fields of an `EarlierUndo`,
/// then 1 if that undo had one range of commits and no `--only` and neither undo merged columns, and then the IDs that it skipped.
const REVERSED_UNDO_KIND: &str = "'reversed undo'";
/// Marks an undo without `--merge-columns`, so that no later commit had written a row that it reversed.
const UNMERGED_KIND: &str = "'unmerged'";
/// `skipped_ids` are the block and item of each version that an undo updated to another row with its key, or
/// deleted to move its row to another partition.
const REPLACED_ROWS_KIND: &str = "'replaced rows'";
/// `skipped_ids` are the block and item of each version that an undo deleted to insert its row again, in the order of those inserts.
const REINSERTED_ROWS_KIND: &str = "'reinserted rows'";
/// Precedes those three kinds once their undo is reversed. The first pair of `skipped_ids` is then its transaction ID and 0.
const FORMER_PREFIX: &str = "'former '";
/// In the `kind` of an entry for `pg_class`, precedes the `change_keys` that an undo has reversed.
const SCHEMA_CHANGES_PREFIX: &str = "'schema changes '";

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
        "WITH entries AS (SELECT xmin::text::int8 AS xid, * FROM {LEDGER} WHERE table_oid = $1)
SELECT xid, start_lsn, end_lsn,
  CASE kind WHEN {REPLACED_ROWS_KIND} THEN positions WHEN {UNMERGED_KIND} THEN '{{}}' END AS replaced_positions,
  CASE kind WHEN {REINSERTED_ROWS_KIND} THEN positions ELSE '{{}}' END AS reinserted_positions
FROM (SELECT xid, lower(range), upper(range), kind, skipped_ids FROM entries, unnest(commits) range
  UNION SELECT undo.skipped_ids[1], undo.skipped_ids[2], undo.skipped_ids[3], substr(list.kind, length({FORMER_PREFIX}) + 1), list.skipped_ids[2:]
  FROM entries undo LEFT JOIN entries list ON list.kind ^@ {FORMER_PREFIX} AND list.skipped_ids[1][1] = undo.skipped_ids[1]
  WHERE undo.kind = {REVERSED_UNDO_KIND}) undos (xid, start_lsn, end_lsn, kind, positions)"
    );
    session.query_records(&query, &[&table_oid]).await
}

/// Returns the tables in which an undo that starts with the commits `lsns` has reversed all their updates.
pub(super) async fn list_reversed_tables(session: &Session, lsns: Range<Lsn>) -> Result<Vec<u32>> {
    let (start, end) = (lsns.start.0, lsns.end.0);
    let query = format!(
        "SELECT table_oid FROM {LEDGER} WHERE lower(commits) = {start} AND commits @> numrange({start}, {end})
  AND skipped_ids = '{{}}' AND (kind IS NULL OR kind = {})",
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
            "EXISTS (SELECT FROM {LEDGER} entry WHERE {is_entry}) AND s.id IN (SELECT change_id FROM (
  SELECT entry.id, s.id FROM {LEDGER} entry, {staging} s WHERE {is_entry} AND (entry.kind IS NULL OR entry.kind = {kind})
  EXCEPT SELECT entry.id, unnest(skipped_ids) FROM {LEDGER} entry WHERE {is_entry}) reversed (entry_id, change_id))"
        )
    }

    /// Returns the `change_keys` of the schema changes that undos of the same commits have reversed.
    pub async fn list_reversed_keys(&self, session: &Session) -> Result<HashSet<String>> {
        let query = format!(
            "SELECT string_to_table(substr(kind, length({SCHEMA_CHANGES_PREFIX}) + 1), ' ') FROM {LEDGER} \
             WHERE commits = {} AND kind ^@ {SCHEMA_CHANGES_PREFIX}",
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
            "SELECT EXISTS (SELECT FROM {LEDGER} WHERE commits = {} AND table_oid = $1 AND kind IS NULL AND skipped_ids = '{{}}')",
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
        let keys = join_with(" ", keys);
        // An earlier release writes and reads only the entry with this digest.
        let (commits, is_named) = (self.format_commits(), self.format_is_named());
        let digest = format!("md5({})", format_literal(&descriptions.join(";")));
        let fields = format!("{commits}, 'pg_class'::regclass::oid, {digest}");
        let query =
            format!("SELECT true FROM {LEDGER} WHERE (commits, table_oid, kind) = ({fields})");
        let is_new = transaction
            .session
            .query_values::<bool>(&query, &[])
            .await?
            .is_empty();
        if is_new {
            let statements = format!(
                "DELETE FROM {LEDGER} entry WHERE {is_named} AND table_oid = 'pg_class'::regclass AND NOT commits && {commits};
INSERT INTO {LEDGER} VALUES (gen_random_uuid(), {fields}, false, {HAS_COLUMN_ENTRIES}),
  (gen_random_uuid(), {commits}, 'pg_class'::regclass, {SCHEMA_CHANGES_PREFIX} || '{keys}', false, {HAS_COLUMN_ENTRIES})"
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
            "FROM {LEDGER} entry WHERE entry.kind = {REVERSED_UNDO_KIND} AND entry.table_oid = {table_oid} \
             AND entry.skipped_ids[2:4] = '{{{},{},1}}'",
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
  AND t.xmin IN (SELECT entry.xmin {entries}) AND {is_mergeable}
  AND NOT EXISTS (SELECT FROM (SELECT entry.xmin, unnest(entry.skipped_ids[5:]) {entries}) skipped (version, id)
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
        let fields = format!("{}, 0, 'orphans'", self.format_commits());
        format!(
            "INSERT INTO {CONFLICTS} SELECT change_id, {ORPHAN_REASON}
FROM {LEDGER}, unnest(skipped_ids) change_id WHERE (commits, table_oid, kind) = ({fields}) AND change_id IN ({staged_ids});
INSERT INTO {LEDGER} SELECT gen_random_uuid(), {fields}, false, ARRAY({orphan_ids}) WHERE EXISTS ({orphan_ids})"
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
            "INSERT INTO {LEDGER} SELECT gen_random_uuid(), {}, {}, {REPLACED_ROWS_KIND}, false,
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
            "INSERT INTO {LEDGER} SELECT gen_random_uuid(), {}, table_oid, {REINSERTED_ROWS_KIND}, false,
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
        let marker_kind = if merges_columns {
            REPLACED_ROWS_KIND
        } else {
            UNMERGED_KIND
        };
        format!(
            "WITH deleted AS (DELETE FROM {LEDGER} entry WHERE {is_named} AND table_oid = {table_oid} AND NOT commits && {commits}
  AND ({has_effect} OR NOT has_restored_rows AND NOT EXISTS (SELECT FROM {staging})) RETURNING xmin::text::int8 AS xid, *
), lists AS (INSERT INTO {LEDGER} SELECT gen_random_uuid(), '{{}}', table_oid, {FORMER_PREFIX} || kind, false, ARRAY[[xid, 0]] || skipped_ids
  FROM deleted WHERE kind IN ({UNMERGED_KIND}, {REPLACED_ROWS_KIND}, {REINSERTED_ROWS_KIND}))
INSERT INTO {LEDGER} SELECT gen_random_uuid(), '{{}}', table_oid, {REVERSED_UNDO_KIND}, false, ARRAY[xid, lower(range), upper(range),
  (kind IS NULL AND commits <@ range
    AND NOT {merges_columns} AND xid IN (SELECT xid FROM deleted WHERE kind = {UNMERGED_KIND}))::int]
  || CASE WHEN kind IS NULL THEN skipped_ids END
FROM deleted, unnest(commits) range;
INSERT INTO {LEDGER} SELECT gen_random_uuid(), {commits}, {table_oid}, {marker_kind}, false, '{{}}' WHERE {has_effect};
INSERT INTO {LEDGER} SELECT gen_random_uuid(), {commits}, {table_oid}, {kind},
  EXISTS ({reversed} AND new_version IS NULL),
  ARRAY(SELECT id FROM {SKIPPED} JOIN {staging} USING (id)) || {left_out_ids} WHERE {has_effect}"
        )
    }
}
