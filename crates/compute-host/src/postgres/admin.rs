//! What the host does as the superuser.

use super::{ADMIN_ROLE, DataDirectory};
use anyhow::Context;
use commit_channel::{CONVERSION_STATEMENT, OPERATOR_SOCKET_DIRECTORY};
use futures::TryFutureExt;
use rpc::ErrorKind;
use rpc::ingress::ServiceSetup;
use std::{collections::BTreeSet, path::Path, time::Duration};
use tokio_postgres::{Client, Config, NoTls, SimpleQueryMessage, error::SqlState};
use types::names::{DEFAULT_DATABASE, OWNER_ROLE};

/// Belongs to the superuser, so a tenant can neither drop nor reconfigure it.
pub const FALLBACK_DATABASE: &str = "postgres";

/// These take precedence over a tenant's `ALTER DATABASE ... SET`.
pub const SESSION_OPTIONS: &str = "-c search_path=pg_catalog,pg_temp -c role=none \
    -c default_transaction_read_only=off -c lock_timeout=5s -c statement_timeout=0 \
    -c idle_session_timeout=0 -c local_preload_libraries=";

const TRANSACTION_POLL_INTERVAL: Duration = Duration::from_millis(3);

/// The superuser's settings that the owner may set, and let other roles set.
const TENANT_SETTINGS: &str = "session_replication_role, log_min_duration_statement, \
    compute_query_id, pg_stat_statements.track, pg_stat_statements.track_planning, \
    pg_stat_statements.track_utility, auto_explain.log_min_duration, auto_explain.log_analyze, \
    auto_explain.log_buffers, auto_explain.log_format, auto_explain.log_level, \
    auto_explain.log_nested_statements, auto_explain.log_parameter_max_length, \
    auto_explain.log_settings, auto_explain.log_timing, auto_explain.log_triggers, \
    auto_explain.log_verbose, auto_explain.log_wal, auto_explain.sample_rate";

/// Returns one line, which writes nothing if it has run before.
pub fn format_setting_grants() -> String {
    format!(
        "DO $$ BEGIN IF NOT has_parameter_privilege('{OWNER_ROLE}', 'auto_explain.sample_rate', 'SET') \
         THEN GRANT SET ON PARAMETER {TENANT_SETTINGS} TO {OWNER_ROLE} WITH GRANT OPTION; END IF; END $$"
    )
}

/// Checks that the server admits sessions, and removes the owner's verifier from `pg_authid`, where
/// 0.1.0 stored it. With `must_commit`, that removal is committed even if there is none.
/// Data of 0.1.0 also lacks the owner's settings: it has a verifier, or else `is_template` holds.
///
/// The default database comes first because the first client then finds its catalog pages and its
/// relation cache file in place.
///
/// Only the start's timeout applies, because a new start would read every page again.
pub async fn run_first_session(
    directory: &DataDirectory,
    must_commit: bool,
    is_template: bool,
) -> anyhow::Result<()> {
    let socket_directory = directory.get_short_path().join(OPERATOR_SOCKET_DIRECTORY);
    let attempt =
        |database| update_owner_role(&socket_directory, database, must_commit, is_template);
    let attempts = attempt(DEFAULT_DATABASE).or_else(|_| attempt(FALLBACK_DATABASE));
    attempts.await.context("the compute's first session failed")
}

/// Gives the owner the REPLICATION attribute, unless it has it.
pub async fn grant_replication(directory: &DataDirectory) -> anyhow::Result<()> {
    let socket_directory = directory.get_short_path().join(OPERATOR_SOCKET_DIRECTORY);
    let client = connect_as_admin(&socket_directory, FALLBACK_DATABASE).await?;
    let query =
        format!("SELECT FROM pg_authid WHERE rolname = '{OWNER_ROLE}' AND NOT rolreplication");
    if !client.query_typed(&query, &[]).await?.is_empty() {
        let statement = format!("ALTER ROLE {OWNER_ROLE} REPLICATION");
        client.batch_execute(&statement).await?;
    }
    Ok(())
}

/// Returns once the unlogged relations of every database are logged, and that is durable.
pub async fn convert_unlogged_relations(directory: &DataDirectory) -> anyhow::Result<()> {
    let socket_directory = directory.get_short_path().join(OPERATOR_SOCKET_DIRECTORY);
    let start_time = std::time::Instant::now();
    tracing::info!("converting the unlogged relations");
    let client = connect_as_admin(&socket_directory, FALLBACK_DATABASE).await?;
    client.batch_execute(CONVERSION_STATEMENT).await?;
    tracing::info!(duration = ?start_time.elapsed(), "converted the unlogged relations");
    Ok(())
}

/// Fails if the shim does not authenticate the owner, whom `pg_hba.conf` alone would admit.
pub async fn check_owner_authentication(directory: &DataDirectory) -> anyhow::Result<()> {
    let mut config = Config::new();
    config
        .host_path(directory.get_short_path().join(OPERATOR_SOCKET_DIRECTORY))
        .user(OWNER_ROLE)
        .password("invalid")
        .dbname(FALLBACK_DATABASE);
    let error = config.connect(NoTls).await.err();
    let error = error.context("the server admits the owner with an invalid password")?;
    anyhow::ensure!(
        error.code() == Some(&SqlState::INVALID_PASSWORD),
        "cannot check the owner's authentication: {error:?}"
    );
    Ok(())
}

/// Creates the service role, updates its memberships, and runs `setup.statements`.
pub async fn set_up_service_role(socket_directory: &Path, setup: &ServiceSetup) -> rpc::Result<()> {
    // The lock serializes set-ups in all databases. Only a superuser can take a conflicting one.
    let script = format!(
        "BEGIN ISOLATION LEVEL READ COMMITTED; LOCK pg_parameter_acl IN SHARE UPDATE EXCLUSIVE MODE;
        {}; {}; COMMIT",
        include_str!("service_role.sql"),
        setup.statements
    );
    let run_script = async {
        let client = connect_as_admin(socket_directory, &setup.database).await?;
        client.batch_execute(&script).await
    };
    run_script.await.map_err(|error| match error.as_db_error() {
        Some(cause) if *cause.code() == SqlState::INVALID_CATALOG_NAME => {
            ErrorKind::NotFound.with_message(cause.message())
        }
        _ => ErrorKind::Unavailable
            .with_message(anyhow::Error::new(error).context("cannot set up the service role")),
    })
}

/// Observes the transactions of the other sessions.
pub struct TransactionMonitor(Client);

fn format_age_condition(age_min: Duration) -> String {
    format!("now() - xact_start >= '{} ms'", age_min.as_millis())
}

impl TransactionMonitor {
    pub async fn connect(socket_directory: &Path) -> Result<Self, tokio_postgres::Error> {
        connect_as_admin(socket_directory, FALLBACK_DATABASE)
            .await
            .map(Self)
    }

    /// Returns once no open transaction is as old as `age_min`.
    pub async fn wait_for_long_transactions(
        &self,
        age_min: Duration,
    ) -> Result<(), tokio_postgres::Error> {
        self.wait_until_none_match(&format_age_condition(age_min))
            .await
    }

    /// Like `wait_for_long_transactions`, but ignores those that reach `age_min` meanwhile.
    pub async fn wait_for_current_long_transactions(
        &self,
        age_min: Duration,
    ) -> Result<(), tokio_postgres::Error> {
        let start = std::time::Instant::now();
        while !self
            .list_sessions(&format_age_condition(age_min + start.elapsed()))
            .await?
            .is_empty()
        {
            tokio::time::sleep(TRANSACTION_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns once no session is in a transaction, or between two of one request.
    pub async fn wait_until_held(&self) -> Result<(), tokio_postgres::Error> {
        self.wait_until_none_match("xact_start IS NOT NULL OR state = 'active'")
            .await
    }

    async fn wait_until_none_match(&self, condition: &str) -> Result<(), tokio_postgres::Error> {
        while !self.list_sessions(condition).await?.is_empty() {
            tokio::time::sleep(TRANSACTION_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns once every session has left its transaction and sent its last reply. No session may
    /// start another, so one that was seen idle is not waited for while it exits. Nor is a transaction
    /// that is as old as `age_max` already.
    pub async fn wait_until_idle(&self, age_max: Duration) -> Result<(), tokio_postgres::Error> {
        let condition = "xact_start IS NOT NULL OR wait_event IS DISTINCT FROM 'ClientRead'";
        let age_condition = format!(
            "(now() - xact_start < '{} ms') IS NOT FALSE",
            age_max.as_millis()
        );
        let mut pending_pids = self
            .list_sessions(&format!("({condition}) AND {age_condition}"))
            .await?;
        while !pending_pids.is_empty() {
            tokio::time::sleep(TRANSACTION_POLL_INTERVAL).await;
            pending_pids = &pending_pids & &self.list_sessions(condition).await?;
        }
        Ok(())
    }

    /// Returns the process IDs of the sessions that meet `condition`.
    async fn list_sessions(&self, condition: &str) -> Result<BTreeSet<i32>, tokio_postgres::Error> {
        let query = format!(
            "SELECT pid FROM pg_stat_get_activity(NULL)
            WHERE backend_type = 'client backend' AND pid <> pg_backend_pid() AND ({condition})"
        );
        let rows = self.0.query_typed(&query, &[]).await?;
        Ok(rows.iter().map(|row| row.get(0)).collect())
    }
}

pub async fn connect_to_fallback_database(
    socket_directory: &Path,
) -> Result<Client, tokio_postgres::Error> {
    connect_as_admin(socket_directory, FALLBACK_DATABASE).await
}

pub async fn connect_as_admin(
    socket_directory: &Path,
    database: &str,
) -> Result<Client, tokio_postgres::Error> {
    let mut config = Config::new();
    config
        .host_path(socket_directory)
        .user(ADMIN_ROLE)
        .dbname(database)
        .options(SESSION_OPTIONS);
    let (client, connection) = config.connect(NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

async fn update_owner_role(
    socket_directory: &Path,
    database: &str,
    must_commit: bool,
    is_template: bool,
) -> Result<(), tokio_postgres::Error> {
    let client = connect_as_admin(socket_directory, database).await?;
    let query = format!("SELECT rolpassword FROM pg_authid WHERE rolname = '{OWNER_ROLE}'");
    let has_verifier = |message: &SimpleQueryMessage| matches!(message, SimpleQueryMessage::Row(row) if row.get(0).is_some());
    let has_verifier = client.simple_query(&query).await?.iter().any(has_verifier);
    if has_verifier || is_template {
        client.batch_execute(&format_setting_grants()).await?;
    }
    if has_verifier || must_commit {
        let statement = format!("ALTER ROLE {OWNER_ROLE} PASSWORD NULL");
        client.batch_execute(&statement).await?;
    }
    Ok(())
}
