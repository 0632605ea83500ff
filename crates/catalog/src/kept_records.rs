//! Copies of changed records outside the object store, for as long as the backup lacks them.
//!
//! Invariant: a process uses a version of a tenant's record only after that version was offered to
//! the keeper. Its writer does that, and so does a reader unless the copy of the version, which is
//! written afterwards, shows that it has been done.

use crate::{
    Catalog, ClusterRecord, Error, RetentionRecord, TenantRecord, cluster,
    encoding::{decode_record, encode_record},
    stored::{Entry, TENANT_PREFIX},
};
use futures::future::BoxFuture;
use object_client::CasOutcome;
use std::sync::Arc;
use types::{FormatVersion, KeptRecord};

pub trait RecordKeeper: Send + Sync {
    /// Returns whether the cluster has a backup.
    fn is_needed(&self) -> bool;
    /// Returns whether `record` is durable.
    fn keep_record(&self, record: KeptRecord) -> BoxFuture<'_, bool>;
}

impl Catalog {
    /// Call it once, before the first request.
    pub fn set_keeper(&self, keeper: Box<dyn RecordKeeper>) {
        assert!(self.keeper.set(keeper).is_ok(), "keeper must be set once");
    }

    /// Returns false if the attempt must be repeated.
    async fn offer_record(
        &self,
        key: String,
        version: u64,
        encode: impl FnOnce(FormatVersion) -> Result<Vec<u8>, Error>,
    ) -> bool {
        let Some(keeper) = self.keeper.get().filter(|keeper| keeper.is_needed()) else {
            return true;
        };
        let Ok(bytes) = encode(FormatVersion::NEWEST).map(Into::into) else {
            return false;
        };
        let record = KeptRecord {
            key,
            version,
            bytes,
        };
        keeper.keep_record(record).await
    }

    pub(crate) async fn keep_entry(&self, name: &str, entry: &Entry) -> bool {
        let key = crate::stored::get_tenant_key(name);
        let encode = |version| entry.encode(rand::random(), version);
        self.offer_record(key, entry.get_version(), encode).await
    }

    /// The replacement of a lost record must not displace the original in the backup.
    pub(crate) async fn keep_cluster(&self, record: &ClusterRecord) {
        if record.retention != RetentionRecord::LOST {
            let encode = |version| encode_record(record, version);
            self.offer_record(cluster::KEY.to_owned(), record.version, encode)
                .await;
        }
    }

    /// Returns the version of the object `key`, which a log node may keep.
    pub fn decode_kept_version(&self, key: &str, bytes: &[u8]) -> Result<u64, Error> {
        if key.starts_with(TENANT_PREFIX) {
            Ok(Entry::decode(key, bytes, &self.format)?.get_version())
        } else {
            Ok(decode_record::<ClusterRecord>(key, bytes, &self.format)?.version)
        }
    }

    /// Stores `kept` unless the store has that version or a later one, and returns whether it did.
    /// A tenant whose name has passed on is queued for its purge. One that `kept` displaces gets another name.
    pub async fn restore_kept_record(&self, kept: &KeptRecord) -> Result<bool, Error> {
        let key = &kept.key;
        let version = self.decode_kept_version(key, &kept.bytes)?;
        let tenant = self.decode_tenant(key, &kept.bytes);
        loop {
            let stored = self.objects.get_object(key).await?;
            let stored_bytes = stored.as_ref().map(|object| &object.bytes[..]);
            let stored_version = stored_bytes.map(|bytes| self.decode_kept_version(key, bytes));
            if matches!(stored_version, Some(Ok(stored)) if stored >= version) {
                return Ok(false);
            }
            if let Some(previous) = stored_bytes.and_then(|bytes| self.decode_tenant(key, bytes))
                && tenant.as_ref().is_none_or(|next| next.id != previous.id)
            {
                if previous.is_displaced_by(version) {
                    self.store_displaced_tenant(&previous).await?;
                } else {
                    self.store_deleted_tenant(previous).await?;
                }
            }
            if let Some(tenant) = tenant.as_ref().filter(|tenant| tenant.is_deleted) {
                self.announce_deletion(tenant).await?;
            }
            let bytes = match stored_bytes.filter(|_| key == cluster::KEY) {
                Some(stored) => self.keep_known_retention(stored, &kept.bytes)?,
                None => None,
            };
            let bytes = bytes.map_or_else(|| kept.bytes.clone(), Into::into);
            let expected = stored.as_ref().map(|object| &object.version);
            let write = self.objects.compare_and_swap(key, expected, bytes);
            if let CasOutcome::Written(_) = write.await? {
                return Ok(true);
            }
        }
    }

    /// If the cluster record `next` replaces one that the primary has lost, returns it with the window of `stored`.
    fn keep_known_retention(&self, stored: &[u8], next: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        let decode = |bytes| decode_record::<ClusterRecord>(cluster::KEY, bytes, &self.format);
        let mut record = decode(next)?;
        match decode(stored) {
            Ok(stored) if stored.retention.is_known() && !record.retention.is_known() => {
                record.retention = stored.retention;
                encode_record(&record, FormatVersion::NEWEST).map(Some)
            }
            _ => Ok(None),
        }
    }

    async fn store_displaced_tenant(&self, tenant: &TenantRecord) -> Result<(), Error> {
        let mut record = tenant.clone();
        record.name = tenant.format_displaced_name();
        if record.is_deleted {
            self.announce_deletion(&record).await?;
        }
        let key = crate::stored::get_tenant_key(&record.name);
        let bytes = Entry::Tenant(record.into()).encode(rand::random(), FormatVersion::NEWEST)?;
        match (self.objects.compare_and_swap(&key, None, bytes.into())).await? {
            CasOutcome::Indeterminate => Err(Error::unconfirmed_write()),
            // A conflict is with an earlier attempt, because the name has the tenant's ID.
            CasOutcome::Written(_) | CasOutcome::Conflict => Ok(()),
        }
    }

    /// Like `restore_kept_record`, for a recovery. The backup's layers may not reach the horizons of
    /// `kept`, so each branch keeps the stored record's cut, and with it the log that replaces them.
    pub async fn restore_without_layers(&self, kept: &KeptRecord) -> Result<bool, Error> {
        let Some(mut record) = self.decode_tenant(&kept.key, &kept.bytes) else {
            return self.restore_kept_record(kept).await;
        };
        let object = self.objects.get_object(&kept.key).await?;
        let stored = object.and_then(|object| self.decode_tenant(&kept.key, &object.bytes));
        for branch in Arc::make_mut(&mut record).branches.values_mut() {
            let previous = stored.as_ref().and_then(|it| it.branches.get(&branch.id));
            let cut = previous.map_or(branch.start, |previous| previous.horizon.cut);
            Arc::make_mut(branch).horizon.cut = cut;
        }
        let bytes = Entry::Tenant(record).encode(rand::random(), FormatVersion::NEWEST)?;
        let adjusted = KeptRecord {
            bytes: bytes.into(),
            ..kept.clone()
        };
        self.restore_kept_record(&adjusted).await
    }

    /// Returns `None` for a tombstone, or any other object.
    pub fn decode_tenant(&self, key: &str, bytes: &[u8]) -> Option<Arc<TenantRecord>> {
        match Entry::decode(key, bytes, &self.format) {
            Ok(Entry::Tenant(record)) => Some(record),
            _ => None,
        }
    }
}
