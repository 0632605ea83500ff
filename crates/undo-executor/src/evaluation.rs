//! Makes defaults, checks, indexes and generated columns compute what they do for the tenant's own writes.

use crate::privileges::plan_row_security_bypass;
use crate::transaction::Transaction;
use outcomes::OperationError;
use pg_session::Session;
use pg_session::spool::{Extent, spool_query};
use postgres_protocol::escape::escape_identifier;
use types::Lsn;
use types::names::TRUSTED_STATEMENT_PREFIX;
use undo_facts::definitions::SchemaReversal;
use undo_facts::sessions::{Snapshots, open_session};
use undo_plan::Result;
use undo_plan::changes::REFILL_BIT;
use undo_plan::refusals::refuse_reversal;
use undo_plan::sql::{format_literal, join_list};
use undo_plan::statements::actions::{ID, KEEPS, TID};
use undo_plan::statements::constraints::format_is_reversed;
use undo_plan::target::Target;

/// Applies two settings as a session of `owner` gets them. Neither changes the meaning of a value's text in its own type.
/// A text search configuration may have been dropped since it was set.
pub(crate) const EVALUATION_SETTINGS: &str = "\
SELECT FROM (SELECT set_config(name, coalesce((
  SELECT value FROM pg_db_role_setting, unnest(setconfig) item, substr(item, length(name) + 2) value
  WHERE setrole IN (0, to_regrole('owner')) AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    AND lower(item) ^@ lower(name || '=') AND (name = 'TimeZone' OR EXISTS (
      SELECT FROM pg_ts_config c WHERE lower(translate(value, '\"', '')) IN (
        lower(translate(c.oid::regconfig::text, '\"', '')), lower(translate(cfgnamespace::regnamespace || '.' || cfgname, '\"', '')))))
  ORDER BY setrole DESC, setdatabase DESC LIMIT 1), reset_val), true)
FROM pg_settings WHERE name IN ('TimeZone', 'default_text_search_config')) settings";

/// Applies the search path that a session of `owner` gets. The undo's temporary tables come last.
const OWNER_SEARCH_PATH: &str = "\
SELECT FROM set_config('search_path', concat_ws(', ', nullif(btrim(coalesce((
  SELECT substr(item, length('search_path=') + 1) FROM pg_db_role_setting, unnest(setconfig) item
  WHERE setrole IN (0, to_regrole('owner')) AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    AND item ^@ 'search_path='
  ORDER BY setrole DESC, setdatabase DESC LIMIT 1), '\"$user\", public')), ''), 'pg_temp'), true)";

/// Makes the names in the body of `function` resolve as in a session of `owner`, who must own it.
pub(crate) async fn set_owner_search_path(session: &Session, function: &str) -> Result<()> {
    let query = "SELECT pg_catalog.current_setting('search_path')";
    let paths: Vec<String> = session.query_values(query, &[]).await?;
    let statements = format!(
        "{TRUSTED_STATEMENT_PREFIX}{OWNER_SEARCH_PATH};
         SET LOCAL ROLE owner; ALTER FUNCTION {function} SET search_path FROM CURRENT; SET LOCAL ROLE NONE;
         SELECT FROM pg_catalog.set_config('search_path', {}, true)",
        format_literal(&paths[0])
    );
    session.run_statements(&statements).await
}

/// PL/pgSQL declares this variable in every function.
const IMPLICIT_VARIABLE: &str = "found";

/// Returns a PL/pgSQL expression, which is a `SELECT` without that keyword, for the subquery `expression`.
/// In it, each of `absent_names` is an error unless a table of its own has that column. Otherwise
/// PL/pgSQL would take such a name for its variable, and PostgreSQL for a row with that alias. Both come after the columns
/// of the enclosing queries, and a name that one of those has twice is ambiguous.
pub(crate) fn reject_absent_names(expression: &str, absent_names: &[&str]) -> String {
    let names = absent_names.iter().chain([&IMPLICIT_VARIABLE]);
    let columns = join_list(names.map(|it| format!("NULL {0}, NULL {0}", escape_identifier(it))));
    format!("{expression} FROM (SELECT {columns}) \"absent columns\"")
}

/// Replaces the message that `reject_absent_names` causes with that of a missing column.
pub(crate) fn explain_absent_name(message: &str, absent_names: &[&str]) -> String {
    let names = absent_names.iter().chain([&IMPLICIT_VARIABLE]);
    names.fold(message.to_owned(), |message, name| {
        message.replace(
            &format!("column reference \"{name}\" is ambiguous"),
            &format!("column \"{name}\" does not exist"),
        )
    })
}

const OLD_DIGESTS: &str = "pg_temp.undo_generated_digests";

/// The name of the table $1, and a query for the digests of the inputs and the value of its generated column $2,
/// if that calls a function which is not built in.
const FORMAT_DIGEST_QUERY: &str = r"
SELECT unnest(ARRAY[attrelid::regclass::text, format(
  'SELECT DISTINCT md5(ROW(%s)::text)::uuid AS inputs, md5(ROW(%I)::text)::uuid AS value FROM ONLY %s',
  (SELECT string_agg(quote_ident(a.attname), ', ' ORDER BY position)
   FROM regexp_matches(adbin::text, 'varattno (\d+)', 'g') WITH ORDINALITY variables (numbers, position)
   JOIN pg_attribute a ON a.attrelid = $1 AND a.attnum = numbers[1]::int), attname, attrelid::regclass)])
FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
WHERE attrelid = $1 AND attname = $2 AND adbin::text ~ 'funcid \d{5}'";

/// As `load_rows`, for values whose type has changed. A `timestamp` becomes a `timestamptz` without a rewrite only in UTC.
pub(crate) async fn load_rows_in_utc(
    transaction: &mut Transaction<'_>,
    target: String,
    extents: &[Extent],
) -> Result<()> {
    let query = "SELECT pg_catalog.current_setting('TimeZone')";
    let zones: Vec<String> = transaction.session.query_values(query, &[]).await?;
    transaction
        .run_statement("SET LOCAL TimeZone = 'UTC'")
        .await?;
    transaction.load_rows(target, extents).await?;
    let statement = format!("SET LOCAL TimeZone = {}", format_literal(&zones[0]));
    transaction.run_statement(statement).await
}

fn refuse_generated_values(table: &str, column: &str) -> OperationError {
    refuse_reversal(format!(
        "the rows of {table}, because the expression of generated column {column} now gives other values than they had; \
         it is evaluated with the TimeZone and default_text_search_config of role owner"
    ))
}

/// Fails if a column that `reversal` has recreated has another value than the same inputs had at `lsn`.
pub(crate) async fn check_recreated_columns(
    transaction: &mut Transaction<'_>,
    snapshots: &dyn Snapshots,
    reversal: &SchemaReversal,
    lsn: Lsn,
) -> Result<()> {
    let session = transaction.session;
    for (oid, name) in Vec::from_iter(reversal.iter_generated_columns()) {
        let current: Vec<String> = session
            .query_values(FORMAT_DIGEST_QUERY, &[&oid, &name])
            .await?;
        let [table, new_digests] = &current[..] else {
            continue;
        };
        let before = open_session(snapshots, lsn).await?;
        let old: Vec<String> = before
            .query_values(FORMAT_DIGEST_QUERY, &[&oid, &name])
            .await?;
        let [_, old_digests] = &old[..] else {
            continue;
        };
        let extents = spool_query(&before, old_digests, transaction.spool).await?;
        transaction
            .create_table(OLD_DIGESTS, "inputs uuid, value uuid")
            .await?;
        transaction
            .load_rows(OLD_DIGESTS.to_owned(), &extents)
            .await?;
        let bypass = plan_row_security_bypass(session, &[oid]).await?;
        transaction.add_to_script(bypass.begin);
        transaction
            .run_statement("SET LOCAL TimeZone = 'UTC'")
            .await?;
        let query = format!(
            "SELECT FROM ({new_digests} EXCEPT TABLE {OLD_DIGESTS}) changed JOIN {OLD_DIGESTS} USING (inputs)"
        );
        transaction
            .refuse_rows(&query, refuse_generated_values(table, name))
            .await?;
        transaction.add_to_script(bypass.end);
        transaction
            .run_statement(format!(
                "{TRUSTED_STATEMENT_PREFIX}DROP TABLE {OLD_DIGESTS};\n{EVALUATION_SETTINGS}"
            ))
            .await?;
    }
    Ok(())
}

/// Fails if a restored row would get another generated value than it had. PostgreSQL always computes it, and a
/// function that is declared immutable can still depend on the session, or have been replaced.
pub(crate) async fn check_generated_values(
    transaction: &mut Transaction<'_>,
    target: &Target<'_>,
) -> Result<()> {
    let (staging, plan, table) = (&target.staging, &target.plan, &target.table.name);
    for column in target.columns.iter().filter(|it| it.has_same_generation) {
        let (name, old) = (&column.definition.quoted_name, column.old.format_value("s"));
        let (is_kept, current) = (column.format_is_kept("s"), column.format_current_value());
        let expected = format!(
            "CASE WHEN s.new_version IS NOT NULL AND {is_kept} THEN {current} ELSE {old} END"
        );
        let expression = column
            .definition
            .generation_expression
            .as_deref()
            .unwrap_or_default();
        let is_recomputed = target.may_update(expression);
        let query = format!(
            "SELECT FROM {plan} p JOIN {staging} s ON s.id = p.{ID} LEFT JOIN ONLY {table} t ON t.ctid = p.{TID}
WHERE p.{KEEPS} AND {} AND s.id & {REFILL_BIT} = 0 AND (s.new_version IS NULL OR {is_recomputed} AND t.xmin = s.new_version)
  AND NOT {}",
            format_is_reversed("s.id"),
            column.format_is_identical(&format!("p.{name}"), &expected)
        );
        transaction
            .refuse_rows(&query, refuse_generated_values(table, name))
            .await?;
    }
    Ok(())
}
