//! Locks the current version of each changed row, and decides what the row becomes.
//!
//! A plan table has one row per change that `direct_updates.rs` has not reversed,
//! with the table's own columns and these:
//!
//! | Column | Meaning |
//! |---|---|
//! | `"undo id"` | The change |
//! | `"undo conflict"` | Why the row is not as the change left it. If set, the row has no action |
//! | `"undo tid"` | The locked version to update or delete, or NULL for an insert |
//! | `"undo keeps"` | False for a delete. If true, the other columns are the resulting row |
//!
//! **Invariant:** a row is compared with the change only while this transaction holds its lock.

use crate::changes::REFILL_BIT;
use crate::sql::{continue_list, join_conditions, join_with};
use crate::statements::stage::{MOVES, REPLACEMENTS};
use crate::target::{Target, TargetColumn};

pub const ID: &str = "\"undo id\"";
pub const TID: &str = "\"undo tid\"";
pub const KEEPS: &str = "\"undo keeps\"";
pub const CONFLICT: &str = "\"undo conflict\"";
pub const WRITTEN_AGAIN: &str = "'the row was written again'";

/// The condition that `t` is the row of the change `s`.
pub fn format_is_same_row(target: &Target) -> String {
    let key_match = target
        .format_key_match(|column| [column.format_current_value(), column.new.format_value("s")]);
    key_match.unwrap_or_else(|| {
        let is_equal =
            join_conditions(target.list_identifying_columns().into_iter().map(|column| {
                column.format_is_identical(
                    &column.format_current_value(),
                    &column.new.format_value("s"),
                )
            }));
        format!("t.ctid = s.new_tid AND t.xmin = s.new_version AND {is_equal}")
    })
}

/// The condition that the row `t`, which the change `s` inserted, has no later value in a column that was added since.
fn format_has_initial_values(target: &Target) -> String {
    let added = target
        .columns
        .iter()
        .filter(|it| !it.is_in_every_batch && it.definition.generation_expression.is_none());
    join_conditions(added.map(|column| {
        let definition = &column.definition;
        let (current, initial) = (column.format_current_value(), &definition.initial_value);
        let mut values = vec![column.new.format_value("s")];
        // Without a missing value, `later_columns.rs` has set a literal or left the default.
        if definition.has_missing_value || !initial.contains('(') {
            values.push(format!("({initial})::{}", definition.base_type));
        }
        let matches = values
            .iter()
            .map(|it| column.format_is_identical(it, &current));
        format!(
            "(num_nulls({current}) = 1 OR {})",
            join_with(" OR ", matches)
        )
    }))
}

/// The condition that no later write of the row `t` conflicts with the change `s`.
pub fn format_is_intact(target: &Target, merges_columns: bool) -> String {
    let is_mergeable = target.format_is_mergeable("s", TargetColumn::format_current_value);
    let is_refill = format!("s.id & {REFILL_BIT} <> 0");
    // A comparison has no log, and identifies a row by its key alone.
    let Some(history) = target.history else {
        return format!("t.xmin = s.new_version OR {is_refill} OR {is_mergeable}");
    };
    let mut is_intact = "t.xmin = s.new_version".to_owned();
    if history.is_refilled() {
        is_intact += &format!(" AND (NOT {is_refill} OR {is_mergeable})");
    }
    if merges_columns && target.is_traced {
        is_intact += &format!(" OR (t.xmin = s.traced_version) IS TRUE AND {is_mergeable}");
        if target.has_inserts() {
            is_intact += &format!(
                " AND ({} OR s.old_version IS NOT NULL OR EXISTS (SELECT FROM {MOVES} m WHERE m.id = s.id))",
                format_has_initial_values(target)
            );
        }
        if target.has_replacements() {
            // The insert has set every column, also one in which it equals the row that it replaced.
            let columns = target.columns.iter().filter(|it| it.is_in_every_batch);
            let is_unchanged = join_conditions(columns.map(|it| {
                it.format_is_identical(&it.new.format_value("s"), &it.format_current_value())
            }));
            is_intact += &format!(
                " AND ({is_unchanged} OR NOT EXISTS (SELECT FROM {REPLACEMENTS} r WHERE r.id = s.id))"
            );
        }
    }
    is_intact
}

/// The value that `column` of the row `t` has once the change `s` is reversed. It is not generated.
pub fn format_resulting_value(column: &TargetColumn) -> String {
    let mut is_restored = "s.new_version IS NULL".to_owned();
    if column.is_updated {
        is_restored += &format!(" OR NOT {}", column.format_is_kept("s"));
    }
    format!(
        "\n    CASE WHEN {is_restored} THEN {} WHEN s.old_version IS NOT NULL THEN {} END",
        column.old.format_value("s"),
        column.format_current_value()
    )
}

/// Selects `header`, which must include `KEEPS`, and the resulting columns.
pub fn select_resulting_rows(target: &Target, header: &str, from_clause: &str) -> String {
    let (mut values, mut generated_values) = (Vec::new(), Vec::new());
    for column in &target.columns {
        let definition = &column.definition;
        let suffix = format!(
            "::{}{} AS {}",
            definition.base_type, definition.collation_clause, definition.quoted_name
        );
        match &definition.generation_expression {
            Some(expression) => generated_values.push(format!(
                "\n  CASE WHEN {KEEPS} THEN {expression} END{suffix}"
            )),
            None => values.push(format_resulting_value(column) + &suffix),
        }
    }
    let (values, generated_values) = (continue_list(values), continue_list(generated_values));
    format!(
        "SELECT *{generated_values} FROM (\n  SELECT {header}{values}\n  {from_clause}) actions"
    )
}

/// Selects and locks the row of the change `s`.
pub fn select_locked_row(target: &Target) -> String {
    let (table, is_same_row) = (&target.table.name, format_is_same_row(target));
    // As in PostgreSQL, an update of no unique column lets others insert rows that refer to the row.
    let mut parts = target.indexes.iter().flat_map(|index| &index.parts);
    let removes_keys =
        target.has_inserts() || parts.any(|part| target.may_update(&part.expression));
    let lock_strength = if removes_keys {
        "UPDATE"
    } else {
        "NO KEY UPDATE"
    };
    format!(
        "SELECT t.ctid, t.xmin, t.* FROM ONLY {table} t WHERE s.new_version IS NOT NULL AND {is_same_row}
    FOR {lock_strength}"
    )
}

pub fn select_actions(target: &Target, changes: &str, merges_columns: bool) -> String {
    let mut missing_reason = "'the row was updated or deleted'".to_owned();
    if target.find_key().is_some() {
        missing_reason = "'the row was deleted, or its key was changed'".to_owned();
        // For a comparison, a row that was deleted since needs no value for a recreated column.
        if target.history.is_none() {
            missing_reason = format!("CASE WHEN s.id & {REFILL_BIT} = 0 THEN {missing_reason} END");
        }
    }
    let locked_row = select_locked_row(target);
    let is_intact = format_is_intact(target, merges_columns);
    let header = format!(
        "s.id AS {ID}, c.reason AS {CONFLICT}, CASE WHEN c.reason IS NULL THEN t.ctid END AS {TID},
    c.reason IS NULL AND s.old_version IS NOT NULL AND (s.new_version IS NULL OR t.ctid IS NOT NULL) AS {KEEPS}"
    );
    let from_clause = format!(
        "FROM {changes} s
  LEFT JOIN LATERAL (
    {locked_row}) t ON true
  CROSS JOIN LATERAL (SELECT CASE WHEN s.new_version IS NULL THEN NULL WHEN t.ctid IS NULL THEN {missing_reason}
    WHEN NOT ({is_intact}) THEN {WRITTEN_AGAIN} END) c (reason)"
    );
    select_resulting_rows(target, &header, &from_clause)
}
