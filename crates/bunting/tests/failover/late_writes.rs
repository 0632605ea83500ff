//! The object store applies a catalog write after the maintenance job that was stored for it.

use catalog::BranchRecord;
use std::time::Duration;
use test_cluster::{TestCluster, query_i64, try_connect, wait_until};
use tokio::time::timeout;

const INSERTION: &str = "INSERT INTO orders DEFAULT VALUES";

#[tokio::test(flavor = "multi_thread")]
async fn late_promotion_or_deletion_leaves_no_writer_on_the_previous_branch() {
    check_late_writes(Duration::ZERO).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn late_write_is_fenced_although_the_write_of_its_job_has_failed() {
    check_late_writes(Duration::from_secs(25)).await;
}

/// The fault continues for `extension` after the commands have failed.
async fn check_late_writes(extension: Duration) {
    let cluster = TestCluster::start().await;
    let mut cases = Vec::new();
    for command in ["promote", "delete"] {
        let main = cluster.create_tenant(command).await;
        let copy = cluster.create_branch(&main, "copy").await;
        let branch = if command == "promote" { main } else { copy };
        let (session, id) = (
            branch.connect_client().await,
            cluster.show_branch(&branch).await["branch_id"].clone(),
        );
        assert!(id.is_string(), "{id}");
        session
            .batch_execute("CREATE TABLE orders ()")
            .await
            .unwrap();
        cases.push((command, branch, id, session));
    }
    let faults =
        "--method=PUT --prefix=catalog/tenants/ --delayed-write-rate=1 --write-delay-ms=50000";
    cluster
        .inject_faults(&Vec::from_iter(faults.split(' ')))
        .await;
    futures::future::join_all(cases.iter().map(async |(command, ..)| {
        let failure = cluster
            .expect_failure(&["branch", command, command, "copy"])
            .await;
        assert_eq!(failure.get_code(), "unavailable");
    }))
    .await;
    tokio::time::sleep(extension).await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let jobs = catalog
        .list_due_jobs(types::Timestamp::now() + Duration::from_secs(20))
        .await
        .unwrap();
    for (tenant, ..) in &cases {
        assert!(
            extension.is_zero() || jobs.iter().any(|job| job.tenant_name == *tenant),
            "{jobs:?}"
        );
    }
    cluster.clear_faults().await;
    tokio::time::sleep(Duration::from_secs(51) - extension).await;

    for (tenant, branch, id, session) in cases {
        let current = cluster
            .try_run(&["branch", "show", tenant, &branch.name])
            .await;
        let has_kept_name = current.is_ok_and(|current| current["branch_id"] == id);
        if tenant == "promote" && has_kept_name {
            // Its first write ends the sessions. Only the original branch has this table.
            wait_until("the URL commits to the original branch", async || {
                let client = branch.wait_for_connection().await;
                client.batch_execute(INSERTION).await.is_ok()
            })
            .await;
            continue;
        }
        wait_until(
            "the session commits only if its branch has kept its name",
            async || {
                let insertion = session.batch_execute(INSERTION);
                insertion.await.is_ok() == has_kept_name
            },
        )
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn promotion_precedes_its_job_although_that_was_slow_to_store() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.create_branch(&main, "copy").await;
    cluster
        .inject_faults(&[
            "--method=PUT",
            "--prefix=catalog/due/",
            "--latency-ms=21000",
        ])
        .await;
    cluster
        .run_command(&["branch", "promote", "shop", "copy", "--skip-sequences"])
        .await;
    let (catalog, now) = (
        catalog::Catalog::new(&cluster.connect_object_store()),
        types::Timestamp::now(),
    );
    let jobs = catalog
        .list_due_jobs(now + Duration::from_secs(600))
        .await
        .unwrap();
    assert!(jobs.iter().any(|job| job.due_at > now), "{jobs:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn url_does_not_reach_the_replaced_branch_after_an_unconfirmed_exchange() {
    interrupt_promotion(|previous, current| current.name != previous.name).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn url_opens_again_after_a_promotion_that_ends_with_its_first_write() {
    interrupt_promotion(|previous, current| current.writer_generation > previous.writer_generation)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn promotion_succeeds_although_no_catalog_write_gets_a_response() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let copy = cluster.create_branch(&main, "copy").await;
    cluster
        .inject_faults(&[
            "--method=PUT",
            "--prefix=catalog/tenants/",
            "--lost-response-rate=1",
        ])
        .await;
    cluster
        .run_command(&["branch", "promote", "shop", "copy"])
        .await;
    assert_eq!(
        cluster.show_branch(&main).await["branch_id"],
        copy.json["branch_id"]
    );
    main.connect_client().await;
}

/// Kills the controller once the store has applied a write that `is_last_write` selects by the record
/// of `main`. The promotion's first write gets no response.
async fn interrupt_promotion(is_last_write: fn(&BranchRecord, &BranchRecord) -> bool) {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let session = main.connect_client().await;
    session
        .batch_execute("CREATE TABLE orders ()")
        .await
        .unwrap();
    cluster.create_branch(&main, "copy").await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let tenant = catalog.read_stored_tenant("shop").await.unwrap();
    let previous = tenant.find_live_branch("main").unwrap();
    let faults =
        "--method=PUT --prefix=catalog/tenants/ --delayed-write-rate=1 --write-delay-ms=1000";
    cluster
        .inject_faults(&Vec::from_iter(faults.split(' ')))
        .await;
    let interruption = async {
        loop {
            // The controller runs too briefly to both learn of a write and act on it.
            tokio::time::sleep(Duration::from_millis(5)).await;
            cluster.pause_node("controller-1");
            let current = catalog.read_stored_tenant("shop").await.unwrap();
            if is_last_write(previous, current.get_branch(previous.id).unwrap()) {
                return cluster.kill_node("controller-1");
            }
            if current.version > tenant.version {
                cluster.clear_faults().await;
            }
            cluster.resume_node("controller-1");
        }
    };
    let promotion = cluster.try_run(&["branch", "promote", "shop", "copy", "--skip-sequences"]);
    let (result, _) = tokio::join!(timeout(test_cluster::WAIT_TIMEOUT, interruption), promotion);
    result.expect("the store must apply the write");

    let mut commit_count = i64::from(session.batch_execute(INSERTION).await.is_ok());
    if let Ok(Ok(client)) = timeout(Duration::from_secs(3), try_connect(&main.url)).await {
        commit_count += i64::from(client.batch_execute(INSERTION).await.is_ok());
    }
    cluster.clear_faults().await;
    cluster.start_node("controller-1").await;
    main.wait_for_connection()
        .await
        .batch_execute(INSERTION)
        .await
        .unwrap();
    let client = cluster
        .create_branch(&main, "check")
        .await
        .connect_client()
        .await;
    assert_eq!(
        query_i64(&client, "SELECT count(*) FROM orders").await,
        commit_count + 1
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn promotion_and_deletion_succeed_behind_a_write_that_outlasts_their_job() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    for name in ["first", "second", "copy"] {
        cluster.create_branch(&main, name).await;
    }
    let faults = [
        "--method=PUT",
        "--prefix=catalog/tenants/",
        "--latency-ms=6000",
    ];
    cluster.inject_faults(&faults).await;
    let run_command = async |(delay_ms, command): (u64, &str)| {
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        cluster
            .run_command(&Vec::from_iter(command.split(' ')))
            .await
    };
    let commands = [
        (0, "branch delete shop first"),
        (500, "branch delete shop second"),
        (500, "branch promote shop copy --skip-sequences"),
    ];
    futures::future::join_all(commands.map(run_command)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reconnecting_client_does_not_cancel_a_promotion_during_a_slow_log_upload() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let copy = cluster.create_branch(&main, "copy").await;
    let faults = ["--method=PUT", "--prefix=log/", "--latency-ms=2500"];
    cluster.inject_faults(&faults).await;
    let reconnect_client = async {
        loop {
            let _ = try_connect(&main.url).await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        _ = cluster.run_command(&["branch", "promote", "shop", "copy"]) => {}
        () = reconnect_client => {}
    }
    let details = cluster.show_branch(&main).await;
    assert_eq!(details["branch_id"], copy.json["branch_id"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_do_not_wait_for_the_clean_stop_of_a_promoted_compute() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    let copy = cluster.create_branch(&main, "copy").await;
    let (session, observer) = tokio::join!(copy.connect_client(), copy.connect_client());
    // PostgreSQL does not interrupt this comparison.
    let comparison = "SELECT array_fill(1, '{2000000}') && array_fill(2, '{2000000}')";
    tokio::spawn(async move { session.batch_execute(comparison).await });
    crate::sessions::wait_for_row(
        &observer,
        "pg_stat_activity WHERE state = 'active' AND query_start < now() - interval '1 s'",
    )
    .await;
    let promote = async {
        let _ = cluster
            .try_run(&["branch", "promote", "shop", "copy"])
            .await;
        std::future::pending().await
    };
    let reconnect = async {
        wait_until("main is closed", async || client.is_closed()).await;
        main.wait_for_connection().await;
    };
    tokio::select! {
        () = promote => {}
        () = reconnect => {}
    }
    // The comparison outlasts the shutdown's timeout, which would have logged this.
    let log = cluster.read_log("compute-1");
    assert!(!log.contains("the clean shutdown failed"), "{log}");
}
