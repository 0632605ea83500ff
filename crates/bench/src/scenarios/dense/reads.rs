//! Scattered reads of a new copy, while the source commits.

use clap::ValueEnum;
use local_s3::Method;

use super::{Tenant, list_selected};
use crate::ledger::{Execution, LoadOptions, Plan, Query};
use crate::report::Figures;
use crate::scenarios::OpenCopy;

/// The share of the data that an emptied page node's disk cache can hold.
const COLD_CACHE_SHARE: f64 = 0.015;

fn format_plan_name(plan: Plan) -> String {
    let value = plan.to_possible_value().expect("no variant is skipped");
    value.get_name().replace('-', "_")
}

fn add_duration(figures: &mut Figures, prefix: &str, execution: &Execution) {
    eprintln!(
        "{prefix}: {} pages in {:.0?}",
        execution.page_count, execution.duration
    );
    let suffix = if execution.has_timed_out {
        "timeout_ms"
    } else {
        "ms"
    };
    figures.add_figure(
        format!("{prefix}_{suffix}"),
        execution.duration.as_secs_f64() * 1e3,
    );
}

/// `before` and `after` are results of [`Tenant::count_layer_reads`].
pub(super) fn add_downloads(
    figures: &mut Figures,
    prefix: &str,
    [before, after]: [(u64, u64); 2],
    page_count: f64,
) {
    figures.add_figure(
        format!("{prefix}_requests_per_page"),
        (after.0 - before.0) as f64 / page_count,
    );
    figures.add_figure(
        format!("{prefix}_kb_per_page"),
        (after.1 - before.1) as f64 / 1e3 / page_count,
    );
}

impl Tenant<'_> {
    /// A generated database has no GIN index.
    async fn list_plans(&self) -> anyhow::Result<Vec<Plan>> {
        let client = crate::connect_client(&self.source.url).await?;
        let has_gin_index =
            client.query_one("SELECT to_regclass('invoices_tags_idx') IS NOT NULL", &[]);
        let has_gin_index: bool = has_gin_index.await?.get(0);
        let plans = list_selected(&self.options.plans).iter().copied();
        Ok(plans
            .filter(|plan| has_gin_index || *plan != Plan::Gin)
            .collect())
    }

    pub(super) async fn measure_warm_reads(&self) -> anyhow::Result<Figures> {
        let load_options = self.options.main_job.ledger.get_load_options();
        let client = crate::connect_client(&self.source.url).await?;
        let mut figures = Figures::default();
        for plan in self.list_plans().await? {
            let (name, query) = (format_plan_name(plan), self.ledger.choose_query(plan));
            self.measure_copy(&query, load_options, &format!("{name}.warm"), &mut figures)
                .await?;
            // The source's best time: without a load, and with the pages in its compute's cache.
            let execute = || {
                self.ledger
                    .execute_query(&client, &query, self.options.query_timeout, async {
                        Ok(())
                    })
            };
            execute().await?;
            add_duration(&mut figures, &format!("{name}.source"), &execute().await?);
        }
        Ok(figures)
    }

    pub(super) fn get_cold_load_options(&self) -> LoadOptions {
        LoadOptions {
            rate: Some(self.options.cold_rate.into()),
            ..self.options.main_job.ledger.get_load_options()
        }
    }

    pub(super) async fn empty_page_nodes(&self) -> anyhow::Result<()> {
        let size = self.options.main_job.ledger.dense_size.unwrap_or_default();
        let cache_bytes = size.as_u64() as f64 * COLD_CACHE_SHARE;
        self.system
            .get_bunting()?
            .replace_page_nodes(cache_bytes as u64)
            .await
    }

    pub(super) async fn measure_cold_reads(&self) -> anyhow::Result<Figures> {
        let load_options = self.get_cold_load_options();
        let mut figures = Figures::default();
        for plan in self.list_plans().await? {
            let (name, query) = (format_plan_name(plan), self.ledger.choose_query(plan));
            self.empty_page_nodes().await?;
            self.measure_copy(&query, load_options, &format!("{name}.cold"), &mut figures)
                .await?;
        }
        Ok(figures)
    }

    /// The source commits from before the restore until the query's result.
    async fn measure_copy(
        &self,
        query: &Query,
        load_options: LoadOptions,
        prefix: &str,
        figures: &mut Figures,
    ) -> anyhow::Result<()> {
        let load = self
            .ledger
            .start_load(&self.source.url, load_options)
            .await?;
        let time = self.ledger.get_latest_past_instant();
        let copy = OpenCopy::restore(self.system, &self.source, &self.ledger, time).await?;
        let (before, mut after) = (self.count_layer_reads().await?, None);
        let on_result = async {
            after = self.count_layer_reads().await?;
            load.stop_writers().await
        };
        let execution = self
            .ledger
            .execute_query(&copy.client, query, self.options.query_timeout, on_result)
            .await?;
        add_duration(figures, prefix, &execution);
        let page_count = execution.page_count as f64;
        figures.add_figure(format!("{prefix}_pages"), page_count);
        if let Some((before, after)) = before.zip(after) {
            add_downloads(figures, prefix, [before, after], page_count);
        }
        figures.add_figure(
            format!("{prefix}_restore_ms"),
            copy.phase_ends[2].as_secs_f64() * 1e3,
        );
        self.system.delete_copy(copy.database).await
    }

    /// Returns the requests and bytes of all layer downloads, those of the source and of compaction
    /// included. Only a local cluster's object store counts them.
    pub(super) async fn count_layer_reads(&self) -> anyhow::Result<Option<(u64, u64)>> {
        let Ok(bunting) = self.system.get_bunting() else {
            return Ok(None);
        };
        let statistics = bunting.get_object_store_statistics().await?;
        let (method, prefix) = (Some(Method::Get), Some("layers"));
        let byte_count = statistics.sum_by(method, prefix, |counter| counter.byte_count);
        Ok(Some((
            statistics.count_requests(method, prefix),
            byte_count,
        )))
    }
}
