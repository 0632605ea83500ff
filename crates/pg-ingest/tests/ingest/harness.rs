//! Logs to ingest, and branches that ingest them.

use bytes::Bytes;
use layers::{BranchOptions, Store, StoreOptions};
use object_client::ObjectClient;
use pg_ingest::{BranchReader, Ingester, PostgresMaterializer, TemplateState};
use pg_wal::{Decoder, Encoder, NewRecord, ResourceManager};
use std::sync::Arc;
use stock_postgres::StockPostgres;
use tempfile::TempDir;
use types::template::Template;
use types::{
    BlockRange, BranchId, BranchKey, ClusterFormat, FileId, FormatVersion, LogPoint, Lsn, ShardId,
    TemplateId, TemplateInfo, TenantId, Timestamp,
};

pub const TENANT: TenantId = TenantId(1);

pub fn load_template(server: &StockPostgres) -> Arc<TemplateState> {
    let template = Template {
        info: TemplateInfo {
            id: TemplateId(1),
            postgres_major_version: stock_postgres::get_version(),
            end: server.read_log_end(),
        },
        files: server.read_data_files(),
    };
    Arc::new(TemplateState::new(template).unwrap())
}

/// The WAL of a workload that ran on a copy of `template`.
pub struct Recording {
    pub template: StockPostgres,
    pub start: LogPoint,
    pub wal: Bytes,
}

impl Recording {
    pub fn new(template: StockPostgres, run_workload: impl FnOnce(&StockPostgres)) -> Self {
        let server = template.copy();
        server.start();
        run_workload(&server);
        server.stop();
        let start = template.read_log_end();
        let wal = server.read_wal(start.lsn..server.read_log_end().lsn).into();
        Self {
            template,
            start,
            wal,
        }
    }

    pub fn get_wal(&self, range: std::ops::Range<Lsn>) -> Bytes {
        let get_offset = |lsn: Lsn| lsn.bytes_since(self.start.lsn) as usize;
        self.wal
            .slice(get_offset(range.start)..get_offset(range.end))
    }

    /// Returns the point after each record.
    pub fn list_points(&self) -> Vec<LogPoint> {
        let mut decoder = Decoder::new(self.start.lsn, &self.wal);
        let (mut points, mut max_commit_time) = (Vec::new(), self.start.max_commit_time);
        while let Some(record) = decoder.decode_next().unwrap() {
            max_commit_time = max_commit_time.max(record.get_commit_time().unwrap_or_default());
            points.push(LogPoint {
                lsn: record.end_lsn,
                last_record_lsn: record.start_lsn,
                max_commit_time,
            });
        }
        points
    }
}

/// A log that is written record by record.
pub struct SyntheticLog {
    encoder: Encoder,
    pub point: LogPoint,
    wal: Vec<u8>,
}

impl SyntheticLog {
    pub fn new(start: LogPoint) -> Self {
        let encoder = Encoder {
            version: stock_postgres::get_version(),
            system_identifier: 1,
            boundary: start.lsn,
            last_record_lsn: start.last_record_lsn,
        };
        Self {
            encoder,
            point: start,
            wal: Vec::new(),
        }
    }

    pub fn append_record(&mut self, record: &NewRecord) -> LogPoint {
        self.encoder.append_record(record, &mut self.wal);
        self.point.lsn = self.encoder.boundary;
        self.point.last_record_lsn = self.encoder.last_record_lsn;
        self.point
    }

    pub fn append_commit(&mut self, xid: u32, time: Timestamp) -> LogPoint {
        self.point.max_commit_time = self.point.max_commit_time.max(time);
        self.append_record(&NewRecord {
            resource_manager: ResourceManager::Transaction,
            xid,
            main_data: &time.to_postgres().to_le_bytes(),
            ..NewRecord::default()
        })
    }

    /// Appends a record without effects.
    pub fn append_padding(&mut self, byte_count: usize) -> LogPoint {
        self.append_record(&NewRecord {
            info: pg_wal::xlog_info::NOOP,
            main_data: &vec![0; byte_count],
            ..NewRecord::default()
        })
    }

    /// Returns the WAL since the previous call.
    pub fn take_wal(&mut self) -> Bytes {
        std::mem::take(&mut self.wal).into()
    }
}

/// The layers of one tenant in an object store in memory.
pub struct Storage {
    objects: ObjectClient,
    pub store: Store,
    pub is_standby: bool,
    pub format: ClusterFormat,
    template: Arc<TemplateState>,
    _cache_directory: TempDir,
}

impl Storage {
    pub fn new(template: &StockPostgres) -> Self {
        let (objects, template) = (ObjectClient::in_memory(), load_template(template));
        Self::open(objects, template, StoreOptions::default())
    }

    pub fn open(
        objects: ObjectClient,
        template: Arc<TemplateState>,
        options: StoreOptions,
    ) -> Self {
        let cache_directory = TempDir::new().unwrap();
        let store = Store::new(objects.clone(), cache_directory.path(), options);
        Self {
            objects,
            store: store.unwrap(),
            is_standby: false,
            format: ClusterFormat::new(FormatVersion::NEWEST),
            template,
            _cache_directory: cache_directory,
        }
    }

    /// Returns the same layers with nothing in memory or on disk.
    pub fn reopen(&self) -> Self {
        let (objects, template) = (self.objects.clone(), self.template.clone());
        Self::open(objects, template, StoreOptions::default())
    }

    pub fn open_root(&self, start: LogPoint, shard_count: u8) -> TestBranch {
        self.open_branch(BranchId(0), start, shard_count, None)
    }

    pub fn open_child(&self, parent: &TestBranch, start: LogPoint) -> TestBranch {
        let shard_count = parent.shards.len() as u8;
        self.open_branch(BranchId::generate(), start, shard_count, Some(parent))
    }

    fn open_branch(
        &self,
        branch: BranchId,
        start: LogPoint,
        count: u8,
        parent: Option<&TestBranch>,
    ) -> TestBranch {
        let open_shard = |index| {
            let parent = parent.map(|parent| &parent.shards[usize::from(index)]);
            self.open_shard(branch, ShardId { index, count }, start, parent, 1)
        };
        TestBranch {
            shards: (0..count).map(open_shard).collect(),
        }
    }

    pub fn open_shard(
        &self,
        branch: BranchId,
        shard: ShardId,
        start: LogPoint,
        parent: Option<&TestShard>,
        assignment_generation: u32,
    ) -> TestShard {
        let template = self.template.clone();
        let layers = self.store.open_branch(BranchOptions {
            key: BranchKey {
                tenant: TENANT,
                branch,
            },
            shard,
            start_lsn: start.lsn,
            parent: parent.map(|(layers, _)| layers.clone()),
            assignment_generation,
            is_standby: self.is_standby,
            materializer: Arc::new(PostgresMaterializer {
                template: template.clone(),
                shard,
            }),
        });
        (
            layers.clone(),
            Arc::new(BranchReader::new(
                layers,
                template,
                shard,
                start,
                self.format.clone(),
            )),
        )
    }
}

pub type TestShard = (layers::Branch, Arc<BranchReader>);

pub struct TestBranch {
    pub shards: Vec<TestShard>,
}

impl TestBranch {
    pub fn get_reader(&self) -> &BranchReader {
        &self.shards[0].1
    }

    /// Uses a new ingester, so no state survives in memory from one call to the next.
    /// Several shards get filtered batches, as they do from a log node.
    pub async fn try_ingest(&self, wal: Bytes) -> pg_ingest::Result<()> {
        for (index, (_, reader)) in self.shards.iter().enumerate() {
            let ingester = Ingester::open(reader.clone()).await?;
            if self.shards.len() == 1 {
                ingester.ingest_wal(wal.clone()).await?;
                continue;
            }
            let split = pg_filter::split_wal(ingester.get_lsn(), &wal, self.shards.len() as u8);
            let batches = split.unwrap().swap_remove(index).into_iter();
            ingester
                .ingest_chunks(batches.map(pg_filter::LogInput::Records))
                .await?;
        }
        Ok(())
    }

    pub async fn ingest_wal(&self, wal: Bytes) {
        self.try_ingest(wal).await.unwrap();
    }

    pub async fn flush_layers(&self) {
        for (layers, _) in &self.shards {
            layers.flush_memtables().await.unwrap();
        }
    }

    pub async fn read_page(&self, file: FileId, block: u32, lsn: Lsn) -> Bytes {
        let shard = ShardId::for_block(file, block, self.shards.len() as u8);
        let range = BlockRange {
            file,
            first_block: block,
            block_count: 1,
        };
        let reader = &self.shards[usize::from(shard.index)].1;
        reader.read_pages(&[range], lsn).await.unwrap()
    }
}
