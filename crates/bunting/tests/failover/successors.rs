//! Takeovers by a designated successor, which the catalog records only later.

use std::time::Duration;

use test_cluster::{query_i64, try_connect, wait_for_value, wait_until};
use tokio::time::sleep;

use crate::clean_stops::draw_ticket;
use crate::workload::{Workload, configure_cluster};

const TAKEOVERS: &str = "bunting_compute_takeovers_total";

pub async fn start_workload() -> Workload {
    let builder = configure_cluster("--compute-hosts 2")
        .with_environment("BUNTING_SUCCESSOR_CPU_MILLICORES", 0)
        .with_environment("BUNTING_ALWAYS_RELAY", true);
    Workload::start(builder).await
}

/// Returns the hosts of the writer and of its successor.
pub async fn wait_for_successor(workload: &Workload) -> [String; 2] {
    let _client = workload.main.wait_for_connection().await;
    wait_for_value(
        "the compute has a successor",
        Duration::from_secs(60),
        async || {
            let compute = workload.cluster.show_branch(&workload.main).await["compute"].take();
            Some(
                [
                    compute["host"].as_str()?,
                    compute["successor_host"].as_str()?,
                ]
                .map(str::to_owned),
            )
        },
    )
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn successor_takes_over_without_a_controller_or_the_object_store() {
    let workload = start_workload().await;
    let cluster = &workload.cluster;
    for is_paused in [true, false] {
        let load = workload.start_load().await;
        let [writer, successor] = wait_for_successor(&workload).await;
        let idle_client = workload.main.connect_client().await;
        cluster.inject_faults(&["--outage"]).await;
        cluster.pause_node("controller-1");
        if is_paused {
            cluster.pause_node(&writer);
        } else {
            cluster.kill_node(&writer);
        }
        workload.main.connect_client().await;
        wait_until("the relayed session is closed", async || {
            idle_client.is_closed()
        })
        .await;
        assert!(load.stop_writers().await.is_err());
        workload.check_branch().await;

        // Neither the previous writer's return nor the catalog's update ends a session.
        let load = workload.start_load().await;
        if is_paused {
            cluster.resume_node(&writer);
        }
        cluster.clear_faults().await;
        cluster.resume_node("controller-1");
        if !is_paused {
            cluster.start_node(&writer).await;
        }
        assert_eq!(wait_for_successor(&workload).await, [successor, writer]);
        load.stop_writers().await.unwrap();
    }
    workload.check_new_commits().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn successor_ignores_its_own_pause_log_outages_and_clean_stops() {
    let workload = start_workload().await;
    let (cluster, main) = (&workload.cluster, &workload.main);
    let client = main.connect_client().await;
    let sql = "CREATE TABLE sessions AS SELECT generate_series(1, 100)";
    client.batch_execute(sql).await.unwrap();
    let [writer, successor] = wait_for_successor(&workload).await;
    for names in [
        &["log-1", "log-2", "log-3"][..],
        &[&successor],
        &["controller-1", &successor, &writer],
    ] {
        names.iter().for_each(|name| cluster.pause_node(name));
        sleep(Duration::from_millis(1500)).await;
        names
            .iter()
            .rev()
            .for_each(|name| cluster.resume_node(name));
        assert_eq!(
            query_i64(&client, "SELECT count(*) FROM sessions").await,
            100
        );
    }
    assert_eq!(draw_ticket(main).await, 1);
    cluster.suspend_compute(main).await;
    sleep(Duration::from_millis(1500)).await;
    assert!(cluster.show_branch(main).await["compute"].is_null());
    let client = main.connect_client().await;
    assert_eq!(
        query_i64(&client, "SELECT count(*) FROM sessions").await,
        100
    );
    assert_eq!(cluster.read_metric(&successor, TAKEOVERS).await, 0.0);
    assert_eq!(draw_ticket(main).await, 2);

    // A designation that no process can attest is revoked by the writer's next start.
    wait_for_successor(&workload).await;
    cluster.kill_node(&successor);
    let compute = cluster
        .run_command(&["compute", "restart", "ledger", "main"])
        .await;
    let client = main.connect_client().await;
    assert_eq!(
        query_i64(&client, "SELECT count(*) FROM sessions").await,
        100,
        "{compute}"
    );
    assert_eq!(draw_ticket(main).await, 3);
}

/// The successor cannot record its takeover, so each operation must discover it in the log.
#[tokio::test(flavor = "multi_thread")]
async fn rotation_and_suspension_cover_an_unrecorded_successor() {
    let mut workload = start_workload().await;
    for command in [
        &["tenant", "rotate-password", "ledger"][..],
        &["compute", "suspend", "ledger", "main"],
    ] {
        let (cluster, main) = (&workload.cluster, &workload.main);
        let [writer, successor] = wait_for_successor(&workload).await;
        cluster.kill_node("controller-1");
        cluster.kill_node(&writer);
        let client = main.connect_client().await;
        cluster.pause_node(&successor);
        cluster.start_node(&writer).await;
        cluster.start_node("controller-1").await;
        cluster.run_command(command).await;
        cluster.kill_node("controller-1");
        cluster.resume_node(&successor);
        assert!(
            client.batch_execute("SELECT 1").await.is_err(),
            "{command:?}"
        );
        cluster.start_node("controller-1").await;
        let url = cluster.show_branch(main).await["url"]
            .as_str()
            .unwrap()
            .to_owned();
        assert_eq!(try_connect(&main.url).await.is_ok(), url == main.url);
        workload.main.url = url;
        workload.check_branch().await;
    }
}

/// Returns whether the writer commits after its successor's host has crashed, one log node has
/// stopped and another has rebooted.
async fn commit_after_successor_crash(restarts_host: bool) -> bool {
    let workload = start_workload().await;
    let cluster = &workload.cluster;
    let client = workload.main.connect_client().await;
    let [writer, successor] = wait_for_successor(&workload).await;
    cluster.kill_node(&successor);
    if restarts_host {
        cluster.start_node(&successor).await;
        let is_excluded = async || cluster.read_log(&writer).contains("has ended unelected");
        let wait = wait_until("the writer has noticed the restart", is_excluded);
        // The commit decides the test, also if the writer never logs this.
        let _ = tokio::time::timeout(test_cluster::WAIT_TIMEOUT / 2, wait).await;
    }
    cluster.kill_node("log-3");
    crate::log_repair::reboot_log_node(cluster, "log-1").await;
    let commit = client.batch_execute("CREATE TABLE orders ()");
    let result = tokio::time::timeout(test_cluster::WAIT_TIMEOUT, commit).await;
    result.map(Result::unwrap).is_ok()
}

#[tokio::test(flavor = "multi_thread")]
async fn writer_confirms_a_rebooted_log_node_after_a_restart_of_its_successor() {
    assert!(commit_after_successor_crash(true).await);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "documented limit: a silent successor blocks a confirmation")]
async fn writer_confirms_a_rebooted_log_node_while_its_successor_is_down() {
    assert!(
        commit_after_successor_crash(false).await,
        "documented limit: a silent successor blocks a confirmation"
    );
}
