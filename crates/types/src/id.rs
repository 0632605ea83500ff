//! Random identifiers. An identifier is never reused, so object keys built from one are not either.

use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};
use std::{fmt, num::ParseIntError, str::FromStr};

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub u64);

        impl $name {
            pub fn generate() -> Self {
                Self(rand::random())
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:016x}", self.0)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                u64::from_str_radix(text, 16).map(Self)
            }
        }
    };
}

define_id!(TenantId);
define_id!(BranchId);
define_id!(
    /// An immutable, freshly initialized data directory from which tenants start.
    TemplateId
);
define_id!(
    /// The identity of a log node's disk. An empty or damaged disk gets a new one.
    DiskId
);
define_id!(
    /// Consecutive processes of a log node, between which its disk was provably not rolled back.
    Incarnation
);

impl Incarnation {
    /// The run that created the disk identity. Every later run has a random value.
    pub const FIRST: Self = Self(0);
}

impl TemplateId {
    pub fn get_object_key(self) -> String {
        format!("templates/{self}")
    }
}

/// Identifies one branch, and so one log. Displays as `tenant/branch`, its infix in object keys.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize_tuple, Deserialize_tuple,
)]
pub struct BranchKey {
    pub tenant: TenantId,
    pub branch: BranchId,
}

impl fmt::Display for BranchKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.tenant, self.branch)
    }
}

/// A node's name and the `host:port` of its RPC listener. A name keeps its address.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeAddress {
    pub name: String,
    pub address: String,
}
