//! Restores rows that are older than a `NOT VALID` check and violate it.
//!
//! PostgreSQL applies such a check to every write, so the transaction drops it and adds it again.

use crate::transaction::Transaction;
use undo_plan::Result;
use undo_plan::deparsed_sql::preserve_expressions;
use undo_plan::ledger::format_object_entries;
use undo_plan::statements::actions::{ID, KEEPS};
use undo_plan::statements::constraints::{format_is_reversed, is_exempt};
use undo_plan::target::Target;

/// The `copies` of the check $2 of the table $1. Only the table of their `root` can drop them.
const WITH_COPIES: &str = "
WITH RECURSIVE ancestors (oid) AS (SELECT $1::oid UNION SELECT inhparent FROM ancestors JOIN pg_inherits ON inhrelid = oid
), root AS (SELECT * FROM pg_constraint WHERE conrelid IN (TABLE ancestors) AND conname = $2 AND coninhcount = 0 LIMIT 1
), tables (oid) AS (SELECT conrelid FROM root UNION SELECT inhrelid FROM tables JOIN pg_inherits ON inhparent = oid
), copies AS (SELECT * FROM pg_constraint WHERE conrelid IN (TABLE tables) AND conname = $2)";

/// The rows for `format_entries`.
const FORMAT_LOOKUPS: &str = "
SELECT format('(%s, (SELECT oid FROM pg_constraint WHERE conrelid = %L::regclass AND conname = %L))', oid, conrelid::regclass, conname)
FROM copies";

/// The statement that drops the check, followed by those that add it as it is.
const FORMAT_STATEMENTS: &str = "
SELECT statement FROM (
  SELECT 1, format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname) FROM root
  UNION ALL SELECT 2, format('ALTER TABLE %s ADD CONSTRAINT %I %s', conrelid::regclass, conname, pg_get_constraintdef(oid)) FROM root
  UNION ALL SELECT 3, format('ALTER TABLE %s VALIDATE CONSTRAINT %I', conrelid::regclass, conname) FROM copies WHERE convalidated
  UNION ALL SELECT 4, format('COMMENT ON CONSTRAINT %I ON %s IS ', conname, conrelid::regclass)
    || quote_literal(obj_description(oid, 'pg_constraint')) FROM copies
) statements (number, statement) WHERE statement IS NOT NULL ORDER BY number";

/// Returns the statements that add the checks again.
pub(crate) async fn drop_violated_checks(
    transaction: &mut Transaction<'_>,
    targets: &[Target<'_>],
) -> Result<Vec<String>> {
    let (session, mut additions) = (transaction.session, Vec::new());
    for target in targets {
        for check in target
            .table
            .checks
            .iter()
            .filter(|it| is_exempt(target, it))
        {
            let query = format!(
                "SELECT EXISTS (SELECT FROM {} p WHERE CASE WHEN {KEEPS} AND {} THEN NOT ({}) END)",
                target.plan,
                format_is_reversed(&format!("p.{ID}")),
                check.expression
            );
            if session.query_values(&query, &[]).await?[0] {
                let list_texts = async |select: &str| {
                    let query = [WITH_COPIES, select].concat();
                    session
                        .query_values(&query, &[&target.table.oid, &check.invalid_name])
                        .await
                };
                let mut statements: Vec<String> = list_texts(FORMAT_STATEMENTS).await?;
                statements.extend(format_object_entries(list_texts(FORMAT_LOOKUPS).await?));
                // Another partition may have caused the drop.
                additions.extend(statements.split_off(statements.len().min(1)));
                transaction.run_statements(statements).await?;
            }
        }
    }
    Ok(additions
        .iter()
        .map(|it| preserve_expressions(it))
        .collect())
}
