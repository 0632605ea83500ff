//! Sessions at past instants and the histories of rows, while the source commits.

use std::time::Instant;

use anyhow::{Context, ensure};
use jiff::Timestamp;

use super::Tenant;
use crate::ledger::choose_instant;
use crate::report::Figures;

const SAMPLE_COUNT: usize = 5;

impl Tenant<'_> {
    pub(super) async fn measure_past_reads(&self) -> anyhow::Result<Figures> {
        let (options, start) = (&self.options.main_job.ledger, Timestamp::now());
        let load = self
            .ledger
            .start_load(&self.source.url, options.get_load_options());
        let load = load.await?;
        tokio::time::sleep(options.warm_up).await;
        let client = crate::connect_client(&self.source.url).await?;
        let query = "SELECT id::text FROM (
                SELECT invoice_id AS id, count(*) FROM payments WHERE writer = 0 GROUP BY 1) t
            ORDER BY count DESC";
        let ids = Vec::from_iter(
            client
                .query(query, &[])
                .await?
                .iter()
                .map(|row| row.get::<_, String>(0)),
        );
        let mut figures = Figures::default();
        let (mut session_durations, mut connection_durations) = (Vec::new(), Vec::new());
        for id in ids.iter().take(SAMPLE_COUNT) {
            let (time, start) = (choose_instant(start, Timestamp::now()), Instant::now());
            let url = self.get_instant_url(&format!("{time:.6}")).await?;
            let connection_start = Instant::now();
            read_balance(&url, id).await?;
            session_durations.push(start.elapsed());
            connection_durations.push(connection_start.elapsed());
        }
        figures.add_latencies("instant.command_to_result", session_durations);
        figures.add_latencies("instant.connection_to_result", connection_durations);
        for (name, ids, limit) in [
            (
                "busy_20",
                Vec::from_iter(ids.iter().take(SAMPLE_COUNT)),
                "20",
            ),
            ("busy_1000", Vec::from_iter(ids.first()), "1000"),
            (
                "quiet_20",
                Vec::from_iter(ids.iter().rev().take(SAMPLE_COUNT)),
                "20",
            ),
        ] {
            let (mut durations, mut version_count) = (Vec::new(), 0);
            for id in &ids {
                let (key, start) = (format!("id={id}"), Instant::now());
                let tenant = &self.source.source;
                let arguments = [
                    "history", tenant, "--table", "invoices", "--key", &key, "--limit", limit,
                ];
                let history = self.system.run_command(&arguments).await?;
                durations.push(start.elapsed());
                let history: api::RowHistory = serde_json::from_value(history)?;
                version_count += history.versions.len();
                self.check_versions(id, &history).await?;
            }
            figures.add_latencies(&format!("row_history.{name}"), durations);
            let mean_count = version_count as f64 / ids.len() as f64;
            figures.add_figure(format!("row_history.{name}_versions"), mean_count);
        }
        load.stop_writers().await?;
        Ok(figures)
    }

    async fn get_instant_url(&self, time: &str) -> anyhow::Result<String> {
        let arguments = ["branch", "url", &self.source.source, "--at", time];
        let instant = self.system.run_command(&arguments).await?;
        Ok(serde_json::from_value::<api::Branch>(instant)?.url)
    }

    /// Compares the row before the newest version with a session at that instant.
    async fn check_versions(&self, id: &str, history: &api::RowHistory) -> anyhow::Result<()> {
        let version = history
            .versions
            .first()
            .context("the history lacks the load's update")?;
        let rows = history
            .versions
            .iter()
            .map(|it| &it.row)
            .chain([&history.earlier_row]);
        let balances = rows.flatten().filter_map(|row| row["balance"].clone());
        let actual = read_balance(&self.get_instant_url(&version.restore_at).await?, id).await?;
        // A commit with a later time can precede this one in the log, and end the instant earlier.
        ensure!(
            balances.skip(1).any(|balance| balance == actual),
            "no earlier version of invoice {id} has the balance {actual} of {}",
            version.restore_at
        );
        Ok(())
    }
}

async fn read_balance(url: &str, id: &str) -> anyhow::Result<String> {
    let client = crate::connect_client(url).await?;
    let query = "SELECT balance::text FROM invoices WHERE id = $1::text::uuid";
    Ok(client.query_one(query, &[&id]).await?.get(0))
}
