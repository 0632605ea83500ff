//! A catalog record is lost, or replaced by an earlier version.

use std::time::Duration;

use test_cluster::TestCluster;

#[tokio::test(flavor = "multi_thread")]
async fn running_controller_applies_the_window_that_is_set_after_a_loss() {
    const KEY: &str = "catalog/cluster";
    let cluster = TestCluster::start().await;
    cluster.create_tenant("shop").await;
    let objects = cluster.connect_object_store();
    let read_record = async || catalog::Catalog::new(&objects).get_cluster().await.unwrap();
    let backup = objects.get_object(KEY).await.unwrap().unwrap().bytes;
    let mut days = 7;
    for (backup, restarts) in [(Some(backup), false), (None, false), (None, true)] {
        for _ in 0..3 {
            days += 1;
            cluster
                .run_command(&["retention", "set", &format!("{days}d")])
                .await;
        }
        let version = read_record().await.version;
        if restarts {
            cluster.kill_node("controller-1");
            // A new record counts one request for each second.
            tokio::time::sleep(Duration::from_secs(5)).await;
        }
        match backup {
            Some(bytes) => objects.put_object(KEY, bytes).await.unwrap(),
            None => objects.delete_object(KEY).await.unwrap(),
        }
        cluster.start_all_nodes().await;
        days += 1;
        let window = format!("{days}d");
        // A request that precedes the controller's own new record fails its precondition.
        test_cluster::wait_until("the window is set", async || {
            cluster
                .try_run(&["retention", "set", &window])
                .await
                .is_ok()
        })
        .await;
        assert_eq!(
            cluster.run_command(&["retention", "show"]).await["retention"],
            *window
        );
        assert!(read_record().await.version > version);
    }
}

/// Returns once controller-1 has written the version of tenant shop to its file. A change waits for that
/// only briefly, so a stalled disk can delay it.
pub async fn wait_for_local_version(cluster: &TestCluster) {
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let version = catalog.read_stored_tenant("shop").await.unwrap().version;
    let path = cluster
        .get_node("controller-1")
        .data_dir
        .join("catalog.versions");
    test_cluster::wait_until("the controller's file has the version", async || {
        let bytes = std::fs::read(&path).unwrap_or_default();
        bytes.windows(8).any(|it| it == version.to_be_bytes())
    })
    .await;
}

#[derive(PartialEq)]
enum Restart {
    Never,
    WithVersions,
    WithoutVersions,
}

/// Returns whether a rotation succeeds on an outdated record, and the previous password still works.
async fn is_rotation_ignored(cluster: &TestCluster, restart: Restart) -> bool {
    const KEY: &str = "catalog/tenants/shop";
    let (main, objects) = (
        cluster.create_tenant("shop").await,
        cluster.connect_object_store(),
    );
    let backup = objects.get_object(KEY).await.unwrap().unwrap().bytes;
    for count in 100..112 {
        let option = format!("--max-connections={count}");
        cluster
            .run_command(&["tenant", "set", "shop", &option])
            .await;
    }
    main.connect_client().await;
    cluster
        .run_command(&["compute", "restart", "shop", "main"])
        .await;
    wait_for_local_version(cluster).await;
    objects.put_object(KEY, backup).await.unwrap();
    if restart == Restart::WithoutVersions {
        cluster.kill_node("controller-1");
        let directory = cluster.get_node("controller-1").data_dir;
        std::fs::remove_file(directory.join("catalog.versions")).unwrap();
        cluster.start_node("controller-1").await;
    } else if restart == Restart::WithVersions {
        cluster.restart_node("controller-1").await;
    }
    match cluster
        .try_run(&["tenant", "rotate-password", "shop"])
        .await
    {
        Ok(_) => tokio_postgres::connect(&main.url, tokio_postgres::NoTls)
            .await
            .is_ok(),
        Err(failure) => {
            assert!(
                failure.get_message().contains("its newest version"),
                "{failure:?}"
            );
            false
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn running_controller_refuses_an_outdated_tenant_record() {
    assert!(!is_rotation_ignored(&TestCluster::start().await, Restart::Never).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_controller_refuses_an_outdated_tenant_record() {
    let cluster = TestCluster::start().await;
    assert!(!is_rotation_ignored(&cluster, Restart::WithoutVersions).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_controller_refuses_a_record_whose_newer_version_was_not_copied() {
    let cluster = TestCluster::start().await;
    cluster
        .inject_faults(&["--outage", "--prefix=catalog-versions/"])
        .await;
    assert!(!is_rotation_ignored(&cluster, Restart::WithVersions).await);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "documented limit: a version that was not copied is forgotten")]
async fn controller_without_its_versions_refuses_a_record_whose_newer_version_was_not_copied() {
    let cluster = TestCluster::start().await;
    (cluster.inject_faults(&["--outage", "--prefix=catalog-versions/"])).await;
    assert!(
        !is_rotation_ignored(&cluster, Restart::WithoutVersions).await,
        "documented limit: a version that was not copied is forgotten"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_controller_copies_the_version_that_it_had_not_copied() {
    let cluster = TestCluster::start().await;
    (cluster.inject_faults(&["--outage", "--prefix=catalog-versions/"])).await;
    cluster.create_tenant("shop").await;
    wait_for_local_version(&cluster).await;
    cluster.kill_node("controller-1");
    cluster.clear_faults().await;
    cluster.start_node("controller-1").await;
    let objects = cluster.connect_object_store();
    test_cluster::wait_until("the version is copied", async || {
        let object = objects.get_object("catalog-versions/shop").await;
        object.unwrap().is_some()
    })
    .await;
}
