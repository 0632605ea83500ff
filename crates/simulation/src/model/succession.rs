//! A designated successor's process and its entry in the catalog, as part of the log's model.

use super::log::Action;
use crate::fixture::LOG_KEY;
use log_protocol::Designations;
use types::{Attestation, DesignationId};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Succession {
    process: Designations,
    designation: DesignationId,
    is_listed: bool,
    has_restarted: bool,
}

impl Succession {
    pub fn new() -> Self {
        let mut process = Designations::new(0);
        Self {
            designation: process.open_designation(LOG_KEY, 1),
            process,
            is_listed: true,
            has_restarted: false,
        }
    }

    pub fn list_actions(&self, actions: &mut Vec<Action>) {
        if self.is_listed {
            actions.push(Action::RetireSuccessor);
            actions.extend((!self.has_restarted).then_some(Action::RestartSuccessor));
        }
    }

    pub fn begin_campaign(&mut self) -> bool {
        self.process.begin_campaign(LOG_KEY, self.designation)
    }

    pub fn restart_process(&mut self) {
        (self.process, self.has_restarted) = (Designations::new(1), true);
    }

    pub fn retire_designation(&mut self) {
        self.process.retire_designation(LOG_KEY, self.designation);
        self.is_listed = self.get_attestation() != Some(Attestation::Unused);
    }

    /// Returns `None` once the catalog no longer lists the successor.
    pub fn get_attestation(&self) -> Option<Attestation> {
        self.is_listed
            .then(|| self.process.attest_designation(self.designation))
    }
}
