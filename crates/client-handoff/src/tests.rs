//! An exported session against rustls as the client.

use crate::{TlsConnection, TlsSession};
use rand::RngCore;
use std::{
    io::{self, Read, Write},
    sync::Arc,
};
use tokio::{io::AsyncReadExt, net::TcpListener};
use tokio_rustls::rustls::{
    self, ClientConfig, ClientConnection, ServerConfig, StreamOwned, SupportedCipherSuite,
    crypto::aws_lc_rs,
};

type ClientStream = StreamOwned<ClientConnection, std::net::TcpStream>;

/// Transfers a few bytes per call, and reports `WouldBlock` before each transfer.
struct FragmentingSocket {
    socket: std::net::TcpStream,
    is_blocked: bool,
}

impl FragmentingSocket {
    fn choose_length(&mut self, length: usize) -> io::Result<usize> {
        self.is_blocked = !self.is_blocked;
        if self.is_blocked {
            Err(io::ErrorKind::WouldBlock.into())
        } else {
            Ok(length.min(1 << rand::random_range(0..16)))
        }
    }
}

impl Read for FragmentingSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.choose_length(buffer.len())?;
        self.socket.read(&mut buffer[..length])
    }
}

impl Write for FragmentingSocket {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let length = self.choose_length(data.len())?;
        self.socket.write(&data[..length])
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn retry_while_blocked<T>(mut operation: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match operation() {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            result => return result,
        }
    }
}

/// Returns both ends once the server has read the client's first byte.
async fn connect_pair(
    suite: SupportedCipherSuite,
    updates_key: bool,
) -> (ClientStream, TlsConnection) {
    let certified = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let mut provider = aws_lc_rs::default_provider();
    provider.cipher_suites = vec![suite];
    let provider = Arc::new(provider);
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certified.cert.der().clone()).unwrap();
    let client_config = ClientConfig::builder_with_provider(provider.clone())
        .with_protocol_versions(&[suite.version()])
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let key = certified.signing_key.serialize_der().try_into().unwrap();
    let server_config = ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[suite.version()])
        .unwrap()
        .with_no_client_auth()
        .with_single_cert(vec![certified.cert.der().clone()], key)
        .unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let client = std::thread::spawn(move || {
        let name = "localhost".try_into().unwrap();
        let connection = ClientConnection::new(client_config.into(), name).unwrap();
        let mut stream = StreamOwned::new(connection, socket);
        stream.conn.complete_io(&mut stream.sock).unwrap();
        if updates_key {
            stream.conn.refresh_traffic_keys().unwrap();
        }
        stream.write_all(b"s").unwrap();
        stream
    });
    let (socket, _) = listener.accept().await.unwrap();
    let mut server = TlsConnection::accept(&server_config, socket).await.unwrap();
    server.stream.read_u8().await.unwrap();
    (client.join().unwrap(), server)
}

/// Echoes the client's data until the end of the stream or an error.
fn start_echo(server: TlsConnection) -> std::thread::JoinHandle<io::Result<()>> {
    let (socket, secrets) = server.export_session().unwrap();
    let socket = socket.into_std().unwrap();
    socket.set_nonblocking(false).unwrap();
    socket.set_nodelay(true).unwrap();
    let is_blocked = false;
    let mut socket = FragmentingSocket { socket, is_blocked };
    let mut session = TlsSession::new(secrets);
    std::thread::spawn(move || {
        let mut buffer = [0; 5000];
        loop {
            let length = retry_while_blocked(|| session.read_plaintext(&mut socket, &mut buffer))?;
            if length == 0 {
                return session.send_close_notify(&mut socket.socket);
            }
            let written =
                retry_while_blocked(|| session.write_plaintext(&mut socket, &buffer[..length]))?;
            assert_eq!(written, length);
        }
    })
}

#[tokio::test]
async fn exported_session_carries_data_across_key_updates_with_every_cipher_suite() {
    for suite in aws_lc_rs::ALL_CIPHER_SUITES
        .iter()
        .filter(|suite| suite.tls13().is_some())
    {
        let (mut client, server) = connect_pair(*suite, false).await;
        let echo = start_echo(server);
        for length in [1, 100, 16_383, 16_384, 16_385, 50_000, 7] {
            let mut expected = vec![0; length];
            rand::rng().fill_bytes(&mut expected[..length / 2]);
            client.write_all(&expected).unwrap();
            let mut received = vec![1; length];
            client.read_exact(&mut received).unwrap();
            assert!(received == expected, "{suite:?}, {length} bytes");
            client.conn.refresh_traffic_keys().unwrap();
        }
        client.conn.send_close_notify();
        client.flush().unwrap();
        // rustls reports an end of stream without `close_notify` as an error.
        assert_eq!(client.read(&mut [0]).unwrap(), 0);
        echo.join().unwrap().unwrap();
    }
}

#[tokio::test]
async fn exported_session_rejects_a_damaged_or_oversized_record() {
    for (index, expected) in [(10, "failed authentication"), (3, "too long")] {
        let suite = aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
        let (mut client, server) = connect_pair(suite, false).await;
        let echo = start_echo(server);
        client.conn.writer().write_all(b"SELECT 1").unwrap();
        let mut record = Vec::new();
        client.conn.write_tls(&mut record).unwrap();
        record[index] ^= 0x80;
        client.sock.write_all(&record).unwrap();
        let error = echo.join().unwrap().unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[tokio::test]
async fn session_is_not_exported_after_a_key_update() {
    let suite = aws_lc_rs::cipher_suite::TLS13_AES_256_GCM_SHA384;
    let (_client, server) = connect_pair(suite, true).await;
    assert!(server.export_session().is_err());
}
