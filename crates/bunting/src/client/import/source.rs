//! Reads the properties of the source database, and refuses one that cannot be copied exactly.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use serde::Deserialize;

use super::archive::Archive;
use super::differences::format_note;
use super::encoding::SourceEncoding;
use super::locale::SourceLocale;
use super::pooler::check_private_sessions;
use super::programs::run_psql;
use super::roles::list_system_privileges;
use super::system_objects::list_system_objects;
use crate::output::escape_controls;

/// The value -1234.5 as a tenant formats `money`. A dump holds this type in the source's format.
const MONEY_SAMPLE: &str = "-$1,234.50";

pub const READ_ACCESS_VERSIONS: &str = include_str!("access_versions.sql");

/// An old server returns no field for a feature that it lacks.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Source {
    #[serde(skip)]
    pub url: String,
    pub major_version: u32,
    pub locale: SourceLocale,
    /// `None` if no column or domain has the type `money`.
    money_sample: Option<String>,
    pub settings: BTreeMap<String, String>,
    /// The other settings of the database, and those of its roles, as `settings.sql` reads them.
    pub stored_settings: Vec<serde_json::Value>,
    /// The distinct `search_path` values of the roles that the owner role replaces, with `"$user"`
    /// resolved. It is empty if `"$user"` keeps its meaning.
    pub owner_search_paths: Vec<String>,
    /// The functions and materialized views for which `"$user"` would name another schema.
    pub user_schema_dependents: Vec<String>,
    pub has_generated_columns: bool,
    /// Whether the source URL's role has the privileges to lock the tables of a dump.
    pub may_read_all_tables: bool,
    /// The columns whose type or default is a transaction ID or a snapshot.
    pub transaction_id_columns: Vec<String>,
    /// The quoted, qualified names of the unlogged tables and sequences.
    pub unlogged_relations: Vec<String>,
    /// Those of `roles` that rely on `BYPASSRLS`.
    pub exempt_roles: Vec<String>,
    /// The same for superusers, and for the source URL's role if it only reads.
    exempt_administrative_roles: Vec<String>,
    pub estimated_row_count: u64,
    /// The roles to create.
    pub roles: Vec<String>,
    /// The records that `roles.sql` reads.
    pub memberships: Vec<serde_json::Value>,
    /// For each role that a restrictive policy names, those of `roles` that inherit from it.
    pub restricted_members: BTreeMap<String, Vec<String>>,
    /// A role, or `None` for `PUBLIC`, with one of its privileges on the database.
    pub database_privileges: Vec<(Option<String>, String)>,
    pub noinherit_roles: Vec<String>,
    owner_members: Vec<String>,
    /// The names of the functions in `unproven_object_ids`, by OID.
    unproven_functions: BTreeMap<u32, String>,
    /// The functions and schemas on which `PUBLIC` must lose its default privilege, as
    /// `pg_identify_object` names them but without quotes.
    pub private_objects: Vec<String>,
    pub restrictive_policy_ids: BTreeSet<u32>,
    /// Quoted, qualified names by OID.
    pub materialized_views: BTreeMap<u32, String>,
    /// The relations and functions that may reach more rows under the owner role (`access.sql`).
    pub unproven_object_ids: BTreeSet<u32>,
    /// The names of the relations among them.
    pub unproven_relations: Vec<String>,
    /// The result of `access_versions.sql` from before `access.sql` ran.
    #[serde(skip)]
    object_versions: BTreeMap<u32, i32>,
    /// The extension's OID for each "SCHEMA NAME OWNER" of a configuration table or sequence.
    pub extension_relations: BTreeMap<String, u32>,
    forced_policy_tables: Vec<String>,
    /// The tables whose policies apply to the source URL's role.
    unreadable_tables: Vec<String>,
    is_standby: bool,
    subscriptions: Vec<String>,
    tablespaces: Vec<String>,
    #[serde(skip)]
    pub encoding: SourceEncoding,
    /// The lines of `system_privileges.sql` for the privileges that `PUBLIC` lacks.
    #[serde(skip)]
    pub denied_system_privileges: Vec<String>,
    /// The lines of `system_objects.sql`.
    #[serde(skip)]
    pub changed_system_objects: Vec<String>,
}

impl Source {
    /// Returns notes on the properties that a tenant does not share.
    pub fn list_differences(&self) -> Vec<String> {
        let mut unproven_functions = Vec::from_iter(self.unproven_functions.values().cloned());
        unproven_functions.sort();
        let lists = [
            (
                "only owner may call these functions, because they may reach more rows than in the source; check their owners here, then grant EXECUTE",
                &unproven_functions,
            ),
            (
                "these members of the source's role owner are not members of the tenant's",
                &self.owner_members,
            ),
            (
                "these roles were copied without SUPERUSER and BYPASSRLS, so policies apply to them",
                &self.exempt_administrative_roles,
            ),
            ("these subscriptions were not copied", &self.subscriptions),
            (
                "the contents of these tablespaces are in the default tablespace",
                &self.tablespaces,
            ),
            (
                "all rows of these tables were copied, but their forced policies apply to the role owner, also in views and in the next REFRESH",
                &self.forced_policy_tables,
            ),
        ];
        lists
            .iter()
            .filter_map(|(message, names)| format_note(message, names))
            .collect()
    }

    /// Fails unless the objects of `archive` are still as `access.sql` has read them, and so were in
    /// the dump too. `current_versions` is a result of `access_versions.sql`.
    pub fn check_inspected_objects(
        &self,
        archive: &Archive,
        current_versions: &BTreeMap<u32, i32>,
    ) -> anyhow::Result<()> {
        for entry in &archive.entries {
            let is_inspected = match self.object_versions.get(&entry.object_id) {
                None => !entry.affects_access(),
                version => version == current_versions.get(&entry.object_id),
            };
            ensure!(
                is_inspected,
                "{} was created or altered in the source while the import started; repeat the import",
                entry.format_name()
            );
        }
        Ok(())
    }
}

pub async fn inspect_source(url: &str, declared_encoding: Option<&str>) -> anyhow::Result<Source> {
    check_private_sessions(url).await?;
    let encoding = SourceEncoding::read_from(url, declared_encoding).await?;
    let source = read_catalogs(url, encoding, "[]").await?;
    source.encoding.check_columns(url).await?;
    source
        .encoding
        .check_name_lengths(url, &source.roles)
        .await?;
    Ok(source)
}

/// `inherited_roles` is a JSON array of the roles that the tenant has granted to its owner role.
pub async fn read_catalogs(
    url: &str,
    encoding: SourceEncoding,
    inherited_roles: &str,
) -> anyhow::Result<Source> {
    let variables = [
        ("encoding", encoding.text_encoding.as_str()),
        ("inherited_roles", inherited_roles),
    ];
    let object_versions = run_psql(url, READ_ACCESS_VERSIONS, &[]).await?;
    let script = include_str!("source.sql")
        .replace("{access.sql}", include_str!("access.sql"))
        .replace("{user_schemas.sql}", include_str!("user_schemas.sql"));
    let output = run_psql(url, &script, &variables).await;
    let mut source: Source =
        serde_json::from_slice(&output.map_err(|error| encoding.add_hint(error))?)?;
    check_money_format(source.money_sample.as_deref())?;
    ensure!(
        source.unreadable_tables.is_empty(),
        "row security hides rows of {} from the role in --from; use a role with BYPASSRLS, \
         or the tables' owner after ALTER TABLE ... NO FORCE ROW LEVEL SECURITY",
        escape_controls(&source.unreadable_tables.join(", "))
    );
    ensure!(
        !source.is_standby || source.unlogged_relations.is_empty(),
        "it is a standby, which lacks the contents of the unlogged relations {}; name the primary in --from",
        escape_controls(&source.unlogged_relations.join(", "))
    );
    ensure!(
        source.owner_search_paths.len() <= 1,
        "one role replaces the owners of its objects, and \"$user\" gives them different values of search_path: {}. \
         Use the application's role in --from, or add a value such as options=-csearch_path%3DSCHEMA,public to the URL's query",
        escape_controls(&source.owner_search_paths.join("; "))
    );
    source.changed_system_objects = list_system_objects(url, true).await?;
    source.denied_system_privileges = list_system_privileges(url, false).await?;
    source.encoding = encoding;
    source.object_versions = serde_json::from_slice(&object_versions)?;
    source.url = url.to_owned();
    Ok(source)
}

/// A tenant would read "$ 1,50" as 150.00.
fn check_money_format(sample: Option<&str>) -> anyhow::Result<()> {
    let sample = sample.unwrap_or(MONEY_SAMPLE);
    ensure!(
        sample == MONEY_SAMPLE,
        "its lc_monetary formats money as {sample:?}, and a tenant reads {MONEY_SAMPLE:?}; \
         for a currency with two decimal places, add options=-clc_monetary%3DC to the URL's query"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_money_in_another_format() {
        assert!(check_money_format(None).is_ok());
        assert!(check_money_format(Some("-$1,234.50")).is_ok());
        for sample in ["-$ 1.234,50", "-$1.235", "-1.234,50 €"] {
            assert!(check_money_format(Some(sample)).is_err(), "{sample}");
        }
    }
}
