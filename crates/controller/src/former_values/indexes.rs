//! The former keys that indexes keep. `EXPLAIN ANALYZE` reveals them through the counts of a bitmap scan.

use super::query_first_text;
use crate::promotion::{Server, decode_name};
use control_protocol::error::Result;
use rpc::ingress::ServiceSetup;

/// The superuser needs a session in each database.
const OPEN_DATABASES: &str =
    "UPDATE pg_catalog.pg_database SET datallowconn = true WHERE NOT datallowconn";
const SELECT_BRIN_INDEX: &str = "
SELECT c.oid::regclass::text AS value FROM pg_class c JOIN pg_am ON pg_am.oid = relam
WHERE amname = 'brin' AND relkind = 'i' AND relpersistence <> 't' LIMIT 1";
const SELECT_TABLE_WITH_DEAD_ROWS: &str = "
SELECT table_oid::regclass::text AS value FROM (
    SELECT c.oid FROM pg_class c JOIN pg_roles r ON r.oid = relowner
    WHERE relkind IN ('r', 'm') AND relpersistence <> 't' AND NOT rolsuper AND c.oid IN (SELECT indrelid FROM pg_index)
    OFFSET 0) indexed (table_oid)
WHERE bunting_count_dead_rows(table_oid) <> 0 LIMIT 1";

/// Describes an index of the snapshot compute `server` that may have a former key, and the step that removes it.
/// `is_vacuumed` tells that `remove_former_values` has just run.
pub async fn find_former_key(server: &Server, is_vacuumed: bool) -> Result<Option<String>> {
    let mut setup = crate::promotion::build_setup();
    setup.statements = OPEN_DATABASES.to_owned();
    server.service.run_setup(setup).await?;
    for database in &server.databases {
        let name = decode_name(&database.name);
        let setup = ServiceSetup {
            database: name.clone(),
            statements: include_str!("count_dead_rows.sql").to_owned(),
        };
        server.service.run_setup(setup).await?;
        let session = server.open_session(database).await?;
        let is_vacuumed = is_vacuumed && !database.is_closed;
        if !is_vacuumed && let Some(index) = query_first_text(&session, SELECT_BRIN_INDEX).await? {
            return Ok(Some(format!(
                "in database {name:?}, the BRIN index {} may hold former bounds; `bunting tenant create-token` \
                 replaces them if it has no --after, the branch is not read-only, and the database accepts connections",
                decode_name(&index)
            )));
        }
        if let Some(table) = query_first_text(&session, SELECT_TABLE_WITH_DEAD_ROWS).await? {
            let step = if is_vacuumed {
                "end the branch's writes and open transactions, also on its replicas"
            } else {
                // An instant ends with a commit, which only the `ANALYZE` writes.
                "run `VACUUM (ANALYZE, INDEX_CLEANUP ON)` before the time in --after or the protection, \
                 while no transaction from before the masking is open"
            };
            return Ok(Some(format!(
                "in database {name:?}, the indexes of table {} may hold the keys of dead rows; {step}, \
                 and then run `bunting tenant create-token`",
                decode_name(&table)
            )));
        }
    }
    Ok(None)
}
