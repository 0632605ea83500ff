//! An application that appends messages and mostly reads the newest, whose pages no earlier list names.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::future::try_join_all;
use tokio_postgres::Client;

use crate::ledger::Ledger;

const BODY_BYTES: usize = 1000;
const CHECKED_BYTES: usize = 16;
const ROWS_PER_READ: usize = 10;
const ROWS_PER_INSERT_MAX: i64 = 2000;
const INSERT_INTERVAL: Duration = Duration::from_millis(20);
/// In this time, all rows that are read are replaced by newer ones.
const TURNOVER_DURATION: Duration = Duration::from_secs(30);
/// Not a writer of the ledger.
const WRITER: i32 = -3;

#[derive(Clone)]
pub(super) struct RecentRows {
    ledger: Ledger,
    url: String,
    /// How many of the newest rows are read.
    window_row_count: i64,
    /// The committed rows have the IDs below it.
    row_count: Arc<AtomicI64>,
}

impl RecentRows {
    pub async fn create(ledger: &Ledger, url: &str, window_bytes: u64) -> anyhow::Result<Self> {
        let client = crate::connect_client(url).await?;
        let sql = "DROP TABLE IF EXISTS messages; CREATE TABLE messages (id bigint PRIMARY KEY, body bytea NOT NULL)";
        client.batch_execute(sql).await?;
        let rows = Self {
            ledger: ledger.clone(),
            url: url.to_owned(),
            window_row_count: (window_bytes / BODY_BYTES as u64) as i64,
            row_count: Arc::default(),
        };
        rows.insert_until(&client, rows.window_row_count).await?;
        client.batch_execute("ANALYZE messages").await?;
        Ok(rows)
    }

    async fn insert_until(&self, client: &Client, row_count: i64) -> anyhow::Result<()> {
        while let first_id = self.row_count.load(Relaxed)
            && first_id < row_count
        {
            let ids = Vec::from_iter(first_id..row_count.min(first_id + ROWS_PER_INSERT_MAX));
            let generate_body = |id: &i64| self.ledger.generate_bytes(WRITER, *id, BODY_BYTES);
            let bodies = Vec::from_iter(ids.iter().map(generate_body));
            let sql = "INSERT INTO messages SELECT * FROM unnest($1::bigint[], $2::bytea[])";
            client.execute(sql, &[&ids, &bodies]).await?;
            self.row_count.fetch_add(ids.len() as i64, Relaxed);
        }
        Ok(())
    }

    /// Returns when each read ended, counted from the call. `rate` is the reads per second of all clients.
    pub async fn run_load(
        &self,
        client_count: u16,
        rate: Option<u32>,
        duration: Duration,
    ) -> anyhow::Result<Vec<Duration>> {
        let (started_at, first_row_count) = (Instant::now(), self.row_count.load(Relaxed));
        let interval = rate.map(|rate| Duration::from_secs(client_count.into()) / rate);
        let spawn_reader = |_| tokio::spawn(self.clone().read_rows(started_at, interval, duration));
        let readers = try_join_all((0..client_count).map(spawn_reader));
        let client = crate::connect_client(&self.url).await?;
        while started_at.elapsed() < duration {
            let share = started_at.elapsed().div_duration_f64(TURNOVER_DURATION);
            let new_row_count = (share * self.window_row_count as f64) as i64;
            self.insert_until(&client, first_row_count + new_row_count)
                .await?;
            tokio::time::sleep(INSERT_INTERVAL).await;
        }
        let ends: anyhow::Result<Vec<_>> = readers.await?.into_iter().collect();
        Ok(ends?.concat())
    }

    /// A client that is behind its schedule does not catch up.
    async fn read_rows(
        self,
        started_at: Instant,
        interval: Option<Duration>,
        duration: Duration,
    ) -> anyhow::Result<Vec<Duration>> {
        let client = crate::connect_client(&self.url).await?;
        let sql = format!(
            "SELECT id, substr(body, 1, {CHECKED_BYTES}) FROM messages WHERE id = ANY($1) ORDER BY id"
        );
        let (statement, mut ends) = (client.prepare(&sql).await?, Vec::new());
        let mut due_at = Instant::now();
        while started_at.elapsed() < duration {
            let end_id = self.row_count.load(Relaxed);
            let choose_id = |_| rand::random_range(end_id - self.window_row_count..end_id);
            let mut ids = Vec::from_iter((0..ROWS_PER_READ).map(choose_id));
            ids.sort_unstable();
            ids.dedup();
            let rows = client.query(&statement, &[&ids]).await?;
            ends.push(started_at.elapsed());
            let found = rows.iter().map(|row| (row.get(0), row.get(1)));
            let generate_row =
                |id: &i64| (*id, self.ledger.generate_bytes(WRITER, *id, CHECKED_BYTES));
            ensure!(
                ids.iter().map(generate_row).eq(found),
                "the messages {ids:?} are missing or wrong"
            );
            if let Some(interval) = interval {
                due_at = Instant::now().max(due_at + interval);
                tokio::time::sleep_until(due_at.into()).await;
            }
        }
        Ok(ends)
    }
}
