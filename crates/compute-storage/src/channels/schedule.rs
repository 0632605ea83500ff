//! When the misses that wait for one page node are sent, and when they go to the host. No I/O.
//!
//! A channel carries one request at a time, so a slow page delays no other request. A node gets few
//! requests at once, and the misses that arrive meanwhile share the next. More clients therefore make
//! larger requests, and not more packets (journal/shared-channels.md).

use std::time::{Duration, Instant};

/// The requests in flight to all nodes of a relay thread, unless they are many.
const RELAY_WINDOW: usize = 16;
const NODE_WINDOW_MIN: usize = 2;
/// A page node reads a request's pages one after another.
const REQUEST_BLOCK_COUNT_MAX: usize = 8;
/// A request that takes this many times the mean latency leaves the window.
const SLOW_LATENCY_FACTOR: u32 = 2;
const SLOW_LATENCY_MIN: Duration = Duration::from_millis(1);
/// After this many times the mean latency, the host requests the blocks again, with hedging.
const LATE_LATENCY_FACTOR: u32 = 6;
const TIMEOUT_MAX: Duration = Duration::from_millis(200);
/// The weight of one reply in the mean latency is the inverse of this.
const LATENCY_SAMPLE_COUNT: u32 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send this many misses on the channel with this index.
    Send {
        channel_index: usize,
        block_count: usize,
    },
    /// A reply is expected soon. If none comes, decide again at this time.
    WaitUntil(Instant),
    Decline,
}

#[derive(Default)]
pub struct Schedule {
    window: usize,
    timeout_min: Duration,
    mean_latency: Option<Duration>,
    last_reply_time: Option<Instant>,
}

impl Schedule {
    /// `node_count` is the number of nodes for each relay thread.
    pub fn configure_limits(&mut self, node_count: usize, timeout_min: Duration) {
        self.window = (RELAY_WINDOW / node_count.max(1)).max(NODE_WINDOW_MIN);
        self.timeout_min = timeout_min;
    }

    pub fn get_timeout(&self) -> Duration {
        let late_latency = self.mean_latency.map(|mean| mean * LATE_LATENCY_FACTOR);
        (late_latency.unwrap_or(TIMEOUT_MAX)).clamp(self.timeout_min.min(TIMEOUT_MAX), TIMEOUT_MAX)
    }

    pub fn record_reply(&mut self, send_time: Instant, now: Instant) {
        let latency = (now - send_time).min(self.get_timeout());
        let mean = self.mean_latency.unwrap_or(latency);
        self.mean_latency =
            Some((mean * (LATENCY_SAMPLE_COUNT - 1) + latency) / LATENCY_SAMPLE_COUNT);
        self.last_reply_time = Some(now);
    }

    /// Decides about `miss_count` waiting misses. `send_times` has, for each channel, the time of its
    /// unanswered request. Also returns whether a further channel would have been used.
    pub fn choose_action(
        &self,
        miss_count: usize,
        send_times: impl Iterator<Item = Option<Instant>>,
        now: Instant,
    ) -> (Action, bool) {
        let timeout = self.get_timeout();
        let slow_latency = self.mean_latency.map_or(timeout, |mean| {
            (mean * SLOW_LATENCY_FACTOR).max(SLOW_LATENCY_MIN)
        });
        let (mut idle_index, mut slow_time) = (None, None::<Instant>);
        let (mut channel_count, mut timely_count) = (0, 0);
        for (index, send_time) in send_times.enumerate() {
            channel_count += 1;
            let Some(send_time) = send_time else {
                // The first channels stay busy, so their acknowledgements travel with data.
                idle_index = idle_index.or(Some(index));
                continue;
            };
            if now >= send_time + timeout && self.last_reply_time <= Some(send_time) {
                return (Action::Decline, false);
            }
            let time = send_time + slow_latency;
            if now < time {
                timely_count += 1;
                slow_time = Some(slow_time.map_or(time, |other| other.min(time)));
            }
        }
        let is_due = timely_count < self.window || miss_count >= REQUEST_BLOCK_COUNT_MAX;
        match idle_index {
            Some(channel_index) if is_due => {
                let block_count = miss_count.min(REQUEST_BLOCK_COUNT_MAX);
                let action = Action::Send {
                    channel_index,
                    block_count,
                };
                (action, false)
            }
            _ => (
                // The host's call is faster than a wait for one of too few channels.
                (slow_time.filter(|_| timely_count >= self.window))
                    .map_or(Action::Decline, Action::WaitUntil),
                is_due && channel_count < 2 * self.window + NODE_WINDOW_MIN,
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Action::*, *};

    #[test]
    fn misses_share_requests_beyond_the_window_and_never_wait_for_a_slow_one() {
        let (mut schedule, origin) = (Schedule::default(), Instant::now());
        let get_time = |milliseconds| origin + Duration::from_millis(milliseconds);
        schedule.configure_limits(64, Duration::from_millis(3));
        schedule.record_reply(get_time(96), get_time(100));
        let send = |channel_index, block_count| Send {
            channel_index,
            block_count,
        };
        for (miss_count, send_times, now, expected) in [
            (1, &[][..], 100, (Decline, true)),
            (3, &[Some(99), None, None], 100, (send(1, 3), false)),
            (3, &[Some(99)], 100, (Decline, true)),
            (
                9,
                &[Some(99), Some(99)],
                100,
                (WaitUntil(get_time(107)), true),
            ),
            (
                3,
                &[Some(99), Some(98), None],
                100,
                (WaitUntil(get_time(106)), false),
            ),
            (9, &[Some(99), Some(98), None], 100, (send(2, 8), false)),
            // A request is slow.
            (3, &[Some(99), Some(98), None], 106, (send(2, 3), false)),
            (3, &[Some(90)], 100, (Decline, true)),
            // A request is late, and the node has answered another since, or none.
            (1, &[Some(50), None], 100, (send(1, 1), false)),
            (1, &[Some(101), None], 125, (Decline, false)),
        ] {
            let times = send_times
                .iter()
                .map(|time: &Option<u64>| time.map(get_time));
            let actual = schedule.choose_action(miss_count, times, get_time(now));
            assert_eq!(actual, expected, "{miss_count} {send_times:?} {now}");
        }
    }
}
