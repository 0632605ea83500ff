//! A controller's goals. Each starts with a query. An undecided tail is then relayed under its own
//! term, which does not disturb a live writer; only an abandoned election requires a new term.

use super::{Completion, Goal, Phase, Proposer, StopReason};
use crate::{
    LogPosition, Now, Status, TermMap,
    output::Outbox,
    poll::Poll,
    quorum::has_all_added_members,
    replicator::{RETRY_DELAY, Replicator},
    state::get_origin,
};
use std::time::Duration;
use types::Term;

/// How long another candidate has to finish its election before a controller starts one.
const ELECTION_TIMEOUT: Duration = Duration::from_millis(500);

impl Proposer {
    pub(super) fn check_query(&mut self, now: Now) {
        let Phase::Polling(poll) = &self.phase else {
            return;
        };
        let configuration = &self.outbox.spec.configuration;
        // Every member's archived position is valid, even one from an old copy of its disk.
        if self.goal == Goal::GetArchived && poll.has_quorum(configuration) {
            return self.enter_phase(Phase::Completed(summarize_poll(poll)));
        }
        let Some((best, term_map)) = poll.find_best_log(&self.outbox) else {
            return;
        };
        let completion = summarize_poll(poll);
        let is_complete = match self.goal {
            Goal::ConfirmMembers { .. } => {
                let is_lagging = |(_, status): (_, &Status)| {
                    !status.is_confirmed && status.get_rank() < best.get_rank()
                };
                let is_complete = has_only_confirmed_members(poll, &self.outbox);
                if !is_complete && !poll.iter_statuses().any(is_lagging) {
                    // The inquiries suffice.
                    return;
                }
                is_complete
            }
            Goal::ReachHead { .. } => completion.commit.lsn >= best.end.lsn,
            // A quorum that has never voted proves that there is neither a frame nor a lease.
            Goal::SynchronizeMembers { .. } => {
                self.highest_term == Term::ZERO
                    && has_all_added_members(configuration, |disk| poll.get_status(disk).is_some())
            }
            Goal::Fence { writer_generation } => poll.has_trusted_quorum(&self.outbox, |status| {
                status.term >= Term::new(writer_generation, 0) && status.prior_term_lease.is_zero()
            }),
            Goal::FindReadIndex => {
                let completion = super::read_index::complete_read_index(
                    poll,
                    &best,
                    completion,
                    &mut self.outbox,
                );
                return self.enter_phase(Phase::Completed(completion));
            }
            Goal::GetArchived => unreachable!("a trusted quorum is a quorum"),
            Goal::Write { .. } | Goal::Seal { .. } => unreachable!("a candidate sends no query"),
        };
        if is_complete {
            self.enter_phase(Phase::Completed(completion));
        } else if matches!(self.goal, Goal::Fence { .. }) || self.highest_term == Term::ZERO {
            self.timer.get_or_insert(now.monotonic + RETRY_DELAY);
        } else {
            self.decide_tail(&best, term_map, now);
        }
    }

    /// A parked log has no member to ask, and no writer to fence.
    pub(super) fn complete_at_base(&mut self) {
        let (position, term) = get_origin(&self.outbox.spec);
        self.enter_phase(Phase::Completed(Completion {
            term,
            commit: position,
            read_index: position.lsn,
            sole_writer_generation: None,
            archived: position,
            holders: Vec::new(),
        }));
    }

    fn decide_tail(&mut self, best: &Status, term_map: TermMap, now: Now) {
        if best.is_synchronized && best.last_log_term == self.highest_term {
            return self.start_replication(term_map, best, now);
        }
        let term = self.highest_term;
        self.unfinished_election
            .take_if(|(earlier_term, _)| *earlier_term < term);
        let (_, first_seen_at) = *self
            .unfinished_election
            .get_or_insert((term, now.monotonic));
        // Waiting for a superseded candidate would only let the next one start an election too.
        let is_superseded = Some(term.get_writer_generation()) < self.goal.get_writer_generation();
        match is_superseded || now.monotonic >= first_seen_at + ELECTION_TIMEOUT {
            true if self.can_campaign() => self.start_election(Term::ZERO),
            true => self.enter_phase(Phase::Stopped(StopReason::ElectionAbandoned { term })),
            false => self.back_off(now),
        }
    }

    /// `confirm_from_catalog` requires that a writer of the catalog's generation has no successor,
    /// so a controller's term must not exceed the lowest one that such a writer can have.
    fn can_campaign(&self) -> bool {
        let generation = self.goal.get_writer_generation();
        generation.is_some_and(|generation| self.highest_term < Term::new(generation, 1))
    }

    pub(super) fn check_maintenance(&mut self) {
        let Phase::Replicating(replicator) = &mut self.phase else {
            return;
        };
        let completion = summarize_replicator(replicator);
        let is_committed = replicator.commit.lsn >= replicator.end.lsn;
        let is_complete = match self.goal {
            Goal::SynchronizeMembers { .. } => is_membership_synchronized(replicator, &self.outbox),
            // A member that becomes confirmed changes its status version, which repeats the query.
            Goal::ConfirmMembers { .. } => false,
            Goal::Seal { .. } => replicator.is_established,
            _ => true,
        };
        if is_committed {
            replicator.send_commit(&mut self.outbox);
        }
        if is_complete && is_committed && !completion.holders.is_empty() {
            self.enter_phase(Phase::Completed(completion));
        }
    }
}

/// A joint quorum holds the log under one term, so a quorum of the next members holds every commit
/// and knows the highest elected term; and no lease that only the old members granted is left.
fn is_membership_synchronized(replicator: &Replicator, outbox: &Outbox) -> bool {
    let configuration = &outbox.spec.configuration;
    let has_log =
        |disk| replicator.check_peer(disk, |peer| peer.has_acknowledged(replicator.end.lsn));
    replicator.is_established
        && replicator.is_tail_copied(outbox)
        && has_all_added_members(configuration, has_log)
        && outbox.trust.has_majority(&configuration.members, |disk| {
            replicator.check_peer(disk, |peer| peer.has_no_prior_configuration_lease)
        })
}

fn has_only_confirmed_members(poll: &Poll, outbox: &Outbox) -> bool {
    outbox.list_disks().into_iter().all(|disk| {
        outbox.trust.lost_disks.contains(&disk)
            || poll
                .get_status(disk)
                .is_some_and(|status| status.is_confirmed)
    })
}

fn summarize_poll(poll: &Poll) -> Completion {
    let find_highest = |get_position: fn(&Status) -> LogPosition| {
        let positions = poll.iter_statuses().map(|(_, status)| get_position(status));
        positions
            .max_by_key(|position| position.lsn)
            .expect("a quorum must have answered")
    };
    let (commit, archived) = (
        find_highest(|status| status.commit),
        find_highest(|status| status.archived),
    );
    let statuses = poll.iter_statuses();
    let holders = statuses.filter(|(_, status)| status.commit == commit);
    Completion {
        term: poll
            .iter_statuses()
            .map(|(_, status)| status.term)
            .max()
            .expect("a quorum must have answered"),
        read_index: commit.lsn,
        sole_writer_generation: None,
        commit,
        archived,
        holders: holders.map(|(disk, _)| disk).collect(),
    }
}

fn summarize_replicator(replicator: &Replicator) -> Completion {
    let peers = replicator.peers.iter();
    let holders = peers.filter(|peer| peer.commit_lsn >= replicator.commit.lsn);
    Completion {
        term: replicator.term,
        commit: replicator.commit,
        read_index: replicator.commit.lsn,
        sole_writer_generation: None,
        archived: replicator.get_archived(),
        holders: holders.map(|peer| peer.disk).collect(),
    }
}
