//! Raises the cluster's format version once every registered node runs a program that supports it.
//!
//! A node can go back to its earlier binary between a check and the write that follows. So the first
//! write only keeps such a program from starting, and the version rises after a second check.

use crate::{
    Node, NodeRecord, Ping,
    identity_object::{Identity, StoreId, raise_identity, read_identity},
};
use anyhow::{Context, ensure};
use std::time::Duration;
use types::FormatVersion;

pub(crate) const POLL_INTERVAL: Duration = Duration::from_secs(1);
const PING_TIMEOUT: Duration = Duration::from_secs(1);
const WAIT_INTERVAL: Duration = Duration::from_millis(100);

impl Node {
    /// Returns once this node knows that the cluster has `version`.
    pub async fn wait_for_format(&self, version: FormatVersion) {
        while !self.format.supports(version) {
            tokio::time::sleep(WAIT_INTERVAL).await;
        }
    }

    /// Runs on each controller, until the store has the newest version.
    pub(crate) async fn upgrade_format(self) {
        loop {
            if let Some(id) = self.get_store_id() {
                match self.try_format_upgrade(id).await {
                    Ok(()) => return,
                    Err(error) => tracing::debug!("the format version cannot rise yet: {error:#}"),
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn try_format_upgrade(&self, id: StoreId) -> anyhow::Result<()> {
        let stored = read_identity(&self.objects, Some(id), false).await?;
        let stored = stored.context("the store has no identity")?;
        if stored.format_version == FormatVersion::NEWEST {
            return Ok(());
        }
        for format_version in [stored.format_version, FormatVersion::NEWEST] {
            let records = self.directory.list_current_nodes().await?;
            let checks = records.iter().map(|record| self.check_program(record));
            futures::future::try_join_all(checks).await?;
            let target = Identity {
                required_version: FormatVersion::NEWEST,
                format_version,
                ..stored
            };
            raise_identity(&self.objects, target).await?;
        }
        self.format.raise_version(FormatVersion::NEWEST);
        tracing::info!(version = %FormatVersion::NEWEST, "raised the cluster's format version");
        Ok(())
    }

    /// Fails for a node that does not answer, because it may return with any binary.
    async fn check_program(&self, record: &NodeRecord) -> anyhow::Result<()> {
        let (name, address) = (&record.node.name, &record.node.address);
        let ping = self.client.call_with_timeout(address, &Ping, PING_TIMEOUT);
        let status = ping.await.with_context(|| format!("cannot ping {name}"))?;
        ensure!(
            status.record.node == record.node
                && status.condition.format_version_max >= FormatVersion::NEWEST,
            "{name} runs an earlier program"
        );
        Ok(())
    }
}
