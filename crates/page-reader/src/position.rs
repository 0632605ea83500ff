//! The LSN at which a compute reads, and the rules by which its role may change it. No I/O.

use parking_lot::Mutex;
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicU64, Ordering::SeqCst},
};
use types::{EndedTransactions, FileId, Lsn};

pub type LsnSource = Arc<dyn Fn() -> Lsn + Send + Sync>;

type ChangeLsnSource = Box<dyn Fn(&mut dyn Iterator<Item = (FileId, u32)>) -> Lsn + Send + Sync>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadPolicy {
    /// The compute writes the branch's log. The read LSN follows its barriers, so the page nodes
    /// supply the pages that it has written.
    Writer,
    /// The read LSN is constant, and the page nodes never have a page that the compute has written.
    Fixed,
    /// The compute replays the log. The read LSN follows its barriers, and a block whose redo it has
    /// skipped is read at that change or later.
    Follower,
}

pub struct ReadPosition {
    pub policy: ReadPolicy,
    pub boot_lsn: Lsn,
    /// Every block that is in neither the cache nor the overlay is unchanged since this position,
    /// and stays so at any later one. It never decreases.
    read_lsn: AtomicU64,
    /// The transactions for which fetched pages may carry hint bits.
    pub ended_transactions: Mutex<EndedTransactions>,
    committed_lsn_source: OnceLock<LsnSource>,
    change_lsn_source: OnceLock<ChangeLsnSource>,
}

impl ReadPosition {
    pub(crate) fn new(policy: ReadPolicy, boot_lsn: Lsn) -> Self {
        Self {
            policy,
            boot_lsn,
            read_lsn: AtomicU64::new(boot_lsn.0),
            ended_transactions: Mutex::default(),
            committed_lsn_source: OnceLock::new(),
            change_lsn_source: OnceLock::new(),
        }
    }

    pub fn get_read_lsn(&self) -> Lsn {
        Lsn(self.read_lsn.load(SeqCst))
    }

    /// Supplies the latest change of some blocks that a follower has skipped.
    pub fn track_change_lsns(&self, source: ChangeLsnSource) {
        self.change_lsn_source.get_or_init(|| source);
    }

    /// `blocks` must have reserved slots.
    pub(crate) fn choose_request_lsn(
        &self,
        mut blocks: impl Iterator<Item = (FileId, u32)>,
    ) -> Lsn {
        let change_lsn = self
            .change_lsn_source
            .get()
            .map(|get_lsn| get_lsn(&mut blocks));
        self.get_read_lsn().max(change_lsn.unwrap_or_default())
    }

    /// Supplies the committed position of a writer's term, or the replayed one of a follower.
    pub fn track_committed_lsn(&self, source: LsnSource) {
        self.committed_lsn_source.get_or_init(|| source);
    }

    pub fn get_committed_lsn(&self) -> Option<Lsn> {
        self.committed_lsn_source.get().map(|get_lsn| get_lsn())
    }

    pub(crate) fn advance_read_lsn(&self, lsn: Lsn) {
        assert_ne!(
            self.policy,
            ReadPolicy::Fixed,
            "a fixed read_lsn must not advance"
        );
        self.read_lsn.fetch_max(lsn.0, SeqCst);
    }

    /// Handles a read below the cleanup horizon, and returns whether a retry can succeed.
    pub(crate) fn leave_expired_history(&self) -> bool {
        match self.policy {
            ReadPolicy::Writer | ReadPolicy::Follower => {
                if let Some(lsn) = self.get_committed_lsn() {
                    self.advance_read_lsn(lsn);
                }
                true
            }
            ReadPolicy::Fixed => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_writer_leaves_expired_history_and_never_moves_back() {
        for (policy, committed_lsn, expected) in [
            (ReadPolicy::Writer, 300, (true, Lsn(300))),
            (ReadPolicy::Writer, 50, (true, Lsn(100))),
            (ReadPolicy::Fixed, 300, (false, Lsn(100))),
        ] {
            let position = ReadPosition::new(policy, Lsn(100));
            position.track_committed_lsn(Arc::new(move || Lsn(committed_lsn)));
            let actual = (position.leave_expired_history(), position.get_read_lsn());
            assert_eq!(actual, expected, "{policy:?}");
        }
    }
}
