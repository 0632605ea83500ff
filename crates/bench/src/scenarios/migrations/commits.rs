//! Clients that update two random rows in each transaction, while something else happens.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::future::try_join_all;
use tokio_postgres::Client;

use super::load_table;
use crate::connect_client;
use crate::report::Figures;

/// The second update has a nonzero command ID, which WAL omits.
const UPDATE_FUNCTION: &str = "
    CREATE FUNCTION increment_balances(integer, integer) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        UPDATE accounts SET balance = balance + 1 WHERE id = least($1, $2);
        UPDATE accounts SET balance = balance + 1 WHERE id = greatest($1, $2);
    END $$";

pub(super) struct CommitLoad {
    clients: Vec<Client>,
    row_count: i32,
    commit_count: i64,
}

struct Measurement {
    duration: Duration,
    latencies: Vec<Duration>,
}

impl Measurement {
    fn get_rate(&self) -> f64 {
        self.latencies.len() as f64 / self.duration.as_secs_f64()
    }
}

impl CommitLoad {
    pub async fn create(url: &str, row_count: i32, client_count: u16) -> anyhow::Result<Self> {
        let clients = try_join_all((0..client_count).map(|_| connect_client(url))).await?;
        load_table(&clients[0], "", "accounts", row_count).await?;
        for sql in [
            "ALTER TABLE accounts ADD PRIMARY KEY (id), ADD balance integer DEFAULT 0",
            "VACUUM accounts",
            UPDATE_FUNCTION,
        ] {
            clients[0].batch_execute(sql).await?;
        }
        Ok(Self {
            clients,
            row_count,
            commit_count: 0,
        })
    }

    /// Commits until `event` ends.
    async fn measure_commits(
        &mut self,
        event: impl Future<Output = anyhow::Result<()>>,
    ) -> anyhow::Result<Measurement> {
        let (is_finished, started_at) = (Cell::new(false), Instant::now());
        let writers = self.clients.iter().map(async |client| {
            let statement = client.prepare("SELECT increment_balances($1, $2)").await?;
            let mut latencies = Vec::new();
            while !is_finished.get() {
                let [first_id, second_id] =
                    [(); 2].map(|()| rand::random_range(1..=self.row_count));
                let sent_at = Instant::now();
                client.execute(&statement, &[&first_id, &second_id]).await?;
                latencies.push(sent_at.elapsed());
            }
            anyhow::Ok(latencies)
        });
        let event = async { event.await.map(|()| is_finished.set(true)) };
        let latencies = tokio::try_join!(try_join_all(writers), event)?.0.concat();
        self.commit_count += latencies.len() as i64;
        Ok(Measurement {
            duration: started_at.elapsed(),
            latencies,
        })
    }

    /// Compares the commits during `event` with those of `baseline_duration` before and after it.
    pub async fn compare_commits(
        &mut self,
        name: &str,
        baseline_duration: Duration,
        event: impl Future<Output = anyhow::Result<()>>,
        figures: &mut Figures,
    ) -> anyhow::Result<()> {
        let wait = async || {
            tokio::time::sleep(baseline_duration / 2).await;
            Ok(())
        };
        let _warm_up = self.measure_commits(wait()).await?;
        let mut baseline = self.measure_commits(wait()).await?;
        let during = self.measure_commits(event).await?;
        let after = self.measure_commits(wait()).await?;
        baseline.duration += after.duration;
        baseline.latencies.extend(after.latencies);
        let sum: i64 = self.clients[0]
            .query_one("SELECT sum(balance) FROM accounts", &[])
            .await?
            .get(0);
        ensure!(
            sum == 2 * self.commit_count,
            "the balances add up to {sum} after {} commits",
            self.commit_count
        );
        figures.add_figure(format!("{name}.seconds"), during.duration.as_secs_f64());
        figures.add_figure(format!("{name}.baseline_tps"), baseline.get_rate());
        figures.add_figure(
            format!("{name}.tps_percent"),
            100.0 * during.get_rate() / baseline.get_rate(),
        );
        figures.add_latencies(&format!("{name}.baseline"), baseline.latencies);
        figures.add_latencies(&format!("{name}.commit"), during.latencies);
        Ok(())
    }
}
