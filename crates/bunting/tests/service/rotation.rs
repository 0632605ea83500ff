//! Password rotation while nodes fail.

use std::time::Duration;
use test_cluster::{Branch, TestCluster, try_connect, wait_for_value, wait_until};
use tokio_postgres::error::SqlState;

#[tokio::test(flavor = "multi_thread")]
async fn rotation_fails_while_a_compute_may_keep_the_previous_password() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let _session = main.connect_client().await;
    let command = ["tenant", "rotate-password", "shop"];
    cluster.pause_node("compute-1");
    let failure = cluster.expect_failure(&command).await;
    assert!(failure.get_message().contains("previous one"));
    cluster.resume_node("compute-1");
    let rotate = async || cluster.try_run(&command).await.is_ok();
    wait_until("the rotation succeeds", rotate).await;
    let error = try_connect(&main.url).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::INVALID_PASSWORD));
}

#[tokio::test(flavor = "multi_thread")]
async fn rotation_fences_the_compute_of_a_paused_host() {
    let cluster = TestCluster::builder()
        .with_arguments(["--compute-hosts", "2"])
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    let _session = main.connect_client().await;
    let details = cluster.show_running_branch(&main).await;
    let host = details["compute"]["host"].as_str().unwrap();
    cluster.pause_node(host);
    cluster
        .run_command(&["tenant", "rotate-password", "shop"])
        .await;
    cluster.resume_node(host);
    let error = try_connect(&main.url).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::INVALID_PASSWORD));
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_route_does_not_bring_the_previous_password_back() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.connect_client().await;
    cluster.suspend_compute(&main).await;
    let rotation = cluster
        .run_command(&["tenant", "rotate-password", "shop"])
        .await;
    cluster.restart_node("compute-1").await;
    cluster.kill_node("controller-1");
    let error = try_connect(&main.url).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::INVALID_PASSWORD));
    Branch::from(rotation["branches"][0].clone())
        .connect_client()
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn host_with_an_empty_disk_does_not_accept_the_previous_password() {
    let cluster = TestCluster::start().await;
    let rotated = cluster.create_tenant("shop").await;
    let unchanged = cluster.create_tenant("blog").await;
    tokio::join!(rotated.connect_client(), unchanged.connect_client());
    cluster.suspend_compute(&rotated).await;
    let rotation = cluster
        .run_command(&["tenant", "rotate-password", "shop"])
        .await;
    cluster.kill_node("controller-1");
    cluster.kill_node("compute-1");
    cluster.wipe_node("compute-1");
    cluster.start_node("compute-1").await;
    unchanged.connect_client().await;

    let check_previous_password = async {
        let error = try_connect(&rotated.url).await.unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::INVALID_PASSWORD));
    };
    let current = Branch::from(rotation["branches"][0].clone());
    tokio::join!(
        check_previous_password,
        current.connect_client(),
        cluster.start_controller_after_failed_start()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn branches_without_a_quorum_do_not_keep_the_new_password_from_others() {
    /// A rotation handles this many branches at once, in the order of their IDs.
    const CONCURRENT_BRANCH_COUNT: usize = 64;
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let create_branch = async |index: usize| {
        let branch = cluster.create_branch(&main, &format!("copy-{index}")).await;
        cluster.show_branch(&branch).await
    };
    let mut branches = futures::future::join_all((0..96).map(create_branch)).await;
    branches.sort_by_key(|details| details["branch_id"].to_string());
    let last_concurrent_id = branches[CONCURRENT_BRANCH_COUNT - 1]["branch_id"].as_str();
    for _ in 0..2 {
        cluster.add_node("log-node").await;
    }
    let (mut index, timeout) = (branches.len(), Duration::from_secs(120));
    let available = wait_for_value("a later branch avoids log-1", timeout, async || {
        index += 1;
        let details = create_branch(index).await;
        let is_available = !details["log_nodes"].to_string().contains("log-1");
        (is_available && details["branch_id"].as_str() > last_concurrent_id)
            .then(|| Branch::from(details))
    })
    .await;
    available.connect_client().await;
    cluster.kill_node("log-1");
    cluster.kill_node("log-2");
    let failure = cluster
        .expect_failure(&["tenant", "rotate-password", "shop"])
        .await;
    assert_eq!(failure.get_code(), "unavailable");
    let error = try_connect(&available.url).await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::INVALID_PASSWORD));
}

#[tokio::test(flavor = "multi_thread")]
async fn rotation_does_not_defer_a_repair_to_the_next_pass() {
    let cluster = TestCluster::builder()
        .with_environment("BUNTING_LOG_REPAIR_RATE", 1)
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    for name in ["first", "second", "third"] {
        cluster.create_branch(&main, name).await;
    }
    cluster.add_node("log-node").await;
    cluster.run_command(&["node", "drain", "log-1"]).await;
    let metric = "bunting_controller_membership_changes_total";
    let count_changes = || cluster.read_metric("controller-1", metric);
    wait_until("a log has moved", async || count_changes().await >= 1.0).await;
    cluster
        .run_command(&["tenant", "rotate-password", "shop"])
        .await;
    wait_until("every log has moved", async || count_changes().await >= 4.0).await;
    let log = cluster.read_log("controller-1");
    let is_deferral =
        |line: &&str| line.contains("cannot repair") && line.contains("record changed");
    assert_eq!(log.lines().find(is_deferral), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn url_that_is_printed_after_a_late_rotation_opens() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let _session = main.connect_client().await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    for (command, pointer) in [
        ("branch show shop main", "/url"),
        ("branch list shop", "/branches/0/url"),
    ] {
        let tenant = catalog.read_stored_tenant("shop").await.unwrap();
        let late_write = catalog.update_tenant(&tenant, move |record| {
            record.rotate_passwords(
                &types::Password(command.to_owned()),
                types::FormatVersion::NEWEST,
            );
            Ok(())
        });
        late_write.await.unwrap();
        let output = cluster
            .run_command(&Vec::from_iter(command.split(' ')))
            .await;
        let url = output.pointer(pointer).unwrap().as_str().unwrap();
        try_connect(url).await.unwrap();
    }
}
