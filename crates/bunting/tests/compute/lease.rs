//! The read lease covers every byte of output, also that of a request which arrived under a lease.

use std::{process::Stdio, time::Duration};

use test_cluster::{Branch, Client, Signal, TestCluster, get_postgres_program};
use tokio::{
    process::{Child, Command},
    time::sleep,
};

const MARKER: &str = "output_marker";
const WAIT: &str = "pg_advisory_lock_shared(1)";
/// Longer than a lease.
const OBSERVATION_TIME: Duration = Duration::from_secs(2);

/// Starts psql sessions that print `MARKER` once the returned client has disconnected.
async fn start_blocked_sessions(branch: &Branch) -> (Client, Vec<(String, Child)>) {
    let holder = branch.connect_client().await;
    holder
        .batch_execute("SELECT pg_advisory_lock(1)")
        .await
        .unwrap();
    let requests = [
        format!("SELECT '{MARKER}' FROM {WAIT}"),
        format!("COPY (SELECT '{MARKER}' FROM {WAIT}, generate_series(1, 2000)) TO STDOUT"),
        format!("DO $$ BEGIN PERFORM {WAIT}; RAISE '{MARKER}'; END $$"),
        format!("DO $$ BEGIN PERFORM {WAIT}; RAISE NOTICE '{MARKER}'; END $$"),
        // Prints only the notification.
        format!("SELECT FROM {WAIT}"),
    ];
    let mut sessions = Vec::new();
    for (mode, version) in [
        ("disable", ""),
        ("require", "TLSv1.3"),
        ("require", "TLSv1.2"),
    ] {
        for request in &requests {
            let session = Command::new(get_postgres_program("psql"))
                .args([
                    "--no-psqlrc",
                    "-qAt",
                    &branch.url,
                    "-c",
                    "LISTEN events",
                    "-c",
                    request,
                ])
                .envs([("PGSSLMODE", mode), ("PGSSLMAXPROTOCOLVERSION", version)])
                .stdout(Stdio::piped())
                .stderr(Stdio::piped())
                .kill_on_drop(true)
                .spawn();
            sessions.push((format!("{mode} {version} {request}"), session.unwrap()));
        }
    }
    crate::wait_for_lock_waiters(&holder, sessions.len()).await;
    holder
        .batch_execute(&format!("NOTIFY events, '{MARKER}'"))
        .await
        .unwrap();
    (holder, sessions)
}

async fn check_outputs(sessions: Vec<(String, Child)>, is_marker_expected: bool) {
    for (description, session) in sessions {
        let output = session.wait_with_output().await.unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(
            text.contains(MARKER),
            is_marker_expected,
            "{description}: {text:.200}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn blocked_request_is_answered_only_while_the_writer_can_renew_its_lease() {
    let builder = TestCluster::builder().with_arguments(["--compute-hosts", "2"]);
    let cluster = builder.start().await;
    let main = cluster.create_tenant("shop").await;
    let [certificate, key] = test_cluster::create_certificate(cluster.get_scratch_directory());
    let environment = [
        ("BUNTING_TLS_CERTIFICATE", certificate.as_str()),
        ("BUNTING_TLS_KEY", &key),
    ];
    cluster.stop_node("proxy-1").await;
    cluster
        .start_node_with_environment("proxy-1", &environment)
        .await;

    let (holder, sessions) = start_blocked_sessions(&main).await;
    sleep(OBSERVATION_TIME).await;
    drop(holder);
    check_outputs(sessions, true).await;

    let (holder, sessions) = start_blocked_sessions(&main).await;
    let details = cluster.show_running_branch(&main).await;
    // PostgreSQL keeps running.
    let host = cluster.get_process(details["compute"]["host"].as_str().unwrap());
    host.send_signal(Signal::STOP).unwrap();
    let successor = main.wait_for_connection().await;
    successor
        .batch_execute("SELECT pg_advisory_lock(1)")
        .await
        .unwrap();
    drop(holder);
    sleep(OBSERVATION_TIME).await;
    host.send_signal(Signal::CONT).unwrap();
    check_outputs(sessions, false).await;
}
