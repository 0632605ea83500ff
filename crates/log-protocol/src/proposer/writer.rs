//! The operations of a proposer whose goal is `Write`.

use super::{Phase, Proposer, StopReason, WriterStart};
use crate::{ClockError, Command, LogPosition, Now, poll::Poll, replicator::Replicator};
use std::time::Duration;
use types::{DiskId, Frame, Payload, Timestamp};

const UNCOMMITTED_BYTES_MAX: u64 = 64 << 20;
/// The renewal of a lease that lasts at least this much longer can wait.
const BACKGROUND_RENEWAL_REMAINDER_MIN: Duration = Duration::from_millis(60);

/// Whether a driver may delay a request by a few milliseconds, to send it together with others.
/// Safety never depends on it, because the network can delay any request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    Immediate,
    /// A client waits for a quorum. See [`Proposer::has_quorum_without`].
    Quorum,
    /// No client waits for it.
    Background,
}

impl Proposer {
    /// Returns the writer's term and starting point, once its recovered tail is committed.
    pub fn get_writer_start(&self) -> Option<WriterStart> {
        self.writer_start
    }

    /// Returns the commit position of a running writer.
    pub fn get_commit(&self) -> Option<LogPosition> {
        self.get_running_writer().map(|writer| writer.commit)
    }

    /// Returns the end of a running writer's log.
    pub fn get_end(&self) -> Option<LogPosition> {
        self.get_running_writer().map(|writer| writer.end)
    }

    /// `command` must be that of an output which was just taken.
    pub fn get_urgency(&self, command: &Command, monotonic_time: Duration) -> Urgency {
        // Until the first lease, a compute's start waits for every member to learn the commit position.
        let Some(expiry) = self.get_lease_expiry().filter(|expiry| !expiry.is_zero()) else {
            return Urgency::Immediate;
        };
        let is_awaited = self.is_verification_awaited();
        match command {
            Command::Append { frames, .. } if frames.is_empty() => Urgency::Background,
            Command::RenewLease { .. }
                if !is_awaited && expiry >= monotonic_time + BACKGROUND_RENEWAL_REMAINDER_MIN =>
            {
                Urgency::Background
            }
            Command::Append { .. } | Command::RenewLease { .. } => Urgency::Quorum,
            _ => Urgency::Immediate,
        }
    }

    pub fn is_verification_awaited(&self) -> bool {
        self.get_running_writer()
            .is_some_and(Replicator::is_verification_awaited)
    }

    /// Returns whether `disk` is a member, and a quorum of the others has been sent the whole log.
    pub fn has_quorum_without(&self, disk: DiskId) -> bool {
        self.get_running_writer().is_some_and(|writer| {
            writer.check_peer(disk, |_| true)
                && self.outbox.has_trusted_quorum(|other| {
                    other != disk
                        && writer.check_peer(other, |peer| peer.is_streaming_at(writer.end.lsn))
                })
        })
    }

    /// Returns the monotonic time until which a running writer may serve reads.
    pub fn get_lease_expiry(&self) -> Option<Duration> {
        self.get_running_writer().map(Replicator::get_lease_expiry)
    }

    /// Returns a monotonic time at which no later writer had been elected.
    pub fn get_verified_time(&self) -> Option<Duration> {
        self.get_running_writer().map(Replicator::get_verified_time)
    }

    pub fn get_clock_error(&self) -> ClockError {
        self.get_running_writer()
            .map(Replicator::get_clock_error)
            .unwrap_or_default()
    }

    /// Returns false while the caller should hold back frames, which bounds memory.
    pub fn has_space(&self) -> bool {
        self.get_running_writer().is_none_or(|writer| {
            writer.end.lsn.bytes_since(writer.commit.lsn) < UNCOMMITTED_BYTES_MAX
        })
    }

    /// Returns whether an election, a commit, a lease or an inquiry is outstanding.
    pub fn is_waiting(&self) -> bool {
        match self.get_running_writer() {
            Some(writer) => {
                writer.commit.lsn < writer.end.lsn
                    || writer.is_lease_requested()
                    || self.inquiries.iter_unanswered().next().is_some()
            }
            None => !self.is_finished(),
        }
    }

    /// Appends one frame and returns its end, or `None` if the writer is not running.
    pub fn append_frame(
        &mut self,
        payload: Payload,
        max_commit_time: Timestamp,
    ) -> Option<LogPosition> {
        assert!(payload.get_wal_length() > 0, "payload must not be empty");
        let (Some(_), Phase::Replicating(writer)) = (self.writer_start, &mut self.phase) else {
            return None;
        };
        let frame = Frame {
            term: writer.term,
            start_lsn: writer.end.lsn,
            max_commit_time: max_commit_time.max(writer.end.max_commit_time),
            payload,
        };
        writer.append_frame(frame, &mut self.outbox);
        Some(writer.end)
    }

    /// Extends the lease of a running writer, retrying until that succeeds.
    pub fn request_lease(&mut self, now: Now) {
        if let (Some(_), Phase::Replicating(writer)) = (self.writer_start, &mut self.phase)
            && !writer.is_lease_requested()
        {
            writer.request_lease(now, &mut self.outbox);
        }
    }

    /// Makes `get_verified_time` exceed `time`, which must not be in the future, retrying until that
    /// succeeds. Also extends the lease.
    pub fn verify_term(&mut self, time: Duration, now: Now) {
        if let (Some(_), Phase::Replicating(writer)) = (self.writer_start, &mut self.phase) {
            writer.verify_term(time.min(now.monotonic), now, &mut self.outbox);
        }
    }

    /// Announces the commit position and releases the lease, which the caller must no longer use.
    /// The stop reason becomes `Closed` when a quorum has confirmed that.
    pub fn close(&mut self) {
        if let Phase::Replicating(writer) = &mut self.phase {
            writer.send_commit(&mut self.outbox);
        }
        // A release also ends earlier terms' leases, so only an established term may send one.
        let phase = match self.writer_start {
            Some(WriterStart { term, .. }) => Phase::Releasing(Poll::start(
                Command::ReleaseLease { term },
                &mut self.outbox,
            )),
            None => Phase::Stopped(StopReason::Closed),
        };
        self.enter_phase(phase);
    }

    pub(super) fn check_writer(&mut self, now: Now) {
        let Phase::Replicating(writer) = &mut self.phase else {
            return;
        };
        if writer.is_clock_skewed(&self.outbox.spec.configuration) {
            self.enter_phase(Phase::Stopped(StopReason::ClockSkew));
        } else if writer.is_established && self.writer_start.is_none() {
            self.writer_start = Some(WriterStart {
                term: writer.term,
                end: writer.end,
            });
            writer.request_lease(now, &mut self.outbox);
            self.timer = None;
        }
    }

    pub(super) fn get_running_writer(&self) -> Option<&Replicator> {
        self.writer_start.and(self.get_replicator())
    }
}
