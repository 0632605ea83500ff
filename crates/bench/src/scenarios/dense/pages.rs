//! Uniformly random pages, requested from the page nodes without a compute.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use local_cluster::Role;
use rpc::page::{GetPages, OpenBranch};
use tokio::task::{JoinHandle, spawn_blocking};
use types::{BlockRange, BranchSpec, FileId, Fork, Lsn, PAGE_BYTES, RelationId, ShardId};

use super::Tenant;
use super::page_channels::Channels;
use crate::report::Figures;

const REQUESTS_IN_FLIGHT: [usize; 3] = [1, 32, 256];
const CHANNEL_COUNTS: [usize; 3] = [1, 8, 64];
pub(super) const STEP_DURATION: Duration = Duration::from_secs(4);
const COLD_PAGE_COUNT: usize = 10_000;
const BATCH_PAGE_COUNT: usize = 64;
const BATCHES_IN_FLIGHT: usize = 16;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);

const LIST_RELATIONS: &str = "
    SELECT (SELECT oid FROM pg_database WHERE datname = current_database()), relfilenode,
        pg_relation_size(oid) / 8192
    FROM pg_class WHERE relfilenode >= 16384 AND relpersistence = 'p'";

pub(super) struct PageReader {
    pub client: rpc::Client,
    pub spec: BranchSpec,
    pub lsn: Lsn,
    /// Each file, with the number of pages in the files before it.
    files: Vec<(FileId, u64)>,
    page_count: u64,
}

/// A page and the hash of what was returned for it.
pub(super) type Answer = (BlockRange, u64);

/// Covers the LSN and the line pointers, which hint bits do not change.
pub(super) fn hash_page(page: &[u8]) -> u64 {
    let lower = usize::from(u16::from_le_bytes([page[12], page[13]]));
    BuildHasherDefault::<DefaultHasher>::new().hash_one((&page[..8], page.get(12..lower)))
}

impl PageReader {
    pub fn choose_page(&self) -> BlockRange {
        let index = rand::random_range(0..self.page_count);
        let (file, offset) = self.files[self.files.partition_point(|file| file.1 <= index) - 1];
        BlockRange {
            file,
            first_block: (index - offset) as u32,
            block_count: 1,
        }
    }

    pub fn get_shard(&self, page: &BlockRange) -> ShardId {
        ShardId::for_block(
            page.file,
            page.first_block,
            self.spec.page_shards.len() as u8,
        )
    }

    async fn open_shards(&self) -> anyhow::Result<()> {
        let count = self.spec.page_shards.len() as u8;
        for (index, assignment) in (0..).zip(&self.spec.page_shards) {
            let request = OpenBranch {
                spec: self.spec.clone(),
                shard: ShardId { index, count },
            };
            self.client
                .send_request(&assignment.node.address, &request)
                .await?;
        }
        Ok(())
    }

    /// Reads `pages`, which belong to one shard, with one request.
    pub async fn read_pages(&self, pages: &[BlockRange]) -> anyhow::Result<Vec<Answer>> {
        let request = GetPages {
            key: self.spec.log.key,
            shard: self.get_shard(&pages[0]),
            lsn: self.lsn,
            ranges: pages.to_vec(),
            pages_per_second_max: None,
            is_cache_only: false,
            hints: None,
        };
        let address = &self.spec.page_shards[usize::from(request.shard.index)]
            .node
            .address;
        let response = self
            .client
            .call_with_timeout(address, &request, REQUEST_TIMEOUT)
            .await?;
        ensure!(
            response.len() == pages.len() * PAGE_BYTES,
            "{} pages were returned in {} bytes",
            pages.len(),
            response.len()
        );
        Ok(pages
            .iter()
            .copied()
            .zip(response.chunks(PAGE_BYTES).map(hash_page))
            .collect())
    }

    async fn read_batches(&self, mut pages: Vec<BlockRange>) -> anyhow::Result<Vec<Answer>> {
        pages.sort_by_key(|page| self.get_shard(page));
        let shards = pages.chunk_by(|left, right| self.get_shard(left) == self.get_shard(right));
        let batches = shards.flat_map(|pages| pages.chunks(BATCH_PAGE_COUNT));
        let reads: Vec<_> = batches.map(|batch| self.read_pages(batch)).collect();
        stream::iter(reads)
            .buffer_unordered(BATCHES_IN_FLIGHT)
            .try_concat()
            .await
    }

    async fn read_single_pages(self: Arc<Self>) -> anyhow::Result<Vec<(Answer, Duration)>> {
        let (deadline, mut samples) = (Instant::now() + STEP_DURATION, Vec::new());
        while Instant::now() < deadline {
            let started_at = Instant::now();
            let answers = self.read_pages(&[self.choose_page()]).await?;
            samples.push((answers[0], started_at.elapsed()));
        }
        Ok(samples)
    }
}

fn check_answers(actual: &[Answer], expected: Vec<Answer>) -> anyhow::Result<()> {
    let expected: HashMap<_, _> = expected.into_iter().collect();
    for (page, hash) in actual {
        ensure!(
            expected.get(page) == Some(hash),
            "two reads of {page:?} at one LSN differ"
        );
    }
    Ok(())
}

impl Tenant<'_> {
    async fn create_page_reader(&self) -> anyhow::Result<Arc<PageReader>> {
        let client = crate::connect_client(&self.source.url).await?;
        let (mut files, mut page_count) = (Vec::new(), 0);
        for row in client.query(LIST_RELATIONS, &[]).await? {
            let relation = RelationId {
                database: row.get(0),
                file_number: row.get(1),
            };
            files.push((FileId::Relation(relation, Fork::Main), page_count));
            page_count += row.get::<_, i64>(2) as u64;
        }
        let lsn = client
            .query_one("SELECT pg_current_wal_flush_lsn()::text", &[])
            .await?;
        let reader = PageReader {
            client: self.system.connect_nodes()?,
            spec: self.system.get_spec(&self.source).await?.branch,
            lsn: lsn.get::<_, &str>(0).parse().map_err(anyhow::Error::msg)?,
            files,
            page_count,
        };
        reader.open_shards().await?;
        Ok(Arc::new(reader))
    }

    /// Returns `None` for a remote cluster.
    fn read_page_node_cpu_time(&self) -> Option<Duration> {
        let cluster = self.system.get_bunting().ok()?.get_cluster();
        let nodes = cluster
            .get_nodes()
            .iter()
            .filter(|node| node.role == Role::PageNode);
        let times = nodes.filter_map(|node| cluster.find_process(&node.name)?.read_cpu_times());
        Some(times.map(|(own_time, _)| own_time).sum())
    }

    /// Adds the figures of `reads`, which are concurrent, and returns their answers.
    async fn measure_single_reads(
        &self,
        prefix: &str,
        reads: impl Iterator<Item = JoinHandle<anyhow::Result<Vec<(Answer, Duration)>>>>,
        figures: &mut Figures,
    ) -> anyhow::Result<Vec<Answer>> {
        eprintln!("reading single pages for {prefix}");
        let (started_at, start_cpu_time) = (Instant::now(), self.read_page_node_cpu_time());
        let results = try_join_all(reads).await?;
        let (elapsed, end_cpu_time) = (started_at.elapsed(), self.read_page_node_cpu_time());
        let samples = results.into_iter().collect::<anyhow::Result<Vec<_>>>()?;
        let (answers, latencies): (Vec<_>, Vec<_>) = samples.into_iter().flatten().unzip();
        let page_count = answers.len() as f64;
        figures.add_figure(
            format!("{prefix}.per_second"),
            page_count / elapsed.as_secs_f64(),
        );
        if let Some((start, end)) = start_cpu_time.zip(end_cpu_time) {
            figures.add_figure(
                format!("{prefix}.cpu_us_per_page"),
                (end - start).as_secs_f64() * 1e6 / page_count,
            );
        }
        figures.add_latencies(&format!("{prefix}.latency"), latencies);
        Ok(answers)
    }

    /// Every answer is compared with a later read in batches.
    pub(super) async fn measure_warm_pages(&self) -> anyhow::Result<Figures> {
        let reader = self.create_page_reader().await?;
        let (mut figures, mut answers) = (Figures::default(), Vec::new());
        for request_count in REQUESTS_IN_FLIGHT {
            let reads =
                (0..request_count).map(|_| tokio::spawn(reader.clone().read_single_pages()));
            let prefix = format!("pages.{request_count}_in_flight");
            answers.extend(
                self.measure_single_reads(&prefix, reads, &mut figures)
                    .await?,
            );
        }
        for channel_count in CHANNEL_COUNTS {
            let openings = (0..channel_count).map(|_| Channels::open(reader.clone()));
            let channels = match try_join_all(openings).await {
                Ok(channels) => channels,
                // The version that `--binary` names may have none.
                Err(error) => {
                    eprintln!("not measuring page channels: {error:#}");
                    break;
                }
            };
            let reads = channels
                .into_iter()
                .map(|it| spawn_blocking(|| it.read_single_pages()));
            let prefix = format!("pages.{channel_count}_channels");
            answers.extend(
                self.measure_single_reads(&prefix, reads, &mut figures)
                    .await?,
            );
        }
        let mut pages: Vec<_> = answers.iter().map(|answer| answer.0).collect();
        pages.sort_unstable_by_key(|page| (page.file, page.first_block));
        pages.dedup();
        check_answers(&answers, reader.read_batches(pages).await?)?;
        Ok(figures)
    }

    /// Every answer is compared with that of the page nodes before they were emptied.
    pub(super) async fn measure_cold_pages(&self) -> anyhow::Result<Figures> {
        let reader = self.create_page_reader().await?;
        let pages: Vec<_> = (0..COLD_PAGE_COUNT).map(|_| reader.choose_page()).collect();
        let expected = reader.read_batches(pages.clone()).await?;
        self.empty_page_nodes().await?;
        reader.open_shards().await?;
        let before = self.count_layer_reads().await?.unwrap_or_default();
        let started_at = Instant::now();
        let answers = reader.read_batches(pages).await?;
        let mut figures = Figures::default();
        figures.add_figure("pages.cold_ms", started_at.elapsed().as_secs_f64() * 1e3);
        let after = self.count_layer_reads().await?.unwrap_or_default();
        super::reads::add_downloads(
            &mut figures,
            "pages.cold",
            [before, after],
            COLD_PAGE_COUNT as f64,
        );
        check_answers(&answers, expected)?;
        Ok(figures)
    }
}
