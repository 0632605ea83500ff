//! Which compute hosts can run which major version of PostgreSQL. No I/O.

use crate::{
    error::{Error, Result},
    placement::{NodeView, Topology},
};
use std::collections::BTreeSet;
use types::{MajorVersion, Role};

impl NodeView {
    /// Returns false for a host whose versions are not known yet.
    pub fn lacks_version(&self, version: MajorVersion) -> bool {
        let versions = self.postgres_versions.as_ref();
        versions.is_some_and(|versions| !versions.contains(&version.into()))
    }

    pub fn iter_versions(&self) -> impl Iterator<Item = MajorVersion> {
        let numbers = self.postgres_versions.iter().flatten();
        numbers.filter_map(|&number| number.try_into().ok())
    }
}

impl Topology {
    /// Returns the versions of the compute hosts that have ever answered.
    pub fn get_postgres_versions(&self) -> BTreeSet<MajorVersion> {
        let hosts = self.iter_role(Role::ComputeHost);
        hosts.flat_map(NodeView::iter_versions).collect()
    }

    /// Removes the compute hosts that lack `version`. They then count as down, so a branch leaves a
    /// host from which its version was uninstalled.
    pub fn restrict_to_version(mut self, version: MajorVersion) -> Self {
        self.nodes.retain(|node| !node.lacks_version(version));
        self
    }

    /// Like `restrict_to_version`, but fails if no compute host remains.
    pub fn require_version(self, version: MajorVersion) -> Result<Self> {
        let topology = self.restrict_to_version(version);
        if topology.iter_role(Role::ComputeHost).next().is_none() {
            let message = format!("no compute host has PostgreSQL {version}");
            return Err(Error::new_unavailable(message));
        }
        Ok(topology)
    }
}
