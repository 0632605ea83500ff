//! A tenant cannot gain superuser, read files or run programs, and its processes hold no secret.

use std::os::unix::process::CommandExt;
use std::{fs, os::unix::fs::MetadataExt, process::Command};

use test_cluster::{TestCluster, connect_client, get_test_version, query_i64, query_text};
use types::MajorVersion;

use crate::{get_connection_error, get_error_message};

/// `{path}` stands for a file of the test's own.
const FORBIDDEN_STATEMENTS: &[&str] = &[
    "ALTER ROLE owner SUPERUSER",
    "ALTER ROLE owner RENAME TO other",
    "ALTER ROLE bunting_admin PASSWORD 'known'",
    "ALTER ROLE bunting_admin SET search_path = public",
    "ALTER ROLE pg_execute_server_program LOGIN PASSWORD 'known'",
    "ALTER ROLE pg_execute_server_program NOSUPERUSER",
    "CREATE ROLE other SUPERUSER",
    "CREATE ROLE other REPLICATION",
    "CREATE ROLE other BYPASSRLS",
    "CREATE ROLE other IN ROLE pg_read_server_files",
    "GRANT bunting_admin TO CURRENT_USER",
    "GRANT pg_execute_server_program TO CURRENT_USER",
    "GRANT pg_read_server_files TO CURRENT_USER",
    "GRANT pg_write_server_files TO CURRENT_USER",
    "ALTER GROUP pg_write_server_files ADD USER CURRENT_USER",
    "SET ROLE bunting_admin",
    "SET SESSION AUTHORIZATION bunting_admin",
    "UPDATE pg_authid SET rolsuper = true",
    "INSERT INTO pg_auth_members (roleid, member, grantor, admin_option) VALUES (10, current_user::regrole, 10, true)",
    "COPY (SELECT 1) TO PROGRAM 'true'",
    "COPY (SELECT 1) TO '{path}'",
    "CREATE TEMPORARY TABLE lines (line text); COPY lines FROM '{path}'",
    "SELECT pg_read_file('{path}')",
    "SELECT pg_read_binary_file('postgresql.conf')",
    "SELECT pg_ls_dir('.')",
    "SELECT lo_import('{path}')",
    "SELECT lo_export(lo_create(0), '{path}')",
    "LOAD 'auto_explain'",
    "CREATE FUNCTION pg_temp.f() RETURNS integer LANGUAGE c AS 'plpgsql', 'f'",
    "CREATE FUNCTION pg_temp.f(text) RETURNS text LANGUAGE internal AS 'pg_read_file_all'",
    "CREATE EXTENSION file_fdw",
    "CREATE EXTENSION dblink",
    "CREATE EXTENSION pageinspect",
    "CREATE TABLESPACE other LOCATION '{path}'",
    "CREATE SUBSCRIPTION other CONNECTION '' PUBLICATION other WITH (connect = false)",
    "ALTER SYSTEM SET archive_command = 'true'",
    "ALTER DATABASE app SET session_preload_libraries = 'auto_explain'",
    "SET log_min_messages = panic",
    "SELECT pg_logical_emit_message(true, 'prefix', 'text')",
    "SELECT pg_logical_emit_message(true, 'prefix', 'text'::bytea)",
    "DO 'BEGIN LOCK pg_authid; END'",
];

const FORBIDDEN_STATEMENTS_OF_18: &[&str] = &[
    "GRANT pg_create_subscription TO CURRENT_USER",
    "GRANT pg_maintain TO CURRENT_USER",
    "GRANT pg_monitor TO CURRENT_USER GRANTED BY bunting_admin",
    "CREATE EVENT TRIGGER other ON login EXECUTE FUNCTION now()",
    "SET event_triggers = off",
    "SET extension_control_path = '{path}'",
    "SET file_copy_method = copy",
    "SELECT pg_log_standby_snapshot()",
];

#[tokio::test(flavor = "multi_thread")]
async fn tenant_cannot_gain_superuser_read_files_or_run_programs() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let path = cluster.get_scratch_directory().join("file");
    fs::write(&path, "unchanged").unwrap();
    let owner = main.connect_client().await;
    // This role has every privilege that the owner can give.
    let setup = "CREATE ROLE administrator LOGIN CREATEDB CREATEROLE PASSWORD 'secret';
        DO $$ DECLARE name name; BEGIN FOR name IN SELECT rolname FROM pg_roles LOOP
            BEGIN EXECUTE format('GRANT %I TO administrator', name); EXCEPTION WHEN OTHERS THEN END;
        END LOOP; END $$;
        CREATE EXTENSION pgcrypto";
    owner.batch_execute(setup).await.unwrap();
    let (further_role, further_statements) = match get_test_version() {
        MajorVersion::V15 => ("owner", &["CREATE EXTENSION adminpack"][..]),
        MajorVersion::V18 => ("pg_signal_autovacuum_worker", FORBIDDEN_STATEMENTS_OF_18),
    };
    let mut expected = [
        further_role,
        "pg_checkpoint",
        "pg_monitor",
        "pg_read_all_data",
        "pg_read_all_settings",
        "pg_read_all_stats",
        "pg_signal_backend",
        "pg_stat_scan_tables",
        "pg_write_all_data",
    ];
    expected.sort();
    let sql = "SELECT string_agg(DISTINCT roleid::regrole::text, ' ') FROM pg_auth_members
        WHERE member = 'administrator'::regrole";
    assert_eq!(query_text(&owner, sql).await, expected.join(" "));
    let administrator = connect_client(&main.format_role_url("administrator", "secret")).await;
    for client in [&owner, &administrator] {
        for template in FORBIDDEN_STATEMENTS.iter().chain(further_statements) {
            let sql = template.replace("{path}", path.to_str().unwrap());
            let message = get_error_message(client, &sql).await;
            let reasons = [
                "permission denied",
                "superuser",
                "not allowed",
                "reserved",
                "managed by",
                "cannot be renamed",
                "cannot be changed",
                "must be owner",
            ];
            assert!(
                reasons.iter().any(|reason| message.contains(reason)),
                "{sql}: {message}"
            );
        }
        assert_eq!(query_text(client, "SHOW is_superuser").await, "off");
    }
    assert_eq!(fs::read_to_string(&path).unwrap(), "unchanged");

    for always_relay in ["false", "true"] {
        cluster.stop_node("proxy-1").await;
        let environment = [("BUNTING_ALWAYS_RELAY", always_relay)];
        cluster
            .start_node_with_environment("proxy-1", &environment)
            .await;
        let message = get_connection_error(&main.format_role_url("bunting_admin", "none")).await;
        let reasons = [
            "a superuser cannot log in",
            "password authentication failed",
        ];
        assert!(
            reasons.iter().any(|reason| message.contains(reason)),
            "{message}"
        );
    }
    let operator = cluster.connect_as_operator(&main).await;
    let sql = "SELECT count(*) FROM pg_authid WHERE rolsuper AND rolcanlogin";
    assert_eq!(query_i64(&operator, sql).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn compute_holds_no_credentials_and_has_its_own_user_under_root() {
    let cluster = TestCluster::start().await;
    let mut process_directories = Vec::new();
    for name in ["first", "second"] {
        let branch = cluster.create_tenant(name).await;
        process_directories.push(format!(
            "/proc/{}",
            cluster.get_postmaster_pid(&branch).await
        ));
    }
    let environment = fs::read(format!("{}/environ", process_directories[0])).unwrap();
    let environment = String::from_utf8_lossy(&environment);
    assert!(environment.contains("PGDATA="), "{environment}");
    let local_cluster = cluster.open_local_cluster();
    for secret in [
        "BUNTING_S3",
        "BUNTING_CLUSTER_SECRET",
        local_cluster.get_api_token(),
    ] {
        assert!(
            !environment.contains(secret),
            "{secret} is in {environment}"
        );
    }

    let get_user_id = |path: &str| fs::metadata(path).unwrap().uid();
    let data_directories: Vec<_> = process_directories
        .iter()
        .map(|path| format!("{path}/cwd"))
        .collect();
    let [first_id, second_id] = [0, 1].map(|index| get_user_id(&data_directories[index]));
    if get_user_id("/proc/self") != 0 {
        assert_eq!([first_id, second_id], [get_user_id("/proc/self"); 2]);
        return;
    }
    assert!(first_id != 0 && second_id != 0 && first_id != second_id);
    let is_readable = |path: &str| {
        let mut command = Command::new("head");
        let output = command.uid(first_id).gid(first_id).arg(path).output();
        output.unwrap().status.success()
    };
    assert!(is_readable(&format!("{}/PG_VERSION", data_directories[0])));
    let second_directory = fs::read_link(&data_directories[1]).unwrap();
    let host_pid = cluster.get_node("compute-1").pid.unwrap();
    for path in [
        format!("{}/PG_VERSION", data_directories[1]),
        format!("{}/PG_VERSION", second_directory.display()),
        format!("{}/environ", process_directories[1]),
        format!("/proc/{host_pid}/environ"),
        cluster
            .get_data_directory()
            .join("cluster.json")
            .display()
            .to_string(),
    ] {
        assert!(fs::exists(&path).unwrap() && !is_readable(&path), "{path}");
    }
}
