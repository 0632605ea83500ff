//! What the host does as the superuser.

use super::ADMIN_ROLE;
use anyhow::Context;
use postgres_protocol::escape::escape_literal;
use rpc::{
    ErrorKind,
    compute::{DEFAULT_DATABASE, OWNER_ROLE},
    ingress::ServiceSetup,
};
use std::path::Path;
use tokio_postgres::{Client, Config, NoTls, SimpleQueryMessage, error::SqlState};

/// Belongs to the superuser, so a tenant can neither drop nor reconfigure it.
pub(super) const FALLBACK_DATABASE: &str = "postgres";

/// These take precedence over a tenant's `ALTER DATABASE ... SET`.
const SESSION_OPTIONS: &str = "-c search_path=pg_catalog,pg_temp -c role=none \
    -c default_transaction_read_only=off -c lock_timeout=5s -c statement_timeout=0";

/// Stores `verifier` as the owner's password if it differs or `must_write` is set. Returns once
/// that is durable.
///
/// The default database comes first because the first client then finds its catalog pages and its
/// relation cache file in place.
pub async fn set_owner_verifier(
    operator_socket_directory: &Path,
    verifier: &str,
    must_write: bool,
) -> anyhow::Result<()> {
    let attempt =
        |database| update_verifier(operator_socket_directory, database, verifier, must_write);
    if attempt(DEFAULT_DATABASE).await.is_ok() {
        return Ok(());
    }
    attempt(FALLBACK_DATABASE)
        .await
        .context("cannot set the owner's password")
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

pub(super) async fn connect_as_admin(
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

async fn update_verifier(
    socket_directory: &Path,
    database: &str,
    verifier: &str,
    must_write: bool,
) -> Result<(), tokio_postgres::Error> {
    let client = connect_as_admin(socket_directory, database).await?;
    let query = format!("SELECT rolpassword FROM pg_authid WHERE rolname = '{OWNER_ROLE}'");
    let is_stored = |message: &SimpleQueryMessage| matches!(message, SimpleQueryMessage::Row(row) if row.get(0) == Some(verifier));
    if !must_write && client.simple_query(&query).await?.iter().any(is_stored) {
        return Ok(());
    }
    let statement = format!(
        "ALTER ROLE {OWNER_ROLE} PASSWORD {}",
        escape_literal(verifier)
    );
    client.batch_execute(&statement).await
}
