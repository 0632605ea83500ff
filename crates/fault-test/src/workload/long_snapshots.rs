//! Long snapshots on a replica, which read through an index while the writer rebuilds it and its table.
//!
//! Each row of `versions` holds the value of `latest_version`, and one transaction raises all of them.

use std::time::Duration;

use rand::seq::IndexedRandom;

use super::session::Session;

const ROW_COUNT: i64 = 200;
const SNAPSHOT_MILLISECONDS_MAX: u64 = 900;
const REBUILD_STATEMENTS: [&str; 3] = [
    "REINDEX INDEX CONCURRENTLY versions_version",
    "REINDEX INDEX versions_version",
    "VACUUM FULL versions",
];
/// An interrupted `REINDEX CONCURRENTLY` leaves an invalid index. An abandoned request may still rename or drop it, so
/// the name must come from the query's snapshot: `regclass` prints the current name, or the OID of a dropped index.
const DROP_INVALID_INDEXES: &str = "DO $$ DECLARE name text; BEGIN
    FOR name IN SELECT relname FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid
        WHERE indrelid = 'versions'::regclass AND NOT indisvalid
    LOOP EXECUTE 'DROP INDEX IF EXISTS ' || name; END LOOP; END $$";

pub fn format_creation() -> String {
    format!(
        "CREATE TABLE latest_version AS SELECT 0 AS version;
         CREATE TABLE versions AS SELECT 0 AS version FROM generate_series(1, {ROW_COUNT});
         CREATE INDEX versions_version ON versions (version);"
    )
}

pub async fn rebuild_versions(session: &Session) -> anyhow::Result<()> {
    session.execute_sql(DROP_INVALID_INDEXES).await?;
    let update = "UPDATE latest_version SET version = version + 1; UPDATE versions SET version = version + 1";
    session.execute_sql(update).await?;
    let statement = REBUILD_STATEMENTS.choose(&mut rand::rng());
    session.execute_sql(statement.unwrap_or(&"")).await
}

/// The first statement does not lock `versions`, so redo has no reason to cancel the snapshot.
pub async fn read_versions(session: &Session) -> anyhow::Result<()> {
    let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT version FROM latest_version";
    let version = session
        .query_integers(begin)
        .await?
        .into_iter()
        .sum::<i64>();
    let milliseconds = rand::random_range(0..SNAPSHOT_MILLISECONDS_MAX);
    tokio::time::sleep(Duration::from_millis(milliseconds)).await;
    let read = format!("SELECT count(*) FROM versions WHERE version = {version}; COMMIT");
    session.record_long_snapshot(session.query_integers(&read).await?, vec![ROW_COUNT]);
    Ok(())
}
