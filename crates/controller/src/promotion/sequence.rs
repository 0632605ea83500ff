//! Chooses the state of a promoted branch's sequence. No I/O.

use serde::Deserialize;
use types::sequences::SequenceExtrema;

/// `nextval` logs this many values in advance, and a copy starts after them.
const LOGGED_VALUE_COUNT: i128 = 32;

#[derive(Clone, Debug, Default, Deserialize)]
pub struct Sequence {
    pub oid: u32,
    /// Qualified and quoted. Names have the form that `encoding.rs` describes.
    pub name: String,
    /// `name` in UTF-8, if that differs.
    #[serde(skip)]
    pub converted_name: Option<String>,
    /// The unquoted parts of its name, and those of its serial or identity column. Each is present in the
    /// database's encoding, and in UTF-8 if it can be converted.
    pub aliases: Vec<Vec<String>>,
    /// The service role has the privilege `SELECT`.
    pub is_readable: bool,
    pub is_unlogged: bool,
    /// A restart changes it, and so does a change of any parameter.
    pub file_number: u32,
    /// The quoted name of the owner, if the service role has its privileges.
    pub owner: Option<String>,
    pub increment: i64,
    pub minimum: i64,
    pub maximum: i64,
    pub cache_size: i64,
    pub is_cycling: bool,
    #[serde(skip)]
    pub state: State,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub struct State {
    pub last_value: i64,
    /// If false, `last_value` is the next value.
    pub is_called: bool,
}

impl Sequence {
    /// Returns the first state from `self.state` on whose values follow those that `other` has issued.
    /// `base` is the state where the two branches diverged.
    pub fn choose_state(&self, other: State, base: Option<State>) -> State {
        let is_in_range = (self.minimum..=self.maximum).contains(&other.last_value);
        let Some(base) = base.filter(|_| self.is_cycling && is_in_range) else {
            return self.advance_past(other);
        };
        let get_rank = |state| (self.measure_progress(base, state), state != base);
        std::cmp::max_by_key(other, self.state, |state| get_rank(*state))
    }

    /// Like [`Self::choose_state`] for the values that another sequence issued before it was reset. A
    /// cycling sequence repeats values by definition, and ignores them.
    pub fn skip_extrema(&self, extrema: SequenceExtrema) -> State {
        let furthest = if self.increment > 0 {
            extrema.maximum
        } else {
            extrema.minimum
        };
        furthest
            .filter(|_| !self.is_cycling)
            .map_or(self.state, |last_value| {
                self.advance_past(State {
                    last_value,
                    is_called: true,
                })
            })
    }

    /// Returns whether `later`, a later version of this sequence, may have moved back in between.
    pub fn is_reset_in(&self, later: &Self) -> bool {
        let distance = self.get_last_issued(self.state) - self.get_last_issued(later.state);
        let logged_count = LOGGED_VALUE_COUNT + i128::from(self.cache_size);
        later.file_number != self.file_number
            || later.has_unknown_past()
            || (!self.is_cycling && distance / i128::from(self.increment) > logged_count)
    }

    /// A `setval` or a crash can set an unlogged sequence back, and leaves no record of that.
    pub fn has_unknown_past(&self) -> bool {
        self.is_unlogged && !self.is_cycling
    }

    /// Moves by whole increments, so that interleaved sequences stay disjoint. A sequence whose range
    /// ends before `other` is left exhausted.
    fn advance_past(&self, other: State) -> State {
        let (own, increment) = (
            i128::from(self.state.last_value),
            i128::from(self.increment),
        );
        let distance = self.get_last_issued(other) - own;
        if distance * increment.signum() < 0 {
            return self.state;
        }
        let value = own + distance / increment * increment;
        State {
            last_value: value.clamp(self.minimum.into(), self.maximum.into()) as i64,
            is_called: true,
        }
    }

    /// Returns the distance around the cycle from `base` to `state`.
    fn measure_progress(&self, base: State, state: State) -> i128 {
        let increment = i128::from(self.increment);
        let distance = self.get_last_issued(state) - self.get_last_issued(base);
        let logged_count = LOGGED_VALUE_COUNT + i128::from(self.cache_size);
        // The branch that kept running may not have used up the logged values.
        if (-logged_count..0).contains(&(distance / increment)) {
            return 0;
        }
        let length = i128::from(self.maximum) - i128::from(self.minimum) + 1;
        (distance * increment.signum()).rem_euclid(length)
    }

    fn get_last_issued(&self, state: State) -> i128 {
        let step = if state.is_called {
            0
        } else {
            self.increment.signum()
        };
        i128::from(state.last_value) - i128::from(step)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_state((last_value, is_called): (i64, bool)) -> State {
        State {
            last_value,
            is_called,
        }
    }

    #[test]
    fn advances_by_whole_increments_within_the_range_and_never_back() {
        for (increment, own, other, expected) in [
            (1, (1, false), (1, false), (1, false)),
            (1, (1, false), (1, true), (1, true)),
            (1, (1000, false), (50, true), (1000, false)),
            (1, (5, true), (1000, false), (999, true)),
            (10, (3, true), (47, true), (43, true)),
            (-2, (-1, true), (-8, true), (-7, true)),
            (-1, (-9, true), (-3, true), (-9, true)),
            (1, (i64::MIN, false), (i64::MAX, true), (32_767, true)),
        ] {
            let sequence = Sequence {
                increment,
                minimum: i64::MIN,
                maximum: 32_767,
                state: build_state(own),
                ..Default::default()
            };
            assert_eq!(
                sequence.choose_state(build_state(other), None),
                build_state(expected)
            );
        }
    }

    #[test]
    fn cycling_sequence_follows_the_branch_that_went_further() {
        for (base, own, other, expected) in [
            (90, 90, 40, 40),
            (90, 95, 5, 5),
            (90, 5, 95, 5),
            (33, 40, 3, 40),
            (33, 3, 33, 3),
        ] {
            let [base, state, other, expected] =
                [base, own, other, expected].map(|value| build_state((value, true)));
            let sequence = Sequence {
                increment: 1,
                minimum: 1,
                maximum: 100,
                is_cycling: true,
                state,
                ..Default::default()
            };
            assert_eq!(sequence.choose_state(other, Some(base)), expected);
        }
    }
}
