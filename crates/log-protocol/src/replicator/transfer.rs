//! Sends each member the frames that it lacks: from the buffer, else from another member. A member
//! that is behind the archived position skips to it.

use super::{PeerPhase, Replicator};
use crate::{Command, LogPosition, Now, Output, Read, output::Outbox};
use types::Frame;

/// Unacknowledged bytes per member. A paused member gets no more than this.
const WINDOW_BYTES: u64 = 8 << 20;
/// A message takes no further frame once it has reached this size.
const BATCH_BYTES: u64 = 1 << 20;
/// Committed bytes kept for a member that lags, which otherwise catches up through reads.
const RETAINED_BYTES_MAX: u64 = 32 << 20;

impl Replicator {
    pub fn append_frame(&mut self, frame: Frame, outbox: &mut Outbox) {
        assert_eq!(
            (frame.term, frame.start_lsn),
            (self.term, self.end.lsn),
            "a frame must continue the writer's log"
        );
        self.end = LogPosition::from_frame_end(&frame);
        self.buffer.push_back(frame);
        self.send_frames(outbox);
    }

    pub(super) fn send_frames(&mut self, outbox: &mut Outbox) {
        for index in 0..self.peers.len() {
            while self.send_next_batch(index, outbox) {}
        }
        self.trim_buffer();
    }

    /// Returns whether more may follow at once.
    fn send_next_batch(&mut self, index: usize, outbox: &mut Outbox) -> bool {
        let peer = &self.peers[index];
        let next_lsn = peer.next_lsn;
        let window_bytes = if peer.is_probing { 1 } else { WINDOW_BYTES };
        if peer.phase != PeerPhase::Streaming
            || next_lsn >= self.end.lsn
            || next_lsn.bytes_since(peer.get_acknowledged_lsn()) >= window_bytes
        {
            return false;
        }
        if next_lsn < self.get_archived().lsn {
            self.peers[index].next_lsn = self.get_archived().lsn;
            self.send_append(index, Vec::new(), outbox);
            return true;
        }
        let search = self
            .buffer
            .binary_search_by_key(&next_lsn, |frame| frame.start_lsn);
        let Ok(first_index) = search else {
            self.start_read(index, outbox);
            return false;
        };
        let frames = self.buffer.range(first_index..);
        let batch = frames.take_while(|frame| frame.start_lsn < next_lsn + BATCH_BYTES);
        self.send_append(index, batch.cloned().collect(), outbox);
        true
    }

    pub(super) fn send_append(&mut self, index: usize, frames: Vec<Frame>, outbox: &mut Outbox) {
        let peer = &mut self.peers[index];
        peer.next_lsn = frames.last().map_or(peer.next_lsn, Frame::get_end_lsn);
        peer.sent_commit_lsn = self.commit.lsn.min(peer.next_lsn);
        let command = Command::Append {
            term: self.term,
            frames,
            commit: self.commit,
            archived: self.term_map.get_archived(),
        };
        outbox.send_command(peer.disk, command);
    }

    fn start_read(&mut self, index: usize, outbox: &mut Outbox) {
        let target = &self.peers[index];
        if target.is_reading {
            return;
        }
        let sources = self.peers.iter();
        let source = sources
            .filter(|source| source.get_acknowledged_lsn() > target.next_lsn)
            .max_by_key(|source| {
                (
                    Some(source.disk) != target.failed_source,
                    source.phase == PeerPhase::Streaming,
                    source.get_acknowledged_lsn(),
                )
            });
        if let Some(source) = source {
            outbox.queue.push_back(Output::Read(Read {
                source: source.disk,
                target: target.disk,
                start_lsn: target.next_lsn,
            }));
            self.peers[index].is_reading = true;
        }
    }

    /// Forwards those of `frames` that belong to this log. The source may have been truncated by
    /// a later term, but a frame with the right term and position is the right frame.
    pub fn handle_frames(
        &mut self,
        read: Read,
        mut frames: Vec<Frame>,
        now: Now,
        outbox: &mut Outbox,
    ) {
        let Some(index) = self.find_peer(read.target) else {
            return;
        };
        let peer = &mut self.peers[index];
        peer.is_reading = false;
        if peer.phase == PeerPhase::Streaming
            && peer.next_lsn == read.start_lsn
            && read.start_lsn >= self.term_map.get_archived().lsn
        {
            frames.retain(|frame| {
                let end = LogPosition::from_frame_end(frame);
                end.lsn <= self.end.lsn && self.term_map.contains_position(end)
            });
            if frames.first().map(|frame| frame.start_lsn) == Some(read.start_lsn) {
                self.send_append(index, frames, outbox);
            } else {
                // The source may have trimmed the range, in which case its status says so.
                peer.failed_source = Some(read.source);
                self.back_off(index, now);
                self.request_statuses(outbox);
            }
        }
        self.send_frames(outbox);
    }

    pub(super) fn trim_buffer(&mut self) {
        let peers = self.peers.iter();
        let streaming_peers = peers.filter(|peer| peer.phase == PeerPhase::Streaming);
        let lowest_next_lsn = streaming_peers.map(|peer| peer.next_lsn).min();
        while let Some(end_lsn) = self.buffer.front().map(Frame::get_end_lsn)
            && end_lsn <= self.commit.lsn
            && (lowest_next_lsn.is_none_or(|next_lsn| end_lsn <= next_lsn)
                || self.commit.lsn.bytes_since(end_lsn) > RETAINED_BYTES_MAX)
        {
            self.buffer.pop_front();
        }
    }
}
