//! Scattered reads of a new copy, while the source commits.

use clap::ValueEnum;
use jiff::Timestamp;
use local_s3::Method;

use super::{Tenant, list_selected};
use crate::ledger::{Depth, Query};
use crate::report::Figures;
use crate::scenarios::OpenCopy;

/// The share of the data that an emptied page node's disk cache can hold.
const COLD_CACHE_SHARE: f64 = 0.015;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PageNodeState {
    Warm,
    Empty,
}

impl Tenant<'_> {
    pub(super) async fn measure_reads(&self, state: PageNodeState) -> anyhow::Result<Figures> {
        let ledger_options = &self.options.main_job.ledger;
        let mut load_options = ledger_options.get_load_options();
        if state == PageNodeState::Empty {
            load_options.rate = Some(self.options.cold_rate.into());
        }
        let load = self
            .ledger
            .start_load(&self.source.url, load_options)
            .await?;
        let mut figures = Figures::default();
        for plan in list_selected(&self.options.plans) {
            let value = plan.to_possible_value().expect("no variant is skipped");
            let (name, query) = (
                value.get_name().replace('-', "_"),
                self.ledger.choose_query(*plan),
            );
            match state {
                PageNodeState::Warm => {
                    self.measure_copy(&query, &format!("{name}.warm"), &mut figures)
                        .await?;
                    figures.add_figure(
                        format!("{name}.source_ms"),
                        self.measure_source(&query).await?,
                    );
                }
                PageNodeState::Empty => {
                    let size_bytes = ledger_options.dense_size.unwrap_or_default().as_u64();
                    let cache_bytes = (size_bytes as f64 * COLD_CACHE_SHARE) as u64;
                    self.system
                        .get_bunting()?
                        .replace_page_nodes(cache_bytes)
                        .await?;
                    self.measure_copy(&query, &format!("{name}.cold"), &mut figures)
                        .await?;
                }
            }
        }
        load.stop_writers().await?;
        Ok(figures)
    }

    async fn measure_copy(
        &self,
        query: &Query,
        prefix: &str,
        figures: &mut Figures,
    ) -> anyhow::Result<()> {
        let copy =
            OpenCopy::restore(self.system, &self.source, &self.ledger, Timestamp::now()).await?;
        let (before, mut after) = (self.count_layer_reads().await?, None);
        let count_reads = async {
            after = self.count_layer_reads().await?;
            Ok(())
        };
        let execution =
            self.ledger
                .execute_query(&copy.client, query, self.options.query_timeout, count_reads);
        let execution = execution.await?;
        eprintln!(
            "{prefix}: {} pages in {:.0?}",
            execution.page_count, execution.duration
        );
        let suffix = if execution.has_timed_out {
            "timeout_ms"
        } else {
            "ms"
        };
        let page_count = execution.page_count as f64;
        figures.add_figure(
            format!("{prefix}_{suffix}"),
            execution.duration.as_secs_f64() * 1e3,
        );
        figures.add_figure(format!("{prefix}_pages"), page_count);
        if let Some((before, after)) = before.zip(after) {
            figures.add_figure(
                format!("{prefix}_requests_per_page"),
                (after.0 - before.0) as f64 / page_count,
            );
            figures.add_figure(
                format!("{prefix}_kb_per_page"),
                (after.1 - before.1) as f64 / 1e3 / page_count,
            );
        }
        let [.., restore_time] = copy
            .check_and_delete(self.system, &self.ledger, Depth::Sample)
            .await?;
        figures.add_figure(
            format!("{prefix}_restore_ms"),
            restore_time.as_secs_f64() * 1e3,
        );
        Ok(())
    }

    /// Returns the milliseconds of the second execution, whose pages the compute has cached.
    async fn measure_source(&self, query: &Query) -> anyhow::Result<f64> {
        let client = crate::connect_client(&self.source.url).await?;
        let execute = || {
            self.ledger
                .execute_query(&client, query, self.options.query_timeout, async { Ok(()) })
        };
        execute().await?;
        Ok(execute().await?.duration.as_secs_f64() * 1e3)
    }

    /// Returns the requests and bytes of all layer downloads, those of the source and of compaction
    /// included. Only a local cluster's object store counts them.
    async fn count_layer_reads(&self) -> anyhow::Result<Option<(u64, u64)>> {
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
