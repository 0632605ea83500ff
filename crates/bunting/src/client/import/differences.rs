//! Refuses or reports the ways in which a copy differs from its source.

use anyhow::bail;

use super::programs::query_lines;
use super::source::Source;
use super::system_objects;
use crate::output::escape_controls;

const LIST_LOGGED_RELATIONS: &str = "SELECT name FROM json_array_elements_text(:'names') name
JOIN pg_catalog.pg_class ON oid = to_regclass(name) WHERE relpersistence = 'p' ORDER BY name";

pub fn format_note(message: &str, items: &[String]) -> Option<String> {
    (!items.is_empty()).then(|| format!("{message}: {}", escape_controls(&items.join(", "))))
}

/// Fails if there are `items` to which `message` applies. With `skip_unsupported`, returns a note instead.
pub fn check_difference(
    message: &str,
    items: &[String],
    remedy: &str,
    skip_unsupported: bool,
) -> anyhow::Result<Option<String>> {
    match format_note(message, items) {
        Some(note) if !skip_unsupported => {
            bail!("{note}. {remedy}, or pass --skip-unsupported to accept the difference")
        }
        note => Ok(note),
    }
}

/// Checks the properties of the source that no dump contains, and returns notes on the accepted ones.
pub async fn check_undumped_properties(
    source: &Source,
    target_url: &str,
    skip_unsupported: bool,
) -> anyhow::Result<Vec<String>> {
    let differences = [
        (
            "a tenant cannot create or alter these system objects as the source has",
            &system_objects::list_missing_objects(source, target_url).await?,
            "Define them in another schema of the source",
        ),
        (
            "a tenant has no BYPASSRLS, so policies can hide rows from these roles",
            &source.exempt_roles,
            "Replace that attribute by policies in the source",
        ),
        (
            "\"$user\" in search_path names another schema once owner runs these objects",
            &source.user_schema_dependents,
            "Name the schemas with ALTER FUNCTION ... SET search_path in the source",
        ),
        (
            "a tenant counts its transactions anew, so a comparison of its own IDs with those in these columns can miss rows",
            &source.transaction_id_columns,
            "An application that compares them, such as an outbox's consumer, needs their values reset in the tenant. \
             Replace them by a sequence in the source",
        ),
    ];
    let notes = differences
        .into_iter()
        .map(|(message, items, remedy)| check_difference(message, items, remedy, skip_unsupported));
    notes.filter_map(Result::transpose).collect()
}

/// Returns a note on the unlogged relations of the source that the target has created as logged.
pub async fn report_unlogged_relations(
    source: &Source,
    target_url: &str,
) -> anyhow::Result<Option<String>> {
    if source.unlogged_relations.is_empty() {
        return Ok(None);
    }
    let names = serde_json::to_string(&source.unlogged_relations)?;
    Ok(format_note(
        "these unlogged tables and sequences are logged in the tenant, so their contents are durable and their writes cost log",
        &query_lines(target_url, LIST_LOGGED_RELATIONS, &[("names", &names)]).await?,
    ))
}
