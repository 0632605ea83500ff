//! Reads of the backup, for the repair of damaged objects. Only a backup node can reach its bucket.

use crate::{NodeDirectory, Role};
use bytes::Bytes;
use rpc::{Request, backup::FetchBackupObject};
use std::time::Duration;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

impl NodeDirectory {
    /// Returns the response of the first backup node that has one.
    pub async fn call_backup_node<R: Request>(&self, request: &R) -> Option<R::Response> {
        for record in self.get_recent_nodes(Role::BackupNode).await {
            let call =
                self.client
                    .call_with_timeout(&record.node.address, request, REQUEST_TIMEOUT);
            match call.await {
                Ok(response) => return Some(response),
                Err(error) => tracing::warn!(%error, "cannot read the backup"),
            }
        }
        None
    }

    /// The caller verifies the object.
    pub async fn fetch_backup_object(&self, key: String) -> Option<Bytes> {
        self.call_backup_node(&FetchBackupObject { key }).await?
    }
}
