//! Gives the target database the settings of the source's database and roles.

use super::differences::format_note;
use super::programs::{query_lines, run_psql, try_script};
use super::source::Source;

/// `FROM CURRENT` keeps the quoting of a list such as `search_path`.
const COPY_SETTING: &str = "
SELECT pg_catalog.format('ALTER DATABASE %I SET %I FROM CURRENT', pg_catalog.current_database(), :'name')
FROM pg_catalog.set_config(:'name', :'value', false) \\gexec";

const SET_OWNER_SEARCH_PATH: &str = "
SELECT pg_catalog.format('ALTER ROLE CURRENT_USER IN DATABASE %I SET search_path FROM CURRENT', pg_catalog.current_database())
FROM pg_catalog.set_config('search_path', :'value', false) \\gexec";

/// Copies those that change the results of queries. Returns notes on the ones that were not copied unchanged.
pub async fn copy_settings(source: &Source, target_url: &str) -> anyhow::Result<Vec<String>> {
    let mut notes = Vec::new();
    for (name, value) in &source.settings {
        let variables = [("name", name.as_str()), ("value", value.as_str())];
        if let Some(error) = try_script(target_url, COPY_SETTING, &variables).await? {
            notes.push(format!("the setting {name:?} was not copied: {error}"));
        }
    }
    if let [path] = &source.owner_search_paths[..] {
        run_psql(target_url, SET_OWNER_SEARCH_PATH, &[("value", path)]).await?;
        notes.extend(format_note(
            "the sessions of owner have the search_path of the role that it replaces",
            &source.owner_search_paths,
        ));
    }
    Ok(notes)
}

/// Copies all others. A timeout among them would apply to any later step. Returns a note on the omitted ones.
pub async fn copy_stored_settings(
    source: &Source,
    target_url: &str,
) -> anyhow::Result<Option<String>> {
    let settings = serde_json::to_string(&source.stored_settings)?;
    let failures = query_lines(
        target_url,
        include_str!("settings.sql"),
        &[("settings", &settings)],
    )
    .await?;
    Ok(format_note("these settings were not copied", &failures))
}
