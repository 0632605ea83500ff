//! Logical decoding, through the SQL functions, pg_recvlogical and a stock subscriber.

use std::{process::Stdio, time::Duration};
use test_cluster::{
    Branch, TestCluster, get_postgres_program, query_rows, query_text, try_connect,
    undo::{run_target_commits, run_undo},
    wait_until,
};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};
use tokio_postgres::{Client, error::SqlState};

const CREATE_SLOT: &str = "SELECT pg_create_logical_replication_slot('feed', 'test_decoding')";
const IS_ACTIVE: &str = "SELECT active FROM pg_replication_slots";
const SLOT_STATUS: &str = "SELECT coalesce(string_agg(slot_name || ' ' || (wal_status = 'lost'), ', ' \
    ORDER BY slot_name), '') FROM pg_replication_slots";

async fn set_replication(cluster: &TestCluster, branch: &Branch, value: &str) {
    let command = ["tenant", "set", "shop", "--logical-replication", value];
    cluster.run_command(&command).await;
    cluster.suspend_compute(branch).await;
}

async fn create_publisher(cluster: &TestCluster) -> (Branch, Client) {
    let main = cluster.create_tenant("shop").await;
    set_replication(cluster, &main, "true").await;
    let client = main.connect_client().await;
    run_statements(&client, &["CREATE TABLE items (id int PRIMARY KEY)"]).await;
    (main, client)
}

async fn run_statements(client: &Client, statements: &[&str]) {
    for statement in statements {
        let result = client.batch_execute(statement).await;
        result.unwrap_or_else(|error| panic!("{statement}: {error:?}"));
    }
}

/// `function` is `get` or `peek`.
async fn list_changes(client: &Client, function: &str) -> Vec<String> {
    let query = format!(
        "SELECT split_part(data, 'INSERT: ', 2) \
        FROM pg_logical_slot_{function}_changes('feed', NULL, NULL) WHERE data LIKE 'table%'"
    );
    query_rows(client, &query).await.concat()
}

async fn kill_compute(cluster: &TestCluster, branch: &Branch) -> Client {
    let command = ["compute", "restart", "shop", "main", "--kill"];
    cluster.run_command(&command).await;
    branch.wait_for_connection().await
}

/// Returns the error of a replication command, or nothing.
async fn run_replication_command(branch: &Branch, command: &str) -> String {
    let separator = if branch.url.contains('?') { '&' } else { '?' };
    let url = format!("{}{separator}replication=database", branch.url);
    let mut psql = Command::new(get_postgres_program("psql"));
    let output = psql.args(["-X", &url, "-c", command]).output().await;
    String::from_utf8(output.unwrap().stderr).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slot_keeps_its_snapshot_and_mappings_through_crashes() {
    let cluster = TestCluster::start().await;
    let (main, client) = create_publisher(&cluster).await;
    run_statements(&client, &["GRANT pg_checkpoint TO owner", CREATE_SLOT]).await;
    let client = kill_compute(&cluster, &main).await;

    // The first transaction is open at the restart position, and the second at the confirmed one.
    let (first, second) = (main.connect_client().await, main.connect_client().await);
    let advance_slot = async || {
        run_statements(&client, &["CHECKPOINT"]).await;
        list_changes(&client, "get").await
    };
    run_statements(&first, &["BEGIN; INSERT INTO items VALUES (1)"]).await;
    assert_eq!(advance_slot().await, [""; 0]);
    run_statements(&second, &["BEGIN; INSERT INTO items VALUES (2)"]).await;
    run_statements(&first, &["COMMIT"]).await;
    assert_eq!(advance_slot().await, ["id[integer]:1"]);
    advance_slot().await;
    advance_slot().await;
    run_statements(&second, &["COMMIT", "BEGIN; INSERT INTO items VALUES (0)"]).await;
    let statements = [
        "INSERT INTO items VALUES (3)",
        "BEGIN; ALTER TABLE items ADD name text; INSERT INTO items VALUES (4, 'a'); COMMIT",
        "ALTER TABLE items DROP name",
        "INSERT INTO items VALUES (5)",
        "VACUUM FULL pg_class, pg_attribute",
    ];
    run_statements(&client, &statements[..1]).await;
    drop(second);
    run_statements(&client, &statements[1..]).await;
    kill_compute(&cluster, &main).await;
    cluster.kill_node("page-1");
    cluster.wipe_node("page-1");
    cluster.start_node("page-1").await;
    let client = kill_compute(&cluster, &main).await;
    let expected = ["2", "3", "4 name[text]:'a'", "5"].map(|row| format!("id[integer]:{row}"));
    assert_eq!(list_changes(&client, "get").await, expected);

    // A clean stop repeats nothing, and the setting alone loses nothing.
    set_replication(&cluster, &main, "false").await;
    let client = main.connect_client().await;
    run_statements(&client, &["INSERT INTO items VALUES (6)"]).await;
    let error = run_replication_command(&main, "IDENTIFY_SYSTEM").await;
    assert!(error.contains("--logical-replication true"), "{error}");
    set_replication(&cluster, &main, "true").await;
    let client = main.connect_client().await;
    assert_eq!(list_changes(&client, "get").await, ["id[integer]:6"]);
    run_statements(&client, &["SELECT pg_drop_replication_slot('feed')"]).await;
    let client = kill_compute(&cluster, &main).await;
    assert_eq!(query_text(&client, SLOT_STATUS).await, "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_has_no_slots_and_a_promotion_invalidates_them() {
    let cluster = TestCluster::start().await;
    let (main, client) = create_publisher(&cluster).await;
    run_statements(&client, &[CREATE_SLOT]).await;
    let copy = cluster.create_branch(&main, "copy").await;
    let copy_client = copy.connect_client().await;
    assert_eq!(query_text(&copy_client, SLOT_STATUS).await, "");

    cluster
        .run_command(&["branch", "promote", "shop", "copy"])
        .await;
    main.wait_for_connection().await;
    let client = kill_compute(&cluster, &main).await;
    assert_eq!(query_text(&client, SLOT_STATUS).await, "feed true");
    let error = run_replication_command(&main, "START_REPLICATION SLOT feed LOGICAL 0/0").await;
    assert!(error.contains("Changes are missing"), "{error}");
    let statements = [
        "SELECT pg_drop_replication_slot('feed')",
        CREATE_SLOT,
        "INSERT INTO items VALUES (1)",
    ];
    run_statements(&client, &statements).await;
    let client = kill_compute(&cluster, &main).await;
    assert_eq!(list_changes(&client, "peek").await, ["id[integer]:1"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_replication_attribute_permits_only_logical_decoding() {
    let cluster = TestCluster::start().await;
    let (main, client) = create_publisher(&cluster).await;
    for command in [
        "BASE_BACKUP",
        "START_REPLICATION 0/1000000",
        "CREATE_REPLICATION_SLOT a PHYSICAL",
        "CREATE_REPLICATION_SLOT a LOGICAL plpgsql",
        "SELECT pg_create_physical_replication_slot('a')",
        "SELECT pg_create_logical_replication_slot('a', 'auto_explain', true)",
    ] {
        let error = run_replication_command(&main, command).await;
        assert!(error.contains("not supported"), "{command}: {error}");
    }
    assert_eq!(query_text(&client, SLOT_STATUS).await, "");
    let name_length = "SELECT length(current_setting('synchronous_standby_names')) > 63";
    assert_eq!(query_text(&client, name_length).await, "t");

    let statements = [
        "CREATE PUBLICATION everything FOR ALL TABLES",
        "CREATE PUBLICATION schemas",
        "ALTER PUBLICATION schemas ADD TABLES IN SCHEMA public",
        "DROP PUBLICATION everything, schemas",
        "CREATE ROLE clerk LOGIN PASSWORD 'a'; GRANT CREATE ON DATABASE app TO clerk",
    ];
    let database = query_text(&client, "SELECT current_database()").await;
    let statements =
        statements.map(|it| it.replace("DATABASE app", &format!("DATABASE {database}")));
    run_statements(&client, &statements.each_ref().map(String::as_str)).await;
    let statements = [
        "CREATE ROLE reader LOGIN REPLICATION PASSWORD 'a'",
        "ALTER ROLE reader PASSWORD 'b'",
    ];
    run_statements(&client, &statements).await;
    let reader = try_connect(&main.format_role_url("reader", "b")).await;
    run_statements(&reader.unwrap(), &[CREATE_SLOT]).await;
    for statement in [
        "CREATE ROLE other REPLICATION SUPERUSER",
        "CREATE ROLE other REPLICATION IN ROLE pg_read_server_files",
        "ALTER ROLE owner REPLICATION PASSWORD 'a'",
        "ALTER ROLE CURRENT_USER REPLICATION PASSWORD 'a'",
        "ALTER ROLE bunting_admin REPLICATION PASSWORD 'a'",
    ] {
        let error = client.batch_execute(statement).await.unwrap_err();
        assert_eq!(
            error.code(),
            Some(&SqlState::INSUFFICIENT_PRIVILEGE),
            "{statement}"
        );
    }
    let clerk = try_connect(&main.format_role_url("clerk", "a"))
        .await
        .unwrap();
    for statement in ["CREATE PUBLICATION everything FOR ALL TABLES", CREATE_SLOT] {
        let error = clerk.batch_execute(statement).await.unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::INSUFFICIENT_PRIVILEGE));
    }
}

/// Uses 1,000 transaction IDs, and waits until the slot `feed` is invalid.
async fn exceed_slot_age(client: &Client) {
    let commits = "DO $$ BEGIN FOR i IN 1..1000 LOOP \
        BEGIN INSERT INTO items VALUES (-i); EXCEPTION WHEN OTHERS THEN END; END LOOP; END $$";
    run_statements(client, &[commits]).await;
    wait_until("the slot is invalid", async || {
        query_text(client, SLOT_STATUS).await == "feed true"
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slot_without_a_consumer_does_not_block_freezing() {
    let settings = "bunting.slot_xid_age_max=1000";
    let builder = TestCluster::builder().with_environment("BUNTING_POSTGRES_SETTINGS", settings);
    let cluster = builder.start().await;
    let (_, client) = create_publisher(&cluster).await;
    run_statements(&client, &[CREATE_SLOT, "INSERT INTO items VALUES (1)"]).await;
    assert_eq!(query_text(&client, SLOT_STATUS).await, "feed false");
    exceed_slot_age(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slot_neither_fills_the_disk_nor_blocks_freezing() {
    let settings = "bunting.slot_xid_age_max=1000";
    let builder = TestCluster::builder().with_environment("BUNTING_POSTGRES_SETTINGS", settings);
    let builder = builder.with_environment("BUNTING_TEMPORARY_FILE_BUDGET", "4MiB");
    let cluster = builder.start().await;
    let (main, client) = create_publisher(&cluster).await;
    let load = "INSERT INTO items SELECT generate_series(1, 100000)";
    run_statements(&client, &[CREATE_SLOT, load]).await;
    let read = "SET LOCAL logical_decoding_work_mem = '64kB'; \
        SELECT count(*) FROM pg_logical_slot_peek_changes('feed', NULL, NULL)";
    let error = client.batch_execute(read).await.unwrap_err();
    let error = error.as_db_error().unwrap();
    assert_eq!(error.code(), &SqlState::DISK_FULL);
    assert!(error.message().contains("data file for XID"), "{error}");

    assert_eq!(query_text(&client, SLOT_STATUS).await, "feed false");
    // This consumer confirms nothing, and reconnects as soon as it is terminated.
    let hold_slot = async {
        loop {
            let mut consumer = Command::new(get_postgres_program("pg_recvlogical"));
            consumer.args([
                "--dbname",
                &main.url,
                "--slot=feed",
                "--start",
                "--no-loop",
                "--file=-",
            ]);
            consumer.args(["--status-interval=0", "--fsync-interval=0"]);
            // The decoder's files would exceed their budget.
            consumer.env("PGOPTIONS", "-c logical_decoding_work_mem=1GB");
            // It blocks once the pipe is full.
            let mut child = consumer
                .stdout(Stdio::piped())
                .kill_on_drop(true)
                .spawn()
                .unwrap();
            let _output = child.stdout.take();
            wait_until("the consumer starts or fails", async || {
                query_text(&client, IS_ACTIVE).await == "t" || child.try_wait().unwrap().is_some()
            })
            .await;
            while query_text(&client, IS_ACTIVE).await == "t" {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
    };
    let exceed_age = async {
        wait_until("the slot is active", async || {
            query_text(&client, IS_ACTIVE).await == "t"
        })
        .await;
        exceed_slot_age(&client).await;
    };
    tokio::select! {
        () = hold_slot => {}
        () = exceed_age => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_statement_reads_slots_in_any_order() {
    let cluster = TestCluster::start().await;
    let (_, client) = create_publisher(&cluster).await;
    let creation = "SELECT pg_create_logical_replication_slot('feed' || n, 'test_decoding') FROM generate_series(1, 4) n";
    run_statements(&client, &[creation, "INSERT INTO items VALUES (1)"]).await;
    let read = "SELECT count(*) FROM generate_series(4, 1, -1) n, \
        pg_logical_slot_peek_changes('feed' || n, NULL, NULL) WHERE data LIKE 'table%'";
    assert_eq!(query_text(&client, read).await, "4");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_confirmation_moves_the_restart_position_past_its_batch() {
    let cluster = TestCluster::start().await;
    let (main, client) = create_publisher(&cluster).await;
    run_statements(&client, &[CREATE_SLOT]).await;
    for (first_id, is_streamed) in [(0, false), (10, true)] {
        let mut positions = Vec::new();
        for id in first_id..first_id + 5 {
            // A checkpoint logs the running transactions.
            run_statements(&client, &[&format!("INSERT INTO items VALUES ({id})")]).await;
            run_statements(&cluster.connect_as_operator(&main).await, &["CHECKPOINT"]).await;
            positions.push(query_text(&client, "SELECT pg_current_wal_lsn()").await);
        }
        if is_streamed {
            let mut consumer = Command::new(get_postgres_program("pg_recvlogical"));
            consumer.args([
                "--dbname",
                &main.url,
                "--slot=feed",
                "--start",
                "--no-loop",
                "--file=-",
            ]);
            let output = consumer
                .args(["--endpos", &positions[4]])
                .output()
                .await
                .unwrap();
            assert!(output.status.success(), "{output:?}");
        } else {
            assert_eq!(list_changes(&client, "get").await.len(), 5);
        }
        let has_passed = format!(
            "SELECT restart_lsn >= '{}' FROM pg_replication_slots",
            positions[1]
        );
        wait_until("the slot restarts in its batch", async || {
            query_text(&client, &has_passed).await == "t"
        })
        .await;
    }
}

/// A clean stop advances each slot that can advance.
#[tokio::test(flavor = "multi_thread")]
async fn an_idle_slot_passes_an_analysis_and_no_change() {
    const READ: &str = "FROM pg_logical_slot_get_changes('feed', NULL, NULL)";
    let builder =
        TestCluster::builder().with_environment("BUNTING_POSTGRES_SETTINGS", "autovacuum=off");
    let cluster = builder.start().await;
    let (main, mut client) = create_publisher(&cluster).await;
    let setup = [
        "CREATE FUNCTION add_item() RETURNS int LANGUAGE sql AS 'INSERT INTO public.items VALUES (random() * 2e9) RETURNING 1'",
        "CREATE FUNCTION get_key(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public.add_item(); END'",
        "CREATE TABLE writers AS SELECT 1 AS id; CREATE INDEX ON writers (get_key(id))",
        CREATE_SLOT,
    ];
    run_statements(&client, &setup).await;
    for statement in [
        "ANALYZE writers",
        "CREATE TABLE copies AS SELECT 1",
        "DELETE FROM copies",
        "TRUNCATE copies",
        "DO $$BEGIN COMMIT; PERFORM add_item(); COMMIT; END$$",
    ] {
        run_statements(&client, &[statement, "ANALYZE items"]).await;
        // The second server has not seen the commit.
        for _ in 0..2 {
            cluster.suspend_compute(&main).await;
            client = main.connect_client().await;
        }
        let query = format!("SELECT count(*) > 0 {READ} WHERE data LIKE 'table%'");
        assert_eq!(query_text(&client, &query).await, "t", "{statement}");
    }
    run_statements(&client, &["ANALYZE items"]).await;
    cluster.suspend_compute(&main).await;
    let client = main.connect_client().await;
    let is_ordered = "SELECT restart_lsn <= confirmed_flush_lsn FROM pg_replication_slots";
    assert_eq!(query_text(&client, is_ordered).await, "t");
    run_statements(&client, &["INSERT INTO items VALUES (-1)"]).await;
    let query = format!("SELECT string_agg(split_part(data, ' ', 1), ' ') {READ}");
    assert_eq!(query_text(&client, &query).await, "BEGIN table COMMIT");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_change_or_position_is_sent_before_its_quorum() {
    let cluster = TestCluster::start().await;
    let (main, client) = create_publisher(&cluster).await;
    run_statements(&client, &[CREATE_SLOT]).await;
    let mut consumer = Command::new(get_postgres_program("pg_recvlogical"))
        .args(["--dbname", &main.url, "--slot=feed", "--start", "--file=-"])
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(consumer.stdout.take().unwrap()).lines();
    let mut read_row = async || loop {
        let line = lines.next_line().await.unwrap().unwrap();
        if let Some((_, row)) = line.split_once("INSERT: id[integer]:") {
            return row.to_owned();
        }
    };
    run_statements(&client, &["INSERT INTO items VALUES (1)"]).await;
    assert_eq!(read_row().await, "1");

    // Both requests arrive within the read lease.
    let observer = main.connect_client().await;
    query_text(&observer, "SELECT 1").await;
    cluster.pause_node("log-1");
    cluster.pause_node("log-2");
    tokio::select! {
        result = client.batch_execute("INSERT INTO items VALUES (2)") => panic!("{result:?}"),
        lsn = query_text(&observer, "SELECT pg_sleep(0.02)::text || pg_current_wal_lsn()") => panic!("{lsn}"),
        row = read_row() => panic!("{row}"),
        () = tokio::time::sleep(Duration::from_secs(1)) => {}
    }
    cluster.resume_node("log-1");
    cluster.resume_node("log-2");
    assert_eq!(read_row().await, "2");

    // A consumer that confirms nothing does not make a suspension fail.
    let pid = rustix::process::Pid::from_raw(consumer.id().unwrap() as i32).unwrap();
    rustix::process::kill_process(pid, rustix::process::Signal::STOP).unwrap();
    run_statements(&client, &["INSERT INTO items VALUES (3)"]).await;
    cluster.suspend_compute(&main).await;
    let host_log = cluster.read_log("compute-1");
    assert!(!host_log.contains("clean shutdown failed"), "{host_log}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stock_subscriber_follows_through_a_suspension_a_move_and_a_failover() {
    let builder = TestCluster::builder().with_arguments(["--compute-hosts", "2"]);
    let cluster = builder.with_short_timeouts().start().await;
    let (main, client) = create_publisher(&cluster).await;
    let statements = [
        "INSERT INTO items SELECT generate_series(1, 1000)",
        "CREATE PUBLICATION everything FOR ALL TABLES",
    ];
    run_statements(&client, &statements).await;
    let subscriber = stock_postgres::StockPostgres::initialize(
        "max_logical_replication_workers = 4\nwal_retrieve_retry_interval = 100ms",
    );
    subscriber.start();
    subscriber.run_sql(&format!(
        "CREATE TABLE items (id int PRIMARY KEY);
        CREATE SUBSCRIPTION bunting_log_quorum CONNECTION '{}' PUBLICATION everything;",
        main.url
    ));
    let digest = "SELECT count(*) || ' ' || sum(id) FROM items";
    for step in 0..4 {
        let client = main.wait_for_connection().await;
        let statements = [
            "INSERT INTO items SELECT max(id) + generate_series(1, 20000) FROM items",
            "DELETE FROM items WHERE id % 7 = 0",
        ];
        run_statements(&client, &statements).await;
        let expected = query_text(&client, digest).await;
        let host = cluster.show_running_branch(&main).await["compute"]["host"].take();
        match step {
            0 => {}
            1 => cluster.suspend_compute(&main).await,
            2 => drop(
                cluster
                    .run_command(&["compute", "move", "shop", "main"])
                    .await,
            ),
            _ => cluster.kill_node(host.as_str().unwrap()),
        }
        wait_until("the subscriber has all rows", async || {
            subscriber.run_sql(digest) == expected
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_publication_of_all_tables_has_the_rows_of_an_undo_and_not_its_ledger() {
    let cluster = TestCluster::start().await;
    let (main, client) = create_publisher(&cluster).await;
    let statements = [
        "INSERT INTO items SELECT generate_series(1, 1000)",
        "CREATE PUBLICATION everything FOR ALL TABLES",
    ];
    run_statements(&client, &statements).await;
    let undo_delete = async |condition: &str| {
        let undo = run_target_commits(&main, &format!("DELETE FROM items WHERE {condition}")).await;
        run_undo(&cluster, &undo, &[]).await.unwrap();
        run_undo(&cluster, &undo, &["--apply"]).await.unwrap();
    };
    undo_delete("id > 500").await;

    let subscriber =
        stock_postgres::StockPostgres::initialize("max_logical_replication_workers = 4");
    subscriber.start();
    subscriber.run_sql(&format!(
        "CREATE TABLE items (id int PRIMARY KEY);
        CREATE SUBSCRIPTION feed CONNECTION '{}' PUBLICATION everything;",
        main.url
    ));
    let state = "SELECT string_agg(srsubstate::text, '') FROM pg_subscription_rel";
    wait_until("the subscriber has copied the table", async || {
        subscriber.run_sql(state) == "r"
    })
    .await;
    undo_delete("id <= 100").await;
    run_statements(&client, &["INSERT INTO items VALUES (1001)"]).await;
    wait_until("the subscriber has all rows", async || {
        subscriber.run_sql("SELECT count(*) || ' ' || sum(id) FROM items") == "1001 501501"
    })
    .await;
}
