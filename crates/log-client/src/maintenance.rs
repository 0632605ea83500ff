//! A controller's operations on a log. Each is idempotent, is safe to drop, and is safe beside a
//! live writer or another controller. Those that need a quorum wait for it without a timeout.

use crate::{LogClient, session::Session};
use futures::future::{join_all, select_ok};
use log_protocol::{
    Answer, Command, Completion, Goal, LogPosition, Proposer, Reply, Request, StopReason,
};
use rpc::{
    ErrorKind,
    log::{ArchiveLog, CallAcceptor},
};
use std::time::Duration;
use types::{BranchKey, LogMember, LogSpec};

/// How long an upload may take before the next member is asked as well.
const ARCHIVE_HEDGE_DELAY: Duration = Duration::from_millis(300);
const ARCHIVE_RETRY_DELAY: Duration = Duration::from_millis(50);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const NOTIFICATION_TIMEOUT: Duration = Duration::from_secs(2);

/// A committed position at or above every commit acknowledged before `reach_head` was called.
#[derive(Clone, Debug)]
pub struct Head {
    pub position: LogPosition,
    /// The archived position at the time.
    pub archived: LogPosition,
    key: BranchKey,
    /// The members, those that are known to have committed `position` first.
    addresses: Vec<String>,
}

impl LogClient {
    /// Returns the highest archived position that a quorum knows.
    pub async fn get_archived(&self, spec: &LogSpec) -> rpc::Result<LogPosition> {
        let (completion, _) = self.run_proposer(spec, Goal::GetArchived).await?;
        Ok(completion.archived)
    }

    /// Commits the log's head if it is undecided.
    pub async fn reach_head(&self, spec: &LogSpec) -> rpc::Result<Head> {
        let (completion, spec) = self.run_proposer(spec, Goal::ReachHead).await?;
        let mut members: Vec<_> = spec.configuration.iter_members().collect();
        members.sort_by_key(|member| !completion.holders.contains(&member.disk));
        Ok(Head {
            position: completion.commit,
            archived: completion.archived,
            key: spec.key,
            addresses: (members.iter().map(|member| member.node.address.clone())).collect(),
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
                if let Ok(archived) = client.call(address, request).await {
                    return Ok(archived);
                }
                tokio::time::sleep(ARCHIVE_RETRY_DELAY).await;
                client.call(address, request).await
            })
        });
        Ok(select_ok(attempts).await?.0)
    }

    /// Returns once no writer of a generation below `writer_generation` can commit or serve a read.
    pub async fn fence_writers(&self, spec: &LogSpec, writer_generation: u32) -> rpc::Result<()> {
        let goal = Goal::Fence { writer_generation };
        self.run_proposer(spec, goal).await.map(drop)
    }

    /// Copies the log to the members that a joint configuration adds. After it succeeds, the
    /// catalog may replace that configuration by its `next_members`.
    pub async fn synchronize_members(&self, spec: &LogSpec) -> rpc::Result<()> {
        let goal = Goal::SynchronizeMembers;
        self.run_proposer(spec, goal).await.map(drop)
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

    /// Returns whether `member` answers within half a second, with the disk that `spec` names.
    pub async fn is_member_answering(&self, spec: &LogSpec, member: &LogMember) -> bool {
        let request = CallAcceptor(Request::new(spec, member.disk, Command::Query));
        let (client, address) = (&self.driver.client, &member.node.address);
        let reply = client.call_with_timeout(address, &request, PROBE_TIMEOUT);
        matches!(
            reply.await,
            Ok(Reply::Answered {
                answer: Answer::History(_),
                ..
            })
        )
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
            async move { (client.call_with_timeout(address, &request, NOTIFICATION_TIMEOUT)).await }
        });
        let results: Vec<rpc::Result<Reply>> = join_all(calls.collect::<Vec<_>>()).await;
        results.into_iter().try_for_each(|result| result.map(drop))
    }

    /// Also returns the newest spec that the proposer learned.
    async fn run_proposer(&self, spec: &LogSpec, goal: Goal) -> rpc::Result<(Completion, LogSpec)> {
        let proposer = Proposer::start(spec.clone(), goal);
        let session = self.driver.add_session(Session::new(proposer, None));
        let check = |proposer: &Proposer| match proposer.get_completion() {
            Some(completion) => Some(Ok((completion.clone(), proposer.get_spec().clone()))),
            None => proposer.get_stop_reason().map(Err),
        };
        session.wait_until(check).await.map_err(|reason| {
            let kind = match reason {
                StopReason::Deleted => ErrorKind::NotFound,
                _ => ErrorKind::Superseded,
            };
            kind.with_message(format!("log {}: {reason}", spec.key))
        })
    }
}
