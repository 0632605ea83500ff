//! One command sent to every member, and the replies to it: a query, a vote or a release.

use crate::{Answer, Command, Status, TermMap, output::Outbox, quorum::has_quorum};
use std::collections::{BTreeMap, BTreeSet};
use types::{DiskId, LogConfiguration};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Poll {
    pub command: Command,
    /// The members that performed the command.
    pub responses: BTreeMap<DiskId, (Status, Option<TermMap>)>,
    /// The members that refused a vote.
    pub refusals: BTreeSet<DiskId>,
}

impl Poll {
    pub fn start(command: Command, outbox: &mut Outbox) -> Self {
        for disk in outbox.list_disks() {
            outbox.send_command(disk, command.clone());
        }
        Self {
            command,
            responses: BTreeMap::new(),
            refusals: BTreeSet::new(),
        }
    }

    pub fn resend_command(&self, disk: DiskId, outbox: &mut Outbox) {
        if !self.responses.contains_key(&disk) {
            outbox.send_command(disk, self.command.clone());
        }
    }

    /// Ignores answers to other commands.
    pub fn record_answer(&mut self, disk: DiskId, status: Status, answer: Answer) {
        let term_map = match (&self.command, answer) {
            (Command::Query, Answer::TermMap(term_map)) => Some(term_map),
            (Command::Vote { term }, Answer::VoteGranted(term_map)) if status.term == *term => {
                Some(term_map)
            }
            (Command::ReleaseLease { .. }, Answer::LeaseReleased) => None,
            (Command::Vote { term }, Answer::Rejected(_)) if status.term >= *term => {
                self.refusals.insert(disk);
                return;
            }
            _ => return,
        };
        self.responses.insert(disk, (status, term_map));
    }

    pub fn has_trusted_quorum(&self, outbox: &Outbox, predicate: impl Fn(&Status) -> bool) -> bool {
        outbox.has_trusted_quorum(|disk| self.get_status(disk).is_some_and(&predicate))
    }

    /// Counts unconfirmed members too.
    pub fn has_quorum(&self, configuration: &LogConfiguration) -> bool {
        has_quorum(configuration, |disk| self.responses.contains_key(&disk))
    }

    pub fn can_reach_quorum(&self, configuration: &LogConfiguration) -> bool {
        has_quorum(configuration, |disk| {
            self.responses.contains_key(&disk) || !self.refusals.contains(&disk)
        })
    }

    pub fn get_status(&self, disk: DiskId) -> Option<&Status> {
        self.responses.get(&disk).map(|(status, _)| status)
    }

    pub fn iter_statuses(&self) -> impl Iterator<Item = (DiskId, &Status)> {
        let responses = self.responses.iter();
        responses.map(|(disk, (status, _))| (*disk, status))
    }

    /// Returns the log with the highest rank, once a trusted quorum has reported its term map.
    /// Of equal logs, one that has skipped to the archived position lacks the writer's term map, and
    /// would look like an unfinished election.
    pub fn find_best_log(&self, outbox: &Outbox) -> Option<(Status, TermMap)> {
        if !self.has_trusted_quorum(outbox, |_| true) {
            return None;
        }
        let responses = self.responses.values();
        let (status, term_map) =
            responses.max_by_key(|(status, _)| (status.get_rank(), status.is_synchronized))?;
        Some((*status, term_map.clone()?))
    }
}
