//! Reverses the changes of large objects. Each object is one change, whose ID is its negated OID.

use super::constraints::{CONFLICTS, format_is_reversed};
use super::target::Target;
use super::transaction::Transaction;
use crate::Result;
use crate::spool::Extent;
use crate::sql::join_conditions;
use types::names::TRUSTED_STATEMENT_PREFIX;

pub(super) const TABLE_NAME: &str = "pg_catalog.pg_largeobject";
pub(super) const STAGING: &str = "pg_temp.undo_objects";
const STATES: &str = "pg_temp.undo_object_states";
const CONTENTS: &str = "pg_temp.undo_object_contents";

/// Lines in the text format of `COPY`.
#[derive(Default)]
pub(crate) struct LargeObjects {
    /// Before and after each step that changed an object: the step's index, whether it is after the
    /// step, the OID, its version, and the statements that restore its owner, grants and comment.
    pub states: Vec<Extent>,
    /// Before each such step: the step's index, the OID, an offset and the bytes there.
    pub contents: Vec<Extent>,
}

/// A digest of the object with the OID `object_oid`, or NULL if it does not exist.
pub(crate) const SELECT_VERSION: &str = "\
(SELECT m.xmin::text || sha256(lo_get(m.oid))::text FROM pg_largeobject_metadata m WHERE m.oid = object_oid)";

/// The statements that restore the owner, grants and comment of the object with the OID `object_oid`.
pub(crate) const SELECT_STATEMENT: &str = "(
SELECT concat_ws(';',
  format('ALTER LARGE OBJECT %s OWNER TO %s', m.oid, lomowner::regrole),
  CASE WHEN lomacl IS NOT NULL THEN format('REVOKE ALL ON LARGE OBJECT %s FROM %s', m.oid, lomowner::regrole) END,
  (SELECT string_agg(format('GRANT %s ON LARGE OBJECT %s TO %s%s', privilege_type, m.oid,
                            coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC'),
                            CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END), ';')
   FROM aclexplode(lomacl)),
  'COMMENT ON LARGE OBJECT ' || m.oid || ' IS ' || quote_literal(obj_description(m.oid, 'pg_largeobject')))
FROM pg_largeobject_metadata m WHERE m.oid = object_oid)";

impl LargeObjects {
    pub(super) async fn stage_changes(&self, transaction: &mut Transaction<'_>) -> Result<()> {
        let columns = "step_index int, is_after bool, object_oid oid, version text, statement text";
        transaction.create_table(STATES, columns).await?;
        transaction
            .load_rows(STATES.to_owned(), &self.states)
            .await?;
        let columns = "step_index int, object_oid oid, start int8, data bytea";
        transaction.create_table(CONTENTS, columns).await?;
        transaction
            .load_rows(CONTENTS.to_owned(), &self.contents)
            .await?;
        let query = format!(
            "SELECT -object_oid::int8 AS id, object_oid, min(step_index) AS step_index,
  (array_agg(version ORDER BY step_index, is_after))[1] AS old_version,
  (array_agg(version ORDER BY step_index DESC, is_after DESC))[1] AS new_version,
  (array_agg(statement ORDER BY step_index, is_after))[1] AS statement,
  bool_or(is_after AND version IS DISTINCT FROM next_version) AS is_written_between
FROM (SELECT *, lead(version, 1, version) OVER (PARTITION BY object_oid ORDER BY step_index, is_after) AS next_version
      FROM {STATES}) states
GROUP BY object_oid"
        );
        let query = format!(
            "SELECT * FROM ({query}) objects WHERE old_version IS DISTINCT FROM new_version"
        );
        transaction.create_table_as(STAGING, &query).await
    }
}

/// Returns an array of the IDs of the changed objects that are no longer staged.
pub(super) fn format_left_out_ids() -> String {
    format!("ARRAY(SELECT -object_oid::int8 FROM {STATES} EXCEPT SELECT id FROM {STAGING})")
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
pub(super) fn format_is_unreferenced(targets: &[Target]) -> String {
    join_conditions(iter_oid_columns(targets).flat_map(|(staging, [old, new])| {
        [&old, &new].map(|value| {
            format!("NOT EXISTS (SELECT FROM {staging} c WHERE {value} = s.object_oid AND {old} IS DISTINCT FROM {new})")
        })
    }))
}

/// Each object is compared under a lock that excludes its writers. One that is only recreated needs none,
/// because the unique index on the OID detects a concurrent creation.
/// An object stays as long as a row that refers to it does.
pub(super) fn check_objects(targets: &[Target]) -> Vec<String> {
    let mut statements = Vec::new();
    if targets.iter().any(|target| target.history.is_none()) {
        // A comparison only creates objects. It skips a row whose object's OID has become another's.
        statements.extend(iter_oid_columns(targets).map(|(staging, [old, new])| {
            format!(
                "INSERT INTO {CONFLICTS} SELECT c.id, NULL, o.id FROM {STAGING} o JOIN {staging} c ON {old} = object_oid \
                 WHERE {old} IS DISTINCT FROM {new}"
            )
        }));
    } else {
        statements.push(format!(
            "SELECT information_schema.bunting_lock_large_objects(array_agg(object_oid)) FROM {STAGING} WHERE new_version IS NOT NULL"
        ));
    }
    statements.push(format!(
        "{TRUSTED_STATEMENT_PREFIX}INSERT INTO {CONFLICTS} SELECT id, 'the large object was written again' FROM {STAGING}\n\
         WHERE is_written_between OR new_version IS DISTINCT FROM {SELECT_VERSION}"
    ));
    statements.extend(iter_oid_columns(targets).map(|(staging, [_, new])| {
        format!(
            "INSERT INTO {CONFLICTS} SELECT o.id, NULL, c.id FROM {STAGING} o JOIN {staging} c ON {new} = object_oid \
             WHERE o.old_version IS NULL"
        )
    }));
    statements
}

pub(super) async fn apply_actions(transaction: &mut Transaction<'_>) -> Result<()> {
    let reversed = format!(
        "(SELECT * FROM {STAGING} s WHERE {}) s",
        format_is_reversed("s.id")
    );
    let statements = format!(
        "{TRUSTED_STATEMENT_PREFIX}SELECT count(lo_unlink(object_oid)) FROM {reversed} WHERE new_version IS NOT NULL;
SELECT count(lo_create(object_oid)) FROM {reversed} WHERE old_version IS NOT NULL;
SELECT count(lo_put(object_oid, start, data)) FROM {CONTENTS} JOIN {reversed} USING (object_oid, step_index)"
    );
    transaction.run_statement(statements).await?;
    let query = format!("SELECT statement FROM {reversed} WHERE old_version IS NOT NULL");
    transaction.run_generated_statements(&query).await
}
