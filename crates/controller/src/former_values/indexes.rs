//! The former keys that indexes keep. `EXPLAIN ANALYZE` reveals them through the counts of a bitmap scan,
//! and the bounds in inner pages through the number of pages that a search reads.

use super::{FormerValue, Text, query_first_text};
use crate::promotion::{Server, decode_name};
use control_protocol::error::Result;
use pg_session::Session;
use rpc::ingress::ServiceSetup;
use std::collections::HashMap;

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
/// Assumes that a hash or bloom index has no key but in its entries. No check can read the bounds of the other methods.
const IS_UNCHECKED: &str = "amname NOT IN ('btree', 'brin', 'hash', 'bloom')";
const HAS_FORMER_BOUND: &str = "amname = 'btree' AND bunting_has_former_bound(index_oid)";
/// A rebuild that waits for a lock blocks the table's other sessions.
const SET_LOCK_TIMEOUT: &str = "SET lock_timeout = '10s'";

/// By the name of their database, the qualified names of indexes.
pub type IndexNames = HashMap<String, Vec<String>>;

async fn list_indexes(session: &Session, condition: &str) -> Result<Vec<String>> {
    let query = format!(
        "SELECT index_oid::regclass::text AS value FROM (
            SELECT c.oid, amname FROM pg_index JOIN pg_class c ON c.oid = indexrelid JOIN pg_am ON pg_am.oid = c.relam
                JOIN pg_class t ON t.oid = indrelid JOIN pg_roles r ON r.oid = t.relowner
            WHERE t.relkind IN ('r', 'm') AND t.relpersistence <> 't' AND NOT rolsuper
            OFFSET 0) tenant_index (index_oid, amname)
        WHERE {condition} ORDER BY index_oid"
    );
    let rows: Vec<Text> = session.query_records(&query, &[]).await?;
    Ok(Vec::from_iter(rows.into_iter().map(|row| row.value)))
}

/// Rebuilds `names`, and each index of the session's database whose bounds cannot be checked.
pub async fn rebuild_indexes(session: &Session, names: &[String]) -> Result<()> {
    let unchecked = list_indexes(session, IS_UNCHECKED).await?;
    session.run_statements(SET_LOCK_TIMEOUT).await?;
    for name in unchecked.iter().chain(names) {
        let statement = format!("REINDEX INDEX {name}");
        session.run_statements(&statement).await?;
    }
    Ok(())
}

/// Describes an index of the snapshot compute `server` that may have a former key, and the step that removes it.
/// `is_vacuumed` tells that `remove_former_values` has just run.
pub async fn find_former_key(server: &Server, is_vacuumed: bool) -> Result<Option<FormerValue>> {
    let mut setup = crate::promotion::build_setup();
    setup.statements = OPEN_DATABASES.to_owned();
    server.service.run_setup(setup).await?;
    let (mut descriptions, mut outdated_indexes) = (Vec::new(), IndexNames::new());
    for database in &server.databases {
        let name = decode_name(&database.name);
        let functions = [
            include_str!("count_dead_rows.sql"),
            include_str!("check_bounds.sql"),
        ];
        let setup = ServiceSetup {
            database: name.clone(),
            statements: functions.join(";\n"),
        };
        server.service.run_setup(setup).await?;
        let session = server.open_session(database).await?;
        let description = check_entries(&session, is_vacuumed && !database.is_closed).await?;
        if let Some(description) = description {
            return Ok(Some(FormerValue {
                description: format!("in database {name:?}, {description}"),
                may_be_transient: is_vacuumed,
                outdated_indexes,
            }));
        }
        let names = list_indexes(&session, HAS_FORMER_BOUND).await?;
        if !names.is_empty() {
            let list = decode_name(&names.join(", "));
            descriptions.push(format!("of {list} in database {name:?}"));
            outdated_indexes.insert(database.name.clone(), names);
        }
    }
    Ok((!descriptions.is_empty()).then(|| FormerValue {
        description: format!(
            "the inner pages {} have keys that no row has any more; run `REINDEX INDEX` on each, \
             before any time in --after, and then run `bunting tenant create-token`",
            descriptions.join(" and ")
        ),
        may_be_transient: is_vacuumed,
        outdated_indexes,
    }))
}

async fn check_entries(session: &Session, is_vacuumed: bool) -> Result<Option<String>> {
    if !is_vacuumed {
        let index = match query_first_text(session, SELECT_BRIN_INDEX).await? {
            Some(index) => Some(format!("BRIN index {index}")),
            None => (list_indexes(session, IS_UNCHECKED).await?.first())
                .map(|index| format!("index {index}")),
        };
        if let Some(index) = index {
            return Ok(Some(format!(
                "the {} may hold former bounds; `bunting tenant create-token` replaces them \
                 if it has no --after, the branch is not read-only, and the database accepts connections",
                decode_name(&index)
            )));
        }
    }
    let step = if is_vacuumed {
        "end the branch's writes and open transactions, also on its replicas"
    } else {
        // An instant ends with a commit, which only the `ANALYZE` writes.
        "run `VACUUM (ANALYZE, INDEX_CLEANUP ON)` before the time in --after or the protection, \
         while no transaction from before the masking is open"
    };
    let table = query_first_text(session, SELECT_TABLE_WITH_DEAD_ROWS).await?;
    Ok(table.map(|table| {
        format!(
            "the indexes of table {} may hold the keys of dead rows; {step}, \
             and then run `bunting tenant create-token`",
            decode_name(&table)
        )
    }))
}
