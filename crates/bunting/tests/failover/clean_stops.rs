//! A fence waits for the clean stop that it overlaps, and a name reaches one branch at a time.

use crate::{
    internal_api::{create_client, get_spec},
    partial_failures::{CONNECTIVITY_FILE_NAME, cut_off_node},
};
use catalog::{Catalog, OperationId, PasswordSeed};
use rpc::{
    ErrorKind,
    compute::{GetCompute, StartCompute},
    controller::BranchSelector,
};
use std::time::Duration;
use test_cluster::{Branch, ProcessId, Signal, TestCluster, query_i64, wait_until};
use tokio::time::{sleep, timeout};
use types::ComputeSpec;

/// Exceeds the time in which a fence or a spec refresh would end the compute.
const OVERLAP_DURATION: Duration = Duration::from_secs(4);

pub async fn create_unlogged_table(cluster: &TestCluster, tenant: &str) -> Branch {
    let main = cluster.create_tenant(tenant).await;
    let sql = "CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 1000) id";
    main.connect_client()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    main
}

pub async fn count_rows(branch: &Branch) -> i64 {
    query_i64(
        &branch.wait_for_connection().await,
        "SELECT count(*) FROM carts",
    )
    .await
}

/// Two results are consecutive only if every stop between them was clean.
pub async fn draw_ticket(branch: &Branch) -> i64 {
    let sql = "CREATE SEQUENCE IF NOT EXISTS tickets; SELECT nextval('tickets')";
    query_i64(&branch.wait_for_connection().await, sql).await
}

pub async fn get_main_spec(cluster: &TestCluster, tenant: &str) -> ComputeSpec {
    get_spec(
        cluster,
        "controller-1",
        tenant,
        BranchSelector::Name("main".into()),
    )
    .await
}

/// Runs `overlap` while the shutdown that `command` requests waits for a paused backend.
async fn overlap_shutdown(
    cluster: &TestCluster,
    main: &Branch,
    command: &[&str],
    overlap: impl Future,
) {
    let spec = get_main_spec(cluster, &main.tenant).await;
    let session = main.connect_client().await;
    let backend_pid = query_i64(&session, "SELECT pg_backend_pid()").await;
    let backend = ProcessId::find(backend_pid as i32).unwrap();
    backend.send_signal(Signal::STOP).unwrap();
    let interfere = async {
        let (client, address) = (create_client(cluster), spec.host.address.clone());
        let request = GetCompute {
            key: spec.branch.log.key,
        };
        wait_until("the shutdown has begun", async || {
            client
                .send_request(&address, &request)
                .await
                .unwrap()
                .is_none()
        })
        .await;
        // Another controller sends this from its cached record.
        let request = StartCompute { spec };
        let start = timeout(
            OVERLAP_DURATION * 5,
            client.send_request(&address, &request),
        )
        .await;
        tokio::join!(overlap, async {
            sleep(OVERLAP_DURATION).await;
            // A fence has killed the backend if this fails.
            let _ = backend.send_signal(Signal::CONT);
        });
        start
    };
    let (_, start) = tokio::join!(cluster.run_command(command), interfere);
    let error = start
        .expect("the start waits to follow the shutdown")
        .unwrap_err();
    assert_eq!(error.kind, ErrorKind::Superseded);
}

#[tokio::test(flavor = "multi_thread")]
async fn deletions_keep_unlogged_tables_whatever_overlaps_their_shutdown() {
    let cluster = TestCluster::start().await;
    let main = create_unlogged_table(&cluster, "shop").await;
    let log_nodes = ["log-1", "log-2"];
    log_nodes.iter().for_each(|name| cluster.pause_node(name));
    tokio::join!(cluster.run_command(&["tenant", "delete", "shop"]), async {
        sleep(OVERLAP_DURATION).await;
        log_nodes.iter().for_each(|name| cluster.resume_node(name));
    });
    cluster.run_command(&["tenant", "undelete", "shop"]).await;
    assert_eq!(count_rows(&main).await, 1000, "after a log stall");

    let ticket = draw_ticket(&main).await;
    // An undelete fences the branch, as a maintenance job does.
    let undelete = cluster.run_command(&["branch", "undelete", "shop", "main"]);
    overlap_shutdown(
        &cluster,
        &main,
        &["branch", "delete", "shop", "main"],
        undelete,
    )
    .await;
    assert_eq!(count_rows(&main).await, 1000, "after a second fence");
    assert_eq!(draw_ticket(&main).await, ticket + 1);

    overlap_shutdown(&cluster, &main, &["tenant", "delete", "shop"], async {}).await;
    cluster.run_command(&["tenant", "undelete", "shop"]).await;
    assert_eq!(count_rows(&main).await, 1000, "after an outdated start");
    assert_eq!(draw_ticket(&main).await, ticket + 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn route_to_a_promoted_branch_follows_the_fence_of_the_replaced_one() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.create_branch(&main, "copy").await;
    let session = main.connect_client().await;

    // The only write of `promote --skip-sequences` in the previous release, whose controller then dies.
    let catalog = Catalog::new(&cluster.connect_object_store());
    let tenant = catalog.get_tenant("shop", Duration::ZERO).await.unwrap();
    let [promoted, replaced] =
        ["copy", "main"].map(|name| tenant.find_live_branch(name).unwrap().id);
    let update = catalog.update_tenant(&tenant, move |record| {
        record.promote_branch(OperationId(1), promoted, replaced, "old", PasswordSeed(1))?;
        record.finish_promotion(promoted)
    });
    update.await.unwrap();

    wait_until("main is routed to the copy", async || {
        get_main_spec(&cluster, "shop").await.branch.log.key.branch == promoted
    })
    .await;
    session
        .batch_execute("CREATE TABLE lost ()")
        .await
        .unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn signal_to_the_postmaster_is_a_clean_stop() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    assert_eq!(draw_ticket(&main).await, 1);
    let postmaster = ProcessId::find(cluster.get_postmaster_pid(&main).await as i32).unwrap();
    postmaster.send_signal(Signal::INT).unwrap();
    wait_until("PostgreSQL exits", async || !postmaster.is_alive()).await;
    assert_eq!(draw_ticket(&main).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn compute_that_has_moved_to_another_host_ends_without_a_log_quorum() {
    let cluster = TestCluster::start().await;
    let main = create_unlogged_table(&cluster, "shop").await;
    let postmaster = ProcessId::find(cluster.get_postmaster_pid(&main).await as i32).unwrap();
    let mut spec = get_main_spec(&cluster, "shop").await;
    cluster.kill_node("log-1");
    cluster.kill_node("log-2");
    spec.writer_generation += 1;
    spec.host.name = "compute-2".into();
    let (client, address) = (create_client(&cluster), spec.host.address.clone());
    let request = rpc::compute::UpdateCompute {
        spec,
        is_rotation: false,
    };
    client
        .call_with_timeout(&address, &request, test_cluster::WAIT_TIMEOUT)
        .await
        .unwrap();
    assert!(!postmaster.is_alive());
}

#[tokio::test(flavor = "multi_thread")]
async fn deletion_ends_a_compute_whose_host_is_cut_off_from_the_log() {
    let cluster = TestCluster::start().await;
    let connectivity_file = cluster.get_scratch_directory().join(CONNECTIVITY_FILE_NAME);
    std::fs::write(&connectivity_file, "").unwrap();
    let log_nodes = ["log-1", "log-2", "log-3"];
    cut_off_node(&cluster, "compute-1", &log_nodes).await;
    create_unlogged_table(&cluster, "shop").await;
    std::fs::remove_file(connectivity_file).unwrap();
    for name in log_nodes {
        cluster.restart_node(name).await;
    }
    cluster.run_command(&["tenant", "delete", "shop"]).await;
    wait_until("the compute ends", async || {
        cluster
            .read_metric("compute-1", "bunting_compute_active")
            .await
            == 0.0
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deletions_keep_unlogged_tables_after_the_failure_of_a_page_node() {
    let cluster = crate::workload::configure_cluster("--page-nodes 2")
        .start()
        .await;
    let main = create_unlogged_table(&cluster, "shop").await;
    for (subject, names) in [("tenant", &["shop"][..]), ("branch", &["shop", "main"])] {
        // The session's exit drops this table, for which it reads catalog pages.
        let session = main.connect_client().await;
        session
            .batch_execute("CREATE TEMPORARY TABLE scratch (id integer)")
            .await
            .unwrap();
        let page_node = get_main_spec(&cluster, "shop")
            .await
            .branch
            .page_shards
            .remove(0)
            .node
            .name;
        cluster.kill_node(&page_node);
        for verb in ["delete", "undelete"] {
            cluster
                .run_command(&[&[subject, verb], names].concat())
                .await;
        }
        assert_eq!(count_rows(&main).await, 1000, "{subject}");
        cluster.start_node(&page_node).await;
        crate::workload::wait_for_node_state(&cluster, &page_node, "up").await;
    }
}
