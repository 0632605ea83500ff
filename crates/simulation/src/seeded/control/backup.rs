//! A backup that copies each log's archive and often stalls, and the members' answers about it.

use super::Controller;
use crate::{
    Violation, require,
    seeded::{log_node::LogNode, world::World},
};
use control_protocol::clock::run_until_timeout;
use rpc::ErrorKind;
use std::{rc::Rc, time::Duration};
use types::{BranchId, LogMember, LogSpec, Lsn};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Shorter than a log node's, so that an operation outlasts two waits.
const WAIT_TIMEOUT: Duration = Duration::from_millis(500);

pub async fn back_up_logs(world: Rc<World>) {
    loop {
        let delay_max = if world.draw_fault(0.2) { 3000 } else { 200 };
        let delay = world.draw_duration(0..delay_max);
        world.scheduler.sleep(delay).await;
        for oracle in world.oracles.borrow_mut().values_mut() {
            oracle.backed_up_lsn = oracle.archived_lsn;
        }
    }
}

/// The backup has the whole of a parked log.
pub(super) fn check_parked_log(world: &World, spec: &LogSpec) -> Result<(), Violation> {
    let backed_up_lsn = world.update_oracle(spec, |oracle| oracle.backed_up_lsn);
    let base = spec.configuration.base;
    require!(
        !world.profile.has_backup || base.is_none_or(|base| base.lsn <= backed_up_lsn),
        "the log is parked at {base:?}, but backed up only through {backed_up_lsn}"
    );
    Ok(())
}

impl Controller {
    /// Returns the answer of `member` to `rpc::backup::WaitForBackup`.
    pub(super) async fn request_backup_wait(
        &self,
        branch: BranchId,
        member: &LogMember,
        end_lsn: Option<Lsn>,
    ) -> rpc::Result<bool> {
        let (world, host) = (&self.world, LogNode::get_host(member.disk));
        world.scheduler.sleep(world.draw_latency(5)).await;
        let required_lsn = self.get_required_lsn(branch, host, end_lsn)?;
        let is_backed_up = || world.oracles.borrow()[&branch].backed_up_lsn >= required_lsn;
        let incarnation = world.log_nodes[host].borrow().incarnation;
        let was_running = world.log_nodes[host].borrow().is_running();
        let wait = async {
            while !is_backed_up() {
                world.scheduler.sleep(POLL_INTERVAL).await;
            }
        };
        let answer = run_until_timeout(self, WAIT_TIMEOUT, wait).await.is_some();
        let partitions = world.partitions.borrow();
        if !was_running
            || world.log_nodes[host].borrow().incarnation != incarnation
            || partitions.contains(&(self.host, host))
            || partitions.contains(&(host, self.host))
        {
            return Err(ErrorKind::Unavailable.with_message("no response"));
        }
        if !answer {
            world.record_event("backup hold", (branch, host));
            self.backup_holds.borrow_mut().insert((branch, member.disk));
        }
        Ok(answer)
    }

    fn get_required_lsn(
        &self,
        branch: BranchId,
        host: usize,
        end_lsn: Option<Lsn>,
    ) -> rpc::Result<Lsn> {
        let node = self.world.log_nodes[host].borrow();
        let state = node.get_replica(branch).and_then(|it| it.state.as_ref());
        if state.map(|state| state.end.lsn) < end_lsn {
            self.world
                .record_event("member without the sealed end", (branch, host));
            return Err(ErrorKind::Unavailable.with_message("the log ends below end_lsn"));
        }
        Ok(end_lsn
            .or(node.get_archived(branch).map(|it| it.lsn))
            .unwrap_or(Lsn::ZERO))
    }

    /// Must be called when an attempt to change or park the members of `branch` starts.
    pub(super) fn clear_backup_holds(&self, branch: BranchId) {
        let mut holds = self.backup_holds.borrow_mut();
        holds.retain(|(held_branch, _)| *held_branch != branch);
    }

    /// No member leaves in an attempt in which it has answered that the backup lacks its frames.
    pub(super) fn check_removed_members(
        &self,
        branch: BranchId,
        removed: &[LogMember],
    ) -> Result<(), Violation> {
        let holds = self.backup_holds.borrow();
        let holder = removed.iter().find(|it| holds.contains(&(branch, it.disk)));
        require!(
            holder.is_none(),
            "{holder:?} has left the log with frames that the backup lacks"
        );
        Ok(())
    }
}
