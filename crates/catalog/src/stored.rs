//! The keys and encodings of tenant records.
//!
//! The key of a name is never deleted, because a delayed DELETE could remove a later tenant of
//! that name. A deleted tenant leaves a tombstone instead.

use crate::{
    Error, OperationId, TenantRecord,
    encoding::{StoredRecord, decode_record, encode_record},
    version_1, version_2,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use types::{ClusterFormat, FormatVersion, Timestamp};

pub(crate) const TENANT_PREFIX: &str = "catalog/tenants/";

/// A tombstone is smaller than this and a record is larger, so a listing tells them apart.
pub(crate) const TOMBSTONE_BYTES_MAX: u64 = 64;

/// Leaves room in a name for the suffix of a displaced tenant.
const DISPLACED_NAME_PREFIX_BYTES_MAX: usize = 24;
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Entry {
    /// The next tenant of the name inherits `deletion`, so a repetition of it cannot delete that one.
    Tombstone {
        version: u64,
        deletion: Option<OperationId>,
    },
    Tenant(Arc<TenantRecord>),
}

/// The body of a tenant's key.
#[derive(PartialEq, Serialize, Deserialize)]
struct Write {
    /// Makes the bytes of each write distinct, also between two equal changes.
    id: u64,
    entry: Entry,
}

impl StoredRecord for Write {
    const NAME: &str = "tenant record";
    const MAGIC: [u8; 4] = *b"BTEN";
    type Version1 = version_1::Write;
    type Version2 = version_2::Write;
}

impl Entry {
    pub(crate) fn get_version(&self) -> u64 {
        match self {
            Self::Tombstone { version, .. } => *version,
            Self::Tenant(record) => record.version,
        }
    }

    pub(crate) fn encode(&self, write_id: u64, version: FormatVersion) -> Result<Vec<u8>, Error> {
        let version = match self {
            // Field names would not fit in `TOMBSTONE_BYTES_MAX`.
            Self::Tombstone { .. } => FormatVersion::V2,
            Self::Tenant(_) => version,
        };
        let write = Write {
            id: write_id,
            entry: self.clone(),
        };
        let envelope = encode_record(&write, version)?;
        Ok(zstd::bulk::compress(&envelope, COMPRESSION_LEVEL).expect("compression cannot fail"))
    }

    pub(crate) fn decode(key: &str, bytes: &[u8], format: &ClusterFormat) -> Result<Self, Error> {
        let envelope =
            zstd::decode_all(bytes).map_err(|error| Error::new_corrupt_record(key, error))?;
        Ok(decode_record::<Write>(key, &envelope, format)?.entry)
    }
}

/// Returns the version with which an absent key starts. Every write adds 1, also across tombstones, so
/// a key that the store has lost and that is created again never continues its earlier versions.
pub(crate) fn get_first_version(created_at: Timestamp) -> u64 {
    (created_at.duration_since(Timestamp::ZERO).as_secs() << u32::BITS) + 1
}

impl TenantRecord {
    /// Returns whether the entry with `version` was written to this record's key after the store had
    /// lost that key. This tenant was then never deleted, so its record must be kept.
    pub fn is_displaced_by(&self, version: u64) -> bool {
        let is_purging = self.is_deleted && self.recoverable_since.is_none();
        !is_purging && version >> u32::BITS > self.version >> u32::BITS
    }

    /// Returns the name under which a backup keeps this tenant once it is displaced.
    pub fn format_displaced_name(&self) -> String {
        let prefix = &self.name[..self.name.len().min(DISPLACED_NAME_PREFIX_BYTES_MAX)];
        format!("{prefix}-lost-{}", self.id)
    }
}

pub(crate) fn get_tenant_key(name: &str) -> String {
    format!("{TENANT_PREFIX}{name}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn largest_tombstone_is_within_the_listing_limit() {
        let tombstone = Entry::Tombstone {
            version: 0xf1e2_d3c4_b5a6_9788,
            deletion: Some(OperationId(0xfedc_ba98_7654_3210)),
        };
        let bytes = tombstone.encode(0xf00d_cafe_1357_9bdf, FormatVersion::NEWEST);
        assert!(bytes.unwrap().len() as u64 <= TOMBSTONE_BYTES_MAX);
    }
}
