//! Tells a session when its compute host stops answering.
//!
//! A lost or paused host closes no connection, so its clients would wait for a TCP timeout, or for
//! ever. One task pings each host, for as long as some session watches it.

use parking_lot::Mutex;
use std::{collections::HashMap, sync::Arc, time::Duration};
use tokio::sync::watch;

const PING_INTERVAL: Duration = Duration::from_millis(100);
/// A timeout ends no session by itself. It only starts route lookups.
const PING_TIMEOUT: Duration = Duration::from_millis(400);

#[derive(Clone)]
pub struct HostWatcher {
    client: rpc::Client,
    /// By address, whether the last ping failed.
    hosts: Arc<Mutex<HashMap<String, watch::Sender<bool>>>>,
}

impl HostWatcher {
    pub fn new(client: rpc::Client) -> Self {
        Self {
            client,
            hosts: Arc::default(),
        }
    }

    /// The value is true while the host at `address` is silent.
    pub fn watch_silence(&self, address: &str) -> watch::Receiver<bool> {
        let mut hosts = self.hosts.lock();
        let sender = hosts.entry(address.to_owned()).or_insert_with(|| {
            let sender = watch::Sender::new(false);
            tasks::spawn_critical_task(
                "a heartbeat",
                self.clone().ping_host(address.to_owned(), sender.clone()),
            );
            sender
        });
        sender.subscribe()
    }

    async fn ping_host(self, address: String, sender: watch::Sender<bool>) {
        loop {
            tokio::time::sleep(PING_INTERVAL).await;
            let response = self
                .client
                .call_with_timeout(&address, &node::Ping, PING_TIMEOUT)
                .await;
            sender.send_if_modified(|is_silent| {
                std::mem::replace(is_silent, response.is_err()) != *is_silent
            });
            let mut hosts = self.hosts.lock();
            if sender.is_closed() {
                hosts.remove(&address);
                return;
            }
        }
    }
}
