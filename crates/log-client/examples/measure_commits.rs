//! Measures the commit path without PostgreSQL: one writer thread, and three log nodes in this
//! process with journals in the temporary directory.

use bytes::Bytes;
use log_client::{LogClient, StopReason, WriterObserver};
use log_node::{LogService, Settings};
use object_client::ObjectClient;
use rustix::time::{ClockId, clock_gettime};
use std::{
    collections::VecDeque,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{net::TcpListener, runtime, sync::watch};
use types::{
    BranchId, BranchKey, LogConfiguration, LogMember, LogPoint, LogSpec, Lsn, NodeAddress,
    TenantId, Timestamp,
};

const RUN_DURATION: Duration = Duration::from_secs(2);

struct CommitObserver(watch::Sender<Lsn>);

impl WriterObserver for CommitObserver {
    fn on_commit(&self, lsn: Lsn) {
        self.0.send_replace(lsn);
    }

    fn on_lease(&self, _: Duration) {}

    fn on_stop(&self, reason: StopReason) {
        panic!("the writer stopped: {reason}");
    }

    fn on_stall(&self) {}
}

async fn start_node(
    directory: &Path,
    name: &str,
    credentials: &rpc::Credentials,
) -> (LogMember, LogService) {
    let settings = Settings {
        node_name: name.into(),
        data_directory: directory.join(name),
        disk_budget_bytes: 2 << 30,
        memory: log_node::MemoryShares::divide_budget(1 << 30).unwrap(),
        archive_interval: Duration::from_secs(10),
        scrub_interval: Duration::from_secs(600),
        format: types::ClusterFormat::new(types::FormatVersion::NEWEST),
    };
    std::fs::create_dir(&settings.data_directory).unwrap();
    let client = rpc::Client::new(credentials.clone());
    let service = LogService::start(settings, client, ObjectClient::in_memory())
        .await
        .unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(
        service
            .build_router()
            .serve_connections(listener, credentials.clone()),
    );
    let node = NodeAddress {
        name: name.into(),
        address,
    };
    (
        LogMember {
            node,
            disk: service.get_disk(),
        },
        service,
    )
}

fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Keeps `depth` frames of `frame_bytes` in flight.
async fn measure_commits(
    client: &LogClient,
    members: &[LogMember],
    frame_bytes: usize,
    depth: usize,
) {
    let spec = LogSpec {
        key: BranchKey {
            tenant: TenantId(1),
            branch: BranchId::generate(),
        },
        start: LogPoint {
            lsn: Lsn(16),
            last_record_lsn: Lsn(8),
            max_commit_time: Timestamp::ZERO,
        },
        configuration: LogConfiguration {
            generation: 1,
            members: members.to_vec(),
            next_members: None,
            initial_incarnations: Vec::new(),
            credentials_version: None,
            is_sealed: false,
            base: None,
        },
    };
    // Four random bits per byte compress about 2:1.
    let payload: Bytes = (0..frame_bytes)
        .map(|_| BranchId::generate().0 as u8 & 15)
        .collect();
    let (sender, mut commits) = watch::channel(Lsn::ZERO);
    let start = Instant::now();
    let writer = client.start_writer(spec, 1, Arc::new(CommitObserver(sender)));
    writer.wait_until_started().await.unwrap();
    let election = start.elapsed();
    let (start, start_cpu_time) = (Instant::now(), get_thread_cpu_time());
    let (mut pending, mut latencies) = (VecDeque::new(), Vec::new());
    while start.elapsed() < RUN_DURATION {
        while pending.len() < depth {
            pending.push_back((
                Instant::now(),
                writer.append_payload(payload.clone(), Timestamp::now()),
            ));
        }
        let (sent_at, lsn) = pending.pop_front().unwrap();
        commits
            .wait_for(|commit_lsn| *commit_lsn >= lsn)
            .await
            .unwrap();
        latencies.push(sent_at.elapsed());
    }
    let frame_count = latencies.len();
    let cpu_time = (get_thread_cpu_time() - start_cpu_time) / frame_count as u32;
    let rate = frame_count as f64 / start.elapsed().as_secs_f64();
    latencies.sort();
    println!(
        "{frame_bytes:>6} B x {depth:>2}: {rate:>6.0} frames/s, {:>4.0} MB/s, p50 {:.0?}, p99 {:.0?}, \
         writer CPU {cpu_time:.0?}/frame, election {election:.1?}",
        rate * frame_bytes as f64 / 1e6,
        latencies[frame_count / 2],
        latencies[frame_count * 99 / 100],
    );
    writer.close().await;
}

fn main() {
    let directory = tempfile::tempdir().unwrap();
    let credentials = rpc::Credentials::from_secret("the secret of a commit benchmark").unwrap();
    let node_runtime = runtime::Runtime::new().unwrap();
    let nodes = ["log-1", "log-2", "log-3"]
        .map(|name| node_runtime.block_on(start_node(directory.path(), name, &credentials)));
    let members = nodes.each_ref().map(|(member, _)| member.clone());
    let writer_runtime = runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    writer_runtime.block_on(async {
        let client = LogClient::new(rpc::Client::new(credentials));
        for (frame_bytes, depth) in [(400, 1), (400, 32), (2700, 32), (32_768, 4)] {
            measure_commits(&client, &members, frame_bytes, depth).await;
        }
    });
}
