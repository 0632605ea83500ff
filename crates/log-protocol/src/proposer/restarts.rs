//! How a proposer treats members that have restarted, and so may have been rolled back.
//!
//! Confirmation restores only what the other members held when they were asked. A reply from before
//! the restart must therefore never complete a quorum with a reply from after the inquiry. The
//! latter has a new status version, which starts a new round, and only replies of one round count together.

use super::Proposer;
use crate::{Answer, MissingConfirmation, Now, Status, inquiry::Inquiries};
use std::time::Duration;
use types::{Attestation, DiskId, Incarnation};

const INQUIRY_POLL_INTERVAL: Duration = Duration::from_millis(500);

impl Proposer {
    /// `disk` counts as lost until it answers, although no node at its address reports that.
    pub fn handle_destroyed_disk(&mut self, disk: DiskId) {
        self.destroyed_disks.insert(disk);
        self.handle_lost_disk(disk);
    }

    /// `disk` is empty, damaged or destroyed, so the other disks of its list are intact.
    pub(super) fn handle_lost_disk(&mut self, disk: DiskId) {
        self.handle_disconnect(disk);
        if self.outbox.trust.lost_disks.insert(disk)
            && !self.inquiries.is_empty()
            && !self.is_finished()
        {
            self.inquiries.exclude_disk(disk, &mut self.outbox);
            self.start_round();
        }
    }

    /// Returns why unconfirmed members leave the proposer without a quorum, if they do.
    pub fn find_missing_confirmation(&self) -> Option<MissingConfirmation> {
        self.inquiries.find_missing_confirmation(&self.outbox)
    }

    /// Returns the restarted members that a running writer cannot confirm through the others.
    pub fn list_unconfirmed_incarnations(&self) -> Vec<Incarnation> {
        let is_running = self.get_running_writer().is_some();
        self.inquiries
            .iter_unanswered()
            .filter(|_| is_running)
            .collect()
    }

    /// Confirms `incarnations` if this writer has no successor, whose election they could have
    /// forgotten. The two generations must come from a read of the catalog that began after
    /// `list_unconfirmed_incarnations` had returned `incarnations`, and `attestations` from each
    /// designated successor in that record.
    pub fn confirm_from_catalog(
        &mut self,
        incarnations: &[Incarnation],
        writer_generation: u32,
        configuration_generation: u32,
        attestations: &[Attestation],
    ) {
        if let Some(writer) = self.get_running_writer()
            && writer.term.get_writer_generation() == writer_generation
            && self.outbox.spec.configuration.generation == configuration_generation
            && attestations.iter().all(|it| *it == Attestation::Unused)
        {
            let rank = (writer.term, writer.end.lsn);
            self.inquiries
                .complete_with_rank(incarnations, rank, &mut self.outbox);
        }
    }

    /// Returns whether a reply of the current configuration may count toward a quorum.
    pub(super) fn admit_reply(
        &mut self,
        disk: DiskId,
        round: u32,
        status: &Status,
        answer: &Answer,
        now: Now,
    ) -> bool {
        self.forget_outdated_losses(disk, status);
        self.inquiries
            .record_answer(disk, status, answer, &mut self.outbox);
        let knows_of_restart = !status.is_confirmed || status.version.number > 0;
        if knows_of_restart && self.known_versions.insert((disk, status.version)) {
            self.start_round();
        }
        if round != self.outbox.round {
            return false;
        }
        self.inquiries.record_status(disk, status, &mut self.outbox);
        if !status.is_confirmed {
            self.inquiry_timer
                .get_or_insert(now.monotonic + INQUIRY_POLL_INTERVAL);
        }
        true
    }

    /// A lost disk can return, as after a start on an unmounted volume, and a paused proposer can
    /// miss that. A `Reply::WrongDisk` therefore counts only for the restarts that were seen before it.
    fn forget_outdated_losses(&mut self, disk: DiskId, status: &Status) {
        if self.outbox.trust.lost_disks.is_empty() {
            return;
        }
        let is_new_restart = !status.is_confirmed
            && !self.known_versions.iter().any(|(known_disk, version)| {
                *known_disk == disk && version.incarnation == status.version.incarnation
            });
        let lost_disks = &mut self.outbox.trust.lost_disks;
        self.destroyed_disks.remove(&disk);
        if (is_new_restart || lost_disks.contains(&disk)) && *lost_disks != self.destroyed_disks {
            lost_disks.clone_from(&self.destroyed_disks);
            // The inquiries omit the forgotten disks. The new round asks each of them again.
            self.inquiries = Inquiries::default();
            self.start_round();
        }
    }

    pub(super) fn handle_inquiry_timeout(&mut self, now: Now) {
        if self
            .inquiry_timer
            .take_if(|time| *time <= now.monotonic)
            .is_some()
            && !self.is_finished()
        {
            self.inquiries.poll_subjects(&mut self.outbox);
        }
    }

    fn start_round(&mut self) {
        self.outbox.round += 1;
        self.discard_replies();
    }
}
