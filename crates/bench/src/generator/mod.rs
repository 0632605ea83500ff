//! `bunting bench generate`: writes the dense tenant's large tables and their B-trees directly into
//! layers, with one process for each shard.
//!
//! Invariant: no page node opens a shard before its pages are there. The tenant has one shard until
//! `finish` splits it, and each generator creates the manifest of its future shard.

mod btree;
mod files;
mod heap;
pub(crate) mod history;
mod page;
pub(crate) mod timeline;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use api_client::Method;
use bytesize::ByteSize;
use object_client::ObjectClient;
use pg_ingest::{PostgresMaterializer, TemplateState};
use serde::{Deserialize, Serialize};
use types::template::TEMPLATE_FORMAT;
use types::{BranchKey, Lsn, PAGE_BYTES, ShardId, TemplateId};

use crate::ledger::{DenseLoader, Ledger};
use crate::report::Figures;
use crate::shape::SyntheticLog;
use crate::systems::System;
use files::{Catalog, GeneratedFile};

/// Holds the plan, and one empty object for each finished shard.
const OBJECT_PREFIX: &str = "benchmark";
const PLAN_KEY: &str = "benchmark/plan";
/// Divides a stripe, so a batch belongs to one shard.
const BATCH_BLOCK_COUNT: u32 = 512;
/// All generators together saturate the object store.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Options {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Create the tenant dense with empty tables
    Prepare {
        /// The size of the database
        #[arg(long, value_name = "SIZE")]
        size: ByteSize,
        /// The tenant's shards: a power of two from 2 to 64
        #[arg(long = "shards", value_name = "N", value_parser = clap::value_parser!(u8).range(2..=64))]
        shard_count: u8,
    },
    /// Write the pages of one shard. Run this for every shard, on any machines
    Shard {
        /// From 0
        index: u8,
    },
    /// Split the tenant and give its tables their sizes. `bench dense --running` then loads the rest
    Finish,
}

/// What `prepare` passes to the later steps, which cannot query the database.
#[derive(Serialize, Deserialize)]
struct Plan {
    seed: u64,
    invoice_count: i32,
    shard_count: u8,
    branch: BranchKey,
    start_lsn: Lsn,
    template: TemplateId,
    catalog: Catalog,
}

pub(crate) async fn run_step(system: &System, options: &Options) -> anyhow::Result<Figures> {
    let (started_at, mut figures) = (Instant::now(), Figures::default());
    match options.step {
        Step::Prepare { size, shard_count } => prepare_tenant(system, size, shard_count).await?,
        Step::Shard { index } => {
            figures = Plan::read(system).await?.write_shard(system, index).await?
        }
        Step::Finish => Plan::read(system).await?.finish_tenant(system).await?,
    }
    figures.add_figure("seconds", started_at.elapsed().as_secs_f64());
    Ok(figures)
}

async fn prepare_tenant(system: &System, size: ByteSize, shard_count: u8) -> anyhow::Result<()> {
    ensure!(
        shard_count.is_power_of_two(),
        "--shards {shard_count} is not a power of two"
    );
    let (objects, database) = (
        system.connect_object_store()?,
        system.create_database("dense").await?,
    );
    let spec = system.get_spec(&database).await?.branch;
    ensure!(
        spec.page_shards.len() == 1,
        "the tenant dense is already split; delete it"
    );
    let loader = DenseLoader::open(&database.url, size.as_u64(), 0).await?;
    loader.start_generation().await?;
    let plan = Plan {
        seed: loader.ledger.get_seed(),
        invoice_count: loader.ledger.count_invoices().try_into()?,
        shard_count,
        branch: spec.log.key,
        start_lsn: spec.log.start.lsn,
        template: spec.template,
        catalog: Catalog::read(&crate::connect_client(&database.url).await?).await?,
    };
    // Suspends the compute, and flushes its whole log to the manifest that the generators continue.
    SyntheticLog::open(system, &database).await?.close().await?;
    objects.delete_prefix(OBJECT_PREFIX).await?;
    objects
        .put_object(PLAN_KEY, serde_json::to_vec(&plan)?.into())
        .await?;
    Ok(())
}

async fn load_template(objects: &ObjectClient, id: TemplateId) -> anyhow::Result<TemplateState> {
    let object = objects.get_object(&id.get_object_key()).await?;
    let bytes = zstd::decode_all(&*object.context("the template is missing")?.bytes)?;
    TemplateState::new(TEMPLATE_FORMAT.decode(&bytes)?)
}

/// Any page node that opens the shard later takes it over.
fn open_root_branch(
    store: &layers::Store,
    (key, shard): (BranchKey, ShardId),
    start_lsn: Lsn,
    template: Arc<TemplateState>,
) -> layers::Branch {
    store.open_branch(layers::BranchOptions {
        key,
        shard,
        start_lsn,
        parent: None,
        assignment_generation: 0,
        is_standby: false,
        materializer: Arc::new(PostgresMaterializer { template, shard }),
    })
}

fn format_marker_key(shard_index: u8) -> String {
    format!("{OBJECT_PREFIX}/shard-{shard_index}")
}

impl Plan {
    async fn read(system: &System) -> anyhow::Result<Self> {
        let object = system.connect_object_store()?.get_object(PLAN_KEY).await?;
        let object =
            object.context("no generation is in progress; run `bunting bench generate prepare`")?;
        Ok(serde_json::from_slice(&object.bytes)?)
    }

    fn list_files(&self) -> anyhow::Result<Vec<GeneratedFile>> {
        self.catalog
            .list_files(&Ledger::new_dense(self.seed, self.invoice_count))
    }

    async fn write_shard(&self, system: &System, index: u8) -> anyhow::Result<Figures> {
        let (count, lsn) = (self.shard_count, self.start_lsn);
        ensure!(
            index < count,
            "shard index {index} is not below the shard count {count}"
        );
        let (shard, files) = (ShardId { index, count }, self.list_files()?);
        let mut batches = Vec::new();
        for (file_index, file) in files.iter().enumerate() {
            for start in (0..file.block_count).step_by(BATCH_BLOCK_COUNT as usize) {
                if ShardId::for_block(file.get_id(), start, count) == shard {
                    batches.push((
                        file_index,
                        start..file.block_count.min(start + BATCH_BLOCK_COUNT),
                    ));
                }
            }
        }
        let batch_count = batches.len();
        let page_count: usize = batches.iter().map(|(_, blocks)| blocks.len()).sum();
        let generate_batch = move |index: usize| {
            let (file, blocks) = (&files[batches[index].0], batches[index].1.clone());
            let build_key = |block| pg_ingest::key::build_page_key(file.get_id(), block);
            blocks
                .map(|block| (build_key(block), file.generate_page(block, lsn)))
                .collect()
        };

        let objects = system
            .connect_object_store()?
            .with_bulk_timeout(UPLOAD_TIMEOUT);
        let store =
            layers::Store::new(objects.clone(), system.get_directory(), Default::default())?;
        let template = load_template(&objects, self.template).await?.into();
        let branch = open_root_branch(&store, (self.branch, shard), lsn, template);
        branch.add_base_summary(batch_count, generate_batch).await?;
        objects
            .put_object(&format_marker_key(index), Default::default())
            .await?;
        let mut figures = Figures::default();
        figures.add_figure("pages_mb", (page_count * PAGE_BYTES) as f64 / 1e6);
        figures.add_figure(
            "stored_mb",
            branch.get_statistics().summary_bytes as f64 / 1e6,
        );
        Ok(figures)
    }

    /// Logs each file's last page, which sets its size, and its first, which in an index replaces
    /// the metapage of the empty tree.
    async fn finish_tenant(&self, system: &System) -> anyhow::Result<()> {
        let objects = system.connect_object_store()?;
        let markers = objects.list_objects(OBJECT_PREFIX).await?;
        let is_missing = |index: &u8| {
            markers
                .iter()
                .all(|marker| marker.key != format_marker_key(*index))
        };
        let missing = Vec::from_iter((0..self.shard_count).filter(is_missing));
        ensure!(
            missing.is_empty(),
            "the shards {missing:?} are not generated"
        );
        let body = serde_json::to_value(api::SplitShards {
            shard_count: self.shard_count,
        })?;
        system
            .call_api(Method::PUT, &["tenants", "dense", "shards"], &body)
            .await?;
        let database = system.create_database("dense").await?;
        ensure!(
            system.get_spec(&database).await?.branch.log.key == self.branch,
            "the tenant dense was replaced after `bunting bench generate prepare`"
        );
        let mut log = SyntheticLog::open(system, &database).await?;
        for file in self.list_files()? {
            for block in [0, file.block_count - 1] {
                let page = file.generate_page(block, self.start_lsn);
                log.append_page_image(file.relation, file.fork, block, &page)
                    .await?;
            }
        }
        log.close().await?;
        DenseLoader::open(&database.url, 0, 0)
            .await?
            .finish_generation()
            .await?;
        objects.delete_prefix(OBJECT_PREFIX).await?;
        Ok(())
    }
}
