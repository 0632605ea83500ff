//! A node that is frozen or suspended together with a clock resumes with deadlines that look valid.

use crate::{
    lost_disks::{LOST_NODES, check_fence_after_return},
    partial_failures::compile_library,
    workload::configure_cluster,
};
use std::{
    cell::RefCell,
    collections::BTreeMap,
    fs::{File, Permissions},
    os::unix::fs::{FileExt, PermissionsExt},
    time::{Duration, Instant},
};
use test_cluster::{Signal, TestCluster, query_i64, wait_until};
use tokio::time::sleep;

/// PostgreSQL may run as another user.
pub fn create_public_directory() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    std::fs::set_permissions(&directory, Permissions::from_mode(0o755)).unwrap();
    directory
}

/// The wall clock and `CLOCK_BOOTTIME` of a compute host and its computes.
pub struct FrozenClock {
    duration_file: File,
    _directory: tempfile::TempDir,
}

impl FrozenClock {
    pub async fn restart_host(cluster: &TestCluster, name: &str) -> Self {
        let directory = create_public_directory();
        let library = compile_library("frozen_clock", directory.path());
        let duration_path = directory.path().join("frozen_duration");
        let duration_file = File::create(&duration_path).unwrap();
        duration_file.set_len(8).unwrap();
        cluster.stop_node(name).await;
        let environment = [
            ("LD_PRELOAD", library.as_str()),
            ("FROZEN_DURATION_FILE", duration_path.to_str().unwrap()),
            (
                "BUNTING_POSTGRES_VARIABLES",
                "LD_PRELOAD,FROZEN_DURATION_FILE",
            ),
        ];
        cluster
            .start_node_with_environment(name, &environment)
            .await;
        Self {
            duration_file,
            _directory: directory,
        }
    }

    pub fn set_lost_time(&self, duration: Duration) {
        let nanoseconds = duration.as_nanos() as i64;
        self.duration_file
            .write_all_at(&nanoseconds.to_ne_bytes(), 0)
            .unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn frozen_host_answers_no_read_after_its_successor_has_committed() {
    let cluster = configure_cluster("--compute-hosts 1").start().await;
    let clock = FrozenClock::restart_host(&cluster, "compute-1").await;
    let main = cluster.create_tenant("shop").await;
    let reader = main.wait_for_connection().await;
    // The proxy would end the session.
    cluster.restart_node("proxy-1").await;
    cluster.add_node("compute-host").await;
    reader.batch_execute("CREATE TABLE items ()").await.unwrap();
    let processes = cluster.get_process_tree("compute-1");
    let host = cluster.get_process("compute-1");
    let sql = "SELECT count(*) FROM items";
    query_i64(&reader, sql).await;
    // The next read gets a new lease.
    sleep(Duration::from_secs(1)).await;
    assert_eq!(query_i64(&reader, sql).await, 0);
    processes
        .iter()
        .for_each(|process| _ = process.send_signal(Signal::STOP));
    let frozen_at = Instant::now();

    let writer = main.wait_for_connection().await;
    writer
        .batch_execute("INSERT INTO items DEFAULT VALUES")
        .await
        .unwrap();
    let resume_host = async {
        sleep(Duration::from_millis(100)).await;
        clock.set_lost_time(frozen_at.elapsed());
        // The backend may be scheduled before the host's threads.
        let computes = processes.iter().filter(|process| **process != host);
        computes.for_each(|process| _ = process.send_signal(Signal::CONT));
        sleep(Duration::from_millis(100)).await;
        host.send_signal(Signal::CONT).unwrap();
    };
    let (result, ()) = tokio::join!(reader.simple_query(sql), resume_host);
    assert!(result.is_err(), "a stale read: {result:?}");
}

/// A node whose machine can sleep, which stops `CLOCK_MONOTONIC`.
struct SuspendedNode {
    duration_file: File,
    suspended_at: Instant,
}

impl SuspendedNode {
    /// Returns the file that holds the time for which the node's clock has stood still.
    async fn restart_node(cluster: &TestCluster, name: &str) -> File {
        let directory = cluster
            .get_scratch_directory()
            .join(format!("clock-{name}"));
        std::fs::create_dir(&directory).unwrap();
        let library = compile_library("frozen_clock", &directory);
        let duration_path = directory.join("frozen_duration");
        let duration_file = File::create(&duration_path).unwrap();
        duration_file.set_len(8).unwrap();
        let environment = [
            ("LD_PRELOAD", library.as_str()),
            ("FROZEN_DURATION_FILE", duration_path.to_str().unwrap()),
            ("IS_SUSPEND", "1"),
        ];
        cluster.stop_node(name).await;
        cluster
            .start_node_with_environment(name, &environment)
            .await;
        duration_file
    }

    fn suspend_node(cluster: &TestCluster, name: &str, duration_file: File) -> Self {
        cluster.pause_node(name);
        Self {
            duration_file,
            suspended_at: Instant::now(),
        }
    }

    fn resume_node(self, cluster: &TestCluster, name: &str) {
        let nanoseconds = self.suspended_at.elapsed().as_nanos() as i64;
        self.duration_file
            .write_all_at(&nanoseconds.to_ne_bytes(), 0)
            .unwrap();
        cluster.resume_node(name);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn log_nodes_that_are_removed_during_a_system_suspend_are_fenced() {
    let nodes = RefCell::new(BTreeMap::new());
    let suspend_nodes = async |cluster: &TestCluster| {
        for name in LOST_NODES {
            let duration_file = SuspendedNode::restart_node(cluster, name).await;
            let node = SuspendedNode::suspend_node(cluster, name, duration_file);
            nodes.borrow_mut().insert(name, node);
        }
    };
    let resume_in_outage = async |cluster: &TestCluster, name: &str| {
        cluster.inject_faults(&["--outage"]).await;
        let node = nodes.borrow_mut().remove(name).unwrap();
        node.resume_node(cluster, name);
    };
    assert!(check_fence_after_return(suspend_nodes, resume_in_outage).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn controller_refuses_a_token_that_was_revoked_during_its_system_suspend() {
    const NAME: &str = "controller-1";
    let cluster = configure_cluster("--controllers 2").start().await;
    let duration_file = SuspendedNode::restart_node(&cluster, NAME).await;
    cluster.create_tenant("shop").await;
    let created = cluster
        .run_command(&["tenant", "create-token", "shop"])
        .await;
    let request = cluster.build_api_request("GET", "/v1/tenants");
    let (client, request) = request.build_split();
    let mut request = request.unwrap();
    let header = format!("Bearer {}", created["token"].as_str().unwrap());
    request
        .headers_mut()
        .insert("authorization", header.parse().unwrap());
    let get_status = async || {
        client
            .execute(request.try_clone().unwrap())
            .await
            .unwrap()
            .status()
    };
    wait_until("the token is accepted", async || get_status().await == 200).await;

    let node = SuspendedNode::suspend_node(&cluster, NAME, duration_file);
    cluster
        .run_command(&["tenant", "revoke-tokens", "shop"])
        .await;
    node.resume_node(&cluster, NAME);
    assert_eq!(get_status().await, 401);
}
