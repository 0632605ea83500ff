//! A catalog object that log nodes keep until the backup has it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeptRecord {
    /// The key of a tenant's record, or of the cluster's.
    pub key: String,
    /// The version in the record, which rises with each write of `key`.
    pub version: u64,
    pub bytes: Bytes,
}
