//! Reads the current password verifiers of one branch's roles.

use crate::{compute::ComputeGuard, postgres::connect_to_fallback_database};
use std::{
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::sync::Mutex;
use tokio_postgres::{Client, types::Type};
use types::{Term, names::OWNER_ROLE};

/// Logins within this time share a session.
const SESSION_DURATION: Duration = Duration::from_secs(2);

const VERIFIER_QUERY: &str = "
    SELECT rolpassword, role.oid FROM pg_authid role
    WHERE rolname = $1 AND rolcanlogin AND NOT rolsuper AND (rolvaliduntil > now()) IS NOT FALSE
        AND ($2 IS NULL OR EXISTS (
            SELECT FROM pg_database database
            WHERE datname = $2 AND datallowconn AND has_database_privilege(role.oid, database.oid, 'CONNECT')
                AND rolconnlimit <> 0 AND datconnlimit <> 0))";

#[derive(Clone, PartialEq, Eq)]
pub struct RoleVerifier {
    /// A new role can have the name and the verifier of one that was dropped or renamed.
    role_oid: u32,
    pub text: String,
}

#[derive(Default)]
pub struct RoleReader(Mutex<Option<(Term, Weak<Client>)>>);

impl RoleReader {
    /// Returns `None` unless `role` may log in with a password now, to `database` if one is given.
    pub async fn read_verifier(
        &self,
        guard: &ComputeGuard,
        role: &str,
        database: Option<&str>,
    ) -> Result<Option<RoleVerifier>, tokio_postgres::Error> {
        let client = self.get_session(guard).await?;
        let parameters = [(&role as _, Type::NAME), (&database as _, Type::NAME)];
        let rows = client.query_typed(VERIFIER_QUERY, &parameters).await?;
        let Some(row) = rows.first() else {
            return Ok(None);
        };
        let text = if role == OWNER_ROLE {
            Some(guard.get_compute().get_owner_verifier().await)
        } else {
            (row.get::<_, Option<String>>(0)).filter(|text| text.starts_with("SCRAM-SHA-256$"))
        };
        let role_oid = row.get(1);
        Ok(text.map(|text| RoleVerifier { role_oid, text }))
    }

    async fn get_session(
        &self,
        guard: &ComputeGuard,
    ) -> Result<Arc<Client>, tokio_postgres::Error> {
        let (mut session, term) = (self.0.lock().await, guard.get_status().term);
        let shared = session.as_ref().filter(|(it, _)| *it == term);
        if let Some(client) = shared.and_then(|(_, client)| client.upgrade())
            && !client.is_closed()
        {
            return Ok(client);
        }
        let directory = guard.get_operator_socket_directory();
        let client = Arc::new(connect_to_fallback_database(&directory).await?);
        *session = Some((term, Arc::downgrade(&client)));
        let kept = client.clone();
        tokio::spawn(async move {
            tokio::time::sleep(SESSION_DURATION).await;
            drop(kept);
        });
        Ok(client)
    }
}
