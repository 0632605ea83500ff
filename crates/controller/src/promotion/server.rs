//! Reads and sets the sequences of one server as the service role, which is not a superuser.

use super::sequence::{Sequence, State};
use crate::service_sessions::ServiceDatabase;
use catalog::Refusal;
use control_protocol::error::Result;
use futures::{StreamExt, TryStreamExt};
use pg_diff::Session;
use serde::Deserialize;
use std::collections::HashMap;
use types::names::TRUSTED_STATEMENT_PREFIX;

/// Bounds the locks of one transaction.
const SEQUENCES_PER_WRITE: usize = 100;
/// A sequence's page can cost one object-store request, and a session reads them in series.
const SEQUENCES_PER_READ: usize = 25;
const CONCURRENT_READS_MAX: usize = 32;

/// No tenant role can create a sequence in the superuser's databases. A limit of -2 marks a database
/// whose drop was interrupted.
const LIST_DATABASES: &str = "
SELECT d.oid::int8, datname AS name,
    NOT (datallowconn AND datconnlimit <> 0 AND has_database_privilege(d.oid, 'CONNECT')) AS is_closed
FROM pg_database d JOIN pg_roles r ON r.oid = datdba WHERE NOT rolsuper AND datconnlimit <> -2";

#[derive(Deserialize)]
pub struct Database {
    pub oid: u32,
    pub name: String,
    is_closed: bool,
}

pub struct Server {
    service: ServiceDatabase,
    pub databases: Vec<Database>,
}

impl Server {
    pub async fn open(service: ServiceDatabase) -> Result<Self> {
        let session = service.open_session().await?;
        let databases = session.query_records(LIST_DATABASES, &[]).await?;
        Ok(Self { service, databases })
    }

    /// Fails unless the service role can log in to each database that refuses connections.
    pub async fn check_closed_databases(&self) -> Result<()> {
        for database in &self.databases {
            if database.is_closed {
                self.open_session(database).await?;
            }
        }
        Ok(())
    }

    async fn open_session(&self, database: &Database) -> Result<Session> {
        let closed_oid = database.is_closed.then_some(database.oid);
        let session = self
            .service
            .open_session_in(&database.name, closed_oid)
            .await?;
        let settings = "SET search_path = pg_catalog; SET lock_timeout = '10s'; SET jit = off";
        session.run_statements(settings).await?;
        Ok(session)
    }

    /// Also returns a session that was open throughout, and so ends if the compute has restarted since.
    pub async fn read_sequences(&self, database: &Database) -> Result<(Vec<Sequence>, Session)> {
        let session = self.open_session(database).await?;
        let query = include_str!("sequences.sql");
        let mut sequences: Vec<Sequence> = session.query_records(query, &[]).await?;
        let mut reads = Vec::new();
        for (index, batch) in sequences.chunks_mut(SEQUENCES_PER_READ).enumerate() {
            let session = &session;
            reads.push(async move {
                // Beyond the database's connection limit, batches share the first session.
                let own_session = if index > 0 {
                    self.open_session(database).await.ok()
                } else {
                    None
                };
                let states = read_states(own_session.as_ref().unwrap_or(session), batch).await?;
                for (sequence, state) in batch.iter_mut().zip(states) {
                    sequence.state = state;
                }
                Result::Ok(())
            });
        }
        let results = futures::stream::iter(reads).buffer_unordered(CONCURRENT_READS_MAX);
        results.try_collect::<()>().await?;
        Ok((sequences, session))
    }
}

/// Returns the name of each schema, by OID.
pub async fn list_schemas(session: &Session) -> Result<HashMap<u32, String>> {
    #[derive(Deserialize)]
    struct Schema {
        oid: u32,
        name: String,
    }
    let query = "SELECT oid::int8, nspname AS name FROM pg_namespace";
    let schemas: Vec<Schema> = session.query_records(query, &[]).await?;
    Ok(schemas.into_iter().map(|it| (it.oid, it.name)).collect())
}

async fn read_states(session: &Session, sequences: &[Sequence]) -> Result<Vec<State>> {
    let format_query = |(index, Sequence { name, .. }): (usize, &Sequence)| {
        format!("SELECT {index} AS index, last_value, is_called FROM {name}")
    };
    let queries: Vec<_> = sequences.iter().enumerate().map(format_query).collect();
    let query = queries.join(" UNION ALL ") + " ORDER BY 1";
    Ok(session.query_records(&query, &[]).await?)
}

/// Gives each sequence its new state, and returns once every state that was read is durable.
///
/// Invariant: a sequence changes only while it has the state that was read, under a lock that
/// excludes `nextval`. A controller that resumes after another has finished therefore moves none back.
pub async fn write_states(session: &Session, changes: &[(Sequence, State)]) -> Result<()> {
    for batch in changes.chunks(SEQUENCES_PER_WRITE) {
        let sequences: Vec<_> = batch.iter().map(|(sequence, _)| sequence.clone()).collect();
        let mut script = "BEGIN;".to_owned();
        for Sequence { name, owner, .. } in &sequences {
            // LOCK does not accept a sequence, and this changes nothing.
            if let Some(owner) = owner {
                script += &format!("ALTER SEQUENCE {name} OWNER TO {owner};");
            }
        }
        session.run_statements(&script).await?;
        script.clear();
        for ((sequence, new), current) in batch.iter().zip(read_states(session, &sequences).await?)
        {
            if current != sequence.state && current != *new {
                return Err(Refusal::Outdated.into());
            }
            let State {
                last_value,
                is_called,
            } = new;
            script += &format!(
                "SELECT setval('{}', '{last_value}', {is_called});",
                sequence.oid
            );
        }
        session
            .run_statements(&format!("{TRUSTED_STATEMENT_PREFIX}{script}COMMIT"))
            .await?;
    }
    // `setval` outlasts a rollback, so an interrupted attempt may have left states that are not durable.
    Ok(session
        .run_statements("SELECT pg_current_xact_id()")
        .await?)
}
