//! The ledger entries that make an undo with an idempotency key commit at most once.

use super::ledger::LEDGER;
use crate::sql::format_literal;
use crate::undo::Options;
use crate::{Result, Session};
use api::UndoResult;

/// Returns the literal that precedes the result, as JSON, in the entry's `kind`.
fn format_kind_prefix(options: &Options) -> Option<String> {
    Some(format!("'request {} '", options.operation_id?))
}

/// Returns the result of the committed undo with the same `options.operation_id`, if there is one.
pub async fn read_applied_result(
    session: &Session,
    options: &Options,
) -> Result<Option<UndoResult>> {
    #[derive(serde::Deserialize)]
    struct Entry {
        result: UndoResult,
    }
    let Some(prefix) = format_kind_prefix(options) else {
        return Ok(None);
    };
    let query = format!(
        "SELECT substr(kind, length({prefix}) + 1)::json AS result FROM {LEDGER} WHERE kind ^@ {prefix}"
    );
    let mut entries: Vec<Entry> = session.query_records(&query, &[]).await?;
    Ok(entries.pop().map(|entry| entry.result))
}

/// Must run in the undo's transaction. Omits `conflicts`, whose keys not every reader of the ledger may see.
pub(super) async fn record_applied_result(
    session: &Session,
    options: &Options,
    result: &UndoResult,
) -> Result<()> {
    let Some(prefix) = format_kind_prefix(options) else {
        return Ok(());
    };
    let mut result = result.clone();
    result.conflicts.clear();
    let json = format_literal(&serde_json::json!(result).to_string());
    let insert = format!(
        "INSERT INTO {LEDGER} SELECT gen_random_uuid(), '{{}}', 0, {prefix} || {json}, false, '{{}}'
WHERE NOT EXISTS (SELECT FROM {LEDGER} WHERE kind ^@ {prefix})"
    );
    session.run_statements(&insert).await
}
