//! Detects changes of what only the initial copy has, and `pg_dump --schema-only` lacks: roles, settings,
//! privileges on the database, and the rows of extensions' configuration tables.

use crate::{comparison::format_digest, connection::Connection};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A dump has only the rows that meet the condition, which starts with `WHERE`.
const LIST_CONFIGURATION_TABLES: &str = "SELECT id::regclass, condition
  FROM pg_extension, unnest(extconfig, extcondition) tables (id, condition) JOIN pg_class c ON c.oid = id
  WHERE relkind = 'r' AND has_table_privilege(id, 'SELECT')";

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Property {
    /// `None` for a property of the database.
    role_name: Option<String>,
    name: String,
    digest: String,
}

#[derive(Default, Serialize, Deserialize)]
pub struct CopiedState {
    /// The roles whose properties count.
    role_names: BTreeSet<String>,
    properties: BTreeSet<Property>,
}

impl CopiedState {
    pub fn read_from(source: &Connection) -> Result<Self> {
        let mut properties: BTreeSet<Property> =
            source.query_json(include_str!("copied_once.sql"))?;
        for row in source.execute_sql(LIST_CONFIGURATION_TABLES)? {
            let (table, condition) = (&row[0], &row[1]);
            let digest = format_digest(&["*".to_owned()]);
            properties.insert(Property {
                role_name: None,
                name: format!("the rows of {table}"),
                digest: source.query_text(&format!(
                    "SELECT {digest} FROM (SELECT * FROM ONLY {table} {condition}) t"
                ))?,
            });
        }
        Ok(Self {
            role_names: BTreeSet::new(),
            properties,
        })
    }

    /// Omits the other roles, which may belong to other databases of the server.
    pub fn select_roles(mut self, role_names: BTreeSet<String>) -> Self {
        let is_selected = |name: &String| role_names.contains(name);
        self.properties
            .retain(|it| it.role_name.as_ref().is_none_or(is_selected));
        Self { role_names, ..self }
    }

    /// Returns the names of the properties that differ in `source`.
    pub fn list_changes(&self, source: &Connection) -> Result<BTreeSet<String>> {
        let current = Self::read_from(source)?.select_roles(self.role_names.clone());
        // A refused cut-over asks for this membership, which the tenant can lack. The write stop adds this setting.
        let additions = (current.properties.difference(&self.properties))
            .filter(|it| !it.name.ends_with(" in pg_signal_backend"))
            .filter(|it| it.name != "the setting default_transaction_read_only of the database");
        let changes = self
            .properties
            .difference(&current.properties)
            .chain(additions);
        Ok(changes.map(|it| it.name.clone()).collect())
    }
}
