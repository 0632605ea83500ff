//! The cluster's format version, which says what every node understands.
//! docs/formats.md has the rules for using it.

use serde::{Deserialize, Serialize};
use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicU16, Ordering},
    },
};

/// A set of stored formats, messages and behaviours. A later release may report a higher number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FormatVersion(pub u16);

impl FormatVersion {
    /// The version of every program and cluster that reports none.
    pub const V2: Self = Self(2);
    pub const V3: Self = Self(3);
    pub const V4: Self = Self(4);
    /// The highest version that this program supports.
    pub const NEWEST: Self = Self::V4;
}

impl Default for FormatVersion {
    fn default() -> Self {
        Self::V2
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The highest version that this process knows its cluster to have. Clones share the value.
///
/// It can lag behind the cluster's, so it gates what is written and sent, never what is accepted.
#[derive(Clone, Debug)]
pub struct ClusterFormat(Arc<AtomicU16>);

impl ClusterFormat {
    pub fn new(version: FormatVersion) -> Self {
        Self(Arc::new(version.0.into()))
    }

    pub fn get_version(&self) -> FormatVersion {
        FormatVersion(self.0.load(Ordering::Acquire))
    }

    /// Returns true only if every node of the cluster supports `version`, now and in the future.
    pub fn supports(&self, version: FormatVersion) -> bool {
        self.get_version() >= version
    }

    /// Records that the cluster has at least `version`.
    pub fn raise_version(&self, version: FormatVersion) {
        self.0.fetch_max(version.0, Ordering::AcqRel);
    }
}
