//! Failures that must be reported as `unavailable`, and not as a refusal of the user's input.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::Command;

use serde_json::Value;
use test_cluster::{TestCluster, query_i64, query_text};

/// Returns the URL of a server that leaves `unanswered_count` restores unanswered, and refuses the next.
/// Like an earlier release, it does not serve preconditions.
fn start_refusing_controller(mut unanswered_count: usize) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for stream in listener.incoming() {
            let (stream, mut head) = (stream.unwrap(), String::new());
            let mut reader = BufReader::new(&stream);
            while reader.read_line(&mut head).is_ok_and(|length| length > 2) {}
            let (status, code) = if !head.starts_with("POST") {
                (404, "not_found")
            } else if unanswered_count == 0 {
                reader.read_until(b'}', &mut Vec::new()).unwrap();
                (422, "time_out_of_range")
            } else {
                unanswered_count -= 1;
                continue;
            };
            let body = format!(r#"{{"error":{{"code":"{code}","message":"refused"}}}}"#);
            // The client may have exited.
            let _ = write!(
                &stream,
                "HTTP/1.1 {status} Refused\r\nconnection: close\r\n\r\n{body}"
            );
        }
    });
    url
}

#[test]
fn refusal_after_an_unanswered_attempt_does_not_promise_that_no_branch_exists() {
    for (unanswered_count, expected) in [(0, "time_out_of_range"), (1, "unavailable")] {
        let output = Command::new(test_cluster::get_binary_path())
            .args(["--json", "restore", "shop", "--at", "2020-01-01T00:00:00Z"])
            .env(
                "BUNTING_API_URL",
                start_refusing_controller(unanswered_count),
            )
            .env("BUNTING_API_TOKEN", "token-of-the-mock-controller")
            .output()
            .unwrap();
        let json: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(json["error"]["code"], expected, "{json}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn io_error_in_an_undo_is_reported_as_unavailable() {
    let cluster = TestCluster::start().await;
    let client = cluster.create_tenant("shop").await.connect_client().await;
    let sql = "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1);
               CREATE FUNCTION raise_io_error(int) RETURNS boolean LANGUAGE plpgsql
                   AS 'BEGIN RAISE io_error; END';
               ALTER TABLE orders ADD CHECK (raise_io_error(id)) NOT VALID";
    client.batch_execute(sql).await.unwrap();
    let time = query_text(&client, "SELECT now()").await;
    client.batch_execute("DELETE FROM orders").await.unwrap();
    let failure = cluster
        .expect_failure(&["undo", "shop", "--since", &time, "--until=now", "--apply"])
        .await;
    assert_eq!(
        failure.get_code(),
        "unavailable",
        "{}",
        failure.get_message()
    );
    assert_eq!(query_i64(&client, "SELECT count(*) FROM orders").await, 0);
}
