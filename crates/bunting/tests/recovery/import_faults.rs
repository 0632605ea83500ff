//! An import succeeds only with a complete copy, and cleans up after a signal.

use rustix::process::{Pid, Signal, kill_process};
use test_cluster::{
    Branch, Client, TestCluster, connect_client, query_i64, query_rows, query_text, wait_until,
};
use tokio::process::{Child, Command};

use crate::import::{run_import, start_source};

/// The index's creation follows the rows, and waits for an advisory lock.
const SOURCE: &str = "CREATE UNLOGGED TABLE visits AS SELECT generate_series(1, 10) id;
    CREATE FUNCTION wait_for_lock(id int) RETURNS int IMMUTABLE LANGUAGE sql
      AS 'SELECT id FROM pg_advisory_xact_lock(1)';
    CREATE INDEX ON visits (wait_for_lock(id))";

const COUNT_TABLES: &str = "SELECT count(*) FROM pg_tables WHERE tablename = 'visits'";

pub async fn wait_for_blocked_session(client: &Client) {
    let sql = "SELECT count(*) FROM pg_locks WHERE NOT granted";
    wait_until("a session waits", async || query_i64(client, sql).await > 0).await;
}

/// Returns once `pg_dump` waits for the open transaction of `source`.
async fn start_blocked_import(command: &mut Command, source: &Client, url: &str) -> Child {
    query_rows(source, "BEGIN; LOCK visits").await;
    let import = command.args(["--from", url]).spawn().unwrap();
    wait_for_blocked_session(source).await;
    import
}

pub fn send_signal(import: &Child, signal: Signal) {
    kill_process(Pid::from_raw(import.id().unwrap() as i32).unwrap(), signal).unwrap();
}

#[tokio::test]
async fn import_fails_if_its_server_changes_between_two_steps() {
    let cluster = TestCluster::start().await;
    let (_server, url) = start_source(&format!("{SOURCE}; ALTER TABLE visits OWNER TO reader"));
    let source = connect_client(&url).await;
    for (name, is_promoted) in [("crashed", false), ("promoted", true)] {
        let main = cluster.create_tenant(name).await;
        let mut command = cluster.build_command();
        command.args(["tenant", "import", name, "--database=app"]);
        let mut import = start_blocked_import(&mut command, &source, &url).await;
        let mut fault = format!("compute restart {name} main --kill");
        if is_promoted {
            cluster.create_branch(&main, "copy").await;
            let promotion = cluster
                .run_command(&["branch", "promote", name, "copy"])
                .await;
            let previous = Branch::from(promotion["previous"].clone());
            fault = format!("branch promote {name} {}", previous.name);
        }
        let sql = "SELECT '/' || datname FROM pg_database WHERE datname ^@ 'import_'";
        let path = query_text(&main.wait_for_connection().await, sql).await;
        let staging = connect_client(&main.url.replace("/app", &path)).await;
        query_rows(&staging, "SELECT pg_advisory_lock(1)").await;
        query_rows(&source, "COMMIT").await;
        wait_for_blocked_session(&staging).await;
        let pid = query_text(&staging, "SELECT pid FROM pg_locks WHERE NOT granted").await;

        send_signal(&import, Signal::STOP);
        query_rows(&staging, "SELECT pg_advisory_unlock(1)").await;
        let sql = format!("SELECT count(*) FROM pg_stat_activity WHERE pid = {pid}");
        wait_until("pg_restore has ended", async || {
            query_i64(&staging, &sql).await == 0
        })
        .await;
        cluster.run_command(&Vec::from_iter(fault.split(' '))).await;
        let client = main.wait_for_connection().await;
        send_signal(&import, Signal::CONT);

        assert_eq!(import.wait().await.unwrap().code(), Some(1), "{name}");
        assert_eq!(query_i64(&client, COUNT_TABLES).await, 0);
        let sql = "SELECT count(*) FROM pg_database WHERE datname ^@ 'import_'";
        assert_eq!(query_i64(&client, sql).await, 0);
    }
}

#[tokio::test]
async fn hangup_deletes_the_new_tenant_unless_it_is_ignored() {
    let cluster = TestCluster::start().await;
    let (_server, url) = start_source("CREATE TABLE visits (); ALTER TABLE visits OWNER TO reader");
    let source = connect_client(&url).await;
    // The second import needs the first one's name.
    for (disposition, exit_code) in [("--default-signal=HUP", 1), ("--ignore-signal=HUP", 0)] {
        let template = cluster.build_command().into_std();
        let mut command = Command::new("env");
        for (name, value) in template.get_envs() {
            match value {
                Some(value) => command.env(name, value),
                None => command.env_remove(name),
            };
        }
        command
            .kill_on_drop(true)
            .arg(disposition)
            .arg(template.get_program());
        command.args(["tenant", "import", "shop"]);
        let mut import = start_blocked_import(&mut command, &source, &url).await;
        send_signal(&import, Signal::HUP);
        query_rows(&source, "COMMIT").await;
        assert_eq!(import.wait().await.unwrap().code(), Some(exit_code));
    }
}

#[tokio::test]
async fn import_succeeds_if_the_reply_to_its_last_commit_is_lost() {
    let cluster = TestCluster::start().await;
    let (server, url) = start_source("CREATE TABLE visits ()");
    let main = cluster.create_tenant("shop").await;
    let directory = tempfile::tempdir().unwrap();
    let psql = std::path::PathBuf::from(server.build_command("psql").get_program());
    // This psql reports a lost connection after the script that publishes the copy.
    let wrapper = format!(
        "#!/bin/sh\ntee \"$0.$$\" | {psql:?} \"$@\" || exit\n\
         if grep -q 'RENAME TO :\"database\"' \"$0.$$\"; then touch \"$0.failed\"; exit 2; fi"
    );
    let path = directory.path().join("psql");
    std::fs::write(&path, wrapper).unwrap();
    std::fs::set_permissions(&path, std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
    let search_path = [
        directory.path(),
        psql.parent().unwrap(),
        "/usr/bin".as_ref(),
    ];
    let mut command = cluster.build_command();
    command
        .env("BUNTING_PG_CONFIG", directory.path().join("missing"))
        .env("PATH", std::env::join_paths(search_path).unwrap())
        .args(["tenant", "import", "shop", "--database=app", "--from", &url]);
    let output = command.output().await.unwrap();
    assert!(
        path.with_extension("failed").exists() && output.status.success(),
        "{output:?}"
    );
    let client = main.connect_client().await;
    assert_eq!(query_i64(&client, COUNT_TABLES).await, 1);
    let sql = "SELECT count(*) FROM pg_database WHERE datname ^@ 'replaced_'";
    assert_eq!(query_i64(&client, sql).await, 0);
}

#[tokio::test]
async fn import_uses_the_tenant_that_a_late_write_has_created() {
    let cluster = TestCluster::start().await;
    let (_server, url) = start_source("CREATE TABLE visits ()");
    cluster.create_tenant("other").await;
    let faults =
        "--method=PUT --prefix=catalog/tenants/ --delayed-write-rate=1 --write-delay-ms=24000";
    cluster
        .inject_faults(&Vec::from_iter(faults.split(' ')))
        .await;
    let client = run_import(&cluster, &["--from", &url], &[]).await;
    assert_eq!(query_i64(&client, COUNT_TABLES).await, 1);
}

#[tokio::test]
async fn arguments_of_the_dump_have_a_keepalive_time_and_no_password() {
    let cluster = TestCluster::start().await;
    let (_server, url) = start_source("CREATE TABLE visits (); ALTER TABLE visits OWNER TO reader");
    let source = connect_client(&url).await;
    let (credentials, location) = url.split_once('@').unwrap();
    let (host, password) = (location.strip_suffix("/source").unwrap(), "p%40ss%20w%2Frd");
    for (name, url) in [
        (
            "parameter",
            format!("postgres://reader@{location}?password={password}&application_name=import"),
        ),
        (
            "hosts",
            format!("{credentials}@{host}:1,{host}:5432/source"),
        ),
        (
            "both",
            format!("postgres://reader:wrong@{host}?dbname=source&password={password}"),
        ),
        ("key", format!("{url}?sslpassword={password}")),
        (
            "unescaped",
            format!("postgres://reader:p@ss w%2Frd@{location}"),
        ),
    ] {
        let mut command = cluster.build_command();
        command.args(["tenant", "import", name]);
        let mut import = start_blocked_import(&mut command, &source, &url).await;
        // The import repeats `pg_dump` until it gets its lock.
        let find_arguments = async || {
            let processes = std::fs::read_dir("/proc").unwrap().flatten();
            processes
                .filter_map(|entry| std::fs::read_to_string(entry.path().join("cmdline")).ok())
                .find(|arguments| arguments.contains("pg_dump") && arguments.contains(host))
        };
        let timeout = std::time::Duration::from_secs(60);
        let arguments = test_cluster::wait_for_value("pg_dump runs", timeout, find_arguments).await;
        query_rows(&source, "COMMIT").await;
        assert!(import.wait().await.unwrap().success(), "{name}");
        assert!(
            !arguments.contains("w%2Frd") && arguments.contains("keepalives_idle="),
            "{arguments}"
        );
    }
}

#[tokio::test]
async fn password_in_the_url_overrides_the_service_file() {
    let cluster = TestCluster::start().await;
    let (_server, url) = start_source(r"ALTER ROLE reader PASSWORD 'p@ss w/rd:\'");
    let url = url.replace("%2Frd@", "%2Frd%3A%5C@");
    let service_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(
        &service_file,
        "[first]\ndbname=first\n [shop]\r\npassword=other\ndbname=source\noptions=-cdefault_transaction_read_only=on\ntarget_session_attrs=read-only\n[last]\nport=1",
    )
    .unwrap();
    let url = url.strip_suffix("source").unwrap();
    for (name, query, variable) in [
        ("parameter", "?service=shop", None),
        ("key", "?sslpassword=secret&service=shop", None),
        (
            "variable-key",
            "?sslpassword=secret",
            Some(("PGSERVICE", "shop")),
        ),
        ("variable", "", Some(("PGSERVICE", "shop"))),
    ] {
        let mut command = cluster.build_command();
        command
            .env("PGSERVICEFILE", service_file.path())
            .envs(variable);
        command.args(["tenant", "import", name, "--from", &format!("{url}{query}")]);
        let output = command.output().await.unwrap();
        assert!(output.status.success(), "{name}: {output:?}");
    }
}
