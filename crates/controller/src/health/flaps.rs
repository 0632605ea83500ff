//! Counts how often a node that keeps running fails its pings and recovers. No I/O.
//!
//! Every controller pings every node, so their counts are similar without shared state.

/// A lost packet or a pause of the controller fails only one ping.
const FAULTY_PINGS_PER_FLAP_MIN: u32 = 2;
/// The count starts again at zero after this many pings without a flap, which take a minute.
const PINGS_UNTIL_RESET: u32 = 300;

#[derive(Default)]
pub struct FlapCounter {
    flap_count: u32,
    /// That of the process which has answered last, unless a refusal followed.
    start_id: Option<u64>,
    /// As of the previous ping.
    faulty_ping_count: u32,
    /// The pings without a fault since the last flap.
    healthy_ping_count: u32,
}

#[derive(Clone, Copy)]
pub enum PingOutcome {
    Response {
        start_id: u64,
    },
    Timeout,
    /// A failure before the timeout, which a lack of CPU time does not cause.
    Refusal,
}

impl FlapCounter {
    pub fn get_count(&self) -> u32 {
        self.flap_count
    }

    /// `faulty_ping_count` counts the consecutive pings that show a fault, up to this one.
    pub fn record_ping(&mut self, outcome: PingOutcome, faulty_ping_count: u32) {
        let start_id = match outcome {
            PingOutcome::Response { start_id } => Some(start_id),
            PingOutcome::Timeout => self.start_id,
            PingOutcome::Refusal => None,
        };
        if start_id != self.start_id {
            *self = Self {
                start_id,
                ..Self::default()
            };
        }
        let previous_count = std::mem::replace(&mut self.faulty_ping_count, faulty_ping_count);
        if faulty_ping_count > 0 {
            return;
        }
        if previous_count >= FAULTY_PINGS_PER_FLAP_MIN {
            (self.flap_count, self.healthy_ping_count) = (self.flap_count.saturating_add(1), 0);
        }
        self.healthy_ping_count = self.healthy_ping_count.saturating_add(1);
        if self.healthy_ping_count >= PINGS_UNTIL_RESET {
            self.flap_count = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A digit is a response with that start ID, `t` a timeout, and `r` a refusal.
    fn count_flaps(pings: &str) -> u32 {
        let (mut counter, mut faulty_ping_count) = (FlapCounter::default(), 0);
        for ping in pings.chars() {
            let outcome;
            (outcome, faulty_ping_count) = match ping {
                't' => (PingOutcome::Timeout, faulty_ping_count + 1),
                'r' => (PingOutcome::Refusal, faulty_ping_count + 1),
                _ => {
                    let start_id = ping.into();
                    (PingOutcome::Response { start_id }, 0)
                }
            };
            counter.record_ping(outcome, faulty_ping_count);
        }
        counter.get_count()
    }

    #[test]
    fn flap_is_a_recovery_of_the_same_process_from_several_faulty_pings() {
        for (pings, expected_count) in [
            ("ttt1", 0),
            ("1t1t1", 0),
            ("1tt1ttttt1ttt", 2),
            ("1tt1tt1r", 0),
            ("1tt1rrr2", 0),
            ("1tt1ttt2", 0),
        ] {
            assert_eq!(count_flaps(pings), expected_count, "{pings}");
        }
    }

    #[test]
    fn count_is_reset_after_a_stable_period() {
        for (ping_count, expected_count) in [(PINGS_UNTIL_RESET - 1, 2), (PINGS_UNTIL_RESET, 0)] {
            let pings = format!("1tt1tt{}", "1".repeat(ping_count as usize));
            assert_eq!(count_flaps(&pings), expected_count);
        }
    }
}
