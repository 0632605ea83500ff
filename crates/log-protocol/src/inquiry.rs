//! A proposer's side of confirmation: it asks the other members for an upper bound on what a
//! restarted member can have promised, and sends that bound to it.

use crate::{Answer, Command, Rank, Status, output::Outbox};
use std::collections::{BTreeMap, BTreeSet};
use types::{DiskId, Incarnation, Term};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the log waits for {}, because {} restarted and may lack commits; \
     if a node's disk is destroyed, add a log node unless three others are up, and run `bunting node remove` on the lost one",
    unreachable_nodes.join(" and "),
    restarted_nodes.join(" and ")
)]
pub struct MissingConfirmation {
    pub restarted_nodes: Vec<String>,
    pub unreachable_nodes: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Inquiry {
    incarnation: Incarnation,
    /// The members that have not answered. `term` and `rank` are the maxima of the others.
    pending_disks: BTreeSet<DiskId>,
    term: Term,
    rank: Rank,
}

impl Inquiry {
    /// Sends the result, if there is one. Otherwise, only makes `subject` report its status.
    fn notify_subject(&self, subject: DiskId, outbox: &mut Outbox) {
        let (incarnation, term) = (self.incarnation, self.term);
        // An intact member need not catch up, which could take an election that needs its vote.
        let rank = if outbox.shares_list_with_lost_disk(subject) {
            Rank::default()
        } else {
            self.rank
        };
        let command = if self.pending_disks.is_empty() {
            Command::Confirm {
                incarnation,
                term,
                rank,
            }
        } else {
            Command::Inquire { incarnation }
        };
        outbox.send_command(subject, command);
    }

    fn ask_member(&self, disk: DiskId, outbox: &mut Outbox) {
        let incarnation = self.incarnation;
        outbox.send_command(disk, Command::Inquire { incarnation });
    }

    fn remove_pending(&mut self, subject: DiskId, disk: DiskId, outbox: &mut Outbox) {
        if self.pending_disks.remove(&disk) && self.pending_disks.is_empty() {
            self.notify_subject(subject, outbox);
        }
    }
}

/// One inquiry for each unconfirmed member of the current configuration.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Inquiries(BTreeMap<DiskId, Inquiry>);

impl Inquiries {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Iterates over the incarnations whose inquiry lacks an answer.
    pub fn iter_unanswered(&self) -> impl Iterator<Item = Incarnation> {
        let unanswered = self
            .0
            .values()
            .filter(|inquiry| !inquiry.pending_disks.is_empty());
        unanswered.map(|inquiry| inquiry.incarnation)
    }

    /// Returns an error if the members that answer the inquiries are no trusted quorum.
    pub fn find_missing_confirmation(&self, outbox: &Outbox) -> Option<MissingConfirmation> {
        let is_pending = |disk| {
            self.0
                .values()
                .any(|inquiry| inquiry.pending_disks.contains(&disk))
        };
        let list_names = |predicate: &dyn Fn(DiskId) -> bool| {
            let members = outbox.spec.configuration.iter_members();
            members
                .filter(|member| predicate(member.disk))
                .map(|member| member.node.name.clone())
                .collect()
        };
        (!outbox.has_trusted_quorum(|disk| !is_pending(disk))).then(|| MissingConfirmation {
            restarted_nodes: list_names(&|disk| self.0.contains_key(&disk)),
            unreachable_nodes: list_names(&is_pending),
        })
    }

    /// Starts or ends the inquiry about `subject`. `status` must belong to the current round.
    pub fn record_status(&mut self, subject: DiskId, status: &Status, outbox: &mut Outbox) {
        let incarnation = status.version.incarnation;
        if status.is_confirmed {
            self.0.remove(&subject);
            outbox.trust.unconfirmed_disks.remove(&subject);
        } else if self
            .0
            .get(&subject)
            .is_none_or(|inquiry| inquiry.incarnation != incarnation)
        {
            outbox.trust.unconfirmed_disks.insert(subject);
            let mut disks = outbox.list_disks();
            disks.retain(|disk| *disk != subject && !outbox.trust.lost_disks.contains(disk));
            let inquiry = Inquiry {
                incarnation,
                pending_disks: disks.iter().copied().collect(),
                term: Term::ZERO,
                rank: Rank::default(),
            };
            disks
                .iter()
                .for_each(|disk| inquiry.ask_member(*disk, outbox));
            if disks.is_empty() {
                inquiry.notify_subject(subject, outbox);
            }
            self.0.insert(subject, inquiry);
        }
    }

    /// An answer names the incarnation, so it is newer than that restart whatever its round.
    pub fn record_answer(
        &mut self,
        disk: DiskId,
        status: &Status,
        answer: &Answer,
        outbox: &mut Outbox,
    ) {
        for (subject, inquiry) in &mut self.0 {
            if *answer == Answer::Inquired(inquiry.incarnation)
                && inquiry.pending_disks.contains(&disk)
            {
                inquiry.term = inquiry.term.max(status.term);
                inquiry.rank = inquiry.rank.max(status.get_rank());
                inquiry.remove_pending(*subject, disk, outbox);
            }
        }
    }

    pub fn exclude_disk(&mut self, disk: DiskId, outbox: &mut Outbox) {
        self.0.remove(&disk);
        for (subject, inquiry) in &mut self.0 {
            inquiry.remove_pending(*subject, disk, outbox);
        }
    }

    /// Ends the inquiries about `incarnations` with `rank`, which no log exceeded when they began.
    pub fn complete_with_rank(
        &mut self,
        incarnations: &[Incarnation],
        rank: Rank,
        outbox: &mut Outbox,
    ) {
        for (subject, inquiry) in &mut self.0 {
            if incarnations.contains(&inquiry.incarnation) && !inquiry.pending_disks.is_empty() {
                inquiry.pending_disks.clear();
                (inquiry.term, inquiry.rank) = (rank.0, rank);
                inquiry.notify_subject(*subject, outbox);
            }
        }
    }

    pub fn resend_commands(&self, disk: DiskId, outbox: &mut Outbox) {
        for (subject, inquiry) in &self.0 {
            if *subject == disk {
                inquiry.notify_subject(disk, outbox);
            } else if inquiry.pending_disks.contains(&disk) {
                inquiry.ask_member(disk, outbox);
            }
        }
    }

    /// Another proposer may have confirmed a member, which this one learns only from a reply.
    pub fn poll_subjects(&self, outbox: &mut Outbox) {
        for (subject, inquiry) in &self.0 {
            inquiry.notify_subject(*subject, outbox);
        }
    }
}
