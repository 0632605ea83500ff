//! Reads and sets the sequences of one server as the service role, which is not a superuser.

use super::encoding::{decode_name, relay_without_conversion};
use super::merge::MAINTENANCE_DATABASE;
use super::sequence::{Sequence, State};
use crate::service_sessions::ServiceDatabase;
use api::ErrorCode;
use catalog::Refusal;
use control_protocol::error::{Error, Result};
use futures::{StreamExt, TryStreamExt};
use pg_session::Session;
use serde::Deserialize;
use std::collections::HashMap;
use tokio::sync::Mutex;
use types::names::TRUSTED_STATEMENT_PREFIX;

/// Bounds the locks of one transaction.
const SEQUENCES_PER_WRITE: usize = 100;
/// A sequence's page can cost one object-store request, and a session reads them in series.
const SEQUENCES_PER_READ: usize = 25;
const CONCURRENT_READS_MAX: usize = 32;
pub const CONCURRENT_SEQUENCES_MAX: usize = SEQUENCES_PER_READ * CONCURRENT_READS_MAX;

/// No tenant role can create a sequence in the superuser's databases. A limit of -2 marks a database
/// whose drop was interrupted.
const LIST_DATABASES: &str = "
SELECT d.oid::int8, datname AS name, datconnlimit > 0 AS has_connection_limit,
    NOT (datallowconn AND datconnlimit <> 0 AND has_database_privilege(d.oid, 'CONNECT')) AS is_closed
FROM pg_database d JOIN pg_roles r ON r.oid = datdba WHERE NOT rolsuper AND datconnlimit <> -2";

#[derive(Deserialize)]
pub struct Database {
    pub oid: u32,
    pub name: String,
    pub is_closed: bool,
    has_connection_limit: bool,
}

pub struct Server {
    pub service: ServiceDatabase,
    pub databases: Vec<Database>,
    /// Clients can still lock, rename and drop objects. The states of such sequences are then not read.
    pub has_clients: bool,
}

impl Server {
    pub async fn open(service: ServiceDatabase) -> Result<Self> {
        let session = open_session(&service, MAINTENANCE_DATABASE, None).await?;
        let databases = session.query_records(LIST_DATABASES, &[]).await?;
        Ok(Self {
            service,
            databases,
            has_clients: false,
        })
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

    pub async fn open_session(&self, database: &Database) -> Result<Session> {
        let open = |is_closed: bool| {
            open_session(
                &self.service,
                &database.name,
                is_closed.then_some(database.oid),
            )
        };
        let session = match open(database.is_closed).await {
            Err(error) if error.0.code == ErrorCode::NotFound => Err(Error::new_unavailable(error)),
            Err(_) if database.has_connection_limit => open(true).await,
            result => result,
        }?;
        let settings = "SET search_path = pg_catalog; SET lock_timeout = '10s'; SET jit = off";
        session.run_statements(settings).await?;
        Ok(session)
    }

    /// Returns the sequences without their states, and the session that has listed them.
    pub async fn list_sequences(&self, database: &Database) -> Result<(Vec<Sequence>, Session)> {
        let session = self.open_session(database).await?;
        let mut sequences = query_sequences(&session).await?;
        if sequences
            .iter()
            .flat_map(|it| it.aliases.iter().flatten())
            .any(|part| !part.is_ascii())
        {
            add_converted_names(&session, &mut sequences).await?;
        }
        Ok((sequences, session))
    }

    /// Also returns a session that was open throughout, and so ends if the compute has restarted since.
    pub async fn read_sequences(&self, database: &Database) -> Result<(Vec<Sequence>, Session)> {
        let (mut sequences, session) = self.list_sequences(database).await?;
        // After the exchange, an error would keep the branch closed. The history then supplies the
        // values of a sequence that is omitted here, as for a dropped one.
        let is_unreadable = |it: &Sequence| !it.is_readable && it.owner.is_none();
        if self.has_clients
            && let Some(sequence) = sequences.iter().find(|it| is_unreadable(it))
        {
            return Err(ErrorCode::Forbidden
                .with_message(format!(
                    "no tenant role can read sequence {} of database {}",
                    decode_name(&sequence.name),
                    decode_name(&database.name)
                ))
                .into());
        }
        sequences.retain(|it| !is_unreadable(it));
        self.read_states(database, &session, &mut sequences).await?;
        Ok((sequences, session))
    }

    pub async fn read_states(
        &self,
        database: &Database,
        session: &Session,
        sequences: &mut [Sequence],
    ) -> Result<()> {
        let first_session = &Mutex::new(session);
        let mut reads = Vec::new();
        for (index, batch) in sequences.chunks_mut(SEQUENCES_PER_READ).enumerate() {
            reads.push(async move {
                // Beyond the server's connection limit, batches share the first session.
                if index > 0
                    && let Ok(own_session) = self.open_session(database).await
                {
                    return self.read_batch(&own_session, batch).await;
                }
                let session = first_session.lock().await;
                self.read_batch(&session, batch).await
            });
        }
        let results = futures::stream::iter(reads).buffer_unordered(CONCURRENT_READS_MAX);
        results.try_collect().await
    }

    async fn read_batch(&self, session: &Session, batch: &mut [Sequence]) -> Result<()> {
        let begin = if self.has_clients {
            "BEGIN; SET LOCAL lock_timeout = '100ms'"
        } else {
            "BEGIN"
        };
        session.run_statements(begin).await?;
        let result = query_states(session, batch).await;
        session.run_statements("ROLLBACK").await?;
        if let Err(error) = &result
            && self.has_clients
        {
            if error.0.code == ErrorCode::LimitExceeded {
                return Ok(());
            }
            let current = query_sequences(session).await?;
            let is_unchanged = |old: &Sequence| {
                current.iter().any(|it| {
                    (it.oid, &it.name, it.is_readable) == (old.oid, &old.name, old.is_readable)
                })
            };
            if !batch.iter().all(is_unchanged) {
                return Ok(());
            }
        }
        result
    }
}

async fn open_session(
    service: &ServiceDatabase,
    database: &str,
    closed_oid: Option<u32>,
) -> Result<Session> {
    service
        .open_session_through(database, closed_oid, relay_without_conversion)
        .await
}

async fn query_sequences(session: &Session) -> Result<Vec<Sequence>> {
    Ok(session
        .query_records(include_str!("sequences.sql"), &[])
        .await?)
}

/// The other branch may have recreated the database with another encoding.
async fn add_converted_names(session: &Session, sequences: &mut [Sequence]) -> Result<()> {
    let convert_names = async {
        session
            .run_statements("BEGIN; SET LOCAL client_encoding = 'UTF8'")
            .await?;
        query_sequences(session).await
    };
    let converted = match convert_names.await {
        Err(error) if error.0.code == ErrorCode::InvalidValue => Vec::new(),
        result => result?,
    };
    let mut converted: HashMap<_, _> = converted.into_iter().map(|it| (it.oid, it)).collect();
    for sequence in sequences {
        if let Some(other) = converted
            .remove(&sequence.oid)
            .filter(|it| it.aliases != sequence.aliases)
        {
            sequence.converted_name = Some(other.name);
            sequence.aliases.extend(other.aliases);
        }
    }
    Ok(session.run_statements("ROLLBACK").await?)
}

/// Must run in a transaction. An owner can revoke its own `SELECT`, which is then granted for this query.
async fn query_states(session: &Session, sequences: &mut [Sequence]) -> Result<()> {
    let unreadable = sequences.iter().filter(|it| !it.is_readable);
    let grants: String = unreadable
        .filter_map(|it| {
            Some(format!(
                "GRANT SELECT ON SEQUENCE {} TO {};",
                it.name,
                it.owner.as_ref()?
            ))
        })
        .collect();
    if !grants.is_empty() {
        session
            .run_statements(&format!("SAVEPOINT before_grants; {grants}"))
            .await?;
    }
    let format_query = |(index, Sequence { name, .. }): (usize, &Sequence)| {
        format!("SELECT {index} AS index, last_value, is_called FROM {name}")
    };
    let queries: Vec<_> = sequences.iter().enumerate().map(format_query).collect();
    let query = queries.join(" UNION ALL ") + " ORDER BY 1";
    let states: Vec<State> = session.query_records(&query, &[]).await?;
    for (sequence, state) in sequences.iter_mut().zip(states) {
        sequence.state = state;
    }
    if !grants.is_empty() {
        session.run_statements("ROLLBACK TO before_grants").await?;
    }
    Ok(())
}

/// Gives each sequence its new state, and returns once every state that was read is durable.
///
/// Invariant: a sequence changes only while it has the state that was read, under a lock that
/// excludes `nextval`. A controller that resumes after another has finished therefore moves none back.
pub async fn write_states(session: &Session, changes: &[(Sequence, State)]) -> Result<()> {
    for batch in changes.chunks(SEQUENCES_PER_WRITE) {
        let mut sequences: Vec<_> = batch.iter().map(|(sequence, _)| sequence.clone()).collect();
        let mut script = "BEGIN;".to_owned();
        for Sequence { name, owner, .. } in &sequences {
            // LOCK does not accept a sequence, and this changes nothing.
            if let Some(owner) = owner {
                script += &format!("ALTER SEQUENCE {name} OWNER TO {owner};");
            }
        }
        session.run_statements(&script).await?;
        script.clear();
        query_states(session, &mut sequences).await?;
        for ((sequence, new), current) in batch.iter().zip(sequences) {
            if current.state != sequence.state && current.state != *new {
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
