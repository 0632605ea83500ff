//! The first label of a branch's DNS name. No I/O.
//!
//! Tenant and branch names are case-sensitive and too long for one label, so the label holds keyed
//! hashes of both, and a tag. Without the key, nobody can derive or forge one.

use data_encoding::BASE32_DNSSEC;
use std::fmt;
use tokio::sync::watch;

pub type TenantHash = [u8; 8];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HostLabel {
    pub tenant_hash: TenantHash,
    branch_hash: [u8; 7],
    tag: [u8; 5],
}

impl fmt::Display for HostLabel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = [&self.tenant_hash[..], &self.branch_hash, &self.tag].concat();
        BASE32_DNSSEC.encode_write(&bytes, formatter)
    }
}

/// Clones share the key.
#[derive(Clone)]
pub struct HostLabelKey(watch::Sender<KeyState>);

struct KeyState {
    bytes: [u8; 32],
    is_loaded: bool,
}

impl HostLabelKey {
    /// Returns the key of a cluster that has stored none yet.
    pub fn from_secret(cluster_secret: &str) -> Self {
        Self(watch::Sender::new(KeyState {
            bytes: blake3::derive_key("bunting host label 1", cluster_secret.as_bytes()),
            is_loaded: false,
        }))
    }

    pub(crate) fn get_bytes(&self) -> [u8; 32] {
        self.0.borrow().bytes
    }

    pub(crate) fn install_stored_key(&self, bytes: [u8; 32]) {
        self.0.send_replace(KeyState {
            bytes,
            is_loaded: true,
        });
    }

    /// Until this returns, the key is wrong if the cluster secret has ever changed.
    pub async fn wait_until_loaded(&self) {
        drop(self.0.subscribe().wait_for(|state| state.is_loaded).await);
    }

    pub fn hash_tenant(&self, tenant_name: &str) -> TenantHash {
        self.compute_hash(&[b"T", tenant_name.as_bytes()])
    }

    pub fn derive_label(&self, tenant_name: &str, branch_name: &str) -> HostLabel {
        let tenant_hash = self.hash_tenant(tenant_name);
        let branch_hash = self.compute_hash(&[b"B", &tenant_hash, branch_name.as_bytes()]);
        self.sign_label(tenant_hash, branch_hash)
    }

    /// Returns the first label of `host_name`, in either letter case, if this key has derived it.
    pub fn verify_label(&self, host_name: &str) -> Option<HostLabel> {
        let bytes = BASE32_DNSSEC
            .decode(host_name.split('.').next()?.as_bytes())
            .ok()?;
        let (tenant_hash, rest) = bytes.split_first_chunk()?;
        let (branch_hash, tag) = rest.split_first_chunk()?;
        Some(self.sign_label(*tenant_hash, *branch_hash)).filter(|label| label.tag == tag)
    }

    fn sign_label(&self, tenant_hash: TenantHash, branch_hash: [u8; 7]) -> HostLabel {
        HostLabel {
            tenant_hash,
            branch_hash,
            tag: self.compute_hash(&[b"S", &tenant_hash, &branch_hash]),
        }
    }

    fn compute_hash<const LENGTH: usize>(&self, parts: &[&[u8]]) -> [u8; LENGTH] {
        blake3::keyed_hash(&self.get_bytes(), &parts.concat())
            .as_bytes()
            .as_chunks()
            .0[0]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verifies_only_its_own_labels() {
        let key = HostLabelKey::from_secret("first");
        let label = key.derive_label("shop", "main");
        assert_ne!(label, key.derive_label("Shop", "main"));
        assert_ne!(label, key.derive_label("shop", "Main"));
        let name = format!("{label}.db.example.com");
        assert_eq!(key.verify_label(&name.to_uppercase()), Some(label));
        assert_eq!(
            HostLabelKey::from_secret("second").verify_label(&name),
            None
        );
        let altered = HostLabel {
            branch_hash: [0; 7],
            ..label
        };
        for name in [&altered.to_string(), &name[8..], "db.example.com", ""] {
            assert_eq!(key.verify_label(name), None);
        }
    }
}
