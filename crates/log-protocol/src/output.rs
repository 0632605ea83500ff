//! The I/O that a proposer asks its driver to perform.

use crate::{Command, Request, quorum::Trust};
use std::collections::VecDeque;
use types::{DiskId, LogMember, LogSpec, Lsn};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Output {
    /// Send it to the member whose disk is `Request::disk`, or drop it while disconnected.
    Send(Request),
    /// Read stored frames, and pass them to `Proposer::handle_frames`; none if the read failed.
    Read(Read),
}

/// A read from `source` of frames that `target` lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Read {
    pub source: DiskId,
    pub target: DiskId,
    pub start_lsn: Lsn,
}

/// A proposer's view of the members, and the outputs addressed with it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Outbox {
    pub spec: LogSpec,
    pub trust: Trust,
    /// Replies to the requests of earlier rounds count toward no quorum.
    pub round: u32,
    pub queue: VecDeque<Output>,
}

impl Outbox {
    pub fn has_trusted_quorum(&self, predicate: impl Fn(DiskId) -> bool) -> bool {
        self.iter_lists()
            .all(|members| self.trust.has_majority(members, &predicate))
    }

    pub fn shares_list_with_lost_disk(&self, disk: DiskId) -> bool {
        let is_lost = |member: &LogMember| {
            member.disk != disk && self.trust.lost_disks.contains(&member.disk)
        };
        self.iter_lists().any(|members| {
            members.iter().any(|member| member.disk == disk) && members.iter().any(is_lost)
        })
    }

    fn iter_lists(&self) -> impl Iterator<Item = &Vec<LogMember>> {
        let configuration = &self.spec.configuration;
        std::iter::once(&configuration.members).chain(&configuration.next_members)
    }

    pub fn send_command(&mut self, disk: DiskId, command: Command) {
        let needs_spec = !matches!(command, Command::Append { .. } | Command::RenewLease { .. });
        self.queue.push_back(Output::Send(Request {
            key: self.spec.key,
            disk,
            generation: self.spec.configuration.generation,
            round: self.round,
            spec: needs_spec.then(|| Box::new(self.spec.clone())),
            command,
        }));
    }

    pub fn list_disks(&self) -> Vec<DiskId> {
        let members = self.spec.configuration.iter_members();
        members.map(|member| member.disk).collect()
    }
}
