//! Where a load's transactions wait: sampled wait events, and the counters of the page path.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tokio_postgres::Client;

use crate::node_metrics::{find_label, read_node_metrics};
use crate::report::Figures;
use crate::systems::System;

const WAIT_SAMPLE_INTERVAL: Duration = Duration::from_millis(23);
/// Under an offered rate, this share of the sessions is busy only while the load is behind schedule.
const BACKLOG_BUSY_PERCENT_MIN: i64 = 90;
const REPORTED_WAIT_PERCENT_MIN: f64 = 0.5;

/// A prefix of node roles, a metric, and a text that the labels of the summed series contain.
type Counter = (&'static str, &'static str, &'static str);

const MISSES: Counter = ("compute", "compute_page_misses_total", "");
/// A backend waits for one read at a time, so a transaction's waits are in series.
const WAITS: Counter = ("compute", "compute_page_waits_total", "");
const WAIT_TIME: Counter = ("compute", "compute_page_wait_microseconds_total", "");
const PAGE_READS: Counter = ("page", "page_reads_total", "");
const TABLE_HITS: Counter = ("page", "page_materialized_hits_total", "");
const MISS_REQUESTS: Counter = ("compute", "compute_page_miss_seconds_count", "");

/// A figure's name, counter, divisor (by default the transactions) and factor.
#[rustfmt::skip]
const FIGURES: &[(&str, Counter, Option<Counter>, f64)] = &[
    ("per_txn.misses", MISSES, None, 1.0),
    ("per_txn.waits", WAITS, None, 1.0),
    ("per_txn.page_wait_us", WAIT_TIME, None, 1.0),
    ("per_txn.miss_requests", MISS_REQUESTS, None, 1.0),
    ("per_txn.fetched_pages", ("compute", "compute_pages_fetched_total", ""), None, 1.0),
    ("per_txn.channel_pages", ("compute", "compute_channel_pages_total", ""), None, 1.0),
    ("per_txn.channel_fallbacks", ("compute", "compute_channel_fallbacks_total", ""), None, 1.0),
    ("per_txn.ingest_calls", ("page", "rpc_duration_seconds_count", "waitforingest"), None, 1.0),
    ("per_txn.retried_requests", ("compute", "compute_page_request_retries_total", ""), None, 1.0),
    ("per_txn.preloaded_pages", ("compute", "compute_preloaded_pages_total", ""), None, 1.0),
    ("per_txn.served_pages", PAGE_READS, None, 1.0),
    ("per_txn.page_node_sent_bytes", ("page", "sent_bytes_total", ""), None, 1.0),
    ("per_txn.evicted_pages", ("compute", "compute_pages_evicted_total", ""), None, 1.0),
    ("per_txn.spilled_pages", ("compute", "compute_pages_spilled_total", ""), None, 1.0),
    ("per_txn.slot_wait_us", ("compute", "compute_slot_wait_microseconds_total", ""), None, 1.0),
    ("per_1000_txn.page_node_gets", ("page", "object_store_requests_total", "\"get\""), None, 1e3),
    ("per_page.materialized_writes", ("page", "page_materialized_writes_total", ""), Some(PAGE_READS), 1.0),
    ("per_page.materialized_bytes", ("page", "page_materialized_written_bytes_total", ""), Some(PAGE_READS), 1.0),
    ("per_page.table_hits", TABLE_HITS, Some(PAGE_READS), 1.0),
    ("per_table_hit.records", ("page", "page_materialized_records_total", ""), Some(TABLE_HITS), 1.0),
    ("per_page.disk_waits", ("page", "page_disk_waits_total", ""), Some(PAGE_READS), 1.0),
    ("per_txn.layer_bytes", ("page", "page_layer_written_bytes_total", ""), None, 1.0),
    ("per_txn.copied_layer_bytes", ("page", "page_layer_copied_bytes_total", ""), None, 1.0),
    ("per_page.blocks", ("page", "page_read_blocks_total", ""), Some(PAGE_READS), 1.0),
    ("per_page.index_nodes", ("page", "page_read_index_nodes_total", ""), Some(PAGE_READS), 1.0),
    ("per_txn.cpu_us.compute_hosts", ("compute", "cpu_microseconds_total", ""), None, 1.0),
    ("per_txn.cpu_us.page_nodes", ("page", "cpu_microseconds_total", ""), None, 1.0),
    ("miss_us.backend", WAIT_TIME, Some(WAITS), 1.0),
    ("miss_us.host", ("compute", "compute_page_miss_seconds_sum", ""), Some(MISS_REQUESTS), 1e6),
    ("miss_us.page_node", ("page", "rpc_duration_seconds_sum", "getpages"),
        Some(("page", "rpc_duration_seconds_count", "getpages")), 1e6),
];

/// Metrics of compute hosts that give a figure for each value of a label: its prefix, the metric and
/// the label.
#[rustfmt::skip]
const LABELLED_FIGURES: [(&str, &str, &str); 5] = [
    ("per_txn.hedged_requests", "compute_hedged_requests_total", "kind"),
    ("per_txn.requested_pages", REQUESTED_PAGES, "cause"),
    ("per_txn.prefetched_read", "compute_prefetched_pages_read_total", "cause"),
    ("per_txn.evicted_unread", "compute_prefetched_pages_evicted_unread_total", "cause"),
    ("per_txn.uncached_reads", "compute_uncached_reads_total", "kind"),
];
const REQUESTED_PAGES: &str = "compute_pages_requested_total";

/// The role and the metrics of some nodes at one instant, in lower case, by the node's name.
pub(crate) struct PagePath(BTreeMap<String, (String, String)>);

/// Yields the labels and the value of each series of `metric` in `text`.
fn iter_series<'a>(text: &'a str, metric: &str) -> impl Iterator<Item = (&'a str, f64)> {
    text.lines().filter_map(move |line| {
        let rest = line.strip_prefix("bunting_")?.strip_prefix(metric)?;
        let (labels, value) = rest.rsplit_once(' ')?;
        Some((labels, value.parse().ok()?))
    })
}

impl PagePath {
    pub async fn sample(system: &System) -> anyhow::Result<Self> {
        Self::sample_roles(system, &["compute", "page"]).await
    }

    pub async fn sample_roles(system: &System, role_prefixes: &[&str]) -> anyhow::Result<Self> {
        if system.is_peer() {
            return Ok(Self(BTreeMap::new()));
        }
        let is_selected =
            |node: &api::Node| role_prefixes.iter().any(|it| node.role.starts_with(it));
        let nodes = read_node_metrics(system.get_service()?, is_selected).await?;
        let convert_node =
            |(node, text): (api::Node, String)| (node.name, (node.role, text.to_lowercase()));
        Ok(Self(nodes.into_iter().map(convert_node).collect()))
    }

    /// Yields the labels and the increase of each series of `metric`, on the nodes of both samples.
    fn iter_increases<'a>(
        &'a self,
        earlier: &'a Self,
        role_prefix: &'a str,
        metric: &'a str,
    ) -> impl Iterator<Item = (&'a str, f64)> {
        let texts = self.0.iter().filter_map(move |(name, (role, text))| {
            let (_, earlier_text) = earlier.0.get(name)?;
            role.starts_with(role_prefix)
                .then_some((text, earlier_text))
        });
        texts.flat_map(move |(text, earlier_text)| {
            let earlier_values = BTreeMap::from_iter(iter_series(earlier_text, metric));
            iter_series(text, metric).map(move |(labels, value)| {
                (labels, value - earlier_values.get(labels).unwrap_or(&0.0))
            })
        })
    }

    fn sum_increases(&self, earlier: &Self, (role_prefix, metric, label): Counter) -> f64 {
        let increases = self.iter_increases(earlier, role_prefix, metric);
        let selected = increases.filter(|(labels, _)| labels.contains(label));
        selected.map(|(_, increase)| increase).sum()
    }

    /// Returns the nonzero increases of the compute hosts' `metric`, by the value of `label`.
    fn group_increases(&self, earlier: &Self, metric: &str, label: &str) -> BTreeMap<String, f64> {
        let mut sums = BTreeMap::<String, f64>::new();
        for (labels, increase) in self.iter_increases(earlier, "compute", metric) {
            if let Some(value) = find_label(labels, label).filter(|_| increase > 0.0) {
                *sums.entry(value.to_owned()).or_default() += increase;
            }
        }
        sums
    }

    pub fn add_figures(&self, earlier: &Self, transaction_count: f64, figures: &mut Figures) {
        let get_increase = |counter| self.sum_increases(earlier, counter);
        for (name, counter, divisor, factor) in FIGURES.iter().copied() {
            let value = get_increase(counter) / divisor.map_or(transaction_count, get_increase);
            if value.is_finite() && value > 0.0 {
                figures.add_figure(name, value * factor);
            }
        }
        for (prefix, metric, label) in LABELLED_FIGURES {
            for (value, increase) in self.group_increases(earlier, metric, label) {
                figures.add_figure(format!("{prefix}.{value}"), increase / transaction_count);
            }
        }
    }

    /// Returns the waits and the requested pages for each transaction, as the end of a line.
    pub fn format_summary(&self, earlier: &Self, transaction_count: f64) -> String {
        let waits = ("waits".to_owned(), self.sum_increases(earlier, WAITS));
        let counts = [waits]
            .into_iter()
            .chain(self.group_increases(earlier, REQUESTED_PAGES, "cause"))
            .map(|(name, count)| (name, count / transaction_count));
        let counts = counts.filter(|(_, count)| *count >= 0.01);
        String::from_iter(counts.map(|(name, count)| format!(", {name} {count:.2}")))
    }
}

/// Returns after `duration`, with the share of the other sessions' time in each wait event. Unless
/// nearly all samples have a backlog, also returns the share that has one, and the waits in the first
/// sample of each backlog, which show its cause.
pub(crate) async fn sample_wait_events(
    client: &Client,
    duration: Duration,
) -> anyhow::Result<Figures> {
    let sql = "SELECT coalesce(wait_event, 'none'), count(*) FROM pg_stat_get_activity(NULL)
        WHERE backend_type = 'client backend' AND pid <> pg_backend_pid() GROUP BY 1";
    let (start, mut samples) = (Instant::now(), Vec::<WaitCounts>::new());
    while start.elapsed() + WAIT_SAMPLE_INTERVAL < duration {
        let rows = client.query_typed(sql, &[]).await?;
        samples.push(rows.iter().map(|row| (row.get(0), row.get(1))).collect());
        tokio::time::sleep(WAIT_SAMPLE_INTERVAL).await;
    }
    let mut figures = Figures::default();
    add_wait_shares(&mut figures, "wait_percent", samples.iter());
    let periods = samples.chunk_by(|left, right| has_backlog(left) == has_backlog(right));
    let backlogs = Vec::from_iter(periods.filter(|period| has_backlog(&period[0])));
    let percent =
        backlogs.iter().map(|it| it.len()).sum::<usize>() as f64 * 100.0 / samples.len() as f64;
    if !backlogs.is_empty() && percent < BACKLOG_BUSY_PERCENT_MIN as f64 {
        figures.add_figure("backlog.count", backlogs.len() as f64);
        figures.add_figure("backlog.time_percent", percent);
        add_wait_shares(
            &mut figures,
            "backlog.first_wait_percent",
            backlogs.iter().map(|it| &it[0]),
        );
    }
    Ok(figures)
}

/// The sessions in each wait event.
type WaitCounts = BTreeMap<String, i64>;

fn has_backlog(counts: &WaitCounts) -> bool {
    let total: i64 = counts.values().sum();
    (total - counts.get("ClientRead").unwrap_or(&0)) * 100 >= total * BACKLOG_BUSY_PERCENT_MIN
}

fn add_wait_shares<'a>(
    figures: &mut Figures,
    prefix: &str,
    samples: impl Iterator<Item = &'a WaitCounts>,
) {
    let mut counts = WaitCounts::new();
    for (event, count) in samples.flatten() {
        *counts.entry(event.clone()).or_default() += count;
    }
    let total = counts.values().sum::<i64>() as f64;
    for (event, count) in counts {
        let percent = count as f64 / total * 100.0;
        if percent >= REPORTED_WAIT_PERCENT_MIN {
            figures.add_figure(format!("{prefix}.{event}"), percent);
        }
    }
}
