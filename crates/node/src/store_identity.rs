//! Keeps a node away from an object store that is not its cluster's.
//!
//! A log node with a mistyped bucket or endpoint would archive there, and then trim its journal.
//! The first controller therefore writes a random ID to every partition. A node remembers that ID
//! with the flags that reached it, and under other flags sends no request until it has found it again,
//! and a peer has confirmed that the store is no copy. A node without an ID relies on the claims.

use crate::{
    Role, format_upgrade,
    identity_object::{Identity, OutdatedProgram, RecoveredStore, StoreId, read_identity},
    store_claim::StoreClaim,
    store_heartbeat::{HeartbeatRequest, check_heartbeat, track_heartbeats},
    store_probe::{Evidence, StoreProber},
};
use anyhow::{Context, bail, ensure};
use futures::future::BoxFuture;
use object_client::{ObjectClient, ObjectStoreOptions};
use serde::{Deserialize, Serialize};
use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep},
};
use types::{ClusterFormat, FormatVersion, envelope::Format};

const FILE_NAME: &str = "store.identity";
const HEARTBEAT_FILE_NAME: &str = "store.heartbeat";
const FILE_FORMAT: Format = Format {
    name: "verified store",
    magic: *b"BSVF",
    version: 2,
};
/// Programs of format version 2 read only this one. With the other, they wait for the store, and then exit.
const POSITIONAL_FILE_FORMAT: Format = Format {
    version: 1,
    ..FILE_FORMAT
};
const RETRY_DELAY: Duration = Duration::from_millis(50);
const BACKGROUND_RETRY_DELAY: Duration = Duration::from_secs(1);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// Until then, a peer that has just accepted a copy by mistake can notice this node, and exit.
const CONFLICTS_UNTIL_EXIT: u32 = 10;

#[derive(Serialize, Deserialize)]
struct VerifiedStore {
    id: StoreId,
    location: String,
    format_version: FormatVersion,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    recovery_epoch: Option<u64>,
}

impl VerifiedStore {
    fn decode(bytes: &[u8]) -> Option<Self> {
        FILE_FORMAT.decode_named(bytes).ok().or_else(|| {
            let (id, location) = POSITIONAL_FILE_FORMAT.decode(bytes).ok()?;
            Some(Self {
                id,
                location,
                format_version: FormatVersion::V2,
                recovery_epoch: None,
            })
        })
    }

    fn encode(&self) -> Vec<u8> {
        if self.format_version == FormatVersion::V2 {
            POSITIONAL_FILE_FORMAT.encode(&(self.id, &self.location))
        } else {
            FILE_FORMAT.encode_named(self)
        }
    }
}

/// Reads a store that may be a copy, and fails if that lacks data which this node has relied on.
pub type CopyCheck =
    Arc<dyn Fn(ObjectClient) -> BoxFuture<'static, anyhow::Result<()>> + Send + Sync>;

#[derive(Clone)]
pub struct StoreGates {
    /// Ignores `write_gate`, so that two starting nodes can compare their stores.
    pub probe_objects: ObjectClient,
    pub is_suspended: watch::Sender<bool>,
    /// False while the location is new to this node, and none of the nodes registered there has confirmed it.
    pub is_confirmed: watch::Sender<bool>,
    /// A log node or a controller accepts a new location only once it has set this, and the check has passed.
    pub copy_check: watch::Sender<Option<CopyCheck>>,
    pub heartbeat_requests: mpsc::UnboundedSender<HeartbeatRequest>,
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
    format: ClusterFormat,
    credentials: rpc::Credentials,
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
/// Keeps `format` current.
pub fn connect_store(
    prober: StoreProber,
    claim: StoreClaim,
    role: Role,
    data_directory: &Path,
    format: &ClusterFormat,
    credentials: &rpc::Credentials,
) -> anyhow::Result<(ObjectClient, watch::Receiver<Option<StoreId>>, StoreGates)> {
    let path = data_directory.join(FILE_NAME);
    let stored: Option<VerifiedStore> = match std::fs::read(&path) {
        // With a damaged file, the node verifies the store as at its first start.
        Ok(bytes) => VerifiedStore::decode(&bytes),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => None,
        // The disk reports a damaged block so. The verification replaces the file.
        Err(error) if error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error()) => {
            tracing::warn!(%error, "{} is damaged", path.display());
            None
        }
        Err(error) => return Err(error).context(format!("cannot read {}", path.display())),
    };
    let stored_version = stored.as_ref().map(|stored| stored.format_version);
    let stored_version = stored_version.unwrap_or_default();
    ensure!(
        stored_version <= FormatVersion::NEWEST,
        OutdatedProgram(stored_version)
    );
    format.raise_version(stored_version);
    let expected = stored.as_ref().map(|stored| stored.id);
    let epoch = stored.as_ref().and_then(|stored| stored.recovery_epoch);
    credentials.set_recovery_epoch(epoch.unwrap_or_default());
    let known_id = stored
        .filter(|stored| stored.location == prober.location)
        .map(|stored| stored.id);
    let (probe_objects, request_gate) = prober.objects.with_gate();
    let (gated_objects, write_gate) = probe_objects.with_write_gate();
    // The same flags may reach another store. Only a log node discards data because it has uploaded it.
    request_gate.send_replace(known_id.is_some() && role != Role::LogNode);
    let (heartbeat_requests, request_receiver) = mpsc::unbounded_channel();
    let gates = StoreGates {
        probe_objects,
        is_suspended: watch::Sender::new(false),
        is_confirmed: watch::Sender::new(known_id.is_some()),
        copy_check: watch::Sender::new(None),
        heartbeat_requests,
        request_gate,
        write_gate,
    };
    if role == Role::Controller && expected.is_none() {
        // Unlike a journal or a cache, a controller's disk holds nothing that a backup contradicts.
        for name in [HEARTBEAT_FILE_NAME, crate::CATALOG_VERSIONS_FILE_NAME] {
            let _ = std::fs::remove_file(data_directory.join(name));
        }
    }
    let (id_sender, id_receiver) = watch::channel(known_id);
    let (objects, receiver) = (gated_objects.clone(), id_receiver.clone());
    let heartbeat_path = data_directory.join(HEARTBEAT_FILE_NAME);
    let detect_backup = async move {
        if role == Role::Proxy {
            return Ok(());
        }
        track_heartbeats(&objects, &heartbeat_path, role, receiver, request_receiver).await
    };
    let verification = Verification {
        gates: gates.clone(),
        prober,
        claim,
        role,
        expected,
        path,
        format: format.clone(),
        credentials: credentials.clone(),
    };
    tasks::spawn_critical_task("store verification", async move {
        let open_gate = |id| {
            id_sender.send_replace(Some(id));
            verification.gates.request_gate.send_replace(true);
            verification.gates.write_gate.send_replace(true);
        };
        let verify = async {
            let (id, remembered_version) = match known_id {
                Some(id) => {
                    verification.verify_known_store(id).await?;
                    (id, stored_version)
                }
                None => verification.verify_store(open_gate).await?,
            };
            verification
                .track_format_version(id, remembered_version)
                .await;
            Ok(())
        };
        let result = tokio::try_join!(
            verify,
            detect_backup,
            verification.detect_moved_cluster(known_id.is_some())
        );
        if let Err(error) = result {
            if error.is::<OutdatedProgram>() || error.is::<RecoveredStore>() {
                tracing::error!("refusing {}: {error}", verification.prober.location);
                std::process::exit(1);
            }
            let kept_records =
                (verification.path).with_file_name(crate::KEPT_RECORDS_DIRECTORY_NAME);
            if id_sender.borrow().is_some() && kept_records.exists() {
                verification.gates.request_gate.send_replace(false);
                verification.gates.write_gate.send_replace(false);
                tracing::error!(
                    "no longer using {}: {error:#}. This node keeps running, so that `bunting recover` can drain it",
                    verification.prober.location
                );
                return;
            }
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
    Accept {
        identity: Identity,
        is_confirmed: bool,
    },
}

impl Verification {
    async fn verify_known_store(&self, id: StoreId) -> anyhow::Result<()> {
        let objects = &self.prober.objects;
        let heartbeat_path = &self.path.with_file_name(HEARTBEAT_FILE_NAME);
        let check_store = || async move {
            if let Some(identity) = read_identity(objects, self.expected, false).await? {
                self.format.raise_version(identity.format_version);
            }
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
                    needs_comparison = evidence != Evidence::SameStore;
                }
            }
            sleep(BACKGROUND_RETRY_DELAY).await;
        }
    }

    /// Returns once the file has the newest version. The store is polled only until then.
    async fn track_format_version(&self, id: StoreId, mut remembered_version: FormatVersion) {
        while remembered_version < FormatVersion::NEWEST {
            if self.format.get_version() > remembered_version {
                remembered_version = self.remember_store(id).await;
                continue;
            }
            sleep(format_upgrade::POLL_INTERVAL).await;
            if let Ok(Some(identity)) = read_identity(&self.prober.objects, Some(id), false).await {
                self.format.raise_version(identity.format_version);
            }
        }
    }

    /// Returns the store's ID, and a format version that the file has.
    async fn verify_store(
        &self,
        open_gate: impl FnOnce(StoreId),
    ) -> anyhow::Result<(StoreId, FormatVersion)> {
        let (started_at, mut warned_at) = (Instant::now(), Instant::now());
        let (
            Identity {
                id, format_version, ..
            },
            mut is_confirmed,
        ) = loop {
            let reason = match self.examine_store().await {
                Ok(Decision::Accept {
                    identity,
                    is_confirmed,
                }) => break (identity, is_confirmed),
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
            sleep(compute_retry_delay(started_at)).await;
        };
        self.format.raise_version(format_version);
        // A restart repeats the comparison for a new location that no peer has confirmed.
        let needs_peer = !is_confirmed && self.needs_confirmation().await;
        let accept_store = async || {
            self.remember_store(id).await;
            self.gates.is_confirmed.send_replace(true);
        };
        if !needs_peer {
            accept_store().await;
        }
        open_gate(id);
        while !is_confirmed {
            sleep(compute_retry_delay(started_at)).await;
            is_confirmed = self.compare_with_peers().await? == Evidence::SameStore;
        }
        if needs_peer {
            accept_store().await;
        }
        Ok((id, format_version))
    }

    /// The nodes that are registered in a controller's first store may be down, and use its original.
    async fn needs_confirmation(&self) -> bool {
        self.expected.is_some()
            || self.role == Role::Controller
                && (self.prober.list_peers().await).is_none_or(|peers| !peers.is_empty())
    }

    async fn run_copy_check(&self) -> anyhow::Result<()> {
        let mut checks = self.gates.copy_check.subscribe();
        let check = checks.wait_for(Option::is_some).await?.clone();
        check.context("no copy_check is set")?(self.prober.objects.clone()).await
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
        let Some(identity) = read_identity(objects, self.expected, is_controller).await? else {
            return Ok(Decision::Wait("no controller has started on it".to_owned()));
        };
        self.credentials
            .set_recovery_epoch(identity.recovery_epoch.unwrap_or_default());
        let evidence = self.compare_with_peers().await?;
        check_heartbeat(
            objects,
            &self.path.with_file_name(HEARTBEAT_FILE_NAME),
            identity.id,
        )
        .await?;
        let is_confirmed = match evidence {
            Evidence::SameStore => true,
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
        if is_controller && self.expected.is_some() {
            self.run_copy_check().await?;
        }
        // The operator can still complete the copy.
        if self.role == Role::LogNode
            && self.expected.is_some()
            && let Err(error) = self.run_copy_check().await
        {
            return Ok(Decision::Wait(format!("{error:#}")));
        }
        self.claim.write_claim(objects).await?;
        Ok(Decision::Accept {
            identity,
            is_confirmed,
        })
    }

    async fn compare_with_peers(&self) -> anyhow::Result<Evidence> {
        match self.prober.compare_with_peers().await {
            Evidence::OtherStore(peer) => bail!(format_conflict(&peer)),
            evidence => Ok(evidence),
        }
    }

    /// Returns the format version that it has tried to store.
    async fn remember_store(&self, id: StoreId) -> FormatVersion {
        let store = VerifiedStore {
            id,
            location: self.prober.location.clone(),
            format_version: self.format.get_version(),
            recovery_epoch: Some(self.credentials.get_recovery_epoch()).filter(|it| *it != 0),
        };
        if let Err(error) = crate::replace_file(self.path.clone(), store.encode()).await {
            tracing::warn!(%error, "cannot write {}", self.path.display());
        }
        store.format_version
    }
}

/// A whole fleet may be waiting.
fn compute_retry_delay(started_at: Instant) -> Duration {
    (started_at.elapsed() / 10).clamp(RETRY_DELAY, BACKGROUND_RETRY_DELAY)
}

fn format_conflict(peer: &str) -> String {
    format!("{peer}, and one is a copy of the other")
}
