//! Decides when a member uploads which range of one log, and how far that advances the archived position.
//!
//! The members are ranked. The first uploads, and another takes over when the archived position stands
//! still. Two uploaders at once only cost duplicates.
//!
//! Invariants: only committed frames are uploaded, and the archived position advances only over a
//! contiguous sequence of confirmed uploads.

use crate::{AcceptorState, LogPosition, Progress, Threshold};
use std::{ops::Range, time::Duration};
use types::{DiskId, Frame, Lsn};

/// How long the archived position may stand still, per rank, before a member takes over.
const TAKEOVER_DELAY: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const BACKGROUND_UPLOADS_MAX: usize = 8;
/// A request behind a larger backlog, or behind this many uploads, waits for background uploads.
const REQUESTED_WAL_BYTES_MAX: u64 = 64 << 20;
const REQUESTED_UPLOADS_MAX: usize = 64;

#[derive(Clone, Copy, Debug)]
pub struct ArchiveSettings {
    /// How long committed log waits for an upload when it does not fill an object.
    pub interval: Duration,
    pub object_wal_bytes: u64,
    /// Replaces `object_wal_bytes` for [`Priority::Requested`].
    pub requested_object_wal_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Priority {
    Background,
    /// A restore or a new branch waits for the upload.
    Requested,
}

/// One attempt to store a range as an object. Its outcome goes to [`ArchiveSchedule::record_outcome`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Upload {
    /// Committed, with frame boundaries at both ends.
    pub range: Range<Lsn>,
    pub priority: Priority,
    /// How long to wait before the attempt.
    pub delay: Duration,
}

impl Upload {
    /// Returns the range to read, or `None` if the upload is obsolete.
    pub fn get_unarchived_range(&self, progress: &Progress) -> Option<Range<Lsn>> {
        let range = progress.archived.max(self.range.start)..self.range.end;
        // The commit position moves back only when the log is discarded.
        (!range.is_empty() && range.end <= progress.commit).then_some(range)
    }
}

/// The bounds of one object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ObjectRange {
    start_lsn: Lsn,
    end: LogPosition,
}

impl ObjectRange {
    /// Returns `None` unless `frames` are contiguous and hold exactly `range`.
    pub fn from_frames(range: &Range<Lsn>, frames: &[Frame]) -> Option<Self> {
        let end = LogPosition::from_frame_end(frames.last()?);
        let is_contiguous = frames.is_sorted_by(|left, right| {
            left.get_end_lsn() == right.start_lsn && left.term <= right.term
        });
        let start_lsn = frames[0].start_lsn;
        (is_contiguous && (start_lsn..end.lsn) == *range).then_some(Self { start_lsn, end })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum UploadOutcome {
    /// The object store has acknowledged the object.
    Confirmed(ObjectRange),
    /// An error or a timeout. The object may exist, or appear later.
    Unconfirmed,
    /// Other uploads have archived the range, or the log was discarded.
    Obsolete,
}

/// What the node knows about the log at one instant.
pub struct ArchiveInput<F> {
    pub progress: Progress,
    /// The result of [`get_uploader_rank`].
    pub rank: usize,
    /// The rank of a member that has reported an upload since the last step.
    pub reported_rank: Option<usize>,
    /// Given a start and a length, returns a frame boundary above that start and about that far from it.
    pub find_boundary: F,
    /// Monotonic.
    pub now: Duration,
}

#[derive(Clone, Debug)]
#[must_use]
pub enum ArchiveStep {
    /// Give the position to the acceptor, send it to the other members, and take the next step.
    Advance(LogPosition),
    /// Start the work, and take the next step after an outcome, at `threshold` or at `deadline`.
    Wait {
        uploads: Vec<Upload>,
        /// Exchange the archived position with the other members, then call [`ArchiveSchedule::record_peer_query`].
        queries_peers: bool,
        threshold: Threshold,
        deadline: Option<Duration>,
    },
    /// Nothing is left that this member knows to be committed. Cancel the uploads and drop the schedule.
    Finish,
}

/// Returns the position of `disk` in the order in which members become the uploader. The order
/// differs between branches, which spreads the uploads over the nodes.
pub fn get_uploader_rank(state: &AcceptorState, disk: DiskId) -> usize {
    let members = || state.spec.configuration.iter_members();
    let count = members().count();
    let index = members().position(|member| member.disk == disk);
    index.map_or(count, |index| {
        (index + state.spec.key.branch.0 as usize % count) % count
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    /// Uploads only on request.
    Follower,
    /// Asks its peers at this time, unless the archived position advances first.
    Waiting(Duration),
    /// Becomes the uploader unless a peer knows a higher archived position than this.
    Querying(Lsn),
    /// Becomes the uploader at the next step, on the same condition.
    Queried(Lsn),
    Uploader,
}

/// Exists on each member while it has unarchived frames of a log.
#[derive(Clone, Debug)]
pub struct ArchiveSchedule {
    settings: ArchiveSettings,
    role: Role,
    /// Whether an upload of this member has advanced the archived position since it took over.
    has_advanced: bool,
    /// Counts `new_uploads` too.
    upload_count: usize,
    /// Those that the next step hands out.
    new_uploads: Vec<Upload>,
    /// Confirmed objects that do not adjoin the archived position yet.
    confirmed: Vec<ObjectRange>,
    /// As of the last step.
    archived_lsn: Lsn,
    /// Everything below is archived or covered by an upload.
    scheduled_lsn: Lsn,
    /// Everything below is archived or covered by a requested upload.
    expedited_lsn: Lsn,
    /// When the WAL above `scheduled_lsn` is due, however little it is.
    due_time: Duration,
}

impl ArchiveSchedule {
    pub fn new(settings: ArchiveSettings, now: Duration) -> Self {
        Self {
            settings,
            role: Role::Follower,
            has_advanced: false,
            upload_count: 0,
            new_uploads: Vec::new(),
            confirmed: Vec::new(),
            archived_lsn: Lsn::ZERO,
            scheduled_lsn: Lsn::ZERO,
            expedited_lsn: Lsn::ZERO,
            due_time: now + settings.interval,
        }
    }

    pub fn record_outcome(&mut self, upload: Upload, outcome: UploadOutcome) {
        assert!(self.upload_count > 0, "{upload:?} must be in progress");
        match outcome {
            UploadOutcome::Confirmed(object) => {
                assert!(
                    upload.range.contains(&object.start_lsn) && object.end.lsn == upload.range.end,
                    "{object:?} must be the rest of {upload:?}"
                );
                self.upload_count -= 1;
                self.confirmed.push(object);
            }
            UploadOutcome::Unconfirmed => self.new_uploads.push(Upload {
                delay: RETRY_DELAY,
                ..upload
            }),
            UploadOutcome::Obsolete => self.upload_count -= 1,
        }
    }

    pub fn record_peer_query(&mut self) {
        if let Role::Querying(archived_lsn) = self.role {
            self.role = Role::Queried(archived_lsn);
        }
    }

    pub fn take_step(
        &mut self,
        input: &ArchiveInput<impl Fn(Lsn, u64) -> Option<Lsn>>,
    ) -> ArchiveStep {
        let (progress, now) = (&input.progress, input.now);
        progress.assert_order();
        self.update_role(input);
        if let Some(archived) = self.take_confirmed_end(progress.archived) {
            self.has_advanced = true;
            return ArchiveStep::Advance(archived);
        }
        // Only a new writer can decide an uncommitted tail, and its commit starts a new schedule.
        let is_abandoned = self.role == Role::Uploader && now >= self.due_time;
        if progress.archived == progress.end
            || (progress.archived == progress.commit && is_abandoned)
        {
            return ArchiveStep::Finish;
        }
        self.follow_archived(progress.archived, now);
        self.add_requested_uploads(input);
        if self.role == Role::Uploader || progress.requested > self.scheduled_lsn {
            self.add_background_uploads(input);
        }
        let is_due = self.is_due(progress, now);
        if is_due && self.role == Role::Follower {
            self.role = Role::Waiting(now + TAKEOVER_DELAY * input.rank as u32);
        }
        let queries_peers = matches!(self.role, Role::Waiting(time) if time <= now);
        if queries_peers {
            self.role = Role::Querying(progress.archived);
        }
        let object_end_lsn = self.scheduled_lsn + self.settings.object_wal_bytes;
        ArchiveStep::Wait {
            uploads: std::mem::take(&mut self.new_uploads),
            queries_peers,
            threshold: Threshold {
                archived: progress.archived + 1,
                requested: progress.requested + 1,
                commit: if is_due { Lsn::MAX } else { object_end_lsn },
            },
            deadline: match self.role {
                Role::Waiting(time) => Some(time),
                _ => (!is_due).then_some(self.due_time),
            },
        }
    }

    fn update_role<F>(&mut self, input: &ArchiveInput<F>) {
        let archived_lsn = input.progress.archived;
        self.role = match self.role {
            Role::Queried(lsn) if input.rank == 0 || lsn == archived_lsn => Role::Uploader,
            Role::Queried(_) => Role::Follower,
            Role::Waiting(_) if archived_lsn != self.archived_lsn => Role::Follower,
            role => role,
        };
        if input.reported_rank.is_some_and(|rank| rank < input.rank) {
            self.has_advanced = false;
            if self.role == Role::Uploader {
                self.role = Role::Follower;
            }
        }
    }

    /// Returns the end of the confirmed objects that adjoin `archived_lsn` without a gap, and forgets them.
    fn take_confirmed_end(&mut self, mut archived_lsn: Lsn) -> Option<LogPosition> {
        self.confirmed.sort_by_key(|object| object.start_lsn);
        let mut end = None;
        for object in &self.confirmed {
            if object.start_lsn <= archived_lsn && archived_lsn < object.end.lsn {
                (archived_lsn, end) = (object.end.lsn, Some(object.end));
            }
        }
        self.confirmed
            .retain(|object| object.end.lsn > archived_lsn);
        end
    }

    fn follow_archived(&mut self, archived_lsn: Lsn, now: Duration) {
        self.archived_lsn = archived_lsn;
        if archived_lsn > self.scheduled_lsn {
            self.due_time = now + self.settings.interval;
        }
        // Without uploads nothing is covered, even if the log was discarded and started again.
        if self.upload_count == 0 {
            (self.scheduled_lsn, self.expedited_lsn) = (Lsn::ZERO, Lsn::ZERO);
        }
        self.scheduled_lsn = self.scheduled_lsn.max(archived_lsn);
        self.expedited_lsn = self.expedited_lsn.max(archived_lsn);
    }

    fn is_due(&self, progress: &Progress, now: Duration) -> bool {
        progress.commit.bytes_since(self.scheduled_lsn) >= self.settings.object_wal_bytes
            || progress.requested > self.scheduled_lsn
            || now >= self.due_time
    }

    /// Overlaps the background uploads that are in progress, which are large and so finish later.
    fn add_requested_uploads(&mut self, input: &ArchiveInput<impl Fn(Lsn, u64) -> Option<Lsn>>) {
        let length = input.progress.commit.bytes_since(self.expedited_lsn);
        if input.progress.requested <= self.expedited_lsn
            || length > REQUESTED_WAL_BYTES_MAX
            || self.upload_count >= REQUESTED_UPLOADS_MAX
        {
            return;
        }
        let object_count = length.div_ceil(self.settings.requested_object_wal_bytes);
        let object_length = length.div_ceil(object_count);
        while let Some(end_lsn) = self.add_upload(
            input,
            self.expedited_lsn,
            object_length,
            Priority::Requested,
        ) {
            self.expedited_lsn = end_lsn;
        }
    }

    fn add_background_uploads(&mut self, input: &ArchiveInput<impl Fn(Lsn, u64) -> Option<Lsn>>) {
        // The first member may only be slow, and duplicates would then take its bandwidth.
        let upload_count_max = if input.rank == 0 || self.has_advanced {
            BACKGROUND_UPLOADS_MAX
        } else {
            1
        };
        while self.is_due(&input.progress, input.now) && self.upload_count < upload_count_max {
            let (start_lsn, length) = (self.scheduled_lsn, self.settings.object_wal_bytes);
            if self
                .add_upload(input, start_lsn, length, Priority::Background)
                .is_none()
            {
                self.due_time = input.now + self.settings.interval;
                return;
            }
        }
    }

    /// Adds an upload of about `length` committed bytes, and returns where it ends.
    fn add_upload(
        &mut self,
        input: &ArchiveInput<impl Fn(Lsn, u64) -> Option<Lsn>>,
        start_lsn: Lsn,
        length: u64,
        priority: Priority,
    ) -> Option<Lsn> {
        let commit_lsn = input.progress.commit;
        // A remainder of less than an eighth is not worth an object of its own.
        let end_lsn = match commit_lsn.bytes_since(start_lsn) {
            0 => return None,
            remaining if remaining <= length + length / 8 => commit_lsn,
            _ => (input.find_boundary)(start_lsn, length)?.min(commit_lsn),
        };
        assert!(
            input.progress.archived <= start_lsn && start_lsn < end_lsn,
            "the upload of {start_lsn}..{end_lsn} must be within {:?}",
            input.progress
        );
        self.new_uploads.push(Upload {
            range: start_lsn..end_lsn,
            priority,
            delay: Duration::ZERO,
        });
        self.upload_count += 1;
        self.scheduled_lsn = self.scheduled_lsn.max(end_lsn);
        if end_lsn == commit_lsn {
            self.due_time = input.now + self.settings.interval;
        }
        Some(end_lsn)
    }
}
