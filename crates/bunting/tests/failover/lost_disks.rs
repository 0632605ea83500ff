//! Every process treats the same log disks as lost, also after their nodes leave or return.

use std::time::Duration;

use futures::StreamExt;
use test_cluster::{Branch, TestCluster, query_i64, wait_until};
use tokio::time::timeout;
use tokio_postgres::Client;

use crate::log_repair::{build_log_node_command, reboot_log_node};
use crate::partial_failures::{cut_off_node, restart_with_io_faults};
use crate::workload::{
    configure_cluster, wait_for_node_state, wait_for_repair, wait_for_three_log_copies,
};

pub const LOST_NODES: [&str; 2] = ["log-1", "log-2"];

/// Returns a tenant with 100 archived rows.
pub async fn create_shop(cluster: &TestCluster) -> (Branch, Client) {
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    client
        .batch_execute("CREATE TABLE items AS SELECT generate_series(1, 100)")
        .await
        .unwrap();
    cluster.create_branch(&main, "archived").await;
    cluster
        .run_command(&["branch", "delete", "shop", "archived"])
        .await;
    (main, client)
}

pub async fn check_rows(branch: &Branch) {
    let client = branch.wait_for_connection().await;
    assert_eq!(query_i64(&client, "SELECT count(*) FROM items").await, 100);
}

async fn lose_two_disks(cluster: &TestCluster) {
    for name in LOST_NODES {
        cluster.kill_node(name);
        cluster.wipe_node(name);
    }
    for name in LOST_NODES {
        cluster.start_node(name).await;
    }
    wait_until("the controller sees the new disks", async || {
        let failure = cluster.expect_failure(&["history", "shop"]).await;
        failure.get_message().contains("are lost")
    })
    .await;
}

async fn restore_latest_instant(cluster: &TestCluster, main: &Branch) -> Branch {
    let latest = cluster.show_branch(main).await["latest_restorable"].take();
    cluster.restore_branch(main, latest.as_str().unwrap()).await
}

async fn recover_main(cluster: &TestCluster, main: &Branch) {
    let copy = restore_latest_instant(cluster, main).await;
    let promotion = cluster
        .run_command(&["branch", "promote", "shop", &copy.name])
        .await;
    let previous = promotion["previous"]["branch"].as_str().unwrap();
    cluster
        .run_command(&["branch", "delete", "shop", previous])
        .await;
}

pub async fn remove_node(cluster: &TestCluster, name: &str) {
    repeat_removal(cluster, &["node", "remove", name]).await;
}

async fn remove_node_for_good(cluster: &TestCluster, name: &str) {
    repeat_removal(cluster, &["node", "remove", name, "--confirm"]).await;
}

async fn repeat_removal(cluster: &TestCluster, command: &[&str]) {
    let is_removed = async || cluster.try_run(command).await.is_ok();
    wait_until(&format!("{command:?} succeeds"), is_removed).await;
}

/// Other refusals end once the controller has noticed the nodes that were added or stopped.
async fn wait_for_refused_removal(cluster: &TestCluster, name: &str) {
    let expected = format!("`bunting node remove {name} --confirm`");
    wait_until("the removal needs --confirm", async || {
        let failure = cluster.expect_failure(&["node", "remove", name]).await;
        failure.get_message().contains(&expected)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn branch_whose_last_commit_has_left_the_window_is_recovered() {
    let cluster = configure_cluster("--retention 5s").start().await;
    let (main, _client) = create_shop(&cluster).await;
    cluster.suspend_compute(&main).await;
    let (catalog, suspended_at) = (
        catalog::Catalog::new(&cluster.connect_object_store()),
        types::Timestamp::now(),
    );
    wait_until("the horizon has passed the last commit", async || {
        let tenant = catalog.get_tenant("shop", Duration::ZERO).await.unwrap();
        let branch = tenant.find_live_branch("main").unwrap();
        branch.horizon.cut.lsn > branch.start.lsn
            && types::Timestamp::now() > suspended_at + Duration::from_secs(5)
    })
    .await;
    lose_two_disks(&cluster).await;
    recover_main(&cluster, &main).await;
    check_rows(&main).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nearest_instant_of_a_lost_log_is_restorable_after_its_window_has_passed() {
    const FUTURE_TIME: &str = "2100-01-01T00:00:00Z";
    let cluster = configure_cluster("--retention 5s").start().await;
    let (main, _client) = create_shop(&cluster).await;
    cluster.suspend_compute(&main).await;
    // This refusal stores an archived instant that is later than the last commit.
    cluster
        .try_restore_branch(&main, FUTURE_TIME)
        .await
        .unwrap_err();
    tokio::join!(
        lose_two_disks(&cluster),
        tokio::time::sleep(Duration::from_secs(6))
    );
    for time in [FUTURE_TIME, "1 second ago", "1 hour ago"] {
        let failure = cluster.try_restore_branch(&main, time).await.unwrap_err();
        let nearest = failure.error["nearest_reachable"].as_str();
        let nearest = nearest.unwrap_or_else(|| panic!("{failure:?}"));
        check_rows(&cluster.restore_branch(&main, nearest).await).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn latest_restorable_is_exact_or_absent_without_the_page_node() {
    let cluster = configure_cluster("--page-nodes 2").start().await;
    let (main, _client) = create_shop(&cluster).await;
    cluster.suspend_compute(&main).await;
    let page_node = cluster.show_branch(&main).await["page_nodes"][0].take();
    lose_two_disks(&cluster).await;
    cluster.inject_faults(&["--outage", "--prefix=log/"]).await;
    let details = cluster.show_branch(&main).await;
    // The command line of the previous release reads only a string.
    assert_eq!(details["latest_restorable"], "unknown");
    cluster.clear_faults().await;
    cluster.kill_node(page_node.as_str().unwrap());
    wait_for_node_state(&cluster, page_node.as_str().unwrap(), "down").await;
    check_rows(&restore_latest_instant(&cluster, &main).await).await;
}

/// The listing takes three pages of 3 s each.
#[tokio::test(flavor = "multi_thread")]
async fn archive_that_takes_long_to_list_is_restored() {
    let cluster = TestCluster::start().await;
    let (main, _client) = create_shop(&cluster).await;
    lose_two_disks(&cluster).await;
    let details = cluster.show_branch(&main).await;
    let [tenant_id, branch_id, latest] = ["tenant_id", "branch_id", "latest_restorable"]
        .map(|field| details[field].as_str().unwrap());
    let objects = &cluster.connect_object_store();
    futures::stream::iter(0..2100)
        .for_each_concurrent(64, |index| async move {
            let key = format!("log/{tenant_id}/{branch_id}/padding-{index}");
            objects.put_object(&key, "x".into()).await.unwrap();
        })
        .await;
    let prefix = format!("--prefix=log/{tenant_id}/{branch_id}");
    cluster
        .inject_faults(&["--latency-ms=3000", "--method=LIST", &prefix])
        .await;
    let copy = cluster.restore_branch(&main, latest).await;
    cluster.clear_faults().await;
    check_rows(&copy).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_disk_stays_lost_after_its_node_is_removed() {
    let cluster = TestCluster::start().await;
    let (main, _client) = create_shop(&cluster).await;
    cluster.suspend_compute(&main).await;
    lose_two_disks(&cluster).await;
    cluster.add_node("log-node").await;
    cluster.kill_node("log-1");
    remove_node_for_good(&cluster, "log-1").await;
    wait_until("verify succeeds", async || {
        cluster.try_run(&["verify", "shop"]).await.is_ok()
    })
    .await;
    recover_main(&cluster, &main).await;
    check_rows(&main).await;
    wait_for_repair(&cluster).await;
    cluster
        .run_command(&["tenant", "delete", "shop", "--purge"])
        .await;
}

async fn remove_nodes_and_recover(cluster: &TestCluster, main: &Branch) {
    for _ in LOST_NODES {
        cluster.add_node("log-node").await;
    }
    for name in LOST_NODES {
        remove_node_for_good(cluster, name).await;
    }
    recover_main(cluster, main).await;
    check_rows(main).await;
}

async fn read_main_log(cluster: &TestCluster) -> log_client::CatalogLog {
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let tenant = catalog.read_stored_tenant("shop").await.unwrap();
    let branch = tenant.find_live_branch("main").unwrap();
    log_client::CatalogLog::new(tenant.build_log_spec(branch), branch.writer_generation)
}

async fn is_log_fenced(cluster: &TestCluster, log: &log_client::CatalogLog) -> bool {
    let client = log_client::LogClient::new(crate::internal_api::create_client(cluster));
    let term = match client.resolve_head(log).await {
        Err(log_client::MaintenanceError::ElectionAbandoned { term }) => term,
        result => result.unwrap().term,
    };
    term.get_writer_generation() > log.writer_generation
}

/// Removes two log nodes that `silence_nodes` has silenced, replaces their branch, and stops the controller
/// and the third log node. Returns whether the two deny the old writer a quorum once `return_node` has run for each.
pub async fn check_fence_after_return(
    silence_nodes: impl AsyncFn(&TestCluster),
    return_node: impl AsyncFn(&TestCluster, &str),
) -> bool {
    let cluster = TestCluster::start().await;
    let (main, _client) = create_shop(&cluster).await;
    cluster.suspend_compute(&main).await;
    let log = read_main_log(&cluster).await;
    silence_nodes(&cluster).await;
    remove_nodes_and_recover(&cluster, &main).await;
    cluster.kill_node("controller-1");

    let is_fenced = || is_log_fenced(&cluster, &log);
    cluster.kill_node("log-3");
    for name in LOST_NODES {
        return_node(&cluster, name).await;
    }
    let end_outage = async {
        // Exceeds the time for which a log node repeats a read of the catalog.
        tokio::time::sleep(Duration::from_secs(12)).await;
        cluster.clear_faults().await;
        std::future::pending().await
    };
    // The first quorum that the two nodes form decides, whether in an outage or after it.
    let has_fence = tokio::select! {
        has_fence = is_fenced() => has_fence,
        never = end_outage => never,
    };
    if has_fence {
        cluster.start_node("log-3").await;
        cluster.kill_node("log-2");
        assert!(is_fenced().await, "log-3 was not fenced");
    }
    has_fence
}

async fn check_fence_after_pause(return_node: impl AsyncFn(&TestCluster, &str)) -> bool {
    let pause_nodes = async |cluster: &TestCluster| {
        LOST_NODES.iter().for_each(|name| cluster.pause_node(name));
    };
    check_fence_after_return(pause_nodes, return_node).await
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_log_nodes_that_resume_are_fenced_without_a_controller() {
    assert!(check_fence_after_pause(async |cluster, name| cluster.resume_node(name)).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_log_nodes_that_restart_are_fenced_without_a_controller() {
    assert!(check_fence_after_pause(async |cluster, name| cluster.restart_node(name).await).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_log_nodes_are_fenced_without_the_object_store() {
    let resume_in_outage = async |cluster: &TestCluster, name: &str| {
        cluster.inject_faults(&["--outage"]).await;
        cluster.resume_node(name);
    };
    assert!(check_fence_after_pause(resume_in_outage).await);
}

/// Removes two log nodes that hold no log, runs `command`, and checks that they have its fence at their return.
async fn check_fence_of_new_log(command: &[&str], restores_cluster_record: bool) {
    const KEY: &str = "catalog/cluster";
    let cluster = TestCluster::start().await;
    cluster.create_tenant("shop").await;
    let (log, objects) = (
        read_main_log(&cluster).await,
        cluster.connect_object_store(),
    );
    let backup = objects.get_object(KEY).await.unwrap().unwrap();
    for name in LOST_NODES {
        cluster.kill_node(name);
        cluster.add_node("log-node").await;
    }
    for name in LOST_NODES {
        remove_node_for_good(&cluster, name).await;
    }
    cluster.run_command(command).await;
    for name in ["controller-1", "log-3"] {
        cluster.kill_node(name);
    }
    if restores_cluster_record {
        objects.put_object(KEY, backup.bytes).await.unwrap();
    }
    for name in LOST_NODES {
        cluster.start_node(name).await;
    }
    assert!(is_log_fenced(&cluster, &log).await);
    wait_until("the applied fences are deleted", async || {
        objects
            .list_objects("catalog/fences")
            .await
            .unwrap()
            .is_empty()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_log_nodes_fence_a_log_that_they_never_held() {
    check_fence_of_new_log(&["tenant", "delete", "shop"], false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_log_nodes_fence_the_log_of_a_purged_tenant() {
    check_fence_of_new_log(&["tenant", "delete", "shop", "--purge"], false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_log_nodes_are_fenced_with_an_earlier_cluster_record() {
    check_fence_of_new_log(&["tenant", "delete", "shop"], true).await;
}

/// Lets the third log node run for long enough to answer its peers.
async fn run_third_node(cluster: &TestCluster) {
    cluster.start_node("log-3").await;
    tokio::time::sleep(Duration::from_secs(8)).await;
    cluster.kill_node("log-3");
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_log_nodes_are_not_confirmed_by_a_member_that_restarts_in_an_outage() {
    let resume_in_outage = async |cluster: &TestCluster, name: &str| {
        cluster.inject_faults(&["--outage"]).await;
        cluster.resume_node(name);
        if name == LOST_NODES[1] {
            run_third_node(cluster).await;
        }
    };
    assert!(check_fence_after_pause(resume_in_outage).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn running_log_node_without_the_catalog_learns_of_its_removal_from_a_peer() {
    let cluster = configure_cluster("--log-nodes 3").start().await;
    let (main, _client) = create_shop(&cluster).await;
    let spec = crate::clean_stops::get_main_spec(&cluster, "shop").await;
    cluster.suspend_compute(&main).await;
    let log = log_client::CatalogLog::new(spec.branch.log, spec.writer_generation);
    cut_off_lost_nodes(&cluster).await;
    let client = log_client::LogClient::new(crate::internal_api::create_client(&cluster));
    let count_silent_members = async || {
        let members = log.spec.configuration.iter_members();
        let states =
            futures::future::join_all(members.map(|it| client.probe_member(&log.spec, it))).await;
        states
            .iter()
            .filter(|it| **it == log_client::MemberState::Unreachable)
            .count()
    };
    wait_until("all members serve", async || {
        count_silent_members().await == 0
    })
    .await;
    remove_nodes_and_recover(&cluster, &main).await;
    wait_until("both removed nodes stop serving", async || {
        count_silent_members().await == 2
    })
    .await;
    for name in ["controller-1", "log-3"] {
        cluster.kill_node(name);
    }
    let head = timeout(Duration::from_secs(5), client.resolve_head(&log)).await;
    assert!(head.is_err(), "the removed nodes form a quorum: {head:?}");
}

/// The nodes keep running, and reach only the other log nodes.
async fn cut_off_lost_nodes(cluster: &TestCluster) {
    for name in LOST_NODES {
        restart_with_io_faults(cluster, name, "REFUSED_REQUEST", "GET /bunting/catalog/").await;
    }
    for name in ["compute-1", "controller-1"] {
        cut_off_node(cluster, name, &LOST_NODES).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn log_nodes_that_run_in_a_partition_are_not_removed_without_confirmation() {
    let cluster = TestCluster::start().await;
    let (main, _client) = create_shop(&cluster).await;
    cluster.suspend_compute(&main).await;
    cut_off_lost_nodes(&cluster).await;
    for name in LOST_NODES {
        cluster.add_node("log-node").await;
        wait_for_node_state(&cluster, name, "down").await;
    }
    for name in LOST_NODES {
        wait_for_refused_removal(&cluster, name).await;
    }
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    assert_eq!(
        catalog.get_cluster().await.unwrap().destroyed_disks,
        [].into()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn second_removal_needs_confirmation_until_the_log_is_repaired() {
    let cluster = TestCluster::start().await;
    let (main, _client) = create_shop(&cluster).await;
    for _ in LOST_NODES {
        cluster.add_node("log-node").await;
    }
    // The repair cannot publish a configuration.
    let fault = ["--outage", "--method=PUT", "--prefix=catalog/tenants/"];
    cluster.inject_faults(&fault).await;
    cluster.kill_node("log-1");
    remove_node(&cluster, "log-1").await;
    cluster.kill_node("log-2");
    wait_for_refused_removal(&cluster, "log-2").await;

    cluster.start_node("log-2").await;
    cluster.clear_faults().await;
    wait_for_three_log_copies(&cluster, &main).await;
    cluster.kill_node("log-2");
    remove_node(&cluster, "log-2").await;
    check_rows(&main).await;
}

async fn commit_row(client: &Client) {
    let insert = client.batch_execute("INSERT INTO items VALUES (0)");
    let result = timeout(test_cluster::WAIT_TIMEOUT, insert).await;
    result.unwrap().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn log_nodes_that_restart_during_an_outage_accept_commits() {
    let cluster = TestCluster::start().await;
    let (_main, client) = create_shop(&cluster).await;
    cluster.inject_faults(&["--outage"]).await;
    cluster.kill_node("controller-1");
    cluster.kill_node("log-3");
    cluster.restart_node("log-1").await;
    commit_row(&client).await;
    cluster.kill_node("log-2");
    cluster.restart_node("log-1").await;
    for name in ["log-2", "log-3"] {
        cluster.start_node(name).await;
    }
    commit_row(&client).await;
    // No running node has read the cluster record. The first commit shows that log-2 has rejoined.
    cluster.kill_node("log-3");
    commit_row(&client).await;
    cluster.restart_node("log-1").await;
    commit_row(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn log_whose_members_all_resume_in_an_outage_does_not_wait_for_another_node() {
    let builder =
        configure_cluster("--log-nodes 3").with_environment("BUNTING_LOG_REPAIR_DELAY", "1h");
    let cluster = builder.start().await;
    let (main, client) = create_shop(&cluster).await;
    let added_name = cluster.add_node("log-node").await;
    let names = ["log-1", "log-2", "log-3"];
    let (mut remaining_names, mut index) = (Vec::from(names), 0);
    while let Some(&name) = remaining_names.first() {
        // Without this node, a new log has `name` and the added node as members.
        let excluded_name = names.into_iter().find(|it| *it != name).unwrap();
        cluster.pause_node(excluded_name);
        wait_for_node_state(&cluster, excluded_name, "down").await;
        wait_for_node_state(&cluster, &added_name, "up").await;
        index += 1;
        let copy = cluster.create_branch(&main, &format!("copy-{index}")).await;
        commit_row(&copy.connect_client().await).await;
        let members = cluster.show_branch(&copy).await["log_nodes"].to_string();
        remaining_names.retain(|name| !(members.contains(name) && members.contains(&added_name)));
        cluster.resume_node(excluded_name);
        wait_for_node_state(&cluster, excluded_name, "up").await;
    }
    cluster.inject_faults(&["--outage"]).await;
    cluster.kill_node(&added_name);
    names.iter().for_each(|name| cluster.pause_node(name));
    tokio::time::sleep(Duration::from_secs(3)).await;
    names.iter().for_each(|name| cluster.resume_node(name));
    commit_row(&client).await;
}

async fn create_deleted_log(cluster: &TestCluster, tenant: &str) {
    cluster.create_tenant(tenant).await.connect_client().await;
    let log = crate::clean_stops::get_main_spec(cluster, tenant)
        .await
        .branch
        .log;
    cluster
        .run_command(&["tenant", "delete", tenant, "--purge"])
        .await;
    let client = crate::internal_api::create_client(cluster);
    let request = rpc::log::ExchangeArchived {
        key: log.key,
        archived: log_client::LogPosition::from_start(&log.start),
        uploader_rank: None,
    };
    for member in log.configuration.iter_members() {
        wait_until("the member has deleted the log", async || {
            let call = client.call_with_timeout(
                &member.node.address,
                &request,
                test_cluster::WAIT_TIMEOUT,
            );
            matches!(call.await, Ok(rpc::log::PeerLog::Deleted))
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn log_nodes_rejoin_during_an_outage_without_a_member_of_deleted_logs() {
    let cluster = TestCluster::start().await;
    // Every other node gets a tombstone that lists log-3.
    create_deleted_log(&cluster, "first").await;
    let added_name = cluster.add_node("log-node").await;
    wait_for_node_state(&cluster, &added_name, "up").await;
    cluster
        .run_command(&["node", "drain", "log-1", "--wait"])
        .await;
    create_deleted_log(&cluster, "second").await;
    cluster.run_command(&["node", "undrain", "log-1"]).await;
    cluster
        .run_command(&["node", "drain", "log-3", "--wait"])
        .await;
    cluster.kill_node("log-3");

    let (_main, client) = create_shop(&cluster).await;
    cluster.inject_faults(&["--outage"]).await;
    let names = ["log-1", "log-2", &added_name];
    names.iter().for_each(|name| cluster.kill_node(name));
    for name in names {
        cluster.start_node(name).await;
    }
    commit_row(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn log_node_rejoins_a_member_of_the_earlier_release_during_an_outage() {
    let mut cluster = TestCluster::builder().start_earlier_release().await;
    let (_main, client) = create_shop(&cluster).await;
    cluster.set_binary(test_cluster::get_binary_path());
    cluster.restart_node("log-1").await;
    let identity_path = cluster.get_node("log-1").data_dir.join("store.identity");
    test_cluster::wait_until("log-1 has verified the store", async || {
        identity_path.exists()
    })
    .await;
    cluster.inject_faults(&["--outage"]).await;
    cluster.kill_node("log-3");
    cluster.restart_node("log-1").await;
    commit_row(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn removed_log_nodes_that_return_reject_the_writer_of_a_replaced_branch() {
    let cluster = configure_cluster("--compute-hosts 2").start().await;
    let (main, client) = create_shop(&cluster).await;
    let host = cluster.show_running_branch(&main).await["compute"]["host"].take();
    let host = cluster.get_process(host.as_str().unwrap());
    // A proxy that has the session's socket would end it. A restarted one gets it from a running host.
    cluster.kill_node("proxy-1");
    host.send_signal(test_cluster::Signal::STOP).unwrap();
    cluster.start_node("proxy-1").await;
    for name in LOST_NODES {
        cluster.kill_node(name);
    }
    remove_nodes_and_recover(&cluster, &main).await;

    // Only the nodes that return can stop the old writer now.
    cluster.kill_node("log-3");
    cluster.kill_node("controller-1");
    for name in LOST_NODES {
        cluster.start_node(name).await;
    }
    assert!(!client.is_closed(), "the old writer's session must be open");
    host.send_signal(test_cluster::Signal::CONT).unwrap();
    let insert = timeout(
        Duration::from_secs(10),
        client.batch_execute("INSERT INTO items VALUES (0)"),
    )
    .await;
    assert!(
        !matches!(insert, Ok(Ok(()))),
        "the deleted branch acknowledged a commit"
    );

    for name in ["log-3", "controller-1"] {
        cluster.start_node(name).await;
    }
    for name in LOST_NODES {
        wait_for_node_state(&cluster, name, "up").await;
    }
    wait_for_repair(&cluster).await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    assert_eq!(
        catalog.get_cluster().await.unwrap().destroyed_disks,
        [].into()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn replacement_at_a_new_address_releases_a_log_with_a_rebooted_member() {
    let cluster = TestCluster::start().await;
    let (main, _client) = create_shop(&cluster).await;
    cluster.suspend_compute(&main).await;
    cluster.kill_node("log-1");
    cluster.wipe_node("log-1");
    reboot_log_node(&cluster, "log-2").await;
    let address = format!("127.0.0.1:{}", cluster.get_base_port() + 80);
    let _replacement = build_log_node_command(&cluster, &address)
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    wait_for_three_log_copies(&cluster, &main).await;
    check_rows(&main).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn log_node_that_only_the_controller_cannot_reach_is_not_removed() {
    let cluster = configure_cluster("--log-nodes 4").start().await;
    // A host lists the nodes at its start.
    cluster.restart_node("compute-1").await;
    crate::partial_failures::cut_off_node(&cluster, "controller-1", &["log-1"]).await;
    wait_for_node_state(&cluster, "log-1", "down").await;
    let failure = cluster.expect_failure(&["node", "remove", "log-1"]).await;
    assert!(failure.get_message().contains("is running"), "{failure:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn log_of_a_purged_branch_needs_no_quorum_for_a_removal() {
    let cluster = configure_cluster("--retention 5s").start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.create_branch(&main, "copy").await;
    cluster
        .run_command(&["branch", "delete", "shop", "copy"])
        .await;
    let format = types::ClusterFormat::new(types::FormatVersion::NEWEST);
    let catalog = catalog::Catalog::with_format(&cluster.connect_object_store(), format);
    // The catalog keeps the branch for the purge's grace period.
    wait_until("the purge begins", async || {
        let tenant = catalog.get_tenant("shop", Duration::ZERO).await.unwrap();
        tenant.iter_branches().any(|it| !it.has_active_log())
    })
    .await;
    for name in LOST_NODES {
        let added_name = cluster.add_node("log-node").await;
        wait_for_node_state(&cluster, &added_name, "up").await;
        cluster.kill_node(name);
        wait_for_node_state(&cluster, name, "down").await;
        // These fence the tenant's branches.
        for action in ["delete", "undelete"] {
            cluster.run_command(&["tenant", action, "shop"]).await;
        }
        cluster.run_command(&["node", "remove", name]).await;
        wait_for_repair(&cluster).await;
    }
}
