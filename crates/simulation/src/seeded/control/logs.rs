//! Operations on logs, by production proposers on the simulated network.

use super::Controller;
use crate::seeded::{
    log_node::{LogNode, archive_log, handle_request},
    session::Session,
};
use control_protocol::{LogNodes, clock::run_until_timeout};
use futures::channel::oneshot;
use log_client::{CatalogLog, Head, MaintenanceError, MemberState};
use log_protocol::{Command, Completion, Goal, LogPosition, Reply, Request, StopReason};
use rpc::ErrorKind;
use std::time::Duration;
use types::{BranchKey, LogMember, LogSpec, Lsn, NodeAddress, Term, Timestamp};

const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

impl Controller {
    async fn run_goal(
        &self,
        spec: &LogSpec,
        goal: Goal,
    ) -> Result<(Completion, LogSpec), MaintenanceError> {
        let published = self
            .world
            .update_oracle(spec, |oracle| oracle.published_generation);
        if goal.get_writer_generation() > Some(published) {
            let violation = format!("{goal:?} exceeds the published generation {published}");
            self.world.check_result(Err(violation));
        }
        let result = Session::run_goal(&self.world, self.host, spec, goal).await;
        result.map_err(|reason| match reason {
            StopReason::ElectionAbandoned { term } => {
                self.world
                    .record_event("abandoned election", (spec.key.branch, term));
                MaintenanceError::ElectionAbandoned { term }
            }
            reason => MaintenanceError::Failed(ErrorKind::Superseded.with_message(reason)),
        })
    }

    async fn find_head(&self, spec: &LogSpec, goal: Goal) -> Result<Head, MaintenanceError> {
        let world = &self.world;
        let acknowledgements =
            world.update_oracle(spec, |oracle| oracle.log.acknowledgements.clone());
        let (head, final_spec) = self.run_goal(spec, goal).await?;
        let configuration = &final_spec.configuration;
        world.check_result(acknowledgements.check_head(head.commit.lsn, configuration));
        world.record_event("head", (spec.key.branch, head.commit));
        let holder =
            (!head.holders.is_empty()).then(|| LogNode::get_host(world.draw_choice(&head.holders)));
        Ok(Head {
            term: head.term,
            configuration_generation: configuration.generation,
            is_sealed: configuration.is_sealed,
            position: head.commit,
            archived: head.archived,
            key: spec.key,
            addresses: Vec::from_iter(holder.map(|host| host.to_string())),
        })
    }

    fn call_member(
        &self,
        spec: &LogSpec,
        member: &LogMember,
        command: Command,
    ) -> oneshot::Receiver<Reply> {
        let (world, host) = (&self.world, LogNode::get_host(member.disk));
        let (sender, receiver) = oneshot::channel();
        if !world.partitions.borrow().contains(&(self.host, host)) {
            let request = Request::new(spec, member.disk, command);
            let time = world.get_time() + world.draw_latency(5);
            world.schedule_on_host(host, time, move |world| {
                handle_request(
                    world,
                    host,
                    request,
                    Box::new(|_, reply| _ = sender.send(reply)),
                );
            });
        }
        receiver
    }
}

impl LogNodes for Controller {
    async fn read_clock(&self, node: &NodeAddress) -> rpc::Result<Timestamp> {
        let (world, host) = (&self.world, super::get_host(node));
        world.sleep_on_host(self.host, 0..20).await;
        if !world.log_nodes[host].borrow().is_running() {
            return Err(ErrorKind::Unavailable.with_message("no response"));
        }
        Ok(world.read_clocks(host).wall)
    }

    async fn get_archived(&self, spec: &LogSpec) -> rpc::Result<LogPosition> {
        Ok(self.run_goal(spec, Goal::GetArchived).await?.0.archived)
    }

    async fn resolve_head(&self, log: &CatalogLog) -> Result<Head, MaintenanceError> {
        let writer_generation = log.writer_generation;
        self.find_head(&log.spec, Goal::ReachHead { writer_generation })
            .await
    }

    async fn seal_log(&self, log: &CatalogLog) -> Result<Head, MaintenanceError> {
        self.clear_backup_holds(log.spec.key.branch);
        let writer_generation = log.writer_generation;
        self.find_head(&log.spec, Goal::Seal { writer_generation })
            .await
    }

    async fn archive_head(&self, head: &Head) -> rpc::Result<LogPosition> {
        let (world, branch) = (&self.world, head.key.branch);
        let Some(address) = head.addresses.first() else {
            // The log is parked.
            return Ok(head.archived);
        };
        let host: usize = address.parse().expect("`resolve_head` wrote an index");
        let archived = archive_log(world, host, branch, head.position.lsn).await;
        archived.ok_or_else(|| ErrorKind::Unavailable.with_message("the head is not archived"))
    }

    async fn fence_writers(&self, log: &CatalogLog) -> Result<(), MaintenanceError> {
        let goal = Goal::Fence {
            writer_generation: log.writer_generation,
        };
        self.run_goal(&log.spec, goal).await?;
        self.world
            .record_event("fence", (log.spec.key.branch, log.writer_generation));
        Ok(())
    }

    async fn fence_members(&self, log: &CatalogLog, members: &[LogMember]) -> rpc::Result<()> {
        let term = Term::new(log.writer_generation, 0);
        for member in members {
            let reply = self.call_member(&log.spec, member, Command::Vote { term });
            if !matches!(
                run_until_timeout(self, PROBE_TIMEOUT, reply).await,
                Some(Ok(_))
            ) {
                return Err(ErrorKind::Unavailable.with_message("no response"));
            }
        }
        self.world
            .record_event("fence of a lost log", (log.spec.key.branch, term));
        Ok(())
    }

    async fn synchronize_members(&self, log: &CatalogLog) -> Result<(), MaintenanceError> {
        self.clear_backup_holds(log.spec.key.branch);
        let goal = Goal::SynchronizeMembers {
            writer_generation: log.writer_generation,
        };
        self.run_goal(&log.spec, goal).await.map(drop)
    }

    async fn confirm_members(&self, log: &CatalogLog) -> Result<(), MaintenanceError> {
        let goal = Goal::ConfirmMembers {
            writer_generation: log.writer_generation,
        };
        self.run_goal(&log.spec, goal).await.map(drop)
    }

    async fn probe_member(&self, spec: &LogSpec, member: &LogMember) -> MemberState {
        match run_until_timeout(
            self,
            PROBE_TIMEOUT,
            self.call_member(spec, member, Command::Query),
        )
        .await
        {
            Some(Ok(reply)) => reply.into(),
            _ => MemberState::Unreachable,
        }
    }

    async fn wait_for_backup(
        &self,
        key: BranchKey,
        member: &LogMember,
        end_lsn: Option<Lsn>,
    ) -> rpc::Result<bool> {
        if !self.world.profile.has_backup {
            return Ok(true);
        }
        self.request_backup_wait(key.branch, member, end_lsn).await
    }

    fn retire_members(&self, spec: LogSpec, removed: Vec<LogMember>) {
        self.world.record_event(
            "membership change",
            (spec.key.branch, spec.configuration.generation),
        );
        let result = self.check_removed_members(spec.key.branch, &removed);
        self.world.check_result(result);
        for member in spec.configuration.iter_members().chain(&removed) {
            if !self.world.draw_fault(0.5) {
                drop(self.call_member(&spec, member, Command::Query));
            }
        }
    }

    async fn wait_for_repair_permit(&self) {
        self.world.sleep_on_host(self.host, 0..10).await;
    }
}
