//! Makes a sequence that returns to a column or a name continue after the one that the step put there.

use crate::transaction::Transaction;
use types::names::TRUSTED_STATEMENT_PREFIX;
use undo_facts::definitions::SchemaReversal;
use undo_facts::definitions::replaced_sequences::Replacement;
use undo_plan::Result;
use undo_plan::sql::format_literal;

/// `(old_oid, value)`: the last values of the replacing sequences.
const ISSUED_VALUES: &str = "pg_temp.undo_issued_values";

/// The statements that end the use of the sequence $1 by the tables $2, or with $3 by anyone, and store its value for $4.
/// A change to the same owner only takes the lock.
const FORMAT_READ: &str = "
SELECT concat((SELECT 'LOCK ' || string_agg(oid::regclass::text, ', ') || '; ' FROM pg_class WHERE oid = ANY ($2) AND relkind IN ('r', 'p')),
  CASE WHEN $3 THEN format('ALTER SEQUENCE %s OWNER TO %s; ', oid::regclass, relowner::regrole) END,
  format('INSERT INTO %s SELECT %s, last_value FROM %s WHERE is_called', $5::text, $4::oid, oid::regclass))
FROM pg_class WHERE oid = $1";

/// Must precede the drop of the replacing sequences.
pub(crate) async fn read_issued_values(
    reversal: &SchemaReversal,
    transaction: &mut Transaction<'_>,
) -> Result<()> {
    for it in &reversal.replaced_sequences {
        let statements: Vec<String> = transaction
            .session
            .query_values(
                FORMAT_READ,
                &[
                    &it.new_oid,
                    &it.table_oids,
                    &it.is_created,
                    &it.old_oid,
                    &ISSUED_VALUES,
                ],
            )
            .await?;
        let statement = format!(
            "CREATE TEMP TABLE IF NOT EXISTS {ISSUED_VALUES} (old_oid oid, value int8) ON COMMIT DROP; {}",
            statements.concat()
        );
        transaction.run_statement(statement).await?;
    }
    Ok(())
}

/// The objects must have their `names`.
pub(crate) async fn advance_replaced_sequences(
    reversal: &SchemaReversal,
    transaction: &mut Transaction<'_>,
) -> Result<()> {
    for Replacement {
        old_oid, old_name, ..
    } in &reversal.replaced_sequences
    {
        let query = "SELECT seqrelid FROM pg_sequence WHERE seqrelid = to_regclass($1)";
        if transaction
            .session
            .query_values::<u32>(query, &[old_name])
            .await?
            .is_empty()
        {
            continue;
        }
        let literal = format_literal(old_name);
        let statement = format!(
            "{TRUSTED_STATEMENT_PREFIX}SELECT setval({literal}, (
  SELECT value FROM {ISSUED_VALUES}, {old_name}, pg_sequence
  WHERE old_oid = {old_oid} AND seqrelid = {literal}::regclass AND value BETWEEN seqmin AND seqmax
    AND sign(seqincrement::numeric) * (value::numeric - last_value) >= is_called::int
  ORDER BY sign(seqincrement::numeric) * value DESC LIMIT 1))"
        );
        transaction.run_statement(statement).await?;
    }
    Ok(())
}
