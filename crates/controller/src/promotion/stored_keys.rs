//! Reads the keys that a replaced branch has made of an unlogged sequence, whose `setval` leaves no record.

use super::sequence::{Sequence, State};
use api::ErrorCode;
use control_protocol::error::Result;
use pg_diff::Session;
use serde::Deserialize;

/// The integer columns whose identity or default is sequence $1, and that are the first column of a B-tree index or part of a unique one.
const LIST_KEY_COLUMNS: &str = "
SELECT attrelid::regclass::text AS table_name, quote_ident(attname) AS name
FROM pg_depend d LEFT JOIN pg_attrdef f ON (f.tableoid, f.oid) = (classid, objid)
  JOIN pg_attribute ON (attrelid, attnum) = (coalesce(adrelid, refobjid), coalesce(adnum, refobjsubid))
WHERE refclassid = 'pg_class'::regclass AND atttypid = ANY ('{int2,int4,int8}'::regtype[])
  AND (classid = refclassid AND objid = $1 AND deptype = 'i'
    OR refobjid = $1 AND CASE attgenerated WHEN '' THEN pg_get_expr(adbin, 0) END = format('nextval(%L::regclass)', refobjid::regclass))
  AND EXISTS (SELECT FROM pg_index WHERE indrelid = attrelid AND (attnum = indkey[0] OR indisunique AND attnum = ANY (indkey)) AND indisvalid AND indpred IS NULL
    AND pg_index_column_has_property(indexrelid, 1, 'orderable'))";

#[derive(Deserialize)]
struct KeyColumn {
    table_name: String,
    name: String,
}

/// Moves `sequence.state` past the keys of its columns. A key in the far half of its range may have been chosen to
/// stay clear of it. A table that is locked or unreadable is omitted.
pub async fn skip_stored_keys(session: &Session, sequence: &mut Sequence) -> Result<()> {
    let (order, low, high) = if sequence.increment > 0 {
        (
            "DESC",
            sequence.minimum,
            sequence
                .maximum
                .midpoint(sequence.minimum.max(0))
                .min(sequence.maximum),
        )
    } else {
        (
            "ASC",
            sequence
                .minimum
                .midpoint(sequence.maximum.min(0))
                .max(sequence.minimum),
            sequence.maximum,
        )
    };
    for KeyColumn { table_name, name } in session
        .query_records(LIST_KEY_COLUMNS, &[&sequence.oid])
        .await?
    {
        let query = format!(
            "SELECT {name} AS last_value, true AS is_called FROM {table_name} WHERE {name} BETWEEN {low} AND {high} ORDER BY 1 {order} LIMIT 1"
        );
        session
            .run_statements("BEGIN; SET LOCAL lock_timeout = '100ms'")
            .await?;
        let result = session.query_records::<State>(&query, &[]).await;
        session.run_statements("ROLLBACK").await?;
        let keys = match result {
            Err(error) if error.code != ErrorCode::Unavailable => continue,
            result => result?,
        };
        if let Some(key) = keys.first() {
            sequence.state = sequence.choose_state(*key, None);
        }
    }
    Ok(())
}
