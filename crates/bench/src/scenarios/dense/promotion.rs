//! The application's commit rate in its first seconds on a promoted copy.

use std::time::{Duration, Instant};

use api_client::Method;
use jiff::Timestamp;

use super::Tenant;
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
            load.stop_writers().await.map(|()| start)
        };
        let compute_rate = |start: Timestamp, duration: Duration| {
            self.ledger.find_commits(start, start + duration).len() as f64 / duration.as_secs_f64()
        };
        let source_rate =
            compute_rate(run_load().await? + options.warm_up / 2, options.warm_up / 2);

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
            "promotion.restore_and_promote_ms",
            started_at.elapsed().as_secs_f64() * 1e3,
        );
        let start = run_load().await?;
        figures.add_figure("promotion.source_tps", source_rate);
        for second in REPORTED_SECONDS
            .into_iter()
            .filter(|second| *second <= options.warm_up.as_secs())
        {
            let rate = compute_rate(
                start + Duration::from_secs(second - 1),
                Duration::from_secs(1),
            );
            figures.add_figure(
                format!("promotion.second_{second}_percent"),
                rate / source_rate * 100.0,
            );
        }
        figures.add_figure(
            "promotion.mean_percent",
            compute_rate(start, options.warm_up) / source_rate * 100.0,
        );
        let client = crate::connect_client(&self.source.url).await?;
        self.ledger
            .reconcile_database(&client, Depth::Sample)
            .await?;
        Ok(figures)
    }
}
