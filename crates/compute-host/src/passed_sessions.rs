//! Keeps a copy of each session that a proxy has passed to a backend. With it, the host disconnects
//! the client of a backend that crashes while the proxy is paused, and a restarted proxy can again
//! end the sessions of a paused host. A relayed session's copy delivers its backend's last output.

use client_handoff::PassedSession;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use std::{
    collections::HashMap,
    fs::File,
    io,
    os::fd::AsRawFd,
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
    time::Duration,
};
use tokio::{
    net::{UnixListener, UnixStream},
    sync::Semaphore,
};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A copy has two descriptors, so copies use at most a quarter of the limit.
const DESCRIPTOR_LIMIT_PER_COPY: u64 = 8;

/// One permit for each copy.
static COPY_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    let descriptor_limit = getrlimit(Resource::Nofile).current;
    let copy_count = descriptor_limit.unwrap_or(u32::MAX.into()) / DESCRIPTOR_LIMIT_PER_COPY;
    Semaphore::new(copy_count as usize)
});

/// A session and the proxy's description of it.
type SessionCopy = (PassedSession, Vec<u8>);

pub struct PassedSessions {
    /// The socket's path goes through this descriptor.
    _directory: File,
    copies: Mutex<HashMap<u64, Arc<SessionCopy>>>,
}

impl PassedSessions {
    /// Returns the socket's path, whose random name exists on no other machine. Only the host's user
    /// may be able to enter `private_directory`.
    pub fn start_listener(private_directory: &Path) -> io::Result<PathBuf> {
        let directory = File::open(private_directory)?;
        let name = format!("sessions-{:016x}", rand::random::<u64>());
        let socket_path = crate::postgres::format_short_path(directory.as_raw_fd()).join(name);
        let listener = UnixListener::bind(&socket_path)?;
        let sessions = Arc::new(Self {
            _directory: directory,
            copies: Mutex::default(),
        });
        tasks::spawn_critical_loop(
            "the passed sessions",
            sessions.clone().accept_proxies(listener),
        );
        Ok(socket_path)
    }

    async fn accept_proxies(self: Arc<Self>, listener: UnixListener) {
        for connection_id in 0.. {
            match listener.accept().await {
                Ok((proxy, _)) => {
                    drop(tokio::spawn(self.clone().serve_proxy(proxy, connection_id)))
                }
                Err(_) => tokio::time::sleep(ACCEPT_RETRY_DELAY).await,
            }
        }
    }

    async fn serve_proxy(self: Arc<Self>, proxy: UnixStream, connection_id: u64) -> io::Result<()> {
        let Some(copy) = PassedSession::receive_copy(&proxy).await?.map(Arc::new) else {
            let copies = Vec::from_iter(self.copies.lock().values().map(Arc::downgrade));
            for copy in copies {
                if let Some(copy) = copy.upgrade() {
                    copy.0.send_copy(&proxy, &copy.1).await?;
                }
            }
            return Ok(());
        };
        drop(proxy);
        let Ok(_permit) = COPY_PERMITS.try_acquire() else {
            return Ok(());
        };
        self.copies.lock().insert(connection_id, copy.clone());
        copy.0.wait_for_exit().await;
        self.copies.lock().remove(&connection_id);
        copy.0.end_output()
    }
}

/// Keeps the stream of a relayed session open until the proxy has all of the backend's output.
pub async fn keep_relayed_session(session: PassedSession) -> io::Result<()> {
    let Ok(_permit) = COPY_PERMITS.try_acquire() else {
        return Ok(());
    };
    session.wait_for_exit().await;
    session.end_output()?;
    rpc::ingress::wait_for_delivery(&session.into_socket()).await
}
