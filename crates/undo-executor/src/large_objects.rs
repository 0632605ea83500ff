//! Stages and writes large objects.

use crate::transaction::Transaction;
use pg_session::Session;
use std::collections::HashSet;
use types::names::TRUSTED_STATEMENT_PREFIX;
use undo_facts::large_objects::LargeObjects;
use undo_plan::Result;
use undo_plan::statements::constraints::format_is_reversed;
use undo_plan::statements::large_objects::{
    CONTENTS, OBJECT_STAGING, STATES, check_remaining_rows,
};
use undo_plan::target::Target;

/// The users' columns whose type is `oid`, or a domain over it such as `lo`.
const LIST_OID_COLUMNS: &str = "
WITH RECURSIVE types (oid) AS (SELECT 'oid'::regtype::oid UNION SELECT t.oid FROM types JOIN pg_type t ON typbasetype = types.oid)
SELECT c.oid::int8 AS table_oid, (pg_identify_object(c.tableoid, c.oid, 0)).identity AS table, quote_ident(attname) AS column
FROM types JOIN pg_attribute ON atttypid = types.oid JOIN pg_class c ON c.oid = attrelid
WHERE attnum > 0 AND relkind = 'r' AND relpersistence <> 't' AND c.oid >= 16384 AND relnamespace <> 'information_schema'::regnamespace
ORDER BY c.oid, attnum";

pub(crate) async fn stage_objects(
    objects: &LargeObjects,
    transaction: &mut Transaction<'_>,
) -> Result<()> {
    let columns = "step_index int, is_after bool, object_oid oid, version text, statement text";
    transaction.create_table(STATES, columns).await?;
    transaction
        .load_rows(STATES.to_owned(), &objects.states)
        .await?;
    let columns = "step_index int, object_oid oid, start int8, data bytea";
    transaction.create_table(CONTENTS, columns).await?;
    transaction
        .load_rows(CONTENTS.to_owned(), &objects.contents)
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
    let query =
        format!("SELECT * FROM ({query}) objects WHERE old_version IS DISTINCT FROM new_version");
    transaction.create_table_as(OBJECT_STAGING, &query).await
}

#[derive(serde::Deserialize)]
pub(crate) struct OidColumn {
    pub table_oid: u32,
    table: String,
    column: String,
}

/// Returns the columns that may refer to a staged object which the undo unlinks.
pub(crate) async fn list_referring_columns(session: &Session) -> Result<Vec<OidColumn>> {
    let query = format!("SELECT EXISTS (SELECT FROM {OBJECT_STAGING} WHERE old_version IS NULL)");
    if !session.query_values::<bool>(&query, &[]).await?[0] {
        return Ok(Vec::new());
    }
    session.query_records(LIST_OID_COLUMNS, &[]).await
}

/// Returns the OIDs of the staged objects that a row of one of the tables `table_oids` refers to.
pub(crate) async fn list_referenced_objects(
    session: &Session,
    table_oids: &HashSet<u32>,
) -> Result<Vec<u32>> {
    let mut object_oids = Vec::new();
    let columns: Vec<OidColumn> = session.query_records(LIST_OID_COLUMNS, &[]).await?;
    for OidColumn { table, column, .. } in columns
        .iter()
        .filter(|it| table_oids.contains(&it.table_oid))
    {
        let query = format!(
            "SELECT object_oid::oid FROM {OBJECT_STAGING} WHERE object_oid IN (SELECT t.{column}::oid FROM ONLY {table} t)"
        );
        object_oids.extend(session.query_values::<u32>(&query, &[]).await?);
    }
    Ok(object_oids)
}

/// Records a conflict for each object that the undo would unlink although a row of any table still refers to it.
pub(crate) async fn check_object_references(
    transaction: &mut Transaction<'_>,
    targets: &[Target<'_>],
) -> Result<()> {
    for OidColumn {
        table_oid,
        table,
        column,
    } in list_referring_columns(transaction.session).await?
    {
        let target = targets.iter().find(|it| it.table.oid == table_oid);
        transaction
            .run_statement(check_remaining_rows(&table, &column, target))
            .await?;
    }
    Ok(())
}

pub(crate) async fn apply_object_actions(transaction: &mut Transaction<'_>) -> Result<()> {
    let reversed = format!(
        "(SELECT * FROM {OBJECT_STAGING} s WHERE {}) s",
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
