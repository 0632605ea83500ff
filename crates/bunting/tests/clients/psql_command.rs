//! Commands that start psql run their SQL on the named branch, or not at all.

use std::net::TcpListener;

use test_cluster::TestCluster;

use crate::run_command;

/// Only the copy has the role `reader`.
const IDENTITY_QUERY: &str = "SELECT to_regrole('reader'), current_database(), \
    current_user, current_setting('transaction_read_only')";

#[tokio::test]
async fn no_argument_or_variable_selects_another_server() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let copy = cluster.create_branch(&main, "copy").await;
    let client = copy.connect_client().await;
    for sql in [
        "CREATE DATABASE other",
        r#"CREATE DATABASE "it's a/b?&%""#,
        "CREATE USER reader PASSWORD 'secret'",
        "CREATE USER \"ann.lee\" PASSWORD 'secret'",
    ] {
        client.batch_execute(sql).await.unwrap();
    }
    // Every variable names this listener, which must get no connection.
    let listener = TcpListener::bind("127.0.0.2:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let port = listener.local_addr().unwrap().port().to_string();
    let service_path = cluster.get_scratch_directory().join("services");
    let service = format!("[unrelated]\nhost=127.0.0.2\nport={port}\n");
    std::fs::write(&service_path, service).unwrap();
    let create_command = || {
        let mut command = cluster.build_command();
        command.env("PGSERVICEFILE", &service_path).envs([
            ("PGSERVICE", "unrelated"),
            ("PGHOST", "127.0.0.2"),
            ("PGHOSTADDR", "127.0.0.2"),
            ("PGPORT", &port),
            ("PGCONNECT_TIMEOUT", "60"),
            ("PGDATABASE", "postgres"),
            ("PGUSER", "owner.shop.main"),
            ("PGPASSWORD", "secret"),
            ("PGOPTIONS", "-c default_transaction_read_only=on"),
        ]);
        command
    };
    let build_command = |arguments: &str| {
        let mut command = create_command();
        command
            .args(["psql", "shop", "copy"])
            .args(arguments.split('|'));
        command.args(["-XAtqw", "-c", IDENTITY_QUERY]);
        command
    };
    for (arguments, database, role) in [
        ("-X", "app", "owner"),
        ("-d|", "app", "owner"),
        ("-d|other", "other", "owner"),
        ("-dother", "other", "owner"),
        ("-qd|other", "other", "owner"),
        ("-qdother", "other", "owner"),
        ("--dbname|other", "other", "owner"),
        ("--dbname=other", "other", "owner"),
        ("--db|other", "other", "owner"),
        ("-d|postgres|-d|other", "other", "owner"),
        ("other", "other", "owner"),
        ("-d|dbname=other", "other", "owner"),
        ("postgresql:///other", "other", "owner"),
        ("-d|it's a/b?&%", "it's a/b?&%", "owner"),
        (r"-c|\connect other", "other", "owner"),
        (r"-c|\connect other owner", "other", "owner"),
        (r"-c|\connect dbname=other", "other", "owner"),
        ("other|reader", "other", "reader"),
        ("-U|reader", "app", "reader"),
        ("--user=reader.shop.copy|other", "other", "reader"),
        ("-Uann.lee|-d|dbname=other", "other", "ann.lee"),
    ] {
        let identity = run_command(&mut build_command(arguments)).await;
        assert_eq!(
            identity,
            format!("reader|{database}|{role}|on"),
            "{arguments}"
        );
    }
    for arguments in [
        "-h|127.0.0.2",
        "-qh127.0.0.2",
        "--ho=127.0.0.2",
        &format!("-p|{port}"),
        &format!("--port={port}"),
        &format!("postgresql://127.0.0.2:{port}/app"),
        &format!("postgresql:///app?port={port}"),
        "-d|hostaddr=127.0.0.2",
        "-d|service=unrelated",
        "-d|user=owner.shop.main",
        &main.url,
    ] {
        let output = build_command(arguments).output().await.unwrap();
        assert_eq!(output.status.code(), Some(2), "{arguments}: {output:?}");
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(stderr.contains("is not allowed"), "{arguments}: {stderr}");
    }
    // In an import, the variables apply only to the source.
    let sql = "CREATE TABLE items AS SELECT 7";
    main.connect_client()
        .await
        .batch_execute(sql)
        .await
        .unwrap();
    let source = format!("--from={}?hostaddr=127.0.0.1", main.url);
    run_command(create_command().args(["tenant", "import", "blog", &source])).await;
    let output = run_command(create_command().args(["psql", "blog", "-XAtc", "TABLE items"])).await;
    assert_eq!(output, "7");
    assert!(listener.accept().is_err(), "psql used another server");
}
