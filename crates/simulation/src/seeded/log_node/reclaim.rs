//! Runs the production [`ReclaimedSegment`] on the simulated journal.

use super::{
    Memory,
    journal::{Entry, Extent},
    schedule_sync,
};
use crate::{fixture::LOG_KEY, seeded::world::World};
use futures::channel::oneshot;
use log_protocol::{Journal, ReclaimedSegment, Record, StoredExtent, StoredLogs};
use std::{
    collections::BTreeMap,
    convert::Infallible,
    ops::Bound::{Excluded, Unbounded},
    rc::Rc,
};
use types::{BranchKey, Frame, Lsn};

/// A segment is any number of the oldest durable entries.
pub async fn reclaim_segments(world: Rc<World>, host: usize) {
    let journal = NodeJournal { world, host };
    let world = &journal.world;
    loop {
        let interval = world.draw_choice(&[50, 1000]);
        world.sleep_on_host(host, 0..interval).await;
        if let Some(segment) = journal.choose_segment() {
            let Ok(()) = segment.reclaim_entries(&journal).await;
        }
    }
}

struct NodeJournal {
    world: Rc<World>,
    host: usize,
}

impl NodeJournal {
    fn choose_segment(&self) -> Option<ReclaimedSegment> {
        let file = &self.world.log_nodes[self.host].borrow().journal;
        let entry_count = file.get_end_position() - file.get_start_position();
        let length = self.world.draw_number(0..entry_count + 1);
        let mut end_lsns = BTreeMap::<_, Lsn>::new();
        for (_, &(branch, ref entry)) in file.iter_entries().take(length as usize) {
            let highest = end_lsns.entry(BranchKey { branch, ..LOG_KEY }).or_default();
            let frames = entry.get_frames().iter();
            *highest = frames.map(Frame::get_end_lsn).fold(*highest, Lsn::max);
        }
        (length > 0).then(|| ReclaimedSegment {
            end_lsns: end_lsns.into_iter().collect(),
            end_position: file.get_start_position() + length,
        })
    }
}

impl Journal for NodeJournal {
    type Logs = Memory;
    type Error = Infallible;

    fn update_logs<T>(&self, update: impl FnOnce(&mut Memory) -> T) -> T {
        let mut node = self.world.log_nodes[self.host].borrow_mut();
        update(node.memory.as_mut().expect("a crash cancels this task"))
    }

    fn is_relocation_due(&self) -> bool {
        self.world.draw_fault(0.2)
    }

    async fn relocate_extents(
        &self,
        mut extents: Vec<(BranchKey, Extent)>,
    ) -> Result<(), Infallible> {
        // The logs change during the read, and space may run out after any extent.
        self.world.sleep_on_host(self.host, 0..10).await;
        extents.truncate(self.world.draw_index(1..2 * extents.len() + 1));
        self.world
            .record_event("relocation", (self.host, extents.len()));
        self.update_logs(|memory| {
            for (BranchKey { branch, .. }, extent) in extents {
                let index = &memory.logs[&branch].index;
                if let Some((current, frame)) = index.extents.get(&extent.get_lsns().end)
                    && *current == extent
                {
                    memory.append_entry(branch, Entry::RelocatedFrame(frame.clone()));
                }
            }
        });
        Ok(())
    }

    async fn wait_for_archive(&self) {
        self.world.sleep_on_host(self.host, 0..200).await;
    }

    async fn flush_entries(&self) -> Result<(), Infallible> {
        let (sender, receiver) = oneshot::channel();
        self.update_logs(|memory| memory.flushes.push(sender));
        schedule_sync(&self.world, self.host);
        let _ = receiver.await;
        Ok(())
    }

    async fn store_start(&self, position: u64) -> Result<(), Infallible> {
        let mut node = self.world.log_nodes[self.host].borrow_mut();
        node.journal.store_start(position);
        self.world.record_event("reclaim", (self.host, position));
        self.world
            .check_result(node.journal.check_recovery(&node.durable));
        Ok(())
    }
}

impl StoredLogs for Memory {
    type Extent = Extent;

    fn get_archived_lsn(&self, key: BranchKey) -> Lsn {
        self.logs[&key.branch].get_progress().archived
    }

    fn get_state_position(&self, key: BranchKey) -> Option<u64> {
        self.logs[&key.branch].index.state_position
    }

    fn iter_extents(&self, key: BranchKey, lsn: Lsn) -> impl Iterator<Item = Extent> {
        let extents = &self.logs[&key.branch].index.extents;
        let above = extents.range((Excluded(lsn), Unbounded));
        above.map(|(_, (extent, _))| *extent)
    }

    fn trim_extents(&mut self, key: BranchKey, lsn: Lsn) {
        let log = self.logs.get_mut(&key.branch).expect("the log must exist");
        log.index.extents.retain(|&end_lsn, _| end_lsn > lsn);
    }

    fn copy_state(&mut self, key: BranchKey) {
        let state = self.logs[&key.branch].acceptor.get_state().clone();
        self.append_entry(key.branch, Entry::Record(Record::State(state.into())));
    }
}
