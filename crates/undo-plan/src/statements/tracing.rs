//! The statements over the columns of a staging table that follow a row through later commits.

use crate::changes::REFILL_BIT;
use crate::positions::Absence;
use crate::sql::continue_list;
use crate::statements::actions::format_is_same_row;
use crate::statements::stage::MOVES;
use crate::statements::wide_tables::format_assignments;
use crate::target::Target;
use std::collections::BTreeSet;

pub const TRACED_COLUMNS: &str =
    "traced_tid tid, is_written bool, successor_id int8, traced_version xid";
pub const IS_FOLLOWED: &str = "s.new_version IS NOT NULL AND s.successor_id IS NULL";

/// A refill continues with its row's current version, whatever was written since. Any other change does
/// so only if the row was merely copied. A row that was deleted needs no refill.
pub fn replace_versions(target: &Target, versions: &str) -> String {
    let (staging, deleted) = (&target.staging, Absence::Deleted.format_tid());
    let is_refill = format!("s.id & {REFILL_BIT} <> 0");
    let has_same_key = target
        .format_key_match(|column| {
            [
                format!("(v.key).{}", column.new.name),
                column.new.format_value("s"),
            ]
        })
        .unwrap_or("false".to_owned());
    let key = target.list_identifying_columns().into_iter();
    let key = BTreeSet::from_iter(key.map(|it| it.definition.number));
    let assignments = continue_list(format_assignments(target, |column, value| {
        let (is_kept, current) = (column.format_is_kept("s"), &column.new.name);
        let staged = value.format_value("s");
        key.contains(&column.definition.number).then(|| {
            format!("CASE WHEN {is_refill} AND {is_kept} THEN (v.key).{current} ELSE {staged} END")
        })
    }));
    // No version has the `xmin` 0.
    let written_version = if target.may_repeat_xids {
        "'0'"
    } else {
        "s.new_version"
    };
    format!(
        "UPDATE {staging} s SET traced_tid = v.tid, new_tid = v.tid, traced_version = CASE WHEN {has_same_key} THEN v.version END,
  new_version = CASE WHEN {is_refill} OR NOT v.is_written THEN coalesce(v.version, '0') ELSE {written_version} END{assignments}
FROM {versions} v WHERE v.id = s.id AND {IS_FOLLOWED};
DELETE FROM {staging} s WHERE {is_refill} AND traced_tid = '{deleted}'"
    )
}

pub fn select_untraceable(staging: &str, condition: &str) -> String {
    format!(
        "SELECT FROM {staging} s WHERE {condition} AND {}",
        format_is_untraceable()
    )
}

/// The condition that `t` is the version to which the change `s` was followed.
pub fn format_is_traced_row() -> String {
    let first_absence = Absence::Untraceable.format_tid();
    format!("t.ctid = s.traced_tid AND s.traced_tid < '{first_absence}'")
}

pub fn format_is_untraceable() -> String {
    let [first, end] = [Absence::Untraceable, Absence::Deleted].map(Absence::format_tid);
    format!("s.traced_tid >= '{first}' AND s.traced_tid < '{end}'")
}

/// An inserted row that was deleted since needs no reversal. One whose key another row has may have been reloaded, and stays
/// a conflict.
pub fn delete_vanished_inserts(target: &Target) -> Option<String> {
    target.has_inserts().then(|| {
        format!(
            "DELETE FROM {} s WHERE traced_tid = '{}' AND {}",
            target.staging,
            Absence::Deleted.format_tid(),
            format_is_missing_insert(target)
        )
    })
}

/// The condition that the change `s` is an insert whose row the table lacks. A row that moved, also back to its
/// partition, is a delete and an insert with one ID.
pub fn format_is_missing_insert(target: &Target) -> String {
    format!(
        "old_version IS NULL AND NOT EXISTS (SELECT FROM {MOVES} m WHERE m.id = s.id)
         AND NOT EXISTS (SELECT FROM {} half WHERE half.id = s.id AND half.old_version IS NOT NULL)
         AND NOT EXISTS (SELECT FROM ONLY {} t WHERE {} OFFSET 0)",
        target.staging,
        target.table.name,
        format_is_same_row(target)
    )
}
