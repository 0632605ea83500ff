//! The records with which an upgrade replaces the catalogs.

use super::Translator;
use crate::databases::RelationMap;
use crate::key;
use anyhow::{Result, ensure};
use layers::{Batch, VersionKind};
use pg_wal::Record;
use types::PAGE_BYTES;
use types::upgrade::UpgradeRecord;

impl Translator {
    /// `record` is an `XLOG_NOOP`.
    pub(super) fn translate_upgrade(&mut self, record: &Record, batch: &mut Batch) -> Result<()> {
        let lsn = record.end_lsn;
        let upgrade = UpgradeRecord::decode(record.main_data).filter(|_| record.xid == 0);
        match upgrade.transpose()? {
            None => {}
            Some(UpgradeRecord::ReplaceRelations { removed, created }) => {
                for relation in removed {
                    self.directory.remove_relation(relation, lsn, batch);
                }
                for size in created {
                    let fork = (size.relation, size.fork);
                    self.directory
                        .set_block_count(fork, size.block_count, lsn, batch);
                }
            }
            Some(UpgradeRecord::SlruPage {
                slru,
                page_number,
                image,
            }) => {
                ensure!(image.len() == PAGE_BYTES, "the image is no whole page");
                if self.shard.index == 0 {
                    let key = key::build_slru_key(slru, page_number);
                    batch.push_version(key, lsn, VersionKind::Image, &image);
                }
            }
            Some(UpgradeRecord::ReplaceDatabases {
                relation_maps,
                control_file,
            }) => {
                self.databases.maps.clear();
                for (database, file) in relation_maps {
                    let map = RelationMap::parse_file(self.version, &file)?;
                    self.databases.maps.insert(database, map);
                }
                self.store_databases(batch);
                batch.push_version(key::CONTROL_FILE, lsn, VersionKind::Image, &control_file);
            }
        }
        Ok(())
    }
}
