//! A recovery finds every log node, and keeps a change of the catalog only with the log that it relies on.

use test_cluster::{TestCluster, get_current_time, query_i64, wait_until};

use crate::disasters::{
    create_tenant, insert_row, lose_region, read_rows, run_recovery_with, start_cluster,
    wait_for_backup,
};
use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn recovery_finds_new_log_nodes_and_stops_for_a_silent_one() {
    let (cluster, _) = start_cluster().await;
    wait_for_backup(&cluster).await;
    cluster.kill_node("backup-1");
    for _ in LOG_NODES {
        cluster.add_node("log-node").await;
    }
    // Every new log and every kept record can then be on the new nodes.
    for name in LOG_NODES {
        wait_until("the node drains", async || {
            (cluster.try_run(&["node", "drain", name]).await).is_ok()
        })
        .await;
    }
    let created = create_tenant(&cluster, "created").await;
    insert_row(&created, "created").await;
    for name in ["controller-1", "compute-1", "object-store", "log-6"] {
        cluster.kill_node(name);
    }

    let local = cluster.open_local_cluster();
    let (store, secret) = (local.get_backup_store_options(), local.get_cluster_secret());
    let stderr = run_recovery_with(&cluster, &store, secret, &[]).await;
    assert!(stderr.unwrap_err().contains("--lost-log-nodes log-6"));
    let arguments = ["--lost-log-nodes", "log-6"];
    (run_recovery_with(&cluster, &store, secret, &arguments).await).unwrap();
    let report = cluster.run_command(&["recover", "--confirm"]).await;
    assert_eq!(report["incomplete_branch_count"], 0, "{report}");
    cluster.start_all_nodes().await;
    assert_eq!(read_rows(&created).await, "created");
}

#[tokio::test(flavor = "multi_thread")]
async fn promotion_and_token_reach_the_backup_with_their_log() {
    // Nothing else brings the log to the backup.
    let cluster = TestCluster::builder()
        .with_arguments(["--backup"])
        .with_environment("BUNTING_ARCHIVE_INTERVAL", "1h")
        .with_environment("BUNTING_BACKUP_LOG_DELAY", "1h")
        .start()
        .await;
    crate::backup::wait_for_backup(&cluster).await;
    let main = create_tenant(&cluster, "shop").await;
    insert_row(&main, "personal").await;
    cluster.create_branch(&main, "copy").await;
    let masked = cluster.create_branch(&main, "masked").await;
    let (client, masking) = (
        masked.connect_client().await,
        "UPDATE items SET name = 'masked'; ANALYZE",
    );
    client.batch_execute(masking).await.unwrap();
    let sql = "INSERT INTO items (name) SELECT '' FROM generate_series(1, 100)";
    main.connect_client()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    (cluster.run_command(&["branch", "promote", "shop", "copy"])).await;
    let creation = [
        "tenant",
        "create-token",
        "shop",
        "--scope=branches",
        "--from=masked",
    ];
    cluster.run_command(&creation).await;
    let backup = catalog::Catalog::new(&crate::backup::connect_backup(&cluster));
    wait_until("the backup has the token", async || {
        let record = backup.read_stored_tenant("shop").await;
        record.is_ok_and(|record| !record.tokens.is_empty())
    })
    .await;

    lose_region(&cluster).await;
    let report = cluster.run_command(&["recover", "--confirm"]).await;
    assert_eq!(report["dropped_changes"], serde_json::json!([]));
    cluster.start_all_nodes().await;
    assert_eq!(read_rows(&masked).await, "masked");
    let client = main.wait_for_connection().await;
    assert!(query_i64(&client, "SELECT nextval('items_id_seq')").await > 101);
}

#[tokio::test(flavor = "multi_thread")]
async fn recovery_keeps_expiries_the_window_and_the_copies_of_versions() {
    let (cluster, _) = start_cluster().await;
    let expiry = get_current_time() + jiff::SignedDuration::from_hours(5);
    let creation = [
        "branch",
        "create",
        "shop",
        "preview",
        "--expires-at",
        &expiry.to_string(),
    ];
    cluster.run_command(&creation).await;
    cluster.run_command(&["retention", "set", "30d"]).await;
    wait_for_backup(&cluster).await;
    // The primary replaces a lost record by one without a window.
    cluster.stop_node("controller-1").await;
    let primary = cluster.connect_object_store();
    primary.delete_object("catalog/cluster").await.unwrap();
    let catalog = catalog::Catalog::new(&primary);
    let update = catalog.update_cluster(|it| it.is_activity_indexed = true);
    let version = update.await.unwrap().version;
    let backup = catalog::Catalog::new(&crate::backup::connect_backup(&cluster));
    wait_until("the backup has the replacement", async || {
        backup.get_cluster().await.unwrap().version == version
    })
    .await;

    lose_region(&cluster).await;
    cluster.run_command(&["recover", "--confirm"]).await;
    cluster.start_node("object-store").await;
    assert_eq!(list_objects(&cluster, "catalog-versions").await.len(), 1);
    let jobs = list_objects(&cluster, "catalog/due").await;
    let due_time = format!("{}-shop", expiry.as_microsecond());
    assert!(
        jobs.iter().any(|job| job.key.ends_with(&due_time)),
        "{jobs:?}"
    );
    cluster.start_all_nodes().await;
    let window = cluster.run_command(&["retention", "show"]).await;
    assert_eq!(window["retention"], "30d", "{window}");
}
