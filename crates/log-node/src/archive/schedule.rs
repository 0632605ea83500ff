//! Decides when this member uploads which range of one log.
//!
//! Invariant: the archived position advances only over a contiguous sequence of confirmed uploads.

use super::{
    peers::{exchange_with_peers, get_uploader_rank},
    upload::{Priority, Upload, UploadMemory, Uploaded},
};
use crate::{
    shared::Shared,
    waiters::{Progress, Threshold},
};
use std::{sync::Arc, time::Duration};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};
use types::{BranchKey, Lsn};

/// How long the archived position may stand still, per rank, before a member takes over.
const TAKEOVER_DELAY: Duration = Duration::from_secs(1);
const BACKGROUND_UPLOADS_MAX: usize = 8;
/// One request transfers about 100 MB/s, so requested WAL goes in several smaller objects.
const REQUESTED_OBJECT_WAL_BYTES: u64 = 4 << 20;
/// A request behind a larger backlog, or behind this many uploads, waits for background uploads.
const REQUESTED_WAL_BYTES_MAX: u64 = 64 << 20;
const REQUESTED_UPLOADS_MAX: usize = 64;

pub struct LogArchiver {
    shared: Arc<Shared>,
    memory: Arc<UploadMemory>,
    key: BranchKey,
    uploads: JoinSet<Option<Uploaded>>,
    /// Confirmed ranges that do not adjoin the archived position yet.
    confirmed: Vec<Uploaded>,
    archived_lsn: Lsn,
    /// Everything below is archived or covered by an upload.
    scheduled_lsn: Lsn,
    /// Everything below is archived or covered by a requested upload.
    expedited_lsn: Lsn,
    /// When the WAL above `scheduled_lsn` is due, however little it is.
    deadline: Instant,
    rank: usize,
    is_uploader: bool,
    /// Whether an upload of this member has advanced the archived position since it took over.
    has_advanced: bool,
    /// When this member takes over, unless the archived position advances first.
    takeover_time: Option<Instant>,
}

impl LogArchiver {
    pub fn new(shared: Arc<Shared>, memory: Arc<UploadMemory>, key: BranchKey) -> Self {
        Self {
            deadline: Instant::now() + shared.settings.archive_interval,
            shared,
            memory,
            key,
            uploads: JoinSet::new(),
            confirmed: Vec::new(),
            archived_lsn: Lsn::ZERO,
            scheduled_lsn: Lsn::ZERO,
            expedited_lsn: Lsn::ZERO,
            rank: 0,
            is_uploader: false,
            has_advanced: false,
            takeover_time: None,
        }
    }

    /// Returns when nothing is left that this member knows to be committed.
    pub async fn schedule_uploads(mut self) {
        // The exchange that precedes a takeover, which must not delay requested uploads.
        let mut inquiry = JoinSet::new();
        while let Some(progress) = self.refresh_progress() {
            // One reading per round: a deadline that passed between two would get neither an upload
            // nor a timer.
            let now = Instant::now();
            self.start_requested_uploads(&progress);
            if self.is_uploader || progress.requested > self.scheduled_lsn {
                self.start_background_uploads(&progress, now);
            }
            let is_due = self.is_due(&progress, now);
            if is_due && !self.is_uploader && inquiry.is_empty() {
                let delay = TAKEOVER_DELAY * self.rank as u32;
                self.takeover_time.get_or_insert(now + delay);
            }
            let threshold = Threshold {
                archived: progress.archived + 1,
                requested: progress.requested + 1,
                commit: if is_due {
                    Lsn::MAX
                } else {
                    self.scheduled_lsn + self.shared.settings.memory.get_object_wal_bytes()
                },
            };
            let timer = self.takeover_time.or((!is_due).then_some(self.deadline));
            tokio::select! {
                Some(result) = self.uploads.join_next() => {
                    self.confirm_upload(result.expect("an upload must not panic"));
                }
                () = self.shared.wait_for_change(self.key, threshold) => {}
                () = sleep_until(timer.unwrap_or(self.deadline)), if timer.is_some() => {
                    if self.takeover_time.take().is_some() {
                        let exchange = exchange_with_peers(self.shared.clone(), self.key, false);
                        inquiry.spawn(async move { (exchange.await, progress.archived).1 });
                    }
                }
                Some(Ok(archived_lsn)) = inquiry.join_next() => {
                    let current = self.shared.store.lock().get_progress(self.key);
                    self.is_uploader = self.rank == 0 || current.archived == archived_lsn;
                }
            }
        }
    }

    /// Returns `None` once it has unregistered this archiver.
    fn refresh_progress(&mut self) -> Option<Progress> {
        let mut store = self.shared.store.lock();
        let log = store
            .active
            .get_mut(&self.key)
            .expect("a log with an archiver must be active");
        let progress = log.get_progress();
        // Only a new writer can decide an uncommitted tail, and its commit starts a new archiver.
        let is_abandoned = self.is_uploader && Instant::now() >= self.deadline;
        if progress.archived == progress.end
            || (progress.archived == progress.commit && is_abandoned)
        {
            log.has_archiver = false;
            return None;
        }
        self.rank = get_uploader_rank(log.acceptor.get_state(), self.shared.disk);
        if log
            .reported_uploader_rank
            .take()
            .is_some_and(|rank| rank < self.rank)
        {
            (self.is_uploader, self.has_advanced) = (false, false);
        }
        drop(store);
        if progress.archived != self.archived_lsn {
            self.archived_lsn = progress.archived;
            self.takeover_time = None;
            self.confirm_upload(None);
        }
        if progress.archived > self.scheduled_lsn {
            self.deadline = Instant::now() + self.shared.settings.archive_interval;
        }
        // Without uploads nothing is covered, even if the log was discarded and started again.
        if self.uploads.is_empty() {
            (self.scheduled_lsn, self.expedited_lsn) = (Lsn::ZERO, Lsn::ZERO);
        }
        self.scheduled_lsn = self.scheduled_lsn.max(self.archived_lsn);
        self.expedited_lsn = self.expedited_lsn.max(self.archived_lsn);
        Some(progress)
    }

    fn is_due(&self, progress: &Progress, now: Instant) -> bool {
        progress.commit.bytes_since(self.scheduled_lsn)
            >= self.shared.settings.memory.get_object_wal_bytes()
            || progress.requested > self.scheduled_lsn
            || now >= self.deadline
    }

    /// Overlaps the background uploads that are in progress, which are large and so finish later.
    fn start_requested_uploads(&mut self, progress: &Progress) {
        let length = progress.commit.bytes_since(self.expedited_lsn);
        if progress.requested <= self.expedited_lsn
            || length > REQUESTED_WAL_BYTES_MAX
            || self.uploads.len() >= REQUESTED_UPLOADS_MAX
        {
            return;
        }
        let object_length = length.div_ceil(length.div_ceil(REQUESTED_OBJECT_WAL_BYTES).max(1));
        while let Some(end_lsn) = self.start_upload(
            self.expedited_lsn,
            object_length,
            progress,
            Priority::Requested,
        ) {
            self.expedited_lsn = end_lsn;
        }
    }

    fn start_background_uploads(&mut self, progress: &Progress, now: Instant) {
        // The first member may only be slow, and duplicates would then take its bandwidth.
        let upload_count_max = if self.rank == 0 || self.has_advanced {
            BACKGROUND_UPLOADS_MAX
        } else {
            1
        };
        while self.is_due(progress, now) && self.uploads.len() < upload_count_max {
            let (start_lsn, length) = (
                self.scheduled_lsn,
                self.shared.settings.memory.get_object_wal_bytes(),
            );
            if self
                .start_upload(start_lsn, length, progress, Priority::Background)
                .is_none()
            {
                self.deadline = Instant::now() + self.shared.settings.archive_interval;
                return;
            }
        }
    }

    /// Starts an upload of about `length` committed bytes, and returns where it ends.
    fn start_upload(
        &mut self,
        start_lsn: Lsn,
        length: u64,
        progress: &Progress,
        priority: Priority,
    ) -> Option<Lsn> {
        // A remainder of less than an eighth is not worth an object of its own.
        let end_lsn = match progress.commit.bytes_since(start_lsn) {
            0 => return None,
            remaining if remaining <= length + length / 8 => progress.commit,
            _ => {
                let store = self.shared.store.lock();
                let boundary = store
                    .active
                    .get(&self.key)?
                    .index
                    .find_boundary(start_lsn, length)?;
                boundary.min(progress.commit)
            }
        };
        let upload = Upload {
            shared: self.shared.clone(),
            memory: self.memory.clone(),
            key: self.key,
            range: start_lsn..end_lsn,
            priority,
        };
        self.uploads.spawn(upload.upload_frames());
        self.scheduled_lsn = self.scheduled_lsn.max(end_lsn);
        if end_lsn == progress.commit {
            self.deadline = Instant::now() + self.shared.settings.archive_interval;
        }
        Some(end_lsn)
    }

    /// Advances the archived position over the confirmed ranges that adjoin it.
    fn confirm_upload(&mut self, uploaded: Option<Uploaded>) {
        self.confirmed.extend(uploaded);
        self.confirmed.sort_by_key(|range| range.start_lsn);
        let mut archived = None;
        for range in &self.confirmed {
            if range.start_lsn <= self.archived_lsn && self.archived_lsn < range.end.lsn {
                (self.archived_lsn, archived) = (range.end.lsn, Some(range.end));
            }
        }
        self.confirmed
            .retain(|range| range.end.lsn > self.archived_lsn);
        if let Some(archived) = archived {
            self.has_advanced = true;
            self.takeover_time = None;
            self.shared
                .update_store(|store| store.advance_archived(self.key, archived));
            tokio::spawn(exchange_with_peers(self.shared.clone(), self.key, true));
        }
    }
}
