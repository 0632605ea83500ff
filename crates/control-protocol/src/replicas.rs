//! Where a branch's read replicas run. No I/O.

use crate::{
    error::{Error, Result},
    placement::{NodeView, Topology, compute_hash},
};
use types::{BranchId, NodeAddress, Role};

impl Topology {
    /// Returns a host for each of `count` replicas. Each takes the host, and then the zone, with the fewest
    /// of the branch's computes, including its writer.
    pub fn choose_replica_hosts(
        &self,
        branch: BranchId,
        writer: &NodeAddress,
        count: usize,
    ) -> Result<Vec<NodeAddress>> {
        let mut used: Vec<&NodeView> = self.find_node(&writer.name).into_iter().collect();
        let writer_count = used.len();
        for _ in 0..count {
            let host = self.iter_role(Role::ComputeHost).min_by_key(|host| {
                let (node, zone) = (&host.record.node, &host.record.zone);
                (
                    !host.accepts_work(),
                    !host.is_answering,
                    used.iter().filter(|it| it.record.node == *node).count(),
                    used.iter().filter(|it| it.record.zone == *zone).count(),
                    compute_hash(branch.0, &node.name),
                )
            });
            used.push(host.ok_or_else(|| Error::new_unavailable("no compute host is registered"))?);
        }
        let hosts = used[writer_count..].iter();
        Ok(hosts.map(|host| host.record.node.clone()).collect())
    }
}
