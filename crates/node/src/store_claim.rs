//! Ties an object store to its cluster's secret, for nodes that remember no store ID.

use object_client::{ObjectClient, Result};

pub const PREFIX: &str = "claims";

/// An empty object whose key is derived from the cluster secret.
pub struct StoreClaim {
    key: String,
    accepted_key: Option<String>,
}

fn derive_key(secret: &str) -> String {
    let hash = blake3::derive_key("bunting store claim 1", secret.as_bytes());
    format!("{PREFIX}/{}", data_encoding::HEXLOWER.encode(&hash[..16]))
}

impl StoreClaim {
    pub fn from_secrets(secret: &str, accepted_secret: Option<&str>) -> Self {
        Self {
            key: derive_key(secret),
            accepted_key: accepted_secret.map(derive_key),
        }
    }

    /// Returns whether the store has claims, and only those of other secrets.
    pub async fn is_store_foreign(&self, objects: &ObjectClient) -> Result<bool> {
        let claims = objects.list_objects(PREFIX).await?;
        let is_own = |key: &String| *key == self.key || self.accepted_key.as_ref() == Some(key);
        Ok(!claims.is_empty() && !claims.iter().any(|claim| is_own(&claim.key)))
    }

    /// `objects` must be verified. Adding to other claims is what lets the secret change.
    pub async fn write_claim(&self, objects: &ObjectClient) -> Result<()> {
        if objects.get_object(&self.key).await?.is_none() {
            objects.put_object(&self.key, Default::default()).await?;
        }
        Ok(())
    }
}
