//! Objects that the backup bucket loses: the drill and `recover` name them, and a backup node copies them again.

use std::path::PathBuf;
use std::time::Duration;

use test_cluster::{Branch, TestCluster, get_current_time, wait_for_value, wait_until};
use types::backup::{BackupState, STATE_KEY, SlotSet};

use crate::backup::connect_backup;
use crate::disasters::{
    insert_row, lose_region, parse_time, read_rows, start_cluster, wait_for_backup,
};
use crate::support::*;

/// Returns the files of the backup's objects under `prefix`, in the order of their keys.
fn list_files(cluster: &TestCluster, prefix: &str) -> Vec<PathBuf> {
    let directory = cluster.get_node("backup-store").data_dir.join("objects");
    let entries = walkdir::WalkDir::new(directory.join(prefix)).sort_by_file_name();
    let paths = entries.into_iter().flatten().map(|entry| entry.into_path());
    Vec::from_iter(paths.filter(|path| path.is_file()))
}

/// Returns the files of the objects that begin the log. One that was copied from the log nodes can overlap another.
fn list_first_log_files(cluster: &TestCluster) -> Vec<PathBuf> {
    let get_start = |path: &PathBuf| Some(path.to_str()?.rsplit_once('-')?.1.to_owned());
    let mut paths = list_files(cluster, "log");
    let first_start = get_start(&paths[0]);
    paths.retain(|path| get_start(path) == first_start);
    paths
}

async fn read_backup_root(cluster: &TestCluster, branch: &Branch) -> Option<layers::ShardRoot> {
    let [tenant_id, branch_id] = ["tenant_id", "branch_id"].map(|it| branch.json[it].as_str());
    let key = format!(
        "manifests/{}/{}/0of1",
        tenant_id.unwrap(),
        branch_id.unwrap()
    );
    let object = connect_backup(cluster).get_object(&key).await.unwrap()?;
    Some(layers::ShardRoot::decode(&object.bytes).unwrap())
}

/// Returns an idle tenant whose backup has layers and several log objects.
async fn start_idle_tenant() -> (TestCluster, Branch) {
    let (cluster, main) = start_cluster().await;
    for name in ["first", "second", "third"] {
        insert_row(&main, name).await;
        // A copy of the head waits for the archive.
        cluster.create_branch(&main, name).await;
    }
    insert_row(&main, "last").await;
    cluster.suspend_compute(&main).await;
    // A shard's first manifest can name no run.
    wait_for_value("the backup has layers", LONG_TIMEOUT, async || {
        let root = read_backup_root(&cluster, &main).await?;
        root.iter_runs().next().map(drop)
    })
    .await;
    wait_for_backup(&cluster).await;
    (cluster, main)
}

async fn expect_refusals(cluster: &TestCluster, expected: &str) {
    for mode in ["--drill", "--confirm"] {
        let refusal = cluster.expect_failure(&["recover", mode]).await;
        assert!(refusal.get_message().contains(expected), "{refusal:?}");
    }
    assert!(list_files(cluster, "recovery").is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn drill_and_recovery_name_each_lost_object_and_change_nothing() {
    let (cluster, main) = start_idle_tenant().await;
    let time = get_current_time();
    wait_for_backup(&cluster).await;
    lose_region(&cluster).await;
    let log_files = list_files(&cluster, "log");
    let select_last = |prefix| Vec::from_iter(list_files(&cluster, prefix).pop());
    for (paths, expected) in [
        (
            select_last("catalog/tenants"),
            "catalog/tenants/shop is missing",
        ),
        (
            select_last("catalog/cluster.object"),
            "catalog/cluster is missing",
        ),
        (select_last("backup/inventory"), "object backup/inventory/"),
        (list_files(&cluster, "templates"), "object templates/"),
        (list_files(&cluster, "layers"), "object layers/"),
        (list_first_log_files(&cluster), "has a gap"),
        (log_files[2..].to_vec(), "has a gap"),
    ] {
        let contents = Vec::from_iter(paths.iter().map(|path| std::fs::read(path).unwrap()));
        paths
            .iter()
            .for_each(|it| std::fs::remove_file(it).unwrap());
        expect_refusals(&cluster, expected).await;
        for (path, content) in paths.iter().zip(contents) {
            std::fs::write(path, content).unwrap();
        }
    }
    cluster.run_command(&["recover", "--drill"]).await;

    (log_files[1..].iter()).for_each(|path| std::fs::remove_file(path).unwrap());
    let report = (cluster.run_command(&["recover", "--confirm", "--skip-damaged"])).await;
    assert!(
        report["dropped_changes"].to_string().contains("has a gap"),
        "{report}"
    );
    cluster.start_all_nodes().await;
    assert!("first".starts_with(&read_prefix(&main).await));
    let refusal = cluster.try_restore_branch(&main, time).await.err().unwrap();
    assert_eq!(refusal.exit_code, Some(3), "{refusal:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_record_of_a_node_or_a_purge_is_refused_and_can_be_skipped() {
    let (cluster, main) = start_cluster().await;
    insert_row(&main, "first").await;
    cluster.create_tenant("blog").await;
    wait_for_backup(&cluster).await;
    (cluster.run_command(&["tenant", "delete", "blog", "--purge"])).await;
    wait_for_backup(&cluster).await;
    lose_region(&cluster).await;
    for prefix in ["catalog/deleted", "nodes"] {
        std::fs::write(&list_files(&cluster, prefix)[0], "damaged").unwrap();
        expect_refusals(&cluster, &format!("object {prefix}/")).await;
    }
    (cluster.run_command(&["recover", "--confirm", "--skip-damaged"])).await;
    cluster.start_all_nodes().await;
    assert_eq!(read_rows(&main).await, "first");
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_tombstone_or_operation_list_is_refused_and_its_name_can_be_freed() {
    let (cluster, main) = start_cluster().await;
    insert_row(&main, "first").await;
    let names = ["blog", "cart"];
    for name in names {
        cluster.create_tenant(name).await;
        (cluster.run_command(&["tenant", "delete", name, "--purge"])).await;
    }
    wait_for_value("the purges are copied", LONG_TIMEOUT, async || {
        let backup = connect_backup(&cluster);
        let lists = backup.list_objects("catalog/operations").await.unwrap();
        let tombstones = catalog::Catalog::new(&backup).list_tombstones().await;
        (lists.len() == names.len() && tombstones.ok()? == names).then_some(())
    })
    .await;
    wait_for_backup(&cluster).await;
    lose_region(&cluster).await;
    for (prefix, index) in [("catalog/tenants", 0), ("catalog/operations", 1)] {
        // The size that a listing shows stays the same.
        let path = &list_files(&cluster, prefix)[index];
        let mut bytes = std::fs::read(path).unwrap();
        let offset = bytes.len() - 8;
        bytes[offset..].iter_mut().for_each(|byte| *byte = !*byte);
        std::fs::write(path, bytes).unwrap();
        expect_refusals(&cluster, &format!("object {prefix}/{}", names[index])).await;
    }
    (cluster.run_command(&["recover", "--confirm", "--skip-damaged"])).await;
    cluster.start_all_nodes().await;
    assert_eq!(read_rows(&main).await, "first");
    for name in names {
        cluster.create_tenant(name).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_record_of_a_purge_does_not_delay_the_other_purges() {
    let builder = TestCluster::builder().with_short_timeouts();
    let builder = builder.with_environment("BUNTING_BACKUP_DELETION_DELAY", "6s");
    let cluster = builder.with_arguments(["--backup"]).start().await;
    let main = cluster.create_tenant("shop").await;
    main.connect_client().await;
    wait_for_backup(&cluster).await;
    let (backup, id) = (connect_backup(&cluster), &main.json["tenant_id"]);
    let log_prefix = format!("log/{}", id.as_str().unwrap());
    let has_log = async || !backup.list_objects(&log_prefix).await.unwrap().is_empty();
    wait_until("the log is copied", &has_log).await;
    // A listing has this ID first.
    let key = format!("catalog/deleted/{}", types::TenantId(1));
    backup.put_object(&key, "damaged".into()).await.unwrap();
    (cluster.run_command(&["tenant", "delete", "shop", "--purge"])).await;
    wait_for_value("the tenant is purged", LONG_TIMEOUT, async || {
        (!has_log().await).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_node_record_is_replaced_in_the_backup_and_never_copied() {
    let (cluster, _main) = start_cluster().await;
    wait_for_backup(&cluster).await;
    let (primary, backup) = (cluster.connect_object_store(), connect_backup(&cluster));
    let read_record = async |key| Some(backup.get_object(key).await.unwrap()?.bytes);
    let keys = ["nodes/proxy-1", "nodes/page-1"];
    for key in keys {
        wait_until("the record is copied", async || {
            read_record(key).await.is_some()
        })
        .await;
    }
    let expected = [read_record(keys[0]).await, read_record(keys[1]).await];
    primary.put_object(keys[0], "damaged".into()).await.unwrap();
    // The second repair starts after the first has handled every record.
    for _ in 0..2 {
        backup.put_object(keys[1], "damaged".into()).await.unwrap();
        let is_repaired = async || read_record(keys[1]).await == expected[1];
        wait_until("the record is copied again", is_repaired).await;
    }
    assert_eq!(read_record(keys[0]).await, expected[0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn tenant_whose_layers_are_missing_is_kept_and_rebuilt_from_its_log() {
    let (cluster, main) = start_idle_tenant().await;
    lose_region(&cluster).await;
    for path in list_files(&cluster, "layers") {
        std::fs::remove_file(path).unwrap();
    }
    let report = (cluster.run_command(&["recover", "--confirm", "--skip-damaged"])).await;
    assert_eq!(report["tenant_count"], 1, "{report}");
    let dropped = report["dropped_changes"].to_string();
    assert!(dropped.contains("object layers/"), "{report}");
    cluster.start_all_nodes().await;
    assert_eq!(read_rows(&main).await, "first,second,third,last");
}

#[tokio::test(flavor = "multi_thread")]
async fn first_copy_completes_without_the_log_object_that_ends_at_the_horizon() {
    let cluster = configure_cleanup(Duration::from_secs(5))
        .with_environment("BUNTING_PARK_AFTER", "300ms")
        .start()
        .await;
    let database = Database::create(&cluster, 100, 1).await;
    // The last commit then ends an object.
    let client = database.branch.connect_client().await;
    client.batch_execute("SELECT txid_current()").await.unwrap();
    let commit_lsn = read_flushed_lsn(&client).await;
    drop(client);
    wait_until("the commit is archived", async || {
        let ranges = database.list_log_ranges(&cluster).await;
        ranges.iter().any(|(_, end)| *end >= commit_lsn)
    })
    .await;
    park_branch(&cluster, &database.branch).await;
    let objects = cluster.connect_object_store();
    let catalog = catalog::Catalog::new(&objects);
    let horizon = wait_for_value(
        "the horizon passes the last commit",
        LONG_TIMEOUT,
        async || {
            let record = catalog.read_stored_tenant("ledger").await.unwrap();
            let branch = record.find_live_branch("main").unwrap();
            let cut = branch.horizon.cut;
            (cut.max_commit_time >= branch.log_configuration.base?.max_commit_time)
                .then_some(cut.lsn)
        },
    )
    .await;
    // A recovery from a backup that has lost such an object leaves this state.
    for (start, end) in database.list_log_ranges(&cluster).await {
        if end <= horizon.0 {
            let object_key = format!("log/{}/{end:016x}-{start:016x}", database.infix);
            objects.delete_object(&object_key).await.unwrap();
        }
    }

    cluster.run_command(&["up", "--detach", "--backup"]).await;
    wait_for_backup(&cluster).await;
    lose_region(&cluster).await;
    cluster.run_command(&["recover", "--confirm"]).await;
    cluster.start_all_nodes().await;
    database.check_head().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn first_copy_completes_after_a_recovery_has_accepted_a_gap() {
    let (cluster, main) = start_idle_tenant().await;
    let record = catalog::Catalog::new(&connect_backup(&cluster));
    let record = record.read_stored_tenant("shop").await.unwrap();
    let branch_point = record.find_live_branch("third").unwrap().start.lsn;
    wait_for_value("the layers cover the gap", LONG_TIMEOUT, async || {
        let root = read_backup_root(&cluster, &main).await?;
        (root.get_durable_lsn() >= branch_point).then_some(())
    })
    .await;
    lose_region(&cluster).await;
    for path in list_first_log_files(&cluster) {
        std::fs::remove_file(path).unwrap();
    }
    (cluster.run_command(&["recover", "--confirm", "--skip-damaged"])).await;
    cluster.start_all_nodes().await;

    let rows = read_rows(&main).await;
    wait_for_backup(&cluster).await;
    cluster.run_command(&["recover", "--drill"]).await;
    lose_region(&cluster).await;
    cluster.run_command(&["recover", "--confirm"]).await;
    cluster.start_all_nodes().await;
    assert_eq!(read_rows(&main).await, rows);
}

#[tokio::test(flavor = "multi_thread")]
async fn first_copy_completes_after_the_primary_has_lost_a_log_object() {
    let (cluster, database, key) = crate::reingest::create_parked_log().await;
    let objects = cluster.connect_object_store();
    let lost = objects.get_object(&key).await.unwrap().unwrap();
    objects.delete_object(&key).await.unwrap();
    start_backup_beside_a_gap(&cluster).await;

    objects.put_object(&key, lost.bytes).await.unwrap();
    wait_for_backup(&cluster).await;
    lose_region(&cluster).await;
    cluster.run_command(&["recover", "--confirm"]).await;
    cluster.start_all_nodes().await;
    database.check_head().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_without_a_damaged_log_object_recovers_the_head_from_its_layers() {
    let (cluster, database, key) = crate::reingest::create_parked_log().await;
    crate::damage::flip_bit(&cluster, &key);
    start_backup_beside_a_gap(&cluster).await;
    lose_region(&cluster).await;
    expect_refusals(&cluster, "has a gap").await;
    (cluster.run_command(&["recover", "--confirm", "--skip-damaged"])).await;
    cluster.start_all_nodes().await;
    database.check_head().await;
}

/// Returns once the backup's time has passed the audit that finds the gap.
async fn start_backup_beside_a_gap(cluster: &TestCluster) {
    cluster.run_command(&["up", "--detach", "--backup"]).await;
    cluster.stop_node("backup-1").await;
    let environment = [("BUNTING_BACKUP_LAYER_INTERVAL", "1s")];
    (cluster.start_node_with_environment("backup-1", &environment)).await;
    wait_for_value("the audit finds the gap", LONG_TIMEOUT, async || {
        let log = cluster.read_log("backup-1");
        log.contains("the primary lacks it too").then_some(())
    })
    .await;
    let now = get_current_time();
    wait_for_value("the backup's time advances", LONG_TIMEOUT, async || {
        // The controller may not have listed the backup node yet.
        let status = cluster.try_run(&["backup", "status"]).await.ok()?;
        status["complete_until"].as_str()?;
        (parse_time(&status["complete_until"]) > now).then_some(())
    })
    .await;
    let refusal = cluster.expect_failure(&["recover", "--drill"]).await;
    assert!(refusal.get_message().contains("has a gap"), "{refusal:?}");
}

/// The first log object may end before the table's creation.
async fn read_prefix(branch: &Branch) -> String {
    let sql = "CREATE TABLE IF NOT EXISTS items (id serial, name text)";
    let client = branch.wait_for_connection().await;
    client.batch_execute(sql).await.unwrap();
    read_rows(branch).await
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_without_an_inventory_gets_one_and_then_copies_again_what_it_loses() {
    let (cluster, main) = start_idle_tenant().await;
    // Release 0.2.0 writes neither an inventory nor a claim.
    cluster.stop_node("backup-1").await;
    let objects = connect_backup(&cluster);
    let object = objects.get_object(STATE_KEY).await.unwrap().unwrap();
    let mut state = BackupState::decode(&object.bytes).unwrap();
    state.inventory_slots = SlotSet::default();
    (objects.put_object(STATE_KEY, state.encode().into()).await).unwrap();
    objects.delete_prefix("backup/inventory").await.unwrap();
    objects.delete_object("backup/claim").await.unwrap();
    let drill = cluster.run_command(&["recover", "--drill"]).await;
    assert_eq!(drill["has_inventory"], false);
    cluster.start_node("backup-1").await;
    assert_eq!(wait_for_backup(&cluster).await["has_inventory"], true);

    for prefix in [
        "log",
        "layers",
        "manifests",
        "catalog/tenants",
        "backup/inventory",
        "templates",
    ] {
        objects.delete_prefix(prefix).await.unwrap();
        let has_copy = async || !list_files(&cluster, prefix).is_empty();
        wait_until(&format!("{prefix} is copied again"), has_copy).await;
        wait_for_backup(&cluster).await;
    }
    lose_region(&cluster).await;
    cluster.run_command(&["recover", "--confirm"]).await;
    cluster.start_all_nodes().await;
    assert_eq!(read_rows(&main).await, "first,second,third,last");
}

/// Returns a tenant with two shards, whose horizon has passed the manifest from before the split.
pub async fn split_and_expire(cluster: &TestCluster) -> Database {
    let database = Database::create(cluster, 2000, 4).await;
    database.write_log(0.3 * MEGABYTE).await;
    // Cleanup makes each shard store a manifest.
    database.wait_for_expiry(cluster).await;
    (cluster.run_command(&["tenant", "split", "ledger", "--shards=2"])).await;
    database.write_log(0.3 * MEGABYTE).await;
    let (objects, key) = (
        cluster.connect_object_store(),
        format!("manifests/{}/0of1", database.infix),
    );
    wait_for_value("the horizon passes the split", LONG_TIMEOUT, async || {
        database.wait_for_expiry(cluster).await;
        let root =
            layers::ShardRoot::decode(&objects.get_object(&key).await.unwrap()?.bytes).unwrap();
        let (_, first_end) = database.list_log_ranges(cluster).await[0];
        (root.get_summary().assignment.is_none() && root.get_durable_lsn().0 < first_end)
            .then_some(())
    })
    .await;
    database.wait_for_expiry(cluster).await;
    database
}

#[tokio::test(flavor = "multi_thread")]
async fn first_copy_follows_a_split_and_a_recovery_needs_each_manifest() {
    let cluster = configure_cleanup(Duration::from_secs(5)).start().await;
    let other = crate::disasters::create_tenant(&cluster, "other").await;
    let database = split_and_expire(&cluster).await;
    // The time at which cleanup deletes the split shard's runs depends on compaction. The manifest of
    // another tenant names runs that this one lacks, too.
    let prefix = format!("manifests/{}", other.json["tenant_id"].as_str().unwrap());
    let root = wait_for_value(
        "the other tenant has a manifest",
        LONG_TIMEOUT,
        async || {
            let mut listing = list_objects(&cluster, &prefix).await.into_iter();
            listing.find(|info| info.key.ends_with("/0of1"))
        },
    );
    let objects = cluster.connect_object_store();
    let root = objects.get_object(&root.await.key).await.unwrap().unwrap();
    let key = format!("manifests/{}/0of1", database.infix);
    objects.put_object(&key, root.bytes).await.unwrap();
    cluster.run_command(&["up", "--detach", "--backup"]).await;
    wait_for_backup(&cluster).await;
    lose_region(&cluster).await;
    let mut paths = list_files(&cluster, "manifests").into_iter();
    let path = paths.find(|it| it.ends_with("1of2.object")).unwrap();
    let content = std::fs::read(&path).unwrap();
    std::fs::remove_file(&path).unwrap();
    expect_refusals(&cluster, "a manifest under manifests/").await;
    std::fs::write(path, content).unwrap();
    cluster.run_command(&["recover", "--confirm"]).await;
    cluster.start_all_nodes().await;
    database.check_head().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn earliest_instant_is_restorable_if_the_manifests_are_newer_than_the_record() {
    let cluster = configure_cleanup(Duration::from_secs(5))
        .with_arguments(["--backup"])
        .with_environment("BUNTING_BACKUP_LAYER_INTERVAL", "1s")
        .start()
        .await;
    let database = Database::create(&cluster, 200, 1).await;
    let start_time = get_current_time();
    wait_for_backup(&cluster).await;
    cluster.stop_node("backup-1").await;
    let earlier_files = ["catalog/tenants", "backup/inventory", "backup/state.object"];
    let earlier_files = earlier_files.iter().flat_map(|it| list_files(&cluster, it));
    let earlier_files =
        Vec::from_iter(earlier_files.map(|path| (std::fs::read(&path).unwrap(), path)));
    cluster.start_node("backup-1").await;
    database.write_log(0.1 * MEGABYTE).await;
    let head_lsn = read_flushed_lsn(&database.branch.connect_client().await).await;
    let (objects, key) = (
        connect_backup(&cluster),
        format!("manifests/{}/0of1", database.infix),
    );
    let load = database.start_load(0.02 * MEGABYTE).await;
    wait_for_value("the backup has a later horizon", LONG_TIMEOUT, async || {
        let root = layers::ShardRoot::decode(&objects.get_object(&key).await.unwrap()?.bytes);
        (root.unwrap().get_summary().horizon.0 > head_lsn).then_some(())
    })
    .await;
    load.stop_writers().await.unwrap();
    (cluster.run_command(&["retention", "set", "1h"])).await;
    wait_for_backup(&cluster).await;
    lose_region(&cluster).await;
    for (content, path) in earlier_files {
        std::fs::write(path, content).unwrap();
    }

    cluster.run_command(&["recover", "--confirm"]).await;
    cluster.start_all_nodes().await;
    let shown = cluster.show_branch(&database.branch).await;
    let earliest = parse_time(&shown["earliest_restorable"]);
    assert!(earliest > start_time, "{shown}");
    database.check_restores(&cluster, vec![earliest]).await;
    cluster.run_command(&["verify", "ledger"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_that_has_lost_its_state_and_its_claim_is_not_taken_for_another_bucket() {
    let (cluster, _) = start_cluster().await;
    wait_for_backup(&cluster).await;
    cluster.stop_node("backup-1").await;
    (connect_backup(&cluster).delete_prefix("backup").await).unwrap();
    for command in [&["recover", "--drill"][..], &["node", "start", "backup-1"]] {
        let refusal = cluster.expect_failure(command).await;
        let message = refusal.get_message();
        assert!(message.contains("a backup that has lost"), "{refusal:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_time_waits_for_two_log_nodes_whose_records_are_lost() {
    let builder = TestCluster::builder().with_arguments(["--backup"]);
    let builder = builder.with_environment("BUNTING_BACKUP_LOG_DELAY", "1s");
    let cluster = builder.start().await;
    let main = crate::disasters::create_tenant(&cluster, "shop").await;
    wait_for_backup(&cluster).await;
    cluster.kill_node("log-3");
    cluster.stop_node("backup-1").await;
    insert_row(&main, "on log-1 and log-2").await;
    let commit_time = get_current_time();
    // Neither may then give the commit to log-3, or to the archive.
    for name in ["controller-1", "compute-1", "log-1", "log-2"] {
        cluster.kill_node(name);
    }
    let objects = cluster.connect_object_store();
    for key in ["nodes/log-1", "nodes/log-2"] {
        objects.delete_object(key).await.unwrap();
    }
    cluster.start_node("log-3").await;
    cluster.start_node("backup-1").await;
    let is_commit_covered = async || {
        let object = connect_backup(&cluster).get_object(STATE_KEY).await;
        let state = BackupState::decode(&object.unwrap().unwrap().bytes).unwrap();
        (state.get_complete_until()).is_some_and(|time| time.0 > commit_time.as_microsecond())
    };
    wait_until("the backup node finds its poll incomplete", async || {
        assert!(!is_commit_covered().await, "the lag omits the commit");
        (cluster.read_log("backup-1")).contains("two members of a log do not answer")
    })
    .await;
    assert!(!is_commit_covered().await, "the lag omits the commit");
}
