//! Appends generated WAL to a suspended branch, as its compute would. It passes through the log
//! nodes, the archive and the page nodes like any other, but needs none of the hours that
//! PostgreSQL would take to write it.

use std::time::Duration;

use anyhow::anyhow;
use log_client::{CommitWatcher, LogClient, LogWriter};
use pg_wal::{BlockReference, DEFAULT_TABLESPACE, Encoder, NewRecord, PageImage, ResourceManager};
use rpc::page::{FlushBranch, OpenBranch, ResolveLsn, WaitForIngest};
use tokio::sync::watch;
use types::{BranchSpec, Fork, Lsn, RelationId, ShardId, Timestamp};

use crate::systems::{Database, System};

const FRAME_BYTES: usize = 1 << 20;
const INGEST_LAG_BYTES_MAX: u64 = 256 << 20;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(120);

const HEAP_INSERT_INTO_NEW_PAGE: u8 = 0x80;
/// One attribute; a frozen `xmin` and no `xmax`; data at offset 24; one byte of padding.
const TUPLE_HEADER: [u8; 6] = [1, 0, 0x00, 0x0b, 24, 0];
/// Item 1, and no flags.
const INSERT_POSITION: [u8; 3] = [1, 0, 0];

const XIDS_PER_PAGE: u32 = 32_768;
/// One transaction ID in this many commits. The others count as aborted.
const XIDS_PER_COMMIT: u32 = 128;
const COMMIT_WITH_FLAGS: u8 = 0x80;
const FLAG_HAS_SUBTRANSACTIONS: u32 = 2;

pub(crate) struct SyntheticLog {
    client: rpc::Client,
    spec: BranchSpec,
    writer: LogWriter,
    committed_lsn: watch::Receiver<Lsn>,
    ingested_lsn: Lsn,
    encoder: Encoder,
    max_commit_time: Timestamp,
    frame: Vec<u8>,
}

/// Returns an ID from the later half of those that `advance_xid(_, end_xid)` commits.
pub(super) fn choose_committed_xid(end_xid: u32) -> u32 {
    rand::random_range(end_xid / 2..end_xid) / XIDS_PER_COMMIT * XIDS_PER_COMMIT
}

impl SyntheticLog {
    pub async fn open(system: &System, database: &Database) -> anyhow::Result<Self> {
        let (client, compute) = (system.connect_nodes()?, system.get_spec(database).await?);
        let spec = compute.branch;
        let sql = "SELECT system_identifier FROM pg_control_system()";
        let row = crate::connect_client(&database.url)
            .await?
            .query_one(sql, &[])
            .await?;
        let system_identifier = row.get::<_, i64>(0) as u64;
        system
            .run_command(&["compute", "suspend", &database.source, &database.name])
            .await?;
        let (watcher, committed_lsn) = CommitWatcher::new();
        let writer = LogClient::new(client.clone()).start_writer(
            spec.log.clone(),
            compute.writer_generation,
            watcher,
        );
        let start = writer.wait_until_started().await;
        let request = ResolveLsn {
            spec: spec.clone(),
            lsn: start.map_err(|reason| anyhow!("{reason}"))?.end.lsn,
        };
        let address = &spec.page_shards[0].node.address;
        let end = client
            .call_with_timeout(address, &request, FLUSH_TIMEOUT)
            .await?;
        Ok(Self {
            client,
            spec,
            writer,
            committed_lsn,
            ingested_lsn: end.lsn,
            encoder: Encoder {
                version: compute.postgres_version,
                system_identifier,
                boundary: end.lsn,
                last_record_lsn: end.last_record_lsn,
            },
            max_commit_time: end.max_commit_time,
            frame: Vec::new(),
        })
    }

    /// Gives each page of an empty table one row, whose only column is the page's number.
    pub async fn fill_table(
        &mut self,
        relation: RelationId,
        page_count: u32,
        xid: u32,
    ) -> anyhow::Result<()> {
        let mut tuple = [&TUPLE_HEADER[..], &[0; 8]].concat();
        for block_number in 0..page_count {
            tuple[TUPLE_HEADER.len()..].copy_from_slice(&u64::from(block_number).to_le_bytes());
            let block = BlockReference {
                id: 0,
                tablespace: DEFAULT_TABLESPACE,
                relation,
                fork: Fork::Main,
                block_number,
                will_initialize: true,
                image: None,
                data: &tuple,
            };
            self.append_record(NewRecord {
                resource_manager: ResourceManager::Heap,
                info: HEAP_INSERT_INTO_NEW_PAGE,
                xid,
                blocks: &[block],
                main_data: &INSERT_POSITION,
            })
            .await?;
        }
        Ok(())
    }

    /// Writes every page of `pg_xact` after that of `used_xid`, up to that of `end_xid`.
    pub async fn advance_xid(&mut self, used_xid: u32, end_xid: u32) -> anyhow::Result<()> {
        let page_number_bytes = match self.encoder.version {
            types::MajorVersion::V15 => 4,
            types::MajorVersion::V18 => 8,
        };
        for page in used_xid / XIDS_PER_PAGE + 1..end_xid.div_ceil(XIDS_PER_PAGE) {
            self.append_record(NewRecord {
                resource_manager: ResourceManager::Clog,
                main_data: &u64::from(page).to_le_bytes()[..page_number_bytes],
                ..NewRecord::default()
            })
            .await?;
            let xid = page * XIDS_PER_PAGE;
            let child_count = XIDS_PER_PAGE / XIDS_PER_COMMIT - 1;
            let children = (1..=child_count).map(|index| xid + index * XIDS_PER_COMMIT);
            let fields = [FLAG_HAS_SUBTRANSACTIONS, child_count].into_iter();
            self.max_commit_time = self.max_commit_time.max(Timestamp::now());
            let mut commit = self.max_commit_time.to_postgres().to_le_bytes().to_vec();
            commit.extend(fields.chain(children).flat_map(u32::to_le_bytes));
            self.append_record(NewRecord {
                resource_manager: ResourceManager::Transaction,
                info: COMMIT_WITH_FLAGS,
                xid,
                blocks: &[],
                main_data: &commit,
            })
            .await?;
        }
        Ok(())
    }

    pub async fn append_page_image(
        &mut self,
        relation: RelationId,
        fork: Fork,
        block_number: u32,
        page: &[u8],
    ) -> anyhow::Result<()> {
        let block = BlockReference {
            id: 0,
            tablespace: DEFAULT_TABLESPACE,
            relation,
            fork,
            block_number,
            will_initialize: false,
            image: Some(PageImage {
                before_hole: page,
                after_hole: &[],
                replaces_redo: true,
            }),
            data: &[],
        };
        self.append_record(NewRecord {
            resource_manager: ResourceManager::Xlog,
            info: pg_abi::XLOG_FPI as u8,
            blocks: &[block],
            ..NewRecord::default()
        })
        .await
    }

    /// Returns once the first shard's layers hold everything.
    pub async fn close(mut self) -> anyhow::Result<()> {
        self.send_frame().await?;
        let lsn = self.encoder.boundary;
        let commit = self.committed_lsn.wait_for(|committed| *committed >= lsn);
        tokio::time::timeout(FLUSH_TIMEOUT, commit).await??;
        self.writer.close().await;
        let (spec, shard) = (self.spec.clone(), self.get_first_shard());
        let (address, request) = (self.get_page_address(), FlushBranch { spec, shard, lsn });
        self.client
            .call_with_timeout(address, &request, FLUSH_TIMEOUT)
            .await?;
        Ok(())
    }

    fn get_first_shard(&self) -> ShardId {
        let count = self.spec.page_shards.len() as u8;
        ShardId { index: 0, count }
    }

    fn get_page_address(&self) -> &str {
        &self.spec.page_shards[0].node.address
    }

    async fn append_record(&mut self, record: NewRecord<'_>) -> anyhow::Result<()> {
        self.encoder.append_record(&record, &mut self.frame);
        if self.frame.len() >= FRAME_BYTES {
            self.send_frame().await
        } else {
            Ok(())
        }
    }

    async fn send_frame(&mut self) -> anyhow::Result<()> {
        if self.frame.is_empty() {
            return Ok(());
        }
        self.writer.wait_for_space().await;
        let payload = std::mem::take(&mut self.frame).into();
        let end_lsn = self.writer.append_payload(payload, self.max_commit_time);
        anyhow::ensure!(end_lsn == self.encoder.boundary, "the log writer stopped");
        while end_lsn.bytes_since(self.ingested_lsn) > INGEST_LAG_BYTES_MAX {
            let (spec, shard) = (self.spec.clone(), self.get_first_shard());
            let (key, lsn) = (spec.log.key, Lsn(end_lsn.0 - INGEST_LAG_BYTES_MAX / 2));
            let address = self.get_page_address();
            self.client
                .send_request(address, &OpenBranch { spec, shard })
                .await?;
            let request = WaitForIngest { key, shard, lsn };
            self.ingested_lsn = self
                .client
                .send_request(address, &request)
                .await?
                .ingested_lsn;
        }
        Ok(())
    }
}
