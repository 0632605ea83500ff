//! Tells a complete copy of the store from an older backup.
//!
//! The controllers extend a chain of heartbeats in the store, and each node with state keeps the last one on its
//! disk. Chains are keyed by the store's ID, because a URL can serve another cluster's bucket at any time.

use crate::{Node, Role, StoreId, heartbeat_history::HeartbeatChain, store_claim};
use anyhow::bail;
use boot_clock::BootInstant;
use object_client::{CasOutcome, ObjectClient, Version};
use std::{collections::BTreeMap, path::Path, time::Duration};
use tokio::sync::{mpsc, oneshot, watch};
use types::envelope::Format;

const KEY: &str = "heartbeat";
const FORMAT: Format = Format {
    name: "store heartbeat",
    magic: *b"BSHC",
    version: 3,
};
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
/// A controller that has stored no heartbeat for this long may continue a backup, so it starts an epoch.
const EPOCH_TIMEOUT: Duration = Duration::from_secs(20);
const LAST_HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(5);
const REQUEST_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Asks for a heartbeat before the interval ends, and is answered once one is recorded.
pub type HeartbeatRequest = oneshot::Sender<()>;
type Chains = BTreeMap<StoreId, HeartbeatChain>;

#[derive(Debug)]
struct OutdatedStore {
    count: u64,
    expected: u64,
    /// False if the loss of the heartbeat object alone explains it.
    is_proven: bool,
}

impl std::fmt::Display for OutdatedStore {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "it is an outdated copy, which is at heartbeat {} and lacks this node's heartbeat {}. Keep this \
             data directory, which can hold later commits, and see docs/operations.md",
            self.count, self.expected
        )
    }
}

/// Fails if the store lacks the heartbeat that the file `path` holds for `store_id`.
pub async fn check_heartbeat(
    objects: &ObjectClient,
    path: &Path,
    store_id: StoreId,
) -> anyhow::Result<(Chains, Option<Version>)> {
    let bytes = tokio::fs::read(path).await.unwrap_or_default();
    let recorded: Chains = FORMAT.decode(&bytes).unwrap_or_default();
    let (chains, version) = match objects.get_object(KEY).await? {
        // An object that cannot be decoded is no evidence of a backup. A controller replaces it.
        Some(object) => (
            FORMAT.decode(&object.bytes).unwrap_or_else(|_| {
                Chains::from_iter(
                    recorded
                        .iter()
                        .map(|(id, it)| (*id, it.build_replacement())),
                )
            }),
            Some(object.version),
        ),
        None => (Chains::new(), None),
    };
    if let Some(expected) = recorded.get(&store_id) {
        let chain = chains.get(&store_id);
        let outdated = OutdatedStore {
            count: chain.map_or(0, |it| it.count),
            expected: expected.count,
            is_proven: match chain {
                Some(chain) => chain.lacks_heartbeat(expected),
                // A backup of the previous release has neither.
                None => {
                    version.is_none() && objects.list_objects(store_claim::PREFIX).await?.is_empty()
                }
            },
        };
        let has_restarted = chain.is_some_and(|it| it.has_restarted_since(expected));
        if outdated.is_proven || has_restarted || outdated.count < outdated.expected {
            bail!(outdated);
        }
    }
    Ok((chains, version))
}

impl Node {
    /// A controller calls this after its last change of the catalog, so that it refuses a copy from before that change.
    pub async fn record_last_heartbeat(&self) {
        if self.get_store_id().is_none() {
            return;
        }
        let (request, response) = oneshot::channel();
        // A failure drops `request`, which `response` reports.
        let _ = self.store_gates.heartbeat_requests.send(request);
        let result = tokio::time::timeout(LAST_HEARTBEAT_TIMEOUT, response).await;
        if !matches!(result, Ok(Ok(()))) {
            tracing::warn!(
                "stopping without a last heartbeat, so a copy of the bucket that lacks the last catalog changes would not be refused"
            );
        }
    }
}

/// Returns only if a backup has replaced the store.
pub async fn track_heartbeats(
    objects: &ObjectClient,
    path: &Path,
    role: Role,
    id_receiver: watch::Receiver<Option<StoreId>>,
    mut requests: mpsc::UnboundedReceiver<HeartbeatRequest>,
) -> anyhow::Result<()> {
    let store_id = wait_for_store_id(id_receiver).await;
    let mut recorded_at: Option<BootInstant> = None;
    let mut request: Option<HeartbeatRequest> = None;
    loop {
        let starts_epoch = recorded_at.is_none_or(|time| time.elapsed() > EPOCH_TIMEOUT);
        match record_heartbeat(objects, path, role, store_id, starts_epoch).await {
            Ok(()) => {
                recorded_at = Some(BootInstant::now());
                if let Some(request) = request.take() {
                    // The caller's timeout may have expired.
                    let _ = request.send(());
                }
            }
            Err(error)
                if error
                    .downcast_ref()
                    .is_some_and(|it: &OutdatedStore| it.is_proven) =>
            {
                return Err(error);
            }
            Err(error) => tracing::debug!("cannot store a heartbeat: {error:#}"),
        }
        if request.is_some() {
            tokio::time::sleep(REQUEST_RETRY_DELAY).await;
            continue;
        }
        request = tokio::select! {
            Some(request) = requests.recv() => Some(request),
            () = tokio::time::sleep(HEARTBEAT_INTERVAL) => None,
        };
    }
}

async fn wait_for_store_id(mut id_receiver: watch::Receiver<Option<StoreId>>) -> StoreId {
    let result = id_receiver.wait_for(Option::is_some).await.map(|id| *id);
    match result {
        Ok(Some(store_id)) => store_id,
        // The sender is dropped only when the process exits.
        _ => std::future::pending().await,
    }
}

async fn record_heartbeat(
    objects: &ObjectClient,
    path: &Path,
    role: Role,
    store_id: StoreId,
    starts_epoch: bool,
) -> anyhow::Result<()> {
    let (mut chains, version) = check_heartbeat(objects, path, store_id).await?;
    if role == Role::Controller {
        let chain = chains.entry(store_id).or_insert_with(|| match version {
            None => HeartbeatChain::new_first(),
            Some(_) => HeartbeatChain::new(0),
        });
        chain.add_heartbeat(starts_epoch);
        let write = objects.compare_and_swap(KEY, version.as_ref(), FORMAT.encode(&chains).into());
        if !matches!(write.await?, CasOutcome::Written(_)) {
            bail!("the write was not confirmed");
        }
    }
    chains.retain(|id, _| *id == store_id);
    crate::pending_uploads::replace_file(path.to_owned(), FORMAT.encode(&chains)).await
}
