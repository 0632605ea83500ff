//! The state and the tasks that serve one compute.

use crate::{HostState, barrier::Barriers, eviction, fetch::FetchQueue};
use block_cache::{
    BlockCache, LockTimeout, MESSAGE_BYTES_MAX, ReplacementPolicy, ToHost, ToWorker, encode_message,
};
use futures::FutureExt;
use page_reader::PageReader;
use parking_lot::Mutex;
use std::{
    io,
    os::fd::{AsFd, OwnedFd},
    path::PathBuf,
    sync::Arc,
    time::Duration,
};
use tokio::{
    io::Interest,
    net::UnixDatagram,
    sync::{Notify, Semaphore},
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};
use written_pages::Overlay;

const LOCK_RETRY_DELAY: Duration = Duration::from_millis(5);

pub struct ComputeFiles {
    pub host: Arc<HostState>,
    pub data_directory: PathBuf,
    pub cache: Arc<BlockCache>,
    /// The slots that the cache may use whenever the disk is not low.
    pub slot_count_min: u64,
    pub socket: UnixDatagram,
    pub pages: PageReader,
    pub overlay: Overlay,
    pub barriers: Barriers,
    pub replacement: Mutex<ReplacementPolicy>,
    /// Follows a miss or a prefetch, either of which changes the cache's `FetchCounters`.
    pub fetch_notice: Notify,
    pub miss_notice: Notify,
    /// Notified at each miss that no page channel has served.
    pub channel_notice: Notify,
    /// The eventfds of `RELAY_WAKEUP_VARIABLES`.
    pub relay_wakeups: Vec<OwnedFd>,
    pub channel_permits: Arc<Semaphore>,
    /// The page node to which processes may have channels of their own.
    pub direct_route: tokio::sync::watch::Sender<Option<page_channel::Route>>,
    /// Gains a permit for each miss, which the load of the working set consumes.
    pub miss_count: std::sync::atomic::AtomicU64,
    pub miss_credits: Semaphore,
    pub reclaim_request: Notify,
    pub spill_notice: Notify,
    /// Indexed by `Priority`, so that a waiting process never queues behind readahead.
    pub fetch_permits: [Semaphore; 2],
    pub next_host: Mutex<Option<types::NodeAddress>>,
    pub cancellation: CancellationToken,
    pub tasks: TaskTracker,
}

impl Drop for ComputeFiles {
    fn drop(&mut self) {
        crate::disk_space::release_cache_files(&self.cache.files);
    }
}

/// Repeats a cache operation until it gets its locks. A paused compute blocks no thread for long.
pub async fn retry_on_timeout<T>(mut operation: impl FnMut() -> Result<T, LockTimeout>) -> T {
    loop {
        match operation() {
            Ok(value) => return value,
            Err(LockTimeout) => tokio::time::sleep(LOCK_RETRY_DELAY).await,
        }
    }
}

impl ComputeFiles {
    /// Runs `task` until it ends or the compute stops. A panic stops PostgreSQL, whose processes
    /// would otherwise wait for the task without a timeout.
    pub fn spawn_task<F>(self: &Arc<Self>, task: impl FnOnce(Arc<Self>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let cancellation = self.cancellation.clone();
        // Boxed, because each wrapper would copy the several kilobytes of a fetch's future.
        let task = cancellation.run_until_cancelled_owned(Box::pin(task(self.clone())));
        let compute = self.clone();
        let task = tasks::catch_panic("a storage task", task).map(move |result| {
            if result.is_err() {
                compute.close_socket();
            }
        });
        self.tasks.spawn_on(task, &self.host.handle);
    }

    pub fn start_tasks(self: &Arc<Self>) {
        self.spawn_task(|compute| async move {
            if let Err(error) = compute.dispatch_messages().await {
                tracing::debug!(branch = %compute.pages.key, %error, "the page socket closed");
            }
            compute.close_socket();
        });
        self.spawn_task(|compute| async move { compute.pages.monitor_ingest().await });
        self.spawn_task(|compute| async move { compute.pages.announce_assignments().await });
        self.spawn_task(crate::accounting::publish_counts_periodically);
        self.spawn_task(crate::disk_space::apply_disk_limits);
        self.spawn_task(crate::misses::serve_misses);
        self.spawn_task(crate::channels::run_channels);
        self.spawn_task(eviction::run_eviction);
        self.spawn_task(crate::spill::run_expiry);
        for barrier in block_cache::Barrier::ALL {
            self.spawn_task(|compute| crate::barrier::run_barrier(compute, barrier));
        }
    }

    /// Makes the barrier worker and every process that waits for the host exit, as in a crash.
    pub fn close_socket(&self) {
        let _ = self.socket.shutdown(std::net::Shutdown::Both);
    }

    pub async fn stop_tasks(&self) {
        self.cancellation.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }

    pub fn stop_and_release(self: Arc<Self>) {
        self.host.handle.clone().spawn(async move {
            self.stop_tasks().await;
            self.publish_fetch_counts();
            // Closing a large cache file takes long.
            tokio::task::spawn_blocking(move || drop(self));
        });
    }

    async fn dispatch_messages(self: &Arc<Self>) -> io::Result<()> {
        let mut queue = FetchQueue::new(self);
        loop {
            self.socket.readable().await?;
            while let Some((message, attached_socket)) = self.try_receive_message()? {
                match message {
                    ToHost::Fetch {
                        file,
                        blocks,
                        priority,
                    } => queue.add_request(file, blocks, priority).await,
                    ToHost::Misses => self.miss_notice.notify_one(),
                    ToHost::Prefetch { file, blocks } => queue.add_hints(file, &blocks).await,
                    ToHost::Reclaim => self.reclaim_request.notify_one(),
                    ToHost::OpenChannel => {
                        if let Some(control) = attached_socket {
                            self.open_direct_channel(control);
                        }
                    }
                    ToHost::BarrierPassed {
                        barrier,
                        period,
                        start_lsn,
                        end_lsn,
                        running,
                    } => self
                        .barriers
                        .record_reply(barrier, period, (start_lsn, end_lsn, running)),
                }
                tokio::task::coop::consume_budget().await;
            }
            queue.flush_prefetches();
            self.fetch_notice.notify_one();
        }
    }

    pub async fn send_to_worker(&self, message: ToWorker) -> io::Result<()> {
        let mut buffer = [0; MESSAGE_BYTES_MAX];
        let bytes = encode_message(&message, &mut buffer);
        self.socket.send(bytes).await.map(drop)
    }

    fn try_receive_message(&self) -> io::Result<Option<(ToHost, Option<OwnedFd>)>> {
        let receive = || client_handoff::receive_message(self.socket.as_fd());
        let (bytes, mut sockets) = match self.socket.try_io(Interest::READABLE, receive) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(None),
            result => result?,
        };
        let message = postcard::from_bytes(&bytes).map_err(io::Error::other)?;
        Ok(Some((message, sockets.pop())))
    }
}
