//! Keeps a node away from an object store that is not its cluster's.
//!
//! A log node with a mistyped bucket or endpoint would archive there, and then trim its journal.
//! The first controller therefore writes a random ID to every partition. A node remembers that ID
//! with the flags that reached it, and under other flags sends no request until it has found it again,
//! and a peer has confirmed that the store is no copy. A node without an ID relies on the claims.

use crate::{
    Role,
    store_claim::StoreClaim,
    store_heartbeat::{check_heartbeat, track_heartbeats},
    store_probe::{Evidence, StoreProber},
};
use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use object_client::{ObjectClient, ObjectStoreOptions};
use serde::{Deserialize, Serialize};
use std::{
    path::{Path, PathBuf},
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};
use types::envelope::Format;

const PREFIX: &str = "identity";
const FILE_NAME: &str = "store.identity";
const HEARTBEAT_FILE_NAME: &str = "store.heartbeat";
const OBJECT_FORMAT: Format = Format {
    name: "store identity",
    magic: *b"BSID",
    version: 1,
};
const FILE_FORMAT: Format = Format {
    name: "verified store",
    magic: *b"BSVF",
    version: 1,
};
const RETRY_DELAY: Duration = Duration::from_millis(50);
const BACKGROUND_RETRY_DELAY: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// Until then, a peer that has just accepted a copy by mistake can notice this node, and exit.
const CONFLICTS_UNTIL_EXIT: u32 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StoreId(u64);

#[derive(Serialize, Deserialize)]
struct VerifiedStore {
    id: StoreId,
    location: String,
}

#[derive(Clone)]
pub struct StoreGates {
    /// Ignores `write_gate`, so that two starting nodes can compare their stores.
    pub probe_objects: ObjectClient,
    pub is_suspended: watch::Sender<bool>,
    request_gate: watch::Sender<bool>,
    write_gate: watch::Sender<bool>,
}

impl StoreGates {
    /// Follows a probe that this node could not write. Its peer may then use another location, which
    /// can be a copy, so this node writes again only after a comparison.
    pub fn suspend_writes(&self) {
        self.is_suspended.send_modify(|is_suspended| {
            self.write_gate.send_replace(false);
            *is_suspended = true;
        });
    }
}

struct Verification {
    gates: StoreGates,
    prober: StoreProber,
    claim: StoreClaim,
    role: Role,
    expected: Option<StoreId>,
    path: PathBuf,
}

pub fn format_location(options: &ObjectStoreOptions) -> String {
    format!(
        "bucket {:?} at {}{}",
        options.bucket,
        options.endpoints.join(","),
        if options.spreads_layers {
            " with spread layers"
        } else {
            ""
        }
    )
}

/// Returns a client whose requests wait until the store is verified, and the store's ID from then
/// on. The process exits if the store is another cluster's, or a copy that its peers do not use.
pub fn connect_store(
    prober: StoreProber,
    claim: StoreClaim,
    role: Role,
    data_directory: &Path,
) -> anyhow::Result<(ObjectClient, watch::Receiver<Option<StoreId>>, StoreGates)> {
    let path = data_directory.join(FILE_NAME);
    let stored: Option<VerifiedStore> = match std::fs::read(&path) {
        // A crash can tear the file. The node then verifies the store as at its first start.
        Ok(bytes) => FILE_FORMAT.decode(&bytes).ok(),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => None,
        Err(error) => return Err(error).context(format!("cannot read {}", path.display())),
    };
    let expected = stored.as_ref().map(|stored| stored.id);
    let known_id = stored
        .filter(|stored| stored.location == prober.location)
        .map(|stored| stored.id);
    let (probe_objects, request_gate) = prober.objects.with_gate();
    let (gated_objects, write_gate) = probe_objects.with_write_gate();
    // The same flags may reach another store. Only a log node discards data because it has uploaded it.
    request_gate.send_replace(known_id.is_some() && role != Role::LogNode);
    let gates = StoreGates {
        probe_objects,
        is_suspended: watch::Sender::new(false),
        request_gate,
        write_gate,
    };
    if role == Role::Controller && expected.is_none() {
        // Unlike a journal or a cache, a controller's disk holds nothing that a backup contradicts.
        let _ = std::fs::remove_file(data_directory.join(HEARTBEAT_FILE_NAME));
    }
    let (id_sender, id_receiver) = watch::channel(known_id);
    let (objects, receiver) = (gated_objects.clone(), id_receiver.clone());
    let heartbeat_path = data_directory.join(HEARTBEAT_FILE_NAME);
    let detect_backup = async move {
        if role == Role::Proxy {
            return Ok(());
        }
        track_heartbeats(&objects, &heartbeat_path, role, receiver).await
    };
    let verification = Verification {
        gates: gates.clone(),
        prober,
        claim,
        role,
        expected,
        path,
    };
    tasks::spawn_critical_task("store verification", async move {
        let open_gate = |id| {
            id_sender.send_replace(Some(id));
            verification.gates.request_gate.send_replace(true);
            verification.gates.write_gate.send_replace(true);
        };
        let verify = async {
            match known_id {
                Some(id) => verification.verify_known_store(id).await,
                None => verification.verify_store(open_gate).await,
            }
        };
        let result = tokio::try_join!(
            verify,
            detect_backup,
            verification.detect_moved_cluster(known_id.is_some())
        );
        if let Err(error) = result {
            tracing::error!(
                "refusing {}: {error:#}. Correct --s3-bucket and --s3-endpoint, or delete {} to join another cluster",
                verification.prober.location,
                verification.path.display()
            );
            std::process::exit(1);
        }
    });
    Ok((gated_objects, id_receiver, gates))
}

enum Decision {
    Wait(String),
    Accept { id: StoreId, is_confirmed: bool },
}

impl Verification {
    async fn verify_known_store(&self, id: StoreId) -> anyhow::Result<()> {
        let objects = &self.prober.objects;
        let heartbeat_path = &self.path.with_file_name(HEARTBEAT_FILE_NAME);
        let check_store = || async move {
            read_identity(objects, self.expected, false).await?;
            check_heartbeat(objects, heartbeat_path, id).await
        };
        while let Err(error) = check_store().await {
            let error = error.downcast::<object_client::Error>()?;
            tracing::warn!("waiting for {}: {error}", self.prober.location);
            sleep(BACKGROUND_RETRY_DELAY).await;
        }
        // A conflict can have closed the gate of any other role.
        if self.role == Role::LogNode {
            self.gates.request_gate.send_replace(true);
        }
        while self.claim.write_claim(objects).await.is_err() {
            sleep(BACKGROUND_RETRY_DELAY).await;
        }
        Ok(())
    }

    /// Fails if the other nodes have moved to a copy of the store while this one was stopped, or
    /// while its writes were suspended.
    async fn detect_moved_cluster(&self, mut needs_comparison: bool) -> anyhow::Result<()> {
        let (gates, mut conflict_count, mut was_suspended) = (&self.gates, 0, false);
        gates
            .request_gate
            .subscribe()
            .wait_for(|is_open| *is_open)
            .await?;
        let mut suspension = gates.is_suspended.subscribe();
        loop {
            let is_suspended = *suspension
                .wait_for(|is_suspended| *is_suspended || needs_comparison)
                .await?;
            (needs_comparison, was_suspended) = (true, was_suspended || is_suspended);
            let evidence = self.prober.compare_with_all_peers().await;
            if is_suspended && evidence != Evidence::StoreFailure {
                gates.is_suspended.send_replace(false);
            }
            match evidence {
                Evidence::OtherStore(peer) => {
                    gates.write_gate.send_replace(false);
                    // A node that was running still answers probes, so that a mistaken peer exits first.
                    if !was_suspended {
                        gates.request_gate.send_replace(false);
                    }
                    conflict_count += 1;
                    ensure!(
                        conflict_count < CONFLICTS_UNTIL_EXIT,
                        format_conflict(&peer)
                    );
                }
                Evidence::ProbeFailure(peer) if self.role == Role::LogNode => {
                    tracing::warn!(
                        "{peer}, which cannot be compared with {}",
                        self.prober.location
                    );
                }
                evidence => {
                    let is_suspended = suspension.borrow();
                    gates.request_gate.send_replace(true);
                    gates.write_gate.send_replace(!*is_suspended);
                    conflict_count = 0;
                    needs_comparison =
                        !matches!(evidence, Evidence::SameStore | Evidence::Unsupported);
                }
            }
            sleep(BACKGROUND_RETRY_DELAY).await;
        }
    }

    async fn verify_store(&self, open_gate: impl FnOnce(StoreId)) -> anyhow::Result<()> {
        let mut warned_at = Instant::now();
        let (id, mut is_confirmed) = loop {
            let reason = match self.examine_store().await {
                Ok(Decision::Accept { id, is_confirmed }) => break (id, is_confirmed),
                Ok(Decision::Wait(reason)) => reason,
                Err(error) => match error.downcast::<object_client::Error>()? {
                    // The new flags name a missing or forbidden bucket.
                    error @ object_client::Error::Rejected { .. } if self.expected.is_some() => {
                        bail!(error)
                    }
                    error => error.to_string(),
                },
            };
            if warned_at.elapsed() > WARNING_INTERVAL {
                warned_at = Instant::now();
                tracing::warn!("waiting for {}: {reason}", self.prober.location);
            }
            sleep(RETRY_DELAY).await;
        };
        // A restart repeats the comparison for a new location that no peer has confirmed.
        if is_confirmed || self.expected.is_none() {
            self.remember_store(id).await;
        }
        open_gate(id);
        while !is_confirmed {
            sleep(BACKGROUND_RETRY_DELAY).await;
            is_confirmed = self.compare_with_peers().await? == Evidence::SameStore;
            if is_confirmed && self.expected.is_some() {
                self.remember_store(id).await;
            }
        }
        Ok(())
    }

    async fn examine_store(&self) -> anyhow::Result<Decision> {
        let (objects, is_controller) = (&self.prober.objects, self.role == Role::Controller);
        // After a change of the secret, a node that remembers the ID adds the new claim.
        if self.expected.is_none() && self.claim.is_store_foreign(objects).await? {
            return Ok(Decision::Wait(
                "it belongs to a cluster with another secret. If that cluster no longer exists, \
                 delete the objects under claims/"
                    .to_owned(),
            ));
        }
        let Some(id) = read_identity(objects, self.expected, is_controller).await? else {
            return Ok(Decision::Wait("no controller has started on it".to_owned()));
        };
        let evidence = self.compare_with_peers().await?;
        check_heartbeat(objects, &self.path.with_file_name(HEARTBEAT_FILE_NAME), id).await?;
        let is_confirmed = match evidence {
            Evidence::SameStore => true,
            Evidence::Unsupported => false,
            // Some node must be the first in a new cluster, and in one that moves to a copy.
            Evidence::NoPeer if is_controller || self.expected.is_none() => false,
            Evidence::ProbeFailure(peer) => {
                return Ok(Decision::Wait(format!(
                    "{peer}, which may be a copy and has failed a probe"
                )));
            }
            _ => {
                return Ok(Decision::Wait(
                    "no other node confirms that it uses it".to_owned(),
                ));
            }
        };
        self.claim.write_claim(objects).await?;
        Ok(Decision::Accept { id, is_confirmed })
    }

    async fn compare_with_peers(&self) -> anyhow::Result<Evidence> {
        match self.prober.compare_with_peers().await {
            Evidence::OtherStore(peer) => bail!(format_conflict(&peer)),
            evidence => Ok(evidence),
        }
    }

    async fn remember_store(&self, id: StoreId) {
        let location = self.prober.location.clone();
        let bytes = FILE_FORMAT.encode(&VerifiedStore { id, location });
        if let Err(error) = tokio::fs::write(&self.path, bytes).await {
            tracing::warn!(%error, "cannot write {}", self.path.display());
        }
    }
}

fn format_conflict(peer: &str) -> String {
    format!("{peer}, and one is a copy of the other")
}

/// Gives the store an ID unless it has one, so that other nodes can register before a controller starts.
pub async fn create_store_identity(objects: &ObjectClient) -> anyhow::Result<()> {
    while read_identity(objects, None, true).await?.is_none() {}
    Ok(())
}

/// Returns `None` unless every partition holds the ID. With `may_create`, writes missing objects.
async fn read_identity(
    objects: &ObjectClient,
    expected: Option<StoreId>,
    may_create: bool,
) -> anyhow::Result<Option<StoreId>> {
    let mut unreachable = objects.list_objects(PREFIX).await?;
    let (mut id, mut missing_keys) = (expected, Vec::new());
    let keys = objects.choose_partition_keys(PREFIX);
    let stored = try_join_all(keys.iter().map(|key| objects.get_object(key))).await?;
    for (key, object) in keys.into_iter().zip(stored) {
        let Some(object) = object else {
            missing_keys.push(key);
            continue;
        };
        let found = OBJECT_FORMAT.decode(&object.bytes)?;
        ensure!(
            *id.get_or_insert(found) == found,
            "it belongs to another cluster"
        );
        unreachable.retain(|object| object.key != key);
    }
    ensure!(
        unreachable.is_empty(),
        "the number or the order of its endpoints has changed, or --s3-spread-layers has"
    );
    let Some(key) = missing_keys.first() else {
        return Ok(id);
    };
    ensure!(expected.is_none(), "it lacks this cluster's object {key}");
    if may_create {
        let bytes = OBJECT_FORMAT.encode(&id.unwrap_or(StoreId(rand::random())));
        // The first object decides between controllers, and the next read shows which one wrote it.
        if id.is_none() {
            missing_keys.truncate(1);
        }
        let writes = missing_keys
            .iter()
            .map(|key| objects.compare_and_swap(key, None, bytes.clone().into()));
        try_join_all(writes).await?;
    }
    Ok(None)
}
