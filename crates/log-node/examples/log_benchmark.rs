//! Measures three log services in this process, without PostgreSQL.
//!
//! `cargo run --release -p log-node --example log_benchmark -- [commit|archive|read|idle]...`

#![allow(dead_code, reason = "the test harness has more than this example uses")]

#[path = "../tests/service/harness.rs"]
mod harness;
#[path = "../tests/service/workload.rs"]
mod workload;

use futures::{StreamExt, stream};
use harness::{LogCluster, START_LSN};
use log_protocol::Command;
use std::{
    fs,
    os::unix::fs::{FileExt, OpenOptionsExt},
    time::{Duration, Instant},
};
use types::Term;
use workload::TestLog;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRANSACTION_BYTES: u64 = 2704;
const RUN_DURATION: Duration = Duration::from_secs(4);

fn main() {
    let nodes = tokio::runtime::Runtime::new().unwrap();
    // Like a compute host, the writer has a thread of its own.
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let writer = builder.enable_all().build().unwrap();
    for name in std::env::args().skip(1) {
        let mut cluster = nodes.block_on(LogCluster::start(|settings| {
            (settings.disk_budget_bytes, settings.memory.cache_bytes) = (2 << 30, 128 << 20);
            settings.archive_interval = Duration::from_secs(10);
        }));
        match name.as_str() {
            "commit" => writer.block_on(measure_commits(&cluster)),
            "archive" => writer.block_on(measure_requested_archiving(&cluster)),
            "read" => nodes.block_on(measure_reads(&cluster)),
            "idle" => nodes.block_on(measure_idle_logs(&mut cluster)),
            _ => eprintln!("unknown measurement {name}"),
        }
        (0..3).for_each(|index| nodes.block_on(cluster.stop_node(index)));
    }
}

fn describe_latencies(mut samples: Vec<Duration>) -> String {
    samples.sort();
    let get_quantile = |quantile: f64| samples[((samples.len() - 1) as f64 * quantile) as usize];
    let [p50, p90, p99, max] = [0.5, 0.9, 0.99, 1.0].map(get_quantile);
    format!(
        "p50 {p50:.1?}, p90 {p90:.1?}, p99 {p99:.1?}, max {max:.1?}, n={}",
        samples.len()
    )
}

/// Returns the mean CPU time of the three append threads so far.
fn get_append_cpu_time() -> Duration {
    let get_nanoseconds = |task: fs::DirEntry| -> Option<u64> {
        let read_file = |name| fs::read_to_string(task.path().join(name)).ok();
        read_file("comm").filter(|name| name.trim() == "log-append")?;
        read_file("schedstat")?.split(' ').next()?.parse().ok()
    };
    let tasks = fs::read_dir("/proc/self/task").unwrap().flatten();
    Duration::from_nanos(tasks.filter_map(get_nanoseconds).sum::<u64>() / 3)
}

/// The roofline: three threads that only write one block at a time, as the three nodes do.
fn measure_disk(cluster: &LogCluster) {
    let write_blocks = |index: usize| {
        let path = cluster.nodes[index]
            .settings
            .data_directory
            .join("roofline");
        fs::write(&path, vec![1; 16 << 20]).unwrap();
        let flags = libc::O_DIRECT | libc::O_DSYNC;
        let file = fs::File::options()
            .write(true)
            .custom_flags(flags)
            .open(path)
            .unwrap();
        file.sync_all().unwrap();
        let storage = vec![2u8; 8192];
        let block = &storage[storage.as_ptr().align_offset(4096)..][..4096];
        let time_write = |block_index: u64| {
            let start = Instant::now();
            file.write_all_at(block, block_index * 4096).unwrap();
            start.elapsed()
        };
        (0..4096).map(time_write).collect::<Vec<_>>()
    };
    let samples = std::thread::scope(|scope| {
        let threads = [0, 1, 2].map(|index| scope.spawn(move || write_blocks(index)));
        threads.map(|thread| thread.join().unwrap()).concat()
    });
    println!(
        "synchronous 4 KiB write, three at once: {}",
        describe_latencies(samples)
    );
}

async fn measure_commits(cluster: &LogCluster) {
    let mut log = TestLog::start(cluster, 0).await;
    // Until the journal recycles its segments, each byte is also written as a zero first.
    log.commit_frames(300, 1 << 20).await;
    log.wait_until_archived(cluster, 0).await;
    measure_disk(cluster);
    for transaction_count in [1, 16, 128] {
        let length = TRANSACTION_BYTES * transaction_count;
        let (start, cpu_start, mut samples) = (Instant::now(), get_append_cpu_time(), Vec::new());
        while start.elapsed() < RUN_DURATION {
            log.append_frame(length);
            let commit_start = Instant::now();
            log.wait_for_commit().await;
            samples.push(commit_start.elapsed());
        }
        let cpu_time = (get_append_cpu_time() - cpu_start) / samples.len() as u32;
        let rate = (samples.len() as u64 * length) as f64 / start.elapsed().as_secs_f64() / 1e6;
        let latencies = describe_latencies(samples);
        println!("commit of {length} bytes: {latencies}; {cpu_time:.1?} of CPU; {rate:.0} MB/s");
    }
}

/// Appends 40 MB/s, and times what a restore waits for.
async fn measure_requested_archiving(cluster: &LogCluster) {
    let mut log = TestLog::start(cluster, 0).await;
    let (client, spec) = (log.client.clone(), log.spec.clone());
    let append = async {
        let mut interval = tokio::time::interval(Duration::from_millis(1));
        loop {
            interval.tick().await;
            log.append_frame(40_000);
        }
    };
    let request = async {
        let mut samples = Vec::new();
        while samples.len() < 60 {
            tokio::time::sleep(Duration::from_millis(rand::random_range(400..800))).await;
            let head = client
                .resolve_head(&log_client::CatalogLog::new(spec.clone(), 1))
                .await
                .unwrap();
            let start = Instant::now();
            client.archive_head(&head).await.unwrap();
            samples.push(start.elapsed());
        }
        samples
    };
    tokio::select! {
        () = append => {}
        samples = request => println!("requested archiving: {}", describe_latencies(samples)),
    }
}

async fn measure_reads(cluster: &LogCluster) {
    let mut log = TestLog::start(cluster, 0).await;
    let mut reader = log.open_reader(cluster, true, START_LSN);
    let mut samples = Vec::new();
    for _ in 0..200 {
        log.commit_frames(1, TRANSACTION_BYTES).await;
        let start = Instant::now();
        reader.get_control().request_lsn(log.end_lsn);
        reader.read_chunk().await.unwrap();
        samples.push(start.elapsed());
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    println!("from commit to reader: {}", describe_latencies(samples));
    cluster.start_outage(Some("log/".into())).await;
    log.commit_frames(8000, 80_000).await;
    for (source, uses_log_nodes) in [("a log node's disk", true), ("the archive", false)] {
        let (mut reader, start) = (
            log.open_reader(cluster, uses_log_nodes, START_LSN),
            Instant::now(),
        );
        while reader.read_chunk().await.unwrap().get_end_lsn() < log.end_lsn {}
        let get_rate = |start: Instant| {
            (log.end_lsn.0 - START_LSN.0) as f64 / start.elapsed().as_secs_f64() / 1e6
        };
        println!("read from {source}: {:.0} MB/s", get_rate(start));
        if uses_log_nodes {
            cluster.store_admin.clear_faults().await.unwrap();
            let start = Instant::now();
            log.client
                .archive_head(
                    &log.client
                        .resolve_head(&log_client::CatalogLog::new(log.spec.clone(), 1))
                        .await
                        .unwrap(),
                )
                .await
                .unwrap();
            println!("archiving a backlog: {:.0} MB/s", get_rate(start));
        }
    }
}

async fn measure_idle_logs(cluster: &mut LogCluster) {
    let votes = stream::iter(1..=114_000).for_each_concurrent(512, async |number| {
        let (spec, term) = (cluster.build_spec(number), Term::new(1, 1));
        cluster
            .call_acceptor(0, &spec, Command::Vote { term })
            .await
            .unwrap();
    });
    votes.await;
    let start = Instant::now();
    cluster.restart_node(0).await;
    cluster.get_status(0, &cluster.build_spec(1)).await;
    println!("restart with 114,000 logs: {:.1?}", start.elapsed());
}
