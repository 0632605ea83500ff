//! Membership change after a log node is lost, wiped, corrupted or rolled back.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use test_cluster::{TestCluster, get_current_time, query_i64, try_connect, wait_until};
use tokio::time::timeout;

use crate::workload::{Workload, configure_cluster, wait_for_three_log_copies};

const CHANGE_COUNTER: &str = "bunting_controller_membership_changes_total";

async fn wait_for_changes(cluster: &TestCluster, count: u32) {
    wait_until(
        &format!("{count} membership changes are complete"),
        async || cluster.read_metric("controller-1", CHANGE_COUNTER).await >= count.into(),
    )
    .await;
}

fn get_journal_directory(cluster: &TestCluster, name: &str) -> PathBuf {
    cluster.get_node(name).data_dir.join("journal")
}

fn replace_directory(source: &Path, target: &Path) {
    if target.exists() {
        std::fs::remove_dir_all(target).unwrap();
    }
    std::fs::create_dir(target).unwrap();
    for file in source.read_dir().unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), target.join(file.file_name())).unwrap();
    }
}

/// Without its `run` file, a journal matches no restart record in shared memory.
pub async fn reboot_log_node(cluster: &TestCluster, name: &str) {
    std::fs::remove_file(get_journal_directory(cluster, name).join("run")).unwrap();
    cluster.restart_node(name).await;
}

/// Runs log-1 at `address` instead of its own.
pub fn build_log_node_command(cluster: &TestCluster, address: &str) -> tokio::process::Command {
    let nodes = cluster.open_local_cluster();
    let store = nodes.get_object_store_options();
    let mut command = cluster.build_command();
    command
        .args([
            "log-node",
            "--name",
            "log-1",
            "--listen",
            address,
            "--data-dir",
        ])
        .arg(cluster.get_node("log-1").data_dir)
        .env("BUNTING_CLUSTER_SECRET", nodes.get_cluster_secret())
        .env(
            "BUNTING_S3_ENDPOINT",
            format!("http://{}", cluster.get_node("object-store").address),
        )
        .env("BUNTING_S3_ACCESS_KEY_ID", store.access_key_id)
        .env("BUNTING_S3_SECRET_ACCESS_KEY", store.secret_access_key);
    command
}

/// Takes a consistent copy of a running node's journal.
fn copy_journal(cluster: &TestCluster, name: &str) -> PathBuf {
    let copy = cluster.get_scratch_directory().join("journal-copy");
    cluster.pause_node(name);
    replace_directory(&get_journal_directory(cluster, name), &copy);
    cluster.resume_node(name);
    copy
}

fn flip_journal_bit(cluster: &TestCluster, name: &str) {
    let path = get_journal_directory(cluster, name).join("0000000000000000");
    let file = std::fs::File::options().read(true).write(true).open(path);
    let (file, mut byte) = (file.unwrap(), [0]);
    file.read_exact_at(&mut byte, 100_000).unwrap();
    file.write_all_at(&[byte[0] ^ 1], 100_000).unwrap();
}

/// The log is never archived, so the rows at the end can only come from the copies that the
/// repairs made.
#[tokio::test(flavor = "multi_thread")]
async fn wiped_corrupt_and_rolled_back_nodes_are_repaired_in_turn_with_no_failed_commit() {
    let workload = Workload::start(configure_cluster("")).await;
    let cluster = &workload.cluster;
    workload.block_archiving().await;
    let load = workload.start_load().await;
    let time_before_repairs = get_current_time();

    cluster.kill_node("log-1");
    cluster.wipe_node("log-1");
    cluster.start_node("log-1").await;
    wait_for_changes(cluster, 1).await;

    cluster.kill_node("log-2");
    flip_journal_bit(cluster, "log-2");
    cluster.start_node("log-2").await;
    wait_for_changes(cluster, 2).await;

    let old_journal = copy_journal(cluster, "log-3");
    workload.wait_for_commits().await;
    workload.wait_for_commits().await;
    cluster.kill_node("log-3");
    replace_directory(&old_journal, &get_journal_directory(cluster, "log-3"));
    cluster.start_node("log-3").await;
    wait_for_three_log_copies(cluster, &workload.main).await;
    cluster.kill_node("log-1");

    workload.wait_for_commits().await;
    load.stop_writers().await.unwrap();
    workload.discard_caches().await;
    workload.check_branch().await;
    cluster.clear_faults().await;
    workload.check_restore(time_before_repairs).await;
}

async fn replace_every_log_node(workload: &Workload) {
    let original_nodes = workload.list_log_nodes().await;
    for (name, count) in original_nodes.iter().zip(1..) {
        workload.cluster.kill_node(name);
        wait_for_changes(&workload.cluster, count).await;
    }
    let nodes = workload.list_log_nodes().await;
    assert!(!nodes.iter().any(|name| original_nodes.contains(name)));
}

async fn start_with_spare_log_nodes() -> Workload {
    let builder = configure_cluster("--log-nodes 6");
    let workload =
        Workload::start(builder.with_environment("BUNTING_LOG_REPAIR_DELAY", "1s")).await;
    workload.block_archiving().await;
    workload
}

#[tokio::test(flavor = "multi_thread")]
async fn all_three_log_nodes_are_replaced_under_load_with_no_failed_commit() {
    let workload = start_with_spare_log_nodes().await;
    let load = workload.start_load().await;
    replace_every_log_node(&workload).await;
    workload.wait_for_commits().await;
    load.stop_writers().await.unwrap();
    // The page node has not restarted, so it must have learned of the new members.
    let arguments = ["compute", "restart", "ledger", "main", "--kill"];
    workload.cluster.run_command(&arguments).await;
    workload.check_branch().await;
    workload.cluster.clear_faults().await;
    workload.check_new_commits().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn all_three_log_nodes_of_a_suspended_branch_are_replaced() {
    let workload = start_with_spare_log_nodes().await;
    workload.start_load().await.stop_writers().await.unwrap();
    workload.cluster.suspend_compute(&workload.main).await;
    replace_every_log_node(&workload).await;
    let details = workload.cluster.show_branch(&workload.main).await;
    assert!(details["compute"].is_null(), "repair started the compute");
    workload.discard_caches().await;
    workload.check_branch().await;
    workload.cluster.clear_faults().await;
    workload.check_new_commits().await;
}

/// The last commits are on log-1 and log-2 only. If the old copy of log-1 voted while log-2 is
/// paused, it would form a quorum with log-3, and neither has those commits.
#[tokio::test(flavor = "multi_thread")]
async fn rolled_back_node_does_not_vote_while_another_is_cut_off() {
    let workload = Workload::start(configure_cluster("")).await;
    let (cluster, main) = (&workload.cluster, &workload.main);
    workload.block_archiving().await;
    cluster.kill_node("log-3");
    let old_journal = copy_journal(cluster, "log-1");
    workload.start_load().await.stop_writers().await.unwrap();
    cluster.pause_node("log-2");
    cluster.kill_node("log-1");
    workload.discard_caches().await;
    replace_directory(&old_journal, &get_journal_directory(cluster, "log-1"));
    cluster.start_node("log-3").await;
    cluster.start_node("log-1").await;
    let connection = timeout(Duration::from_secs(4), try_connect(&main.url)).await;
    assert!(
        !matches!(connection, Ok(Ok(_))),
        "a compute started with one intact member"
    );
    cluster.resume_node("log-2");
    workload.check_branch().await;
    wait_for_three_log_copies(cluster, main).await;
}

/// The controller must confirm the restarted node, because the branch has no writer.
#[tokio::test(flavor = "multi_thread")]
async fn suspended_branch_survives_a_rollback_and_the_later_loss_of_another_node() {
    let workload = Workload::start(configure_cluster("")).await;
    let (cluster, main) = (&workload.cluster, &workload.main);
    workload.block_archiving().await;
    let old_journal = copy_journal(cluster, "log-1");
    workload.start_load().await.stop_writers().await.unwrap();
    cluster.suspend_compute(main).await;
    cluster.kill_node("log-1");
    replace_directory(&old_journal, &get_journal_directory(cluster, "log-1"));
    cluster.start_node("log-1").await;
    wait_for_three_log_copies(cluster, main).await;
    assert!(cluster.show_branch(main).await["compute"].is_null());
    cluster.kill_node("log-2");
    workload.discard_caches().await;
    workload.check_branch().await;
    // A copy's log is younger than the restart, so it needs no confirmation.
    cluster.clear_faults().await;
    workload.check_new_commits().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn writer_continues_with_a_node_that_reboots_while_another_is_down() {
    let workload = Workload::start(configure_cluster("")).await;
    let load = workload.start_load().await;
    workload.cluster.kill_node("log-3");
    reboot_log_node(&workload.cluster, "log-1").await;
    workload.wait_for_commits().await;
    load.stop_writers().await.unwrap();
    workload.discard_caches().await;
    workload.check_branch().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn suspended_branch_wakes_after_killed_log_nodes_restart_while_another_is_down() {
    let workload = Workload::start(configure_cluster("")).await;
    let cluster = &workload.cluster;
    workload.start_load().await.stop_writers().await.unwrap();
    cluster.suspend_compute(&workload.main).await;
    cluster.kill_node("log-3");
    for name in ["log-1", "log-2"] {
        cluster.kill_node(name);
        cluster.start_node(name).await;
    }
    workload.check_branch().await;
    workload.check_new_commits().await;
}

async fn wait_for_repair_state(cluster: &TestCluster, is_pending: bool) {
    let (gauge, expected) = ("bunting_controller_repair_pending", f64::from(is_pending));
    wait_until(&format!("{gauge} is {expected}"), async || {
        cluster.read_metric("controller-1", gauge).await == expected
    })
    .await;
}

/// Only a repair pass may confirm the child's log here. `branch show` on it would do so too.
#[tokio::test(flavor = "multi_thread")]
async fn branch_created_during_a_short_restart_survives_the_loss_of_another_node() {
    let cluster = configure_cluster("").start().await;
    let (main, _) = tokio::join!(
        cluster.create_tenant("shop"),
        cluster.create_tenant("blocked")
    );
    // A first incarnation needs no confirmation.
    reboot_log_node(&cluster, "log-1").await;
    wait_for_repair_state(&cluster, true).await;
    wait_for_repair_state(&cluster, false).await;
    // No pass completes while the node is down.
    cluster
        .inject_faults(&["--outage", "--prefix=catalog/tenants/blocked"])
        .await;
    cluster.kill_node("log-1");
    // A restarted controller does not know the node's last incarnation.
    cluster.restart_node("controller-1").await;
    let child = cluster.create_branch(&main, "child").await;
    wait_for_repair_state(&cluster, true).await;
    cluster.start_node("log-1").await;
    wait_for_three_log_copies(&cluster, &main).await;
    cluster.clear_faults().await;
    wait_for_repair_state(&cluster, false).await;
    cluster.kill_node("log-2");
    child.connect_client().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_controller_places_no_log_on_a_replaced_node() {
    let cluster = configure_cluster("--log-nodes 4").start().await;
    let main = cluster.create_tenant("shop").await;
    let members = cluster.show_branch(&main).await["log_nodes"].take();
    cluster.kill_node(members[2].as_str().unwrap());
    wait_for_changes(&cluster, 1).await;
    let expected = cluster.show_branch(&main).await["log_nodes"].take();
    cluster.kill_node(members[0].as_str().unwrap());
    cluster.restart_node("controller-1").await;
    for index in 0..8 {
        let name = format!("new-{index}");
        for branch in [
            cluster.create_tenant(&name).await,
            cluster.create_branch(&main, &name).await,
        ] {
            assert_eq!(cluster.show_branch(&branch).await["log_nodes"], expected);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn removing_a_destroyed_node_releases_a_branch_that_waits_for_it() {
    let workload = Workload::start(configure_cluster("--log-nodes 4")).await;
    let (cluster, main) = (&workload.cluster, &workload.main);
    workload.block_archiving().await;
    workload.start_load().await.stop_writers().await.unwrap();
    let members = workload.list_log_nodes().await;
    workload.discard_caches().await;
    cluster.kill_node(&members[0]);
    reboot_log_node(cluster, &members[1]).await;
    let failure = cluster
        .expect_failure(&["compute", "restart", "ledger", "main"])
        .await;
    let expected = format!("waits for {}, because {} restarted", members[0], members[1]);
    assert!(failure.get_message().contains(&expected), "{failure:?}");
    let error = test_cluster::try_connect(&main.url).await.unwrap_err();
    assert!(
        error.as_db_error().unwrap().message().contains(&expected),
        "{error:?}"
    );
    let counter = "bunting_controller_missing_confirmations_total";
    wait_until("the alert's counter rises", async || {
        cluster.read_metric("controller-1", counter).await > 0.0
    })
    .await;

    cluster.run_command(&["node", "remove", &members[0]]).await;
    // The repair must first end the election that the failed start has abandoned.
    wait_for_three_log_copies(cluster, main).await;
    workload.check_branch().await;
}

/// The first controller dies in the middle of the repair, and the second one completes it.
#[tokio::test(flavor = "multi_thread")]
async fn repair_keeps_to_its_rate_and_survives_the_loss_of_its_controller() {
    const BRANCH_COUNT: u32 = 12;
    const REPAIRS_PER_SECOND: u32 = 3;
    let builder = configure_cluster("--controllers 2");
    let builder = builder.with_environment("BUNTING_LOG_REPAIR_RATE", REPAIRS_PER_SECOND);
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    let sql = "CREATE TABLE items AS SELECT generate_series(1, 100)";
    main.connect_client()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    let mut branches = vec![main.clone()];
    for index in 1..BRANCH_COUNT {
        branches.push(cluster.create_branch(&main, &format!("b{index}")).await);
    }

    cluster.kill_node("log-1");
    cluster.wipe_node("log-1");
    let start_time = Instant::now();
    cluster.start_node("log-1").await;
    let find_repairer = async || {
        for name in ["controller-1", "controller-2"] {
            if cluster.read_metric(name, CHANGE_COUNTER).await >= 2.0 {
                return Some(name);
            }
        }
        None
    };
    let timeout = test_cluster::WAIT_TIMEOUT;
    cluster.kill_node(test_cluster::wait_for_value("repair starts", timeout, find_repairer).await);
    let is_pending =
        async || cluster.run_command(&["node", "list"]).await["is_repair_pending"] == true;

    wait_until("repair is complete", async || !is_pending().await).await;
    // Each controller starts its first change at once.
    let duration_min = Duration::from_secs(1) * (BRANCH_COUNT - 2) / REPAIRS_PER_SECOND;
    assert!(start_time.elapsed() >= duration_min);

    for branch in &branches {
        wait_for_three_log_copies(&cluster, branch).await;
    }

    cluster.kill_node("log-2");
    for branch in [&branches[0], &branches[branches.len() - 1]] {
        let row_count =
            query_i64(&branch.connect_client().await, "SELECT count(*) FROM items").await;
        assert_eq!(row_count, 100);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn disk_is_refused_at_another_address_and_kept() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    main.connect_client().await;
    wait_for_three_log_copies(&cluster, &main).await;
    cluster.stop_node("log-1").await;
    let address = format!("127.0.0.1:{}", cluster.get_base_port() + 80);
    let mut command = build_log_node_command(&cluster, &address);
    let output = timeout(test_cluster::WAIT_TIMEOUT, command.output())
        .await
        .unwrap();
    let message = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(message.contains(&format!("not at {address}")), "{message}");
    cluster.start_node("log-1").await;
    wait_for_three_log_copies(&cluster, &main).await;
    assert_eq!(
        cluster.read_metric("controller-1", CHANGE_COUNTER).await,
        0.0
    );
}
