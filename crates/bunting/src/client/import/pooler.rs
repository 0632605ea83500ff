//! Refuses a source whose clients share server sessions.
//!
//! `pg_dump` sets `search_path` and other parameters before its transaction begins. Behind a transaction
//! pooler they would stay on sessions that the application uses, and the dump itself could lack them.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;

use super::session::Session;

/// A session pooler can queue a connection beyond its limit indefinitely.
const SECOND_CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
const ROUND_COUNT: usize = 2;
const QUERY_COUNT_PER_ROUND: usize = 4;

const IDENTIFY_BACKEND: &str =
    "SELECT pg_catalog.pg_backend_pid(), pg_catalog.pg_postmaster_start_time();\n";

/// Changes nothing in the source. A pooler that reuses its last backend gives two alternating clients the
/// same one, and a pooler that rotates its backends gives one client several.
pub async fn check_private_sessions(url: &str) -> anyhow::Result<()> {
    let mut sessions = vec![Session::open(url, IDENTIFY_BACKEND, &[]).await?];
    // A source with one free connection refuses this one. The message depends on the limit and the language.
    let second = Session::open(url, IDENTIFY_BACKEND, &[]);
    if let Ok(Ok(session)) = tokio::time::timeout(SECOND_CONNECTION_TIMEOUT, second).await {
        sessions.push(session);
    }
    let script = IDENTIFY_BACKEND.repeat(QUERY_COUNT_PER_ROUND);
    let mut backends = vec![BTreeSet::new(); sessions.len()];
    for _ in 0..ROUND_COUNT {
        for (session, backends) in sessions.iter_mut().zip(&mut backends) {
            let output = session.run_script(&script, &[]).await?;
            backends.extend(String::from_utf8_lossy(&output).lines().map(str::to_owned));
        }
    }
    for session in sessions {
        session.close_connection().await?;
    }
    ensure!(
        backends.iter().all(|it| it.len() == 1) && backends.windows(2).all(|it| it[0] != it[1]),
        "its clients share server sessions, as behind a transaction pooler, and pg_dump would change their settings. \
         Nothing was changed. Name the server itself in --from, or a pooler's port in session mode"
    );
    Ok(())
}
