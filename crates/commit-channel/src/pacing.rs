//! How long a backend with a large transaction must wait, so that other commits do not queue behind
//! its log (journal/bulk-write-pacing.md). This module performs no I/O.
//!
//! | Rule | Bounds |
//! |---|---|
//! | The log that is not yet durable stays within a window | The latency of each commit |
//! | The writer stays below the compute's rate limit | The queue before the host's token bucket |
//! | The writer pauses, as often as the commit rate in a pause exceeds that outside one | The loss of throughput |

use std::time::Duration;

/// A writer asks for a delay after this much log. It is less than the token bucket's burst.
pub const STEP_BYTES: u64 = 32 << 10;
/// The uncommitted log that a host allows large transactions beside another tenant.
pub const SHARED_WINDOW_BYTES: u64 = 128 << 10;
/// A writer may pause while it holds a relation's extension lock, so pauses are short.
pub const PAUSE_DURATION: Duration = Duration::from_millis(10);

/// The log is *contended* for this long after another process's small commit.
const CONTENTION_DURATION: Duration = Duration::from_secs(10);
/// The time's worth of log that the window holds, and its least size without a rate limit.
const CONTENDED_WINDOW: (Duration, f64) = (Duration::from_millis(4), 256e3);
const UNCONTENDED_WINDOW: (Duration, f64) = (Duration::from_millis(50), 8e6);
const RATE_LIMIT_SHARE: f64 = 0.9;
/// A writer makes up for a timer that is this late.
const TIMER_DELAY_MAX: Duration = Duration::from_micros(200);
/// A writer waits for at most this multiple of its own log, so that others cannot starve it.
const COST_MULTIPLE_MAX: u64 = 10;
/// The share of their throughput that other commits may lose.
const THROUGHPUT_LOSS_MAX: f64 = 0.15;
/// The same under a rate limit. Such a compute usually has idle priority, and so loses more to the
/// flushes that its log causes, which outlast a pause and are not measured.
const LIMITED_THROUGHPUT_LOSS_MAX: f64 = 0.1;
/// Pauses never cease, because they measure the undisturbed commit rate.
const ACTIVE_SHARE_MAX: f64 = 0.9;
/// The least log between two pauses.
const ACTIVE_BYTES_MIN: u64 = 256 << 10;
/// The weight that a rate's earlier samples keep at each new one.
const SAMPLE_DECAY: f64 = 0.95;

/// What a writer sees at one moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogStatus {
    pub time: Duration,
    /// The end of the writer's last record.
    pub end_lsn: u64,
    pub durable_lsn: u64,
    /// All log that the writer has produced.
    pub own_byte_count: u64,
    /// The small commits of other processes.
    pub commit_count: u64,
    pub bytes_per_second_max: Option<u64>,
}

#[derive(Debug)]
pub struct Delay {
    /// How far `LogStatus::end_lsn` may be ahead of the durable position.
    pub window_bytes: u64,
    pub resume_time: Duration,
    /// Whether to wait until all of the writer's log is durable, and then for `PAUSE_DURATION`.
    pub is_pause_due: bool,
}

#[derive(Default)]
struct Rate {
    amount: f64,
    seconds: f64,
}

impl Rate {
    fn add_sample(&mut self, amount: u64, duration: Duration) {
        self.amount = self.amount * SAMPLE_DECAY + amount as f64;
        self.seconds = self.seconds * SAMPLE_DECAY + duration.as_secs_f64();
    }

    fn get_mean(&self) -> f64 {
        self.amount / self.seconds.max(f64::MIN_POSITIVE)
    }

    /// Subtracts two standard deviations, so that a few events prove no rate.
    fn get_lower_bound(&self) -> f64 {
        self.get_mean() * (1.0 - 2.0 / self.amount.max(4.0).sqrt())
    }
}

/// The state of one writer.
#[derive(Default)]
pub struct BulkPacer {
    previous: Option<LogStatus>,
    /// At the end of the last pause or idle time.
    active_start: LogStatus,
    contention_end_time: Duration,
    /// When the log so far is within the rate limit.
    resume_time: Duration,
    /// How long the writer waited for its log before the last pause.
    drain_duration: Duration,
    durable_rate: Rate,
    active_commit_rate: Rate,
    paused_commit_rate: Rate,
}

impl BulkPacer {
    pub fn compute_delay(&mut self, status: LogStatus) -> Delay {
        let previous = self.previous.replace(status).unwrap_or(status);
        if status.commit_count != previous.commit_count {
            self.contention_end_time = status.time + CONTENTION_DURATION;
        }
        let is_contended = status.time < self.contention_end_time;
        let active_duration_max = convert_to_active_duration(ACTIVE_SHARE_MAX);
        if status.time == previous.time || status.time > previous.time + active_duration_max {
            self.active_start = status;
        }
        let active_duration = status.time - self.active_start.time;
        if !is_contended && active_duration > active_duration_max {
            self.record_active_time(status);
        }
        let byte_count = status
            .end_lsn
            .saturating_sub(previous.end_lsn)
            .min(COST_MULTIPLE_MAX * STEP_BYTES);
        let rate = status
            .bytes_per_second_max
            .filter(|_| is_contended)
            .unwrap_or(u64::MAX);
        let cost = Duration::from_secs_f64(byte_count as f64 / (rate as f64 * RATE_LIMIT_SHARE));
        self.resume_time = (self.resume_time.min(status.time) + cost)
            .max(status.time.saturating_sub(TIMER_DELAY_MAX));
        Delay {
            window_bytes: self.get_window_bytes(is_contended, status.bytes_per_second_max),
            resume_time: self.resume_time,
            is_pause_due: is_contended
                && status.own_byte_count - self.active_start.own_byte_count >= ACTIVE_BYTES_MIN
                && active_duration + self.drain_duration
                    >= convert_to_active_duration(self.get_active_share(status)),
        }
    }

    /// At `start`, all of the writer's log was durable.
    pub fn record_pause(&mut self, start: LogStatus, end: LogStatus) {
        self.drain_duration = start.time - self.previous.unwrap_or(start).time;
        self.record_active_time(start);
        self.paused_commit_rate
            .add_sample(end.commit_count - start.commit_count, end.time - start.time);
        self.active_start = end;
    }

    fn record_active_time(&mut self, end: LogStatus) {
        let start = std::mem::replace(&mut self.active_start, end);
        let duration = end.time - start.time;
        self.durable_rate
            .add_sample(end.durable_lsn - start.durable_lsn, duration);
        self.active_commit_rate
            .add_sample(end.commit_count - start.commit_count, duration);
    }

    fn get_window_bytes(&self, is_contended: bool, bytes_per_second_max: Option<u64>) -> u64 {
        if is_contended && let Some(rate) = bytes_per_second_max {
            // More would wait in the host, ahead of the other commits.
            let byte_count = (rate as f64 * CONTENDED_WINDOW.0.as_secs_f64()) as u64;
            return byte_count.clamp(2 * STEP_BYTES, SHARED_WINDOW_BYTES);
        }
        let (duration, bytes_min) = if is_contended {
            CONTENDED_WINDOW
        } else {
            UNCONTENDED_WINDOW
        };
        let bytes = (self.durable_rate.get_mean() * duration.as_secs_f64()).max(bytes_min);
        let bytes_max = bytes_per_second_max.unwrap_or(u64::MAX) as f64 * duration.as_secs_f64();
        (bytes.min(bytes_max) as u64).max(2 * STEP_BYTES)
    }

    fn get_active_share(&self, status: LogStatus) -> f64 {
        let paused_rate = self.paused_commit_rate.get_mean();
        let active_rate = self.active_commit_rate.get_mean();
        if active_rate >= self.paused_commit_rate.get_lower_bound() {
            return ACTIVE_SHARE_MAX;
        }
        let loss_max = status
            .bytes_per_second_max
            .map_or(THROUGHPUT_LOSS_MAX, |_| LIMITED_THROUGHPUT_LOSS_MAX);
        (loss_max / (1.0 - active_rate / paused_rate)).min(ACTIVE_SHARE_MAX)
    }
}

fn convert_to_active_duration(active_share: f64) -> Duration {
    PAUSE_DURATION.mul_f64(active_share / (1.0 - active_share))
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITER_BYTES_PER_SECOND: f64 = 200e6;
    /// The 2 MB before the first commit are not delayed, and must be a small part of the total.
    const SIMULATED_SECONDS: f64 = 100.0;

    /// Returns the writer's bytes and the others' commits per second. The others commit at
    /// `commit_rates[0]` while the writer runs, and at `commit_rates[1]` while it waits.
    fn simulate_writer(commit_rates: [f64; 2], bytes_per_second_max: Option<u64>) -> [f64; 2] {
        let (mut pacer, mut commit_count) = (BulkPacer::default(), 0.0);
        let mut status = LogStatus {
            bytes_per_second_max,
            ..LogStatus::default()
        };
        let mut advance_time = |status: &mut LogStatus, duration: Duration, commit_rate: f64| {
            commit_count += duration.as_secs_f64() * commit_rate;
            (status.time, status.commit_count) = (status.time + duration, commit_count as u64);
        };
        let step_duration = Duration::from_secs_f64(STEP_BYTES as f64 / WRITER_BYTES_PER_SECOND);
        while status.time.as_secs_f64() < SIMULATED_SECONDS {
            advance_time(&mut status, step_duration, commit_rates[0]);
            status.own_byte_count += STEP_BYTES;
            (status.durable_lsn, status.end_lsn) = (status.end_lsn, status.own_byte_count);
            let delay = pacer.compute_delay(status);
            let sleep_duration = delay.resume_time.saturating_sub(status.time);
            advance_time(&mut status, sleep_duration, commit_rates[1]);
            if delay.is_pause_due {
                let start = status;
                advance_time(&mut status, PAUSE_DURATION, commit_rates[1]);
                pacer.record_pause(start, status);
            }
        }
        [status.own_byte_count, status.commit_count].map(|count| count as f64 / SIMULATED_SECONDS)
    }

    #[test]
    fn a_writer_yields_as_much_as_other_commits_gain() {
        for (commit_rates, rate_limit, expected) in [
            ([0.0, 0.0], None, [200e6, 0.0]),
            ([20.0, 20.0], None, [180e6, 20.0]),
            ([15e3, 15e3], None, [180e6, 15e3]),
            ([5e3, 10e3], None, [60e6, 8.5e3]),
            ([5e3, 10e3], Some(1_000_000_000), [40e6, 9e3]),
            // The active time of 1.9 ms is rounded up to 12 steps.
            ([0.5e3, 10e3], None, [32.9e6, 8.5e3]),
            ([100.0, 100.0], Some(2_000_000), [1.8e6, 100.0]),
            ([100.0, 100.0], Some(130_000_000), [105e6, 100.0]),
        ] {
            let actual = simulate_writer(commit_rates, rate_limit);
            let is_close =
                |index: usize| (actual[index] - expected[index]).abs() <= 0.05 * expected[index];
            assert!(
                is_close(0) && is_close(1),
                "{actual:?} instead of {expected:?}"
            );
        }
    }
}
