//! The database that an import fills. The copy is built in a staging database, which replaces the
//! empty one in one transaction, so a failure changes nothing there.

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use api::ErrorCode;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Url;

use super::locale::TargetLocale;
use super::programs::{find_server_error, run_psql};
use super::session::Session;
use crate::client::psql::override_environment;
use crate::output::escape_controls;

/// A tenant can neither drop nor rename it.
pub const MAINTENANCE_DATABASE: &str = "postgres";

/// The owner role may have a value for these, which must end no step of an import. Each has its first version.
const TIMEOUT_SETTINGS: [(&str, u32); 5] = [
    ("statement_timeout", 0),
    ("lock_timeout", 0),
    ("idle_in_transaction_session_timeout", 0),
    ("idle_session_timeout", 14),
    ("transaction_timeout", 17),
];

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

const FIND_DATABASE: &str = "SELECT datname FROM pg_database
WHERE datname NOT IN ('postgres', 'template0', 'template1', :'database', :'staging')";

/// An import creates only `roles`, and without `LOGIN`.
const FIND_ROLE: &str = "SELECT rolname FROM pg_roles
WHERE NOT rolsuper AND rolname !~ '^pg_' AND rolname <> current_user AND (rolcanlogin OR NOT :'roles'::jsonb ? rolname) LIMIT 1";

const READ_START_TIME: &str = "SELECT extract(epoch FROM pg_postmaster_start_time())";

/// Follows `READ_START_TIME`.
const CHECK_START_TIME: &str = r" <> :'start_time' AS is_restarted \gset
\if :is_restarted
  \set VERBOSITY terse
  DO $$BEGIN RAISE 'the compute was restarted or replaced during the import, so the copy may be incomplete'; END$$;
\endif
";

/// Begins a transaction that renames `database` to `replaced`. A database with sessions cannot be
/// renamed, and one message holds the last three statements, which leaves a client no time to reconnect.
const RENAME_TARGET: &str = r#"
SELECT EXISTS (SELECT FROM pg_database WHERE datname = :'database') AS exists \gset
BEGIN;
\if :exists
  SAVEPOINT before_grant;
  SELECT concat('GRANT pg_signal_backend TO CURRENT_USER',
    CASE WHEN current_setting('server_version_num')::int >= 160000 THEN ' WITH INHERIT true' END) \gexec
  SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity JOIN pg_roles ON oid = usesysid
  WHERE datname = :'database' AND NOT rolsuper \;
  ROLLBACK TO before_grant \;
  ALTER DATABASE :"database" RENAME TO :"replaced";
\endif
"#;

/// A session that was still starting is not terminated, and fails the attempt after 5 s.
const RENAME_ATTEMPT_COUNT: u32 = 10;

/// The server continues a statement, such as `CREATE DATABASE`, after its client was killed.
const TERMINATE_IMPORT_SESSIONS: &str =
    "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity
WHERE application_name = :'staging' AND usename = current_user AND pid <> pg_backend_pid();";

/// Prints the server's time, unless a transaction has written and is still open. Every commit with an
/// earlier timestamp is then visible. The statement's time precedes its reading of the locks.
const READ_IDLE_TIME: &str = r#"SELECT to_char(statement_timestamp() AT TIME ZONE 'UTC', 'YYYY-MM-DD"T"HH24:MI:SS.US"Z"')
WHERE NOT EXISTS (SELECT FROM pg_locks WHERE locktype = 'transactionid')"#;

const READ_OID: &str = "SELECT oid FROM pg_database WHERE datname = :'database'";

/// How long the import tries to learn whether an unanswered publication has committed.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(60);
const CONFIRMATION_RETRY_DELAY: Duration = Duration::from_secs(1);

const DROP_DATABASE: &str = r#"DROP DATABASE IF EXISTS :"database" WITH (FORCE)"#;

pub struct TargetDatabase {
    branch_url: Url,
    name: String,
    staging_name: String,
    replaced_name: String,
    /// The output of `READ_OID` for the staging database.
    staging_oid: Vec<u8>,
    /// Prevents the compute's suspension. Its output is the server's start time.
    session: Option<Session>,
}

impl TargetDatabase {
    /// An import with the `staging_id` of a killed one replaces that one's staging database.
    pub fn new(branch: &api::Branch, name: &str, staging_id: Option<&str>) -> anyhow::Result<Self> {
        let id = format!("{:08x}", rand::random::<u32>());
        let staging_name = format!("import_{}", staging_id.unwrap_or(&id));
        let parameters = [
            ("application_name", &*staging_name),
            ("target_session_attrs", "any"),
        ];
        let mut branch_url =
            Url::parse_with_params(&override_environment(&branch.url)?, parameters)?;
        let timeouts = TIMEOUT_SETTINGS
            .iter()
            .filter(|(_, version)| *version <= branch.postgres_major_version);
        // libpq does not decode the `+` that a form's encoding has for a space.
        let options = String::from_iter(timeouts.map(|(name, _)| format!("%20-c{name}%3D0")));
        let query = format!(
            "{}&options={options}",
            branch_url.query().unwrap_or_default()
        );
        branch_url.set_query(Some(&query));
        Ok(Self {
            branch_url,
            name: name.to_owned(),
            staging_name,
            replaced_name: format!("replaced_{id}"),
            staging_oid: Vec::new(),
            session: None,
        })
    }

    pub fn get_staging_name(&self) -> &str {
        &self.staging_name
    }

    /// Returns the staging database's URL. Fails unless the target is missing or empty.
    pub async fn create_staging_database(
        &mut self,
        locale: &TargetLocale,
    ) -> anyhow::Result<String> {
        let url = self.format_url(MAINTENANCE_DATABASE);
        self.session = Some(Session::open(&url, READ_START_TIME, &[]).await?);
        self.check_emptiness(&self.name).await?;
        locale.create_database(&url, &self.staging_name).await?;
        self.staging_oid = self.run_script(READ_OID, &self.staging_name).await?;
        Ok(self.format_url(&self.staging_name))
    }

    pub async fn drop_staging_database(&self) -> anyhow::Result<()> {
        let script = [TERMINATE_IMPORT_SESSIONS, DROP_DATABASE].concat();
        self.run_script(&script, &self.staging_name).await.map(drop)
    }

    /// Fails unless one server has run since the staging database's creation. Each step has its own
    /// connection, a crash empties unlogged tables, and a promotion gives the URL to another server.
    pub async fn check_same_server(&self) -> anyhow::Result<()> {
        self.run_on_same_server("", &self.name).await
    }

    /// Runs `final_script` in the transaction of the renames. Returns a note if the replaced database
    /// has to be kept.
    pub async fn publish_copy(
        &self,
        final_script: &str,
        variables: &[(&str, &str)],
    ) -> anyhow::Result<Option<String>> {
        let swap = async {
            self.check_emptiness(&self.name).await?;
            let rename_copy =
                r#"ALTER DATABASE :"staging" RENAME TO :"database"; SET search_path = pg_catalog;"#;
            let script = [
                READ_START_TIME,
                CHECK_START_TIME,
                RENAME_TARGET,
                rename_copy,
                final_script,
                "COMMIT",
            ];
            match self.run_rename_script(&script.concat(), variables).await {
                Err(error)
                    if find_server_error(&error.to_string()).is_none()
                        && self.is_published().await? =>
                {
                    Ok(())
                }
                result => result,
            }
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
            self.run_on_same_server(DROP_DATABASE, &self.replaced_name)
                .await
        };
        Ok(removal.await.err().map(|error| {
            format!(
                "the previous database remains as {}: {error}",
                self.replaced_name
            )
        }))
    }

    /// First ends the import's sessions, one of which may still be committing.
    async fn is_published(&self) -> anyhow::Result<bool> {
        let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
        loop {
            let read_oid = async {
                self.run_script(TERMINATE_IMPORT_SESSIONS, &self.name)
                    .await?;
                self.run_script(READ_OID, &self.name).await
            };
            match read_oid.await {
                Ok(oid) => return Ok(oid == self.staging_oid),
                Err(_) if Instant::now() < deadline => {
                    tokio::time::sleep(CONFIRMATION_RETRY_DELAY).await
                }
                Err(error) => {
                    return Err(error.context("the rename got no reply, and may have committed"));
                }
            }
        }
    }

    /// Ends the target's sessions and renames it, so that no client of its URL commits any more.
    /// A second call reverses the rename.
    pub async fn exchange_names(&mut self) -> anyhow::Result<()> {
        self.run_rename_script(&[RENAME_TARGET, "COMMIT"].concat(), &[])
            .await?;
        std::mem::swap(&mut self.name, &mut self.replaced_name);
        Ok(())
    }

    /// Returns a time up to which every commit is visible, or `None` while a transaction is writing.
    pub async fn read_idle_time(&self) -> anyhow::Result<Option<String>> {
        let output = self.run_script(READ_IDLE_TIME, &self.name).await?;
        let time = str::from_utf8(output.trim_ascii())?;
        Ok((!time.is_empty()).then(|| time.to_owned()))
    }

    /// Returns whether a new tenant has any object besides the staging database and `copied_roles`.
    pub async fn has_other_data(&self, copied_roles: &[String]) -> anyhow::Result<bool> {
        let mut names = run_psql(&self.format_url(&self.name), FIND_OBJECT, &[]).await?;
        let variables = [
            ("database", self.name.as_str()),
            ("staging", &self.staging_name),
            ("roles", &serde_json::to_string(copied_roles)?),
        ];
        let script = [FIND_OBJECT, FIND_DATABASE, FIND_ROLE].join(";");
        names.extend(run_psql(&self.format_url(MAINTENANCE_DATABASE), &script, &variables).await?);
        Ok(!names.trim_ascii().is_empty())
    }

    /// Returns whether the tenant has a further database, or any object outside the staging database.
    pub async fn has_other_databases(&self) -> anyhow::Result<bool> {
        let script = [FIND_OBJECT, FIND_DATABASE].join(";");
        let names = self.run_script(&script, &self.name).await?;
        Ok(!names.trim_ascii().is_empty() || self.check_emptiness(&self.name).await.is_err())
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

    async fn run_rename_script(
        &self,
        script: &str,
        variables: &[(&str, &str)],
    ) -> anyhow::Result<()> {
        let run_attempt = || self.run_script_with_variables(script, &self.name, variables);
        for _ in 1..RENAME_ATTEMPT_COUNT {
            match run_attempt().await {
                Err(error) if error.to_string().contains("accessed by other users") => {}
                result => return result.map(drop),
            }
        }
        run_attempt().await.map(drop)
    }

    async fn run_on_same_server(&self, script: &str, database: &str) -> anyhow::Result<()> {
        let script = [READ_START_TIME, CHECK_START_TIME, script].concat();
        self.run_script(&script, database).await.map(drop)
    }

    async fn run_script(&self, script: &str, database: &str) -> anyhow::Result<Vec<u8>> {
        self.run_script_with_variables(script, database, &[]).await
    }

    async fn run_script_with_variables(
        &self,
        script: &str,
        database: &str,
        other_variables: &[(&str, &str)],
    ) -> anyhow::Result<Vec<u8>> {
        let variables = [
            ("database", database),
            ("staging", &self.staging_name),
            ("replaced", &self.replaced_name),
            (
                "start_time",
                self.session.as_ref().map_or("", |session| &session.output),
            ),
        ];
        let variables = [&variables, other_variables].concat();
        run_psql(&self.format_url(MAINTENANCE_DATABASE), script, &variables).await
    }

    pub fn format_url(&self, database: &str) -> String {
        let mut url = self.branch_url.clone();
        url.set_path(&format!(
            "/{}",
            utf8_percent_encode(database, NON_ALPHANUMERIC)
        ));
        url.into()
    }
}
