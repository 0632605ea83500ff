//! The relay between real sockets, with tokio-rustls as each TLS peer.

use super::*;
use futures::future::join_all;
use rand::RngCore;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig, SupportedProtocolVersion,
    version::{TLS12, TLS13},
};
use std::{sync::Arc, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpSocket,
    task::JoinHandle,
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

/// `None` is cleartext.
type Protocol = Option<&'static SupportedProtocolVersion>;

/// The client's protocol and the host's.
static PROTOCOL_PAIRS: [[Protocol; 2]; 5] = [
    [None, None],
    [None, Some(&TLS13)],
    [Some(&TLS13), None],
    [Some(&TLS13), Some(&TLS13)],
    [Some(&TLS12), Some(&TLS13)],
];
/// Smaller than `CHUNK_BYTES`, so that the relay's writes are partial.
const SEND_BUFFER_BYTES: u32 = 16 << 10;

/// Returns a peer's stream and the relay's end of it.
async fn connect_peer(protocol: Protocol) -> (rpc::Stream, rpc::Stream) {
    let listener = TcpSocket::new_v4().unwrap();
    listener.set_send_buffer_size(SEND_BUFFER_BYTES).unwrap();
    listener.set_nodelay(true).unwrap();
    listener.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = listener.listen(1).unwrap();
    let address = listener.local_addr().unwrap();
    let peer = TcpStream::connect(address).await.unwrap();
    peer.set_nodelay(true).unwrap();
    let (socket, _) = listener.accept().await.unwrap();
    let Some(version) = protocol else {
        return (rpc::Stream::Left(peer), rpc::Stream::Left(socket));
    };
    let certified = rcgen::generate_simple_self_signed(["proxy".to_owned()]).unwrap();
    let certificate = certified.cert.der();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut roots = RootCertStore::empty();
    roots.add(certificate.clone()).unwrap();
    let builder = ClientConfig::builder_with_provider(provider.clone());
    let builder = builder.with_protocol_versions(&[version]).unwrap();
    let config = builder.with_root_certificates(roots).with_no_client_auth();
    let connect = TlsConnector::from(Arc::new(config)).connect("proxy".try_into().unwrap(), peer);
    let builder = ServerConfig::builder_with_provider(provider).with_protocol_versions(&[version]);
    let config = builder
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certificate.clone()], certified.signing_key.into());
    let config = crate::connection::adapt_tls_config(config.unwrap());
    let accept = TlsAcceptor::from(Arc::new(config)).accept(socket);
    let (peer, stream) = tokio::try_join!(connect, accept).unwrap();
    let wrap_stream = |stream| rpc::Stream::Right(Box::new(stream));
    (wrap_stream(peer.into()), wrap_stream(stream.into()))
}

fn spawn_relay(client: rpc::Stream, host: rpc::Stream) -> JoinHandle<io::Result<()>> {
    thread_local! {
        static POLLER: Arc<BusyPoller> = BusyPoller::start(Duration::from_micros(300));
    }
    let poller = POLLER.with(Arc::clone);
    tokio::spawn(async move { relay_session(client.into(), host.into(), &poller, |_| {}).await })
}

/// Returns the client's stream, the host's, and the relay's task.
async fn start_session(
    protocols: [Protocol; 2],
) -> (rpc::Stream, rpc::Stream, JoinHandle<io::Result<()>>) {
    let (client, client_end) = connect_peer(protocols[0]).await;
    let (host, host_end) = connect_peer(protocols[1]).await;
    (client, host, spawn_relay(client_end, host_end))
}

fn generate_bytes(byte_count: usize) -> Vec<u8> {
    let mut bytes = vec![0; byte_count];
    rand::rng().fill_bytes(&mut bytes);
    bytes
}

async fn send_bytes(writer: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) {
    writer.write_all(bytes).await.unwrap();
    writer.flush().await.unwrap();
}

async fn expect_bytes(reader: &mut (impl AsyncRead + Unpin), expected: &[u8]) {
    let mut received = vec![0; expected.len()];
    reader.read_exact(&mut received).await.unwrap();
    assert!(received == expected, "the {} bytes differ", expected.len());
}

async fn check_transfer(
    writer: &mut (impl AsyncWrite + Unpin),
    reader: &mut (impl AsyncRead + Unpin),
    byte_count: usize,
) {
    let bytes = generate_bytes(byte_count);
    tokio::join!(send_bytes(writer, &bytes), expect_bytes(reader, &bytes));
}

fn get_tls_parts(peer: &mut rpc::Stream) -> (&mut TcpStream, &mut rustls::ClientConnection) {
    match peer {
        rpc::Stream::Right(tls) => match &mut **tls {
            TlsStream::Client(stream) => stream.get_mut(),
            TlsStream::Server(_) => panic!("peer must be a TLS client"),
        },
        rpc::Stream::Left(_) => panic!("peer must use TLS"),
    }
}

#[tokio::test]
async fn copies_exact_bytes_in_both_directions_at_once() {
    for protocols in PROTOCOL_PAIRS {
        let (client, host, _) = start_session(protocols).await;
        let (mut client_reader, mut client_writer) = tokio::io::split(client);
        let (mut host_reader, mut host_writer) = tokio::io::split(host);
        for boundary in [2, 1 << 14, CHUNK_BYTES, 10 * CHUNK_BYTES] {
            for byte_count in boundary - 1..=boundary + 1 {
                tokio::join!(
                    check_transfer(&mut client_writer, &mut host_reader, byte_count),
                    check_transfer(&mut host_writer, &mut client_reader, byte_count),
                );
            }
        }
    }
}

#[tokio::test]
async fn half_close_follows_the_data_and_leaves_the_other_direction_open() {
    for protocols in PROTOCOL_PAIRS {
        for host_closes_first in [false, true] {
            let (mut first, mut second, relay) = start_session(protocols).await;
            if host_closes_first {
                std::mem::swap(&mut first, &mut second);
            }
            for byte_count in [100, 3 * CHUNK_BYTES] {
                let (expected, mut received) = (generate_bytes(byte_count), Vec::new());
                let send = async {
                    first.write_all(&expected).await?;
                    first.shutdown().await
                };
                tokio::try_join!(send, second.read_to_end(&mut received)).unwrap();
                assert!(received == expected, "{protocols:?}");
                std::mem::swap(&mut first, &mut second);
            }
            relay.await.unwrap().unwrap();
        }
    }
}

#[tokio::test]
async fn backpressure_blocks_only_one_direction_of_one_session() {
    // Exceeds the kernel's buffers on the path.
    const UNREAD_BYTES_MAX: usize = 256 << 20;
    for protocols in PROTOCOL_PAIRS {
        let (mut client, mut host, _) = start_session(protocols).await;
        let (mut other_client, mut other_host, _) = start_session(protocols).await;
        let (mut unread, mut blocked_write_count) = (Vec::new(), 0);
        while blocked_write_count < 20 {
            let bytes = generate_bytes(CHUNK_BYTES);
            match futures::FutureExt::now_or_never(host.write(&bytes)) {
                Some(byte_count) => {
                    unread.extend_from_slice(&bytes[..byte_count.unwrap()]);
                    blocked_write_count = 0;
                }
                None => blocked_write_count += 1,
            }
            assert!(unread.len() < UNREAD_BYTES_MAX, "{protocols:?}");
            check_transfer(&mut other_host, &mut other_client, 100).await;
            check_transfer(&mut client, &mut host, 100).await;
        }
        tokio::join!(
            send_bytes(&mut host, &[]),
            expect_bytes(&mut client, &unread)
        );
    }
}

#[tokio::test]
async fn sessions_on_one_thread_receive_only_their_own_bytes() {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let mut sessions = Vec::new();
    for protocols in PROTOCOL_PAIRS.iter().cycle().take(2000) {
        sessions.push(start_session(*protocols).await);
    }
    let transfers = sessions.iter_mut().map(async |(client, host, _)| {
        for byte_count in [50, 5000, 1] {
            check_transfer(client, host, byte_count).await;
            check_transfer(host, client, byte_count).await;
        }
    });
    join_all(transfers).await;
}

#[tokio::test]
async fn host_exit_delivers_its_last_message_and_ends_the_session() {
    for protocols in PROTOCOL_PAIRS {
        let (mut client, mut host, _) = start_session(protocols).await;
        check_transfer(&mut client, &mut host, 10).await;
        send_bytes(&mut host, b"FATAL").await;
        drop(host);
        let mut received = Vec::new();
        let result = client.read_to_end(&mut received).await;
        assert_eq!(received, b"FATAL");
        // The relay must not add a close_notify that the host omitted.
        assert_eq!(result.is_err(), protocols.iter().all(Option::is_some));
    }
}

#[tokio::test]
async fn forwards_plaintext_that_was_decrypted_with_the_startup_packet() {
    let (mut client, mut client_end) = connect_peer(Some(&TLS13)).await;
    let (mut host, host_end) = connect_peer(None).await;
    send_bytes(&mut client, b"startup,query").await;
    expect_bytes(&mut client_end, b"startup,").await;
    spawn_relay(client_end, host_end);
    expect_bytes(&mut host, b"query").await;
}

#[tokio::test]
async fn reassembles_records_across_key_updates_and_rejects_a_corrupt_one() {
    let (mut client, mut host, relay) = start_session([Some(&TLS13), None]).await;
    for is_corrupt in [false, false, true] {
        let (socket, tls) = get_tls_parts(&mut client);
        tls.refresh_traffic_keys().unwrap();
        tls.writer().write_all(b"query").unwrap();
        let mut ciphertext = Vec::new();
        tls.write_tls(&mut ciphertext).unwrap();
        *ciphertext.last_mut().unwrap() ^= u8::from(is_corrupt);
        for byte in ciphertext {
            send_bytes(socket, &[byte]).await;
            tokio::task::yield_now().await;
        }
        if !is_corrupt {
            expect_bytes(&mut host, b"query").await;
            check_transfer(&mut host, &mut client, 100).await;
        }
    }
    assert!(relay.await.unwrap().is_err());
    assert_eq!(host.read(&mut [0]).await.unwrap(), 0);
}

#[tokio::test]
async fn tls_record_to_a_client_fits_one_read_of_libpq() {
    const LIBPQ_READ_BYTES_MIN: usize = 8192;
    for version in [&TLS12, &TLS13] {
        let (mut client, client_end) = connect_peer(Some(version)).await;
        let (mut host, host_end) = connect_peer(None).await;
        let _relay = spawn_relay(client_end, host_end);
        let mut remaining_bytes = 2 * LIBPQ_READ_BYTES_MIN;
        send_bytes(&mut host, &generate_bytes(remaining_bytes)).await;
        let (socket, tls) = get_tls_parts(&mut client);
        while remaining_bytes > 0 {
            // With single bytes, each step completes at most one record.
            let byte = socket.read_u8().await.unwrap();
            tls.read_tls(&mut &[byte][..]).unwrap();
            let record_bytes = tls.process_new_packets().unwrap().plaintext_bytes_to_read();
            assert!(record_bytes <= LIBPQ_READ_BYTES_MIN, "{record_bytes} bytes");
            tls.reader().consume(record_bytes);
            remaining_bytes -= record_bytes;
        }
    }
}
