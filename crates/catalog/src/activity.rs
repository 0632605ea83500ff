//! The index of the tenants that have an active log: empty objects named by tenant and version.
//!
//! The write that gives a tenant its first active log has an entry with the version of that write.
//! An entry is removed only by a caller that has read that version or a later one, or one that cannot lead
//! to it, so no removal needs a clock or a lock. An entry proves nothing about the record.

use crate::{Catalog, Error, store::Snapshot, stored::Entry};
use std::collections::BTreeMap;
use tokio::sync::mpsc;

const PREFIX: &str = "catalog/active/";

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Activation {
    pub tenant_name: String,
    pub version: u64,
}

fn format_key(tenant_name: &str, version: u64) -> String {
    format!("{PREFIX}{tenant_name}.{version}")
}

/// Returns the entries that a record with `record_version` makes unnecessary.
fn list_obsolete_versions(versions: &[u64], record_version: u64, is_active: bool) -> Vec<u64> {
    let mut settled = Vec::from_iter(versions.iter().copied().filter(|it| *it <= record_version));
    settled.sort_unstable();
    if is_active && settled.pop().is_none() {
        return settled;
    }
    // A creation that expected an absent key announced the first version of another series, which no write
    // of this key reaches.
    let is_unreachable = |version: &&u64| **version >> u32::BITS > record_version >> u32::BITS;
    settled.extend(versions.iter().filter(is_unreachable));
    settled
}

impl Catalog {
    /// Yields each activation as its write begins, so that no request waits for the entry. Call it once.
    pub fn watch_activations(&self) -> mpsc::UnboundedReceiver<Activation> {
        let (sender, receiver) = mpsc::unbounded_channel();
        assert!(
            self.activations.set(sender).is_ok(),
            "activations must have one receiver"
        );
        receiver
    }

    pub(crate) fn announce_activation(&self, previous: &Snapshot, entry: &Entry) {
        if let (Some(sender), Entry::Tenant(record)) = (self.activations.get(), entry)
            && record.has_active_log()
            && !previous.get_record().is_some_and(|it| it.has_active_log())
        {
            // The receiver is dropped only when the process stops.
            let _ = sender.send(Activation {
                tenant_name: record.name.clone(),
                version: record.version,
            });
        }
    }

    pub async fn store_activation(&self, activation: &Activation) -> Result<(), Error> {
        let key = format_key(&activation.tenant_name, activation.version);
        Ok(self.objects.put_object(&key, Default::default()).await?)
    }

    /// Returns the versions of the entries by tenant name.
    pub async fn list_activations(&self) -> Result<BTreeMap<String, Vec<u64>>, Error> {
        let mut activations = BTreeMap::<_, Vec<_>>::new();
        for object in self.objects.list_objects(PREFIX).await? {
            if let Some((name, version)) = object.key[PREFIX.len()..].rsplit_once('.')
                && let Ok(version) = version.parse()
            {
                activations
                    .entry(name.to_owned())
                    .or_default()
                    .push(version);
            }
        }
        Ok(activations)
    }

    /// Removes those of the entries `versions` of tenant `name` that its cached record makes unnecessary.
    pub async fn remove_activations(&self, name: &str, versions: &[u64]) -> Result<(), Error> {
        let Some(snapshot) = self.get_cached_snapshot(name) else {
            return Ok(());
        };
        let is_active = snapshot.get_record().is_some_and(|it| it.has_active_log());
        for version in list_obsolete_versions(versions, snapshot.get_version(), is_active) {
            self.objects
                .delete_object(&format_key(name, version))
                .await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_active_tenant_keeps_its_latest_entry() {
        assert_eq!(list_obsolete_versions(&[10, 2, 7], 12, true), [2, 7]);
    }

    #[test]
    fn the_entry_of_a_creation_that_found_the_key_used_is_removed() {
        let [stored, failed] = [5, 6].map(|seconds| (seconds << 32) + 1);
        let versions = [stored, failed];
        assert_eq!(list_obsolete_versions(&versions, stored, true), [failed]);
        assert_eq!(list_obsolete_versions(&versions, stored, false), versions);
        assert!(list_obsolete_versions(&[failed], stored, true).is_empty());
    }

    /// The write of version 13 may be in flight.
    #[test]
    fn an_entry_above_the_record_is_kept() {
        assert_eq!(list_obsolete_versions(&[7, 13], 12, false), [7]);
        assert!(list_obsolete_versions(&[7, 13], 12, true).is_empty());
    }
}
