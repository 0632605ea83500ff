//! No client keeps or gets a writer that the catalog no longer names.

use crate::internal_api::{create_client, get_spec};
use rpc::{compute::StartCompute, controller::BranchSelector};
use test_cluster::{Branch, TestCluster, try_connect, wait_until};
use tokio_postgres::{Client, error::SqlState};

use crate::workload::configure_cluster;

struct InterruptedMove {
    cluster: TestCluster,
    main: Branch,
    previous_host: String,
    session: Client,
}

async fn interrupt_move() -> InterruptedMove {
    let cluster = configure_cluster("--compute-hosts 2").start().await;
    let main = cluster.create_tenant("shop").await;
    let session = main.connect_client().await;
    let details = cluster.show_running_branch(&main).await;
    let previous_host = details["compute"]["host"].as_str().unwrap().to_owned();
    // Unlike a request by name, this one starts no compute.
    let selector = BranchSelector::Id(details["branch_id"].as_str().unwrap().parse().unwrap());
    cluster.pause_node(&previous_host);
    wait_until("the catalog names the other host", async || {
        get_spec(&cluster, "controller-1", "shop", selector.clone())
            .await
            .host
            .name
            != previous_host
    })
    .await;
    cluster.kill_node("controller-1");
    cluster.resume_node(&previous_host);
    session
        .batch_execute("CREATE TABLE items ()")
        .await
        .unwrap();
    cluster.start_node("controller-1").await;
    InterruptedMove {
        cluster,
        main,
        previous_host,
        session,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn previous_writer_is_shown_until_a_job_fences_it() {
    let InterruptedMove {
        cluster,
        main,
        previous_host,
        session,
    } = interrupt_move().await;
    let get_host = async || cluster.show_branch(&main).await["compute"]["host"].take();
    let shown_host = get_host().await;
    if session.batch_execute("TABLE items").await.is_ok() {
        assert_eq!(shown_host, previous_host);
    }
    wait_until("the previous writer is fenced", async || {
        session.batch_execute("TABLE items").await.is_err()
    })
    .await;
    let successor = main.connect_client().await;
    successor.batch_execute("TABLE items").await.unwrap();
    assert_ne!(get_host().await.as_str().unwrap(), previous_host);
}

#[tokio::test(flavor = "multi_thread")]
async fn suspension_fences_the_previous_writer() {
    let InterruptedMove {
        cluster,
        main,
        session,
        ..
    } = interrupt_move().await;
    cluster.suspend_compute(&main).await;
    session.batch_execute("TABLE items").await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn rotation_fences_the_previous_writer() {
    let InterruptedMove {
        cluster,
        main,
        session,
        ..
    } = interrupt_move().await;
    cluster
        .run_command(&["tenant", "rotate-password", "shop"])
        .await;
    session.batch_execute("TABLE items").await.unwrap_err();
    let error = try_connect(&main.url).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::INVALID_PASSWORD));
}

#[tokio::test(flavor = "multi_thread")]
async fn second_outdated_spec_does_not_bring_the_previous_password_back() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let selector = BranchSelector::Name("main".into());
    let first_spec = get_spec(&cluster, "controller-1", "shop", selector.clone()).await;
    cluster.create_branch(&main, "copy").await;
    let second_spec = get_spec(&cluster, "controller-1", "shop", selector).await;
    main.connect_client().await;
    cluster.suspend_compute(&main).await;
    cluster
        .run_command(&["tenant", "rotate-password", "shop"])
        .await;
    for spec in [first_spec, second_spec] {
        let (client, address) = (create_client(&cluster), spec.host.address.clone());
        client
            .send_request(&address, &StartCompute { spec })
            .await
            .unwrap();
    }
    let error = try_connect(&main.url).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::INVALID_PASSWORD));
}

#[tokio::test(flavor = "multi_thread")]
async fn failover_from_an_outdated_record_does_not_route_to_a_replaced_branch() {
    let cluster = configure_cluster("--controllers 2 --page-nodes 2")
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let copy = cluster.create_branch(&main, "copy").await;
    let details = cluster.show_branch(&copy).await;
    let copy_id = details["branch_id"].as_str().unwrap().parse().unwrap();
    get_spec(
        &cluster,
        "controller-2",
        "shop",
        BranchSelector::Id(copy_id),
    )
    .await;
    cluster.pause_node("controller-2");
    cluster
        .run_command(&["branch", "promote", "shop", "copy"])
        .await;
    // A read this slow falls back to the cached record, while a compare-and-swap still succeeds.
    cluster
        .inject_faults(&[
            "--prefix",
            "catalog/tenants/",
            "--method",
            "GET",
            "--latency-ms",
            "2000",
        ])
        .await;
    cluster.resume_node("controller-2");
    let page_node = details["page_nodes"][0].as_str().unwrap();
    cluster.kill_node(page_node);
    wait_until("the page shard has moved", async || {
        let spec = get_spec(
            &cluster,
            "controller-2",
            "shop",
            BranchSelector::Name("main".into()),
        )
        .await;
        let has_moved = spec.branch.page_shards[0].node.name != page_node;
        assert!(!has_moved || spec.branch.log.key.branch == copy_id);
        has_moved
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn route_to_a_deleted_tenant_does_not_deny_its_successor() {
    let cluster = TestCluster::start().await;
    cluster.create_tenant("shop").await.connect_client().await;
    cluster
        .run_command(&["tenant", "delete", "shop", "--purge"])
        .await;
    let successor = cluster.create_tenant("shop").await;
    cluster.kill_node("controller-1");
    tokio::join!(
        successor.connect_client(),
        cluster.start_controller_after_failed_start()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn second_deletion_does_not_report_an_unfenced_tenant_as_absent() {
    let cluster = TestCluster::start().await;
    cluster.create_tenant("shop").await;
    cluster.kill_node("log-1");
    cluster.kill_node("log-2");
    for _ in 0..2 {
        let failure = cluster
            .expect_failure(&["tenant", "delete", "shop", "--purge"])
            .await;
        assert_eq!(failure.get_code(), "unavailable");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn unfinished_deletion_is_not_listed_and_its_logs_are_repaired() {
    let builder =
        configure_cluster("--log-nodes 3").with_environment("BUNTING_LOG_REPAIR_DELAY", "1s");
    let cluster = builder.start().await;
    cluster.create_tenant("shop").await.connect_client().await;
    cluster
        .inject_faults(&["--outage", "--prefix", "catalog/deleted/"])
        .await;
    let failure = cluster
        .expect_failure(&["tenant", "delete", "shop", "--purge"])
        .await;
    assert_eq!(failure.get_code(), "unavailable");
    let list = cluster.run_command(&["tenant", "list"]).await;
    assert_eq!(list["tenants"], serde_json::json!([]));

    cluster.add_node("log-node").await;
    cluster.kill_node("log-1");
    for metric in [
        "bunting_controller_membership_changes_total",
        "bunting_controller_purge_failures_total",
    ] {
        wait_until(metric, async || {
            cluster.read_metric("controller-1", metric).await > 0.0
        })
        .await;
    }
    cluster.clear_faults().await;
    cluster
        .create_tenant("shop")
        .await
        .wait_for_connection()
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn job_whose_fence_has_failed_is_due_again_within_seconds() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.create_branch(&main, "copy").await;
    for name in ["log-1", "log-2"] {
        cluster.kill_node(name);
    }
    // Jobs fall due by the log nodes' clocks.
    for _ in 0..2 {
        cluster.add_node("log-node").await;
    }
    cluster
        .expect_failure(&["branch", "delete", "shop", "copy"])
        .await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    wait_until("two jobs have failed", async || {
        let latest_time = types::Timestamp::now() + std::time::Duration::from_secs(25);
        assert_ne!(catalog.list_due_jobs(latest_time).await.unwrap(), []);
        let log = cluster.read_log("controller-1");
        log.matches("a fence has failed").count() >= 2
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn controller_that_reaches_only_controllers_loses_its_jobs() {
    let cluster = configure_cluster("--controllers 2").start().await;
    let targets = ["log-1", "log-2", "log-3", "page-1", "compute-1"];
    crate::partial_failures::cut_off_node(&cluster, "controller-2", &targets).await;
    let names = Vec::from_iter((0..8).map(|index| format!("shop-{index}")));
    for name in &names {
        cluster.create_tenant(name).await;
        cluster
            .run_command(&[
                "branch",
                "create",
                name,
                "copy",
                "--expires-at",
                "10 seconds",
            ])
            .await;
    }
    for name in &names {
        wait_until("the copy has expired", async || {
            let list = cluster.run_command(&["branch", "list", name]).await;
            list["branches"].as_array().unwrap().len() == 1
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_avoid_a_controller_that_reaches_only_controllers() {
    let cluster = configure_cluster("--controllers 2").start().await;
    let targets = ["log-1", "log-2", "log-3", "page-1", "compute-1"];
    // The command line probes this one first.
    crate::partial_failures::cut_off_node(&cluster, "controller-1", &targets).await;
    for index in 0..8 {
        cluster.create_tenant(&format!("shop-{index}")).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_rotation_reaches_a_host_that_was_silent_during_its_job() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let _session = main.connect_client().await;
    crate::partial_failures::cut_off_node(&cluster, "controller-1", &["compute-1"]).await;
    let failure = cluster
        .expect_failure(&["tenant", "rotate-password", "shop"])
        .await;
    assert!(failure.get_message().contains("is replaced"), "{failure:?}");
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let latest_time = types::Timestamp::now() + std::time::Duration::from_secs(60);
    let list_jobs = async || catalog.list_due_jobs(latest_time).await.unwrap();
    let job = list_jobs().await.remove(0);
    wait_until("the rotation's job has run", async || {
        !list_jobs().await.contains(&job)
    })
    .await;
    let path = cluster
        .get_scratch_directory()
        .join(crate::partial_failures::CONNECTIVITY_FILE_NAME);
    std::fs::write(path, "").unwrap();
    wait_until("a job ends the previous password", async || {
        let result = try_connect(&main.url).await;
        result.is_err_and(|error| error.code() == Some(&SqlState::INVALID_PASSWORD))
    })
    .await;
}
