//! The first start logs the unlogged rows that the previous release has saved or staged.

use std::time::Duration;

use test_cluster::{
    get_binary_path, get_current_time, get_earlier_binary_path, query_i64, query_rows, try_connect,
    wait_until,
};
use tokio::task::JoinSet;

use crate::unlogged::LIST_UNLOGGED;
use crate::*;

/// More than the state object holds itself, so that the state has page objects.
pub const ROW_COUNT: u64 = 6000;
const DENY_UPLOADS: [&str; 3] = ["--denial-rate=1", "--method=PUT", "--prefix=compute/"];
pub const REFUSAL: &str = "upgrade every node first";
pub const SUSPEND: [&str; 4] = ["compute", "suspend", "shop", "main"];
pub const RESTART: [&str; 4] = ["compute", "restart", "shop", "main"];

/// `SET LOGGED` fails on the cycle of foreign keys, and on the index whose function now raises an error.
const SCHEMA: &str = "
    CREATE UNLOGGED TABLE parents (id serial PRIMARY KEY, child int, document text);
    CREATE UNLOGGED TABLE children (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, parent int REFERENCES parents);
    ALTER TABLE parents ADD FOREIGN KEY (child) REFERENCES children;
    INSERT INTO parents (document) SELECT string_agg(make_payload(id), '') FROM generate_series(1, 50) id;
    INSERT INTO children (parent) SELECT 1 FROM generate_series(1, 10);
    UPDATE parents SET child = 3;
    CREATE FUNCTION compute_key(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN id; END';
    CREATE INDEX ON children (compute_key(id));
    CREATE OR REPLACE FUNCTION compute_key(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
        $$ BEGIN RAISE 'a function has run as %', current_user; END $$;
    CREATE UNLOGGED TABLE shapes AS SELECT id, point(id % 97, id % 89) AS location, ARRAY[id % 7] AS tags
        FROM generate_series(1, 20000) id;
    CREATE INDEX ON shapes USING gist (location); CREATE INDEX ON shapes USING spgist (location);
    CREATE INDEX ON shapes USING gin (tags); CREATE INDEX ON shapes USING brin (id); CREATE INDEX ON shapes USING hash (id);
    INSERT INTO shapes TABLE shapes; DELETE FROM shapes WHERE id % 5 = 0;
    CREATE TABLE events (id int) PARTITION BY LIST (id);
    CREATE UNLOGGED TABLE other_events PARTITION OF events DEFAULT; INSERT INTO events VALUES (7)";
const SUMMARY: &str = "SET enable_seqscan = off;
    SELECT md5(string_agg(parents::text, '')), (SELECT sum(id) FROM children), (TABLE events),
        (SELECT count(*) FROM shapes WHERE location <@ box '(0, 0), (50, 50)'),
        (SELECT count(*) FROM shapes WHERE tags @> '{3}'), (SELECT count(*) FROM shapes WHERE id = 77),
        (SELECT count(*) FROM shapes WHERE id < 500) FROM parents";

/// Returns a cluster of the previous release whose branch runs on `compute-1`, with unlogged rows.
pub async fn start_earlier_cluster() -> (TestCluster, Branch) {
    let cluster = TestCluster::builder().start_earlier_release().await;
    let (main, client) = create_tenant(&cluster).await;
    load_table(&client, "UNLOGGED", "items", ROW_COUNT).await;
    (cluster, main)
}

pub async fn upgrade_node(cluster: &mut TestCluster, name: &str) {
    cluster.set_binary(get_binary_path());
    cluster.stop_node(name).await;
    cluster.start_node(name).await;
}

/// Checks that `items` has its rows, and that they are in the log.
pub async fn check_converted(cluster: &TestCluster, branch: &Branch) {
    let client = branch.wait_for_connection().await;
    assert_eq!(query_rows(&client, LIST_UNLOGGED).await, [[""; 0]; 0]);
    check_table(&client, "items", ROW_COUNT).await;
    check_table(&crash_compute(cluster, branch).await, "items", ROW_COUNT).await;
}

/// Connects until the result is dropped.
pub fn connect_repeatedly(branch: &Branch) -> JoinSet<()> {
    let (url, mut tasks) = (branch.url.clone(), JoinSet::new());
    tasks.spawn(async move {
        loop {
            drop(try_connect(&url).await);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
    tasks
}

pub fn count_log_lines(cluster: &TestCluster, text: &str) -> usize {
    cluster.read_log("compute-1").matches(text).count()
}

/// Kills `compute-1` once a conversion has run on it for `duration`.
pub async fn interrupt_conversion(cluster: &TestCluster, branch: &Branch, duration: Duration) {
    let count_conversions = || count_log_lines(cluster, "converting the unlogged relations");
    let earlier_count = count_conversions();
    let _client = connect_repeatedly(branch);
    wait_until("a conversion starts", async || {
        count_conversions() > earlier_count
    })
    .await;
    tokio::time::sleep(duration).await;
    cluster.kill_node("compute-1");
    assert_eq!(count_log_lines(cluster, "converted the unlogged"), 0);
}

/// Suspends the compute, and makes a conversion wait once it has copied the pages of the state object.
pub async fn block_page_objects(cluster: &TestCluster) {
    cluster.run_command(&SUSPEND).await;
    let objects = cluster.connect_object_store();
    let listing = objects.list_objects("compute/").await.unwrap();
    let object = listing.iter().find(|it| it.key.ends_with(".pages"));
    // Their keys start with the LSN of the compute's start, and the state's with that of its stop.
    let (prefix, _) = object.unwrap().key.rsplit_once('-').unwrap();
    let prefix = format!("--prefix={prefix}");
    cluster
        .inject_faults(&["--outage", "--method=GET", &prefix])
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn conversion_keeps_every_row_of_every_database_and_runs_no_tenant_code() {
    let (mut cluster, main) = start_earlier_cluster().await;
    let client = main.connect_client().await;
    execute_sql(&client, SCHEMA).await;
    execute_sql(&client, "VACUUM shapes").await;
    let failing_build = "CREATE UNIQUE INDEX CONCURRENTLY ON shapes (id)";
    client.batch_execute(failing_build).await.unwrap_err();
    let expected = query_rows(&client, SUMMARY).await;
    execute_sql(&client, "CREATE DATABASE closed").await;
    execute_sql(&client, "CREATE DATABASE invalid").await;
    for database in ["closed", "invalid"] {
        let sql = "CREATE UNLOGGED TABLE carts AS SELECT 5";
        execute_sql(&connect_to_database(&main, database).await, sql).await;
    }
    let sql = "ALTER DATABASE closed ALLOW_CONNECTIONS false CONNECTION LIMIT 0;
        ALTER DATABASE closed SET default_transaction_read_only = on;
        ALTER DATABASE closed SET role = owner; ALTER DATABASE closed SET search_path = public, pg_catalog;
        UPDATE pg_database SET datconnlimit = -2 WHERE datname = 'invalid';
        CREATE FUNCTION refuse_command() RETURNS event_trigger LANGUAGE plpgsql AS
            $$ BEGIN RAISE 'an event trigger has fired'; END $$;
        CREATE EVENT TRIGGER refusal ON ddl_command_start EXECUTE FUNCTION refuse_command();
        ALTER EVENT TRIGGER refusal ENABLE ALWAYS";
    execute_sql(&cluster.connect_as_operator(&main).await, sql).await;
    let upgrade_time = get_current_time().to_string();

    cluster.upgrade_all_nodes().await;
    let client = main.wait_for_connection().await;
    let draw_value = "SELECT nextval('parents_id_seq')";
    assert_eq!(query_i64(&client, draw_value).await, 2);
    assert_eq!(query_rows(&client, SUMMARY).await, expected);
    check_converted(&cluster, &main).await;
    let copy = cluster.create_branch(&main, "copy").await;
    for branch in [&main, &copy] {
        let client = branch.connect_client().await;
        assert_eq!(query_rows(&client, SUMMARY).await, expected);
        assert!(query_i64(&client, draw_value).await > 2);
        execute_sql(&client, "UPDATE shapes SET id = id + 1 WHERE id > 600").await;
        execute_sql(&client, "VACUUM shapes").await;
        assert_eq!(query_rows(&client, SUMMARY).await, expected);
        execute_sql(
            &client,
            "ALTER DATABASE closed ALLOW_CONNECTIONS true CONNECTION LIMIT -1",
        )
        .await;
        let closed = connect_to_database(branch, "closed").await;
        assert_eq!(query_i64(&closed, "TABLE carts").await, 5);
    }
    assert_eq!(count_log_lines(&cluster, "converting the unlogged"), 1);
    let arguments = ["history", "shop", "--since", &upgrade_time];
    let history = cluster.run_command(&arguments).await.to_string();
    assert!(history.contains("rewrite_table"), "{history}");
    assert!(!history.contains("truncate"), "{history}");
    cluster.run_command(&["verify", "shop"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn conversion_survives_repeated_losses_of_its_host() {
    let mut cluster = TestCluster::builder().start_earlier_release().await;
    let (main, client) = create_tenant(&cluster).await;
    // The conversion of this database commits, and that of the second is interrupted.
    load_table(&client, "UNLOGGED", "few_items", 10).await;
    execute_sql(&client, "CREATE DATABASE second").await;
    let client = connect_to_database(&main, "second").await;
    execute_sql(&client, PAYLOAD_FUNCTION).await;
    load_table(&client, "UNLOGGED", "items", ROW_COUNT).await;
    cluster.upgrade_all_nodes().await;
    block_page_objects(&cluster).await;
    for milliseconds in [0, 30, 2000, 0, 100] {
        interrupt_conversion(&cluster, &main, Duration::from_millis(milliseconds)).await;
        cluster.wipe_node("compute-1");
        cluster.start_node("compute-1").await;
    }
    cluster.clear_faults().await;
    main.wait_for_connection().await;
    check_table(&crash_compute(&cluster, &main).await, "few_items", 10).await;
    check_table(
        &connect_to_database(&main, "second").await,
        "items",
        ROW_COUNT,
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_conversion_fails_over_to_another_host() {
    let (mut cluster, main) = start_earlier_cluster().await;
    cluster.upgrade_all_nodes().await;
    block_page_objects(&cluster).await;
    interrupt_conversion(&cluster, &main, Duration::from_secs(2)).await;
    cluster.clear_faults().await;
    cluster.add_node("compute-host").await;
    check_converted(&cluster, &main).await;

    cluster.add_node("compute-host").await;
    cluster.kill_node("compute-2");
    check_table(&main.wait_for_connection().await, "items", ROW_COUNT).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restart_and_suspension_during_a_conversion_keep_the_rows() {
    for command in [RESTART, SUSPEND] {
        let (mut cluster, main) = start_earlier_cluster().await;
        cluster.upgrade_all_nodes().await;
        block_page_objects(&cluster).await;
        let client = connect_repeatedly(&main);
        wait_until("the conversion starts", async || {
            count_log_lines(&cluster, "converting the unlogged") > 0
        })
        .await;
        drop(client);
        let (result, ()) = tokio::join!(cluster.try_run(&command), async {
            tokio::time::sleep(Duration::from_secs(4)).await;
            cluster.clear_faults().await;
        });
        result.unwrap();
        check_converted(&cluster, &main).await;
    }
}

/// Each failed start has appended its checkpoint to the log before PostgreSQL rejects the setting.
#[tokio::test(flavor = "multi_thread")]
async fn rows_survive_the_failed_starts_of_both_releases() {
    let (mut cluster, main) = start_earlier_cluster().await;
    for is_upgraded in [false, true] {
        if is_upgraded {
            cluster.upgrade_all_nodes().await;
        }
        for setting in ["work_mem=invalid", "session_preload_libraries=missing"] {
            cluster.stop_node("compute-1").await;
            let environment = [("BUNTING_POSTGRES_SETTINGS", setting)];
            cluster
                .start_node_with_environment("compute-1", &environment)
                .await;
            let _client = connect_repeatedly(&main);
            wait_until("two starts have failed", async || {
                read_compute_metric(&cluster, "start_failures_total").await >= 2.0
            })
            .await;
        }
    }
    cluster.restart_node("compute-1").await;
    check_converted(&cluster, &main).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn start_waits_for_a_host_that_has_staged_the_rows_whichever_release_uploads_them() {
    for binary in [get_earlier_binary_path(), get_binary_path()] {
        let (mut cluster, main) = start_earlier_cluster().await;
        cluster.inject_faults(&DENY_UPLOADS).await;
        cluster.expect_failure(&SUSPEND).await;
        cluster.kill_node("compute-1");
        cluster.clear_faults().await;
        cluster.set_binary(get_binary_path());
        cluster.add_node("compute-host").await;
        let is_down = async || cluster.read_log("controller-1").contains("node is down");
        wait_until("the killed host counts as down", is_down).await;
        // The earlier release's controller fails over only to a host that has answered it.
        wait_until("the controller lists the new host", async || {
            let nodes = cluster.run_command(&["node", "list"]).await;
            nodes.to_string().contains("compute-2")
        })
        .await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        let failure = cluster.expect_failure(&RESTART).await;
        let expected = "`bunting node remove compute-1`";
        assert!(failure.get_message().contains(expected), "{failure:?}");

        cluster.set_binary(binary);
        cluster.start_node("compute-1").await;
        wait_until("the state is uploaded", async || {
            let listing = cluster
                .connect_object_store()
                .list_objects("compute/")
                .await;
            listing
                .unwrap()
                .iter()
                .any(|it| it.key.ends_with("-uploaded"))
        })
        .await;
        cluster.upgrade_all_nodes().await;
        check_converted(&cluster, &main).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_or_missing_state_fails_the_start_until_it_is_repaired() {
    let (mut cluster, main) = start_earlier_cluster().await;
    cluster.inject_faults(&DENY_UPLOADS).await;
    cluster.expect_failure(&SUSPEND).await;
    cluster.kill_node("compute-1");
    cluster.clear_faults().await;
    let host_directory = cluster.get_node("compute-1").data_dir;
    let files = walkdir::WalkDir::new(host_directory.join("staging"));
    let mut paths = files.into_iter().map(|entry| entry.unwrap().into_path());
    let path = paths
        .find(|path| path.extension() == Some("pages".as_ref()))
        .unwrap();
    let content = std::fs::read(&path).unwrap();
    std::fs::write(&path, vec![1; content.len()]).unwrap();
    cluster.upgrade_all_nodes().await;
    let failure = cluster.expect_failure(&RESTART).await;
    let expected = "compute-1 has not uploaded them yet";
    assert!(failure.get_message().contains(expected), "{failure:?}");
    assert!(count_log_lines(&cluster, "is damaged at page") > 0);
    std::fs::write(&path, content).unwrap();
    wait_until("the state is uploaded", async || {
        !path.exists() && !path.parent().unwrap().exists()
    })
    .await;

    std::fs::remove_dir_all(host_directory.join("cache/saved")).unwrap();
    let objects = cluster.connect_object_store();
    let listing = objects.list_objects("compute/").await.unwrap();
    let key = &listing
        .iter()
        .rfind(|it| it.key.ends_with("-state"))
        .unwrap()
        .key;
    let state = objects.get_object(key).await.unwrap().unwrap().bytes;
    for content in [Some("damaged"), None] {
        match content {
            Some(content) => objects.put_object(key, content.into()).await.unwrap(),
            None => objects.delete_object(key).await.unwrap(),
        }
        for arguments in [&RESTART[..], &["verify", "shop"]] {
            let failure = cluster.expect_failure(arguments).await;
            assert!(format!("{failure:?}").contains(key), "{failure:?}");
        }
    }
    objects.put_object(key, state).await.unwrap();
    check_converted(&cluster, &main).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn branch_keeps_its_rows_while_it_moves_between_hosts_of_both_releases() {
    for upgrades_controller in [false, true] {
        let (mut cluster, main) = start_earlier_cluster().await;
        cluster.add_node("compute-host").await;
        upgrade_node(&mut cluster, "compute-2").await;
        if upgrades_controller {
            upgrade_node(&mut cluster, "controller-1").await;
            let arguments = ["tenant", "set", "shop", "--unlogged-tables=ephemeral"];
            let failure = cluster.expect_failure(&arguments).await;
            assert!(failure.get_message().contains("compute-1"), "{failure:?}");
        }
        let _client = connect_repeatedly(&main);
        let arguments = ["compute", "move", "shop", "main", "--to", "compute-2"];
        wait_until("the start is refused", async || {
            drop(cluster.try_run(&arguments).await);
            cluster.read_log("compute-2").contains(REFUSAL)
        })
        .await;
        let arguments = ["compute", "move", "shop", "main", "--to", "compute-1"];
        wait_until("the branch moves", async || {
            cluster.try_run(&arguments).await.is_ok()
        })
        .await;
        // After a stall of a second, an earlier controller would move the branch to the refusing host.
        cluster.stop_node("compute-2").await;
        let client = main.wait_for_connection().await;
        check_table(&client, "items", ROW_COUNT).await;
        load_table(&client, "UNLOGGED", "later", ROW_COUNT).await;
        assert_eq!(query_rows(&client, LIST_UNLOGGED).await.len(), 8);
        cluster.start_node("compute-2").await;
        for name in "compute-1 controller-1 log-1 log-2 log-3 page-1 proxy-1".split(' ') {
            upgrade_node(&mut cluster, name).await;
        }
        check_converted(&cluster, &main).await;
        check_table(&main.connect_client().await, "later", ROW_COUNT).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn marker_is_void_once_a_later_term_has_served_the_branch() {
    let (mut cluster, main) = start_earlier_cluster().await;
    cluster.upgrade_all_nodes().await;
    block_page_objects(&cluster).await;
    interrupt_conversion(&cluster, &main, Duration::from_secs(2)).await;
    // It would repeat the client's start.
    cluster.kill_node("proxy-1");
    let objects = cluster.connect_object_store();
    cluster.clear_faults().await;
    let mut saved_objects = Vec::new();
    for info in objects.list_objects("compute/").await.unwrap() {
        let object = objects.get_object(&info.key).await.unwrap().unwrap();
        saved_objects.push((info.key, object.bytes));
    }
    let set_mode = async |mode| {
        let arguments = ["tenant", "set", "shop", "--unlogged-tables", mode];
        cluster.run_command(&arguments).await;
    };
    cluster.start_node("compute-1").await;
    set_mode("ephemeral").await;
    cluster.start_node("proxy-1").await;
    check_table(&main.wait_for_connection().await, "items", 0).await;
    cluster.kill_node("compute-1");
    // As if that start had failed to delete them.
    for (key, bytes) in saved_objects {
        objects.put_object(&key, bytes).await.unwrap();
    }
    cluster.start_node("compute-1").await;
    set_mode("logged").await;
    check_table(&main.wait_for_connection().await, "items", 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn start_after_a_crash_waits_for_no_host_and_removes_the_files_of_an_aborted_table() {
    let (mut cluster, main) = start_earlier_cluster().await;
    let session = main.connect_client().await;
    execute_sql(
        &session,
        "BEGIN; CREATE UNLOGGED TABLE aborted (id int PRIMARY KEY)",
    )
    .await;
    execute_sql(&main.connect_client().await, "CREATE TABLE flushed ()").await;
    cluster.kill_node("compute-1");
    cluster.set_binary(get_binary_path());
    let host = cluster.add_node("compute-host").await;
    check_table(&main.wait_for_connection().await, "items", 0).await;
    cluster
        .inject_faults(&["--outage", "--prefix=compute/"])
        .await;
    let client = crash_compute(&cluster, &main).await;
    assert_eq!(query_rows(&client, LIST_UNLOGGED).await, [[""; 0]; 0]);
    assert_eq!(
        cluster
            .read_log(&host)
            .matches("converting the unlogged")
            .count(),
        1
    );
}
