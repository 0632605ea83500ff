//! Decides what may be trimmed, and in which order a journal's start passes its oldest segment.
//!
//! Invariant: the start passes an entry only when a later durable entry replaces it, or a durable
//! state says that its frames are archived or discarded. States and, when that is due, unarchived
//! frames are copied to the end of the journal, so no log can hold the start back.

use std::ops::Range;
use types::{BranchKey, Lsn};

/// Bounds how long the logs are locked, and what is added to one group commit.
const LOGS_PER_STEP_MAX: usize = 128;

/// Consecutive frames of one log that are stored together.
pub trait StoredExtent: Copy {
    fn get_lsns(&self) -> Range<Lsn>;
    /// Positions grow toward the end of the journal.
    fn get_position(&self) -> u64;
}

/// The logs of one node in memory, which is ahead of the disk.
pub trait StoredLogs {
    type Extent: StoredExtent;

    /// Is lower than the log's archived position while frames are held for the backup.
    fn get_archived_lsn(&self, key: BranchKey) -> Lsn;
    /// Returns the position of the log's last state record.
    fn get_state_position(&self, key: BranchKey) -> Option<u64>;
    /// Iterates over the log's extents that end above `lsn`, in the order of their LSNs.
    fn iter_extents(&self, key: BranchKey, lsn: Lsn) -> impl Iterator<Item = Self::Extent>;
    /// Forgets the extents that end at or below `lsn`.
    fn trim_extents(&mut self, key: BranchKey, lsn: Lsn);
    /// Appends the log's current state to the journal.
    fn copy_state(&mut self, key: BranchKey);
}

pub type LogExtent<Logs> = (BranchKey, <Logs as StoredLogs>::Extent);

#[expect(async_fn_in_trait, reason = "the simulation's futures are not `Send`")]
pub trait Journal {
    type Logs: StoredLogs;
    type Error;

    fn update_logs<T>(&self, update: impl FnOnce(&mut Self::Logs) -> T) -> T;
    /// Returns false while unarchived frames should rather wait for the archive.
    fn is_relocation_due(&self) -> bool;
    /// Appends copies of any number of `extents`.
    async fn relocate_extents(
        &self,
        extents: Vec<LogExtent<Self::Logs>>,
    ) -> Result<(), Self::Error>;
    /// Returns after a short time.
    async fn wait_for_archive(&self);
    /// Returns once every entry appended so far is durable.
    async fn flush_entries(&self) -> Result<(), Self::Error>;
    /// Returns once recovery reads nothing below `position`.
    async fn store_start(&self, position: u64) -> Result<(), Self::Error>;
}

/// The oldest entries of a journal.
pub struct ReclaimedSegment {
    /// The logs with a state or frames in it, each with the highest LSN of those frames.
    pub end_lsns: Vec<(BranchKey, Lsn)>,
    pub end_position: u64,
}

impl ReclaimedSegment {
    /// Moves the start of `journal` to `end_position`.
    pub async fn reclaim_entries<J: Journal>(&self, journal: &J) -> Result<(), J::Error> {
        self.evacuate_frames(journal).await?;
        let mut steps = self.end_lsns.chunks(LOGS_PER_STEP_MAX).peekable();
        loop {
            let step = steps.next().unwrap_or_default();
            journal.update_logs(|logs| step.iter().for_each(|log| self.release_log(logs, *log)));
            // Also covers the relocated frames, and the archived positions on which the trims rest.
            journal.flush_entries().await?;
            if steps.peek().is_none() {
                return journal.store_start(self.end_position).await;
            }
        }
    }

    /// Returns once the segment holds no unarchived frame.
    async fn evacuate_frames<J: Journal>(&self, journal: &J) -> Result<(), J::Error> {
        let mut pending = self.end_lsns.clone();
        pending.retain(|&(_, end_lsn)| end_lsn > Lsn::ZERO);
        loop {
            let is_relocation_due = journal.is_relocation_due();
            let extents_per_log_max = if is_relocation_due { usize::MAX } else { 1 };
            let mut extents = Vec::new();
            for step in std::mem::take(&mut pending).chunks(LOGS_PER_STEP_MAX) {
                journal.update_logs(|logs| {
                    for &(key, end_lsn) in step {
                        let (count, lsns) = (extents.len(), logs.get_archived_lsn(key)..end_lsn);
                        let unarchived = self.iter_extents(logs, key, lsns);
                        extents.extend(unarchived.take(extents_per_log_max).map(|it| (key, it)));
                        pending.extend((extents.len() > count).then_some((key, end_lsn)));
                    }
                });
            }
            match (extents.is_empty(), is_relocation_due) {
                (true, _) => return Ok(()),
                (false, true) => journal.relocate_extents(extents).await?,
                (false, false) => journal.wait_for_archive().await,
            }
        }
    }

    /// Trims the frames that the log has in the segment, and copies its state from there.
    fn release_log(&self, logs: &mut impl StoredLogs, (key, end_lsn): (BranchKey, Lsn)) {
        let last = self.iter_extents(logs, key, Lsn::ZERO..end_lsn).last();
        if let Some(trim_lsn) = last.map(|extent| extent.get_lsns().end) {
            let archived_lsn = logs.get_archived_lsn(key);
            assert!(
                trim_lsn <= archived_lsn,
                "log {key} must not be trimmed at {trim_lsn}, above archived {archived_lsn}"
            );
            logs.trim_extents(key, trim_lsn);
        }
        let state_position = logs.get_state_position(key);
        if state_position.is_some_and(|position| position < self.end_position) {
            logs.copy_state(key);
        }
    }

    /// Iterates over the log's extents that overlap `lsns` and are stored in the segment.
    fn iter_extents<Logs: StoredLogs>(
        &self,
        logs: &Logs,
        key: BranchKey,
        lsns: Range<Lsn>,
    ) -> impl Iterator<Item = Logs::Extent> {
        logs.iter_extents(key, lsns.start)
            .take_while(move |extent| extent.get_lsns().start < lsns.end)
            .filter(|extent| extent.get_position() < self.end_position)
    }
}
