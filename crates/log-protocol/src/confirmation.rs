//! Whether an acceptor is known to hold all that its earlier incarnations have promised.
//!
//! A disk cannot be told from an older copy of it, so a new incarnation leaves every log unconfirmed.
//! Nothing here is stored on that disk, because it would be rolled back too.

use crate::Rank;
use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};
use types::{Incarnation, LogConfiguration};

/// Changes whenever a member's replies stop being valid together with other members' earlier ones.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize_tuple, Deserialize_tuple,
)]
pub struct StatusVersion {
    pub incarnation: Incarnation,
    /// Counts the inquiries and the confirmation within `incarnation`.
    pub(crate) number: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Confirmation {
    pub(crate) version: StatusVersion,
    is_confirmed: bool,
    /// The member becomes confirmed when its log reaches this rank.
    required_rank: Option<Rank>,
}

impl Confirmation {
    /// Returns the state of every log at the start of `incarnation`.
    pub fn new(incarnation: Incarnation) -> Self {
        Self {
            version: StatusVersion {
                incarnation,
                number: 0,
            },
            is_confirmed: incarnation == Incarnation::FIRST,
            required_rank: None,
        }
    }

    /// Returns the state of a log that has not sent a reply in `incarnation` yet.
    pub(crate) fn from_configuration(
        incarnation: Incarnation,
        configuration: &LogConfiguration,
    ) -> Self {
        let mut confirmation = Self::new(incarnation);
        confirmation.is_confirmed |= configuration.initial_incarnations.contains(&incarnation);
        confirmation
    }

    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    pub(crate) fn confirm_if_initial(&mut self, configuration: &LogConfiguration) {
        if configuration
            .initial_incarnations
            .contains(&self.version.incarnation)
        {
            self.set_confirmed();
        }
    }

    pub(crate) fn record_inquiry(&mut self, subject: Incarnation) {
        self.version.number += u32::from(subject != self.version.incarnation);
    }

    /// Each inquiry's `rank` is sufficient by itself, so the lowest one counts.
    pub(crate) fn require_rank(&mut self, rank: Rank) {
        self.required_rank = Some(self.required_rank.map_or(rank, |other| other.min(rank)));
    }

    pub(crate) fn confirm_if_reached(&mut self, rank: Rank) {
        if self.required_rank.is_some_and(|required| rank >= required) {
            self.set_confirmed();
        }
    }

    fn set_confirmed(&mut self) {
        self.version.number += u32::from(!self.is_confirmed);
        self.is_confirmed = true;
        self.required_rank = None;
    }
}
