//! Deleted branches and tenants.

use std::time::Duration;

use test_cluster::{TestCluster, get_current_time, wait_until};

use crate::support::*;

async fn create_written_child(cluster: &TestCluster, parent: &Database, name: &str) -> Database {
    let branch = cluster.create_branch(&parent.branch, name).await;
    let prefixes = parent.check_copy(&branch, get_current_time()).await;
    let child = Database::new(cluster, branch, parent.ledger.fork_prefixes(&prefixes)).await;
    child.write_log(MEGABYTE).await;
    child
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_branch_is_recoverable_with_its_history_after_every_restart() {
    let cluster = configure_cleanup(Duration::from_secs(3600)).start().await;
    let main = Database::create(&cluster, 200, 2).await;
    let child = create_written_child(&cluster, &main, "child").await;
    let time = get_current_time();
    child.write_log(0.2 * MEGABYTE).await;
    cluster
        .run_command(&["branch", "delete", "ledger", "child"])
        .await;
    cluster.kill_node("controller-1");
    wipe_caches(&cluster).await;
    assert!(test_cluster::try_connect(&child.branch.url).await.is_err());
    let failure = cluster
        .expect_failure(&["branch", "show", "ledger", "child"])
        .await;
    assert_eq!(failure.get_code(), "not_found");

    cluster
        .run_command(&["branch", "undelete", "ledger", "child"])
        .await;
    child.check_head().await;
    child.check_restores(&cluster, vec![time]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_branch_is_purged_after_the_window_and_after_its_last_child() {
    let cluster = configure_cleanup(Duration::from_secs(5))
        .with_short_timeouts()
        .start()
        .await;
    let main = Database::create(&cluster, 200, 2).await;
    let parent = create_written_child(&cluster, &main, "parent").await;
    let child = create_written_child(&cluster, &parent, "child").await;
    let sibling = create_written_child(&cluster, &main, "sibling").await;
    parent.write_log(MEGABYTE).await;
    for name in ["parent", "sibling"] {
        cluster
            .run_command(&["branch", "delete", "ledger", name])
            .await;
    }
    wait_until_deleted(&cluster, &sibling.infix).await;
    let failure = cluster
        .expect_failure(&["branch", "undelete", "ledger", "sibling"])
        .await;
    assert_eq!(failure.get_code(), "not_found");
    wipe_caches(&cluster).await;
    child.check_head().await;

    cluster
        .run_command(&["branch", "delete", "ledger", "child"])
        .await;
    wait_until_deleted(&cluster, &parent.infix).await;
    wait_until_deleted(&cluster, &child.infix).await;
    main.check_head().await;
    cluster.run_command(&["verify", "ledger"]).await;
}

/// The deletion races with writers, new branches, delayed uploads and a log node that is down.
#[tokio::test(flavor = "multi_thread")]
async fn deleting_a_busy_tenant_leaves_none_of_its_objects() {
    let cluster = configure_cleanup(Duration::from_secs(5)).start().await;
    let main = Database::create(&cluster, 200, 2).await;
    create_written_child(&cluster, &main, "child").await;
    let load = main.start_load(2.0 * MEGABYTE).await;
    for prefix in ["--prefix=log/", "--prefix=layers/"] {
        let faults = [
            "--method=PUT",
            prefix,
            "--delayed-write-rate=0.3",
            "--write-delay-ms=4000",
        ];
        cluster.inject_faults(&faults).await;
    }
    main.wait_for_log(2.0 * MEGABYTE).await;
    cluster.kill_node("log-2");
    let restore_until_deleted = async || loop {
        let result = cluster
            .try_restore_branch(&main.branch, get_current_time())
            .await;
        if result.is_err_and(|failure| failure.get_code() == "not_found") {
            return;
        }
    };
    let delete = async {
        sleep_randomly(Duration::from_millis(500)).await;
        cluster
            .run_command(&["tenant", "delete", "ledger", "--purge"])
            .await;
        cluster.restart_node("controller-1").await;
        cluster.start_node("log-2").await;
    };
    tokio::join!(restore_until_deleted(), restore_until_deleted(), delete);
    load.stop_writers().await.unwrap_err();

    let (tenant_id, _) = main.infix.split_once('/').unwrap();
    wait_until_deleted(&cluster, tenant_id).await;
    // Nothing that was delayed or that a node still holds arrives afterwards.
    tokio::time::sleep(Duration::from_secs(5)).await;
    let objects = list_objects(&cluster, "").await;
    assert!(
        objects.iter().all(|object| !object.key.contains(tenant_id)),
        "{objects:#?}"
    );
    wait_until("no compute runs", async || {
        cluster.get_process_tree("compute-1").len() == 1
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn page_node_erases_the_files_of_a_tenant_that_was_purged_while_it_was_down() {
    let cluster = configure_cleanup(Duration::from_secs(5))
        .with_short_timeouts()
        .start()
        .await;
    let mut infixes = Vec::new();
    for name in ["purged", "retained"] {
        let branch = cluster.create_tenant(name).await;
        let sql = "CREATE TABLE items AS SELECT generate_series(1, 50000)";
        branch
            .connect_client()
            .await
            .batch_execute(sql)
            .await
            .unwrap();
        let details = cluster.show_branch(&branch).await;
        infixes.push(
            ["tenant_id", "branch_id"]
                .map(|name| details[name].as_str().unwrap())
                .join("/"),
        );
        cluster.suspend_compute(&branch).await;
    }
    let mut nodes = cluster.open_local_cluster().get_status();
    nodes.retain(|node| node.name.starts_with("page-"));
    // Whether any page node has a cached run, and a local manifest.
    let find_files = |infix: &str| {
        [
            ("cache".to_owned(), infix.replace('/', "-")),
            (format!("manifests/{infix}"), String::new()),
        ]
        .map(|(directory, prefix)| {
            nodes
                .iter()
                .flat_map(|node| std::fs::read_dir(node.data_dir.join("layers").join(&directory)))
                .flatten()
                .any(|entry| {
                    entry
                        .unwrap()
                        .file_name()
                        .to_string_lossy()
                        .starts_with(&prefix)
                })
        })
    };
    wait_until("both tenants have local files", async || {
        infixes.iter().all(|infix| find_files(infix) == [true; 2])
    })
    .await;

    for node in &nodes {
        cluster.kill_node(&node.name);
    }
    cluster
        .run_command(&["tenant", "delete", "purged", "--purge"])
        .await;
    // This includes the catalog's record of the deletion, so no controller repeats the purge.
    wait_until_deleted(&cluster, infixes[0].split_once('/').unwrap().0).await;
    assert_eq!(find_files(&infixes[0]), [true; 2]);
    cluster.start_all_nodes().await;
    wait_until("the purged tenant has no local file", async || {
        find_files(&infixes[0]) == [false; 2]
    })
    .await;
    assert_eq!(find_files(&infixes[1]), [true; 2]);
}
