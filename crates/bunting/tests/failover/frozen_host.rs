//! A compute host that is frozen together with its clock resumes with a lease that looks valid.

use crate::{partial_failures::compile_library, workload::configure_cluster};
use std::{
    fs::{File, Permissions},
    os::unix::fs::{FileExt, PermissionsExt},
    time::{Duration, Instant},
};
use test_cluster::{Signal, query_i64};
use tokio::time::sleep;

#[tokio::test(flavor = "multi_thread")]
async fn frozen_host_answers_no_read_after_its_successor_has_committed() {
    // PostgreSQL may run as another user.
    let directory = tempfile::tempdir().unwrap();
    std::fs::set_permissions(&directory, Permissions::from_mode(0o755)).unwrap();
    let library = compile_library("frozen_clock", directory.path());
    let duration_path = directory.path().join("frozen_duration");
    let duration_file = File::create(&duration_path).unwrap();
    duration_file.set_len(8).unwrap();
    let cluster = configure_cluster("--compute-hosts 1").start().await;
    cluster.stop_node("compute-1").await;
    let environment = [
        ("LD_PRELOAD", library.as_str()),
        ("FROZEN_DURATION_FILE", duration_path.to_str().unwrap()),
        (
            "BUNTING_POSTGRES_VARIABLES",
            "LD_PRELOAD,FROZEN_DURATION_FILE",
        ),
    ];
    cluster
        .start_node_with_environment("compute-1", &environment)
        .await;
    let main = cluster.create_tenant("shop").await;
    let reader = main.wait_for_connection().await;
    // The proxy would end the session.
    cluster.restart_node("proxy-1").await;
    cluster.add_node("compute-host").await;
    reader.batch_execute("CREATE TABLE items ()").await.unwrap();
    let processes = cluster.get_process_tree("compute-1");
    let host = cluster.get_process("compute-1");
    let sql = "SELECT count(*) FROM items";
    query_i64(&reader, sql).await;
    // The next read gets a new lease.
    sleep(Duration::from_secs(1)).await;
    assert_eq!(query_i64(&reader, sql).await, 0);
    processes
        .iter()
        .for_each(|process| _ = process.send_signal(Signal::STOP));
    let frozen_at = Instant::now();

    let writer = main.wait_for_connection().await;
    writer
        .batch_execute("INSERT INTO items DEFAULT VALUES")
        .await
        .unwrap();
    let resume_host = async {
        sleep(Duration::from_millis(100)).await;
        let nanoseconds = frozen_at.elapsed().as_nanos() as i64;
        duration_file
            .write_all_at(&nanoseconds.to_ne_bytes(), 0)
            .unwrap();
        // The backend may be scheduled before the host's threads.
        let computes = processes.iter().filter(|process| **process != host);
        computes.for_each(|process| _ = process.send_signal(Signal::CONT));
        sleep(Duration::from_millis(100)).await;
        host.send_signal(Signal::CONT).unwrap();
    };
    let (result, ()) = tokio::join!(reader.simple_query(sql), resume_host);
    assert!(result.is_err(), "a stale read: {result:?}");
}
