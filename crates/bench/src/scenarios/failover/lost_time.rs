//! Lost seconds: the commits that did not happen when they were due, divided by the offered rate.

/// A smaller backlog is scheduling noise, and counts only if there is no larger one.
const BACKLOG_SECONDS_MIN: f64 = 0.02;

pub(super) struct LostSeconds {
    pub sum: f64,
    /// Unlike `sum`, it does not grow with the length of the period on a network with jitter.
    pub largest_stall: f64,
}

/// `times` are the seconds from the start of a period to each acknowledgement, ascending, and then
/// to its end. Writers catch up after a stall, which earns no credit: each stall counts with the
/// peak of the backlog that it caused.
pub(super) fn compute_lost_seconds(times: &[f64], rate: f64) -> LostSeconds {
    let (mut peaks, mut backlog, mut previous_time) = (Vec::new(), 0.0, 0.0);
    let (mut trough, mut peak) = (0.0_f64, 0.0_f64);
    for &time in times {
        backlog += time - previous_time;
        previous_time = time;
        peak = peak.max(backlog);
        backlog -= 1.0 / rate;
        if backlog <= trough || backlog < peak - BACKLOG_SECONDS_MIN {
            peaks.push(peak - trough);
            (trough, peak) = (backlog, backlog);
        }
    }
    peaks.push(peak - trough);
    let stall_sum = peaks
        .iter()
        .filter(|peak| **peak >= BACKLOG_SECONDS_MIN)
        .sum();
    let largest_stall = peaks.into_iter().fold(0.0, f64::max);
    LostSeconds {
        sum: largest_stall.max(stall_sum),
        largest_stall,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn adds_stalls_and_slow_periods_without_credit_for_catching_up() {
        // Each period has a length in seconds and a rate. 1,000 commits per second are offered.
        for (periods, expected) in [
            (vec![(5.0, 1000.0)], (0.0, 0.0)),
            (
                vec![
                    (1.0, 1000.0),
                    (0.5, 0.0),
                    (0.5, 2000.0),
                    (0.3, 0.0),
                    (1.0, 1300.0),
                ],
                (0.8, 0.5),
            ),
            (vec![(10.0, 100.0), (1.0, 1000.0)], (9.0, 9.0)),
            (
                vec![(1.0, 1000.0), (0.01, 0.0), (1.0, 1010.0)],
                (0.01, 0.01),
            ),
            (vec![(1.0, 1000.0), (2.0, 0.0)], (2.0, 2.0)),
        ] {
            let (mut times, mut start) = (Vec::new(), 0.0);
            for (length, rate) in periods {
                times.extend(
                    (1..=(length * rate) as u32).map(|index| start + f64::from(index) / rate),
                );
                start += length;
            }
            times.push(start);
            let LostSeconds { sum, largest_stall } = compute_lost_seconds(&times, 1000.0);
            assert!(
                (sum - expected.0).abs() < 0.003 && (largest_stall - expected.1).abs() < 0.003,
                "({sum}, {largest_stall}), expected {expected:?}"
            );
        }
    }
}
