//! Finds the source's changes to `pg_catalog` and `information_schema`, which no dump contains.

use std::collections::HashSet;

use super::programs::query_lines;
use super::source::Source;

pub async fn list_system_objects(url: &str, is_source: bool) -> anyhow::Result<Vec<String>> {
    let script = include_str!("system_objects.sql");
    query_lines(url, script, &[("is_source", &is_source.to_string())]).await
}

/// Returns the names of the objects that the target lacks, or defines differently.
pub async fn list_missing_objects(
    source: &Source,
    target_url: &str,
) -> anyhow::Result<Vec<String>> {
    if source.changed_system_objects.is_empty() {
        return Ok(Vec::new());
    }
    let present = HashSet::<String>::from_iter(list_system_objects(target_url, false).await?);
    let lines = source.changed_system_objects.iter();
    Ok(lines
        .filter(|line| !present.contains(*line))
        .filter_map(|line| Some(line.split_once(' ')?.1.to_owned()))
        .collect())
}
