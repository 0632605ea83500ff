//! Measured figures, side by side for each system.

use std::time::Duration;

use serde::{Serialize, Serializer};

/// Uses the nearest-rank method.
pub(crate) fn find_percentile(sorted_samples: &[Duration], percent: usize) -> Option<Duration> {
    let rank = (sorted_samples.len() * percent).div_ceil(100);
    Some(sorted_samples[rank.checked_sub(1)?])
}

/// One system's figures, in the order of measurement.
#[derive(Default)]
pub(crate) struct Figures(Vec<(String, f64)>);

impl Figures {
    pub fn add_figure(&mut self, name: impl Into<String>, value: f64) {
        self.0.push((name.into(), value));
    }

    pub fn append_figures(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Adds `NAME_p50_ms`, `NAME_p99_ms` and `NAME_max_ms`.
    pub fn add_latencies(&mut self, name: &str, mut samples: Vec<Duration>) {
        samples.sort_unstable();
        for (label, percent) in [("p50", 50), ("p99", 99), ("max", 100)] {
            if let Some(latency) = find_percentile(&samples, percent) {
                self.add_figure(format!("{name}_{label}_ms"), latency.as_secs_f64() * 1e3);
            }
        }
    }

    fn find_figure(&self, name: &str) -> Option<f64> {
        self.0
            .iter()
            .find(|figure| figure.0 == name)
            .map(|figure| figure.1)
    }
}

impl Serialize for Figures {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, value)| (name, value)))
    }
}

/// As JSON, an object of systems, each an object of figures.
#[derive(Default)]
pub struct Report(Vec<(&'static str, Figures)>);

impl Report {
    pub(crate) fn add_system(&mut self, name: &'static str, figures: Figures) {
        self.0.push((name, figures));
    }

    /// One line per figure. After each peer's value comes the first system's ratio to it.
    pub fn format_text(&self) -> String {
        let mut names: Vec<&str> = Vec::new();
        for (name, _) in self.0.iter().flat_map(|(_, figures)| &figures.0) {
            if !names.contains(&name.as_str()) {
                names.push(name);
            }
        }
        let width = names
            .iter()
            .map(|name| name.len())
            .max()
            .unwrap_or_default();
        let mut text = " ".repeat(width);
        for (index, (system, _)) in self.0.iter().enumerate() {
            text += &format!(" {system:>9}{}", if index > 0 { "  ratio" } else { "" });
        }
        for name in names {
            text += format!("\n{name:width$}{}", self.format_values(name)).trim_end();
        }
        text
    }

    fn format_values(&self, name: &str) -> String {
        let first = self.0[0].1.find_figure(name);
        let mut line = String::new();
        for (index, (_, figures)) in self.0.iter().enumerate() {
            let value = figures.find_figure(name);
            line += &format!(" {:>9}", format_value(value));
            if index > 0 {
                let ratio = first.zip(value).map(|(first, value)| first / value);
                line += &format!(" {:>6}", format_value(ratio));
            }
        }
        line
    }
}

fn format_value(value: Option<f64>) -> String {
    match value.filter(|value| value.is_finite()) {
        None => String::new(),
        Some(value) if value >= 100.0 || value.fract() == 0.0 => format!("{value:.0}"),
        Some(value) => format!("{value:.2}"),
    }
}

impl From<Figures> for Report {
    fn from(figures: Figures) -> Self {
        Self(vec![("bunting", figures)])
    }
}

impl Serialize for Report {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, figures)| (name, figures)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn p99_of_few_samples_is_their_maximum() {
        let mut figures = Figures::default();
        figures.add_latencies("few", (1..=50).map(Duration::from_millis).collect());
        figures.add_latencies("many", (1..=1000).map(Duration::from_secs).collect());
        figures.add_latencies("none", Vec::new());
        assert_eq!(figures.find_figure("few_p50_ms"), Some(25.0));
        assert_eq!(figures.find_figure("few_p99_ms"), Some(50.0));
        assert_eq!(figures.find_figure("many_p99_ms"), Some(990_000.0));
        assert_eq!(figures.find_figure("none_p50_ms"), None);
    }
}
