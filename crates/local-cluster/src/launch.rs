//! Creating a cluster and starting its nodes.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use futures::future::{join_all, try_join_all};

use crate::configuration::Configuration;
use crate::ports::check_port;
use crate::readiness::Waiter;
use crate::{
    CONFIGURATION_FILE, ClusterOptions, Error, LocalCluster, NodeConfiguration, ProcessId, Role,
    find_descendants, kill_processes, lock_directory, replace_file,
};

/// How long a node that was just killed may take to exit before it counts as running.
const EXIT_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the nodes that do not run, and those that do.
fn partition_missing_nodes(
    cluster: &LocalCluster,
) -> (Vec<NodeConfiguration>, Vec<NodeConfiguration>) {
    let deadline = Instant::now() + EXIT_TIMEOUT / 10;
    cluster.get_nodes().iter().cloned().partition(|node| {
        let process = cluster.find_process(&node.name);
        process.is_none_or(|process| process.wait_for_exit(deadline))
    })
}

/// Starts nodes from one `bunting` binary.
#[derive(Clone, Debug)]
pub struct Launcher {
    pub binary: PathBuf,
    /// Settings for the nodes. They override those stored when the cluster was created.
    pub environment: BTreeMap<String, String>,
    /// Further settings for single nodes, by node name.
    pub node_environments: BTreeMap<String, BTreeMap<String, String>>,
    /// Runs the object store, so that an older `binary` can be measured against the same store.
    pub object_store_binary: PathBuf,
    /// Holds the object store's files instead of the cluster's directory.
    pub object_store_directory: Option<PathBuf>,
}

impl Launcher {
    /// Uses this process's executable and `BUNTING_*` variables.
    pub fn from_current_process() -> anyhow::Result<Self> {
        let variables = std::env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
        Ok(Self {
            binary: std::env::current_exe()?,
            environment: variables
                .filter(|(name, _)| name.starts_with("BUNTING_"))
                .collect(),
            node_environments: BTreeMap::new(),
            object_store_binary: std::env::current_exe()?,
            object_store_directory: None,
        })
    }

    /// Creates the cluster in `directory`, or starts the nodes of an existing one that are down.
    /// Returns once it serves. After a failure, no node that this call started is left running,
    /// and a cluster that it created is removed.
    pub async fn start_cluster(
        &self,
        directory: &Path,
        options: &ClusterOptions,
    ) -> anyhow::Result<LocalCluster> {
        let is_directory_new = !directory.exists();
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create {}", directory.display()))?;
        let _lock = lock_directory(directory)?;
        if directory.join(CONFIGURATION_FILE).try_exists()? {
            let mut cluster = LocalCluster::open(directory)?;
            if options.backup && !cluster.get_options().backup {
                let nodes = cluster.configuration.add_backup_node()?;
                check_ports(&nodes, "stop the program that holds it")?;
                cluster.save_configuration()?;
            }
            cluster.check_recovery()?;
            self.start_missing_nodes(&cluster).await?;
            return Ok(cluster);
        }
        let result = self.create_cluster(directory, options).await;
        if result.is_err() && is_directory_new {
            let _ = fs::remove_dir(directory);
        }
        result
    }

    async fn create_cluster(
        &self,
        directory: &Path,
        options: &ClusterOptions,
    ) -> anyhow::Result<LocalCluster> {
        let cluster = LocalCluster {
            directory: directory.canonicalize()?,
            configuration: Configuration::new(options.clone(), self.environment.clone())?,
        };
        let node_names = cluster.get_nodes().iter().map(|node| &*node.name);
        let names = node_names.chain(["logs", "run", CONFIGURATION_FILE]);
        let paths: Vec<_> = names.map(|name| directory.join(name)).collect();
        if let Some(path) = paths.iter().find(|path| path.try_exists().unwrap_or(true)) {
            let (path, directory) = (path.display(), directory.display());
            bail!(Error::InvalidValue(format!(
                "{path} exists, but {directory} has no {CONFIGURATION_FILE}: use another --data-dir"
            )));
        }
        check_ports(cluster.get_nodes(), "choose another --base-port")?;
        cluster.save_configuration()?;
        let result = self.start_missing_nodes(&cluster).await;
        if result.is_err() {
            for path in paths {
                let _ = fs::remove_dir_all(&path).or_else(|_| fs::remove_file(&path));
            }
        }
        result.map(|()| cluster)
    }

    async fn start_missing_nodes(&self, cluster: &LocalCluster) -> anyhow::Result<()> {
        let (mut missing, running) = partition_missing_nodes(cluster);
        let hosts = Vec::from_iter(running.iter().filter(|it| it.role == Role::ComputeHost));
        // After a failed `down`, a compute host exits once the storage nodes are back.
        if !hosts.is_empty() && missing.iter().any(|node| node.role == Role::Controller) {
            missing.retain(|node| node.role != Role::Controller);
            self.start_nodes(cluster, &missing, true).await?;
            let waiter = Waiter::new(cluster, &[])?;
            join_all(hosts.iter().map(|host| waiter.wait_for_node(host, false))).await;
            (missing, _) = partition_missing_nodes(cluster);
        }
        self.start_nodes(cluster, &missing, true).await
    }

    /// Starts the node `name` on whatever its data directory holds, and returns once it serves.
    pub async fn start_node(&self, cluster: &LocalCluster, name: &str) -> anyhow::Result<()> {
        let node = cluster.get_node(name)?;
        let _lock = lock_directory(&cluster.directory)?;
        if let Some(process) = cluster.find_process(name)
            && !process.wait_for_exit(Instant::now() + EXIT_TIMEOUT)
        {
            let (name, pid) = (name.to_owned(), process.pid);
            bail!(Error::AlreadyRunning { name, pid });
        }
        self.start_nodes(cluster, std::slice::from_ref(node), false)
            .await
    }

    /// Adds a node to the cluster in `directory` and starts it. Returns its name.
    pub async fn add_node(&self, directory: &Path, role: Role) -> anyhow::Result<String> {
        LocalCluster::open(directory)?;
        let _lock = lock_directory(directory)?;
        let mut cluster = LocalCluster::open(directory)?;
        let nodes = match role {
            Role::BackupNode => cluster.configuration.add_backup_node()?,
            _ => vec![cluster.configuration.add_node(role)?],
        };
        check_ports(&nodes, "stop the program that holds it")?;
        cluster.save_configuration()?;
        self.start_nodes(&cluster, &nodes, false).await?;
        Ok(nodes[nodes.len() - 1].name.clone())
    }

    async fn start_nodes(
        &self,
        cluster: &LocalCluster,
        nodes: &[NodeConfiguration],
        is_whole_cluster: bool,
    ) -> anyhow::Result<()> {
        check_ports(nodes, "stop the program that holds it")?;
        let waiter = Waiter::new(cluster, nodes)?;
        let start = async {
            // Controllers start last, so that the first thing they see is a complete cluster.
            let phases: [&[Role]; 3] = [
                &[Role::ObjectStore, Role::BackupStore],
                &[
                    Role::LogNode,
                    Role::PageNode,
                    Role::ComputeHost,
                    Role::Proxy,
                    Role::BackupNode,
                ],
                &[Role::Controller],
            ];
            for roles in phases {
                let nodes: Vec<_> = nodes
                    .iter()
                    .filter(|node| roles.contains(&node.role))
                    .collect();
                for node in &nodes {
                    let result = self.spawn_node(cluster, node);
                    result.with_context(|| format!("cannot start {}", node.name))?;
                }
                let waits = nodes
                    .iter()
                    .map(|node| waiter.wait_for_node(node, is_whole_cluster));
                try_join_all(waits).await?;
            }
            Ok(())
        };
        let result = start.await;
        if result.is_err() {
            let processes = nodes
                .iter()
                .filter_map(|node| cluster.find_process(&node.name));
            let mut processes: Vec<_> = processes.collect();
            processes.extend(find_descendants(&processes));
            kill_processes(&processes)?;
        }
        result
    }

    fn spawn_node(&self, cluster: &LocalCluster, node: &NodeConfiguration) -> anyhow::Result<()> {
        let mut builder = DirBuilder::new();
        builder.recursive(true).mode(0o700);
        builder.create(cluster.directory.join("logs"))?;
        builder.create(cluster.directory.join("run"))?;
        // Under root, PostgreSQL runs as another user inside the compute host's directory.
        if node.role != Role::ComputeHost {
            builder.create(cluster.directory.join(&node.name))?;
        }
        let log_path = cluster.get_log_path(&node.name);
        let log_file = File::options().create(true).append(true).open(log_path)?;
        let mut command = self.build_command(cluster, node);
        start_in_new_session(&mut command);
        let mut child = command
            .stdin(Stdio::null())
            .stdout(log_file.try_clone()?)
            .stderr(log_file)
            .spawn()?;
        let process = ProcessId::find(child.id().try_into()?);
        let saved = replace_file(&cluster.get_process_path(&node.name), &process);
        if saved.is_err() {
            child.kill()?;
        }
        std::thread::spawn(move || child.wait());
        saved.map(drop)
    }

    /// Secrets go into the environment, because other users can read a command line.
    fn build_command(&self, cluster: &LocalCluster, node: &NodeConfiguration) -> Command {
        let configuration = &cluster.configuration;
        let store = &configuration.object_store;
        let (binary, directory) = match node.role {
            Role::ObjectStore => (
                &self.object_store_binary,
                self.object_store_directory.as_ref(),
            ),
            _ => (&self.binary, None),
        };
        let mut command = Command::new(binary);
        command
            // The defaults assume that a node has its machine and its disk to itself.
            .env("BUNTING_LOG_DISK_BUDGET", "32GiB")
            .env("BUNTING_PAGE_MEMORY_BUDGET", "3GiB")
            .envs(&configuration.environment)
            .envs(&self.environment)
            .env_remove("BUNTING_ADVERTISE")
            .env_remove("BUNTING_API_TOKEN")
            .env_remove("BUNTING_S3_CREDENTIALS_COMMAND")
            .env_remove("BUNTING_S3_SPREAD_LAYERS")
            .env_remove("BUNTING_S3_VIRTUAL_HOSTED")
            .envs(self.node_environments.get(&node.name).into_iter().flatten())
            .env("BUNTING_CLUSTER_SECRET", &configuration.cluster_secret)
            .env("BUNTING_S3_ENDPOINT", store.endpoints.join(","))
            .env("BUNTING_S3_BUCKET", &store.bucket)
            .env("BUNTING_S3_REGION", &store.region)
            .env("BUNTING_S3_ACCESS_KEY_ID", &store.access_key_id)
            .env("BUNTING_S3_SECRET_ACCESS_KEY", &store.secret_access_key)
            .arg(node.role.get_name());
        if node.role.is_store() {
            command.arg("serve");
        } else {
            command.args(["--name", &node.name, "--zone", &node.zone]);
            command.arg(format!("--metrics-listen={}", node.get_metrics_address()));
        }
        command.arg(format!("--listen={}", node.get_internal_address()));
        command
            .arg("--data-dir")
            .arg(directory.unwrap_or(&cluster.directory).join(&node.name));
        add_role_arguments(&mut command, configuration, node);
        command
    }
}

fn add_role_arguments(
    command: &mut Command,
    configuration: &Configuration,
    node: &NodeConfiguration,
) {
    match node.role {
        Role::Proxy => {
            command.arg(format!("--postgres-listen={}", node.get_client_address()));
        }
        Role::Controller => {
            let retention = humantime::format_duration(configuration.get_retention());
            command.env("BUNTING_API_TOKEN", &configuration.api_token);
            command.arg(format!("--api-listen={}", node.get_client_address()));
            command.arg(format!("--retention={retention}"));
            // Not a flag, which the earlier versions that `bunting bench --binary` starts reject.
            command.env("BUNTING_IS_RETENTION_UNCHANGED", "true");
            for proxy in configuration.find_nodes(Role::Proxy) {
                command.arg(format!("--proxy-address={}", proxy.get_client_address()));
            }
        }
        Role::BackupNode => {
            let store = &configuration.object_store;
            command
                .env_remove("BUNTING_BACKUP_S3_BUCKET")
                .env_remove("BUNTING_BACKUP_S3_REGION")
                .env_remove("BUNTING_BACKUP_S3_CREDENTIALS_COMMAND")
                .env(
                    "BUNTING_BACKUP_S3_ENDPOINT",
                    configuration.list_backup_endpoints().join(","),
                )
                .env("BUNTING_BACKUP_S3_ACCESS_KEY_ID", &store.access_key_id)
                .env(
                    "BUNTING_BACKUP_S3_SECRET_ACCESS_KEY",
                    &store.secret_access_key,
                );
        }
        Role::ObjectStore
        | Role::BackupStore
        | Role::LogNode
        | Role::PageNode
        | Role::ComputeHost => {}
    }
    if !configuration.options.pg_config.is_empty() {
        let paths = pg_installation::format_path_list(&configuration.options.pg_config);
        command.env(pg_installation::PG_CONFIG_VARIABLE, paths);
    }
}

fn check_ports(nodes: &[NodeConfiguration], advice: &'static str) -> anyhow::Result<()> {
    for node in nodes {
        for port in node.get_ports() {
            let name = node.name.clone();
            match check_port(port) {
                Err(error) if error.kind() == ErrorKind::AddrInUse => {
                    bail!(Error::PortInUse { port, name, advice })
                }
                result => result.with_context(|| format!("{name} cannot listen on port {port}"))?,
            }
        }
    }
    Ok(())
}

/// A terminal's interrupt then does not reach the node. Linux can also divide CPU time equally between
/// sessions, and each PostgreSQL process has its own, so nodes that shared one would together get the
/// share of a single backend (journal/quorum-wait.md).
#[allow(unsafe_code)]
fn start_in_new_session(command: &mut Command) {
    // SAFETY: the closure makes one system call, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) };
}
