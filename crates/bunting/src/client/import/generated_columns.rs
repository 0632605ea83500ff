//! Compares the stored generated columns of the source and the copy. A dump lacks their values, and
//! the tenant's result depends on the current functions, the settings, the encoding and the collation.

use std::collections::BTreeSet;

use super::programs::{format_array, run_psql};
use super::session::Session;

const LIST_CHECKSUMS: &str = include_str!("generated_columns.sql");

/// Reads the tables `table_ids` in the snapshot of `session`, whose settings it changes.
pub async fn read_source_checksums(
    session: &mut Session,
    table_ids: &[u32],
) -> anyhow::Result<Vec<u8>> {
    let ids = format_array(table_ids.iter().copied());
    session
        .run_script(
            LIST_CHECKSUMS,
            &[("table_ids", &ids), ("is_included", "true")],
        )
        .await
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
