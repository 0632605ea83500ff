//! Advances a sequence that was set back before the commits, if its column's default would compute a restored key again.
//!
//! The default is evaluated for values that the sequence has yet to issue. A sequence that is reset for each
//! day's keys therefore stays where it is.

use super::catalog::{Column, Sequence};
use super::sequences::COLLISION_DISTANCE_MAX;
use super::target::Target;
use super::transaction::Transaction;
use crate::sql::format_literal;
use crate::undo::Snapshots;
use crate::{Result, Session};
use api::ErrorCode;
use serde::Deserialize;
use types::Lsn;
use types::names::TRUSTED_STATEMENT_PREFIX;

/// The default is evaluated for up to this many consecutive values, and for the numbers in the keys' text.
const EVALUATED_VALUE_COUNT_MAX: u32 = 100_000;

/// The default of column $2 of table $1, if it calls no other sequence than $3, and that does not cycle.
const FIND_DEFAULT: &str = "
SELECT expression, seqincrement AS increment, CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END AS end_value,
  CASE WHEN seqincrement > 0 THEN greatest(seqmin, 0) ELSE least(seqmax, 0) END AS start_value,
  pg_relation_filenode(seqrelid) = seqrelid AS has_first_file
FROM pg_attrdef, pg_sequence,
  replace(pg_get_expr(adbin, adrelid), format('nextval(%L::regclass)', seqrelid::regclass), 'candidate.number') expression
WHERE adrelid = $1 AND adnum = $2 AND seqrelid = $3 AND NOT seqcycle AND strpos(expression, 'nextval(') = 0";

#[derive(Deserialize)]
struct KeyDefault {
    /// Has `candidate.number` in place of `nextval`.
    expression: String,
    increment: i64,
    start_value: i64,
    end_value: i64,
    has_first_file: bool,
}

pub(super) async fn skip_restored_keys(
    transaction: &mut Transaction<'_>,
    snapshots: &dyn Snapshots,
    target: &Target<'_>,
    column: &Column,
    sequence: &Sequence,
) -> Result<()> {
    let session = transaction.session;
    let mut defaults: Vec<KeyDefault> = session
        .query_records(
            FIND_DEFAULT,
            &[&target.table.oid, &column.number, &sequence.oid],
        )
        .await?;
    let Some(KeyDefault {
        expression,
        increment,
        start_value,
        end_value,
        has_first_file,
    }) = defaults.pop()
    else {
        return Ok(());
    };
    let (extrema, is_complete) = snapshots
        .read_sequence_extrema(vec![sequence.file], Lsn::ZERO..Lsn::MAX)
        .await?;
    let (name, sign) = (&sequence.name, increment.signum());
    let next_value =
        format!("(SELECT last_value::numeric + is_called::int * {increment} FROM {name})");
    let (key, plan, key_type) = (&column.quoted_name, &target.plan, &column.base_type);
    // Selects the furthest value up to `bound` that is the first to give a restored key.
    let select_collision = |bound: &str, condition: &str| {
        format!(
            "WITH keys AS (SELECT DISTINCT p.{key}::text COLLATE \"C\" AS key FROM {plan} p), numbers (number) AS (
  SELECT {next_value} + index * {increment} FROM generate_series(0::numeric, {EVALUATED_VALUE_COUNT_MAX}) index
  UNION SELECT digits[1]::numeric * {sign} FROM keys, regexp_matches(key, '[0-9]{{1,19}}', 'g') digits
), candidate AS MATERIALIZED (SELECT number::int8 FROM numbers
  WHERE number * {sign} BETWEEN {next_value} * {sign} AND least(({bound})::numeric * {sign}, ({end_value})::numeric * {sign}))
SELECT (min(number::numeric * {sign}) * {sign})::int8 FROM candidate JOIN keys ON ({expression})::{key_type}::text COLLATE \"C\" = key
WHERE {condition} GROUP BY key ORDER BY min(number::numeric * {sign}) DESC LIMIT 1"
        )
    };
    let mut bound = sequence.get_bound(extrema[0]);
    // Without the whole log, a restart is assumed if a restored key would soon be computed again.
    let near_bound = format!("{next_value} + {COLLISION_DISTANCE_MAX}::numeric * {increment}");
    // A default with `%` or `lpad` repeats its keys without any restart.
    let is_in_key = "key ~ concat('(^|[^0-9])0*', abs(number::numeric), '($|[^0-9])')";
    if !(is_complete && has_first_file)
        && try_query(session, &select_collision(&near_bound, is_in_key))
            .await?
            .is_some()
    {
        let bounds = bound.into_iter().chain([end_value.midpoint(start_value)]);
        bound = bounds.max_by_key(|value| i128::from(*value) * i128::from(sign));
    }
    if let Some(bound) = bound
        && let Some(value) =
            try_query(session, &select_collision(&bound.to_string(), "true")).await?
    {
        let statement = format!(
            "{TRUSTED_STATEMENT_PREFIX}SELECT setval({}, {value}) WHERE ({value} - {next_value}) * {sign} >= 0",
            format_literal(name)
        );
        transaction.run_statement(statement).await?;
    }
    Ok(())
}

/// Returns `None` also if the default fails in `query`, as a function that writes does.
async fn try_query(session: &Session, query: &str) -> Result<Option<i64>> {
    session.run_statements("SAVEPOINT computed_keys").await?;
    let result = session.query_values(query, &[]).await;
    session
        .run_statements("ROLLBACK TO computed_keys; RELEASE computed_keys")
        .await?;
    match result {
        Err(error) if error.code != ErrorCode::Unavailable => Ok(None),
        result => Ok(result?.pop()),
    }
}
