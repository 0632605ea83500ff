//! The bytes that a cluster's nodes send and the CPU time that they use, from their metrics.

use std::collections::BTreeMap;

use super::Fleet;
use crate::node_metrics::{find_label, read_node_metrics};
use crate::report::Figures;

/// Their sum for each byte of log has a target.
const LOG_TRAFFIC_KINDS: [&str; 3] = ["replication", "ingest", "archive"];

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cost {
    LogBytes,
    SentBytes { kind: String, zone: String },
    CpuMicroseconds { role: String },
}

/// The counters of each node at one instant, by the node's name.
pub(super) struct Costs(BTreeMap<String, BTreeMap<Cost, f64>>);

fn parse_series(line: &str, role: &str) -> Option<(Cost, f64)> {
    let (series, value) = line.rsplit_once(' ')?;
    let cost = match series.split('{').next()? {
        "bunting_compute_log_bytes_total" => Cost::LogBytes,
        "bunting_sent_bytes_total" => Cost::SentBytes {
            kind: find_label(series, "kind")?.into(),
            zone: find_label(series, "zone")?.into(),
        },
        "bunting_cpu_microseconds_total" => Cost::CpuMicroseconds { role: role.into() },
        "bunting_compute_cpu_microseconds_total" => Cost::CpuMicroseconds {
            role: "postgres".into(),
        },
        _ => return None,
    };
    Some((cost, value.parse().ok()?))
}

impl Costs {
    /// Omits the nodes that do not answer.
    pub async fn read_counters(fleet: &Fleet) -> anyhow::Result<Self> {
        let nodes = read_node_metrics(&fleet.service, |_| true).await?;
        let parse_node = |(node, text): (api::Node, String)| {
            let series = text
                .lines()
                .filter_map(|line| parse_series(line, &node.role));
            (node.name, series.collect())
        };
        Ok(Self(nodes.into_iter().map(parse_node).collect()))
    }

    /// Adds the costs since `earlier`. They cover the whole cluster, and so must `commit_count`.
    pub fn add_figures(&self, earlier: &Self, commit_count: f64, figures: &mut Figures) {
        let (mut totals, mut node_count) = (BTreeMap::<&Cost, f64>::new(), 0.0);
        for (name, counters) in &self.0 {
            let Some(earlier_counters) = earlier.0.get(name) else {
                continue;
            };
            node_count += 1.0;
            for (cost, value) in counters {
                // A lower value means that the node has restarted.
                let earlier_value = earlier_counters
                    .get(cost)
                    .filter(|earlier| *earlier <= value);
                *totals.entry(cost).or_default() += value - earlier_value.unwrap_or(&0.0);
            }
        }
        figures.add_figure("measured_node_count", node_count);
        totals.retain(|_, total| *total > 0.0);
        let Some(&log_bytes) = totals.get(&Cost::LogBytes) else {
            return;
        };
        let mut values = BTreeMap::<String, f64>::new();
        let mut add_value = |name, value| *values.entry(name).or_default() += value;
        for (cost, total) in totals {
            match cost {
                Cost::LogBytes => add_value("log_bytes_per_commit".into(), total / commit_count),
                Cost::SentBytes { kind, zone } => {
                    let sum_name = LOG_TRAFFIC_KINDS
                        .contains(&&kind[..])
                        .then_some("log_total");
                    for name in sum_name.into_iter().chain([&kind[..]]) {
                        add_value(format!("sent_per_log_byte.{name}"), total / log_bytes);
                        if zone == "other" {
                            add_value(
                                format!("sent_between_zones_per_log_byte.{name}"),
                                total / log_bytes,
                            );
                        }
                    }
                }
                Cost::CpuMicroseconds { role } => {
                    let sum_name = (role != "postgres").then_some("bunting_total");
                    for name in sum_name.into_iter().chain([&role[..]]) {
                        add_value(format!("cpu_us_per_commit.{name}"), total / commit_count);
                    }
                }
            }
        }
        for (name, value) in values {
            figures.add_figure(name, value);
        }
    }
}
