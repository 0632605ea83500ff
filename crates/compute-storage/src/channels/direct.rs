//! Opens a process's own page channel, and shuts it down when its grant ends.

use crate::compute::ComputeFiles;
use page_channel::Route;
use rustix::event::{PollFd, PollFlags, Timespec};
use std::{
    os::fd::{AsFd, OwnedFd},
    sync::Arc,
    time::Duration,
};
use tokio::time::timeout;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The host's copy of the connection, on which it neither sends nor receives.
struct GrantedSocket(OwnedFd);

impl Drop for GrantedSocket {
    fn drop(&mut self) {
        let _ = rustix::net::shutdown(&self.0, rustix::net::Shutdown::Both);
    }
}

fn has_closed_end(sockets: [&OwnedFd; 2]) -> bool {
    let mut descriptors = sockets.map(|socket| PollFd::new(socket, PollFlags::RDHUP));
    rustix::event::poll(&mut descriptors, Some(&Timespec::default())) != Ok(0)
}

impl ComputeFiles {
    /// Sends a connection and its key on `control`, or else closes `control`. The process closes its end
    /// of `control` when it exits or drops the channel.
    pub fn open_direct_channel(self: &Arc<Self>, control: OwnedFd) {
        let route = self.direct_route.borrow().clone();
        let (Some(route), Ok(permits)) = (route, self.acquire_channel_permits()) else {
            return;
        };
        metrics::counter!("bunting_compute_direct_channel_attempts_total").increment(1);
        self.spawn_task(|compute| async move {
            if let Err(error) = compute.grant_channel(route, control).await {
                tracing::debug!(branch = %compute.pages.key, %error, "cannot open a page channel");
            }
            drop(permits);
        });
    }

    async fn grant_channel(&self, route: Route, control: OwnedFd) -> anyhow::Result<()> {
        let (socket, key) = self.pages.open_channel(&route, Duration::MAX).await?;
        let (socket, offer) = (GrantedSocket(socket), postcard::to_stdvec(&key)?);
        client_handoff::send_message(control.as_fd(), &offer, &[socket.0.as_fd()])?;
        let mut routes = self.direct_route.subscribe();
        while routes.borrow_and_update().as_ref() == Some(&route)
            && !has_closed_end([&socket.0, &control])
        {
            let _ = timeout(CHECK_INTERVAL, routes.changed()).await;
        }
        Ok(())
    }

    /// Must precede each eviction that relies on a higher read LSN.
    pub fn publish_position(&self) {
        let position = &self.pages.position;
        let ended = position.ended_transactions.lock();
        self.cache.publish_position(position.get_read_lsn(), &ended);
    }
}
