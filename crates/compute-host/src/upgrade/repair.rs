//! Repairs a branch that 0.2.0 has upgraded, or a copy of one. That release left the grantors of memberships and
//! the owners of extensions with the superuser, and kept the indexes that [`CHANGED_INDEXES`] lists.
//!
//! The progress is the comment of the superuser's role, so that a copy of any instant has its own. It is a JSON
//! object with the next step of each database, by OID. An upgrade of this release stores an empty one.

use crate::postgres::{ADMIN_ROLE, DataDirectory, FALLBACK_DATABASE, connect_as_admin};
use commit_channel::OPERATOR_SOCKET_DIRECTORY;
use std::sync::Arc;
use tokio_postgres::{Client, Error};
use tracing::Instrument;

pub const CHANGED_INDEXES: &str = include_str!("changed_indexes.sql");

const READ_PROGRESS: &str = "shobj_description(10, 'pg_authid')::jsonb";
const LIST_OPEN_DATABASES: &str =
    "SELECT datname::text FROM pg_database WHERE datallowconn AND datconnlimit <> -2";
const IS_TENANT_DATABASE: &str = "(oid >= 16384 OR datdba <> 10)";

/// The SQLSTATE classes of a lost connection, a rollback, a lack of resources, a shutdown and an I/O error.
const TRANSIENT_CLASSES: [&str; 5] = ["08", "40", "53", "57", "58"];

/// `value` is an expression of type `jsonb`.
pub fn format_progress_update(value: &str) -> String {
    format!("DO $$BEGIN EXECUTE format('COMMENT ON ROLE {ADMIN_ROLE} IS %L', {value}); END$$")
}

/// `owner` is an expression that may refer to the row of `pg_extension`.
pub fn format_extension_update(owner: &str) -> String {
    include_str!("extension_owners.sql").replace("{owner}", owner)
}

async fn connect_to(directory: &DataDirectory, database: &str) -> Result<Client, Error> {
    let socket_directory = directory.get_short_path().join(OPERATOR_SOCKET_DIRECTORY);
    let client = connect_as_admin(&socket_directory, database).await?;
    let settings = "SET standard_conforming_strings = on; SET lock_timeout = 0; SET jit = off";
    client.batch_execute(settings).await?;
    Ok(client)
}

async fn query_texts(client: &Client, query: &str) -> Result<Vec<String>, Error> {
    let rows = client.query_typed(query, &[]).await?;
    rows.iter().map(|row| row.try_get(0)).collect()
}

/// A tenant can cause an error that every attempt repeats, and must still be able to connect and correct it.
fn log_permanent_error(result: Result<(), Error>, subject: &str) -> Result<(), Error> {
    let is_permanent = |code: &str| !TRANSIENT_CLASSES.iter().any(|it| code.starts_with(it));
    match result.as_ref().err().and_then(Error::as_db_error) {
        Some(error) if is_permanent(error.code().code()) => {
            let sqlstate = error.code().code();
            tracing::warn!(subject, sqlstate, "cannot repair an earlier upgrade");
            Ok(())
        }
        _ => result,
    }
}

/// Returns whether a query could use a changed index, because `repair_upgrade` has not marked it yet.
pub async fn has_unrepaired_index(directory: &DataDirectory) -> Result<bool, Error> {
    let client = connect_to(directory, FALLBACK_DATABASE).await?;
    let unrepaired = format!(
        "{LIST_OPEN_DATABASES} AND {IS_TENANT_DATABASE}
            AND ({READ_PROGRESS} IS NULL OR {READ_PROGRESS} ->> oid::text = 'catalog')"
    );
    let valid_indexes = format!(
        "SELECT relname::text FROM pg_index JOIN pg_class c ON c.oid = indexrelid
         WHERE relkind = 'i' AND indisvalid AND indexrelid IN ({CHANGED_INDEXES})"
    );
    for database in query_texts(&client, &unrepaired).await? {
        let client = connect_to(directory, &database).await?;
        if !query_texts(&client, &valid_indexes).await?.is_empty() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns once no query can use a changed index. Their rebuild continues beside the clients.
pub async fn repair_upgrade(directory: &Arc<DataDirectory>) -> Result<(), Error> {
    let client = connect_to(directory, FALLBACK_DATABASE).await?;
    let query = format!("SELECT coalesce({READ_PROGRESS}::text, '')");
    match &*query_texts(&client, &query).await?.concat() {
        "{}" => return Ok(()),
        "" => {
            let progress = format_progress_update(&format!(
                "(SELECT jsonb_object_agg(oid, 'catalog') FROM pg_database WHERE {IS_TENANT_DATABASE})"
            ));
            let script = format!("{}; {progress}", include_str!("memberships.sql"));
            log_permanent_error(client.batch_execute(&script).await, "memberships")?;
        }
        _ => {}
    }
    // A database that admits no connections waits for a later start.
    let format_list =
        |step: &str| format!("{LIST_OPEN_DATABASES} AND {READ_PROGRESS} ->> oid::text = '{step}'");
    for database in query_texts(&client, &format_list("catalog")).await? {
        log_permanent_error(repair_catalog(directory, &database).await, &database)?;
    }
    let databases = query_texts(&client, &format_list("indexes")).await?;
    let directory = directory.clone();
    // It ends with the server, whose next start continues.
    let rebuild = async move {
        for database in databases {
            if let Err(error) = rebuild_indexes(&directory, &database).await {
                let sqlstate = error.code().map(|it| it.code());
                tracing::warn!(database, sqlstate, "the rebuild of indexes was interrupted");
            }
        }
    };
    tokio::spawn(rebuild.in_current_span());
    Ok(())
}

/// The upgrade has lost each extension's owner. The database's owner can drop the extension with its database anyway.
async fn repair_catalog(directory: &DataDirectory, database: &str) -> Result<(), Error> {
    let current = "FROM pg_database WHERE datname = current_database()";
    let extensions = format_extension_update(&format!("(SELECT datdba {current})"));
    let progress = format_progress_update(&format!(
        "(SELECT {READ_PROGRESS} || jsonb_build_object(oid, 'indexes') {current})"
    ));
    // The update of a table's row invalidates the plans of replicas.
    let script = format!(
        "{extensions};
         WITH invalid AS (
           UPDATE pg_index SET indisvalid = false FROM pg_class c
           WHERE c.oid = indexrelid AND relkind = 'i' AND indexrelid IN ({CHANGED_INDEXES}) RETURNING indrelid)
         UPDATE pg_class SET relhasindex = true WHERE oid IN (TABLE invalid); {progress}"
    );
    let client = connect_to(directory, database).await?;
    client.batch_execute(&script).await
}

/// `REINDEX` calls an index's functions as its table's owner. An index whose rebuild fails stays invalid.
async fn rebuild_indexes(directory: &DataDirectory, database: &str) -> Result<(), Error> {
    let invalid = format!(
        "FROM pg_index JOIN pg_class c ON c.oid = indexrelid
         WHERE relkind = 'i' AND relpersistence <> 't' AND NOT indisvalid AND indexrelid IN ({CHANGED_INDEXES})"
    );
    // An interrupted or failed REINDEX CONCURRENTLY leaves an index with such a name.
    let is_leftover = "relname ~ '_cc(new|old)[0-9]*$'";
    let removals = format!(
        "SELECT 'DROP INDEX CONCURRENTLY IF EXISTS ' || c.oid::regclass {invalid} AND {is_leftover}"
    );
    let rebuilds = format!(
        "SELECT concat('REINDEX INDEX ', CASE WHEN NOT indisexclusion THEN 'CONCURRENTLY ' END, c.oid::regclass)
         {invalid} AND NOT {is_leftover}"
    );
    let remaining_rebuilds = include_str!("rebuild_with_search_path.sql")
        .replace("{indexes}", &format!("SELECT c.oid {invalid}"));
    for query in [&removals, &rebuilds, &removals, &remaining_rebuilds] {
        // A session caches an index's expressions with their SQL functions inlined, and ignores a later setting of those.
        let client = connect_to(directory, database).await?;
        for statement in query_texts(&client, query).await? {
            log_permanent_error(client.batch_execute(&statement).await, &statement)?;
        }
    }
    let progress = format_progress_update(&format!(
        "(SELECT {READ_PROGRESS} - oid::text FROM pg_database WHERE datname = current_database())"
    ));
    let client = connect_to(directory, database).await?;
    client.batch_execute(&progress).await
}
