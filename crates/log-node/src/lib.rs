//! A log node: stores the unarchived end of many branches' logs in one journal, votes in their
//! elections, serves them to readers and copies them to the archive.
//!
//! `docs/internals/log-node.md` gives an overview.

mod append_loop;
mod appender;
mod archive;
mod backup;
mod budget;
mod destroyed_disks;
mod erasure;
mod freeze;
mod index;
mod index_file;
mod journal;
mod kept_records;
mod lease_streams;
mod maintenance;
mod memory;
mod reads;
mod reclaim;
mod recovery;
mod removal;
mod restart_record;
mod scrub;
mod service;
mod shard_reads;
mod shared;
mod space;
mod store;
mod stored_state;
mod waiters;
mod write_rate;

pub use memory::MemoryShares;
pub use service::{LogService, Monitor, Settings};
pub use shared::Failure;

use anyhow::Context;
use bytesize::ByteSize;
use node::{Node, NodeOptions, Role};
use std::{os::unix::process::CommandExt, process::Command, time::Duration};

const BUDGET_BYTES_PER_THREAD: u64 = 64 << 20;
const STATUS_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// A journal that takes longer than this for one write counts as failed until it responds.
const DISK_STALL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, clap::Args)]
#[group(skip)]
pub struct Options {
    #[command(flatten)]
    pub node: NodeOptions,

    /// The most disk space that the journal uses. Writers slow down and then stop as unarchived log
    /// approaches it [default: 90% of the space that other files leave at the start]
    #[arg(long, env = "BUNTING_LOG_DISK_BUDGET", value_name = "SIZE")]
    pub log_disk_budget: Option<ByteSize>,

    /// The most resident memory that the node uses, at least 256MiB. It sizes the cache and bounds
    /// the indexes, uploads, reads and receive buffers.
    #[arg(
        long,
        env = "BUNTING_LOG_MEMORY_BUDGET",
        default_value = "1GiB",
        value_name = "SIZE"
    )]
    pub memory_budget: ByteSize,

    /// How long committed log waits for an upload when it does not fill an object.
    #[arg(
        long,
        env = "BUNTING_ARCHIVE_INTERVAL",
        default_value = "10s",
        value_name = "DURATION",
        value_parser = parse_interval
    )]
    pub archive_interval: Duration,

    /// The time between two checks of the whole journal for damage.
    #[arg(long, env = "BUNTING_SCRUB_INTERVAL", default_value = "10m", value_name = "DURATION", value_parser = parse_interval)]
    pub scrub_interval: Duration,
}

impl Options {
    /// Returns the size of the runtime that [`run`] needs. Each thread retains freed memory.
    pub fn get_worker_thread_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        ((self.memory_budget.as_u64() / BUDGET_BYTES_PER_THREAD) as usize).clamp(1, core_count)
    }
}

fn parse_interval(text: &str) -> anyhow::Result<Duration> {
    let interval = humantime::parse_duration(text)?;
    let range = Duration::from_millis(10)..=Duration::from_secs(3600);
    anyhow::ensure!(
        range.contains(&interval),
        "the interval must be within {range:?}"
    );
    Ok(interval)
}

/// Serves until a signal or a fatal error. If the disk loses its identity, the process executes
/// itself again, so that nothing in memory outlives that identity.
pub async fn run_node(options: Options) -> anyhow::Result<()> {
    let memory = MemoryShares::divide_budget(options.memory_budget.as_u64())?;
    // Each thread's partly used huge pages would count in full.
    rustix::thread::disable_transparent_huge_pages(true)?;
    let node = Node::start(Role::LogNode, options.node).await?;
    // Every buffer has a fixed share, so only freed memory needs to be returned.
    node::limit_resident_memory(options.memory_budget.as_u64(), |_| {})?;
    recovery::remove_large_retired_journal(&node.data_directory)?;
    let settings = Settings {
        node_name: node.address.name.clone(),
        data_directory: node.data_directory.clone(),
        disk_budget_bytes: match options.log_disk_budget {
            Some(size) => size.as_u64(),
            None => budget::compute_default_budget(&node.data_directory)?,
        },
        memory,
        archive_interval: options.archive_interval,
        scrub_interval: options.scrub_interval,
        format: node.format.clone(),
    };
    let mut service =
        LogService::start(settings, node.client.clone(), node.objects.clone()).await?;
    service.check_address(&node.address.address)?;
    node.set_copy_check(service.build_copy_check());
    node.update_condition(|condition| condition.incarnation = Some(service.get_incarnation()));
    let failure = tokio::select! {
        result = node.serve_requests(service.build_router(), Some(service.get_disk())) => result.map(|()| None)?,
        () = publish_status(&node, service.build_monitor()) => None,
        failure = service.wait_for_failure() => Some(failure),
    };
    service.stop().await?;
    match failure {
        None => Ok(()),
        Some(failure @ Failure::Fatal(_)) => Err(failure.into()),
        Some(failure @ Failure::DiskInvalid(_)) => {
            tracing::error!("{failure}; restarting with a new disk identity");
            let mut arguments = std::env::args_os();
            let error = Command::new(std::env::current_exe()?)
                .arg0(arguments.next().unwrap_or_default())
                .args(arguments)
                .exec();
            Err(error).context("cannot restart the log node")
        }
    }
}

async fn publish_status(node: &Node, monitor: Monitor) {
    let mut write_rate = write_rate::WriteRate::default();
    loop {
        node.set_load(monitor.count_active_logs());
        let flush = tokio::time::timeout(DISK_STALL_TIMEOUT, monitor.flush_journal());
        let is_disk_stalled = flush.await.is_err();
        let now = std::time::Instant::now();
        let bytes_per_second = write_rate.record_sample(now, monitor.get_durable_sector());
        node.update_condition(|condition| {
            condition.log_bytes_per_second = bytes_per_second;
            condition.is_disk_stalled = is_disk_stalled || monitor.is_device_too_small();
            condition.recent_tenants = monitor.list_recent_writers();
        });
        if is_disk_stalled {
            tracing::warn!("the journal has not responded for {DISK_STALL_TIMEOUT:?}");
        } else {
            tokio::time::sleep(STATUS_UPDATE_INTERVAL).await;
        }
    }
}
