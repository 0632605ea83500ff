//! Real log nodes in this process, each behind a relay that can pause or cut its traffic.

use bytes::Bytes;
use futures::TryStreamExt;
use log_archive::Archive;
use log_client::{CatalogLog, LogClient, LogWriter, StopReason, WriterObserver, WriterStart};
use log_node::{LogService, Settings};
use object_client::ObjectClient;
use std::{sync::Arc, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::watch,
};
use types::{
    BranchId, BranchKey, LogConfiguration, LogMember, LogPoint, LogSpec, Lsn, NodeAddress,
    TenantId, Timestamp,
};

pub const START_LSN: Lsn = Lsn(1 << 24);
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Traffic {
    Open,
    Paused,
    Cut,
}

pub struct TestNode {
    pub member: LogMember,
    pub traffic: watch::Sender<Traffic>,
    _service: LogService,
    _directory: tempfile::TempDir,
}

pub struct TestCluster {
    pub nodes: Vec<TestNode>,
    pub client: LogClient,
    objects: ObjectClient,
}

impl TestCluster {
    /// Nodes archive on request, and otherwise only at 16 MiB.
    pub async fn start(node_count: usize) -> Self {
        let credentials = rpc::Credentials::from_secret("the secret of a log client test").unwrap();
        let client = rpc::Client::new(credentials.clone());
        let objects = ObjectClient::in_memory();
        let mut nodes = Vec::new();
        for index in 0..node_count {
            let directory = tempfile::tempdir().unwrap();
            let name = format!("log-{index}");
            let settings = Settings {
                node_name: name.clone(),
                data_directory: directory.path().to_owned(),
                disk_budget_bytes: 1 << 30,
                memory: log_node::MemoryShares {
                    cache_bytes: 16 << 20,
                    ..log_node::MemoryShares::divide_budget(1 << 30).unwrap()
                },
                archive_interval: Duration::from_secs(3600),
                scrub_interval: Duration::from_secs(600),
                format: types::ClusterFormat::new(types::FormatVersion::NEWEST),
            };
            let service = LogService::start(settings, client.clone(), objects.clone());
            let service = service.await.unwrap();
            let (listener, service_address) = bind_listener().await;
            tokio::spawn(
                service
                    .build_router()
                    .serve_connections(listener, credentials.clone()),
            );
            let (listener, address) = bind_listener().await;
            let (traffic, receiver) = watch::channel(Traffic::Open);
            tokio::spawn(run_relay(listener, service_address, receiver));
            let member = LogMember {
                node: NodeAddress { name, address },
                disk: service.get_disk(),
            };
            nodes.push(TestNode {
                member,
                traffic,
                _service: service,
                _directory: directory,
            });
        }
        Self {
            nodes,
            client: LogClient::new(client).with_member_deferral(u16::MAX),
            objects,
        }
    }

    pub fn set_traffic(&self, node_index: usize, traffic: Traffic) {
        self.nodes[node_index].traffic.send_replace(traffic);
    }

    pub fn build_spec(
        &self,
        generation: u32,
        indexes: &[usize],
        next: Option<&[usize]>,
    ) -> LogSpec {
        let list_members = |indexes: &[usize]| {
            indexes
                .iter()
                .map(|index| self.nodes[*index].member.clone())
                .collect()
        };
        LogSpec {
            key: BranchKey {
                tenant: TenantId(1),
                branch: BranchId(2),
            },
            start: LogPoint {
                lsn: START_LSN,
                last_record_lsn: Lsn::ZERO,
                max_commit_time: Timestamp::ZERO,
            },
            configuration: LogConfiguration {
                generation,
                members: list_members(indexes),
                next_members: next.map(list_members),
                initial_incarnations: Vec::new(),
                credentials_version: None,
                is_sealed: false,
                base: None,
            },
        }
    }

    pub async fn start_writer(&self, spec: &LogSpec, writer_generation: u32) -> TestWriter {
        let observer = Arc::new(Observer(watch::Sender::default()));
        let writer = self
            .client
            .start_writer(spec.clone(), writer_generation, observer.clone());
        let start = writer.wait_until_started().await.unwrap();
        TestWriter {
            writer,
            start,
            observer,
            end_lsn: start.end.lsn,
        }
    }

    /// Archives the log through its head, and checks that it holds exactly the bytes to `end_lsn`.
    pub async fn check_log(&self, spec: &LogSpec, end_lsn: Lsn) {
        let head = self
            .client
            .resolve_head(&CatalogLog::new(spec.clone(), 1))
            .await
            .unwrap();
        assert_eq!(head.position.lsn, end_lsn);
        assert_eq!(self.client.archive_head(&head).await.unwrap().lsn, end_lsn);
        let archive = Archive::new(self.objects.clone(), spec.key);
        let chunks: Vec<_> = archive.read_from(START_LSN).try_collect().await.unwrap();
        let mut lsn = START_LSN;
        for chunk in chunks {
            assert!(
                chunk.wal == build_payload(lsn, chunk.wal.len()),
                "wrong bytes after {lsn}"
            );
            lsn = chunk.get_end_lsn();
        }
        assert_eq!(lsn, end_lsn);
    }
}

async fn bind_listener() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

async fn run_relay(listener: TcpListener, target: String, traffic: watch::Receiver<Traffic>) {
    while let Ok((mut client, _)) = listener.accept().await {
        let mut server = TcpStream::connect(&target).await.unwrap();
        let mut traffic = traffic.clone();
        tokio::spawn(async move {
            client.set_nodelay(true).unwrap();
            server.set_nodelay(true).unwrap();
            let (client, server) = (client.split(), server.split());
            let requests = forward_bytes(client.0, server.1, traffic.clone());
            let replies = forward_bytes(server.0, client.1, traffic.clone());
            tokio::select! {
                biased;
                _ = traffic.wait_for(|traffic| *traffic == Traffic::Cut) => {}
                _ = requests => {}
                _ = replies => {}
            }
        });
    }
}

async fn forward_bytes(
    mut input: impl AsyncRead + Unpin,
    mut output: impl AsyncWrite + Unpin,
    mut traffic: watch::Receiver<Traffic>,
) -> Option<()> {
    let mut buffer = vec![0; 256 << 10];
    loop {
        let length = input
            .read(&mut buffer)
            .await
            .ok()
            .filter(|length| *length > 0)?;
        traffic
            .wait_for(|traffic| *traffic == Traffic::Open)
            .await
            .ok()?;
        output.write_all(&buffer[..length]).await.ok()?;
    }
}

/// Each byte is a function of its LSN.
fn build_payload(start_lsn: Lsn, length: usize) -> Bytes {
    let lsns = start_lsn.0..start_lsn.0 + length as u64;
    lsns.map(|lsn| (lsn.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 60) as u8)
        .collect()
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Observed {
    pub commit_lsn: Lsn,
    pub lease_expiry: Duration,
    pub stop_reason: Option<StopReason>,
    pub stall_count: u32,
}

struct Observer(watch::Sender<Observed>);

impl WriterObserver for Observer {
    fn on_commit(&self, lsn: Lsn) {
        self.0
            .send_modify(|observed| observed.commit_lsn = observed.commit_lsn.max(lsn));
    }

    fn on_lease(&self, expiry: Duration) {
        self.0
            .send_modify(|observed| observed.lease_expiry = observed.lease_expiry.max(expiry));
    }

    fn on_stop(&self, reason: StopReason) {
        self.0
            .send_modify(|observed| observed.stop_reason = Some(reason));
    }

    fn on_stall(&self) {
        self.0.send_modify(|observed| observed.stall_count += 1);
    }
}

pub struct TestWriter {
    pub writer: LogWriter,
    pub start: WriterStart,
    pub end_lsn: Lsn,
    observer: Arc<Observer>,
}

impl TestWriter {
    pub fn append_frame(&mut self, length: usize) {
        let payload = build_payload(self.end_lsn, length);
        self.end_lsn = self.end_lsn + length as u64;
        self.writer.append_payload(payload, Timestamp::now());
    }

    pub async fn commit_frames(&mut self, frame_count: usize, length: usize) {
        for _ in 0..frame_count {
            self.writer.wait_for_space().await;
            self.append_frame(length);
        }
        self.wait_for_commit().await;
    }

    pub async fn wait_for_commit(&self) {
        self.wait_until(|observed| observed.commit_lsn == self.end_lsn)
            .await;
    }

    pub async fn wait_until(&self, condition: impl Fn(&Observed) -> bool) -> Observed {
        let mut receiver = self.observer.0.subscribe();
        match tokio::time::timeout(WAIT_TIMEOUT, receiver.wait_for(condition)).await {
            Ok(observed) => *observed.unwrap(),
            Err(_) => panic!(
                "timeout at {:?}, end {}",
                *self.observer.0.borrow(),
                self.end_lsn
            ),
        }
    }
}
