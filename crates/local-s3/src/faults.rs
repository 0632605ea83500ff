//! The default latency profile, and the faults that can be injected on top of it.

use std::f64::consts::TAU;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::bandwidth::SharedLink;

const LATENCY_MEDIAN_SECONDS: f64 = 0.020;
const LATENCY_P99_SECONDS: f64 = 0.100;
/// The 99th percentile of the standard normal distribution.
const NORMAL_P99: f64 = 2.326_348;
const DEFAULT_WRITE_DELAY_MS: u32 = 2000;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum,
)]
#[serde(rename_all = "UPPERCASE")]
#[value(rename_all = "UPPER")]
pub enum Method {
    Get,
    Head,
    List,
    Put,
    Delete,
}

impl Method {
    pub(crate) fn is_write(self) -> bool {
        matches!(self, Self::Put | Self::Delete)
    }
}

/// Faults for the requests that match `method` and `prefix`. A new rule replaces the one with the
/// same `method` and `prefix`; all rules that match a request apply to it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct FaultRule {
    /// Only requests with this method; GET includes HEAD and LIST [default: all]
    #[arg(long, ignore_case = true)]
    pub method: Option<Method>,
    /// Only keys that start with this text [default: all]
    #[arg(long)]
    pub prefix: Option<String>,
    /// A fixed time to first byte, instead of the default profile's distribution
    #[arg(long, value_name = "N")]
    pub latency_ms: Option<u32>,
    /// The MB per second that all these requests share
    #[arg(long, value_name = "N")]
    pub bandwidth_mb: Option<std::num::NonZeroU32>,
    /// Share of requests that get status 500 and have no effect
    #[arg(long, value_name = "P", default_value_t, value_parser = parse_rate)]
    pub error_rate: f64,
    /// Share of requests that get 503 SlowDown and have no effect
    #[arg(long, value_name = "P", default_value_t, value_parser = parse_rate)]
    pub throttle_rate: f64,
    /// Share of requests that get 403 AccessDenied and have no effect
    #[arg(long, value_name = "P", default_value_t, value_parser = parse_rate)]
    pub denial_rate: f64,
    /// Share of requests that get status 404 without the code NoSuchKey, as from a misconfigured gateway
    #[arg(long, value_name = "P", default_value_t, value_parser = parse_rate)]
    pub misroute_rate: f64,
    /// Share of conditional writes that get status 409 and have no effect
    #[arg(long, value_name = "P", default_value_t, value_parser = parse_rate)]
    pub conflict_rate: f64,
    /// Share of requests that take effect, after which the connection closes with no response
    #[arg(long, value_name = "P", default_value_t, value_parser = parse_rate)]
    pub lost_response_rate: f64,
    /// Share of writes that get no response and take effect later, out of order
    #[arg(long, value_name = "P", default_value_t, value_parser = parse_rate)]
    pub delayed_write_rate: f64,
    /// A delayed write takes effect after between half of this time and all of it [default: 2000]
    #[arg(long, value_name = "N")]
    pub write_delay_ms: Option<u32>,
    /// Every request gets status 503
    #[arg(long)]
    pub outage: bool,
    /// The most keys in one page of a listing [default: 1000]
    #[arg(long, value_name = "N")]
    pub list_page_size: Option<std::num::NonZeroUsize>,
    /// Accept every conditional write, as a store without that feature would. This can lose data
    #[arg(long)]
    pub ignore_preconditions: bool,
}

fn parse_rate(text: &str) -> Result<f64, &'static str> {
    let rate = text.parse().ok().filter(|rate| (0.0..=1.0).contains(rate));
    rate.ok_or("expected a probability from 0 to 1")
}

impl FaultRule {
    fn matches_request(&self, method: Method, keys: &[String]) -> bool {
        let is_method_selected = self.method.is_none_or(|selected| {
            selected == method || (selected == Method::Get && !method.is_write())
        });
        let prefix = self.prefix.as_deref().unwrap_or_default();
        is_method_selected && keys.iter().any(|key| key.starts_with(prefix))
    }
}

/// A rule in force.
pub(crate) struct ActiveRule {
    pub rule: FaultRule,
    link: Option<Arc<SharedLink>>,
}

impl From<FaultRule> for ActiveRule {
    fn from(rule: FaultRule) -> Self {
        let link = rule
            .bandwidth_mb
            .map(|rate| Arc::new(SharedLink::new(rate.get())));
        Self { rule, link }
    }
}

/// What happens to one request.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Fault {
    Outage,
    Error,
    Throttle,
    Denial,
    Misroute,
    Conflict,
    LostResponse,
    DelayedWrite(Duration),
}

/// The random choices for one request.
#[derive(Clone, Debug)]
pub(crate) struct Injection {
    pub links: Vec<Arc<SharedLink>>,
    pub latency: Duration,
    pub fault: Option<Fault>,
    pub list_page_size: usize,
    pub ignores_preconditions: bool,
}

pub(crate) fn draw_injection(
    rules: &[ActiveRule],
    method: Method,
    keys: &[String],
    is_conditional: bool,
) -> Injection {
    let rules = rules
        .iter()
        .filter(|active| active.rule.matches_request(method, keys));
    let links = rules
        .clone()
        .filter_map(|active| active.link.clone())
        .collect();
    let rules = rules.map(|active| &active.rule);
    let latency_ms = rules.clone().filter_map(|rule| rule.latency_ms).max();
    let page_size = rules.clone().filter_map(|rule| rule.list_page_size).min();
    let mut faults = rules
        .clone()
        .filter_map(|rule| draw_fault(rule, method, is_conditional));
    Injection {
        links,
        latency: latency_ms.map_or_else(draw_latency, |ms| Duration::from_millis(ms.into())),
        fault: if rules.clone().any(|rule| rule.outage) {
            Some(Fault::Outage)
        } else {
            faults.next()
        },
        list_page_size: page_size.map_or(usize::MAX, usize::from),
        ignores_preconditions: rules.clone().any(|rule| rule.ignore_preconditions),
    }
}

fn draw_fault(rule: &FaultRule, method: Method, is_conditional: bool) -> Option<Fault> {
    let delay_ms = rule.write_delay_ms.unwrap_or(DEFAULT_WRITE_DELAY_MS);
    let delay = Duration::from_millis(rand::random_range(delay_ms / 2..=delay_ms).into());
    let candidates = [
        (true, rule.error_rate, Fault::Error),
        (true, rule.throttle_rate, Fault::Throttle),
        (true, rule.denial_rate, Fault::Denial),
        (true, rule.misroute_rate, Fault::Misroute),
        (is_conditional, rule.conflict_rate, Fault::Conflict),
        (true, rule.lost_response_rate, Fault::LostResponse),
        (
            method.is_write(),
            rule.delayed_write_rate,
            Fault::DelayedWrite(delay),
        ),
    ];
    candidates
        .into_iter()
        .find(|(is_applicable, rate, _)| *is_applicable && rand::random::<f64>() < *rate)
        .map(|(_, _, fault)| fault)
}

/// Draws from the log-normal distribution with the default profile's median and 99th percentile.
fn draw_latency() -> Duration {
    let radius = (-2.0 * (1.0 - rand::random::<f64>()).ln()).sqrt();
    let normal = radius * (TAU * rand::random::<f64>()).cos();
    let sigma = (LATENCY_P99_SECONDS / LATENCY_MEDIAN_SECONDS).ln() / NORMAL_P99;
    Duration::from_secs_f64(LATENCY_MEDIAN_SECONDS * (sigma * normal).exp())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_profile_has_the_stated_percentiles() {
        let mut samples: Vec<_> = (0..400_000).map(|_| draw_latency()).collect();
        samples.sort();
        assert!((19_500..20_500).contains(&samples[200_000].as_micros()));
        assert!((96_000..104_000).contains(&samples[396_000].as_micros()));
    }
}
