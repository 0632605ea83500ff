//! Copies the objects that belong to no tenant.

use crate::Backup;
use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use node::NodeDirectory;
use std::collections::HashSet;
use types::template::TEMPLATE_FORMAT;

/// Their objects never change.
const IMMUTABLE_PREFIXES: [&str; 2] = ["claims", "catalog/operations"];
const CREATION_PREFIX: &str = "catalog/creations";
const HOST_LABEL_KEY: &str = "catalog/host-label-key";
const CONCURRENT_OBJECTS_MAX: usize = 32;

impl Backup {
    pub async fn copy_shared_objects(&self) -> anyhow::Result<()> {
        let mut keys = self.list_missing_keys(CREATION_PREFIX).await?;
        // The backup's purge of a tenant can precede the primary's, and is not repeated.
        keys.retain(|key| {
            let id = key.split('/').nth(2).and_then(|id| id.parse().ok());
            id.is_some_and(|id| self.tenants.lock().contains_key(&id))
        });
        for prefix in IMMUTABLE_PREFIXES {
            keys.extend(self.list_missing_keys(prefix).await?);
        }
        if self.is_missing(HOST_LABEL_KEY).await? {
            keys.push(HOST_LABEL_KEY.to_owned());
        }
        let copies = Vec::from_iter(keys.iter().map(|key| self.copy_if_present(key)));
        let copies = stream::iter(copies).buffer_unordered(CONCURRENT_OBJECTS_MAX);
        copies.try_collect().await
    }

    async fn list_missing_keys(&self, prefix: &str) -> anyhow::Result<Vec<String>> {
        let stored = self.destination.objects.list_objects(prefix).await?;
        let stored: HashSet<String> = stored.into_iter().map(|info| info.key).collect();
        let listing = self.primary.list_objects(prefix).await?;
        let keys = listing.into_iter().map(|info| info.key);
        Ok(keys.filter(|key| !stored.contains(key)).collect())
    }

    async fn is_missing(&self, key: &str) -> anyhow::Result<bool> {
        Ok(self.destination.objects.head_object(key).await?.is_none())
    }

    async fn copy_if_present(&self, key: &str) -> anyhow::Result<()> {
        match self.primary.get_object(key).await? {
            Some(object) => self.destination.upload_object(key, object.bytes).await,
            None => Ok(()),
        }
    }

    pub async fn copy_templates(&self) -> anyhow::Result<()> {
        for key in self.list_missing_keys("templates").await? {
            self.copy_template(&key).await?;
        }
        Ok(())
    }

    pub async fn copy_template(&self, key: &str) -> anyhow::Result<()> {
        if !self.is_missing(key).await? {
            return Ok(());
        }
        let bytes = self.download_object(key).await?;
        let check = move || {
            TEMPLATE_FORMAT.decode::<types::template::Template>(&zstd::decode_all(&bytes[..])?)?;
            anyhow::Ok(bytes)
        };
        let bytes = tokio::task::spawn_blocking(check).await?;
        let bytes = bytes.with_context(|| format!("{key} is damaged"))?;
        self.destination.upload_object(key, bytes).await
    }

    pub async fn count_node_records(&self) -> anyhow::Result<usize> {
        Ok(self.destination.objects.list_objects("nodes").await?.len())
    }

    /// Replaces the backup's node records if one of them is damaged.
    pub async fn repair_node_records(&self) -> anyhow::Result<()> {
        let (objects, client) = (self.destination.objects.clone(), self.node.client.clone());
        let directory = NodeDirectory::new(objects, client);
        if let Some(key) = directory.list_damaged_keys().await?.first() {
            tracing::warn!(key, "copying a damaged node record again");
            self.copy_node_records().await?;
        }
        Ok(())
    }

    async fn copy_node_record(&self, key: &str) -> anyhow::Result<()> {
        let object = self.primary.get_object(key).await?;
        match object.filter(|object| NodeDirectory::is_intact_record(&object.bytes)) {
            Some(object) => self.destination.upload_object(key, object.bytes).await,
            None => Ok(()),
        }
    }

    /// Makes the backup's node records those of the known nodes, by which a recovery finds the log nodes.
    pub async fn copy_node_records(&self) -> anyhow::Result<()> {
        let _guard = self.node_records_lock.lock().await;
        let nodes = self.node.directory.get_known_nodes();
        let keys = Vec::from_iter(nodes.iter().map(|it| format!("nodes/{}", it.node.name)));
        let copies = Vec::from_iter(keys.iter().map(|key| self.copy_node_record(key)));
        let copies = stream::iter(copies).buffer_unordered(CONCURRENT_OBJECTS_MAX);
        copies.try_collect::<()>().await?;
        let stored = self.destination.objects.list_objects("nodes").await?;
        let mut removed = Vec::new();
        for key in stored.into_iter().map(|info| info.key) {
            // A node whose record is damaged in the primary may be unknown.
            if !keys.contains(&key) && self.primary.head_object(&key).await?.is_none() {
                removed.push(key);
            }
        }
        // In an emptied bucket, nodes seem removed.
        let identity = node::read_identity(&self.primary, None, false).await?;
        identity.context("the primary bucket has no identity")?;
        self.destination.delete_objects(&removed).await
    }
}
