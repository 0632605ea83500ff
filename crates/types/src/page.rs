//! Addresses of pages, and their distribution over shards.

use serde::{Deserialize, Serialize};
use serde_tuple::{Deserialize_tuple, Serialize_tuple};
use std::fmt;

pub const PAGE_BYTES: usize = pg_abi::BLCKSZ as usize;

/// Consecutive blocks of one relation that belong to the same shard: 16 MiB.
pub const STRIPE_BLOCK_COUNT: u32 = 2048;

/// The key of a versioned value in the layers, which order keys but do not interpret them.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Key(pub u128);

/// A relation's storage. Tenants have no tablespaces: `database` is 0 for `global/`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize_tuple, Deserialize_tuple,
)]
pub struct RelationId {
    pub database: u32,
    pub file_number: u32,
}

/// Discriminants are PostgreSQL's fork numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Fork {
    Main = 0,
    FreeSpaceMap = 1,
    VisibilityMap = 2,
    Init = 3,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Slru {
    TransactionStatus,
    MultixactOffsets,
    MultixactMembers,
}

impl Slru {
    pub const PAGES_PER_SEGMENT: u32 = pg_abi::SLRU_PAGES_PER_SEGMENT;

    /// Returns the page and the index in it of a transaction ID, multixact ID or member offset.
    #[inline]
    pub fn locate_entry(self, entry: u32) -> (u32, u32) {
        let entries_per_page = match self {
            Self::TransactionStatus => 32_768,
            Self::MultixactOffsets => 2048,
            Self::MultixactMembers => 1636,
        };
        (entry / entries_per_page, entry % entries_per_page)
    }
}

/// A sequence of blocks, numbered across the segment files that PostgreSQL splits it into.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FileId {
    Relation(RelationId, Fork),
    Slru(Slru),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize_tuple, Deserialize_tuple)]
pub struct BlockRange {
    pub file: FileId,
    pub first_block: u32,
    pub block_count: u32,
}

/// One of a tenant's `count` shards. `count` is a power of two, so doubling it splits shard
/// `index` into `index` and `index + count`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize_tuple, Deserialize_tuple,
)]
pub struct ShardId {
    pub index: u8,
    pub count: u8,
}

impl ShardId {
    pub const UNSHARDED: Self = Self { index: 0, count: 1 };

    /// Returns the shard that stores `block`. Only main forks are striped; shard 0 stores all else.
    /// The database does not affect the result, so copying a database stays within each shard.
    pub fn for_block(file: FileId, block: u32, count: u8) -> Self {
        let stripe = match file {
            FileId::Relation(relation, Fork::Main) => {
                let first_stripe = relation.file_number.wrapping_mul(0x9e37_79b1) >> 16;
                first_stripe + block / STRIPE_BLOCK_COUNT
            }
            _ => 0,
        };
        let index = (stripe % u32::from(count)) as u8;
        Self { index, count }
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}of{}", self.index, self.count)
    }
}
