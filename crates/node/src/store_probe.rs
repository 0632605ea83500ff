//! Tells the store that the other nodes use from a copy of it, which has the same ID.
//!
//! A peer with other flags writes an object with a new name, which no copy can hold.

use crate::{Node, NodeDirectory, NodeRecord, Role};
use futures::{StreamExt, future::join_all, stream};
use object_client::ObjectClient;
use rand::seq::SliceRandom;
use rpc::ErrorKind;
use serde::{Deserialize, Serialize};
use std::time::Duration;

const CONCURRENT_CALL_COUNT: usize = 16;
const STORE_TIMEOUT: Duration = Duration::from_secs(3);
const CALL_TIMEOUT: Duration = Duration::from_secs(4);
/// A paused peer delays the first upload of a restarted log node by this much.
const RESTART_CALL_TIMEOUT: Duration = Duration::from_secs(1);

rpc::define_requests! { GetStoreLocation => Option<String>, SetStoreProbe => () }

/// Returns the bucket and the endpoints, once the node has verified them and unless it has suspended its writes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetStoreLocation;

/// Creates or deletes an empty object.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetStoreProbe {
    nonce: u64,
    is_present: bool,
}

impl SetStoreProbe {
    fn get_key(&self) -> String {
        format!("probes/{:016x}", self.nonce)
    }
}

pub fn add_probe_routes(router: rpc::Router, node: &Node) -> rpc::Router {
    router
        .add_route(node.clone(), |node, _: GetStoreLocation| async move {
            let is_suspended = *node.store_gates.is_suspended.borrow();
            Ok(node
                .get_store_id()
                .filter(|_| !is_suspended)
                .map(|_| node.store_location))
        })
        .add_route(node.clone(), |node, probe: SetStoreProbe| async move {
            let gates = &node.store_gates;
            let (objects, key) = (
                gates.probe_objects.with_timeout(STORE_TIMEOUT),
                probe.get_key(),
            );
            let result = if probe.is_present {
                let result = objects.put_object(&key, Default::default()).await;
                result.inspect_err(|_| gates.suspend_writes())
            } else {
                objects.delete_object(&key).await
            };
            result.map_err(|error| ErrorKind::Unavailable.with_message(error))
        })
}

/// What the peers have shown about a store, weakest first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Evidence {
    /// No peer with a verified store answers.
    NoPeer,
    /// The nodes cannot be listed.
    StoreFailure,
    /// Describes a peer with other flags, with which the exchange of a probe has failed.
    ProbeFailure(String),
    SameStore,
    /// Describes the peer and its store.
    OtherStore(String),
}

pub struct StoreProber {
    pub objects: ObjectClient,
    /// Reads through `objects`, which no gate holds.
    pub directory: NodeDirectory,
    pub location: String,
    pub client: rpc::Client,
    pub own_address: String,
}

impl StoreProber {
    /// Asks the nodes that are registered in the store, until one gives a definite answer.
    pub async fn compare_with_peers(&self) -> Evidence {
        let Some(mut peers) = self.list_peers().await else {
            return Evidence::StoreFailure;
        };
        peers.shuffle(&mut rand::rng());
        let calls = peers
            .iter()
            .map(|peer| async move { (peer, self.get_location(peer, CALL_TIMEOUT).await) });
        let mut locations =
            stream::iter(Vec::from_iter(calls)).buffer_unordered(CONCURRENT_CALL_COUNT);
        let mut strongest = Evidence::NoPeer;
        while strongest < Evidence::SameStore
            && let Some((peer, location)) = locations.next().await
        {
            strongest = strongest.max(self.compare_with_peer(peer, location).await);
            if matches!(strongest, Evidence::ProbeFailure(_)) {
                // The timeouts of many peers on a dead URL must not add up.
                return strongest.max(self.compare_with_all_peers().await);
            }
        }
        strongest
    }

    /// Also finds a peer on a copy while another peer uses this store.
    pub async fn compare_with_all_peers(&self) -> Evidence {
        let Some(peers) = self.list_peers().await else {
            return Evidence::StoreFailure;
        };
        let comparisons = peers.into_iter().map(|peer| async move {
            let location = self.get_location(&peer, RESTART_CALL_TIMEOUT).await;
            self.compare_with_peer(&peer, location).await
        });
        let results = join_all(comparisons).await;
        results.into_iter().max().unwrap_or(Evidence::NoPeer)
    }

    pub async fn list_peers(&self) -> Option<Vec<NodeRecord>> {
        let mut records = self.directory.list_some_nodes().await?;
        records.retain(|record| record.node.address != self.own_address);
        Some(records)
    }

    async fn get_location(
        &self,
        peer: &NodeRecord,
        timeout: Duration,
    ) -> rpc::Result<Option<String>> {
        // Every peer is asked, so the connection must not stay open.
        self.client
            .create_separate_pool(None)
            .call_with_timeout(&peer.node.address, &GetStoreLocation, timeout)
            .await
    }

    async fn compare_with_peer(
        &self,
        peer: &NodeRecord,
        location: rpc::Result<Option<String>>,
    ) -> Evidence {
        let location = match location {
            Ok(Some(location)) if location == self.location => return Evidence::SameStore,
            Ok(Some(location)) => location,
            Ok(None) | Err(_) => return Evidence::NoPeer,
        };
        let description = format!("{} uses {location}", peer.node.name);
        match self.exchange_probe(&peer.node.address).await {
            Ok(true) => Evidence::SameStore,
            Ok(false) => Evidence::OtherStore(description),
            // A proxy stores no data, so nothing is lost if its store is another one and returns.
            Err(_) if peer.role == Role::Proxy => Evidence::NoPeer,
            Err(_) => Evidence::ProbeFailure(description),
        }
    }

    /// Returns whether this store holds an object that the node at `address` writes.
    async fn exchange_probe(&self, address: &str) -> anyhow::Result<bool> {
        let mut probe = SetStoreProbe {
            nonce: rand::random(),
            is_present: true,
        };
        self.client
            .call_with_timeout(address, &probe, CALL_TIMEOUT)
            .await?;
        let found = self.objects.get_object(&probe.get_key()).await;
        probe.is_present = false;
        // A failure leaves only an empty object.
        let _ = self
            .client
            .call_with_timeout(address, &probe, CALL_TIMEOUT)
            .await;
        Ok(found?.is_some())
    }
}
