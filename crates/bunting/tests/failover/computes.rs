//! Writer failover, page shard takeover, and compute restarts.

use std::time::Duration;

use jiff::SignedDuration;
use test_cluster::{
    NodeState, ProcessId, Signal, TestClock, get_current_time, query_i64, wait_until,
};
use tokio::time::sleep;

use crate::workload::{Workload, configure_cluster};

#[tokio::test(flavor = "multi_thread")]
async fn compute_moves_off_a_killed_host_and_off_a_stopped_one() {
    let workload = Workload::start(configure_cluster("--compute-hosts 2")).await;
    let cluster = &workload.cluster;
    let first_host = workload.get_compute_host().await;
    let load = workload.start_load().await;
    cluster.kill_node(&first_host);
    assert!(load.stop_writers().await.is_err());
    workload.check_branch().await;
    let second_host = workload.get_compute_host().await;
    assert_ne!(second_host, first_host);

    // Only a clean stop keeps the exact value of a sequence.
    cluster.start_node(&first_host).await;
    let sql = "CREATE SEQUENCE tickets; SELECT nextval('tickets')";
    workload
        .main
        .connect_client()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    let load = workload.start_load().await;
    cluster.stop_node(&second_host).await;
    assert!(load.stop_writers().await.is_err());
    workload.check_branch().await;
    assert_eq!(workload.get_compute_host().await, first_host);
    let client = workload.main.connect_client().await;
    assert_eq!(query_i64(&client, "SELECT nextval('tickets')").await, 2);
    workload.check_new_commits().await;
}

/// The old writer's last commit reaches one log node, which misses the successor's election.
#[tokio::test(flavor = "multi_thread")]
async fn returning_writer_with_a_diverged_tail_neither_commits_nor_reads() {
    check_returning_writer(TailDelivery::BeforeElection).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn returning_writer_with_an_unsent_tail_neither_commits_nor_reads() {
    check_returning_writer(TailDelivery::AfterElection).await;
}

/// When the old writer's last commit reaches log-1.
#[derive(Clone, Copy)]
enum TailDelivery {
    BeforeElection,
    AfterElection,
}

async fn check_returning_writer(delivery: TailDelivery) {
    let workload = Workload::start(configure_cluster("--compute-hosts 2")).await;
    let (cluster, main) = (&workload.cluster, &workload.main);
    let old_host = workload.get_compute_host().await;
    let [diverged, reader, writer] = [(); 3].map(|()| main.connect_client());
    let (diverged, reader, writer) = tokio::join!(diverged, reader, writer);
    let sql = "CREATE TABLE markers (name text)";
    reader.batch_execute(sql).await.unwrap();
    let sql = "BEGIN; INSERT INTO markers VALUES ('diverged')";
    diverged.batch_execute(sql).await.unwrap();
    let load = workload.start_load().await;

    match delivery {
        TailDelivery::BeforeElection => {
            cluster.kill_node("log-2");
            cluster.kill_node("log-3");
        }
        TailDelivery::AfterElection => {
            // The commit stays in the host's memory until the host resumes.
            cluster
                .get_process(&old_host)
                .send_signal(Signal::STOP)
                .unwrap();
            wait_until("the host has stopped", async || {
                cluster.get_node(&old_host).state != NodeState::Up
            })
            .await;
        }
    }
    let diverged_commit = tokio::spawn(async move { diverged.batch_execute("COMMIT").await });
    sleep(Duration::from_millis(200)).await;
    cluster.pause_node(&old_host);
    match delivery {
        TailDelivery::BeforeElection => {
            cluster.pause_node("log-1");
            cluster.start_node("log-2").await;
            cluster.start_node("log-3").await;
        }
        TailDelivery::AfterElection => cluster.kill_node("log-1"),
    }
    let successor = main.connect_client().await;
    let sql = "INSERT INTO markers VALUES ('successor')";
    successor.batch_execute(sql).await.unwrap();
    let new_host = workload.get_compute_host().await;
    assert_ne!(new_host, old_host);
    let informed_nodes = [&new_host, "log-2", "log-3", "controller-1"];

    // PostgreSQL resumes before its host, which would otherwise kill it at once.
    let resume = async {
        for process in &cluster.get_process_tree(&old_host)[1..] {
            process.send_signal(Signal::CONT).unwrap();
        }
        sleep(Duration::from_millis(500)).await;
        match delivery {
            TailDelivery::BeforeElection => {
                cluster.resume_node("log-1");
                cluster.resume_node(&old_host);
            }
            TailDelivery::AfterElection => {
                informed_nodes
                    .iter()
                    .for_each(|name| cluster.pause_node(name));
                cluster.start_node("log-1").await;
                cluster.resume_node(&old_host);
                sleep(Duration::from_millis(300)).await;
                informed_nodes
                    .iter()
                    .for_each(|name| cluster.resume_node(name));
            }
        }
    };
    let (read, write, ()) = tokio::join!(
        reader.simple_query("SELECT * FROM markers"),
        writer.batch_execute("INSERT INTO markers VALUES ('late')"),
        resume
    );
    assert!(read.is_err(), "the old writer answered a read");
    assert!(write.is_err(), "the old writer committed");
    assert!(diverged_commit.await.unwrap().is_err());
    assert!(load.stop_writers().await.is_err());

    // log-1 is now part of every quorum, so it must have replaced its tail.
    cluster.kill_node("log-2");
    cluster
        .run_command(&["compute", "restart", "ledger", "main", "--kill"])
        .await;
    let rows = test_cluster::query_rows(&main.connect_client().await, "TABLE markers").await;
    assert_eq!(rows, [["successor"]]);
    workload.check_branch().await;
    workload.check_new_commits().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn compute_moves_off_a_host_whose_clock_jumps() {
    let clocks = [TestClock::create(), TestClock::create()];
    let hosts = ["compute-1", "compute-2"];
    let workload = Workload::start(configure_cluster("--compute-hosts 2")).await;
    let cluster = &workload.cluster;
    for (host, clock) in hosts.iter().zip(&clocks) {
        cluster.kill_node(host);
        cluster
            .start_node_with_environment(host, &clock.get_environment())
            .await;
    }
    for offset_seconds in [600, -600] {
        workload.check_branch().await;
        let host = workload.get_compute_host().await;
        let clock = &clocks[usize::from(host == hosts[1])];
        let load = workload.start_load().await;
        let time_before_jump = get_current_time();
        clock.set_offset(SignedDuration::from_secs(offset_seconds));
        // Only a stopped compute ends a session.
        wait_until("the compute stops", async || {
            let details = cluster.show_branch(&workload.main).await;
            details["compute"]["host"] != *host
        })
        .await;
        let _ = load.stop_writers().await;
        workload.check_branch().await;
        assert_ne!(workload.get_compute_host().await, host);
        clock.set_offset(SignedDuration::ZERO);
        workload.check_restore(time_before_jump).await;
        workload.check_new_commits().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn shard_moves_off_a_killed_page_node_and_off_a_paused_one() {
    let workload = Workload::start(configure_cluster("--page-nodes 2")).await;
    let (cluster, main) = (&workload.cluster, &workload.main);
    let client = main.connect_client().await;
    for table in ["first", "second"] {
        let sql = format!("CREATE TABLE {table} AS SELECT generate_series(1, 50000) id");
        client.batch_execute(&sql).await.unwrap();
    }
    // The new compute has neither table in its cache.
    cluster
        .run_command(&["compute", "restart", "ledger", "main", "--kill"])
        .await;
    let client = main.connect_client().await;
    let expected_sum = 50_000 * 50_001 / 2;
    let load = workload.start_load().await;

    let first_node = workload.get_page_node().await;
    cluster.kill_node(&first_node);
    let sum = query_i64(&client, "SELECT sum(id) FROM first").await;
    assert_eq!(sum, expected_sum);
    let second_node = workload.get_page_node().await;
    assert_ne!(second_node, first_node);

    cluster.start_node(&first_node).await;
    cluster.pause_node(&second_node);
    let sum = query_i64(&client, "SELECT sum(id) FROM second").await;
    assert_eq!(sum, expected_sum);
    assert_eq!(workload.get_page_node().await, first_node);

    // The old owner resumes, and flushes when it stops.
    cluster.resume_node(&second_node);
    workload.wait_for_commits().await;
    cluster.stop_node(&second_node).await;
    load.stop_writers().await.unwrap();
    cluster.stop_node(&first_node).await;
    cluster.wipe_node(&first_node);
    cluster.start_node(&first_node).await;
    workload.check_new_commits().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn compute_restarts_during_an_object_store_outage() {
    let workload = Workload::start(configure_cluster("")).await;
    let cluster = &workload.cluster;
    let details = cluster.show_running_branch(&workload.main).await;
    let pid = details["compute"]["pid"].as_i64().unwrap();
    cluster.inject_faults(&["--outage"]).await;

    let load = workload.start_load().await;
    let postmaster = ProcessId::find(pid.try_into().unwrap()).unwrap();
    postmaster.send_signal(Signal::KILL).unwrap();
    let _ = load.stop_writers().await;
    workload.check_branch().await;

    let load = workload.start_load().await;
    cluster
        .run_command(&["compute", "restart", "ledger", "main", "--kill"])
        .await;
    assert!(load.stop_writers().await.is_err());
    workload.check_branch().await;

    let load = workload.start_load().await;
    let time_in_outage = get_current_time();
    cluster.restart_node("compute-1").await;
    assert!(load.stop_writers().await.is_err());
    workload.check_branch().await;

    cluster.clear_faults().await;
    workload.check_restore(time_in_outage).await;
}
