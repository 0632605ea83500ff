//! The keys and encodings of tenant records.
//!
//! The key of a name is never deleted, because a delayed DELETE could remove a later tenant of
//! that name. A deleted tenant leaves a tombstone instead.

use crate::{Error, OperationId, TenantRecord, version_1};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use types::envelope::Format;

pub(crate) const TENANT_PREFIX: &str = "catalog/tenants/";

/// A tombstone is smaller than this and a record is larger, so a listing tells them apart.
pub(crate) const TOMBSTONE_BYTES_MAX: u64 = 64;

const TENANT_FORMAT: Format = Format {
    name: "tenant record",
    magic: *b"BTEN",
    version: 2,
};
const COMPRESSION_LEVEL: i32 = 1;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Entry {
    /// The next tenant of the name inherits `deletion`, so a repetition of it cannot delete that one.
    Tombstone {
        version: u64,
        deletion: Option<OperationId>,
    },
    Tenant(Arc<TenantRecord>),
}

/// The body of a tenant's key.
#[derive(Serialize, Deserialize)]
pub(crate) struct Write {
    /// Makes the bytes of each write distinct, also between two equal changes.
    pub id: u64,
    pub entry: Entry,
}

impl Entry {
    pub(crate) fn get_version(&self) -> u64 {
        match self {
            Self::Tombstone { version, .. } => *version,
            Self::Tenant(record) => record.version,
        }
    }

    pub(crate) fn encode(&self, write_id: u64) -> Vec<u8> {
        let envelope = TENANT_FORMAT.encode(&Write {
            id: write_id,
            entry: self.clone(),
        });
        zstd::bulk::compress(&envelope, COMPRESSION_LEVEL).expect("compression cannot fail")
    }

    pub(crate) fn decode(key: &str, bytes: &[u8]) -> Result<Self, Error> {
        let envelope =
            zstd::decode_all(bytes).map_err(|error| Error::new_corrupt_record(key, error))?;
        let decoded = TENANT_FORMAT.decode_or_migrate::<version_1::Write, Write>(&envelope);
        Ok(decoded
            .map_err(|error| Error::new_corrupt_record(key, error))?
            .entry)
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
        assert!(tombstone.encode(0xf00d_cafe_1357_9bdf).len() as u64 <= TOMBSTONE_BYTES_MAX);
    }
}
