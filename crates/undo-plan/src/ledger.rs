//! The record of earlier undos, which `undo/setup.sql` creates.
//!
//! **Invariant:** an undo writes its entries in its own transaction, and reads the others' under a lock
//! that it holds until it commits. So no change is reversed twice, whatever was killed when.

use crate::options::Options;
use crate::positions::Absence;
use crate::sql::{format_literal, format_nullable, join_list};
use crate::statements::actions::{ID, KEEPS, TID};
use crate::statements::apply::REINSERTIONS;
use crate::statements::constraints::{CONFLICTS, SKIPPED, format_is_reversed};
use crate::statements::counts::{format_kind, format_kind_literal};
use crate::statements::foreign_keys::ORPHAN_REASON;
use crate::statements::stage::{MOVES, format_is_replacement};
use crate::steps::{InsertedRows, OtherCommits, Step};
use crate::target::Target;
use outcomes::RowChangeKind;
use serde::Deserialize;
use std::collections::BTreeSet;
use std::collections::HashSet;
use std::ops::Range;
use types::Lsn;
use types::changes::{Commit, Position};

pub const LEDGER: &str = "information_schema.bunting_undo";
/// A subquery for the entries of every release, with the columns of `LEDGER` and their `xmin` as `version`.
/// `full_xids` contains the full ID of the undo that an entry describes, and no other if the ledger has recorded it.
pub const ENTRIES: &str = include_str!("ledger_entries.sql");
/// The last statement of an undo while controllers of format version 2 may read the ledger.
pub const PACK_ENTRIES: &str = include_str!("packed_entries.sql");
/// The reason of a conflict.
pub const MAY_BE_RESTORED: &str =
    "'an earlier undo of some of these commits may have restored the row'";
/// Its `table_oid` is the old OID.
const RECREATED_OBJECT: &str = "'recreated object'";

/// Returns a `FROM` and a `WHERE` clause for the entries of recreated objects.
pub fn select_recreated_objects() -> String {
    format!("FROM {ENTRIES} entry WHERE entry_type = {RECREATED_OBJECT}")
}

/// The same for the objects of one `catalog`, such as `pg_class`.
///
/// An OID is unique only within its catalog: `pg_upgrade` keeps those of relations and types, and gives the same ones
/// to other objects. An entry's catalog is that of its new OID, unless that object is dropped again. Each object but
/// a schema depends on something. Once the OIDs have wrapped around, an old OID may belong to another object.
pub fn select_recreated_objects_of(catalog: &str) -> String {
    format!(
        "{}
  AND NOT EXISTS (SELECT FROM pg_catalog.{catalog} WHERE oid = entry.table_oid)
  AND (EXISTS (SELECT FROM pg_catalog.{catalog} WHERE oid = entry.new_oid)
    OR NOT EXISTS (SELECT FROM pg_catalog.pg_namespace WHERE oid = entry.new_oid)
      AND NOT EXISTS (SELECT FROM pg_catalog.pg_depend WHERE objid = entry.new_oid))",
        select_recreated_objects()
    )
}

#[derive(Default)]
pub struct Ledger {
    /// The log positions of the steps.
    pub commits: Vec<Range<Lsn>>,
    /// A step contains commits that are not named.
    pub has_other_commits: bool,
    /// Identifies the named commits and the columns, if `commits` does not.
    pub subset_id: Option<u64>,
    /// The same by the names of the request's column filter.
    filter_id: Option<u64>,
    /// The entries of the undos that are among the named commits.
    pub named_entry_ids: Vec<String>,
    /// The tables that the request selects, or `None` for all.
    pub selected_oids: Option<HashSet<u32>>,
    /// The result of `list_reversed_keys` when the schema changes were planned.
    pub reversed_keys: HashSet<String>,
}

/// A row of `Ledger::select_unmerged_entries`.
#[derive(Deserialize)]
pub struct UnmergedEntry {
    table_oid: u32,
    change_kind: Option<RowChangeKind>,
    change_ids: HashSet<u64>,
}

impl UnmergedEntry {
    pub fn has_reversed_change(&self, table_oid: u32, id: u64, kind: RowChangeKind) -> bool {
        self.table_oid == table_oid
            && self.change_kind.is_none_or(|it| it == kind)
            && !self.change_ids.contains(&id)
    }
}

/// One range of the commits that an undo has reversed.
#[derive(Clone, Deserialize)]
pub struct EarlierUndo {
    /// May be that of a subtransaction.
    pub xid: u32,
    first_full_xid: u64,
    end_full_xid: Option<u64>,
    start_lsn: u64,
    end_lsn: u64,
    /// `None` if this entry does not tell which rows the undo has replaced.
    pub replaced_positions: Option<HashSet<Position>>,
    pub reinserted_positions: Vec<Position>,
}

impl EarlierUndo {
    pub fn is_commit(&self, commit: &Commit) -> bool {
        (self.first_full_xid..self.end_full_xid.unwrap_or(u64::MAX)).contains(&commit.full_xid)
            && self.end_lsn <= commit.before.0
            && (commit.full_xid as u32 == self.xid || commit.subtransactions.contains(&self.xid))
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

/// Returns the `subset_id` of the named commits of `steps` and the encoded `columns`.
fn compute_subset_id(steps: &[Step], has_other_commits: bool, columns: &[u8]) -> u64 {
    let mut hasher = blake3::Hasher::new();
    for commit in steps
        .iter()
        .flat_map(|it| &it.commits)
        .filter(|_| has_other_commits)
    {
        hasher.update(&commit.after.0.to_le_bytes());
    }
    u64::from_le_bytes(hasher.update(columns).finalize().as_bytes().as_chunks().0[0])
}

fn encode_columns(columns: &BTreeSet<(u32, i16)>) -> Vec<u8> {
    let numbers = columns
        .iter()
        .map(|(oid, number)| u64::from(*oid) << 16 | *number as u64);
    numbers.flat_map(u64::to_le_bytes).collect()
}

/// Releases without the entry `column filter` joined an insert with its updates, so their steps and change IDs differ if
/// `steps` have such a pair. Then returns a query that tells whether one has reversed these commits with `masked_columns`.
pub fn select_joining_undo(
    steps: &[Step],
    masked_columns: &BTreeSet<(u32, i16)>,
) -> Option<String> {
    let mut rows = InsertedRows::default();
    if !steps.iter().any(|it| rows.add_commits(&it.commits)) {
        return None;
    }
    let columns = encode_columns(masked_columns);
    let subsets = [false, true].map(|has_other_commits| {
        let id = compute_subset_id(steps, has_other_commits, &columns);
        format!("('-{id}.5'::numeric, '{}'::int8)", id.cast_signed())
    });
    Some(format!(
        "WITH entries AS (SELECT * FROM {ENTRIES} entry WHERE commits @> {}::numeric AND upper(commits) = {})
SELECT EXISTS (SELECT FROM entries, (VALUES {}) subsets (point, subset_id)
  WHERE entry_type = 'rows' AND change_kind = {} AND commits @> point
    AND NOT EXISTS (SELECT FROM entries WHERE entry_type = 'column filter' AND change_ids[1] = subset_id))",
        steps.first()?.before.0,
        steps.last()?.after.0,
        join_list(subsets),
        format_kind_literal(RowChangeKind::Update)
    ))
}

impl Ledger {
    /// `masked_columns` are table OIDs and column numbers.
    pub fn new(steps: &[Step], masked_columns: &BTreeSet<(u32, i16)>) -> Self {
        let has_other_commits = steps
            .iter()
            .any(|it| it.other_commits != OtherCommits::None);
        let columns = encode_columns(masked_columns);
        Self {
            commits: steps.iter().map(|step| step.before..step.after).collect(),
            has_other_commits,
            subset_id: (has_other_commits || !columns.is_empty())
                .then(|| compute_subset_id(steps, has_other_commits, &columns)),
            ..Self::default()
        }
    }

    /// The masked columns change with each new table or column, so an entry maps the names of a column filter to the
    /// `subset_id` of its first undo. Returns a query for that entry's `change_ids`.
    pub fn set_filter_names(&mut self, steps: &[Step], options: &Options) -> String {
        let lists = [&options.columns, &options.ignored_columns];
        let names = lists.map(|names| {
            Vec::from_iter(BTreeSet::from_iter(names.iter().map(|it| it.trim()))).join("\0")
        });
        self.filter_id = Some(compute_subset_id(
            steps,
            self.has_other_commits,
            names.join("\0\0").as_bytes(),
        ));
        format!(
            "SELECT change_ids FROM {ENTRIES} entry WHERE entry_type = 'column filter' AND commits = {}",
            self.format_subset(self.filter_id)
        )
    }

    /// Writes the entry of `set_filter_names`, unless it exists.
    pub fn record_filter_names(&self) -> Option<String> {
        let commits = self.format_subset(Some(self.filter_id?));
        Some(format!(
            "INSERT INTO {LEDGER} (entry_type, commits, change_ids) SELECT 'column filter', {commits}, '{{{}}}'
WHERE NOT EXISTS (SELECT FROM {LEDGER} WHERE entry_type = 'column filter' AND commits = {commits})",
            join_list(self.subset_id.map(u64::cast_signed))
        ))
    }

    /// Whether `undo` has reversed named commits, so that the rows which it has exchanged are those from before them.
    pub fn restores_replaced_rows(&self, undo: &EarlierUndo) -> bool {
        self.commits
            .iter()
            .any(|it| it.contains(&Lsn(undo.start_lsn)))
    }

    pub fn format_commits(&self) -> String {
        self.format_subset(self.subset_id)
    }

    fn format_subset(&self, subset_id: Option<u64>) -> String {
        let ranges = self
            .commits
            .iter()
            .map(|range| format!("[{},{})", range.start.0, range.end.0));
        // No log position is negative, so only an undo of the same subset has this range too.
        let subset = subset_id.map(|id| format!("[-{id}.9,-{id}.1)"));
        format!("'{{{}}}'::nummultirange", join_list(ranges.chain(subset)))
    }

    pub fn format_is_named(&self) -> String {
        let ids = join_list(self.named_entry_ids.iter().map(|id| format_literal(id)));
        // The entry of a recreated object has no commits, and outlasts the reversal of its undo.
        format!("(entry.id = ANY (ARRAY[{ids}]::uuid[]) AND NOT isempty(entry.commits))")
    }

    /// The condition that an undo of the same commits has reversed the change `s` of `staging`.
    pub fn format_was_reversed(&self, staging: &str, table_oid: &str) -> String {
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

    /// Returns a `FROM` and a `WHERE` clause for the entries of the undos of the same commits that have joined no change
    /// across another commit's write. Only those list every such change of their `change_kind` that they have left.
    pub fn select_unmerged_entries(&self) -> String {
        self.select_row_entries(false)
    }

    /// The same for the other undos of these commits, with `merges_columns`.
    pub fn select_row_entries(&self, merges_columns: bool) -> String {
        format!(
            "FROM {ENTRIES} entry WHERE commits = {} AND entry_type = 'rows'
  AND {merges_columns} <> EXISTS (SELECT FROM {ENTRIES} marker WHERE marker.entry_type = 'unmerged'
    AND (marker.table_oid, marker.commits) = (entry.table_oid, entry.commits) AND marker.version = entry.version)",
            self.format_commits()
        )
    }

    /// Keeps the children `orphan_ids` a conflict in a repetition, which finds a row with their parent's key.
    /// Both parameters are queries.
    pub fn record_orphans(&self, orphan_ids: &str, staged_ids: &str) -> String {
        let commits = self.format_commits();
        format!(
            "INSERT INTO {CONFLICTS} SELECT change_id, {ORPHAN_REASON} FROM {ENTRIES} entry, unnest(change_ids) change_id
WHERE entry_type = 'orphans' AND commits = {commits} AND change_id IN ({staged_ids});
INSERT INTO {LEDGER} (entry_type, commits, change_ids) SELECT 'orphans', {commits}, ARRAY({orphan_ids}) WHERE EXISTS ({orphan_ids})"
        )
    }

    /// Returns a query for the `xid` of each undo that has restored rows of the table, and has some of these commits or
    /// another column filter. One that is among the named commits is exempt.
    pub fn select_overlapping_undos(&self, table_oid: u32) -> String {
        let (commits, is_named) = (self.format_commits(), self.format_is_named());
        format!(
            "SELECT DISTINCT version::text::int8 FROM {ENTRIES} entry
WHERE table_oid = {table_oid} AND commits && {commits} AND commits <> {commits} AND NOT {is_named}
  AND (has_restored_rows OR entry_type = 'replaced rows' AND positions <> '{{}}')"
        )
    }

    /// Without a key, nothing else tells whether an undo of overlapping commits has restored a row.
    /// One that is among the named commits is exempt, unless `selects_kind` keeps its inserts.
    pub fn check_overlap(&self, staging: &str, table_oid: &str, selects_kind: bool) -> String {
        let (commits, is_named) = (self.format_commits(), self.format_is_named());
        format!(
            "INSERT INTO {CONFLICTS} SELECT id, {MAY_BE_RESTORED}
FROM {staging} WHERE new_version IS NULL AND EXISTS (
  SELECT FROM {LEDGER} entry WHERE table_oid = {table_oid} AND has_restored_rows
    AND commits && {commits} AND commits <> {commits} AND ({selects_kind} OR NOT {is_named}))"
        )
    }

    /// Deletes the entries of the reversed undos for tables in which those changed no remaining value,
    /// as when they only filled a column that is now dropped again.
    pub fn delete_other_entries(&self, staged_table_oids: &str) -> String {
        let (commits, is_named) = (self.format_commits(), self.format_is_named());
        format!(
            "DELETE FROM {LEDGER} entry WHERE {is_named} AND NOT commits && {commits} AND NOT has_restored_rows \
             AND table_oid <> ALL ('pg_class'::regclass::oid || ARRAY[{staged_table_oids}]::oid[])"
        )
    }

    /// Records the updates that reverse a replacement, and the deletes that reverse a move. The log does not tell them from others.
    /// With `has_unpaired_moves`, any delete may be one.
    pub fn record_replaced_rows(&self, target: &Target, has_unpaired_moves: bool) -> String {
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

    pub fn record_reinserted_rows(&self) -> String {
        format!(
            "INSERT INTO {LEDGER} (entry_type, commits, table_oid, positions) SELECT 'reinserted rows', {}, table_oid,
  array_agg(translate(tid::text, '()', '{{}}')::int8[] ORDER BY id) FROM {REINSERTIONS} GROUP BY table_oid",
            self.format_commits()
        )
    }

    /// Also deletes the entries of the undos that are reversed, unless their commits are reversed too.
    pub fn write_entry(&self, set: &StagedSet, merges_columns: bool) -> String {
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
), lists AS (INSERT INTO {LEDGER} (entry_type, table_oid, undo_xid, undo_full_xids, positions)
  SELECT entry_type, table_oid, xid, full_xids, positions FROM deleted WHERE positions IS NOT NULL)
INSERT INTO {LEDGER} (entry_type, table_oid, undo_xid, undo_full_xids, reversed_lsns, is_adoptable, change_ids)
SELECT 'reversed undo', table_oid, xid, full_xids, range,
  is_whole AND commits <@ range AND NOT {merges_columns} AND xid IN (SELECT xid FROM deleted WHERE entry_type = 'unmerged'),
  CASE WHEN is_whole THEN change_ids END
FROM deleted, unnest(commits) range, LATERAL (SELECT entry_type = 'rows' AND change_kind IS NULL) whole (is_whole) WHERE lower(range) >= 0;
INSERT INTO {LEDGER} (entry_type, commits, table_oid, positions) SELECT {marker_type}, {commits}, {table_oid}, '{{}}' WHERE {has_effect};
INSERT INTO {LEDGER} (entry_type, commits, table_oid, change_kind, has_restored_rows, change_ids)
SELECT 'rows', {commits}, {table_oid}, {kind}, EXISTS ({reversed} AND new_version IS NULL),
  ARRAY(SELECT id FROM {SKIPPED} JOIN {staging} USING (id)) || {left_out_ids} WHERE {has_effect}"
        )
    }
}

/// Each of `rows` has an old OID and the expression for the new one.
pub fn format_object_entries(rows: Vec<String>) -> Option<String> {
    // An object can be recreated twice, and the rows that an undo has restored in a table are then in its successor.
    (!rows.is_empty()).then(|| {
        format!(
            "WITH objects AS (SELECT * FROM (VALUES {}) objects (old_oid, new_oid) WHERE new_oid IS NOT NULL), earlier AS (
  DELETE FROM {LEDGER} stored USING {ENTRIES} entry, objects
  WHERE stored.id = entry.id AND entry.new_oid = old_oid RETURNING entry.table_oid, objects.new_oid
), copied AS (INSERT INTO {LEDGER} (entry_type, commits, table_oid, has_restored_rows, change_kind, change_ids, positions)
  SELECT entry_type, commits, objects.new_oid, has_restored_rows, change_kind, change_ids, positions
  FROM {ENTRIES} entry JOIN objects ON table_oid = old_oid WHERE NOT isempty(commits))
INSERT INTO {LEDGER} (entry_type, table_oid, new_oid) SELECT {RECREATED_OBJECT}, table_oid, new_oid
FROM (TABLE earlier UNION SELECT old_oid::oid, new_oid FROM objects) entries",
            join_list(rows)
        )
    })
}

/// The staged changes of a table, or those of the large objects.
pub struct StagedSet<'a> {
    pub reported_name: &'a str,
    pub table_oid: String,
    pub staging: &'a str,
    /// The changes that have an action.
    pub planned_changes: String,
    /// The expression that identifies a change to the user.
    pub key: String,
    /// Its ledger entry covers the changes of this kind, except those in the SQL array `left_out_ids`.
    pub only: Option<RowChangeKind>,
    pub left_out_ids: String,
    /// The request does not select the change `s` if one of these holds.
    pub left_out_conditions: Vec<String>,
}
