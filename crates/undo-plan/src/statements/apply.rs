//! The statements that carry out a table's planned actions.

use crate::catalog::{ReplicaTrigger, Table};
use crate::sql::join_list;
use crate::statements::actions::{ID, KEEPS, TID};
use crate::statements::constraints::{CONFLICTS, format_is_reversed};
use crate::statements::stage::format_is_replacement;
use crate::target::Target;

/// `(id, table_oid, tid)`: the updates of one row that became a delete of `tid` and an insert.
/// These are a table's first inserts, in the order of their IDs.
pub const REINSERTIONS: &str = "pg_temp.undo_reinsertions";

/// PostgreSQL checks a unique index at each row, so a value must be released before it is taken:
/// deletes come first, then the updates that others wait for, the other updates, and the inserts.
///
/// An update becomes a delete and an insert only where no such order exists (a swap, a chain) or
/// `UPDATE` cannot set the column. A concurrent `UPDATE` that waits for such a row does not find it.
pub fn apply_actions(target: &Target) -> Vec<String> {
    let (plan, table) = (&target.plan, &target.table.name);
    let is_reversed = format_is_reversed(&format!("p.{ID}"));
    let table_oid = target.format_oid();
    let columns = target.columns.iter();
    let writable = columns.filter(|column| column.definition.generation_expression.is_none());
    let is_awaited = format!("p.{ID} IN (SELECT required_id FROM {CONFLICTS} WHERE is_ordered)");
    let mut statements = Vec::new();
    let delete = format!(
        "DELETE FROM ONLY {table} t USING {plan} p WHERE t.ctid = p.{TID} AND {is_reversed}"
    );
    if target.has_inserts() {
        statements.push(format!("{delete} AND NOT p.{KEEPS}"));
    }
    if target.has_updates() {
        let convert_to_inserts = |condition: String| {
            format!(
                "WITH deleted AS ({delete} AND {condition} RETURNING p.ctid AS tid, p.{ID} AS id, p.{TID} AS old_tid,
  {} AS is_replacement
), recorded AS (INSERT INTO {REINSERTIONS} SELECT id, {table_oid}, old_tid FROM deleted WHERE NOT is_replacement)
UPDATE {} p SET {TID} = NULL FROM deleted WHERE p.ctid = deleted.tid",
                format_is_replacement(target),
                target.plan_table
            )
        };
        let is_waiting = format!("p.{ID} IN (SELECT id FROM {CONFLICTS} WHERE is_ordered)");
        statements.push(convert_to_inserts(format!("{is_awaited} AND {is_waiting}")));
        let mut assignments = Vec::new();
        for column in writable.clone().filter(|column| column.is_updated) {
            let name = &column.definition.quoted_name;
            if column.definition.is_always_identity {
                statements.push(convert_to_inserts(format!("t.{name} <> p.{name}")));
            } else {
                assignments.push(format!("{name} = p.{name}"));
            }
        }
        if !assignments.is_empty() {
            // The second statement skips the first one's rows, whose `ctid` has changed.
            let update = format!(
                "UPDATE ONLY {table} t SET {}\nFROM {plan} p WHERE t.ctid = p.{TID} AND {is_reversed}",
                join_list(assignments)
            );
            statements.extend([format!("{update} AND {is_awaited}"), update]);
        }
    }
    if target.has_deletes() || target.has_updates() {
        let names = join_list(writable.map(|column| &column.definition.quoted_name));
        let column_list = if names.is_empty() {
            String::new()
        } else {
            format!(" ({names})")
        };
        let mut insert = format!(
            "INSERT INTO {table}{column_list} OVERRIDING SYSTEM VALUE\n\
             SELECT {names} FROM {plan} p WHERE {KEEPS} AND {TID} IS NULL AND {is_reversed}"
        );
        if target.has_updates() {
            let is_reinserted = format!(
                "EXISTS (SELECT FROM {REINSERTIONS} r WHERE (r.id, r.table_oid) = (p.{ID}, {table_oid}))"
            );
            statements.push(format!("{insert} AND {is_reinserted} ORDER BY p.{ID}"));
            insert += &format!(" AND NOT {is_reinserted}");
        }
        statements.push(insert);
    }
    disable_replica_triggers(&target.table, statements)
}

/// Returns `statements` between those that disable and enable the triggers that would fire in them.
pub fn disable_replica_triggers(table: &Table, mut statements: Vec<String>) -> Vec<String> {
    let name = &table.name;
    for ReplicaTrigger { object, mode } in &table.replica_triggers {
        statements.insert(0, format!("ALTER TABLE ONLY {name} DISABLE {object}"));
        statements.push(format!("ALTER TABLE ONLY {name} ENABLE {mode} {object}"));
    }
    statements
}
