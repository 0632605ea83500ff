//! What the writers saw in one period.

use std::ops::Range;

use jiff::Timestamp;

use super::{Results, lost_time::compute_lost_seconds};
use crate::ledger::Ledger;
use crate::scenarios::main_job::get_latency;

/// Returns the throughput, the lost seconds, the longest time without any acknowledgement and the
/// latency percentiles.
pub(super) fn summarize_commits(
    ledger: &Ledger,
    Range { start, end }: Range<Timestamp>,
    offered_rate: f64,
) -> Results {
    let commits = ledger.find_commits(start, end);
    let times = commits.iter().map(|commit| commit.acknowledged_at);
    let mut times: Vec<i64> = times
        .chain([start, end].map(|time| time.as_microsecond()))
        .collect();
    times.sort_unstable();
    let gap_max = times.windows(2).map(|pair| pair[1] - pair[0]).max();
    let seconds = Vec::from_iter(times[1..].iter().map(|time| (time - times[0]) as f64 / 1e6));
    let rate = commits.len() as f64 / end.duration_since(start).as_secs_f64();
    let lost = compute_lost_seconds(&seconds, offered_rate);
    let mut results = vec![
        ("tps".into(), rate),
        ("lost_seconds".into(), lost.sum),
        ("stall_lost_seconds".into(), lost.largest_stall),
        ("gap_ms".into(), gap_max.unwrap_or_default() as f64 / 1e3),
    ];
    let mut latencies: Vec<_> = commits.iter().map(get_latency).collect();
    latencies.sort_unstable();
    for (name, permille) in [("p50_ms", 500), ("p99_ms", 990), ("p999_ms", 999)] {
        if let Some(index) = (latencies.len() * permille).div_ceil(1000).checked_sub(1) {
            results.push((name.into(), latencies[index].as_secs_f64() * 1e3));
        }
    }
    results
}
