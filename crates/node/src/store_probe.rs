//! Tells the store that the other nodes use from a copy of it, which has the same ID.
//!
//! A peer with other flags writes an object with a new name, which no copy can hold.

use crate::{Node, NodeDirectory};
use futures::{StreamExt, stream::FuturesUnordered};
use object_client::ObjectClient;
use rpc::ErrorKind;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use types::NodeAddress;

const STORE_TIMEOUT: Duration = Duration::from_secs(3);
const CALL_TIMEOUT: Duration = Duration::from_secs(4);

rpc::define_requests! { GetStoreLocation => Option<String>, SetStoreProbe => () }

/// Returns the bucket and the endpoints, once the node has verified them.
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
            Ok(node.get_store_id().map(|_| node.store_location))
        })
        .add_route(node.clone(), |node, probe: SetStoreProbe| async move {
            let (objects, key) = (node.objects.with_timeout(STORE_TIMEOUT), probe.get_key());
            let result = if probe.is_present {
                objects.put_object(&key, Default::default()).await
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
    /// A peer runs a release that has no probes.
    Unsupported,
    /// A request to this store or to a peer's has failed.
    StoreFailure,
    SameStore,
    /// Describes the peer and its store.
    OtherStore(String),
}

pub struct StoreProber {
    pub objects: ObjectClient,
    pub location: String,
    pub client: rpc::Client,
    pub own_address: String,
}

impl StoreProber {
    /// Asks the nodes that are registered in the store, until one gives a definite answer.
    pub async fn compare_with_peers(&self) -> Evidence {
        let directory = NodeDirectory::new(self.objects.clone(), self.client.clone());
        let (listing, ()) = tokio::join!(
            self.objects.list_objects("nodes"),
            directory.refresh_records()
        );
        let records = directory.get_known_nodes();
        if !listing.is_ok_and(|listing| listing.is_empty() || !records.is_empty()) {
            return Evidence::StoreFailure;
        }
        let mut locations: FuturesUnordered<_> = records
            .iter()
            .filter(|record| record.node.address != self.own_address)
            .map(|record| self.get_location(&record.node))
            .collect();
        let mut strongest = Evidence::NoPeer;
        while strongest < Evidence::SameStore
            && let Some((peer, location)) = locations.next().await
        {
            strongest = strongest.max(self.compare_with_peer(peer, location).await);
        }
        strongest
    }

    async fn get_location<'a>(
        &self,
        peer: &'a NodeAddress,
    ) -> (&'a NodeAddress, rpc::Result<Option<String>>) {
        let call = self
            .client
            .call_with_timeout(&peer.address, &GetStoreLocation, CALL_TIMEOUT);
        (peer, call.await)
    }

    async fn compare_with_peer(
        &self,
        peer: &NodeAddress,
        location: rpc::Result<Option<String>>,
    ) -> Evidence {
        let location = match location {
            Ok(Some(location)) if location == self.location => return Evidence::SameStore,
            Ok(Some(location)) => location,
            Err(error) if error.kind == ErrorKind::InvalidRequest => return Evidence::Unsupported,
            Ok(None) | Err(_) => return Evidence::NoPeer,
        };
        match self.exchange_probe(&peer.address).await {
            Ok(true) => Evidence::SameStore,
            Ok(false) => Evidence::OtherStore(format!("{} uses {location}", peer.name)),
            Err(_) => Evidence::StoreFailure,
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
