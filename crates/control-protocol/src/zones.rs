//! Keeps a tenant's computes and its page node in one zone, so that page reads stay inside it. Each
//! of three zones has a member of every log, so ingest stays inside too.

use crate::placement::{NodeView, Topology, compute_hash};
use types::{BranchId, LogMember, Role, TenantId};

impl Topology {
    /// Returns the candidates for the tenant's next compute host or page node. The home zone is that
    /// of a host which a hash selects, so zones get tenants in proportion to their hosts. A role is
    /// not restricted if that zone has no node of it with spare capacity.
    ///
    /// The removed nodes count as down, so the result serves only for that choice.
    pub fn restrict_to_home_zone(&self, tenant: TenantId) -> Self {
        let mut candidates = self.clone();
        let hosts = self.iter_role(Role::ComputeHost);
        let Some(home) = hosts.min_by_key(|host| compute_hash(tenant.0, &host.record.node.name))
        else {
            return candidates;
        };
        let overload_percent = self.get_overload_percent();
        let is_in_home_zone = |node: &NodeView| node.record.zone == home.record.zone;
        let has_capacity =
            |node: &NodeView| node.accepts_work() && node.compute_cpu_percent < overload_percent;
        for role in [Role::ComputeHost, Role::PageNode] {
            if self
                .iter_role(role)
                .any(|node| is_in_home_zone(node) && has_capacity(node))
            {
                candidates
                    .nodes
                    .retain(|node| node.record.role != role || is_in_home_zone(node));
            }
        }
        candidates
    }

    /// Counts the `members` in the zone of `node`.
    pub(crate) fn count_members_in_zone(&self, members: &[LogMember], node: &NodeView) -> usize {
        let others = members
            .iter()
            .filter_map(|member| self.find_node(&member.node.name));
        others
            .filter(|other| other.record.zone == node.record.zone)
            .count()
    }

    pub(crate) fn shares_zone(&self, members: &[LogMember]) -> bool {
        let mut nodes = members
            .iter()
            .filter_map(|it| self.find_node(&it.node.name));
        nodes.any(|node| self.count_members_in_zone(members, node) > 1)
    }

    /// Replaces `members` that share a zone by the first `candidates` of the zones that have none.
    pub(crate) fn spread_over_zones(
        &self,
        branch: BranchId,
        members: &mut [LogMember],
        candidates: &[&NodeView],
    ) {
        for candidate in candidates.iter().filter(|node| node.accepts_work()) {
            if self.count_members_in_zone(members, candidate) > 0 {
                continue;
            }
            let sharing_members = members.iter().enumerate().filter(|(_, member)| {
                self.find_node(&member.node.name)
                    .is_some_and(|node| self.count_members_in_zone(members, node) > 1)
            });
            let replaced = sharing_members.min_by_key(|(_, member)| {
                (
                    self.is_member_available(member),
                    compute_hash(branch.0, &member.node.name),
                )
            });
            if let (Some((index, _)), Some(member)) = (replaced, candidate.to_member()) {
                members[index] = member;
            }
        }
        members.sort();
    }
}
