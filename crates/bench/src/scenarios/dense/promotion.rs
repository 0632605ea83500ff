//! An application's rate in its first seconds on a promoted copy.

use std::time::{Duration, Instant};

use api_client::Method;
use jiff::Timestamp;

use super::Tenant;
use super::recent_rows::RecentRows;
use crate::ledger::Depth;
use crate::report::Figures;

const REPORTED_SECONDS: [u64; 5] = [1, 2, 3, 5, 10];

impl Tenant<'_> {
    pub(super) async fn measure_promotion(&self) -> anyhow::Result<Figures> {
        let options = &self.options.main_job.ledger;
        let run_load = async || {
            let start = Timestamp::now();
            let load = self
                .ledger
                .start_load(&self.source.url, options.get_load_options())
                .await?;
            tokio::time::sleep(options.warm_up).await;
            load.stop_writers().await?;
            let commits = self.ledger.find_commits(start, Timestamp::now());
            let offsets = commits
                .iter()
                .map(|it| it.acknowledged_at - start.as_microsecond());
            Ok(offsets
                .map(|offset| Duration::from_micros(offset as u64))
                .collect())
        };
        let figures = self.compare_rates("promotion", run_load).await?;
        let client = crate::connect_client(&self.source.url).await?;
        self.ledger
            .reconcile_database(&client, Depth::Sample)
            .await?;
        Ok(figures)
    }

    /// The rows that are read fill half of the compute's cache.
    pub(super) async fn measure_recent_promotion(&self) -> anyhow::Result<Figures> {
        let options = &self.options.main_job.ledger;
        let window_bytes = options.get_compute_cache_bytes() / 2;
        let rows = RecentRows::create(&self.ledger, &self.source.url, window_bytes).await?;
        let run_load = async || {
            rows.run_load(options.client_count, options.rate, options.warm_up)
                .await
        };
        self.compare_rates("recent_promotion", run_load).await
    }

    /// `run_load` returns when each transaction ended, counted from its call.
    async fn compare_rates(
        &self,
        name: &str,
        run_load: impl AsyncFn() -> anyhow::Result<Vec<Duration>>,
    ) -> anyhow::Result<Figures> {
        let duration = self.options.main_job.ledger.warm_up;
        let compute_rate = |ends: &[Duration], start: Duration, end: Duration| {
            let count = ends.iter().filter(|it| (start..end).contains(*it)).count();
            count as f64 / (end - start).as_secs_f64()
        };
        let source_rate = compute_rate(&run_load().await?, duration / 2, duration);

        let started_at = Instant::now();
        let copy = self
            .system
            .restore_database(&self.source, Timestamp::now())
            .await?;
        let path = ["tenants", &copy.source, "branches", &copy.name, "promote"];
        self.system
            .call_api(Method::POST, &path, &serde_json::json!({}))
            .await?;
        let mut figures = Figures::default();
        figures.add_figure(
            format!("{name}.restore_and_promote_ms"),
            started_at.elapsed().as_secs_f64() * 1e3,
        );
        let ends = run_load().await?;
        figures.add_figure(format!("{name}.source_tps"), source_rate);
        let compute_percent = |start, end| compute_rate(&ends, start, end) / source_rate * 100.0;
        for second in REPORTED_SECONDS
            .into_iter()
            .filter(|it| *it <= duration.as_secs())
        {
            let [start, end] = [second - 1, second].map(Duration::from_secs);
            figures.add_figure(
                format!("{name}.second_{second}_percent"),
                compute_percent(start, end),
            );
        }
        figures.add_figure(
            format!("{name}.mean_percent"),
            compute_percent(Duration::ZERO, duration),
        );
        Ok(figures)
    }
}
