//! Makes defaults, checks, indexes and generated columns compute what they do for the tenant's own writes.

use super::constraints::format_is_reversed;
use super::input::REFILL_BIT;
use super::plan::{ID, KEEPS, TID};
use super::target::Target;
use super::transaction::Transaction;
use crate::Result;
use crate::undo::refuse_reversal;

/// Applies two settings as a session of `owner` gets them. Neither changes the meaning of a value's text.
/// A text search configuration may have been dropped since it was set.
pub(super) const EVALUATION_SETTINGS: &str = "\
SELECT FROM (SELECT set_config(name, coalesce((
  SELECT value FROM pg_db_role_setting, unnest(setconfig) item, substr(item, length(name) + 2) value
  WHERE setrole IN (0, to_regrole('owner')) AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    AND lower(item) ^@ lower(name || '=') AND (name = 'TimeZone' OR EXISTS (
      SELECT FROM pg_ts_config c WHERE lower(translate(value, '\"', '')) IN (
        lower(translate(c.oid::regconfig::text, '\"', '')), lower(translate(cfgnamespace::regnamespace || '.' || cfgname, '\"', '')))))
  ORDER BY setrole DESC, setdatabase DESC LIMIT 1), reset_val), true)
FROM pg_settings WHERE name IN ('TimeZone', 'default_text_search_config')) settings";

/// Fails if a restored row would get another generated value than it had. PostgreSQL always computes it, and a
/// function that is declared immutable can still depend on the session, or have been replaced.
pub(super) async fn check_generated_values(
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
        let error = refuse_reversal(format!(
            "the rows of {table}, because the expression of generated column {name} now gives other values than they had; \
             it is evaluated with the TimeZone and default_text_search_config of role owner"
        ));
        transaction.refuse_rows(&query, error).await?;
    }
    Ok(())
}
