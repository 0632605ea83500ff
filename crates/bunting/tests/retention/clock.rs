//! A wrong clock erases no history.

use std::collections::BTreeSet;
use std::time::Duration;

use jiff::SignedDuration;
use test_cluster::{TestClock, TestCluster, get_current_time};

use crate::support::*;

const EIGHT_DAYS: SignedDuration = SignedDuration::from_hours(8 * 24);
/// A controller looks for due cleanup every 2 s.
const JUMP_DURATION: Duration = Duration::from_secs(8);

async fn list_history_keys(cluster: &TestCluster) -> BTreeSet<String> {
    let objects = list_objects(cluster, "log").await;
    objects.into_iter().map(|object| object.key).collect()
}

/// Steps the clocks of `names` ahead and back. The object store is always among them, because it
/// would otherwise reject their requests.
async fn check_jump(names: &[&str], restarts_controller: bool) {
    let clock = TestClock::create();
    let cluster = configure_cleanup(Duration::from_secs(7 * 24 * 3600))
        .start()
        .await;
    for name in names {
        cluster.kill_node(name);
        cluster
            .start_node_with_environment(name, &clock.get_environment())
            .await;
    }
    cluster.start_all_nodes().await;
    let database = Database::create(&cluster, 200, 2).await;
    let mut times = Vec::new();
    for _ in 0..3 {
        database.write_log(0.5 * MEGABYTE).await;
        times.push(get_current_time());
        cluster.show_branch(&database.branch).await;
    }
    // A deletion schedules a cleanup for the end of the window, which the jump passes.
    let deleted = cluster.create_branch(&database.branch, "deleted").await;
    cluster
        .run_command(&["branch", "delete", "ledger", "deleted"])
        .await;
    cluster.suspend_compute(&database.branch).await;
    let keys = list_history_keys(&cluster).await;

    clock.set_offset(EIGHT_DAYS);
    if restarts_controller {
        cluster.kill_node("controller-1");
        cluster
            .start_node_with_environment("controller-1", &clock.get_environment())
            .await;
    }
    tokio::time::sleep(JUMP_DURATION).await;
    clock.set_offset(SignedDuration::ZERO);

    assert!(list_history_keys(&cluster).await.is_superset(&keys));
    wipe_caches(&cluster).await;
    cluster
        .run_command(&["branch", "undelete", "ledger", "deleted"])
        .await;
    database.check_copy(&deleted, times[2]).await;
    database.check_restores(&cluster, times).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn controller_that_starts_eight_days_ahead_deletes_nothing() {
    check_jump(&["object-store", "controller-1", "page-1", "log-1"], true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn jump_of_every_clock_by_eight_days_deletes_nothing() {
    let names = ["object-store", "controller-1", "page-1", "compute-1"];
    check_jump(&[&names[..], &LOG_NODES].concat(), false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_that_start_ahead_of_the_object_store_delete_nothing() {
    let clock = TestClock::create();
    let cluster = configure_cleanup(Duration::from_secs(600)).start().await;
    let main = cluster.create_tenant("shop").await;
    let time = crate::settings::write_history(&main).await;
    cluster.suspend_compute(&main).await;
    cluster.create_tenant("deleted").await;
    cluster.run_command(&["tenant", "delete", "deleted"]).await;
    // The store accepts signatures that are less than 15 minutes ahead.
    clock.set_offset(SignedDuration::from_mins(14));
    let names = [&LOG_NODES[..], &["controller-1"]].concat();
    names.iter().for_each(|name| cluster.kill_node(name));
    for name in &names {
        let environment = clock.get_environment();
        cluster
            .start_node_with_environment(name, &environment)
            .await;
    }
    tokio::time::sleep(JUMP_DURATION).await;
    names.iter().for_each(|name| cluster.kill_node(name));
    cluster.start_all_nodes().await;
    cluster
        .run_command(&["tenant", "undelete", "deleted"])
        .await;
    let copy = cluster.restore_branch(&main, time).await;
    let client = copy.wait_for_connection().await;
    assert_eq!(test_cluster::query_i64(&client, "TABLE items").await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn clocks_that_are_behind_do_not_shorten_a_recovery_period() {
    let clock = TestClock::create();
    let cluster = configure_cleanup(Duration::from_secs(600)).start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.create_branch(&main, "deleted").await;
    cluster.create_tenant("deleted").await;
    clock.set_offset(SignedDuration::from_mins(-14));
    let names = [&LOG_NODES[..], &["controller-1"]].concat();
    for name in &names {
        cluster.stop_node(name).await;
        cluster
            .start_node_with_environment(name, &clock.get_environment())
            .await;
    }
    for verb in ["delete", "undelete"] {
        cluster.run_command(&["tenant", verb, "deleted"]).await;
        cluster
            .run_command(&["branch", verb, "shop", "deleted"])
            .await;
        if verb == "delete" {
            names.iter().for_each(|name| cluster.kill_node(name));
            cluster.start_all_nodes().await;
            tokio::time::sleep(JUMP_DURATION).await;
        }
    }
}

/// Expiries and fences share one schedule.
#[tokio::test(flavor = "multi_thread")]
async fn controller_whose_clock_is_or_was_behind_runs_its_jobs() {
    let (clock, cluster) = (TestClock::create(), TestCluster::start().await);
    let main = cluster.create_tenant("shop").await;
    for log_nodes in [&[], &LOG_NODES[..]] {
        cluster.create_branch(&main, "copy").await;
        clock.set_offset(SignedDuration::from_mins(-14));
        for name in log_nodes.iter().chain(&["controller-1"]) {
            cluster.stop_node(name).await;
            let environment = clock.get_environment();
            cluster
                .start_node_with_environment(name, &environment)
                .await;
        }
        if !log_nodes.is_empty() {
            tokio::time::sleep(JUMP_DURATION).await;
            clock.set_offset(SignedDuration::ZERO);
        }
        cluster
            .run_command(&["branch", "expire", "shop", "copy", "--at=5s"])
            .await;
        test_cluster::wait_until("the branch has expired", async || {
            let list = cluster.run_command(&["branch", "list", "shop"]).await;
            list["branches"].as_array().unwrap().len() == 1
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn log_clocks_that_are_ahead_expire_no_branch_early() {
    let (clock, cluster) = (TestClock::create(), TestCluster::start().await);
    let main = cluster.create_tenant("shop").await;
    let mut expiries = Vec::new();
    for index in 0..8 {
        let name = format!("copy{index}");
        cluster.create_branch(&main, &name).await;
        let time = get_current_time() + Duration::from_millis(20_000 + 700 * index);
        let arguments = ["branch", "expire", "shop", &name, &format!("--at={time}")];
        cluster.run_command(&arguments).await;
        expiries.push(time);
    }
    clock.set_offset(SignedDuration::from_mins(10));
    for name in LOG_NODES {
        cluster.kill_node(name);
        cluster
            .start_node_with_environment(name, &clock.get_environment())
            .await;
    }
    test_cluster::wait_until("every copy has expired", async || {
        let list = cluster.run_command(&["branch", "list", "shop"]).await;
        let (copy_count, now) = (
            list["branches"].as_array().unwrap().len() - 1,
            get_current_time(),
        );
        assert!(copy_count >= expiries.iter().filter(|time| **time > now).count());
        copy_count == 0
    })
    .await;
}
