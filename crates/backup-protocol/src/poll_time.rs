//! Dates a poll of the log nodes, so that no single clock can move the backup's time ahead.

use types::Timestamp;

/// All times are readings of the poll's start. Returns `None` without a log node's clock.
pub fn choose_poll_time(own_time: Timestamp, mut log_times: Vec<Timestamp>) -> Option<Timestamp> {
    log_times.sort_unstable();
    let median = log_times.get(log_times.len().checked_sub(1)? / 2)?;
    Some(own_time.min(*median))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_fast_clock_does_not_advance_the_time_and_one_slow_log_node_does_not_hold_it() {
        let choose = |own, logs: &[i64]| {
            choose_poll_time(
                Timestamp(own),
                logs.iter().copied().map(Timestamp).collect(),
            )
        };
        for (own, logs) in [(900, [10, 10, 10]), (10, [900, 10, 10]), (10, [1, 10, 10])] {
            assert_eq!(choose(own, &logs), Some(Timestamp(10)));
        }
        assert_eq!(choose(900, &[900, 10]), Some(Timestamp(10)));
        assert_eq!(choose(10, &[]), None);
    }
}
