//! A tenant's standby page nodes: when it has them, and that they serve reads through every fault.

use bench::ledger::Ledger;
use rpc::{ErrorKind, controller::BranchSelector, page::OpenBranch};
use test_cluster::{WAIT_TIMEOUT, get_current_time, wait_for_value, wait_until};

use crate::internal_api::{create_client, get_spec};
use crate::workload::{Workload, configure_cluster};

/// The load misses the compute's cache all the time, and the owner flushes every second.
async fn start_workload(arguments: &str, variables: &[(&str, &str)]) -> Workload {
    let mut builder = configure_cluster(arguments)
        .with_environment("BUNTING_STANDBY_SIZE_MIN", "2MiB")
        .with_environment("BUNTING_MEMTABLE_SIZE", "2MiB")
        .with_environment("BUNTING_PAGE_FLUSH_INTERVAL", "1s")
        .with_environment("BUNTING_SHARED_BUFFERS", "2MiB")
        .with_environment("BUNTING_CONTINUOUS_EVICTION", "true");
    for (name, value) in variables {
        builder = builder.with_environment(name, value);
    }
    let cluster = builder.start().await;
    let main = cluster.create_tenant("ledger").await;
    let ledger = Ledger::create(&main.url, 4000, 8).await.unwrap();
    Workload {
        cluster,
        main,
        ledger,
    }
}

impl Workload {
    /// Returns the owners and the standbys.
    async fn list_replicas(&self) -> [Vec<String>; 2] {
        let mut details = self.cluster.show_branch(&self.main).await;
        ["page_nodes", "standby_page_nodes"]
            .map(|field| serde_json::from_value(details[field].take()).unwrap())
    }

    async fn wait_for_increase(&self, node: &str, metric: &str, increase: f64) {
        let expected = self.cluster.read_metric(node, metric).await + increase;
        wait_until(
            &format!("{metric} of {node} reaches {expected}"),
            async || self.cluster.read_metric(node, metric).await >= expected,
        )
        .await;
    }

    async fn wait_for_channel_reads(&self) {
        // A branch shows no compute while its host misses pings.
        let host = wait_for_value("the branch has a compute", WAIT_TIMEOUT, async || {
            let details = self.cluster.show_branch(&self.main).await;
            details["compute"]["host"].as_str().map(str::to_owned)
        });
        self.wait_for_increase(&host.await, "bunting_compute_channel_pages_total", 100.0)
            .await;
    }

    /// Returns the owner and the standby. A stall of the owner exchanges them, and restarts the wait.
    async fn wait_for_warm_standby(&self) -> [String; 2] {
        let mut expected_joins = None;
        wait_for_value("a standby is warm", 3 * WAIT_TIMEOUT, async || {
            let [owner, standby] = self.list_replicas().await.map(|mut names| names.pop());
            let replicas = [owner?, standby?];
            let read_metric = |metric| self.cluster.read_metric(&replicas[1], metric);
            let join_count = read_metric("bunting_page_standby_joins_total").await;
            expected_joins.take_if(|(previous, _)| *previous != replicas);
            let (_, expected_count) =
                expected_joins.get_or_insert((replicas.clone(), join_count + 3.0));
            let is_warm = join_count >= *expected_count
                && read_metric("bunting_page_missing_bytes").await == 0.0;
            is_warm.then_some(replicas)
        })
        .await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn standby_serves_without_the_object_store_and_then_takes_over() {
    check_takeovers(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn standby_takes_over_from_an_owner_with_open_channels() {
    check_takeovers(true).await;
}

async fn check_takeovers(waits_for_channels: bool) {
    let workload = start_workload("--page-nodes 4 --zones 2", &[]).await;
    let cluster = &workload.cluster;
    let small = cluster.create_tenant("small").await;
    let _session = small.connect_client().await;
    let load = workload.start_load().await;
    let mut times = Vec::new();
    for is_paused in [true, false] {
        let [owner, standby] = workload.wait_for_warm_standby().await;
        let nodes = cluster.open_local_cluster();
        assert_ne!(
            nodes.get_node(&owner).unwrap().zone,
            nodes.get_node(&standby).unwrap().zone
        );
        if waits_for_channels {
            workload.wait_for_channel_reads().await;
        }
        cluster.inject_faults(&["--outage"]).await;
        if is_paused {
            cluster.pause_node(&owner)
        } else {
            cluster.kill_node(&owner)
        }
        workload
            .wait_for_increase(&standby, "bunting_page_reads_total", 500.0)
            .await;
        times.push(get_current_time());
        workload.wait_for_commits().await;
        // The new owner cannot fence the manifest, so only the standby instance can serve a restore.
        cluster
            .inject_faults(&["--outage", "--method", "PUT", "--prefix", "manifests/"])
            .await;
        cluster.inject_faults(&["--latency-ms", "1"]).await;
        wait_until("the standby has taken over", async || {
            workload.get_page_node().await == standby
        })
        .await;
        workload.check_restore(get_current_time()).await;
        cluster.clear_faults().await;
        times.push(get_current_time());
        if is_paused {
            cluster.resume_node(&owner)
        } else {
            cluster.start_node(&owner).await
        }
    }

    let [owner, standby] = workload.wait_for_warm_standby().await;
    cluster
        .run_command(&["node", "drain", &owner, "--wait"])
        .await;
    cluster.kill_node(&owner);
    let [next_owner, next_standby] = workload.wait_for_warm_standby().await;
    assert_eq!(next_owner, standby);
    assert_ne!(next_standby, owner);

    load.stop_writers().await.unwrap();
    workload.check_branch().await;
    for time in times {
        workload.check_restore(time).await;
    }
    cluster.run_command(&["verify", "ledger"]).await;
    assert_eq!(
        cluster.show_branch(&small).await["standby_page_nodes"],
        serde_json::json!([])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn verification_continues_after_two_owners_fail() {
    let workload = start_workload("--page-nodes 4 --zones 2", &[]).await;
    let cluster = &workload.cluster;
    let load = workload.start_load().await;
    workload.wait_for_warm_standby().await;
    load.stop_writers().await.unwrap();
    cluster
        .inject_faults(&["--outage", "--method", "GET", "--prefix", "layers/"])
        .await;
    let kill_owners = async {
        for _ in 0..2 {
            let owner = workload.get_page_node().await;
            wait_until("the owner verifies its shard", async || {
                cluster
                    .read_metric(&owner, "bunting_page_verifications_total")
                    .await
                    > 0.0
            })
            .await;
            cluster.kill_node(&owner);
            wait_until("the shard has another owner", async || {
                workload.get_page_node().await != owner
            })
            .await;
        }
        cluster.clear_faults().await;
    };
    tokio::join!(cluster.run_command(&["verify", "ledger"]), kill_owners);
}

/// A resumed node handles its queued requests in any order.
#[tokio::test(flavor = "multi_thread")]
async fn delayed_request_does_not_make_a_former_owner_close_its_standby() {
    let workload = start_workload("--page-nodes 2", &[]).await;
    let cluster = &workload.cluster;
    let load = workload.start_load().await;
    let [owner, standby] = workload.wait_for_warm_standby().await;
    let main = BranchSelector::Name("main".into());
    let delayed_request = OpenBranch {
        spec: get_spec(cluster, "controller-1", "ledger", main)
            .await
            .branch,
        shard: types::ShardId { index: 0, count: 1 },
    };
    // The manifest keeps the former owner's generation.
    cluster
        .inject_faults(&["--outage", "--method", "PUT", "--prefix", "manifests/"])
        .await;
    cluster.pause_node(&owner);
    wait_until("the standby has taken over", async || {
        workload.get_page_node().await == standby
    })
    .await;
    // The copy's instance keeps its parent's in memory, even after that is closed.
    let copy = cluster.create_branch(&workload.main, "copy").await;
    let _session = copy.connect_client().await;
    cluster.resume_node(&owner);
    let (client, mut result) = (create_client(cluster), Ok(()));
    let address = &delayed_request.spec.page_shards[0].node.address;
    let expected_count = workload.ledger.count_acknowledged() + 1500;
    wait_until("the load continues", async || {
        result = client.send_request(address, &delayed_request).await;
        workload.ledger.count_acknowledged() >= expected_count
    })
    .await;
    cluster.clear_faults().await;
    assert_eq!(workload.wait_for_warm_standby().await, [standby, owner]);
    assert_eq!(result.unwrap_err().kind, ErrorKind::Superseded);
    load.stop_writers().await.unwrap();
    workload.check_branch().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn busy_tenant_is_split_with_no_operator_and_loses_its_standbys_when_idle() {
    let variables = [
        ("BUNTING_PAGE_NODE_READ_RATE", "50"),
        ("BUNTING_BALANCING_DELAY", "2s"),
        ("BUNTING_STANDBY_IDLE_TIMEOUT", "2s"),
        ("BUNTING_PAGE_IDLE_TIMEOUT", "3s"),
    ];
    let workload = start_workload("--page-nodes 2", &variables).await;
    let load = workload.start_load().await;
    wait_until("two shards have standbys", async || {
        workload.list_replicas().await[1].len() == 2
    })
    .await;
    let [owners, standbys] = workload.list_replicas().await;
    assert_eq!([&owners[0], &owners[1]], [&standbys[1], &standbys[0]]);
    let time = get_current_time();
    workload.wait_for_warm_standby().await;
    load.stop_writers().await.unwrap();
    workload.check_branch().await;
    workload.cluster.suspend_compute(&workload.main).await;
    wait_until("no shard has a standby", async || {
        workload.list_replicas().await[1].is_empty()
    })
    .await;
    assert_eq!(workload.list_replicas().await[0], owners);
    workload.check_restore(time).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_follow_the_compute_to_the_zone_of_the_standby_and_back() {
    const METRIC: &str = "bunting_page_reads_total";
    let workload = start_workload("--page-nodes 2 --compute-hosts 2 --zones 2", &[]).await;
    let cluster = &workload.cluster;
    let mut load = workload.start_load().await;
    let [owner, standby] = workload.wait_for_warm_standby().await;
    for (local, remote) in [(&standby, &owner), (&owner, &standby)] {
        load.stop_writers().await.unwrap();
        cluster
            .run_command(&["compute", "move", "ledger", "main"])
            .await;
        load = workload.start_load().await;
        wait_until(&format!("{local} serves most reads"), async || {
            let earlier_count = cluster.read_metric(remote, METRIC).await;
            workload.wait_for_increase(local, METRIC, 1000.0).await;
            cluster.read_metric(remote, METRIC).await - earlier_count < 250.0
        })
        .await;
    }
    load.stop_writers().await.unwrap();
    workload.check_branch().await;
    assert_eq!(workload.get_page_node().await, owner);
}
