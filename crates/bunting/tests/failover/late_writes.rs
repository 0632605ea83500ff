//! The object store applies a catalog write after the maintenance job that was stored for it.

use std::time::Duration;
use test_cluster::{TestCluster, wait_until};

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
        wait_until(
            "the session commits only if its branch has kept its name",
            async || {
                let insertion = session.batch_execute("INSERT INTO orders DEFAULT VALUES");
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
