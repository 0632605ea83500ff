//! The state from which a compute lays out a data directory.

use crate::databases::Databases;
use crate::{BranchReader, Error, Result, key, slru};
use bytes::Bytes;
use pg_wal::{CheckPoint, MajorVersion};
use std::collections::BTreeMap;
use types::Lsn;
use types::boot::{BootState, DatabaseFiles, ForkSize};

impl BranchReader {
    /// `lsn` must be a record boundary. Only shard 0 can answer. All reads are concurrent.
    pub async fn read_boot_state(&self, lsn: Lsn) -> Result<BootState> {
        let (cursor, databases, mut forks, slots) = tokio::try_join!(
            self.read_cursor(lsn),
            self.read_databases(lsn),
            self.read_directory(lsn),
            self.read_value(key::SLOTS, lsn)
        )?;
        if cursor.point.lsn != lsn {
            let boundary = cursor.point.lsn;
            let message = format!("{lsn} is not a record boundary; the previous one is {boundary}");
            return Err(Error::InvalidRequest(message));
        }
        let (version, control_file, checkpoint) = self.read_control_file(lsn).await?;
        let mut files_by_database = BTreeMap::new();
        for (database, map) in databases.iter_committed() {
            let files = DatabaseFiles {
                database,
                relation_map: map.encode_file(version).into(),
                forks: Vec::new(),
            };
            files_by_database.insert(database, files);
        }
        forks.sort_unstable();
        for ((relation, fork), block_count) in forks {
            if let Some(files) = files_by_database.get_mut(&relation.database) {
                files.forks.push(ForkSize {
                    relation,
                    fork,
                    block_count,
                });
            }
        }
        let checkpoint = cursor.counters.fill_checkpoint(checkpoint);
        Ok(BootState {
            last_record_lsn: cursor.point.last_record_lsn,
            control_file,
            checkpoint: Bytes::copy_from_slice(&checkpoint.encode()),
            databases: files_by_database.into_values().collect(),
            slots,
            last_commit_lsn: cursor.last_commit.lsn,
            slru_segments: slru::list_segments(&cursor.counters),
        })
    }

    /// Returns the major version at `lsn`, its `pg_control`, and the checkpoint in that.
    async fn read_control_file(&self, lsn: Lsn) -> Result<(MajorVersion, Bytes, CheckPoint)> {
        let template = &self.template;
        let version = match template.earlier_version {
            None => template.version,
            Some((start_lsn, version)) if lsn <= start_lsn => version,
            Some(_) => {
                let file = self.read_value(key::CONTROL_FILE, lsn).await?;
                let control = pg_boot::ControlFile::decode(&file).map_err(|_| {
                    Error::InvalidRequest(format!(
                        "{lsn} lies within an upgrade; restore an earlier instant"
                    ))
                })?;
                return Ok((template.version, file, control.get_checkpoint()));
            }
        };
        Ok((version, template.control_file.clone(), template.checkpoint))
    }

    pub(crate) async fn read_databases(&self, lsn: Lsn) -> Result<Databases> {
        Databases::decode(&self.read_value(key::DATABASES, lsn).await?)
    }
}
