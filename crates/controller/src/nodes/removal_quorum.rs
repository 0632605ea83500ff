//! Decides whether the removal of a log node needs the operator's statement that it is off for good.
//!
//! A fence skips removed nodes. If a majority of a log's members is only cut off, or frozen together with
//! its clocks, it can later acknowledge a commit of a replaced writer. No node can tell that from a loss.

use crate::Controller;
use catalog::BranchRecord;
use control_protocol::{
    ClusterView,
    error::{Error, Result},
};
use futures::{StreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use types::DiskId;

const CONCURRENT_READS_MAX: usize = 64;

/// For the member lists that include the node: the size of a majority and the other disks that are up,
/// with the name of one such log.
#[derive(Default)]
pub struct RemainingQuorums(BTreeMap<(usize, BTreeSet<DiskId>), String>);

impl RemainingQuorums {
    /// Reads the record of every tenant with an active log. Fails at the first log that has no quorum without node `name`.
    pub async fn collect(controller: &Controller, name: &str) -> Result<Self> {
        let (catalog, mut quorums) = (&controller.catalog, Self::default());
        let topology = controller.get_topology();
        let is_drained = |node: &_| super::describe_node(controller, &topology, node).is_drained;
        if topology.find_node(name).is_some_and(is_drained) {
            return Ok(quorums);
        }
        let mut tenants =
            stream::iter(crate::repair_pass::list_tenants_by_urgency(controller).await?)
                .map(|tenant| async move { catalog.read_stored_tenant(&tenant).await })
                .buffer_unordered(CONCURRENT_READS_MAX);
        while let Some(result) = tenants.next().await {
            let tenant = match result {
                Ok(tenant) => tenant,
                // It was purged since the listing.
                Err(catalog::Error::Refused(_)) => continue,
                Err(error @ catalog::Error::Unavailable(_)) => return Err(error.into()),
                Err(error) => {
                    return Err(refuse_removal(
                        name,
                        &format!("its logs are unknown, because {error}"),
                    ));
                }
            };
            // No pass repairs the log of a purged branch, and its fence has already ended every writer.
            let may_have_writer = |it: &&BranchRecord| it.has_active_log() || it.is_fence_pending();
            for branch in tenant.iter_branches().filter(may_have_writer) {
                let configuration = &branch.log_configuration;
                let lists = configuration
                    .next_members
                    .iter()
                    .chain([&configuration.members]);
                for members in lists.filter(|members| members.iter().any(|it| it.node.name == name))
                {
                    let others = members
                        .iter()
                        .filter(|it| it.node.name != name && topology.is_member_available(it));
                    let quorum = (members.len() / 2 + 1, others.map(|it| it.disk).collect());
                    let describe_log =
                        || format!("branch {} of tenant {}", branch.name, tenant.name);
                    quorums.0.entry(quorum).or_insert_with(describe_log);
                }
            }
            quorums.check_disks(name, &BTreeSet::new())?;
        }
        Ok(quorums)
    }

    /// Fails unless each log keeps a majority outside `destroyed_disks`.
    pub fn check_disks(&self, name: &str, destroyed_disks: &BTreeSet<DiskId>) -> Result<()> {
        for ((majority, disks), log) in &self.0 {
            if disks.difference(destroyed_disks).count() < *majority {
                let cause = format!("without it, the log of {log} has no quorum");
                return Err(refuse_removal(name, &cause));
            }
        }
        Ok(())
    }
}

fn refuse_removal(name: &str, cause: &str) -> Error {
    Error::new_invalid_value(format!(
        "cannot remove {name}: {cause}. If removed log nodes still run or resume, they can acknowledge \
         commits that are then lost. Start the log nodes that are down, or make sure that {name} is off \
         for good and run `bunting node remove {name} --confirm`"
    ))
}
