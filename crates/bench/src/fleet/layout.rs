//! Creates tenants that share chosen kinds of nodes with another tenant, and no others.

use anyhow::Context;
use api_client::Method;
use local_cluster::ClusterOptions;

use super::{Branch, Fleet};

/// A hash of its ID places a tenant's log and shard, so tenants are created until one fits.
const ATTEMPT_COUNT_MAX: usize = 300;
/// A commit can do without one slow member.
const SHARED_LOG_NODE_COUNT_MIN: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum Layout {
    /// The compute host, the page node and a quorum of the log nodes
    All,
    /// A quorum of the log nodes. Needs two compute hosts and two page nodes
    LogNodes,
    /// The page node. Needs two compute hosts and six log nodes
    PageNode,
}

impl Layout {
    pub fn add_nodes(self, cluster: &mut ClusterOptions) {
        match self {
            Self::All => return,
            Self::LogNodes => cluster.page_nodes.get_or_insert(2),
            Self::PageNode => cluster.log_nodes.get_or_insert(6),
        };
        cluster.compute_hosts.get_or_insert(2);
    }

    fn accepts_storage(self, left: &api::BranchDetails, right: &api::BranchDetails) -> bool {
        let shared_log_nodes = left
            .log_nodes
            .iter()
            .filter(|name| right.log_nodes.contains(name));
        let has_expected_log = match self {
            Self::PageNode => shared_log_nodes.count() == 0,
            Self::All | Self::LogNodes => shared_log_nodes.count() >= SHARED_LOG_NODE_COUNT_MIN,
        };
        has_expected_log && (left.page_nodes == right.page_nodes) == (self != Self::LogNodes)
    }
}

impl Fleet {
    pub(super) async fn create_unique_tenant(&self, prefix: &str) -> anyhow::Result<Branch> {
        self.create_tenant(&format!("{prefix}-{:08x}", rand::random::<u32>()))
            .await
    }

    /// Returns a tenant that shares the nodes of `layout` with `other`.
    pub(super) async fn create_neighbour(
        &self,
        prefix: &str,
        other: &Branch,
        layout: Layout,
    ) -> anyhow::Result<Branch> {
        let _client = crate::connect_client(&other.url).await?;
        let other = self.get_details(other).await?;
        let other_host = &other
            .compute
            .as_ref()
            .context("the compute has stopped")?
            .host;
        for _ in 0..ATTEMPT_COUNT_MAX {
            let main = self.create_unique_tenant(prefix).await?;
            if layout.accepts_storage(&self.get_details(&main).await?, &other) {
                self.move_compute(&main, Some(other_host.clone())).await?;
                if layout != Layout::All {
                    self.move_compute(&main, None).await?;
                }
                return Ok(main);
            }
            self.delete_tenant(&main.tenant).await?;
        }
        anyhow::bail!(
            "none of {ATTEMPT_COUNT_MAX} tenants got the layout of --share; the cluster needs more nodes"
        )
    }

    /// Fails if a move or a takeover has changed what the two running tenants share.
    pub(super) async fn check_layout(
        &self,
        left: &Branch,
        right: &Branch,
        layout: Layout,
    ) -> anyhow::Result<()> {
        let (left, right) = tokio::try_join!(self.get_details(left), self.get_details(right))?;
        let hosts =
            [&left, &right].map(|details| details.compute.as_ref().map(|compute| &compute.host));
        anyhow::ensure!(
            layout.accepts_storage(&left, &right)
                && (hosts[0] == hosts[1]) == (layout == Layout::All),
            "a tenant has moved during the run, so the layout is no longer that of --share"
        );
        Ok(())
    }

    async fn get_details(&self, branch: &Branch) -> anyhow::Result<api::BranchDetails> {
        self.service
            .get_resource(&["tenants", &branch.tenant, "branches", &branch.name])
            .await
    }

    async fn move_compute(
        &self,
        branch: &Branch,
        to: Option<String>,
    ) -> anyhow::Result<api::ComputeState> {
        let path = [
            "tenants",
            &branch.tenant,
            "branches",
            &branch.name,
            "compute",
            "move",
        ];
        self.service
            .call_endpoint(Method::POST, &path, &api::MoveCompute { to })
            .await
    }
}
