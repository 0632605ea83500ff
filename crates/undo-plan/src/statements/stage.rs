//! The statements that reduce staged changes to one net change per row.

use crate::changes::{REFILL_BIT, STEP_SHIFT};
use crate::ledger::Ledger;
use crate::options::Options;
use crate::sql::{continue_list, join_conditions, join_list};
use crate::statements::actions::{ID, select_locked_row};
use crate::statements::wide_tables::format_assignments;
use crate::target::{Target, TargetColumn};

/// `(id, step_index)`: each update that stands for a delete and an insert, and the step of the insert.
pub const REPLACEMENTS: &str = "pg_temp.undo_replacements";
/// The IDs of the rows that moved to another partition.
pub const MOVES: &str = "pg_temp.undo_moves";
/// The IDs that `join_steps` has replaced.
pub const LINKS: &str = "pg_temp.undo_links";
/// The IDs of the deletes that continue another change, and that an earlier undo has reversed.
pub const REVERSED_DELETES: &str = "pg_temp.undo_reversed_deletes";
/// The IDs of the updates that change no value, and precede another change of their row. A merge gives such an ID to
/// both, so the ledger must not count it as reversed.
pub const EMPTY_UPDATES: &str = "pg_temp.undo_empty_updates";

/// The condition that the planned action `p` reverses a replacement.
pub(crate) fn format_is_replacement(target: &Target) -> String {
    if !target.has_replacements() {
        return "false".to_owned();
    }
    format!("EXISTS (SELECT FROM {REPLACEMENTS} replacement WHERE replacement.id = p.{ID})")
}

/// A row that returns to another partition keeps the values of the columns that were added since.
pub fn copy_added_values(targets: &[Target]) -> Vec<String> {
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
pub fn join_steps(
    target: &Target,
    step_index: u64,
    passes_writes: bool,
    options: &Options,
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
    if target.may_repeat_xids {
        is_joined = "e.is_written IS NOT TRUE".to_owned();
    }
    if passes_writes {
        is_joined = format!("e.id & {REFILL_BIT} <> 0");
        if let Some(has_same_key) = key_match.filter(|_| options.merges_columns) {
            let is_mergeable =
                target.format_is_mergeable("e", |column| column.old.format_value("l"));
            is_joined += &format!(
                " OR {has_same_key} AND {is_mergeable} AND NOT EXISTS (SELECT FROM {REVERSED_DELETES} r WHERE r.id = l.id)"
            );
        }
    }
    let mut steps = target.history.iter().flat_map(|it| &it.steps);
    // The insert of a move must get its row's later updates, unless masked columns make that move a refusal.
    if options.separates_inserts() && (target.has_masked_columns() || !steps.any(|it| it.has_moves))
    {
        is_joined =
            format!("({is_joined}) AND (e.old_version IS NOT NULL OR l.new_version IS NULL)");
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

/// Makes each update that an earlier undo has reversed, and that continues another change, one that changes no value.
/// Joined with it, that change expects the values which the earlier undo has left. Also fills `REVERSED_DELETES`.
/// `target` must be traced.
pub fn cancel_reversed_updates(target: &Target, ledger: &Ledger) -> String {
    let (staging, table_oid) = (&target.staging, target.format_oid());
    let assignments = target
        .columns
        .iter()
        .map(|it| format!("{} = {}", it.new, it.old.format_value("s")));
    format!(
        "WITH entries AS (SELECT id, change_kind, change_ids {} AND table_oid = {table_oid}), reversed (entry_id, change_id) AS (
  SELECT entry.id, s.id FROM entries entry, {staging} s WHERE s.id IN (SELECT successor_id FROM {staging}) AND old_version IS NOT NULL
    AND (change_kind IS NULL OR change_kind = CASE WHEN new_version IS NULL THEN 'delete' ELSE 'update' END)
  EXCEPT SELECT id, unnest(change_ids) FROM entries
), deletes AS (INSERT INTO {REVERSED_DELETES} SELECT id FROM {staging} WHERE new_version IS NULL AND id IN (SELECT change_id FROM reversed)
  ON CONFLICT DO NOTHING)
UPDATE {staging} s SET {} WHERE num_nulls(old_version, new_version) = 0 AND s.id IN (SELECT change_id FROM reversed)",
        ledger.select_unmerged_entries(),
        join_list(assignments)
    )
}

/// Makes one update of a delete and a later insert of the same key, or of equal rows without a key.
pub fn pair_deletes_with_inserts(target: &Target) -> String {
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

pub fn delete_empty_changes(target: &Target) -> String {
    let is_kept = join_conditions(
        target
            .columns
            .iter()
            .map(|column| column.format_is_kept("s")),
    );
    let staging = &target.staging;
    let delete = format!(
        "DELETE FROM {staging} s WHERE CASE num_nulls(old_version, new_version) WHEN 2 THEN true WHEN 0 THEN {is_kept} END"
    );
    match format_precedes(target, "s") {
        Some(precedes) => format!(
            "WITH deleted AS ({delete} RETURNING *)
INSERT INTO {EMPTY_UPDATES} SELECT id FROM deleted s WHERE EXISTS (SELECT FROM {staging} l WHERE {precedes})"
        ),
        None => delete,
    }
}

/// The condition that a merge may join `change` with the later change `l`. Returns `None` if `target` has no such pair.
pub fn format_precedes(target: &Target, change: &str) -> Option<String> {
    let has_same_key = target
        .format_key_match(|column| {
            [
                column.old.format_value("l"),
                column.new.format_value(change),
            ]
        })
        .filter(|_| target.may_change_rows_twice())?;
    Some(format!(
        "l.id > {change}.id AND {change}.new_version IS NOT NULL AND l.old_version IS NOT NULL AND {has_same_key}"
    ))
}

/// Returns an SQL array of the IDs in `EMPTY_UPDATES`, and of such updates that were not staged.
/// `target.may_change_rows_twice` must hold.
pub fn format_preceding_ids(target: &Target) -> String {
    let steps = target.iter_interleaved_steps();
    let ids = join_list(steps.flat_map(|(_, it)| &it.empty_ids));
    format!("'{{{ids}}}'::int8[] || ARRAY(TABLE {EMPTY_UPDATES})")
}

/// With `--only delete`, an entry covers each ID that it does not list, and a merge gives the ID of an update to the delete
/// that follows it. Adds those updates to `EMPTY_UPDATES`, since the undo leaves them out.
pub fn record_updates_before_deletes(target: &Target) -> Option<String> {
    let (staging, precedes) = (&target.staging, format_precedes(target, "s")?);
    Some(format!(
        "INSERT INTO {EMPTY_UPDATES} SELECT id FROM {staging} s WHERE old_version IS NOT NULL
  AND EXISTS (SELECT FROM {staging} l WHERE {precedes})"
    ))
}

/// Gives each update the same old and new value in the masked columns, so that its reversal leaves them alone.
pub fn mask_updates(target: &Target) -> String {
    let assignments = format_assignments(target, |column, _| {
        column.is_masked.then(|| column.new.format_value("s"))
    });
    format!(
        "UPDATE {} s SET {} WHERE num_nulls(old_version, new_version) = 0",
        target.staging,
        join_list(assignments)
    )
}
