//! Opens page channels for a compute's processes, and shuts each down when its grant ends.

use crate::compute::ComputeFiles;
use block_cache::ChannelOffer;
use page_channel::{Route, find_shard};
use page_reader::ReadPolicy;
use rustix::event::{PollFd, PollFlags, Timespec};
use std::{
    os::fd::{AsFd, OwnedFd},
    sync::Arc,
    time::Duration,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use types::FileId;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// One compute may have this fraction of the host's channels.
const COMPUTE_SHARE_DIVISOR: usize = 4;
/// Bounds the work that a count in shared memory causes.
const REPORTED_MISS_COUNT_MAX: u32 = 1 << 17;

struct Channel {
    route: Route,
    /// The host's copy of the connection, on which it neither sends nor receives.
    socket: OwnedFd,
    /// Closes when the process exits or drops the channel.
    control: OwnedFd,
    _permits: [OwnedSemaphorePermit; 2],
}

impl Drop for Channel {
    fn drop(&mut self) {
        let _ = rustix::net::shutdown(&self.socket, rustix::net::Shutdown::Both);
    }
}

impl Channel {
    fn has_closed_end(&self) -> bool {
        let mut descriptors =
            [&self.socket, &self.control].map(|socket| PollFd::new(socket, PollFlags::RDHUP));
        rustix::event::poll(&mut descriptors, Some(&Timespec::default())) != Ok(0)
    }
}

/// Owned by the task that reads the compute's messages, so every channel ends with the compute.
pub struct ChannelOpener {
    compute: Arc<ComputeFiles>,
    permits: Arc<Semaphore>,
    sender: mpsc::UnboundedSender<Channel>,
}

impl ChannelOpener {
    pub fn start(compute: &Arc<ComputeFiles>) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        if compute.pages.position.policy == ReadPolicy::Writer {
            compute.cache.allow_bypass();
        }
        compute.spawn_task(|compute| monitor_channels(compute, receiver));
        let channel_count_max = usize::from(compute.host.options.page_channels);
        let permits = Semaphore::new(channel_count_max.div_ceil(COMPUTE_SHARE_DIVISOR));
        Self {
            compute: compute.clone(),
            permits: Arc::new(permits),
            sender,
        }
    }

    /// Sends a `ChannelOffer` for the page node of `block` on `control`, or else closes `control`.
    pub fn open_channel(&self, block: (FileId, u32), control: OwnedFd) {
        let semaphores = [&self.permits, &self.compute.host.channel_permits];
        let permits = semaphores.map(|permits| permits.clone().try_acquire_owned());
        let (routes, timeout) = self.compute.pages.plan_channels();
        let serves_block = |route: &Route| find_shard(&route.shards, block).is_some();
        let ([Ok(first), Ok(second)], Some(route)) =
            (permits, routes.into_iter().find(serves_block))
        else {
            return;
        };
        self.compute.cache.set_channel_timeout(timeout);
        self.compute.publish_position();
        let sender = self.sender.clone();
        self.compute.spawn_task(|compute| async move {
            let open = async {
                let (socket, key) = compute.pages.open_channel(&route).await?;
                let shards = route.shards.clone();
                let channel = Channel {
                    route,
                    socket,
                    control,
                    _permits: [first, second],
                };
                let offer = postcard::to_stdvec(&ChannelOffer { shards, key })?;
                let sockets = [channel.socket.as_fd()];
                client_handoff::send_message(channel.control.as_fd(), &offer, &sockets)?;
                anyhow::Ok(channel)
            };
            match open.await {
                Ok(channel) => drop(sender.send(channel)),
                Err(error) => {
                    tracing::debug!(branch = %compute.pages.key, %error, "cannot open a page channel");
                }
            }
        });
    }
}

impl ComputeFiles {
    /// Must precede each eviction that relies on a higher read LSN.
    pub fn publish_position(&self) {
        let position = &self.pages.position;
        let ended = position.ended_transactions.lock();
        self.cache.publish_position(position.get_read_lsn(), &ended);
    }

    fn report_channel_use(&self) {
        let report = self.cache.take_channel_report();
        let mut miss_count = report.batched_miss_count.min(REPORTED_MISS_COUNT_MAX) as usize;
        for (count, latency) in report.miss_latencies {
            let count = count.min(REPORTED_MISS_COUNT_MAX) as usize;
            metrics::histogram!("bunting_compute_page_miss_seconds").record_many(latency, count);
            miss_count += count;
        }
        self.record_misses(miss_count);
        for (name, count) in [
            ("bunting_compute_pages_fetched_total", report.page_count),
            ("bunting_compute_channel_pages_total", report.page_count),
            (
                "bunting_compute_channel_fallbacks_total",
                report.fallback_count,
            ),
        ] {
            metrics::counter!(name).increment(count.into());
        }
    }
}

/// Has no timer while the compute has no channel.
async fn monitor_channels(
    compute: Arc<ComputeFiles>,
    mut opened: mpsc::UnboundedReceiver<Channel>,
) {
    let mut channels = Vec::new();
    while opened.recv_many(&mut channels, usize::MAX).await > 0 {
        while !channels.is_empty() {
            tokio::time::sleep(CHECK_INTERVAL).await;
            channels.extend(std::iter::from_fn(|| opened.try_recv().ok()));
            let (routes, timeout) = compute.pages.plan_channels();
            compute.cache.set_channel_timeout(timeout);
            // A read below the horizon raises the read LSN without a barrier.
            compute.publish_position();
            channels.retain(|channel| routes.contains(&channel.route) && !channel.has_closed_end());
            compute.report_channel_use();
        }
    }
}
