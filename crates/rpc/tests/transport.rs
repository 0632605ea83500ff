use bytes::Bytes;
use rpc::{Client, Credentials, ErrorKind, Router};
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    task::JoinHandle,
};

const SECRET: &str = "0123456789abcdef";

#[derive(Serialize, Deserialize)]
struct Echo(Bytes);
#[derive(Serialize, Deserialize)]
struct Hang;
/// Has the name of a request whose responses are compressed.
#[derive(Serialize, Deserialize)]
struct GetPages(usize);
#[derive(Serialize, Deserialize)]
struct Panic;
#[derive(Serialize, Deserialize)]
struct Unrouted;
/// Two versions of the same requests.
mod earlier {
    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Add {
        pub value: u32,
        pub removed: Option<u32>,
        pub mode: Mode,
    }
    #[derive(serde::Serialize, serde::Deserialize)]
    pub enum Mode {
        Known,
    }
    rpc::define_requests! { Add => (u32, Option<u32>) }
}
mod later {
    #[derive(serde::Serialize, serde::Deserialize)]
    pub struct Add {
        pub added: Vec<String>,
        pub mode: Mode,
        pub value: u64,
    }
    #[derive(serde::Serialize, serde::Deserialize)]
    pub enum Mode {
        Added,
        Known,
    }
    rpc::define_requests! { Add => (u32, Option<u32>) }
}

rpc::define_requests! { Echo => Bytes, GetPages => Bytes, Hang => (), Panic => (), Unrouted => () }

async fn start_server(address: &str) -> (String, JoinHandle<()>) {
    let listener = TcpListener::bind(address).await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let router = Router::new()
        .add_route((), |(), request: Echo| async move { Ok(request.0) })
        .add_route((), async |(), GetPages(length)| Ok(vec![7; length].into()))
        .add_route((), |(), _: Hang| std::future::pending())
        .add_route((), |(), _: Panic| async { panic!("expected by the test") })
        .add_route((), async |(), add: earlier::Add| {
            Ok((add.value, add.removed))
        })
        .route_streams(|incoming| {
            tokio::spawn(async move {
                let mut stream = incoming.authenticate_peer().await?;
                let value = stream.read_u32().await?;
                stream.write_u32(value + 1).await?;
                stream.flush().await
            });
        });
    let credentials = Credentials::from_secret(SECRET).unwrap();
    (
        address,
        tokio::spawn(router.serve_connections(listener, credentials)),
    )
}

fn create_client(secret: &str, uses_tls: bool) -> Client {
    let credentials = Credentials::from_secret(secret).unwrap();
    Client::new(credentials.with_loopback_encryption(uses_tls))
}

#[tokio::test]
async fn compresses_pages_only_on_connections_with_tls() {
    const LENGTH: usize = 1 << 20;
    let (address, _server) = start_server("127.0.0.1:0").await;
    for uses_tls in [false, true] {
        let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let relay_address = relay.local_addr().unwrap().to_string();
        let count_response_bytes = async {
            let (mut client, _) = relay.accept().await.unwrap();
            let mut server = TcpStream::connect(&address).await.unwrap();
            tokio::io::copy_bidirectional(&mut client, &mut server)
                .await
                .unwrap()
                .1 as usize
        };
        let call = async {
            let client = create_client(SECRET, uses_tls);
            client.send_request(&relay_address, &GetPages(LENGTH)).await
        };
        let (byte_count, response) = tokio::join!(count_response_bytes, call);
        assert!(response.unwrap() == vec![7; LENGTH]);
        assert_eq!(byte_count < LENGTH / 100, uses_tls, "{byte_count}");
    }
}

#[tokio::test]
async fn matches_concurrent_responses_to_their_calls() {
    let (address, _server) = start_server("127.0.0.1:0").await;
    for uses_tls in [false, true] {
        let client = create_client(SECRET, uses_tls);
        let calls = (0..200usize).map(async |index| {
            let payload = Bytes::from(vec![index as u8; index * index * 20]);
            assert_eq!(
                client.send_request(&address, &Echo(payload.clone())).await,
                Ok(payload)
            );
        });
        futures::future::join_all(calls).await;
        let mut stream = client.open_stream(&address).await.unwrap();
        assert_eq!(matches!(stream, rpc::Stream::Right(_)), uses_tls);
        stream.write_u32(41).await.unwrap();
        stream.flush().await.unwrap();
        assert_eq!(stream.read_u32().await.unwrap(), 42);
    }
}

#[tokio::test]
async fn refuses_other_secrets_and_protocols() {
    let (address, _server) = start_server("127.0.0.1:0").await;
    for uses_tls in [false, true] {
        let client = create_client("another secret value", uses_tls);
        assert!(
            client
                .send_request(&address, &Echo(Bytes::new()))
                .await
                .is_err()
        );
        assert!(client.open_stream(&address).await.is_err());
    }
    let mut socket = TcpStream::connect(&address).await.unwrap();
    socket.write_all(b"GET / HT").await.unwrap();
    assert_eq!(socket.read(&mut [0]).await.unwrap(), 0);
    assert!(Credentials::from_secret("short").is_err());
}

#[tokio::test]
async fn classifies_failures_and_reconnects() {
    let (address, server) = start_server("127.0.0.1:0").await;
    let client = create_client(SECRET, false);
    let timed_out = client.call_with_timeout(&address, &Hang, Duration::from_millis(50));
    assert_eq!(timed_out.await.unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(
        client
            .send_request(&address, &Panic)
            .await
            .unwrap_err()
            .kind,
        ErrorKind::Internal
    );
    let unrouted = client.send_request(&address, &Unrouted).await.unwrap_err();
    assert_eq!(unrouted.message, "this node does not serve Unrouted");
    server.abort();
    assert_eq!(
        client.send_request(&address, &Hang).await.unwrap_err().kind,
        ErrorKind::Unavailable
    );
    let _server = start_server(&address).await;
    assert!(
        client
            .send_request(&address, &Echo(Bytes::new()))
            .await
            .is_ok()
    );
}

#[tokio::test]
async fn accepts_changed_fields_and_fails_only_the_call_with_an_unknown_variant() {
    let (address, _server) = start_server("127.0.0.1:0").await;
    // A pool with a receive window has one connection.
    let client = create_client(SECRET, false).create_separate_pool(Some(1 << 20));
    let send_request = async |mode| {
        let request = later::Add {
            added: vec!["ignored".into()],
            mode,
            value: 7,
        };
        client.send_request(&address, &request).await
    };
    let (unknown, known) = tokio::join!(
        send_request(later::Mode::Added),
        send_request(later::Mode::Known)
    );
    assert!(
        unknown
            .unwrap_err()
            .message
            .contains("unknown variant `Added`")
    );
    assert_eq!(known, Ok((7, None)));

    let later_error = serde_json::json!({"kind": "Added", "message": "text"});
    let body = rpc::encoding::encode_value(&later_error).unwrap();
    assert_eq!(
        rpc::encoding::decode_value(&body),
        Ok(ErrorKind::Internal.with_message("text"))
    );
    assert_eq!(rpc::encoding::decode_value(&body), Ok(()));
}

#[tokio::test]
async fn peer_below_the_format_version_of_the_cluster_is_refused() {
    let (address, _server) = start_server("127.0.0.1:0").await;
    let format = types::ClusterFormat::new(types::FormatVersion::NEWEST);
    let credentials = Credentials::from_secret(SECRET).unwrap();
    let credentials = credentials.with_format(format.clone());
    format.raise_version(types::FormatVersion(types::FormatVersion::NEWEST.0 + 1));
    let error = Client::new(credentials)
        .send_request(&address, &Hang)
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("start it with the new binary"),
        "{error}"
    );
}

#[tokio::test]
async fn adjacent_steps_of_a_rotation_accept_each_other() {
    const NEW: &str = "the secret after a rotation";
    let steps = [
        (SECRET, None),
        (SECRET, Some(NEW)),
        (NEW, Some(SECRET)),
        (NEW, None),
    ];
    let steps =
        steps.map(|(secret, accepted)| Credentials::from_secrets(secret, accepted).unwrap());
    for (server_index, server) in steps.iter().enumerate() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let router = Router::default().add_route((), async |(), Echo(bytes)| Ok(bytes));
        tokio::spawn(router.serve_connections(listener, server.clone()));
        for (client_index, client) in steps.iter().enumerate() {
            for uses_tls in [false, true] {
                let exported = Credentials::from_keys(client.export_keys()).unwrap();
                let client = Client::new(exported.with_loopback_encryption(uses_tls));
                let result = client.send_request(&address, &Echo(Bytes::new())).await;
                let expected = server_index.abs_diff(client_index) <= 1;
                assert_eq!(
                    result.is_ok(),
                    expected,
                    "{client_index} to {server_index}: {result:?}"
                );
            }
        }
    }
}
