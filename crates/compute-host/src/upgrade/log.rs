//! Writes the log that turns a branch's state into the upgraded one. It has only the final pages: the WAL
//! of `pg_upgrade` itself creates empty indexes under the file numbers of the real ones.

use super::new_directory::NewDirectory;
use crate::host::Host;
use anyhow::{Context, anyhow, ensure};
use log_client::{CommitWatcher, LogClient, LogWriter};
use pg_boot::BootCheckpoint;
use pg_wal::{
    BlockReference, CheckPoint, DEFAULT_TABLESPACE, Encoder, GLOBAL_TABLESPACE, NewRecord,
    PageImage, ResourceManager, layout, xlog_info,
};
use rpc::compute::WriteUpgrade;
use std::{collections::BTreeSet, time::Duration};
use tokio::time::timeout;
use types::boot::{BootState, ForkSize};
use types::upgrade::UpgradeRecord;
use types::{FileId, Lsn, Slru, Timestamp};

const FRAME_BYTES: usize = 1 << 20;
/// The longest wait for the log nodes.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(20);
/// No SLRU page has fewer entries.
const SLRU_PAGE_ENTRIES_MIN: usize = 1024;

/// Returns the end of the final commit, once that is durable. `state` is that of the parent.
pub async fn write_log(
    host: &Host,
    request: &WriteUpgrade,
    state: &BootState,
    new: &NewDirectory,
) -> anyhow::Result<Lsn> {
    let (start, counters) = (request.log.start, new.control_file.get_checkpoint());
    let new_state = BootState {
        control_file: new.control_file.encode().into(),
        checkpoint: counters.encode().to_vec().into(),
        ..state.clone()
    };
    // It ends the parent's open transactions, and sets the counters.
    let checkpoint = BootCheckpoint::build(&new_state, start.lsn, Timestamp::now())?;
    let (watcher, mut committed_lsn) = CommitWatcher::new();
    let client = LogClient::new(host.node.client.clone());
    let writer = client.start_writer(request.log.clone(), request.writer_generation, watcher);
    let election = timeout(QUORUM_TIMEOUT, writer.wait_until_started()).await;
    let elected = election.context("the log nodes have not answered")?;
    let end_lsn = elected.map_err(|reason| anyhow!("{reason}"))?.end.lsn;
    ensure!(end_lsn == start.lsn, "the copy's log is not empty");
    let mut log = RecordWriter {
        writer,
        encoder: Encoder {
            version: request.upgrade.postgres_version,
            system_identifier: new.control_file.get_system_identifier(),
            boundary: start.lsn + checkpoint.wal.len() as u64,
            last_record_lsn: layout::get_record_start(start.lsn),
        },
        frame: checkpoint.wal.to_vec(),
        max_commit_time: start.max_commit_time,
    };
    log.append_changes(state, new).await?;
    let commit_time = request.upgrade.commit_time;
    let commit = NewRecord {
        resource_manager: ResourceManager::Transaction,
        info: pg_abi::XLOG_XACT_COMMIT as u8,
        xid: counters.next_full_xid as u32,
        blocks: &[],
        main_data: &commit_time.to_postgres().to_le_bytes(),
    };
    log.encoder.append_record(&commit, &mut log.frame);
    log.max_commit_time = commit_time;
    log.send_frame().await?;
    let end_lsn = log.encoder.boundary;
    let commit = async {
        committed_lsn
            .wait_for(|lsn| *lsn >= end_lsn)
            .await
            .map(drop)
    };
    let commit = timeout(QUORUM_TIMEOUT, commit).await;
    commit.context("the log nodes have not acknowledged the new catalogs")??;
    log.writer.close().await;
    Ok(end_lsn)
}

struct RecordWriter {
    writer: LogWriter,
    encoder: Encoder,
    frame: Vec<u8>,
    max_commit_time: Timestamp,
}

impl RecordWriter {
    async fn append_changes(
        &mut self,
        state: &BootState,
        new: &NewDirectory,
    ) -> anyhow::Result<()> {
        let forks = state.databases.iter().flat_map(|files| &files.forks);
        let relations = BTreeSet::from_iter(forks.map(|size| size.relation));
        let removed = Vec::from_iter(relations.difference(&new.linked_relations).copied());
        // A file can be both removed and created, and one position has one version of each key.
        for (removed, created) in [
            (removed, Vec::new()),
            (Vec::new(), new.written_forks.clone()),
        ] {
            self.append_upgrade_record(UpgradeRecord::ReplaceRelations { removed, created })
                .await?;
        }
        for size in &new.written_forks {
            self.append_pages(new, size).await?;
        }
        let counters = [
            CheckPoint::decode(&state.checkpoint)?,
            new.control_file.get_checkpoint(),
        ];
        for (slru, page_number) in list_changed_slru_pages(counters) {
            let image = new.read_page(FileId::Slru(slru), page_number)?.into();
            self.append_upgrade_record(UpgradeRecord::SlruPage {
                slru,
                page_number,
                image,
            })
            .await?;
        }
        self.append_upgrade_record(UpgradeRecord::ReplaceDatabases {
            relation_maps: new.relation_maps.clone(),
            control_file: new.control_file.encode().into(),
        })
        .await
    }

    async fn append_pages(&mut self, new: &NewDirectory, size: &ForkSize) -> anyhow::Result<()> {
        let (relation, fork) = (size.relation, size.fork);
        for block_number in 0..size.block_count {
            let page = new.read_page(FileId::Relation(relation, fork), block_number)?;
            let block = BlockReference {
                id: 0,
                tablespace: match relation.database {
                    0 => GLOBAL_TABLESPACE,
                    _ => DEFAULT_TABLESPACE,
                },
                relation,
                fork,
                block_number,
                will_initialize: false,
                image: Some(PageImage {
                    before_hole: &page,
                    after_hole: &[],
                    replaces_redo: true,
                }),
                data: &[],
            };
            self.append_record(NewRecord {
                info: xlog_info::PAGE_IMAGE,
                blocks: &[block],
                ..NewRecord::default()
            })
            .await?;
        }
        Ok(())
    }

    async fn append_upgrade_record(&mut self, record: UpgradeRecord) -> anyhow::Result<()> {
        self.append_record(NewRecord {
            info: xlog_info::NOOP,
            main_data: &record.encode(),
            ..NewRecord::default()
        })
        .await
    }

    async fn append_record(&mut self, record: NewRecord<'_>) -> anyhow::Result<()> {
        self.encoder.append_record(&record, &mut self.frame);
        if self.frame.len() >= FRAME_BYTES {
            self.send_frame().await?;
        }
        Ok(())
    }

    async fn send_frame(&mut self) -> anyhow::Result<()> {
        let space = timeout(QUORUM_TIMEOUT, self.writer.wait_for_space()).await;
        space.context("the log nodes accept no more of the new catalogs")?;
        let wal = std::mem::take(&mut self.frame).into();
        let end_lsn = self.writer.append_payload(wal, self.max_commit_time);
        ensure!(
            end_lsn == self.encoder.boundary,
            "the copy's log was fenced"
        );
        Ok(())
    }
}

/// Returns the pages from each SLRU's next entry before the upgrade through that after it.
fn list_changed_slru_pages(counters: [CheckPoint; 2]) -> BTreeSet<(Slru, u32)> {
    let [before, after] = counters.map(|it| {
        [
            (Slru::TransactionStatus, it.next_full_xid as u32),
            (Slru::MultixactOffsets, it.next_multixact),
            (Slru::MultixactMembers, it.next_multixact_offset),
        ]
    });
    let mut pages = BTreeSet::new();
    for ((slru, first), (_, last)) in before.into_iter().zip(after) {
        let distances = (0..last.wrapping_sub(first)).step_by(SLRU_PAGE_ENTRIES_MIN);
        let entries = distances.map(|it| first.wrapping_add(it)).chain([last]);
        pages.extend(entries.map(|entry| (slru, slru.locate_entry(entry).0)));
    }
    pages
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_the_status_pages_across_wraparound() {
        let counters = [(1 << 32) - 10, (1 << 32) + 32_768].map(|next_full_xid| CheckPoint {
            next_full_xid,
            ..CheckPoint::default()
        });
        let pages = list_changed_slru_pages(counters).into_iter();
        let pages = pages.filter(|(slru, _)| *slru == Slru::TransactionStatus);
        assert_eq!(Vec::from_iter(pages.map(|it| it.1)), [0, 1, 131_071]);
    }
}
