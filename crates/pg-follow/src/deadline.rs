//! Bounds the time for which neither side admits writes.

use crate::Import;
use anyhow::Result;
use std::{
    net::{Shutdown, TcpStream},
    sync::mpsc::{RecvTimeoutError, channel},
    time::{Duration, Instant},
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Fails if `task` exceeds `timeout`, or if the import is cancelled meanwhile. Either shuts `target_socket`
/// down, which ends a call of libpq that waits for a server that does not answer.
pub fn run_with_timeout(
    import: &Import,
    target_socket: TcpStream,
    timeout: Duration,
    task: impl FnOnce() -> Result<()>,
) -> Result<()> {
    import.set_deadline(Some(Instant::now() + timeout));
    let result = std::thread::scope(|scope| {
        let (_sender, receiver) = channel::<()>();
        scope.spawn(move || {
            while receiver.recv_timeout(POLL_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                if import.check_cancellation().is_err() {
                    let _ = target_socket.shutdown(Shutdown::Both);
                }
            }
        });
        task()
    });
    let result = import.check_cancellation().and(result);
    import.set_deadline(None);
    result
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Endpoint;
    use std::{io::Read, net::TcpListener};

    #[test]
    fn timeout_ends_a_read_from_a_silent_server() {
        let import = Import {
            name: String::new(),
            source: Endpoint {
                label: "the source",
                url: String::new(),
                password: Vec::new(),
                program_directory: Default::default(),
            },
            dump_schema: Box::new(|_| unreachable!()),
            report_progress: Box::new(|_| ()),
            is_cancelled: false.into(),
            write_stop_deadline: Default::default(),
        };
        let server = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = TcpStream::connect(server.local_addr().unwrap()).unwrap();
        let socket = client.try_clone().unwrap();
        let read = || Ok(client.read_exact(&mut [0])?);
        let error = run_with_timeout(&import, socket, POLL_INTERVAL, read).unwrap_err();
        assert!(error.to_string().contains("time limit"), "{error}");
        import.check_cancellation().unwrap();
    }
}
