//! Cached reads of tenant records, and the creation and deletion of tenants.

use crate::{
    ClusterRecord, LocalVersion, OperationId, Refusal, TenantRecord,
    archived_head::SuggestedHeads,
    encoding::{StoredRecord, decode_record, encode_record},
    newest_versions::{PendingVersions, TenantVersion},
    stored::{self, Entry},
    update::UpdateQueues,
    version_1, version_2,
    write_pauses::WriteSeries,
};
use boot_clock::BootInstant;
use futures::future::{Either, select, try_join_all};
use object_client::{CasOutcome, ObjectClient, RetryCondition, Version};
use quick_cache::{Weighter, sync::Cache};
use serde::{Deserialize, Serialize};
use std::{
    collections::HashSet,
    pin::pin,
    sync::{Arc, OnceLock},
    time::Duration,
};
use types::{ClusterFormat, FormatVersion, TenantId, Timestamp};

pub(crate) const STORE_TIMEOUT: Duration = Duration::from_secs(8);
const LAST_READ_TIMEOUT: Duration = Duration::from_secs(1);
/// How much longer than the read of a record that of its version's copy may take.
const VERSION_READ_TIMEOUT: Duration = Duration::from_millis(500);
/// The cache's capacity, in branches.
const CACHED_BRANCHES_MAX: u64 = 500_000;
const WRITTEN_TENANTS_MAX: usize = 4096;
const DELETING_PREFIX: &str = "catalog/deleting/";
const DELETED_PREFIX: &str = "catalog/deleted/";

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// A change may have taken effect, or may do so later.
    #[error("the catalog is unavailable: {0}")]
    Unavailable(String),
    #[error("catalog object {key} is unreadable: {reason}")]
    Corrupt { key: String, reason: String },
    #[error("this change needs format version {0}; `bunting node list` shows the nodes to upgrade")]
    NeedsFormat(FormatVersion),
}

impl Error {
    pub(crate) fn new_corrupt_record(key: &str, reason: impl ToString) -> Self {
        let (key, reason) = (key.to_owned(), reason.to_string());
        Self::Corrupt { key, reason }
    }

    pub(crate) fn unconfirmed_write() -> Self {
        Self::Unavailable(format!("no write was confirmed within {STORE_TIMEOUT:?}"))
    }
}

impl From<object_client::Error> for Error {
    fn from(error: object_client::Error) -> Self {
        Self::Unavailable(error.to_string())
    }
}

/// What a tenant's key held at some moment at or after `observed_at`.
#[derive(Clone)]
pub(crate) struct Snapshot {
    pub stored: Option<(Entry, Version)>,
    pub observed_at: BootInstant,
}

impl Snapshot {
    pub(crate) fn get_tenant(&self, name: &str) -> Result<&Arc<TenantRecord>, Refusal> {
        let tenant = self.get_record().filter(|record| !record.is_deleted);
        tenant.ok_or_else(|| refuse_unknown_tenant(name))
    }

    /// Like `get_tenant`, but also returns a tenant whose deletion is unfinished.
    pub(crate) fn get_stored_tenant(&self, name: &str) -> Result<&Arc<TenantRecord>, Refusal> {
        self.get_record().ok_or_else(|| refuse_unknown_tenant(name))
    }

    pub(crate) fn get_record(&self) -> Option<&Arc<TenantRecord>> {
        match &self.stored {
            Some((Entry::Tenant(record), _)) => Some(record),
            _ => None,
        }
    }

    fn is_older_than(&self, version: TenantVersion) -> bool {
        self.get_record()
            .is_some_and(|record| version.is_newer_than(TenantVersion::from_record(record)))
    }

    pub(crate) fn get_version(&self) -> u64 {
        self.stored
            .as_ref()
            .map_or(0, |(entry, _)| entry.get_version())
    }
}

#[derive(Clone)]
struct BranchCountWeighter;

impl Weighter<String, Snapshot> for BranchCountWeighter {
    fn weight(&self, _: &String, snapshot: &Snapshot) -> u64 {
        // A record heavier than one shard of the cache would not be cached at all.
        1 + snapshot
            .get_record()
            .map_or(0, |record| record.branches.len().min(1000) as u64)
    }
}

/// The last record of a deleted tenant, kept until its logs and objects are gone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeletedTenant {
    pub record: Arc<TenantRecord>,
    pub deleted_at: Timestamp,
}

impl StoredRecord for DeletedTenant {
    const NAME: &str = "deleted tenant";
    const MAGIC: [u8; 4] = *b"BDEL";
    type Version1 = version_1::DeletedTenant;
    type Version2 = version_2::DeletedTenant;
}

pub struct Catalog {
    pub(crate) format: ClusterFormat,
    pub(crate) suggested_heads: SuggestedHeads,
    pub(crate) objects: ObjectClient,
    pub(crate) update_queues: UpdateQueues,
    /// The latest writes of this process, by tenant name.
    pub(crate) write_series: Cache<String, WriteSeries>,
    /// The newest cluster record that this process has read or written.
    pub(crate) observed_cluster: parking_lot::Mutex<ClusterRecord>,
    /// Set by `track_versions`.
    pub(crate) pending_versions: OnceLock<Arc<PendingVersions>>,
    /// Set by `watch_activations`.
    pub(crate) activations: OnceLock<tokio::sync::mpsc::UnboundedSender<crate::Activation>>,
    /// Set by `set_keeper`.
    pub(crate) keeper: OnceLock<Box<dyn crate::RecordKeeper>>,
    /// Set by `set_version_file`.
    pub(crate) version_file: OnceLock<Arc<dyn crate::VersionFile>>,
    cache: Cache<String, Snapshot, BranchCountWeighter>,
    /// Makes the version comparison and the insertion into `cache` atomic.
    cache_update_lock: parking_lot::Mutex<()>,
}

impl Catalog {
    /// Writes the newest format, so a node that changes records uses `with_format`.
    pub fn new(objects: &ObjectClient) -> Arc<Self> {
        Self::with_format(objects, ClusterFormat::new(FormatVersion::NEWEST))
    }

    pub fn with_format(objects: &ObjectClient, format: ClusterFormat) -> Arc<Self> {
        Arc::new(Self {
            format,
            objects: objects.with_slow_writes(STORE_TIMEOUT),
            update_queues: UpdateQueues::default(),
            write_series: Cache::new(WRITTEN_TENANTS_MAX),
            suggested_heads: SuggestedHeads::default(),
            observed_cluster: Default::default(),
            pending_versions: OnceLock::new(),
            activations: OnceLock::new(),
            keeper: OnceLock::new(),
            version_file: OnceLock::new(),
            cache: Cache::with_weighter(30_000, CACHED_BRANCHES_MAX, BranchCountWeighter),
            cache_update_lock: parking_lot::Mutex::default(),
        })
    }

    /// Returns a record that was current at most `age_max` before the call. An absent tenant is
    /// always confirmed by a read.
    pub async fn get_tenant(
        &self,
        name: &str,
        age_max: Duration,
    ) -> Result<Arc<TenantRecord>, Error> {
        match self.get_cached_tenant(name, age_max) {
            Some(record) => Ok(record),
            None => Ok(self.read_snapshot(name).await?.get_tenant(name)?.clone()),
        }
    }

    pub fn get_cached_tenant(&self, name: &str, age_max: Duration) -> Option<Arc<TenantRecord>> {
        let snapshot = self.get_cached_snapshot(name)?;
        let record = snapshot.get_tenant(name).ok()?;
        (snapshot.observed_at.elapsed() < age_max).then(|| record.clone())
    }

    /// Returns the current record, also of a tenant whose deletion is unfinished.
    pub async fn read_stored_tenant(&self, name: &str) -> Result<Arc<TenantRecord>, Error> {
        Ok(self
            .read_snapshot(name)
            .await?
            .get_stored_tenant(name)?
            .clone())
    }

    /// Returns the sorted names of the tenants that are not deleted.
    pub async fn list_tenants(&self) -> Result<Vec<String>, Error> {
        let (names, markers) = tokio::join!(
            self.list_stored_tenants(),
            self.objects.list_objects(DELETING_PREFIX)
        );
        let (mut names, markers) = (names?, markers?);
        let mut reads = Vec::new();
        for marker in &markers {
            if let Some((name, _)) = marker.key[DELETING_PREFIX.len()..].split_once('.')
                && names.binary_search_by_key(&name, String::as_str).is_ok()
            {
                reads.push(async move {
                    let is_deleted = self.read_snapshot(name).await?.get_tenant(name).is_err();
                    Ok::<_, Error>(is_deleted.then_some(name))
                });
            }
        }
        let deleted: HashSet<&str> = try_join_all(reads).await?.into_iter().flatten().collect();
        names.retain(|name| !deleted.contains(name.as_str()));
        Ok(names)
    }

    /// Like `list_tenants`, but includes the tenants whose deletion is unfinished.
    pub async fn list_stored_tenants(&self) -> Result<Vec<String>, Error> {
        self.list_names(|size| size > stored::TOMBSTONE_BYTES_MAX)
            .await
    }

    /// Returns the names whose tenant is purged, or whose record is truncated to a tombstone's size.
    pub async fn list_tombstones(&self) -> Result<Vec<String>, Error> {
        self.list_names(|size| size <= stored::TOMBSTONE_BYTES_MAX)
            .await
    }

    /// Fails with `Corrupt` if an object that the next creation of the purged tenant `name` reads is damaged.
    pub async fn check_tombstone(&self, name: &str) -> Result<(), Error> {
        let snapshot = self.fetch_snapshot(name).await?;
        self.read_final_operations(name, &snapshot).await.map(drop)
    }

    async fn list_names(&self, is_size_listed: fn(u64) -> bool) -> Result<Vec<String>, Error> {
        let objects = self
            .objects
            .list_objects(stored::TENANT_PREFIX)
            .await?
            .into_iter();
        Ok(objects
            .filter(|object| is_size_listed(object.size))
            .map(|object| object.key[stored::TENANT_PREFIX.len()..].to_owned())
            .collect())
    }

    /// Stores `record`, whose only branch identifies the operation. If an earlier attempt of that
    /// operation created the tenant, returns that tenant. Refuses with `Outdated` while the
    /// deletion of a previous tenant of that name is unfinished.
    pub async fn create_tenant(&self, record: TenantRecord) -> Result<Arc<TenantRecord>, Error> {
        let name = record.name.clone();
        let operation = record.iter_branches().next().map(|branch| branch.creation);
        let deadline = BootInstant::now() + STORE_TIMEOUT;
        // Most names are new, so the first attempt assumes that the key is absent.
        let mut snapshot = Snapshot {
            stored: None,
            observed_at: BootInstant::now(),
        };
        loop {
            match snapshot.get_record() {
                Some(existing) if existing.is_deleted => return Err(Refusal::Outdated.into()),
                Some(existing) => {
                    return match operation.and_then(|id| existing.find_created_branch(id)) {
                        Some(_) => Ok(existing.clone()),
                        None => Err(Refusal::DuplicateTenant { tenant: name }.into()),
                    };
                }
                None => {
                    let mut record = record.clone();
                    record.version = match &snapshot.stored {
                        Some((tombstone, _)) => tombstone.get_version() + 1,
                        None => stored::get_first_version(record.created_at),
                    };
                    let inherited = self.read_final_operations(&name, &snapshot).await?;
                    if operation.is_some_and(|id| inherited.contains(&id)) {
                        return Err(Refusal::RemovedResult { subject: "tenant" }.into());
                    }
                    record.inherit_operations(&inherited);
                    let record = Arc::new(record);
                    if self
                        .write_entry(&name, &snapshot, Entry::Tenant(record.clone()))
                        .await?
                    {
                        if !inherited.is_empty() {
                            self.remove_final_operations(&record);
                        }
                        return Ok(record);
                    }
                }
            }
            // This read may follow the deadline, because a repeated request has not read the record yet.
            let timeout = deadline - BootInstant::now() + LAST_READ_TIMEOUT;
            let read = tokio::time::timeout(timeout, self.read_snapshot(&name)).await;
            snapshot = read.map_err(|_| Error::unconfirmed_write())??;
            if BootInstant::now() > deadline && snapshot.get_record().is_none() {
                return Err(Error::unconfirmed_write());
            }
        }
    }

    /// Must precede the write that marks `tenant` as deleted. It makes listings read the record.
    pub async fn announce_deletion(&self, tenant: &TenantRecord) -> Result<(), Error> {
        Ok(self
            .objects
            .put_object(&get_deleting_key(tenant), Default::default())
            .await?)
    }

    /// Returns the record of a tenant that is marked as deleted and still holds `name`.
    pub async fn read_unfinished_deletion(
        &self,
        name: &str,
    ) -> Result<Option<Arc<TenantRecord>>, Error> {
        let snapshot = self.read_snapshot(name).await?;
        Ok(snapshot
            .get_record()
            .filter(|record| record.is_deleted)
            .cloned())
    }

    /// Applies `change` to the record that holds `name`, even if it is marked as deleted. `change`
    /// runs again after a write whose outcome is unknown.
    pub async fn update_deletion(
        &self,
        name: &str,
        change: impl Fn(&mut TenantRecord) -> Result<(), Refusal>,
    ) -> Result<Arc<TenantRecord>, Error> {
        let deadline = BootInstant::now() + STORE_TIMEOUT;
        while BootInstant::now() < deadline {
            let snapshot = self.read_snapshot(name).await?;
            let current = snapshot.get_stored_tenant(name)?;
            let mut record = TenantRecord::clone(current);
            change(&mut record)?;
            if record == **current {
                return Ok(current.clone());
            }
            record.version += 1;
            let record = Arc::new(record);
            if self
                .write_entry(name, &snapshot, Entry::Tenant(record.clone()))
                .await?
            {
                return Ok(record);
            }
        }
        Err(Error::unconfirmed_write())
    }

    /// Returns whether the deletion request `operation` has deleted a tenant called `name`.
    pub async fn is_deleted_by(&self, name: &str, operation: OperationId) -> Result<bool, Error> {
        let snapshot = self.read_snapshot(name).await?;
        Ok(match snapshot.get_record() {
            Some(record) => record.find_operation(operation).is_some(),
            None => {
                let operations = self.read_final_operations(name, &snapshot).await?;
                operations.contains(&operation)
            }
        })
    }

    /// If tenant `id` is marked as deleted, queues it for purging and frees its name. The caller has
    /// fenced its writers.
    pub async fn finish_deletion(&self, name: &str, id: TenantId) -> Result<(), Error> {
        let deadline = BootInstant::now() + STORE_TIMEOUT;
        while BootInstant::now() < deadline {
            let snapshot = self.read_snapshot(name).await?;
            let Some(record) = snapshot
                .get_record()
                .filter(|record| record.is_deleted && record.id == id)
                .filter(|record| record.recoverable_since.is_none())
            else {
                return Ok(());
            };
            self.store_deleted_tenant(record.clone()).await?;
            self.store_final_operations(record).await?;
            let tombstone = Entry::Tombstone {
                version: record.version + 1,
                // No request follows a deletion.
                deletion: record.recent_operations.last().map(|(id, _)| *id),
            };
            if self.write_entry(name, &snapshot, tombstone).await? {
                return Ok(());
            }
        }
        Err(Error::unconfirmed_write())
    }

    /// Queues the tenant's logs and objects for their purge.
    pub async fn store_deleted_tenant(&self, record: Arc<TenantRecord>) -> Result<(), Error> {
        let (key, deleted_at) = (get_deleted_key(record.id), Timestamp::now());
        let deleted = DeletedTenant { record, deleted_at };
        let bytes = encode_record(&deleted, self.format.get_version())?;
        Ok(self.objects.put_object(&key, bytes.into()).await?)
    }

    pub async fn list_deleted_tenants(&self) -> Result<Vec<TenantId>, Error> {
        let objects = self.objects.list_objects(DELETED_PREFIX).await?.into_iter();
        Ok(objects
            .filter_map(|object| object.key[DELETED_PREFIX.len()..].parse().ok())
            .collect())
    }

    pub async fn get_deleted_tenant(&self, id: TenantId) -> Result<Option<DeletedTenant>, Error> {
        let key = get_deleted_key(id);
        let object = self.objects.get_object(&key).await?;
        let decoded = object.map(|object| decode_record(&key, &object.bytes, &self.format));
        decoded.transpose()
    }

    pub async fn remove_deleted_tenant(&self, tenant: &TenantRecord) -> Result<(), Error> {
        let prefix = crate::purged_creations::get_creation_prefix(tenant.id);
        self.objects.delete_prefix(&prefix).await?;
        self.objects
            .delete_object(&get_deleting_key(tenant))
            .await?;
        Ok(self
            .objects
            .delete_object(&get_deleted_key(tenant.id))
            .await?)
    }

    pub(crate) fn get_cached_snapshot(&self, name: &str) -> Option<Snapshot> {
        self.cache.get(name)
    }

    /// Refuses an earlier record that was put back. Its writer generations would fence nothing, and
    /// hosts would ignore its changes.
    pub(crate) async fn read_snapshot(&self, name: &str) -> Result<Snapshot, Error> {
        let (earlier, local) = (self.get_cached_snapshot(name), self.get_local_version(name));
        let (mut snapshot, copied) = self.fetch_snapshot_and_version(name).await?;
        if copied.is_some_and(|version| snapshot.is_older_than(version)) {
            // A write may have come between the two reads.
            snapshot = self.fetch_snapshot(name).await?;
        }
        let cached = earlier.as_ref().and_then(Snapshot::get_record);
        let mut known = cached
            .map(|it| TenantVersion::from_record(it))
            .into_iter()
            .chain(local)
            .chain(copied);
        if let Some(newest) = known.find(|version| snapshot.is_older_than(*version)) {
            let reason = format!(
                "it has version {}, but had version {}; put back its newest version, or see docs/operations.md",
                snapshot.get_version(),
                newest.number
            );
            return Err(Error::new_corrupt_record(
                &stored::get_tenant_key(name),
                reason,
            ));
        }
        if let Some((entry, _)) = &snapshot.stored {
            let key = stored::get_tenant_key(name);
            let version = LocalVersion::from_entry(entry, false);
            if copied.is_some_and(|copied| copied.number >= version.number) {
                self.raise_local_version(&key, version);
            } else {
                self.store_local_version(&key, version).await;
            }
        }
        // Its writer may have stopped before the log nodes had this version.
        if let Some(record) = snapshot.get_record()
            && cached.is_none_or(|cached| cached.version != record.version)
            && copied.is_none_or(|copied| copied.number < record.version)
        {
            self.keep_and_queue_version(record, false).await;
        }
        self.cache_snapshot(name, &snapshot);
        Ok(snapshot)
    }

    async fn fetch_snapshot_and_version(
        &self,
        name: &str,
    ) -> Result<(Snapshot, Option<TenantVersion>), Error> {
        let version = Box::pin(self.read_newest_version(name));
        match select(version, pin!(self.fetch_snapshot(name))).await {
            Either::Left((version, snapshot)) => Ok((snapshot.await?, version)),
            Either::Right((snapshot, version)) => {
                let version = tokio::time::timeout(VERSION_READ_TIMEOUT, version);
                Ok((snapshot?, version.await.unwrap_or(None)))
            }
        }
    }

    pub(crate) async fn fetch_snapshot(&self, name: &str) -> Result<Snapshot, Error> {
        let (key, observed_at) = (stored::get_tenant_key(name), BootInstant::now());
        let stored = match self.objects.get_object(&key).await? {
            Some(object) => Some((
                Entry::decode(&key, &object.bytes, &self.format)?,
                object.version,
            )),
            None => None,
        };
        Ok(Snapshot {
            stored,
            observed_at,
        })
    }

    /// Returns whether `entry` is known to have replaced `expected`.
    pub(crate) async fn write_entry(
        &self,
        name: &str,
        expected: &Snapshot,
        entry: Entry,
    ) -> Result<bool, Error> {
        let outcome = self.swap_entry(name, expected, entry, &|| true).await?;
        Ok(matches!(outcome, CasOutcome::Written(_)))
    }

    pub(crate) async fn swap_entry(
        &self,
        name: &str,
        expected: &Snapshot,
        entry: Entry,
        is_current: RetryCondition<'_>,
    ) -> Result<CasOutcome, Error> {
        let key = stored::get_tenant_key(name);
        let bytes = entry.encode(rand::random(), self.format.get_version())?;
        self.announce_activation(expected, &entry);
        let expected = expected.stored.as_ref().map(|(_, version)| version);
        let observed_at = BootInstant::now();
        let outcome = self
            .objects
            .compare_and_swap_while(&key, expected, bytes.into(), is_current)
            .await?;
        if let CasOutcome::Written(version) = &outcome {
            let keep = async {
                match &entry {
                    Entry::Tenant(record) => self.keep_and_queue_version(record, true).await,
                    Entry::Tombstone { .. } => drop(self.keep_entry(name, &entry).await),
                }
            };
            let version_write =
                self.store_local_version(&key, LocalVersion::from_entry(&entry, true));
            tokio::join!(version_write, keep);
            let snapshot = Snapshot {
                stored: Some((entry, version.clone())),
                observed_at,
            };
            self.cache_snapshot(name, &snapshot);
        }
        Ok(outcome)
    }

    fn cache_snapshot(&self, name: &str, snapshot: &Snapshot) {
        let get_order = |snapshot: &Snapshot| (snapshot.get_version(), snapshot.observed_at);
        let _guard = self.cache_update_lock.lock();
        let cached = self.cache.peek(name);
        if snapshot.stored.is_some()
            && cached.is_none_or(|old| get_order(&old) < get_order(snapshot))
        {
            self.cache.insert(name.to_owned(), snapshot.clone());
        }
    }
}

fn get_deleted_key(id: TenantId) -> String {
    format!("{DELETED_PREFIX}{id}")
}

fn get_deleting_key(tenant: &TenantRecord) -> String {
    format!("{DELETING_PREFIX}{}.{}", tenant.name, tenant.id)
}

pub(crate) fn refuse_unknown_tenant(name: &str) -> Refusal {
    Refusal::UnknownTenant {
        tenant: name.to_owned(),
    }
}
