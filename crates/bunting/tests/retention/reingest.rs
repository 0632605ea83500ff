//! A page node with a planted redo bug stores wrong pages, and `bunting reingest` replaces them.

use std::time::Duration;

use test_cluster::{
    Branch, Client, TestCluster, get_current_time, query_i64, wait_for_value, wait_until,
};

use crate::support::*;

const MARKER: &str = "an intact value";
const ROW_COUNT: i64 = 200;
const PAGE_NODES: [&str; 2] = ["page-1", "page-2"];

/// Each page gets so many updates that a flush stores an image of it.
async fn write_table(client: &Client, name: &str) {
    let sql = format!(
        "CREATE TABLE {name} (id int, counter int, body text) WITH (fillfactor = 50);
         INSERT INTO {name} SELECT id, 0, '{MARKER}' FROM generate_series(1, {ROW_COUNT}) id"
    );
    client.batch_execute(&sql).await.unwrap();
    for _ in 0..20 {
        let sql = format!("UPDATE {name} SET counter = counter + 1");
        client.batch_execute(&sql).await.unwrap();
    }
}

async fn count_intact_rows(branch: &Branch, table: &str) -> i64 {
    let sql = format!("SELECT count(*) FROM {table} WHERE counter = 20 AND body = '{MARKER}'");
    query_i64(&branch.wait_for_connection().await, &sql).await
}

async fn restart_page_nodes(cluster: &TestCluster, planted_text: &str) {
    for name in PAGE_NODES {
        cluster.stop_node(name).await;
        let environment = [("BUNTING_PLANTED_REDO_BUG", planted_text)];
        cluster
            .start_node_with_environment(name, &environment)
            .await;
    }
}

async fn open_instant(cluster: &TestCluster, main: &Branch, time: jiff::Timestamp) -> Branch {
    let arguments = ["branch", "url", "shop", "main", "--at", &time.to_string()];
    let url = cluster.run_command(&arguments).await["url"]
        .as_str()
        .unwrap()
        .to_owned();
    Branch {
        url,
        ..main.clone()
    }
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(
    not(debug_assertions),
    ignore = "only a debug build has the planted bug"
)]
async fn reingest_replaces_the_wrong_pages_of_all_branches_and_caches() {
    let cluster = TestCluster::builder()
        .with_arguments(["--page-nodes=2"])
        .with_environment("BUNTING_ARCHIVE_INTERVAL", "300ms")
        .with_environment("BUNTING_STANDBY_SIZE_MIN", "1KiB")
        .start()
        .await;
    let main = cluster.create_tenant("shop").await;
    cluster
        .run_command(&["tenant", "split", "shop", "--shards=2"])
        .await;
    write_table(&main.connect_client().await, "earlier").await;
    cluster.suspend_compute(&main).await;
    restart_page_nodes(&cluster, "").await;
    tokio::time::sleep(Duration::from_secs(3)).await;

    let since = get_current_time().to_string();
    restart_page_nodes(&cluster, MARKER).await;
    write_table(&main.wait_for_connection().await, "orders").await;
    let time = get_current_time();
    let child = cluster.create_branch(&main, "child").await;
    write_table(&child.connect_client().await, "items").await;
    for (branch, table) in [(&main, "orders"), (&child, "items")] {
        // A read from the page nodes waits for their ingest.
        cluster.suspend_compute(branch).await;
        assert_eq!(count_intact_rows(branch, table).await, 0);
        cluster.suspend_compute(branch).await;
    }
    restart_page_nodes(&cluster, "").await;
    let instant = open_instant(&cluster, &main, time).await;
    let tables = [
        (&main, "orders"),
        (&child, "orders"),
        (&child, "items"),
        (&instant, "orders"),
    ];
    // This also fills the computes' caches with wrong pages.
    for (branch, table) in tables {
        assert!(
            count_intact_rows(branch, table).await < ROW_COUNT,
            "{table} of {}",
            branch.url
        );
    }
    write_table(&main.connect_client().await, "later").await;

    let result = cluster
        .run_command(&["reingest", "shop", "--since", &since])
        .await;
    assert_eq!(
        (&result["kept_layer_count"], &result["is_cleanup_held"]),
        (&0.into(), &false.into())
    );
    assert!(
        parse_lsn(&result["branches"][0]["start_lsn"]) > parse_lsn(&main.json["lsn"]),
        "{result}"
    );
    for is_cold in [false, true] {
        if is_cold {
            wipe_caches(&cluster).await;
        }
        for (branch, table) in tables
            .into_iter()
            .chain([(&main, "earlier"), (&main, "later")])
        {
            assert_eq!(
                count_intact_rows(branch, table).await,
                ROW_COUNT,
                "{table} of {}",
                branch.url
            );
        }
    }
    cluster.run_command(&["verify", "shop"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn hold_keeps_the_log_for_a_reingest_from_the_horizon_under_load() {
    const RETENTION: Duration = Duration::from_secs(5);
    let cluster = configure_cleanup(RETENTION).start().await;
    let database = Database::create(&cluster, 1000, 4).await;
    let load = database.start_load(0.3 * MEGABYTE).await;
    database.wait_for_log(0.5 * MEGABYTE).await;
    database.wait_for_expiry(&cluster).await;
    let hold = cluster.run_command(&["tenant", "hold", "ledger"]).await;
    assert_eq!(hold["is_cleanup_held"], true);
    let count_cleanups = async || {
        cluster
            .read_metric("controller-1", "bunting_controller_held_cleanups_total")
            .await
    };
    wait_until("a cleanup is held", async || count_cleanups().await > 0.0).await;
    let first_range = database.list_log_ranges(&cluster).await[0];
    tokio::time::sleep(RETENTION).await;

    let result = cluster.run_command(&["reingest", "ledger"]).await;
    load.stop_writers().await.unwrap_err();
    let start_lsn = parse_lsn(&result["branches"][0]["start_lsn"]);
    assert!(
        (first_range.0..=first_range.1).contains(&start_lsn),
        "{result} {first_range:?}"
    );
    assert_eq!(result["is_cleanup_held"], true);
    database.check_head().await;
    database.write_log(0.3 * MEGABYTE).await;
    database
        .check_restores(&cluster, vec![get_current_time()])
        .await;
    cluster
        .run_command(&["history", "ledger", "--all-commits"])
        .await;
    assert_eq!(database.list_log_ranges(&cluster).await[0], first_range);

    cluster.run_command(&["tenant", "release", "ledger"]).await;
    database.wait_for_expiry(&cluster).await;
    wipe_caches(&cluster).await;
    database.check_head().await;
    cluster.run_command(&["verify", "ledger"]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[cfg_attr(
    not(debug_assertions),
    ignore = "only a debug build has the planted bug"
)]
async fn reingest_succeeds_only_once_it_survives_the_loss_of_the_bucket() {
    let cluster = TestCluster::builder()
        .with_arguments(["--page-nodes=2", "--backup"])
        .with_environment("BUNTING_ARCHIVE_INTERVAL", "300ms")
        .with_environment("BUNTING_BACKUP_LAYER_INTERVAL", "1s")
        .start()
        .await;
    restart_page_nodes(&cluster, MARKER).await;
    let main = cluster.create_tenant("shop").await;
    write_table(&main.wait_for_connection().await, "orders").await;
    cluster.suspend_compute(&main).await;
    assert_eq!(count_intact_rows(&main, "orders").await, 0);
    cluster.suspend_compute(&main).await;
    restart_page_nodes(&cluster, "").await;
    let options = cluster.open_local_cluster().get_backup_store_options();
    let backup = object_client::ObjectClient::new(&options).unwrap();
    let primary = cluster.connect_object_store();
    wait_until("the backup has the wrong layers", async || {
        let key = &list_objects(&cluster, "manifests").await[0].key;
        let (copy, original) =
            tokio::try_join!(backup.get_object(key), primary.get_object(key)).unwrap();
        copy.map(|it| it.bytes) == original.map(|it| it.bytes)
    })
    .await;

    cluster.kill_node("backup-1");
    let failure = cluster.expect_failure(&["reingest", "shop"]).await;
    assert!(
        failure.get_message().contains("backup status"),
        "{failure:?}"
    );
    assert_eq!(count_intact_rows(&main, "orders").await, ROW_COUNT);
    cluster.start_node("backup-1").await;
    cluster.run_command(&["reingest", "shop"]).await;
    cluster.run_command(&["down", "--kill"]).await;
    cluster.wipe_node("object-store");
    cluster.run_command(&["recover", "--confirm"]).await;
    cluster.start_all_nodes().await;
    assert_eq!(count_intact_rows(&main, "orders").await, ROW_COUNT);
}

/// Returns where the layers of the only shard end.
async fn read_durable_lsn(cluster: &TestCluster, database: &Database) -> Option<u64> {
    let key = format!("manifests/{}/0of1", database.infix);
    let object = cluster.connect_object_store().get_object(&key).await;
    let root = layers::ShardRoot::decode(&object.unwrap()?.bytes).unwrap();
    Some(root.get_durable_lsn().0)
}

/// Returns a branch whose layers cover a log object that has no other copy, and that object's key.
pub async fn create_parked_log() -> (TestCluster, Database, String) {
    create_parked_log_with(&[]).await
}

async fn create_parked_log_with(arguments: &[&str]) -> (TestCluster, Database, String) {
    let cluster = TestCluster::builder()
        .with_arguments(arguments.iter().copied())
        .with_environment("BUNTING_ARCHIVE_INTERVAL", "300ms")
        .with_environment("BUNTING_PARK_AFTER", "300ms")
        .with_environment("BUNTING_PAGE_FLUSH_INTERVAL", "1s")
        .start()
        .await;
    let database = Database::create(&cluster, 100, 1).await;
    let has_log = async || !database.list_objects(&cluster, "log").await.is_empty();
    wait_until("the log is archived", has_log).await;
    // The page node ingests that log for the next start.
    cluster.suspend_compute(&database.branch).await;
    database.check_head().await;
    park_branch(&cluster, &database.branch).await;
    let (_, end_lsn) = database.list_log_ranges(&cluster).await[0];
    wait_until("the layers cover the first object", async || {
        read_durable_lsn(&cluster, &database).await >= Some(end_lsn)
    })
    .await;
    let key = database.list_objects(&cluster, "log").await.remove(0).key;
    (cluster, database, key)
}

#[tokio::test(flavor = "multi_thread")]
async fn reingest_keeps_the_layers_if_their_log_is_damaged() {
    let (cluster, database, key) = create_parked_log().await;
    crate::damage::flip_bit(&cluster, &key);
    let failure = cluster.expect_failure(&["reingest", "ledger"]).await;
    assert!(
        failure.get_message().contains("layers are unchanged"),
        "{failure:?}"
    );
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let record = catalog.read_stored_tenant("ledger").await.unwrap();
    assert_eq!((record.reingest_count, record.cleanup_hold), (0, None));
    wipe_caches(&cluster).await;
    database.check_head().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reingest_verifies_a_log_that_wakes_during_its_first_pass() {
    let (cluster, database, _) = create_parked_log().await;
    let mut objects = database.list_objects(&cluster, "log").await;
    let last_key = objects.pop().unwrap().key;
    let prefix = format!("--prefix=log/{}/-copies", database.infix);
    (cluster.inject_faults(&["--outage", "--method=PUT", &prefix])).await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let append_damaged_log = async {
        wait_until("the command has read the record", async || {
            let tenant = catalog.read_stored_tenant("ledger").await.unwrap();
            tenant.cleanup_hold.is_some()
        })
        .await;
        database.write_log(10_000.0).await;
        park_branch(&cluster, &database.branch).await;
        for object in database.list_objects(&cluster, "log").await {
            if object.key > last_key {
                crate::damage::flip_bit(&cluster, &object.key);
            }
        }
        cluster.clear_faults().await;
    };
    let reingest = cluster.expect_failure(&["reingest", "ledger"]);
    let (failure, ()) = tokio::join!(reingest, append_damaged_log);
    // On a slow machine, the cause can be a timeout of the first pass.
    assert!(
        failure.get_message().contains("layers are unchanged"),
        "{failure:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn reingest_repairs_a_log_object_that_is_damaged_after_its_verification() {
    let (cluster, database, key) = create_parked_log().await;
    let copy_prefix = format!("log/{}/-copies", database.infix);
    let list_copies = || list_objects(&cluster, &copy_prefix);
    // The rewind waits for the end of this fault.
    let fault = ["--outage", "--method=PUT", "--prefix=manifests/"];
    cluster.inject_faults(&fault).await;
    let mut command = cluster.build_command();
    let mut first = command.args(["reingest", "ledger"]).spawn().unwrap();
    let name = key.rsplit('/').next().unwrap();
    wait_until("the verified object is copied", async || {
        list_copies()
            .await
            .iter()
            .any(|copy| copy.key.contains(name))
    })
    .await;
    crate::damage::flip_bit(&cluster, &key);
    cluster.clear_faults().await;
    // Otherwise a repetition could repair the object while the layers still exist.
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    wait_for_value(
        "the first command has dropped the layers, or has ended",
        LONG_TIMEOUT,
        async || {
            let tenant = catalog.read_stored_tenant("ledger").await.unwrap();
            (tenant.reingest_count > 0 || first.try_wait().unwrap().is_some()).then_some(())
        },
    )
    .await;

    wait_for_value("a repetition succeeds", LONG_TIMEOUT, async || {
        cluster.try_run(&["reingest", "ledger"]).await.ok()
    })
    .await;
    wait_for_value("the copies are deleted", LONG_TIMEOUT, async || {
        list_copies().await.is_empty().then_some(())
    })
    .await;
    wipe_caches(&cluster).await;
    database.check_head().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reingest_drops_no_layers_without_copies_after_a_concurrent_one_has_finished() {
    let (cluster, database, key) = create_parked_log_with(&["--controllers=2"]).await;
    let copy_prefix = format!("log/{}/-copies", database.infix);
    let has_copy = async || {
        let copies = list_objects(&cluster, &copy_prefix).await;
        let name = key.rsplit('/').next().unwrap();
        copies.iter().any(|copy| copy.key.contains(name))
    };
    let local = cluster.open_local_cluster();
    let api_urls = local.get_api_urls();
    let start_reingest = |index: usize| {
        let url = format!("{}/v1/tenants/ledger/reingest", api_urls[index]);
        let builder = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        let request = builder
            .build()
            .unwrap()
            .post(url)
            .bearer_auth(local.get_api_token());
        tokio::spawn(request.json(&serde_json::json!({})).send())
    };
    // The rewind waits for the end of this fault.
    (cluster.inject_faults(&["--outage", "--method=PUT", "--prefix=manifests/"])).await;
    let paused = start_reingest(1);
    wait_until("the verified object is copied", has_copy).await;
    cluster.pause_node("controller-2");
    cluster.clear_faults().await;
    wait_for_value("the other reingest succeeds", LONG_TIMEOUT, async || {
        let response = start_reingest(0).await.unwrap().unwrap();
        response.status().is_success().then_some(())
    })
    .await;
    let catalog = catalog::Catalog::new(&cluster.connect_object_store());
    let count_rewinds = async || {
        let tenant = catalog.read_stored_tenant("ledger").await.unwrap();
        tenant.reingest_count
    };
    let rewind_count = count_rewinds().await;

    let prefix = format!("--prefix={copy_prefix}");
    (cluster.inject_faults(&["--outage", "--method=DELETE", &prefix])).await;
    cluster.resume_node("controller-2");
    wait_for_value("the first one rewinds or ends", LONG_TIMEOUT, async || {
        (paused.is_finished() || count_rewinds().await > rewind_count).then_some(())
    })
    .await;
    // The pause can make a request of that reingest time out.
    assert!(
        count_rewinds().await == rewind_count || has_copy().await,
        "the layers are dropped, and their log has no copy"
    );
}
