//! Replication of one term's log: the commit position, the lease, and each member's progress.
//!
//! The term's elected writer runs one. So can anyone who has the term's term map: what such a
//! relay sends is indistinguishable from delayed copies of the writer's own messages.

mod lease;
mod transfer;

use crate::{
    Answer, ClockError, Command, LogPosition, Now, Rejection, Status, TermMap, output::Outbox,
};
use std::{collections::VecDeque, time::Duration};
use types::{DiskId, Frame, Lsn, Term};

/// The delay before a refused or failed step is tried again.
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a new commit position waits at least for an append to carry it. The wait ends at a
/// multiple of this, so that the quiet logs of one process share a wake-up and a packet.
const COMMIT_NOTIFICATION_DELAY: Duration = Duration::from_millis(20);
/// Applies after a commit of `BULK_COMMIT_BYTES_MIN`, whose compute may wait for ingest to evict pages.
const BULK_NOTIFICATION_DELAY: Duration = Duration::from_millis(2);
const BULK_COMMIT_BYTES_MIN: u64 = 32 << 10;

fn get_notification_time(now: Duration, committed_bytes: u64) -> Duration {
    if committed_bytes >= BULK_COMMIT_BYTES_MIN {
        return now + BULK_NOTIFICATION_DELAY;
    }
    let earliest = (now + COMMIT_NOTIFICATION_DELAY).as_nanos();
    Duration::from_nanos(earliest.next_multiple_of(COMMIT_NOTIFICATION_DELAY.as_nanos()) as u64)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum PeerPhase {
    /// Waits for the reply to `Synchronize`, or for a connection.
    Synchronizing,
    Streaming,
    /// Synchronizes again at `Peer::timer`.
    BackingOff,
}

/// What is known about one member under the current term and configuration.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Peer {
    pub disk: DiskId,
    phase: PeerPhase,
    /// The durable end of its log, which is a prefix of this one.
    acknowledged: Option<LogPosition>,
    /// Whether its last log term is this term, without which it does not count toward a commit.
    has_recovered_tail: bool,
    has_no_prior_term_lease: bool,
    pub has_no_prior_configuration_lease: bool,
    pub commit_lsn: Lsn,
    next_lsn: Lsn,
    sent_commit_lsn: Lsn,
    /// Set by a refusal. Until its log grows again, it gets one batch at a time.
    is_probing: bool,
    is_reading: bool,
    failed_source: Option<DiskId>,
    /// While streaming, when to ask for its status again.
    timer: Option<Duration>,
    lease_expiry: Duration,
    /// The time of the latest lease request that it has granted.
    verified_at: Duration,
    is_clock_skewed: bool,
    clock_error: ClockError,
}

impl Peer {
    fn new(disk: DiskId) -> Self {
        Self {
            disk,
            phase: PeerPhase::Synchronizing,
            acknowledged: None,
            has_recovered_tail: false,
            has_no_prior_term_lease: false,
            has_no_prior_configuration_lease: false,
            commit_lsn: Lsn::ZERO,
            next_lsn: Lsn::ZERO,
            sent_commit_lsn: Lsn::ZERO,
            is_probing: false,
            is_reading: false,
            failed_source: None,
            timer: None,
            lease_expiry: Duration::ZERO,
            verified_at: Duration::ZERO,
            is_clock_skewed: false,
            clock_error: ClockError::default(),
        }
    }

    pub fn has_acknowledged(&self, lsn: Lsn) -> bool {
        self.has_recovered_tail && self.get_acknowledged_lsn() >= lsn
    }

    /// Returns whether it has been sent the log up to `lsn`, and is expected to accept it.
    pub fn is_streaming_at(&self, lsn: Lsn) -> bool {
        self.phase == PeerPhase::Streaming
            && self.next_lsn >= lsn
            && self.has_recovered_tail
            && !self.is_probing
            && !self.is_clock_skewed
    }

    fn get_acknowledged_lsn(&self) -> Lsn {
        self.acknowledged.map_or(Lsn::ZERO, |end| end.lsn)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Replicator {
    pub term: Term,
    term_map: TermMap,
    pub end: LogPosition,
    pub commit: LogPosition,
    /// Whether a quorum has held the recovered tail under this term, with no earlier lease left.
    pub is_established: bool,
    /// The last frames of the log, including all uncommitted ones that this writer created.
    buffer: VecDeque<Frame>,
    pub peers: Vec<Peer>,
    commit_timer: Option<Duration>,
    lease: lease::HeldLease,
}

impl Replicator {
    /// Starts to replicate the log of `best`, under the last term of `term_map`.
    pub fn start(term_map: TermMap, best: &Status, outbox: &mut Outbox) -> Self {
        let mut replicator = Self {
            term: term_map
                .get_writer_term()
                .expect("term_map must have a term"),
            term_map,
            end: best.end,
            commit: best.commit,
            is_established: false,
            buffer: VecDeque::new(),
            peers: Vec::new(),
            commit_timer: None,
            lease: lease::HeldLease::default(),
        };
        replicator.reset_peers(outbox);
        replicator
    }

    /// Forgets all acknowledgements: those of an earlier configuration may come from a member
    /// that has since been removed, has discarded its log, and has been added again. Those of an
    /// earlier round may come from a member that has since been rolled back.
    pub fn reset_peers(&mut self, outbox: &mut Outbox) {
        self.peers = outbox.list_disks().into_iter().map(Peer::new).collect();
        (0..self.peers.len()).for_each(|index| self.synchronize_peer(index, outbox));
    }

    pub fn get_archived(&self) -> LogPosition {
        self.term_map.get_archived()
    }

    pub fn check_peer(&self, disk: DiskId, predicate: impl Fn(&Peer) -> bool) -> bool {
        let mut peers = self.peers.iter();
        peers.any(|peer| peer.disk == disk && predicate(peer))
    }

    /// Returns whether a quorum holds the whole log under this term.
    pub fn is_tail_copied(&self, outbox: &Outbox) -> bool {
        outbox.has_trusted_quorum(|disk| {
            self.check_peer(disk, |peer| peer.has_acknowledged(self.end.lsn))
        })
    }

    fn find_peer(&self, disk: DiskId) -> Option<usize> {
        self.peers.iter().position(|peer| peer.disk == disk)
    }

    fn synchronize_peer(&mut self, index: usize, outbox: &mut Outbox) {
        let peer = &mut self.peers[index];
        peer.phase = PeerPhase::Synchronizing;
        peer.timer = None;
        let command = Command::Synchronize {
            term_map: self.term_map.clone(),
        };
        outbox.send_command(peer.disk, command);
    }

    pub fn handle_connect(&mut self, disk: DiskId, outbox: &mut Outbox) {
        if let Some(index) = self.find_peer(disk) {
            self.synchronize_peer(index, outbox);
        }
    }

    /// Stops sending to the member, and buffering for it, until `handle_connect`.
    pub fn handle_disconnect(&mut self, disk: DiskId) {
        if let Some(index) = self.find_peer(disk) {
            self.peers[index].phase = PeerPhase::Synchronizing;
            self.peers[index].timer = None;
            self.trim_buffer();
        }
    }

    /// Handles a reply of the current generation whose term does not exceed this one. Returns
    /// whether the member's log grew.
    pub fn handle_answer(
        &mut self,
        disk: DiskId,
        status: &Status,
        answer: &Answer,
        now: Now,
        outbox: &mut Outbox,
    ) -> bool {
        let Some(index) = self.find_peer(disk) else {
            return false;
        };
        let is_synchronized = status.term == self.term && status.is_synchronized;
        let has_grown = is_synchronized && self.record_status(index, status, now);
        match (self.peers[index].phase, answer) {
            (PeerPhase::Synchronizing, Answer::Accepted) if is_synchronized => {
                self.start_streaming(index, now, outbox);
            }
            (PeerPhase::Streaming, Answer::Rejected(rejection)) => {
                self.handle_rejection(index, *rejection, now, outbox);
            }
            (_, Answer::LeaseGranted { .. }) if is_synchronized => {
                self.record_lease_grant(index, answer, now, outbox);
            }
            _ => {}
        }
        self.advance_commit(now, outbox);
        self.send_frames(outbox);
        has_grown
    }

    fn record_status(&mut self, index: usize, status: &Status, now: Now) -> bool {
        if self.term_map.contains_position(status.archived) {
            self.term_map.advance_archived(status.archived);
            self.commit.advance_to(status.archived);
            // Only a relay's end can be below the archived position.
            self.end.advance_to(status.archived);
        }
        let peer = &mut self.peers[index];
        let has_grown = peer.acknowledged.is_none_or(|end| end.lsn < status.end.lsn);
        if has_grown {
            peer.acknowledged = Some(status.end);
            peer.next_lsn = peer.next_lsn.max(status.end.lsn);
            peer.is_probing = false;
            peer.is_clock_skewed = false;
        }
        peer.commit_lsn = peer.commit_lsn.max(status.commit.lsn);
        peer.has_recovered_tail |= status.last_log_term == self.term;
        peer.has_no_prior_term_lease |= status.prior_term_lease.is_zero();
        peer.has_no_prior_configuration_lease |= status.prior_configuration_lease.is_zero();
        if !self.is_established && !peer.has_no_prior_term_lease {
            // The holder may release the lease early, so poll.
            let delay = status.prior_term_lease.min(RETRY_DELAY);
            peer.timer.get_or_insert(now.monotonic + delay);
        }
        has_grown
    }

    fn start_streaming(&mut self, index: usize, now: Now, outbox: &mut Outbox) {
        let peer = &mut self.peers[index];
        peer.phase = PeerPhase::Streaming;
        peer.next_lsn = peer.get_acknowledged_lsn();
        peer.sent_commit_lsn = peer.commit_lsn;
        if self.is_established && peer.sent_commit_lsn < self.commit.lsn {
            self.send_append(index, Vec::new(), outbox);
        }
        self.resend_lease_request(index, now, outbox);
    }

    fn handle_rejection(
        &mut self,
        index: usize,
        rejection: Rejection,
        now: Now,
        outbox: &mut Outbox,
    ) {
        match rejection {
            Rejection::Gap | Rejection::NotSynchronized => self.synchronize_peer(index, outbox),
            Rejection::DiskFull => self.back_off(index, now),
            Rejection::CommitTimeInFuture => {
                self.peers[index].is_clock_skewed = true;
                self.back_off(index, now);
            }
            // These answer an earlier term's request, or the proposer has handled them.
            Rejection::StaleTerm | Rejection::StaleTermMap | Rejection::NotMember => {}
        }
    }

    fn back_off(&mut self, index: usize, now: Now) {
        self.peers[index].phase = PeerPhase::BackingOff;
        self.peers[index].is_probing = true;
        self.peers[index].timer = Some(now.monotonic + RETRY_DELAY);
    }

    fn advance_commit(&mut self, now: Now, outbox: &mut Outbox) {
        let Some(position) = self.find_quorum_position(outbox) else {
            return;
        };
        assert!(
            position.lsn <= self.end.lsn,
            "{position:?} must not be committed above {:?}",
            self.end
        );
        let committed_bytes = position.lsn.bytes_since(self.commit.lsn);
        let has_advanced = self.commit.advance_to(position);
        if !self.is_established {
            // The page service must learn of the recovered tail before a compute can start.
            self.is_established = true;
            self.send_commit(outbox);
        } else if has_advanced {
            // An earlier position waits no longer than the appends that were in flight with it.
            self.commit_timer = Some(get_notification_time(now.monotonic, committed_bytes));
        }
    }

    /// Returns the highest position that a quorum holds under this term.
    fn find_quorum_position(&self, outbox: &Outbox) -> Option<LogPosition> {
        let holds = |peer: &Peer, lsn| {
            peer.has_acknowledged(lsn) && (self.is_established || peer.has_no_prior_term_lease)
        };
        let ends = self.peers.iter().filter_map(|peer| peer.acknowledged);
        ends.map(|end| std::cmp::min_by_key(end, self.end, |position| position.lsn))
            .filter(|end| {
                outbox.has_trusted_quorum(|disk| self.check_peer(disk, |peer| holds(peer, end.lsn)))
            })
            .max_by_key(|end| end.lsn)
    }

    /// Sends the commit position to the members that have not been sent it.
    pub fn send_commit(&mut self, outbox: &mut Outbox) {
        self.commit_timer = None;
        for index in 0..self.peers.len() {
            let peer = &self.peers[index];
            let deliverable_lsn = self.commit.lsn.min(peer.next_lsn);
            if peer.phase == PeerPhase::Streaming && peer.sent_commit_lsn < deliverable_lsn {
                self.send_append(index, Vec::new(), outbox);
            }
        }
    }

    /// Makes every streaming member report its status.
    pub fn request_statuses(&mut self, outbox: &mut Outbox) {
        for index in 0..self.peers.len() {
            if self.peers[index].phase == PeerPhase::Streaming {
                self.send_append(index, Vec::new(), outbox);
            }
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        let peer_timers = self.peers.iter().filter_map(|peer| peer.timer);
        let other_timers = [self.commit_timer, self.lease.get_deadline()];
        peer_timers.chain(other_timers.into_iter().flatten()).min()
    }

    pub fn handle_timeout(&mut self, now: Now, outbox: &mut Outbox) {
        let is_due = |timer: &mut Duration| *timer <= now.monotonic;
        for index in 0..self.peers.len() {
            if self.peers[index].timer.take_if(is_due).is_some() {
                match self.peers[index].phase {
                    PeerPhase::Streaming => self.send_append(index, Vec::new(), outbox),
                    _ => self.synchronize_peer(index, outbox),
                }
            }
        }
        if self.commit_timer.take_if(is_due).is_some() {
            self.send_commit(outbox);
        }
        if self.lease.get_deadline().take_if(is_due).is_some() {
            self.request_lease(now, outbox);
        }
    }
}
