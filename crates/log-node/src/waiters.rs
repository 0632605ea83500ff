//! Tasks that wait for a log to make progress.

use log_protocol::AcceptorState;
use std::collections::{HashMap, hash_map::Entry};
use tokio::sync::oneshot;
use types::{BranchKey, Lsn};

/// The positions of one log. All are zero for a log that this node does not have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub archived: Lsn,
    pub commit: Lsn,
    pub end: Lsn,
    /// The highest position that a caller has asked to have archived at once.
    pub requested: Lsn,
}

impl Progress {
    pub fn new(state: &AcceptorState, requested: Lsn) -> Self {
        Self {
            archived: state.get_archived().lsn,
            commit: state.commit.lsn,
            end: state.end.lsn,
            requested: requested.min(state.commit.lsn),
        }
    }
}

/// Holds when any position has reached its value here.
#[derive(Clone, Copy, Debug)]
pub struct Threshold {
    pub archived: Lsn,
    pub commit: Lsn,
    pub requested: Lsn,
}

impl Threshold {
    pub const NEVER: Self = Self {
        archived: Lsn::MAX,
        commit: Lsn::MAX,
        requested: Lsn::MAX,
    };

    pub fn is_reached(&self, progress: &Progress) -> bool {
        progress.archived >= self.archived
            || progress.commit >= self.commit
            || progress.requested >= self.requested
    }
}

#[derive(Default)]
pub struct Waiters {
    by_log: HashMap<BranchKey, Vec<(Threshold, oneshot::Sender<()>)>>,
}

impl Waiters {
    pub fn add_waiter(&mut self, key: BranchKey, threshold: Threshold) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        let waiters = self.by_log.entry(key).or_default();
        waiters.retain(|(_, sender)| !sender.is_closed());
        waiters.push((threshold, sender));
        receiver
    }

    /// Moves the waiters whose threshold satisfies `is_ready` to `output`. Dropping one wakes it.
    pub fn take_waiters(
        &mut self,
        key: BranchKey,
        is_ready: impl Fn(&Threshold) -> bool,
        output: &mut Vec<oneshot::Sender<()>>,
    ) {
        if let Entry::Occupied(mut waiters) = self.by_log.entry(key) {
            let ready = waiters
                .get_mut()
                .extract_if(.., |(threshold, _)| is_ready(threshold));
            output.extend(ready.map(|(_, sender)| sender));
            if waiters.get().is_empty() {
                waiters.remove();
            }
        }
    }

    pub fn remove_cancelled(&mut self) {
        self.by_log.retain(|_, waiters| {
            waiters.retain(|(_, sender)| !sender.is_closed());
            !waiters.is_empty()
        });
    }
}
