//! Three log services and an object store.

use local_s3::{AdminClient, FaultRule};
use log_archive::Archive;
use log_node::{Failure, LogService, MemoryShares, Settings};
use log_protocol::{Command, Reply, Request, Status};
use object_client::{ObjectClient, ObjectStoreOptions};
use rpc::{Credentials, log::CallAcceptor};
use std::{
    fs,
    net::TcpListener,
    path::{Path, PathBuf},
    time::Duration,
};
use tempfile::TempDir;
use tokio::task::JoinHandle;
use types::{
    BranchId, BranchKey, DiskId, LogConfiguration, LogMember, LogPoint, LogSpec, Lsn, NodeAddress,
    TenantId, Timestamp,
};

pub const START_LSN: Lsn = Lsn(1 << 24);
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(100);
const SECRET: &str = "a secret that is used only by the log node's tests";

/// A stopped node keeps its listener, so it looks paused or cut off to the others.
pub struct TestNode {
    pub settings: Settings,
    pub address: String,
    pub disk: DiskId,
    listener: TcpListener,
    running: Option<(LogService, JoinHandle<()>)>,
}

pub struct LogCluster {
    pub nodes: Vec<TestNode>,
    pub client: rpc::Client,
    pub objects: ObjectClient,
    pub store_admin: AdminClient,
    _directory: TempDir,
}

fn build_credentials() -> Credentials {
    Credentials::from_secret(SECRET).unwrap()
}

fn start_object_store(data_directory: PathBuf) -> (ObjectClient, AdminClient) {
    let server = local_s3::Server::bind(local_s3::Options {
        listen: "127.0.0.1:0".parse().unwrap(),
        data_directory,
        bucket: "bunting".into(),
        access_key_id: "test".into(),
        secret_access_key: SECRET.into(),
    });
    let server = server.unwrap();
    let endpoints = vec![format!("http://{}", server.get_address().unwrap())];
    tokio::spawn(server.serve_requests());
    let options = ObjectStoreOptions::new(endpoints.clone(), "test", SECRET);
    (
        ObjectClient::new(&options).unwrap(),
        AdminClient::new(endpoints, SECRET).unwrap(),
    )
}

impl LogCluster {
    pub async fn start(configure: impl Fn(&mut Settings)) -> Self {
        node::init_logging(node::LogFormat::Text);
        let directory = TempDir::new().unwrap();
        let (objects, store_admin) = start_object_store(directory.path().join("objects"));
        let build_node = |index| {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            listener.set_nonblocking(true).unwrap();
            let mut settings = Settings {
                node_name: format!("log-{index}"),
                data_directory: directory.path().join(format!("log-{index}")),
                disk_budget_bytes: 64 << 20,
                memory: MemoryShares {
                    cache_bytes: 1 << 20,
                    ..MemoryShares::divide_budget(1 << 30).unwrap()
                },
                archive_interval: Duration::from_millis(200),
                scrub_interval: Duration::from_secs(600),
                format: types::ClusterFormat::new(types::FormatVersion::NEWEST),
            };
            configure(&mut settings);
            TestNode {
                settings,
                address: listener.local_addr().unwrap().to_string(),
                disk: DiskId(0),
                listener,
                running: None,
            }
        };
        let mut cluster = Self {
            nodes: (0..3).map(build_node).collect(),
            client: rpc::Client::new(build_credentials()),
            objects,
            store_admin,
            _directory: directory,
        };
        for index in 0..3 {
            cluster.start_node(index).await;
        }
        cluster
    }

    pub async fn open_service(&self, index: usize) -> anyhow::Result<LogService> {
        let settings = self.nodes[index].settings.clone();
        fs::create_dir_all(&settings.data_directory).unwrap();
        let client = rpc::Client::new(build_credentials());
        LogService::start(settings, client, self.objects.clone()).await
    }

    pub async fn start_node(&mut self, index: usize) {
        let service = self.open_service(index).await.unwrap();
        let node = &mut self.nodes[index];
        let listener = tokio::net::TcpListener::from_std(node.listener.try_clone().unwrap());
        let server = service
            .build_router()
            .serve_connections(listener.unwrap(), build_credentials());
        node.disk = service.get_disk();
        node.running = Some((service, tokio::spawn(server)));
    }

    /// Panics if the node has failed, unless the test has waited for that.
    pub async fn stop_node(&mut self, index: usize) {
        let failure =
            tokio::time::timeout(Duration::ZERO, self.get_service(index).wait_for_failure());
        assert_eq!(failure.await.ok(), None);
        self.stop_service(index).await;
    }

    /// Also stops the node.
    pub async fn wait_for_failure(&mut self, index: usize) -> Failure {
        let failure = wait_for("the node fails", self.get_service(index).wait_for_failure()).await;
        self.stop_service(index).await;
        failure
    }

    pub fn get_service(&mut self, index: usize) -> &mut LogService {
        &mut self.nodes[index].running.as_mut().unwrap().0
    }

    async fn stop_service(&mut self, index: usize) {
        let (service, server) = self.nodes[index].running.take().unwrap();
        server.abort();
        service.stop().await.unwrap();
    }

    /// Makes a node's next start find no restart record, as a reboot does.
    pub fn discard_restart_record(&self, index: usize) {
        fs::remove_file(self.get_journal_directory(index).join("run")).unwrap();
    }

    /// Checks that the node keeps its identity.
    pub async fn restart_node(&mut self, index: usize) {
        let disk = self.nodes[index].disk;
        self.stop_node(index).await;
        self.start_node(index).await;
        assert_eq!(self.nodes[index].disk, disk);
    }

    /// Node 0 is the first uploader of a branch whose number is a multiple of three.
    pub fn build_spec(&self, branch_number: u64) -> LogSpec {
        let members = self.nodes.iter().map(|node| LogMember {
            node: NodeAddress {
                name: node.settings.node_name.clone(),
                address: node.address.clone(),
            },
            disk: node.disk,
        });
        LogSpec {
            key: BranchKey {
                tenant: TenantId(u64::MAX),
                branch: BranchId((3 << 61) + branch_number),
            },
            start: LogPoint {
                lsn: START_LSN,
                last_record_lsn: Lsn(START_LSN.0 - 8),
                max_commit_time: Timestamp::now(),
            },
            configuration: LogConfiguration {
                generation: 1,
                members: members.collect(),
                next_members: None,
                initial_incarnations: Vec::new(),
                credentials_version: None,
                is_sealed: false,
                base: None,
            },
        }
    }

    pub fn open_archive(&self, spec: &LogSpec) -> Archive {
        Archive::new(self.objects.clone(), spec.key)
    }

    /// Addresses the disk that `spec` names, which the node may no longer have.
    pub async fn call_acceptor(
        &self,
        index: usize,
        spec: &LogSpec,
        command: Command,
    ) -> rpc::Result<Reply> {
        let request = Request::new(spec, spec.configuration.members[index].disk, command);
        self.client
            .send_request(&self.nodes[index].address, &CallAcceptor(request))
            .await
    }

    pub async fn get_status(&self, index: usize, spec: &LogSpec) -> Status {
        loop {
            // The first call after a restart may use a connection to the old service.
            match self.call_acceptor(index, spec, Command::Query).await {
                Ok(Reply::Answered { status, .. }) => return status,
                Ok(reply) => panic!("node {index} replied {reply:?}"),
                Err(error) => {
                    assert!(self.nodes[index].running.is_some(), "{error}");
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            }
        }
    }

    pub async fn wait_for_status(
        &self,
        index: usize,
        spec: &LogSpec,
        is_expected: impl Fn(Status) -> bool,
    ) {
        let poll = async {
            while !is_expected(self.get_status(index, spec).await) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        wait_for(&format!("node {index} has the expected status"), poll).await;
    }

    pub async fn start_outage(&self, prefix: Option<String>) {
        let rule = FaultRule {
            outage: true,
            prefix,
            ..FaultRule::default()
        };
        self.store_admin.inject_faults(&rule).await.unwrap();
    }

    pub fn get_journal_directory(&self, index: usize) -> PathBuf {
        self.nodes[index].settings.data_directory.join("journal")
    }

    pub fn get_journal_bytes(&self, index: usize) -> u64 {
        let files = fs::read_dir(self.get_journal_directory(index)).unwrap();
        // A segment can be renamed during the listing.
        files
            .filter_map(|file| Some(file.ok()?.metadata().ok()?.len()))
            .sum()
    }
}

pub async fn wait_for<T>(condition: &str, future: impl Future<Output = T>) -> T {
    let result = tokio::time::timeout(WAIT_TIMEOUT, future).await;
    result.unwrap_or_else(|_| panic!("timed out after {WAIT_TIMEOUT:?} waiting until {condition}"))
}

/// Replaces `target` by a copy of the files in `source`.
pub fn copy_directory(source: &Path, target: &Path) {
    let _ = fs::remove_dir_all(target);
    fs::create_dir_all(target).unwrap();
    for file in fs::read_dir(source).unwrap() {
        let file = file.unwrap();
        // A running node renames its temporary files.
        if let Err(error) = fs::copy(file.path(), target.join(file.file_name())) {
            assert_eq!(error.kind(), std::io::ErrorKind::NotFound);
            assert_eq!(file.path().extension(), Some("tmp".as_ref()), "{error}");
        }
    }
}
