//! Tasks that wait for a log to make progress.

use log_protocol::Threshold;
use std::collections::{HashMap, hash_map::Entry};
use tokio::sync::oneshot;
use types::BranchKey;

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
