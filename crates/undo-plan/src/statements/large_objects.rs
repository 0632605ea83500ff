//! Reverses the changes of large objects. Each object is one change, whose ID is its negated OID.

use crate::sql::{format_literal, join_conditions};
use crate::statements::actions::{CONFLICT, ID, KEEPS, TID};
use crate::statements::constraints::CONFLICTS;
use crate::target::Target;
use types::names::TRUSTED_STATEMENT_PREFIX;

pub const OBJECT_TABLE_NAME: &str = "pg_catalog.pg_largeobject";
pub const OBJECT_STAGING: &str = "pg_temp.undo_objects";
pub const STATES: &str = "pg_temp.undo_object_states";
pub const CONTENTS: &str = "pg_temp.undo_object_contents";
/// A digest of the object with the OID `object_oid`, or NULL if it does not exist.
pub const SELECT_VERSION: &str = "\
(SELECT m.xmin::text || sha256(lo_get(m.oid))::text FROM pg_largeobject_metadata m WHERE m.oid = object_oid)";

/// The statements that restore the owner, grants and comment of the object with the OID `object_oid`.
pub const SELECT_STATEMENT: &str = "(
SELECT concat_ws(';',
  format('ALTER LARGE OBJECT %s OWNER TO %s', m.oid, lomowner::regrole),
  CASE WHEN lomacl IS NOT NULL THEN format('REVOKE ALL ON LARGE OBJECT %s FROM %s', m.oid, lomowner::regrole) END,
  (SELECT string_agg(format('GRANT %s ON LARGE OBJECT %s TO %s%s', privilege_type, m.oid,
                            coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'),
                            CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END), ';')
   FROM aclexplode(lomacl)),
  'COMMENT ON LARGE OBJECT ' || m.oid || ' IS ' || quote_literal(obj_description(m.oid, 'pg_largeobject')))
FROM pg_largeobject_metadata m WHERE m.oid = object_oid)";

/// Returns an array of the IDs of the changed objects that are no longer staged.
pub fn format_left_out_ids() -> String {
    format!("ARRAY(SELECT -object_oid::int8 FROM {STATES} EXCEPT SELECT id FROM {OBJECT_STAGING})")
}

/// Iterates over the staging table of each column of type `oid`, and its old and new value in the change `c`.
fn iter_oid_columns<'a>(targets: &'a [Target]) -> impl Iterator<Item = (&'a String, [String; 2])> {
    targets.iter().flat_map(|target| {
        let columns = target
            .columns
            .iter()
            .filter(|column| column.definition.base_type == "oid");
        columns.map(|column| {
            (
                &target.staging,
                [&column.old, &column.new].map(|it| it.format_value("c")),
            )
        })
    })
}

/// The condition that no staged row gains or loses a reference to the object `s`.
pub fn format_is_unreferenced(targets: &[Target]) -> String {
    join_conditions(iter_oid_columns(targets).flat_map(|(staging, [old, new])| {
        [&old, &new].map(|value| {
            format!("NOT EXISTS (SELECT FROM {staging} c WHERE {value} = s.object_oid AND {old} IS DISTINCT FROM {new})")
        })
    }))
}

/// Each object is compared under a lock that excludes its writers. One that is only recreated needs none,
/// because the unique index on the OID detects a concurrent creation.
/// An object stays as long as a row that refers to it does.
pub fn check_objects(targets: &[Target]) -> Vec<String> {
    let mut statements = Vec::new();
    if targets.iter().any(|target| target.history.is_none()) {
        // A comparison only creates objects. It skips a row whose object's OID has become another's.
        statements.extend(iter_oid_columns(targets).map(|(staging, [old, new])| {
            format!(
                "INSERT INTO {CONFLICTS} SELECT c.id, NULL, o.id FROM {OBJECT_STAGING} o JOIN {staging} c ON {old} = object_oid \
                 WHERE {old} IS DISTINCT FROM {new}"
            )
        }));
    } else {
        statements.push(format!(
            "SELECT information_schema.bunting_lock_large_objects(array_agg(object_oid)) FROM {OBJECT_STAGING} WHERE new_version IS NOT NULL"
        ));
    }
    statements.push(format!(
        "{TRUSTED_STATEMENT_PREFIX}INSERT INTO {CONFLICTS} SELECT id, 'the large object was written again' FROM {OBJECT_STAGING}\n\
         WHERE is_written_between OR new_version IS DISTINCT FROM {SELECT_VERSION}"
    ));
    statements.extend(iter_oid_columns(targets).map(|(staging, [_, new])| {
        format!(
            "INSERT INTO {CONFLICTS} SELECT o.id, NULL, c.id FROM {OBJECT_STAGING} o JOIN {staging} c ON {new} = object_oid \
             WHERE o.old_version IS NULL"
        )
    }));
    statements
}

/// Makes an object that the undo unlinks a conflict if `column` of a row of `table` keeps its reference, and
/// otherwise dependent on that row's action. `target` has the changes of `table`.
pub fn check_remaining_rows(table: &str, column: &str, target: Option<&Target>) -> String {
    let reason = format_literal(&format!("a row of {table} refers to the large object"));
    let (mut removal_id, mut join, mut condition) =
        ("NULL::int8".to_owned(), String::new(), String::new());
    if let Some((Target { plan, staging, .. }, staged)) =
        target.and_then(|it| Some((it, it.find_column(column)?)))
    {
        removal_id = format!("p.{ID}");
        join = format!(
            "\nLEFT JOIN {plan} p ON p.{TID} = t.ctid AND (NOT p.{KEEPS} OR p.{column} IS DISTINCT FROM o.object_oid)"
        );
        // `check_objects` has made such an object dependent on the conflict.
        condition = format!(
            " AND NOT EXISTS (SELECT FROM {staging} c JOIN {plan} other ON other.{ID} = c.id WHERE other.{CONFLICT} IS NOT NULL AND {} = o.object_oid)",
            staged.new.format_value("c")
        );
    }
    format!(
        "INSERT INTO {CONFLICTS} SELECT o.id, CASE WHEN {removal_id} IS NULL THEN {reason} END, {removal_id}
FROM (SELECT id, object_oid FROM {OBJECT_STAGING} WHERE old_version IS NULL) o
JOIN (SELECT ctid, {column}::oid AS object_oid FROM ONLY {table}) t USING (object_oid){join}
WHERE true{condition}"
    )
}
