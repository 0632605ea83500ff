//! The key space. The top byte of a key is its [`Kind`]; `docs/formats/key-space.md` has the values.

use std::ops::{Range, RangeInclusive};
use types::{FileId, Fork, Key, RelationId, ShardId, Slru};

const KIND_SHIFT: u32 = 120;
pub(crate) const FORKS: [Fork; 4] = [
    Fork::Main,
    Fork::FreeSpaceMap,
    Fork::VisibilityMap,
    Fork::Init,
];

/// What a boot needs comes first and is adjacent, so that it shares blocks of the layers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Databases,
    Directory,
    RecordIndex,
    CommitIndex,
    SlruPage,
    RelationPage,
    History,
    Activity,
    ChangeIndex,
    TransactionBucket,
}

impl Kind {
    const ALL: [Self; 10] = [
        Self::Databases,
        Self::Directory,
        Self::RecordIndex,
        Self::CommitIndex,
        Self::SlruPage,
        Self::RelationPage,
        Self::History,
        Self::Activity,
        Self::ChangeIndex,
        Self::TransactionBucket,
    ];

    pub fn from_key(key: Key) -> Option<Self> {
        Self::ALL.get((key.0 >> KIND_SHIFT) as usize).copied()
    }

    pub(crate) const fn build_key(self, suffix: u128) -> Key {
        Key((self as u128) << KIND_SHIFT | suffix)
    }
}

pub(crate) const DATABASES: Key = Kind::Databases.build_key(0);
/// Only shard 0 writes it.
pub(crate) const SLOTS: Key = Kind::Databases.build_key(1);
/// The `pg_control` of an upgrade.
pub(crate) const CONTROL_FILE: Key = Kind::Databases.build_key(2);
/// Only shard 0 writes it.
pub(crate) const RUNNING_STATE: Key = Kind::Databases.build_key(3);
pub(crate) const RECORD_INDEX: Key = Kind::RecordIndex.build_key(0);

pub(crate) fn decode_fork(fork_number: u32) -> Option<Fork> {
    FORKS.get(fork_number as usize).copied()
}

#[inline]
pub fn build_page_key(file: FileId, block: u32) -> Key {
    let block = u128::from(block);
    match file {
        FileId::Slru(slru) => Kind::SlruPage.build_key((slru as u128) << 32 | block),
        FileId::Relation(relation, fork) => Kind::RelationPage.build_key(
            u128::from(relation.database) << 72
                | u128::from(relation.file_number) << 40
                | (fork as u128) << 32
                | block,
        ),
    }
}

/// The inverse of [`build_page_key`]. Returns `None` for a key of another kind.
pub fn decode_page_key(key: Key) -> Option<(FileId, u32)> {
    let file_kind = (key.0 >> 32) as u8;
    let file = match Kind::from_key(key)? {
        Kind::SlruPage => FileId::Slru(*crate::slru::SLRUS.get(usize::from(file_kind))?),
        Kind::RelationPage => {
            let relation = RelationId {
                database: (key.0 >> 72) as u32,
                file_number: (key.0 >> 40) as u32,
            };
            FileId::Relation(relation, decode_fork(file_kind.into())?)
        }
        _ => return None,
    };
    Some((file, key.0 as u32))
}

/// `blocks` must not be empty.
pub(crate) fn build_page_range(file: FileId, blocks: Range<u32>) -> RangeInclusive<Key> {
    build_page_key(file, blocks.start)..=build_page_key(file, blocks.end - 1)
}

/// Covers every fork of the relations from `first` through `last`.
pub(crate) fn build_relation_range(first: RelationId, last: RelationId) -> RangeInclusive<Key> {
    let first_key = build_page_key(FileId::Relation(first, Fork::Main), 0);
    first_key..=build_page_key(FileId::Relation(last, Fork::Init), u32::MAX)
}

/// Returns the key of a page in `target` minus that of the same page in `source`, with wraparound.
pub(crate) fn compute_database_offset(source: u32, target: u32) -> u128 {
    u128::from(target).wrapping_sub(source.into()) << 72
}

pub(crate) fn build_slru_key(slru: Slru, page_number: u32) -> Key {
    build_page_key(FileId::Slru(slru), page_number)
}

/// Every shard keeps the databases and the directory, which its own ingest needs.
pub(crate) fn is_owned(key: Key, shard: ShardId) -> bool {
    match (Kind::from_key(key), decode_page_key(key)) {
        (_, Some((file, block))) => ShardId::for_block(file, block, shard.count) == shard,
        (Some(Kind::Databases | Kind::Directory), _) => true,
        _ => shard.index == 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_the_page_keys_that_it_builds() {
        let relation = RelationId {
            database: u32::MAX,
            file_number: 0x8000_0001,
        };
        let relation_files = FORKS.map(|fork| FileId::Relation(relation, fork));
        let slru_files = crate::slru::SLRUS.map(FileId::Slru);
        for file in relation_files.into_iter().chain(slru_files) {
            for block in [0, 7, u32::MAX] {
                let key = build_page_key(file, block);
                assert_eq!(decode_page_key(key), Some((file, block)));
            }
        }
        assert_eq!(decode_page_key(RECORD_INDEX), None);
    }
}
