//! Keeps a relay thread from sleeping between the messages of busy sessions.
//!
//! Waking an idle CPU costs more than relaying a message. So after a message, the thread polls its
//! sockets for a bounded time, and yields the CPU to any runnable process before each poll
//! (journal/socket-passing.md).

use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::Notify;

/// The inverse of a new interval's weight in the moving average.
const AVERAGED_INTERVAL_COUNT: u32 = 16;
/// An interval counts as at most this multiple of the threshold. Above 2, the average exceeds the
/// threshold if every second interval is long.
const INTERVAL_THRESHOLDS_MAX: u32 = 3;
/// A session with a longer mean interval causes no polling, however many such sessions its thread
/// has, because wake-ups are a small share of its round trip.
const SESSION_INTERVAL_POLL_DURATIONS_MAX: u32 = 2;
/// A longer yield means that a CPU-bound process shares the CPU. A polling thread waits for that
/// process's whole time slice, whereas a sleeping one preempts it when a message arrives.
const YIELD_DURATION_MAX: Duration = Duration::from_millis(1);
/// After such a yield, polling is suspended for this multiple of its duration.
const BACKOFF_FACTOR: u32 = 20;
const BACKOFF_MAX: Duration = Duration::from_millis(200);

/// Serves the sessions of one single-threaded runtime.
pub struct BusyPoller {
    policy: Mutex<PollPolicy>,
    poll_request: Notify,
}

impl BusyPoller {
    /// Spawns the polling task on the current runtime. A `poll_duration` of zero disables polling.
    pub fn start(poll_duration: Duration) -> Arc<Self> {
        let poller = Arc::new(Self {
            policy: Mutex::new(PollPolicy::new(poll_duration, Instant::now())),
            poll_request: Notify::new(),
        });
        tasks::spawn_critical_loop("the busy poller", poller.clone().poll_sockets());
        poller
    }

    fn record_message(&self, now: Instant) {
        let mut policy = self.policy.lock();
        policy.intervals.record_message(now);
        if policy.should_poll(now) {
            self.poll_request.notify_waiters();
        }
    }

    async fn poll_sockets(self: Arc<Self>) {
        loop {
            let start_time = Instant::now();
            if self.policy.lock().should_poll(start_time) {
                std::thread::yield_now();
                self.policy.lock().record_yield(start_time, Instant::now());
                // The runtime calls `epoll_wait` with a zero timeout, and runs the ready sessions.
                tokio::task::yield_now().await;
            } else {
                self.poll_request.notified().await;
            }
        }
    }
}

/// Reports one session's messages to its thread's poller, while the session's round trips are short.
pub struct SessionActivity<'a> {
    poller: &'a BusyPoller,
    intervals: Mutex<MessageIntervals>,
}

impl<'a> SessionActivity<'a> {
    pub fn new(poller: &'a BusyPoller, now: Instant) -> Self {
        let poll_duration = poller.policy.lock().poll_duration;
        let mean_interval_max = poll_duration * SESSION_INTERVAL_POLL_DURATIONS_MAX;
        let intervals = Mutex::new(MessageIntervals::new(mean_interval_max, now));
        Self { poller, intervals }
    }

    pub fn record_message(&self, now: Instant) {
        let mut intervals = self.intervals.lock();
        intervals.record_message(now);
        if intervals.is_below_threshold() {
            self.poller.record_message(now);
        }
    }
}

/// A moving average of the time between messages.
struct MessageIntervals {
    threshold: Duration,
    mean: Duration,
    last_message_time: Instant,
}

impl MessageIntervals {
    fn new(threshold: Duration, now: Instant) -> Self {
        Self {
            threshold,
            mean: threshold * INTERVAL_THRESHOLDS_MAX,
            last_message_time: now,
        }
    }

    fn record_message(&mut self, now: Instant) {
        let interval = (now - self.last_message_time).min(self.threshold * INTERVAL_THRESHOLDS_MAX);
        let interval_sum = self.mean * (AVERAGED_INTERVAL_COUNT - 1) + interval;
        self.mean = interval_sum / AVERAGED_INTERVAL_COUNT;
        self.last_message_time = now;
    }

    fn is_below_threshold(&self) -> bool {
        self.mean < self.threshold
    }
}

struct PollPolicy {
    poll_duration: Duration,
    intervals: MessageIntervals,
    backoff_end_time: Instant,
}

impl PollPolicy {
    fn new(poll_duration: Duration, now: Instant) -> Self {
        Self {
            poll_duration,
            intervals: MessageIntervals::new(poll_duration, now),
            backoff_end_time: now,
        }
    }

    fn record_yield(&mut self, start_time: Instant, end_time: Instant) {
        let duration = end_time - start_time;
        if duration > YIELD_DURATION_MAX {
            self.backoff_end_time = end_time + (duration * BACKOFF_FACTOR).min(BACKOFF_MAX);
        }
    }

    fn should_poll(&self, now: Instant) -> bool {
        self.intervals.is_below_threshold()
            && now - self.intervals.last_message_time < self.poll_duration
            && now >= self.backoff_end_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const POLL_DURATION: Duration = Duration::from_micros(300);

    /// Records 100 messages at repeating `intervals_us`, and returns after how many of them the
    /// thread polls.
    fn count_polls(policy: &mut PollPolicy, intervals_us: &[u64]) -> usize {
        let intervals = intervals_us.iter().cycle().take(100);
        let polls = intervals.filter(|interval| {
            let now = policy.intervals.last_message_time + Duration::from_micros(**interval);
            policy.intervals.record_message(now);
            policy.should_poll(now)
        });
        polls.count()
    }

    #[test]
    fn polls_only_while_most_intervals_are_short() {
        let mut policy = PollPolicy::new(POLL_DURATION, Instant::now());
        for (intervals_us, expected_count) in [
            (&[100][..], 100),
            (&[20, 10_000], 0),
            (&[80, 80, 80, 80, 80, 80, 80, 80, 80, 2_000], 100),
            (&[400], 0),
        ] {
            count_polls(&mut policy, intervals_us);
            let poll_count = count_polls(&mut policy, intervals_us);
            assert_eq!(poll_count, expected_count, "{intervals_us:?}");
            assert!(!policy.should_poll(policy.intervals.last_message_time + POLL_DURATION));
        }
    }

    #[tokio::test]
    async fn sessions_with_long_round_trips_cause_no_polling() {
        for (interval_us, expects_polling) in [(500, true), (700, false), (5_000, false)] {
            let (poller, mut now) = (BusyPoller::start(POLL_DURATION), Instant::now());
            let sessions = [(); 100].map(|()| SessionActivity::new(&poller, now));
            for session in sessions.iter().cycle().take(100 * sessions.len()) {
                now += Duration::from_micros(interval_us / sessions.len() as u64);
                session.record_message(now);
            }
            let should_poll = poller.policy.lock().should_poll(now);
            assert_eq!(should_poll, expects_polling, "{interval_us}");
        }
    }

    #[test]
    fn zero_poll_duration_disables_polling() {
        let mut policy = PollPolicy::new(Duration::ZERO, Instant::now());
        assert_eq!(count_polls(&mut policy, &[0, 1]), 0);
    }

    #[test]
    fn slow_yield_suspends_polling_for_a_bounded_time() {
        for (yield_us, expected_backoff_ms) in [(500, 0), (3_000, 60), (60_000_000, 200)] {
            let mut policy = PollPolicy::new(POLL_DURATION, Instant::now());
            count_polls(&mut policy, &[100]);
            let start_time = policy.intervals.last_message_time;
            let end_time = start_time + Duration::from_micros(yield_us);
            policy.record_yield(start_time, end_time);
            let mut message_times = (0..).map(|index| end_time + index * POLL_DURATION / 3);
            let poll_time = message_times.find(|now| {
                policy.intervals.record_message(*now);
                policy.should_poll(*now)
            });
            let backoff = poll_time.unwrap() - end_time;
            assert_eq!(backoff.as_millis(), expected_backoff_ms);
        }
    }
}
