//! Request counters, by method and by the key's first segment.

use serde::{Deserialize, Serialize};

use crate::faults::Method;

/// Bounds the number of counters. Further prefixes share one.
const COUNTER_COUNT_MAX: usize = 256;

/// Totals since the process started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    pub counters: Vec<RequestCounter>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RequestCounter {
    pub method: Method,
    /// The key's first segment, without a `/`.
    pub prefix: String,
    pub request_count: u64,
    /// Object bytes received (PUT) or requested (GET).
    pub byte_count: u64,
    /// Requests that got an injected fault.
    pub fault_count: u64,
}

impl Statistics {
    /// Sums a `field` of the counters with the given `method` and first segment; `None` is any.
    pub fn sum_by(
        &self,
        method: Option<Method>,
        prefix: Option<&str>,
        field: impl Fn(&RequestCounter) -> u64,
    ) -> u64 {
        let is_selected = |counter: &&RequestCounter| {
            method.is_none_or(|method| method == counter.method)
                && prefix.is_none_or(|prefix| prefix.trim_end_matches('/') == counter.prefix)
        };
        self.counters.iter().filter(is_selected).map(field).sum()
    }

    pub fn count_requests(&self, method: Option<Method>, prefix: Option<&str>) -> u64 {
        self.sum_by(method, prefix, |counter| counter.request_count)
    }

    pub(crate) fn get_counter(&mut self, method: Method, key: &str) -> &mut RequestCounter {
        let find = |prefix: &str| {
            self.counters
                .iter()
                .position(|counter| counter.method == method && counter.prefix == prefix)
        };
        let mut prefix = key.split('/').next().unwrap_or_default();
        if self.counters.len() >= COUNTER_COUNT_MAX && find(prefix).is_none() {
            prefix = "other";
        }
        let index = find(prefix).unwrap_or(self.counters.len());
        if index == self.counters.len() {
            self.counters.push(RequestCounter {
                method,
                prefix: prefix.to_owned(),
                request_count: 0,
                byte_count: 0,
                fault_count: 0,
            });
        }
        &mut self.counters[index]
    }

    /// Renders the totals by method in the Prometheus text format.
    pub(crate) fn render_metrics(&self) -> String {
        type Field = fn(&RequestCounter) -> u64;
        let fields: [(&str, Field); 3] = [
            ("requests", |counter| counter.request_count),
            ("bytes", |counter| counter.byte_count),
            ("faults", |counter| counter.fault_count),
        ];
        let mut text = String::new();
        for (name, field) in fields {
            let name = format!("bunting_local_s3_{name}_total");
            text += &format!("# TYPE {name} counter\n");
            for method in <Method as clap::ValueEnum>::value_variants() {
                let total = self.sum_by(Some(*method), None, field);
                let label = format!("{method:?}").to_uppercase();
                text += &format!("{name}{{method=\"{label}\"}} {total}\n");
            }
        }
        text
    }
}
