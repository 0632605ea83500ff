//! Compares the stored generated columns of the source and the copy. A dump lacks their values, and
//! the tenant's result depends on the current functions, the settings, the encoding and the collation.

use std::collections::BTreeSet;

use super::archive::Archive;
use super::omissions::Omissions;
use super::programs::{Session, format_array, run_psql};
use super::saved_tables::SavedTables;
use super::source::Source;

pub const LIST_CHECKSUMS: &str = include_str!("generated_columns.sql");

/// Fails if a statement waits for the dump's lock on a table with such a column, because it could
/// rewrite the table before `read_source_checksums` reads it.
pub async fn lock_source_tables(
    snapshot_session: &mut Session,
    archive: &Archive,
    saved_tables: &SavedTables,
) -> anyhow::Result<()> {
    let script = r"\encoding SQL_ASCII
SELECT DISTINCT format('LOCK ONLY %s IN ACCESS SHARE MODE NOWAIT', attrelid::regclass)
FROM pg_attribute WHERE attgenerated = 's' AND attrelid = ANY (:'table_ids') \gexec";
    let ids = format_array(
        archive
            .iter_table_ids()
            .filter(|id| !saved_tables.contains_table(*id)),
    );
    snapshot_session
        .run_script(script, &[("table_ids", &ids)])
        .await
}

/// Returns the tables with such a column on which a transaction holds or awaits an exclusive lock.
pub async fn list_contended_tables(source_url: &str) -> anyhow::Result<Vec<u32>> {
    let script = "SELECT coalesce(json_agg(relation::bigint), '[]') FROM pg_locks JOIN pg_attribute ON attrelid = relation
WHERE attgenerated = 's' AND mode = 'AccessExclusiveLock'";
    Ok(serde_json::from_slice(
        &run_psql(source_url, script, &[]).await?,
    )?)
}

/// Reads the dump's snapshot through `snapshot_session`, or else the current rows.
pub async fn read_source_checksums(
    source_url: &str,
    source: &Source,
    snapshot_session: Option<Session>,
    archive: &Archive,
    omissions: &Omissions,
    saved_tables: &SavedTables,
) -> anyhow::Result<Vec<u8>> {
    let tables = archive.entries.iter().filter(|entry| entry.is_table());
    let omitted = tables.filter(|entry| {
        omissions.contains_entry(entry.id) || saved_tables.contains_table(entry.object_id)
    });
    let variables = [
        ("encoding", source.encoding.text_encoding.as_str()),
        (
            "table_ids",
            &format_array(omitted.map(|entry| entry.object_id)),
        ),
        ("is_included", "false"),
    ];
    let checksums = match snapshot_session {
        Some(session) => session.run_last_script(LIST_CHECKSUMS, &variables).await?,
        None => run_psql(source_url, LIST_CHECKSUMS, &variables).await?,
    };
    Ok([checksums, saved_tables.read_checksums()?].concat())
}

/// Returns the names of the columns whose checksum in the target is not in `source_checksums`.
pub async fn list_changed_columns(
    target_url: &str,
    source_checksums: &[u8],
) -> anyhow::Result<Vec<String>> {
    let variables = [
        ("encoding", "UTF8"),
        ("table_ids", "{}"),
        ("is_included", "false"),
    ];
    let checksums = String::from_utf8(run_psql(target_url, LIST_CHECKSUMS, &variables).await?)?;
    let expected = BTreeSet::from_iter(str::from_utf8(source_checksums)?.lines());
    let changed = checksums.lines().filter(|line| !expected.contains(line));
    let names = changed.map(|line| line.split_once(' ').map_or(line, |(_, name)| name));
    let mut names = Vec::from_iter(names.map(str::to_owned));
    names.sort();
    Ok(names)
}
