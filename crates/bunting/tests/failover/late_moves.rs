//! A move keeps every row, however late its steps are.

use crate::{
    clean_stops::{count_rows, create_unlogged_table, draw_ticket, get_main_spec},
    internal_api::create_client,
    workload::{configure_cluster, wait_for_node_state},
};
use catalog::Catalog;
use rpc::compute::{HandOverCompute, StartCompute, UpdateCompute};
use std::time::Duration;
use test_cluster::{Branch, TestCluster, WAIT_TIMEOUT};
use tokio::time::sleep;
use types::{ComputeSpec, NodeAddress};

/// The steps of a controller that pauses between the handover and the catalog write.
struct LateMove<'a> {
    cluster: &'a TestCluster,
    source_spec: ComputeSpec,
    target: NodeAddress,
}

impl<'a> LateMove<'a> {
    async fn hand_over(cluster: &'a TestCluster, main: &Branch, target_name: &str) -> Self {
        let nodes = cluster.open_local_cluster();
        let target = NodeAddress {
            name: target_name.into(),
            address: nodes
                .get_node(target_name)
                .unwrap()
                .get_internal_address()
                .to_string(),
        };
        let source_spec = get_main_spec(cluster, &main.tenant).await;
        let request = HandOverCompute {
            key: source_spec.branch.log.key,
            writer_generation: source_spec.writer_generation,
            target: Some(target.clone()),
            may_end_sessions: true,
            keeps_long_transactions: false,
        };
        call_host(cluster, &source_spec.host, request).await;
        Self {
            cluster,
            source_spec,
            target,
        }
    }

    async fn write_catalog(&self) -> ComputeSpec {
        let (spec, target) = (&self.source_spec, self.target.clone());
        let (id, generation) = (spec.branch.log.key.branch, spec.writer_generation);
        let catalog = Catalog::new(&self.cluster.connect_object_store());
        let tenant = catalog
            .get_tenant(&spec.tenant_name, Duration::ZERO)
            .await
            .unwrap();
        let update = catalog.update_tenant(&tenant, move |record| {
            record.move_compute(id, generation, &target)
        });
        let tenant = update.await.unwrap();
        tenant.build_compute_spec(tenant.get_branch(id).unwrap())
    }

    async fn start_target(&self) {
        let spec = self.write_catalog().await;
        call_host(self.cluster, &self.target, StartCompute { spec }).await;
    }
}

async fn call_host(cluster: &TestCluster, host: &NodeAddress, request: impl rpc::Request) {
    let client = create_client(cluster);
    let call = client.call_with_timeout(&host.address, &request, WAIT_TIMEOUT);
    call.await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn move_that_is_recorded_after_its_source_has_restarted_keeps_unlogged_tables() {
    let cluster = TestCluster::start().await;
    let mut branches = vec![cluster.create_tenant("new-table").await];
    for name in [
        "plain",
        "notified-source",
        "restarted-target",
        "fence",
        "no-controller",
    ] {
        branches.push(create_unlogged_table(&cluster, name).await);
    }
    let target_name = cluster.add_node("compute-host").await;
    let mut moves = Vec::new();
    for branch in &branches {
        moves.push(LateMove::hand_over(&cluster, branch, &target_name).await);
    }
    let mut sessions = Vec::new();
    for branch in &branches {
        let session = branch.wait_for_connection().await;
        let sql = "CREATE UNLOGGED TABLE IF NOT EXISTS carts AS SELECT generate_series(1, 1000) id;
            INSERT INTO carts VALUES (0)";
        session.batch_execute(sql).await.unwrap();
        sessions.push(session);
    }
    let [
        new_table,
        plain,
        notified_source,
        restarted_target,
        fence,
        no_controller,
    ] = &moves[..]
    else {
        unreachable!("each branch has one move");
    };

    new_table.start_target().await;
    plain.start_target().await;

    let request = UpdateCompute {
        spec: notified_source.write_catalog().await,
        is_rotation: false,
    };
    call_host(&cluster, &notified_source.source_spec.host, request).await;

    cluster.stop_node(&target_name).await;
    cluster.start_node(&target_name).await;
    wait_for_node_state(&cluster, &target_name, "up").await;
    restarted_target.start_target().await;

    fence.write_catalog().await;
    cluster
        .run_command(&["compute", "suspend", "fence", "main"])
        .await;

    cluster.kill_node("controller-1");
    no_controller.start_target().await;
    cluster.start_node("controller-1").await;

    let mut row_counts = Vec::new();
    for branch in &branches {
        row_counts.push((&branch.tenant, count_rows(branch).await));
        assert_eq!(
            cluster.show_branch(branch).await["compute"]["host"],
            target_name
        );
    }
    assert!(
        row_counts.iter().all(|(_, row_count)| *row_count == 1001),
        "{row_counts:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn move_and_drain_wait_for_a_paused_source() {
    let cluster = configure_cluster("--compute-hosts 2").start().await;
    let main = create_unlogged_table(&cluster, "shop").await;
    for is_drain in [false, true] {
        let ticket = draw_ticket(&main).await;
        let source = get_main_spec(&cluster, "shop").await.host.name;
        let command = if is_drain {
            ["node", "drain", &source, "--wait"]
        } else {
            ["compute", "move", "shop", "main"]
        };
        cluster.pause_node(&source);
        tokio::join!(cluster.run_command(&command), async {
            wait_for_node_state(&cluster, &source, "down").await;
            sleep(Duration::from_secs(8)).await;
            cluster.resume_node(&source);
        });
        assert_ne!(get_main_spec(&cluster, "shop").await.host.name, source);
        assert_eq!(count_rows(&main).await, 1000, "{command:?}");
        assert_eq!(draw_ticket(&main).await, ticket + 1, "{command:?}");
    }
}
