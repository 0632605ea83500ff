//! A cluster with one tenant that runs the ledger workload.

use bench::ledger::{Depth, Ledger, Load, LoadOptions};
use test_cluster::{Branch, Builder, TestCluster, get_current_time, wait_until};

const LOAD: LoadOptions = LoadOptions {
    zipf_exponent: 0.99,
    rate: Some(500.0),
    is_interactive: false,
};
const COMMITS_PER_STEP: usize = 200;

pub struct Workload {
    pub cluster: TestCluster,
    pub main: Branch,
    pub ledger: Ledger,
}

pub fn configure_cluster(arguments: &str) -> Builder {
    TestCluster::builder().with_arguments(arguments.split_whitespace())
}

impl Workload {
    pub async fn start(builder: Builder) -> Self {
        Self::create(builder.start().await).await
    }

    pub async fn create(cluster: TestCluster) -> Self {
        let main = cluster.create_tenant("ledger").await;
        let ledger = Ledger::create(&main.url, 1000, 8).await.unwrap();
        Self {
            cluster,
            main,
            ledger,
        }
    }

    /// Returns once the load has committed some transactions.
    pub async fn start_load(&self) -> Load {
        let load = self.ledger.start_load(&self.main.url, LOAD).await.unwrap();
        self.wait_for_commits().await;
        load
    }

    pub async fn wait_for_commits(&self) {
        let expected = self.ledger.count_acknowledged() + COMMITS_PER_STEP;
        wait_until("more transactions are acknowledged", async || {
            self.ledger.count_acknowledged() >= expected
        })
        .await;
    }

    /// Checks every row of the branch. No load may run.
    pub async fn check_branch(&self) {
        let client = self.main.wait_for_connection().await;
        self.ledger.check_and_reconcile(&client).await.unwrap();
    }

    /// Checks every row of a copy as of `time`.
    pub async fn check_restore(&self, time: jiff::Timestamp) {
        let copy = self.cluster.restore_branch(&self.main, time).await;
        let client = copy.connect_client().await;
        self.ledger
            .check_copy(&client, time, Depth::Full)
            .await
            .unwrap();
    }

    /// Commits some transactions, and checks a copy as of an instant among them.
    pub async fn check_new_commits(&self) {
        let load = self.start_load().await;
        let time = get_current_time();
        load.stop_writers().await.unwrap();
        self.check_restore(time).await;
    }

    /// Makes the log nodes the only holders of all later commits.
    pub async fn block_archiving(&self) {
        let arguments = ["--outage", "--method=PUT", "--prefix=log/"];
        self.cluster.inject_faults(&arguments).await;
    }

    /// Restarts the first compute host and page node on empty disks.
    pub async fn discard_caches(&self) {
        for name in ["compute-1", "page-1"] {
            self.cluster.kill_node(name);
            self.cluster.wipe_node(name);
        }
        for name in ["page-1", "compute-1"] {
            self.cluster.start_node(name).await;
        }
    }

    pub async fn get_compute_host(&self) -> String {
        let details = self.cluster.show_running_branch(&self.main).await;
        let host = details["compute"]["host"].as_str();
        host.expect("the compute must run").to_owned()
    }

    pub async fn get_page_node(&self) -> String {
        list_nodes(&self.cluster, &self.main, "page_nodes")
            .await
            .remove(0)
    }

    pub async fn list_log_nodes(&self) -> Vec<String> {
        list_nodes(&self.cluster, &self.main, "log_nodes").await
    }
}

async fn list_nodes(cluster: &TestCluster, branch: &Branch, field: &str) -> Vec<String> {
    serde_json::from_value(cluster.show_branch(branch).await[field].take()).unwrap()
}

pub async fn wait_for_three_log_copies(cluster: &TestCluster, branch: &Branch) {
    let condition = format!("the log of {} has three copies", branch.name);
    wait_until(&condition, async || {
        cluster.show_branch(branch).await["available_log_node_count"] == 3
    })
    .await;
}

pub async fn is_repair_pending(cluster: &TestCluster) -> bool {
    cluster.run_command(&["node", "list"]).await["is_repair_pending"] == true
}

pub async fn wait_for_repair(cluster: &TestCluster) {
    wait_until("repair is complete", async || {
        !is_repair_pending(cluster).await
    })
    .await;
}

pub async fn wait_for_node_state(cluster: &TestCluster, name: &str, state: &str) {
    wait_until(&format!("{name} is {state}"), async || {
        let list = cluster.run_command(&["node", "list"]).await;
        let mut nodes = list["nodes"].as_array().unwrap().iter();
        nodes.any(|node| node["name"] == name && node["state"] == state)
    })
    .await;
}
