//! Both data paths of the proxy, with and without TLS, as libpq uses them.

use std::{
    process::{Output, Stdio},
    time::Duration,
};

use futures::TryStreamExt;
use rustix::process::{Pid, Signal, kill_process};
use test_cluster::{Client, TestCluster, get_postgres_program, query_i64, wait_until};
use tokio::process::Command;
use tokio_postgres::{NoTls, error::SqlState};

use crate::get_connection_error;

async fn run_psql(url: &str, commands: &[&str]) -> String {
    let mut psql = Command::new(get_postgres_program("psql"));
    psql.args(["--no-psqlrc", "-qAt", "--set=ON_ERROR_STOP=1", url]);
    psql.args(
        commands
            .iter()
            .map(|command| format!("--command={command}")),
    );
    let Output {
        status,
        stdout,
        stderr,
    } = psql.output().await.unwrap();
    assert!(
        status.success(),
        "{url}: {}",
        String::from_utf8_lossy(&stderr)
    );
    String::from_utf8(stdout).unwrap().trim().to_owned()
}

async fn wait_for_sleeping_query(monitor: &Client) {
    let sql = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    wait_until("the query runs", async || {
        query_i64(monitor, sql).await == 1
    })
    .await;
}

/// Checks that SIGINT makes psql cancel its query.
async fn check_interrupt(url: &str, monitor: &Client) {
    let mut command = Command::new(get_postgres_program("psql"));
    command.args(["--no-psqlrc", "--command=SELECT pg_sleep(100)", url]);
    let psql = command.stderr(Stdio::piped()).spawn().unwrap();
    wait_for_sleeping_query(monitor).await;
    kill_process(
        Pid::from_raw(psql.id().unwrap() as i32).unwrap(),
        Signal::INT,
    )
    .unwrap();
    let message = String::from_utf8(psql.wait_with_output().await.unwrap().stderr).unwrap();
    assert!(message.contains("due to user request"), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn each_data_path_carries_large_transfers_with_and_without_tls() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let [certificate, key] = test_cluster::create_certificate(cluster.get_scratch_directory());
    let rows = format!("{}/rows", cluster.get_scratch_directory().display());
    let tls = format!("sslmode=verify-full&sslrootcert={certificate}");
    let tls_1_2 = format!("{tls}&ssl_max_protocol_version=TLSv1.2");
    let transfer = [
        &format!("\\copy (SELECT md5(i::text) FROM generate_series(1, 300000) i) TO '{rows}'"),
        "CREATE TEMPORARY TABLE hashes (i serial, hash text)",
        &format!("\\copy hashes (hash) FROM '{rows}'"),
        "SELECT count(*), inet_client_addr() FROM hashes WHERE hash = md5(i::text)",
    ];
    // With encryption between the nodes, a relayed session's backend continues the proxy's TLS.
    for (always_relay, encrypts_relay, passed_count) in
        [("false", "false", 2.0), ("true", "true", 0.0)]
    {
        cluster.stop_node("proxy-1").await;
        let environment = [
            ("BUNTING_TLS_CERTIFICATE", certificate.as_str()),
            ("BUNTING_TLS_KEY", &key),
            ("BUNTING_ALWAYS_RELAY", always_relay),
            ("BUNTING_ENCRYPT_LOOPBACK", encrypts_relay),
        ];
        cluster
            .start_node_with_environment("proxy-1", &environment)
            .await;
        for parameters in ["sslmode=disable", &tls, &tls_1_2] {
            let url = format!("{}?{parameters}", main.url);
            assert_eq!(
                run_psql(&url, &transfer).await,
                "300000|127.0.0.1",
                "{parameters}"
            );
        }
        let metric = "bunting_proxy_passed_sessions_total";
        assert_eq!(cluster.read_metric("proxy-1", metric).await, passed_count);
        if test_cluster::get_test_version() >= types::MajorVersion::V18 {
            let url = format!(
                "{}?{tls}&sslnegotiation=direct&min_protocol_version=3.2",
                main.url
            );
            check_interrupt(&url, &main.connect_client().await).await;
        }
    }
}

/// The timeout of other connections between nodes is 15 seconds.
#[tokio::test(flavor = "multi_thread")]
async fn relayed_client_may_stop_reading_for_a_long_time() {
    let builder = TestCluster::builder().with_environment("BUNTING_ALWAYS_RELAY", true);
    let cluster = builder.start().await;
    let client = cluster.create_tenant("shop").await.connect_client().await;
    let sql = "COPY (SELECT repeat('x', 999) FROM generate_series(1, 100000)) TO STDOUT";
    let output = client.copy_out(sql).await.unwrap();
    tokio::time::sleep(Duration::from_secs(20)).await;
    let byte_count = output.try_fold(0, async |count, bytes| Ok(count + bytes.len()));
    assert_eq!(byte_count.await.unwrap(), 100_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn passed_session_can_be_cancelled_and_outlives_its_proxy() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let (client, monitor) = (main.connect_client().await, main.connect_client().await);
    let cancel = async {
        wait_for_sleeping_query(&monitor).await;
        client.cancel_token().cancel_query(NoTls).await.unwrap();
    };
    let (result, ()) = tokio::join!(client.batch_execute("SELECT pg_sleep(100)"), cancel);
    assert_eq!(result.unwrap_err().code(), Some(&SqlState::QUERY_CANCELED));

    cluster.kill_node("proxy-1");
    cluster.kill_node("controller-1");
    let sql = "CREATE TABLE items AS SELECT 1 AS id; SELECT id FROM items";
    assert_eq!(query_i64(&client, sql).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_connection_names_its_cause() {
    let cluster = TestCluster::start().await;
    let main = cluster.create_tenant("shop").await;
    let other = cluster.create_tenant("other").await;
    for (url, expected) in [
        (
            main.format_role_url("owner", "wrong"),
            "password authentication failed",
        ),
        (
            other.url.replace("other.main", "shop.main"),
            "password authentication failed",
        ),
        (main.url.replace("shop.main", "shop.missing"), "missing"),
        (main.url.replace(".shop.main", ""), "names no branch"),
    ] {
        let message = get_connection_error(&url).await;
        assert!(message.contains(expected), "{url}: {message}");
    }
}
