//! Values that a read has materialized from several chains. A busy page has deltas in every run,
//! and its next read starts from such a value instead.
//!
//! Invariant: a cached value replaces only the start of a fold that the layers still describe. A
//! summary moves or drops tombstones, so the absence of newer versions alone does not prove it valid.

use std::sync::Arc;

use bytes::Bytes;
use types::{Key, Lsn, TenantId};

use super::Cache;

/// A key's value at every LSN from `first_lsn` up to and including `last_lsn`.
#[derive(Clone)]
pub(crate) struct CachedValue {
    pub first_lsn: Lsn,
    pub last_lsn: Lsn,
    pub bytes: Bytes,
}

/// The cached values that one read may use. They belong to a handle, and so to one shard.
#[derive(Clone)]
pub(crate) struct ValueScope {
    pub cache: Arc<Cache>,
    pub tenant: TenantId,
    /// The writer ID of the branch's handle, and the LSN of the read.
    pub branch: (u64, Lsn),
    /// The parent's writer ID, and the LSN up to which the read sees the parent.
    pub parent: Option<(u64, Lsn)>,
}

impl ValueScope {
    /// Returns a value that `key` has had in the read's lineage, up to the read's LSN.
    pub fn get_value(&self, key: Key) -> Option<CachedValue> {
        let get_visible = |(writer_id, lsn): (u64, Lsn)| {
            let value: CachedValue = self
                .cache
                .memory
                .get_item((self.tenant, writer_id, key.0))?;
            let last_lsn = value.last_lsn.min(lsn);
            (value.first_lsn <= lsn).then_some(CachedValue { last_lsn, ..value })
        };
        get_visible(self.branch).or_else(|| get_visible(self.parent?))
    }

    /// `bytes` is the value from the version at `first_lsn` up to the read's LSN.
    pub fn insert_value(&self, key: Key, first_lsn: Lsn, bytes: Bytes) {
        let (writer_id, last_lsn) = self.branch;
        let value = CachedValue {
            first_lsn,
            last_lsn,
            bytes,
        };
        self.cache
            .memory
            .insert_item((self.tenant, writer_id, key.0), value);
    }
}
