//! Finds the actions that would violate a constraint of their own table.
//!
//! Each check compares the planned rows with each other and with the table's current rows. A violation
//! that another action resolves is a dependency on that action, and any other is a conflict. Every
//! subset of the actions that has no conflict and is closed under dependencies is therefore valid.

use crate::catalog::{Check, Index};
use crate::sql::{continue_list, format_literal, join_conditions, join_list};
use crate::statements::actions::{ID, KEEPS, TID};
use crate::target::Target;

/// `(id, reason, required_id, is_ordered)`. A row without `required_id` is a conflict. `is_ordered`
/// marks an update that takes a unique value from the required update.
pub const CONFLICTS: &str = "pg_temp.undo_conflicts";
/// The IDs of the conflicts and of the changes that depend on one.
pub const SKIPPED: &str = "pg_temp.undo_skipped";

/// Returns a PL/pgSQL block that raises a warning or an error if there is a conflict.
pub fn report_conflicts(skips_conflicts: bool) -> String {
    let level = if skips_conflicts {
        "WARNING"
    } else {
        "EXCEPTION"
    };
    format!(
        "DECLARE cause text = (SELECT min(reason) FROM {CONFLICTS} WHERE required_id IS NULL); \
         BEGIN IF cause IS NOT NULL THEN \
         RAISE {level} $$conflict: % (rows that cannot be reversed: %)$$, cause, (SELECT count(*) FROM {SKIPPED}); \
         END IF; END"
    )
}

/// The condition that the change with the ID `id` is reversed.
pub fn format_is_reversed(id: &str) -> String {
    format!("NOT EXISTS (SELECT FROM {SKIPPED} skipped WHERE skipped.id = {id})")
}

/// Only the trigger of a deferrable constraint can wait for another transaction's uncommitted value.
/// Without it, no other transaction may write the table.
pub fn exclude_writers(target: &Target) -> Vec<String> {
    let mut deferrable = target.indexes.iter().filter(|index| !index.is_immediate);
    let is_needed = deferrable.any(|index| may_add_entries(target, index));
    Vec::from_iter(is_needed.then(|| {
        format!(
            "LOCK ONLY {} IN SHARE ROW EXCLUSIVE MODE",
            target.table.name
        )
    }))
}

/// Returns the checks that a successful write does not imply.
pub fn check_table(target: &Target, merges_columns: bool) -> Vec<String> {
    let mut checks = check_indexes(target, |index| !index.is_enforced());
    if target.has_deletes() || target.has_updates() {
        checks.extend(check_row_conditions(target, merges_columns));
    }
    checks.extend(target.get_cascade_conflict_ids().map(|ids| {
        format!(
            "INSERT INTO {CONFLICTS} SELECT id, 'the row also has a write that is no cascade' FROM {} WHERE id = ANY ('{{{}}}')",
            target.staging,
            join_list(ids)
        )
    }));
    checks
}

pub fn check_indexes(target: &Target, is_selected: fn(&Index) -> bool) -> Vec<String> {
    if !target.has_deletes() && !target.has_updates() {
        return Vec::new();
    }
    let indexes = target.indexes.iter();
    let indexes = indexes.filter(|index| is_selected(index) && may_add_entries(target, index));
    indexes.map(|index| check_index(target, index)).collect()
}

pub(crate) fn may_add_entries(target: &Target, index: &Index) -> bool {
    let parts = index.parts.iter().map(|part| &part.expression);
    let mut expressions = parts.chain(&index.predicate);
    target.has_deletes() || expressions.any(|expression| target.may_update(expression))
}

fn check_row_conditions(target: &Target, merges_columns: bool) -> impl Iterator<Item = String> {
    let (plan, staging, table) = (&target.plan, &target.staging, &target.table.name);
    let check_rows = |selects_exempt: bool, condition: &str| {
        let violation =
            format_violation(target, |check| is_exempt(target, check) == selects_exempt)?;
        Some(format!(
            "INSERT INTO {CONFLICTS} SELECT * FROM (SELECT {ID}, {violation} FROM {plan} p WHERE {KEEPS} AND {condition}) checked (id, reason) \
             WHERE reason IS NOT NULL"
        ))
    };
    // A merged row is no old version, so it is exempt from no check. A join of steps can merge rows too.
    let may_be_merged = format!(
        "({} OR EXISTS (SELECT FROM {staging} s, ONLY {table} t WHERE s.id = p.{ID} AND t.ctid = p.{TID} AND NOT t.xmin = s.new_version))",
        target.batches.len() > 1
    );
    let has_exemptions = target.table.checks.iter().any(|it| is_exempt(target, it));
    let merged = check_rows(true, &may_be_merged).filter(|_| merges_columns && has_exemptions);
    check_rows(false, "true").into_iter().chain(merged)
}

/// Returns an expression that describes a condition which the row `p` violates, or else is NULL.
pub fn format_violation(target: &Target, is_selected: impl Fn(&Check) -> bool) -> Option<String> {
    let mut cases = String::new();
    let mut add_case = |condition: &str, description: &str| {
        let reason = format_literal(&format!("the row would violate {description}"));
        cases += &format!("\n  WHEN NOT ({condition}) THEN {reason}");
    };
    for column in target.columns.iter().map(|column| &column.definition) {
        let name = &column.quoted_name;
        if column.is_required {
            add_case(
                &format!("{name} IS DISTINCT FROM NULL"),
                &format!("NOT NULL of column {name}"),
            );
        }
        for check in &column.domain_checks {
            let condition = format!("SELECT {check} FROM (SELECT p.{name}) domain (value)");
            add_case(&condition, &format!("the domain of column {name}"));
        }
    }
    for check in target.table.checks.iter().filter(|it| is_selected(it)) {
        add_case(&check.expression, &check.description);
    }
    (!cases.is_empty()).then(|| format!("CASE{cases}\n  END"))
}

fn check_index(target: &Target, index: &Index) -> String {
    let (plan, table) = (&target.plan, &target.table.name);
    let parts = || index.parts.iter().enumerate();
    let keys =
        continue_list(parts().map(|(number, part)| format!("{} AS key_{number}", part.expression)));
    let predicate = index.predicate.as_deref().unwrap_or("true");
    let planned = format!(
        "(SELECT {ID} AS id, {TID} AS tid{keys} FROM {plan} p WHERE {KEEPS} AND {predicate})"
    );
    let current = format!("(SELECT ctid AS tid{keys} FROM ONLY {table} WHERE {predicate})");
    let format_collision = |left: &str, right: &str| {
        join_conditions(parts().map(|(number, part)| {
            let (left, right) = (
                format!("{left}.key_{number}"),
                format!("{right}.key_{number}"),
            );
            let is_match = part.format_match(&left, &right);
            if index.are_nulls_equal {
                return format!("({is_match} OR {left} IS NULL AND {right} IS NULL)");
            }
            is_match
        }))
    };
    let reason = format_literal(&format!("another row has the same value in {}", index.name));
    let collides_with_current = format_collision("c", "p");
    let mut statements = format!(
        "INSERT INTO {CONFLICTS} SELECT p.id, {reason}, q.{ID}, p.tid IS NOT NULL AND q.{KEEPS}
FROM {planned} p
JOIN {current} c ON {collides_with_current} AND c.tid IS DISTINCT FROM p.tid
LEFT JOIN {plan} q ON q.{TID} = c.tid;\n"
    );
    if (index.is_exclusion || index.are_nulls_equal) && !target.is_wide {
        // Neither a hash join nor a merge join can find these collisions.
        statements += &format!("CREATE INDEX ON {plan}{};\n", index.using_clause);
    }
    // Of two planned rows that collide, the one that has the value now keeps it, or else the later change.
    // One that is already a conflict takes no value.
    let format_rank = |row: &str, other: &str| {
        let collision = format_collision("c", other);
        format!(
            "(EXISTS (SELECT FROM {current} c WHERE c.tid = {row}.tid AND {collision} OFFSET 0), {row}.id)"
        )
    };
    let (collision, rank, other_rank) = (
        format_collision("q", "p"),
        format_rank("p", "q"),
        format_rank("q", "p"),
    );
    statements
        + &format!(
            "INSERT INTO {CONFLICTS} SELECT p.id, {reason}
FROM {planned} p
JOIN {planned} q ON {collision} AND q.id <> p.id
WHERE {rank} < {other_rank}
  AND NOT EXISTS (SELECT FROM {CONFLICTS} c WHERE c.id = q.id AND c.required_id IS NULL)"
        )
}

/// Whether the old versions of `target` may have violated `check`, and its rows still may.
pub fn is_exempt(target: &Target, check: &Check) -> bool {
    let mut checks = target.invalid_checks.iter();
    let current = checks.find(|it| Some(&it.name) == check.invalid_name.as_ref());
    target.history.zip(current).is_some_and(|(history, check)| {
        history
            .steps
            .iter()
            .all(|step| step.invalid_checks.contains(check))
    })
}
