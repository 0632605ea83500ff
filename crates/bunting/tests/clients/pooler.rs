//! PgBouncer in front of branches.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt};

use test_cluster::{Branch, TestCluster, connect_client, query_i64, query_rows, query_text};
use tokio::process::Command;

use crate::drivers::install_driver;

const CLIENT_COUNT: usize = 20;

async fn start_pgbouncer(
    configuration: &str,
    users: &str,
) -> (tokio::process::Child, tempfile::TempDir) {
    let installation = install_driver("pgbouncer").await;
    let directory = tempfile::tempdir().unwrap();
    fs::set_permissions(&directory, Permissions::from_mode(0o755)).unwrap();
    fs::write(directory.path().join("pgbouncer.ini"), configuration).unwrap();
    fs::write(directory.path().join("users.txt"), users).unwrap();
    let mut command = Command::new(installation.join("usr/sbin/pgbouncer"));
    let libraries = format!("usr/lib/{}-linux-gnu", std::env::consts::ARCH);
    command.env("LD_LIBRARY_PATH", installation.join(libraries));
    if fs::metadata(&directory).unwrap().uid() == 0 {
        command.arg("--user=nobody");
    }
    command.arg("pgbouncer.ini").current_dir(&directory);
    (command.kill_on_drop(true).spawn().unwrap(), directory)
}

#[tokio::test]
async fn pgbouncer_pools_each_branch_separately() {
    let cluster = TestCluster::start().await;
    // The two user names agree in their first 63 bytes, which is PostgreSQL's limit for a name.
    let main = cluster.create_tenant(&"t".repeat(52)).await;
    let sql = "CREATE TABLE writes (backend_pid int DEFAULT pg_backend_pid())";
    main.connect_client()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    let copy = cluster.create_branch(&main, "main-copy").await;

    let [proxy_port, listen_port] = [0, 80].map(|offset| cluster.get_base_port() + offset);
    let format_user = |branch: &Branch| format!("owner.{}.{}", branch.tenant, branch.name);
    let configuration = include_str!("pgbouncer/pgbouncer.ini")
        .replace("{proxy_port}", &proxy_port.to_string())
        .replace("{listen_port}", &listen_port.to_string())
        .replace("{user}", &format_user(&copy))
        .replace("{password}", &copy.get_password());
    let users = [&main, &copy]
        .map(|branch| format!("{:?} {:?}\n", format_user(branch), branch.get_password()));
    let users = users.concat() + "\"analyst\" \"secret\"\n";
    let _pgbouncer = start_pgbouncer(&configuration, &users).await;

    for (branch, transaction_count) in [(&main, 3), (&copy, 5)] {
        let [direct, pooled] = [proxy_port, listen_port].map(|port| format!(":{port}/"));
        let pooled = Branch {
            url: branch.url.replace(&direct, &pooled),
            ..branch.clone()
        };
        pooled.wait_for_connection().await;
        let run_client = async |_| {
            let client = pooled.connect_client().await;
            for _ in 0..transaction_count {
                query_rows(&client, "INSERT INTO writes DEFAULT VALUES").await;
            }
        };
        futures::future::join_all((0..CLIENT_COUNT).map(run_client)).await;
        let client = branch.connect_client().await;
        let row_count = query_i64(&client, "SELECT count(*) FROM writes").await;
        assert_eq!(row_count, CLIENT_COUNT as i64 * transaction_count);
        let sql = "SELECT count(DISTINCT backend_pid) FROM writes";
        assert!(query_i64(&client, sql).await <= 2);
    }
    let url = format!("postgresql://analyst:secret@127.0.0.1:{listen_port}/reports");
    let client = connect_client(&url).await;
    assert_eq!(query_i64(&client, "SELECT count(*) FROM writes").await, 100);
}

#[tokio::test]
async fn import_changes_no_pooled_session_and_copies_none_of_its_settings() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    query_rows(
        &main.connect_client().await,
        "CREATE TABLE orders AS SELECT 7",
    )
    .await;
    let (user, password) = (
        format!("owner.{}.{}", main.tenant, main.name),
        main.get_password(),
    );
    let read_settings = "SELECT string_agg(name || setting, ' ' ORDER BY name) FROM pg_settings WHERE name <> 'application_name'";
    for (index, (options, is_refused)) in [
        ("pool_mode = transaction", true),
        ("pool_mode = transaction\nserver_round_robin = 1", true),
        ("pool_mode = session", false),
        (
            "pool_mode = session\nserver_reset_query = SET search_path = elsewhere",
            false,
        ),
    ]
    .into_iter()
    .enumerate()
    {
        let [proxy_port, listen_port] =
            [0, 80 + index as u16].map(|offset| cluster.get_base_port() + offset);
        let configuration = include_str!("pgbouncer/pgbouncer.ini")
            .replace("{proxy_port}", &proxy_port.to_string())
            .replace("{listen_port}", &listen_port.to_string())
            .replace("{user}", &user)
            .replace("{password}", &password)
            .replace("pool_mode = transaction", options);
        let _pgbouncer = start_pgbouncer(&configuration, &format!("{user:?} {password:?}\n")).await;
        let pooled = Branch {
            url: main
                .url
                .replace(&format!(":{proxy_port}/"), &format!(":{listen_port}/")),
            ..main.clone()
        };
        let clients = [
            pooled.wait_for_connection().await,
            pooled.connect_client().await,
        ];
        let expected = query_text(&clients[0], read_settings).await;
        // The pool gets two backends.
        futures::future::join_all(
            clients
                .iter()
                .map(|it| query_rows(it, "SELECT pg_sleep(0.5)")),
        )
        .await;
        drop(clients);

        let arguments = [
            "tenant",
            "import",
            &format!("copy-{index}"),
            "--from",
            &pooled.url,
        ];
        if is_refused {
            let failure = cluster.expect_failure(&arguments).await;
            assert!(
                failure.get_message().contains("transaction pooler"),
                "{failure:?}"
            );
            let client = pooled.connect_client().await;
            for _ in 0..2 {
                assert_eq!(
                    query_text(&client, read_settings).await,
                    expected,
                    "{options}"
                );
            }
        } else {
            let copy = Branch::from(cluster.run_command(&arguments).await);
            assert_eq!(
                query_i64(&copy.connect_client().await, "TABLE orders").await,
                7,
                "{options}"
            );
        }
    }
}
