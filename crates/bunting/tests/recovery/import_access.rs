//! Each role reaches the same rows after an import, or fewer with a note.

use rustix::process::Signal;
use test_cluster::{TestCluster, connect_client, query_rows, query_text};

use crate::import::{expect_equal_results, expect_refusal, run_import, start_source};
use crate::import_faults::{send_signal, wait_for_blocked_session};

#[tokio::test]
async fn keeps_memberships_grants_and_restrictive_policies_of_special_roles() {
    let (source, url) = start_source(
        "CREATE ROLE analyst IN ROLE pg_read_all_data; CREATE ROLE loader IN ROLE pg_read_server_files;
         CREATE ROLE owner; CREATE ROLE customer IN ROLE owner; CREATE ROLE manager; CREATE ROLE deputy;
         ALTER DATABASE source OWNER TO manager; GRANT deputy TO manager WITH ADMIN OPTION;
         CREATE ROLE \"it's a\\n\n`creator`\"; GRANT CREATE ON DATABASE source TO \"it's a\\n\n`creator`\";
         CREATE ROLE application; CREATE TABLE orders AS SELECT generate_series(1, 10) id;
         ALTER TABLE orders OWNER TO application, ENABLE ROW LEVEL SECURITY;
         GRANT SELECT ON orders TO analyst, loader, customer, manager WITH GRANT OPTION;
         GRANT INSERT ON orders TO postgres; GRANT UPDATE (id) ON orders TO application, loader;
         CREATE POLICY visible ON orders USING (true); CREATE POLICY maintenance ON orders TO postgres USING (true);
         CREATE POLICY analysts ON orders AS RESTRICTIVE TO pg_read_all_data USING (id <= 1);
         CREATE POLICY loaders ON orders AS RESTRICTIVE TO pg_read_server_files USING (id <= 2);
         CREATE POLICY customers ON orders AS RESTRICTIVE TO owner USING (id <= 3);
         CREATE POLICY managers ON orders AS RESTRICTIVE TO pg_database_owner USING (id <= 4);
         CREATE TABLE products AS TABLE orders;
         CREATE EXTENSION pgcrypto; REVOKE ALL ON FUNCTION crypt FROM PUBLIC;
         SET ROLE manager; GRANT SELECT ON orders TO deputy",
    );
    let cluster = TestCluster::start().await;
    let expected_notes = [
        "than in the source: loader in pg_read_server_files\n",
        "customers ON public.orders (customer), loaders ON public.orders (loader), managers ON public.orders (manager)\n",
        "no privileges could be revoked for \"crypt\"",
    ];
    let client = run_import(&cluster, &["--from", &url], &expected_notes).await;
    let queries = [
        "SELECT has_table_privilege('analyst', 'products', 'SELECT')",
        "SELECT has_column_privilege('loader', 'orders', 'id', 'UPDATE')",
        "SELECT has_table_privilege('postgres', 'orders', 'INSERT')",
        "SELECT admin_option FROM pg_auth_members WHERE member = 'manager'::regrole",
        "SELECT (rolname, has_database_privilege(oid, current_database(), 'CREATE')) FROM pg_roles WHERE rolname ~ 'creator'",
    ];
    expect_equal_results(&source, &client, &queries).await;
    for role in ["analyst", "loader", "customer", "manager", "deputy"] {
        query_rows(&client, &format!("RESET ROLE; GRANT {role} TO owner")).await;
        let query = format!("SET ROLE {role}; SELECT count(*) FROM orders");
        expect_equal_results(&source, &client, &[&query]).await;
    }
}

#[tokio::test]
async fn refuses_a_revocation_that_a_tenant_cannot_repeat() {
    let (source, url) = start_source("CREATE EXTENSION pg_stat_statements");
    let cluster = TestCluster::start().await;
    for (privilege, expected) in [
        ("SELECT ON pg_proc", "SELECT ON table pg_catalog.pg_proc"),
        (
            "SELECT ON pg_stat_statements",
            "SELECT ON view public.pg_stat_statements",
        ),
        (
            "EXECUTE ON FUNCTION pg_lock_status",
            "EXECUTE ON function pg_catalog.pg_lock_status()",
        ),
        (
            "USAGE ON SCHEMA information_schema",
            "USAGE ON schema information_schema",
        ),
    ] {
        source.run_sql(&format!("\\c source\nREVOKE {privilege} FROM PUBLIC"));
        let expected = format!("cannot revoke them: {expected}. ");
        expect_refusal(&cluster, &["--from", &url], &[&expected]).await;
        source.run_sql(&format!("\\c source\nGRANT {privilege} TO PUBLIC"));
    }
    source.run_sql("\\c source\nREVOKE SELECT ON pg_stat_statements FROM PUBLIC");
    let note = "cannot revoke them: SELECT ON view public.pg_stat_statements\n";
    run_import(&cluster, &["--from", &url, "--skip-unsupported"], &[note]).await;
}

#[tokio::test]
async fn omits_grants_that_would_lend_the_memberships_or_large_objects_of_owner() {
    let (source, url) = start_source(
        "CREATE ROLE staff; CREATE ROLE auditors; CREATE ROLE owner IN ROLE staff; CREATE ROLE application;
         CREATE ROLE web; CREATE ROLE analyst IN ROLE pg_read_all_data; SELECT lo_from_bytea(70000, 'private');
         GRANT SELECT ON LARGE OBJECT 70000 TO reader; GRANT CREATE ON SCHEMA public TO application, owner, analyst;
         SET ROLE application;
         CREATE FUNCTION read_file() RETURNS bytea SECURITY DEFINER LANGUAGE sql AS 'SELECT lo_get(70000)';
         SELECT format('CREATE TABLE %1$s AS SELECT 1 id; ALTER TABLE %1$s ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
           CREATE POLICY visible ON %1$s TO %1$s USING (true); CREATE VIEW %1$s_view AS TABLE %1$s;
           GRANT SELECT ON %1$s_view TO web', name) FROM unnest('{staff,auditors,web}'::text[]) name \\gexec",
    );
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    let sql = "CREATE ROLE auditors; GRANT auditors TO owner;
        CREATE ROLE backup LOGIN PASSWORD 'example' IN ROLE pg_read_all_data";
    query_rows(&client, sql).await;
    let arguments = ["--from", &url, "--database=app"];
    expect_refusal(
        &cluster,
        &arguments,
        &["need no grant to use them: backup;"],
    )
    .await;
    query_rows(&client, "REVOKE pg_read_all_data FROM backup").await;

    // The import must also end the session of a role other than the owner.
    let _idle_client = connect_client(&main.format_role_url("backup", "example")).await;
    let client = run_import(&cluster, &arguments, &["analyst in pg_read_all_data"]).await;
    for (check, expected) in [
        ("has_table_privilege('web', 'staff_view', 'SELECT')", "f"),
        ("has_table_privilege('web', 'auditors_view', 'SELECT')", "f"),
        (
            "has_table_privilege('analyst', 'staff_view', 'SELECT')",
            "f",
        ),
        (
            "has_function_privilege('web', 'read_file()', 'EXECUTE')",
            "f",
        ),
        ("has_table_privilege('web', 'web_view', 'SELECT')", "t"),
    ] {
        assert_eq!(
            query_text(&client, &format!("SELECT {check}")).await,
            expected,
            "{check}"
        );
    }
    let query = "SELECT pg_has_role('owner', 'pg_signal_backend', 'USAGE')";
    expect_equal_results(&source, &client, &[query]).await;
}

#[tokio::test]
async fn grants_no_access_to_the_other_databases_of_a_tenant() {
    let (_source, url) = start_source(
        "CREATE ROLE staff; CREATE ROLE analyst IN ROLE pg_read_all_data;
         CREATE ROLE web IN ROLE pg_read_all_data, pg_write_all_data, pg_monitor, staff;
         GRANT USAGE ON SCHEMA public TO web, analyst; CREATE FOREIGN DATA WRAPPER wrapper;
         CREATE SERVER remote FOREIGN DATA WRAPPER wrapper; CREATE FOREIGN TABLE events () SERVER remote",
    );
    let cluster = TestCluster::start().await;
    let client = cluster.create_tenant("shop").await.connect_client().await;
    query_rows(
        &client,
        "CREATE ROLE web LOGIN; CREATE ROLE staff; CREATE TABLE salaries ()",
    )
    .await;
    let list_memberships = "SELECT ARRAY(SELECT roleid::regrole::text FROM pg_auth_members
        WHERE member IN ('web'::regrole, 'analyst'::regrole) ORDER BY 1)";

    let arguments = ["--from", &url, "--database=blog", "--skip-unsupported"];
    expect_refusal(&cluster, &arguments[..3], &["FOREIGN TABLE"]).await;
    assert_eq!(query_text(&client, list_memberships).await, "{}");

    let note = "analyst in pg_read_all_data, web in pg_read_all_data, web in pg_write_all_data\n";
    run_import(&cluster, &arguments, &[note]).await;
    assert_eq!(
        query_text(&client, list_memberships).await,
        "{pg_monitor,staff}"
    );
}

/// Runs `change` in the source after the import has read its privileges, and before the dump.
/// Returns whether `web` can then read the view `report` in the tenant.
async fn import_during_schema_change(change: &str) -> bool {
    let (source, url) = start_source(
        "CREATE ROLE web; CREATE ROLE viewer; CREATE TABLE salaries AS SELECT 1 amount;
         CREATE VIEW report AS TABLE salaries; GRANT SELECT ON report TO web",
    );
    let cluster = TestCluster::start().await;
    let client = cluster.create_tenant("shop").await.connect_client().await;
    // The import creates the same role before it starts the dump.
    query_rows(&client, "BEGIN; CREATE ROLE web").await;
    let change_source = async {
        wait_for_blocked_session(&client).await;
        source.run_sql(&format!("\\c source\n{change}"));
        query_rows(&client, "ROLLBACK").await;
    };
    let arguments = ["tenant", "import", "shop", "--database=app", "--from", &url];
    match tokio::join!(cluster.try_run(&arguments), change_source).0 {
        Ok(main) => {
            let client = test_cluster::Branch::from(main).connect_client().await;
            query_text(
                &client,
                "SELECT has_table_privilege('web', 'report', 'SELECT')",
            )
            .await
                == "t"
        }
        Err(failure) => {
            assert!(
                failure.get_message().contains("while the import started"),
                "{failure:?}"
            );
            false
        }
    }
}

#[tokio::test]
async fn view_that_is_created_while_an_import_starts_widens_no_access() {
    let change = "DROP VIEW report; CREATE VIEW report AS TABLE salaries;
        ALTER VIEW report OWNER TO viewer; GRANT SELECT ON report TO web";
    assert!(!import_during_schema_change(change).await);
}

#[tokio::test]
async fn view_that_is_altered_while_an_import_starts_widens_no_access() {
    assert!(!import_during_schema_change("ALTER VIEW report OWNER TO viewer").await);
}

#[tokio::test]
async fn import_accepts_routine_maintenance_of_the_source_while_it_starts() {
    let change = "TRUNCATE salaries; CREATE INDEX ON salaries (amount); VACUUM FULL ANALYZE";
    assert!(import_during_schema_change(change).await);
}

#[tokio::test]
async fn failed_import_revokes_the_memberships_that_it_has_granted() {
    let (source, url) = start_source(
        "CREATE ROLE staff; CREATE ROLE sales; CREATE ROLE owner IN ROLE staff; CREATE ROLE web IN ROLE staff, sales;
         CREATE TABLE items (CHECK (current_database() = 'source')); INSERT INTO items DEFAULT VALUES;
         GRANT ALL ON items TO web, owner, reader",
    );
    let cluster = TestCluster::start().await;
    let client = cluster.create_tenant("shop").await.connect_client().await;
    let sql = "CREATE ROLE staff; CREATE ROLE sales; CREATE ROLE web IN ROLE sales";
    query_rows(&client, sql).await;
    // The new role `reader` remains. From version 16 on, the bootstrap superuser grants it to its creator.
    let list_memberships = "SELECT ARRAY(SELECT m::text FROM pg_auth_members m
        WHERE (pg_get_userbyid(roleid), grantor) <> ('reader', 10) ORDER BY 1)";
    let expected = query_text(&client, list_memberships).await;
    let arguments = ["--from", &url, "--database=app"];
    expect_refusal(&cluster, &arguments, &["check constraint"]).await;
    assert_eq!(query_text(&client, list_memberships).await, expected);

    source.run_sql("\\c source\nDELETE FROM items");
    let lock_holder = connect_client(&url).await;
    query_rows(&lock_holder, "BEGIN; LOCK items").await;
    let occupy_target = async {
        wait_for_blocked_session(&lock_holder).await;
        query_rows(&client, "CREATE TABLE orders ()").await;
        query_rows(&lock_holder, "COMMIT").await;
    };
    tokio::join!(
        expect_refusal(&cluster, &arguments, &["cannot rename"]),
        occupy_target
    );
    assert_eq!(query_text(&client, list_memberships).await, expected);
}

#[tokio::test]
async fn refuses_a_role_that_bypasses_row_security() {
    let (_source, url) = start_source(
        "CREATE ROLE staff; CREATE ROLE billing BYPASSRLS IN ROLE staff; CREATE ROLE monitor BYPASSRLS;
         CREATE TABLE orders AS SELECT 1 id; ALTER TABLE orders ENABLE ROW LEVEL SECURITY;
         GRANT SELECT (id) ON orders TO staff, reader; GRANT USAGE ON SCHEMA public TO billing, monitor",
    );
    let cluster = TestCluster::start().await;
    let client = cluster.create_tenant("shop").await.connect_client().await;
    let arguments = ["--from", &url, "--database=app", "--skip-unsupported"];
    expect_refusal(&cluster, &arguments[..3], &["from these roles: billing. "]).await;
    let query = "SELECT to_regrole('billing') IS NULL";
    assert_eq!(query_text(&client, query).await, "t");
    let expected_notes = ["from these roles: billing\n", "apply to them: reader\n"];
    run_import(&cluster, &arguments, &expected_notes).await;
}

#[tokio::test]
async fn failed_import_keeps_the_memberships_of_an_overlapping_import() {
    let (_source, url) = start_source(
        "CREATE ROLE staff; CREATE ROLE web IN ROLE staff; CREATE ROLE owner IN ROLE staff;
         CREATE TABLE items (); GRANT ALL ON items TO web, owner, reader",
    );
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    query_rows(
        &main.connect_client().await,
        "CREATE ROLE staff; CREATE ROLE web",
    )
    .await;
    let lock_holder = connect_client(&url).await;
    query_rows(&lock_holder, "BEGIN; LOCK items").await;
    let arguments = ["tenant", "import", "shop", "--database=app", "--from", &url];
    let mut failing_import = cluster
        .build_command()
        .args(arguments)
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    wait_for_blocked_session(&lock_holder).await;
    send_signal(&failing_import, Signal::STOP);
    query_rows(&lock_holder, "COMMIT").await;
    let client = run_import(&cluster, &arguments[3..], &[]).await;
    send_signal(&failing_import, Signal::CONT);
    assert_eq!(failing_import.wait().await.unwrap().code(), Some(1));
    let query = "SELECT (pg_has_role('web', 'staff', 'USAGE'), pg_has_role('staff', 'USAGE'))";
    assert_eq!(query_text(&client, query).await, "(t,t)");
}

#[tokio::test]
async fn memberships_commit_only_with_the_copy() {
    let (_source, url) = start_source(
        "CREATE ROLE staff; CREATE ROLE sales; CREATE ROLE web IN ROLE staff;
         CREATE ROLE owner IN ROLE staff, sales, pg_monitor; CREATE TABLE items (); GRANT ALL ON items TO web, owner, reader;
         CREATE MATERIALIZED VIEW rights AS SELECT (pg_has_role('staff', 'USAGE'), pg_has_role('sales', 'USAGE'))::text",
    );
    let cluster = TestCluster::start().await;
    let client = cluster.create_tenant("shop").await.connect_client().await;
    query_rows(&client, "CREATE ROLE staff; CREATE ROLE web").await;
    let query = "SELECT (pg_has_role('web', 'staff', 'USAGE'), pg_has_role('staff', 'USAGE'), pg_has_role('sales', 'USAGE'))";
    let lock_holder = connect_client(&url).await;
    query_rows(&lock_holder, "BEGIN; LOCK items").await;
    let occupy_target = async {
        wait_for_blocked_session(&lock_holder).await;
        for sql in [
            "CREATE DATABASE import_0000abcd",
            "CREATE DATABASE blog",
            "CREATE TABLE orders ()",
        ] {
            query_rows(&client, sql).await;
        }
        query_rows(&lock_holder, "COMMIT").await;
    };
    let arguments = ["--from", &url, "--database=app"];
    tokio::join!(
        expect_refusal(&cluster, &arguments, &["cannot rename"]),
        occupy_target
    );
    assert_eq!(query_text(&client, query).await, "(f,f,f)");

    query_rows(&client, "DROP TABLE orders").await;
    let client = run_import(&cluster, &arguments, &[]).await;
    assert_eq!(query_text(&client, query).await, "(t,t,t)");
    assert_eq!(query_text(&client, "TABLE rights").await, "(t,t)");
}

#[tokio::test]
async fn lists_an_omitted_membership_of_owner() {
    let (_source, url) = start_source(
        "CREATE ROLE owner IN ROLE pg_read_all_data, pg_monitor; CREATE TABLE items (); GRANT SELECT ON items TO owner",
    );
    let cluster = TestCluster::start().await;
    let client = cluster.create_tenant("shop").await.connect_client().await;
    query_rows(&client, "CREATE DATABASE other").await;
    let note = "in the source: owner in pg_read_all_data\n";
    run_import(&cluster, &["--from", &url, "--database=app"], &[note]).await;
}
