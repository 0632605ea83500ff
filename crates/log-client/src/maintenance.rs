//! A controller's operations on a log. Each is idempotent, is safe to drop, and is safe beside a
//! live writer or another controller. Those that need a quorum wait for it without a timeout,
//! unless only a confirmation is missing.

use crate::{LogClient, session::Session};
use futures::{
    StreamExt,
    future::{join_all, select_ok},
    stream::FuturesUnordered,
};
use log_protocol::{
    Answer, Command, Completion, Goal, LogPosition, Proposer, Reply, Request, StopReason,
};
use rpc::{
    ErrorKind,
    log::{ArchiveLog, CallAcceptor},
};
use std::time::Duration;
use types::{BranchKey, DiskId, LogMember, LogSpec, Term};

/// How long an upload may take before the next member is asked as well.
const ARCHIVE_HEDGE_DELAY: Duration = Duration::from_millis(300);
const ARCHIVE_RETRY_DELAY: Duration = Duration::from_millis(50);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const NOTIFICATION_TIMEOUT: Duration = Duration::from_secs(2);

/// A committed position at or above every commit acknowledged before `resolve_head` was called.
#[derive(Clone, Debug)]
pub struct Head {
    /// The highest term that a quorum of the members reported.
    pub term: types::Term,
    /// That of the newest configuration which the quorum knows.
    pub configuration_generation: u32,
    /// Whether that configuration is sealed. Other members may then have continued the log, unless
    /// the catalog still had that configuration after the call began.
    pub is_sealed: bool,
    pub position: LogPosition,
    /// The archived position at the time.
    pub archived: LogPosition,
    pub key: BranchKey,
    /// The members, those that are known to have committed `position` first.
    pub addresses: Vec<String>,
}

/// A position at or above every commit acknowledged before `find_read_index` was called, unless
/// `configuration` is sealed.
#[derive(Clone, Debug)]
pub struct ReadIndex {
    pub lsn: types::Lsn,
    /// Otherwise a later term may truncate `lsn`.
    pub is_committed: bool,
    /// The highest that the quorum has reported.
    pub term: Term,
    /// No writer of a lower generation can answer a request, and no higher one was elected.
    pub sole_writer_generation: Option<u32>,
    pub configuration: types::LogConfiguration,
}

/// What the catalog has published about one log.
#[derive(Clone, Debug)]
pub struct CatalogLog {
    pub spec: LogSpec,
    pub writer_generation: u32,
    pub destroyed_disks: Vec<DiskId>,
}

impl CatalogLog {
    pub fn new(spec: LogSpec, writer_generation: u32) -> Self {
        Self {
            spec,
            writer_generation,
            destroyed_disks: Vec::new(),
        }
    }
}

#[derive(Clone, Debug)]
pub enum MaintenanceError {
    /// The caller must publish a writer generation above that of `term`, and try again.
    ElectionAbandoned {
        term: Term,
    },
    Failed(rpc::Error),
}

impl From<MaintenanceError> for rpc::Error {
    fn from(error: MaintenanceError) -> Self {
        match error {
            MaintenanceError::ElectionAbandoned { term } => {
                ErrorKind::Unavailable.with_message(StopReason::ElectionAbandoned { term })
            }
            MaintenanceError::Failed(error) => error,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemberState {
    Confirmed,
    /// It has restarted, and may have been rolled back.
    Unconfirmed,
    /// Its node has another disk, or no longer holds the log.
    Absent,
    Unreachable,
}

impl From<Reply> for MemberState {
    /// `reply` answers a `Command::Query`.
    fn from(reply: Reply) -> Self {
        let Reply::Answered {
            status,
            answer: Answer::TermMap(_),
            ..
        } = reply
        else {
            return Self::Absent;
        };
        if status.is_confirmed {
            Self::Confirmed
        } else {
            Self::Unconfirmed
        }
    }
}

impl LogClient {
    /// Returns the highest archived position that a quorum knows.
    pub async fn get_archived(&self, spec: &LogSpec) -> rpc::Result<LogPosition> {
        let (completion, _) = self.run_proposer(spec, &[], Goal::GetArchived).await?;
        Ok(completion.archived)
    }

    /// Takes one round trip to a quorum.
    pub async fn find_read_index(&self, spec: &LogSpec) -> rpc::Result<ReadIndex> {
        let (completion, spec) = self.run_proposer(spec, &[], Goal::FindReadIndex).await?;
        Ok(ReadIndex {
            lsn: completion.read_index,
            is_committed: completion.commit.lsn >= completion.read_index,
            term: completion.term,
            sole_writer_generation: completion.sole_writer_generation,
            configuration: spec.configuration,
        })
    }

    /// Commits the log's head if it is undecided.
    pub async fn resolve_head(&self, log: &CatalogLog) -> Result<Head, MaintenanceError> {
        let goal = Goal::ReachHead {
            writer_generation: log.writer_generation,
        };
        self.find_head(log, goal).await
    }

    /// Returns the final end of a log whose configuration is sealed.
    pub async fn seal_log(&self, log: &CatalogLog) -> Result<Head, MaintenanceError> {
        let writer_generation = log.writer_generation;
        self.find_head(log, Goal::Seal { writer_generation }).await
    }

    async fn find_head(&self, log: &CatalogLog, goal: Goal) -> Result<Head, MaintenanceError> {
        let (completion, spec) = self
            .run_proposer(&log.spec, &log.destroyed_disks, goal)
            .await?;
        let mut members: Vec<_> = spec.configuration.iter_members().collect();
        members.sort_by_key(|member| !completion.holders.contains(&member.disk));
        Ok(Head {
            term: completion.term,
            configuration_generation: spec.configuration.generation,
            is_sealed: spec.configuration.is_sealed,
            position: completion.commit,
            archived: completion.archived,
            key: spec.key,
            addresses: members
                .iter()
                .map(|member| member.node.address.clone())
                .collect(),
        })
    }

    /// Returns the archived position once it has reached `head`. Fails if every member fails twice.
    pub async fn archive_head(&self, head: &Head) -> rpc::Result<LogPosition> {
        if head.archived.lsn >= head.position.lsn {
            return Ok(head.archived);
        }
        let request = &ArchiveLog {
            key: head.key,
            lsn: head.position.lsn,
        };
        let client = &self.driver.client;
        let attempts = head.addresses.iter().zip(0..).map(|(address, index)| {
            Box::pin(async move {
                if index > 0 {
                    tokio::time::sleep(ARCHIVE_HEDGE_DELAY * index).await;
                }
                if let Ok(archived) = client.send_request(address, request).await {
                    return Ok(archived);
                }
                tokio::time::sleep(ARCHIVE_RETRY_DELAY).await;
                client.send_request(address, request).await
            })
        });
        Ok(select_ok(attempts).await?.0)
    }

    /// Returns once no writer of a generation below `log.writer_generation` can commit or serve a read.
    pub async fn fence_writers(&self, log: &CatalogLog) -> Result<(), MaintenanceError> {
        let goal = Goal::Fence {
            writer_generation: log.writer_generation,
        };
        self.run_proposer(&log.spec, &log.destroyed_disks, goal)
            .await
            .map(drop)
    }

    /// Makes `members` reject the writers below `log.writer_generation`, without needing a quorum.
    pub async fn fence_members(&self, log: &CatalogLog, members: &[LogMember]) -> rpc::Result<()> {
        let term = Term::new(log.writer_generation, 0);
        self.notify_members(&log.spec, members.iter(), Command::Vote { term })
            .await
    }

    /// Copies the log to the members that a joint configuration adds. After it succeeds, the
    /// catalog may replace that configuration by its `next_members`.
    pub async fn synchronize_members(&self, log: &CatalogLog) -> Result<(), MaintenanceError> {
        let goal = Goal::SynchronizeMembers {
            writer_generation: log.writer_generation,
        };
        self.run_proposer(&log.spec, &log.destroyed_disks, goal)
            .await
            .map(drop)
    }

    /// Returns once every member that has its disk is confirmed, which needs all of them.
    pub async fn confirm_members(&self, log: &CatalogLog) -> Result<(), MaintenanceError> {
        let goal = Goal::ConfirmMembers {
            writer_generation: log.writer_generation,
        };
        self.run_proposer(&log.spec, &log.destroyed_disks, goal)
            .await
            .map(drop)
    }

    /// Announces the final configuration of a membership change, upon which the `removed` members
    /// discard their copies. Safety does not depend on it. Fails if any node was not reached.
    pub async fn retire_members(&self, spec: &LogSpec, removed: &[LogMember]) -> rpc::Result<()> {
        let members = spec.configuration.iter_members().chain(removed);
        self.notify_members(spec, members, Command::Query).await
    }

    /// Replaces the log by a tombstone on every member. Fails if any was not reached.
    pub async fn delete_log(&self, spec: &LogSpec) -> rpc::Result<()> {
        let members = spec.configuration.iter_members();
        self.notify_members(spec, members, Command::Delete).await
    }

    /// Waits for at most `PROBE_TIMEOUT`.
    pub async fn probe_member(&self, spec: &LogSpec, member: &LogMember) -> MemberState {
        let request = CallAcceptor(Request::new(spec, member.disk, Command::Query));
        let (client, address) = (&self.driver.client, &member.node.address);
        let reply = client.call_with_timeout(address, &request, PROBE_TIMEOUT);
        reply
            .await
            .map_or(MemberState::Unreachable, MemberState::from)
    }

    /// Returns whether a majority of confirmed members reports that no writer holds a lease.
    pub async fn is_lease_expired(&self, spec: &LogSpec) -> bool {
        let members = &spec.configuration.members;
        let mut probes = FuturesUnordered::new();
        for member in members {
            let request = CallAcceptor(Request::new(spec, member.disk, Command::InspectLease));
            let (client, address) = (&self.driver.client, &member.node.address);
            probes.push(async move {
                client
                    .call_with_timeout(address, &request, PROBE_TIMEOUT)
                    .await
            });
        }
        let mut reply_counts = [0, 0];
        while let Some(reply) = probes.next().await {
            let is_expired = match reply {
                Ok(Reply::Answered {
                    status,
                    answer: Answer::LeaseInspected { is_expired },
                    ..
                }) => is_expired && status.is_confirmed,
                _ => false,
            };
            let reply_count = &mut reply_counts[usize::from(is_expired)];
            *reply_count += 1;
            if *reply_count * 2 > members.len() {
                return is_expired;
            }
        }
        false
    }

    async fn notify_members(
        &self,
        spec: &LogSpec,
        members: impl Iterator<Item = &LogMember>,
        command: Command,
    ) -> rpc::Result<()> {
        let calls = members.map(|member| {
            let request = CallAcceptor(Request::new(spec, member.disk, command.clone()));
            let (client, address) = (&self.driver.client, &member.node.address);
            async move {
                client
                    .call_with_timeout(address, &request, NOTIFICATION_TIMEOUT)
                    .await
            }
        });
        let results: Vec<rpc::Result<Reply>> = join_all(calls.collect::<Vec<_>>()).await;
        results.into_iter().try_for_each(|result| result.map(drop))
    }

    /// Also returns the newest spec that the proposer learned.
    async fn run_proposer(
        &self,
        spec: &LogSpec,
        destroyed_disks: &[DiskId],
        goal: Goal,
    ) -> Result<(Completion, LogSpec), MaintenanceError> {
        let mut proposer = Proposer::start(spec.clone(), goal);
        destroyed_disks
            .iter()
            .for_each(|disk| proposer.handle_destroyed_disk(*disk));
        let session = self.driver.add_session(Session::new(proposer, None));
        let check = |proposer: &Proposer| match proposer.get_completion() {
            Some(completion) => Some(Ok((completion.clone(), proposer.get_spec().clone()))),
            None => proposer.get_stop_reason().map(Err),
        };
        let (kind, reason) = tokio::select! {
            result = session.wait_until(check) => match result {
                Ok(outcome) => return Ok(outcome),
                Err(StopReason::ElectionAbandoned { term }) => {
                    return Err(MaintenanceError::ElectionAbandoned { term });
                }
                Err(reason @ StopReason::Deleted) => (ErrorKind::NotFound, reason.to_string()),
                Err(reason) => (ErrorKind::Superseded, reason.to_string()),
            },
            error = session.wait_for_missing_confirmation() => {
                (ErrorKind::Unavailable, error.to_string())
            }
        };
        Err(MaintenanceError::Failed(
            kind.with_message(format!("log {}: {reason}", spec.key)),
        ))
    }
}
