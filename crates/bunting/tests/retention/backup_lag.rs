//! The backup's time rests on what one bucket holds, whatever its nodes, their clocks and the log disks do.

use std::time::Duration;

use jiff::SignedDuration;
use local_s3::{FaultRule, Method};
use test_cluster::{
    TestClock, TestCluster, get_current_time, query_i64, wait_for_value, wait_until,
};

use crate::backup::connect_backup_admin;
use crate::disasters::{
    create_tenant, insert_row, lose_region, parse_time, read_rows, start_cluster, wait_for_backup,
};
use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn tenants_are_copied_after_a_peer_has_come_and_gone_within_one_sweep() {
    let (cluster, main) = start_cluster().await;
    let mut branches = vec![main];
    for name in ["blog", "mail", "wiki"] {
        branches.push(create_tenant(&cluster, name).await);
    }
    let has_all_slots = || {
        let log = cluster.read_log("backup-1");
        let change = log
            .lines()
            .rfind(|line| line.contains("copying other tenants"));
        change.is_some_and(|line| line.ends_with("slot_count=64"))
    };
    let count_changes = || {
        cluster
            .read_log("backup-1")
            .matches("copying other tenants")
            .count()
    };
    let flap_peer = async |command: &[&str]| {
        let count = count_changes();
        cluster.run_command(command).await;
        wait_until("the peer has slots", async || count_changes() > count).await;
        cluster.kill_node("backup-2");
        let is_back = async || count_changes() > count + 1 && has_all_slots();
        wait_until("the peer's slots are back", is_back).await;
    };
    flap_peer(&["node", "add", "backup-node"]).await;
    wait_for_backup(&cluster).await;
    (cluster.inject_faults(&["--method=LIST", "--prefix=manifests", "--latency-ms=9000"])).await;
    tokio::time::sleep(Duration::from_millis(1200)).await;
    flap_peer(&["node", "start", "backup-2"]).await;
    cluster.clear_faults().await;

    for branch in &branches {
        insert_row(branch, "first").await;
    }
    wait_for_backup(&cluster).await;
    lose_region(&cluster).await;
    cluster.run_command(&["recover", "--confirm"]).await;
    cluster.start_all_nodes().await;
    for branch in &branches {
        assert_eq!(read_rows(branch).await, "first");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn fast_clock_does_not_advance_the_time_and_a_future_time_is_replaced() {
    let (cluster, _) = start_cluster().await;
    let clock = TestClock::create();
    clock.set_offset(SignedDuration::from_mins(10));
    wait_for_backup(&cluster).await;
    cluster.stop_node("backup-1").await;
    // Release 0.2.0 has stored the time of such a clock.
    let (objects, key) = (
        crate::backup::connect_backup(&cluster),
        types::backup::STATE_KEY,
    );
    let object = objects.get_object(key).await.unwrap().unwrap();
    let mut state = types::backup::BackupState::decode(&object.bytes).unwrap();
    (state.complete_until).fill(Some(types::Timestamp::now() + Duration::from_secs(600)));
    objects
        .put_object(key, state.encode().into())
        .await
        .unwrap();
    (cluster.start_node_with_environment("backup-1", &clock.get_environment())).await;

    let drill = wait_for_backup(&cluster).await;
    assert!(
        parse_time(&drill["backup_time"]) <= get_current_time(),
        "{drill}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn second_bucket_is_refused_and_the_previous_one_reports_its_loss_after_a_move() {
    let (cluster, main) = start_cluster().await;
    insert_row(&main, "first").await;
    wait_for_backup(&cluster).await;
    let store_directory = cluster.get_node("backup-store").data_dir;
    let previous_directory = cluster.get_scratch_directory().join("previous-backup");
    for name in ["backup-1", "backup-store"] {
        cluster.stop_node(name).await;
    }
    std::fs::rename(&store_directory, &previous_directory).unwrap();
    cluster.start_node("backup-store").await;
    let refusal = cluster
        .expect_failure(&["node", "add", "backup-node"])
        .await;
    assert!(
        refusal.get_message().contains("one backup bucket"),
        "{refusal:?}"
    );

    cluster.start_node("backup-1").await;
    create_tenant(&cluster, "later").await;
    wait_for_backup(&cluster).await;
    cluster.run_command(&["down", "--kill"]).await;
    for name in ["object-store", "backup-store"] {
        cluster.wipe_node(name);
    }
    std::fs::rename(previous_directory, store_directory).unwrap();
    let report = cluster.run_command(&["recover", "--confirm"]).await;
    // The log nodes may still have the record of the later tenant.
    let branch_count = report["branch_count"].as_u64().unwrap();
    assert!(
        branch_count > 0 && report["incomplete_branch_count"] == branch_count,
        "{report}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_refuses_a_primary_that_was_set_back_and_its_last_node_can_be_removed() {
    let (cluster, _) = start_cluster().await;
    wait_for_backup(&cluster).await;
    let (primary, backup) = (
        cluster.connect_object_store(),
        crate::backup::connect_backup(&cluster),
    );
    let read_copy = async || {
        backup
            .get_object("backup/claim")
            .await
            .unwrap()
            .unwrap()
            .bytes
    };
    let earlier = read_copy().await;
    wait_until("the claim is renewed", async || {
        read_copy().await != earlier
    })
    .await;
    cluster.stop_node("backup-1").await;
    primary.put_object("backup-claim", earlier).await.unwrap();
    let refusal = cluster.expect_failure(&["node", "start", "backup-1"]).await;
    assert!(refusal.get_message().contains("set back"), "{refusal:?}");

    wait_until("the node is removed", async || {
        (cluster.try_run(&["node", "remove", "backup-1"]).await).is_ok()
    })
    .await;
    cluster.run_command(&["reingest", "shop"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn time_advances_beside_a_tail_that_has_lost_its_quorum() {
    let (cluster, main) = start_cluster().await;
    insert_row(&main, "first").await;
    let client = main.connect_client().await;
    // The commit that finds no quorum stays on the third member.
    let sql = "DO $$ BEGIN LOOP PERFORM txid_current(), pg_sleep(0.005); UPDATE items SET id = id; COMMIT; END LOOP; END $$";
    let commits = tokio::spawn(async move { client.batch_execute(sql).await });
    wait_for_backup(&cluster).await;
    for name in &LOG_NODES[..2] {
        cluster.kill_node(name);
    }
    for name in &LOG_NODES[..2] {
        cluster.wipe_node(name);
        cluster.start_node(name).await;
    }
    let time = get_current_time();
    wait_for_backup(&cluster).await;
    commits.abort();

    lose_region(&cluster).await;
    cluster.run_command(&["recover", "--confirm"]).await;
    cluster.start_all_nodes().await;
    assert_eq!(read_rows(&main).await, "first");
    // Nothing shows that the lost disks had no later commit.
    let interval = &cluster.show_branch(&main).await["lost_intervals"][0];
    assert!(parse_time(&interval["start"]) < time, "{interval}");
}

/// Purges tenant `shop`, and waits until its name is free.
async fn purge_tenant(cluster: &TestCluster) {
    (cluster.run_command(&["tenant", "delete", "shop", "--purge"])).await;
    let (primary, key) = (cluster.connect_object_store(), "catalog/tenants/shop");
    wait_until("a tombstone replaces the record", async || {
        let object = primary.get_object(key).await.unwrap().unwrap();
        let catalog = catalog::Catalog::new(&primary);
        catalog.decode_tenant(key, &object.bytes).is_none()
    })
    .await;
}

/// Creates and purges a tenant while the backup bucket denies each `method` request for its record.
async fn purge_uncopied_tenant(method: Method) -> TestCluster {
    let builder = TestCluster::builder().with_arguments(["--backup"]);
    let builder = builder.with_environment("BUNTING_BACKUP_LAYER_INTERVAL", "1s");
    let cluster = builder.start().await;
    crate::backup::wait_for_backup(&cluster).await;
    let (admin, key) = (connect_backup_admin(&cluster), "catalog/tenants/shop");
    let denial = FaultRule {
        method: Some(method),
        prefix: Some(key.to_owned()),
        denial_rate: 1.0,
        ..FaultRule::default()
    };
    admin.inject_faults(&denial).await.unwrap();
    let main = create_tenant(&cluster, "shop").await;
    // A copy of the head waits for the archive.
    cluster.create_branch(&main, "copy").await;
    // Each reply follows two rounds of the backup node, in which it finds the log.
    for _ in 0..3 {
        cluster.run_command(&["backup", "status"]).await;
    }
    // The node then reads no version of the record between the deletion and the tombstone.
    cluster.pause_node("backup-1");
    purge_tenant(&cluster).await;
    admin.clear_faults().await.unwrap();
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn time_passes_a_purged_log_although_some_record_is_always_being_copied() {
    let cluster = purge_uncopied_tenant(Method::Get).await;
    // Each sweep requests a copy of this record, before the previous copy has ended.
    let delay = FaultRule {
        method: Some(Method::Get),
        prefix: Some("catalog/cluster".to_owned()),
        latency_ms: Some(1500),
        ..FaultRule::default()
    };
    let admin = connect_backup_admin(&cluster);
    admin.inject_faults(&delay).await.unwrap();
    cluster.resume_node("backup-1");
    crate::backup::wait_for_backup(&cluster).await;
}

/// The node follows a tenant's logs before it writes the record.
#[tokio::test(flavor = "multi_thread")]
async fn time_passes_a_tenant_that_was_purged_before_its_first_copy_had_ended() {
    let cluster = purge_uncopied_tenant(Method::Put).await;
    cluster.resume_node("backup-1");
    crate::backup::wait_for_backup(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn time_passes_no_missing_commit_of_a_purged_tenant_whose_record_the_backup_still_has() {
    let builder = TestCluster::builder().with_arguments(["--backup"]);
    let builder = builder.with_environment("BUNTING_BACKUP_LAYER_INTERVAL", "1s");
    let cluster = builder.start().await;
    cluster.run_command(&["node", "add", "backup-node"]).await;
    let main = create_tenant(&cluster, "shop").await;
    let client = main.connect_client().await;
    crate::backup::wait_for_backup(&cluster).await;
    let primary = catalog::Catalog::new(&cluster.connect_object_store());
    let record = primary.read_stored_tenant("shop").await.unwrap();
    let key = record.get_key(record.find_live_branch("main").unwrap());
    let archive = log_archive::Archive::new(crate::backup::connect_backup(&cluster), key);
    let admin = connect_backup_admin(&cluster);
    for prefix in ["catalog/tenants/", "catalog/deleting/"] {
        let denial = FaultRule {
            method: Some(Method::Put),
            prefix: Some(prefix.to_owned()),
            denial_rate: 1.0,
            ..FaultRule::default()
        };
        admin.inject_faults(&denial).await.unwrap();
    }
    let sql =
        "INSERT INTO items (name) VALUES ('last') RETURNING pg_current_wal_insert_lsn() - '0/0'";
    let lsn = types::Lsn(query_i64(&client, sql).await as u64);
    let committed_at = get_current_time();
    // Each reply follows two rounds of the backup nodes.
    let check_time = async |reply_count| {
        for _ in 0..reply_count {
            let status = cluster.run_command(&["backup", "status"]).await;
            let time = parse_time(&status["complete_until"]);
            let has_commit = archive.find_contiguous_end(lsn).await.unwrap() > lsn;
            assert!(time < committed_at || has_commit, "{status}");
        }
    };
    check_time(1).await;

    // The name passes to a tenant that the other node copies.
    let slots = backup_protocol::order::assign_slots("backup-1", &["backup-2"]);
    let mut id = record.id;
    while slots.contains_tenant(id) == slots.contains_tenant(record.id) {
        purge_tenant(&cluster).await;
        cluster.create_tenant("shop").await;
        id = primary.read_stored_tenant("shop").await.unwrap().id;
    }
    check_time(10).await;
    admin.clear_faults().await.unwrap();
    crate::backup::wait_for_backup(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn log_that_left_the_window_during_an_outage_is_copied_from_the_log_nodes() {
    let builder = configure_cleanup(Duration::from_secs(5)).with_arguments(["--backup"]);
    let cluster = builder.start().await;
    let database = Database::create(&cluster, 100, 1).await;
    wait_for_backup(&cluster).await;
    cluster.stop_node("backup-1").await;
    let client = database.branch.connect_client().await;
    let first_lsn = read_flushed_lsn(&client).await;
    wait_for_value("cleanup deletes uncopied log", LONG_TIMEOUT, async || {
        client.batch_execute("SELECT txid_current()").await.unwrap();
        let ranges = database.list_log_ranges(&cluster).await;
        (ranges.first()?.0 > first_lsn + 1000).then_some(())
    })
    .await;
    let last_lsn = read_flushed_lsn(&client).await;
    cluster.start_node("backup-1").await;
    wait_for_backup(&cluster).await;

    let objects = crate::backup::connect_backup(&cluster);
    let record = catalog::Catalog::new(&objects)
        .read_stored_tenant("ledger")
        .await
        .unwrap();
    let branch = record.find_live_branch("main").unwrap();
    let archive = log_archive::Archive::new(objects, record.get_key(branch));
    let end_lsn = archive
        .find_contiguous_end(types::Lsn(first_lsn - 1))
        .await
        .unwrap();
    assert!(end_lsn.0 >= last_lsn, "the backup has a gap from {end_lsn}");
}

#[tokio::test(flavor = "multi_thread")]
async fn drill_waits_for_a_slow_listing_of_the_nodes() {
    let (cluster, _) = start_cluster().await;
    wait_for_backup(&cluster).await;
    // It exceeds the timeout with which a node lists the others.
    let delay = FaultRule {
        method: Some(Method::List),
        prefix: Some("nodes".to_owned()),
        latency_ms: Some(3200),
        ..FaultRule::default()
    };
    let admin = connect_backup_admin(&cluster);
    admin.inject_faults(&delay).await.unwrap();
    cluster.stop_node("backup-1").await;
    cluster.run_command(&["recover", "--drill"]).await;
}
