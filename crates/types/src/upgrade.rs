//! A change of PostgreSQL's major version within a lineage.

use crate::boot::ForkSize;
use crate::{Lsn, MajorVersion, RelationId, Slru, Timestamp};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The log after `start_lsn` belongs to `postgres_version`. It begins with the records that replace the
/// catalogs, and has no consistent state before their commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Upgrade {
    pub postgres_version: MajorVersion,
    pub start_lsn: Lsn,
    /// The end of that commit, or `Lsn::MAX` until it is written.
    pub end_lsn: Lsn,
    pub commit_time: Timestamp,
}

impl Upgrade {
    pub fn is_complete(&self) -> bool {
        self.end_lsn != Lsn::MAX
    }
}

/// What an upgrade changes besides relation pages. It is the main data of an `XLOG_NOOP` record without a
/// transaction ID, after [`UpgradeRecord::MAGIC`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UpgradeRecord {
    /// Removes `removed`, and then creates `created` with pages of zeros.
    ReplaceRelations {
        removed: Vec<RelationId>,
        created: Vec<ForkSize>,
    },
    SlruPage {
        slru: Slru,
        page_number: u32,
        image: Bytes,
    },
    /// Follows all other changes.
    ReplaceDatabases {
        /// Each database's OID and `pg_filenode.map`.
        relation_maps: Vec<(u32, Bytes)>,
        control_file: Bytes,
    },
}

impl UpgradeRecord {
    const MAGIC: &[u8] = b"BUPG\x01";

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Self::MAGIC.to_vec();
        crate::encoding::append_value(&mut bytes, self);
        bytes
    }

    /// Returns `None` for the data of any other record.
    pub fn decode(main_data: &[u8]) -> Option<postcard::Result<Self>> {
        main_data
            .strip_prefix(Self::MAGIC)
            .map(postcard::from_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decodes_the_records_of_format_version_3() {
        let relation = RelationId {
            database: 5,
            file_number: 6,
        };
        let created = vec![ForkSize {
            relation,
            fork: crate::Fork::FreeSpaceMap,
            block_count: 7,
        }];
        let fixtures: [(&[u8], _); 3] = [
            (
                b"BUPG\x01\x00\x01\x05\x06\x01\x05\x06\x01\x07",
                UpgradeRecord::ReplaceRelations {
                    removed: vec![relation],
                    created,
                },
            ),
            (
                b"BUPG\x01\x01\x00\x03\x04page",
                UpgradeRecord::SlruPage {
                    slru: Slru::TransactionStatus,
                    page_number: 3,
                    image: "page".into(),
                },
            ),
            (
                b"BUPG\x01\x02\x01\x05\x03map\x07control",
                UpgradeRecord::ReplaceDatabases {
                    relation_maps: vec![(5, "map".into())],
                    control_file: "control".into(),
                },
            ),
        ];
        for (bytes, expected) in fixtures {
            assert_eq!(UpgradeRecord::decode(bytes), Some(Ok(expected)));
        }
    }
}
