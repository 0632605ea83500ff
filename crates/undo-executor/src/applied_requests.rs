//! The ledger entries that make an undo with an idempotency key commit at most once.

use outcomes::UndoResult;
use pg_session::Session;
use undo_plan::Result;
use undo_plan::ledger::{ENTRIES, LEDGER};
use undo_plan::options::Options;
use undo_plan::sql::format_literal;

/// Returns the result of the committed undo with the same `options.operation_id` or `earlier_operation_id`, if there is one.
pub async fn read_applied_result(
    session: &Session,
    options: &Options,
) -> Result<Option<UndoResult>> {
    #[derive(serde::Deserialize)]
    struct Entry {
        result: UndoResult,
    }
    let Some(id) = options.operation_id else {
        return Ok(None);
    };
    let earlier_id = options.earlier_operation_id.unwrap_or(id);
    let query =
        format!("SELECT result FROM {ENTRIES} entry WHERE request_id IN ('{id}', '{earlier_id}')");
    let mut entries: Vec<Entry> = session.query_records(&query, &[]).await?;
    Ok(entries.pop().map(|entry| entry.result))
}

/// Returns whether an undo with `operation_id` has committed. The database need not have a ledger.
pub async fn is_request_applied(session: &Session, operation_id: u64) -> Result<bool> {
    let query = format!("SELECT pg_catalog.to_regclass('{LEDGER}') IS NOT NULL");
    if !session.query_values::<bool>(&query, &[]).await?[0] {
        return Ok(false);
    }
    let query =
        format!("SELECT EXISTS (SELECT FROM {ENTRIES} entry WHERE request_id = '{operation_id}')");
    Ok(session.query_values(&query, &[]).await?[0])
}

/// Must run in the undo's transaction. Omits `conflicts`, whose keys not every reader of the ledger may see.
pub(crate) async fn record_applied_result(
    session: &Session,
    options: &Options,
    result: &UndoResult,
) -> Result<()> {
    let Some(id) = options.operation_id else {
        return Ok(());
    };
    let mut result = result.clone();
    result.conflicts.clear();
    let json = format_literal(&serde_json::json!(result).to_string());
    // A repetition may reach a controller of release c1fd502.
    let earlier_id = options
        .earlier_operation_id
        .filter(|_| options.packs_ledger);
    for id in earlier_id.into_iter().chain([id]) {
        let insert = format!(
            "INSERT INTO {LEDGER} (entry_type, request_id, result) SELECT 'request', '{id}', {json}
WHERE NOT EXISTS (SELECT FROM {ENTRIES} entry WHERE request_id = '{id}')"
        );
        session.run_statements(&insert).await?;
    }
    Ok(())
}
