//! One tenant's ingest and scan rates by its number of page shards. Each page node is confined to
//! one core, so that a shard adds capacity as it would on its own machine.

use std::time::Instant;

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use jiff::Timestamp;
use local_cluster::{ClusterOptions, LocalCluster, ProcessId, Role};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

use super::backlog::BacklogMeasurement;
use crate::report::Figures;
use crate::systems::{Database, System};

const SESSION_COUNT: i64 = 6;
const SCAN_COUNT: usize = 3;
/// Rows that each session inserts before the page nodes are paused, to load its catalog pages.
const WARM_UP_ROW_COUNT: u32 = 1000;

#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Options {
    /// The shard counts to compare, each with a new tenant
    #[arg(long = "shards", value_name = "N", value_delimiter = ',')]
    #[arg(default_value = "1,2,4,8")]
    shard_counts: Vec<u8>,
    /// Rows that each of six sessions inserts, as WAL records of 80 bytes
    #[arg(long = "rows", value_name = "N", default_value_t = 1_500_000)]
    row_count: u32,
}

impl Options {
    pub fn add_page_nodes(&self, cluster: &mut ClusterOptions) {
        let shard_count_max = self.shard_counts.iter().copied().max();
        cluster.page_nodes = cluster.page_nodes.or(shard_count_max.map(Into::into));
    }
}

pub(crate) async fn run_scenario(system: &System, options: &Options) -> anyhow::Result<Figures> {
    let (bunting, mut figures) = (system.get_bunting()?, Figures::default());
    for shard_count in options.shard_counts.iter().map(u8::to_string) {
        let (name, tenant) = (
            format!("shards_{shard_count}"),
            format!("shards-{shard_count}"),
        );
        let database = system.create_database(&tenant).await?;
        bunting
            .run_command(&["tenant", "split", &tenant, "--shards", &shard_count])
            .await?;
        let measurement = BacklogMeasurement::new(system, &database).await?;
        pin_to_cores(&measurement.page_nodes)?;
        measurement.client.batch_execute(&build_schema()).await?;
        let clients =
            try_join_all((0..SESSION_COUNT).map(|_| crate::connect_client(&database.url))).await?;
        let insert_rows = async |first_id: u32, last_id: u32| {
            let inserts = clients.iter().enumerate().map(async |(session, client)| {
                let sql = format!(
                    "INSERT INTO items_{session} SELECT {session}, id, md5(id::text || {session})::uuid
                     FROM generate_series({first_id}, {last_id}) id"
                );
                client.batch_execute(&sql).await
            });
            Ok(try_join_all(inserts).await.map(drop)?)
        };
        insert_rows(1, WARM_UP_ROW_COUNT.min(options.row_count)).await?;
        let load = insert_rows(WARM_UP_ROW_COUNT + 1, options.row_count);
        let previous_bytes = read_log_bytes(bunting.get_cluster()).await?;
        measurement
            .measure_ingest(&name, load, &mut figures)
            .await?;
        let counts = read_log_bytes(bunting.get_cluster())
            .await?
            .into_iter()
            .zip(previous_bytes);
        for (figure, (bytes, previous_bytes)) in ["split_mb", "received_mb"].into_iter().zip(counts)
        {
            figures.add_figure(format!("{name}.{figure}"), (bytes - previous_bytes) / 1e6);
        }
        let mut scan_rates = Vec::new();
        for _ in 0..SCAN_COUNT {
            scan_rates.push(measure_scan(system, &database, options.row_count.into()).await?);
        }
        scan_rates.sort_by(f64::total_cmp);
        figures.add_figure(format!("{name}.scan_mb_per_s"), scan_rates[SCAN_COUNT / 2]);
        bunting.suspend_compute(&database).await?;
    }
    Ok(figures)
}

/// Returns the WAL that all log nodes have split, and the bytes that all page nodes have received.
/// Unfiltered WAL counts with its uncompressed size.
async fn read_log_bytes(cluster: &LocalCluster) -> anyhow::Result<[f64; 2]> {
    let mut byte_counts = [0.0; 2];
    for node in cluster.get_nodes() {
        let (index, metric) = match node.role {
            Role::LogNode => (0, "bunting_log_node_split_bytes_total"),
            Role::PageNode => (1, "bunting_log_reader_bytes_total"),
            _ => continue,
        };
        byte_counts[index] += cluster.read_metric(&node.name, metric).await?;
    }
    Ok(byte_counts)
}

/// A table for each session keeps them from waiting for one another's extension lock.
fn build_schema() -> String {
    let create_partition = |session| {
        format!(
            "CREATE TABLE items_{session} PARTITION OF items FOR VALUES IN ({session})
         WITH (autovacuum_enabled = off);"
        )
    };
    let partitions: String = (0..SESSION_COUNT).map(create_partition).collect();
    format!(
        "CREATE TABLE items (session int, id int, body uuid) PARTITION BY LIST (session); {partitions}"
    )
}

/// Uses every second core if there are enough, since adjacent ones can be hyperthreads.
fn pin_to_cores(processes: &[ProcessId]) -> anyhow::Result<()> {
    let allowed_set = sched_getaffinity(None)?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed_set.is_set(core)));
    let stride = (cores.len() / processes.len()).clamp(1, 2);
    for (process, &core) in processes.iter().zip(cores.iter().cycle().step_by(stride)) {
        let mut core_set = CpuSet::new();
        core_set.set(core);
        for entry in std::fs::read_dir(format!("/proc/{}/task", process.pid))? {
            let thread_id = Pid::from_raw(entry?.file_name().to_string_lossy().parse()?);
            match sched_setaffinity(thread_id, &core_set) {
                Err(rustix::io::Errno::SRCH) => {}
                result => result.with_context(|| format!("cannot pin a thread to core {core}"))?,
            }
        }
    }
    Ok(())
}

/// Returns the MB/s of a parallel scan of a new copy.
async fn measure_scan(system: &System, source: &Database, row_count: i64) -> anyhow::Result<f64> {
    let copy = system.restore_database(source, Timestamp::now()).await?;
    let client = crate::connect_client(&copy.url).await?;
    let sql = format!("SET max_parallel_workers_per_gather = {SESSION_COUNT}");
    client.batch_execute(&sql).await?;
    let sql = "SELECT sum(pg_relation_size(relid))::bigint FROM pg_partition_tree('items')";
    let table_bytes: i64 = client.query_one(sql, &[]).await?.get(0);
    let (sql, started_at) = ("SELECT sum(id) FROM items", Instant::now());
    let sum: i64 = client.query_one(sql, &[]).await?.get(0);
    let seconds = started_at.elapsed().as_secs_f64();
    let expected = SESSION_COUNT * row_count * (row_count + 1) / 2;
    ensure!(
        sum == expected,
        "the scan found the sum {sum}, expected {expected}"
    );
    system.delete_copy(copy).await?;
    Ok(table_bytes as f64 / 1e6 / seconds)
}
