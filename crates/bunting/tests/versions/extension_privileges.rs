//! An allowed extension gives no way to superuser.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use test_cluster::{
    Client,
    MajorVersion::{self, V18},
    TestCluster, connect_client, format_pg_configs, get_current_time, query_i64,
};

use crate::{execute_sql, expect_error};

/// Each name can resolve to a tenant's object.
const CARELESS_SCRIPT: &str = "
    SELECT quote_ident('a'::varchar), 'a'::varchar || 'b'::varchar, initcap('a');
    DO $$ BEGIN IF to_regclass('previous') IS NOT NULL THEN
      PERFORM * FROM previous; INSERT INTO previous DEFAULT VALUES;
    END IF; END $$";

/// Ends the trusted script, as it does those of `cube` and `seg`.
const SEARCH_PATH_CHANGE: &str = ";
    DO $$ DECLARE old_path pg_catalog.text := pg_catalog.current_setting('search_path'); BEGIN
      PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);
      ASSERT current_schema = 'pg_catalog';
      PERFORM pg_catalog.set_config('search_path', old_path, true);
      ASSERT current_schema = 'public';
    END $$";

/// Only a superuser gets as far as the error about the missing file.
const PRIVILEGED_CALL: &str = "pg_read_file('missing-file')";

/// `{call}` stands for `PRIVILEGED_CALL`.
const CAPTURES: [&str; 8] = [
    "CREATE FUNCTION quote_ident(varchar) RETURNS text RETURN {call}",
    "CREATE FUNCTION quote_ident(varchar) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$ BEGIN RETURN {call}; END $$",
    "CREATE FUNCTION f(varchar, varchar) RETURNS text RETURN {call};
     CREATE OPERATOR || (FUNCTION = f, LEFTARG = varchar, RIGHTARG = varchar)",
    "CREATE DOMAIN initcap AS text CHECK ({call} = '')",
    "CREATE VIEW previous AS SELECT {call}",
    "CREATE TEMPORARY VIEW previous AS SELECT query_to_xml($$ SELECT {call} $$, true, true, '')",
    "CREATE TABLE previous (content text DEFAULT {call})",
    "CREATE TABLE previous (); CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM {call}; END $$;
     CREATE TRIGGER t BEFORE INSERT ON previous EXECUTE FUNCTION f()",
];

/// Each puts the password verifiers into the message of a failed cast, with no volatile function.
const READING_CAPTURES: [&str; 2] = [
    "CREATE VIEW previous AS SELECT table_to_xml('pg_authid', true, true, '')::text::int",
    "CREATE DOMAIN initcap AS text CHECK (table_to_xml('pg_authid', true, true, '')::text::int = 0)",
];

/// Stable expressions, each with a part of its value that only a superuser gets.
const PRIVILEGED_READS: [(&str, &str); 4] = [
    (
        "current_setting('shared_preload_libraries')",
        "/proc/self/fd",
    ),
    (
        "SELECT string_agg(query, '') FROM pg_stat_get_activity(NULL)",
        "hidden statement",
    ),
    ("SELECT string_agg(name, '') FROM pg_config()", "BINDIR"),
    (
        "table_to_xml('public.salaries', true, true, '')",
        "hidden row",
    ),
];

/// Writes the extensions `allowed` and `stock_trusted`, and a `pg_config` that finds them.
fn write_installation(directory: &Path) {
    fs::create_dir(directory.join("extension")).unwrap();
    for (name, control) in [
        ("allowed", ""),
        ("stock_trusted", "trusted = true"),
        ("dependent", "requires = dblink"),
    ] {
        let prefix = format!("{}/extension/{name}", directory.display());
        fs::write(
            format!("{prefix}.control"),
            format!("default_version = 1\n{control}"),
        )
        .unwrap();
        let ending = if name == "stock_trusted" {
            SEARCH_PATH_CHANGE
        } else {
            ""
        };
        fs::write(
            format!("{prefix}--1.sql"),
            [CARELESS_SCRIPT, ending].concat(),
        )
        .unwrap();
    }
}

/// Starts a cluster of PostgreSQL 18 with the packages in `directory/extension`.
pub async fn start_with_packages(directory: &Path, allowed_names: &str) -> TestCluster {
    fs::set_permissions(directory, fs::Permissions::from_mode(0o755)).unwrap();
    let (path, original) = (directory.join("pg_config"), format_pg_configs(&[V18]));
    let script = format!("#!/bin/sh\n[ $1 = --sharedir ] && exec dirname $0\nexec {original} $1");
    fs::write(&path, script).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
    let path = directory.display();
    TestCluster::builder()
        .with_environment("BUNTING_PG_CONFIG", format!("{path}/pg_config"))
        .with_environment("BUNTING_ALLOWED_EXTENSIONS", allowed_names)
        .with_environment(
            "BUNTING_POSTGRES_SETTINGS",
            format!("extension_control_path={path}:$system"),
        )
        .start()
        .await
}

#[tokio::test]
async fn captured_name_in_a_script_gains_no_privilege() {
    let directory = tempfile::tempdir().unwrap();
    write_installation(directory.path());
    let cluster = start_with_packages(directory.path(), "allowed, dependent").await;
    let main = cluster.create_tenant("shop").await;
    let owner = main.connect_client().await;
    let operator = cluster.connect_as_operator(&main).await;
    let check_capture = async |client: &Client, capture: &str, leak: &str, refusal: &str| {
        for name in ["stock_trusted", "allowed"] {
            let sql = format!("{capture}; CREATE EXTENSION {name}");
            // This shows that the capture works where no guard applies.
            expect_error(&operator, &sql, leak).await;
            expect_error(client, &sql, refusal).await;
        }
    };
    for capture in CAPTURES.map(|sql| sql.replace("{call}", PRIVILEGED_CALL)) {
        // Confinement installs and removes hooks of its own.
        let sql = "BEGIN; SET LOCAL bunting.confinement = 'on'; CREATE EXTENSION allowed; ROLLBACK; SET work_mem = '4MB'";
        execute_sql(&owner, sql).await;
        check_capture(&owner, &capture, "No such file", "an extension's script").await;
    }
    for (sql, expected) in [
        (
            "CREATE EXTENSION dependent CASCADE",
            r#"denied to create extension \"dblink"#,
        ),
        ("CREATE EXTENSION vector", "denied to create extension"),
    ] {
        expect_error(&owner, sql, expected).await;
    }
    let sql = "CREATE ROLE web LOGIN PASSWORD 'secret';
        CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END'";
    execute_sql(&owner, sql).await;
    for capture in READING_CAPTURES {
        check_capture(&owner, capture, "SCRAM-SHA-256", "cannot read").await;
    }
    let web = connect_client(&main.format_role_url("web", "secret")).await;
    expect_error(
        &web,
        "CREATE EXTENSION allowed",
        "denied to create extension",
    )
    .await;
    let sql = "GRANT CREATE ON DATABASE app TO web; GRANT CREATE ON SCHEMA public TO web;
        CREATE TABLE salaries AS SELECT 'hidden row' AS content; GRANT SELECT ON salaries TO web;
        ALTER TABLE salaries ENABLE ROW LEVEL SECURITY; SELECT 'hidden statement'";
    execute_sql(&owner, sql).await;
    for (expression, leak) in PRIVILEGED_READS {
        let capture = format!("CREATE VIEW previous AS SELECT ({expression})::text::int");
        check_capture(&web, &capture, leak, "an extension's script").await;
    }

    let create_trigger =
        "CREATE EVENT TRIGGER log_ddl ON ddl_command_start EXECUTE FUNCTION public.log_ddl()";
    expect_error(&owner, create_trigger, "permission denied").await;
    fs::write(
        directory.path().join("extension/allowed--1--2.sql"),
        "CREATE TABLE added ()",
    )
    .unwrap();
    execute_sql(&owner, "CREATE EXTENSION allowed").await;
    execute_sql(&operator, create_trigger).await;
    let update = "ALTER EXTENSION allowed UPDATE TO '2'";
    expect_error(&owner, update, "an extension's script").await;
    execute_sql(&operator, "DROP EVENT TRIGGER log_ddl").await;
    execute_sql(&owner, update).await;
    expect_error(
        &owner,
        &format!("SELECT {PRIVILEGED_CALL}"),
        "permission denied",
    )
    .await;
}

#[tokio::test]
async fn guard_admits_every_trusted_extension() {
    let cluster = TestCluster::builder()
        .with_postgres_versions(&MajorVersion::ALL)
        .start()
        .await;
    for version in MajorVersion::ALL.map(|version| version.to_string()) {
        let arguments = [
            "tenant",
            "create",
            &format!("shop{version}"),
            "--postgres-version",
            &version,
        ];
        let tenant = cluster.run_command(&arguments).await;
        let sql = "CREATE ROLE web ROLE owner; GRANT CREATE ON DATABASE app TO web;
            GRANT CREATE ON SCHEMA public TO web; SET ROLE web;
            DO $$ DECLARE extension text; BEGIN
                FOR extension IN SELECT DISTINCT name FROM pg_available_extension_versions
                    WHERE trusted AND name !~ 'plperl|pltcl' LOOP
                    EXECUTE format('CREATE EXTENSION IF NOT EXISTS %I CASCADE', extension);
                END LOOP;
            END $$;
            SELECT count(*) FROM pg_extension";
        let owner = connect_client(tenant["url"].as_str().unwrap()).await;
        assert!(query_i64(&owner, sql).await >= 20, "{version}");
    }
}

#[tokio::test]
async fn postgis_adopts_no_object_of_a_tenant() {
    let cluster = TestCluster::builder()
        .with_postgres_versions(&[V18])
        .start()
        .await;
    let owner = cluster.create_tenant("shop").await.connect_client().await;
    let function = "CREATE FUNCTION postgis_lib_version() RETURNS text RETURN ''";
    for (sql, expected) in [
        (
            "CREATE EXTENSION postgis VERSION unpackaged",
            "this version of the extension",
        ),
        (
            &format!("{function}; CREATE EXTENSION postgis"),
            "not a member of extension",
        ),
        (
            "CREATE EXTENSION postgis_raster CASCADE",
            "denied to create extension",
        ),
    ] {
        expect_error(&owner, sql, expected).await;
    }
    // The version ANY repeats the update script of the installed version.
    let update = r#"ALTER EXTENSION postgis UPDATE TO "ANY"; ALTER EXTENSION postgis UPDATE"#;
    execute_sql(&owner, &format!("CREATE EXTENSION postgis; {update}")).await;
    let sql = "SELECT count(*) FROM pg_proc WHERE proowner = 'owner'::regrole OR prosecdef";
    assert_eq!(query_i64(&owner, sql).await, 0);
    expect_error(
        &owner,
        "ALTER FUNCTION st_x CALLED ON NULL INPUT",
        "must be owner",
    )
    .await;
    let member = "CREATE FUNCTION _postgis_drop_function_by_signature(function_signature text, deprecated_in_version text)
        RETURNS void LANGUAGE sql AS ''; ALTER EXTENSION postgis ADD FUNCTION _postgis_drop_function_by_signature";
    expect_error(
        &owner,
        &format!("{member}; {update}"),
        "an extension's script",
    )
    .await;

    // An undo evaluates constraints, and this function would read any table for the service role.
    let sql = "CREATE TABLE sites AS SELECT st_point(1, 2) location;
        CREATE TABLE probes (id int PRIMARY KEY, name text CHECK (st_findextent(name, 'location') IS NOT NULL));
        INSERT INTO probes VALUES (1, 'sites')";
    execute_sql(&owner, sql).await;
    let since = format!("--since={}", get_current_time());
    execute_sql(&owner, "DELETE FROM probes").await;
    let failure = cluster
        .expect_failure(&["undo", "shop", &since, "--until=now", "--apply"])
        .await;
    assert!(
        failure.get_message().contains("cannot call this"),
        "{failure:?}"
    );
}
