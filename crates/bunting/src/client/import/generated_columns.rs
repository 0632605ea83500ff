//! Compares the stored generated columns of the source and the copy. A dump lacks their values, and
//! the tenant's result depends on the current functions, the settings, the encoding and the collation.

use std::collections::BTreeSet;

use super::archive::Archive;
use super::omissions::Omissions;
use super::programs::{Session, is_connection_limit_error, run_psql};
use super::source::Source;

const LIST_CHECKSUMS: &str = include_str!("generated_columns.sql");

/// Returns `None` if the source allows no second connection, which the dump needs.
pub async fn open_snapshot_session(source_url: &str) -> anyhow::Result<Option<Session>> {
    let session = Session::export_snapshot(source_url).await?;
    match run_psql(source_url, "", &[]).await {
        Err(error) if is_connection_limit_error(&error) => {
            session.close_connection().await?;
            Ok(None)
        }
        result => result.map(|_| Some(session)),
    }
}

/// Reads the dump's snapshot through `snapshot_session`, or else the current rows.
pub async fn read_source_checksums(
    source_url: &str,
    source: &Source,
    snapshot_session: Option<Session>,
    archive: &Archive,
    omissions: &Omissions,
) -> anyhow::Result<Vec<u8>> {
    let tables = archive.entries.iter().filter(|entry| entry.is_table());
    let omitted = tables.filter(|entry| omissions.contains_entry(entry.id));
    let ids = Vec::from_iter(omitted.map(|entry| entry.object_id.to_string()));
    let variables = [
        ("encoding", source.encoding.text_encoding.as_str()),
        ("omitted_ids", &format!("{{{}}}", ids.join(","))),
    ];
    match snapshot_session {
        Some(session) => session.run_last_script(LIST_CHECKSUMS, &variables).await,
        None => run_psql(source_url, LIST_CHECKSUMS, &variables).await,
    }
}

/// Returns the names of the columns whose checksum in the target is not in `source_checksums`.
pub async fn list_changed_columns(
    target_url: &str,
    source_checksums: &[u8],
) -> anyhow::Result<Vec<String>> {
    let variables = [("encoding", "UTF8"), ("omitted_ids", "{}")];
    let checksums = String::from_utf8(run_psql(target_url, LIST_CHECKSUMS, &variables).await?)?;
    let expected = BTreeSet::from_iter(str::from_utf8(source_checksums)?.lines());
    let changed = checksums.lines().filter(|line| !expected.contains(line));
    let names = changed.map(|line| line.split_once(' ').map_or(line, |(_, name)| name));
    let mut names = Vec::from_iter(names.map(str::to_owned));
    names.sort();
    Ok(names)
}
