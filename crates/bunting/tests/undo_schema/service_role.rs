//! What the service role can do, and what a tenant cannot obtain from it.

use crate::{run_target_commits, run_undo};
use test_cluster::{TestCluster, query_rows, query_text, try_connect};

const SCHEMA: &str = "
CREATE ROLE migrator;
CREATE ROLE web;
GRANT migrator, web TO owner;
GRANT CREATE ON SCHEMA public TO migrator;
SET ROLE migrator;
CREATE FUNCTION check_user() RETURNS boolean RETURN current_user = 'migrator';
CREATE FUNCTION check_definer() RETURNS boolean SECURITY DEFINER SET work_mem = 99 RETURN check_user();
CREATE TABLE documents (id int PRIMARY KEY CHECK (check_user() AND check_definer()));
INSERT INTO documents SELECT generate_series(1, 10);
ALTER TABLE documents ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY only_owner ON documents USING (session_user = 'owner');
GRANT SELECT, DELETE ON documents TO web;
REVOKE INSERT ON documents FROM migrator;
RESET ROLE;
REVOKE migrator FROM owner";

const DATABASE_SETTINGS: &str = "
ALTER DATABASE app SET role = web;
ALTER DATABASE app SET statement_timeout = 1;
ALTER DATABASE app SET idle_session_timeout = 1;
ALTER DATABASE app SET default_transaction_read_only = on;
ALTER DATABASE app SET transform_null_equals = on";

#[tokio::test]
async fn service_role_reaches_every_table_and_leaks_no_privilege() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    query_rows(&client, SCHEMA).await;
    let undo = run_target_commits(&main, "DELETE FROM documents WHERE id > 4").await;
    query_rows(&client, DATABASE_SETTINGS).await;
    if test_cluster::get_test_version() >= types::MajorVersion::V18 {
        query_rows(&client, "ALTER DATABASE app SET transaction_timeout = 1").await;
    }

    let preview = run_undo(&cluster, &undo, &[]).await.unwrap();
    assert_eq!(preview["tables"][0]["inserted"], 6);
    assert_eq!(
        query_text(&client, "SELECT to_regrole('pg_bunting_service')").await,
        "NULL"
    );
    run_undo(&cluster, &undo, &["--apply"]).await.unwrap();
    assert_eq!(
        query_text(&client, "SELECT count(*) FROM documents").await,
        "10"
    );

    query_rows(
        &client,
        "ALTER DATABASE app RESET ALL; CREATE ROLE newcomer",
    )
    .await;
    let (membership_refusal, ownership_refusal, drop_refusal) =
        match test_cluster::get_test_version() {
            test_cluster::MajorVersion::V15 => {
                ("cannot have members", "must be member", "cannot be dropped")
            }
            _ => (
                "permission denied to grant role",
                "must be able to SET ROLE",
                "permission denied to drop role",
            ),
        };
    for (command, expected) in [
        ("GRANT pg_bunting_service TO newcomer", membership_refusal),
        (
            "CREATE ROLE other IN ROLE pg_bunting_service",
            membership_refusal,
        ),
        (
            "ALTER GROUP pg_bunting_service ADD USER newcomer",
            "is reserved",
        ),
        ("ALTER ROLE pg_bunting_service PASSWORD 'x'", "is reserved"),
        (
            "ALTER ROLE pg_bunting_service SET role = web",
            "is reserved",
        ),
        (
            "ALTER ROLE pg_bunting_service RENAME TO other",
            "is reserved",
        ),
        ("DROP ROLE pg_bunting_service", drop_refusal),
        (
            "ALTER DATABASE app OWNER TO pg_bunting_service",
            ownership_refusal,
        ),
        ("SET ROLE pg_bunting_service", "permission denied"),
    ] {
        let error = client.batch_execute(command).await.expect_err(command);
        assert!(
            format!("{error:?}").contains(expected),
            "{command}: {error:?}"
        );
    }
    let error = try_connect(&main.format_role_url("pg_bunting_service", "x"))
        .await
        .unwrap_err();
    assert!(
        format!("{error:?}").contains("authentication failed"),
        "{error:?}"
    );
}

#[tokio::test]
async fn a_constraint_gets_no_privilege_of_the_service_role() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    let schema = "CREATE TABLE secrets (id serial); SELECT lo_from_bytea(101, 'x');
        CREATE ROLE web ROLE owner; GRANT CREATE ON SCHEMA public TO web; SET ROLE web; CREATE TABLE copies (id int);
        CREATE FUNCTION run_command(command text) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN EXECUTE command; RETURN true; END';
        CREATE FUNCTION read_secrets() RETURNS bigint RETURN (SELECT count(*) FROM secrets)";
    query_rows(&client, schema).await;
    for (expression, expected) in [
        ("read_secrets()", "permission denied for table secrets"),
        (
            "run_command('TABLE pg_authid')",
            "permission denied for table pg_authid",
        ),
        ("run_command('INSERT INTO copies VALUES (1)')", "read-only"),
        ("run_command('RESET ROLE')", "utility command"),
        (
            "run_command('GRANT ALL ON secrets TO web')",
            "utility command",
        ),
        (
            "run_command('EXPLAIN ANALYZE CREATE MATERIALIZED VIEW m AS SELECT')",
            "utility command",
        ),
        ("run_command('SELECT lo_create(0)')", "built-in function"),
        (
            "query_to_xml('TABLE secrets', true, true, '')",
            "built-in function",
        ),
        ("nextval('secrets_id_seq')", "built-in function"),
        (
            "pg_sequence_last_value('secrets_id_seq')",
            "built-in function",
        ),
        ("lo_get(101)", "built-in function"),
        ("setval('secrets_id_seq', 9)", "built-in function"),
        (
            "set_config('session_replication_role', 'origin', true)",
            "built-in function",
        ),
    ] {
        let create_table = format!(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (id int CHECK (session_user = 'owner' OR {expression} IS NOT NULL));
             INSERT INTO t VALUES (1)"
        );
        query_rows(&client, &create_table).await;
        let undo = run_target_commits(&main, "DELETE FROM t").await;
        let failure = run_undo(&cluster, &undo, &["--apply"])
            .await
            .expect_err(expression);
        assert!(
            failure.get_message().contains(expected),
            "{expression}: {failure:?}"
        );

        // The constraint is added after the script was printed, and `owner` runs that.
        query_rows(&client, "ALTER TABLE t DROP CONSTRAINT t_check").await;
        let script = run_undo(&cluster, &undo, &["--sql"]).await.unwrap();
        query_rows(
            &client,
            &format!("ALTER TABLE t ADD CHECK ({expression} IS NOT NULL)"),
        )
        .await;
        let owner = main.connect_client().await;
        let result = owner.batch_execute(script["sql"].as_str().unwrap()).await;
        assert!(
            format!("{result:?}").contains(expected),
            "{expression}: {result:?}"
        );
        query_rows(&owner, "ROLLBACK").await;
        assert_eq!(query_text(&owner, "SELECT read_secrets()").await, "0");
    }

    // Confinement runs a function as its owner, so no other role may request it.
    query_rows(
        &main.connect_client().await,
        "CREATE ROLE guest LOGIN PASSWORD 'x'",
    )
    .await;
    let guest = try_connect(&main.format_role_url("guest", "x"))
        .await
        .unwrap();
    let result = guest.batch_execute("SET bunting.confinement = on").await;
    assert!(
        format!("{result:?}").contains("only a session of role"),
        "{result:?}"
    );

    // The default of a column that was added since reaches only the sequences of the table's owner.
    query_rows(&client, "INSERT INTO copies VALUES (1)").await;
    let undo = run_target_commits(&main, "DELETE FROM copies").await;
    let add_column = "ALTER TABLE copies ADD number int NOT NULL,
        ALTER number SET DEFAULT run_command('SELECT')::int * nextval('secrets_id_seq'); RESET ROLE";
    query_rows(&client, add_column).await;
    let flags = ["--apply", "--set=number=DEFAULT"];
    let failure = run_undo(&cluster, &undo, &flags).await.unwrap_err();
    let expected = "permission denied for sequence secrets_id_seq";
    assert!(failure.get_message().contains(expected), "{failure:?}");
    query_rows(&client, "GRANT USAGE ON secrets_id_seq TO web").await;
    run_undo(&cluster, &undo, &flags).await.unwrap();
    assert_eq!(query_text(&client, "SELECT number FROM copies").await, "1");
}
