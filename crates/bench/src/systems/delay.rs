//! A TCP relay on loopback that adds a round-trip time, for kernels without `netem`.
//!
//! It uses threads, because Tokio's timers have a resolution of 1 ms.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

const CHUNK_BYTES_MAX: usize = 256 << 10;
const QUEUED_CHUNKS_MAX: usize = 1024;

/// Returns the relay's address. It runs until the process exits, and delays what the target sends.
/// `find_target` runs for each connection.
pub(super) fn start_relay(
    round_trip: Duration,
    find_target: impl Fn() -> anyhow::Result<SocketAddr> + Send + 'static,
) -> io::Result<SocketAddr> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let address = listener.local_addr()?;
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            // The client sees a closed connection while the target is down.
            let _ = find_target().map(|target| relay_connection(client, target, round_trip));
        }
    });
    Ok(address)
}

fn relay_connection(client: TcpStream, target: SocketAddr, delay: Duration) -> io::Result<()> {
    let server = TcpStream::connect(target)?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let (client_input, server_input) = (client.try_clone()?, server.try_clone()?);
    thread::spawn(move || {
        read_chunks(client_input, |chunk| (&server).write_all(chunk).is_ok());
        server.shutdown(Shutdown::Both)
    });
    let (sender, queue) = mpsc::sync_channel(QUEUED_CHUNKS_MAX);
    thread::spawn(move || {
        let enqueue = |chunk: &[u8]| {
            sender
                .send((Instant::now() + delay, chunk.to_vec()))
                .is_ok()
        };
        read_chunks(server_input, enqueue);
    });
    thread::spawn(move || {
        let _ = queue.iter().try_for_each(|(due_at, chunk)| {
            thread::sleep(due_at.saturating_duration_since(Instant::now()));
            (&client).write_all(&chunk)
        });
        client.shutdown(Shutdown::Both)
    });
    Ok(())
}

/// Reads until the stream ends or `consume` returns false.
fn read_chunks(mut input: TcpStream, mut consume: impl FnMut(&[u8]) -> bool) {
    let mut buffer = vec![0; CHUNK_BYTES_MAX];
    while let Ok(byte_count @ 1..) = input.read(&mut buffer)
        && consume(&buffer[..byte_count])
    {}
}
