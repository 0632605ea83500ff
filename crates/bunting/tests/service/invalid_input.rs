//! Input as users type it works, and bad input gets an error that names the cause.

use jiff::tz::{Offset, TimeZone};
use test_cluster::{TestCluster, get_current_time, query_i64, query_text};

#[tokio::test(flavor = "multi_thread")]
async fn bad_names_and_times_change_nothing() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    cluster.create_branch(&main, "copy").await;
    let read_state = async || {
        (
            cluster.run_command(&["tenant", "list"]).await,
            cluster.run_command(&["branch", "list", "shop"]).await,
        )
    };
    let state = read_state().await;
    let long_name = format!("tenant|create|{}", "a".repeat(64));
    for (command, exit_code, code, cause) in [
        (
            "restore|shop|--at|2027-01-06 14:05:09",
            2,
            "invalid_value",
            "no UTC offset",
        ),
        (
            "restore|shop|--at|2027-02-30T00:00:00Z",
            2,
            "invalid_value",
            "2027-02-30",
        ),
        ("restore|shop|--at|teatime", 2, "invalid_value", "teatime"),
        ("restore|shop|--at|", 2, "invalid_value", "expected a date"),
        ("restore|shop|--at|10 minutes", 2, "invalid_value", "ago"),
        (
            "branch|expire|shop|copy|--at|1M",
            2,
            "invalid_value",
            "unit M",
        ),
        (
            "branch|expire|shop|copy|--at|18:00:00",
            2,
            "invalid_value",
            "no date",
        ),
        ("retention|set|1Y 6M", 2, "invalid_value", "unit M"),
        ("restore|shop", 2, "invalid_value", "--at"),
        (
            "restore|shop|--at|now|--expires-at|1 hour ago",
            2,
            "invalid_value",
            "future",
        ),
        (
            "restore|shop|--at|now|--name|copy",
            1,
            "already_exists",
            "\"copy\"",
        ),
        (
            "restore|shop|--at|now|--from|missing",
            1,
            "not_found",
            "no branch \"missing\"",
        ),
        (
            "restore|missing|--at|now",
            1,
            "not_found",
            "tenant \"missing\"",
        ),
        ("tenant|create|shop", 1, "already_exists", "\"shop\""),
        ("tenant|create|my shop", 2, "invalid_value", "\"my shop\""),
        ("tenant|create|../shop", 2, "invalid_value", "\"../shop\""),
        (&long_name, 2, "invalid_value", "1 to 63"),
        ("tenant|delete|missing", 1, "not_found", "\"missing\""),
        (
            "tenant|set|shop|--max-connections|1",
            2,
            "invalid_value",
            "max_connections",
        ),
        (
            "tenant|split|shop|--shards|3",
            2,
            "invalid_value",
            "power of two",
        ),
        ("branch|create|shop|main", 1, "already_exists", "\"main\""),
        ("branch|create|shop|a.b", 2, "invalid_value", "\"a.b\""),
        ("branch|create|shop|new|--lsn|17", 2, "invalid_value", "LSN"),
        ("branch|delete|shop|..", 2, "invalid_value", "\"..\""),
        ("branch|delete|shop|", 2, "invalid_value", "invalid name"),
        ("branch|delete|shop|missing", 1, "not_found", "\"missing\""),
        ("branch|show|shop|missing", 1, "not_found", "\"missing\""),
        (
            "compute|restart|shop|missing",
            1,
            "not_found",
            "\"missing\"",
        ),
        ("psql|shop|missing", 1, "not_found", "\"missing\""),
        ("verify|shop|missing", 1, "not_found", "\"missing\""),
        ("node|drain|log-9", 1, "not_found", "\"log-9\""),
        ("node|drain|log-1", 2, "invalid_value", "add one first"),
        ("node|remove|page-1", 2, "invalid_value", "is running"),
    ] {
        let failure = cluster
            .expect_failure(&command.split('|').collect::<Vec<_>>())
            .await;
        assert_eq!(
            (failure.exit_code, failure.get_code()),
            (Some(exit_code), code),
            "{command}: {failure:?}"
        );
        assert!(
            failure.get_message().contains(cause),
            "{command}: {failure:?}"
        );
    }
    assert_eq!(read_state().await, state);
    for (route, cause) in [
        ("shop.missing", "no branch \"missing\""),
        ("missing.main", "does not exist"),
    ] {
        let error = test_cluster::try_connect(&main.url.replace("shop.main", route))
            .await
            .unwrap_err();
        assert!(
            error.as_db_error().unwrap().message().contains(cause),
            "{error:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_spelling_of_a_time_restores_the_same_instant() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let client = main.connect_client().await;
    client
        .batch_execute("CREATE TABLE items AS SELECT 1 id; SET timezone = 'Asia/Kolkata'")
        .await
        .unwrap();
    let (time, psql_time) = (
        get_current_time(),
        query_text(&client, "SELECT now()").await,
    );
    let shown = cluster.show_branch(&main).await;
    client.batch_execute("DELETE FROM items").await.unwrap();
    let zoned = time.to_zoned_datetime(TimeZone::fixed(Offset::constant(-8)));
    for text in [
        time.to_string(),
        time.to_string().to_lowercase(),
        format!(" {psql_time}\r\n"),
        time.strftime("%F %T%.f UTC").to_string(),
        zoned.strftime("%F %T%.f %z").to_string(),
        zoned.strftime("%FT%T%.f%:z").to_string(),
        shown["latest_restorable"].as_str().unwrap().to_owned(),
    ] {
        let copy = cluster.restore_branch(&main, &text).await;
        assert_eq!(
            query_i64(&copy.connect_client().await, "SELECT count(*) FROM items").await,
            1,
            "{text}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn psql_takes_its_own_options_with_or_without_a_branch() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let copy = cluster.create_branch(&main, "copy").await;
    for (branch, value) in [(&main, 1), (&copy, 2)] {
        let sql = format!("CREATE TABLE items AS SELECT {value}");
        branch
            .connect_client()
            .await
            .batch_execute(&sql)
            .await
            .unwrap();
    }
    for (arguments, expected) in [
        ("shop|-XAtc|TABLE items", "1\n"),
        ("shop|copy|-XAtc|TABLE items", "2\n"),
        ("shop|-c|TABLE items|-XAt|--command|SELECT 3", "1\n3\n"),
        ("shop|--|-XAt|-c|TABLE items", "1\n"),
        ("shop|copy|--|-XAt|-c|TABLE items", "2\n"),
    ] {
        let mut command = cluster.build_command();
        let output = command.arg("psql").args(arguments.split('|')).output();
        let output = output.await.unwrap();
        assert_eq!(
            output.stdout,
            expected.as_bytes(),
            "{arguments}: {output:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn token_with_a_carriage_return_is_accepted() {
    let cluster = TestCluster::start().await;
    let path = cluster.get_data_directory().join("cluster.json");
    let mut configuration: serde_json::Value =
        serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    configuration["api_token"] = "0123456789abcdef0123\r".into();
    std::fs::write(path, configuration.to_string()).unwrap();
    cluster.restart_node("controller-1").await;
    let list = cluster.run_command(&["tenant", "list"]).await;
    assert_eq!(list["tenants"], serde_json::json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn data_directory_need_not_be_utf_8() {
    use std::{ffi::OsStr, os::unix::ffi::OsStrExt};
    let cluster = TestCluster::start().await;
    let directory = cluster
        .get_data_directory()
        .join(OsStr::from_bytes(b"caf\xe9"));
    std::fs::create_dir(&directory).unwrap();
    std::fs::copy(
        cluster.get_data_directory().join("cluster.json"),
        directory.join("cluster.json"),
    )
    .unwrap();
    for name in ["status", "down"] {
        let mut command = cluster.build_command();
        let output = command
            .args(["--json", name, "--data-dir"])
            .arg(&directory)
            .output()
            .await
            .unwrap();
        assert!(
            String::from_utf8_lossy(&output.stdout).contains("/caf\u{fffd}/"),
            "{output:?}"
        );
    }
}
