//! The database that an import fills. The copy is built in a staging database, which replaces the
//! empty one in one transaction, so a failure changes nothing there.

use anyhow::{Context, bail};
use api::ErrorCode;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Url;

use super::locale::TargetLocale;
use super::programs::run_psql;
use crate::client::psql::override_environment;
use crate::output::escape_controls;

/// A tenant can neither drop nor rename it.
const MAINTENANCE_DATABASE: &str = "postgres";

/// Prints nothing for a missing database.
const READ_OWNERSHIP: &str =
    "SELECT pg_has_role(datdba, 'USAGE') FROM pg_database WHERE datname = :'database'";

/// `pg_shdepend` lacks the objects of predefined roles, and `pg_depend` those outside a schema.
const FIND_OBJECT: &str = "
SET search_path = pg_catalog;
SELECT type || ' ' || identity FROM (
  SELECT classid, objid FROM pg_shdepend JOIN pg_database ON oid = dbid WHERE datname = current_database() AND deptype = 'o'
  UNION ALL SELECT classid, objid FROM pg_depend WHERE refclassid = 'pg_namespace'::regclass AND objid >= 16384
) objects, pg_identify_object(classid, objid, 0) WHERE coalesce(schema, '') !~ '^pg_|^information_schema$' LIMIT 1";

const FIND_OTHER_DATABASE: &str = "SELECT datname FROM pg_database
WHERE datname NOT IN ('postgres', 'template0', 'template1', :'database', :'staging') LIMIT 1";

/// A database with sessions cannot be renamed.
const SWAP_DATABASES: &str = r#"
SELECT EXISTS (SELECT FROM pg_database WHERE datname = :'database') AS exists \gset
BEGIN;
\if :exists
  SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE datname = :'database' AND pg_has_role(usesysid, 'USAGE');
  ALTER DATABASE :"database" RENAME TO :"replaced";
\endif
ALTER DATABASE :"staging" RENAME TO :"database";
COMMIT"#;

pub struct TargetDatabase {
    branch_url: Url,
    name: String,
    staging_name: String,
    replaced_name: String,
}

impl TargetDatabase {
    pub fn new(branch: &api::Branch, name: &str) -> anyhow::Result<Self> {
        let id: u32 = rand::random();
        Ok(Self {
            branch_url: override_environment(&branch.url)?.parse()?,
            name: name.to_owned(),
            staging_name: format!("import_{id:08x}"),
            replaced_name: format!("replaced_{id:08x}"),
        })
    }

    /// Returns the staging database's URL. Fails unless the target is missing or empty.
    pub async fn create_staging_database(&self, locale: &TargetLocale) -> anyhow::Result<String> {
        self.check_emptiness(&self.name).await?;
        let url = self.format_url(MAINTENANCE_DATABASE);
        locale.create_database(&url, &self.staging_name).await?;
        Ok(self.format_url(&self.staging_name))
    }

    pub async fn drop_staging_database(&self) -> anyhow::Result<()> {
        self.drop_database(&self.staging_name).await
    }

    /// Returns a note if the replaced database has to be kept.
    pub async fn publish_copy(&self) -> anyhow::Result<Option<String>> {
        let swap = async {
            self.check_emptiness(&self.name).await?;
            self.run_script(SWAP_DATABASES, &self.name).await
        };
        swap.await.with_context(|| {
            format!(
                "cannot rename the complete copy {:?} to {:?}",
                self.staging_name, self.name
            )
        })?;
        // A session may have committed between the check and the swap.
        let removal = async {
            self.check_emptiness(&self.replaced_name).await?;
            self.drop_database(&self.replaced_name).await
        };
        Ok(removal.await.err().map(|error| {
            format!(
                "the previous database remains as {}: {error}",
                self.replaced_name
            )
        }))
    }

    /// Returns whether a new tenant has any object outside the staging database.
    pub async fn has_other_data(&self) -> anyhow::Result<bool> {
        let mut names = self.run_script(FIND_OTHER_DATABASE, &self.name).await?;
        names.extend(run_psql(&self.format_url(&self.name), FIND_OBJECT, &[]).await?);
        Ok(!names.trim_ascii().is_empty())
    }

    async fn check_emptiness(&self, name: &str) -> anyhow::Result<()> {
        let reason = match self.run_script(READ_OWNERSHIP, name).await?.trim_ascii() {
            b"" => return Ok(()),
            b"f" => "belongs to another role".to_owned(),
            _ => match run_psql(&self.format_url(name), FIND_OBJECT, &[])
                .await?
                .trim_ascii()
            {
                b"" => return Ok(()),
                object => format!(
                    "has the {}",
                    escape_controls(&String::from_utf8_lossy(object))
                ),
            },
        };
        bail!(ErrorCode::AlreadyExists.with_message(format!(
            "database {name:?} {reason}; name an empty or new one with --database"
        )))
    }

    async fn drop_database(&self, name: &str) -> anyhow::Result<()> {
        let script = r#"DROP DATABASE IF EXISTS :"database" WITH (FORCE)"#;
        self.run_script(script, name).await.map(drop)
    }

    async fn run_script(&self, script: &str, database: &str) -> anyhow::Result<Vec<u8>> {
        let variables = [
            ("database", database),
            ("staging", &self.staging_name),
            ("replaced", &self.replaced_name),
        ];
        run_psql(&self.format_url(MAINTENANCE_DATABASE), script, &variables).await
    }

    fn format_url(&self, database: &str) -> String {
        let mut url = self.branch_url.clone();
        url.set_path(&format!(
            "/{}",
            utf8_percent_encode(database, NON_ALPHANUMERIC)
        ));
        url.into()
    }
}
