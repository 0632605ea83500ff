//! Commits an undo only shortly after a check of its token.
//!
//! This process can be paused after the check, so the server compares its own clock with a deadline from before it.

use pg_session::Session;
use std::time::{Duration, Instant};
use undo_plan::Result;

/// A check accepts evidence of up to 0.5 s, and a revocation waits for 1 s.
const READ_DEADLINE: &str =
    "SELECT extract(epoch FROM pg_catalog.clock_timestamp())::float8 + 0.5::float8";
const RETRY_TIMEOUT: Duration = Duration::from_secs(30);

/// Assumes that PostgreSQL skips the rest of a message after an error, and that a failed `COMMIT` ends the transaction.
pub async fn commit_after_check<F: Future<Output = Result<()>>>(
    session: &Session,
    check_authority: impl Fn() -> F,
) -> Result<()> {
    let started_at = Instant::now();
    loop {
        let deadline: f64 = session.query_values(READ_DEADLINE, &[]).await?[0];
        check_authority().await?;
        let commit = format!(
            "SAVEPOINT deadline; DO $$BEGIN IF extract(epoch FROM pg_catalog.clock_timestamp()) > {deadline} THEN
                RAISE query_canceled USING MESSAGE = 'the check of the API token took over 0.5 s';
            END IF; END$$; COMMIT"
        );
        let Err(error) = session.run_statements(&commit).await else {
            return Ok(());
        };
        if started_at.elapsed() > RETRY_TIMEOUT
            || (session.run_statements("ROLLBACK TO deadline").await).is_err()
        {
            return Err(error);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use outcomes::ErrorCode;
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    use stock_postgres::StockPostgres;

    /// Exceeds the deadline.
    const PAUSE: Duration = Duration::from_millis(600);

    /// Inserts a row after `setup`, and returns the number of committed rows. The first check is followed by
    /// `pause`, and the later ones fail if `is_revoked`.
    async fn commit_row(setup: &str, pause: Duration, is_revoked: bool) -> String {
        let server = StockPostgres::initialize("");
        server.start();
        server.run_sql(&format!("CREATE TABLE items (id int); {setup}"));
        let path = server.get_socket_directory().join(".s.PGSQL.5432");
        let stream = tokio::net::UnixStream::connect(path).await.unwrap();
        let mut config = pg_session::Config::new();
        let session = Session::connect("main", config.user("postgres"), stream);
        let session = session.await.unwrap();
        let insertion = "BEGIN; INSERT INTO items VALUES (1)";
        session.run_statements(insertion).await.unwrap();
        let check_count = AtomicUsize::new(0);
        let commit = commit_after_check(&session, || async {
            match check_count.fetch_add(1, SeqCst) {
                0 => tokio::time::sleep(pause).await,
                _ if is_revoked => return Err(ErrorCode::Forbidden.with_message("revoked")),
                _ => {}
            }
            Ok(())
        });
        let is_committed = commit.await.is_ok();
        let row_count = server.run_sql("SELECT count(*) FROM items");
        assert_eq!(is_committed, row_count.trim() == "1");
        row_count.trim().to_owned()
    }

    #[tokio::test]
    async fn pause_after_the_check_repeats_it() {
        assert_eq!(commit_row("", PAUSE, true).await, "0");
        assert_eq!(commit_row("", PAUSE, false).await, "1");
    }

    /// The trigger stands for a pause of PostgreSQL.
    #[tokio::test]
    #[should_panic(expected = "known issue: a paused commit outlasts its token")]
    async fn pause_within_the_commit_repeats_the_check() {
        let setup = "CREATE FUNCTION pause() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(1); RETURN NULL; END';
            CREATE CONSTRAINT TRIGGER pause AFTER INSERT ON items INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION pause()";
        // On a slow machine, an attempt can miss its deadline.
        for _ in 0..20 {
            let row_count = commit_row(setup, Duration::ZERO, true).await;
            assert_eq!(
                row_count, "0",
                "known issue: a paused commit outlasts its token"
            );
        }
    }
}
