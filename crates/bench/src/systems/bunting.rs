//! A local Bunting cluster, used through its command line.

use std::path::Path;
use std::time::{Duration, Instant};

use api_client::Service;
use jiff::Timestamp;
use local_cluster::{
    ClusterOptions, Launcher, LocalCluster, NodeConfiguration, PortBlock, ProcessId, Role, Signal,
    kill_processes,
};
use local_s3::FaultRule;
use object_client::ObjectClient;
use serde_json::Value;
use types::ComputeSpec;

use super::{CERTIFICATE_FILE, Database, KEY_FILE, delay, nodes, service};
use crate::Setup;

const STOP_TIMEOUT: Duration = Duration::from_secs(60);
const LOG_TAIL_LINE_COUNT: usize = 10;

pub(crate) struct Bunting {
    launcher: Launcher,
    cluster: LocalCluster,
    faults: FaultRule,
    killed_nodes: Vec<String>,
    pub(super) service: Service,
    /// Whether restores use `service` instead of the command line.
    uses_api: bool,
    _ports: PortBlock,
}

impl Bunting {
    /// Creates the cluster in `directory`, or uses the one that is there.
    pub async fn start(
        directory: &Path,
        object_store_directory: Option<&Path>,
        setup: &Setup,
    ) -> anyhow::Result<Self> {
        let ports = PortBlock::reserve()?;
        let options = ClusterOptions {
            base_port: setup.cluster.base_port.or(Some(ports.base_port)),
            pg_config: vec![setup.find_installation()?.pg_config],
            ..setup.cluster.clone()
        };
        let mut launcher = Launcher::from_current_process()?;
        if let Some(binary) = &setup.binary {
            launcher.binary = std::path::absolute(binary)?;
        }
        launcher.object_store_directory = object_store_directory.map(Path::to_owned);
        let mut set = |name: &str, value| launcher.environment.insert(name.to_owned(), value);
        set(
            "BUNTING_SHARED_BUFFERS",
            setup.shared_buffers.as_u64().to_string(),
        );
        if setup.has_fixed_shards {
            set("BUNTING_STANDBY_SIZE_MIN", "1PiB".into());
        }
        if !setup.postgres_settings.is_empty() {
            set(
                "BUNTING_POSTGRES_SETTINGS",
                setup.postgres_settings.join(";"),
            );
        }
        configure_network(&mut launcher, directory, setup)?;
        let cluster = launcher.start_cluster(directory, &options).await?;
        Ok(Self {
            service: Service::new(&cluster.get_api_urls(), cluster.get_api_token(), None)?,
            uses_api: setup.uses_api,
            cluster,
            launcher,
            faults: setup.faults.clone(),
            killed_nodes: setup.killed_nodes.clone(),
            _ports: ports,
        })
    }

    pub async fn run_command(&self, arguments: &[&str]) -> anyhow::Result<Value> {
        nodes::run_json_command(&self.launcher.binary, arguments, |command| {
            command
                .env_remove("BUNTING_API_URL")
                .env_remove("BUNTING_API_TOKEN")
                .env("BUNTING_DATA_DIR", self.cluster.get_directory())
        })
        .await
    }

    async fn create_branch(&self, arguments: &[&str]) -> anyhow::Result<Database> {
        let branch = self.run_command(arguments).await?;
        Ok(serde_json::from_value::<api::Branch>(branch)?.into())
    }

    pub async fn create_tenant(&self, name: &str) -> anyhow::Result<Database> {
        service::open_tenant(&self.service, name, None).await
    }

    pub async fn restore_database(
        &self,
        source: &Database,
        name: &str,
        time: Timestamp,
    ) -> anyhow::Result<Database> {
        if self.uses_api {
            return service::restore_database(&self.service, source, name, time).await;
        }
        let time = format!("{time:.6}");
        let arguments = ["restore", &source.source, "--at", &time, "--name", name];
        self.create_branch(&arguments).await
    }

    pub async fn suspend_compute(&self, database: &Database) -> anyhow::Result<()> {
        self.run_command(&["compute", "suspend", &database.source, &database.name])
            .await
            .map(drop)
    }

    pub fn get_cluster(&self) -> &LocalCluster {
        &self.cluster
    }

    pub fn get_retention(&self) -> Option<Duration> {
        self.cluster.get_options().retention
    }

    pub async fn inject_faults(&self) -> anyhow::Result<()> {
        for name in &self.killed_nodes {
            self.cluster.get_node(name)?;
            kill_processes(self.cluster.find_process(name).as_slice())?;
        }
        if self.faults != FaultRule::default() {
            self.cluster
                .connect_object_store_admin()?
                .inject_faults(&self.faults)
                .await?;
        }
        Ok(())
    }

    fn list_nodes(&self, roles: &[Role]) -> Vec<&NodeConfiguration> {
        let find_nodes = |role| {
            self.cluster
                .get_nodes()
                .iter()
                .filter(move |node| node.role == role)
        };
        roles.iter().copied().flat_map(find_nodes).collect()
    }

    /// Ends every node of `roles` with `signal`, in that order.
    pub async fn stop_nodes(&self, roles: &[Role], signal: Signal) -> anyhow::Result<()> {
        for node in self.list_nodes(roles) {
            if let Some(process) = self.cluster.find_process(&node.name) {
                process.send_signal(signal)?;
                let wait = move || process.wait_for_exit(Instant::now() + STOP_TIMEOUT);
                let has_exited = tokio::task::spawn_blocking(wait).await?;
                let name = &node.name;
                anyhow::ensure!(has_exited, "{name} did not stop within {STOP_TIMEOUT:?}");
            }
        }
        Ok(())
    }

    /// Like [`Self::stop_nodes`], and deletes their disks.
    pub async fn wipe_nodes(&self, roles: &[Role], signal: Signal) -> anyhow::Result<()> {
        self.stop_nodes(roles, signal).await?;
        for node in self.list_nodes(roles) {
            tokio::fs::remove_dir_all(self.cluster.get_node_status(node).data_dir).await?;
        }
        Ok(())
    }

    /// Restarts every node of `roles` on an empty disk.
    pub async fn empty_caches(&self, roles: &[Role], signal: Signal) -> anyhow::Result<()> {
        self.wipe_nodes(roles, signal).await?;
        self.start_nodes(roles).await
    }

    /// Restarts every page node on an empty disk, with a disk cache of `cache_bytes`.
    pub async fn replace_page_nodes(&self, cache_bytes: u64) -> anyhow::Result<()> {
        self.wipe_nodes(&[Role::PageNode], Signal::TERM).await?;
        let mut launcher = self.launcher.clone();
        launcher.environment.insert(
            "BUNTING_DISK_CACHE_SIZE".to_owned(),
            cache_bytes.to_string(),
        );
        for node in self.list_nodes(&[Role::PageNode]) {
            launcher.start_node(&self.cluster, &node.name).await?;
        }
        Ok(())
    }

    /// Starts the nodes of `roles`, in reverse order.
    pub async fn start_nodes(&self, roles: &[Role]) -> anyhow::Result<()> {
        for node in self.list_nodes(roles).iter().rev() {
            self.launcher.start_node(&self.cluster, &node.name).await?;
        }
        Ok(())
    }

    pub fn connect_nodes(&self) -> anyhow::Result<rpc::Client> {
        let credentials = rpc::Credentials::from_secret(self.cluster.get_cluster_secret())?;
        Ok(rpc::Client::new(credentials))
    }

    pub fn connect_object_store(&self) -> anyhow::Result<ObjectClient> {
        Ok(ObjectClient::new(&self.cluster.get_object_store_options())?)
    }

    /// Wakes the branch, as a connection would.
    pub async fn get_spec(&self, database: &Database) -> anyhow::Result<ComputeSpec> {
        let request = database.build_spec_request();
        let address = self.list_nodes(&[Role::Controller])[0].get_internal_address();
        let client = self.connect_nodes()?;
        let spec = client.send_request(&address.to_string(), &request).await?;
        crate::connect_client(&database.url).await?;
        Ok(spec)
    }

    /// Returns the number of requests that the local object store has received.
    pub async fn count_object_requests(&self) -> anyhow::Result<u64> {
        Ok(self
            .get_object_store_statistics()
            .await?
            .count_requests(None, None))
    }

    pub async fn get_object_store_statistics(&self) -> anyhow::Result<local_s3::Statistics> {
        self.cluster
            .connect_object_store_admin()?
            .get_statistics()
            .await
    }

    pub fn list_processes(&self) -> Vec<(String, ProcessId)> {
        let names = self.cluster.get_nodes().iter().map(|node| &node.name);
        names
            .filter_map(|name| Some((name.clone(), self.cluster.find_process(name)?)))
            .collect()
    }

    pub async fn read_metric(&self, node_name: &str, metric: &str) -> anyhow::Result<f64> {
        self.cluster.read_metric(node_name, metric).await
    }

    pub fn print_logs(&self) {
        for node in self.cluster.get_nodes() {
            let tail = self.cluster.read_log_tail(&node.name, LOG_TAIL_LINE_COUNT);
            eprintln!("--- {} ---\n{tail}", node.name);
        }
    }
}

/// Gives the proxy its certificate, and puts a delaying relay before each log node.
fn configure_network(
    launcher: &mut Launcher,
    directory: &Path,
    setup: &Setup,
) -> anyhow::Result<()> {
    let mut set = |node: &str, name: &str, value: String| {
        let environment = launcher.node_environments.entry(node.to_owned());
        environment.or_default().insert(name.to_owned(), value);
    };
    if setup.tls {
        for (name, file) in [
            ("BUNTING_TLS_CERTIFICATE", CERTIFICATE_FILE),
            ("BUNTING_TLS_KEY", KEY_FILE),
        ] {
            set(
                "proxy-1",
                name,
                directory.with_file_name(file).display().to_string(),
            );
        }
    }
    let Some(round_trip) = setup.round_trip else {
        return Ok(());
    };
    for number in 1..=setup.cluster.log_nodes.unwrap_or(3) {
        let name = format!("log-{number}");
        let (directory, target) = (directory.to_owned(), name.clone());
        let address = delay::start_relay(round_trip, move || {
            let cluster = LocalCluster::open(&directory)?;
            Ok(cluster.get_node(&target)?.get_internal_address())
        })?;
        set(&name, "BUNTING_ADVERTISE", address.to_string());
    }
    Ok(())
}
