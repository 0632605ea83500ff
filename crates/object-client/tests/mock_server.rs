//! Temporary credentials and invalid listings, against a loopback server that always answers 200.

use object_client::{ObjectClient, ObjectStoreOptions};
use std::{path::Path, time::Duration};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpListener,
};

/// `format_body` receives the request's headers.
async fn start_server(format_body: impl Fn(String) -> String + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            let mut socket = BufReader::new(listener.accept().await.unwrap().0);
            let mut headers = String::new();
            while socket.read_line(&mut headers).await.unwrap() > 2 {}
            let body = format_body(headers);
            let response = format!(
                "HTTP/1.1 200 OK\r\netag: \"1\"\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
                body.len()
            );
            socket.write_all(response.as_bytes()).await.unwrap();
        }
    });
    endpoint
}

async fn connect_client(command: &str) -> ObjectClient {
    let options = ObjectStoreOptions {
        credentials_command: Some(command.to_owned()),
        hedge_delay: Duration::ZERO,
        ..ObjectStoreOptions::new(vec![start_server(|headers| headers).await], "", "")
    };
    ObjectClient::new(&options).unwrap()
}

fn write_credentials(path: &Path, name: &str) {
    let output = serde_json::json!({
        "Version": 1,
        "AccessKeyId": format!("{name}-key"),
        "SecretAccessKey": "secret",
        "SessionToken": format!("{name}-token"),
        "Expiration": jiff::Timestamp::now() + Duration::from_secs(2),
    });
    std::fs::write(path, format!("\u{feff}{output:#}\n").replace('\n', "\r\n")).unwrap();
}

async fn is_signed_with(client: &ObjectClient, name: &str) -> bool {
    let object = client.get_object("key").await.unwrap().unwrap();
    let headers = str::from_utf8(&object.bytes).unwrap();
    headers.contains(&format!("Credential={name}-key/"))
        && headers.contains(&format!("x-amz-security-token: {name}-token"))
}

async fn wait_until(mut is_met: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !is_met().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll)
        .await
        .unwrap();
}

#[tokio::test]
async fn credentials_are_refreshed_and_outlast_a_failed_refresh() {
    let directory = tempfile::tempdir().unwrap();
    let [path, failure_path] = ["credentials", "failure"].map(|name| directory.path().join(name));
    write_credentials(&path, "first");
    let client = connect_client(&format!("cat {path:?} || ! touch {failure_path:?}")).await;
    assert!(is_signed_with(&client, "first").await);
    std::fs::remove_file(&path).unwrap();
    wait_until(async || failure_path.exists()).await;
    assert!(is_signed_with(&client, "first").await);
    write_credentials(&path, "second");
    wait_until(async || is_signed_with(&client, "second").await).await;
}

#[tokio::test]
async fn failed_command_is_reported_without_its_output() {
    for (command, expected) in [
        ("exit 3", "exit status: 3"),
        ("echo '\"hidden\"'", "expected a JSON object"),
    ] {
        let client = connect_client(command)
            .await
            .with_timeout(Duration::from_millis(100));
        wait_until(async || {
            let message = client.get_object("key").await.unwrap_err().to_string();
            assert!(!message.contains("hidden"), "{message}");
            message.contains(expected)
        })
        .await;
    }
}

#[test]
fn exactly_one_source_of_credentials_is_required() {
    for (key_id, secret, command) in [
        ("", "", None),
        ("id", "", None),
        ("", "", Some(" ")),
        ("id", "secret", Some("true")),
    ] {
        let options = ObjectStoreOptions {
            credentials_command: command.map(str::to_owned),
            ..ObjectStoreOptions::new(vec!["http://127.0.0.1".into()], key_id, secret)
        };
        let message = ObjectClient::new(&options).unwrap_err().to_string();
        assert!(message.contains("set either"), "{message}");
    }
}

#[tokio::test]
async fn only_a_listing_proves_that_a_prefix_is_empty() {
    for (body, is_listing) in [
        (
            "<ListBucketResult><KeyCount>0</KeyCount></ListBucketResult>\r\n",
            true,
        ),
        ("<html><body>It works</body></html>", false),
        ("<Error><Code>InternalError</Code></Error>", false),
        ("<ListAllMyBucketsResult></ListAllMyBucketsResult>", false),
    ] {
        let endpoint = start_server(|_| body.to_owned()).await;
        let mut client =
            ObjectClient::new(&ObjectStoreOptions::new(vec![endpoint], "key", "secret")).unwrap();
        if !is_listing {
            client = client.with_timeout(Duration::from_millis(500));
        }
        let result = client.list_objects("catalog").await;
        assert_eq!(result.is_ok(), is_listing, "{body}: {result:?}");
    }
}
