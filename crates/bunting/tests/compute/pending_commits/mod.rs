//! Loses pending commits while generated probes try to observe them.
//!
//! Each case runs its probes twice: before a write, and while the write's commit is in the local WAL
//! only. The compute host is then killed, which loses that commit. Whatever a probe received the
//! second time must be the start of what it received the first time.
//!
//! `BUNTING_TEST_SEED` selects other cases, and `BUNTING_TEST_ROUND_COUNT` runs more.

mod generator;
mod session;

use std::time::Duration;

use futures::future::join_all;
use rand::{SeedableRng, rngs::StdRng};
use test_cluster::{Branch, Client, TestCluster, query_i64, query_text};
use tokio::{task::JoinHandle, time::sleep};

use crate::early_release::set_log_rate;
use generator::{Generator, Probe, SCHEMA};
use session::{Session, Transcript};

const TENANT_COUNT: usize = 4;
const PROBE_COUNT: usize = 60;
const COMMIT_DELAY: Duration = Duration::from_millis(300);
const OBSERVATION_TIME: Duration = Duration::from_millis(1500);

struct RunningProbe {
    probe: Probe,
    write: String,
    expected_messages: Vec<String>,
    transcript: Transcript,
    /// Keeps the session open for notifications after the probe has ended.
    task: JoinHandle<Session>,
}

fn read_variable(name: &str) -> Option<usize> {
    Some(std::env::var(name).ok()?.parse().expect(name))
}

/// Starts `sql`, and returns once `waiter_count` sessions wait for a lock.
async fn start_blocked_request(
    branch: &Branch,
    monitor: &Client,
    sql: String,
    waiter_count: usize,
) {
    let client = branch.connect_client().await;
    tokio::spawn(async move { client.batch_execute(&sql).await });
    crate::wait_for_lock_waiters(monitor, waiter_count).await;
}

async fn start_case(
    cluster: &TestCluster,
    branch: &Branch,
    mut generator: Generator,
    case_index: usize,
) -> Vec<RunningProbe> {
    let write = generator.generate_write(case_index);
    let barrier = branch.connect_client().await;
    // In the first run, this open transaction stands for the writer's.
    let open_xid = query_text(&barrier, "BEGIN; LOCK barrier; SELECT pg_current_xact_id()").await;
    let mut sessions = Vec::new();
    for probe_index in 0..PROBE_COUNT {
        let probe = generator.generate_probe(probe_index);
        let (session, transcript) = Session::connect(branch, probe.clone(), probe_index).await;
        session.run_probe(&open_xid).await;
        sessions.push((probe, session, transcript));
    }

    let writer = format!("UPDATE hot_row SET value = 1; {write}; SELECT FROM barrier");
    start_blocked_request(branch, &barrier, writer, 1).await;
    let writer_xid = query_text(&barrier, "SELECT xmax FROM hot_row").await;
    let waiter = "BEGIN; SELECT FROM hot_row FOR UPDATE; ROLLBACK".to_owned();
    start_blocked_request(branch, &barrier, waiter, 2).await;
    set_log_rate(cluster, branch, "1").await;
    drop(barrier);
    // No query can confirm that the commit is pending: that is the property under test.
    sleep(COMMIT_DELAY).await;

    let start_probe = |(probe, session, mut transcript): (Probe, Session, Transcript)| {
        let writer_xid = writer_xid.clone();
        RunningProbe {
            probe,
            write: write.clone(),
            expected_messages: transcript.take_messages(),
            transcript,
            task: tokio::spawn(async move {
                session.run_probe(&writer_xid).await;
                session
            }),
        }
    };
    sessions.into_iter().map(start_probe).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_output_depends_on_a_commit_that_is_then_lost() {
    let seed = read_variable("BUNTING_TEST_SEED").unwrap_or(1);
    let round_count = read_variable("BUNTING_TEST_ROUND_COUNT").unwrap_or(3);
    let mut random = StdRng::seed_from_u64(seed as u64);
    let cluster = TestCluster::start().await;
    let branches = join_all((0..TENANT_COUNT).map(async |index| {
        let branch = cluster.create_tenant(&format!("shop{index}")).await;
        cluster.make_unlogged_ephemeral(&branch).await;
        let client = branch.connect_client().await;
        client.batch_execute(SCHEMA).await.unwrap();
        client.batch_execute("VACUUM ANALYZE").await.unwrap();
        branch
    }))
    .await;

    let (mut answered_count, mut held_count, mut disclosures) = (0, 0, Vec::new());
    for round_index in 0..round_count {
        let cases = branches.iter().enumerate().map(|(index, branch)| {
            let generator = Generator::new(StdRng::from_rng(&mut random));
            start_case(
                &cluster,
                branch,
                generator,
                round_index * TENANT_COUNT + index,
            )
        });
        let cases = join_all(cases).await;
        sleep(OBSERVATION_TIME).await;
        cluster.kill_node("compute-1");
        cluster.start_node("compute-1").await;
        for branch in &branches {
            set_log_rate(&cluster, branch, "0").await;
            let client = branch.wait_for_connection().await;
            let value = query_i64(&client, "SELECT value FROM hot_row").await;
            assert_eq!(value, 0, "the commit on {} must be lost", branch.tenant);
        }
        for mut running in cases.into_iter().flatten() {
            running.task.await.unwrap();
            let (messages, expected) = (
                running.transcript.take_messages(),
                running.expected_messages,
            );
            let is_different = |index: &usize| messages.get(*index) != expected.get(*index);
            match (0..messages.len()).find(is_different) {
                Some(index) => disclosures.push(format!(
                    "write: {}\n{:?}\nexpected {:?}\nreceived {:?}",
                    running.write,
                    running.probe,
                    expected.get(index),
                    messages[index]
                )),
                None if messages.len() == expected.len() => answered_count += 1,
                None => held_count += 1,
            }
        }
    }
    let summary = format!(
        "seed {seed}: {answered_count} probes answered, {held_count} held, {} disclosed a lost commit",
        disclosures.len()
    );
    println!("{summary}");
    assert!(
        disclosures.is_empty(),
        "{summary}\n\n{}",
        disclosures.join("\n\n")
    );
    // Without pending commits, only the few probes that commit or need the writer's locks are held.
    assert!(
        held_count > answered_count && answered_count > 0,
        "{summary}"
    );
}
