//! Ties an object store to its cluster's secret, for nodes that remember no store ID.

use object_client::{ObjectClient, Result};

pub const PREFIX: &str = "claims";

/// An empty object whose key is derived from the cluster secret.
pub struct StoreClaim {
    key: String,
}

impl StoreClaim {
    pub fn from_secret(cluster_secret: &str) -> Self {
        let hash = blake3::derive_key("bunting store claim 1", cluster_secret.as_bytes());
        Self {
            key: format!("{PREFIX}/{}", data_encoding::HEXLOWER.encode(&hash[..16])),
        }
    }

    /// Returns whether the store has claims, and only those of other secrets.
    pub async fn is_store_foreign(&self, objects: &ObjectClient) -> Result<bool> {
        let claims = objects.list_objects(PREFIX).await?;
        Ok(!claims.is_empty() && claims.iter().all(|claim| claim.key != self.key))
    }

    /// `objects` must be verified. Adding to other claims is what lets the secret change.
    pub async fn write_claim(&self, objects: &ObjectClient) -> Result<()> {
        if objects.get_object(&self.key).await?.is_none() {
            objects.put_object(&self.key, Default::default()).await?;
        }
        Ok(())
    }
}
