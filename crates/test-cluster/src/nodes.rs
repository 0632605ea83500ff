//! Inspecting nodes, and making them fail.

use local_cluster::{find_descendants, find_postgres_processes, kill_processes};

use crate::commands::run_json_command;
use crate::{NodeState, NodeStatus, ProcessId, Signal, TestCluster};

impl TestCluster {
    pub fn get_node(&self, name: &str) -> NodeStatus {
        let cluster = self.open_local_cluster();
        cluster.get_node_status(cluster.get_node(name).unwrap())
    }

    /// Returns the node's own process.
    pub fn get_process(&self, name: &str) -> ProcessId {
        let process = self.open_local_cluster().find_process(name);
        process.unwrap_or_else(|| panic!("{name} is not running"))
    }

    /// Returns the node's process and then its descendants, such as a compute host's PostgreSQL.
    pub fn get_process_tree(&self, name: &str) -> Vec<ProcessId> {
        let process = self.get_process(name);
        [vec![process], find_descendants(&[process])].concat()
    }

    /// Sends SIGKILL to the node and its PostgreSQL processes, and waits until they have exited.
    pub fn kill_node(&self, name: &str) {
        kill_processes(&self.get_process_tree(name)).unwrap();
        kill_processes(&find_postgres_processes(&self.get_node(name).data_dir)).unwrap();
    }

    /// Sends SIGTERM to the node, and waits until it has exited.
    pub async fn stop_node(&self, name: &str) {
        let process = self.get_process(name);
        process.send_signal(Signal::TERM).unwrap();
        crate::wait_until(&format!("{name} exits"), async || !process.is_alive()).await;
    }

    /// Sends SIGSTOP to the node and its descendants. To pause the node's own process only, use
    /// `get_process(name).send_signal(Signal::STOP)`.
    pub fn pause_node(&self, name: &str) {
        self.signal_process_tree(name, Signal::STOP);
        while self.get_node(name).state == NodeState::Up {
            std::thread::yield_now();
        }
    }

    pub fn resume_node(&self, name: &str) {
        self.signal_process_tree(name, Signal::CONT);
    }

    fn signal_process_tree(&self, name: &str, signal: Signal) {
        for process in self.get_process_tree(name) {
            process.send_signal(signal).unwrap();
        }
    }

    /// Deletes the data directory of a node that is down.
    pub fn wipe_node(&self, name: &str) {
        let node = self.get_node(name);
        assert_eq!(
            node.state,
            NodeState::Down,
            "{name} must be down to be wiped"
        );
        std::fs::remove_dir_all(node.data_dir).unwrap();
    }

    pub async fn start_node(&self, name: &str) {
        self.start_node_with_environment(name, &[]).await;
    }

    /// Starts a dead node with extra variables, which apply to this start only.
    pub async fn start_node_with_environment(&self, name: &str, environment: &[(&str, &str)]) {
        let mut command = self.build_command();
        command.envs(environment.iter().copied());
        if let Err(failure) =
            run_json_command(command.args(["--json", "node", "start", name])).await
        {
            panic!("cannot start {name}: {}", failure.get_message());
        }
    }

    /// Kills the node and starts it again on the same disk.
    pub async fn restart_node(&self, name: &str) {
        self.kill_node(name);
        self.start_node(name).await;
    }

    /// Adds a node of `role`, such as `log-node`, and returns its name.
    pub async fn add_node(&self, role: &str) -> String {
        let node = self.run_command(&["node", "add", role]).await;
        node["name"].as_str().unwrap().to_owned()
    }

    /// Starts `controller-1` once `compute-1` has failed to start a compute.
    pub async fn start_controller_after_failed_start(&self) {
        let metric = "bunting_compute_start_failures_total";
        let has_failed = async || self.read_metric("compute-1", metric).await > 0.0;
        crate::wait_until("a compute start has failed", has_failed).await;
        self.start_node("controller-1").await;
    }

    pub fn read_log(&self, name: &str) -> String {
        self.open_local_cluster().read_log_tail(name, usize::MAX)
    }

    pub async fn read_metrics(&self, name: &str) -> String {
        self.open_local_cluster().read_metrics(name).await.unwrap()
    }

    pub async fn read_metric(&self, name: &str, metric: &str) -> f64 {
        self.open_local_cluster()
            .read_metric(name, metric)
            .await
            .unwrap()
    }
}
