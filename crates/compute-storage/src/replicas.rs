//! A second host's replica of a staged state whose upload is slow or fails. That host uploads it
//! too, so the state survives the failure of either.

use crate::{
    saved_store::decode_state,
    staging::{Staging, StagingRole},
    state_verification::list_page_checksums,
};
use anyhow::{Context, ensure};
use node::{NodeDirectory, NodeRecord, Role};
use rpc::compute::{ReadStagedObject, ReplicateState};
use std::{
    collections::HashMap,
    hash::BuildHasher,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::{Duration, Instant},
};
use tokio::{
    sync::{Mutex, Semaphore},
    time::sleep,
};
use tokio_util::task::AbortOnDropHandle;
use types::{BranchKey, NodeAddress};

/// An upload that ends sooner gets no replica.
const REPLICATION_DELAY: Duration = Duration::from_millis(200);
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// A source that has sent no request for this long may have lost its copy.
const SOURCE_TIMEOUT: Duration = Duration::from_millis(1500);
const READ_TIMEOUT: Duration = Duration::from_secs(30);
const CONCURRENT_DOWNLOADS_MAX: usize = 8;

/// The side of the host that has staged the states.
#[derive(Clone)]
pub struct ReplicaSource {
    pub staging: Arc<Staging>,
    pub client: rpc::Client,
    pub nodes: NodeDirectory,
    pub address: NodeAddress,
}

impl ReplicaSource {
    pub async fn replicate_states(self) {
        let mut tasks = HashMap::<_, AbortOnDropHandle<()>>::new();
        loop {
            let branches = self.staging.list_uploads();
            sleep(REPLICATION_DELAY).await;
            tasks.retain(|_, task| !task.is_finished());
            for branch in branches {
                tasks.entry(branch).or_insert_with(|| {
                    let task = self.clone().maintain_replica(branch);
                    AbortOnDropHandle::new(tasks::spawn_critical_task("a replication", task))
                });
            }
        }
    }

    /// Returns once `branch` has no staged state. A peer that fails is replaced.
    async fn maintain_replica(self, branch: BranchKey) {
        let (mut peers, mut requests) = (self.list_peers(), HashMap::new());
        let mut is_obsolete = None;
        while let Ok(Some(state_key)) = self.staging.find_state_key(branch) {
            is_obsolete = self.staging.get_obsolescence_flag(branch).or(is_obsolete);
            let Some(peer) = peers.last().cloned() else {
                self.nodes.refresh_records().await;
                sleep(REQUEST_INTERVAL).await;
                peers = self.list_peers();
                continue;
            };
            let request = ReplicateState {
                key: branch,
                source: self.address.clone(),
                state_key,
                is_obsolete: false,
            };
            let response = self.call_peer(&peer, &request).await;
            requests.insert(peer, request);
            match response {
                Ok(()) => sleep(REQUEST_INTERVAL).await,
                Err(error) => {
                    tracing::debug!(%branch, %error, "cannot replicate the saved state");
                    peers.pop();
                }
            }
        }
        // After a failure of this host's disk, the replica is the only copy.
        requests.retain(|_, _| is_obsolete.as_ref().is_some_and(|flag| flag.load(SeqCst)));
        for (peer, mut request) in requests {
            request.is_obsolete = true;
            let source = self.clone();
            // A peer that misses this uploads the state, which is safe at any delay.
            tokio::spawn(async move { source.call_peer(&peer, &request).await });
        }
    }

    async fn call_peer(&self, address: &str, request: &ReplicateState) -> rpc::Result<()> {
        self.client
            .call_with_timeout(address, request, REQUEST_TIMEOUT)
            .await
    }

    /// Returns the other hosts' addresses in random order, with those of other zones last.
    fn list_peers(&self) -> Vec<String> {
        let hosts = self.nodes.get_known_nodes().into_iter();
        let (own, mut peers): (Vec<NodeRecord>, _) = hosts
            .filter(|host| host.role == Role::ComputeHost)
            .partition(|host| host.node.name == self.address.name);
        let order = std::hash::RandomState::new();
        peers.sort_by_key(|peer| {
            let is_in_other_zone = own.iter().all(|own| own.zone != peer.zone);
            (is_in_other_zone, order.hash_one(&peer.node.name))
        });
        peers.into_iter().map(|peer| peer.node.address).collect()
    }
}

struct Download {
    state_key: String,
    task: AbortOnDropHandle<anyhow::Result<()>>,
}

impl Download {
    async fn cancel_task(self) {
        self.task.abort();
        let _ = self.task.await;
    }
}

/// The replicas that this host keeps for others.
pub struct Replicas {
    pub staging: Arc<Staging>,
    client: rpc::Client,
    permits: Semaphore,
    downloads: Mutex<HashMap<BranchKey, Download>>,
    request_times: parking_lot::Mutex<HashMap<BranchKey, Instant>>,
}

impl Replicas {
    /// Resumes the uploads of an earlier process, on the current runtime.
    pub fn open(
        directory: std::path::PathBuf,
        client: &rpc::Client,
        objects: object_client::ObjectClient,
        is_disk_low: tokio::sync::watch::Receiver<bool>,
    ) -> anyhow::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            staging: Staging::open(directory, StagingRole::Replica, objects, is_disk_low)?,
            // Large responses must not delay other calls.
            client: client.create_separate_pool(None),
            permits: Semaphore::new(CONCURRENT_DOWNLOADS_MAX),
            downloads: Mutex::default(),
            request_times: Default::default(),
        }))
    }

    /// Returns whether a replica's source has sent no request in the last `SOURCE_TIMEOUT`.
    fn has_last_copy(&self) -> bool {
        let request_times = self.request_times.lock();
        self.staging.list_uploads().iter().any(|branch| {
            request_times
                .get(branch)
                .is_none_or(|time| time.elapsed() >= SOURCE_TIMEOUT)
        })
    }

    /// Returns once each replica is uploaded, or its source has sent a request during this call.
    pub async fn wait_for_last_copies(&self) {
        while !self.staging.list_uploads().is_empty() {
            sleep(SOURCE_TIMEOUT).await;
            if !self.has_last_copy() {
                return;
            }
            tracing::warn!("the exit waits for an upload of another host's unlogged tables");
        }
    }

    /// State keys are ordered by their LSN, so a late request does not affect a newer replica.
    pub async fn apply_request(self: Arc<Self>, request: ReplicateState) -> anyhow::Result<()> {
        let (branch, state_key) = (request.key, request.state_key.clone());
        let is_retained =
            |key: &String| *key > state_key || (*key == state_key && !request.is_obsolete);
        self.request_times.lock().insert(branch, Instant::now());
        let mut downloads = self.downloads.lock().await;
        if let Some(download) = downloads.remove(&branch) {
            if !is_retained(&download.state_key) {
                download.cancel_task().await;
            } else if download.task.is_finished() {
                download.task.await??;
            } else {
                downloads.insert(branch, download);
                return self.check_disk_space();
            }
        }
        if self
            .staging
            .find_state_key(branch)?
            .as_ref()
            .is_some_and(is_retained)
            && (request.is_obsolete || self.staging.get_local_error(branch).is_none())
        {
            return Ok(());
        }
        if request.is_obsolete {
            self.request_times.lock().remove(&branch);
            self.staging.discard_state(branch).await;
            return Ok(());
        }
        self.check_disk_space()?;
        let task = AbortOnDropHandle::new(tokio::spawn(self.clone().download_state(request)));
        downloads.insert(branch, Download { state_key, task });
        Ok(())
    }

    pub async fn purge_branches(&self, is_purged: impl Fn(BranchKey) -> bool) {
        let mut downloads = self.downloads.lock().await;
        for (_, download) in Vec::from_iter(downloads.extract_if(|branch, _| is_purged(*branch))) {
            download.cancel_task().await;
        }
        self.staging.purge_branches(is_purged).await;
    }

    fn check_disk_space(&self) -> anyhow::Result<()> {
        ensure!(!self.staging.is_disk_low(), "the disk is low");
        Ok(())
    }

    async fn download_state(self: Arc<Self>, request: ReplicateState) -> anyhow::Result<()> {
        let _permit = self.permits.acquire().await;
        let read_object = async |object_key: String| {
            let read = ReadStagedObject {
                key: request.key,
                object_key,
            };
            self.client
                .call_with_timeout(&request.source.address, &read, READ_TIMEOUT)
                .await
        };
        let read_state = async || {
            let bytes = read_object(request.state_key.clone()).await?;
            bytes.context("the state is no longer staged")
        };
        let state = decode_state(&read_state().await?)?;
        let writer = self.staging.begin_state(request.key).await;
        let checksums = list_page_checksums(&state);
        for key in &state.object_keys {
            if !writer.has_intact_pages(key, &checksums) {
                writer.remove_pages(key)?;
                if let Some(pages) = read_object(key.clone()).await? {
                    writer.write_pages(key, pages).await;
                }
            }
        }
        // Only while the state is staged does the absence of a page object prove its upload.
        let encoded = read_state().await?;
        writer.finish_state(state, encoded).await;
        Ok(())
    }
}
