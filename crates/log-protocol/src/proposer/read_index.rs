//! A read replica's goal: a position at or above every commit that was acknowledged before its start.
//!
//! The best log of a trusted quorum holds every such commit, as in an election. Its end may be undecided, so
//! the replica waits until the committed log reaches it, or else takes the head.

use super::Completion;
use crate::{Command, Status, output::Outbox, poll::Poll};

/// `best` is the status of the best log in `poll`, and `completion` summarizes that poll.
pub(super) fn complete_read_index(
    poll: &Poll,
    best: &Status,
    mut completion: Completion,
    outbox: &mut Outbox,
) -> Completion {
    let term = best.last_log_term;
    // The writer's own rule. A quiet writer would tell the members only some milliseconds later.
    let holds_end = |status: &Status| {
        (status.term, status.get_rank()) == (term, best.get_rank())
            && status.is_synchronized
            && status.prior_term_lease.is_zero()
    };
    if completion.commit.lsn < best.end.lsn && poll.has_trusted_quorum(outbox, holds_end) {
        (completion.commit, completion.holders) = (best.end, Vec::new());
        for disk in outbox.list_disks() {
            let announcement = Command::Append {
                term,
                frames: Vec::new(),
                commit: best.end,
                archived: best.archived,
            };
            outbox.send_command(disk, announcement);
        }
    }
    let generation = completion.term.get_writer_generation();
    let excludes_others = |status: &Status| {
        status.term.get_writer_generation() == generation && status.prior_term_lease.is_zero()
    };
    completion.sole_writer_generation = poll
        .has_trusted_quorum(outbox, excludes_others)
        .then_some(generation);
    completion.read_index = best.end.lsn.max(completion.commit.lsn);
    completion
}
