//! Continues a copy after log that the primary has lost, so that one tenant's loss does not hold the backup's time.
//!
//! Invariant: no log after such a gap counts as recoverable before the backup's layers reach the gap's end.
//! Nothing records the gap as accepted, so the drill and a recovery report it, and the audit fills it if it can.

use crate::{
    Backup,
    jobs::Job,
    layer_copy::{find_covered_lsn, read_roots},
    log_copy::Log,
};
use futures::future::join_all;
use log_archive::Archive;
use node::Ping;
use object_client::ObjectClient;
use std::{ops::Range, sync::Arc, time::Duration};
use types::{BranchKey, Lsn};

const PING_TIMEOUT: Duration = Duration::from_secs(3);

async fn are_layers_past(objects: &ObjectClient, key: BranchKey, lsn: Lsn) -> anyhow::Result<bool> {
    Ok(find_covered_lsn(&read_roots(objects, key).await?) >= Some(lsn))
}

impl Backup {
    /// If the primary should have an intact object at `lsn` and has none, returns where its archive continues.
    pub async fn find_lost_end(&self, key: BranchKey, lsn: Lsn) -> anyhow::Result<Option<Lsn>> {
        let tenant = self.tenants.lock().get(&key.tenant).cloned();
        let archive = Archive::new(self.primary.clone(), key);
        let (Some(tenant), Some(end_lsn)) = (tenant, archive.find_next_start(lsn).await?) else {
            return Ok(None);
        };
        if archive
            .verify_range(lsn..Lsn(lsn.0 + 1))
            .await?
            .object_count
            > 0
        {
            return Ok(None);
        }
        // Cleanup stores a horizon before it deletes the log below it, so this read comes last.
        let name = tenant.record.lock().name.clone();
        let horizon = self.read_primary_horizon(&name, key).await?;
        Ok(horizon.filter(|it| *it <= lsn).map(|_| end_lsn))
    }

    fn list_member_addresses(&self, key: BranchKey) -> Vec<String> {
        let tenant = self.tenants.lock().get(&key.tenant).cloned();
        let record = tenant.map(|it| it.record.lock().clone());
        let branch = record
            .as_ref()
            .and_then(|it| it.get_branch(key.branch).ok());
        let members = branch
            .into_iter()
            .flat_map(|it| it.log_configuration.iter_members());
        Vec::from_iter(members.map(|member| member.node.address.clone()))
    }

    /// Takes the lost log at the end of the copy from a log node, or else skips it if the primary's layers
    /// replace it. Returns whether the copy has advanced.
    pub async fn pass_lost_log(self: &Arc<Self>, log: &Log) -> anyhow::Result<bool> {
        let (key, start_lsn) = (log.key, log.get_backed_up_lsn());
        let Some(end_lsn) = self.find_lost_end(key, start_lsn).await? else {
            return Ok(false);
        };
        let addresses = self.list_member_addresses(key);
        let pings = addresses
            .iter()
            .map(|address| (self.node.client).call_with_timeout(address, &Ping, PING_TIMEOUT));
        let replies = join_all(Vec::from_iter(pings)).await;
        // Two members keep the log that the backup lacks, so one of them must have been asked.
        let is_quorum_asked = replies.iter().filter(|it| it.is_err()).count() <= 1;
        self.copy_frames_from(log, addresses, end_lsn).await?;
        if is_quorum_asked
            && log.get_backed_up_lsn() == start_lsn
            && are_layers_past(&self.primary, key, end_lsn).await?
        {
            let error = anyhow::anyhow!("the primary has lost it from {start_lsn} to {end_lsn}");
            crate::report_failure(format_args!("copy all of log {key}"), &error);
            {
                let mut state = log.state.lock();
                state.lost_end_lsn = state.lost_end_lsn.max(end_lsn);
            }
            log.advance_backed_up(end_lsn);
            self.request_job(Job::Layers(key.tenant));
        }
        Ok(log.get_backed_up_lsn() > start_lsn)
    }

    /// Returns whether the primary has lost all that the backup lacks of `range`, and the backup's layers replace it.
    pub async fn is_gap_a_covered_loss(
        &self,
        key: BranchKey,
        range: &Range<Lsn>,
    ) -> anyhow::Result<bool> {
        let (objects, mut lsn) = (&self.destination.objects, range.start);
        while lsn < range.end {
            match self.find_lost_end(key, lsn).await? {
                Some(end_lsn) if are_layers_past(objects, key, end_lsn).await? => {
                    lsn = (Archive::new(objects.clone(), key).find_contiguous_end(end_lsn)).await?;
                }
                _ => return Ok(false),
            }
        }
        Ok(true)
    }
}
