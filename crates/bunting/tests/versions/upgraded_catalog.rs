//! The owners, memberships and indexes of a branch after `bunting branch upgrade`.

use std::process::Stdio;

use test_cluster::undo::{run_target_commits, run_undo};
use test_cluster::{
    Branch, Client, ProcessId, Signal, TestCluster, WAIT_TIMEOUT, connect_client, query_i64,
    query_text, try_connect, wait_for_value, wait_until,
};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};

use crate::branch_upgrade::{UPGRADE, start_with_items};
use crate::{execute_sql, expect_error};

const GRANTS: &str = "CREATE ROLE finance; CREATE ROLE analyst; CREATE ROLE intern; CREATE ROLE manager;
    GRANT finance, pg_read_all_data TO analyst; GRANT finance TO manager WITH ADMIN OPTION; CREATE EXTENSION citext";

const LIST_MEMBERSHIPS: &str = "SELECT string_agg(concat_ws(' ', member::regrole, roleid::regrole, grantor::regrole), ', '
    ORDER BY member::regrole::text, roleid::regrole::text) FROM pg_auth_members WHERE set_option AND member::regrole::text !~ '^pg_'";

async fn expect_administration(client: &Client) {
    let commands = "REVOKE finance, pg_read_all_data FROM analyst; REVOKE team FROM owner;
        ALTER EXTENSION citext UPDATE; DROP EXTENSION citext";
    execute_sql(client, commands).await;
    let query = "SELECT pg_has_role('analyst', 'finance', 'MEMBER') OR pg_has_role('analyst', 'pg_read_all_data', 'MEMBER')
        OR pg_has_role('team', 'USAGE')";
    assert_eq!(query_text(client, query).await, "f");
}

#[tokio::test]
async fn upgrade_keeps_grantors_and_the_owners_of_extensions() {
    let (cluster, main) = start_with_items(TestCluster::builder()).await;
    let client = main.connect_client().await;
    execute_sql(&client, GRANTS).await;
    let delegation = "GRANT CREATE ON DATABASE app TO manager; GRANT manager TO owner;
        SET ROLE manager; GRANT finance TO intern; CREATE EXTENSION hstore; RESET ROLE; REVOKE manager FROM owner;
        CREATE TYPE span AS RANGE (subtype = float8); CREATE FUNCTION json(json) RETURNS json RETURN $1;
        GRANT SELECT (id) ON shop.items TO intern; ALTER DEFAULT PRIVILEGES GRANT ALL ON TABLES TO finance";
    execute_sql(&client, delegation).await;
    cluster.run_command(&UPGRADE).await;
    let client = main.connect_client().await;
    assert_eq!(
        query_text(&client, LIST_MEMBERSHIPS).await,
        "analyst finance owner, analyst pg_read_all_data owner, intern finance manager, manager finance owner, \
         owner pg_monitor owner, owner team owner"
    );
    expect_administration(&client).await;
    execute_sql(&client, "REVOKE CREATE ON DATABASE app FROM manager").await;
    expect_error(&client, "DROP ROLE manager", "owner of extension hstore").await;
}

#[tokio::test]
async fn upgrade_refuses_changed_indexes_and_changed_privileges() {
    let (cluster, main) = start_with_items(TestCluster::builder()).await;
    let client = main.connect_client().await;
    let schema = r#"CREATE EXTENSION unaccent; CREATE EXTENSION ltree; CREATE TABLE notes (body text, terms tsvector, path ltree);
        CREATE INDEX paths ON notes USING gist (path); CREATE INDEX ON notes (path);
        CREATE FUNCTION "Fold (1)"(text) RETURNS text IMMUTABLE LANGUAGE sql AS 'SELECT public.unaccent($1)';
        CREATE FUNCTION to_key(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN public."Fold (1)"($1); END';
        CREATE INDEX stemmed ON notes USING gin (to_tsvector('english', body)); CREATE INDEX folded ON notes (to_key(body));
        CREATE INDEX ON notes USING gin (to_tsvector('simple', body)); CREATE INDEX ON notes USING gin (terms);
        CREATE INDEX ON notes USING gin (body gin_trgm_ops) WHERE body <> 'execute'"#;
    execute_sql(&client, schema).await;
    let failure = cluster.expect_failure(&UPGRADE).await;
    let (_, definitions) = failure
        .get_message()
        .split_once("create them again: ")
        .unwrap();
    assert_eq!(
        definitions.matches("CREATE INDEX").count(),
        3,
        "{failure:?}"
    );
    execute_sql(&client, "DROP INDEX stemmed, folded, paths").await;

    // pg_dump omits the privileges on a table's row type.
    execute_sql(&client, "REVOKE USAGE ON TYPE notes FROM PUBLIC").await;
    let failure = cluster.expect_failure(&UPGRADE).await;
    let expected = "after: type public.notes in database app grants USAGE to - by owner";
    assert!(failure.get_message().contains(expected), "{failure:?}");
    execute_sql(&client, "GRANT USAGE ON TYPE notes TO PUBLIC").await;
    cluster.run_command(&UPGRADE).await;
    execute_sql(&main.connect_client().await, definitions).await;
}

/// Leaves the branch as the upgrade of 0.2.0 does. The function stands for a stemmer whose result has changed.
async fn remove_corrections(cluster: &TestCluster, main: &Branch) {
    let schema = "CREATE TABLE notes AS SELECT 'added' AS body;
        CREATE FUNCTION stem(text) RETURNS tsvector IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RETURN 'ad'; END$$;
        CREATE INDEX stemmed ON notes USING gin (stem(body)); CREATE INDEX failing ON notes (stem(body || '!'));
        CREATE OR REPLACE FUNCTION stem(text) RETURNS tsvector IMMUTABLE LANGUAGE plpgsql
        AS $$BEGIN ASSERT $1 = 'added'; RETURN to_tsvector('english', $1); END$$";
    execute_sql(&main.connect_client().await, schema).await;
    let operator = connect_client(&cluster.get_operator_url(main, "app").await).await;
    let changes = "REVOKE finance, pg_read_all_data FROM analyst GRANTED BY owner; REVOKE team FROM owner GRANTED BY owner;
        GRANT finance, pg_read_all_data TO analyst; GRANT team TO owner WITH INHERIT true, SET true;
        UPDATE pg_extension SET extowner = 10; DELETE FROM pg_shdepend WHERE classid = 'pg_extension'::regclass;
        COMMENT ON ROLE bunting_admin IS NULL";
    execute_sql(&operator, changes).await;
}

#[tokio::test]
async fn start_repairs_a_branch_that_the_previous_release_has_upgraded() {
    let (cluster, main) = start_with_items(TestCluster::builder()).await;
    execute_sql(&main.connect_client().await, GRANTS).await;
    cluster.run_command(&UPGRADE).await;
    remove_corrections(&cluster, &main).await;
    let copy = cluster.create_branch(&main, "copy").await;
    cluster.suspend_compute(&main).await;
    for branch in [&main, &copy] {
        let client = branch.connect_client().await;
        let search =
            "SET enable_seqscan = off; SELECT count(*) FROM notes WHERE stem(body) @@ 'add'";
        assert_eq!(query_i64(&client, search).await, 1);
        wait_for_repair(&client).await;
        let query = "SELECT string_agg(indexrelid::regclass || ' ' || indisvalid, ', ' ORDER BY indisvalid) FROM pg_index WHERE indrelid = 'notes'::regclass";
        assert_eq!(
            query_text(&client, query).await,
            "failing false, stemmed true"
        );
        assert_eq!(query_i64(&client, search).await, 1);
        expect_administration(&client).await;
    }
}

#[tokio::test]
async fn replica_and_instant_use_no_unrepaired_index() {
    let (cluster, main) = start_with_items(TestCluster::builder()).await;
    execute_sql(&main.connect_client().await, GRANTS).await;
    cluster.run_command(&UPGRADE).await;
    let get_url = async |option: &str| {
        let arguments = ["branch", "url", "shop", "main", option];
        let result = cluster.run_command(&arguments).await;
        result["url"].as_str().unwrap().to_owned()
    };
    remove_corrections(&cluster, &main).await;
    let unrepaired_url = get_url("--at=now").await;
    let error = try_connect(&unrepaired_url).await.unwrap_err();
    assert!(format!("{error:?}").contains("can miss rows"), "{error:?}");

    cluster.suspend_compute(&main).await;
    let search = "SELECT count(*) FROM notes WHERE stem(body) @@ 'add'";
    for option in ["--replica", "--at=now"] {
        let url = get_url(option).await;
        // The rebuild on the writer can end a replica's session.
        let count_rows = async || {
            let client = try_connect(&url).await.ok()?;
            client
                .batch_execute("SET enable_seqscan = off")
                .await
                .ok()?;
            Some(client.query_one(search, &[]).await.ok()?.get::<_, i64>(0))
        };
        let row_count = wait_for_value("the search succeeds", WAIT_TIMEOUT, count_rows).await;
        assert_eq!(row_count, 1, "{option}");
    }
}

#[tokio::test]
async fn repair_ends_within_a_start_if_many_schemas_repeat_a_function() {
    let (cluster, main) = start_with_items(TestCluster::builder()).await;
    cluster.run_command(&UPGRADE).await;
    let schemas = "DO $$BEGIN FOR n IN 1..400 LOOP EXECUTE format('CREATE SCHEMA %1$s; CREATE TABLE %1$s.users (id int);
        CREATE FUNCTION %1$s.fold(int) RETURNS int IMMUTABLE RETURN abs($1); CREATE INDEX ON %1$s.users (%1$s.fold(id))', 'c' || n);
        END LOOP; END$$";
    execute_sql(&main.connect_client().await, schemas).await;
    restart_unrepaired(&cluster, &main).await;
}

/// Returns a session of `branch`, once a repair from its first step has ended.
async fn restart_unrepaired(cluster: &TestCluster, branch: &Branch) -> Client {
    let operator = connect_client(&cluster.get_operator_url(branch, "app").await).await;
    execute_sql(&operator, "COMMENT ON ROLE bunting_admin IS NULL").await;
    cluster.suspend_compute(branch).await;
    let client = branch.connect_client().await;
    wait_for_repair(&client).await;
    client
}

async fn wait_for_repair(client: &Client) {
    wait_until("the repair has ended", async || {
        query_text(client, "SELECT shobj_description(10, 'pg_authid')").await == "{}"
    })
    .await;
}

/// `REINDEX` of version 18 ignores the session's `search_path`.
#[tokio::test]
async fn repair_keeps_a_unique_index_whose_function_omits_a_schema() {
    let (cluster, main) = start_with_items(TestCluster::builder()).await;
    cluster.run_command(&UPGRADE).await;
    let schema = "CREATE EXTENSION unaccent; CREATE TABLE people (name text);
        CREATE FUNCTION fold(text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN unaccent($1); END';
        CREATE FUNCTION to_key(text) RETURNS text IMMUTABLE RETURN lower(fold($1)); CREATE INDEX inlined ON people (to_key(name));
        CREATE UNIQUE INDEX ON people (fold(name)); INSERT INTO people VALUES ('José')";
    execute_sql(&main.connect_client().await, schema).await;
    let client = restart_unrepaired(&cluster, &main).await;
    let upsert = "INSERT INTO people VALUES ('Jose') ON CONFLICT (fold(name)) DO NOTHING";
    let result = client.batch_execute(upsert).await;
    assert!(result.is_ok(), "the upsert has no arbiter index");
    let query =
        "SELECT (count(*), (SELECT proconfig FROM pg_proc WHERE proname = 'fold')) FROM people";
    assert_eq!(query_text(&client, query).await, "(1,)");
    let query = "SELECT indisvalid FROM pg_index WHERE indexrelid = 'inlined'::regclass";
    assert_eq!(query_text(&client, query).await, "t");
}

#[tokio::test]
async fn interrupted_command_says_that_the_upgrade_continues() {
    let (cluster, _) = start_with_items(TestCluster::builder()).await;
    cluster.pause_node("controller-1");
    let mut command = cluster.build_command();
    let mut child = command
        .args(UPGRADE)
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let (mut stderr, mut text) = (BufReader::new(child.stderr.take().unwrap()), String::new());
    stderr.read_line(&mut text).await.unwrap();
    let process = ProcessId::find(child.id().unwrap() as _).unwrap();
    process.send_signal(Signal::INT).unwrap();
    stderr.read_to_string(&mut text).await.unwrap();
    assert!(!child.wait().await.unwrap().success());
    cluster.resume_node("controller-1");
    assert!(text.contains("the upgrade continues"), "{text}");
}

#[tokio::test]
async fn undo_recreates_a_table_whose_oid_the_upgrade_gave_to_a_function_too() {
    let (cluster, main) = start_with_items(TestCluster::builder()).await;
    // The upgrade assigns OIDs from the lowest one on, and gives the first ones to other objects.
    let schema = "SELECT lo_unlink(lo_create(0)) FROM generate_series(1, 200); CREATE TABLE orders (id int);
        CREATE TABLE links AS SELECT 'orders'::regclass AS relation;
        DO $$ BEGIN FOR number IN 1..500 LOOP
            EXECUTE format('CREATE FUNCTION get_%s() RETURNS int RETURN 1', number); END LOOP; END $$";
    execute_sql(&main.connect_client().await, schema).await;
    cluster.run_command(&UPGRADE).await;
    let client = main.connect_client().await;
    let query = "SELECT count(*) FROM pg_proc WHERE oid = 'orders'::regclass";
    assert_eq!(query_i64(&client, query).await, 1);
    let function_link =
        "ALTER TABLE links ADD function regproc; UPDATE links SET function = relation::oid";
    execute_sql(&client, function_link).await;
    let read_links = "SELECT concat(relation, ' ', function) FROM links";
    let expected = query_text(&client, read_links).await;

    let since = format!("--since={}", test_cluster::get_current_time());
    execute_sql(&client, "DROP TABLE orders").await;
    let undo = ["undo", "shop", &since, "--until=now", "--apply"];
    cluster.run_command(&undo).await;
    assert_eq!(query_text(&client, read_links).await, expected);
}

#[tokio::test]
async fn undo_recreates_functions_with_the_oids_of_an_excluded_table_and_its_sequence() {
    let (cluster, main) = start_with_items(TestCluster::builder()).await;
    // The upgrade assigns OIDs from the lowest one on, and gives the first ones to other objects.
    let schema = "SELECT lo_unlink(lo_create(0)) FROM generate_series(1, 200);
        CREATE TABLE orders (id int GENERATED ALWAYS AS IDENTITY); CREATE ROLE author; GRANT author TO owner;
        GRANT CREATE ON SCHEMA public TO author; SET ROLE author;
        DO $$ BEGIN FOR number IN 1..500 LOOP
            EXECUTE format('CREATE FUNCTION get_%s() RETURNS int RETURN 1', number); END LOOP; END $$";
    execute_sql(&main.connect_client().await, schema).await;
    cluster.run_command(&UPGRADE).await;
    let client = main.connect_client().await;
    let query = "SELECT string_agg(proname, ', ') FROM pg_proc WHERE oid IN ('orders'::regclass, 'orders_id_seq'::regclass) HAVING count(*) = 2";
    let functions = query_text(&client, query).await;

    let since = format!("--since={}", test_cluster::get_current_time());
    execute_sql(&client, &format!("DROP FUNCTION {functions}")).await;
    let undo = [
        "undo",
        "shop",
        &since,
        "--until=now",
        "--exclude-table=orders",
        "--apply",
    ];
    cluster.run_command(&undo).await;
    let query = "SELECT count(*) FROM pg_proc WHERE proowner = 'author'::regrole";
    assert_eq!(query_i64(&client, query).await, 500);
}

#[tokio::test]
async fn undo_restores_the_not_null_constraints_that_the_upgrade_has_named() {
    let (cluster, main) = start_with_items(TestCluster::builder()).await;
    let schema = "CREATE TABLE events (id int PRIMARY KEY, total int NOT NULL) PARTITION BY LIST (id);
        CREATE TABLE events_1 PARTITION OF events DEFAULT; INSERT INTO events VALUES (1, 2);
        CREATE TABLE parent (id int PRIMARY KEY, total int NOT NULL, size int NOT NULL); CREATE TABLE child () INHERITS (parent);
        CREATE TABLE grandchild () INHERITS (child); INSERT INTO grandchild VALUES (1, 2, 3)";
    execute_sql(&main.connect_client().await, schema).await;
    cluster.run_command(&UPGRADE).await;
    let list_constraints = "SELECT string_agg(concat_ws(' ', conrelid::regclass, conname, conislocal, coninhcount), ', ' ORDER BY conrelid, conname)
        FROM pg_constraint WHERE connamespace = 'public'::regnamespace";
    let client = main.connect_client().await;
    let expected = query_text(&client, list_constraints).await;
    for migration in [
        "ALTER TABLE events ALTER total TYPE bigint",
        "ALTER TABLE parent ALTER total TYPE bigint",
        "ALTER TABLE parent ALTER total DROP NOT NULL",
        "ALTER TABLE parent DROP size",
    ] {
        let undo = run_target_commits(&main, migration).await;
        run_undo(&cluster, &undo, &["--apply"])
            .await
            .expect(migration);
        assert_eq!(
            query_text(&client, list_constraints).await,
            expected,
            "{migration}"
        );
    }
}
