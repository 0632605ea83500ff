//! The controller's operations on a branch's log, each with a timeout.

use crate::{
    Controller,
    error::{Error, Result},
};
use catalog::{BranchRecord, TenantRecord};
use log_archive::Archive;
use log_client::{Head, LogPosition};
use std::time::Duration;
use types::{LogConfiguration, Lsn, Timestamp};

/// Covers an election that has to wait for a lost writer's lease.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(5);
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(8);
const ARCHIVED_POSITION_TIMEOUT: Duration = Duration::from_secs(1);
const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(60);
const NO_QUORUM: &str = "fewer than two of its log nodes answered";

async fn run_with_timeout<T>(
    timeout: Duration,
    failure: &str,
    operation: impl Future<Output = rpc::Result<T>>,
) -> Result<T> {
    match tokio::time::timeout(timeout, operation).await {
        Ok(result) => Ok(result?),
        Err(_) => Err(Error::unavailable(format!("{failure} within {timeout:?}"))),
    }
}

impl Controller {
    /// Returns a committed position at or above every commit acknowledged before the call.
    pub async fn reach_head(&self, tenant: &TenantRecord, branch: &BranchRecord) -> Result<Head> {
        let spec = tenant.build_log_spec(branch);
        run_with_timeout(QUORUM_TIMEOUT, NO_QUORUM, self.logs.reach_head(&spec)).await
    }

    pub async fn archive_head(&self, head: &Head) -> Result<()> {
        let failure = "the object store confirmed no upload";
        run_with_timeout(ARCHIVE_TIMEOUT, failure, self.logs.archive_head(head))
            .await
            .map(drop)
    }

    pub async fn get_archived_position(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
    ) -> Result<LogPosition> {
        let spec = tenant.build_log_spec(branch);
        run_with_timeout(
            ARCHIVED_POSITION_TIMEOUT,
            NO_QUORUM,
            self.logs.get_archived(&spec),
        )
        .await
    }

    /// Returns an archived LSN, and the latest instant whose cut is certain to lie at or below it.
    /// Without a log quorum, the archive itself answers.
    pub async fn get_archived_reach(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
    ) -> (Lsn, Timestamp) {
        let read_archive = async {
            let archive = Archive::new(self.node.objects.clone(), tenant.get_key(branch));
            let end = archive.find_contiguous_end(branch.horizon.cut.lsn).await?;
            let last_commit = self
                .find_cut(tenant, branch, Timestamp::MAX, end, ARCHIVE_TIMEOUT)
                .await?;
            Ok::<_, Error>((end, last_commit.max_commit_time))
        };
        let (lsn, max_commit_time) = match self.get_archived_position(tenant, branch).await {
            Ok(position) => (position.lsn, position.max_commit_time),
            Err(_) => match tokio::time::timeout(ARCHIVE_TIMEOUT, read_archive).await {
                Ok(Ok(reach)) => reach,
                _ => (branch.horizon.cut.lsn, branch.horizon.cut.max_commit_time),
            },
        };
        // A commit that is not archived yet can carry the same timestamp as the last one that is.
        (
            lsn,
            (max_commit_time - Duration::from_micros(1)).max(branch.created_at),
        )
    }

    /// Returns once no writer of an earlier generation than the record's can commit or serve a read.
    pub async fn fence_log(&self, tenant: &TenantRecord, branch: &BranchRecord) -> Result<()> {
        let spec = tenant.build_log_spec(branch);
        let fence = self.logs.fence_writers(&spec, branch.writer_generation);
        run_with_timeout(QUORUM_TIMEOUT, NO_QUORUM, fence).await
    }

    /// A member that is lost for good is left out, so that it cannot block a purge.
    pub async fn delete_log(&self, tenant: &TenantRecord, branch: &BranchRecord) -> Result<()> {
        let topology = self.get_topology();
        let mut spec = tenant.build_log_spec(branch);
        spec.configuration.members = spec.configuration.iter_members().cloned().collect();
        spec.configuration.next_members = None;
        (spec.configuration.members).retain(|member| {
            topology
                .find_node(&member.node.name)
                .is_some_and(|node| !node.is_lost)
        });
        Ok(self.logs.delete_log(&spec).await?)
    }

    /// After it succeeds, the catalog may replace the joint configuration by its next members.
    pub async fn complete_joint_phase(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
    ) -> Result<()> {
        let spec = tenant.build_log_spec(branch);
        let failure = "the new members did not catch up";
        run_with_timeout(
            SYNCHRONIZATION_TIMEOUT,
            failure,
            self.logs.synchronize_members(&spec),
        )
        .await
    }

    /// Lets the members that `joint` removes discard their copies. Safety does not depend on it.
    pub fn announce_configuration(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
        joint: &LogConfiguration,
    ) {
        let spec = tenant.build_log_spec(branch);
        let mut removed = joint.members.clone();
        removed.retain(|member| !spec.configuration.members.contains(member));
        let logs = self.logs.clone();
        tokio::spawn(async move {
            if let Err(error) = logs.retire_members(&spec, &removed).await {
                tracing::debug!(log = %spec.key, %error, "a member missed the final configuration");
            }
        });
    }

    /// Counts the members that answer under their disk identity. A node that a membership change
    /// adds counts once the change is complete.
    pub async fn count_available_members(
        &self,
        tenant: &TenantRecord,
        branch: &BranchRecord,
    ) -> usize {
        let (topology, spec) = (self.get_topology(), tenant.build_log_spec(branch));
        let members = spec.configuration.members.iter();
        let probes = (members.filter(|member| !topology.is_down(&member.node)))
            .map(|member| self.logs.is_member_answering(&spec, member));
        let answers = futures::future::join_all(probes).await;
        answers
            .into_iter()
            .filter(|is_answering| *is_answering)
            .count()
    }
}
