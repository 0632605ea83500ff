//! The supported major versions.

use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

/// A major version of PostgreSQL. Its text and its serialized form are its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub enum MajorVersion {
    V15 = 15,
    V18 = 18,
}

#[derive(Debug, thiserror::Error)]
#[error("PostgreSQL major version `{0}` is not supported: use 15 or 18")]
pub struct UnsupportedVersion(String);

/// Evaluates `$body` with `$module` as the name of the module of `$version`.
///
/// ```
/// let version = pg_abi::MajorVersion::V18;
/// assert_eq!(pg_abi::with_version!(version, abi => abi::PG_MAJORVERSION_NUM), 18);
/// ```
#[macro_export]
macro_rules! with_version {
    ($version:expr, $module:ident => $body:expr) => {
        match $version {
            $crate::MajorVersion::V15 => {
                use $crate::v15 as $module;
                $body
            }
            $crate::MajorVersion::V18 => {
                use $crate::v18 as $module;
                $body
            }
        }
    };
}

impl MajorVersion {
    /// Oldest first.
    pub const ALL: [Self; 2] = [Self::V15, Self::V18];
}

impl From<MajorVersion> for u32 {
    fn from(version: MajorVersion) -> Self {
        version as Self
    }
}

impl TryFrom<u32> for MajorVersion {
    type Error = UnsupportedVersion;

    fn try_from(number: u32) -> Result<Self, Self::Error> {
        Self::ALL
            .into_iter()
            .find(|&version| u32::from(version) == number)
            .ok_or_else(|| UnsupportedVersion(number.to_string()))
    }
}

impl FromStr for MajorVersion {
    type Err = UnsupportedVersion;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = text.trim().parse::<u32>();
        Self::try_from(number.map_err(|_| UnsupportedVersion(text.to_owned()))?)
    }
}

impl fmt::Display for MajorVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        u32::from(*self).fmt(formatter)
    }
}
