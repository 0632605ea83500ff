//! Which output of one session waits for a term verification, and when to request that.

use std::time::Duration;

const COMMIT_SCORE_MAX: u8 = 3;
const READY_IDLE: &[u8] = b"Z\0\0\0\x05I";
const READY_IN_TRANSACTION: &[u8] = b"Z\0\0\0\x05T";
const BIND_COMPLETE: &[u8] = b"2\0\0\0\x04";
const NO_DATA: &[u8] = b"n\0\0\0\x04";
const BEGIN_TAGS: [&[u8]; 2] = [b"C\0\0\0\x0aBEGIN\0", b"C\0\0\0\x16START TRANSACTION\0"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    /// All output so far was part of the password exchange.
    Authenticating,
    /// The last output ended outside a transaction, so no portal is bound.
    Idle,
    Busy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Session {
    phase: Phase,
    /// When the latest input arrived, until there is evidence for it.
    unverified_input_time: Option<Duration>,
    /// Rises with each request that commits, and falls with each that waits for a verification.
    commit_score: u8,
}

impl Session {
    pub const INITIAL: Self = Self {
        phase: Phase::Authenticating,
        unverified_input_time: None,
        commit_score: 0,
    };

    /// `is_within_lease` is the client's evidence, which covers earlier input too. Returns whether to
    /// request a verification now, so that it overlaps the execution. That is only a prediction.
    pub fn record_input(&mut self, input: &[u8], now: Duration, is_within_lease: bool) -> bool {
        self.unverified_input_time = (!is_within_lease).then_some(now);
        let expects_exemption = match (self.phase, input) {
            // Only the last message of SCRAM starts with a channel binding.
            (Phase::Authenticating, _) => !matches!(input, [b'p', _, _, _, _, b'c', b'=', ..]),
            (_, [b'X', ..]) => true,
            (_, [b'Q', _, _, _, _, text @ .., 0]) => {
                let text = text.strip_suffix(b";").unwrap_or(text);
                text.eq_ignore_ascii_case(b"BEGIN")
            }
            _ => false,
        };
        !is_within_lease && !expects_exemption && self.commit_score <= COMMIT_SCORE_MAX / 2
    }

    /// A quorum has accepted a record that was written after the latest input, which verifies the term.
    pub fn record_commit(&mut self) {
        if self.unverified_input_time.take().is_some() {
            self.commit_score = COMMIT_SCORE_MAX.min(self.commit_score + 1);
        }
    }

    /// Returns the time after which the term must be verified before `output` leaves.
    pub fn get_awaited_time(&self, output: &[u8]) -> Option<Duration> {
        self.unverified_input_time
            .filter(|_| !self.is_exempt(output))
    }

    /// `output` leaves now, and any verification that it awaited is complete.
    pub fn record_output(&mut self, output: &[u8]) {
        if self.get_awaited_time(output).is_some() {
            self.unverified_input_time = None;
            self.commit_score = self.commit_score.saturating_sub(1);
        }
        if output.ends_with(READY_IDLE) {
            self.phase = Phase::Idle;
        } else if self.phase != Phase::Authenticating || !self.is_exempt(output) {
            self.phase = Phase::Busy;
        }
    }

    /// Returns whether `output` is a SASL challenge or the reply to a lone `BEGIN`. Neither tells the
    /// state of the database, and the input stays unverified for whatever follows.
    fn is_exempt(&self, output: &[u8]) -> bool {
        match (self.phase, output) {
            (Phase::Authenticating, [b'R', 0, 0, high, low, 0, 0, 0, 10 | 11, ..]) => {
                usize::from(u16::from_be_bytes([*high, *low])) == output.len() - 1
            }
            (Phase::Idle, _) => {
                let rest = output.strip_prefix(BIND_COMPLETE).unwrap_or(output);
                let rest = rest.strip_prefix(NO_DATA).unwrap_or(rest);
                rest.strip_suffix(READY_IN_TRANSACTION)
                    .is_some_and(|tag| BEGIN_TAGS.contains(&tag))
            }
            _ => false,
        }
    }
}
