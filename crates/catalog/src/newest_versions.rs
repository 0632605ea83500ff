//! A second copy of each tenant record's version, which shows that an earlier record was put back.
//!
//! The copy follows the record's write, so it never exceeds the version of a record that is read after it.
//! It also follows the copies on log nodes, and so shows that they are made.

use crate::{Catalog, Error, LocalVersion, TenantRecord, VersionState, stored::Entry};
use futures::StreamExt;
use object_client::CasOutcome;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
    time::Duration,
};
use types::{TenantId, envelope::Format};

const FORMAT: Format = Format {
    name: "tenant version",
    magic: *b"BTVE",
    version: 1,
};
const PREFIX: &str = "catalog-versions/";
const WRITE_INTERVAL: Duration = Duration::from_millis(250);
const NAME_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
const CONCURRENT_WRITES_MAX: usize = 16;

/// By tenant name, the versions that this process has written and not copied yet.
pub(crate) type PendingVersions = parking_lot::Mutex<HashMap<String, PendingVersion>>;

pub(crate) struct PendingVersion {
    version: TenantVersion,
    /// Present until the keeper has it.
    unkept: Option<Entry>,
    /// An earlier process has written the version, so the keeper may lack it.
    is_resumed: bool,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TenantVersion {
    id: TenantId,
    pub number: u64,
}

impl TenantVersion {
    pub(crate) fn from_record(record: &TenantRecord) -> Self {
        Self {
            id: record.id,
            number: record.version,
        }
    }

    pub(crate) fn from_local(version: LocalVersion) -> Option<Self> {
        let (id, number) = (version.tenant?, version.number);
        Some(Self { id, number })
    }

    pub(crate) fn is_newer_than(self, other: Self) -> bool {
        self.id == other.id && self.number > other.number
    }
}

/// Sorts before the record's key, so that a backup which copies in key order has no newer version than record.
fn get_version_key(name: &str) -> String {
    format!("{PREFIX}{name}")
}

impl Catalog {
    /// A copy that is absent, damaged or unavailable is no evidence.
    pub(crate) async fn read_newest_version(&self, name: &str) -> Option<TenantVersion> {
        self.pending_versions.get()?;
        let object = self.objects.get_object(&get_version_key(name)).await;
        FORMAT.decode(&object.ok()??.bytes).ok()
    }

    /// Returns the names that have had a record, but whose key is absent. No key is ever deleted.
    pub async fn list_lost_tenants(&self) -> Result<BTreeSet<String>, Error> {
        let list_names = async |prefix: &str| {
            let objects = self.objects.list_objects(prefix).await?.into_iter();
            Ok::<_, Error>(BTreeSet::from_iter(
                objects.map(|it| it.key[prefix.len()..].to_owned()),
            ))
        };
        // In this order, because a copy follows its record.
        let names = list_names(PREFIX).await?;
        Ok(&names - &list_names(crate::stored::TENANT_PREFIX).await?)
    }

    /// Fails if `name` is among the lost tenants. The backup cannot hold both that tenant and a new
    /// one of its name.
    pub async fn check_record_not_lost(&self, name: &str) -> Result<(), Error> {
        let objects = self.objects.with_timeout(crate::store::STORE_TIMEOUT);
        let key = crate::stored::get_tenant_key(name);
        let version = tokio::time::timeout(NAME_CHECK_TIMEOUT, self.read_newest_version(name));
        if matches!(version.await, Ok(Some(_))) && objects.get_object(&key).await?.is_none() {
            let reason = "it is missing, although a tenant has this name; put it back from the backup or from the bucket's versions, or choose another name";
            return Err(Error::new_corrupt_record(&key, reason));
        }
        Ok(())
    }

    /// Replaces a damaged or missing record with `copy`, which the caller knows to have every change
    /// that was acknowledged. Refuses one below the copied version. Returns whether it has written.
    pub async fn restore_tenant(&self, name: &str, copy: Vec<u8>) -> Result<bool, Error> {
        let key = crate::stored::get_tenant_key(name);
        let object = self.objects.get_object(&key).await?;
        let decode = |bytes: &[u8]| Entry::decode(&key, bytes, &self.format).ok();
        let (None, Some(Entry::Tenant(record)), Some(newest)) = (
            object.as_ref().and_then(|object| decode(&object.bytes)),
            decode(&copy),
            self.read_newest_version(name).await,
        ) else {
            return Ok(false);
        };
        let is_outdated = (self.get_local_version(name))
            .is_some_and(|it| it.is_newer_than(TenantVersion::from_record(&record)));
        if record.id != newest.id || record.version < newest.number || is_outdated {
            return Ok(false);
        }
        let expected = object.map(|object| object.version);
        let write = self
            .objects
            .compare_and_swap(&key, expected.as_ref(), copy.into());
        Ok(matches!(write.await?, CasOutcome::Written(_)))
    }

    /// Without a backup, only the writer of `record` copies its version.
    pub(crate) async fn keep_and_queue_version(&self, record: &Arc<TenantRecord>, is_writer: bool) {
        let Some(pending) = self.pending_versions.get() else {
            return;
        };
        if !is_writer && !self.keeper.get().is_some_and(|keeper| keeper.is_needed()) {
            return;
        }
        let entry = Entry::Tenant(record.clone());
        let is_kept = self.keep_entry(&record.name, &entry).await;
        let version = PendingVersion {
            version: TenantVersion::from_record(record),
            unkept: (!is_kept).then_some(entry),
            is_resumed: false,
        };
        let mut pending = pending.lock();
        let queued = pending.get(&record.name);
        if queued.is_none_or(|queued| queued.version.number <= record.version) {
            pending.insert(record.name.clone(), version);
        }
    }

    /// Makes each later read check the copy. The returned loop copies the version of each write,
    /// and those that the version file has as uncopied.
    pub fn track_versions(self: Arc<Self>) -> impl Future<Output = ()> {
        let pending = self.pending_versions.get_or_init(Arc::default).clone();
        let local = self.version_file.get().map(|file| file.list_versions());
        let resumed = local.into_iter().flatten().filter_map(|(key, local)| {
            let name = key.strip_prefix(crate::stored::TENANT_PREFIX)?.to_owned();
            let version = PendingVersion {
                version: TenantVersion::from_local(local)?,
                unkept: None,
                is_resumed: true,
            };
            (local.state == VersionState::Uncopied).then_some((name, version))
        });
        pending.lock().extend(resumed);
        async move {
            let (catalog, pending) = (&self, &pending);
            loop {
                tokio::time::sleep(WRITE_INTERVAL).await;
                let versions = std::mem::take(&mut *pending.lock());
                futures::stream::iter(versions)
                    .for_each_concurrent(CONCURRENT_WRITES_MAX, |(name, version)| async move {
                        if catalog.store_version(&name, &version).await.is_err() {
                            pending.lock().entry(name).or_insert(version);
                        } else {
                            catalog.mark_version_copied(&name, version.version);
                        }
                    })
                    .await;
            }
        }
    }

    /// For a writer that does not track versions. `record` must be stored.
    pub async fn copy_version(&self, record: &TenantRecord) -> Result<(), Error> {
        let bytes = FORMAT.encode(&TenantVersion::from_record(record)).into();
        Ok((self
            .objects
            .put_object(&get_version_key(&record.name), bytes))
        .await?)
    }

    fn mark_version_copied(&self, name: &str, version: TenantVersion) {
        let version = LocalVersion {
            number: version.number,
            state: VersionState::Copied,
            tenant: Some(version.id),
        };
        self.raise_local_version(&crate::stored::get_tenant_key(name), version);
    }

    async fn store_version(&self, name: &str, pending: &PendingVersion) -> Result<(), Error> {
        let mut unkept = pending.unkept.clone();
        if pending.is_resumed {
            let snapshot = self.fetch_snapshot(name).await?;
            // The tenant is purged, or the operator has given it up.
            if snapshot
                .get_record()
                .is_none_or(|it| it.id != pending.version.id)
            {
                return Ok(());
            }
            unkept = snapshot.stored.map(|(entry, _)| entry);
        }
        if let Some(entry) = &unkept
            && !self.keep_entry(name, entry).await
        {
            return Err(Error::unconfirmed_write());
        }
        let (key, version) = (get_version_key(name), pending.version);
        let object = self.objects.get_object(&key).await?;
        let stored = object.as_ref().and_then(|it| FORMAT.decode(&it.bytes).ok());
        if stored.is_some_and(|it: TenantVersion| it.is_newer_than(version)) {
            return Ok(());
        }
        let (expected, bytes) = (object.map(|it| it.version), FORMAT.encode(&version));
        let write = self
            .objects
            .compare_and_swap(&key, expected.as_ref(), bytes.into());
        match write.await? {
            CasOutcome::Written(_) => Ok(()),
            _ => Err(Error::unconfirmed_write()),
        }
    }
}
