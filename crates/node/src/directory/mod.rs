//! Discovery of other nodes through their records under `nodes/` in the object store.

mod listing;

use crate::{NodeRecord, Role};
use futures::{StreamExt, stream::FuturesUnordered};
use listing::{Completeness, Records};
use object_client::ObjectClient;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rpc::{ErrorKind, Request};
use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};
use types::envelope::Format;

const PREFIX: &str = "nodes/";
const FORMAT: Format = Format {
    name: "node record",
    magic: *b"BNOD",
    version: 1,
};
const STORE_TIMEOUT: Duration = Duration::from_secs(3);
const REGISTRATION_RETRY_DELAY: Duration = Duration::from_millis(500);
const REGISTRATION_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// S3 rejects a request whose signature is older.
const WRITE_DELAY_MAX: Duration = Duration::from_secs(15 * 60);
const LISTING_AGE_MAX: Duration = Duration::from_secs(1);
/// A controller that has not answered after this delay is raced against the next one.
const CONTROLLER_HEDGE_DELAY: Duration = Duration::from_millis(200);
const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(20);

/// Cheap to clone. Keeps its last listing while the object store is unavailable.
#[derive(Clone)]
pub struct NodeDirectory {
    objects: ObjectClient,
    pub(crate) client: rpc::Client,
    /// That of [`Self::refresh_records`].
    completeness: Completeness,
    state: Arc<Mutex<State>>,
    /// Held during a refresh; the value is when the last one ended.
    refreshed_at: Arc<tokio::sync::Mutex<Option<Instant>>>,
}

#[derive(Default)]
struct State {
    records: Records,
    /// The values of `records`.
    nodes: Arc<[NodeRecord]>,
    /// The summary that this process has stored last.
    published: Records,
    /// When the summary was first found absent.
    summary_missed_at: Option<Instant>,
    /// The keys of the objects that the last complete listing could not decode.
    damaged_keys: BTreeSet<String>,
    /// These two describe the last exact listing.
    listing_started_at: Option<Instant>,
    has_listing_failed: bool,
    preferred_controller: Option<String>,
}

impl State {
    fn set_records(&mut self, records: Records) {
        if self.records != records {
            self.nodes = records.values().map(|(_, record)| record.clone()).collect();
            self.records = records;
        }
    }
}

impl NodeDirectory {
    pub fn new(objects: ObjectClient, client: rpc::Client) -> Self {
        Self {
            objects: objects.with_timeout(STORE_TIMEOUT),
            client,
            completeness: Completeness::Eventual,
            state: Arc::default(),
            refreshed_at: Arc::default(),
        }
    }

    /// For a command, which has no earlier listing to use while the store is slow.
    pub fn with_store_timeout(self, timeout: Duration) -> Self {
        Self {
            objects: self.objects.with_timeout(timeout),
            ..self
        }
    }

    /// For a controller, which writes the summary and therefore must not read it.
    pub(crate) fn with_exact_listings(self) -> Self {
        Self {
            completeness: Completeness::Exact,
            ..self
        }
    }

    /// Returns the nodes of the last listing, sorted by name.
    pub fn get_known_nodes(&self) -> Vec<NodeRecord> {
        self.share_known_nodes().to_vec()
    }

    /// The result is the same allocation for as long as no record changes.
    pub(crate) fn share_known_nodes(&self) -> Arc<[NodeRecord]> {
        self.state.lock().nodes.clone()
    }

    /// Returns the nodes of `role`, from a listing at most a second old if the store answers.
    pub async fn get_recent_nodes(&self, role: Role) -> Vec<NodeRecord> {
        self.refresh_records().await;
        self.get_known_nodes_of(role)
    }

    /// Lists the nodes again, unless that was tried within the last second.
    pub async fn refresh_records(&self) {
        let mut refreshed_at = self.refreshed_at.lock().await;
        if refreshed_at.is_some_and(|time| time.elapsed() < LISTING_AGE_MAX) {
            return;
        }
        self.run_listing(&mut refreshed_at, self.completeness).await;
    }

    /// After it succeeds, the known nodes include the record that `name` had during the call, if any.
    pub async fn discover_node(&self, name: &str) -> anyhow::Result<()> {
        let called_at = Instant::now();
        let mut refreshed_at = self.refreshed_at.lock().await;
        // Concurrent calls share one listing.
        if self.state.lock().listing_started_at < Some(called_at) {
            self.run_listing(&mut refreshed_at, Completeness::Exact)
                .await;
        }
        let (state, key) = (self.state.lock(), format!("{PREFIX}{name}"));
        anyhow::ensure!(!state.has_listing_failed, "cannot list the nodes");
        anyhow::ensure!(!state.damaged_keys.contains(&key), "{key} is damaged");
        Ok(())
    }

    /// Returns every node that was registered during the call.
    pub async fn list_current_nodes(&self) -> anyhow::Result<Vec<NodeRecord>> {
        if let Some(key) = self.list_damaged_keys().await?.first() {
            anyhow::bail!("{key} is damaged");
        }
        Ok(self.get_known_nodes())
    }

    /// After it succeeds, the known nodes include every other one that was registered during the call.
    pub async fn list_damaged_keys(&self) -> anyhow::Result<BTreeSet<String>> {
        let _guard = self.refreshed_at.lock().await;
        self.read_records(Completeness::Exact).await?;
        Ok(self.state.lock().damaged_keys.clone())
    }

    pub fn is_intact_record(bytes: &[u8]) -> bool {
        FORMAT.decode::<NodeRecord>(bytes).is_ok()
    }

    /// Returns `None` if the nodes cannot be listed, or if some exist and none is readable.
    pub(crate) async fn list_some_nodes(&self) -> Option<Vec<NodeRecord>> {
        let _guard = self.refreshed_at.lock().await;
        self.read_records(Completeness::Eventual).await.ok()?;
        let state = self.state.lock();
        (state.damaged_keys.is_empty() || !state.nodes.is_empty()).then(|| state.nodes.to_vec())
    }

    async fn run_listing(&self, refreshed_at: &mut Option<Instant>, completeness: Completeness) {
        let started_at = Instant::now();
        let result = self.read_records(completeness).await;
        if let Err(error) = &result {
            tracing::debug!("cannot list the nodes: {error:#}");
        }
        if completeness == Completeness::Exact {
            let mut state = self.state.lock();
            (state.listing_started_at, state.has_listing_failed) =
                (Some(started_at), result.is_err());
        }
        *refreshed_at = Some(Instant::now());
    }

    /// Stores `record` unless a node of its name is registered.
    pub async fn create_record(&self, record: &NodeRecord) -> object_client::Result<()> {
        let (key, bytes) = (
            format!("{PREFIX}{}", record.node.name),
            FORMAT.encode(record),
        );
        self.objects
            .compare_and_swap(&key, None, bytes.into())
            .await
            .map(drop)
    }

    /// Removes the record of a node that is gone for good.
    pub async fn remove_record(&self, name: &str) -> object_client::Result<()> {
        let key = format!("{PREFIX}{name}");
        self.objects.delete_object(&key).await?;
        let mut state = self.state.lock();
        let mut records = state.records.clone();
        records.remove(&key);
        state.set_records(records);
        Ok(())
    }

    /// Sends `request`, which must be idempotent, to the controllers until one of them serves it.
    pub async fn call_controller<R: Request>(&self, request: &R) -> rpc::Result<R::Response> {
        let known = self.get_known_nodes_of(Role::Controller);
        let error = match self.call_any_controller(known.clone(), request).await {
            Err(error) if error.kind == ErrorKind::Unavailable => error,
            result => return result,
        };
        let mut added = self.get_recent_nodes(Role::Controller).await;
        added.retain(|controller| !known.contains(controller));
        if added.is_empty() {
            Err(error)
        } else {
            self.call_any_controller(added, request).await
        }
    }

    pub(crate) async fn register_node(self, record: NodeRecord) {
        let key = format!("{PREFIX}{}", record.node.name);
        while let Err(error) = self
            .objects
            .put_object(&key, FORMAT.encode(&record).into())
            .await
        {
            tracing::warn!(%error, "cannot register this node yet");
            tokio::time::sleep(REGISTRATION_RETRY_DELAY).await;
        }
        // A later outage must not find this node without a controller's address.
        while self.get_recent_nodes(Role::Controller).await.is_empty() {
            tokio::time::sleep(REGISTRATION_RETRY_DELAY).await;
        }
        let registered_at = Instant::now();
        while registered_at.elapsed() < WRITE_DELAY_MAX {
            tokio::time::sleep(REGISTRATION_CHECK_INTERVAL).await;
            if let Err(error) = self.replace_late_registration(&key, &record).await {
                tracing::debug!("cannot check this node's record: {error:#}");
            }
        }
    }

    /// Registers again if the delayed write of an earlier node of this name has replaced `record`.
    async fn replace_late_registration(
        &self,
        key: &str,
        record: &NodeRecord,
    ) -> anyhow::Result<()> {
        let Some(object) = self.objects.get_object(key).await? else {
            return Ok(());
        };
        let stored: NodeRecord = FORMAT.decode(&object.bytes)?;
        if stored == *record {
            return Ok(());
        }
        let ping = self
            .client
            .call_with_timeout(&stored.node.address, &crate::Ping, STORE_TIMEOUT);
        if !ping.await.is_ok_and(|status| status.record == stored) {
            let bytes = FORMAT.encode(record).into();
            let _ = self
                .objects
                .compare_and_swap(key, Some(&object.version), bytes)
                .await?;
        }
        Ok(())
    }

    fn get_known_nodes_of(&self, role: Role) -> Vec<NodeRecord> {
        let nodes = self.share_known_nodes();
        nodes.iter().filter(|it| it.role == role).cloned().collect()
    }

    async fn call_any_controller<R: Request>(
        &self,
        mut waiting: Vec<NodeRecord>,
        request: &R,
    ) -> rpc::Result<R::Response> {
        let preferred = self.state.lock().preferred_controller.clone();
        waiting.shuffle(&mut rand::rng());
        waiting.sort_by_key(|record| Some(&record.node.name) == preferred.as_ref());
        let mut calls = FuturesUnordered::new();
        let mut last_error = ErrorKind::Unavailable.with_message("no controller is registered");
        loop {
            calls.extend(waiting.pop().map(|record| async move {
                let address = &record.node.address;
                let call = self
                    .client
                    .call_with_timeout(address, request, CONTROLLER_TIMEOUT);
                (call.await, record.node.name)
            }));
            match tokio::time::timeout(CONTROLLER_HEDGE_DELAY, calls.next()).await {
                Ok(None) => return Err(last_error),
                Ok(Some((Err(error), _))) if error.kind == ErrorKind::Unavailable => {
                    last_error = error;
                }
                Ok(Some((result, name))) => {
                    self.state.lock().preferred_controller = Some(name);
                    return result;
                }
                Err(_) => {}
            }
        }
    }
}
