//! A temporary local cluster, and the means to make its nodes fail.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use local_cluster::{
    NodeState, NodeStatus, PortBlock, ProcessId, Role, Signal, TemporaryDirectory,
    find_descendants, find_postgres_processes, kill_processes,
};
use serde_json::Value;

use crate::record::report_progress;
use crate::service::Service;
use crate::wait::{RECOVERY_TIMEOUT, retry_until_success};

const NODE_COUNT_ARGUMENTS: [&str; 4] = [
    "--page-nodes=2",
    "--compute-hosts=3",
    "--controllers=2",
    "--proxies=2",
];

/// Makes flushes, compaction, cleanup and repair happen within a short run, and makes computes
/// small enough to evict pages. A compute gets a successor after its first second with clients.
/// A variable of the same name in the environment takes precedence.
const NODE_SETTINGS: [(&str, &str); 9] = [
    ("BUNTING_SUCCESSOR_CPU_MILLICORES", "0"),
    ("BUNTING_PAGE_FLUSH_INTERVAL", "3s"),
    ("BUNTING_MEMTABLE_SIZE", "2MiB"),
    ("BUNTING_MEMORY_CACHE_SIZE", "32MiB"),
    ("BUNTING_LAYER_DELETION_GRACE", "3s"),
    ("BUNTING_LOG_REPAIR_DELAY", "5s"),
    ("BUNTING_LOG_MEMORY_BUDGET", "256MiB"),
    ("BUNTING_SHARED_BUFFERS", "4MiB"),
    ("BUNTING_DISK_BUDGET", "16MiB"),
];

pub struct Cluster {
    pub service: Service,
    retention: Duration,
    // Dropped in this order: the nodes stop before their ports are released.
    directory: TemporaryDirectory,
    _ports: PortBlock,
}

impl Cluster {
    pub async fn start(binary: &Path, parent: &Path, retention: Duration) -> anyhow::Result<Self> {
        Self::start_with_settings(binary, parent, retention, &[], &[]).await
    }

    async fn start_with_settings(
        binary: &Path,
        parent: &Path,
        retention: Duration,
        extra_settings: &[(&str, &str)],
        extra_arguments: &[&str],
    ) -> anyhow::Result<Self> {
        let directory = TemporaryDirectory::create(binary, parent)?;
        let ports = PortBlock::reserve()?;
        let settings = NODE_SETTINGS.iter().chain(extra_settings).copied();
        let service = Service {
            binary: binary.to_owned(),
            data_directory: Some(directory.get_cluster_path()),
            environment: settings
                .filter(|(name, _)| std::env::var_os(name).is_none())
                .map(|(name, value)| (name.to_owned(), value.to_owned()))
                .collect(),
        };
        let base_port = format!("--base-port={}", ports.base_port);
        let retention_option = format!("--retention={}", humantime::format_duration(retention));
        let arguments = [
            &["up", "--detach", &base_port, &retention_option],
            &NODE_COUNT_ARGUMENTS[..],
            extra_arguments,
        ];
        service.run_command(&arguments.concat()).await?;
        Ok(Self {
            service,
            retention,
            directory,
            _ports: ports,
        })
    }

    /// Starts another cluster with the same settings, and `extra_settings`.
    pub async fn start_sibling(&self, extra_settings: &[(&str, &str)]) -> anyhow::Result<Self> {
        self.start_with_arguments(self.retention, extra_settings, &[])
            .await
    }

    /// Like `start_sibling`, with another retention and `extra_arguments` of `bunting up`.
    pub async fn start_with_arguments(
        &self,
        retention: Duration,
        extra_settings: &[(&str, &str)],
        extra_arguments: &[&str],
    ) -> anyhow::Result<Self> {
        let (binary, parent) = (&self.service.binary, std::env::temp_dir());
        let start =
            Self::start_with_settings(binary, &parent, retention, extra_settings, extra_arguments);
        let cluster = start.await?;
        let path = cluster.directory.get_path().display();
        report_progress(&format!("  second cluster in {path}"));
        Ok(cluster)
    }

    pub fn get_directory(&self) -> &TemporaryDirectory {
        &self.directory
    }

    pub fn get_scratch_path(&self, name: &str) -> PathBuf {
        self.directory.get_path().join(name)
    }

    pub async fn list_nodes(&self) -> anyhow::Result<Vec<NodeStatus>> {
        let mut status = self.service.run_command(&["status"]).await?;
        Ok(serde_json::from_value(status["nodes"].take())?)
    }

    /// Returns the running nodes of `role`.
    pub async fn find_nodes(&self, role: Role) -> anyhow::Result<Vec<NodeStatus>> {
        let mut nodes = self.list_nodes().await?;
        nodes.retain(|node| node.role == role && node.state == NodeState::Up);
        Ok(nodes)
    }

    pub async fn find_node(&self, name: &str) -> anyhow::Result<NodeStatus> {
        let mut nodes = self.list_nodes().await?.into_iter();
        nodes
            .find(|node| node.name == name)
            .with_context(|| format!("no node {name:?}"))
    }

    pub async fn start_node(&self, node: &NodeStatus) -> anyhow::Result<()> {
        start_node(&self.service, node).await
    }

    /// Repeats `bunting node ARGUMENTS`, which a controller refuses until it has noticed the nodes
    /// that were added or stopped.
    pub async fn run_node_command(&self, arguments: &[&str]) -> anyhow::Result<()> {
        report_progress(&format!("  {}", arguments.join(" ")));
        let arguments = [&["node"], arguments].concat();
        let attempt = || async { Ok(self.service.run_command(&arguments).await.map(drop)?) };
        retry_until_success("a node command", RECOVERY_TIMEOUT, attempt).await
    }

    /// Runs `bunting object-store fault ARGUMENTS`.
    pub async fn change_store_faults(&self, arguments: &[&str]) -> anyhow::Result<()> {
        report_progress(&format!("  object store: {}", arguments.join(" ")));
        let arguments = [&["object-store", "fault"], arguments].concat();
        self.service.run_command(&arguments).await?;
        Ok(())
    }

    /// Waits until the object store receives a `method` request for a key under `prefix`.
    pub async fn wait_for_store_request(&self, method: &str, prefix: &str) -> anyhow::Result<()> {
        let initial_count = self.count_store_requests(method, prefix).await?;
        let description = format!("waiting for a {method} request under {prefix}/");
        retry_until_success(&description, RECOVERY_TIMEOUT, || async {
            let count = self.count_store_requests(method, prefix).await?;
            anyhow::ensure!(count > initial_count, "the count is still {count}");
            Ok(())
        })
        .await
    }

    async fn count_store_requests(&self, method: &str, prefix: &str) -> anyhow::Result<u64> {
        let arguments = ["object-store", "statistics"];
        let statistics = self.service.run_command(&arguments).await?;
        let has_text = |value: &Value, text| {
            value
                .as_str()
                .is_some_and(|value| value.eq_ignore_ascii_case(text))
        };
        let counters = statistics["counters"].as_array().into_iter().flatten();
        Ok(counters
            .filter(|counter| has_text(&counter["method"], method))
            .filter(|counter| has_text(&counter["prefix"], prefix))
            .filter_map(|counter| counter["request_count"].as_u64())
            .sum())
    }
}

/// Starts `node` with the variables of `service`.
pub async fn start_node(service: &Service, node: &NodeStatus) -> anyhow::Result<()> {
    report_progress(&format!("  start {}", node.name));
    service.run_command(&["node", "start", &node.name]).await?;
    Ok(())
}

/// Returns the process of `node`, unless it has exited.
pub fn find_process(node: &NodeStatus) -> Vec<ProcessId> {
    node.pid.and_then(ProcessId::find).into_iter().collect()
}

/// Sends SIGTERM to `node`, and waits until it has exited.
pub async fn stop_node(node: &NodeStatus) -> anyhow::Result<()> {
    report_progress(&format!("  stop {}", node.name));
    for process in find_process(node) {
        process.send_signal(Signal::TERM)?;
        let description = format!("stopping {}", node.name);
        retry_until_success(&description, RECOVERY_TIMEOUT, || async {
            anyhow::ensure!(!process.is_alive(), "process {} still runs", process.pid);
            Ok(())
        })
        .await?;
    }
    Ok(())
}

/// Sends SIGKILL to `nodes` and their PostgreSQL processes. All stop before the first one dies.
pub fn kill_nodes(nodes: &[&NodeStatus]) -> anyhow::Result<()> {
    let names: Vec<_> = nodes.iter().map(|node| &*node.name).collect();
    report_progress(&format!("  kill {}", names.join(", ")));
    let roots: Vec<_> = nodes.iter().flat_map(|node| find_process(node)).collect();
    let mut processes = Paused::stop_trees(roots)?.processes.split_off(0);
    for node in nodes.iter().filter(|node| node.role == Role::ComputeHost) {
        processes.extend(find_postgres_processes(&node.data_dir));
    }
    kill_processes(&processes)
}

/// To every other node, a paused node is one that is cut off.
pub fn pause_node(node: &NodeStatus) -> anyhow::Result<Paused> {
    let mut paused = Paused::stop_trees(find_process(node))?;
    paused.name.clone_from(&node.name);
    report_progress(&format!("  pause {}", node.name));
    Ok(paused)
}

/// Processes that got SIGSTOP. They continue when this value is dropped.
#[must_use]
#[derive(Default)]
pub struct Paused {
    name: String,
    processes: Vec<ProcessId>,
}

impl Paused {
    /// Returns once `processes` have stopped.
    pub fn stop_processes(name: &str, processes: Vec<ProcessId>) -> anyhow::Result<Self> {
        let mut paused = Self::default();
        paused.add_processes(processes)?;
        paused.name = name.to_owned();
        report_progress(&format!("  pause {name}"));
        Ok(paused)
    }

    fn stop_trees(roots: Vec<ProcessId>) -> anyhow::Result<Self> {
        let mut paused = Self::default();
        let mut running = roots.clone();
        // A process can fork until it has stopped.
        while !running.is_empty() {
            paused.add_processes(running)?;
            running = find_descendants(&roots);
            running.retain(|process| !paused.processes.contains(process));
        }
        Ok(paused)
    }

    fn add_processes(&mut self, processes: Vec<ProcessId>) -> anyhow::Result<()> {
        self.processes.extend(&processes);
        for process in &processes {
            process.send_signal(Signal::STOP)?;
        }
        while processes
            .iter()
            .any(|process| process.get_state() == NodeState::Up)
        {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }
}

impl Drop for Paused {
    fn drop(&mut self) {
        if !self.name.is_empty() {
            report_progress(&format!("  resume {}", self.name));
        }
        // PostgreSQL resumes before its compute host, which could otherwise kill it unheard.
        for process in self.processes.iter().rev() {
            let _ = process.send_signal(Signal::CONT);
        }
    }
}
